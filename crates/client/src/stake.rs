//! Buying depth: how many of an account's transfers one round trip can confirm.
//!
//! Depth only sets the speed, so nothing here is needed to pay. A stake can never be taken back, so a wallet
//! buys only when it is asked to, and never for more than its caller has agreed.

use crate::{Client, Error, Payment, Wallet, format_money};
use lantern_protocol::{Address, Parameters};

/// What an account has staked, and what that has bought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stake {
    /// Where more is paid: the stake address of its highest lane.
    pub address: Address,
    /// What counts towards the depth of that lane.
    pub amount: u64,
    /// How many of its transfers one round trip can confirm.
    pub depth: u16,
}

impl Stake {
    /// What it costs to raise this to `depth`, or to the greatest depth if that is less.
    ///
    /// The price is whole reserves, because a smaller payment cannot open a stake address, and buys nothing.
    pub fn price(&self, parameters: &Parameters, depth: usize) -> u64 {
        parameters
            .stake_for(depth)
            .saturating_sub(parameters.stake_for(self.depth.into()))
    }
}

impl Client {
    /// All that `account` has ever staked, in any lane.
    pub async fn staked(&self, account: Address) -> Result<u128, Error> {
        let top = account
            .lane(0)
            .slot(self.read(account).await?.counters.next);
        let stakes = (0..=top.lane().number).map(|lane| account.lane(lane).stake_address());
        let balances = self.read_many(&Vec::from_iter(stakes)).await?;
        Ok(balances.iter().map(|it| it.amount).sum())
    }

    /// The stake of `account`, by a quorum read.
    pub async fn stake(&self, account: Address) -> Result<Stake, Error> {
        let (mut address, mut balance) = (account.stake_address(), 0);
        let read = self.read_lane(account.lane(0)).await?.counters;
        let lane = account.lane(0).slot(read.next).lane();
        if lane.number > 0 {
            address = lane.stake_address();
            balance = self.read(address).await?.amount;
        }
        // The first lane's stake serves the lowest lane that can still pay.
        if lane.number == 0 || read.held == 0 {
            balance += self.read(account.stake_address()).await?.amount;
        }
        let amount = u64::try_from(balance).unwrap_or(u64::MAX);
        Ok(Stake {
            address,
            amount,
            depth: self.network().parameters().depth(amount),
        })
    }
}

impl Wallet {
    /// Raises the account's depth to at least `depth`, for at most `limit`. **The money is gone for good.**
    ///
    /// This pays only for what is lacking, so it is safe to repeat after any failure. Call it before signing many
    /// payments: it has to wait for all that are signed already.
    pub async fn buy_depth(&self, depth: usize, limit: u64) -> Result<Stake, Error> {
        let wallet = self.timed(1);
        let network = self.client().network();
        loop {
            // An earlier purchase may be pending, and the read must count it.
            wallet.finish_pending().await?;
            let synced = wallet.sync_before_signing().await?;
            let stake = wallet.client().stake(self.address()).await?;

            let price = stake.price(network.parameters(), depth);
            if price == 0 {
                return Ok(stake);
            }
            if price > limit {
                return Err(Error::DepthCostsMore {
                    price: format_money(price, network),
                });
            }

            let purchase = Payment {
                recipient: stake.address,
                amount: price,
                key: Some(format!(
                    "stake/{}/{price}/at/{}",
                    stake.depth, synced.settled
                )),
                ..Payment::default()
            };
            // The read has shown what is lacking after the slots in `synced`, whichever folder paid the rest.
            let sure = wallet.not_paid_before();
            if sure.sign_purchase(&purchase, synced).await? {
                sure.pay(purchase).await?;
                // It is paid, so a read that fails is no reason to report a failure.
                let amount = stake.amount.saturating_add(price);
                let depth = network.parameters().depth(amount);
                let read = wallet.client().stake(self.address()).await;
                return Ok(read.unwrap_or(Stake {
                    amount,
                    depth,
                    ..stake
                }));
            }
        }
    }
}
