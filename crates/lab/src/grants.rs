//! What the genesis gives honest wallets beyond their balances, so that a reserve does not strand them.
//!
//! With a reserve above zero, a sender can have only as many transfers under way as its stake has bought depth for.
//! The lab knows its traffic ahead, so it buys each busy sender that depth in the genesis, as its owner would have
//! done beforehand. Attackers get nothing: their transfers are no part of the traffic.

use crate::{
    measure::{Micros, SECOND},
    traffic::{Act, Row},
    wallets::{self, Funds, Wallet},
};
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Address, BASE_DEPTH, MAX_DEPTH, Parameters};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

/// A sender gets depth for the most that it ever sends in this long. A round of votes takes half a second
/// between continents, and about a second in a backlog, so it can then send four times as fast as its payments come due.
const PEAK: Micros = 4 * SECOND;
/// How many wallets are staked when the traffic is not known: enough for the busy senders of 64 shards.
const BUSY_WALLETS: u64 = 1024;

/// The stakes and reserves in a genesis.
#[derive(
    Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct Grants {
    /// Each busy sender's stake.
    stakes: BTreeMap<Wallet, u64>,
    /// The wallets that start with one reserve more than they otherwise would.
    reserves: BTreeSet<Wallet>,
}

impl Grants {
    /// Stakes the senders of `rows`, which are in order of time, for their peaks.
    pub fn for_peaks(funds: Funds, rows: impl Iterator<Item = Result<Row>>) -> Result<Self> {
        let mut grants = Self::default();
        if funds.reserve() == 0 {
            return Ok(grants);
        }

        let mut recent: VecDeque<(Micros, Wallet)> = VecDeque::new();
        let mut counts: HashMap<Wallet, usize, ahash::RandomState> = HashMap::default();
        for row in rows {
            let row = row?;
            while let Some((_, sender)) = recent.pop_front_if(|(at, _)| *at + PEAK <= row.at_us) {
                let count = counts.remove(&sender).expect("every recent row is counted");
                counts.extend((count > 1).then_some((sender, count - 1)));
            }
            if row.act == Act::Pay {
                recent.push_back((row.at_us, row.from));
                let count = counts.entry(row.from).or_default();
                *count += 1;
                grants.stake(funds, row.from, *count);
            }
        }
        Ok(grants)
    }

    /// For generated traffic whose rate is not known yet. Its busy senders are always the first wallets.
    pub fn for_any_rate(funds: Funds) -> Self {
        let mut grants = Self::default();
        for wallet in 0..BUSY_WALLETS.min(funds.wallets.div_ceil(4)) {
            grants.stake(funds, wallet, MAX_DEPTH.into());
        }
        grants
    }

    /// Gives a reserve to each wallet that `rows` would open with less than one, or have spend its own. A trace
    /// then ends as it would with no reserve, whichever reserve its author had in mind.
    pub fn cover_reserves(
        &mut self,
        funds: Funds,
        rows: impl Iterator<Item = Result<Row>>,
    ) -> Result<()> {
        let mut balances: HashMap<Wallet, u64, ahash::RandomState> = HashMap::default();
        for row in rows {
            let row = row?;
            let held = balances.entry(row.from).or_insert(funds.of(row.from));
            let Some(left) = held
                .checked_sub(row.amount)
                .filter(|_| row.act != Act::Overdraw)
            else {
                continue;
            };
            *held = left;
            if left < funds.reserve() {
                self.add_reserve(funds, row.from);
            }

            let is_unopened = row.to >= funds.wallets && !balances.contains_key(&row.to);
            if is_unopened && row.amount < funds.reserve() {
                self.add_reserve(funds, row.to);
            }
            // Nobody can count on what an equivocator sends.
            if row.act != Act::Equivocate {
                let received = balances.entry(row.to).or_insert(funds.of(row.to));
                *received = received.saturating_add(row.amount);
            }
        }
        Ok(())
    }

    /// Gives `wallet` a reserve, and so opens it.
    pub fn add_reserve(&mut self, funds: Funds, wallet: Wallet) {
        if funds.reserve() > 0 {
            self.reserves.insert(wallet);
        }
    }

    /// These and `other`, which are for different senders.
    pub fn and(mut self, other: Self) -> Self {
        self.stakes.extend(other.stakes);
        self.reserves.extend(other.reserves);
        self
    }

    /// How many transfers `wallet` may have in one run.
    pub fn depth(&self, funds: Funds, wallet: Wallet) -> u16 {
        parameters(funds).depth(self.stakes.get(&wallet).copied().unwrap_or(0))
    }

    /// The sum of the stakes.
    pub fn staked(&self) -> u128 {
        self.stakes.values().map(|&stake| u128::from(stake)).sum()
    }

    /// The sum of all that is given.
    pub fn total(&self, funds: Funds) -> u128 {
        self.staked() + self.reserves.len() as u128 * u128::from(funds.reserve())
    }

    /// What `wallet` starts with, in all.
    pub fn opening_balance(&self, funds: Funds, wallet: Wallet) -> u64 {
        funds.of(wallet)
            + if self.reserves.contains(&wallet) {
                funds.reserve()
            } else {
                0
            }
    }

    /// How many accounts the genesis has beyond the funded wallets.
    pub fn new_accounts(&self, funds: Funds) -> u64 {
        (self.stakes.len() + self.reserves.range(funds.wallets..).count()) as u64
    }

    /// What is added to which account.
    pub fn credits(&self, funds: Funds) -> BTreeMap<Address, u64> {
        let address = |wallet: Wallet| wallets::key(wallet).address();
        let stakes = self
            .stakes
            .iter()
            .map(|(&wallet, &stake)| (address(wallet).stake_address(), stake));
        stakes
            .chain(
                self.reserves
                    .iter()
                    .map(|&wallet| (address(wallet), funds.reserve())),
            )
            .collect()
    }

    /// Raises the stake of `wallet` until it buys `depth`, or as much as can be bought.
    fn stake(&mut self, funds: Funds, wallet: Wallet, depth: usize) {
        if depth > BASE_DEPTH.into() && depth <= MAX_DEPTH.into() && funds.reserve() > 0 {
            let price = parameters(funds).stake_for(depth);
            let stake = self.stakes.entry(wallet).or_default();
            *stake = price.max(*stake);
        }
    }
}

fn parameters(funds: Funds) -> Parameters {
    Parameters {
        reserve: funds.reserve(),
        ..Parameters::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FUNDS: Funds = Funds {
        wallets: 10,
        balance: 1_000,
        reserve: Some(10),
    };

    fn row(at_us: Micros, from: Wallet, to: Wallet, amount: u64) -> Result<Row> {
        Ok(Row {
            at_us,
            from,
            to,
            amount,
            act: Act::Pay,
        })
    }

    #[test]
    fn only_a_sender_whose_peak_needs_it_is_staked() {
        let burst = |from, count| (0..count).map(move |_| row(0, from, 9, 1));
        let steady = (0..100).map(|second| row(second * SECOND, 4, 9, 1));
        let rows = burst(1, 16)
            .chain(burst(2, 17))
            .chain(burst(3, 5_000))
            .chain(steady);
        assert_eq!(
            Grants::for_peaks(FUNDS, rows).unwrap().stakes,
            [(2, 10), (3, 2_550)].into()
        );
    }

    #[test]
    fn only_a_wallet_that_the_reserve_would_strand_is_given_one() {
        let rows = [
            row(0, 1, 20, 9),
            row(0, 1, 21, 10),
            row(0, 1, 21, 1),
            row(0, 2, 9, 990),
            row(0, 3, 9, 991),
            row(0, 22, 9, 1),
        ];
        let mut grants = Grants::default();
        grants.cover_reserves(FUNDS, rows.into_iter()).unwrap();
        assert_eq!(grants.reserves, [3, 20].into());
    }
}
