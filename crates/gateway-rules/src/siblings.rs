//! Siblings: the other gateways of the same operator, which trust each other.
//!
//! In a backlog, a wallet that tires of waiting sends its transfer to a second gateway, and then a third.
//! If each queued its own copy, validators would do the work several times, just when they have least to spare.
//! So one that has a backlog, or sees that most siblings have, tells the others which slots it [holds](super::holdings). The first to hold one
//! is its *home*: a copy that comes to another sibling is passed there, and the receipt goes back.
//!
//! A slow gateway must hold up none but its own clients. So what has come only once stays where it is. And a gateway that has
//! no backlog of its own sends a copy itself, since its wallet has fled a slow sibling, unless most siblings have one and so do validators.
//!
//! A gateway that is cut off from the validators passes everything. What nobody holds is spread by a hash.
//!
//! A gateway keeps what it has passed, and takes it back if the home falls silent or is cut off. Siblings that
//! disagree about a home merely batch a transfer twice, which is safe.
//!
//! To change homes moves much of a backlog, which keeps every sibling busy, and a busy sibling can seem silent. So
//! silence counts only while a quorum of validators is heard. Otherwise the delay may be our own, and we could do
//! nothing with the transfers anyway. Homes therefore outlast a partition in which neither side has a quorum.
//!
//! A backlog can also fill the network, so that a live sibling's link stalls for seconds. To move its share each time
//! would put more bytes on that network, and have most transfers voted on twice. So, as TCP does with its timeout, we
//! allow a sibling a multiple of the longest silence that it has come back from, until the backlog is over.

use super::{
    Effect, SiblingId, Ticket,
    holdings::{Holder, Holding, Holdings},
    peers::Peers,
    sibling_message::{Passed, SiblingMessage, SiblingStatus},
    tuning::{
        MAX_LET_GO, flow::CALM_INTERVAL, overload::SAMPLE, peers::URGENT_POLL_INTERVAL,
        siblings as tuning,
    },
};
use lantern_core::PROMPT;
use lantern_protocol::{MAX_BATCH, SignedTransfer, Slot, ValidatorId};
use lantern_safety::{Duration, Instant};
use siphasher::sip::SipHasher13;
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Default)]
struct Sibling {
    is_linked: bool,
    heard: Option<Instant>,
    /// How much more silence it is allowed before it stops being a home.
    grace: Duration,
    /// The longest time between two of its messages, in this backlog.
    longest_silence: Duration,
    status: SiblingStatus,
    /// When it last said that it had a backlog.
    backlog_at: Option<Instant>,
    /// Since when it has had a quorum while we have had none.
    better_off_since: Option<Instant>,
    lacks: Vec<ValidatorId>,
    /// Whether it would have a quorum even without those that withhold votes from us. An idle gateway cannot know who does.
    is_promising: bool,
    to_hold: Vec<Holding>,
    to_pass: Vec<Passed>,
    /// Each with how many of `to_pass` came before it.
    to_withdraw: Vec<(Slot, usize)>,
    /// The latest slots that clients have withdrawn from it, in two generations. Time alone drops none, since a wallet may
    /// rest for any time between its tries.
    withdrawn: [BTreeMap<Slot, Withdrawal>; 2],
}

#[derive(Clone)]
struct Withdrawal {
    at: Instant,
    /// Since when the slot's sender had waited.
    since: Instant,
}

impl Sibling {
    /// Notes a message, which renews its grace.
    fn hear(&mut self, now: Instant) {
        let silence = self.heard.map_or(Duration::ZERO, |heard| now - heard);
        self.longest_silence = self.longest_silence.max(silence);
        self.heard = Some(now);
        if self.is_linked {
            self.grace = self.patience();
        }
    }

    fn withdrawals(&self, slot: &Slot) -> impl Iterator<Item = &Withdrawal> {
        self.withdrawn.iter().filter_map(|slots| slots.get(slot))
    }

    /// Takes what is to be withdrawn, and what is to be passed and has not been withdrawn since.
    fn take_gathered(&mut self) -> (Vec<Slot>, Vec<Passed>) {
        let withdrawn = std::mem::take(&mut self.to_withdraw);
        let mut passed = std::mem::take(&mut self.to_pass);
        let after_a_pass = withdrawn.iter().filter(|(_, before)| *before > 0);
        let mut latest = BTreeMap::new();
        latest.extend(after_a_pass.copied());

        let mut count = 0;
        passed.retain(|one| {
            count += 1;
            (latest.get(&one.signed.transfer.slot())).is_none_or(|before| *before < count)
        });
        (withdrawn.iter().map(|(slot, _)| *slot).collect(), passed)
    }

    fn patience(&self) -> Duration {
        (self.longest_silence * tuning::SILENCE_MARGIN).clamp(PROMPT, tuning::LONGEST_SILENCE)
    }

    fn is_live(&self, now: Instant) -> bool {
        self.is_linked && self.heard.is_some_and(|heard| now < heard + PROMPT)
    }
}

/// Whether a backlog that was last `seen` then still counts.
fn lingers(seen: Option<Instant>, now: Instant) -> bool {
    seen.is_some_and(|at| now < at + SAMPLE)
}

/// The gateways that can be homes, each with its salt. `None` is this one.
type Homes = Vec<(Option<SiblingId>, u64)>;

pub struct Siblings {
    all: Vec<Sibling>,
    own: SiblingStatus,
    next_status: Instant,
    /// When a backlog was last seen, here or at a sibling.
    backlog_at: Option<Instant>,
    /// When we or most siblings last had one.
    shared_backlog_at: Option<Instant>,
    /// When we last had one ourselves.
    own_backlog_at: Option<Instant>,
    /// When a transfer that we sent would last have waited, here or at the validators.
    congested_at: Option<Instant>,
    holdings: Holdings,
    /// Silences have been counted up to this time.
    counted_until: Instant,
    homes: Homes,
    /// Whether senders are being sent to their homes: in a backlog, or while we are cut off.
    is_passing: bool,
    is_congested: bool,
    /// Whether we were cut off when we last passed senders.
    was_cut_off: bool,
    /// As in [`Self::is_stalled`].
    stalled: Vec<SiblingId>,
}

impl Siblings {
    pub fn new(count: usize, salt: u64, hasher: ahash::RandomState) -> Self {
        Self {
            all: vec![Sibling::default(); count],
            own: SiblingStatus {
                salt,
                ..SiblingStatus::default()
            },
            next_status: Instant::ZERO,
            backlog_at: None,
            shared_backlog_at: None,
            own_backlog_at: None,
            congested_at: None,
            holdings: Holdings::new(hasher),
            counted_until: Instant::ZERO,
            homes: vec![(None, salt)],
            is_passing: false,
            is_congested: false,
            was_cut_off: false,
            stalled: Vec::new(),
        }
    }

    /// The ticket under which a sibling waits for the transfers that it passed.
    pub fn ticket(sibling: SiblingId) -> Ticket {
        Ticket::MAX - sibling as Ticket
    }

    /// The sibling that has this ticket, if it is not a client's.
    pub fn owner_of(&self, ticket: Ticket) -> Option<SiblingId> {
        usize::try_from(Ticket::MAX - ticket)
            .ok()
            .filter(|sibling| *sibling < self.all.len())
    }

    pub fn backlog_at(&self) -> Option<Instant> {
        self.backlog_at
    }

    /// Whether we or most siblings have a backlog, or have just had one. A few siblings' may be their own slowness.
    pub fn is_backlog(&self, now: Instant) -> bool {
        lingers(self.shared_backlog_at, now)
    }

    /// Whether senders may still be at their homes. One home's backlog can outlast ours.
    pub fn may_have_passed(&self, now: Instant) -> bool {
        self.is_passing || lingers(self.backlog_at, now)
    }

    /// Whether we have a backlog ourselves, or have just had one.
    pub fn is_busy(&self, now: Instant) -> bool {
        lingers(self.own_backlog_at, now)
    }

    /// Whether we tell siblings what we hold.
    pub fn is_announcing(&self) -> bool {
        self.is_passing && !self.own.is_cut_off
    }

    /// Whether a quorum could vote for us, when the homes were last worked out.
    pub fn has_voters(&self) -> bool {
        self.own.has_quorum
    }

    /// Whether we have long had no such quorum, while a sibling has.
    pub fn is_cut_off(&self) -> bool {
        self.own.is_cut_off
    }

    /// How many gateways would share a backlog, this one included unless it is cut off.
    pub fn homes(&self) -> usize {
        self.homes.len()
    }

    /// Whether it has no quorum, while we have links to one and are no longer cut off. What it has of ours is better tried here.
    pub fn is_stalled(&self, sibling: SiblingId) -> bool {
        self.stalled.contains(&sibling)
    }

    pub fn can_be_home(&self, sibling: SiblingId) -> bool {
        self.homes.iter().any(|(home, _)| *home == Some(sibling))
    }

    /// The sibling to pass a transfer for `slot` to, if any.
    pub fn home(&self, slot: &Slot) -> Option<SiblingId> {
        if !self.is_passing || !(self.is_congested || self.own.is_cut_off) {
            return None;
        }
        if let Some(holder) = self.holder(slot) {
            return holder;
        }
        // This is rendezvous hashing, so a gateway that comes or goes moves only its own senders.
        let score = |salt| SipHasher13::new_with_keys(salt, 0).hash(&slot.sender.0);
        let homes = self.own.is_cut_off.then_some(&self.homes)?;
        let is_promising = |home: Holder| home.is_some_and(|it| self.all[it].is_promising);
        let best = (homes.iter()).max_by_key(|(home, salt)| (is_promising(*home), score(*salt)));
        best?.0
    }

    /// Who holds `slot`, if that can still be a home.
    fn holder(&self, slot: &Slot) -> Option<Holder> {
        let (holder, _) = self.holdings.of(slot)?;
        self.salt_of(holder).map(|_| holder)
    }

    fn salt_of(&self, home: Holder) -> Option<u64> {
        Some(self.homes.iter().find(|it| it.0 == home)?.1)
    }

    /// Begins to bring the holdings of these `slots` into the processor's cache.
    pub fn prefetch(&self, slots: impl Iterator<Item = Slot>) {
        if self.is_passing {
            slots.for_each(|slot| self.holdings.prefetch_slot(&slot));
        }
    }

    /// Whether a sibling has checked the signature of this very transfer.
    pub fn has_checked(&self, signed: &SignedTransfer) -> bool {
        if !self.is_passing {
            return false;
        }
        let held = self.holdings.of(&signed.transfer.slot());
        matches!(held, Some((Some(sibling), holding))
            if holding == Holding::new(signed, self.all[sibling].status.salt))
    }

    /// Tells siblings that we hold `signed`, unless one of them does. If `only` one is named, the rest know already.
    pub fn announce(&mut self, now: Instant, signed: &SignedTransfer, only: Option<SiblingId>) {
        if let Some(Some(_)) = self.holder(&signed.transfer.slot()) {
            return;
        }
        let holding = Holding::new(signed, self.own.salt);
        self.holdings.set(now, None, holding);
        for (id, sibling) in self.all.iter_mut().enumerate() {
            if only.is_none_or(|only| only == id) {
                sibling.to_hold.push(holding);
            }
        }
    }

    /// Takes a sibling's `holdings`. Of two that have crossed, all prefer the one with the greater salt.
    pub fn hear_holdings(&mut self, now: Instant, from: SiblingId, holdings: &[Holding]) {
        let salt = self.all[from].status.salt;
        for (nth, &holding) in holdings.iter().enumerate() {
            (holdings.get(nth + 16)).inspect(|ahead| self.holdings.prefetch(**ahead));
            let rival = self.holdings.rival_of(holding);
            if rival.and_then(|it| self.salt_of(it)) <= Some(salt) {
                self.holdings.set(now, Some(from), holding);
            }
        }
    }

    pub fn pass(&mut self, sibling: SiblingId, passed: impl Iterator<Item = Passed>) {
        self.all[sibling].to_pass.extend(passed);
    }

    pub fn withdraw(&mut self, sibling: SiblingId, slots: impl Iterator<Item = Slot>) {
        let sibling = &mut self.all[sibling];
        let passed = sibling.to_pass.len();
        sibling.to_withdraw.extend(slots.map(|slot| (slot, passed)));
    }

    /// As [`Self::withdraw`], for a transfer that leaves the pool, so that a rival may take its slot.
    pub fn withdraw_for_good(
        &mut self,
        now: Instant,
        sibling: SiblingId,
        slot: Slot,
        since: Instant,
    ) {
        let since = self.waited_since(sibling, &slot, since);
        self.withdraw(sibling, std::iter::once(slot));
        let sibling = &mut self.all[sibling];
        if sibling.withdrawn[0].len() >= MAX_LET_GO {
            sibling.withdrawn[1] = std::mem::take(&mut sibling.withdrawn[0]);
        }
        sibling.withdrawn[0].insert(slot, Withdrawal { at: now, since });
    }

    /// Whether what the sibling says of `slot` may have crossed such a withdrawal.
    pub fn was_withdrawn(&self, now: Instant, sibling: SiblingId, slot: &Slot) -> bool {
        (self.all[sibling].withdrawals(slot)).any(|it| now < it.at + tuning::LONGEST_CROSSING)
    }

    /// Since when the sibling has failed to confirm `slot`, which now waits `since` then. A client that hangs up and tries
    /// again does not start afresh.
    pub fn waited_since(&self, sibling: SiblingId, slot: &Slot, since: Instant) -> Instant {
        let earlier = self.all[sibling].withdrawals(slot);
        earlier.map(|it| it.since).fold(since, Instant::min)
    }

    pub fn set_link(&mut self, now: Instant, sibling: SiblingId, is_up: bool) {
        let sibling = &mut self.all[sibling];
        if !is_up && sibling.is_live(now) {
            // The link was closed, and did not time out, so the sibling has most likely stopped. But it also closes
            // a link that has stalled, so it keeps the grace that its silences have earned.
            sibling.grace = sibling.grace - PROMPT;
        }
        sibling.is_linked = is_up;
    }

    /// Notes any message from a sibling, since its status may wait behind a whole queue that it is passing.
    pub fn hear(&mut self, now: Instant, from: SiblingId) {
        let sibling = &mut self.all[from];
        if sibling.is_linked && sibling.heard.is_some() {
            sibling.hear(now);
        }
    }

    pub fn set_lacks(&mut self, from: SiblingId, validators: Vec<ValidatorId>) {
        self.all[from].lacks = validators;
    }

    pub fn set_status(&mut self, now: Instant, from: SiblingId, status: SiblingStatus) {
        let sibling = &mut self.all[from];
        sibling.hear(now);
        sibling.status = status;
        if status.has_backlog {
            (sibling.backlog_at, self.backlog_at) = (Some(now), Some(now));
            let live = || self.all.iter().filter(|it| it.is_live(now));
            if 2 * live().filter(|it| lingers(it.backlog_at, now)).count() > live().count() {
                self.shared_backlog_at = Some(now);
            }
        }
    }

    /// Takes this gateway's own state, and works out the homes. Returns whether any route may have changed.
    pub fn update(&mut self, now: Instant, has_backlog: bool, peers: &Peers) -> bool {
        if has_backlog {
            (self.backlog_at, self.own_backlog_at) = (Some(now), Some(now));
            self.shared_backlog_at = Some(now);
        }
        let is_backlog = self.is_backlog(now);
        let have_room = || {
            !peers.is_cut_off(now)
                && (peers.quorums_queue(now)).is_some_and(|queue| queue <= CALM_INTERVAL * 2)
        };
        if has_backlog || (is_backlog && !have_room()) {
            self.congested_at = Some(now);
        }
        self.is_congested = is_backlog && lingers(self.congested_at, now);
        if self.all.is_empty() {
            return false;
        }

        (self.holdings).forget_old(now, self.backlog_at.unwrap_or_default());
        let has_quorum = peers.has_voters(now);
        let mut is_cut_off = false;
        for sibling in &mut self.all {
            if !is_backlog {
                sibling.longest_silence = Duration::ZERO;
                sibling.grace = sibling.grace.min(sibling.patience());
            }

            let is_better_off = !has_quorum && sibling.status.has_quorum && sibling.is_live(now);
            let since = sibling.better_off_since.unwrap_or(now);
            sibling.better_off_since = is_better_off.then_some(since);
            sibling.is_promising = is_better_off && peers.leaves_a_quorum(now, &sibling.lacks);
            is_cut_off |= is_better_off && now >= since + tuning::CUT_OFF_AFTER;
        }

        self.count_silence(if is_cut_off {
            now
        } else {
            peers.quorum_heard_at()
        });
        self.own = SiblingStatus {
            salt: self.own.salt,
            has_backlog,
            has_quorum,
            is_cut_off,
        };

        let others = (0..)
            .zip(&self.all)
            .filter(|(_, sibling)| sibling.grace > Duration::ZERO)
            .map(|(id, sibling)| (Some(id), sibling.status));
        let able = others
            .chain([(None, self.own)])
            .filter(|(_, status)| !status.is_cut_off);
        let homes: Homes = able.map(|(home, status)| (home, status.salt)).collect();
        let is_passing = is_cut_off || is_backlog;
        if is_passing {
            self.was_cut_off = is_cut_off;
        }
        let may_do_better = self.was_cut_off && !is_passing && peers.has_quorum();
        let stalled: Vec<_> = (0..self.all.len())
            .filter(|&id| may_do_better && !self.all[id].status.has_quorum)
            .collect();

        let has_changed =
            homes != self.homes || stalled != self.stalled || (is_passing && !self.is_passing);
        self.stalled = stalled;
        self.homes = homes;
        self.is_passing = is_passing;
        has_changed
    }

    /// Takes the time up to `until` off each sibling's grace.
    fn count_silence(&mut self, until: Instant) {
        let until = until.max(self.counted_until);
        // In a backlog validators are polled that often, so a longer gap in their answers may be our own.
        let step = (until - self.counted_until).min(URGENT_POLL_INTERVAL);
        self.counted_until = until;

        for sibling in &mut self.all {
            sibling.grace = sibling.grace - step;
        }
    }

    /// When [`Self::flush`] next has a status to send.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.all.is_empty()).then_some(self.next_status)
    }

    /// Sends what has gathered for each sibling. Withdrawals go first, since a transfer that was taken back
    /// may have been passed again since.
    pub fn flush(&mut self, now: Instant, peers: &Peers, effects: &mut VecDeque<Effect>) {
        let is_status_due = now >= self.next_status;
        if is_status_due {
            self.next_status = now + tuning::STATUS_INTERVAL;
        }

        let lacks = (is_status_due && !self.all.is_empty()).then(|| peers.unable(now));
        for (to, sibling) in self.all.iter_mut().enumerate() {
            let (withdrawn, passed) = sibling.take_gathered();
            // These go with the status, so that many siblings do not multiply the messages.
            let held = is_status_due.then(|| std::mem::take(&mut sibling.to_hold));
            let held = held.iter().flat_map(|held| held.chunks(MAX_BATCH));
            let messages = (is_status_due
                .then_some(SiblingMessage::Status(self.own))
                .into_iter())
            .chain(lacks.clone().map(SiblingMessage::Lacks))
            .chain(held.map(|held| SiblingMessage::Holds(held.to_vec())))
            .chain(
                withdrawn
                    .chunks(MAX_BATCH)
                    .map(|slots| SiblingMessage::Withdraw(slots.to_vec())),
            )
            .chain(
                passed
                    .chunks(MAX_BATCH)
                    .map(|passed| SiblingMessage::Pass(passed.to_vec())),
            );
            if sibling.is_linked {
                effects.extend(messages.map(|message| Effect::Tell { to, message }));
            }
        }
    }
}
