//! What the voting reserve gives, and what it takes: payments go on without a checkpoint, and the disk goes beyond its budget.

use super::*;
use lantern_protocol::wire::Request;
use lantern_validator_rules::DiskBudget;

const BUDGET: u64 = 100_000;

const SENDERS: usize = 8;

/// Validator 0 has just run short of room, and then validator 3 goes down. No turn ends, as if liars wasted each.
fn short_of_room(budget: u64, scale: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_600_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; SENDERS], parameters));
    cluster.conditions.budget = Some(budget);
    cluster.conditions.scale = scale;

    // A sender pads what validator 0 logs, so that the others have room.
    let padding: Vec<_> = (0..16)
        .map(|sequence| cluster.founding.transfer(BOB, 1_000 + sequence, BOB, 1))
        .collect();
    let mut paid = 0;
    let ordinary = DiskBudget::ordinary_part(budget);
    while cluster.needed_bytes(0) * scale < ordinary - ordinary / 16 {
        let payment = cluster.founding.transfer(ALICE, paid, ALICE, 1);
        let padded = cluster.batch(&[&padding[..], &[payment]].concat());
        let certificate = cluster.collect(&padded, &[1, 2, 3], &[]);
        let entry = lantern_protocol::Entry::Batch(padded.batch, certificate);
        cluster.pay(payment, &[1, 2, 3]);
        cluster.deliver(0, entry).unwrap();
        paid += 1;
    }
    cluster.crash(3);
    cluster
}

/// Whether one more batch is paid within 30 s.
fn pays(cluster: &mut Cluster, sequence: u64) -> bool {
    let pay = |wallet| cluster.founding.transfer(wallet, sequence, wallet, 1);
    let batch = cluster.batch(&(1..SENDERS).map(pay).collect::<Vec<_>>());
    cluster.tell(cluster.client(), 0..3, Request::Vote(batch));
    let is_paid =
        |cluster: &Cluster| (HONEST.iter()).all(|&id| cluster.account(id, BOB).next > sequence);
    cluster.run_until(30_000, is_paid)
}

/// The bytes that validator 0 needs once `rounds` more batches have been paid.
fn pay_on_without_a_checkpoint(rounds: u64) -> u64 {
    let mut cluster = short_of_room(BUDGET, 1);
    for sequence in 0..rounds {
        assert!(pays(&mut cluster, sequence), "payments stopped");
    }
    assert!(cluster.validator(0).snapshot().is_none());
    cluster.needed_bytes(0)
}

#[test]
fn the_first_payments_come_from_room_within_the_budget() {
    assert!(pay_on_without_a_checkpoint(1) <= BUDGET);
}

#[test]
fn later_ones_take_no_more_than_another_budget() {
    assert!(pay_on_without_a_checkpoint(12) <= 2 * BUDGET);
}

/// The default budget, with each byte of log standing for many. Payments go on for as long as its voting reserve lasts (Z12).
#[test]
fn a_large_budget_holds_its_own_voting_reserve() {
    const LARGE: u64 = 17 << 30;
    const SCALE: u64 = LARGE / 500_000;
    let mut cluster = short_of_room(LARGE, SCALE);
    let mut rounds = 0;
    while pays(&mut cluster, rounds) {
        let needed = cluster.needed_bytes(0) * SCALE;
        assert!(needed <= LARGE, "votes took a store over its budget");
        rounds += 1;
    }
    assert!(rounds >= 12, "payments stopped after {rounds}");
    assert!(cluster.needed_bytes(0) * SCALE <= LARGE);
}
