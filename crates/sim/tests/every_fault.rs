//! Plays the timetable of `scenarios/every-fault.toml` in simulated time, and holds it to that file's limits.
//!
//! The validators, their liar and the gateways are the real rules. The load is light, and work takes no time. So this shows that the
//! recoveries fit between the faults, on any machine, and not that a machine is fast enough.

use lantern_gateway_rules::{Effect, Gateway, Input, Settings};
use lantern_protocol::{Millis, Parameters, ValidatorId, Verify as _};
use lantern_sim::{Cluster, Founding, MemoryDisk, Party, liars::Kind};
use serde::Deserialize;
use std::collections::BTreeMap;

const PAY_EVERY: Millis = 100;
/// How long a wallet waits before it tries the next gateway.
const PATIENCE: Millis = 1_000;
const STEP: Millis = 5;

#[derive(Deserialize)]
struct Scenario {
    faults: Vec<Episode>,
    network: Shape,
    load: Load,
    limits: BTreeMap<String, Limit>,
}

#[derive(Deserialize)]
struct Shape {
    validators: ValidatorId,
    faulty: String,
    gateways: usize,
    checkpoint_turn_ms: Millis,
}

#[derive(Deserialize)]
struct Load {
    seconds: Millis,
}

#[derive(Deserialize)]
struct Limit {
    at_most: Millis,
}

#[derive(Deserialize)]
struct Episode {
    from: Millis,
    until: Millis,
    fault: String,
    #[serde(default)]
    validators: Vec<ValidatorId>,
    #[serde(default)]
    gateways: Vec<usize>,
}

struct Run {
    cluster: Cluster,
    /// Each has no rules while it is dead.
    gateways: Vec<(Party, Option<Gateway>)>,
    backups: BTreeMap<ValidatorId, MemoryDisk>,
    /// For each wallet that lacks its receipt: when it was due, and how often it has been sent.
    open: BTreeMap<usize, (Millis, u64)>,
    waits: Vec<Millis>,
}

impl Run {
    fn start_gateway(&mut self, index: usize) {
        let (party, rules) = &mut self.gateways[index];
        let (network, seed) = (self.cluster.founding.network.clone(), self.cluster.now());
        let fresh = || Gateway::new(network, Settings::default(), seed << 8 | u64::from(*party));
        rules.get_or_insert_with(fresh);
    }

    fn begin(&mut self, episode: &Episode) {
        let cluster = &mut self.cluster;
        let span = (episode.until - episode.from) * 1_000;
        for &id in &episode.validators {
            match &episode.fault[..] {
                "kill" => cluster.crash(id),
                "pause" => cluster.pause(id, span),
                "starve" => cluster.fall_behind(id, PATIENCE),
                "wipe" => cluster.wipe(id),
                "snapshot" | "backup" => {
                    match episode.fault == "backup" {
                        true => cluster.crash(id),
                        false => cluster.pause(id, span),
                    }
                    self.backups.insert(id, cluster.disk(id).clone());
                }
                "rollback" => cluster.roll_back(id, self.backups[&id].clone(), true),
                "silent_rollback" => cluster.roll_back_in_silence(id, self.backups[&id].clone()),
                // A process salvages a damaged log, and recovers with what is left.
                "damage" => cluster.roll_back(id, cluster.disk(id).clone(), true),
                "outage" | "partition" => {}
                other => panic!("the fault {other} is not simulated"),
            }
        }
        for &index in episode.gateways.iter().filter(|_| episode.fault == "kill") {
            self.gateways[index].1 = None;
        }
    }

    fn end(&mut self, episode: &Episode) {
        for &id in &episode.validators {
            (episode.fault == "starve").then(|| self.cluster.fall_behind(id, 0));
            self.cluster.start(id);
        }
        (episode.gateways.iter()).for_each(|&index| self.start_gateway(index));
    }

    /// The victims of each fault of links reach only each other. A paused gateway reaches nobody.
    fn cut_links<'a>(&mut self, under_way: impl Iterator<Item = &'a Episode>) {
        self.cluster.heal();
        let gateways = Vec::from_iter(self.gateways.iter().map(|it| it.0));
        let cuts = |it: &&Episode| match &it.fault[..] {
            "pause" => it.validators.is_empty(),
            fault => ["outage", "cut", "partition"].contains(&fault),
        };
        for episode in under_way.filter(cuts) {
            let mut side = episode.validators.clone();
            side.extend(episode.gateways.iter().map(|&index| gateways[index]));
            let all = self.cluster.validators().chain(gateways.iter().copied());
            for other in all.filter(|it| !side.contains(it)) {
                side.iter().for_each(|&one| self.cluster.cut(one, other));
            }
        }
    }

    fn send_what_is_due(&mut self) {
        let (now, founding) = (self.cluster.now(), &self.cluster.founding);
        let is_due = |it: &(_, &mut (Millis, u64))| now >= it.1.0 + it.1.1 * PATIENCE;
        for (&wallet, (_, tries)) in self.open.iter_mut().filter(is_due) {
            let count = self.gateways.len();
            let (party, rules) = &mut self.gateways[(wallet + *tries as usize) % count];
            *tries += 1;
            let transfers = vec![founding.transfer(wallet, 0, 0, 1)];
            let input = Input::Submit {
                client: wallet as u64,
                ticket: *tries << 32 | wallet as u64,
                transfers: transfers.verified(&founding.network).unwrap(),
            };
            if let Some(rules) = rules {
                rules.handle(self.cluster.time(*party), input);
            }
        }
    }

    fn drive_gateways(&mut self) {
        while let Some((party, from, answer)) = self.cluster.take_reply() {
            if let Some((_, Some(rules))) = self.gateways.iter_mut().find(|it| it.0 == party) {
                rules.handle(self.cluster.time(party), Input::Reply(from, answer));
            }
        }
        for (party, rules) in &mut self.gateways {
            let Some(rules) = rules else { continue };
            rules.tick(self.cluster.time(*party));
            while let Some(effect) = rules.poll() {
                match effect {
                    Effect::Send { to, ask } => self.cluster.send(*party, to, &ask),
                    Effect::Confirmed { ticket, .. } => {
                        let ended = self.open.remove(&(ticket as u32 as usize));
                        (self.waits).extend(ended.map(|(due, _)| self.cluster.now() - due));
                    }
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn every_recovery_ends_and_no_payment_misses_its_limit() {
    let text = include_str!("../../../scenarios/every-fault.toml");
    let scenario: Scenario = toml::from_str(text).unwrap();
    let (shape, span) = (&scenario.network, scenario.load.seconds * 1_000);
    let parameters = Parameters {
        checkpoint_turn_ms: shape.checkpoint_turn_ms,
        checkpoint_bytes: 200_000,
        ..Parameters::default()
    };
    let balances = vec![100; (span / PAY_EVERY) as usize + 1];
    let mut cluster = Cluster::new(Founding::new(
        shape.validators.into(),
        &balances,
        parameters,
    ));
    let liar = shape.validators - 1;
    assert_eq!(shape.faulty, "1:worst");
    cluster.corrupt(liar, Some(Kind::Worst));
    cluster.conditions.sync = 10;
    let gateways = Vec::from_iter((0..shape.gateways).map(|_| (cluster.add_client(), None)));
    gateways.iter().for_each(|it| cluster.list(it.0));
    cluster.spread_over_regions();
    let mut run = Run {
        cluster,
        gateways,
        backups: BTreeMap::new(),
        open: BTreeMap::new(),
        waits: Vec::new(),
    };
    (0..shape.gateways).for_each(|index| run.start_gateway(index));

    let limit = |key| scenario.limits[key].at_most;
    for elapsed in (0..span + limit("confirm_ms.max")).step_by(STEP as usize) {
        if elapsed.is_multiple_of(1_000) {
            let (second, faults) = (elapsed / 1_000, scenario.faults.iter());
            (faults.clone().filter(|it| it.until == second)).for_each(|it| run.end(it));
            (faults.clone().filter(|it| it.from == second)).for_each(|it| run.begin(it));
            run.cut_links(faults.filter(|it| (it.from..it.until).contains(&second)));
        }
        if elapsed < span && elapsed.is_multiple_of(PAY_EVERY) {
            let wallet = 1 + (elapsed / PAY_EVERY) as usize;
            run.open.insert(wallet, (run.cluster.now(), 0));
        }
        run.send_what_is_due();
        run.cluster.run(STEP);
        run.drive_gateways();
    }

    assert_eq!(run.cluster.violations(), [""; 0]);
    let idle = Vec::from_iter((0..liar).filter(|&id| !run.cluster.is_voting(id)));
    assert!(idle.is_empty(), "{idle:?} never recovered");
    assert_eq!(run.open.len(), 0, "so many got no receipt");
    for id in 0..liar {
        assert_eq!(run.cluster.account(id, 0).balance, 100 + span / PAY_EVERY);
    }
    run.waits.sort_unstable();
    let [median, slowest] = [run.waits.len() / 2, run.waits.len() - 1].map(|at| run.waits[at]);
    println!("the median took {median} ms, and the slowest {slowest}");
    assert!(median <= limit("confirm_ms.p50") && slowest <= limit("confirm_ms.max"));
}
