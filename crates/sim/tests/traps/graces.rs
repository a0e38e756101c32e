//! A recovery takes one grace, whatever ordinary faults come in the middle of it. All validators are honest.

use super::{
    anchors::bob_pays,
    lives::{of_four, recovers},
    reboots::reboot,
    *,
};
use lantern_protocol::Millis;
use lantern_validator_rules::{Defences, DiskPressure};

/// What the operator's guide gives a recovery.
const RECOVERY: Millis = 10_000;

fn lose_store(cluster: &mut Cluster, validator: ValidatorId) {
    cluster.wipe(validator);
    cluster.start(validator);
}

fn restart(cluster: &mut Cluster, validator: ValidatorId) {
    cluster.crash(validator);
    cluster.start(validator);
}

/// Waits until `validator` has a claim, and its peers have had half a second to take it.
fn claims(cluster: &mut Cluster, validator: ValidatorId) {
    let has_claimed = |it: &Cluster| it.validator(validator).safety().claim().is_some();
    assert!(cluster.run_until(20_000, has_claimed), "it claims a life");
    cluster.run(500);
}

#[track_caller]
fn votes_within(cluster: &mut Cluster, validator: ValidatorId, span: Millis) {
    let began = cluster.now();
    joins(cluster, validator);
    let took = cluster.now() - began;
    assert!(took <= span, "it took {took} ms to vote");
}

/// Bug Z5400.
#[test]
fn a_restart_in_a_recovery_costs_no_second_grace() {
    type Fault = fn(&mut Cluster, ValidatorId);
    let cases: [(Fault, Fault); 3] = [
        (lose_store, restart),
        (lose_store, lose_store),
        (reboot, reboot),
    ];
    for (first, again) in cases {
        for times in 1..=2 {
            let mut cluster = of_four();
            first(&mut cluster, 0);
            for _ in 0..times {
                claims(&mut cluster, 0);
                again(&mut cluster, 0);
            }
            votes_within(&mut cluster, 0, RECOVERY);
            bob_pays(&mut cluster, HONEST);
        }
    }
}

/// Bug Z5401. Of seven, validator 6 is away at the claim, and is needed once validator 5 is down.
#[test]
fn a_peer_that_comes_back_serves_no_grace_that_others_have_served() {
    for is_paused in [false, true] {
        let mut cluster = Cluster::new(Founding::new(7, &[100, 100], Parameters::default()));
        cluster.run(2_000);
        match is_paused {
            true => cluster.pause(6, 7_000),
            false => cluster.isolate(6),
        }
        lose_store(&mut cluster, 0);
        cluster.run(7_000);
        cluster.heal();
        cluster.crash(5);
        votes_within(&mut cluster, 0, RECOVERY - 7_000 + 1_000);
        bob_pays(&mut cluster, &[0, 1, 2, 3, 4]);
    }
}

/// Bug Z5402.
#[test]
fn two_stores_that_are_lost_in_turn_both_recover() {
    let mut cluster = of_four();
    lose_store(&mut cluster, 0);
    claims(&mut cluster, 0);
    restart(&mut cluster, 0);
    cluster.run(13_000);
    recovers(&mut cluster, 1);
    assert!(cluster.is_voting(0));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z5403. The floor of validator 1 has risen, but it cannot be admitted before validator 0 has a life again.
#[test]
fn no_claim_gets_a_grace_while_no_quorum_votes() {
    let mut cluster = of_four();
    [0, 1].into_iter().for_each(|id| reboot(&mut cluster, id));
    claims(&mut cluster, 0);
    cluster.pause(2, 4_000);
    cluster.run(4_000);
    assert!(!cluster.is_voting(0) && !cluster.is_voting(1));
    reboot(&mut cluster, 0);
    votes_within(&mut cluster, 0, 4_000);
}

/// Bob pays twice a second for `span`, if the network `is_busy`.
fn goes_on(cluster: &mut Cluster, span: Millis, is_busy: bool) {
    for _ in 0..span / 500 {
        is_busy.then(|| bob_pays(cluster, &[1, 2, 3]));
        cluster.run(500);
    }
}

/// Four validators that have settled a payment, and make no checkpoint soon.
fn with_a_past() -> Cluster {
    let mut cluster = Cluster::new(Founding::new(4, &[100, 100], Parameters::default()));
    bob_pays(&mut cluster, HONEST);
    cluster.run(2_000);
    cluster
}

/// Bug Z5404. Validator 0 is too full to catch up for as long as a grace lasts.
#[test]
fn the_grace_runs_while_it_catches_up() {
    let mut cluster = with_a_past();
    lose_store(&mut cluster, 0);
    cluster.cramp(0, DiskPressure::Full);
    goes_on(&mut cluster, RECOVERY, true);
    assert_eq!(cluster.account(0, BOB).next, 0);
    cluster.cramp(0, DiskPressure::Normal);
    votes_within(&mut cluster, 0, 2_000);
    assert!(cluster.account(0, BOB).next > 0);
}

/// Bug Z7060. The standby cannot catch up, and its first answers may be the last that it gets for a while.
#[test]
fn a_standby_that_is_behind_benches_no_running_validator() {
    for (is_busy, is_cut_off) in [(false, false), (true, false), (true, true)] {
        let mut cluster = with_a_past();
        let standby = cluster.add_twin(0);
        cluster.wipe(standby);
        cluster.start(standby);
        cluster.cramp(standby, DiskPressure::Full);
        cluster.run(700);
        is_cut_off.then(|| cluster.isolate(standby));
        goes_on(&mut cluster, 3_000, is_busy);
        cluster.heal();
        goes_on(&mut cluster, RECOVERY, is_busy);
        assert_eq!(cluster.validator(standby).safety().life(), None);
        assert!(cluster.is_voting(0));
    }
}

/// Bug Z5301. Only the shunned seat has the last payment, and a recovery among four needs its report.
#[test]
fn one_that_shuns_a_seat_still_recovers() {
    for fault in [lose_store, reboot] {
        let mut cluster = of_four();
        let defences = Defences {
            shunned: [3].into(),
            ..Defences::default()
        };
        (HONEST.iter()).for_each(|&id| cluster.defend(id, defences.clone()));
        scatter(&mut cluster);
        let transfer = cluster.founding.transfer(ALICE, 0, SHOP, 100);
        let batch = cluster.batch(&[transfer]);
        let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
        cluster.vote(1, &rival).unwrap();
        let votes = cluster.collect(&batch, &[0, 2, 3], &[]);
        cluster
            .deliver(3, Cluster::receipt(&batch, 0, &votes))
            .unwrap();
        cluster.heal();

        fault(&mut cluster, 0);
        cluster.defend(0, defences);
        votes_within(&mut cluster, 0, RECOVERY + 1_000);
    }
}

/// Bug Z7003. It must install a checkpoint, and so load its store again, before it has joined.
#[test]
fn a_restored_store_sits_out_one_quarantine_however_often_it_loads() {
    let mut cluster = super::anchors::anchored();
    let backup = cluster.disk(0).clone();
    cluster.crash(0);
    prune(&mut cluster, &[1, 2, 3], 3);
    cluster.roll_back(0, backup, true);
    cluster.copy_files(0);
    cluster.start(0);
    votes_within(&mut cluster, 0, 2 * RECOVERY);
    assert!(cluster.count(0, Event::Installed) > 0);
}

/// It claims a life, and then installs a checkpoint. Another process may have been admitted during a break between the two.
#[test]
fn a_claim_outlives_a_load_but_no_break() {
    for breaks in [false, true] {
        let mut cluster = super::anchors::anchored();
        cluster.crash(0);
        prune(&mut cluster, &[1, 2, 3], 3);
        lose_store(&mut cluster, 0);
        assert!(cluster.run_until(20_000, |it| it.is_running(0)));
        cluster.stall_jobs(0, 15_000);
        for _ in 0..20 {
            bob_pays(&mut cluster, &[1, 2, 3]);
            cluster.run(500);
        }
        let claimed = cluster
            .validator(0)
            .safety()
            .life()
            .expect("it has claimed");
        assert_eq!(cluster.count(0, Event::Installed), 0);

        if breaks {
            cluster.set_anchor_row(0, cluster.anchor_row(0));
        }
        joins(&mut cluster, 0);
        assert!(cluster.count(0, Event::Installed) > 0);
        let admitted = cluster.validator(0).safety().life();
        assert_eq!(admitted != Some(claimed), breaks);
    }
}
