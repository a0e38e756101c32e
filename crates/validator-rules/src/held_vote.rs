//! A gateway's vote, from when its locks are taken until they are durable.
//!
//! A snapshot of memory may hold one whose locks never reached the original's disk, so none may leave after a pause. Only the rules
//! judge what is a pause. Any other thread hands them back a vote that has waited long enough for one.

use crate::{caller::Connection, tuning::SHORTEST_PAUSE};
use lantern_core::Time;
use lantern_protocol::wire::{Reply, ReplyFrame, VoteRefusal};
use lantern_safety::{Consent, LogIndex, Now, Pending};

/// A vote that waits only for a sync. Unless that is late, any thread may sign it and send it.
#[derive(Debug)]
pub struct HeldVote {
    pub(super) connection: Connection,
    pub(super) id: u64,
    pub(super) consent: Pending<Consent>,
    pub(super) refusals: Vec<VoteRefusal>,
    /// What this machine's own clocks said when it was decided.
    pub(super) made_at: Now,
    /// How many pauses the rules had seen by then.
    pub(super) pauses: u64,
}

/// A vote whose locks became durable only after the clocks had moved far.
#[derive(Debug)]
pub struct LateVote {
    pub(super) vote: HeldVote,
    pub(super) synced: u64,
}

impl HeldVote {
    /// Whether it may leave, if the records before `synced` are durable.
    pub fn is_covered_by(&self, synced: u64) -> bool {
        self.consent.is_covered_by(LogIndex(synced))
    }

    /// Signs it, and says where it goes. If it is late, it must [go back](crate::Input::LateVote) instead.
    ///
    /// The clocks must have said `now` after the sync. It panics unless it [is covered](Self::is_covered_by).
    pub fn release(
        self,
        synced: u64,
        now: Time,
    ) -> Result<(Connection, ReplyFrame), Box<LateVote>> {
        let (now, then) = (now.typed(), self.made_at);
        if now.steady > then.steady + SHORTEST_PAUSE || now.wall > then.wall + SHORTEST_PAUSE {
            return Err(Box::new(LateVote { vote: self, synced }));
        }
        Ok(self.sign(synced))
    }

    pub(super) fn sign(self, synced: u64) -> (Connection, ReplyFrame) {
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
