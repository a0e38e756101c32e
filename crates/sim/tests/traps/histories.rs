//! A random walk of what operators do to one seat, on two machines. Most starts are cut off from their peers at first, so none
//! can save them. One that keeps its life must hold every vote of that life.

use super::*;
use lantern_protocol::{Life, wire::LifeStage};
use lantern_sim::{Conditions, Dice, MemoryDisk, Party};
use lantern_validator_rules::anchor::Row;

const STEPS: usize = 40;

struct Walk {
    cluster: Cluster,
    dice: Dice,
    snapshots: Vec<MemoryDisk>,
    dumps: Vec<Row>,
    /// The life in which the seat voted for each wallet's payment.
    votes: Vec<Life>,
}

impl Walk {
    /// Does one thing to a stopped `machine`, or to the database. That never goes back unnoticed.
    fn meddle(&mut self, machine: Party) {
        let act = self.dice.below(12);
        let [snapshot, dump] = [self.snapshots.len(), self.dumps.len()].map(|count| {
            let age = self.dice.below(count.min(5));
            count - 1 - age
        });
        println!("machine {machine}: act {act}, snapshot {snapshot}, dump {dump}");
        let (cluster, snapshot) = (&mut self.cluster, self.snapshots[snapshot].clone());
        match act {
            0..=3 => cluster.roll_back_in_silence(machine, snapshot),
            4 => cluster.wipe(machine),
            5 => cluster.reboot(machine),
            6 => cluster.forget_anchor(machine),
            7 => cluster.name_anchor(machine),
            8 => {
                let restored = self.dumps[dump].head().map_or(Row::Empty, Row::Restored);
                cluster.set_anchor_row(0, restored);
            }
            _ => {}
        }
    }

    fn start_apart(&mut self, machine: Party) {
        let span = self.dice.pick(&[20, 200, 5_000]);
        let cluster = &mut self.cluster;
        cluster.isolate(machine);
        if self.dice.percent(25) {
            cluster.divert(1, machine);
            cluster.mend(machine, 1);
        }
        cluster.start(machine);
        cluster.run(span);
        if !cluster.is_running(machine) {
            return;
        }
        let safety = cluster.validator(machine).safety();
        println!("  {:?} at {:?}", safety.life_stage(), safety.position());
        if safety.life_stage() == LifeStage::Restarting {
            for (wallet, &life) in self.votes.iter().enumerate() {
                let lane = (cluster.founding.transfer(wallet, 0, 0, 1).transfer).lane();
                let is_held = safety.locks().of(&lane).is_some();
                assert!(
                    is_held || safety.life() != Some(life),
                    "a life forgot a vote"
                );
            }
        }
    }

    fn join_and_vote(&mut self, machine: Party) {
        let cluster = &mut self.cluster;
        cluster.heal();
        ALL[1..].iter().for_each(|&it| cluster.divert(it, machine));
        joins(cluster, machine);
        cluster.run(100);
        self.snapshots.push(cluster.disk(machine).clone());
        cluster.divert(cluster.client(), machine);
        let payment = cluster.founding.transfer(self.votes.len(), 0, 0, 1);
        let batch = cluster.batch_under(cluster.lineup_for(&[0]), &[payment]);
        cluster.vote(0, &batch).expect("it votes");
        self.votes.push(lives::life(cluster, machine));
        println!("  votes in {:?}", self.votes.last());
    }
}

fn walk(seed: u64) {
    println!("seed {seed}");
    let founding = Founding::new(4, &[100; STEPS], Parameters::default());
    let mut cluster = Cluster::stopped(founding, Conditions::default(), seed);
    cluster.anchor(0);
    let (snapshots, dumps) = (vec![cluster.disk(0).clone()], vec![cluster.anchor_row(0)]);
    cluster.loses_finishing = true;
    ALL[1..].iter().for_each(|&id| cluster.start(id));
    let machines = [0, cluster.add_twin(0)];
    cluster.wipe(machines[1]);
    cluster.reboot(machines[1]);
    if seed.is_multiple_of(2) {
        cluster.forget_anchor(0);
    }
    let mut walk = Walk {
        cluster,
        dice: Dice::new(seed),
        snapshots,
        dumps,
        votes: Vec::new(),
    };
    for _ in 0..STEPS {
        let machine = machines[walk.dice.below(5) / 4];
        walk.meddle(machine);
        walk.start_apart(machine);
        if walk.dice.below(3) == 0 {
            walk.join_and_vote(machine);
        }
        walk.cluster.crash(machine);
        walk.cluster.run(100);
        walk.snapshots.push(walk.cluster.disk(machine).clone());
        walk.dumps.push(walk.cluster.anchor_row(0));
    }
}

/// `WALKS` runs more.
#[test]
fn a_start_that_keeps_its_life_holds_all_its_votes() {
    let walks = std::env::var("WALKS").map_or(20, |it| it.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(|| walk(seed)).is_err();
    assert_eq!(Vec::from_iter((0..walks).filter(fails)), [0; 0]);
}
