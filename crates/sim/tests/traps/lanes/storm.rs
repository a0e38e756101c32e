//! A hostile owner signs at random in five lanes, while validators crash, reboot, lose disks and make checkpoints. The liar
//! votes for everything, in secret. At the end the owner thaws, and every transfer that could have a certificate is delivered.

use super::*;
use lantern_protocol::Address;
use std::collections::BTreeMap;

struct Storm {
    cluster: Cluster,
    dice: u64,
    signed: Vec<Vec<SignedTransfer>>,
    credits: u64,
    /// How often each thing of note has happened.
    seen: BTreeMap<&'static str, u64>,
}

impl Storm {
    fn below(&mut self, count: usize) -> usize {
        self.dice = (self.dice.wrapping_mul(6364136223846793005)).wrapping_add(1442695040888963407);
        (self.dice >> 33) as usize % count
    }

    fn note(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    fn alices_rows(&self, validator: ValidatorId) -> Vec<Account> {
        let mut rows = rows(&self.cluster, validator);
        rows.retain(|row| row.address == self.cluster.founding.address(ALICE));
        rows
    }

    fn step(&mut self) {
        let at = self.below(3) as ValidatorId;
        match self.below(40) {
            0..22 => self.offer(at),
            22..28 => {
                for receipt in self.cluster.certifiable() {
                    if self.below(3) == 0 {
                        self.cluster.ask(at, Request::Deliver(receipt.into()));
                    }
                }
            }
            28..30 => {
                let credit = |sequence| self.cluster.founding.transfer(BOB, sequence, ALICE, 20);
                let batch = (self.cluster).batch(&Vec::from_iter((0..=self.credits).map(credit)));
                self.cluster.collect(&batch, HONEST, &[]);
                self.credits += 1;
            }
            30..34 => scatter(&mut self.cluster),
            34..37 => {
                let span = self.below(2_500) as u64;
                self.cluster.heal();
                self.cluster.run(span);
            }
            37 => self.strike(at, "wipes", Cluster::wipe),
            38 => self.strike(at, "reboots", Cluster::reboot),
            _ => self.strike(at, "crashes", |_, _| {}),
        }
    }

    /// Shows some validators a run that goes on from one of the rows that validator `at` has, or an old run.
    fn offer(&mut self, at: ValidatorId) {
        let founding = self.cluster.founding.clone();
        let rows = self.alices_rows(at);
        let row = rows[self.below(2 * rows.len()).min(rows.len() - 1)];
        let run = match self.below(5) {
            0 if !self.signed.is_empty() => {
                let old = self.below(self.signed.len());
                self.signed[old].clone()
            }
            0..3 => {
                let lane = (row.lane().number + 1 + self.below(2) as u16).min(5);
                let held = [0, 10, 30, 60, 200][self.below(5)] + RESERVE;
                vec![founding.opening(ALICE, lane, row.debited + u128::from(held))]
            }
            _ => (row.next..=row.next + self.below(2) as u64)
                .map(|sequence| {
                    let to = [ALICE, SHOP, RIVAL][self.below(3)];
                    founding.transfer(ALICE, sequence, to, 10 + 10 * self.below(4) as u64)
                })
                .collect(),
        };

        let batch = self.cluster.batch(&run);
        for &voter in ALL {
            if self.below(5) < 3 {
                self.cluster.ask(voter, Request::Vote(batch.clone()));
            }
        }
        self.signed.push(run);
    }

    fn strike(&mut self, at: ValidatorId, what: &'static str, blow: fn(&mut Cluster, ValidatorId)) {
        self.cluster.heal();
        self.cluster.crash(at);
        blow(&mut self.cluster, at);
        self.cluster.start(at);
        joins(&mut self.cluster, at);
        self.note(what);
    }

    /// Shows some validators what only a stake allows: a far opening, or a long run. Or tries a near opening below those.
    fn offer_with_a_stake(&mut self) {
        let founding = self.cluster.founding.clone();
        let rows = self.alices_rows(0);
        let row = rows[self.below(rows.len())];
        let opening = |above, held: u64| {
            let base = row.debited + u128::from(held + RESERVE);
            vec![founding.opening(ALICE, row.lane().number + above, base)]
        };
        let choice = self.below(4);
        for &voter in ALL {
            let extra = self.below(2) as u64;
            let pay = |sequence| founding.transfer(ALICE, sequence, SHOP, 1 + extra);
            let run = match choice {
                0 => opening(1, 60),
                1 => (row.next..row.next + 24).map(pay).collect(),
                _ => opening(20, 400 + extra),
            };
            let batch = self.cluster.batch(&run);
            self.cluster.ask(voter, Request::Vote(batch));
        }
    }

    /// With the liar silent, one opening that leaves room for all that was signed must get every honest vote.
    fn thaw(&mut self) {
        self.cluster.crash(LIAR);
        self.cluster.heal();
        self.cluster.run(15_000);

        let founding = self.cluster.founding.clone();
        let highest = self.alices_rows(0).pop().expect("she has a row");
        let known = self.signed.iter().flatten().map(|signed| &signed.transfer);
        let base = highest.least_base(RESERVE, 6, known);
        if base < highest.greatest_base(RESERVE) {
            self.cluster.pay(founding.opening(ALICE, 6, base), HONEST);
            let rest = self.cluster.account(0, ALICE).balance - RESERVE;
            (self.cluster).pay(founding.transfer(ALICE, 6 * LANE + 1, BOB, rest), HONEST);
            self.note("thaws");
        }
    }

    /// A read that is not flagged counts even the receipts that are still withheld.
    fn check_reads(&mut self) {
        let receipts = self.cluster.certifiable();
        for (wallet, opening) in [(ALICE, 1_000), (SHOP, 5), (RIVAL, 5)] {
            let address = self.cluster.founding.address(wallet);
            let sum = |side: fn(&Receipt) -> Address| -> u128 {
                let theirs = receipts.iter().filter(|one| side(one) == address);
                theirs.map(|one| u128::from(one.transfer().amount)).sum()
            };
            let read = self.cluster.read_lane(wallet, 0, HONEST);
            let counters = read.expect("the read ends").counters;
            if !counters.undecided {
                assert!(
                    counters.credited >= opening + sum(|one| one.transfer().recipient),
                    "P8"
                );
                assert!(counters.paid >= sum(|one| one.transfer().sender), "P8");
                self.note("unflagged reads");
            }
        }
    }

    /// Whatever is certified gets paid, once, and everywhere.
    fn deliver_everything(&mut self) {
        let mut delivered = 0;
        while let receipts = self.cluster.certifiable()
            && std::mem::replace(&mut delivered, receipts.len()) < receipts.len()
        {
            for receipt in receipts {
                let ledger = self.cluster.validator(0).safety().ledger();
                let (transfer, lane) = (receipt.transfer(), receipt.transfer().lane());
                if transfer.sequence >= ledger.next(&lane)
                    && ledger.closed_row_over(&lane).is_some()
                {
                    self.note(transfer.base().map_or("late payments", |_| "late openings"));
                }
                let to = self.below(3) as ValidatorId;
                self.cluster.deliver(to, receipt).unwrap();
            }
            self.cluster.run(5_000);
        }

        for &id in HONEST {
            let status = self.cluster.validator(id).status();
            assert_eq!(
                (status.settled, status.parked),
                (delivered as u64, 0),
                "P3, P7"
            );
            assert_eq!(rows(&self.cluster, id), rows(&self.cluster, 0));
        }
    }

    fn check_the_end(&mut self) {
        let cluster = &mut self.cluster;
        assert_eq!(
            rows(cluster, 0).iter().map(|row| row.balance).sum::<u64>(),
            2_010
        );
        prune(cluster, HONEST, 1);
        restart(cluster, &[1]);
        cluster.run(3_000);
        assert_eq!(rows(cluster, 1), rows(cluster, 0));
        assert_eq!(cluster.second_votes(), 0, "P3");
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

/// `LANES_SEEDS` in the environment asks for more seeds.
#[test]
fn no_storm_overdraws_a_lane_or_leaves_the_account_frozen() {
    let seeds = std::env::var("LANES_SEEDS").map_or(20, |text| text.parse().unwrap());
    let mut seen = BTreeMap::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut storm = Storm {
            cluster: cluster(),
            dice: seed,
            signed: Vec::new(),
            credits: 0,
            seen,
        };
        (0..60).for_each(|_| storm.step());
        storm.thaw();
        storm.check_reads();
        storm.deliver_everything();
        storm.check_the_end();
        seen = storm.seen;
    }
    println!("{seen:?}");
    assert!(seen["thaws"] >= seeds / 2 && seen["late payments"] > 0 && seen["late openings"] > 0);
}

/// Bug Z324. Windows and depths differ from row to row here, and each wiped or rebooted validator must still vote again.
#[test]
fn no_storm_of_a_staked_owner_overdraws_a_lane_or_stops_a_recovery() {
    let seeds = std::env::var("LANES_SEEDS").map_or(10, |text| text.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut storm = Storm {
            cluster: cluster(),
            dice: seed,
            signed: Vec::new(),
            credits: 0,
            seen: BTreeMap::new(),
        };
        let founding = storm.cluster.founding.clone();
        let stake = founding.address(ALICE).stake_address();
        (storm.cluster).pay(founding.transfer_to(ALICE, 0, stake, 2 * RESERVE), ALL);
        for _ in 0..12 {
            storm.offer_with_a_stake();
            (0..4).for_each(|_| storm.step());
        }
        storm.strike(0, "wipes", Cluster::wipe);

        storm.cluster.crash(LIAR);
        storm.cluster.run(15_000);
        storm.check_reads();
        storm.deliver_everything();
        storm.check_the_end();
    }
}
