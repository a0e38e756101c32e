//! Carrying rosters between validators. The rules, and why they are safe, are in `roster.rs` of `lantern-safety`.
//!
//! Ballots go to every peer. Proofs are pulled: a validator tells its peers its rank when that rises, and once in each turn,
//! and whichever of two is behind gets what it lacks. A network that has never had a draft sends nothing.

mod tallies;

use crate::{
    caller::{Return, Source},
    interface::Audience,
    net::Net,
    replica::Replica,
};
use lantern_protocol::{
    Ballot, Lineup, Protocol, ProvedRoster, Rank, Roster, Signed, SignedTransfer, Step,
    ValidatorId,
    wire::{Reply, Request, RequestError, RosterPage},
};

#[derive(Debug, Default)]
pub(super) struct Rostering {
    /// The draft that the operator approves.
    approved: Option<Roster>,
    /// The rank that our peers were last told, and in which turn.
    told: Option<(Rank, u64)>,
    tallies: tallies::Tallies,
}

impl Rostering {
    pub fn approve(&mut self, draft: Option<Roster>) {
        self.approved = draft;
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net) {
        let approved = self.approved.as_ref();
        if approved.is_none() && replica.safety().rosters().latest().is_none() {
            return;
        }

        if let Some(ballot) = replica.sign_ballot(approved) {
            net.broadcast_pending(replica, ballot.map(Request::Ballot));
        }
        self.tallies.tick(replica, net);

        let rank = replica.safety().rosters().rank();
        let turn = turn(replica);
        if self.told.replace((rank, turn)) != Some((rank, turn)) {
            net.tell(replica, Audience::All, Request::Rosters(rank));
        }
    }

    /// `peer` makes its own tally, under `lineup`.
    pub fn on_wanted(
        &self,
        replica: &Replica,
        net: &mut Net,
        peer: ValidatorId,
        ballot: Ballot,
        lineup: &Lineup,
    ) -> Result<(), RequestError> {
        let signed = replica.safety().sign_ballot_under(ballot, lineup)?;
        net.tell_pending(replica, Audience::One(peer), signed.map(Request::Ballot));
        Ok(())
    }

    pub fn on_ballot(&mut self, replica: &mut Replica, ballot: Signed<Ballot>) {
        self.tallies.on_ballot(ballot.signer, ballot.statement);
        replica.count_ballot(ballot, self.approved.as_ref());
    }

    /// Answers someone whose chain has the rank `theirs`.
    pub fn on_request(
        &self,
        replica: &Replica,
        net: &mut Net,
        to: Return,
        peer: Option<ValidatorId>,
        theirs: Rank,
    ) -> Result<(), RequestError> {
        if let Some(peer) = peer {
            catch_up(replica, net, peer, theirs);
        }

        let rosters = replica.safety().rosters();
        let is_to_come = |draft: &&Roster| draft.number > rosters.number();
        let is_held_up = |draft| {
            replica
                .safety()
                .awaits_its_ballot(replica.now().wall, draft)
        };
        let page = RosterPage {
            rosters: rosters.verifiable_after(theirs),
            rank: rosters.rank(),
            approved: self.approved.as_ref().filter(is_to_come).map(Roster::id),
            newest: Protocol::NEWEST,
            is_voting: replica.is_voting() && !self.approved.as_ref().is_some_and(is_held_up),
        };
        if let Source::Stranger(_) = to.source {
            let bytes = borsh::object_length(&page).expect("counting cannot fail");
            net.charge_for_answer(replica, to.source, bytes / size_of::<SignedTransfer>())?;
        }
        net.reply_at_once(replica, to, Reply::Rosters(Box::new(page)));
        Ok(())
    }

    pub fn on_page(
        &self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        page: RosterPage,
    ) {
        let mut is_news = false;
        for proved in page.rosters {
            is_news |= self.wants(replica, &proved) && replica.learn_roster(proved);
        }
        // A liar can claim any rank, so it is asked again only while it delivers.
        if is_news {
            catch_up(replica, net, peer, page.rank);
        }
    }

    /// A bond from a past turn is taken only if it frees us to back the approved draft. Liars can put bonds by, and would
    /// otherwise always have one with which to bind us to the draft that operators have just left.
    fn wants(&self, replica: &Replica, proved: &ProvedRoster) -> bool {
        let is_stale = proved.step == Step::Back && proved.turn < turn(replica);
        let held = replica.safety().rosters().next();
        let frees = self.approved.as_ref() == Some(&proved.roster)
            && held.is_some_and(|held| held.roster != proved.roster);
        !is_stale || frees
    }
}

fn turn(replica: &Replica) -> u64 {
    replica.now().wall.0 / replica.network().parameters().checkpoint_turn_ms
}

/// Asks `peer` for what we lack, if its rank is above ours.
fn catch_up(replica: &Replica, net: &mut Net, peer: ValidatorId, theirs: Rank) {
    let ours = replica.safety().rosters().rank();
    if ours < theirs {
        net.ask_at_once(replica, peer, 0, Request::Rosters(ours));
    }
}
