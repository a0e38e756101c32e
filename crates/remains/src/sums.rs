//! Adds up a state, chunk by chunk, trusting nothing but its hashes.

use anyhow::{Result, ensure};
use lantern_protocol::{Account, Invalid, Lane, Network, State};

/// The sums of the chunks so far.
#[derive(Default)]
pub struct Sums {
    last: Option<Lane>,
    accounts: u64,
    transfers: u128,
    supply: u128,
}

impl Sums {
    /// Adds the rows of the next chunk. An account has one for each of its lanes.
    pub fn add(&mut self, accounts: &[Account]) -> Result<()> {
        for account in accounts {
            let (address, lane, next) = (account.address, account.lane(), account.next_slot());
            let before = self.last.replace(lane);
            ensure!(before < Some(lane), "{address} is repeated or out of order");
            ensure!(
                lane.number == 0
                    || (next.count() > 0 && before.is_some_and(|it| it.owner == address)),
                "{address} has a lane that it did not open"
            );
            ensure!(!address.is_weak(), "{address}: {}", Invalid::WeakKey);
            self.accounts += 1;
            self.transfers += u128::from(next.count());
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

#[test]
fn an_address_is_repeated_only_for_lanes_that_it_has_opened_in_order() {
    let address = lantern_protocol::SecretKey::from_seed(&[1; 32]).address();
    let transfers = |rows: &[(u16, u64)]| {
        let row = |&(lane, count)| Account {
            address,
            next: address.lane(lane).first() + count,
            ..Account::default()
        };
        let mut sums = Sums::default();
        let added = sums.add(&Vec::from_iter(rows.iter().map(row)));
        added.ok().map(|()| sums.transfers)
    };
    assert_eq!(transfers(&[(0, 2), (1, 1), (3, 4)]), Some(7));
    assert_eq!(transfers(&[(0, 2), (0, 3)]), None);
    assert_eq!(transfers(&[(0, 2), (2, 1), (1, 1)]), None);
    assert_eq!(transfers(&[(0, 0), (1, 0)]), None);
    assert_eq!(transfers(&[(1, 1)]), None);
}
