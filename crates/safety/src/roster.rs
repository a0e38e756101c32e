//! Choosing rosters, so that they never fork (invariant 11).
//!
//! Operators choose each roster, by approving a draft. There is no proposer, and no payment waits for any of this. A validator
//! signs three kinds of *ballot*, and each is dated at the start of a checkpoint turn:
//!
//! 1. It *backs* the draft that its operator approves, unless it holds a bond for another. A *bond* is a quorum's backings
//!    of one draft in one turn. It logs the latest bond that it is given.
//! 2. It *commits* to the draft of its bond, in that bond's turn, if its operator still approves that. A quorum of those makes the roster *final*.
//! 3. Once it has logged that, it votes to *open* the roster. A quorum of those opens it, and its version then applies.
//!
//! Each ballot is above all that it has signed for rival drafts, by turn and then by step (`roster/signed.rs`). So it backs one
//! draft in a turn, and commits in no turn that it has left for a rival.
//!
//! # Why two drafts cannot both be final
//!
//! Two quorums share an honest validator, so all bonds of one turn are for one draft. Let a quorum commit to draft A in turn `t`,
//! and take the first bond that is ever made for a rival in a later turn. An honest validator signed both. It committed first,
//! since its ballots rise. So when it backed the rival, it held a bond from `t` or later, and that was for the rival. But then
//! ours was not the first. So no rival has a bond from `t` on, and without one it gets no honest commitment.
//!
//! # Across a lost disk
//!
//! A ballot names a lineup, as a vote does. A new life signs in no turn that reports show to be [closed](Safety::closed_turn), so its
//! ballots still rise. If a forgotten commitment ever counts, then by the count in `lives.rs` another honest validator committed in that
//! turn, and reported. It committed before its floor rose, so its report carried that bond or a later proof. The report counts
//! only once we hold as much.
//!
//! A liar can report any turn, and no count can tell it from the one honest witness of that turn. So a turn is closed only
//! [as far as clocks have got](Safety::limit_closed_turn). That is the one place where this rests on them: a forgotten ballot could count in a
//! later turn only if the clocks of `f + 1` honest validators had reached it, and a quorum's, liars included, were now behind it (Z7561).
//!
//! # Why it cannot get stuck
//!
//! Everyone can back the draft of the latest bond. So once the operators of a quorum approve that, it is final within a turn.
//! Liars may have put a later one by. So the caller passes over a past turn's bond that would only bind, unless a report has it.

mod signed;

use crate::{Pending, Record, Safety, WallTime};
use lantern_protocol::{
    Ballot, BallotSignature, Lineup, LineupId, Protocol, ProvedRoster, Rank, Roster, Rosters,
    Signed, Step, ValidatorId, wire::RequestError,
};
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
pub(crate) struct Ballots {
    signed: signed::SignedBallots,
    /// Its own, which count for nothing until they could have left. So no proof holds a signature that a crash could disown.
    unsynced: VecDeque<Pending<Signed<Ballot>>>,
    /// See [`Safety::cast_ballots`].
    cast: BTreeMap<Step, Ballot>,
    /// The latest of each validator, for each step.
    heard: BTreeMap<(ValidatorId, Step), Signed<Ballot>>,
}

impl Safety {
    /// The chain of rosters, as far as it knows it.
    pub fn rosters(&self) -> &Rosters {
        &self.rosters
    }

    /// The version of the rules that is open here. It may rise between any two inputs, and peers may be on either side of that.
    pub fn protocol(&self) -> Protocol {
        self.rosters.protocol()
    }

    /// Takes in a verified proof, and logs it if it moves the chain on. Returns whether it did.
    pub fn learn_roster(&mut self, proved: ProvedRoster) -> bool {
        let committee = self.committee().number();
        let is_news = self.rosters.learn(proved.clone());
        if is_news {
            self.wal.append(Record::Roster(Box::new(proved)));
            self.network.follow(&self.rosters);
        }
        if self.committee().number() != committee {
            self.on_committee_formed();
        }
        is_news
    }

    /// Signs the next ballot that is due, if any. `approved` is the verified draft that its operator approves.
    /// Only a vote to open is signed here, and any other is [cast](Self::cast_ballots).
    pub fn sign_ballot(
        &mut self,
        now: WallTime,
        approved: Option<&Roster>,
    ) -> Option<Pending<Signed<Ballot>>> {
        let turn = self.turn_at(now);
        let is_open = |id| self.rosters.open().iter().any(|it| it.roster.id() == id);
        self.ballots.signed.forget_if(turn, is_open);
        let next = self.rosters.next();
        let can_run = |roster: &Roster| roster.protocol <= Protocol::NEWEST;

        let bond = next.filter(|next| next.step == Step::Back);
        let commit = bond.filter(|bond| approved == Some(&bond.roster));
        let commit = commit.map(|bond| (&bond.roster, bond.turn, Step::Commit));

        let decided = next.filter(|next| next.step == Step::Commit);
        let open = decided.filter(|decided| can_run(&decided.roster));
        let open = open.map(|decided| (&decided.roster, turn, Step::Open));

        let is_free = |draft: &&Roster| bond.is_none_or(|bond| bond.roster == **draft);
        let is_fit = |draft: &&Roster| self.rosters.admits(draft) && can_run(draft);
        let back = approved.filter(|_| decided.is_none());
        let back = back.filter(is_free).filter(is_fit);
        let back = back.map(|draft| (draft, turn, Step::Back));

        let due = [commit, open, back].into_iter().flatten();
        let ballot = due
            .map(|(roster, turn, step)| roster.ballot(turn, step))
            .find(|&ballot| self.may_sign(now, ballot))?;

        // The record names the draft. So copies of this process that back rivals have different logs, and the anchor stops one.
        self.log_ballot(ballot);
        if ballot.step != Step::Open {
            self.ballots.cast.insert(ballot.step, ballot);
            return None;
        }
        let lineup = LineupId::of_committee(self.committee().number());
        let signed = self.sign(Ballot { lineup, ..ballot });
        let own = self.wal.hold(signed.clone());
        self.ballots.unsynced.push_back(own);
        Some(self.wal.hold(signed))
    }

    fn may_sign(&self, now: WallTime, ballot: Ballot) -> bool {
        let turn = ballot.turn;
        let rises = self.ballots.signed.allow(ballot, self.turn_at(now));
        let is_open = ballot.step == Step::Open || turn > self.closed_turn();
        // A bond shows that a quorum's clocks have reached its turn. If they were fast, no later bond can come to replace it.
        let (is_due, time) = match ballot.step {
            Step::Commit => (
                self.ballots.cast.get(&Step::Commit) != Some(&ballot),
                self.start_of(turn).min(now),
            ),
            _ => (true, self.start_of(turn)),
        };
        rises && is_open && is_due && self.check_time(now, time).is_ok()
    }

    /// Reopens the turns in which no draft can have a bond, since no `f + 1` clocks have yet passed `latest`.
    pub fn limit_closed_turn(&mut self, latest: WallTime) {
        // Δ for how far clocks may differ, and as much again in hand.
        let ahead = 2 * self.network.parameters().skew_ms;
        self.reopen_turns_after(self.turn_at(WallTime(latest.0.saturating_add(ahead))));
    }

    /// The turn of the highest ballot that it has logged.
    pub(crate) fn last_ballot_turn(&self) -> u64 {
        (self.ballots.signed.records().last()).map_or(0, |ballot| ballot.turn)
    }

    /// The backing and the commitment that it has logged last, since it began to vote. Each validator makes its
    /// own tally of those, since liars could see to it that no two name the same lineup.
    pub fn cast_ballots(&self) -> impl Iterator<Item = Ballot> {
        self.ballots.cast.values().copied()
    }

    /// Signs one of [those](Self::cast_ballots) under `lineup`.
    ///
    /// Floors only rise. So that gives no more than if it had signed under every lineup that it could, when it logged the ballot.
    pub fn sign_ballot_under(
        &self,
        ballot: Ballot,
        lineup: &Lineup,
    ) -> Result<Pending<Signed<Ballot>>, RequestError> {
        if self.ballots.cast.get(&ballot.step) != Some(&ballot) {
            return Err(RequestError::NotKept);
        }
        self.check_lineup(lineup)?;
        let lineup = lineup.id();
        Ok(self.wal.hold(self.sign(Ballot { lineup, ..ballot })))
    }

    /// Begins its own tally of `ballot` under `lineup`, with its own signature.
    pub fn begin_tally(&mut self, ballot: Ballot, lineup: &Lineup) {
        let own = self.sign_ballot_under(ballot, lineup);
        self.ballots.unsynced.extend(own);
    }

    /// Its life has ended, and what it cast is not the next life's to sign.
    pub(crate) fn forget_cast_ballots(&mut self) {
        self.ballots.cast.clear();
    }

    /// Whether a ballot from a fast clock keeps it from backing `draft` in the next turn.
    pub fn awaits_its_ballot(&self, now: WallTime, draft: &Roster) -> bool {
        let next = self.turn_at(now) + 1;
        !(self.ballots.signed).allow(draft.ballot(next, Step::Back), next)
    }

    /// A replay cannot tell whether rival ballots were pruned. So the first for a roster follows one of turn zero, which is never signed.
    fn log_ballot(&mut self, ballot: Ballot) {
        let signed = &mut self.ballots.signed;
        let is_first = signed.records().all(|it| it.turn == 0);
        let start = is_first.then_some(Ballot { turn: 0, ..ballot });
        // An older build takes the last that is logged for the highest.
        let higher = signed.records().last().filter(|it| it.turn > ballot.turn);
        for ballot in start.into_iter().chain([ballot]).chain(higher) {
            signed.note(ballot);
            self.wal.append(Record::Ballot(ballot));
        }
        signed.latest = Some(ballot);
    }

    pub(crate) fn replay_ballot(&mut self, ballot: Ballot) {
        self.ballots.signed.note(ballot);
    }

    fn turn_at(&self, time: WallTime) -> u64 {
        time.0 / self.network.parameters().checkpoint_turn_ms
    }

    fn start_of(&self, turn: u64) -> WallTime {
        WallTime(turn.saturating_mul(self.network.parameters().checkpoint_turn_ms))
    }

    /// One of its own ballots that has become durable, for [`Self::count_ballot`].
    pub fn take_own_ballot(&mut self) -> Option<Signed<Ballot>> {
        let own = (self.ballots.unsynced).pop_front_if(|own| self.wal.is_durable(own))?;
        self.wal.release(own).ok()
    }

    /// Counts a verified ballot. If that makes a quorum, for its bond's draft or the `approved` one, it learns of that step.
    pub fn count_ballot(
        &mut self,
        now: WallTime,
        signed: Signed<Ballot>,
        approved: Option<&Roster>,
    ) {
        let ballot = signed.statement;
        let place = (signed.signer, ballot.step);
        // One from a fast clock would shut out all that its signer signs once the clock has been set.
        let latest = now.0.saturating_add(self.network.parameters().skew_ms);
        let is_newer = |kept: &Signed<Ballot>| {
            kept.statement.turn > ballot.turn && self.start_of(kept.statement.turn).0 <= latest
        };
        let is_of_bond =
            |bond: &ProvedRoster| ballot.step == Step::Commit && bond.turn == ballot.turn;
        if (self.start_of(ballot.turn).0 > latest && !self.rosters.next().is_some_and(is_of_bond))
            || self.ballots.heard.get(&place).is_some_and(is_newer)
        {
            return;
        }
        self.ballots.heard.insert(place, signed);

        let alike = (self.ballots.heard.values()).filter(|heard| heard.statement == ballot);
        let signatures = Vec::from_iter(alike.map(|heard| BallotSignature {
            signer: heard.signer,
            signature: heard.signature,
        }));
        if signatures.len() < self.network.quorum() {
            return;
        }

        let Ballot { turn, step, .. } = ballot;
        let bound = self.rosters.next().map(|next| &next.roster);
        let is_named = |draft: &&Roster| {
            Rank::new(draft.number, step, turn) > self.rosters.rank() && draft.id() == ballot.roster
        };
        if let Some(roster) = bound.into_iter().chain(approved).find(is_named).cloned() {
            self.learn_roster(ProvedRoster {
                roster,
                turn,
                step,
                signatures,
                lineup: ballot.lineup,
            });
        }
    }

    /// Logs the chain and the ballots that bind it again, before their records are pruned.
    pub(crate) fn relog_rosters(&mut self) {
        for proved in self.rosters.open().iter().chain(self.rosters.next()) {
            self.wal.append(Record::Roster(Box::new(proved.clone())));
        }
        for last in self.ballots.signed.records() {
            self.wal.append(Record::Ballot(last));
        }
    }
}

#[cfg(test)]
mod tests;
