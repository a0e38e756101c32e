//! Adds up a state, chunk by chunk, trusting nothing but its hashes.

use anyhow::{Result, ensure};
use lantern_protocol::{Account, Address, Invalid, Network, State};

#[derive(Default)]
pub struct Sums {
    last: Option<Address>,
    accounts: u64,
    transfers: u128,
    supply: u128,
}

impl Sums {
    /// Adds the accounts of the next chunk.
    pub fn add(&mut self, accounts: &[Account]) -> Result<()> {
        for account in accounts {
            let address = account.address;
            ensure!(
                self.last.replace(address) < Some(address),
                "{address} is repeated or out of order"
            );
            ensure!(!address.is_weak(), "{address}: {}", Invalid::WeakKey);
            self.accounts += 1;
            self.transfers += u128::from(account.next);
            self.supply += u128::from(account.balance);
        }
        Ok(())
    }

    /// Checks that the chunks were all of `state`, and that they hold exactly the supply.
    pub fn check(&self, network: &Network, state: &State) -> Result<()> {
        let found = self.supply;
        let supply = network.genesis().supply;
        ensure!(
            found == supply.into(),
            "the balances add up to {found} units, but the supply is {supply}"
        );
        let counted = (self.accounts, self.transfers) == (state.accounts, state.transfers.into());
        ensure!(
            counted,
            "the state does not hold the accounts and transfers that it claims"
        );
        Ok(())
    }
}
