//! How long reads and abandoned transfers take across four regions, in simulated time: `waits [NAME=NUMBER]...`.
//!
//! Work takes no time here, so a committee of 100 needs one core, and the figures show only what the rules wait for.
//! [`SETTINGS`] has the names. Each region has a gateway.

use lantern_gateway_rules::{Call, Effect, Gateway, Input, Response, Settings};
use lantern_protocol::{
    Millis, Nonce, Parameters, Query, SignedTransfer, ValidatorId, Verify,
    wire::{Reply, Request},
};
use lantern_sim::{Cluster, Founding, Party, Strained, liars::Kind};
use lantern_validator_rules::{self as rules, Machine};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use std::collections::BTreeMap;

/// Each with its default. From `payments` on, they are rates a second.
const SETTINGS: [(&str, usize); 15] = [
    ("seed", 0),
    ("seconds", 10),
    ("validators", 31),
    // Whether the `f` faulty validators are the worst liars, and not dark.
    ("attacking", 0),
    // If not zero, one honest validator is [`Strained`], and has time for so many of its peers' transfers a second.
    ("strained", 0),
    // The ms that their requests wait there at least, and between its ticks.
    ("lag", 600),
    ("tick", 300),
    // Whether readers take compact proofs, and from what length those are shortened.
    ("compact", 1),
    ("proof_bytes", 24 << 10),
    ("payments", 500),
    ("reads", 100),
    // Honest senders that reach 40% of the validators, and vanish.
    ("crashes", 150),
    // Senders that show a shop's payment to half of the validators, and a rival to the rest.
    ("equivocators", 0),
    // Senders that pay themselves, and withhold, crash or equivocate.
    ("hostile", 0),
    // Abandoned payments to one account, which is then read beside every honest read.
    ("pile", 0),
];

/// The first wallets are shops, and the next has the pile.
const SHOPS: usize = 8;
/// The traffic comes in steps of this length.
const STEP: Millis = 20;
/// How long the traffic runs before it is timed, and how long is left for the last of it.
const WARM_UP: Millis = 5_000;
const DRAIN: Millis = 30_000;

struct Run {
    settings: BTreeMap<String, usize>,
    cluster: Cluster,
    dice: Xoshiro256PlusPlus,
    honest: Vec<ValidatorId>,
    gateways: BTreeMap<Party, Gateway>,
    /// The addresses of honest senders that crash, and of hostile ones.
    strangers: [Vec<Party>; 2],
    next_wallet: usize,
    next_ticket: u64,
    /// Each read's query, to ask again if the gateway gives up.
    queries: BTreeMap<u64, Query>,
    /// When each began, and whether a read is of a shop. An abandoned transfer has its sender, and the validator at which it is watched.
    reading: BTreeMap<u64, (Millis, bool)>,
    abandoned: Vec<(Millis, usize, ValidatorId)>,
    /// Of quiet accounts, and of shops.
    read_times: [Vec<Millis>; 2],
    proof_lengths: Vec<usize>,
    abandoned_times: Vec<Millis>,
}

/// A liar less its floods, which would only slow the simulator.
struct WithoutFloods(Box<dyn Machine>);

impl Machine for WithoutFloods {
    fn handle(&mut self, now: rules::Time, input: rules::Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<rules::Effect> {
        std::iter::from_fn(|| self.0.poll()).find(|effect| match effect {
            rules::Effect::Request(_, ask) => !matches!(
                ask.request,
                Request::Vote(_) | Request::Finish(_) | Request::Payments { .. }
            ),
            rules::Effect::Reply(_, answer) => {
                !matches!(answer.reply, Reply::AccountInfo(_) | Reply::Relayed(_))
            }
            _ => true,
        })
    }

    fn validator(&self) -> &rules::Validator {
        self.0.validator()
    }
}

/// It knows that its links to these peers are open, as a process does.
struct Linked(Box<dyn Machine>, Option<Vec<ValidatorId>>);

impl Machine for Linked {
    fn handle(&mut self, now: rules::Time, input: rules::Input) {
        if let Some(peers) = self.1.take() {
            self.0.handle(now, rules::Input::Linked(peers));
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<rules::Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &rules::Validator {
        self.0.validator()
    }
}

fn main() {
    let mut settings = BTreeMap::from(SETTINGS.map(|(name, number)| (name.to_owned(), number)));
    for argument in std::env::args().skip(1) {
        let (name, number) = argument.split_once('=').expect("NAME=NUMBER");
        *settings.get_mut(name).expect("a known name") = number.parse().expect("a number");
    }

    let mut run = Run::new(settings);
    let span = WARM_UP + 1_000 * run.settings["seconds"] as Millis;
    for elapsed in 0..span + DRAIN {
        if elapsed < span && elapsed % STEP == 0 {
            run.pay_and_read(elapsed >= WARM_UP);
            run.abandon(elapsed >= WARM_UP);
        } else if elapsed >= span && run.reading.is_empty() && run.abandoned.is_empty() {
            break;
        }
        run.cluster.run(1);
        run.drive_gateways();
        if elapsed % 10 == 0 {
            run.watch_abandoned();
        }
    }
    assert_eq!(run.cluster.violations(), [""; 0]);
    run.proof_lengths.sort_unstable();
    if let Some(last) = run.proof_lengths.len().checked_sub(1) {
        let [p50, p99] = [50, 99].map(|percent| run.proof_lengths[last * percent / 100]);
        println!("proofs: p50 {p50}, p99 {p99} bytes");
    }
    let [quiet, shops] = run.read_times.clone().map(|times| summary(times, 0));
    println!("quiet accounts: {quiet}; shops: {shops}");
    println!(
        "reads: {}; abandoned: {}",
        summary(run.read_times.concat(), run.reading.len()),
        summary(run.abandoned_times, run.abandoned.len())
    );
}

fn read(ticket: u64, query: Query, is_compact: bool) -> Input {
    Input::Call {
        client: ticket,
        ticket,
        call: match is_compact {
            true => Call::CompactRead(query),
            false => Call::Read(query),
        },
    }
}

fn summary(mut times: Vec<Millis>, unfinished: usize) -> String {
    times.sort_unstable();
    let last = (times.len() + unfinished).saturating_sub(1);
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        (times.get(last * percent / 100)).map_or("never".to_owned(), Millis::to_string)
    });
    format!("p50 {p50}, p99 {p99}, max {max} ms")
}

impl Run {
    fn new(settings: BTreeMap<String, usize>) -> Self {
        let senders: usize = SETTINGS[9..].iter().map(|(name, _)| settings[*name]).sum();
        let wallets = (senders + 100) * (settings["seconds"] + WARM_UP as usize / 1_000);
        let balances = vec![1_000; wallets];
        let founding = Founding::new(settings["validators"], &balances, Parameters::default());
        let mut cluster = Cluster::new(founding);
        let network = cluster.founding.network.clone();
        cluster.conditions.sync = 10;

        let is_faulty = |id: &ValidatorId| id % 3 == 1 && usize::from(id / 3) < network.faults();
        let (faulty, honest): (Vec<_>, Vec<_>) = cluster.validators().partition(is_faulty);
        for id in faulty {
            match settings["attacking"] {
                0 => cluster.crash(id),
                _ => {
                    cluster.corrupt(id, Some(Kind::Worst));
                    cluster.wrap(id, |liar| Box::new(WithoutFloods(liar)));
                }
            }
        }
        if settings["strained"] > 0 {
            let [rate, lag, tick] = ["strained", "lag", "tick"].map(|name| settings[name] as u64);
            cluster.wrap(honest[1], |inner| Strained::wrap(inner, rate, lag, tick));
        }
        for &id in &honest {
            let is_up = |peer: &_| settings["attacking"] > 0 || honest.contains(peer);
            let peers = cluster.validators().filter(is_up).collect();
            cluster.wrap(id, |inner| Box::new(Linked(inner, Some(peers))));
        }
        cluster.spread_over_regions();
        cluster.run(2_000);

        let seed = settings["seed"] as u64;
        let mut four = || [(); 4].map(|()| cluster.add_client()).to_vec();
        let (listed, strangers) = (four(), [four(), four()]);
        listed.iter().for_each(|&party| cluster.list(party));
        let tuning = Settings {
            proof_bytes: settings["proof_bytes"],
            ..Settings::default()
        };
        let gateway = || Gateway::new(network.clone(), tuning.clone(), seed);
        Self {
            gateways: listed.iter().map(|&party| (party, gateway())).collect(),
            dice: Xoshiro256PlusPlus::seed_from_u64(seed),
            settings,
            cluster,
            honest,
            strangers,
            next_wallet: SHOPS + 1,
            next_ticket: 0,
            queries: BTreeMap::new(),
            reading: BTreeMap::new(),
            abandoned: Vec::new(),
            read_times: Default::default(),
            proof_lengths: Vec::new(),
            abandoned_times: Vec::new(),
        }
    }

    /// New wallets for one step of the rate with this name.
    fn senders(&mut self, rate: &str) -> Vec<usize> {
        let count = (self.settings[rate] * STEP as usize + self.below(1_000)) / 1_000;
        self.next_wallet += count;
        (self.next_wallet - count..self.next_wallet).collect()
    }

    fn below(&mut self, bound: usize) -> usize {
        self.dice.random_range(0..bound)
    }

    fn payments(&self, from: &[usize], to: fn(usize) -> usize, amount: u64) -> Vec<SignedTransfer> {
        let pay = |&from| self.cluster.founding.transfer(from, 0, to(from), amount);
        from.iter().map(pay).collect()
    }

    /// Gives the `nth` gateway an input with a new ticket, from a new client.
    fn call(&mut self, nth: usize, input: impl FnOnce(u64) -> Input) -> u64 {
        self.next_ticket += 1;
        let (&party, gateway) = self.gateways.iter_mut().nth(nth).expect("there are four");
        gateway.handle(self.cluster.time(party), input(self.next_ticket));
        self.next_ticket
    }

    fn read(&mut self, gateway: usize, wallet: usize) -> u64 {
        let query = Query {
            nonce: Nonce(self.dice.random()),
            account: self.cluster.founding.address(wallet),
        };
        let is_compact = self.settings["compact"] > 0;
        let ticket = self.call(gateway, |ticket| read(ticket, query, is_compact));
        self.queries.insert(ticket, query);
        ticket
    }

    fn pay_and_read(&mut self, is_timed: bool) {
        for sender in self.senders("payments") {
            let transfers = self.payments(&[sender], |sender| sender % SHOPS, 1);
            let transfers = transfers.verified(&self.cluster.founding.network);
            let gateway = self.below(4);
            self.call(gateway, |ticket| Input::Submit {
                client: ticket,
                ticket,
                transfers: transfers.expect("it is well signed"),
            });
        }
        for wallet in self.senders("reads") {
            // One read in six is of a shop.
            let (gateway, drawn) = (self.below(4), self.below(6 * SHOPS));
            let ticket = self.read(gateway, if drawn < SHOPS { drawn } else { wallet });
            (self.reading)
                .extend(is_timed.then_some((ticket, (self.cluster.now(), drawn < SHOPS))));
            if self.settings["pile"] > 0 {
                self.read(gateway, SHOPS);
            }
        }
    }

    /// Shows each batch to so many percent of the validators, and no two batches to the same.
    fn show(&mut self, is_hostile: bool, batches: &[(Vec<SignedTransfer>, usize)]) {
        let region = self.below(4);
        let from = self.strangers[usize::from(is_hostile)][region];
        let mut rest = self.honest.clone();
        rest.shuffle(&mut self.dice);
        for (transfers, percent) in batches.iter().filter(|(batch, _)| !batch.is_empty()) {
            let to = rest.split_off(rest.len() - self.honest.len() * percent / 100);
            let request = Request::Vote(self.cluster.batch(transfers));
            self.cluster.tell(from, to, request);
        }
    }

    fn abandon(&mut self, is_timed: bool) {
        let (shop, itself) = (|sender| sender % SHOPS, |sender| sender);
        let crashed = self.senders("crashes");
        self.show(false, &[(self.payments(&crashed, shop, 1), 40)]);
        for &sender in crashed.iter().filter(|_| is_timed).take(8) {
            let witness = self.below(self.honest.len());
            (self.abandoned).push((self.cluster.now(), sender, self.honest[witness]));
        }

        let two_faced = self.senders("equivocators");
        let rivals = [1, 2].map(|amount| (self.payments(&two_faced, shop, amount), 50));
        self.show(true, &rivals);

        let hostile = self.senders("hostile");
        let offences: [&[(u64, usize)]; 3] = [&[(1, 100)], &[(1, 40)], &[(1, 50), (2, 50)]];
        for (senders, shown) in hostile.chunks(hostile.len() / 3 + 1).zip(offences) {
            let batch = |&(amount, percent)| (self.payments(senders, itself, amount), percent);
            self.show(true, &shown.iter().map(batch).collect::<Vec<_>>());
        }

        let pile = self.senders("pile");
        self.show(true, &[(self.payments(&pile, |_| SHOPS, 1), 40)]);
    }

    fn drive_gateways(&mut self) {
        while let Some((to, from, answer)) = self.cluster.take_reply() {
            if let Some(gateway) = self.gateways.get_mut(&to) {
                gateway.handle(self.cluster.time(to), Input::Reply(from, answer));
            }
        }
        for (&party, gateway) in &mut self.gateways {
            gateway.tick(self.cluster.time(party));
            while let Some(effect) = gateway.poll() {
                match effect {
                    Effect::Send { to, ask } => self.cluster.send(party, to, &ask),
                    Effect::Answered { ticket, result } if result.is_ok() => {
                        let Some((began, is_shop)) = self.reading.remove(&ticket) else {
                            continue;
                        };
                        self.read_times[usize::from(is_shop)].push(self.cluster.now() - began);
                        if let Ok(Response::Compact(proof)) = result {
                            self.proof_lengths.push(proof.0.len());
                        }
                    }
                    Effect::Answered { ticket, .. }
                        if let Some(&query) = self.queries.get(&ticket) =>
                    {
                        gateway.handle(
                            self.cluster.time(party),
                            read(ticket, query, self.settings["compact"] > 0),
                        )
                    }
                    _ => {}
                }
            }
        }
    }

    fn watch_abandoned(&mut self) {
        let cluster = &self.cluster;
        let has_settled = |&mut (_, sender, at): &mut _| cluster.account(at, sender).next > 0;
        let settled = self.abandoned.extract_if(.., has_settled);
        (self.abandoned_times).extend(settled.map(|(began, ..)| cluster.now() - began));
    }
}
