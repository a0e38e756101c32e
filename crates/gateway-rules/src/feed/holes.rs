//! The stretches of one validator's feed that subscribers have yet to be shown, and the polls that read them.
//!
//! One poll reads on from one position, and serves every hole that begins at or after it. So however many holes
//! there are, a validator has one poll at a time for them. One that is late is made again, but the first stays awaited.
//! Otherwise a gateway that took too long over each page would drop them all, and never get on.

use crate::{Ticket, ids::RequestId, tuning::STALLED_AFTER};
use lantern_protocol::{Position, wire::MAX_WATCHED};
use lantern_safety::Instant;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub struct Hole {
    pub from: Position,
    pub until: Position,
    /// When it last grew. An audit that began later covers all of it.
    pub since: Instant,
    /// Whether it is known to hold a payment that the subscriber has not seen. If not, its notices may be enough.
    pub has_news: bool,
}

/// Some of the feed from here on is not kept, and the subscriber has not been shown it.
#[derive(Clone, Copy)]
pub struct Loss {
    pub from: Position,
    /// All of it was certified by this time.
    pub since: Instant,
}

pub struct Poll {
    pub id: RequestId,
    pub asked: Instant,
    pub from: Position,
    /// The subscribers whose accounts it asked about.
    pub tickets: Vec<Ticket>,
}

#[derive(Default)]
pub struct Holes {
    pub open: BTreeMap<Ticket, Hole>,
    /// The first and the latest poll since one was answered.
    polls: Vec<Poll>,
    /// When that one was made.
    asked_at: Instant,
    /// No poll is made before this.
    paused_until: Instant,
}

impl Holes {
    /// Opens a hole, or widens the subscriber's to include it.
    pub fn add(&mut self, ticket: Ticket, new: Hole) {
        let hole = self.open.entry(ticket).or_insert(new);
        hole.from = before_both(hole.from, new.from);
        hole.until = hole.until.max(new.until);
        hole.since = hole.since.max(new.since);
        hole.has_news |= new.has_news;
    }

    pub fn is_ready(&self, now: Instant) -> bool {
        !self.open.is_empty() && !self.is_paused(now)
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.polls.iter().any(|poll| poll.id == id)
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        now < self.paused_until
    }

    /// Gives up every hole, unless a poll that may close them is under way.
    pub fn take_idle(&mut self, now: Instant) -> BTreeMap<Ticket, Hole> {
        if !self.polls.is_empty() && self.is_paused(now) {
            return BTreeMap::new();
        }
        self.polls.clear();
        std::mem::take(&mut self.open)
    }

    /// The subscribers that a poll from `from` serves, earliest hole first, of those whose holes
    /// are `wanted`. If `from` is of a former incarnation, those before it come last: see [`is_read_by`].
    pub fn served_from(
        &self,
        from: Position,
        is_former: bool,
        wanted: impl Fn(Ticket, &Hole) -> bool,
    ) -> Vec<Ticket> {
        let within = self.open.iter().filter(|&(&ticket, hole)| {
            let is_related = hole.from.incarnation == from.incarnation;
            is_related && (is_former || hole.from >= from) && wanted(ticket, hole)
        });
        let order = |hole: &Hole| (hole.from < from, hole.from);
        let mut tickets: Vec<_> = within
            .map(|(&ticket, hole)| (order(hole), ticket))
            .collect();
        tickets.sort_unstable();
        tickets
            .into_iter()
            .take(MAX_WATCHED)
            .map(|(_, ticket)| ticket)
            .collect()
    }

    pub fn asked(&mut self, poll: Poll) {
        self.paused_until = poll.asked + STALLED_AFTER;
        self.polls.truncate(1);
        self.polls.push(poll);
    }

    /// Ends the poll, whose page stopped at `until`. Returns it with only those subscribers whose
    /// holes that page shortens.
    pub fn answered(&mut self, id: RequestId, until: Position, has_ended: bool, gap: bool) -> Poll {
        let poll = self.polls.drain(..).find(|poll| poll.id == id);
        let mut poll = poll.expect("only an awaited reply is heard");
        self.asked_at = poll.asked;
        poll.tickets.retain(|ticket| {
            (self.open.get(ticket))
                .is_some_and(|hole| is_read_by(hole.from, poll.from, until, has_ended, gap))
        });
        poll
    }

    /// What a gap in the page for `poll` costs a subscriber whose hole has yet to be advanced. That hole may begin
    /// before the poll, whose place anyone can choose. A loss from there would let the cursor skip what lies between.
    ///
    /// The loss is as old as the hole, however late it is found, so an audit that covers the one covers the other.
    pub fn loss(&self, ticket: Ticket, poll: &Poll) -> Loss {
        let Hole { from, since, .. } = self.open[&ticket];
        let from = before_both(from, poll.from);
        Loss { from, since }
    }

    pub fn pause_until(&mut self, until: Instant) {
        self.polls.clear();
        self.paused_until = until;
    }

    /// The subscriber has been shown all that lies before `until`, in a feed that has this `end`.
    pub fn advance(&mut self, ticket: Ticket, until: Position, end: Position) {
        let has_ended = until >= end;
        let hole = self
            .open
            .get_mut(&ticket)
            .expect("only an open hole is advanced");
        hole.from = until;
        if hole.until.incarnation < until.incarnation {
            // The watch may have gone on from where it stood, and we cannot tell where that now is.
            hole.until = end;
        }
        // If the feed ends before the hole does, there are two explanations. The hole may have
        // grown while its poll was under way, and then there is more to ask for. Otherwise the
        // validator's feed is no longer the one that we saw, and nothing can fill the hole.
        if until >= hole.until || (has_ended && hole.since < self.asked_at) {
            self.open.remove(&ticket);
        }
    }
}

/// A position from which a reader passes over nothing that lies after either. The lesser of the two will not do: a log
/// outlives a reboot, so a place in a former incarnation can lie further up it than a place in the current one.
pub fn before_both(a: Position, b: Position) -> Position {
    Position {
        incarnation: a.incarnation.min(b.incarnation),
        index: a.index.min(b.index),
    }
}

/// Whether a page that was asked `from` a position, and stopped at `until`, shortens a hole that begins `at` another.
///
/// A page does not say where its `gap` lies, so it then serves only those who would have been sent the very same page.
fn is_read_by(at: Position, from: Position, until: Position, has_ended: bool, gap: bool) -> bool {
    if at.incarnation != from.incarnation {
        // Indexes of different incarnations may be unrelated.
        false
    } else if from.incarnation < until.incarnation && until.index < from.index {
        // The validator keeps less of that incarnation than we asked past. It began where that ends, as it would for these.
        at.index >= until.index
    } else if gap || at < from {
        at == from
    } else if at.incarnation < until.incarnation {
        // One that lies further on would be set back, to records that may be pruned before it has read them again.
        at.index <= until.index || has_ended
    } else {
        at < until || has_ended
    }
}
