//! When each delivered receipt goes out to the validators.
//!
//! A receipt can be megabytes long and can be delivered again and again, and each copy goes on every link, where it
//! delays batches and can push them out of the link's queue. An allowance for each client would not bound that, since
//! addresses are cheap. So all deliveries share one rate, and clients share that by the byte (self-clocked fair
//! queueing): a short receipt from a quiet client goes next, however many long ones wait.
//!
//! A validator meters what a gateway delivers, and serves whoever asks first. So while it refuses several clients, each of
//! them tries only one receipt at a time, and a flood has no more chances than a single receipt.

use super::{Client, ids::RequestId, tuning::deliveries as tuning};
use lantern_core::RateLimit;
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
    /// The bytes that have gone, on all links together.
    sent: RateLimit<{ tuning::ALL_BYTES_PER_MILLI }>,
}

impl Deliveries {
    pub fn push(&mut self, client: Client, id: RequestId, bytes: u64) {
        let turn = self.latest.entry(client).or_default();
        *turn = self.current.max(*turn) + bytes;
        self.waiting.insert((*turn, id, bytes));
    }

    /// The next delivery that is not held back, if it may go `now` to a committee of this size.
    pub fn pop(
        &mut self,
        now: Instant,
        validators: usize,
        is_held: impl Fn(RequestId) -> bool,
    ) -> Option<RequestId> {
        if !self.sent.allows(now, tuning::BURST) {
            return None;
        }

        let (turn, id, bytes) = self
            .waiting
            .extract_if(.., |&(_, id, _)| !is_held(id))
            .next()?;
        self.current = self.current.max(turn);

        // A small committee is charged for more links than it has, which keeps each within its own rate.
        let fewest_links = tuning::ALL_BYTES_PER_MILLI / tuning::LINK_BYTES_PER_MILLI;
        self.sent
            .charge(now, bytes * fewest_links.max(validators as u64));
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
