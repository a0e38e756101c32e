//! Asking validators what they hold, for a sender whose slot is [in doubt](super::doubts) and whose receipt no quorum denies.
//!
//! A lookup shows that a slot is locked, but not whether on the very transfer that waits. So each validator is asked for the
//! sender's locks, and **a transfer goes once a quorum has shown no other in its slot.** One that waits could not be certified
//! without some validator that objects or is silent. So a liar holds up nothing, unless its vote is needed anyway.

use super::{
    Pool,
    sender::{Sender, State},
};
use crate::{
    context::Context,
    ids::RequestId,
    tuning::{STALLED_AFTER, pool::MAX_INQUIRIES},
};
use lantern_protocol::{
    Lane, SignedTransfer, Transfer, ValidatorId,
    wire::{Reply, Request},
};
use lantern_safety::Instant;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Inquiries(BTreeMap<RequestId, Inquiry>);

struct Inquiry {
    lane: Lane,
    asked: Instant,
    /// The transfers that waited then, in order.
    run: Vec<Transfer>,
    /// For each validator that has answered, how many of those come before the first whose rival it holds.
    unopposed: BTreeMap<ValidatorId, usize>,
}

impl Inquiries {
    /// Asks about `sender`, unless that was done lately or there is no room.
    pub fn begin(&mut self, context: &mut Context, sender: &Sender) {
        let (lane, asked) = (sender.address, context.now);
        self.0.retain(|_, it| asked < it.asked + STALLED_AFTER);
        if self.0.len() >= MAX_INQUIRIES || self.0.values().any(|it| it.lane == lane) {
            return;
        }
        let request = match lane.number {
            0 => Request::AccountInfo(lane.owner),
            _ => Request::Lanes(lane.owner),
        };
        let inquiry = Inquiry {
            lane,
            asked,
            run: sender.unchecked().map(|it| it.signed.transfer).collect(),
            unopposed: BTreeMap::new(),
        };
        self.0.insert(context.ask_all(request), inquiry);
    }
}

impl Inquiry {
    /// The place of the first transfer that has a rival among `locks`, or else the run's length.
    fn first_opposed(&self, locks: &[SignedTransfer]) -> usize {
        let place_of_rival = |lock: &SignedTransfer| {
            let sequence = lock.transfer.sequence;
            let place = self.run.binary_search_by_key(&sequence, |it| it.sequence);
            (place.ok()).filter(|&it| self.run[it] != lock.transfer)
        };
        let own = locks.iter().filter(|it| it.transfer.lane() == self.lane);
        (own.filter_map(place_of_rival).min()).unwrap_or(self.run.len())
    }

    /// How many of its transfers a `quorum` has not opposed.
    fn free(&self, quorum: usize) -> usize {
        let mut lengths = Vec::from_iter(self.unopposed.values().copied());
        lengths.sort_unstable();
        lengths.into_iter().nth_back(quorum - 1).unwrap_or(0)
    }
}

impl Pool {
    pub fn awaits(&self, id: RequestId) -> bool {
        self.inquiries.0.contains_key(&id)
    }

    /// Takes an [awaited](Self::awaits) reply.
    pub fn hear(&mut self, context: &mut Context, from: ValidatorId, id: RequestId, reply: Reply) {
        let locks = match reply {
            Reply::AccountInfo(info) => info.locks,
            Reply::Lanes(info) => info.locks,
            _ => return,
        };
        let inquiry = self.inquiries.0.get_mut(&id).expect("it is awaited");
        if inquiry.unopposed.contains_key(&from) {
            return;
        }
        let opposed = inquiry.first_opposed(&locks);
        inquiry.unopposed.insert(from, opposed);
        let Some(sender) = self.senders.get_mut(&inquiry.lane) else {
            return;
        };

        // The doubt then outlasts both the spell and this stay in the pool.
        if let Some(pooled) = inquiry.run.get(opposed).and_then(|it| sender.get_mut(it))
            && pooled.sendings.batched.is_none()
        {
            pooled.sendings = pooled.sendings.of_a_rival();
        }

        let free = inquiry.free(context.network.quorum());
        for transfer in &inquiry.run[..free] {
            if let Some(pooled) = sender.get_mut(transfer) {
                pooled.is_unopposed = true;
            }
        }
        if free == inquiry.run.len() {
            self.inquiries.0.remove(&id);
            if matches!(sender.state, State::BackingOff { .. }) {
                self.schedule.wake(context, sender);
            }
        }
    }
}
