//! Tenures: what peers pass on about each key, so that no lost disk forgets a successor or an enrolment (invariant 10, P10).
//!
//! A [`Tenure`] is a process's signed word that it has the key from some fence on, with an anchor or without. Only its own
//! validator can sign one, so it can be taken from anybody. Each validator logs the greatest that it has seen of every key.
//!
//! 1. A process signs one for each fence, at its first start with an anchor, and as `tenure/rivals.rs` says. While it has a fence, it signs again whenever it
//!    is shown a greater one in its name.
//! 2. It *tells* its peers. Each logs the tenure, and answers with all that it holds. An answer stops counting when its sender is
//!    found to have begun another tenure, since that may be on an empty disk.
//! 3. It joins on a fence only with as many answers as it needs reports, from `r` voters. With a fence or a new anchor, it
//!    also needs `n - f - 1` with whole logs. `evidence.rs` says who may stand in for either.
//! 4. If the greatest tenure in its name has an anchor and it has none, it is *barred*: it signs none, and does not join. Only its
//!    operator's word that the key has since left lifts that. The next tenure passes that word on, and joining uses it up.
//!    One with an anchor is barred by a tenure with none that is later than its enrolment. So no lost tombstone brings it back.
//! 5. With an anchor, no older build is among those `n - f - 1`. The enrolment is then *established*, which is logged. Later
//!    starts on that log may count one, until it recovers or another process signs.
//! 6. An older build does not bar itself. So a peer that holds an enrolment reports only for the fence that it names.
//! 7. With a fence, or by rule 5, the answers must all have held at one moment: each peer answered before it, and was asked again after.
//! 8. An enrolment is not established beside a copy that may have joined with no anchor: see `tenure/copies.rs`.
//!
//! # Why that is safe
//!
//! Let a process have joined with a tenure, and let one of the `n - f - 1` peers that held it at that moment lose its disk afterwards.
//! That peer then hears from `2f + 1` others. If the process is one, it learns the tenure. If not, `f + 1` are among those that
//! held it, and one is honest. That one still has it, by induction on the order in which recoveries end.
//!
//! So every honest one of the `n - f - 1` knows of it whenever its disk is relied on. They share `f + 1` with any later recovery, which
//! bars a key file from before enrolment. With a fence there are `2f + 1`, who share as many with a roll call (`takeover.rs`).
//!
//! An older build keeps nothing: hence rule 5.

mod copies;
mod denials;
mod rivals;
#[cfg(test)]
mod tests;

use crate::{
    Record, Safety, WallTime,
    evidence::{Memory, Speaker, Tally, consents_needed},
};
use lantern_protocol::{
    Digest, Signed, ValidatorId, Verify,
    wire::{Phase, RequestError, Tenure, Tenures},
};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// What we knew when we asked a peer for its tenures.
#[derive(Clone, Copy, Debug)]
pub struct TenureQuestion {
    theirs: Option<Tenure>,
    moment: u64,
}

/// A peer's word that it holds our tenure, or no successor's.
#[derive(Clone, Debug)]
struct Answer {
    speaker: Speaker,
    /// The moments from its first such answer until the last question that it answered.
    held: RangeInclusive<u64>,
    /// Whether it only refused the question, as an older build does.
    is_excused: bool,
    /// See [`Tenures::reported`].
    reported: WallTime,
}

impl Answer {
    /// The answer to a question from the moment `asked`. Unless it repeats an `earlier` one, it begins a new `moment`.
    fn after(earlier: Option<Self>, speaker: Speaker, asked: u64, moment: &mut u64) -> Self {
        let earlier = earlier.filter(|it| !it.is_excused);
        *moment += u64::from(earlier.is_none());
        Self {
            speaker,
            held: earlier.map_or(*moment, |it| *it.held.start())..=asked,
            is_excused: false,
            reported: WallTime::default(),
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Tenancy {
    /// The greatest tenure of each peer, and the last that this log signed.
    known: BTreeMap<ValidatorId, Signed<Tenure>>,
    /// The greatest that peers have shown in our name.
    shown: Option<Tenure>,
    /// The one of those that a process with no anchor signed last. After a leaving, an earlier one may outrank it.
    latest_shown: Option<Tenure>,
    /// The fence for which this process signed its own.
    signed_for: Option<WallTime>,
    /// Whether it signed that before peers had told the time, and so must sign again.
    is_undated: bool,
    /// The peers that hold ours.
    told: BTreeMap<ValidatorId, Answer>,
    /// The peers that show no successor.
    pub denials: denials::Denials,
    /// Goes up whenever one is added to either.
    moment: u64,
    /// Like `known`, but the latest with no anchor, which an enrolment must not erase.
    unanchored: BTreeMap<ValidatorId, Signed<Tenure>>,
    /// The greatest with no anchor, which bars earlier key files. It need not be the latest, and neither may erase the other.
    leavings: BTreeMap<ValidatorId, Signed<Tenure>>,
    /// The latest fence for which we reported to each peer, knowing of no anchor.
    pub reported: BTreeMap<ValidatorId, WallTime>,
    /// What peers have shown of our key's past.
    past: copies::Past,
    /// When an operator said that no copy runs, unless a tenure has passed that on.
    pub alone_at: Option<WallTime>,
    /// Whether this log has joined by rule 5.
    pub is_established: bool,
    /// When an operator freed the key from its anchor, unless this log has joined since.
    pub left_at: Option<WallTime>,
    /// No leaving up to this `attested` was of this process's anchor. It comes from a tenure, and never from a clock.
    enrolled_after: Option<WallTime>,
    /// Its operator's word about the disk, until it joins.
    word: Option<rivals::Word>,
    /// The peers that have been found to lack our tenure, each with the fence that had passed when it first held that.
    laggards: BTreeMap<ValidatorId, Option<WallTime>>,
    /// What tells this process's tenures from any other's.
    nonce: u64,
}

impl Tenancy {
    /// The `secret` is random, and new for each start.
    pub fn new(secret: &[u8]) -> Self {
        let hash = Digest::of(&[b"tenures", secret]).0;
        Self {
            nonce: u64::from_le_bytes(*hash.first_chunk().expect("a hash has eight bytes")).max(1),
            ..Self::default()
        }
    }

    pub fn replay(&mut self, me: ValidatorId, tenures: Vec<Signed<Tenure>>) {
        for signed in tenures {
            self.alone_at.take_if(|_| signed.signer == me);
            if signed.signer == me {
                self.supersede(&signed);
            }
            self.hold(signed);
        }
    }

    fn outranks(&self, signed: &Signed<Tenure>) -> bool {
        (self.known.get(&signed.signer)).is_none_or(|held| signed.statement > held.statement)
    }

    fn is_news(&self, signed: &Signed<Tenure>) -> bool {
        self.outranks(signed) || self.is_latest_unanchored(signed) || self.is_last_leaving(signed)
    }

    fn is_last_leaving(&self, signed: &Signed<Tenure>) -> bool {
        let held = self.leavings.get(&signed.signer).map(|it| it.statement);
        signed.statement.ends_enrolment(Some(0)) && Some(signed.statement) > held
    }

    fn hold(&mut self, signed: Signed<Tenure>) {
        if self.is_last_leaving(&signed) {
            self.leavings.insert(signed.signer, signed.clone());
        }
        if self.is_latest_unanchored(&signed) {
            self.unanchored.insert(signed.signer, signed.clone());
        }
        if self.outranks(&signed) {
            self.known.insert(signed.signer, signed);
        }
    }

    /// Has `peer` asked again.
    pub fn forget_answer(&mut self, peer: ValidatorId) {
        self.told.remove(&peer);
    }
}

/// Its own tenure.
impl Safety {
    /// The greatest that it has logged for `validator`.
    pub fn tenure_of(&self, validator: ValidatorId) -> Option<Tenure> {
        (self.tenancy.known.get(&validator)).map(|signed| signed.statement)
    }

    fn greatest_tenure(&self) -> Tenure {
        (self.tenancy.shown.max(self.tenure_of(self.me))).unwrap_or_default()
    }

    /// Tells it which leavings came before its key was enrolled in its anchor.
    pub fn set_enrolled_after(&mut self, time: Option<WallTime>) {
        self.tenancy.enrolled_after = time;
        if time.is_none() && self.wal.is_anchored() && self.tenancy.word.is_some() {
            // No row shows that this is the anchor with which the log joined.
            self.log_established(false);
        }
    }

    /// What a key file that an older build wrote would say of that, if this is a plain restart of a log that has joined with its anchor.
    pub fn proved_enrolled_after(&self) -> Option<WallTime> {
        let is_plain =
            self.phase() == Phase::Joining && !self.is_doubting() && self.tenancy.word.is_none();
        let is_proved = is_plain && self.tenancy.denials.superseded.is_empty();
        let own = self.tenure_of(self.me)?;
        (is_proved && self.tenancy.is_established).then_some(WallTime(own.attested))
    }

    /// Whether its key is enrolled in an anchor that it runs without, or has left the one that it runs with.
    pub fn is_barred(&self) -> bool {
        if self.wal.is_anchored() {
            let enrolled_after = self.tenancy.enrolled_after.map(|time| time.0);
            let last = self.tenancy.past.last_without_anchor;
            // An older build's key file does not say. Only a log that has joined then shows which enrolment it is for.
            let own = self.tenure_of(self.me).filter(|_| !self.is_enrolling());
            let at_least = enrolled_after.or(Some(own.unwrap_or_default().attested));
            return last.is_some_and(|it| {
                it.ends_enrolment(enrolled_after) || it.ends_enrolment(at_least)
            });
        }
        let has_left = self.tenancy.left_at >= Some(WallTime(self.greatest_tenure().attested));
        self.greatest_tenure().is_anchored && !has_left
    }

    /// Whether its last tenure no longer describes it.
    fn needs_tenure(&self) -> bool {
        match self.fence_to_request() {
            None if self.takes_key_on_trust() => {
                self.tenancy.word.is_some_and(|word| !word.is_signed)
                    || self.rival_tenure().is_some()
            }
            None => {
                let is_signed = self.tenure_of(self.me).is_some_and(|it| it.is_anchored);
                (self.wal.is_anchored() && !is_signed)
                    || (self.is_enrolling() && self.tenancy.alone_at.is_some())
            }
            fence => {
                self.tenancy.signed_for != fence
                    || self.rival_tenure().is_some()
                    || self.has_more_to_clear()
            }
        }
    }

    /// The tenure to tell peers of, once the log is durable. It is signed now, if need be. There is a time `now` once peers' clocks limit ours.
    pub fn own_tenure(&mut self, now: Option<WallTime>) -> Option<Signed<Tenure>> {
        if self.is_barred() {
            return None;
        }
        if self.needs_tenure() || (self.tenancy.is_undated && now.is_some()) {
            let (fence, mut last) = (self.fence_to_request(), self.greatest_tenure());
            last.since = last
                .since
                .max(self.tenancy.latest_shown.unwrap_or_default().since);
            let is_anchored = self.wal.is_anchored();
            // A liar could keep one from a fast clock, and pass it off as a successor's later. A standby that reaches too few
            // peers to tell signs one with no date and no fence, which any later process's outranks.
            let may_sign = match now {
                Some(now) => fence <= Some(now + self.max_skew()) && !self.is_fence_stale(now),
                None => is_anchored && fence.is_some() && last.attested > 0,
            };
            if !may_sign {
                return None;
            }
            if self.phase() == Phase::Recovering || self.rival_tenure().is_some() {
                // The key may have left its anchor since this log was written.
                self.log_established(false);
            }
            if self.rival_tenure().is_some() {
                self.tenancy.laggards.values_mut().for_each(|it| *it = None);
            }
            self.tenancy.is_undated = now.is_none();
            let known_at = match is_anchored {
                true => Some(now.max(self.tenancy.enrolled_after).unwrap_or_default()),
                false => self.tenancy.left_at.min(now),
            };
            let vouched_at = now.min(self.vouched_at());
            let tenure = Tenure {
                attested: match known_at {
                    Some(time) => time.0.max(last.attested.saturating_add(1)),
                    None => last.attested,
                },
                since: match fence {
                    Some(_) if now.is_none() => last.since.saturating_add(1),
                    Some(fence) => fence.0.max(last.since.saturating_add(1)),
                    None if self.takes_key_on_trust() => {
                        vouched_at?.0.max(last.since.saturating_add(1))
                    }
                    None => self.takeovers.asked.get(&self.me)?.0,
                },
                is_anchored,
                fence: match is_anchored {
                    true => fence.unwrap_or_default().0,
                    false => self.tenancy.nonce,
                },
                cleared: self.take_clearance(now).0,
            };
            self.tenancy.signed_for = fence;
            if let Some(word) = &mut self.tenancy.word {
                word.is_signed = true;
            }
            self.tenancy.told.clear();
            let signed = self.sign(tenure);
            self.tenancy.supersede(&signed);
            self.log_tenure(signed);
        }
        self.tenure_to_show().cloned()
    }

    /// Whether `peer` holds its present tenure, or runs a build that knows of none.
    pub fn has_told(&self, peer: ValidatorId) -> bool {
        !self.needs_tenure() && self.tenancy.told.contains_key(&peer)
    }

    /// Whether `peer` may be asked for its fence. One that could stop an anchored process with that must be able to prove it.
    pub fn may_ask_to_fence(&self, peer: ValidatorId) -> bool {
        self.has_told(peer) || (!self.wal.is_anchored() && self.greatest_tenure().attested == 0)
    }

    /// The peers from which it lacks an answer, or could use a better or a later one.
    pub fn tenures_wanted(&self) -> Vec<ValidatorId> {
        let Tenancy { told, moment, .. } = &self.tenancy;
        let asks_again = self.phase() != Phase::Voting
            && [Self::suffice, Self::keep_tenure]
                .into_iter()
                .any(|test| test(self, &self.usable_answers()) && !self.held_at_once(test));
        let is_early = |peer| told.get(&peer).is_some_and(|it| it.held.end() < moment);
        let may_be_replaced = self.may_be_replaced();
        let is_wanted = |&peer: &ValidatorId| {
            self.wants_better_answer(peer)
                || (asks_again && is_early(peer))
                || (may_be_replaced && self.wants_denial(peer))
        };
        self.network.validators().filter(is_wanted).collect()
    }

    fn wants_better_answer(&self, peer: ValidatorId) -> bool {
        let answer = self.tenancy.told.get(&peer).filter(|_| self.has_told(peer));
        let memory = answer.map(|it| self.memory_of(it.speaker));
        match self.fence_to_request() {
            Some(_) => memory != Some(Memory::Voter),
            None if !self.wal.is_anchored() => self.takes_key_on_trust() && memory.is_none(),
            None => !self.is_doubting() && !memory.is_some_and(Memory::is_sure),
        }
    }

    /// The caller must not [join](Self::try_join) without this.
    pub fn is_tenure_lodged(&self) -> bool {
        !self.tenancy.is_undated
            && !self.was_told_late()
            && !self.may_be_replaced()
            && self.held_at_once(Self::suffice)
    }

    /// Rule 7: whether answers that pass the `test` all held at one moment.
    fn held_at_once(&self, test: fn(&Self, &[&Answer]) -> bool) -> bool {
        let answers = self.usable_answers();
        let asks_once = self.fence_to_request().is_none() && !self.is_enrolling();
        !self.needs_tenure()
            && !self.is_barred()
            && test(self, &answers)
            && (asks_once || answers.is_empty() || self.pass_at_one_moment(&answers, test))
    }

    fn pass_at_one_moment(&self, answers: &[&Answer], test: fn(&Self, &[&Answer]) -> bool) -> bool {
        answers.iter().map(|it| it.held.start()).any(|moment| {
            let held = answers.iter().filter(|it| it.held.contains(moment));
            test(self, &Vec::from_iter(held.copied()))
        })
    }

    fn tally(&self, answers: &[&Answer]) -> Tally<'_> {
        let memories = answers.iter().map(|it| self.memory_of(it.speaker));
        Tally::new(&self.network, memories)
    }

    /// Rule 3.
    fn suffice(&self, answers: &[&Answer]) -> bool {
        let is_kept = self.keep_tenure(answers);
        match self.fence_to_request() {
            Some(_) => is_kept && self.tally(answers).has_voters(),
            None if self.is_enrolling() => is_kept,
            None if self.wal.is_anchored() => self.tally(answers).has_consents(),
            None if self.takes_key_on_trust() => answers.len() >= consents_needed(&self.network),
            None => self.later_rival().is_none(),
        }
    }

    /// The caller must not [count itself](Self::count_itself) without this. A word about the disk tells no peer of an anchor.
    pub fn may_count_itself(&self) -> bool {
        !self.is_barred() && (!self.wal.is_anchored() || self.is_tenure_kept())
    }

    fn is_enrolling(&self) -> bool {
        self.wal.is_anchored() && !self.tenancy.is_established
    }

    fn is_tenure_kept(&self) -> bool {
        self.held_at_once(Self::keep_tenure)
    }

    fn keep_tenure(&self, answers: &[&Answer]) -> bool {
        let mut keepers = answers.to_vec();
        keepers.retain(|it| !(self.is_enrolling() && it.is_excused));
        self.tally(&keepers).has_quorum()
    }

    /// It is about to join.
    pub(crate) fn settle_tenure(&mut self) {
        (self.tenancy.left_at, self.tenancy.word) = (None, None);
        self.tenancy.denials.on_joined();
        if self.is_enrolling() && self.is_tenure_kept() {
            self.log_established(true);
        }
    }

    fn log_established(&mut self, is_established: bool) {
        if self.tenancy.is_established != is_established {
            self.tenancy.is_established = is_established;
            self.wal.append(Record::Established(is_established));
        }
    }

    /// It is about to ask `peer` for its tenures.
    pub fn tenure_question(&self, peer: ValidatorId) -> TenureQuestion {
        TenureQuestion {
            theirs: self.tenure_of(peer),
            moment: self.tenancy.moment,
        }
    }

    /// Takes the answer of `peer` to that `question`. Returns whether that holds ours.
    /// Nearly all of it is known already, so signatures are verified here, and only those of news.
    pub fn take_tenures(
        &mut self,
        peer: ValidatorId,
        question: TenureQuestion,
        answer: Tenures,
    ) -> bool {
        let (mut ours, mut theirs) = (None, None);
        for signed in answer.held {
            let (signer, tenure) = (signed.signer, Some(signed.statement));
            let is_news = match signer == self.me {
                true => tenure != self.tenure_of(signer),
                false => self.tenancy.is_news(&signed),
            };
            if is_news && signed.verify(&self.network).is_err() {
                return false;
            }
            if signer == self.me {
                (ours, self.tenancy.shown) = (ours.max(tenure), self.tenancy.shown.max(tenure));
                self.tenancy.past.note(signed.statement);
                if self.is_latest_shown(signed.statement) {
                    self.tenancy.latest_shown = tenure;
                }
            } else {
                theirs = theirs.max(tenure.filter(|_| signer == peer));
                self.learn_tenure(signed);
            }
        }
        let holds_ours = !self.needs_tenure() && ours >= self.tenure_of(self.me);
        let earlier = self.tenancy.told.remove(&peer);
        if question.theirs.max(theirs) == self.tenure_of(peer) {
            let speaker = Speaker {
                peer,
                phase: answer.phase,
                tenure: theirs,
            };
            self.take_denial(speaker, question.moment, ours);
            if holds_ours {
                let answer = Answer {
                    reported: WallTime(answer.reported),
                    ..Answer::after(earlier, speaker, question.moment, &mut self.tenancy.moment)
                };
                self.tenancy.told.insert(peer, answer);
            }
        }
        holds_ours
    }

    /// Takes what `peer` sent for our roll call during its own. That may not be durable, so it is no word that it keeps ours.
    pub fn take_tenures_at_once(&mut self, peer: ValidatorId, answer: Tenures) {
        let question = TenureQuestion {
            moment: u64::MAX,
            ..self.tenure_question(peer)
        };
        self.take_tenures(peer, question, answer);
        self.tenancy.forget_answer(peer);
    }

    /// `peer` runs a build from before tenures. Outside rule 5 it counts as a liar would, so that payments flow through an upgrade.
    pub fn excuse_from_tenures(&mut self, peer: ValidatorId) {
        let answer = Answer {
            speaker: Speaker {
                peer,
                phase: Phase::Voting,
                tenure: None,
            },
            held: 0..=u64::MAX,
            is_excused: true,
            reported: WallTime::default(),
        };
        self.tenancy.denials.answers.insert(peer, answer.clone());
        self.tenancy.told.insert(peer, answer);
    }
}

/// Its peers' tenures.
impl Safety {
    /// Logs a peer's verified tenure, if it is news.
    pub fn learn_tenure(&mut self, signed: Signed<Tenure>) {
        if signed.signer != self.me && self.tenancy.is_news(&signed) {
            if self.tenancy.outranks(&signed) {
                self.tenancy.forget_answer(signed.signer);
                self.tenancy.denials.answers.remove(&signed.signer);
            }
            self.log_tenure(signed);
        }
    }

    /// Rule 6. It is about to report to `asker`, and the report must wait for what this logs.
    pub fn admit_fence(&mut self, asker: ValidatorId, fence: WallTime) -> Result<(), RequestError> {
        match self.tenure_of(asker).filter(|held| held.is_anchored) {
            Some(held) if held.fence != fence.0 => return Err(RequestError::NotReady),
            Some(_) => {}
            None => self.log_reported(asker, fence),
        }
        Ok(())
    }

    fn log_tenure(&mut self, signed: Signed<Tenure>) {
        // One that knows of no anchor may be about to find itself barred. It must not pass for a successor.
        if signed.statement.attested > 0 && self.tenancy.outranks(&signed) {
            self.log_asked(signed.signer, WallTime(signed.statement.since));
        }
        self.wal.append(Record::Tenures(vec![signed.clone()]));
        self.tenancy.hold(signed);
    }

    fn held_tenures(&self) -> Vec<Signed<Tenure>> {
        let Tenancy {
            known,
            unanchored,
            leavings,
            ..
        } = &self.tenancy;
        let copies = (unanchored.values()).filter(|&it| Some(it) != leavings.get(&it.signer));
        let outranked = (leavings.values().chain(copies))
            .filter(|it| Some(it.statement) != self.tenure_of(it.signer));
        known.values().chain(outranked).cloned().collect()
    }

    /// An answer has room for two tenures a key, and a key may have three. Those that tell `asker` least are left out.
    fn fit_answer(&self, asker: ValidatorId, held: &mut Vec<Signed<Tenure>>) {
        let room = 2 * self.network.size();
        if held.len() > room {
            held.sort_by_key(|it| {
                let greatest = self.tenure_of(it.signer).unwrap_or_default();
                let is_cleared = greatest.is_anchored
                    && it.statement.since <= greatest.cleared
                    && Some(it) != self.tenancy.leavings.get(&it.signer);
                let is_needed = it.statement == greatest || it.signer == asker;
                (!is_needed, is_cleared, it.signer == self.me)
            });
            held.truncate(room);
        }
    }

    /// Its answer to `asker`, which must wait until the log is durable.
    pub fn tenures(&self, asker: ValidatorId) -> Tenures {
        let mut held = self.held_tenures();
        let latest = self.tenancy.known.get(&self.me);
        let own = held.iter_mut().find(|it| Some(&**it) == latest);
        if let Some((own, shown)) = own.zip(self.tenure_to_show()) {
            own.clone_from(shown);
        }
        // It would stop the process that rightly has the key.
        held.retain(|it| !(it.signer == self.me && self.is_barred()));
        self.fit_answer(asker, &mut held);
        Tenures {
            phase: match self.phase() {
                _ if self.is_doubting() && !self.is_disk_trusted() => Phase::Doubting,
                Phase::Voting if self.is_calling_roll() => Phase::Joining,
                phase => phase,
            },
            held,
            reported: self.tenancy.reported.get(&asker).map_or(0, |fence| fence.0),
        }
    }

    /// Logs them again, before their records are pruned.
    pub(crate) fn relog_tenures(&mut self) {
        if !self.tenancy.known.is_empty() {
            let tenures = [self.tenancy.denials.superseded.clone(), self.held_tenures()];
            self.wal.append(Record::Tenures(tenures.concat()));
        }
        self.relog_copies();
        if self.tenancy.is_established {
            self.wal.append(Record::Established(true));
        }
        if let Some(time) = self.tenancy.left_at
            && !self.wal.is_anchored()
        {
            self.wal.append(Record::Unanchored(time));
        }
    }
}
