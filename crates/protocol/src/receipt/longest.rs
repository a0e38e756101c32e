//! How long a valid receipt can be. Whoever reads one must have room for that, or a payer could make a payment that
//! cannot be shown.
//!
//! Most receipts take a few kilobytes. But each vote lists the runs that it refused, the receipt holds every list,
//! and anyone can *pad* a batch with transfers that all validators refuse.

use super::{Bundle, InclusionBuilder, Predecessor, Receipt};
use crate::{
    Address, Batch, Certificate, Digest, MAX_BATCH, MAX_RUN, Millis, Network, SecretKey, Shortfall,
    Transfer, Vote,
};

/// The most that something takes, in each of its forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Longest {
    /// As canonical bytes.
    pub bytes: usize,
    /// As JSON without spaces.
    pub json: usize,
}

impl Longest {
    const fn new(bytes: usize, json: usize) -> Self {
        Self { bytes, json }
    }

    /// This, and `count` of `part`.
    const fn and(self, count: usize, part: Self) -> Self {
        Self::new(
            self.bytes + count * part.bytes,
            self.json + count * part.json,
        )
    }
}

// The parts. Their JSON is counted with its keys and commas, and rounded up.
const PATH: Longest = Longest::new(4, 16).and(MAX_BATCH.ilog2() as usize, Longest::new(32, 67));
/// With one of its two paths.
const INCLUSION: Longest = Longest::new(Transfer::SIZE + 14, 360).and(1, PATH);
const PREDECESSOR: Longest = Longest::new(Predecessor::SIZE, 168);
/// `{"run":8191,"accepted":65535},`
const SHORTFALL: Longest = Longest::new(4, 30);
const VOTE: Longest = Longest::new(70, 176).and(MAX_BATCH, SHORTFALL);
/// The header, and all that surrounds the inclusions and the votes.
const REST: Longest = Longest::new(84, 288);

impl Receipt {
    /// No valid receipt of a committee of `validators` is longer. With 100, that is 3.5 MB, or 25.3 MB as JSON.
    pub const fn longest(validators: usize) -> Longest {
        REST.and(validators, VOTE)
            .and(1, INCLUSION)
            .and(1, PATH)
            .and(MAX_RUN - 1, PREDECESSOR)
    }

    /// For tests of those who read receipts: a valid one for the last transfer of `run`, padded as far as it can be.
    /// `keys` are the validators', in order. Each accepts `run`, and refuses all the rest of a full batch.
    pub fn padded(network: &Network, keys: &[SecretKey], issued: Millis, run: &[Transfer]) -> Self {
        let last = run.last().expect("a run has a transfer");
        let padding = (run.len()..MAX_BATCH).map(|index| Transfer {
            sender: Address(Digest::of(&[b"padding", &index.to_le_bytes()]).0),
            ..*last
        });
        let mut transfers = Vec::from_iter(padding.chain(run.iter().copied()));
        transfers.sort_by_key(Transfer::slot);
        let batch = Batch::new(issued, transfers, Digest::default()).expect("`run` is a run");

        let leaf = batch.transfers().iter().position(|other| other == last);
        let inclusion = InclusionBuilder::new(&batch).inclusion(leaf.expect("it is in the batch"));
        let refused = (0..batch.runs().count() as u16).filter(|&run| run != inclusion.run);
        let shortfalls = Vec::from_iter(refused.map(|run| Shortfall { run, accepted: 0 }));
        let header = batch.header();
        let vote = |(voter, key)| Vote::new(network, voter, key, &header, shortfalls.clone());
        let votes = network.validators().zip(keys).map(vote).collect();
        Self {
            inclusion,
            certificate: Certificate { header, votes },
        }
    }
}

impl Bundle {
    /// No valid bundle of a committee of `validators` is longer, if its transfers are distinct and in order of leaf.
    /// With 100, that is 7.6 MB, or 34.8 MB as JSON.
    pub const fn longest(validators: usize) -> Longest {
        // An inclusion has a second path only if it has a predecessor, and the two take less than two inclusions.
        REST.and(validators, VOTE).and(MAX_BATCH, INCLUSION)
    }
}
