//! Turns: who proposes a cut, and which cut a signer takes up.
//!
//! The best cut wins: a later turn's, and within a turn the proposer's before an understudy's. Whatever was
//! under way gives way to it. So nothing that liars did earlier, or do meanwhile, can make a signer miss an
//! honest proposer's cut. They can waste their own turns, and each validator has one turn in a round.
//!
//! A turn has three moments to propose, and a signer takes up at most one cut for each. That bounds its work.

use super::{Audience, Event, Room, Validator};
use lantern_protocol::{Cut, Millis, Signed, Slot, ValidatorId, wire::Request};
use std::cmp::Reverse;

/// The most entries, or parked accounts, that fit in a cut.
const MAX_LISTED: usize = 65_536;

/// A cut's turn, and the start of its moment within that. The greater is the better.
type Rank = (u64, Reverse<Millis>);

#[derive(Debug, Default)]
pub(super) struct Turns {
    /// The rank of the last cut that was taken up.
    rank: Rank,
    /// The first understudy's cut that came before its moment, by our clock.
    early: Option<Signed<Cut>>,
    /// The cut that we are following its proposer to, and when it arrived.
    pub settling: Option<(Signed<Cut>, Millis)>,
}

impl Turns {
    /// Whether a fence at `time` would forbid the cut that is being settled. Such a fence must wait, or any Byzantine
    /// validator could end every cut that takes us longer than a batch may. A cut is given up after `cut_lag`, and none
    /// is taken up long after its time, so a peer that is really recovering waits only seconds.
    pub fn is_settling_by(&self, time: Millis) -> bool {
        self.settling
            .as_ref()
            .is_some_and(|(cut, _)| cut.statement.time <= time)
    }
}

impl Validator {
    pub(super) fn take_turn(&mut self) {
        if let Some(cut) = self.turns.early.take() {
            self.on_cut(cut);
        }
        if self.is_checkpoint_due()
            && let Some((proposer, rank)) = self.rank(self.now.wall)
            && proposer == self.me
            && self.can_take_cut(rank)
            && self.is_fit_to_propose()
        {
            self.propose(rank);
        }
    }

    /// Who may propose at `time`, and how that cut would rank.
    fn rank(&self, time: Millis) -> Option<(ValidatorId, Rank)> {
        let ((proposer, from), length) = (self.network.proposer(time)?, self.turn_length());
        Some((proposer, (time / length, Reverse(from % length))))
    }

    /// Without room we do not vote, so the log might never grow to the usual size.
    fn is_checkpoint_due(&self) -> bool {
        self.growth() >= self.network.parameters().checkpoint_bytes || self.room >= Room::Cramped
    }

    fn can_take_cut(&self, rank: Rank) -> bool {
        rank > self.turns.rank && !self.is_build_overrunning() && !self.is_bound_to_install()
    }

    /// Whether the others could agree on a cut of ours. Liars can seem to be ahead, and so can a few honest
    /// peers that they have told a secret. A validator that really lags finds every honest peer ahead.
    fn is_fit_to_propose(&self) -> bool {
        let since = self.now.steady.saturating_sub(self.cut_margin() / 3);
        let ahead = self
            .follower
            .peers
            .iter()
            .filter(|peer| peer.is_ahead_since(since));
        self.now.steady >= self.checkpointer.floor + 2 * self.cut_margin()
            && ahead.count() + 1 < self.network.quorum()
    }

    /// The peers whose entries a cut depends on just now, so that no liar's claim may hold them up. A signer
    /// needs its proposer's. A proposer needs all that any signer will have held for too long to undo. It asks even
    /// while it is unfit to propose, since stalling its fetches is how liars would keep it so.
    pub(super) fn awaited_for_a_cut(&self) -> Vec<ValidatorId> {
        let (wall, length) = (self.now.wall, self.turn_length());
        let is_ours = |(proposer, _)| proposer == self.me;
        if length - wall % length <= 2 * self.cut_margin()
            && self.is_checkpoint_due()
            && self
                .rank(wall.next_multiple_of(length))
                .is_some_and(is_ours)
        {
            return self.others().collect();
        }
        self.turns
            .settling
            .iter()
            .map(|(cut, _)| cut.signer)
            .collect()
    }

    /// Whether a cut by `peer` may name an entry that we pass over now, for a transfer that we would otherwise undo.
    ///
    /// We undo only what settled within a margin before the cut came, and a turn's cuts come within a margin of its
    /// start, give or take the clocks' skew. Understudies are left out until their cut is taken up, or a Byzantine one
    /// could crowd out an honest proposer's entries.
    pub(super) fn may_name_entries(&self, peer: ValidatorId) -> bool {
        let reach = self.cut_margin() + self.network.parameters().skew_ms;
        let start = (self.now.wall + reach) / self.turn_length() * self.turn_length();
        let is_proposer = || {
            self.network
                .proposer(start)
                .is_some_and(|(proposer, _)| proposer == peer)
        };
        self.turns
            .settling
            .as_ref()
            .is_some_and(|(cut, _)| cut.signer == peer)
            || (self.now.wall < start + reach && is_proposer())
    }

    fn propose(&mut self, rank: Rank) {
        // A signer undoes what it settled in the last margin, unless that is listed. If it lags, that is older here.
        let ago = |span| self.now.steady.saturating_sub(span);
        let (entries, left_out) = self
            .recent
            .latest(ago(self.cut_margin() + self.cut_lag()), MAX_LISTED);
        let next = |&sender| Slot {
            sender,
            sequence: self.ledger.next(&sender),
        };
        let parked: Vec<_> = self
            .parked
            .senders()
            .take(MAX_LISTED + 1)
            .map(next)
            .collect();
        if left_out >= Some(ago(2 * self.cut_margin())) || parked.len() > MAX_LISTED {
            // It is far behind, and the others could not undo that much.
            self.turns.rank = rank;
            return;
        }
        let entries = entries.into_iter().collect();
        let cut = self.sign(Cut {
            time: self.now.wall,
            position: self.position(),
            entries,
            parked,
        });
        self.outbox.count(Event::Proposed);
        self.tell(Audience::All, Request::Propose(cut.clone()));
        self.on_cut(cut);
    }

    pub(super) fn on_cut(&mut self, cut: Signed<Cut>) {
        let (parameters, time) = (self.network.parameters(), cut.statement.time);
        let is_timely = self.check_time(time).is_ok()
            && self.now.wall < time + self.cut_margin() + parameters.skew_ms;
        let is_worth_the_work =
            self.growth() >= parameters.checkpoint_bytes / 4 || self.is_checkpoint_due();
        if !is_timely || !is_worth_the_work {
            return;
        }
        let is_wanted = |&(proposer, rank): &_| proposer == cut.signer && self.can_take_cut(rank);
        let Some((_, rank @ (turn, Reverse(moment)))) = self.rank(time).filter(is_wanted) else {
            return;
        };
        let is_understudy = moment > 0;
        if is_understudy && !self.is_checkpoint_due() {
            // The proposer had no reason to speak. Were that an opening, liars would make most checkpoints.
        } else if !is_understudy || self.now.wall >= turn * self.turn_length() + moment {
            (self.turns.rank, self.turns.settling) = (rank, Some((cut, self.now.steady)));
        } else if self
            .turns
            .early
            .as_ref()
            .is_none_or(|kept| time < kept.statement.time)
        {
            // An understudy waits by our own clock, or it could speak first. But its clock may just be ahead.
            self.turns.early = Some(cut);
        }
    }
}
