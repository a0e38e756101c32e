//! Requests for shares of short receipts, as they wait for [their thread](crate::sharing) and then for the rules.

use crate::{
    budgets::Budgets,
    callers::Connected,
    fair::{Class, FairQueue},
};
use lantern_net::{Budget, Grant};
use lantern_protocol::{
    BlsSignature,
    wire::{Delivery, MAX_FRAME, Reply, ReplyFrame},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

/// The most shares that wait for the rules, which may never answer. The oldest make room.
const MAX_HELD: usize = 1024;

pub(crate) struct Shares {
    pub queue: FairQueue<Question>,
    /// The room for listed gateways' questions, and for everyone else's.
    rooms: [Budget; 2],
    /// By the id of the delivery that each waits for.
    held: Mutex<BTreeMap<u64, (Asker, BlsSignature)>>,
}

pub(crate) struct Question {
    pub asker: Asker,
    pub frame: Vec<u8>,
    pub room: Grant,
}

/// A connection, and the id of its request.
#[derive(Clone)]
pub(crate) struct Asker(pub Weak<Connected>, u64);

impl Asker {
    pub fn answer(&self, budgets: &Budgets, reply: Reply) {
        if let Some(connected) = self.0.upgrade() {
            connected.answer(budgets, &ReplyFrame { id: self.1, reply }, None);
        }
    }
}

impl Shares {
    pub fn new() -> Self {
        Self {
            queue: FairQueue::new(),
            rooms: [(); 2].map(|()| Budget::new(MAX_FRAME, MAX_FRAME / 4)),
            held: Mutex::default(),
        }
    }

    /// Queues the request with this `id`, or else refuses it. Returns whether there was room.
    pub fn ask(&self, budgets: &Budgets, from: &Arc<Connected>, id: u64, frame: Vec<u8>) -> bool {
        let asker = Asker(Arc::downgrade(from), id);
        let budget = &self.rooms[usize::from(from.lane.class != Class::Gateway)];
        let Some(room) = budget.try_take(from.payer.identity, frame.len()) else {
            asker.answer(budgets, Reply::Share(None));
            return false;
        };
        (self.queue).push(from.lane, Duration::ZERO, Question { asker, frame, room });
        true
    }

    /// Takes the rules' `answer` to one of the thread's deliveries.
    pub fn hear(&self, budgets: &Budgets, answer: &ReplyFrame) {
        let Some((asker, share)) = self.held.lock().remove(&answer.id) else {
            return;
        };
        let is_settled = answer.reply == Reply::Delivered(Delivery::Settled);
        asker.answer(budgets, Reply::Share(is_settled.then_some(share)));
    }

    /// Who waits for the answer to `delivery`, and so pays for what that needs from the disk.
    pub fn asker(&self, delivery: u64) -> Option<Arc<Connected>> {
        self.held.lock().get(&delivery)?.0.0.upgrade()
    }

    pub fn hold(&self, delivery: u64, asker: Asker, share: BlsSignature) {
        let mut held = self.held.lock();
        held.insert(delivery, (asker, share));
        if held.len() > MAX_HELD {
            held.pop_first();
        }
    }
}
