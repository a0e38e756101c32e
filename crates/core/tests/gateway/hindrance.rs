//! Liars that hide an overload, and clients that feign one. `load` has the plainest cases.

use crate::{load::pay, scripted::Role, world::World};
use lantern_protocol::Millis;

/// Has `clients` offer `rate` a second between them. Returns how many were confirmed meanwhile, and their p99.
fn share(world: &mut World, clients: u64, rate: u64, span: Millis) -> (usize, Millis) {
    let (before, each) = (world.confirmed.len(), rate / 100 / clients);
    for _ in 0..span / 10 {
        for turn in 0..clients {
            let first = world.now * 1_000 + turn * each;
            world.submit(0, 1 + (world.now / 10 + turn) % clients, pay(world, first..first + each, 1));
        }
        world.run(10);
    }
    let mut waits: Vec<_> = world.confirmed[before..].iter().map(|(_, wait)| *wait).collect();
    waits.sort_unstable();
    (waits.len(), waits[waits.len() * 99 / 100])
}

#[test]
fn a_hidden_overload_is_found_after_a_calm_spell_and_among_several_clients_and_then_forgotten() {
    for (liar, clients) in [(Role::Nibbler, 1), (Role::Nibbler, 5), (Role::Refuser, 5)] {
        let mut world = World::new(4, 220);
        world.cast(0..1, liar);
        world.laggard = (1, 400);
        share(&mut world, clients, 1_500, 4_000);
        share(&mut world, clients, 5_000, 10_000);
        let (confirmed, p99) = share(&mut world, clients, 5_000, 4_000);
        println!("{liar:?}, {clients} clients: {confirmed} in 4 s, p99 {p99}");
        assert!(confirmed >= 9_000 && p99 <= 1_000);
        share(&mut world, clients, 1_500, 4_000);
        world.unconfirmed.clear();
        let (_, p99) = share(&mut world, clients, 1_500, 1_000);
        assert!(p99 <= 300 && world.codes().is_empty(), "{p99} ms");
    }
}

#[test]
fn a_client_that_feigns_one_with_half_of_all_runs_throttles_only_itself() {
    let mut world = World::new(4, 220);
    (world.round_trips[0], world.boaster) = (1_500, (0, 3_000));
    for _ in 0..1_200 {
        let first = world.now * 1_000;
        world.submit(0, 1, pay(&world, first..first + 20, 1));
        let spoilt = pay(&world, first + 500..first + 520, 2);
        spoilt.iter().for_each(|it| world.validators[1].account(it.transfer.sender).balance = 0);
        world.submit(0, 2, spoilt);
        world.run(10);
    }
    world.run(300);
    let honest = world.confirmed.iter().filter(|(transfer, wait)| transfer.amount == 1 && *wait <= 300);
    assert_eq!(honest.count(), 24_000);
}
