//! The one scheduler for asking untrusted peers for things that prove themselves: entries, blobs and pages of logs.
//!
//! A request *claims* what it asks for, so that no other peer is asked for the same. A peer earns a wider window by delivering. One
//! that stalls loses its claim, and we back off from it. So a Byzantine peer costs a bounded amount, and holds up nobody else.
//! Its answer is still taken if it comes late, even after later requests have left, so a slow peer is only slow.
//!
//! It knows things only by their names, and sends nothing itself: the caller's [`Wants`] says who has what, and does the asking.
//! Throughput is the number of places, times an answer's size, in each round trip. The caller chooses the places.

mod blobs;

pub use blobs::choose_blob;

use crate::tuning::{
    ANSWER_TIMEOUT, MAX_RETRY,
    fetching::{FETCH_WINDOW, IDLE_FETCH_FACTOR, MAX_FETCHES},
};
use lantern_core::{Backoff, FIRST_RETRY, LONGEST_WAIT};
use lantern_protocol::{Digest, ValidatorId};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeSet, VecDeque};

/// How much is wanted of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Answers will be large and slow, so every claim holds.
    Much,
    /// Something may be waiting for the last few, so only a prompt request's claim holds.
    Little,
    /// It is asked even if others sit on every place.
    Urgent,
}

/// A request that has just been sent.
#[derive(Debug, Default)]
pub struct Asked {
    /// The id that its answer will have.
    pub id: u64,
    /// What it asks for.
    pub names: Vec<Digest>,
    /// What else no other peer should be asked for meanwhile.
    pub also_claims: BTreeSet<Digest>,
}

impl Asked {
    /// A request for one thing.
    pub fn one(id: u64, name: Digest) -> Self {
        Self {
            id,
            names: vec![name],
            ..Self::default()
        }
    }
}

/// What is to be fetched, and from whom it can be.
pub trait Wants {
    /// Whether `peer` may have something for us.
    fn need(&self, peer: ValidatorId) -> Option<Need>;

    /// Puts `peers` in an order that they cannot predict. In a fixed one, Byzantine peers at the front could stall in turn.
    fn shuffle(&self, peers: Vec<ValidatorId>) -> Vec<ValidatorId>;

    /// Asks `peer` for at most `window` things, if it has any. As a rule they are not among those `claimed`.
    fn ask(
        &mut self,
        peer: ValidatorId,
        window: usize,
        claimed: &BTreeSet<Digest>,
    ) -> Option<Asked>;
}

/// A request. Once it is answered, it is handed back to be [judged](Scheduler::on_delivered).
#[derive(Debug)]
pub struct Fetch {
    asked: Asked,
    at: Instant,
    /// Whether its claim has been withdrawn.
    is_late: bool,
    /// Whether its answer was seen in our own queue when it was overdue.
    has_waited: bool,
    /// Whether another peer was asked for the same, and is overdue.
    is_hedge: bool,
}

impl Fetch {
    /// What it asked for.
    pub fn names(&self) -> &[Digest] {
        &self.asked.names
    }

    /// Whether it is not slow yet.
    pub fn is_prompt(&self, now: Instant) -> bool {
        now < self.at + FIRST_RETRY
    }

    /// Whether it has taken too long, whoever's fault that is.
    fn is_overdue(&self, now: Instant) -> bool {
        now >= self.at + ANSWER_TIMEOUT
    }

    fn claims(&self) -> impl Iterator<Item = Digest> {
        self.names().iter().chain(&self.asked.also_claims).copied()
    }
}

/// Our dealings with one peer.
#[derive(Debug, Default)]
struct Supplier {
    /// Those that are unanswered, oldest first. All but the last are late.
    fetches: VecDeque<Fetch>,
    window: usize,
    failures: u32,
    paused_until: Instant,
    /// When it may next be asked for a hedge, and how many things its last one brought in time.
    hedge_at: Instant,
    hedged: usize,
}

impl Supplier {
    fn under_way(&self) -> Option<&Fetch> {
        self.fetches.back().filter(|fetch| !fetch.is_late)
    }

    /// How long it is left alone, after delivering nothing.
    fn pause(&self) -> Duration {
        let (first, longest) = (FIRST_RETRY, MAX_RETRY);
        Backoff { first, longest }.after(self.failures)
    }

    fn window(&self) -> usize {
        self.window
            .clamp(*FETCH_WINDOW.start(), *FETCH_WINDOW.end())
    }

    /// Only a hedge that follows soon on a prompt one asks for more than one thing.
    fn hedge_window(&self, now: Instant) -> usize {
        let is_soon = now < self.hedge_at + ANSWER_TIMEOUT;
        (4 * self.hedged * usize::from(is_soon)).clamp(1, *FETCH_WINDOW.end())
    }

    fn begin(&mut self, asked: Asked, is_hedge: bool, at: Instant) -> &Fetch {
        if is_hedge {
            // Unless it is answered promptly, there is no other for a while.
            (self.hedge_at, self.hedged) = (at + LONGEST_WAIT, 0);
        }
        if self.fetches.len() == MAX_FETCHES {
            self.fetches.pop_front();
        }
        self.fetches.push_back(Fetch {
            asked,
            at,
            is_late: false,
            has_waited: false,
            is_hedge,
        });
        &self.fetches[self.fetches.len() - 1]
    }

    fn keeps_failing(&self) -> bool {
        self.pause() == MAX_RETRY
    }

    /// Failures are counted only until the backoff is at its longest, so that a few deliveries clear any record.
    fn fail(&mut self, now: Instant) {
        self.window = 0;
        self.paused_until = self.paused_until.max(now + self.pause());
        self.failures += u32::from(!self.keeps_failing());
    }
}

/// The fetches of one kind of thing.
#[derive(Debug)]
pub struct Scheduler {
    suppliers: Vec<Supplier>,
}

impl Scheduler {
    /// For peers that are numbered from zero.
    pub fn new(peers: usize) -> Self {
        let suppliers = (0..peers).map(|_| Supplier::default()).collect();
        Self { suppliers }
    }

    /// How many prompt fetches may be under way at a validator.
    pub fn places(is_voting: bool) -> usize {
        if is_voting {
            MAX_FETCHES
        } else {
            IDLE_FETCH_FACTOR * MAX_FETCHES
        }
    }

    /// Begins as many fetches as there are `places` for. All that was sent to us before `heard_until` has been handled.
    pub fn plan(
        &mut self,
        now: Instant,
        heard_until: Instant,
        places: usize,
        wants: &mut impl Wants,
    ) {
        let free = (0..self.suppliers.len() as ValidatorId).filter(|&peer| self.is_free(peer, now));
        let mut due: Vec<_> = free
            .filter_map(|peer| Some((peer, wants.need(peer)?)))
            .collect();
        let prompt = self.under_way().filter(|fetch| fetch.is_prompt(now));
        let mut places = places.saturating_sub(prompt.count());
        due.retain(|&(_, need)| places > 0 || need == Need::Urgent);
        if due.is_empty() {
            return;
        }

        let need_of = |peer| due[due.partition_point(|&(other, _)| other < peer)].1;
        let mut order = wants.shuffle(due.iter().map(|&(peer, _)| peer).collect());
        order.sort_by_key(|&peer| need_of(peer) != Need::Urgent);

        let mut all = self.claims(|_| true);
        let mut prompt = self.claims(|fetch| fetch.is_prompt(heard_until));
        // An overdue answer seems to wait in our own queue, but a Byzantine peer can fake that. So we find out, by a *hedge* at a
        // peer that has nothing else for us. A hedge's claim does not hold against others, or Byzantine peers would take those in turn.
        let mut against_hedges = (self.under_way().any(|fetch| fetch.is_overdue(now)))
            .then(|| self.claims(|fetch| !fetch.is_hedge && !fetch.is_overdue(now)));

        for peer in order {
            let (need, supplier) = (need_of(peer), &mut self.suppliers[usize::from(peer)]);
            if places == 0 && need != Need::Urgent {
                break;
            }
            let claimed = if need == Need::Little { &prompt } else { &all };
            let fetch = if let Some(asked) = wants.ask(peer, supplier.window(), claimed) {
                supplier.begin(asked, false, now)
            } else if let Some(claimed) =
                against_hedges.as_ref().filter(|_| now >= supplier.hedge_at)
                && let Some(asked) = wants.ask(peer, supplier.hedge_window(now), claimed)
            {
                supplier.begin(asked, true, now)
            } else {
                continue;
            };

            let binds_hedges = against_hedges.as_mut().filter(|_| !fetch.is_hedge);
            for claimed in [&mut all, &mut prompt].into_iter().chain(binds_hedges) {
                claimed.extend(fetch.claims());
            }
            places = places.saturating_sub(1);
        }
    }

    /// Withdraws the claims that have timed out, and returns their peers.
    ///
    /// If an answer `is_unread` in our own queue, its peer has done its part, and a second copy would only wait behind it. But a
    /// peer can keep its own answer there. So that gets longer only while other answers show that we are `busy`.
    pub fn expire(
        &mut self,
        now: Instant,
        busy: bool,
        is_unread: impl Fn(ValidatorId, u64) -> bool,
    ) -> Vec<ValidatorId> {
        let mut stalled = Vec::new();
        for (supplier, peer) in self.suppliers.iter_mut().zip(0..) {
            let Some(fetch) = supplier
                .fetches
                .back_mut()
                .filter(|fetch| fetch.is_overdue(now))
            else {
                continue;
            };
            let is_waiting = is_unread(peer, fetch.asked.id);
            fetch.has_waited |= is_waiting;
            let is_excused = busy && is_waiting && now < fetch.at + LONGEST_WAIT;
            if !fetch.is_late && !is_excused {
                fetch.is_late = true;
                supplier.fail(now);
                stalled.push(peer);
            }
        }
        stalled
    }

    /// Whether a request with this `id` to `peer` has yet to be answered.
    pub fn awaits(&self, peer: ValidatorId, id: u64) -> bool {
        (self.suppliers[usize::from(peer)].fetches.iter()).any(|fetch| fetch.asked.id == id)
    }

    /// Ends the request with this `id`, if there is one. So a peer can have no more answers read than it was sent requests.
    pub fn on_answer(&mut self, peer: ValidatorId, id: u64) -> Option<Fetch> {
        let fetches = &mut self.suppliers[usize::from(peer)].fetches;
        fetches.remove(fetches.iter().position(|fetch| fetch.asked.id == id)?)
    }

    /// The answer to `fetch` has turned out to hold so many of the things that were asked for.
    pub fn on_delivered(
        &mut self,
        peer: ValidatorId,
        fetch: &Fetch,
        delivered: usize,
        now: Instant,
    ) {
        let supplier = &mut self.suppliers[usize::from(peer)];
        if delivered == 0 {
            return supplier.fail(now);
        }
        if now >= supplier.paused_until {
            supplier.failures = supplier.failures.saturating_sub(1);
        }

        // If the answer waited for us, a wider window would only lengthen that queue. If the peer was slow, it is what helps.
        supplier.window = match delivered {
            _ if fetch.has_waited => delivered / 2,
            _ if delivered < fetch.names().len() => delivered,
            _ => supplier.window().max(2 * delivered),
        };

        // A hedge that is read in well under the timeout shows that we have the time for more.
        if fetch.is_hedge && now < fetch.at + ANSWER_TIMEOUT / 2 {
            (supplier.hedge_at, supplier.hedged) = (now, delivered);
        }
    }

    /// Whether `peer` may be asked now.
    pub fn is_free(&self, peer: ValidatorId, now: Instant) -> bool {
        let supplier = &self.suppliers[usize::from(peer)];
        now >= supplier.paused_until && supplier.under_way().is_none()
    }

    /// Asks nothing more of `peer` before then.
    pub fn pause(&mut self, peer: ValidatorId, until: Instant) {
        let paused_until = &mut self.suppliers[usize::from(peer)].paused_until;
        *paused_until = until.max(*paused_until);
    }

    /// Whether `peer` has failed so often that we back off from it for as long as we ever do.
    pub fn keeps_failing(&self, peer: ValidatorId) -> bool {
        self.suppliers[usize::from(peer)].keeps_failing()
    }

    fn under_way(&self) -> impl Iterator<Item = &Fetch> {
        self.suppliers.iter().filter_map(Supplier::under_way)
    }

    fn claims(&self, holds: impl Fn(&&Fetch) -> bool) -> BTreeSet<Digest> {
        self.under_way()
            .filter(holds)
            .flat_map(Fetch::claims)
            .collect()
    }
}

#[cfg(test)]
mod tests;
