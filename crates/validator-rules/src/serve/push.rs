//! Pushing the feed to the peers that follow it, whenever we have signed a read barrier.
//!
//! Each of them must reach that barrier before it answers the read. By polling, that would take up to two more round trips.
//! A listed gateway's barriers go along, so that peers need not wait for the gateway to pass those on either.
//!
//! Nearly all peers are due the same page. So it is built once for them, and a driver may leave the sending to another thread.
//!
//! A push only saves time. A peer that misses one polls, which also sets right where the next push begins. Only a peer that keeps
//! polling gets any, so one that has stopped reading cannot make them pile up. But its polls may wait here for seconds, behind its batches.

use crate::{
    caller::Return,
    interface::{Effect, Push},
    net::Net,
    replica::Replica,
    tuning::follow::{LONGEST_POLL_TIMEOUT, push_interval},
};
use lantern_protocol::{
    PartBarrier, Position, ValidatorId,
    wire::{Page, Pushed, Reply, ReplyFrame},
};
use lantern_safety::Instant;
use std::collections::BTreeMap;

#[derive(Debug)]
struct Subscriber {
    to: Return,
    polled_at: Instant,
    /// The size of its checkpoint, and where its last page ended.
    checkpoint: u64,
    listed: Position,
}

#[derive(Debug, Default)]
pub(crate) struct Pusher {
    subscribers: BTreeMap<ValidatorId, Subscriber>,
    next_at: Instant,
    /// What the driver has yet to take.
    outgoing: Vec<Push>,
}

impl Pusher {
    /// Answers a poll from a `cursor`, by a caller whose `checkpoint` has so many transfers.
    pub fn on_follow(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        to: Return,
        cursor: Position,
        checkpoint: u64,
    ) {
        let page = super::page(replica, to, cursor, checkpoint);
        if let Some(peer) = to.source.validator().filter(|_| to.relayed.is_none()) {
            self.subscribers.remove(&peer);
            if reaches_the_end(&page) {
                let subscriber = Subscriber {
                    to,
                    polled_at: replica.now().steady,
                    checkpoint,
                    listed: page.until,
                };
                self.subscribers.insert(peer, subscriber);
            }
        }
        net.reply_at_once(replica, to, Reply::Page(Box::new(page)));
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_at
    }

    /// Sends every subscriber its next page, with `barriers` that are durable.
    pub fn push(&mut self, replica: &mut Replica, barriers: Vec<(u64, PartBarrier)>) {
        let now = replica.now().steady;
        self.next_at = now + push_interval(replica.network().size());
        let (whole, parts): (Vec<_>, Vec<_>) =
            (barriers.into_iter()).partition(|(_, part)| part.waiting.is_empty());
        let whole = Vec::from_iter(whole.into_iter().map(|(id, part)| (id, part.barrier)));

        // For each place and checkpoint: where the next page ends, and its push, unless that would not reach the end.
        let mut built = BTreeMap::new();
        self.subscribers.retain(|_, subscriber| {
            if now >= subscriber.polled_at + LONGEST_POLL_TIMEOUT {
                return false;
            }
            let (from, checkpoint) = (subscriber.listed, subscriber.checkpoint);
            let next = built.entry((from, checkpoint)).or_insert_with(|| {
                let page = super::page(replica, subscriber.to, from, checkpoint);
                let mut page = Some(page).filter(reaches_the_end)?;
                // It would cost a quorum's signatures to check, and polls show it soon enough.
                page.checkpoint = None;
                let until = page.until;
                let pushed = Box::new(Pushed {
                    from,
                    checkpoint,
                    page,
                    barriers: whole.clone(),
                });
                let reply = match parts.is_empty() {
                    true => Reply::Pushed(pushed),
                    false => Reply::PushedParts(pushed, parts.clone()),
                };
                let (to, frame) = (Vec::new(), ReplyFrame { id: 0, reply });
                Some((until, Push { to, frame }))
            });
            let Some((until, push)) = next else {
                return false;
            };
            subscriber.listed = *until;
            push.to.push(subscriber.to.connection);
            true
        });
        (self.outgoing).extend(built.into_values().flatten().map(|(_, push)| push));
    }

    pub fn take(&mut self) -> Option<Push> {
        self.outgoing.pop()
    }

    /// One peer's copy of a push that the driver has not taken whole.
    pub fn poll(&mut self) -> Option<Effect> {
        let push = self.outgoing.last_mut()?;
        let to = push.to.pop().expect("a push is for someone");
        let frame = push.frame.clone();
        self.outgoing.pop_if(|push| push.to.is_empty());
        Some(Effect::Reply(to, frame))
    }
}

/// Whether `page` lists all the rest of a voter's feed. A peer that is further behind sets its own pace.
fn reaches_the_end(page: &Page) -> bool {
    (page.end.as_ref()).is_some_and(|end| end.statement == page.until)
}
