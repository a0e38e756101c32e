//! Two siblings under random submissions, withdrawals, broken links and liars. Whatever happens, every
//! transfer must get an outcome, no outcome may be false, and nothing may be left behind.

use crate::{
    scripted::{OPENING_BALANCE, Role},
    world::{World, wallet},
};
use lantern_gateway_rules::{Input, Settings};
use lantern_protocol::{Digest, Millis, SignedTransfer, Slot, api::Code};
use std::collections::BTreeSet;

const SEEDS: u64 = 60;
const STEPS: usize = 300;
const SENDERS: u64 = 8;
const SEQUENCES: u64 = 24;
const CLIENTS: u64 = 4;

/// Only this sender signs rivals, and transfers that it cannot pay for.
const CHEAT: u64 = 0;

const LIES: [Role; 9] = [
    Role::Honest,
    Role::Dark,
    Role::Busy,
    Role::Refuser,
    Role::Settler,
    Role::Nibbler,
    Role::Shallow,
    Role::WrongBatch,
    Role::SignsAnything,
];

struct Dice(Digest);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = Digest::of(&[&self.0.0]);
        u64::from_le_bytes(self.0.0[..8].try_into().unwrap()) % bound
    }
}

/// A few of one sender's transfers, from around where it has got to: some are replays, and some leave a gap.
fn some_transfers(world: &World, dice: &mut Dice) -> Vec<SignedTransfer> {
    let sender = dice.below(SENDERS);
    let address = wallet(sender).address();
    let confirmed = world
        .confirmed
        .iter()
        .filter(|(transfer, _)| transfer.sender == address);
    let next = confirmed
        .map(|(transfer, _)| transfer.sequence + 1)
        .max()
        .unwrap_or(0);

    let first = (next + dice.below(6)).saturating_sub(3).min(SEQUENCES);
    let amount = if sender == CHEAT {
        [1, 2, 2 * OPENING_BALANCE][dice.below(3) as usize]
    } else {
        1
    };
    (first..=first + dice.below(5))
        .map(|sequence| world.transfer(sender, sequence, 99, amount))
        .collect()
}

fn set_sibling_links(world: &mut World, up: bool) {
    world.are_siblings_cut = !up;
    (0..2).for_each(|gateway| world.input(gateway, Input::SiblingLink { sibling: 0, up }));
}

fn step(world: &mut World, dice: &mut Dice) {
    let gateway = dice.below(2) as usize;
    let client = dice.below(CLIENTS);
    match dice.below(20) {
        0..10 => world.submit(gateway, client, some_transfers(world, dice)),
        10..13 => {
            let own = world
                .unanswered
                .iter()
                .filter(|(at, ticket, _)| (*at, *ticket) == (gateway, client));
            let slots: Vec<Slot> = own
                .map(|(_, _, slot)| *slot)
                .filter(|_| dice.below(3) == 0)
                .collect();
            for slot in &slots {
                world.unanswered.remove(&(gateway, client, *slot));
            }
            world.input(
                gateway,
                Input::Withdraw {
                    ticket: client,
                    slots,
                },
            );
        }
        13..16 => {
            let up = dice.below(3) > 0;
            let first = dice.below(3) as u16;
            (first..first + 2)
                .for_each(|validator| world.input(gateway, Input::Link { validator, up }));
        }
        16 => set_sibling_links(world, dice.below(3) > 0),
        17 => world.cast(0..1, LIES[dice.below(LIES.len() as u64) as usize]),
        18 => world.validators[dice.below(4) as usize].remembers = dice.below(2) == 0,
        _ => world.run(dice.below(1_500)),
    }
    world.run(dice.below(30));
}

fn play(seed: u64) -> World {
    // With no limit on the hold, a sender that the gateway has lost track of stays, and is noticed.
    let settings = Settings {
        siblings: 1,
        max_hold_ms: Millis::MAX / 2,
        ..Settings::default()
    };
    let mut dice = Dice(Digest::of(&[&seed.to_le_bytes()]));
    let max_queue = if dice.below(3) == 0 {
        40
    } else {
        settings.max_queue
    };
    let mut world = World::with_settings(
        4,
        20 + dice.below(200),
        Settings {
            max_queue,
            ..settings
        },
    );
    let depth = [2, 16][dice.below(2) as usize];
    world
        .validators
        .iter_mut()
        .for_each(|validator| validator.depth = depth);

    (0..STEPS).for_each(|_| step(&mut world, &mut dice));

    set_sibling_links(&mut world, true);
    for gateway in 0..2 {
        (0..4).for_each(|validator| {
            world.input(
                gateway,
                Input::Link {
                    validator,
                    up: true,
                },
            )
        });
    }
    world.run(90_000);
    world
}

#[test]
fn whatever_happens_every_transfer_has_a_true_outcome_and_nothing_is_left_held() {
    let mut codes = BTreeSet::new();
    for seed in 0..SEEDS {
        let world = play(seed);
        assert_eq!(world.unanswered, BTreeSet::new(), "seed {seed}");
        assert_eq!(
            world.gateways.each_ref().map(|gateway| gateway.load().0),
            [0, 0],
            "seed {seed}"
        );
        assert!(!world.confirmed.is_empty(), "seed {seed}");

        for (slot, failure) in &world.unconfirmed {
            let is_false = match failure.code {
                Code::Conflict | Code::InsufficientFunds => slot.sender != wallet(CHEAT).address(),
                Code::MissingPredecessor => slot.sequence == 0,
                code => !matches!(code, Code::Pending | Code::Overloaded),
            };
            assert!(!is_false, "seed {seed}: {slot:?} got {failure:?}");
            assert!(
                failure
                    .proof
                    .as_ref()
                    .is_none_or(|proof| proof.first.transfer.slot() == *slot)
            );
        }
        codes.extend(world.codes().iter().map(|code| format!("{code:?}")));
    }
    assert_eq!(codes.len(), 5, "some refusal was never reached: {codes:?}");
}
