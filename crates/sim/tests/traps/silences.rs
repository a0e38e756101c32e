//! Whom a process waits for after a pause: every peer that its log does not call dark.

use super::{anchors::bob_pays, reboots::spends_again, *};
use lantern_protocol::{
    Signed, decode,
    wire::{RelayPayload, RelayedMessage, Reply, Request},
};
use lantern_validator_rules::Record;

fn pause(cluster: &mut Cluster, paused: &[ValidatorId]) {
    paused.iter().for_each(|&id| cluster.pause(id, 10_000));
    cluster.run(10_200);
    assert!(cluster.count(paused[0], Event::Paused) > 0);
}

fn restart(cluster: &mut Cluster, validator: ValidatorId) {
    cluster.crash(validator);
    cluster.start(validator);
}

/// Validator 3 has been heard, and has then been down for so long.
fn with_one_down_for(span: u64) -> Cluster {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    cluster.crash(3);
    cluster.run(span);
    cluster
}

/// Validators 0 and 1 are snapshotted now, and pay with validator 3. They go back, and then hear only each other and validator 2.
fn snapshots_spend_twice(mut cluster: Cluster) -> bool {
    let images = [0, 1].map(|id| cluster.image(id));
    cluster.heal();
    cluster.isolate(2);
    cluster.start(3);
    joins(&mut cluster, 3);
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), &[0, 1, 3]);
    cluster.run(60_000);

    scatter(&mut cluster);
    for (id, image) in (0..).zip(images) {
        cluster.resume_image(id, image);
    }
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        cluster.mend(one, other);
    }
    cluster.run(30_000);
    spends_again(&mut cluster, HONEST, &[])
}

/// Bug Z7602. A word that is a setting covers only the start.
#[test]
fn a_restart_forgets_no_witness() {
    for trusts_disk in [false, true] {
        let mut cluster = honest_cluster();
        cluster.run(3_000);
        cluster.cut(0, 3);
        if trusts_disk {
            cluster.trust_disk(0);
        }
        restart(&mut cluster, 0);
        joins(&mut cluster, 0);
        cluster.run(300);
        assert!(!snapshots_spend_twice(cluster));
    }
}

/// Its twin. After an outage, the witness is only a little slower than the quorum.
#[test]
fn nor_does_the_end_of_an_outage() {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    scatter(&mut cluster);
    cluster.run(30_000);
    cluster.heal();
    cluster.isolate(3);
    cluster.run(2_000);
    assert!(!snapshots_spend_twice(cluster));
}

#[test]
fn one_that_was_dark_and_has_answered_is_a_witness_after_a_restart() {
    let mut cluster = with_one_down_for(25_000);
    cluster.start(3);
    cluster.run(3_000);
    cluster.isolate(3);
    restart(&mut cluster, 0);
    joins(&mut cluster, 0);
    cluster.run(300);
    assert!(!snapshots_spend_twice(cluster));
}

/// Bug Z7600. The log is pruned meanwhile.
#[test]
fn two_that_restart_after_a_pause_beside_a_dark_one_resume() {
    let mut cluster = with_one_down_for(25_000);
    for _ in 0..40 {
        bob_pays(&mut cluster, HONEST);
        cluster.run(400);
    }
    cluster.cut(0, 1);
    pause(&mut cluster, &[0, 1]);
    cluster.run(2_000);
    (0..2).for_each(|id| restart(&mut cluster, id));
    cluster.heal();
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn so_do_two_that_are_paused_as_they_wait_to_restart() {
    let mut cluster = with_one_down_for(25_000);
    cluster.crash(2);
    (0..2).for_each(|id| restart(&mut cluster, id));
    cluster.run(3_000);
    pause(&mut cluster, &[0, 1]);
    cluster.start(2);
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// As in the scenario `freeze`. Its stores are as `lantern init` leaves them.
#[test]
fn founders_that_are_paused_at_once_resume_without_one_that_never_ran() {
    let mut cluster = honest_cluster();
    (ALL.iter()).for_each(|&id| cluster.forge_store(id, &[Record::Founded]));
    HONEST.iter().for_each(|&id| cluster.start(id));
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    cluster.run(2_000);
    pause(&mut cluster, &[0, 1]);
    assert!(cluster.run_until(1_000, |it| !it.validator(0).may_be_a_snapshot()));
}

/// Bug Z7604. The fourth is long dark, or does not come back from the same reboot.
#[test]
fn a_step_of_the_clock_voids_no_word() {
    for down_for in [15_000, 0] {
        let mut cluster = with_one_down_for(down_for);
        HONEST.iter().for_each(|&id| cluster.stop_and_vouch(id));
        (0..2).for_each(|id| cluster.start(id));
        cluster.run(3_000);
        HONEST.iter().for_each(|&id| cluster.skew(id, 20_000));
        cluster.skew(cluster.client(), 20_000);
        cluster.run(1_000);
        assert_eq!(cluster.count(0, Event::Paused), 1);
        cluster.start(2);
        HONEST.iter().for_each(|&id| joins(&mut cluster, id));
        bob_pays(&mut cluster, HONEST);
    }
}

#[test]
fn a_standing_word_ends_a_pause_at_the_next_start() {
    let mut cluster = with_one_down_for(0);
    pause(&mut cluster, &[0, 1]);
    cluster.run(2_000);
    for id in 0..2 {
        cluster.trust_disk(id);
        restart(&mut cluster, id);
    }
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// Validator 3 falls silent, and validator 2 does 3 s later.
fn in_an_outage() -> Cluster {
    let mut cluster = with_one_down_for(3_000);
    cluster.isolate(2);
    cluster.run(40_000);
    cluster
}

/// Bug Z7603, which is open. Validators 0 and 1 see just what they see in the next test.
#[test]
#[should_panic(expected = "they wait for the dead one")]
fn two_that_were_paused_in_an_outage_resume_without_one_that_died_just_before_it() {
    let mut cluster = in_an_outage();
    pause(&mut cluster, &[0, 1]);
    cluster.heal();
    let is_cleared = |it: &Cluster| !it.validator(0).may_be_a_snapshot();
    assert!(
        cluster.run_until(60_000, is_cleared),
        "they wait for the dead one"
    );
}

#[test]
fn two_snapshots_from_that_outage_wait_for_their_witness() {
    assert!(!snapshots_spend_twice(in_an_outage()));
}

/// Bug Z7601. One validator of four is down, and another's anchor is slow.
#[test]
fn a_slow_anchor_stops_no_restart() {
    for latency in [2_000, 2_500] {
        let mut cluster = anchored_cluster();
        cluster.run(2_000);
        cluster.crash(3);
        cluster.set_anchor_latency(0, latency);
        cluster.run(3_000);
        restart(&mut cluster, 1);
        joins(&mut cluster, 1);
    }
}

type Relayed = Signed<RelayedMessage>;

/// For so long, the client carries what validators 0 and 1 ask of these `peers`, and shows them the `replayed` answers too. Returns the
/// answers.
fn relay(
    cluster: &mut Cluster,
    span: u64,
    peers: &[ValidatorId],
    replayed: &[Relayed],
) -> Vec<Relayed> {
    let (client, mut ids, mut answers) = (cluster.client(), Vec::new(), Vec::new());
    for step in 0..span / 100 {
        if step % 5 == 0 {
            ids.push(cluster.tell(client, [0, 1], cluster.offer_to_relay()));
            for answer in replayed {
                cluster.tell(
                    client,
                    [answer.statement.to],
                    Request::Relayed(answer.clone()),
                );
            }
        }
        for id in ids.clone() {
            while let Some((_, Reply::Relayed(it))) = cluster.await_reply(id, cluster.now()) {
                let to = it.statement.to;
                let is_answer = matches!(decode(&it.statement.payload), Ok(RelayPayload::Reply(_)));
                if is_answer {
                    answers.push(it.clone());
                }
                if is_answer || peers.contains(&to) {
                    ids.push(cluster.tell(client, [to], Request::Relayed(it)));
                }
            }
        }
        cluster.run(100);
    }
    answers
}

/// Bug Z7730. Two runs from one seed have the same memory as the pause begins, so the second is a true snapshot of the first.
#[test]
fn answers_to_its_original_do_not_clear_a_snapshot() {
    let woken_after = |span| {
        let mut cluster = honest_cluster();
        cluster.run(1_000);
        cluster.isolate(0);
        cluster.pause(0, span);
        cluster.run(span);
        cluster
    };
    let mut original = woken_after(10_000);
    let answers = relay(&mut original, 3_000, ALL, &[]);
    assert!(!original.validator(0).may_be_a_snapshot());

    let mut snapshot = woken_after(60_000);
    relay(&mut snapshot, 3_000, &[], &answers);
    assert!(snapshot.validator(0).may_be_a_snapshot());
}

/// Bug Z7731.
#[test]
fn nor_do_old_answers_keep_a_dead_validator_from_being_dark() {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    (0..2).for_each(|id| cluster.cut(id, 3));
    let answers = relay(&mut cluster, 12_000, ALL, &[]);
    assert!(!answers.is_empty());
    cluster.crash(3);
    relay(&mut cluster, 25_000, &[], &answers);
    pause(&mut cluster, &[0, 1]);
    assert!(cluster.run_until(5_000, |it| !it.validator(0).may_be_a_snapshot()));
}
