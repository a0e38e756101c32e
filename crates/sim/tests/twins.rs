//! Twins beside `f` liars, on any clocks. The seeds count a seat with twins and no anchor among the `f`, and here it is honest.
//!
//! Up to `f` seats each have three machines, which start on empty disks, on clones and on copies. Nobody stops one for another's
//! sake. Links and names change all the time, and no lock is ever finished. Every process votes on whatever lineup it is shown.
//! In odd seeds the seats have anchors, which each machine may drop, name again, or copy to another address.
//! Only safety is owed: no slot gets two certificates. `TWIN_SEEDS` sets how many seeds run.

use lantern_protocol::{
    Header, Life, Lineup, Parameters, SignedBatch, ValidatorId,
    wire::{Reply, Request},
};
use lantern_sim::{Cluster, Conditions, Dice, Founding, Party, liars::Kind};
use std::collections::{BTreeMap, BTreeSet};

const WALLETS: usize = 40;
const STEPS: usize = 300;
const THREADS: usize = 8;
const DAY: i64 = 86_400_000;

/// One of a wallet's two rivals, in one batch, and the honest seats that have voted for it.
struct Flight {
    wallet: usize,
    amount: u64,
    batch: SignedBatch,
    voters: BTreeSet<ValidatorId>,
}

struct World {
    cluster: Cluster,
    dice: Dice,
    /// The machines of each honest seat.
    machines: Vec<Vec<Party>>,
    flights: BTreeMap<Header, Flight>,
    /// How often a process voted while a higher life of its seat did.
    void_votes: usize,
    /// The number of the address at which each machine finds its anchor, if seats have those.
    addresses: Option<BTreeMap<Party, usize>>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let size = dice.pick(&[4, 4, 4, 5, 7]);
        let parameters = Parameters {
            skew_ms: 200,
            delay_ms: 300,
            ..Parameters::default()
        };
        let founding = Founding::new(size, &[100; WALLETS], parameters);
        let mut cluster = Cluster::stopped(founding, Conditions::default(), seed);
        let addresses = (seed % 2 == 1).then(BTreeMap::new);
        if addresses.is_some() {
            cluster.validators().for_each(|id| cluster.anchor(id));
        }
        let mut cluster = cluster.started();
        cluster.loses_finishing = true;

        let quorum = cluster.founding.network.quorum() as ValidatorId;
        let mut machines = Vec::from_iter((0..quorum).map(|seat| vec![seat]));
        for liar in quorum..size as ValidatorId {
            cluster.corrupt(liar, Some(Kind::LiesInRecovery));
            let seat = liar - quorum;
            for _ in 0..2 {
                let twin = cluster.add_twin(seat);
                cluster.wipe(twin);
                machines[usize::from(seat)].push(twin);
            }
        }
        Self {
            cluster,
            dice,
            machines,
            flights: BTreeMap::new(),
            void_votes: 0,
            addresses,
        }
    }

    fn strike(&mut self) {
        let (cluster, dice) = (&mut self.cluster, &mut self.dice);
        let all = self.machines.concat();
        let victim = dice.pick(&all);
        let seat = self
            .machines
            .iter()
            .find(|it| it.contains(&victim))
            .unwrap();
        match dice.below(8) {
            0 | 1 if seat.len() > 1 => {
                match dice.below(3) {
                    0 => cluster.wipe(victim),
                    kind => {
                        let image = cluster.disk(dice.pick(seat)).clone();
                        cluster.roll_back_in_silence(victim, image);
                        (kind == 1).then(|| cluster.copy_files(victim));
                    }
                }
                cluster.reboot(victim);
                cluster.start(victim);
            }
            2 => {
                cluster.crash(victim);
                dice.percent(30).then(|| cluster.reboot(victim));
                cluster.start(victim);
            }
            3 => {
                cluster.unpin_clock(victim);
                cluster.skew(victim, dice.pick(&[0, 0, 0, DAY, -DAY]));
            }
            4 => cluster.isolate(victim),
            5 => cluster.cut(victim, dice.pick(&all)),
            _ => {
                cluster.heal();
                for caller in cluster.validators().chain(all) {
                    (self.machines.iter()).for_each(|it| cluster.divert(caller, dice.pick(it)));
                }
                // A process that hears nobody goes on voting.
                seat.iter()
                    .filter(|&&it| it != victim)
                    .for_each(|&it| cluster.isolate(it));
                cluster
                    .validators()
                    .for_each(|it| cluster.divert(it, victim));
            }
        }
    }

    /// Restarts a machine of a twinned seat with another setting for its anchor.
    fn change_anchor(&mut self) {
        let Some(addresses) = &mut self.addresses else {
            return;
        };
        let (cluster, dice) = (&mut self.cluster, &mut self.dice);
        let seat = &self.machines[dice.below(cluster.founding.network.faults())];
        let victim = dice.pick(seat);
        cluster.crash(victim);
        match dice.below(4) {
            0 => cluster.forget_anchor(victim),
            // No address is used twice. A copy at the database's own is a stated limit.
            1 if victim != seat[0] => {
                cluster.split_anchor(victim, cluster.anchor_row(seat[0]));
                let unused = addresses.values().max().unwrap_or(&0) + 1;
                let former = addresses.insert(victim, unused).unwrap_or(0);
                (former..unused).for_each(|_| cluster.rename_anchor(victim));
            }
            _ => cluster.name_anchor(victim),
        }
        cluster.start(victim);
    }

    fn life(&self, process: Party) -> Option<Life> {
        let is_voting = self.cluster.is_voting(process);
        is_voting.then(|| self.cluster.validator(process).safety().life())?
    }

    /// Makes a batch under the lives of some processes that vote, and shows it to just enough seats, or to one fewer.
    fn issue(&mut self, step: usize) {
        let highest = self.cluster.lineup();
        let mut lives = Vec::from_iter(self.cluster.validators().map(|it| highest.life(it)));
        for (seat, machines) in self.machines.iter().enumerate() {
            let voting = Vec::from_iter(machines.iter().filter_map(|&it| self.life(it)));
            if !voting.is_empty() {
                lives[seat] = self.dice.pick(&voting);
            }
        }
        // Each wallet is in play for a while, so that its rivals fall on both sides of a takeover.
        let wallet = (step * WALLETS / STEPS).saturating_sub(self.dice.below(6));
        let amount = self.dice.pick(&[1, 2]);
        let transfer = self.cluster.founding.transfer(wallet, 0, wallet, amount);
        let batch = self.cluster.batch_under(Lineup::new(0, lives), &[transfer]);

        // The two rivals go to sides that share only twinned seats, as far as they can.
        let mut seats = Vec::from_iter(0..self.machines.len());
        let twinned = self.machines.iter().filter(|it| it.len() > 1).count();
        if amount == 2 {
            seats[twinned..].reverse();
        }
        seats.truncate(self.needed() - usize::from(self.dice.percent(25)));
        self.show(&batch, &seats);
        let voters = BTreeSet::new();
        let flight = Flight {
            wallet,
            amount,
            batch,
            voters,
        };
        self.flights.insert(flight.batch.batch.header(), flight);
    }

    /// How many honest votes make a certificate.
    fn needed(&self) -> usize {
        self.machines.len() - self.cluster.founding.network.faults()
    }

    fn show(&mut self, batch: &SignedBatch, seats: &[usize]) {
        let client = self.cluster.client();
        for &seat in seats {
            for process in self.machines[seat].clone() {
                self.cluster.divert(client, process);
                (self.cluster).tell(client, [seat as ValidatorId], Request::Vote(batch.clone()));
            }
        }
    }

    fn collect(&mut self) {
        let highest = self.cluster.lineup();
        while let Some((_, seat, frame)) = self.cluster.take_reply() {
            if let Reply::Vote { header, vote, .. } = &frame.reply
                && vote.covers(0, 0)
            {
                let flight = self.flights.get_mut(header).expect("it was issued");
                flight.voters.insert(seat);
                self.void_votes += usize::from(flight.batch.lineup.life(seat) < highest.life(seat));
            }
        }
    }

    /// Returns the amounts that each wallet has a certificate for.
    fn run(&mut self) -> BTreeMap<usize, BTreeSet<u64>> {
        for step in 0..STEPS {
            if self.dice.percent(25) {
                self.strike();
            }
            if self.dice.percent(6) {
                self.change_anchor();
            }
            self.issue(step);
            let old = self.flights.values().rev().take(40);
            let old = Vec::from_iter(old.map(|it| &it.batch));
            let old = self.dice.pick(&old).clone();
            if self.dice.percent(15) {
                let seat = self.dice.below(self.machines.len());
                self.show(&old, &[seat]);
            }
            self.cluster.run(200);
            self.collect();
        }
        let mut certified = BTreeMap::<_, BTreeSet<_>>::new();
        for flight in (self.flights.values()).filter(|it| it.voters.len() >= self.needed()) {
            certified
                .entry(flight.wallet)
                .or_default()
                .insert(flight.amount);
        }
        certified
    }
}

#[test]
fn twins_that_vote_at_will_certify_no_slot_twice() {
    let seeds = std::env::var("TWIN_SEEDS").map_or(60, |it| it.parse().unwrap());
    let (mut slots, mut void_votes, mut failed) = (0, 0, Vec::new());
    let play = |seed| {
        let mut world = World::new(seed);
        (seed, world.run(), world.void_votes)
    };
    std::thread::scope(|scope| {
        let share = move |first| Vec::from_iter((first..seeds).step_by(THREADS).map(play));
        let threads = (0..THREADS as u64).map(|first| scope.spawn(move || share(first)));
        for thread in Vec::from_iter(threads) {
            for (seed, certified, void) in thread.join().unwrap() {
                failed.extend(certified.values().any(|it| it.len() > 1).then_some(seed));
                slots += certified.len() as u64;
                void_votes += void as u64;
            }
        }
    });
    println!("{slots} slots were certified, and replaced processes gave {void_votes} votes");
    assert_eq!(failed, [0; 0], "these seeds spent money twice");
    assert!(
        slots > 10 * seeds && void_votes > seeds,
        "too little happened"
    );
}
