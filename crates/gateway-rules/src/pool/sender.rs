//! One sender's transfers in the pool, and its state: queued, out for votes, backing off, or away at a sibling.

use super::{
    Submitter,
    sendings::{Rival, Sendings},
    stalled::Stall,
};
use crate::{
    Client, Ticket,
    clients::Owner,
    context::Context,
    ids::{RequestId, SiblingId},
    queue::Places,
    sibling_message::Passed,
    tuning::{overload::STALE_AFTER, pool as tuning},
};
use lantern_protocol::{
    BASE_DEPTH, Lane, MAX_RUN, SignedTransfer, Slot, Transfer, api::QueueCause,
};
use lantern_safety::{Duration, Instant};
use smallvec::{SmallVec, smallvec};
use std::collections::VecDeque;

/// A transfer, and who waits for it.
pub struct Pooled {
    pub signed: SignedTransfer,
    pub arrived: Instant,
    /// What is to blame, if it waits for longer than the time between batches. That is only reported.
    pub cause: QueueCause,
    /// Whose room in the pool it takes.
    pub(super) client: Client,
    pub(super) sendings: Sendings,
    /// Whether it has waited here, and not at a sibling. In a backlog, siblings were then told so.
    is_announced: bool,
    /// Whether a quorum has [shown](super::inquiries) no other transfer in its slot.
    pub(super) is_unopposed: bool,
    tickets: SmallVec<[(Ticket, Client); 2]>,
}

impl Pooled {
    pub(super) fn new(
        signed: SignedTransfer,
        sendings: Sendings,
        by: Submitter,
        cause: QueueCause,
    ) -> Self {
        Self {
            signed,
            arrived: by.arrived,
            cause,
            client: by.owner.client,
            sendings,
            is_announced: false,
            is_unopposed: false,
            tickets: smallvec![(by.ticket, by.owner.client)],
        }
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.tickets.iter().map(|(ticket, _)| *ticket)
    }

    pub(super) fn clients(&self) -> impl Iterator<Item = Client> {
        self.tickets.iter().map(|(_, client)| *client)
    }

    /// Whether nobody waits for it. It is then here only because it is out for votes.
    pub(super) fn is_abandoned(&self) -> bool {
        self.tickets.is_empty()
    }

    pub(super) fn is_from_a_sibling(&self, context: &Context) -> bool {
        (self.tickets()).any(|ticket| context.siblings.owner_of(ticket).is_some())
    }

    fn has_ticket(&self, ticket: Ticket) -> bool {
        self.tickets().any(|other| other == ticket)
    }

    /// Returns false if there is no room for it.
    pub(super) fn add_ticket(&mut self, by: Submitter) -> bool {
        if !self.has_ticket(by.ticket) && self.tickets.len() < tuning::MAX_TICKETS {
            self.tickets.push((by.ticket, by.owner.client));
        }
        self.has_ticket(by.ticket)
    }

    /// The latest ticket of the client that has most, if that has more than `owner` would. A stranger gives way to a token.
    pub(super) fn spare_ticket(&self, context: &Context, owner: Owner) -> Option<Ticket> {
        let load = |client, added| {
            let held = self.tickets.iter().filter(|it| it.1 == client).count();
            (
                held + added,
                !context.settings.weights.contains_key(&client),
            )
        };
        let &(ticket, client) = self.tickets.iter().max_by_key(|it| load(it.1, 0))?;
        (load(client, 0) > load(owner.client, 1)).then_some(ticket)
    }

    /// Returns whether anyone still waits.
    pub(super) fn remove_ticket(&mut self, ticket: Ticket) -> bool {
        self.tickets.retain(|(other, _)| *other != ticket);
        !self.tickets.is_empty()
    }

    pub(super) fn sequence(&self) -> u64 {
        self.signed.transfer.sequence
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// It waits for the votes on its latest run.
    Waiting,
    /// The same, but it would go again as soon as a batch may repeat that run.
    Eager,
    Queued,
    BackingOff {
        until: Instant,
    },
    /// Its transfers before the sequence `end` were passed to a sibling. If it has lost them, `end` is zero.
    Away {
        home: SiblingId,
        end: u64,
    },
}

/// A sender's latest run that is out for votes.
#[derive(Clone, Copy)]
pub struct SentRun {
    pub round: RequestId,
    /// The sequence after its last.
    pub end: u64,
    pub length: usize,
    pub at: Instant,
    /// Whether it is known to have overtaken its money or its predecessor.
    pub is_early: bool,
}

/// What is known of a sender that a second client has come to wait for, or whose receipts have skipped a slot. A hostile
/// gateway that the wallet tried earlier has all that the wallet ever signed, and may have put replays ahead.
pub struct Contest {
    /// In whose turn its slots are looked up.
    client: Client,
    /// No receipt was found for this sequence, so the replays end before it.
    pub unsettled_from: u64,
}

pub struct Sender {
    pub address: Lane,
    /// In order of sequence, and never empty. They are boxed because a client can add and withdraw them in the
    /// middle, which moves thousands of the rest.
    pub transfers: VecDeque<Box<Pooled>>,
    /// The client in whose line it queues.
    pub owner: Owner,
    /// Its turn in that line: the time from which it counts as having waited.
    pub turn: Instant,
    pub rest: Rest,
    /// When it came, or last had a receipt.
    pub progressed: Instant,
    pub state: State,
    pub sent: Option<SentRun>,
    pub(super) places: Places,
    /// The longest run that validators are thought to accept from it.
    pub depth: usize,
    pub stall: Option<Box<Stall>>,
    /// Slots below this sequence are known to be settled, and their transfers are not pooled.
    pub settled_below: u64,
    /// Whether it was taken back from a home that confirmed nothing for it. It is then passed again only if we are cut off.
    pub is_reclaimed: bool,
    /// The sequence whose receipt it waits for a quorum to [deny](super::doubts).
    pub held_back_for: Option<u64>,
    /// The lowest for which one has. That frees the later slots too, since locks have no gaps, but no earlier one.
    pub cleared_from: u64,
    /// Whether any of its transfers has a rival that a quorum has yet to rule out.
    pub has_rival: bool,
    pub contest: Option<Box<Contest>>,
    /// How often its run has begun with a slot that was said to be settled.
    settled_runs: u32,
}

/// A sender's turn among accounts.
#[derive(Clone, Copy)]
pub struct Rest {
    pub since: Instant,
    /// When it came, or was last served. Only its account's rest makes its turn earlier.
    pub began: Instant,
}

impl Rest {
    /// That of a sender that comes or is served at this time.
    pub fn beginning(began: Instant) -> Self {
        let since = began;
        Self { since, began }
    }
}

impl Sender {
    pub fn new(address: Lane, owner: Owner, turn: Instant, now: Instant) -> Self {
        Self {
            address,
            // Most senders have one transfer, and a deque would make room for four.
            transfers: VecDeque::with_capacity(1),
            owner,
            turn,
            rest: Rest::beginning(now),
            progressed: now,
            state: State::Waiting,
            sent: None,
            places: Places::default(),
            depth: MAX_RUN,
            stall: None,
            settled_below: 0,
            is_reclaimed: false,
            held_back_for: None,
            cleared_from: u64::MAX,
            has_rival: false,
            contest: None,
            settled_runs: 0,
        }
    }

    /// Where the transfer at `sequence` is, or else where it would go.
    pub fn find(&self, sequence: u64) -> Result<usize, usize> {
        // A busy sender's transfers come at the back and go at the front. A search would miss the cache at every step.
        match (self.transfers.front(), self.transfers.back()) {
            (Some(first), _) if first.sequence() == sequence => Ok(0),
            (_, Some(last)) if last.sequence() < sequence => Err(self.transfers.len()),
            _ => self
                .transfers
                .binary_search_by_key(&sequence, |pooled| pooled.sequence()),
        }
    }

    /// This very `transfer`, if it is here.
    pub fn get_mut(&mut self, transfer: &Transfer) -> Option<&mut Pooled> {
        let index = self.find(transfer.sequence).ok()?;
        Some(&mut *self.transfers[index]).filter(|it| it.signed.transfer == *transfer)
    }

    /// The transfers that its receipts bring no nearer, since one before them is missing.
    pub fn beyond_a_gap(&self) -> impl Iterator<Item = &Pooled> {
        let numbered = self.transfers.iter().zip(self.settled_below..=u64::MAX);
        (numbered.take_while(|_| self.settled_below > 0))
            .filter_map(|(pooled, next)| (pooled.sequence() > next).then_some(&**pooled))
    }

    /// The transfers of its next run that have been in no batch, and whose slots nothing shows to be free.
    pub fn unchecked(&self) -> impl Iterator<Item = &Pooled> {
        (self.transfers.range(..self.run_length()))
            .take_while(|pooled| pooled.sequence() < self.cleared_from)
            .filter(|pooled| pooled.sendings.batched.is_none() && !pooled.is_unopposed)
            .map(|pooled| &**pooled)
    }

    /// A quorum has denied the receipt for `sequence`.
    pub fn clear_from(&mut self, sequence: u64) {
        (self.held_back_for, self.cleared_from) = (None, sequence);
        self.has_rival &= (self.transfers.iter())
            .take_while(|pooled| pooled.sequence() < sequence)
            .any(|pooled| pooled.sendings.is_in_doubt());
    }

    /// Whether the transfer at `sequence` is out for votes, or with a sibling.
    pub fn is_under_way(&self, sequence: u64) -> bool {
        match self.state {
            State::Away { end, .. } => sequence < end,
            _ => self.sent.is_some_and(|run| sequence < run.end),
        }
    }

    /// What a transfer that `by` adds now is most likely to wait for.
    pub fn cause_of_wait(&self, context: &Context, by: Submitter) -> QueueCause {
        if context.siblings.owner_of(by.ticket).is_some() {
            QueueCause::Sibling
        } else if self.stall.is_some() {
            QueueCause::Retry
        } else if self.sent.is_some() {
            QueueCause::EarlierRun
        } else if context.now - by.arrived > Duration(context.settings.calm_interval()) {
            QueueCause::Checking
        } else {
            QueueCause::Window
        }
    }

    /// Notes that a run of this `length` leaves. A wait for the signature check is to blame only if it was most of the wait.
    pub fn add_batch(&mut self, now: Instant, length: usize) {
        for pooled in self.transfers.range_mut(..length) {
            pooled.sendings.add_batch(now);
            let halfway = pooled.arrived + (now - pooled.arrived) / 2;
            if pooled.cause == QueueCause::Checking && self.progressed < halfway {
                pooled.cause = QueueCause::Window;
            }
        }
    }

    /// Notes that all of its transfers now wait for a retry.
    pub fn blame_a_retry(&mut self) {
        (self.transfers.iter_mut()).for_each(|pooled| pooled.cause = QueueCause::Retry);
    }

    /// Whether it is never passed on: it was taken back, or a sibling passed it to us. Two that disagreed would
    /// otherwise pass it back and forth. Nor does a sibling know of a rival that we sent.
    fn stays_here(&self, context: &Context) -> bool {
        let was_batched = |it: &Pooled| it.sendings.rival == Rival::Batched;
        ((self.is_reclaimed || self.has_rival) && !context.siblings.is_cut_off())
            || (self.has_rival && self.transfers.iter().any(|it| was_batched(it)))
            || self.transfers[0].is_from_a_sibling(context)
    }

    /// The sibling to pass it to, if any.
    pub(super) fn home(&self, context: &Context) -> Option<SiblingId> {
        let first = self.transfers[0].signed.transfer.slot();
        (context.siblings.home(&first)).filter(|_| !self.stays_here(context))
    }

    /// In a backlog, tells siblings of its newest transfers, if they wait here.
    pub fn announce(&mut self, context: &mut Context) {
        if matches!(self.state, State::Away { .. }) {
            return;
        }
        for pooled in (self.transfers.iter_mut().rev()).take_while(|it| !it.is_announced) {
            pooled.is_announced = true;
            if context.siblings.is_announcing() {
                context.siblings.announce(context.now, &pooled.signed, None);
            }
        }
    }

    /// A sibling may have sent validators its transfers before the sequence `end`.
    pub fn add_sending(&mut self, end: u64) {
        (self.transfers.iter_mut())
            .take_while(|pooled| pooled.sequence() < end)
            .for_each(|pooled| pooled.sendings.has_left = true);
    }

    /// Whether it queues here, or waits here in vain, although its home is elsewhere, or is away at a sibling that is gone, is stalled or has lost it.
    pub fn is_misplaced(&self, context: &Context) -> bool {
        match self.state {
            State::Away { home, end } => {
                end == 0 || !context.siblings.can_be_home(home) || context.siblings.is_stalled(home)
            }
            state => {
                let is_unsent = state == State::Queued && self.sent.is_none();
                (is_unsent || context.siblings.is_cut_off()) && self.home(context).is_some()
            }
        }
    }

    /// Whether an [overload](crate::overload) turns it away. It has then only queued, and for one client: otherwise an attacker
    /// could age a victim's transfer in its own long line.
    pub fn is_stale(&self, context: &Context) -> bool {
        let has_only_queued = |it: &Pooled| it.client == self.owner.client && !it.sendings.has_left;
        let stale = context.overload.stale(context.now, STALE_AFTER);
        stale.contains(&self.transfers[0].arrived)
            && !context.overload.is_starved(context.now, self.turn)
            && self.settled_below == 0
            && self.contest.is_none()
            && self.transfers.iter().all(|it| has_only_queued(it))
    }

    /// How many consecutive transfers its next run takes. The more often it has failed, the fewer: validators check every
    /// signature of a run, even if they then refuse its first transfer.
    pub fn run_length(&self) -> usize {
        let failures = self.stall.as_ref().map_or(0, |stall| stall.failures);
        let probe = (MAX_RUN / 4usize.saturating_pow(failures)).max(BASE_DEPTH.into());
        let limit = self.depth.min(probe);

        let numbered = self
            .transfers
            .iter()
            .zip(self.transfers[0].sequence()..)
            .take(limit);
        numbered
            .take_while(|(pooled, sequence)| pooled.sequence() == *sequence)
            .count()
    }

    /// Whether a run of this `length` could confirm anything that the one which is out for votes cannot.
    ///
    /// Only the latest run is judged. So one that is as deep as it may be is left to end, which shows if it may be deeper.
    pub fn gains_by_repeating(&self, out: SentRun, length: usize) -> bool {
        let is_longer = self.transfers[0].sequence() + length as u64 > out.end;
        (is_longer || out.is_early) && length < self.depth
    }

    /// How long after a failed run left the next may.
    pub fn backoff(&self, context: &Context) -> Duration {
        let stalled_for = self
            .stall
            .as_ref()
            .map_or(Duration::ZERO, |stall| context.now - stall.since);
        let backoff = tuning::RETRY_BACKOFF.limit(stalled_for / 4);
        // In overload its money may have been turned away, and each try takes a payment's place.
        let rest = context.overload.rest(context.now).unwrap_or_default();
        let backoff = backoff.max(stalled_for.min(rest));
        backoff.max(context.clients.least_backoff(self.transfers[0].client))
    }

    /// The slots whose receipts to ask for, when validators say that its first is settled. They do not say how many more
    /// are, so each call reaches four times further.
    pub fn slots_to_look_up(&mut self) -> Vec<(Client, Slot)> {
        let reach = 4usize
            .saturating_pow(self.settled_runs)
            .min(tuning::MAX_LOOKUPS);
        self.settled_runs += 1;
        self.transfers
            .iter()
            .take(reach)
            .map(|pooled| (pooled.client, pooled.signed.transfer.slot()))
            .collect()
    }

    /// Who submitted its last transfer. That is most likely the sender's own wallet, since anyone can replay an
    /// old transfer, but only the sender can sign a later one.
    pub fn last_client(&self) -> Client {
        self.transfers.back().expect("it is never empty").client
    }

    /// The slot to look up, if replays may be holding up this sender's own transfers.
    ///
    /// Its own are taken to be those of [`Self::last_client`]. If other clients' are ahead of those, and the slot just
    /// before its own is settled, then the ones ahead are replays. A lookup is dear, so there is none while they would do no
    /// harm: while a run of this `length` reaches past them, and validators still vote for them.
    pub fn end_of_replays(&self, length: usize) -> Option<(Client, Slot)> {
        let own = self
            .transfers
            .iter()
            .position(|pooled| pooled.client == self.last_client())?;
        let is_held_up = own >= length || self.settled_runs > 0;
        (own > 0 && is_held_up).then(|| (self.last_client(), self.slot_before(own)))
    }

    fn slot_before(&self, index: usize) -> Slot {
        Slot {
            sender: self.address.owner,
            sequence: self.transfers[index].sequence() - 1,
        }
    }

    /// Begins a contest, unless there is one, in which `client` may be the one that is held up.
    pub fn contest(&mut self, client: Client) {
        let unsettled_from = u64::MAX;
        let contest = self.contest.get_or_insert_with(|| {
            Box::new(Contest {
                client,
                unsettled_from,
            })
        });
        contest.client = client;
    }

    /// The same as [`Self::end_of_replays`] in a contest, where it says nothing who submitted what.
    ///
    /// The wallet's own transfers begin where a request waits that does not wait for the slot before. An attacker can
    /// make thousands of such places, so a few are tried at a time, evenly spread. Each outcome narrows the search.
    pub fn contested_slots(&mut self, length: usize) -> Vec<(Client, Slot)> {
        let Some(&Contest {
            client,
            unsettled_from,
        }) = self.contest.as_deref()
        else {
            return Vec::new();
        };

        let may_begin = |&index: &usize| {
            let (before, pooled) = (&self.transfers[index - 1], &self.transfers[index]);
            before.sequence() + 1 < pooled.sequence()
                || pooled.tickets().any(|ticket| !before.has_ticket(ticket))
        };
        let held_up = if self.settled_runs > 0 { 1 } else { length };
        let slots: Vec<_> = (held_up..self.transfers.len())
            .filter(may_begin)
            .map(|index| (client, self.slot_before(index)))
            .take_while(|(_, slot)| slot.sequence < unsettled_from)
            .collect();

        // A lookup can miss a receipt, and a slot can settle later. So a search that has ended starts again.
        if slots.is_empty() {
            self.contest = None;
            self.contest(client);
        }
        let step = slots.len().div_ceil(tuning::CONTESTED_LOOKUPS).max(1);
        slots.into_iter().rev().step_by(step).collect()
    }

    /// Sends the transfer at `index` after those that are with a sibling. A later transfer that has no
    /// home of its own waits for those here, or a busy sender would never come back from its home.
    pub fn pass_on(&mut self, context: &mut Context, index: usize) {
        let State::Away { home, end } = self.state else {
            return;
        };
        let slot = self.transfers[index].signed.transfer.slot();
        if slot.sequence < end {
            context.siblings.pass(
                home,
                [self.passed(context.now, &self.transfers[index])].into_iter(),
            );
        } else if context.siblings.home(&slot).is_some() {
            let (Ok(first) | Err(first)) = self.find(end);
            self.state = self.pass(context, home, first);
        }
    }

    /// Passes its transfers from `first` on, and returns the state that this puts it in.
    pub(super) fn pass(&self, context: &mut Context, home: SiblingId, first: usize) -> State {
        let now = context.now;
        context.siblings.pass(
            home,
            self.transfers
                .range(first..)
                .map(|pooled| self.passed(now, pooled)),
        );
        let last = self.transfers.back().expect("it is never empty");
        State::Away {
            home,
            end: last.sequence() + 1,
        }
    }

    fn passed(&self, now: Instant, pooled: &Pooled) -> Passed {
        Passed {
            signed: pooled.signed,
            owner: self.owner,
            age: (now - self.turn).0,
            waited: (now - pooled.arrived).0,
        }
    }

    /// Tells the sibling that has its transfers, if one has, that we no longer wait for them.
    pub fn take_back(&mut self, context: &mut Context) {
        if let State::Away { home, end } = self.state {
            self.add_sending(end);
            let passed = self
                .transfers
                .iter()
                .take_while(|pooled| pooled.sequence() < end);
            context
                .siblings
                .withdraw(home, passed.map(|pooled| pooled.signed.transfer.slot()));
        }
    }
}
