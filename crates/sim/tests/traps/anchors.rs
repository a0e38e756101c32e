//! Anchored validators beside a liar: old disks, snapshots of memory, twins, and anchors that fail.

use super::*;
use lantern_protocol::{
    CreditsQuery, LaneQuery, Nonce, Query, Read,
    wire::{Reply, Request},
};
use lantern_sim::Party;
use lantern_validator_rules::{Restore, anchor::Row};

/// Four anchored validators.
pub(super) fn anchored() -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes: 6_000,
        chunk_accounts: 2,
        ..Default::default()
    };
    let mut cluster = Cluster::anchored(Founding::new(4, &[100, 100, 0, 0], parameters));
    cluster.run(10_000);
    cluster
}

pub(super) fn reboot(cluster: &mut Cluster, validator: Party) {
    cluster.crash(validator);
    cluster.reboot(validator);
    cluster.start(validator);
}

/// Whether `voter` covers a payment of all of Alice's money to `payee`, in a new batch.
pub(super) fn votes_for(cluster: &mut Cluster, voter: ValidatorId, payee: usize) -> bool {
    let payment = cluster.founding.transfer(ALICE, 0, payee, 100);
    let batch = cluster.batch_under(cluster.lineup_for(&[voter]), &[payment]);
    let reply = cluster.ask(voter, Request::Vote(batch));
    matches!(reply, Some(Reply::Vote { vote, .. }) if vote.shortfalls.is_empty())
}

/// Has validators 0, 1 and the liar certify Alice's payment to the shop, and tell nobody.
pub(super) fn pocket_alices(cluster: &mut Cluster) -> Receipt {
    scatter(cluster);
    let transfer = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    pocket(cluster, &[transfer], &[0, 1])
}

/// Asks validator 0 for the rival's vote for `span`, whatever state it is in.
#[track_caller]
pub(super) fn refuses_the_rival(cluster: &mut Cluster, span: u64) {
    let end = cluster.now() + span;
    while cluster.now() < end {
        assert!(!votes_for(cluster, 0, RIVAL), "a second vote");
        cluster.run(200);
    }
}

pub(super) fn read_of_the_shop(cluster: &Cluster, reader: ValidatorId) -> Request {
    let query = Query {
        nonce: Nonce([1; 16]),
        account: cluster.founding.address(SHOP),
    };
    let (queries, lineup) = (vec![query], cluster.lineup_for(&[reader]));
    Request::Read(Read { queries, lineup })
}

pub(super) fn bob_pays(cluster: &mut Cluster, voters: &[ValidatorId]) {
    let next = cluster.account(voters[0], BOB).next;
    cluster.pay(cluster.founding.transfer(BOB, next, BOB, 1), voters);
}

/// A second process for validator 0, on an empty disk, which every peer reaches in its place.
fn standby(cluster: &mut Cluster) -> Party {
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    (1..4).for_each(|peer| cluster.divert(peer, standby));
    cluster.start(standby);
    standby
}

#[test]
fn an_anchored_reboot_beside_a_dark_validator_votes_within_a_second() {
    let mut cluster = anchored();
    cluster.crash(LIAR);
    reboot(&mut cluster, 0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_power_cut_at_any_step_of_a_round_begins_no_recovery() {
    let mut cluster = anchored();
    cluster.conditions.sync = 4;
    ALL.iter().for_each(|&id| cluster.set_anchor_latency(id, 4));
    for delay in (0..16).cycle().take(64) {
        let next = cluster.account(0, BOB).next;
        let batch = cluster.batch(&[cluster.founding.transfer(BOB, next, BOB, 1)]);
        cluster.tell(cluster.client(), ALL.iter().copied(), Request::Vote(batch));
        cluster.run(delay);
        ALL.iter().for_each(|&id| reboot(&mut cluster, id));
        let all_vote = |it: &Cluster| ALL.iter().all(|&id| it.is_voting(id));
        assert!(cluster.run_until(2_000, all_vote), "cut after {delay} ms");
    }
    for &id in ALL {
        assert_eq!(cluster.count(id, Event::Recovering), 0);
    }
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn an_anchored_reboot_after_pruning_is_an_ordinary_restart() {
    let mut cluster = anchored();
    prune(&mut cluster, ALL, 2);
    cluster.crash(LIAR);
    reboot(&mut cluster, 0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
}

#[test]
fn an_anchor_finds_an_old_disk_whose_witness_went_back_with_it() {
    let mut cluster = anchored();
    let backup = cluster.disk(0).clone();
    pocket_alices(&mut cluster);
    cluster.roll_back(0, backup, false);
    [2, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    cluster.start(0);
    refuses_the_rival(&mut cluster, 30_000);
    assert_eq!(cluster.count(0, Event::Recovering), 1);

    cluster.heal();
    joins(&mut cluster, 0);
    settles(&mut cluster, HONEST, SHOP, 100);
}

#[test]
fn an_anchor_finds_a_disk_that_lacks_just_one_record() {
    let mut cluster = anchored();
    scatter(&mut cluster);
    cluster.run(1_000);
    let backup = cluster.disk(0).clone();
    pocket_alices(&mut cluster);
    assert_eq!(cluster.disk(0).end(), backup.end() + 1);

    cluster.roll_back(0, backup, false);
    cluster.start(0);
    assert!(cluster.run_until(20_000, |it| it.count(0, Event::Recovering) == 1));
}

#[test]
fn an_anchor_finds_a_disk_that_is_as_long_and_has_another_lock() {
    let mut cluster = anchored();
    scatter(&mut cluster);
    cluster.run(1_000);
    let backup = cluster.disk(0).clone();

    // One copy locks the rival, and dies before the anchor hears of that. The other votes for the shop.
    cluster.set_anchor_down(0, true);
    cluster.resume_snapshot(0, backup.clone());
    assert!(!votes_for(&mut cluster, 0, RIVAL));
    let fork = cluster.disk(0).clone();
    cluster.resume_snapshot(0, backup);
    cluster.run(5);
    cluster.set_anchor_down(0, false);
    pocket_alices(&mut cluster);
    assert_eq!(cluster.disk(0).end(), fork.end());

    cluster.roll_back(0, fork, false);
    [2, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    cluster.start(0);
    refuses_the_rival(&mut cluster, 20_000);
    assert_eq!(cluster.count(0, Event::Recovering), 1);
}

#[test]
fn a_resumed_snapshot_of_memory_gives_no_vote_and_then_recovers() {
    let mut cluster = anchored();
    let backup = cluster.disk(0).clone();
    let receipt = pocket_alices(&mut cluster);
    cluster.resume_snapshot(0, backup);
    assert!(cluster.is_voting(0), "it has noticed nothing");
    refuses_the_rival(&mut cluster, 20_000);

    cluster.heal();
    joins(&mut cluster, 0);
    assert_eq!(cluster.count(0, Event::Recovering), 1);
    cluster.deliver(0, receipt).unwrap();
    settles(&mut cluster, HONEST, SHOP, 100);
}

/// The standby never learns of the lock, and a vote for it needs no new record.
#[test]
fn a_displaced_process_gives_no_vote_for_what_it_had_locked() {
    let mut cluster = anchored();
    cluster.isolate(0);
    assert!(votes_for(&mut cluster, 0, SHOP));
    cluster.pause(0, 40_000);
    let wakes_at = cluster.now() + 40_000;
    let standby = standby(&mut cluster);
    joins(&mut cluster, standby);
    cluster.divert(cluster.client(), standby);
    cluster.isolate(standby);
    assert!(votes_for(&mut cluster, 0, RIVAL));

    cluster.divert(cluster.client(), 0);
    cluster.run(wakes_at - cluster.now() - 5);
    assert!(!votes_for(&mut cluster, 0, SHOP), "a second vote");
}

#[test]
fn a_displaced_process_signs_no_read_barrier() {
    let mut cluster = anchored();
    cluster.pause(0, 40_000);
    let wakes_at = cluster.now() + 40_000;
    let standby = standby(&mut cluster);
    joins(&mut cluster, standby);
    cluster.set_anchor_down(0, true);

    cluster.run(wakes_at - cluster.now() + 100);
    let [own, peers] = [0, 1].map(|reader| read_of_the_shop(&cluster, reader));
    assert!(cluster.is_voting(0), "it has noticed nothing");
    assert!(cluster.ask(0, own).is_none());
    assert!(matches!(cluster.ask(1, peers), Some(Reply::ReadBarrier(_))));
}

#[test]
fn a_second_process_with_a_live_validators_key_gives_way() {
    let mut cluster = anchored();
    let twin = cluster.add_twin(0);
    assert!(cluster.run_until(10_000, |it| it.has_yielded(twin)));
    bob_pays(&mut cluster, HONEST);

    // Nor does it take over while the first restarts, however long that takes.
    cluster.crash(0);
    cluster.run(60_000);
    cluster.start(0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
}

#[test]
fn a_displaced_process_that_is_restarted_does_not_take_the_row_back() {
    let mut cluster = anchored();
    cluster.pause(0, 5_000);
    let standby = standby(&mut cluster);
    assert!(cluster.run_until(20_000, |it| it.has_yielded(0)));
    joins(&mut cluster, standby);
    assert_eq!(cluster.count(standby, Event::Recovering), 1);
}

#[test]
fn no_vote_leaves_while_the_anchor_is_down_and_votes_resume_with_it() {
    let mut cluster = anchored();
    cluster.set_anchor_down(0, true);
    refuses_the_rival(&mut cluster, 1_000);
    cluster.run(30_000);
    assert!(!votes_for(&mut cluster, 0, RIVAL));
    cluster.set_anchor_down(0, false);
    assert!(votes_for(&mut cluster, 0, RIVAL));
    assert_eq!(cluster.count(0, Event::Joined), 1);
}

#[test]
fn an_emptied_anchor_does_not_vouch_for_an_old_disk_even_after_a_crash() {
    let mut cluster = anchored();
    let backup = cluster.disk(0).clone();
    pocket_alices(&mut cluster);
    cluster.roll_back_in_silence(0, backup);
    cluster.set_anchor_row(0, Row::Empty);
    [2, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    for _ in 0..2 {
        reboot(&mut cluster, 0);
        refuses_the_rival(&mut cluster, 30_000);
        assert!(cluster.is_doubting(0));
    }

    cluster.heal();
    joins(&mut cluster, 0);
    settles(&mut cluster, HONEST, SHOP, 100);
    assert!(cluster.run_until(100, |it| it.validator(0).safety().has_joined_durably()));
    reboot(&mut cluster, 0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
}

#[test]
fn a_network_outlives_all_its_anchors_being_emptied_or_restored() {
    let mut cluster = anchored();
    let early = ALL.iter().map(|&id| cluster.anchor_row(id)).collect();
    prune(&mut cluster, ALL, 2);
    for rows in [early, vec![Row::Empty; 4]] {
        (ALL.iter().zip(rows)).for_each(|(&id, row)| cluster.set_anchor_row(id, row));
        cluster.run(2_000);
        ALL.iter().for_each(|&id| joins(&mut cluster, id));
        bob_pays(&mut cluster, HONEST);
    }
    assert_eq!(cluster.count(0, Event::Recovering), 0);
}

#[test]
fn the_witness_overrules_an_anchor_that_went_back_with_the_disk() {
    let mut cluster = anchored();
    let (backup, row) = (cluster.disk(0).clone(), cluster.anchor_row(0));
    pocket_alices(&mut cluster);
    cluster.roll_back_in_silence(0, backup);
    cluster.set_anchor_row(0, row);
    [2, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    cluster.start(0);
    refuses_the_rival(&mut cluster, 20_000);
    assert_eq!(cluster.count(0, Event::Recovering), 1);
}

#[test]
fn an_operators_word_ends_the_doubt_of_an_emptied_anchor_for_good() {
    let mut cluster = anchored();
    scatter(&mut cluster);
    cluster.set_anchor_row(0, Row::Empty);
    assert!(cluster.run_until(20_000, |it| it.is_doubting(0)));
    cluster.heal();
    cluster.crash(LIAR);
    cluster.vouch_for_disk(0);
    joins(&mut cluster, 0);
    cluster.run(1_000);

    reboot(&mut cluster, 0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
}

/// A copy that lacks a lock can take it, and so the holder's very log, before its round ends.
#[test]
fn a_read_waits_for_a_lock_that_is_taken_before_its_round_ends() {
    let mut cluster = anchored();
    scatter(&mut cluster);
    cluster.set_anchor_down(0, true);
    let read = cluster.tell(cluster.client(), [0], read_of_the_shop(&cluster, 0));
    cluster.run(100);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    cluster.tell(cluster.client(), [0], Request::Vote(batch.clone()));
    cluster.run(100);

    cluster.set_anchor_down(0, false);
    assert!(cluster.await_reply(read, cluster.now() + 500).is_none());
    let certificate = cluster.collect(&batch, &[0, 1], &[LIAR]);
    let receipt = Cluster::receipt(&batch, 0, &certificate);
    cluster.deliver(0, receipt).unwrap();
    let barrier = cluster.await_reply(read, cluster.now() + 500);
    assert!(matches!(barrier, Some((_, Reply::ReadBarrier(_)))));
}

#[test]
fn a_start_that_claims_the_row_holds_it_for_a_whole_quarantine() {
    let mut cluster = anchored();
    let displaced = cluster.anchor_row(0).head();
    cluster.wipe(0);
    cluster.start(0);
    assert!(cluster.run_until(10_000, |it| it.anchor_row(0).head() != displaced));
    let claimed_at = cluster.now();
    assert!(cluster.run_until(10_000, |it| it.is_running(0)));
    assert!(cluster.now() >= claimed_at + Restore::quarantine(&cluster.founding.network));
}

/// Validator 0 is paused, and its standby takes over and helps to certify Alice's payment. The old process then wakes.
/// Returns whether it votes for the rival.
fn wakes_after_a_takeover(is_row_restored: bool) -> bool {
    let mut cluster = anchored();
    cluster.isolate(0);
    cluster.pause(0, 40_000);
    let wakes_at = cluster.now() + 40_000;
    cluster.run(100);
    let row = cluster.anchor_row(0);
    let standby = standby(&mut cluster);
    joins(&mut cluster, standby);
    cluster.divert(cluster.client(), standby);
    cluster.isolate(standby);
    pocket_alices(&mut cluster);

    cluster.crash(standby);
    if is_row_restored {
        cluster.set_anchor_row(0, row);
    }
    cluster.divert(cluster.client(), 0);
    cluster.run(wakes_at - cluster.now() + 100);
    votes_for(&mut cluster, 0, RIVAL)
}

#[test]
fn a_process_that_wakes_after_its_standby_has_died_gives_no_vote() {
    assert!(!wakes_after_a_takeover(false));
}

/// Bug Z302. No disk goes back, and only the row does.
#[test]
fn a_restored_row_does_not_let_a_displaced_process_vote_again() {
    assert!(!wakes_after_a_takeover(true), "a second vote");
}

/// None of these logs anything.
#[test]
fn every_kind_of_read_waits_for_the_anchor() {
    let mut cluster = anchored();
    let (nonce, account, lane) = (Nonce([2; 16]), cluster.founding.address(SHOP), 0);
    let queries = vec![LaneQuery {
        nonce,
        account,
        lane,
    }];
    let (roots, slots) = (vec![Default::default()], Vec::new());
    let (next, credited, debited) = Default::default();
    let quiet = lantern_protocol::QuietQuery {
        nonce,
        account,
        next,
        credited,
        debited,
    };
    for request in [
        read_of_the_shop(&cluster, 0),
        Request::LaneRead(Read::new(queries)),
        Request::Quiet(vec![quiet], Lineup::ZERO),
        Request::Undecided(Query { nonce, account }, None, Lineup::ZERO),
        Request::Credits(CreditsQuery { roots, slots }),
    ] {
        cluster.set_anchor_down(0, true);
        let id = cluster.tell(cluster.client(), [0], request.clone());
        let early = cluster.await_reply(id, cluster.now() + 1_000);
        assert!(early.is_none(), "{request:?}: {early:?}");
        cluster.set_anchor_down(0, false);
        let (_, reply) = cluster.await_reply(id, cluster.now() + 1_000).unwrap();
        assert!(!matches!(reply, Reply::Rejected(_)), "{request:?}");
    }
}

#[test]
fn a_recovery_gets_no_report_from_a_peer_whose_anchor_is_down() {
    let mut cluster = anchored();
    cluster.set_anchor_down(0, true);
    cluster.wipe(1);
    cluster.start(1);
    assert!(!cluster.run_until(60_000, |it| it.is_voting(1)));
    cluster.set_anchor_down(0, false);
    joins(&mut cluster, 1);
}

/// Bug Z462.
#[test]
fn a_row_that_is_restored_again_and_again_is_not_taken_for_a_twins() {
    restore_again_and_again(|_| {});
    restore_again_and_again(|cluster| prune(cluster, HONEST, 2));
}

fn restore_again_and_again(meanwhile: fn(&mut Cluster)) {
    let mut cluster = anchored();
    let backups = [(); 8].map(|()| {
        let row = cluster.anchor_row(0);
        bob_pays(&mut cluster, HONEST);
        cluster.run(1_000);
        row
    });
    bob_pays(&mut cluster, HONEST);
    meanwhile(&mut cluster);
    for row in backups {
        cluster.set_anchor_row(0, row);
        cluster.run(2_000);
    }
    let has_yielded = cluster.has_yielded(0);

    // A restart brings it back.
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(!has_yielded, "it gave way to nobody");
}
