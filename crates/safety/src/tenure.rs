//! Tenures: what peers pass on about each key, so that no lost disk forgets a successor or an enrolment (invariant 10, P10).
//!
//! A [`Tenure`] is a process's signed word that it has the key from some fence on, with an anchor or without. Only its own
//! validator can sign one, so it can be taken from anybody. Each validator logs the greatest that it has seen of every key.
//!
//! 1. A process signs one for each fence, and at its first start with an anchor. While it has a fence, it signs again whenever it
//!    is shown a greater one in its name.
//! 2. It *tells* its peers. Each logs the tenure, and answers with all that it holds. An answer stops counting when its sender is
//!    found to have begun another tenure, since that may be on an empty disk.
//! 3. It joins on a fence only with as many answers as it needs reports: `2f + 1` voters, or nearly all in a doubt. If its key
//!    has ever had an anchor, it joins at all only with answers from `n - f - 1` that do not recover.
//! 4. If the greatest tenure in its name has an anchor and it has none, it is *barred*: it signs none, and does not join. Only its
//!    operator's word that the key has since left lifts that. The next tenure passes that word on, and joining uses it up.
//! 5. With an anchor, no older build is among those `n - f - 1`, and no doubter unless nearly all have answered. The enrolment is
//!    then *established*, which is logged. Later starts on that log may count both, until it recovers or another process signs.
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
//! An older build keeps nothing, and a doubter's disk may have forgotten a copy: hence rule 5. If only `m` are missing
//! (`roll.rs`), `f + 1 - m` honest ones answer both the copy and the process, and all would have to forget.

mod copies;

use crate::{Record, Safety, WallTime, recovery::most_missing};
use lantern_protocol::{
    Signed, ValidatorId, Verify,
    wire::{Phase, RequestError, Tenure, Tenures},
};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// What we knew when we asked a peer for its tenures.
#[derive(Clone, Copy, Debug)]
pub struct TenureQuestion {
    theirs: Option<Tenure>,
    moment: u64,
}

/// A peer's word that it holds our tenure.
#[derive(Debug)]
struct Answer {
    phase: Phase,
    /// The moments from its first such answer until the last question that it answered.
    held: RangeInclusive<u64>,
    /// Whether it only refused the question, as an older build does.
    is_excused: bool,
    /// See [`Tenures::reported`].
    reported: WallTime,
}

#[derive(Debug, Default)]
pub(crate) struct Tenancy {
    /// The greatest tenure of each peer, and the last that this log signed.
    known: BTreeMap<ValidatorId, Signed<Tenure>>,
    /// The greatest that peers have shown in our name.
    shown: Option<Tenure>,
    /// The fence for which this process signed its own.
    signed_for: Option<WallTime>,
    /// Whether it signed that before peers had told the time, and so must sign again.
    is_undated: bool,
    /// The peers that hold ours.
    told: BTreeMap<ValidatorId, Answer>,
    /// Goes up whenever one is added.
    moment: u64,
    /// Like `known`, but the latest with no anchor, which an enrolment must not erase.
    unanchored: BTreeMap<ValidatorId, Signed<Tenure>>,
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
}

impl Tenancy {
    pub fn replay(&mut self, me: ValidatorId, tenures: Vec<Signed<Tenure>>) {
        for signed in tenures {
            self.alone_at.take_if(|_| signed.signer == me);
            self.hold(signed);
        }
    }

    fn outranks(&self, signed: &Signed<Tenure>) -> bool {
        (self.known.get(&signed.signer)).is_none_or(|held| signed.statement > held.statement)
    }

    fn is_news(&self, signed: &Signed<Tenure>) -> bool {
        self.outranks(signed) || self.is_latest_unanchored(signed)
    }

    fn hold(&mut self, signed: Signed<Tenure>) {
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

    /// One that another process signed with our key, and that outranks this log's.
    pub(crate) fn rival_tenure(&self) -> Option<Tenure> {
        (self.tenancy.shown).filter(|&shown| Some(shown) > self.tenure_of(self.me))
    }

    fn greatest_tenure(&self) -> Tenure {
        (self.tenancy.shown.max(self.tenure_of(self.me))).unwrap_or_default()
    }

    /// Whether its key is enrolled in an anchor that it runs without.
    pub fn is_barred(&self) -> bool {
        let has_left = self.tenancy.left_at >= Some(WallTime(self.greatest_tenure().attested));
        !self.wal.is_anchored() && self.greatest_tenure().is_anchored && !has_left
    }

    /// Whether its last tenure no longer describes it.
    fn needs_tenure(&self) -> bool {
        match self.fence_to_request() {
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
        if self.needs_tenure() || (self.tenancy.is_undated && now.is_some()) {
            let (fence, last) = (self.fence_to_request(), self.greatest_tenure());
            let is_anchored = self.wal.is_anchored();
            // A liar could keep one from a fast clock, and pass it off as a successor's later. A standby that reaches too few
            // peers to tell signs one with no date and no fence, which any later process's outranks.
            let may_sign = match now {
                Some(now) => fence <= Some(now + self.max_skew()),
                None => is_anchored && fence.is_some() && last.attested > 0,
            };
            if self.is_barred() || !may_sign {
                return None;
            }
            if self.phase() == Phase::Recovering || self.rival_tenure().is_some() {
                // The key may have left its anchor since this log was written.
                self.log_established(false);
            }
            self.tenancy.is_undated = now.is_none();
            let known_at = match is_anchored {
                true => Some(now.unwrap_or_default()),
                false => self.tenancy.left_at.min(now),
            };
            let tenure = Tenure {
                attested: match known_at {
                    Some(time) => time.0.max(last.attested.saturating_add(1)),
                    None => last.attested,
                },
                since: match fence {
                    Some(_) if now.is_none() => last.since.saturating_add(1),
                    Some(fence) => fence.0.max(last.since.saturating_add(1)),
                    None => self.takeovers.asked.get(&self.me)?.0,
                },
                is_anchored,
                fence: fence.unwrap_or_default().0,
                cleared: self.take_clearance(now).0,
            };
            self.tenancy.signed_for = fence;
            self.tenancy.told.clear();
            self.log_tenure(self.sign(tenure));
        }
        self.tenancy.known.get(&self.me).cloned()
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
        let peers = (0..).take(self.network.size());
        peers
            .filter(|&peer| self.wants_better_answer(peer) || (asks_again && is_early(peer)))
            .collect()
    }

    fn wants_better_answer(&self, peer: ValidatorId) -> bool {
        let phase = self.has_told(peer).then(|| self.tenancy.told[&peer].phase);
        match self.fence_to_request() {
            Some(_) if self.has_reported_as_voter(peer) => phase != Some(Phase::Voting),
            Some(_) => !phase.is_some_and(|phase| self.may_rely_on(phase)),
            None => {
                self.wal.is_anchored()
                    && !self.is_doubting()
                    && !phase.is_some_and(|phase| self.is_keeper(phase))
            }
        }
    }

    fn may_rely_on(&self, peer: Phase) -> bool {
        peer == Phase::Voting || (peer == Phase::Doubting && self.is_doubting())
    }

    /// The caller must not [join](Self::try_join) without this.
    pub fn is_tenure_lodged(&self) -> bool {
        !self.tenancy.is_undated && self.held_at_once(Self::suffice)
    }

    /// Rule 7: whether answers that pass the `test` all held at one moment.
    fn held_at_once(&self, test: fn(&Self, &[&Answer]) -> bool) -> bool {
        let answers = self.usable_answers();
        let passes_at = |moment| {
            let held = answers.iter().filter(|it| it.held.contains(moment));
            test(self, &Vec::from_iter(held.copied()))
        };
        let asks_once = self.fence_to_request().is_none() && !self.is_enrolling();
        !self.needs_tenure()
            && test(self, &answers)
            && (asks_once
                || answers.is_empty()
                || answers.iter().any(|it| passes_at(it.held.start())))
    }

    /// Rule 3.
    fn suffice(&self, answers: &[&Answer]) -> bool {
        let reliable = answers.iter().filter(|it| self.may_rely_on(it.phase));
        let voters = answers.iter().filter(|it| it.phase == Phase::Voting);
        let missing = self.network.size() - 1 - answers.len();
        let has_heard = voters.count() > 2 * self.network.faults()
            || (reliable.count() > 2 * self.network.faults()
                && missing <= most_missing(&self.network));
        let is_kept = self.keep_tenure(answers);
        match self.fence_to_request() {
            Some(_) => has_heard && (is_kept || self.greatest_tenure().attested == 0),
            None => is_kept || !self.wal.is_anchored(),
        }
    }

    /// The caller must not [count itself](Self::count_itself) without this. A word about the disk tells no peer of an anchor.
    pub fn may_count_itself(&self) -> bool {
        !self.is_barred() && (!self.wal.is_anchored() || self.is_tenure_kept())
    }

    fn is_enrolling(&self) -> bool {
        self.wal.is_anchored() && !self.tenancy.is_established
    }

    /// One that recovers or doubts would keep ours, but may have forgotten that another has lost it.
    fn is_keeper(&self, peer: Phase) -> bool {
        peer != Phase::Recovering && !(peer == Phase::Doubting && self.is_enrolling())
    }

    fn is_tenure_kept(&self) -> bool {
        self.held_at_once(Self::keep_tenure)
    }

    fn keep_tenure(&self, answers: &[&Answer]) -> bool {
        let answers = (answers.iter())
            .filter(|it| !(self.is_enrolling() && it.is_excused))
            .map(|it| it.phase);
        // Doubters may be waiting for us, as after a reboot of all.
        let is_nearly_all =
            answers.clone().count() + 1 + most_missing(&self.network) >= self.network.size();
        let keepers = answers
            .filter(|&phase| self.is_keeper(phase) || (phase == Phase::Doubting && is_nearly_all));
        keepers.count() + 1 >= self.network.quorum()
    }

    /// It is about to join.
    pub(crate) fn settle_tenure(&mut self) {
        self.tenancy.left_at = None;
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
            } else {
                theirs = theirs.max(tenure.filter(|_| signer == peer));
                self.learn_tenure(signed);
            }
        }
        let holds_ours = !self.needs_tenure() && ours >= self.tenure_of(self.me);
        if holds_ours && question.theirs.max(theirs) == self.tenure_of(peer) {
            let Tenancy { told, moment, .. } = &mut self.tenancy;
            *moment += u64::from(told.get(&peer).is_none_or(|it| it.is_excused));
            let earlier = told.get(&peer).filter(|it| !it.is_excused);
            let answer = Answer {
                phase: answer.phase,
                held: earlier.map_or(*moment, |it| *it.held.start())..=question.moment,
                is_excused: false,
                reported: WallTime(answer.reported),
            };
            told.insert(peer, answer);
        } else {
            self.tenancy.forget_answer(peer);
        }
        holds_ours
    }

    /// `peer` runs a build from before tenures. Outside rule 5 it counts as a liar would, so that payments flow through an upgrade.
    pub fn excuse_from_tenures(&mut self, peer: ValidatorId) {
        let answer = Answer {
            phase: Phase::Voting,
            held: 0..=u64::MAX,
            is_excused: true,
            reported: WallTime::default(),
        };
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
        let outranked = (self.tenancy.unanchored.values())
            .filter(|it| Some(it.statement) != self.tenure_of(it.signer));
        (self.tenancy.known.values().chain(outranked).cloned()).collect()
    }

    /// Its answer to `asker`, which must wait until the log is durable.
    pub fn tenures(&self, asker: ValidatorId) -> Tenures {
        Tenures {
            phase: match self.is_doubting() {
                true => Phase::Doubting,
                false => self.phase(),
            },
            held: self.held_tenures(),
            reported: self.tenancy.reported.get(&asker).map_or(0, |fence| fence.0),
        }
    }

    /// Logs them again, before their records are pruned.
    pub(crate) fn relog_tenures(&mut self) {
        if !self.tenancy.known.is_empty() {
            self.wal.append(Record::Tenures(self.held_tenures()));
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
