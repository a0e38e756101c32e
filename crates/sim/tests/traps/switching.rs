//! A network of version 1 opens version 2 by a roster, while validators pay, recover and reboot.

use super::{
    anchors::bob_pays,
    lives::{life, recovers},
    reboots::{reboot, spends_again},
    *,
};
use lantern_gateway_rules::Call;
use lantern_protocol::{Protocol, Roster, Step, api::Code, wire::RequestError};
use lantern_sim::{Conditions, ScriptedGateway};

pub(super) fn upgraded(is_anchored: bool) -> Cluster {
    let mut cluster = Cluster::stopped(
        lantern_sim::under_fences(founding_of_four),
        Conditions::default(),
        0,
    );
    if is_anchored {
        ALL.iter().for_each(|&id| cluster.anchor(id));
    }
    let mut cluster = cluster.started();
    cluster.run(10_000);
    cluster
}

pub(super) fn approve(cluster: &mut Cluster) {
    let protocol = Protocol::LINEUPS;
    let draft = Roster {
        protocol,
        ..cluster.draft(1, 1)
    };
    ALL.iter().for_each(|&id| cluster.approve(id, Some(&draft)));
}

pub(super) fn has_lineups(cluster: &Cluster, id: ValidatorId) -> bool {
    cluster.is_running(id) && cluster.validator(id).safety().has_lineups()
}

/// Whether it is beyond life 0, and beyond the name under which a voter leaves that.
fn has_started_a_life(cluster: &Cluster, id: ValidatorId) -> bool {
    life(cluster, id).number() > 1 << 42
}

#[track_caller]
pub(super) fn all_vote_in_version_2(cluster: &mut Cluster) {
    let is_done = |it: &Cluster| {
        ALL.iter()
            .all(|&id| has_lineups(it, id) && it.is_voting(id))
    };
    assert!(cluster.run_until(60_000, is_done), "all vote in version 2");
    cluster.run(100);
    bob_pays(cluster, HONEST);
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Every validator has logged the roster as final. None has a quorum's votes to open it.
fn approve_until_final(cluster: &mut Cluster) {
    cluster.loses_votes_to_open = true;
    approve(cluster);
    let is_final = |it: &Cluster, id| {
        it.rosters(id)
            .next()
            .is_some_and(|next| next.step == Step::Commit)
    };
    assert!(cluster.run_until(20_000, |it| ALL.iter().all(|&id| is_final(it, id))));
    cluster.run(1_000);
    assert!(!ALL.iter().any(|&id| has_lineups(cluster, id)));
}

#[test]
fn voters_go_on_in_life_0_and_a_later_lost_disk_takes_a_life() {
    for is_anchored in [false, true] {
        let mut cluster = upgraded(is_anchored);
        // Its feed is then named by a time, which every life must pass.
        recovers(&mut cluster, 0);
        approve(&mut cluster);
        for _ in 0..50 {
            bob_pays(&mut cluster, HONEST);
            cluster.run(200);
        }
        all_vote_in_version_2(&mut cluster);
        assert!(!ALL.iter().any(|&id| has_started_a_life(&cluster, id)));

        recovers(&mut cluster, 0);
        assert!(has_started_a_life(&cluster, 0));
        all_vote_in_version_2(&mut cluster);
    }
}

/// The roster opens at each second of the recovery. Validator 1 alone holds the lock, and the liar would sign a rival.
#[test]
fn a_recovery_that_the_switch_overtakes_still_gets_its_locks() {
    let mut lives = Vec::new();
    for seconds in 0..9 {
        let mut cluster = upgraded(false);
        scatter(&mut cluster);
        let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
        pocket(&mut cluster, &[payment], &[0, 1]);
        cluster.wipe(0);
        cluster.heal();
        cluster.start(0);
        cluster.run(seconds * 1_000);
        approve(&mut cluster);
        all_vote_in_version_2(&mut cluster);
        assert!(!spends_again(&mut cluster, &[0, 2], &[LIAR]));
        lives.push(has_started_a_life(&cluster, 0));
    }
    assert!(lives[0] && !lives[8], "{lives:?}");
}

#[test]
fn a_reboot_of_all_between_final_and_open_needs_nobody() {
    let mut cluster = upgraded(false);
    approve_until_final(&mut cluster);
    ALL.iter().for_each(|&id| reboot(&mut cluster, id));
    cluster.loses_votes_to_open = false;
    all_vote_in_version_2(&mut cluster);
    assert!(ALL.iter().all(|&id| has_started_a_life(&cluster, id)));
}

#[test]
fn no_recovery_by_fences_ends_once_the_roster_is_final() {
    let mut cluster = upgraded(false);
    approve_until_final(&mut cluster);
    cluster.wipe(0);
    cluster.start(0);
    assert!(
        !cluster.run_until(60_000, |it| it.is_voting(0)),
        "it has no floors"
    );
    assert_eq!(cluster.validator(0).safety().peers_reported(), 3);
    cluster.loses_votes_to_open = false;
    all_vote_in_version_2(&mut cluster);
    assert!(has_started_a_life(&cluster, 0));
}

#[test]
fn a_vote_that_was_fenced_off_before_the_switch_stays_useless() {
    let mut cluster = upgraded(false);
    scatter(&mut cluster);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    cluster.vote(0, &batch).unwrap();
    cluster.heal();
    recovers(&mut cluster, 0);
    approve(&mut cluster);
    all_vote_in_version_2(&mut cluster);
    assert_eq!(cluster.vote(1, &batch), Err(RequestError::Fenced));
    assert!(
        spends_again(&mut cluster, &[0, 1], &[LIAR]),
        "the forgotten vote bound nobody"
    );
}

/// One gateway runs throughout. The other starts once seat 0 has left life 0, so its first batch is refused.
#[test]
fn gateways_pay_and_look_up_across_the_switch() {
    let mut cluster = upgraded(false);
    let mut steady = ScriptedGateway::start(&mut cluster);
    let mut sequences = 0..;
    let mut pays = |gateway: &mut ScriptedGateway, cluster: &mut Cluster| {
        let signed = (cluster.founding).transfer(BOB, sequences.next().unwrap(), SHOP, 1);
        let began = cluster.now();
        gateway.pay(cluster, signed).unwrap();
        assert!(cluster.now() < began + 2_000);
    };

    approve(&mut cluster);
    while !ALL.iter().all(|&id| has_lineups(&cluster, id)) {
        pays(&mut steady, &mut cluster);
        steady.run(&mut cluster, 500);
    }
    cluster.wipe(0);
    cluster.start(0);
    while !cluster.is_voting(0) {
        pays(&mut steady, &mut cluster);
        steady.run(&mut cluster, 500);
    }
    assert_eq!(*steady.rules.lineup(), cluster.lineup());
    assert!(!cluster.lineup().is_zero());

    cluster.crash(LIAR);
    pays(&mut steady, &mut cluster);
    let mut fresh = ScriptedGateway::start(&mut cluster);
    pays(&mut fresh, &mut cluster);

    let unused = cluster.founding.transfer(ALICE, 0, SHOP, 1).transfer.slot();
    let answer = ScriptedGateway::start(&mut cluster).call(&mut cluster, Call::Receipt(unused));
    assert_eq!(answer, Err(Code::NotFound.into()));
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Its peers told it of the roster while it was away, and tell it again only in the next turn.
#[test]
fn a_recovery_by_fences_that_begins_after_the_switch_hears_of_it_at_once() {
    const TURN: u64 = 600_000;
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        ..Parameters::default()
    };
    let founding = lantern_sim::under_fences(|| Founding::new(4, &[100, 100], parameters));
    let mut cluster = Cluster::new(founding);
    cluster.run(TURN - cluster.time(0).wall % TURN);
    approve(&mut cluster);
    all_vote_in_version_2(&mut cluster);
    cluster.approve(0, None);
    cluster.run(15_000);
    cluster.wipe(0);
    cluster.start(0);
    assert!(cluster.run_until(3_000, |it| has_lineups(it, 0)));
    joins(&mut cluster, 0);
}
