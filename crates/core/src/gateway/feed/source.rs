//! Following one validator's feed.
//!
//! Every subscriber has been shown all its payments before `position`, apart from its holes and its loss. The
//! validator may be a liar, so nothing that it says touches another source, and it is made to wait in proportion
//! to the work that its last page gave us.

use super::{
    holes::{Hole, Holes, LOST_AFTER, Poll},
    subscriber::Subscribers,
};
use crate::gateway::{
    Ticket,
    context::{Context, RequestId},
};
use lantern_protocol::{
    Bundle, Millis, Position, ValidatorId,
    wire::{Notices, Payments, Reply, Request},
};
use std::collections::BTreeMap;

/// How often a source is asked what is new.
const FAST_POLL_EVERY: Millis = 100;
const SLOW_POLL_EVERY: Millis = 2_000;

/// A slow source's notices are set aside for this long, so that the fast ones can deliver those receipts first.
/// Otherwise every validator would be asked for a busy account's receipts.
const GRACE: Millis = 500;

/// How many bytes of receipts a source may have copied for subscribers in each millisecond.
const FAST_BYTES_PER_MS: usize = 32_000;
const SLOW_BYTES_PER_MS: usize = 4_000;

/// The least time between two polls of a slow source's holes, and the wait after any source refuses a poll.
const SLOW_REST: Millis = 250;

/// The poll that asks what is new.
enum Watch {
    RestingUntil(Millis),
    Asked {
        id: RequestId,
        at: Millis,
    },
    Answered {
        page: Notices,
        asked: Millis,
        until: Millis,
    },
}

/// Some of the feed from here on is not kept, and the subscriber has not been shown it.
struct Loss {
    from: Position,
    since: Millis,
}

pub struct Source {
    validator: ValidatorId,
    /// Unknown until the validator has said where its feed ends.
    position: Option<Position>,
    watch: Watch,
    /// Who subscribed after the watch was asked, and so is not served by its answer.
    latecomers: Vec<Ticket>,
    /// When the latest watch that reached the feed's end was asked.
    ended: Option<Millis>,
    /// Holes that new notices opened. They have a poll of their own, so that no backlog delays them.
    due: Holes,
    /// Holes that came with a cursor, and any others that can wait.
    backlog: Holes,
    /// How far the sweep of the backlog has come, and whether the next poll belongs to it.
    sweep: Position,
    is_sweeping: bool,
    losses: BTreeMap<Ticket, Loss>,
    /// Whose losses have begun since the feed last looked.
    new_losses: Vec<Ticket>,
}

impl Source {
    pub fn new(validator: ValidatorId) -> Self {
        Self {
            validator,
            position: None,
            watch: Watch::RestingUntil(0),
            latecomers: Vec::new(),
            ended: None,
            due: Holes::default(),
            backlog: Holes::default(),
            sweep: Position::default(),
            is_sweeping: false,
            losses: BTreeMap::new(),
            new_losses: Vec::new(),
        }
    }

    pub fn is_placed(&self) -> bool {
        self.position.is_some()
    }

    /// Starts following from `end`, unless it follows already.
    pub fn place(&mut self, end: Position) {
        if self.position.is_none() {
            self.position = Some(end);
            self.backlog.open.retain(|_, hole| hole.from < end);
            for hole in self.backlog.open.values_mut() {
                hole.from = resumable(hole.from, end);
                hole.until = end;
            }
        }
    }

    /// Takes a subscriber who has all that lies before `from`, or who wants only what is new.
    pub fn join(&mut self, now: Millis, ticket: Ticket, from: Option<Position>) {
        match (from, self.position) {
            (Some(from), Some(until)) if from < until => {
                let hole = Hole {
                    from: resumable(from, until),
                    until,
                    since: now,
                    has_news: false,
                };
                self.backlog.add(ticket, hole);
            }
            (Some(from), None) => {
                self.backlog.add(
                    ticket,
                    Hole {
                        from,
                        until: from,
                        since: now,
                        has_news: false,
                    },
                );
            }
            // We will never know where this feed stood at this moment.
            (None, None) => self.lose(now, ticket, Position::default()),
            (_, Some(_)) => {}
        }
        if !matches!(self.watch, Watch::RestingUntil(_)) {
            self.latecomers.push(ticket);
        }
    }

    pub fn forget(&mut self, ticket: Ticket) {
        self.due.open.remove(&ticket);
        self.backlog.open.remove(&ticket);
        self.losses.remove(&ticket);
    }

    /// Where the subscriber's cursor stands in this feed. It stays before a loss, so that a gateway which
    /// resumes from it counts that loss too.
    pub fn resume_at(&self, ticket: Ticket) -> Position {
        let holes =
            [&self.due, &self.backlog].map(|holes| holes.open.get(&ticket).map(|hole| hole.from));
        let loss = self.losses.get(&ticket).map(|loss| loss.from);
        holes
            .into_iter()
            .chain([loss, self.position])
            .flatten()
            .min()
            .unwrap_or_default()
    }

    pub fn has_lost(&self, ticket: Ticket) -> bool {
        self.losses.contains_key(&ticket)
    }

    pub fn take_new_losses(&mut self) -> Vec<Ticket> {
        std::mem::take(&mut self.new_losses)
    }

    /// Whether the subscriber lacks anything here that is not about to be fetched.
    pub fn lacks(&self, ticket: Ticket) -> bool {
        self.has_lost(ticket) || self.backlog.open.contains_key(&ticket)
    }

    /// Whether the subscriber has been shown all that the validator held at `time`.
    pub fn is_whole_since(&self, ticket: Ticket, time: Millis) -> bool {
        self.ended > Some(time) && !self.lacks(ticket) && !self.due.open.contains_key(&ticket)
    }

    /// The subscriber has every payment that was certified before `time`.
    pub fn write_off(&mut self, ticket: Ticket, time: Millis) {
        if !self.is_placed() {
            // What it lacks here has no end yet.
            return;
        }
        if self
            .backlog
            .open
            .get(&ticket)
            .is_some_and(|hole| hole.since < time)
        {
            self.backlog.open.remove(&ticket);
        }
        if self
            .losses
            .get(&ticket)
            .is_some_and(|loss| loss.since < time)
        {
            self.losses.remove(&ticket);
        }
    }

    /// The subscriber has been told of a gap.
    pub fn accept_loss(&mut self, ticket: Ticket) {
        if self.is_placed() {
            self.losses.remove(&ticket);
        }
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        let is_watch = matches!(self.watch, Watch::Asked { id: asked, .. } if asked == id);
        is_watch || self.due.awaits(id) || self.backlog.awaits(id)
    }

    /// Asks what is new, if it is time to.
    pub fn watch(&mut self, context: &mut Context, is_fast: bool, subscribers: &Subscribers) {
        let now = context.now.0;
        self.judge(now, is_fast, subscribers);

        let is_due = match self.watch {
            Watch::RestingUntil(time) => now >= time,
            Watch::Asked { at, .. } => now >= at + LOST_AFTER,
            Watch::Answered { .. } => false,
        };
        let Some(from) = self.position.filter(|_| is_due) else {
            return;
        };
        self.latecomers.clear();
        self.watch = if context.peers.is_up(self.validator) {
            let request = Request::Notices {
                recipients: subscribers.prefixes(),
                from,
            };
            Watch::Asked {
                id: context.ask(vec![self.validator], request),
                at: now,
            }
        } else {
            Watch::RestingUntil(now)
        };
    }

    /// Asks for the receipts of new notices.
    pub fn fetch_due(&mut self, context: &mut Context, subscribers: &Subscribers) {
        if !self.due.is_ready(context.now.0) || !context.peers.is_up(self.validator) {
            return;
        }
        let from = self
            .due
            .open
            .values()
            .map(|hole| hole.from)
            .min()
            .expect("there is a hole");
        let riders = self.due.riders(from, |_| true);
        let request = Request::Payments {
            accounts: subscribers.accounts(&riders),
            from,
        };
        let id = context.ask(vec![self.validator], request);
        self.due.asked(context.now.0, Poll { id, from, riders });
    }

    /// Asks for a page of the backlog, and returns whether it did. Unless it may ask for `receipts` in any case,
    /// it asks for notices until they show something new.
    ///
    /// Every other poll sweeps up the feed, and so reaches each hole within one pass, however many there are.
    /// The rest go to the newest hole, so that a short absence need not wait for that.
    pub fn read_backlog(
        &mut self,
        context: &mut Context,
        receipts: bool,
        subscribers: &Subscribers,
    ) -> bool {
        if !self.backlog.is_ready(context.now.0)
            || !self.is_placed()
            || !context.peers.is_up(self.validator)
        {
            return false;
        }

        self.is_sweeping = !self.is_sweeping;
        let holes = self.backlog.open.values();
        let leader = if self.is_sweeping {
            holes.min_by_key(|hole| (hole.from < self.sweep, hole.from))
        } else {
            holes.max_by_key(|hole| hole.from)
        };
        let Hole { from, has_news, .. } = *leader.expect("there is a hole");

        let riders = self
            .backlog
            .riders(from, |hole| receipts || hole.has_news == has_news);
        let accounts = subscribers.accounts(&riders);
        let request = if receipts || has_news {
            Request::Payments { accounts, from }
        } else {
            Request::Notices {
                recipients: accounts.iter().map(Notices::prefix).collect(),
                from,
            }
        };
        let id = context.ask(vec![self.validator], request);
        self.backlog.asked(context.now.0, Poll { id, from, riders });
        true
    }

    /// Takes an awaited reply. Returns the subscribers who have new receipts, each with those.
    pub fn hear(
        &mut self,
        now: Millis,
        is_fast: bool,
        subscribers: &mut Subscribers,
        id: RequestId,
        reply: Reply,
    ) -> Vec<(Ticket, Vec<Bundle>)> {
        let is_due = self.due.awaits(id);
        let is_backlog = self.backlog.awaits(id);
        if is_backlog
            && self.is_sweeping
            && let Reply::Payments(Payments { until, .. }) | Reply::Notices(Notices { until, .. }) =
                &reply
        {
            self.sweep = *until;
        }

        match (reply, &self.watch) {
            (Reply::Payments(page), _) if is_due || is_backlog => {
                return self.take_receipts(now, is_fast, subscribers, is_due, &page);
            }
            (Reply::Notices(page), _) if is_backlog => {
                self.take_old_notices(now, subscribers, &page)
            }
            _ if is_due => self.due.rest(now + SLOW_REST),
            _ if is_backlog => self.backlog.rest(now + SLOW_REST),
            (Reply::Notices(page), &Watch::Asked { at, .. }) => {
                let grace = if is_fast || page.notices.is_empty() {
                    0
                } else {
                    GRACE
                };
                self.watch = Watch::Answered {
                    page,
                    asked: at,
                    until: now + grace,
                };
                self.judge(now, is_fast, subscribers);
            }
            _ => self.watch = Watch::RestingUntil(now + SLOW_REST),
        }
        Vec::new()
    }

    /// Moves past the watch's notices once their grace is over, and opens a hole for each subscriber who lacks one.
    fn judge(&mut self, now: Millis, is_fast: bool, subscribers: &Subscribers) {
        let Watch::Answered { page, asked, until } = &self.watch else {
            return;
        };
        if now < *until {
            return;
        }
        let from = self
            .position
            .replace(page.until)
            .expect("only a placed source is watched");
        let hole = Hole {
            from,
            until: page.until,
            since: now,
            has_news: true,
        };

        for ticket in subscribers.lacking(&page.notices, |_| true) {
            self.due.add(ticket, hole);
        }
        for ticket in self
            .latecomers
            .drain(..)
            .filter(|&ticket| subscribers.contains(ticket))
        {
            if from != page.until {
                let holes = if is_fast {
                    &mut self.due
                } else {
                    &mut self.backlog
                };
                holes.add(
                    ticket,
                    Hole {
                        has_news: is_fast,
                        ..hole
                    },
                );
            }
        }

        let gap = page.gap;
        let mut next = now;
        if page.until >= page.end {
            self.ended = Some(*asked);
            next = asked
                + if is_fast {
                    FAST_POLL_EVERY
                } else {
                    SLOW_POLL_EVERY
                };
        }
        self.watch = Watch::RestingUntil(next);
        if gap {
            subscribers
                .tickets()
                .for_each(|ticket| self.lose(now, ticket, from));
        }
    }

    fn take_receipts(
        &mut self,
        now: Millis,
        is_fast: bool,
        subscribers: &mut Subscribers,
        is_due: bool,
        page: &Payments,
    ) -> Vec<(Ticket, Vec<Bundle>)> {
        let has_ended = page.until >= page.end;
        let holes = if is_due {
            &mut self.due
        } else {
            &mut self.backlog
        };
        let poll = holes.answered(page.until, has_ended, page.gap);
        let shared = subscribers.share(&page.bundles, &poll.riders);

        for (ticket, _) in &shared.served {
            holes.advance(*ticket, page.until, has_ended);
            if let Some(hole) = holes.open.get_mut(ticket).filter(|_| !is_due) {
                hole.has_news = false;
            }
        }
        holes.rest(match is_fast {
            true => now + (shared.bytes / FAST_BYTES_PER_MS) as Millis,
            false => now + (shared.bytes / SLOW_BYTES_PER_MS) as Millis + SLOW_REST,
        });

        // The next poll of what is due must not start from here again for their sake.
        for ticket in shared.left_out.into_iter().filter(|_| is_due) {
            let hole = self.due.open.remove(&ticket).expect("a rider has a hole");
            self.backlog.add(ticket, hole);
        }

        if page.gap {
            shared
                .served
                .iter()
                .for_each(|(ticket, _)| self.lose(now, *ticket, poll.from));
        }
        shared
            .served
            .into_iter()
            .filter(|(_, bundles)| !bundles.is_empty())
            .collect()
    }

    fn take_old_notices(&mut self, now: Millis, subscribers: &Subscribers, page: &Notices) {
        let has_ended = page.until >= page.end;
        let mut poll = self.backlog.answered(page.until, has_ended, page.gap);
        poll.riders.sort_unstable();
        let lacking = subscribers.lacking(&page.notices, |ticket| {
            poll.riders.binary_search(&ticket).is_ok()
        });

        for ticket in poll.riders {
            if lacking.contains(&ticket) {
                self.backlog
                    .open
                    .get_mut(&ticket)
                    .expect("a rider has a hole")
                    .has_news = true;
                continue;
            }
            self.backlog.advance(ticket, page.until, has_ended);
            if page.gap {
                self.lose(now, ticket, poll.from);
            }
        }
        self.backlog.rest(now + FAST_POLL_EVERY);
    }

    fn lose(&mut self, now: Millis, ticket: Ticket, from: Position) {
        if !self.has_lost(ticket) {
            self.new_losses.push(ticket);
        }
        let loss = self
            .losses
            .entry(ticket)
            .or_insert(Loss { from, since: now });
        loss.from = loss.from.min(from);
        loss.since = now;
    }
}

/// A validator that has lost its disk since `from` is read from its start. Saying so lets all such readers share.
fn resumable(from: Position, end: Position) -> Position {
    if from.incarnation == end.incarnation {
        from
    } else {
        Position { index: 0, ..end }
    }
}
