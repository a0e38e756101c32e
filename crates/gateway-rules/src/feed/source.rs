//! Following one validator's feed.
//!
//! The invariant: every subscriber has been shown all its payments before `position`, apart from
//! its holes and its loss. One that came from a gateway which had read further is *ahead*, and keeps its own position
//! until ours passes that. The validator may be Byzantine. So nothing that it says changes another
//! source, and its next poll is delayed in proportion to the work that its last page gave us.
//!
//! A reboot begins a new incarnation, but keeps the log. So once we know that a position's incarnation has ended, we ask from
//! it [as a former one](Position::as_former), and are not sent back to a start that was pruned long ago.

use super::{
    holes::{Hole, Holes, Loss, Poll, before_both},
    roles::Role,
    subscriber::{Subscriber, Subscribers},
};
use crate::{
    Client, Ticket,
    context::Context,
    cursor::Place,
    ids::RequestId,
    tuning::{STALLED_AFTER, feed as tuning, peers::URGENT_POLL_INTERVAL},
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Bundle, Millis, Position, ValidatorId,
    wire::{Notices, Payments, Reply, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, BTreeSet};

/// The poll that asks what is new.
enum Watch {
    PausedUntil(Instant),
    Asked {
        id: RequestId,
        at: Instant,
        again: Instant,
    },
    /// The page is held until its payments have come from elsewhere, or it is this source's turn to fetch them.
    Answered {
        /// Without the notices that have been found to be seen, which took so many `lookups`.
        page: Notices,
        lookups: usize,
        asked: Instant,
        /// From when it wants that turn.
        until: Instant,
    },
}

pub struct FeedSource {
    validator: ValidatorId,
    /// Unknown until the validator has said where its feed ends.
    position: Option<Position>,
    /// The incarnation that it last showed.
    incarnation: Millis,
    /// When clients last had a turn for their holes in former incarnations.
    former_turns: BTreeMap<Client, Instant>,
    /// Where those with holes stood when the incarnation last changed, or when they came. A place that is merged from two
    /// incarnations holds only on the later one's disk, and the validator may yet be given the earlier one's back.
    floors: BTreeMap<Ticket, Position>,
    watch: Watch,
    /// Who subscribed after the watch was asked, and so is not served by its answer.
    latecomers: Vec<Ticket>,
    /// Those whose cursors lie beyond `position`, each with when it came. Ours may be old, if we were paused or cut off.
    /// Were they set back to it, what they have been shown would count as lost once the validator has pruned it.
    ahead: BTreeMap<Ticket, (Position, Instant)>,
    /// Places that came with no [mark](Place::is_marked), each with when it came. Our own idea of the incarnation may be
    /// old, so only a watch that is asked later can tell whether one holds.
    unmarked: BTreeMap<Ticket, (Position, Instant)>,
    /// When the latest watch that reached the feed's end was asked.
    ended: Option<Instant>,
    /// Since when an audit has been waiting for the next watch.
    hurried: Option<Instant>,
    /// Holes that new notices opened. They have a poll of their own, so that no backlog delays them.
    due: Holes,
    /// Holes that came with a cursor, and any others that can wait.
    backlog: Holes,
    /// From when the backlog wants a turn to fetch receipts.
    wants_turn: Option<Instant>,
    /// The page of its notices that showed something new. It is judged only in that turn, since others may bring it all.
    old_news: Option<(RequestId, Notices)>,
    /// How far the sweep of the backlog has come, and whether the next poll belongs to it.
    sweep: Position,
    is_sweeping: bool,
    losses: BTreeMap<Ticket, Loss>,
    /// Those for whom this feed may keep payments that the others have lost, each with the time up to which it must be read.
    /// An audit says nothing of those payments, so it drops none of their holes.
    needed: BTreeMap<Ticket, Instant>,
    /// Whose losses have begun since the feed last looked.
    new_losses: Vec<Ticket>,
    /// When those may next bring audits forward.
    next_prompt_audit: Instant,
}

impl FeedSource {
    pub fn new(validator: ValidatorId) -> Self {
        Self {
            validator,
            position: None,
            incarnation: 0,
            former_turns: BTreeMap::new(),
            floors: BTreeMap::new(),
            watch: Watch::PausedUntil(Instant::ZERO),
            latecomers: Vec::new(),
            ahead: BTreeMap::new(),
            unmarked: BTreeMap::new(),
            ended: None,
            hurried: None,
            due: Holes::default(),
            backlog: Holes::default(),
            wants_turn: None,
            old_news: None,
            sweep: Position::default(),
            is_sweeping: false,
            losses: BTreeMap::new(),
            needed: BTreeMap::new(),
            new_losses: Vec::new(),
            next_prompt_audit: Instant::ZERO,
        }
    }

    pub fn has_position(&self) -> bool {
        self.position.is_some()
    }

    /// Starts following from `end`, unless it follows already.
    pub fn start_at(&mut self, now: Instant, end: Position) {
        if self.position.is_none() {
            self.position = Some(end);
            self.incarnation = end.incarnation;
            let beyond = self.backlog.open.extract_if(.., |_, hole| hole.from >= end);
            self.ahead = beyond
                .filter(|(_, hole)| hole.from > end)
                .map(|(ticket, hole)| (ticket, (hole.from, hole.since)))
                .collect();
            for hole in self.backlog.open.values_mut() {
                hole.from = resumable(hole.from, end);
                hole.until = end;
                hole.since = now;
            }
            // These have been growing until now, so only a later audit covers them.
            self.losses.values_mut().for_each(|loss| loss.since = now);
        }
    }

    /// Takes a subscriber who has all that lies before `from`, or who wants only what is new.
    pub fn join(&mut self, now: Instant, ticket: Ticket, from: Option<Place>) {
        if let Some(place) = from.filter(|place| !place.is_marked && place.at.index > 0) {
            self.unmarked.insert(ticket, (place.at, now));
        }

        if from.is_some_and(|place| place.is_needed) {
            self.need(now, ticket);
        }
        self.floors.extend(from.map(|place| (ticket, place.at)));

        match (from.map(|place| place.at), self.position) {
            (Some(from), Some(until)) if from < until => {
                let hole = Hole {
                    from: resumable(from, until),
                    until,
                    since: now,
                    has_news: false,
                };
                self.backlog.add(ticket, hole);
            }
            (Some(from), Some(until)) if from > until => {
                self.ahead.insert(ticket, (from, now));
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
            // The subscriber wants what comes after this moment, but we will never know where this
            // feed stands now. Count all of it as lost, until an audit shows that nothing was.
            (None, None) => {
                let from = Position::default();
                self.lose(ticket, Loss { from, since: now });
            }
            (_, Some(_)) => {}
        }

        if !matches!(self.watch, Watch::PausedUntil(_)) {
            self.latecomers.push(ticket);
        }
    }

    pub fn forget(&mut self, ticket: Ticket) {
        self.ahead.remove(&ticket);
        self.unmarked.remove(&ticket);
        self.floors.remove(&ticket);
        self.needed.remove(&ticket);
        self.due.open.remove(&ticket);
        self.backlog.open.remove(&ticket);
        self.losses.remove(&ticket);
    }

    /// Where the subscriber's cursor stands in this feed. It stays before a loss, so that a gateway which
    /// resumes from it counts that loss too. Likewise it stays at an unmarked place, and unmarked, until that is judged.
    pub fn resume_at(&self, ticket: Ticket) -> Place {
        let holes =
            [&self.due, &self.backlog].map(|holes| holes.open.get(&ticket).map(|hole| hole.from));
        let loss = self.losses.get(&ticket).map(|loss| loss.from);
        let ahead = self.ahead.get(&ticket).map(|&(from, _)| from);
        let unmarked = self.unmarked.get(&ticket).map(|&(from, _)| from);
        let at = holes
            .into_iter()
            .chain([loss, unmarked, ahead.or(self.position)])
            .flatten()
            .reduce(before_both)
            .unwrap_or_default();
        let at = self.lowered(ticket, at);
        let is_marked = unmarked.is_none();
        let is_needed = self.needed.contains_key(&ticket);
        Place {
            at,
            is_marked,
            is_needed,
        }
    }

    /// Takes a position of a former incarnation down to the subscriber's [floor](Self::floors).
    fn lowered(&self, ticket: Ticket, at: Position) -> Position {
        match self.floors.get(&ticket) {
            Some(&floor) if at.incarnation < self.incarnation => before_both(at, floor),
            _ => at,
        }
    }

    pub fn has_lost(&self, ticket: Ticket) -> bool {
        self.losses.contains_key(&ticket)
    }

    /// The time by which all that the subscriber has lost here was certified. Until we follow the feed, a loss still grows.
    pub fn lost_until(&self, now: Instant, ticket: Ticket) -> Option<Instant> {
        let loss = self.losses.get(&ticket)?;
        Some(if self.has_position() { loss.since } else { now })
    }

    /// Brings the next watch forward, since the validator has just answered an audit that follows a loss.
    pub fn hurry(&mut self, now: Instant) {
        self.hurried = Some(now);
    }

    /// Those whose losses have just begun, and whether they may be audited at once for that alone.
    pub fn take_new_losses(&mut self, now: Instant) -> (Vec<Ticket>, bool) {
        let is_prompt = !self.new_losses.is_empty() && now >= self.next_prompt_audit;
        if is_prompt {
            self.next_prompt_audit = now + tuning::RARE_AUDIT_INTERVAL;
        }
        (std::mem::take(&mut self.new_losses), is_prompt)
    }

    /// Whether the subscriber lacks anything here that is not about to be fetched.
    pub fn lacks(&self, ticket: Ticket) -> bool {
        self.has_lost(ticket) || self.backlog.open.contains_key(&ticket)
    }

    /// Whether the subscriber has been shown all that the validator held at `time`, apart from its loss.
    pub fn is_read_since(&self, ticket: Ticket, time: Instant) -> bool {
        self.ended > Some(time)
            && !self.backlog.open.contains_key(&ticket)
            && !self.due.open.contains_key(&ticket)
            && !self.ahead.contains_key(&ticket)
    }

    /// The subscriber has every payment that was certified before `time`.
    pub fn write_off(&mut self, ticket: Ticket, time: Instant) {
        if !self.has_position() {
            // We are not following this feed yet, so what the subscriber lacks here is still
            // growing, and may include payments from after `time`.
            return;
        }

        if self
            .backlog
            .open
            .get(&ticket)
            .is_some_and(|hole| hole.since < time)
            && !self.needed.contains_key(&ticket)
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

    /// Has all that the validator holds `now` read for the subscriber, whatever an audit says.
    pub fn need(&mut self, now: Instant, ticket: Ticket) {
        self.needed.insert(ticket, now);
    }

    /// Ends that, if it has been read.
    pub fn review_need(&mut self, ticket: Ticket) {
        if (self.needed.get(&ticket)).is_some_and(|&time| self.is_read_since(ticket, time)) {
            self.needed.remove(&ticket);
        }
    }

    /// The subscriber has been told of a gap.
    pub fn accept_loss(&mut self, ticket: Ticket) {
        if self.has_position() {
            self.losses.remove(&ticket);
        }
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        let is_watch = matches!(self.watch, Watch::Asked { id: asked, .. } if asked == id);
        is_watch || self.due.awaits(id) || self.backlog.awaits(id)
    }

    /// Asks what is new, if it is time to.
    pub fn watch(&mut self, context: &mut Context, role: Role, subscribers: &Subscribers) {
        let now = context.now;
        self.review_notices(now, role, subscribers);

        // Anyone can bring audits about, so they hurry a source no more often than they are judged.
        let is_hurried = self.hurried.is_some_and(|at| at < now)
            && (self.ended).is_some_and(|at| now >= at + tuning::AUDITED_HEARTBEAT_INTERVAL);
        let is_due = match self.watch {
            Watch::PausedUntil(time) => now >= time || is_hurried,
            Watch::Asked { again, .. } => now >= again,
            Watch::Answered { .. } => false,
        };
        let Some(from) = self.position.filter(|_| is_due) else {
            return;
        };

        // A poll that is made again keeps its id and its date, so that a late page still counts.
        let (id, at) = match self.watch {
            Watch::Asked { id, at, .. } => {
                self.latecomers.retain(|&it| subscribers.contains(it));
                (Some(id), at)
            }
            _ => {
                self.hurried.take_if(|at| *at < now);
                self.latecomers.clear();
                (None, now)
            }
        };
        if !context.peers.is_up(self.validator) {
            self.watch = Watch::PausedUntil(now);
            return;
        }

        let id = id.unwrap_or_else(|| context.next_id());
        let request = Request::Notices {
            recipients: subscribers.prefixes(),
            from: self.as_asked(from),
        };
        context.ask_again(id, vec![self.validator], request);
        let again = now + STALLED_AFTER;
        self.watch = Watch::Asked { id, at, again };
    }

    /// Whether it has named payments that the supplier has had its time to deliver, and has not.
    pub fn has_news(&self, now: Instant) -> bool {
        matches!(self.watch, Watch::Answered { until, .. } if now >= until)
            && !self.due.is_paused(now)
    }

    /// Asks for those, unless it turns out that nobody can take them.
    pub fn fetch_news(
        &mut self,
        context: &mut Context,
        role: Role,
        subscribers: &Subscribers,
    ) -> Option<RequestId> {
        self.process_notices(context.now, role, subscribers);
        self.fetch_due(context, subscribers)
    }

    /// Moves to the backlog what one page of receipts has left undone. Others may bring that, so it is read as notices.
    pub fn defer_due(&mut self, now: Instant) {
        for (ticket, hole) in self.due.take_idle(now) {
            let has_news = false;
            self.backlog.add(ticket, Hole { has_news, ..hole });
        }
    }

    /// Asks for the receipts of new notices.
    pub fn fetch_due(
        &mut self,
        context: &mut Context,
        subscribers: &Subscribers,
    ) -> Option<RequestId> {
        if !self.due.is_ready(context.now) || !context.peers.is_up(self.validator) {
            return None;
        }

        let from = self
            .due
            .open
            .values()
            .map(|hole| hole.from)
            .min()
            .expect("there is a hole");
        let mut tickets = self.due.served_from(from, false, |_, _| true);
        let request = Request::Payments {
            accounts: subscribers.fit_poll(&mut tickets),
            from: self.as_asked(from),
        };
        let id = context.ask(vec![self.validator], request);
        let asked = context.now;
        self.due.asked(Poll {
            id,
            asked,
            from,
            tickets,
        });
        Some(id)
    }

    /// Asks for a page of the backlog, if it can. Only the supplier always asks for receipts. Any other source asks for
    /// notices until they show something new, and then waits until it `has_turn`.
    ///
    /// Every other poll sweeps up the feed, and so reaches each hole within one pass, however many there are.
    /// The rest go to the newest hole, so that a short absence need not wait for that. Holes of former incarnations have no
    /// place in the sweep, and take those turns. Anyone can invent such holes, so their clients take turns too.
    pub fn read_backlog(
        &mut self,
        context: &mut Context,
        role: Role,
        has_turn: bool,
        subscribers: &Subscribers,
    ) -> Option<RequestId> {
        let receipts = role == Role::Supplier;
        if has_turn {
            self.wants_turn = None;
            let held = self.old_news.take();
            if let Some((id, page)) = held.filter(|(id, _)| self.backlog.awaits(*id)) {
                self.take_old_notices(subscribers, id, &page);
                self.backlog.pause_until(context.now);
            }
        }
        if self.wants_turn.is_some()
            || !self.backlog.is_ready(context.now)
            || !self.has_position()
            || !context.peers.is_up(self.validator)
        {
            return None;
        }

        let incarnation = self.incarnation;
        let is_former = |hole: &Hole| hole.from.incarnation < incarnation;
        let is_read = |ticket| !subscribers.is_paused(ticket);
        let open = self.backlog.open.iter();
        let holes = open.filter(|&(&ticket, _)| is_read(ticket));
        let in_line = |(&ticket, hole)| {
            let &Subscriber {
                client, started, ..
            } = subscribers.get(ticket);
            let had_turn = self.former_turns.get(&client);
            (
                had_turn.map_or(started, |&at| at.max(started)),
                client,
                hole,
            )
        };
        let next = (holes.clone().filter(|(_, hole)| is_former(hole)))
            .map(in_line)
            .min_by_key(|&(since, ..)| since);
        let former = next.map(|(.., hole)| hole);
        let current = holes.map(|(_, hole)| hole).filter(|hole| !is_former(hole));
        let first = if self.is_sweeping {
            former.or(current.max_by_key(|hole| hole.from))
        } else {
            (current.min_by_key(|hole| (hole.from < self.sweep, hole.from))).or(former)
        };
        let first @ &Hole { from, has_news, .. } = first?;
        if has_news && !receipts && !has_turn {
            self.wants_turn = Some(context.now);
            return None;
        }
        let is_former = is_former(first);
        self.is_sweeping = !self.is_sweeping && !is_former;
        if let Some((since, client, _)) = next.filter(|_| is_former) {
            // Turns from before the head of the line put nobody further back.
            self.former_turns.retain(|_, at| *at >= since);
            self.former_turns.insert(client, context.now);
        }

        let mut tickets = self.backlog.served_from(from, is_former, |ticket, hole| {
            is_read(ticket) && (receipts || hole.has_news == has_news)
        });
        let accounts = subscribers.fit_poll(&mut tickets);
        let request = if receipts || has_news {
            Request::Payments {
                accounts,
                from: self.as_asked(from),
            }
        } else {
            Request::Notices {
                recipients: accounts.iter().map(Notices::prefix).collect(),
                from: self.as_asked(from),
            }
        };
        let id = context.ask(vec![self.validator], request);
        let asked = context.now;
        self.backlog.asked(Poll {
            id,
            asked,
            from,
            tickets,
        });
        Some(id)
    }

    pub fn has_old_news(&self, now: Instant) -> bool {
        self.wants_turn.is_some_and(|from| now >= from)
    }

    pub fn is_fetching_due(&self, id: RequestId) -> bool {
        self.due.awaits(id)
    }

    /// Takes an awaited reply. Returns the subscribers who have new receipts, each with those.
    pub fn hear(
        &mut self,
        now: Instant,
        role: Role,
        subscribers: &mut Subscribers,
        id: RequestId,
        reply: Reply,
    ) -> Vec<(Ticket, Vec<Bundle>)> {
        if let Reply::Payments(Payments { until, .. }) | Reply::Notices(Notices { until, .. }) =
            &reply
            && until.incarnation != self.incarnation
        {
            self.change_incarnation(now, until.incarnation);
            return Vec::new();
        }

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
                return self.take_receipts(now, role, subscribers, id, &page);
            }
            (Reply::Notices(page), _) if is_backlog => {
                let is_waiting = |ticket| self.backlog.open.contains_key(&ticket);
                if subscribers.lacking(&page.notices, is_waiting).is_empty() {
                    self.take_old_notices(subscribers, id, &page);
                    self.backlog.pause_until(now + tuning::FAST_POLL_INTERVAL);
                } else {
                    self.wants_turn = Some(now + FIRST_RETRY);
                    self.old_news = Some((id, page));
                }
            }
            _ if is_due => self.due.pause_until(now + URGENT_POLL_INTERVAL),
            _ if is_backlog => self.backlog.pause_until(now + URGENT_POLL_INTERVAL),
            (Reply::Notices(page), &Watch::Asked { at, .. }) => {
                let grace = match role {
                    Role::Slow => FIRST_RETRY,
                    _ => tuning::FAST_POLL_INTERVAL * 2,
                };
                self.watch = Watch::Answered {
                    page,
                    lookups: 0,
                    asked: at,
                    until: now + grace,
                };
                self.review_notices(now, role, subscribers);
            }
            _ => self.watch = Watch::PausedUntil(now + URGENT_POLL_INTERVAL),
        }
        Vec::new()
    }

    /// Drops the polls that are under way, since they are answered from the start of the new feed, and has them made again.
    fn change_incarnation(&mut self, now: Instant, incarnation: Millis) {
        let start = Position {
            incarnation,
            index: 0,
        };
        let behind = self.due.open.keys().chain(self.backlog.open.keys());
        let behind = behind.chain(self.losses.keys());
        let floors = BTreeMap::from_iter(behind.map(|&it| (it, self.resume_at(it).at)));
        for (ticket, hole) in self.due.open.iter_mut().chain(&mut self.backlog.open) {
            if hole.from.incarnation < self.incarnation {
                hole.from = before_both(hole.from, floors[ticket]);
            }
        }
        self.floors = floors;

        if incarnation < self.incarnation {
            // Its disk has gone back, to records that our positions say nothing of.
            self.position = Some(start);
        }
        self.incarnation = incarnation;
        self.watch = Watch::PausedUntil(now);
        self.due.pause_until(now + tuning::STEP);
        self.backlog.pause_until(now + tuning::STEP);
    }

    fn as_asked(&self, from: Position) -> Position {
        if from.incarnation < self.incarnation {
            from.as_former()
        } else {
            from
        }
    }

    /// Takes the watch's page, if its payments have all been seen, or if this is the supplier.
    fn review_notices(&mut self, now: Instant, role: Role, subscribers: &Subscribers) {
        if let Watch::Answered { page, lookups, .. } = &mut self.watch {
            subscribers.drop_seen(&mut page.notices, lookups);
            if page.notices.is_empty() || role == Role::Supplier {
                self.process_notices(now, role, subscribers);
            }
        }
    }

    /// Moves the position past the watch's notices. Opens a hole for each subscriber that has not seen one of them, or that
    /// subscribed too late to be asked about.
    fn process_notices(&mut self, now: Instant, role: Role, subscribers: &Subscribers) {
        let Watch::Answered { page, asked, .. } = &self.watch else {
            return;
        };

        let from = self
            .position
            .replace(page.until)
            .expect("only a source with a position is watched");
        let hole = Hole {
            from,
            until: page.until,
            since: now,
            has_news: true,
        };

        // An unmarked place holds if its incarnation has outlasted its coming. If not, the feed is read from the start.
        for (ticket, (at, _)) in self.unmarked.extract_if(.., |_, (_, came)| *came < *asked) {
            if at.incarnation != page.until.incarnation {
                let all = Hole {
                    from: Position {
                        index: 0,
                        ..page.until
                    },
                    has_news: false,
                    ..hole
                };
                self.backlog.add(ticket, all);
            }
        }

        // The page says nothing of those who were ahead. Once it passes them, they are asked about from where they stood.
        let was_ahead: BTreeSet<_> = self.ahead.keys().copied().collect();
        let is_served = |ticket| !was_ahead.contains(&ticket);
        let mut unasked = Vec::new();
        self.ahead.retain(|&ticket, &mut (at, came)| {
            let passed = passed_from(at, from, page, came < *asked);
            unasked.extend(passed.map(|from| (ticket, from)));
            passed.is_none()
        });

        for ticket in subscribers.lacking(&page.notices, is_served) {
            if subscribers.is_paused(ticket) && role != Role::Supplier {
                let has_news = false;
                self.backlog.add(ticket, Hole { has_news, ..hole });
            } else {
                self.due.add(ticket, hole);
            }
        }

        let latecomers = (self.latecomers.drain(..))
            .filter(|&ticket| subscribers.contains(ticket) && is_served(ticket));
        // Everyone's new payments wait for the earliest hole that is due, so a cursor must not put one before this page.
        let is_in_page = |at: Position| {
            at == from || (at.incarnation == page.until.incarnation && at.index >= from.index)
        };
        for (ticket, from) in latecomers.map(|ticket| (ticket, from)).chain(unasked) {
            if from != page.until {
                let is_due = role == Role::Supplier && is_in_page(from);
                let holes = if is_due {
                    &mut self.due
                } else {
                    &mut self.backlog
                };
                holes.add(
                    ticket,
                    Hole {
                        from,
                        has_news: is_due,
                        ..hole
                    },
                );
            }
        }

        let gap = page.gap;
        let mut next = now;
        if page.until >= page.end {
            self.ended = Some(*asked);
            next = *asked + role.interval(subscribers.followed());
        }

        self.watch = Watch::PausedUntil(next);
        if gap {
            subscribers
                .tickets()
                .filter(|&ticket| is_served(ticket))
                .for_each(|ticket| self.lose(ticket, Loss { from, since: now }));
        }
    }

    fn take_receipts(
        &mut self,
        now: Instant,
        role: Role,
        subscribers: &mut Subscribers,
        id: RequestId,
        page: &Payments,
    ) -> Vec<(Ticket, Vec<Bundle>)> {
        let is_due = self.due.awaits(id);
        let has_ended = page.until >= page.end;
        let holes = if is_due {
            &mut self.due
        } else {
            &mut self.backlog
        };
        let poll = holes.answered(id, page.until, has_ended, page.gap);
        let shared = subscribers.share(&page.bundles, &poll.tickets);
        let lost = Vec::from_iter(
            (shared.served.iter().filter(|_| page.gap))
                .map(|&(ticket, _)| (ticket, holes.loss(ticket, &poll))),
        );

        for (ticket, news) in &shared.served {
            holes.advance(*ticket, page.until, page.end);
            if let Some(hole) = holes.open.get_mut(ticket).filter(|_| !is_due) {
                hole.has_news = !news.is_empty();
            }
        }
        let pause = if role != Role::Slow {
            Duration((shared.bytes / tuning::FAST_BYTES_PER_MILLI) as u64)
        } else {
            Duration((shared.bytes / tuning::SLOW_BYTES_PER_MILLI) as u64) + URGENT_POLL_INTERVAL
        };
        holes.pause_until(now + pause);

        // Those who are paused, or whom this page's limit left out, move to the backlog. Otherwise the next urgent poll
        // would start from here again, and they would delay everyone else's new payments.
        for ticket in shared.left_out.into_iter().filter(|_| is_due) {
            let hole = self
                .due
                .open
                .remove(&ticket)
                .expect("a poll serves only open holes");
            self.backlog.add(ticket, hole);
        }

        for (ticket, loss) in lost {
            self.lose(ticket, loss);
        }
        shared
            .served
            .into_iter()
            .filter(|(_, bundles)| !bundles.is_empty())
            .collect()
    }

    fn take_old_notices(&mut self, subscribers: &Subscribers, id: RequestId, page: &Notices) {
        let has_ended = page.until >= page.end;
        let mut poll = self.backlog.answered(id, page.until, has_ended, page.gap);
        poll.tickets.sort_unstable();
        let lacking = subscribers.lacking(&page.notices, |ticket| {
            poll.tickets.binary_search(&ticket).is_ok()
        });

        for &ticket in &poll.tickets {
            if lacking.contains(&ticket) {
                self.backlog
                    .open
                    .get_mut(&ticket)
                    .expect("a poll serves only open holes")
                    .has_news = true;
                continue;
            }
            if page.gap {
                self.lose(ticket, self.backlog.loss(ticket, &poll));
            }
            self.backlog.advance(ticket, page.until, page.end);
        }
    }

    fn lose(&mut self, ticket: Ticket, new: Loss) {
        if !self.has_lost(ticket) {
            self.new_losses.push(ticket);
        }
        let loss = self.losses.entry(ticket).or_insert(new);
        loss.from = before_both(loss.from, new.from);
        loss.since = loss.since.max(new.since);
    }
}

/// From where to read for a subscriber that was ahead, `at` some position, unless it is still ahead after a `page` that
/// began at `from`. The page `is_later` if it was asked for after the subscriber came.
fn passed_from(at: Position, from: Position, page: &Notices, is_later: bool) -> Option<Position> {
    if at.incarnation != page.until.incarnation {
        (is_later || at < page.until).then(|| resumable(at, page.until))
    } else if at <= page.until {
        Some(at)
    } else {
        // If the feed does not reach that far, the cursor is no place in it.
        (is_later && page.end < at).then(|| resumable(from, page.until))
    }
}

/// Where to resume `from`, in a feed that now ends at `end`. The validator may know a place in a former incarnation.
/// One in a later incarnation means nothing, and the feed is read from the start. Giving all who begin there
/// the same position lets one poll serve them.
fn resumable(from: Position, end: Position) -> Position {
    if from.incarnation <= end.incarnation && from.index > 0 {
        from
    } else {
        Position { index: 0, ..end }
    }
}
