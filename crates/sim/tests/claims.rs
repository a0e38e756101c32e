//! Liars who claim new lives without pause, differently to each peer, and never vote. So every honest validator is needed, and no two
//! have the same floors. Payments, reads, finishing, checkpoints and a roster must go on as they do beside liars who are only silent.

use lantern_gateway_rules::{Call, Effect, Gateway, Input, Response, Settings};
use lantern_protocol::{
    Millis, Nonce, Parameters, Query, ValidatorId, Verify as _,
    wire::{Claims, Request},
};
use lantern_sim::{Cluster, Founding, Party};
use lantern_validator_rules::Event;
use std::collections::BTreeMap;

const SPAN: Millis = 40_000;
/// A gateway starts at each of these times, and is given work for a second.
const STARTS: [Millis; 2] = [17_000, 29_000];
const CLAIM_EVERY: Millis = 250;
const READ_EVERY: Millis = 250;
/// Across the world, and through a sync.
const LONGEST_ROUND_TRIP: Millis = 250;
const ABANDON_AT: Millis = 20_000;

/// Which gateway is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Via {
    Steady,
    /// One that has just started.
    New,
    /// One whose questions about claims are all lost, so that it learns of them only by being refused.
    Deaf,
}

#[derive(Debug, Default)]
struct Outcome {
    /// How long each payment took, and each read.
    payments: BTreeMap<Via, Vec<Millis>>,
    reads: BTreeMap<Via, Vec<Millis>>,
    unanswered: usize,
    finished_after: Option<Millis>,
    checkpoints: u64,
    has_new_roster: bool,
    /// The floors for the first liar, among honest validators.
    distinct_floors: usize,
}

struct Run {
    cluster: Cluster,
    liars: Vec<ValidatorId>,
    honest: Vec<ValidatorId>,
    gateways: BTreeMap<Via, (Party, Gateway)>,
    /// When each ticket began.
    open: BTreeMap<u64, Millis>,
    next_wallet: usize,
    outcome: Outcome,
}

impl Run {
    fn new(size: usize, rate: usize, has_liars: bool) -> Self {
        let parameters = Parameters {
            checkpoint_turn_ms: 6_000,
            checkpoint_bytes: 50_000,
            ..Parameters::default()
        };
        let balances = vec![100; (rate + 10) * (SPAN / 1_000 + 1) as usize];
        let mut cluster = Cluster::new(Founding::new(size, &balances, parameters));
        let (liars, honest): (Vec<_>, _) = cluster
            .validators()
            .partition(|id| has_liars && id % 3 == 1);
        for &liar in &liars {
            cluster.corrupt(liar, None);
            cluster.crash(liar);
        }
        cluster.conditions.sync = 10;
        cluster.spread_over_regions();
        Self {
            cluster,
            liars,
            honest,
            gateways: BTreeMap::new(),
            open: BTreeMap::new(),
            next_wallet: 2,
            outcome: Outcome::default(),
        }
    }

    /// Each liar gives each honest validator a claim of its own, above all that it has given so far.
    fn claim(&mut self, elapsed: Millis) {
        for &liar in &self.liars {
            for &peer in &self.honest {
                if (elapsed + Millis::from(liar + peer)).is_multiple_of(CLAIM_EVERY) {
                    let claim = self
                        .cluster
                        .founding
                        .claim(liar, 1 + elapsed * 1_000 + u64::from(peer));
                    self.cluster
                        .tell(liar, [peer], Request::Lodge(Claims(vec![claim])));
                }
            }
        }
    }

    fn start_gateway(&mut self, via: Via) {
        let party = self.cluster.add_client();
        self.cluster.list(party);
        let network = self.cluster.founding.network.clone();
        let gateway = Gateway::new(network, Settings::default(), party.into());
        self.gateways.insert(via, (party, gateway));
    }

    /// Asks for a payment from a new wallet, or a read of one.
    fn ask(&mut self, via: Via, is_read: bool) {
        let (wallet, founding) = (self.next_wallet, &self.cluster.founding);
        self.next_wallet += 1;
        let (client, ticket) = (wallet as u64, wallet as u64);
        let input = if is_read {
            let (nonce, account) = (Nonce::default(), founding.address(wallet));
            Input::Call {
                client,
                ticket,
                call: Call::Read(Query { nonce, account }),
            }
        } else {
            let transfers = vec![founding.transfer(wallet, 0, 0, 1)]
                .verified(&founding.network)
                .unwrap();
            Input::Submit {
                client,
                ticket,
                transfers,
            }
        };
        self.open.insert(ticket, self.cluster.now());
        let (party, gateway) = self.gateways.get_mut(&via).unwrap();
        gateway.handle(self.cluster.time(*party), input);
    }

    fn drive_gateways(&mut self) {
        while let Some((party, from, answer)) = self.cluster.take_reply() {
            if let Some((_, gateway)) = self.gateways.values_mut().find(|it| it.0 == party) {
                gateway.handle(self.cluster.time(party), Input::Reply(from, answer));
            }
        }
        for (&via, (party, gateway)) in &mut self.gateways {
            gateway.tick(self.cluster.time(*party));
            while let Some(effect) = gateway.poll() {
                let (ticket, times) = match effect {
                    Effect::Send { to, ask } => {
                        if via != Via::Deaf || !matches!(ask.request, Request::Claims(..)) {
                            self.cluster.send(*party, to, &ask);
                        }
                        continue;
                    }
                    Effect::Confirmed { ticket, .. } => (ticket, &mut self.outcome.payments),
                    Effect::Answered {
                        ticket,
                        result: Ok(Response::Read(_)),
                    } => (ticket, &mut self.outcome.reads),
                    _ => continue,
                };
                let began = self.open.remove(&ticket).unwrap();
                times
                    .entry(via)
                    .or_default()
                    .push(self.cluster.now() - began);
            }
        }
    }
}

/// `rate` is in payments a second.
fn run(size: usize, rate: usize, claims: bool) -> Outcome {
    let mut run = Run::new(size, rate, true);
    let draft = run.cluster.draft(0, 1);
    [Via::Steady, Via::Deaf]
        .into_iter()
        .for_each(|via| run.start_gateway(via));
    for elapsed in 0..SPAN + 3_000 {
        if STARTS.contains(&elapsed) {
            run.start_gateway(Via::New);
        }
        let is_new = STARTS.iter().any(|&at| (at..at + 1_000).contains(&elapsed));
        let via = if is_new { Via::New } else { Via::Steady };
        let due = |elapsed: Millis| elapsed.min(SPAN) as usize * rate / 1_000;
        (due(elapsed)..due(elapsed + 1)).for_each(|_| run.ask(via, false));
        if elapsed < SPAN && elapsed.is_multiple_of(READ_EVERY) {
            run.ask(via, true);
            run.ask(Via::Deaf, false);
        }
        if claims {
            run.claim(elapsed);
        }

        let cluster = &mut run.cluster;
        if elapsed == ABANDON_AT {
            let batch = cluster.batch(&[cluster.founding.transfer(1, 0, 1, 1)]);
            cluster.tell(cluster.client(), run.honest.clone(), Request::Vote(batch));
            (run.honest.iter()).for_each(|&id| cluster.approve(id, Some(&draft)));
        }
        if elapsed > ABANDON_AT && cluster.account(0, 1).next == 1 {
            run.outcome
                .finished_after
                .get_or_insert(elapsed - ABANDON_AT);
        }
        cluster.run(1);
        run.drive_gateways();
    }

    let cluster = &run.cluster;
    assert_eq!(cluster.violations(), [""; 0]);
    let floor = |&id: &ValidatorId| cluster.validator(id).safety().floor(run.liars[0]);
    Outcome {
        unanswered: run.open.len(),
        checkpoints: cluster.count(0, Event::Checkpointed),
        has_new_roster: run
            .honest
            .iter()
            .all(|&id| cluster.rosters(id).id() == draft.id()),
        distinct_floors: std::collections::BTreeSet::from_iter(run.honest.iter().map(floor)).len(),
        ..run.outcome
    }
}

fn percentile(times: &[Millis], percent: usize) -> Millis {
    let mut times = times.to_vec();
    times.sort_unstable();
    times[(times.len() - 1) * percent / 100]
}

fn compare(size: usize, rate: usize) {
    let [silent, claiming] = [false, true].map(|claims| run(size, rate, claims));
    for (liars, it) in [("silent", &silent), ("claiming", &claiming)] {
        for (kind, times) in [("payments", &it.payments), ("reads", &it.reads)] {
            for (via, times) in times {
                let [p50, p99, most] = [50, 99, 100].map(|percent| percentile(times, percent));
                println!(
                    "{size} validators, {liars} liars, {via:?} {kind}: p50 {p50}, p99 {p99}, most {most} ms"
                );
            }
        }
        let (finished, checkpoints) = (it.finished_after, it.checkpoints);
        println!(
            "{size} validators, {liars} liars: finished in {finished:?} ms, {checkpoints} checkpoints"
        );
    }

    assert_eq!(claiming.distinct_floors, size - (size - 1) / 3);
    assert_eq!(claiming.unanswered, 0);
    for times in claiming
        .reads
        .values()
        .chain([&claiming.payments[&Via::Steady]])
    {
        assert!(percentile(times, 99) < 1_000);
    }
    // A new gateway is wary of what it may have forgotten. Beside silent validators that alone takes it to about a second.
    let [usual, new] = [&silent, &claiming].map(|it| percentile(&it.payments[&Via::New], 100));
    assert!(new <= usual + LONGEST_ROUND_TRIP);
    assert!(percentile(&claiming.payments[&Via::Deaf], 100) < 2_000);
    assert!(claiming.finished_after.is_some_and(|took| took < 3_000));
    assert!(claiming.checkpoints >= silent.checkpoints.max(2));
    assert!(claiming.has_new_roster);
}

#[test]
fn liars_who_claim_without_pause_hold_up_nothing_among_thirteen() {
    compare(13, 100);
}

#[test]
#[ignore = "it takes minutes: see journal/decisions/building-lineups.md"]
fn nor_among_a_hundred() {
    compare(100, 200);
}

/// A report lists only what was locked before the floor rose, and nearly all of that settles before it is sent.
#[test]
fn a_recovery_under_load_is_sent_none_of_the_locks_in_flight() {
    let mut run = Run::new(7, 1_000, false);
    run.start_gateway(Via::Steady);
    let mut in_flight = 0;
    for elapsed in 0..14_000 {
        if elapsed == 2_000 {
            run.cluster.wipe(0);
            run.cluster.start(0);
        }
        if !run.cluster.is_voting(0) {
            in_flight = run.cluster.validator(1).status().locked;
        }
        run.ask(Via::Steady, false);
        run.cluster.run(1);
        run.drive_gateways();
    }
    assert!(
        run.cluster.is_voting(0) && in_flight > 50,
        "{in_flight} locks were in flight"
    );
    assert_eq!(run.cluster.reported_locks(), 0);
    assert!(percentile(&run.outcome.payments[&Via::Steady], 100) < 1_000);
}
