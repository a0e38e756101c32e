//! Keeps on disk each proof that a validator signed twice, as `validator-ID.json`. That of a seat's `N`th new key is `validator-ID-N.json`.

use crate::Engine;
use lantern_net::FileError;
use lantern_protocol::{DoubleVote, Generation, Invalid, Network, ValidatorId, Verify};
use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::sync::watch;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Shows the proofs that are in `folder`, and returns the task that adds new ones to it.
pub fn keep(
    folder: PathBuf,
    engine: &Engine,
) -> Result<impl Future<Output = ()> + use<>, FileError> {
    fs::create_dir_all(&folder).map_err(|error| {
        FileError::new(
            &folder,
            format!("{error}; set `evidence` to a folder that the gateway may write to"),
        )
    })?;
    let mut unread = Vec::new();
    for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("validator-") && name.ends_with(".json") {
            unread.push(entry.path());
        }
    }
    unread.sort();
    unread.retain(|path| !show(path, engine));

    let (engine, network) = (engine.clone(), engine.network().clone());
    Ok(async move {
        let saving = save_all(folder, network, engine.caught());
        let showing = async {
            while !unread.is_empty() {
                tokio::time::sleep(RETRY_AFTER).await;
                unread.retain(|path| !show(path, &engine));
            }
        };
        tokio::join!(saving, showing);
    })
}

/// Returns whether the file has been dealt with. One that names an unknown committee waits for the rosters.
fn show(path: &Path, engine: &Engine) -> bool {
    let Ok(bytes) = fs::read(path) else {
        return true;
    };
    let proof = serde_json::from_slice::<DoubleVote>(&bytes).or(Err(Invalid::Encoding));
    let knows_rosters = engine.knows_rosters();
    match proof.and_then(|proof| proof.verify(engine.network()).map(|()| proof)) {
        Ok(proof) => engine.remember(proof),
        Err(Invalid::Committee) if !knows_rosters => return false,
        Err(_) => set_aside(path),
    }
    true
}

/// Saves each proof as it comes. A liar is caught only once, so a failure is tried again.
async fn save_all(folder: PathBuf, network: Network, mut caught: watch::Receiver<Vec<DoubleVote>>) {
    let mut has_failed = false;
    while has_failed || caught.changed().await.is_ok() {
        let proofs = caught.borrow_and_update().clone();
        let (folder, network) = (folder.clone(), network.clone());
        let saved = tokio::task::spawn_blocking(move || {
            proofs
                .iter()
                .try_for_each(|proof| save(&folder, &network, proof))
        });
        let Ok(Err(error)) = saved.await else {
            has_failed = false;
            continue;
        };
        if !std::mem::replace(&mut has_failed, true) {
            tracing::error!(%error, "cannot store the proof of a double vote; trying again");
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

/// Makes way for a sound proof. Payments need none, so nothing here stops the gateway.
fn set_aside(path: &Path) {
    let aside = path.with_extension("damaged");
    match fs::rename(path, &aside) {
        Ok(()) => tracing::warn!(?aside, "set aside a file of evidence that proves nothing"),
        Err(error) => {
            tracing::error!(?path, %error, "cannot set aside a file of evidence that proves nothing")
        }
    }
}

fn path(folder: &Path, key: (ValidatorId, Generation)) -> PathBuf {
    folder.join(match key {
        (seat, 0) => format!("validator-{seat}.json"),
        (seat, generation) => format!("validator-{seat}-{generation}.json"),
    })
}

fn save(folder: &Path, network: &Network, proof: &DoubleVote) -> io::Result<()> {
    let path = path(folder, proof.accused(network));
    if path.exists() {
        return Ok(());
    }
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(proof)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(folder)?.sync_all()
}

/// Bug Z1805.
#[cfg(test)]
#[tokio::test]
async fn a_proof_that_cannot_be_saved_at_first_is_saved_later() {
    use lantern_protocol::{InclusionBuilder, SecretKey, SignedBatch, Support, Transfer, Vote};
    let (network, key) = (
        crate::engine::test_network(),
        SecretKey::from_seed(&[0; 32]),
    );
    let [first, second] = [1, 2].map(|amount| {
        let transfer = Transfer {
            sender: key.address(),
            sequence: 0,
            recipient: key.address(),
            amount,
            reference: <_>::default(),
        };
        let batch = SignedBatch::new(1, vec![transfer.sign(&network, &key)])
            .unwrap()
            .batch;
        Support {
            inclusion: InclusionBuilder::new(&batch).inclusion(0),
            header: batch.header(),
            vote: Vote::new(&network, 0, &key, &batch.header(), Vec::new()),
        }
    });

    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("evidence");
    let (catch, caught) = watch::channel(Vec::new());
    let saving = tokio::spawn(save_all(folder.clone(), Network::clone(&network), caught));
    catch.send_replace(vec![DoubleVote {
        voter: 0,
        first,
        second,
    }]);
    drop(catch);
    tokio::time::sleep(RETRY_AFTER / 2).await;
    fs::create_dir(&folder).unwrap();
    saving.await.unwrap();
    assert!(path(&folder, (0, 0)).exists());
}
