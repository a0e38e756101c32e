//! A gateway's vote, from when its locks are taken until they are durable.

use crate::caller::Connection;
use lantern_protocol::wire::{Reply, ReplyFrame, VoteRefusal};
use lantern_safety::{Consent, LogIndex, Pending};

/// A vote that waits only for a sync. It needs nothing more of the rules, so any thread may sign it and send it.
#[derive(Debug)]
pub struct HeldVote {
    pub(super) connection: Connection,
    pub(super) id: u64,
    pub(super) consent: Pending<Consent>,
    pub(super) refusals: Vec<VoteRefusal>,
}

impl HeldVote {
    /// Whether it may leave, if the records before `synced` are durable.
    pub fn is_covered_by(&self, synced: u64) -> bool {
        self.consent.is_covered_by(LogIndex(synced))
    }

    /// Signs it, and says where it goes. It panics unless it [is covered](Self::is_covered_by).
    pub fn sign(self, synced: u64) -> (Connection, ReplyFrame) {
        let consent = self.consent.release_at(LogIndex(synced));
        let reply = vote_reply(consent.expect("its locks are durable"), self.refusals);
        (self.connection, ReplyFrame { id: self.id, reply })
    }
}

pub(super) fn vote_reply(consent: Consent, refusals: Vec<VoteRefusal>) -> Reply {
    Reply::Vote {
        header: consent.header(),
        vote: consent.sign(),
        refusals,
    }
}
