//! After the storm: what is promised, and when the run is over.

use super::{Gateways, Plot, Readers, Scene, TIMEOUT, Wallets, plan::Role, successors};
use crate::Party;
use lantern_checker::Event;
use lantern_protocol::Millis;
use lantern_validator_rules::reports_needed;
use std::collections::BTreeMap;

/// By this long after the storm, each of its swaps has arrived, and each holder has made one since.
const LAST_SWAP: Millis = 5_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Storm,
    /// Anchored validators find out how they stand, and sit out their quarantines.
    Anchoring,
    /// A validator cannot vote while it recovers, so for liveness it counts among the `f`. While
    /// those and the liars are more than `f`, nothing could be promised, so the liars behave. One
    /// that doubts its disk needs one more peer than that, and many that do need all. If too few can
    /// answer, their operators vouch for them.
    Truce,
    /// Gateways reach every validator, and no validator reaches another. Payments must go through.
    Islands,
    /// Payments go on until every honest validator has a checkpoint of at least this many transfers.
    Checkpoint(u64),
    /// Everything must finish, and every honest ledger must agree.
    Whole,
    Over,
}

#[derive(Default)]
pub struct Calm {
    stage: Stage,
    since: Millis,
    longest: Millis,
    /// How many were recovering at the last beat.
    recovering: usize,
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
        if matches!(self.stage, Stage::Checkpoint(_)) && scene.happens(300) {
            wallets.pay_some(scene, gateways);
        }

        // A replaced process may hear of its successor only after the operators have looked. They look again, and get no more time.
        let before = std::mem::replace(&mut self.recovering, recovering(scene));
        if self.recovering > before && !matches!(self.stage, Stage::Storm | Stage::Anchoring) {
            vouch_if_stuck(scene, self.stage == Stage::Truce);
        }

        // Liars may draw several turns in a row, so a checkpoint gets longer.
        let timeout = if matches!(self.stage, Stage::Checkpoint(_)) {
            3 * TIMEOUT
        } else if scene.changes_keys && self.stage == Stage::Truce {
            // Recoveries, a roster and its new keys' admissions come one after another.
            3 * TIMEOUT
        } else {
            TIMEOUT
        };
        let next = match (self.unfinished(scene, wallets, readers, plots), self.stage) {
            (Some(_), _) if scene.now() < self.since + timeout => return,
            (Some(what), stage) => {
                scene.cluster.narrate_lives();
                scene.violate(format!(
                    "{what} did not end within {timeout} ms of calm ({stage:?})"
                ));
                Stage::Over
            }
            (None, Stage::Storm) if scene.cluster.has_anchors() => {
                scene.cluster.conditions = scene.plan.conditions;
                Stage::Anchoring
            }
            (None, Stage::Storm | Stage::Anchoring | Stage::Truce) => self.mend(scene),
            (None, Stage::Islands) => Stage::Whole,
            (None, Stage::Whole) if std::mem::take(&mut scene.plan.awaits_checkpoint) => {
                // Checkpoint turns are far shorter here than on a real network, so clock skew and
                // delays must shrink with them.
                scene
                    .cluster
                    .validators()
                    .for_each(|id| scene.cluster.skew(id, 0));
                scene.cluster.conditions.latency = scene.plan.conditions.latency.min(20);
                Stage::Checkpoint(
                    scene
                        .cluster
                        .validator(scene.plan.honest[0])
                        .status()
                        .settled
                        + 1,
                )
            }
            (None, Stage::Checkpoint(_)) => Stage::Whole,
            (None, Stage::Whole | Stage::Over) => Stage::Over,
        };

        if self.stage != Stage::Storm {
            self.longest = self.longest.max(scene.now() - self.since);
        }

        self.stage = next;
        self.since = scene.now();
        scene.cluster.narrate(format_args!("{next:?}"));
        scene.cluster.heal();
        if matches!(next, Stage::Islands | Stage::Whole) {
            scene.record(&Event::Healed);
            wallets.pay_some(scene, gateways);
        }

        match next {
            Stage::Islands => scene
                .cluster
                .validators()
                .for_each(|id| scene.cluster.isolate(id)),
            Stage::Whole => readers.insist(scene, gateways),
            _ => {}
        }
    }

    /// What the present stage still waits for.
    fn unfinished(
        &self,
        scene: &Scene,
        wallets: &Wallets,
        readers: &Readers,
        plots: &[Plot],
    ) -> Option<&str> {
        let lacks = |transfers, &id| scene.cluster.validator(id).status().checkpoint < transfers;
        match self.stage {
            Stage::Storm | Stage::Over => None,
            _ if !scene
                .plan
                .honest
                .iter()
                .all(|&id| scene.cluster.is_running(id)) =>
            {
                Some("P10 Amnesia: taking hold of an anchor")
            }
            Stage::Anchoring => (scene.now() < self.since + LAST_SWAP).then_some("a swap"),
            Stage::Truce if successors::are_awaited(scene) => Some("Keys: changing one"),
            Stage::Truce => {
                (recovering(scene) + doubting(scene).len() > 0).then_some("P10 Amnesia: a recovery")
            }
            Stage::Checkpoint(transfers) => scene
                .plan
                .honest
                .iter()
                .any(|id| lacks(transfers, id))
                .then_some("Checkpoints: making one"),
            Stage::Islands | Stage::Whole if !wallets.are_idle() => Some("P5 Live: a payment"),
            Stage::Islands => None,
            Stage::Whole if !super::operators::have_converged(scene) => {
                Some("Rosters: opening one")
            }
            Stage::Whole if !plots.iter().all(Plot::is_over) => {
                Some("P6 Finishable: handing over a transfer")
            }
            Stage::Whole if readers.owes_read() => Some("P8 Fresh: a read"),
            Stage::Whole if !is_settled(scene) => {
                Some("P9 Catch-up: settling at every honest validator")
            }
            Stage::Whole => readers
                .lacks_payments(scene)
                .then_some("Feed: listing a merchant's payments"),
        }
    }

    /// Makes the wires, machines and clocks behave, and begins or ends the truce.
    fn mend(&self, scene: &mut Scene) -> Stage {
        scene.cluster.conditions = scene.plan.conditions;
        // Ballots count only within one turn, and turns are far shorter here than on a real network.
        let parameters = &scene.plan.parameters;
        let widest_skew = match scene.roster_goal {
            Some(_) => parameters.skew_ms.min(parameters.checkpoint_turn_ms / 2),
            None => parameters.skew_ms,
        };
        for party in 0..scene.cluster.parties() as Party {
            scene
                .cluster
                .skew(party, scene.dice.within(0..=widest_skew / 2).cast_signed());
        }

        let needs_truce = needs_truce(scene);
        vouch_if_stuck(scene, needs_truce);
        for (&validator, role) in &scene.plan.faulty {
            if let Role::Liar(kind) = role
                && (needs_truce || self.stage == Stage::Truce)
            {
                scene
                    .cluster
                    .corrupt(validator, (!needs_truce).then_some(*kind));
            }
        }

        match (needs_truce, scene.plan.has_islands) {
            (true, _) => Stage::Truce,
            (false, true) => Stage::Islands,
            (false, false) => Stage::Whole,
        }
    }
}

fn needs_truce(scene: &Scene) -> bool {
    let away = recovering(scene) + usize::from(!doubting(scene).is_empty());
    let faults = scene.cluster.founding.network.faults();
    (away > 0 && away + scene.plan.faulty.len() > faults) || successors::are_awaited(scene)
}

/// Operators vouch for the doubters' disks, but only if too few peers can answer those.
fn vouch_if_stuck(scene: &mut Scene, is_truce: bool) {
    let recovering = recovering(scene);
    let faults = scene.cluster.founding.network.faults();
    let doubting = doubting(scene);
    let forgetful_faulty = (scene.plan.faulty.values()).filter(|role| role.may_need_peers());
    let unhelpful = recovering + forgetful_faulty.count();

    // Doubters count each other only if everyone answers.
    let missing = match is_truce {
        true => unhelpful,
        false => recovering + scene.plan.faulty.len(),
    };
    let network = &scene.cluster.founding.network;
    let voters = network.size() - missing - doubting.len();
    let is_deadlocked = missing > 0 && voters < reports_needed(network);
    if unhelpful >= faults || is_deadlocked {
        doubting
            .into_iter()
            .for_each(|id| scene.cluster.vouch_for_disk(id));
    }
}

fn recovering(scene: &Scene) -> usize {
    scene
        .plan
        .forgetful
        .iter()
        .filter(|&&id| scene.cluster.is_amnesiac(id))
        .count()
}

/// The honest validators that doubt their disks, which are whole.
fn doubting(scene: &Scene) -> Vec<Party> {
    let is_in_vain = |&id: &Party| scene.cluster.is_doubting(id) && !scene.cluster.is_amnesiac(id);
    scene
        .plan
        .honest
        .iter()
        .copied()
        .filter(is_in_vain)
        .collect()
}

/// Whether every honest validator votes, and has settled the same transfers, all that are owed among them.
fn is_settled(scene: &Scene) -> bool {
    let frontier = |id| -> BTreeMap<_, _> {
        scene
            .cluster
            .validator(id)
            .accounts()
            .map(|account| (account.lane(), account.next))
            .collect()
    };
    let first = frontier(scene.plan.honest[0]);
    scene
        .owed
        .keys()
        .all(|slot| first.get(&slot.lane()) > Some(&slot.sequence))
        && scene
            .plan
            .honest
            .iter()
            .all(|&id| scene.cluster.is_voting(id) && frontier(id) == first)
}
