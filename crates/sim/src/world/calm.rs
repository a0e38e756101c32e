//! After the storm: what is promised, and when the run is over.

use super::{Gateways, PATIENCE, Plot, Readers, Scene, Wallets, plan::Role};
use crate::Party;
use lantern_checker::Event;
use lantern_protocol::Millis;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Storm,
    /// Validators that recover count among the `f` for liveness. While there are too many, liars behave.
    Truce,
    /// Gateways reach every validator, and no validator reaches another. Payments must go through.
    Islands,
    /// Everything must finish, and every honest ledger must agree.
    Whole,
    Over,
}

#[derive(Default)]
pub struct Calm {
    stage: Stage,
    since: Millis,
    longest: Millis,
}

impl Calm {
    pub fn is_over(&self) -> bool {
        self.stage == Stage::Over
    }

    /// How long the longest stage took.
    pub fn length(&self) -> Millis {
        self.longest
    }

    pub fn beat(
        &mut self,
        scene: &mut Scene,
        gateways: &mut Gateways,
        wallets: &mut Wallets,
        readers: &mut Readers,
        plots: &[Plot],
    ) {
        let unfinished = match self.stage {
            Stage::Storm | Stage::Over => None,
            Stage::Truce => (recovering(scene) > 0).then_some("P10 Amnesia: a recovery"),
            Stage::Islands | Stage::Whole if !wallets.are_idle() => Some("P5 Live: a payment"),
            Stage::Islands => None,
            Stage::Whole if !plots.iter().all(Plot::is_over) => {
                Some("P6 Finishable: handing over a transfer")
            }
            Stage::Whole if !readers.are_satisfied() => Some("P8 Fresh: a read"),
            Stage::Whole => (!is_settled(scene)).then_some("P9 Catch-up: settling at every honest validator"),
        };
        let next = match (unfinished, self.stage) {
            (Some(_), _) if scene.now() < self.since + PATIENCE => return,
            (Some(what), stage) => {
                scene.violate(format!("{what} did not end within {PATIENCE} ms of calm ({stage:?})"));
                Stage::Over
            }
            (None, Stage::Storm | Stage::Truce) => self.mend(scene),
            (None, Stage::Islands) => Stage::Whole,
            (None, Stage::Whole | Stage::Over) => Stage::Over,
        };
        if self.stage != Stage::Storm {
            self.longest = self.longest.max(scene.now() - self.since);
        }
        (self.stage, self.since) = (next, scene.now());
        scene.cluster.narrate(format_args!("{next:?}"));
        scene.cluster.heal();
        if matches!(next, Stage::Islands | Stage::Whole) {
            scene.record(&Event::Healed);
            wallets.pay_some(scene, gateways);
        }
        match next {
            Stage::Islands => scene.cluster.validators().for_each(|id| scene.cluster.isolate(id)),
            Stage::Whole => readers.insist(scene),
            _ => {}
        }
    }

    /// Makes the wires, machines and clocks behave, and begins or ends the truce.
    fn mend(&self, scene: &mut Scene) -> Stage {
        scene.cluster.conditions = scene.plan.conditions;
        for party in 0..scene.cluster.parties() as Party {
            scene.cluster.skew(party, scene.dice.within(0..=scene.plan.parameters.skew_ms / 2).cast_signed());
        }
        let (recovering, faults) = (recovering(scene), scene.cluster.founding.network.faults());
        let needs_truce = recovering > 0 && recovering + scene.plan.faulty.len() > faults;
        for (&validator, role) in &scene.plan.faulty {
            if let Role::Liar(kind) = role
                && (needs_truce || self.stage == Stage::Truce)
            {
                scene.cluster.corrupt(validator, (!needs_truce).then_some(*kind));
            }
        }
        match (needs_truce, scene.plan.has_islands) {
            (true, _) => Stage::Truce,
            (false, true) => Stage::Islands,
            (false, false) => Stage::Whole,
        }
    }
}

fn recovering(scene: &Scene) -> usize {
    scene.plan.forgetful.iter().filter(|&&id| scene.cluster.is_amnesiac(id)).count()
}

fn is_settled(scene: &Scene) -> bool {
    let settled = |id| scene.cluster.validator(id).status().settled;
    let has_all_owed = |id| {
        let next = |address| scene.cluster.validator(id).look(address).account.map_or(0, |it| it.next);
        scene.owed.iter().all(|(address, owed)| next(address) >= *owed)
    };
    let first = settled(scene.plan.honest[0]);
    scene
        .plan
        .honest
        .iter()
        .all(|&id| scene.cluster.is_voting(id) && settled(id) == first && has_all_owed(id))
}
