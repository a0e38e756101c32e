//! Uneven traffic, drawn from a seed: hot merchants, hot senders, bursts, new wallets, and money that is
//! spent as it arrives.
//!
//! Every second holds exactly the rate. Shards draw the merchants and the bursts from the same seed, so
//! theirs coincide. An honest sender spends only its opening balance, or the payment that opened it.
//!
//! A payment that opens a wallet carries the reserve on top. Under a reserve the busy senders are also the first
//! wallets, whatever the seed, so that a genesis can stake them before the rate is known.

use super::{Act, Row, Rows, Shard};
use crate::{
    measure::{Micros, SECOND},
    wallets::{Funds, Wallet},
};
use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
};

const MERCHANTS: usize = 32;
const TO_MERCHANTS: f64 = 0.30;
const HOT_SENDERS: usize = 8;
const FROM_HOT_SENDERS: f64 = 0.10;
const TO_NEW_WALLETS: f64 = 0.03;
/// The most wallets in a shard whose taps are timed.
const TAPPERS: u64 = 16;
/// The share of new wallets that spend their money within a second of when it was due, arrived or not.
const SPENT_ON_ARRIVAL: f64 = 0.5;
/// The share of seconds in which a fifth of a second is three times as busy as the rest.
const BURSTY_SECONDS: f64 = 0.2;
/// How long a sender that vanished stays away.
const ABSENCE: Micros = 10 * SECOND;

/// How much of each kind of traffic the whole network gets.
#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub rate: u64,
    pub seconds: u64,
    pub crash_rate: f64,
    pub hot_sender_rate: u64,
    pub cheats: u64,
    /// Whether there are no hot senders and no hot merchants.
    pub is_uniform: bool,
}

impl Mix {
    /// The rows of `shard`.
    pub fn rows(self, funds: Funds, shard: Shard, seed: u64) -> Result<Rows> {
        self.rows_beside_sdk(funds, shard, seed, 0)
    }

    /// The same, with the last wallets kept for `sdk_rate` payments a second through the SDK.
    pub fn rows_beside_sdk(
        self,
        funds: Funds,
        shard: Shard,
        seed: u64,
        sdk_rate: u64,
    ) -> Result<Rows> {
        let needed = sdk_rate
            .div_ceil(shard.count)
            .saturating_mul(self.seconds)
            .saturating_mul(4 * shard.count);
        ensure!(
            funds.wallets >= needed,
            "each SDK payment takes a wallet: give --wallets {needed}"
        );
        ensure!(
            sdk_rate == 0 || funds.spendable() >= funds.reserve(),
            "an SDK wallet pays one reserve, so its balance must cover two"
        );
        ensure!(
            (0.0..=1.0).contains(&self.crash_rate),
            "--crash-rate is a share, from 0 to 1"
        );
        ensure!(
            funds.wallets >= shard.count,
            "there are fewer wallets than shards"
        );
        ensure!(
            self.hot_sender_rate <= self.rate / shard.count,
            "the hot sender exceeds one shard's rate"
        );

        let mut generator = Generator::new(self, funds, shard, seed);
        let sdk_rate = shard.share(sdk_rate);
        let tappers = sdk_rate.min(TAPPERS);
        let mut sdk_funders = generator.set_aside(tappers + sdk_rate * self.seconds);
        let sdk_payers = sdk_funders.split_off(tappers as usize);
        let merchants = generator.merchants.clone();
        let rows = (0..self.seconds).flat_map(move |second| generator.second(second));
        let count = shard.share(self.rate) * self.seconds;
        Ok(Rows {
            rows: Box::new(rows),
            count,
            span: self.seconds * SECOND,
            merchants,
            sdk_payers,
            sdk_funders,
        })
    }
}

struct Generator {
    mix: Mix,
    funds: Funds,
    shard: Shard,
    /// The same in every shard.
    common: StdRng,
    own: StdRng,
    merchants: Vec<Wallet>,
    /// The busy senders, then the one that `hot_sender_rate` is for. Each is replaced when it runs dry.
    hot: [Option<Wallet>; HOT_SENDERS + 1],
    /// What each of this shard's funded wallets has spent.
    spent: Vec<u64>,
    /// Until when each sender that vanished stays away.
    absent: HashMap<Wallet, Micros>,
    /// How many more wallets may be frozen by their own cheating.
    expendable: usize,
    /// Under a reserve: how many of this shard's first wallets have been tried as busy senders.
    busy_tried: u64,
    /// How many wallets are still to be opened, because the sender that was drawn to open one could not.
    openings_owed: u64,
    next_new: Wallet,
    /// New wallets that will spend: when, which, and how much.
    arrivals: BinaryHeap<Reverse<(Micros, Wallet, u64)>>,
}

impl Generator {
    fn new(mix: Mix, funds: Funds, shard: Shard, seed: u64) -> Self {
        let mut common = StdRng::seed_from_u64(seed);
        let own = StdRng::seed_from_u64(common.random::<u64>() ^ shard.index);
        let merchants = (0..MERCHANTS)
            .map(|_| common.random_range(0..funds.wallets))
            .collect();
        let owned = shard.share(funds.wallets) as usize;
        Self {
            mix,
            funds,
            shard,
            common,
            own,
            merchants,
            hot: [None; HOT_SENDERS + 1],
            spent: vec![0; owned],
            absent: HashMap::new(),
            expendable: owned / 4,
            busy_tried: 0,
            openings_owed: 0,
            next_new: owned as u64 * shard.count + shard.index,
            arrivals: BinaryHeap::new(),
        }
    }

    /// Takes the shard's last `count` wallets, which then send no row.
    fn set_aside(&mut self, count: u64) -> Vec<Wallet> {
        let owned = self.spent.len() as u64;
        self.spent[(owned - count) as usize..].fill(self.funds.spendable());
        (owned - count..owned)
            .map(|nth| nth * self.shard.count + self.shard.index)
            .collect()
    }

    fn second(&mut self, second: u64) -> Vec<Result<Row>> {
        const BURST: Micros = SECOND / 5;
        let start = second * SECOND;
        self.absent.retain(|_, until| *until > start);

        let burst = self
            .common
            .random_bool(BURSTY_SECONDS)
            .then(|| self.common.random_range(0..SECOND - BURST));
        let payments = self.shard.share(self.mix.rate);
        let cheats = self.shard.share(self.mix.cheats);
        let mut times: Vec<(Micros, bool)> = (0..payments + cheats)
            .map(|index| {
                // To make a burst, times are drawn over more than a second, and those beyond the
                // second are moved into the burst. Each second then still holds exactly the rate.
                let offset = self
                    .own
                    .random_range(0..SECOND + burst.map_or(0, |_| 2 * BURST));
                let folded = burst
                    .filter(|_| offset >= SECOND)
                    .map_or(offset, |at| at + offset % BURST);
                (start + folded, index >= payments)
            })
            .collect();
        times.sort_unstable();
        times
            .into_iter()
            .map(|(at, cheat)| {
                if cheat {
                    self.cheat(at)
                } else {
                    self.payment(at)
                }
            })
            .collect()
    }

    fn payment(&mut self, at_us: Micros) -> Result<Row> {
        let rate = self.shard.share(self.mix.rate);
        let exchange =
            self.shard.index == 0 && self.own.random_range(0..rate) < self.mix.hot_sender_rate;
        let (from, amount, act) = if exchange {
            (self.hot_sender(HOT_SENDERS)?, 1, Act::Pay)
        } else if self.own.random_bool(self.mix.crash_rate) {
            let (from, amount) = self.vanishing_sender(at_us)?;
            (from, amount, Act::Crash)
        } else if let Some(&Reverse((due, wallet, amount))) = self.arrivals.peek()
            && due <= at_us
        {
            self.arrivals.pop();
            (wallet, amount, Act::Pay)
        } else if !self.mix.is_uniform && self.own.random_bool(FROM_HOT_SENDERS) {
            let rank = self.rank(HOT_SENDERS);
            (self.hot_sender(rank)?, 1, Act::Pay)
        } else {
            let (from, amount) = self.sender()?;
            (from, amount, Act::Pay)
        };

        self.openings_owed += u64::from(act == Act::Pay && self.own.random_bool(TO_NEW_WALLETS));
        if act == Act::Pay && self.openings_owed > 0 && self.spend_reserve(from) {
            self.openings_owed -= 1;
            let to = self.new_wallet(at_us, amount);
            return Ok(Row {
                at_us,
                from,
                to,
                amount: amount + self.funds.reserve(),
                act,
            });
        }

        Ok(Row {
            at_us,
            from,
            to: self.recipient(),
            amount,
            act,
        })
    }

    /// Has `wallet` pay for another's reserve, if it can. A new wallet has nothing to spare, and a busy sender
    /// would soon run dry.
    fn spend_reserve(&mut self, wallet: Wallet) -> bool {
        let is_ordinary = wallet < self.funds.wallets && !self.hot.contains(&Some(wallet));
        self.funds.reserve() == 0 || (is_ordinary && self.spend(wallet, self.funds.reserve()))
    }

    fn cheat(&mut self, at_us: Micros) -> Result<Row> {
        let (from, amount) = self.vanishing_sender(at_us)?;
        let (act, amount) = match self.own.random_range(0..10) {
            0..6 if self.expendable > 0 => (Act::Equivocate, amount),
            6..8 if self.expendable > 0 => (Act::Overdraw, i64::MAX as u64),
            _ => (Act::Withhold, amount),
        };
        if act != Act::Withhold {
            self.expendable -= 1;
            self.spent[(from / self.shard.count) as usize] = self.funds.spendable();
        }

        Ok(Row {
            at_us,
            from,
            to: self.recipient(),
            amount,
            act,
        })
    }

    /// An ordinary wallet, and an amount that it can afford.
    fn sender(&mut self) -> Result<(Wallet, u64)> {
        const TRIES: usize = 10_000;
        let amount = self
            .own
            .random_range(1..=(self.funds.balance / 1_000).clamp(1, 1_000));
        let wallet = (0..TRIES).find_map(|tries| {
            let wallet = self.own.random_range(0..self.spent.len() as u64) * self.shard.count
                + self.shard.index;
            let free = !self.absent.contains_key(&wallet) && !self.hot.contains(&Some(wallet));
            // A tiny network may have no free wallet. An absent one then comes back early.
            ((free || tries > TRIES / 2) && self.spend(wallet, amount)).then_some(wallet)
        });
        Ok((
            wallet.context("the wallets ran out of money: raise --wallets or --balance")?,
            amount,
        ))
    }

    fn vanishing_sender(&mut self, at: Micros) -> Result<(Wallet, u64)> {
        self.sender()
            .inspect(|&(wallet, _)| _ = self.absent.insert(wallet, at + ABSENCE))
    }

    fn hot_sender(&mut self, rank: usize) -> Result<Wallet> {
        if let Some(wallet) = self.hot[rank]
            && self.spend(wallet, 1)
        {
            return Ok(wallet);
        }
        while self.funds.reserve() > 0 && self.busy_tried < self.spent.len() as u64 {
            let wallet = self.busy_tried * self.shard.count + self.shard.index;
            self.busy_tried += 1;
            if !self.absent.contains_key(&wallet) && self.spend(wallet, 1) {
                return Ok(*self.hot[rank].insert(wallet));
            }
        }
        self.sender()
            .map(|(wallet, _)| *self.hot[rank].insert(wallet))
    }

    fn spend(&mut self, wallet: Wallet, amount: u64) -> bool {
        let spent = &mut self.spent[(wallet / self.shard.count) as usize];
        let affordable = amount <= self.funds.spendable() - *spent;
        *spent += if affordable { amount } else { 0 };
        affordable
    }

    fn recipient(&mut self) -> Wallet {
        if !self.mix.is_uniform && self.own.random_bool(TO_MERCHANTS) {
            let rank = self.rank(MERCHANTS);
            return self.merchants[rank];
        }
        self.own.random_range(0..self.funds.wallets)
    }

    fn new_wallet(&mut self, at: Micros, amount: u64) -> Wallet {
        let wallet = self.next_new;
        self.next_new += self.shard.count;
        if self.own.random_bool(SPENT_ON_ARRIVAL) {
            self.arrivals.push(Reverse((
                at + self.own.random_range(0..SECOND),
                wallet,
                amount,
            )));
        }
        wallet
    }

    /// A rank below `ranks`, by Zipf's law: the first is drawn about `k` times as often as the `k`th.
    fn rank(&mut self, ranks: usize) -> usize {
        (((ranks + 1) as f64).powf(self.own.random()) as usize - 1).min(ranks - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FUNDS: Funds = Funds {
        wallets: 1_000,
        balance: 2_000,
        reserve: Some(50),
    };
    const MIX: Mix = Mix {
        rate: 3_001,
        seconds: 10,
        crash_rate: 0.01,
        hot_sender_rate: 500,
        cheats: 0,
        is_uniform: false,
    };

    fn rows(shard: Shard, seed: u64) -> Vec<Row> {
        MIX.rows(FUNDS, shard, seed)
            .unwrap()
            .rows
            .map(Result::unwrap)
            .collect()
    }

    #[test]
    fn shards_add_up_to_the_rate_and_nobody_overspends() {
        let mut total = 0;
        for shard in (0..3).map(|index| Shard { index, count: 3 }) {
            let rows = rows(shard, 7);
            assert!(rows.is_sorted_by_key(|row| row.at_us));
            let mut held = HashMap::new();
            for row in &rows {
                assert!(shard.owns(row.from));
                let balance = held.entry(row.from).or_insert(FUNDS.of(row.from));
                *balance = balance
                    .checked_sub(row.amount)
                    .expect("the sender can afford it");
                assert!(*balance >= FUNDS.reserve(), "it keeps its reserve");
                if row.to >= FUNDS.wallets {
                    assert!(row.amount > FUNDS.reserve());
                    assert_eq!(held.insert(row.to, row.amount), None);
                }
            }

            assert!(
                rows.iter().any(|row| row.from >= FUNDS.wallets),
                "some money is spent on arrival"
            );
            total += rows.len() as u64;
        }
        assert_eq!(total, MIX.rate * MIX.seconds);
    }

    #[test]
    fn a_seed_replays_and_another_differs() {
        assert_eq!(rows(Shard::WHOLE, 1), rows(Shard::WHOLE, 1));
        assert_ne!(rows(Shard::WHOLE, 1), rows(Shard::WHOLE, 2));
    }
}
