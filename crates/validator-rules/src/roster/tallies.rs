//! Our own tallies of backings and commitments, under lineups.
//!
//! Ballots count together only under one lineup, and liars can see to it that no two validators make the same. So each asks its
//! peers to sign under its own.

use crate::{interface::Audience, net::Net, replica::Replica};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{Ballot, Lineup, Rank, Step, ValidatorId, wire::Request};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug)]
struct Tally {
    ballot: Ballot,
    lineup: Lineup,
    began: Instant,
    ask_at: Instant,
    signers: BTreeSet<ValidatorId>,
}

#[derive(Debug, Default)]
pub(super) struct Tallies(BTreeMap<Step, Tally>);

impl Tallies {
    pub fn on_ballot(&mut self, signer: ValidatorId, ballot: Ballot) {
        if let Some(tally) = self.0.get_mut(&ballot.step)
            && ballot
                == (Ballot {
                    lineup: tally.lineup.id(),
                    ..tally.ballot
                })
        {
            tally.signers.insert(signer);
        }
    }

    /// A peer may cast its ballot later than we do, so it is asked until it has signed. A tally begins again under a newer lineup
    /// once the answers have had time to come, and so before any floor has passed its own.
    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net) {
        let (now, rosters) = (replica.now().steady, replica.safety().rosters());
        let hop = Duration(replica.network().parameters().delay_ms);
        let is_open = |id| rosters.open().iter().any(|it| it.roster.id() == id);
        let is_wanted = |it: &Ballot| {
            Rank::new(rosters.number() + 1, it.step, it.turn) > rosters.rank()
                && !is_open(it.roster)
        };

        for ballot in Vec::from_iter(replica.safety().cast_ballots().filter(is_wanted)) {
            let lineup = replica.lineup().clone();
            let goes_on =
                |it: &Tally| it.ballot == ballot && (it.lineup == lineup || now < it.began + hop);
            if !self.0.get(&ballot.step).is_some_and(goes_on) {
                replica.begin_tally(ballot, &lineup);
                let (began, ask_at, signers) = (now, now, BTreeSet::new());
                self.0.insert(
                    ballot.step,
                    Tally {
                        ballot,
                        lineup,
                        began,
                        ask_at,
                        signers,
                    },
                );
            }

            let tally = self.0.get_mut(&ballot.step).expect("it has begun");
            if now >= tally.ask_at {
                tally.ask_at = now + FIRST_RETRY;
                for peer in replica
                    .others()
                    .filter(|peer| !tally.signers.contains(peer))
                {
                    net.tell(
                        replica,
                        Audience::One(peer),
                        Request::WantBallot(ballot, tally.lineup.clone()),
                    );
                }
            }
        }
    }
}
