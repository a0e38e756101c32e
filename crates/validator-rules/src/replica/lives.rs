//! The replica's part in lives and lineups. Most of these call the method of `Safety` that has the same name.

use super::Replica;
use crate::event::Event;
use lantern_protocol::{
    Ballot, Life, Lineup, Position, Signed, Slot, ValidatorId,
    wire::{Claims, LifeReport, LifeStage, RequestError, Survey},
};
use lantern_safety::{KeptLife, Lodging, NotAdopted, Now, Pending, ReportQuestion, Sign};
use std::collections::BTreeMap;

impl Replica {
    /// The lineup for a batch, a cut or a tally that we make now.
    pub fn lineup(&self) -> &Lineup {
        self.maker.lineup()
    }

    /// The claim to the life that it names for `seat`.
    pub fn named_claim(&self, seat: ValidatorId) -> Option<&Signed<Life>> {
        self.maker.claim(seat)
    }

    /// Names these `claims` from now on. A voter raises its floors to them a grace later, and one for our own seat may end our life.
    pub fn learn_claims(&mut self, claims: &Claims) {
        self.maker.learn(claims);
        if let Some(ours) = claims.0.iter().find(|claim| claim.signer == self.me) {
            self.raise_floor(ours);
        }
    }

    /// Our own lineups must be of our committee, pass our own floors, and name our own life.
    pub fn name_own_claims(&mut self) {
        self.maker.follow(self.safety.committee());
        self.maker.learn(&self.safety.floors());
        self.maker
            .learn(&Claims(Vec::from_iter(self.safety.claim().cloned())));
    }

    pub fn raise_floor(&mut self, claim: &Signed<Life>) {
        self.safety.raise_floor(self.now.steady, claim);
        self.maker.learn(&Claims(vec![claim.clone()]));
    }

    pub fn claim_life(&mut self) {
        self.safety.claim_life();
    }

    pub fn resume_life(&mut self, kept: KeptLife) {
        self.safety.resume_life(kept);
    }

    pub fn await_denials(&mut self) {
        let wall = self.own_clock();
        self.safety.await_denials(Now { wall, ..self.now });
    }

    pub fn note_dark(&mut self, peer: ValidatorId) {
        self.safety.note_dark(peer);
    }

    pub fn note_heard(&mut self, peer: ValidatorId) {
        self.safety.note_heard(peer);
    }

    pub fn begin_round_among(&mut self, members: BTreeMap<ValidatorId, Option<Signed<Life>>>) {
        self.safety.begin_round_among(self.now.steady, members);
    }

    pub fn take_survey(
        &mut self,
        peer: ValidatorId,
        lodging: &Lodging,
        survey: &Survey,
        is_starting: bool,
    ) -> Sign {
        let was_lost = self.safety.life_stage() == LifeStage::Lost;
        let meet = |shown| self.safety.meet_position(shown, is_starting);
        let sign = survey.your_end.as_ref().map_or(Sign::None, meet);
        if sign == Sign::OldDisk && !was_lost {
            self.count(Event::OldDisk);
            self.count(Event::Recovering);
        }
        (self.safety).take_survey(self.now.steady, peer, lodging, survey, self.maker.lineup());
        sign
    }

    pub fn has_locks_to_report(&mut self, asker: ValidatorId) -> bool {
        self.safety.has_locks_to_report(asker)
    }

    pub fn report_to_life(
        &mut self,
        asker: ValidatorId,
        life: Life,
        after: Option<Slot>,
    ) -> Result<Pending<LifeReport>, RequestError> {
        self.safety.report_to_life(asker, life, after)
    }

    /// Returns what to ask next, unless this was the last page.
    pub fn adopt_life_report(
        &mut self,
        question: ReportQuestion,
        report: &LifeReport,
        cursor: Position,
    ) -> Result<Option<ReportQuestion>, NotAdopted> {
        let adopted = (self.safety).adopt_life_report(self.now.steady, question, report, cursor);
        self.maker.learn(&report.floors);
        if adopted == Err(NotAdopted::ImpossibleLock) {
            self.count(Event::ReportRefused);
        }
        let adopted = adopted?;
        if self.safety.takes_locks_of(report) {
            self.index_adopted(&adopted.changed, &report.page.held);
        }
        Ok(adopted.next_page)
    }

    /// Begins to vote if it may. A whole store may only once it `has_caught_up`.
    pub fn try_admit(&mut self, has_caught_up: bool) {
        let now = self.now.steady;
        if self.safety.try_admit(now) || (has_caught_up && self.safety.try_restart(now)) {
            self.name_own_claims();
            self.count(Event::Joined);
            self.joined_at = now;
        }
        self.limit_closed_turn();
    }

    pub fn begin_tally(&mut self, ballot: Ballot, lineup: &Lineup) {
        self.safety.begin_tally(ballot, lineup);
    }
}
