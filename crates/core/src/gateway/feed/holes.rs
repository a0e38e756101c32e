//! The stretches of one validator's feed that subscribers have yet to be shown, and the polls that read them.
//!
//! One poll reads on from one position, and serves every hole that begins at or after it. So however many holes
//! there are, a validator has one poll at a time for them.

use crate::gateway::{Ticket, context::RequestId};
use lantern_protocol::{Millis, Position, wire::MAX_WATCHED};
use std::collections::BTreeMap;

/// A poll that is unanswered for this long is made again.
pub const LOST_AFTER: Millis = 3_000;

#[derive(Clone, Copy)]
pub struct Hole {
    pub from: Position,
    pub until: Position,
    /// When it last grew. An audit that began later covers all of it.
    pub since: Millis,
    /// Whether it is known to hold a payment that the subscriber has not seen. If not, its notices may be enough.
    pub has_news: bool,
}

pub struct Poll {
    pub id: RequestId,
    pub from: Position,
    pub riders: Vec<Ticket>,
}

#[derive(Default)]
pub struct Holes {
    pub open: BTreeMap<Ticket, Hole>,
    poll: Option<Poll>,
    /// When the latest poll was made.
    asked_at: Millis,
    /// No poll is made before this.
    rest_until: Millis,
}

impl Holes {
    /// Opens a hole, or widens the subscriber's to include it.
    pub fn add(&mut self, ticket: Ticket, new: Hole) {
        let hole = self.open.entry(ticket).or_insert(new);
        hole.from = hole.from.min(new.from);
        hole.until = hole.until.max(new.until);
        hole.since = hole.since.max(new.since);
        hole.has_news |= new.has_news;
    }

    pub fn is_ready(&self, now: Millis) -> bool {
        !self.open.is_empty() && now >= self.rest_until
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.poll.as_ref().is_some_and(|poll| poll.id == id)
    }

    /// Whom a poll from `from` serves first, of those whose holes are `wanted`.
    pub fn riders(&self, from: Position, wanted: impl Fn(&Hole) -> bool) -> Vec<Ticket> {
        let served = self
            .open
            .iter()
            .filter(|(_, hole)| begins_within(hole, from) && wanted(hole));
        let mut riders: Vec<_> = served.map(|(&ticket, hole)| (hole.from, ticket)).collect();
        riders.sort_unstable();
        riders
            .into_iter()
            .take(MAX_WATCHED)
            .map(|(_, ticket)| ticket)
            .collect()
    }

    pub fn asked(&mut self, now: Millis, poll: Poll) {
        self.poll = Some(poll);
        self.asked_at = now;
        self.rest_until = now + LOST_AFTER;
    }

    /// Ends the poll. Its riders are left as those whom a page that stops at `until` takes forward.
    ///
    /// A page does not say where its `gap` lies, so it serves only those who asked for all of it.
    pub fn answered(&mut self, until: Position, has_ended: bool, gap: bool) -> Poll {
        let mut poll = self.poll.take().expect("only an awaited reply is heard");
        poll.riders.retain(|ticket| {
            self.open.get(ticket).is_some_and(|hole| {
                let is_reached = begins_within(hole, poll.from) && (hole.from < until || has_ended);
                if gap {
                    hole.from == poll.from
                } else {
                    is_reached
                }
            })
        });
        poll
    }

    pub fn rest(&mut self, until: Millis) {
        self.poll = None;
        self.rest_until = until;
    }

    /// The subscriber has been shown all that lies before `until`.
    pub fn advance(&mut self, ticket: Ticket, until: Position, has_ended: bool) {
        let hole = self
            .open
            .get_mut(&ticket)
            .expect("only a rider is advanced");
        hole.from = until;
        // A hole can grow while its poll is under way. But if the feed ends before the hole does, and the hole
        // has not grown, it is no longer the feed that we saw, and there is nothing more to ask.
        if until >= hole.until || (has_ended && hole.since < self.asked_at) {
            self.open.remove(&ticket);
        }
    }
}

/// Indexes of different incarnations are unrelated.
fn begins_within(hole: &Hole, from: Position) -> bool {
    hole.from.incarnation == from.incarnation && hole.from >= from
}
