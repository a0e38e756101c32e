//! When each delivered receipt goes out to the validators.
//!
//! A receipt can be megabytes long and can be delivered again and again, and each copy goes on every link, where it
//! delays batches and can push them out of the link's queue. An allowance for each client would not bound that, since
//! addresses are cheap. So all deliveries share one rate, and clients share that by the byte (self-clocked fair
//! queueing): a short receipt from a quiet client goes next, however many long ones wait.

use super::{Client, context::RequestId, tuning::deliveries as tuning};
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

/// A count of bytes that orders deliveries: what each client would have been sent by its end, if all got equal shares.
type Turn = u64;

#[derive(Default)]
pub struct Deliveries {
    /// The deliveries that wait, each with its length.
    waiting: BTreeSet<(Turn, RequestId, u64)>,
    /// The latest turn of each client that has one to come.
    latest: BTreeMap<Client, Turn>,
    /// The turn that went last.
    current: Turn,
    /// The time, in bytes of one link's rate, by which all that has gone will have been paid for.
    spent_until: u64,
}

impl Deliveries {
    pub fn push(&mut self, client: Client, id: RequestId, bytes: u64) {
        let turn = self.latest.entry(client).or_default();
        *turn = self.current.max(*turn) + bytes;
        self.waiting.insert((*turn, id, bytes));
    }

    /// The next delivery, if it may go `now` to a committee of this size.
    pub fn pop(&mut self, now: Instant, validators: usize) -> Option<RequestId> {
        let rate =
            tuning::LINK_BYTES_PER_MILLI.min(tuning::ALL_BYTES_PER_MILLI / validators as u64);
        if self.spent_until > (now + tuning::BURST).0 * rate {
            return None;
        }

        let (turn, id, bytes) = self.waiting.pop_first()?;
        self.current = turn;
        self.spent_until = self.spent_until.max(now.0 * rate) + bytes;
        Some(id)
    }

    /// Forgets the deliveries that are no longer `wanted`. The quorum calls' budget bounds the rest.
    pub fn retain(&mut self, wanted: impl Fn(RequestId) -> bool) {
        self.waiting.retain(|&(_, id, _)| wanted(id));

        let last = self.waiting.last().map_or(0, |&(turn, ..)| turn);
        self.latest.retain(|_, turn| {
            *turn = last.min(*turn);
            *turn > self.current
        });
    }
}
