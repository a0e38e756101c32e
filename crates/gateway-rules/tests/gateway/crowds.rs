//! Floods from more addresses than the window can serve at once (Z71).

use crate::{
    backlog::waits_of,
    load::pay,
    scripted::Role,
    world::{World, wallet},
};
use lantern_gateway_rules::{Client, Settings};
use lantern_protocol::{Address, Millis, api::Code};
use std::collections::BTreeMap;

/// Wallets below this number are accounts. The rest are fresh keys.
const ACCOUNTS: u64 = 20_000;
/// The first of those that the flood does not use, and the first such client.
const HONEST: u64 = 10_000;
const TOKEN: Client = 99_999;
/// The flood pays 1, and the payments that a test times pay this.
const TIMED: u64 = 7;

/// Validators carry 2,000 transfers a second. Accounts pay from an address each, and again on every receipt.
struct Flood {
    world: World,
    wallets: BTreeMap<Address, u64>,
    /// How many transfers each keeps waiting.
    depth: u64,
    /// How many of the world's receipts it has seen.
    seen: usize,
}

impl Flood {
    fn new(accounts: u64, depth: u64, settings: Settings) -> Self {
        let mut world = World::with_settings(4, 20, settings);
        world.cost_us = 500;
        let wallets: BTreeMap<_, _> = (0..ACCOUNTS)
            .map(|nth| (wallet(nth).address(), nth))
            .collect();
        let known = wallets.clone();
        world.gateways[0].set_accounts(move |address| known.contains_key(address));

        // The window first shrinks to what they carry.
        world.submit(0, 0, pay(&world, 90_000..110_000, 2));
        world.run(10_500);
        for nth in 0..accounts {
            let run = (0..depth).map(|sequence| world.transfer(nth, sequence, nth, 1));
            world.submit(0, nth, run.collect());
        }
        Self {
            world,
            wallets,
            depth,
            seen: 0,
        }
    }

    /// The same, once each account has had its first turn.
    fn steady(accounts: u64, depth: u64, settings: Settings) -> Self {
        let mut flood = Self::new(accounts, depth, settings);
        flood.run(accounts * depth / 2 + 1_500);
        flood
    }

    fn run(&mut self, span: Millis) {
        for _ in 0..span {
            self.world.run(1);
            while let Some(&(paid, _)) = self.world.confirmed.get(self.seen) {
                self.seen += 1;
                if paid.amount == 1 {
                    let nth = self.wallets[&paid.sender];
                    let next = self.world.transfer(nth, paid.sequence + self.depth, nth, 1);
                    self.world.submit(0, nth, vec![next]);
                }
            }
        }
    }

    /// Ten wallets from `first` on each pay once, through the client that is given for it. Each must take under a second.
    #[track_caller]
    fn assert_prompt(&mut self, first: u64, client: impl Fn(u64) -> Client) {
        for nth in first..first + 10 {
            (self.world).submit(0, client(nth), pay(&self.world, nth..nth + 1, TIMED));
            self.run(300);
        }
        self.run(1_000);
        let waits = waits_of(&self.world, TIMED);
        assert!(
            waits.len() == 10 && waits.iter().all(|&wait| wait < 1_000),
            "{waits:?}"
        );
    }
}

#[test]
fn an_idle_account_hardly_waits_behind_busy_ones() {
    Flood::steady(6_000, 1, Settings::default()).assert_prompt(HONEST, |nth| nth);
}

#[test]
fn nor_does_one_that_shares_its_address_with_a_busy_one() {
    Flood::steady(6_000, 1, Settings::default()).assert_prompt(HONEST, |_| 5);
}

#[test]
fn fewer_addresses_with_long_runs_cannot_overfill_the_window() {
    Flood::steady(400, 16, Settings::default()).assert_prompt(HONEST, |nth| nth);
}

#[test]
fn a_flood_that_begins_with_long_runs_goes_behind_single_payments() {
    Flood::new(1_500, 16, Settings::default()).assert_prompt(HONEST, |nth| nth);
}

#[test]
fn fresh_keys_do_not_go_ahead_of_an_idle_account() {
    let mut flood = Flood::new(0, 1, Settings::default());
    for nth in ACCOUNTS..ACCOUNTS + 10_000 {
        (flood.world).submit(0, nth, pay(&flood.world, nth..nth + 1, 2));
    }
    flood.assert_prompt(HONEST, |nth| nth);
}

#[test]
fn a_token_has_its_share_at_once_even_for_new_accounts() {
    let settings = Settings {
        weights: [(TOKEN, 4)].into(),
        ..Settings::default()
    };
    Flood::steady(6_000, 1, settings).assert_prompt(ACCOUNTS, |_| TOKEN);
}

#[test]
fn one_address_with_many_idle_accounts_gets_half_of_a_crowded_window() {
    let mut flood = Flood::steady(3_000, 1, Settings::default());
    (flood.world).submit(0, HONEST, pay(&flood.world, HONEST..ACCOUNTS, TIMED));
    flood.run(1_000);
    flood.world.confirmed.clear();
    flood.seen = 0;
    flood.run(4_000);

    let percent = 100 * waits_of(&flood.world, TIMED).len() / flood.world.confirmed.len();
    assert!((45..=51).contains(&percent), "it got {percent}%");
}

#[test]
fn a_full_queue_has_room_only_for_an_idle_account_from_a_client_that_holds_nothing() {
    let settings = Settings {
        max_queue: 80,
        ..Settings::default()
    };
    let mut world = Flood::new(80, 1, settings).world;
    world.unconfirmed.clear();
    let mut taken = |client, wallets: std::ops::Range<u64>| {
        let refused = world.unconfirmed.len();
        world.submit(0, client, pay(&world, wallets.clone(), TIMED));
        wallets.count() - (world.unconfirmed.len() - refused)
    };
    assert_eq!(taken(100, ACCOUNTS..ACCOUNTS + 1), 0, "a fresh key");
    assert_eq!(taken(5, 100..101), 0, "a client that holds a transfer");
    assert_eq!(taken(100, 100..110), 1);
    let more: usize = (200..300).map(|nth| taken(nth, nth..nth + 1)).sum();
    assert_eq!(1 + more, 80 / 8);

    world.run(1_000);
    assert_eq!(waits_of(&world, TIMED).len(), 10);
    assert!(world.codes().iter().all(|&code| code == Code::Overloaded));
}

/// Bug Z870. One validator is dark, and another refuses one address's runs, which then keep their places.
#[test]
fn one_addresss_stuck_runs_do_not_take_half_of_a_crowded_window() {
    let [calm, attacked] = [0, 10_000].map(|stuck| {
        let mut flood = Flood::steady(3_000, 1, Settings::default());
        flood.world.cast(3..4, Role::Dark);
        for nth in HONEST..ACCOUNTS {
            flood.world.validators[0]
                .account(wallet(nth).address())
                .balance = 0;
        }
        (flood.world).submit(0, HONEST, pay(&flood.world, HONEST..HONEST + stuck, TIMED));
        flood.run(2_000);
        let before = flood.seen;
        flood.run(4_000);
        flood.seen - before
    });
    assert!(attacked * 10 >= calm * 9, "{attacked} against {calm}");
}
