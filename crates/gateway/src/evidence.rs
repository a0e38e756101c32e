//! Keeps on disk each proof that a validator signed twice, as `validator-ID.json`.

use crate::Engine;
use lantern_net::FileError;
use lantern_protocol::{DoubleVote, Verify};
use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::{Path, PathBuf},
};

/// Shows the proofs that are in `folder`, and returns the task that adds new ones to it.
pub fn keep(
    folder: PathBuf,
    engine: &Engine,
) -> Result<impl Future<Output = ()> + use<>, FileError> {
    fs::create_dir_all(&folder).map_err(|error| FileError::new(&folder, error))?;
    for validator in engine.network().validators() {
        let path = path(&folder, validator);
        let Ok(bytes) = fs::read(&path) else { continue };
        let proof = serde_json::from_slice::<DoubleVote>(&bytes).ok();
        match proof.filter(|proof| proof.verify(engine.network()).is_ok()) {
            Some(proof) => engine.remember(proof),
            None => set_aside(&path),
        }
    }

    let mut caught = engine.caught();
    Ok(async move {
        while caught.changed().await.is_ok() {
            let proofs = caught.borrow_and_update().clone();
            let folder = folder.clone();
            let saved = tokio::task::spawn_blocking(move || {
                proofs.iter().try_for_each(|proof| save(&folder, proof))
            });
            if let Ok(Err(error)) = saved.await {
                tracing::error!(%error, "cannot store the proof of a double vote");
            }
        }
    })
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
