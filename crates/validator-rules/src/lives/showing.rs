//! Showing claims to whoever makes lineups, and asking for them as a maker.
//!
//! A maker names its lineup to each validator every beat, and is told the claims that are above it. So a validator keeps nothing
//! for a maker, no message need arrive, and what is said is bounded by how fast floors can rise.

use super::{Lodgings, Waits};
use crate::{caller::Return, net::Net, replica::Replica};
use lantern_protocol::{
    Life, Lineup, Occasion, Signed, ValidatorId,
    wire::{Claims, Reply, Request, ShownClaims},
};
use lantern_safety::Instant;
use std::collections::BTreeSet;

/// The lineup that `request` asks for a signature under, if it asks for one.
pub(crate) fn lineup_of(request: &Request) -> Option<Lineup> {
    match request {
        Request::Vote(signed) => Some(signed.lineup.clone()),
        Request::Read(read) => Some(read.lineup.clone()),
        Request::LaneRead(read) => Some(read.lineup.clone()),
        Request::Shorten(_, Occasion::Dated(_)) => Some(Lineup::ZERO),
        Request::Undecided(.., lineup)
        | Request::UndecidedOrBlocked(.., lineup)
        | Request::Receipt(_, lineup)
        | Request::Quiet(_, lineup)
        | Request::Shorten(_, Occasion::Lineup(lineup))
        | Request::WantBallot(_, lineup) => Some(lineup.clone()),
        _ => None,
    }
}

/// Tells the maker of `lineup` what it lacks.
pub(crate) fn show_claims(
    replica: &Replica,
    net: &mut Net,
    lodgings: &Lodgings,
    to: Return,
    lineup: &Lineup,
) {
    let (safety, me) = (replica.safety(), replica.me());
    let highest = |seat| {
        let own = safety.claim().filter(|_| seat == me);
        let claims = [own, lodgings.graces.shown(seat), safety.floor_claim(seat)];
        claims.into_iter().flatten().max_by_key(|it| it.statement)
    };
    let is_above = |claim: &&Signed<Life>| claim.statement > lineup.life(claim.signer);
    let claims = replica.network().validators().filter_map(highest);
    // A maker that lacks our committee could not verify its claims.
    let is_behind = lineup.committee() < safety.committee().number();
    let claims = Vec::from_iter(claims.filter(is_above).filter(|_| !is_behind).cloned());
    let lowest = safety.committee().lowest_life(me);
    let wants_own = lineup.life(me) > highest(me).map_or(lowest, |it| it.statement);

    if (is_behind || wants_own || !claims.is_empty())
        && net
            .charge_for_answer(replica, to.source, claims.len())
            .is_ok()
    {
        let claims = Claims(claims);
        let shown = ShownClaims {
            claims,
            wants_own,
            roster: safety.rosters().number(),
        };
        net.reply_at_once(replica, to, Reply::Claims(shown));
    }
}

/// Our own questions, as a collector and a proposer.
#[derive(Debug, Default)]
pub(crate) struct Showing {
    ask_at: Instant,
    /// The peers that have not heard of the life that we name for them. It may be a dead twin's, which a liar has shown us.
    unaware: BTreeSet<ValidatorId>,
}

impl Showing {
    pub fn on_claims(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        shown: &ShownClaims,
    ) {
        let rosters = replica.safety().rosters();
        if shown.roster > rosters.number() {
            net.ask_at_once(replica, peer, 0, Request::Rosters(rosters.rank()));
        }
        replica.learn_claims(&shown.claims);
        self.unaware.extend(shown.wants_own.then_some(peer));
    }

    /// A peer that is out of reach is not asked, since relays have little room. Its refusals tell us as much.
    pub fn tick(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + Waits::of(replica).beat;
        for peer in replica.others() {
            let theirs = replica
                .named_claim(peer)
                .filter(|_| self.unaware.remove(&peer));
            if net.reaches(peer, now) || theirs.is_some() {
                let request = Request::Claims(replica.lineup().clone(), theirs.cloned());
                net.ask_at_once(replica, peer, 0, request);
            }
        }
    }
}
