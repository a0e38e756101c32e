//! How far we have got with one peer: its survey, its feed and its report. Each answer counts only for the question that it answers.

use crate::{
    follow::Follower,
    interface::Audience,
    lives::Waits,
    net::Net,
    replica::Replica,
    tuning::{ANSWER_TIMEOUT, rejoin::REPORT_INTERVAL},
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Life, Position, Signed, ValidatorId,
    wire::{LifeReport, LifeStage, Request, Survey},
};
use lantern_safety::{Instant, Lodging, NotAdopted, ReportQuestion};

#[derive(Debug, Default)]
pub(super) struct Peer {
    /// What it was last asked to lodge.
    lodging: Lodging,
    /// The id under which that awaits an answer, and since when. One that is sent again keeps those, so a slow answer still counts.
    awaited: Option<(u64, Instant)>,
    survey_at: Instant,
    /// When that lodging was first sent.
    lodged_at: Instant,
    /// When the last break was. Peers hang up on a process that is paused, so its first questions are lost with those links.
    break_at: Option<Instant>,
    /// Its stage and its claim, by its latest survey.
    seen: Option<(LifeStage, Option<Signed<Life>>)>,
    /// Whether we should survey it even if we vote.
    pub is_suspicious: bool,

    /// The end of its feed at a survey, and when that came. We stay with one, since we might never reach the latest.
    target: Option<(Position, Instant)>,
    /// Whether we have reached one.
    pub is_followed: bool,

    report: Gathering,
    /// When its report may next be asked for.
    report_at: Instant,
}

#[derive(Debug, Default)]
enum Gathering {
    #[default]
    Idle,
    Asking(ReportQuestion, u64),
    /// We follow its feed to the page's position, and have since that time.
    Following(ReportQuestion, Box<LifeReport>, Instant),
}

impl Peer {
    pub fn stage(&self) -> Option<LifeStage> {
        self.seen.as_ref().map(|(stage, _)| *stage)
    }

    /// The claim to its life, if it has a life in which it reports. Life 0 has no claim.
    ///
    /// One that was paused in life 0 answers like a doubter that has yet to claim. Once such claims `are_due`, it is taken for the first.
    pub fn claim(&self, are_due: bool) -> Option<Option<Signed<Life>>> {
        match self.seen.as_ref()? {
            (LifeStage::Restarting, _) => None,
            (LifeStage::Voting, claim) => Some(claim.clone()),
            (LifeStage::Doubting, None) if are_due => Some(None),
            (_, claim) => claim.clone().map(Some),
        }
    }

    pub fn survey_afresh(&mut self, now: Instant) {
        (self.awaited, self.survey_at, self.break_at) = (None, Instant::ZERO, Some(now));
    }

    pub fn survey(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        peer: ValidatorId,
        lodging: &Lodging,
    ) {
        let now = replica.now().steady;
        if self.lodging != *lodging {
            // A claim's grace begins only when it arrives.
            (self.lodging, self.awaited, self.survey_at) = (lodging.clone(), None, now);
            self.lodged_at = now;
        }
        if now >= self.survey_at {
            let since_break = self.break_at.map_or(FIRST_RETRY, |at| now - at);
            self.survey_at = now + since_break.clamp(REPORT_INTERVAL / 10, FIRST_RETRY);
            let (id, _) = self.awaited.get_or_insert_with(|| (net.new_id(), now));
            // A lodging holds our claim only once that is durable.
            net.ask_at_once(replica, peer, *id, lodging.request());
        }
    }

    /// Returns the lodging that `survey` answers, if it is awaited, and when that was first sent.
    pub fn on_survey(
        &mut self,
        peer: ValidatorId,
        id: u64,
        survey: &Survey,
    ) -> Option<(Lodging, Instant)> {
        let is_own = survey.claim.iter().all(|claim| claim.signer == peer);
        let (_, asked_at) = self.awaited.take_if(|(asked, _)| *asked == id && is_own)?;
        self.seen = Some((survey.stage, survey.claim.clone()));
        self.is_suspicious = false;
        if survey.stage != LifeStage::Lost {
            self.target.get_or_insert((survey.position, self.survey_at));
        }
        Some((self.lodging.clone(), asked_at))
    }

    /// Catches up with its feed. Nothing but speed, and the promise to catch up before voting, rests on that.
    pub fn follow(&mut self, replica: &Replica, follower: &mut Follower, peer: ValidatorId) {
        if let Some((position, since)) = self.target.filter(|_| !self.is_followed) {
            self.is_followed = follower.follow_loosely_to(replica, peer, position);
            self.target
                .take_if(|_| is_beyond_reach(follower, peer, position, since));
        }
    }

    /// Whether its report has come, and counts once we hold its feed.
    pub fn has_reported(&self) -> bool {
        matches!(self.report, Gathering::Following(..))
    }

    pub fn on_report(&mut self, replica: &Replica, id: u64, report: Box<LifeReport>) {
        if let Gathering::Asking(question, asked) = self.report
            && asked == id
        {
            self.report = Gathering::Following(question, report, replica.now().steady);
        }
    }

    pub fn gather(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &mut Follower,
        peer: ValidatorId,
    ) {
        let now = replica.now().steady;
        if let Gathering::Following(question, report, since) = &self.report {
            let (question, position) = (*question, report.page.position);
            // A voter's report counts only with the pages that it signed. A doubter's feed has the name of its life, which no
            // other store shares.
            let has_followed = match report.stage {
                _ if !replica.safety().takes_locks_of(report) => true,
                LifeStage::Voting => follower.follow_to(replica, peer, position),
                _ => follower.follow_loosely_to(replica, peer, position),
            };
            if has_followed {
                let adopted = replica.adopt_life_report(question, report, follower.cursor(peer));
                self.on_adopted(replica, net, peer, adopted);
            } else if is_beyond_reach(follower, peer, position, *since) {
                self.report = Gathering::Idle;
            }
        }

        let first = self
            .stage()
            .and_then(|stage| replica.safety().report_question(peer, stage));
        match (&self.report, first) {
            (Gathering::Idle, Some(first)) => self.report = Gathering::Asking(first, net.new_id()),
            (Gathering::Asking(asked, _), _) if !replica.safety().is_question_current(asked) => {
                self.report = Gathering::Idle;
            }
            (Gathering::Asking(question, id), _)
                if now >= self.report_at && !net.is_unread(peer, *id) =>
            {
                // It is asked more often just as its grace ends.
                let waits = Waits::of(replica);
                let due_at = self.lodged_at + waits.grace + REPORT_INTERVAL / 2;
                self.report_at = match now < due_at + waits.beat {
                    true => due_at.clamp(now + REPORT_INTERVAL * 2, now + FIRST_RETRY),
                    false => now + FIRST_RETRY,
                };
                net.ask(replica, Audience::One(peer), *id, question.request());
            }
            _ => {}
        }
    }

    fn on_adopted(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        peer: ValidatorId,
        adopted: Result<Option<ReportQuestion>, NotAdopted>,
    ) {
        self.report = Gathering::Idle;
        match adopted {
            Ok(Some(next)) => {
                self.report = Gathering::Asking(next, net.new_id());
                self.report_at = replica.now().steady + REPORT_INTERVAL;
            }
            Err(NotAdopted::RostersAhead) => {
                let ours = replica.safety().rosters().rank();
                net.ask_at_once(replica, peer, 0, Request::Rosters(ours));
            }
            Ok(None) | Err(NotAdopted::ImpossibleLock | NotAdopted::Stale) => {}
        }
    }
}

/// Whether the feed of `peer` ends short of a `position` that it named at that time. It lied, or has taken a new life since.
fn is_beyond_reach(
    follower: &Follower,
    peer: ValidatorId,
    position: Position,
    since: Instant,
) -> bool {
    follower.is_exhausted_since(peer, since + ANSWER_TIMEOUT)
        || follower.cursor(peer).incarnation > position.incarnation
}
