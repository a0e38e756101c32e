//! A round's vouch, and who may wait for it.
//!
//! Only `f + 1` validators need check a batch's signatures. So each round tells up to `f` that they may wait for the vouch,
//! which they do only while they are short of cores. Whichever `f` are faulty, `f + 1` honest ones are then left to check, so
//! no liar can hold up the vouch.
//!
//! Most of those places are *spared* by plan. A near validator's wait is over before a far one's vote comes, so near ones go
//! first, and the rest in turn. If gateways are spread as validators are, each validator is spared the same share.
//!
//! The other places go to the *slowest*. A vouch helps any validator that has not begun on its batch. But the window keeps
//! queues too short for that, so a starved validator would check nearly everything, and set the network's rate (Z590).

use super::{
    context::Context, ids::RequestId, peers::Helper, tally::Tally, tuning::round as tuning,
};
use lantern_protocol::{ValidatorId, wire::Request};
use std::cmp::Reverse;

pub struct Vouching {
    id: RequestId,
    is_worth_it: bool,
    spared: Vec<ValidatorId>,
    slowest: Vec<ValidatorId>,
    /// Whose votes the first vouch held.
    pub vouchers: Vec<ValidatorId>,
}

impl Vouching {
    /// Call it just before a batch of so many `signatures` is sent under `id`.
    pub fn plan(context: &mut Context, id: RequestId, signatures: usize) -> Self {
        let (faults, most) = (context.network.faults(), context.network.most_spared());
        let is_worth_it = signatures >= tuning::WORTH_VOUCHING * (faults + 1);
        let (mut spared, mut slowest) = (Vec::new(), Vec::new());
        if is_worth_it && signatures >= tuning::WORTH_SPARING {
            let helpers = context.peers.helpers(context.now);
            let chosen = choose(helpers, faults, most, context.meter.batches);
            for helper in chosen.iter().flatten() {
                let round_trip = helper.round_trip.0.try_into().unwrap_or(u16::MAX);
                context.ask_again(id, vec![helper.id], Request::MayWait(round_trip));
            }
            spared.extend(chosen[0].iter().map(|helper| helper.id));
            slowest.extend(chosen[1].iter().map(|helper| helper.id));
        }
        Self {
            id,
            is_worth_it,
            spared,
            slowest,
            vouchers: Vec::new(),
        }
    }

    pub fn is_spared(&self, validator: ValidatorId) -> bool {
        self.spared.contains(&validator)
    }

    /// Shows `f + 1` votes, if it can, `to` some who have yet to reply. Any that has not begun on the batch need
    /// not check its signatures, so the slowest validator that a quorum needs does not set the network's rate.
    pub fn vouch(&mut self, context: &mut Context, tally: &Tally, mut to: Vec<ValidatorId>) {
        let count = context.network.faults() + 1;
        if !self.is_worth_it {
            return;
        }
        let votes = tally.vouch(count).or_else(|| {
            // Only those who may be waiting for it are worth so many bytes.
            to.retain(|it| self.is_spared(*it) || self.slowest.contains(it));
            tally.long_vouch(count).filter(|_| !to.is_empty())
        });
        if let Some(votes) = votes {
            if self.vouchers.is_empty() {
                self.vouchers = votes.iter().map(|vote| vote.voter).collect();
            }
            context.ask_again(self.id, to, Request::Vouch(votes));
        }
    }
}

/// Whom to spare in this `turn`, up to `most`, and the slowest, who fill the rest of so many `places`.
fn choose(mut helpers: Vec<Helper>, places: usize, most: usize, turn: u64) -> [Vec<Helper>; 2] {
    if helpers.len() <= places {
        return Default::default();
    }

    let mut round_trips: Vec<_> = helpers.iter().map(|it| it.round_trip.0).collect();
    let median = *round_trips.select_nth_unstable(helpers.len() / 2).1;
    // Times are rounded down, and on a local network nobody is nearer than the rest.
    let is_near = |it: &Helper| 2 * (it.round_trip.0 + 1) < median;
    let is_room_for_near = helpers.iter().filter(|it| is_near(it)).count() <= most;

    helpers.sort_by_key(|it| (is_room_for_near && is_near(it), Reverse(it.waited_for_us)));
    let slowest = helpers.drain(..places - most).collect();
    helpers.sort_unstable_by_key(|it| it.id);
    let (near, far): (Vec<_>, _) = helpers.into_iter().partition(is_near);

    let mut spared = Vec::with_capacity(most);
    for group in [near, far] {
        let wanted = (most - spared.len()).min(group.len());
        let first = turn as usize * wanted;
        spared.extend((first..first + wanted).map(|nth| group[nth % group.len()]));
    }
    [spared, slowest]
}

#[test]
fn near_validators_are_always_spared_and_over_all_regions_each_is_spared_alike() {
    use lantern_safety::Duration;
    let round_trips = [
        [1, 65, 80, 160],
        [65, 1, 140, 110],
        [80, 140, 1, 220],
        [160, 110, 220, 1],
    ];
    let mut times = [0; 67];
    for (home, round_trips) in (0..).zip(round_trips) {
        let helper = |id: ValidatorId| Helper {
            id,
            round_trip: Duration(round_trips[usize::from(id % 4)]),
            waited_for_us: id.into(),
        };
        for turn in 0..250 {
            let [spared, slowest] = choose((0..67).map(helper).collect(), 33, 27, turn);
            assert_eq!([spared.len(), slowest.len()], [27, 6]);
            assert!(slowest.iter().all(|it| it.id >= 59 && it.id % 4 != home));
            assert!(
                (home..67)
                    .step_by(4)
                    .all(|id| spared.iter().any(|it| it.id == id))
            );
            for helper in spared {
                times[usize::from(helper.id)] += 1;
            }
        }
    }
    assert!(
        times[..59].iter().all(|it| (410..435).contains(it)),
        "{times:?}"
    );
}
