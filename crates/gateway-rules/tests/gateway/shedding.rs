//! Overload (Z3504): most of the capacity goes to prompt receipts, and the rest are told so. An outage's backlog is kept.

use crate::{backlog::set_links, load::pay, world::World};
use lantern_gateway_rules::{Client, Settings};
use lantern_protocol::{Millis, SignedTransfer, Slot, Transfer, api::Code, wire::Request};
use std::collections::BTreeMap;

/// What validators carry in a second.
const CAPACITY: u64 = 2_000;

/// Wallets that come through the gateway's door, and come back when it tells them to.
struct Payers {
    world: World,
    next_wallet: u64,
    unpaid: BTreeMap<Slot, (Client, SignedTransfer, Millis)>,
    resting: BTreeMap<Millis, Vec<Slot>>,
    /// Since [`Self::measure`]: each payment's whole wait, the wait for its first refusal, and how many signatures were checked.
    waits: Vec<(Client, Millis)>,
    refusals: Vec<(Client, Millis)>,
    checked: u64,
    refused: BTreeMap<Slot, u32>,
    batched: Vec<Transfer>,
}

impl Payers {
    fn new() -> Self {
        Self::with_settings(Settings::default())
    }

    fn with_settings(settings: Settings) -> Self {
        let mut world = World::with_settings(4, 100, settings);
        world.cost_us = 1_000_000 / CAPACITY;
        Self {
            world,
            next_wallet: 0,
            unpaid: BTreeMap::new(),
            resting: BTreeMap::new(),
            waits: Vec::new(),
            refusals: Vec::new(),
            checked: 0,
            refused: BTreeMap::new(),
            batched: Vec::new(),
        }
    }

    fn measure(&mut self) {
        (self.waits, self.refusals, self.checked) = Default::default();
    }

    /// Offers a `percent` of the capacity. Each payment's `client` follows from its number.
    fn offer(&mut self, percent: u64, seconds: u64, client: fn(u64) -> Client) {
        let each = CAPACITY * percent / 5_000;
        for _ in 0..seconds * 50 {
            let now = self.world.now;
            let wallets = self.next_wallet..self.next_wallet + each;
            self.next_wallet += each;
            let later = self.resting.split_off(&now);
            let rested = std::mem::replace(&mut self.resting, later);
            let mut slots = Vec::from_iter(rested.into_values().flatten());
            for (signed, number) in pay(&self.world, wallets.clone(), 1)
                .into_iter()
                .zip(wallets)
            {
                slots.push(signed.transfer.slot());
                (self.unpaid).insert(signed.transfer.slot(), (client(number), signed, now));
            }

            let mut by_client = BTreeMap::<_, Vec<_>>::new();
            for slot in slots {
                let (client, signed, _) = self.unpaid[&slot];
                by_client.entry(client).or_default().push(signed);
            }
            for (client, transfers) in by_client {
                self.send(client, transfers);
            }
            self.world.run(20);
            self.listen();
        }
    }

    fn send(&mut self, client: Client, mut transfers: Vec<SignedTransfer>) {
        for slot in self.world.admit(0, client, &mut transfers) {
            self.rest(slot);
        }
        self.checked += transfers.len() as u64;
        if !transfers.is_empty() {
            self.world.submit(0, client, transfers);
        }
    }

    fn listen(&mut self) {
        for (slot, failure) in std::mem::take(&mut self.world.unconfirmed) {
            assert_eq!(failure.code, Code::Overloaded);
            self.rest(slot);
        }
        for (transfer, _) in self.world.confirmed.drain(..) {
            if let Some((client, _, due)) = self.unpaid.remove(&transfer.slot()) {
                self.waits.push((client, self.world.now - due));
            }
        }
        for (_, request) in self.world.requests() {
            if let Request::Vote(signed) = request {
                self.batched.extend(signed.batch.transfers());
            }
        }
        self.world.effects.clear();
    }

    fn rest(&mut self, slot: Slot) {
        let (now, (client, _, due)) = (self.world.now, self.unpaid[&slot]);
        let times = self.refused.entry(slot).or_default();
        *times += 1;
        if *times == 1 {
            self.refusals.push((client, now - due));
        }
        let rest = self.world.gateways[0].rest().unwrap_or(500);
        let jitter = rest * Millis::from(slot.sender.0[*times as usize % 32]) / 512;
        (self.resting.entry(now + rest + jitter).or_default()).push(slot);
    }

    /// The receipts that came within 2 s, as a percentage of what validators carry in so many `seconds`.
    fn timely(&self, seconds: u64) -> u64 {
        let timely = self.waits.iter().filter(|(_, wait)| *wait <= 2_000);
        100 * timely.count() as u64 / (CAPACITY * seconds)
    }
}

fn longest(waits: &[(Client, Millis)]) -> Millis {
    waits.iter().map(|(_, wait)| *wait).max().unwrap()
}

#[track_caller]
fn bears_twice_the_capacity(client: fn(u64) -> Client) {
    let mut payers = Payers::new();
    payers.offer(50, 2, client);
    payers.measure();
    payers.offer(200, 5, client);
    let onset = payers.timely(5);
    payers.measure();
    payers.offer(200, 10, client);
    let (timely, refusal) = (payers.timely(10), longest(&payers.refusals));
    println!("timely: {onset}% at first, then {timely}%; refused within {refusal} ms");
    assert!(timely >= 90, "timely receipts were {timely}% of capacity");
    assert!(refusal <= 1_500, "a refusal took {refusal} ms");
    assert!(payers.checked <= 21 * CAPACITY, "{} checks", payers.checked);

    // Those who were turned away are then a backlog of 15 s.
    payers.offer(0, 21, client);
    assert_eq!(payers.unpaid.len(), 0);
}

#[test]
fn at_twice_the_capacity_nine_tenths_of_it_get_receipts_within_two_seconds() {
    bears_twice_the_capacity(|number| number % 4);
}

#[test]
fn so_they_do_if_each_wallet_has_an_address_of_its_own() {
    bears_twice_the_capacity(|number| number);
}

/// Z700.
#[test]
fn those_that_an_overload_leaves_outside_a_full_queue_come_back_seldom() {
    let max_queue = 3 * CAPACITY as usize;
    let mut payers = Payers::with_settings(Settings {
        max_queue,
        ..Settings::default()
    });
    payers.offer(400, 5, |number| number % 4);
    let (left, before) = (payers.unpaid.len(), payers.refused.values().sum::<u32>());
    payers.offer(0, 20, |number| number % 4);
    assert_eq!(payers.unpaid.len(), 0);
    let refusals = (payers.refused.values().sum::<u32>() - before) as usize;
    assert!(refusals <= 2 * left, "{refusals} refusals of {left}");
}

#[test]
fn a_light_client_is_never_turned_away_beside_a_flood() {
    let mut payers = Payers::new();
    let client = |number| u64::from(number % 20 == 0);
    payers.offer(300, 5, client);
    payers.measure();
    payers.offer(300, 5, client);
    assert!(payers.refusals.len() > 15_000);
    assert!(
        payers
            .refused
            .keys()
            .all(|slot| payers.unpaid.get(slot).is_none_or(|it| it.0 == 0))
    );
    assert!(payers.refusals.iter().all(|(client, _)| *client == 0));
    payers.waits.retain(|(client, _)| *client == 1);
    assert!(payers.waits.len() >= 1_400 && longest(&payers.waits) <= 1_000);
}

#[test]
fn an_outages_backlog_is_kept_and_drains_in_order_at_nine_tenths_of_capacity() {
    let mut payers = Payers::new();
    payers.offer(90, 2, |_| 1);
    set_links(&mut payers.world, 0..1, 0..2, false);
    payers.offer(90, 8, |_| 1);
    set_links(&mut payers.world, 0..1, 0..2, true);
    payers.measure();
    payers.offer(90, 12, |_| 1);
    assert_eq!(payers.refused.len(), 0);
    assert!(payers.waits.len() as u64 >= 12 * CAPACITY * 9 / 10);
    assert!(longest(&payers.waits) <= 11_000);
}

#[test]
fn it_is_kept_even_if_an_overload_follows() {
    let mut payers = Payers::new();
    set_links(&mut payers.world, 0..1, 0..2, false);
    payers.offer(80, 8, |_| 1);
    let backlog = Vec::from_iter(payers.unpaid.keys().copied());
    set_links(&mut payers.world, 0..1, 0..2, true);
    payers.offer(200, 10, |_| 1);
    assert!(payers.refused.len() > 10_000);
    let is_served = |slot| !payers.refused.contains_key(slot) && !payers.unpaid.contains_key(slot);
    assert!(backlog.iter().all(is_served));
}

#[test]
fn a_burst_is_no_overload() {
    let mut payers = Payers::new();
    payers.offer(600, 1, |_| 1);
    payers.offer(50, 12, |_| 1);
    assert_eq!(payers.refused.len(), 0);
}

/// Z5500.
#[test]
fn a_dip_of_five_seconds_is_no_overload() {
    for slower in [2, 5] {
        let mut payers = Payers::new();
        payers.offer(70, 2, |_| 1);
        payers.world.cost_us *= slower;
        payers.offer(70, 5, |_| 1);
        payers.world.cost_us /= slower;
        payers.offer(70, 4, |_| 1);
        payers.offer(0, 3, |_| 1);
        assert_eq!((payers.refused.len(), payers.unpaid.len()), (0, 0));
    }
}

#[test]
fn a_dip_that_lasts_is_one() {
    let mut payers = Payers::new();
    payers.offer(90, 2, |_| 1);
    payers.world.cost_us *= 2;
    payers.offer(90, 11, |_| 1);
    payers.measure();
    payers.offer(90, 4, |_| 1);
    assert!(payers.timely(4) >= 45, "{}%", payers.timely(4));
}

/// Z5704. Nothing that it turned away could make a receipt timely.
#[test]
fn a_slow_drain_after_an_outage_is_no_overload() {
    let mut payers = Payers::new();
    set_links(&mut payers.world, 0..1, 0..2, false);
    payers.offer(90, 8, |_| 1);
    set_links(&mut payers.world, 0..1, 0..2, true);
    payers.world.cost_us = payers.world.cost_us * 3 / 2;
    payers.offer(90, 16, |_| 1);
    assert_eq!(payers.refused.len(), 0);
}

/// Z3504.
#[test]
fn a_slight_overload_that_lasts_starves_nobody() {
    let mut payers = Payers::new();
    payers.offer(130, 33, |_| 1);
    assert!(payers.timely(33) >= 70, "{}%", payers.timely(33));
    let waiting = payers.unpaid.values().map(|it| payers.world.now - it.2);
    let longest = waiting.fold(longest(&payers.waits), Millis::max);
    assert!(longest <= 25_000, "{longest} ms");
}

/// Z3504.
#[test]
fn whoever_comes_back_after_an_overload_has_its_old_turn() {
    let mut payers = Payers::new();
    payers.offer(200, 5, |_| 1);
    let (slot, signed) = (payers.unpaid.iter())
        .find_map(|(slot, it)| payers.refused.get(slot).map(|_| (*slot, it.1)))
        .unwrap();
    payers.resting.clear();
    payers.offer(0, 3, |_| 1);
    payers.offer(600, 1, |_| 1);
    payers.send(1, vec![signed]);
    payers.offer(0, 2, |_| 1);
    assert!(!payers.unpaid.contains_key(&slot));
}

/// Z5507. Wallets look for a spare gateway after 0.8 s, or after 0.4 s if their own is busy.
#[test]
fn a_gateway_whose_batches_are_late_invites_no_copies() {
    let mut world = World::new(4, 100);
    world.submit(0, 1, pay(&world, 0..1, 1));
    world.run(2_000);
    (0..2).for_each(|validator| world.stall(validator, 600));
    world.submit(0, 1, pay(&world, 1..2, 1));
    let is_busy = [200, 200, 300].map(|span| {
        world.run(span);
        world.gateways[0].is_busy()
    });
    assert_eq!(is_busy, [false, true, false]);
}

/// The attacker has a long line, and the victim's transfer before the victim sends it.
#[test]
fn an_attacker_cannot_have_anothers_transfer_turned_away_by_sending_it_first() {
    let mut payers = Payers::new();
    payers.offer(200, 6, |_| 1);
    let signed = payers.world.transfer(1 << 40, 0, 2, 1);
    let slot = signed.transfer.slot();
    (payers.unpaid).insert(slot, (2, signed, payers.world.now));
    payers.send(1, vec![signed]);
    // Nothing leaves meanwhile, so it is stale when its turn comes.
    payers.send(1, pay(&payers.world, 1 << 41..(1 << 41) + 6_000, 1));
    for filler in pay(&payers.world, 1 << 41..(1 << 41) + 6_000, 1) {
        (payers.unpaid).insert(filler.transfer.slot(), (1, filler, payers.world.now));
    }
    (0..4).for_each(|validator| payers.world.stall(validator, 900));
    payers.world.run(780);
    payers.send(2, vec![signed]);
    payers.offer(200, 3, |_| 1);
    assert!(!payers.unpaid.contains_key(&slot) && !payers.refused.contains_key(&slot));
}

/// Wallets would otherwise send it copies, and its siblings would not know what it holds.
#[test]
fn a_gateway_that_is_behind_with_its_signatures_is_busy() {
    let mut world = World::new(4, 100);
    world.gateways[0].set_next_to_check(Some(world.now));
    let is_busy = [500, 1_200].map(|span| {
        world.run(span);
        world.gateways[0].is_busy()
    });
    assert_eq!(is_busy, [false, true]);
}

/// Its money may have been turned away, and each try costs validators as much as a payment.
#[test]
fn a_transfer_that_waits_for_its_money_is_tried_rarely_in_overload() {
    let mut payers = Payers::new();
    payers.offer(200, 10, |_| 1);
    let unfunded = payers.world.transfer(1 << 40, 0, 2, u64::MAX / 2);
    payers.send(2, vec![unfunded]);
    payers.batched.clear();
    payers.offer(200, 12, |_| 1);
    let tries = payers.batched.iter().filter(|it| **it == unfunded.transfer);
    let tries = tries.count();
    assert!((3..=8).contains(&tries), "{tries} tries");
}
