//! No checkpoint comes, for as long as attackers like. Private snapshots keep restarts short, and change nothing else.
//!
//! The simulator holds every start from one against a replay of the whole log.

use super::*;
use lantern_protocol::{Digest, Manifest, Millis, decode};
use lantern_validator_rules::{Disk, Identity, PrivateSnapshot, Restore};

const TURN: Millis = 3_000;

/// Bob pays himself twice in each of so many `turns`.
fn go_on(cluster: &mut Cluster, voters: &[ValidatorId], turns: u64) {
    for _ in 0..2 * turns {
        let next = cluster.account(voters[0], BOB).next;
        cluster.pay(cluster.founding.transfer(BOB, next, BOB, 1), voters);
        cluster.run(TURN / 2);
    }
}

/// The first record that a start would replay.
fn replay_from(cluster: &Cluster, me: ValidatorId) -> u64 {
    let identity = Identity {
        network: cluster.founding.network.clone(),
        me,
        key: cluster.founding.keys[usize::from(me)].clone(),
        entropy: [0; 32],
        parked_bytes: 0,
        memory_bytes: 0,
    };
    let (disk, snapshot) = (cluster.disk(me), cluster.validator(me).snapshot());
    let private = PrivateSnapshot::find(disk, snapshot);
    let restore = Restore::with_private(identity, snapshot.cloned(), private, disk);
    restore.unwrap().replay_from()
}

fn restart(cluster: &mut Cluster, id: ValidatorId) {
    cluster.crash(id);
    cluster.start(id);
    joins(cluster, id);
}

/// One checkpoint, and then none until each validator has kept a state of its own.
fn besieged(mut cluster: Cluster, loses_cuts: bool) -> Cluster {
    prune(&mut cluster, ALL, 1);
    cluster.conditions.loses_endorsements = true;
    cluster.conditions.loses_cuts = loses_cuts;
    go_on(&mut cluster, ALL, 12);
    assert!((ALL.iter()).all(|&id| cluster.count(id, Event::KeptPrivately) > 0));
    cluster
}

fn outlasts(cluster: Cluster, loses_cuts: bool) {
    let mut cluster = besieged(cluster, loses_cuts);
    let checkpoint = cluster.validator(0).status().checkpoint;
    for round in 0..4 {
        go_on(&mut cluster, ALL, 11);
        let end = cluster.disk(round).end();
        assert!(end - replay_from(&cluster, round) < 150, "a long replay");
        restart(&mut cluster, round);
    }

    // All that it learns comes from feeds that were loaded from private snapshots, and later from some that never were.
    for id in [0, 1] {
        let settled = cluster.validator(2).status().settled;
        cluster.wipe(id);
        cluster.start(id);
        joins(&mut cluster, id);
        let has = cluster.validator(id).status().settled;
        assert_eq!(has, settled, "it votes with less than its peers hold");
        go_on(&mut cluster, ALL, 22);
    }
    assert_eq!(cluster.validator(2).status().checkpoint, checkpoint);
    assert!(cluster.disk(2).end() - cluster.disk(2).first() > 600);

    // The next checkpoint takes its place.
    cluster.conditions.loses_endorsements = false;
    cluster.conditions.loses_cuts = false;
    prune(&mut cluster, ALL, 1);
    for &id in ALL {
        let covered = cluster.validator(id).snapshot().unwrap().covered;
        assert_eq!(replay_from(&cluster, id), covered);
        assert_eq!(cluster.validator(id).private_bytes(), 0);
    }
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn payments_outlast_a_hundred_failed_candidates_through_restarts_and_lost_disks() {
    outlasts(honest_cluster(), false);
}

#[test]
fn so_they_do_with_anchors_where_no_cut_arrives() {
    outlasts(anchored_cluster(), true);
}

#[test]
fn a_lock_from_before_a_private_snapshot_outlives_a_restart() {
    let mut cluster = honest_cluster();
    let pays = |cluster: &Cluster, to| cluster.batch(&[cluster.founding.transfer(ALICE, 0, to, 1)]);
    scatter(&mut cluster);
    for (id, to) in [(0, SHOP), (1, SHOP), (2, RIVAL), (3, RIVAL)] {
        cluster.collect(&pays(&cluster, to), &[id], &[]);
    }
    cluster.heal();
    let mut cluster = besieged(cluster, true);
    restart(&mut cluster, 0);
    assert_eq!(cluster.validator(0).status().locked, 1);
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn a_start_does_without_a_private_snapshot_whose_blobs_are_gone() {
    let mut cluster = besieged(honest_cluster(), false);
    let settled = cluster.validator(0).status().settled;
    let mut blobs = checkpoints_blobs(&cluster, 0);
    blobs.sort();
    cluster.crash(0);
    cluster.disk(0).retain_blobs(&blobs);
    restart(&mut cluster, 0);
    assert_eq!(cluster.validator(0).private_bytes(), 0);
    assert_eq!(cluster.validator(0).status().settled, settled);
    assert_eq!(cluster.count(0, Event::Recovering), 0);
}

/// Its chunks, and then its manifest.
fn checkpoints_blobs(cluster: &Cluster, id: ValidatorId) -> Vec<Digest> {
    let snapshot = cluster.validator(id).snapshot().unwrap();
    let name = snapshot.checkpoint.claim.state.manifest;
    let chunks: Manifest = decode(&cluster.disk(id).blob(&name).unwrap()).unwrap();
    [chunks, vec![name]].concat()
}

/// The others make checkpoints while validator 0 is cut off, and it then installs theirs.
fn misses_checkpoints(cluster: &mut Cluster) {
    cluster.conditions.loses_endorsements = false;
    prune(cluster, &[1, 2, 3], 5);
    let theirs = cluster.validator(1).status().checkpoint;
    cluster.heal();
    let has_it = |it: &Cluster| it.is_voting(0) && it.validator(0).status().checkpoint >= theirs;
    assert!(cluster.run_until(60_000, has_it), "it installs nothing");
    assert_eq!(cluster.count(0, Event::Installed), 1);
}

#[test]
fn a_checkpoint_that_lacks_part_of_the_private_snapshot_installs_and_loses_nothing() {
    let mut cluster = besieged(honest_cluster(), false);
    cluster.isolate(0);

    // Only validator 0 hears of these. It would take all three others to lie.
    let kept = cluster.count(0, Event::KeptPrivately);
    for sequence in 0..20 {
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, sequence, SHOP, 1)]);
        let certificate = cluster.collect(&batch, &[], &[1, 2, 3]);
        let entry = lantern_protocol::Entry::Batch(batch.batch, certificate);
        cluster.deliver(0, entry).unwrap();
        cluster.run(TURN / 4);
    }
    assert!(cluster.count(0, Event::KeptPrivately) > kept);

    misses_checkpoints(&mut cluster);
    assert_eq!(cluster.account(0, SHOP).balance, 20);
    settles(&mut cluster, ALL, SHOP, 20);
}

/// A record that cannot be read would be kept, with all after it.
#[test]
fn the_log_before_the_private_snapshot_is_not_read_for_a_checkpoint_that_holds_that() {
    let mut cluster = besieged(honest_cluster(), false);
    cluster.isolate(0);
    cluster.run(3 * TURN);
    let from = replay_from(&cluster, 0);
    cluster.spoil_record(0, from - 1);
    misses_checkpoints(&mut cluster);
    assert!(cluster.validator(0).snapshot().unwrap().covered >= from);
}

fn lose_a_chunk(cluster: &Cluster, id: ValidatorId) {
    let mut blobs = checkpoints_blobs(cluster, id).split_off(1);
    blobs.sort();
    cluster.disk(id).retain_blobs(&blobs);
}

/// Z4180. Validator 3 gets a store of another history, whose checkpoint has more transfers.
#[test]
fn a_damaged_chunk_does_not_let_in_a_checkpoint_that_reverses_a_payment() {
    let mut other = honest_cluster();
    let run = Vec::from_iter((0..90).map(|next| other.founding.transfer(BOB, next, BOB, 1)));
    let batch = other.batch(&run);
    let certificate = other.collect(&batch, ALL, &[]);
    let entry = lantern_protocol::Entry::Batch(batch.batch, certificate);
    other.deliver(0, entry).unwrap();
    other.run(TURN);
    prune(&mut other, ALL, 1);

    let mut cluster = honest_cluster();
    cluster.run(other.now());
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), ALL);
    prune(&mut cluster, ALL, 2);
    cluster.conditions.loses_cuts = true;
    lose_a_chunk(&cluster, 0);
    cluster.roll_back(3, other.disk(3).clone(), true);
    cluster.start(3);
    cluster.run(60_000);
    assert_eq!(cluster.account(0, SHOP).balance, 100, "it was reversed");
    assert_eq!(cluster.count(0, Event::Forked), 1);
}

#[test]
fn nor_does_it_keep_out_one_that_our_log_goes_beyond() {
    let mut cluster = honest_cluster();
    prune(&mut cluster, ALL, 1);
    cluster.isolate(0);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    let certificate = cluster.collect(&batch, &[], &[1, 2, 3]);
    let entry = lantern_protocol::Entry::Batch(batch.batch, certificate);
    cluster.deliver(0, entry).unwrap();
    lose_a_chunk(&cluster, 0);
    misses_checkpoints(&mut cluster);
    settles(&mut cluster, ALL, SHOP, 1);
}
