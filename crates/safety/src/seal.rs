//! Signing a seal: only for whole runs that are known to be certified (invariant 11).
//!
//! A seal is a second certificate for runs that have one. It has a quorum's signatures, and so an honest validator's. That one
//! signed only what was [`Proven`] to it, so a seal adds nothing to the set of certified transfers.
//!
//! A run is sealed just as its certificate covers it. So a receipt from the seal proves the same transfers as one from the first
//! batch. If a run could lose its start, a receipt could be valid and yet never settle.
//!
//! A certified run stays certified, whatever becomes of this log. So the signature locks nothing, waits for no sync, needs no
//! fence, and may be given in any phase, even against our own lock.

use crate::Safety;
use lantern_protocol::{Address, Batch, Entry, Invalid, Millis, Network, Transfer, Vote};
use std::sync::Arc;

/// All that some certificate covers of one run. It is never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven(Arc<[Transfer]>);

impl Proven {
    /// Each run that a verified `entry` has receipts for, with its first leaf, in rising order of sender.
    pub fn by<'a>(
        network: &Network,
        entry: &'a Entry,
    ) -> impl Iterator<Item = (u16, Self)> + use<'a> {
        let runs = match entry {
            Entry::Batch(..) | Entry::Receipt(_) => entry.certified(network),
            Entry::Seal(_) => Vec::new(),
        };
        (runs.into_iter()).map(|run| (run.start as u16, Self(entry.transfers()[run].into())))
    }

    /// Its transfers, in order.
    pub fn transfers(&self) -> &[Transfer] {
        &self.0
    }

    /// Whose run it is.
    pub fn sender(&self) -> Address {
        self.0[0].sender
    }
}

impl Safety {
    /// Makes the seal's batch of `runs`, which are in rising order of sender, and signs for it.
    pub fn sign_seal<'a>(
        &self,
        issued: Millis,
        runs: impl Iterator<Item = &'a Proven>,
    ) -> Result<(Batch, Vote), Invalid> {
        let batch = Batch::to_seal(issued, runs.flat_map(Proven::transfers).copied().collect())?;
        let vote = Vote::new(
            &self.network,
            self.me,
            &self.key,
            &batch.header(),
            Vec::new(),
        );
        Ok((batch, vote))
    }
}
