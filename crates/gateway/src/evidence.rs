//! Keeps on disk each proof that a validator signed twice, as `validator-ID.json`.

use crate::Engine;
use lantern_net::FileError;
use lantern_protocol::{DoubleVote, Verify};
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
    for validator in engine.network().validators() {
        let path = path(&folder, validator);
        let Ok(bytes) = fs::read(&path) else { continue };
        let proof = serde_json::from_slice::<DoubleVote>(&bytes).ok();
        match proof.filter(|proof| proof.verify(engine.network()).is_ok()) {
            Some(proof) => engine.remember(proof),
            None => set_aside(&path),
        }
    }

    Ok(save_all(folder, engine.caught()))
}

/// Saves each proof as it comes. A liar is caught only once, so a failure is tried again.
async fn save_all(folder: PathBuf, mut caught: watch::Receiver<Vec<DoubleVote>>) {
    let mut has_failed = false;
    while has_failed || caught.changed().await.is_ok() {
        let proofs = caught.borrow_and_update().clone();
        let folder = folder.clone();
        let saved = tokio::task::spawn_blocking(move || {
            proofs.iter().try_for_each(|proof| save(&folder, proof))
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

fn path(folder: &Path, validator: u16) -> PathBuf {
    folder.join(format!("validator-{validator}.json"))
}

fn save(folder: &Path, proof: &DoubleVote) -> io::Result<()> {
    let path = path(folder, proof.voter);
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
    let saving = tokio::spawn(save_all(folder.clone(), caught));
    catch.send_replace(vec![DoubleVote {
        voter: 0,
        first,
        second,
    }]);
    drop(catch);
    tokio::time::sleep(RETRY_AFTER / 2).await;
    fs::create_dir(&folder).unwrap();
    saving.await.unwrap();
    assert!(path(&folder, 0).exists());
}
