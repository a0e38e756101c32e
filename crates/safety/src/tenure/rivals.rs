//! Another process that has taken the key, where no anchor can say so: there is none, or it has two primaries, or the key has left it.
//!
//! 1. Whatever takes the key signs a tenure, above all that it is shown, and leaves that with its peers before it votes. So does a
//!    start on its operator's word. That tenure is dated by the word, and joining uses the word up.
//! 2. No two processes with no anchor sign the same tenure, since each puts a number of its own in it.
//! 3. One that has joined never signs again without a new fence. If it is shown a greater tenure, it stops voting.
//!    With no anchor, a later one counts as greater: the first tenure after a leaving outranks even those that come after it.
//! 4. A fence that has passed does not cover what a rival has signed since. So no tenure is the first for such a fence, or outranks
//!    a rival's with it. Nor does it count if `f + 1` peers first held our tenure more than Δ after it, since a rival may have voted until then.
//!
//! So of two processes that have joined, one holds the lesser tenure, and stops once it asks a peer that has the other.
//! That is only a net. Nothing here stops a process that reaches none of those peers, and it may vote until it has asked one.

use crate::{Duration, Record, Safety, WallTime, record::Loss};
use lantern_protocol::{
    ValidatorId, Verify as _,
    wire::{Tenure, Tenures},
};

/// An operator's word that the disk holds every vote.
#[derive(Clone, Copy, Debug)]
pub(super) struct Word {
    /// It says nothing of a process that began after this.
    pub given_at: WallTime,
    /// How long before this start that was, by a clock that cannot be set.
    age: Duration,
    /// Whether a tenure has passed it on.
    pub is_signed: bool,
}

impl Safety {
    /// Takes only the greatest and the latest tenure in our own name from a peer's `answer`. Returns whether that peer says that there is a rival.
    pub fn look_for_rival(&mut self, answer: &Tenures) -> bool {
        let me = self.me;
        let ours = || answer.held.iter().filter(|it| it.signer == me);
        if let Some(signed) = ours().max_by_key(|it| it.statement)
            && signed.statement > self.greatest_tenure()
            && signed.verify(&self.network).is_ok()
        {
            self.tenancy.shown = Some(signed.statement);
        }
        let later = ours().filter(|it| self.is_latest_shown(it.statement));
        if let Some(signed) = later.max_by_key(|it| it.statement.since)
            && signed.verify(&self.network).is_ok()
        {
            self.tenancy.latest_shown = Some(signed.statement);
        }
        let rival = self.later_rival();
        ours().any(|it| Some(it.statement) == rival)
    }

    pub(super) fn is_latest_shown(&self, shown: Tenure) -> bool {
        let is_a_twins = !self.wal.is_anchored() && !shown.is_anchored && !shown.is_farewell();
        is_a_twins && shown.since > self.tenancy.latest_shown.unwrap_or_default().since
    }

    /// Those that another process signed with our key, and that outrank this log's or are later.
    fn rival_tenures(&self) -> impl Iterator<Item = Tenure> {
        let own = self.tenure_of(self.me);
        let greater = self.tenancy.shown.filter(|&it| Some(it) > own);
        let later =
            (self.tenancy.latest_shown).filter(|it| it.since > own.unwrap_or_default().since);
        greater.into_iter().chain(later)
    }

    pub(crate) fn rival_tenure(&self) -> Option<Tenure> {
        self.rival_tenures().next()
    }

    /// A tenure that it has been shown, and that its last recovery did not make up for.
    pub fn later_rival(&self) -> Option<Tenure> {
        // An older build recovered with no tenure. An incarnation is the lesser guide, since it may be from a fast clock.
        let recovered_at = self.position().incarnation.min(self.fence().0);
        let has_tenure = self.tenure_of(self.me).is_some();
        self.rival_tenures()
            .filter(|&it| match self.wal.is_anchored() {
                true => self.is_successor(it),
                false => has_tenure || it.attested.max(it.since) > recovered_at,
            })
            .max_by_key(|it| it.since)
    }

    /// This start follows `lantern trust`, which ran at that time, and that `age` ago.
    pub fn note_vouched(&mut self, given_at: WallTime, age: Duration) {
        let is_signed = false;
        self.tenancy.word = Some(Word {
            given_at,
            age,
            is_signed,
        });
    }

    /// The word came before this start, which `began` then by peers' clocks. Ours may have been fast.
    pub fn limit_word(&mut self, began: WallTime) {
        if let Some(word) = &mut self.tenancy.word {
            word.given_at = word.given_at.min(began - word.age);
        }
    }

    /// When its operator's word was given, until it joins.
    pub fn vouched_at(&self) -> Option<WallTime> {
        self.tenancy.word.map(|word| word.given_at)
    }

    /// Whether it takes the key on that word, with no fence. With an anchor, the word covers only the rivals of a recovery that
    /// was given up.
    pub fn takes_key_on_trust(&self) -> bool {
        let is_covered = match self.wal.is_anchored() {
            true => self.given_up_until().is_some() && !self.may_be_replaced(),
            false => !self.is_barred(),
        };
        self.tenancy.word.is_some() && self.fence_to_request().is_none() && is_covered
    }

    /// Rule 4: whether it must [take another fence](Self::take_fence) before it signs.
    pub fn is_fence_stale(&self, now: WallTime) -> bool {
        let signed_until = (self.tenure_of(self.me))
            .filter(|_| self.rival_tenure().is_none() && !self.tenancy.is_undated)
            .map(|own| WallTime(own.since));
        let fence = self.fence_to_request();
        (fence > signed_until && fence < Some(now) || self.was_told_late()) && !self.is_barred()
    }

    /// Notes whether the `answer` of `peer`, which comes `now`, is its first to hold a tenure for our fence.
    /// A peer is late only once, so a slow link cannot keep a recovery from ending. Nothing is verified, since `f` may say anything.
    pub fn note_when_told(&mut self, peer: ValidatorId, answer: &Tenures, now: WallTime) {
        let ours =
            (answer.held.iter()).filter(|it| it.signer == self.me && !it.statement.is_farewell());
        let since = ours.map(|it| WallTime(it.statement.since)).max();
        match self
            .fence_to_request()
            .filter(|&fence| Some(fence) <= since)
        {
            None => _ = self.tenancy.laggards.entry(peer).or_default(),
            Some(_) if self.tenancy.laggards.get(&peer) != Some(&None) => {}
            Some(fence) if now <= fence + self.max_skew() => {
                _ = self.tenancy.laggards.remove(&peer)
            }
            fence => _ = self.tenancy.laggards.insert(peer, fence),
        }
    }

    pub(super) fn was_told_late(&self) -> bool {
        let passed = self.tenancy.laggards.values().flatten();
        passed
            .filter(|&&it| Some(it) == self.fence_to_request())
            .count()
            > self.network.faults()
    }

    /// Stops voting for that rival's sake, until it has recovered. The caller must drop all work that it began as a voter,
    /// and load the log again, unless the process `ends`.
    pub fn yield_to_rival(&mut self, now: WallTime, ends: bool) {
        if !self.wal.is_anchored() {
            return self.begin_recovery(now, Loss::Possible);
        }
        // As after a claim, its next load takes the fence, once the quarantine is over. This one only says which rivals an
        // operator may give up, and their clocks may be Δ ahead.
        self.begin_recovery(now + self.max_skew(), Loss::Possible);
        if !ends {
            self.wal.append(Record::Suspect);
        }
    }
}
