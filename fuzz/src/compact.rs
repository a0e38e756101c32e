//! The frames of one gateway's connection. What they expand to must be no larger than the validator has charged for.

use crate::samples::{GENESIS_STATE, NETWORK, certificate, transfer};
use lantern_compact::{Directory, Packer, Unpacker};
use lantern_protocol::{wire::*, *};
use std::sync::LazyLock;

/// The wallets, and as many others with their prefixes as a directory keeps.
static DIRECTORY: LazyLock<Directory> = LazyLock::new(|| {
    let mut directory = Directory::default();
    for change in (0..4).rev() {
        let alter = |number| {
            let mut address = transfer([number, 0, 0, 1]).transfer.sender;
            address.0[9] ^= change;
            address
        };
        directory.add((0..4).map(alter).collect());
    }
    directory.cover(0);
    directory
});

/// Frames, each after its length as a `u32`.
pub fn compact(bytes: &[u8]) {
    let mut unpacker = Unpacker::default();
    let arrived: Vec<_> =
        (crate::script(bytes).filter_map(|frame| unpacker.receive(frame).ok())).collect();
    for frame in arrived.iter().rev() {
        assert!(frame.weight() <= bytes.len().max(MAX_FRAME + 100));
        if let Ok(ask) = frame.request(&DIRECTORY) {
            let plain = encode(&ask);
            assert!(plain.starts_with(frame) && plain.len() <= frame.weight() + 8);
            assert_eq!(decode(&plain), Ok(ask));
        }
    }
}

/// What a gateway sends for two batches, of which the second repeats the first, and for that one's votes.
fn packed(lineup: Lineup) -> Vec<RequestFrame> {
    let mut packer = Packer::new(&NETWORK, 1);
    let fingerprinter = packer.read_genesis(&NETWORK);
    let (state, blobs) = &*GENESIS_STATE;
    for name in decode::<Manifest>(&blobs[&state.manifest]).expect("it is a manifest") {
        packer.learn(fingerprinter.piece(0, &name, &blobs[&name]));
    }
    packer.set_link(0, true);
    packer.tick(0);
    let (_, RequestFrame { id, .. }) = packer.poll().expect("it asks for the coverage");
    let reply = Reply::Coverage(DIRECTORY.coverage());
    packer.hear(0, 0, &ReplyFrame { id, reply });

    let mut transfers = [[0, 0, 1, 5], [0, 1, 4, 200], [1, 9, 4, 7], [4, 0, 2, 1]].map(transfer);
    transfers[2].transfer.reference = Reference([3; 16]);
    let [first, second] = [1, 4].map(|count| {
        SignedBatch::under(lineup.clone(), 7, transfers[..count].into()).expect("these are runs")
    });
    let (run, accepted) = (1, 0);
    let certificate = certificate(second.batch.header(), &[Shortfall { run, accepted }]);
    for (id, request) in [
        (1, Request::Vote(first)),
        (2, Request::Vote(second)),
        (2, Request::Vouch(certificate.votes[..2].into())),
        (2, Request::Certify(certificate)),
    ] {
        packer.send(0, vec![0], RequestFrame { id, request });
    }
    std::iter::from_fn(|| Some(packer.poll()?.1)).collect()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let frames = |lineup| {
        packed(lineup)
            .iter()
            .flat_map(|ask| encode(&encode(ask)))
            .collect()
    };
    [Lineup::ZERO, crate::lineups::lineup()].map(frames).into()
}
