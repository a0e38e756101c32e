//! The faults. Each seed picks a few kinds, and leaves out the rest: a fault that always strikes can hide
//! what another would show.

use super::{Gateways, Options, Scene, anchors::Anchors, machines::Machines, plan::Role};
use crate::{Conditions, MemoryDisk, Party};
use lantern_checker::{Event, Fault};
use lantern_protocol::{Millis, ValidatorId};
use std::collections::BTreeMap;
use strum::VariantArray;

#[derive(Clone, Copy, Debug, VariantArray)]
enum FaultKind {
    Noise,
    Partition,
    Skew,
    Pause,
    Crash,
    Blackout,
    Wipe,
    RollBack,
    GatewayCrash,
}

pub struct Storm {
    /// The kinds that strike, each with the mean time between strikes.
    faults: Vec<(FaultKind, Millis)>,
    heal_at: Millis,
    backups: BTreeMap<ValidatorId, MemoryDisk>,
    twins: Vec<[Party; 2]>,
    machines: Option<Machines>,
    anchors: Option<Anchors>,
    stalls_jobs: bool,
}

impl Storm {
    pub fn new(scene: &mut Scene, options: Options) -> Self {
        let Scene {
            dice,
            plan,
            cluster,
            ..
        } = scene;
        let mut pick = |&fault| {
            let rarity = if matches!(
                fault,
                FaultKind::Blackout | FaultKind::Wipe | FaultKind::RollBack
            ) {
                3
            } else {
                1
            };
            dice.percent(50)
                .then(|| (fault, rarity * dice.pick(&[800, 2_000, 4_000])))
        };
        cluster.conditions.loses_endorsements = options.spoiled;
        let faults = FaultKind::VARIANTS.iter().filter_map(&mut pick).collect();
        let twinned = plan.faulty.iter().filter(|(_, role)| **role == Role::Twins);
        let twins = twinned.map(|(&id, _)| [id, cluster.add_twin(id)]).collect();
        let storm = Self {
            faults,
            heal_at: 0,
            backups: BTreeMap::new(),
            twins,
            machines: options.reboots.then(|| Machines::new(scene)),
            anchors: options
                .anchors
                .then(|| Anchors::new(scene, options.takeovers)),
            stalls_jobs: options.sluggish,
        };
        storm.divide_twins(scene);
        storm
    }

    pub fn beat(&mut self, scene: &mut Scene, gateways: &mut Gateways) {
        if scene.now() >= self.heal_at {
            scene.cluster.heal();
        }
        for (fault, gap) in self.faults.clone() {
            if scene.happens(gap) {
                self.strike(scene, gateways, fault);
            }
        }

        if let Some(machines) = &mut self.machines {
            machines.beat(scene);
        }
        if let Some(anchors) = &mut self.anchors {
            anchors.beat(scene);
        }
        if self.stalls_jobs && scene.happens(2_000) {
            stall_jobs(scene);
        }

        if scene.happens(2_000) {
            self.divide_twins(scene);
        }
        let witness = scene.dice.pick(&scene.plan.honest);
        if scene.happens(1_500) && scene.cluster.is_running(witness) {
            scene.record(&Event::Snapshot(witness, scene.accounts(witness)));
            scene.check_depths(witness);
        }
    }

    /// Undoes what the calm knows nothing of.
    pub fn end(&mut self, scene: &mut Scene) {
        if let Some(anchors) = self.anchors.take() {
            anchors.mend(scene);
        }
    }

    fn strike(&mut self, scene: &mut Scene, gateways: &mut Gateways, fault: FaultKind) {
        let victim = scene.dice.below(scene.plan.validators) as ValidatorId;
        let longest = scene.dice.pick(&[100, 1_000, 6_000]);
        let span = scene.dice.within(1..=longest);
        match fault {
            FaultKind::Noise => noise(scene),
            FaultKind::Partition => {
                self.heal_at = scene.now() + 500 + span;
                partition(scene, victim);
            }
            FaultKind::Skew
                if (self.machines.as_ref()).is_some_and(|machines| machines.steps_clock) => {}
            FaultKind::Skew => {
                let party = scene.dice.below(scene.cluster.parties());
                let skew = scene.plan.parameters.skew_ms;
                let ahead = scene.dice.within(0..=4 * skew).cast_signed() - 2 * skew.cast_signed();
                scene
                    .cluster
                    .narrate(format_args!("party {party}: {ahead} ms ahead"));
                scene.cluster.skew(party as Party, ahead);
            }
            FaultKind::Pause => {
                scene
                    .cluster
                    .narrate(format_args!("validator {victim}: paused for {span} ms"));
                scene.record(&Event::Fault(victim, Fault::Lag));
                scene
                    .cluster
                    .pause(victim, span.min(scene.plan.storm - scene.now()));
            }
            FaultKind::Crash => scene.take_down(victim, Fault::Crash, span),
            FaultKind::Blackout => {
                scene.cluster.reach("blackout");
                scene
                    .cluster
                    .validators()
                    .for_each(|id| scene.take_down(id, Fault::Crash, span / 4));
            }
            FaultKind::Wipe if !scene.plan.forgetful.is_empty() => {
                let victim = scene.dice.pick(&scene.plan.forgetful);
                scene.take_down(victim, Fault::Amnesia, span);
                scene.cluster.wipe(victim);
            }
            FaultKind::Wipe => {}
            FaultKind::RollBack => self.roll_back(scene, span),
            FaultKind::GatewayCrash => gateways.restart_one(scene),
        }
    }

    /// Puts back each backup that there is, and takes new ones.
    fn roll_back(&mut self, scene: &mut Scene, span: Millis) {
        let undeclared = scene
            .plan
            .faulty
            .iter()
            .filter(|(_, role)| **role == Role::OldDisk)
            .map(|pair| *pair.0);
        for victim in undeclared
            .chain(scene.plan.forgetful.iter().copied())
            .collect::<Vec<_>>()
        {
            if let Some(backup) = self
                .backups
                .insert(victim, scene.cluster.disk(victim).clone())
            {
                scene.cluster.reach("rolled_back");
                scene.take_down(victim, Fault::Amnesia, span);
                scene
                    .cluster
                    .roll_back(victim, backup, scene.plan.forgetful.contains(&victim));
            }
        }
    }

    fn divide_twins(&self, scene: &mut Scene) {
        for twins in &self.twins {
            scene.cluster.reach("twins");
            for caller in 0..scene.cluster.parties() as Party {
                scene.cluster.divert(caller, scene.dice.pick(twins));
            }
        }
    }
}

fn stall_jobs(scene: &mut Scene) {
    let victim = scene.dice.pick(&scene.plan.honest);
    let span = (scene.dice.within(1..=8_000)).min(scene.plan.storm - scene.now());
    (scene.cluster).narrate(format_args!("validator {victim}: jobs stall for {span} ms"));
    scene.cluster.reach("stalled_jobs");
    scene.cluster.stall_jobs(victim, span);
}

fn noise(scene: &mut Scene) {
    let Scene {
        dice,
        plan,
        cluster,
        ..
    } = scene;
    cluster.conditions = Conditions {
        latency: dice.pick(&[plan.conditions.latency, 50, 400]),
        loss: dice.pick(&[0, 3, 25]),
        duplication: dice.pick(&[0, 10]),
        straggling: dice.pick(&[0, 3, 25]),
        sync: dice.pick(&[plan.conditions.sync, 400]),
        job: dice.pick(&[plan.conditions.job, 600]),
        loses_endorsements: cluster.conditions.loses_endorsements,
        ..plan.conditions
    };
    cluster.narrate(format_args!("{:?}", cluster.conditions));
}

fn partition(scene: &mut Scene, victim: ValidatorId) {
    let Scene { dice, cluster, .. } = scene;
    let parties = 0..cluster.parties() as Party;
    let (shape, side): (_, Vec<_>) = (
        dice.below(6),
        parties.clone().map(|_| dice.percent(50)).collect(),
    );
    let validators = cluster.validators();
    cluster.narrate(format_args!(
        "partition {shape}: validator {victim}, sides {side:?}"
    ));
    cluster.heal();
    for (from, to) in parties
        .clone()
        .flat_map(|from| parties.clone().map(move |to| (from, to)))
    {
        let sides = (side[usize::from(from)], side[usize::from(to)]);
        let is_cut = match shape {
            0 => from == victim || to == victim,
            1 => to == victim,
            2 => sides.0 != sides.1,
            3 => sides == (true, false),
            4 => validators.contains(&from) && validators.contains(&to),
            _ => dice.percent(30),
        };
        if is_cut {
            cluster.cut_one_way(from, to);
        }
    }
}
