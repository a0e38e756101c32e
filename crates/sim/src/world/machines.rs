//! Faults of honest machines, which their validators must find out for themselves: reboots, old disks that nobody
//! declares, and clocks that are far wrong.
//!
//! Any machine may reboot. But safety is owed only for one unnoticed rollback at a time, and one wrong clock. So those
//! strike one *victim*, and while its clock may be stepped, all the others are right.

use super::Scene;
use crate::MemoryDisk;
use lantern_checker::Fault;
use lantern_protocol::{Millis, ValidatorId};
use lantern_validator_rules::Restore;

const STEPS: [i64; 7] = [-86_400_000, -20_000, -3_000, 0, 3_000, 8_000, 86_400_000];

pub struct Machines {
    /// The mean time between strikes of each kind.
    gap: Millis,
    victim: Option<ValidatorId>,
    backup: Option<MemoryDisk>,
    pub steps_clock: bool,
}

impl Machines {
    pub fn new(scene: &mut Scene) -> Self {
        let victim = scene.plan.forgetful.first().copied();
        let steps_clock = victim.is_some() && scene.dice.percent(50);
        if let Some(victim) = victim.filter(|_| steps_clock) {
            scene.cluster.unpin_clock(victim);
        }
        Self {
            gap: scene.dice.pick(&[2_000, 4_000, 8_000]),
            victim,
            backup: None,
            steps_clock,
        }
    }

    pub fn beat(&mut self, scene: &mut Scene) {
        let span = scene.dice.within(1..=1_000);
        if scene.happens(self.gap) {
            let one = vec![scene.dice.pick(&scene.plan.honest)];
            let is_blackout = scene.dice.percent(25);
            for id in if is_blackout {
                scene.plan.honest.clone()
            } else {
                one
            } {
                scene.take_down(id, Fault::Crash, span);
                scene.cluster.reboot(id);
            }
        }

        let Some(victim) = self.victim else { return };
        if self.steps_clock && scene.happens(self.gap) {
            let ahead = scene.dice.pick(&STEPS);
            (scene.cluster).narrate(format_args!("validator {victim}: {ahead} ms ahead"));
            scene.cluster.reach("clock_stepped");
            scene.cluster.skew(victim, ahead);
        }

        if scene.happens(self.gap / 2) {
            let newer = scene.cluster.disk(victim).clone();
            if let Some(backup) = self.backup.replace(newer) {
                let quarantine = Restore::quarantine(&scene.cluster.founding.network);
                let span = span + if self.steps_clock { quarantine } else { 0 };
                scene.take_down(victim, Fault::Amnesia, span);
                scene.cluster.roll_back_in_silence(victim, backup);
                if scene.dice.percent(60) {
                    scene.cluster.reach("rolled_back_unwitnessed");
                    scene.cluster.reboot(victim);
                }
            }
        }
    }
}
