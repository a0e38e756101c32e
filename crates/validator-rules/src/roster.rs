//! Carrying rosters between validators. The rules, and why they are safe, are in `roster.rs` of `lantern-safety`.
//!
//! Ballots go to every peer. Proofs are pulled: a validator tells its peers its rank when that rises, and once in each turn,
//! and whichever of two is behind gets what it lacks. A network that has never had a draft sends nothing.

mod newcomers;

use crate::{
    caller::{Return, Source},
    follow::Follower,
    interface::Audience,
    net::Net,
    replica::Replica,
};
use lantern_protocol::{
    Ballot, Protocol, ProvedRoster, Rank, Readiness, Roster, Signed, SignedTransfer, Step,
    ValidatorId,
    wire::{Reply, Request, RequestError, RosterPage},
};
use newcomers::{Arrival, Awaited};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(super) struct Rostering {
    /// The draft that the operator approves.
    approved: Option<Roster>,
    /// The rank that our peers were last told, and in which turn.
    told: Option<(Rank, u64)>,
    /// The peers that have been sent rosters unasked since then.
    shown: BTreeSet<ValidatorId>,
    newcomers: Awaited,
    arrival: Arrival,
}

impl Rostering {
    pub fn approve(&mut self, draft: Option<Roster>) {
        self.approved = draft;
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &Follower) {
        self.arrival.tick(replica, net, follower);
        let approved = self.approved.as_ref();
        if approved.is_none() && replica.safety().rosters().latest().is_none() {
            return;
        }

        let backed = approved.filter(|draft| self.newcomers.allow(replica, draft));
        if let Some(ballot) = replica.sign_ballot(backed) {
            net.broadcast_pending(replica, ballot.map(Request::Ballot));
        }

        let rank = replica.safety().rosters().rank();
        let turn = turn(replica);
        if self.told.replace((rank, turn)) != Some((rank, turn)) {
            self.shown.clear();
            net.tell(replica, Audience::All, Request::Rosters(rank));
        }
    }

    pub fn on_ballot(&self, replica: &mut Replica, ballot: Signed<Ballot>) {
        replica.count_ballot(ballot, self.approved.as_ref());
    }

    pub fn on_ready(&mut self, replica: &Replica, readiness: &Readiness) {
        if let Some(draft) = &self.approved {
            self.newcomers.on_ready(replica, draft, readiness);
        }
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
        let approved = self.approved.as_ref().filter(is_to_come);
        let page = RosterPage {
            rosters: rosters.page_after(theirs),
            rank: rosters.rank(),
            approved: approved.map(Roster::id),
            newcomers: approved.map_or_else(Vec::new, |draft| self.newcomers.list(replica, draft)),
            newest: Protocol::NEWEST,
            is_voting: replica.is_voting(),
        };
        if let Source::Stranger(_) = to.source {
            let bytes = borsh::object_length(&page).expect("counting cannot fail");
            net.charge_for_answer(replica, to.source, bytes / size_of::<SignedTransfer>())?;
        }
        net.reply_at_once(replica, to, Reply::Rosters(Box::new(page)));
        Ok(())
    }

    pub fn on_page(
        &mut self,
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

        // It may take us for a stranger, and know of nobody else that still runs.
        let rosters = replica.safety().rosters();
        if page.rank < Rank::open(rosters.committee().number()) && self.shown.insert(peer) {
            let lacking = Request::Opened(rosters.page_after(page.rank));
            net.tell(replica, Audience::One(peer), lacking);
        }
    }

    /// A bond from a past turn is taken only if it frees us to back the approved draft. Liars can put bonds by, and would
    /// otherwise always have one with which to bind us to the draft that operators have just left.
    fn wants(&self, replica: &Replica, proved: &ProvedRoster) -> bool {
        let is_stale = proved.step == Step::Back && proved.turn < turn(replica);
        let held = replica.safety().rosters().next();
        let changes_keys = !self.newcomers.list(replica, &proved.roster).is_empty();
        let frees = self.approved.as_ref() == Some(&proved.roster)
            && (changes_keys || held.is_some_and(|held| held.roster != proved.roster));
        !is_stale || frees
    }
}

fn turn(replica: &Replica) -> u64 {
    replica.now().wall.0 / replica.network().parameters().checkpoint_turn_ms
}

/// Takes in the open `rosters` that anyone has brought.
pub(super) fn on_opened(replica: &mut Replica, rosters: Vec<ProvedRoster>) {
    for proved in rosters.into_iter().filter(|it| it.step == Step::Open) {
        replica.learn_roster(proved);
    }
}

/// Takes in the `latest` proof of a peer that reports. Returns whether we now hold as much, so that its report may count.
pub(super) fn on_reported(
    replica: &mut Replica,
    net: &mut Net,
    peer: ValidatorId,
    latest: ProvedRoster,
) -> bool {
    let theirs = latest.rank();
    // A liar can send a report unasked.
    if replica.safety().fence_to_request().is_some() {
        replica.learn_roster(latest);
    }
    catch_up(replica, net, peer, theirs);
    replica.safety().rosters().rank() >= theirs
}

/// Asks `peer` for what we lack, if its rank is above ours.
fn catch_up(replica: &Replica, net: &mut Net, peer: ValidatorId, theirs: Rank) {
    let ours = replica.safety().rosters().rank();
    if ours < theirs {
        net.ask_at_once(replica, peer, 0, Request::Rosters(ours));
    }
}
