//! Taking on peers' reports, and counting them. Every count that lets a validator vote is made here.
//!
//! | Count | For | Needs |
//! |---|---|---|
//! | a | Any new life | `r` voters |
//! | b | One that doubts, and is no copy | Every peer, and `r` that are not lost |
//! | c | One that doubts, and has its operator's word | `n - f - 1` that vote or have a word |
//!
//! A whole store needs no report. It only hears from `n - f - 1` peers that they know of no higher claim, and so does an anchored
//! process after a break in its hold on the row. That keeps a process that has been replaced from giving void votes.
//!
//! With no anchor, a long pause is a break, which `pauses.rs` ends. A claim that is not yet admitted ends at a pause, as at a restart.
//!
//! # Why b and c are safe
//!
//! They count peers that may have forgotten, so they take two rounds. First the claims of all who will be counted are lodged
//! with each of them. Only then are reports asked for, and the same lives must answer. So at a moment between the rounds, every
//! one of those processes is alive and holds all those floors.
//!
//! A seat is *impaired* while a process that is not admitted runs there on an old or empty store, or beside another. If at most
//! `f` are impaired at that moment, one honest signer of each event is not. It reports the lock, and later lives inherit its floors.
//! That is only a sketch, and the model has broken several drafts of it. So change these counts only with the model.
//!
//! A restore from backups can impair any number of seats at once. But its files show that they are copies, so it is denied b.

use crate::{Adopted, ImpossibleLock, Instant, Now, Safety};
use lantern_protocol::{
    Life, Lineup, Network, Position, Signed, Slot, ValidatorId,
    wire::{Claims, LifeReport, LifeStage, Request, Survey},
};
use std::collections::BTreeMap;

/// `r`: how many peers must report before a validator that may have forgotten votes again.
///
/// Any two sets of so many share `f + 1` validators, and so does one with a quorum. That is `2f + 1` among `3f + 1`, and `2f + 2`
/// at any other size. With fewer, two recoveries could each miss the other: see `journal/bugs/Z3602-five-validators.md`.
pub fn reports_needed(network: &Network) -> usize {
    (network.size() + network.faults()) / 2 + 1
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// The latest whole report of each peer.
    reports: BTreeMap<ValidatorId, Reported>,
    round: Round,
    /// The peers that have known of no higher claim, since the start or the last break. Each has the life in which it said so,
    /// unless it may have forgotten one.
    denials: BTreeMap<ValidatorId, Option<Life>>,
    /// Whether there has been a break, and too few of those since.
    is_after_break: bool,
}

impl Admission {
    /// Its claim no longer stands, so nothing that was lodged or reported for that counts.
    pub fn forget_reports(&mut self) {
        self.reports.clear();
        self.round = Round {
            number: self.round.number,
            ..Round::default()
        };
    }

    /// The seats have other holders, so nothing that they have said counts.
    pub fn forget_peers(&mut self) {
        self.forget_reports();
        self.denials.clear();
    }
}

/// One try at counts b and c.
#[derive(Debug, Default)]
struct Round {
    number: u64,
    /// The peers that it may count, each with its claim unless it is in life 0.
    members: BTreeMap<ValidatorId, Option<Signed<Life>>>,
    /// Those that hold all those claims and ours, in the order that they said so.
    lodged: Vec<(ValidatorId, LifeStage)>,
}

impl Round {
    fn has_member(&self, peer: ValidatorId, life: Life) -> bool {
        life == life_of(self.members[&peer].as_ref())
    }
}

/// How far the lodging had got when a report was asked for: the round, and how many had lodged in it.
type Moment = (u64, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reported {
    life: Life,
    /// The worst that any of its pages gave.
    stage: LifeStage,
    turn: u64,
    asked: Moment,
}

/// What peers are asked to lodge.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lodging {
    round: u64,
    claims: Claims,
}

impl Lodging {
    /// The message that asks it. With no claims it only asks for a survey.
    pub fn request(&self) -> Request {
        Request::Lodge(self.claims.clone())
    }
}

/// What one peer is asked to report. Only adopting one page gives the question for the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportQuestion {
    peer: ValidatorId,
    /// The number of the committee that it is asked in.
    committee: u16,
    ours: Life,
    asked: Moment,
    /// The last slot of the page before, and what the pages so far have said of their sender.
    after: Option<(Slot, Reported)>,
}

impl ReportQuestion {
    /// The message that asks it.
    pub fn request(&self) -> Request {
        Request::LifeReport(self.ours, self.after.map(|(slot, _)| slot))
    }
}

/// Why a page of a report does not count. The report must be asked for from its start.
#[derive(Debug, PartialEq, Eq)]
pub enum NotAdopted {
    /// It held a lock that no honest validator can hold.
    ImpossibleLock,
    /// Its sender's chain of rosters is ahead of ours.
    RostersAhead,
    /// Our life, its sender's or the committee has changed.
    Stale,
}

fn life_of(claim: Option<&Signed<Life>>) -> Life {
    claim.map_or(Life::ZERO, |claim| claim.statement)
}

/// Lodging.
impl Safety {
    /// What to ask of each peer now.
    pub fn lodging(&self) -> Lodging {
        let round = &self.lives.admission.round;
        let only_surveys = self.awaits_denials() || self.life_stage() == LifeStage::Restarting;
        let Some(own) = self.claim().filter(|_| !only_surveys) else {
            return Lodging::default();
        };
        let mut claims = Vec::from_iter(round.members.values().flatten().chain([own]).cloned());
        claims.sort_by_key(|claim| claim.signer);
        Lodging {
            round: round.number,
            claims: Claims(claims),
        }
    }

    /// Whether peers in these `stages` could admit it by count b or c.
    pub fn could_count_doubters(&self, stages: impl IntoIterator<Item = LifeStage>) -> bool {
        let stages = Vec::from_iter(stages);
        self.has_everyone(&stages) || self.has_words(&stages)
    }

    /// Begins counts b and c afresh, among the `members` that have these verified claims.
    pub fn begin_round_among(
        &mut self,
        now: Instant,
        members: BTreeMap<ValidatorId, Option<Signed<Life>>>,
    ) {
        for (&peer, claim) in &members {
            assert!(peer != self.me && claim.iter().all(|claim| claim.signer == peer));
            claim.iter().for_each(|claim| self.raise_floor(now, claim));
        }
        let round = &mut self.lives.admission.round;
        *round = Round {
            number: round.number + 1,
            members,
            lodged: Vec::new(),
        };
    }

    /// Takes the answer of `peer` to a `lodging` that was sent after the last break. The caller sees to its `your_end`.
    /// `shown` names the highest claims that it has been shown.
    pub fn take_survey(
        &mut self,
        now: Instant,
        peer: ValidatorId,
        lodging: &Lodging,
        survey: &Survey,
        shown: &Lineup,
    ) {
        let was_admitted = self.is_admitted();
        if let Some(claim) = survey.your_claim.as_ref().filter(|it| it.signer == self.me) {
            self.raise_floor(now, claim);
        }
        let life = match survey.stage {
            LifeStage::Lost | LifeStage::Doubting => None,
            LifeStage::Vouched => Some(shown.life(peer)),
            LifeStage::Restarting | LifeStage::Voting => Some(life_of(survey.claim.as_ref())),
        };
        let denials = &mut self.lives.admission.denials;
        denials.insert(peer, life);
        for (&peer, life) in denials {
            life.take_if(|life| *life < shown.life(peer));
        }
        // What a voter held must not leave if this has ended its life. Any other process must go on, to outbid that claim.
        let is_cleared = self.has_denials() || self.have_all_but_the_dark_answered();
        if is_cleared && !(was_admitted && self.is_superseded()) {
            self.lives.admission.is_after_break = false;
            self.end_pause();
        }

        let is_current = survey.is_lodged && lodging.round > 0 && *lodging == self.lodging();
        let round = &mut self.lives.admission.round;
        let is_member = round.members.get(&peer) == Some(&survey.claim);
        if is_current && is_member && round.lodged.iter().all(|(other, _)| *other != peer) {
            round.lodged.push((peer, survey.stage));
        }
    }
}

/// A whole store.
impl Safety {
    /// Whether enough peers have answered since its start, or the last break. A higher claim would have ended its life.
    /// That is all, or else `n - f - 1`, of whom those that have neither forgotten nor been replaced share `f + 1` with any `r`.
    pub fn has_denials(&self) -> bool {
        let denials = &self.lives.admission.denials;
        let (network, sure) = (&self.network, denials.values().flatten().count());
        let meets_reporters = sure + reports_needed(network) >= network.size() + network.faults();
        (meets_reporters && self.has_quorum_answered()) || denials.len() + 1 == network.size()
    }

    /// Whether those that have answered since its start, or the last break, make a quorum with it.
    pub fn has_quorum_answered(&self) -> bool {
        self.lives.admission.denials.len() + 1 >= self.network.quorum()
    }

    pub(super) fn has_answered(&self, peer: ValidatorId) -> bool {
        self.lives.admission.denials.contains_key(&peer)
    }

    /// Its hold on the anchor has had a break, or it has none and was paused. No vote leaves until enough peers have answered again.
    pub fn await_denials(&mut self, now: Now) {
        let admission = &mut self.lives.admission;
        (admission.is_after_break, admission.denials) = (true, BTreeMap::new());
        if !self.wal.is_anchored() {
            self.begin_pause(now);
        }
    }

    /// Whether it has had a break, and too few peers have answered since.
    pub fn awaits_denials(&self) -> bool {
        self.lives.admission.is_after_break
    }

    /// Lets a whole store vote again, if it may. The caller has caught up. Returns whether it began to.
    pub fn try_restart(&mut self, now: Instant) -> bool {
        let may_vote = self.life_stage() == LifeStage::Restarting && self.has_denials();
        if may_vote {
            self.begin_voting(now);
        }
        may_vote
    }
}

/// Reports.
impl Safety {
    /// The first question for a `peer` that says that it is at this `stage`, if its report could be of use.
    pub fn report_question(&self, peer: ValidatorId, stage: LifeStage) -> Option<ReportQuestion> {
        assert!(peer != self.me, "a report comes from another seat");
        let round = &self.lives.admission.round;
        let asked = (round.number, round.lodged.len());
        let held = self.standing_report(peer);

        let is_new_voter = stage == LifeStage::Voting && held.is_none_or(|it| it.stage != stage);
        let is_due_in_round = round.lodged.iter().any(|(other, _)| *other == peer)
            && held.is_none_or(|it| it.asked != asked || !round.has_member(peer, it.life))
            && self.could_count_doubters(round.lodged.iter().map(|(_, stage)| *stage));
        let ours = self
            .claim()
            .filter(|_| is_new_voter || is_due_in_round)?
            .statement;
        let after = None;
        Some(ReportQuestion {
            peer,
            committee: self.committee().number(),
            ours,
            asked,
            after,
        })
    }

    /// Whether `question` is still worth an answer. A first page is better asked for anew, once more peers have lodged.
    pub fn is_question_current(&self, question: &ReportQuestion) -> bool {
        let round = &self.lives.admission.round;
        let is_latest = question.asked == (round.number, round.lodged.len());
        let is_ours = question.committee == self.committee().number();
        is_ours && self.life() == Some(question.ours) && (is_latest || question.after.is_some())
    }

    /// Whether it must hold the feed of the sender of `report`, up to its position, before it can adopt that.
    pub fn takes_locks_of(&self, report: &LifeReport) -> bool {
        !self.is_admitted() && report.stage != LifeStage::Lost
    }

    /// Takes on the page that answered `question`. We hold all of that peer's feed before `cursor`.
    pub fn adopt_life_report(
        &mut self,
        now: Instant,
        question: ReportQuestion,
        report: &LifeReport,
        cursor: Position,
    ) -> Result<Adopted<ReportQuestion>, NotAdopted> {
        // A floor of a later committee than ours is not taken on, but then the report's roster is ahead, and it does not count.
        for claim in &report.floors.0 {
            self.raise_floor(now, claim);
        }
        let earlier = question.after.map(|(_, reported)| reported);
        if self.life() != Some(question.ours) || earlier.is_some_and(|it| it.life != report.life) {
            return Err(NotAdopted::Stale);
        }
        if let Some(proved) = &report.roster {
            self.learn_roster(proved.clone());
            if self.rosters.rank() < proved.rank() {
                return Err(NotAdopted::RostersAhead);
            }
        }
        if question.committee != self.committee().number() {
            return Err(NotAdopted::Stale);
        }

        let reported = Reported {
            life: report.life,
            stage: earlier.map_or(report.stage, |it| it.stage.min(report.stage)),
            turn: report.turn,
            asked: question.asked,
        };
        let mut adopted = Adopted::default();
        if self.takes_locks_of(report) {
            let changed = self.adopt_page(&report.page, cursor);
            adopted.changed = changed.map_err(|ImpossibleLock| NotAdopted::ImpossibleLock)?;
            let last = report.page.held.last().filter(|_| report.page.more);
            let after = last.map(|last| (last.slot(), reported));
            adopted.next_page = after.map(|_| ReportQuestion { after, ..question });
        }
        if adopted.next_page.is_none() {
            self.lives.admission.reports.insert(question.peer, reported);
        }
        Ok(adopted)
    }

    /// A report stops counting once its life is below our floor.
    fn standing_report(&self, peer: ValidatorId) -> Option<&Reported> {
        (self.lives.admission.reports.get(&peer)).filter(|it| it.life >= self.floor(peer))
    }
}

/// Counting. Each count gives the last turn in which a former life can have signed a ballot that counts.
impl Safety {
    /// Admits its claim, if it has enough reports. Returns whether it began to vote.
    ///
    /// A report from a future turn holds up only ballots. So a voter may go on to count others, and then signs ballots sooner.
    pub fn try_admit(&mut self, now: Instant) -> bool {
        let turn = [self.count_voters(), self.count_doubters()]
            .into_iter()
            .flatten()
            .min();
        match turn {
            Some(turn) if !self.is_admitted() => {
                self.admit_life(now, turn);
                return true;
            }
            Some(turn) => self.reopen_turns_after(turn),
            None => {}
        }
        false
    }

    pub(crate) fn reopen_turns_after(&mut self, turn: u64) {
        if turn < self.closed_turn() {
            self.lives.own.state.closed_turn = turn;
            self.log_life();
        }
    }

    /// Count a.
    fn count_voters(&self) -> Option<u64> {
        let reports = self
            .network
            .validators()
            .filter_map(|peer| self.standing_report(peer));
        let voters = reports.filter(|it| it.stage == LifeStage::Voting);
        lowest_turn_of(reports_needed(&self.network), voters)
    }

    /// Counts b and c. Those that lodged first count together, if each was asked for its report after the last of them had lodged.
    fn count_doubters(&self) -> Option<u64> {
        let round = &self.lives.admission.round;
        let among_first = |count: usize| {
            let answer = |(peer, _): &(ValidatorId, _)| {
                let is_same_life = |it: &&Reported| round.has_member(*peer, it.life);
                let is_later = |it: &&Reported| it.asked >= (round.number, count);
                self.standing_report(*peer)
                    .filter(is_same_life)
                    .filter(is_later)
            };
            let reports = Vec::from_iter(round.lodged[..count].iter().filter_map(answer));
            let stages = Vec::from_iter(reports.iter().map(|it| it.stage));
            if self.has_everyone(&stages) {
                lowest_turn_of(reports.len(), reports.into_iter())
            } else if self.has_words(&stages) {
                let sure = reports
                    .into_iter()
                    .filter(|it| it.stage >= LifeStage::Vouched);
                lowest_turn_of(self.network.quorum() - 1, sure)
            } else {
                None
            }
        };
        // Those who told an earlier life of a turn may be missing, or have forgotten it.
        (self.network.quorum() - 1..=round.lodged.len())
            .filter_map(among_first)
            .min()
            .map(|turn| turn.max(self.closed_turn()))
    }

    /// Count b.
    fn has_everyone(&self, stages: &[LifeStage]) -> bool {
        let not_lost = stages.iter().filter(|&&stage| stage != LifeStage::Lost);
        self.is_doubting()
            && !self.lives.own.is_copy
            && stages.len() + 1 >= self.network.size()
            && not_lost.count() >= reports_needed(&self.network)
    }

    /// Count c.
    fn has_words(&self, stages: &[LifeStage]) -> bool {
        let sure = stages.iter().filter(|&&stage| stage >= LifeStage::Vouched);
        self.life_stage() == LifeStage::Vouched && sure.count() + 1 >= self.network.quorum()
    }
}

/// The lowest turn that so many `reports` are all at or below, if there are so many.
fn lowest_turn_of<'a>(needed: usize, reports: impl Iterator<Item = &'a Reported>) -> Option<u64> {
    let mut turns = Vec::from_iter(reports.map(|it| it.turn));
    turns.sort_unstable();
    turns.get(needed - 1).copied()
}
