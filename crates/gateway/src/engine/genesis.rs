//! Reads the accounts of the genesis state, if the network folder has it, so that batches can name them.

use super::message::Message;
use lantern_compact::Packer;
use lantern_protocol::{Digest, Manifest, Network, decode};
use std::{fs, io, path::PathBuf, sync::mpsc::Sender};

/// Starts a thread that reads the blobs in `folder`. Payments do not wait for it.
pub fn read(
    folder: PathBuf,
    network: &Network,
    packer: &mut Packer,
    inbox: Sender<Message>,
) -> io::Result<()> {
    let blob = move |name: &Digest| fs::read(folder.join(name.to_string())).ok();
    let state = network.genesis().state;
    let manifest = blob(&state.manifest).filter(|bytes| Digest::of(&[bytes]) == state.manifest);
    let Some(manifest) = manifest.and_then(|bytes| decode::<Manifest>(&bytes).ok()) else {
        return Ok(());
    };

    let fingerprinter = packer.read_genesis(network);
    let read_all = move || {
        manifest.iter().try_for_each(|name| {
            let piece =
                blob(name).and_then(|chunk| fingerprinter.piece(state.transfers, name, &chunk));
            inbox.send(Message::Accounts(piece)).ok()
        })
    };
    let builder = std::thread::Builder::new().name("genesis".into());
    builder.spawn(read_all).map(drop)
}
