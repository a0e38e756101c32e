//! Anchors for some of the honest validators, the faults of those anchors, and the faults that only an anchor survives.
//!
//! Any anchor may be slow, dead or emptied. An anchored validator that may lose its disk also gets old disks whose witness
//! agrees, snapshots of its memory, and a twin. It stays honest through all that, and is not among the `f`. Nothing is owed if
//! an anchor and its disk both go back, so only the others' anchors are restored at any time. The rest are restored to
//! just before a standby took over, while the process that it replaced sleeps.

use super::Scene;
use crate::{MemoryDisk, Party};
use lantern_checker::{Event, Fault};
use lantern_protocol::{Millis, ValidatorId};
use lantern_validator_rules::anchor::Row;
use std::collections::BTreeMap;

const LATENCIES: [Millis; 5] = [1, 1, 10, 100, 1_500];

/// A pause cannot be cut short, so a long one is renewed at each beat.
const NAP: Millis = 5 * super::STEP;

pub struct Anchors {
    /// The mean time between strikes of each kind.
    gap: Millis,
    anchored: Vec<ValidatorId>,
    rows: BTreeMap<ValidatorId, Row>,
    disks: BTreeMap<ValidatorId, MemoryDisk>,
    /// A second machine for each anchored validator that may lose its disk.
    twins: BTreeMap<ValidatorId, Party>,
    /// Those whose twins have been started.
    twinned: Vec<ValidatorId>,
    has_takeovers: bool,
    /// For each that sleeps while a standby takes over: its row, from before the claim.
    taken_over: BTreeMap<ValidatorId, Row>,
}

fn claim(row: Row) -> Option<u64> {
    row.head().map(|head| head.claim())
}

fn divert_all(scene: &mut Scene, host: Party) {
    (0..scene.cluster.parties() as Party).for_each(|caller| scene.cluster.divert(caller, host));
}

impl Anchors {
    pub fn new(scene: &mut Scene, has_takeovers: bool) -> Self {
        let Scene {
            dice,
            plan,
            cluster,
            ..
        } = scene;
        let share = dice.pick(&[40, 70, 100]);
        let mut anchored = plan.honest.clone();
        anchored.retain(|_| dice.percent(share));
        anchored.iter().for_each(|&id| cluster.anchor(id));

        let forgetful = anchored.iter().filter(|id| plan.forgetful.contains(id));
        Self {
            gap: dice.pick(&[1_500, 4_000, 12_000]),
            twins: forgetful.map(|&id| (id, cluster.add_machine(id))).collect(),
            anchored,
            rows: BTreeMap::new(),
            disks: BTreeMap::new(),
            twinned: Vec::new(),
            has_takeovers,
            taken_over: BTreeMap::new(),
        }
    }

    pub fn beat(&mut self, scene: &mut Scene) {
        if !self.anchored.is_empty() && scene.happens(self.gap / 2) {
            let id = scene.dice.pick(&self.anchored);
            self.strike_anchor(scene, id);
        }
        for (id, twin) in self.twins.clone() {
            if self.taken_over.contains_key(&id) {
                self.go_on_with_takeover(scene, id, twin);
            } else if self.has_takeovers
                && !self.twinned.contains(&id)
                && scene.cluster.is_voting(id)
                && scene.happens(1_500)
            {
                self.begin_takeover(scene, id, twin);
            } else if scene.happens(self.gap / 2) {
                self.strike_machine(scene, id, twin);
            }
        }
    }

    fn strike_anchor(&mut self, scene: &mut Scene, id: ValidatorId) {
        let Scene {
            dice,
            plan,
            cluster,
            ..
        } = scene;
        let row = cluster.anchor_row(id);
        match dice.below(6) {
            0..=2 => {
                let (latency, is_down) = (dice.pick(&LATENCIES), dice.percent(25));
                cluster.narrate(format_args!("anchor {id}: {latency} ms, down: {is_down}"));
                cluster.set_anchor_latency(id, latency);
                cluster.set_anchor_down(id, is_down);
            }
            // That leaves only a doubt, which is owed to one unnoticed rollback at a time.
            3 if !plan.forgetful.iter().skip(1).any(|other| *other == id) => {
                cluster.narrate(format_args!("anchor {id}: emptied"));
                cluster.reach("anchor_emptied");
                cluster.set_anchor_row(id, Row::Empty);
            }
            _ if plan.forgetful.contains(&id) => {}
            // A row from before a claim would make it recover, and too many may be doing that.
            _ => {
                if let Some(backup) = self.rows.insert(id, row)
                    && claim(backup) == claim(row)
                {
                    cluster.narrate(format_args!("anchor {id}: restored"));
                    cluster.reach("anchor_restored");
                    cluster.set_anchor_row(id, backup);
                }
            }
        }
    }

    fn strike_machine(&mut self, scene: &mut Scene, id: ValidatorId, twin: Party) {
        let is_voting = scene.cluster.is_voting(id);
        let span = scene.dice.within(1..=5_000);
        let Some(backup) = self.disks.remove(&id) else {
            if is_voting {
                self.disks.insert(id, scene.cluster.disk(id).clone());
            }
            return;
        };

        match scene.dice.below(3) {
            0 if is_voting => {
                (scene.cluster).narrate(format_args!("validator {id}: an old memory resumes"));
                scene.cluster.reach("resumed_a_snapshot");
                scene.record(&Event::Fault(id, Fault::Amnesia));
                scene.cluster.resume_snapshot(id, backup);
            }
            1 => {
                scene.take_down(id, Fault::Amnesia, span / 5);
                scene.cluster.roll_back(id, backup, false);
            }
            _ => {
                let disk = match scene.dice.percent(50) {
                    true => backup,
                    false => scene.cluster.disk(id).clone(),
                };
                (scene.cluster).narrate(format_args!("validator {id}: its twin {twin} starts"));
                scene.cluster.reach("anchored_twins");
                scene.record(&Event::Fault(id, Fault::Amnesia));
                scene.cluster.roll_back(twin, disk, false);
                scene.cluster.start(twin);
                self.twinned.push(id);

                if scene.dice.percent(50) {
                    (scene.cluster).pause(id, span.min(scene.plan.storm - scene.now()));
                }
                for caller in 0..scene.cluster.parties() as Party {
                    scene.cluster.divert(caller, scene.dice.pick(&[id, twin]));
                }
            }
        }
    }

    fn begin_takeover(&mut self, scene: &mut Scene, id: ValidatorId, twin: Party) {
        (scene.cluster).narrate(format_args!(
            "validator {id}: sleeps, and its standby {twin} starts"
        ));
        scene.record(&Event::Fault(id, Fault::Amnesia));
        scene.cluster.pause(id, NAP);
        scene.cluster.wipe(twin);
        scene.cluster.start(twin);
        divert_all(scene, twin);
        self.twinned.push(id);
        self.taken_over.insert(id, scene.cluster.anchor_row(id));
    }

    fn go_on_with_takeover(&mut self, scene: &mut Scene, id: ValidatorId, twin: Party) {
        let row = scene.cluster.anchor_row(id);
        scene.cluster.pause(id, NAP);
        if claim(row) == claim(self.taken_over[&id]) {
            self.taken_over.insert(id, row);
        } else if scene.happens(if scene.cluster.is_voting(twin) {
            1_000
        } else {
            30_000
        }) {
            self.undo_takeover(scene, id, twin);
        }
    }

    fn undo_takeover(&mut self, scene: &mut Scene, id: ValidatorId, twin: Party) {
        let Some(row) = self.taken_over.remove(&id) else {
            return;
        };
        (scene.cluster).narrate(format_args!("anchor {id}: restored to before the takeover"));
        if scene.cluster.is_voting(twin) {
            scene.cluster.reach("takeover_undone");
        }
        scene.record(&Event::Fault(id, Fault::Amnesia));
        scene.cluster.crash(twin);
        scene.cluster.set_anchor_row(id, row);
        scene.cluster.wake_after_twin(id);
        divert_all(scene, id);
    }

    /// The anchors come back, and each operator stops the twin and restarts the first machine.
    pub fn mend(mut self, scene: &mut Scene) {
        for &id in &self.anchored {
            scene.cluster.set_anchor_latency(id, 2);
            scene.cluster.set_anchor_down(id, false);
        }
        for (id, twin) in self.twins.clone() {
            if self.taken_over.contains_key(&id) {
                self.undo_takeover(scene, id, twin);
            } else if self.twinned.contains(&id) {
                scene.cluster.crash(twin);
                divert_all(scene, id);
                scene.cluster.crash(id);
                scene.cluster.start(id);
            }
        }
    }
}
