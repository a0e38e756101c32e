//! The holes that a hostile reading of the certified sets found. `journal/incidents/hostile-review.md` tells each.

use super::*;
use lantern_protocol::{Certificate, Shortfall, Vote, wire::Request};
use std::ops::Range;

/// It votes on every batch here, and is sent no certificate unless a test says so.
const FOLLOWER: ValidatorId = 2;

/// A certificate for a run from each of `wallets`. The follower holds a rival for every slot, so without the
/// liar nobody can finish them.
fn unfinishable(cluster: &mut Cluster, wallets: &[usize], sequences: Range<u64>) -> Certificate {
    let [batch, rivals] = [SHOP, RIVAL].map(|to| {
        let slots = wallets
            .iter()
            .flat_map(|&wallet| sequences.clone().map(move |sequence| (wallet, sequence)));
        let runs =
            slots.map(|(wallet, sequence)| cluster.founding.transfer(wallet, sequence, to, 1));
        cluster.batch(&runs.collect::<Vec<_>>())
    });
    cluster.vote(FOLLOWER, &rivals).unwrap();
    cluster.vote(FOLLOWER, &batch).unwrap();
    cluster.collect(&batch, &[0, 1], &[LIAR])
}

/// Tells `validator` of a part of `whole`: the liar's vote accepts so much of each run.
fn certify(cluster: &mut Cluster, validator: ValidatorId, whole: &Certificate, accepted: &[u16]) {
    let short = accepted
        .iter()
        .zip(0..)
        .map(|(&accepted, run)| Shortfall { run, accepted })
        .collect();
    let (mut certificate, Founding { network, keys, .. }) = (whole.clone(), &*cluster.founding);
    certificate.votes[2] = Vote::new(
        network,
        LIAR,
        &keys[usize::from(LIAR)],
        &whole.header,
        short,
    );
    cluster.tell(cluster.client(), [validator], Request::Certify(certificate));
}

#[test]
fn a_certified_set_that_covers_one_transfer_more_is_fetched() {
    for (held, listed) in [
        ([0, 0], [1, 0]),
        ([2, 2], [2, 3]),
        ([3, 1], [0, 2]),
        ([2, 3], [3, 0]),
    ] {
        let mut cluster = cluster();
        let whole = unfinishable(&mut cluster, &[ALICE, BOB], 0..3);
        certify(&mut cluster, FOLLOWER, &whole, &held);
        certify(&mut cluster, 0, &whole, &listed);
        settles(&mut cluster, HONEST, SHOP, u64::from(held[0] + held[1]) + 1);
    }
}

#[test]
fn a_certified_set_is_judged_again_once_another_of_its_batch_has_come() {
    let mut cluster = cluster();
    let whole = unfinishable(&mut cluster, &[ALICE, BOB], 0..1);
    certify(&mut cluster, FOLLOWER, &whole, &[1, 0]);
    certify(&mut cluster, 0, &whole, &[0, 1]);
    certify(&mut cluster, 1, &whole, &[1, 1]);
    // Both are listed, and then come due at once. Each is news until the other has come.
    cluster.run(290);
    cluster.pause(FOLLOWER, 400);
    cluster.run(1_000);
    assert_eq!(
        [Event::Fetched, Event::Unfetched].map(|event| cluster.count(FOLLOWER, event)),
        [1, 1]
    );
}

#[test]
fn parts_of_a_batch_that_a_stalling_peer_has_claimed_hold_up_no_other_batch() {
    let mut cluster = cluster();
    let by_degrees = unfinishable(&mut cluster, &[ALICE], 0..100);
    let behind = unfinishable(&mut cluster, &[BOB], 0..1);
    (1..=100).for_each(|step| certify(&mut cluster, 1, &by_degrees, &[step]));
    cluster.run(290);
    cluster.cut(1, FOLLOWER);
    cluster.run(300);
    (1..=100).for_each(|step| certify(&mut cluster, 0, &by_degrees, &[step]));
    certify(&mut cluster, 0, &behind, &[]);
    assert!(cluster.run_until(10_000, |cluster| cluster.account(FOLLOWER, BOB).next == 1));
    assert_eq!(
        cluster.account(FOLLOWER, ALICE).next,
        0,
        "it waited for the claim to run out"
    );
}

#[test]
fn parts_that_are_all_news_do_not_take_a_round_trip_each() {
    let mut cluster = cluster();
    let whole = unfinishable(&mut cluster, &[ALICE], 0..100);
    cluster.conditions.latency = 220;
    (1..=100).for_each(|step| certify(&mut cluster, 0, &whole, &[step]));
    cluster.run(250);
    assert_eq!(
        cluster.read(ALICE, HONEST).expect("the read ends").amount,
        0
    );
}
