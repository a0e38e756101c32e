//! The shares of one short receipt, with lost disks.
//!
//! The payer has split the votes and kept the certificate. So the transfer arrives only if an honest validator still has it.
//! Nobody follows a feed, except to recover.

use crate::{ENOUGH, HONEST, Set, Time};
use stateright::{Model, Property};

/// Once the shares of one date make a quorum, an honest validator that votes always has the transfer.
pub const ARRIVES: &str = "a short receipt's money arrives";

/// Shares are dated from one up to this.
const DATES: usize = 4;

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// How many disks may be lost, one at a time.
    pub disks: u8,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A share does not sign its date, so any shares add up.
    Undated,
    /// A validator signs a date that is ahead of its clock.
    SignsEarly,
    /// A reporter goes on signing the dates that the asker fenced.
    ReportersDoNotFence,
    /// A recovery does not follow its reporters' feeds.
    SkipsFeeds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Validator {
    has_settled: bool,
    /// It signs no date up to this.
    fence: Time,
    /// While it recovers: the honest peers that have reported.
    reporters: Option<Set>,
}

/// The honest validators, and all that they have signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    validators: [Validator; HONEST],
    /// For each date: who has given a share.
    signers: [Set; DATES + 1],
    now: Time,
}

/// One validator's step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It is shown the receipt, settles it, and gives a share with this date.
    Share(Time),
    /// It loses its disk.
    LoseDisk,
    /// It gets this peer's report, and follows its feed.
    Hear(usize),
}

impl Model for Scenario {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Self::Action>) {
        for me in 0..HONEST {
            let steps = (1..=DATES as Time).map(Step::Share).chain([Step::LoseDisk]);
            let steps = steps.chain((0..HONEST).map(Step::Hear));
            actions.extend(steps.map(|step| (me, step)));
        }
    }

    fn next_state(&self, world: &World, (me, step): Self::Action) -> Option<World> {
        let (mut next, mut own) = (*world, world.validators[me]);
        let has = |flaw| self.flaw == Some(flaw);
        match step {
            Step::Share(date) => {
                let is_due = date <= world.now + 1 || has(Flaw::SignsEarly);
                (own.reporters.is_none() && is_due && date > own.fence).then_some(())?;
                own.has_settled = true;
                let signed = if has(Flaw::Undated) { 0 } else { date };
                next.signers[usize::from(signed)] |= 1 << me;
            }
            Step::LoseDisk => {
                let all_vote = world.validators.iter().all(|it| it.reporters.is_none());
                (all_vote && world.now < self.disks).then_some(())?;
                next.now += 1;
                own = Validator {
                    has_settled: false,
                    fence: next.now,
                    reporters: Some(0),
                };
            }
            Step::Hear(id) => {
                let peer = &mut next.validators[id];
                let reporters = own.reporters.filter(|_| peer.reporters.is_none())? | 1 << id;
                own.reporters = ((reporters.count_ones() as usize) < ENOUGH).then_some(reporters);
                if !has(Flaw::ReportersDoNotFence) {
                    peer.fence = world.now;
                }
                own.has_settled |= peer.has_settled && !has(Flaw::SkipsFeeds);
            }
        }
        next.validators[me] = own;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(ARRIVES, |_, world: &World| {
            let is_quorum = |signers: &Set| signers.count_ones() as usize >= ENOUGH;
            let serves_it = |it: &Validator| it.has_settled && it.reporters.is_none();
            !world.signers.iter().any(is_quorum) || world.validators.iter().any(serves_it)
        })]
    }
}
