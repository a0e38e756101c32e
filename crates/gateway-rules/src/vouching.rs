//! A round's vouch, and who may wait for it.
//!
//! Only `f + 1` validators need check a batch's signatures. So each round *spares* fewer than `f`: it tells them that they may
//! wait for the vouch, which they do only while they are short of cores. Whichever `f` are faulty, over `f + 1` honest ones
//! are then left to check. So no liar can hold up the vouch, and nor can the slowest honest checker.
//!
//! A near validator's wait is over before a far one's vote comes, so it costs nothing. Near ones are therefore spared
//! first, and the rest in turn. If gateways are spread as validators are, each validator is spared the same share.

use super::{
    context::{Context, RequestId},
    tally::Tally,
    tuning::round as tuning,
};
use lantern_protocol::{ValidatorId, wire::Request};
use lantern_safety::Duration;

pub struct Vouching {
    id: RequestId,
    is_worth_it: bool,
    spared: Vec<ValidatorId>,
    /// Whose votes the first vouch held.
    pub vouchers: Vec<ValidatorId>,
}

impl Vouching {
    /// Call it just before a batch of so many `signatures` is sent under `id`.
    pub fn plan(context: &mut Context, id: RequestId, signatures: usize) -> Self {
        let (faults, most) = (context.network.faults(), context.network.most_spared());
        let is_worth_it = signatures >= tuning::WORTH_VOUCHING * (faults + 1);
        let mut spared = Vec::new();
        if is_worth_it && signatures >= tuning::WORTH_SPARING {
            let helpers = context.peers.helpers(context.now);
            for (validator, round_trip) in choose(helpers, most, context.meter.batches) {
                let round_trip = round_trip.0.try_into().unwrap_or(u16::MAX);
                context.ask_again(id, vec![validator], Request::MayWait(round_trip));
                spared.push(validator);
            }
        }
        Self {
            id,
            is_worth_it,
            spared,
            vouchers: Vec::new(),
        }
    }

    pub fn is_spared(&self, validator: ValidatorId) -> bool {
        self.spared.contains(&validator)
    }

    /// Shows `f + 1` votes, if it can, `to` some who have yet to reply. Any that has not begun on the batch need
    /// not check its signatures, so the slowest validator that a quorum needs does not set the network's rate.
    pub fn vouch(&mut self, context: &mut Context, tally: &Tally, to: Vec<ValidatorId>) {
        let count = context.network.faults() + 1;
        if self.is_worth_it
            && let Some(votes) = tally.vouch(count)
        {
            if self.vouchers.is_empty() {
                self.vouchers = votes.iter().map(|vote| vote.voter).collect();
            }
            context.ask_again(self.id, to, Request::Vouch(votes));
        }
    }
}

/// Which of the `helpers`, each with its round trip, to spare in this `turn`.
fn choose(
    mut helpers: Vec<(ValidatorId, Duration)>,
    most: usize,
    turn: u64,
) -> Vec<(ValidatorId, Duration)> {
    let count = most.min(helpers.len() / 2);
    if count == 0 {
        return Vec::new();
    }

    let mut round_trips: Vec<_> = helpers.iter().map(|(_, time)| time.0).collect();
    let median = *round_trips.select_nth_unstable(helpers.len() / 2).1;
    // Times are rounded down, and on a local network nobody is nearer than the rest.
    let is_near = |(_, time): &mut (_, Duration)| 2 * (time.0 + 1) < median;
    let near: Vec<_> = helpers.extract_if(.., is_near).collect();

    let mut chosen = Vec::with_capacity(count);
    for group in [near, helpers] {
        let wanted = (count - chosen.len()).min(group.len());
        let first = turn as usize * wanted;
        chosen.extend((first..first + wanted).map(|nth| group[nth % group.len()]));
    }
    chosen
}

#[test]
fn near_validators_are_always_spared_and_over_all_regions_each_is_spared_alike() {
    let round_trips = [
        [1, 65, 80, 160],
        [65, 1, 140, 110],
        [80, 140, 1, 220],
        [160, 110, 220, 1],
    ];
    let mut times = [0; 67];
    for (home, round_trips) in (0..).zip(round_trips) {
        let helper = |id: ValidatorId| (id, Duration(round_trips[usize::from(id % 4)]));
        for turn in 0..250 {
            let spared = choose((0..67).map(helper).collect(), 27, turn);
            assert_eq!(spared.len(), 27);
            assert!((home..67).step_by(4).all(|id| spared.contains(&helper(id))));
            for (id, _) in spared {
                times[usize::from(id)] += 1;
            }
        }
    }
    assert!(times.iter().all(|it| (390..415).contains(it)), "{times:?}");
}
