//! A recovery takes one grace, whatever ordinary faults come in the middle of it. All validators are honest.

use super::{
    anchors::bob_pays,
    lives::{of_four, recovers},
    reboots::reboot,
    *,
};
use lantern_protocol::Millis;
use lantern_validator_rules::Defences;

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

/// Bug Z5404. Validator 0 is too full to catch up for as long as a grace lasts.
#[test]
fn the_grace_runs_while_it_catches_up() {
    let mut cluster = of_four();
    bob_pays(&mut cluster, HONEST);
    cluster.run(2_000);
    lose_store(&mut cluster, 0);
    cluster.cramp(0, lantern_validator_rules::DiskPressure::Full);
    cluster.run(RECOVERY);
    assert_eq!(cluster.account(0, BOB).next, 0);
    cluster.cramp(0, lantern_validator_rules::DiskPressure::Normal);
    votes_within(&mut cluster, 0, 2_000);
    assert_eq!(cluster.account(0, BOB).next, 1);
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
