//! The key's other uses. Votes are signed in `vote.rs`, positions in `recovery.rs`, and states in `chain.rs`.
//!
//! Each kind of statement is signed under a domain of its own, and only the kinds named here can be asked for from
//! outside. So this crate signs no vote, position or state without passing its rule.

use crate::{Pending, Safety};
use lantern_protocol::{
    Cut, ReadBarrier, ReadResult, Signed, Statement, UndecidedPage,
    wire::{Phase, RelayedMessage},
};

/// A statement about what the log holds: one of a read's replies, or a proposal for a checkpoint (see `chain.rs`).
pub trait LogClaim: Statement + sealed::Sealed {}

impl<T: Statement + sealed::Sealed> LogClaim for T {}

mod sealed {
    /// Other crates cannot name this trait, so they cannot add to the list below.
    pub trait Sealed {}

    impl Sealed for super::ReadBarrier {}
    impl Sealed for lantern_protocol::PartBarrier {}
    impl Sealed for super::ReadResult {}
    impl Sealed for lantern_protocol::LaneResult {}
    impl Sealed for lantern_protocol::QuietResult {}
    impl Sealed for super::UndecidedPage {}
    impl Sealed for super::Cut {}
    impl Sealed for lantern_protocol::CheckpointRequest {}
    impl Sealed for lantern_protocol::Credits {}
}

impl Safety {
    /// Signs a claim about the log. It cannot be opened until the log is durable, so no crash can make it false.
    pub fn sign_claim<T: LogClaim>(&self, claim: T) -> Pending<Signed<T>> {
        assert_eq!(self.phase(), Phase::Voting, "it has caught up (P10)");
        self.wal.hold(self.sign(claim))
    }

    /// Signs a message that a gateway will relay to a peer. That says who wrote it, as TLS would, and nothing more.
    pub fn sign_relayed(&self, relayed: RelayedMessage) -> Signed<RelayedMessage> {
        self.sign(relayed)
    }

    pub(crate) fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(&self.network, self.me, &self.key, statement)
    }
}

#[cfg(test)]
mod tests;
