//! What a second reader found in version 2, which only the simulator runs. Validator 3 lies only by what the test signs for it.

use super::{
    anchors::bob_pays,
    lives::{life, of_four, recovers},
    reboots::{reboot, spends_again},
    *,
};
use lantern_protocol::{
    Protocol, Roster,
    wire::{Reply, Request, RequestError},
};
use lantern_sim::{Conditions, Party};
use std::collections::BTreeSet;

/// Starts `process`, and cuts everyone off as soon as it votes, so that no peer gets a position that it has signed.
pub(super) fn joins_unheard(cluster: &mut Cluster, process: Party) {
    cluster.start(process);
    joins(cluster, process);
    scatter(cluster);
    cluster.isolate(process);
}

/// That `process` of seat 0, validator 1 and the liar certify Alice's payment to the shop. No validator hears of that.
pub(super) fn pays_the_shop(cluster: &mut Cluster, process: Party) {
    cluster.divert(cluster.client(), process);
    let lives = [process, 1, 2, LIAR].map(|it| life(cluster, it));
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let batch = cluster.batch_under(Lineup::new(0, lives), &[payment]);
    let certificate = cluster.collect(&batch, &[0, 1], &[LIAR]);
    assert!(certificate.covers(&cluster.founding.network, 0, 0));
}

/// Whether that `process` of seat 0 certifies a rival with validator 2 and the liar, whom alone it reaches.
pub(super) fn pays_the_rival(cluster: &mut Cluster, process: Party) -> bool {
    cluster.divert(cluster.client(), process);
    cluster.cut(process, 1);
    for peer in [2, LIAR] {
        cluster.divert(peer, process);
        cluster.mend(process, peer);
    }
    cluster.run_until(60_000, |it| it.is_voting(process));
    spends_again(cluster, &[0, 2], &[LIAR])
}

/// Bug Z4061. Validator 2 holds the floor that ends the first process's life. With the liar, those two are a quorum.
#[test]
fn a_replaced_process_helps_to_deny_no_receipt() {
    let mut cluster = of_four();
    cluster.isolate(0);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    ALL.iter().for_each(|&peer| cluster.divert(peer, twin));
    joins_unheard(&mut cluster, twin);
    pays_the_shop(&mut cluster, twin);

    cluster.divert(cluster.client(), 0);
    let slot = (cluster.founding.transfer(ALICE, 0, SHOP, 100).transfer).slot();
    let denial = Some(Reply::Rejected(RequestError::Unsettled));
    for lineup in [Lineup::ZERO, cluster.lineup()] {
        let denies = |id| cluster.ask(id, Request::Receipt(slot, lineup.clone())) == denial;
        assert!(![0, 2].into_iter().all(denies), "a quorum denied a receipt");
    }
}

/// Validator 0 gets a true word about its disk, and is cut off before its claim has left. A standby then takes over, pays the shop
/// and dies. It has a copy of the files, or else an empty disk. The seeds vary which of the two draws the longer step.
fn a_takeover_during_a_claim(is_on_a_copy: bool) {
    for seed in 0..10 {
        let founding = founding_of_four();
        let mut cluster = Cluster::stopped(founding, Conditions::default(), seed).started();
        cluster.run(2_000);
        cluster.crash(0);
        let backup = cluster.disk(0).clone();
        cluster.cut(0, 1);
        cluster.vouch_for_disk(0);
        assert!(cluster.run_until(10_000, |it| it.validator(0).safety().life().is_some()));
        cluster.isolate(0);

        let standby = cluster.add_twin(0);
        cluster.wipe(standby);
        cluster.reboot(standby);
        if is_on_a_copy {
            cluster.roll_back_in_silence(standby, backup);
            cluster.copy_files(standby);
        }
        ALL[1..].iter().for_each(|&it| cluster.divert(it, standby));
        joins_unheard(&mut cluster, standby);
        pays_the_shop(&mut cluster, standby);
        cluster.crash(standby);
        assert!(!pays_the_rival(&mut cluster, 0), "money was spent twice");
    }
}

#[test]
fn a_word_about_the_disk_does_not_undo_a_takeover_that_raced_its_claim() {
    a_takeover_during_a_claim(false);
}

/// Bug Z4062.
#[test]
fn nor_one_by_a_copy_that_has_no_anchor() {
    a_takeover_during_a_claim(true);
}

/// Bug Z4063. Validators 0 and 1 back a draft, and 0 loses its disk. Its new life inherits that turn. Then 1's disk goes back,
/// and both reboot. So only 0 still knows of the turn, and its operator changes sides.
#[test]
fn a_closed_turn_outlives_a_reboot_beside_an_old_disk() {
    const TURN: u64 = 120_000;
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100], parameters));
    cluster.corrupt(LIAR, None);
    cluster.run(TURN - cluster.time(0).wall % TURN);
    let [one, other] = [1, 2].map(|port| cluster.draft(1, port));
    // No peer holds a position that would show the backup to be old.
    cluster.isolate(1);
    cluster.run(1_000);
    let backup = cluster.disk(1).clone();
    for id in [0, 1] {
        cluster.approve(id, Some(&one));
    }
    cluster.mend(0, 1);
    cluster.run(2_000);
    [0, 1].into_iter().for_each(|id| cluster.approve(id, None));
    recovers(&mut cluster, 0);
    cluster.run(1_000);
    let turn = cluster.time(0).wall / TURN;
    assert_eq!(cluster.validator(0).safety().closed_turn(), turn);

    cluster.roll_back_in_silence(1, backup);
    [0, 1].into_iter().for_each(|id| reboot(&mut cluster, id));
    cluster.heal();
    joins(&mut cluster, 0);
    for id in [0, 2] {
        cluster.approve(id, Some(&other));
    }
    cluster.run(5_000);
    let bonds = cluster
        .provable_rosters()
        .into_iter()
        .filter(|it| it.turn == turn);
    let drafts = BTreeSet::from_iter(bonds.map(|it| it.roster));
    assert!(drafts.len() == 1, "two drafts have a bond in one turn");
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn operators_and_a_liar_cannot_make_this_build_back_a_version_that_it_does_not_know() {
    let mut cluster = honest_cluster();
    cluster.run(10_000);
    let draft = Roster {
        protocol: Protocol(Protocol::NEWEST.0 + 1),
        ..cluster.draft(1, 1)
    };
    ALL.iter().for_each(|&id| cluster.approve(id, Some(&draft)));
    for _ in 0..20 {
        (HONEST.iter()).for_each(|&id| cluster.sign_blindly(LIAR, id, &draft));
        cluster.run(1_000);
    }
    assert!(ALL.iter().all(|&id| cluster.rosters(id).latest().is_none()));
    bob_pays(&mut cluster, HONEST);
}
