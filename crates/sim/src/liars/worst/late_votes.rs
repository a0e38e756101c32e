//! Makes gateways believe that the network is slow, so that they send more than validators can take in time.
//!
//! A gateway that sizes its window by the network's delay takes a validator's latest vote, less the queue that it next
//! claims, as a sample of that delay. So the liar keeps a few batches unanswered, and refuses a suitably old one just
//! before each status. A backlog then waits at validators, where light clients cannot pass it and floors catch it.

use super::{Mouth, To};
use lantern_protocol::{Header, Millis, Shortfall, SignedBatch, wire::VoteRefusal};
use lantern_validator_rules::Connection;
use std::collections::VecDeque;

/// The delay that it feigns: the longest that a gateway will believe.
const FEIGNED_DELAY: Millis = 2_000;
/// How often it keeps one of a gateway's batches back, and for how long at most.
const KEEP_EVERY: Millis = 500;
const KEEP_FOR: Millis = 7_000;
/// Enough for a hundred gateways.
const MAX_KEPT: usize = 1_400;

struct Kept {
    to: To,
    header: Header,
    runs: u16,
    at: Millis,
}

#[derive(Default)]
pub struct LateVotes {
    /// The oldest first.
    kept: VecDeque<Kept>,
}

impl LateVotes {
    /// Keeps `signed` back if it is time to keep another of that gateway's. Returns whether it did.
    pub fn keep(&mut self, now: Millis, to: To, signed: &SignedBatch) -> bool {
        while self
            .kept
            .pop_front_if(|kept| now >= kept.at + KEEP_FOR)
            .is_some()
        {}
        let mut recent = self
            .kept
            .iter()
            .rev()
            .take_while(|kept| now < kept.at + KEEP_EVERY);
        if self.kept.len() == MAX_KEPT || recent.any(|kept| kept.to.0 == to.0) {
            return false;
        }

        let runs = signed.batch.runs().count() as u16;
        self.kept.push_back(Kept {
            to,
            header: signed.batch.header(),
            runs,
            at: now,
        });
        true
    }

    /// Refuses a batch of `gateway`'s that is old enough, given the `queue` that it is about to claim.
    pub fn cast(&mut self, mouth: &mut Mouth, gateway: Connection, queue: Millis) {
        let is_ripe = |kept: &Kept| {
            kept.to.0 == gateway && mouth.now.steady >= kept.at + FEIGNED_DELAY + queue
        };
        if let Some(kept) = self
            .kept
            .iter()
            .rposition(is_ripe)
            .and_then(|index| self.kept.remove(index))
        {
            let refusals =
                (0..kept.runs).map(|run| (Shortfall { run, accepted: 0 }, VoteRefusal::Unopened));
            mouth.vote(kept.to, kept.header, refusals.collect());
        }
    }
}
