//! Installing a checkpoint costs as few votes as it can, and happens once.

use lantern_core::validator::{Disk, Event};
use lantern_protocol::{
    Parameters, Position, ValidatorId,
    wire::{Reply, Request},
};
use lantern_sim::{Cluster, Founding};

const ALL: [ValidatorId; 4] = [0, 1, 2, 3];
const OTHERS: [ValidatorId; 3] = [0, 1, 2];
const TURN: u64 = 3_000;

fn cluster(accounts: usize) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: 6_000,
        chunk_accounts: 50,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &vec![100; accounts], parameters));
    // As in earnest, there is older log to follow from.
    cluster.conditions.pruning = None;
    cluster
}

fn pay(cluster: &mut Cluster, voters: &[ValidatorId]) {
    let next = cluster.account(voters[0], 0).next;
    cluster.pay(cluster.founding.transfer(0, next, 0, 1), voters);
    cluster.run(300);
}

fn make_checkpoints(cluster: &mut Cluster, voters: &[ValidatorId], count: u64) {
    let goal = cluster.count(0, Event::Checkpointed) + count;
    while cluster.count(0, Event::Checkpointed) < goal {
        pay(cluster, voters);
    }
}

#[test]
fn a_validator_that_only_missed_checkpoints_never_stops_voting_and_leaves_no_gap() {
    let mut cluster = cluster(200);
    // It settles everything, but its clock makes every cut seem stale.
    while cluster.count(3, Event::Installing) == 0 {
        assert!(cluster.now() < 600_000, "its log outgrows the limit");
        if cluster.now() % TURN > TURN - 400 {
            cluster.skew(3, 9_000);
        } else if cluster.now() % TURN > 1_200 {
            cluster.skew(3, 0);
        }
        pay(&mut cluster, &ALL);
    }
    cluster.skew(3, 0);
    while cluster.count(3, Event::Rebased) == 0 {
        assert_eq!(cluster.count(3, Event::Installed), 0);
        pay(&mut cluster, &ALL);
    }
    assert!(cluster.validator(3).base().unwrap().covered > cluster.disk(3).end() / 2);
    let Some(Reply::Export(page)) = cluster.ask(3, Request::Export(Position::default())) else { panic!() };
    assert!(!page.gap);

    let settled = cluster.validator(3).status().settled;
    cluster.crash(3);
    cluster.start(3);
    assert_eq!(cluster.validator(3).status().settled, settled);
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Validator 3 has missed many checkpoints, and has just begun to fetch the last.
fn far_behind(mut cluster: Cluster) -> Cluster {
    (0..5).for_each(|_| pay(&mut cluster, &ALL));
    cluster.isolate(3);
    make_checkpoints(&mut cluster, &OTHERS, 6);
    cluster.heal();
    assert!(cluster.run_until(60_000, |it| it.count(3, Event::Installing) > 0));
    cluster
}

#[test]
fn it_votes_as_soon_as_it_has_reloaded_and_replays_none_of_what_the_checkpoint_holds() {
    let mut cluster = far_behind(cluster(200));
    let end = cluster.disk(3).end();
    assert!(cluster.run_until(60_000, |it| it.count(3, Event::Installed) > 0));
    cluster.isolate(3);
    cluster.run(100);
    assert!(cluster.validator(3).base().unwrap().covered >= end && cluster.disk(3).first() == 0);
    pay(&mut cluster, &[3, 0, 1]);
}

#[test]
fn a_checkpoint_that_is_made_during_an_install_causes_no_second_one() {
    // With so many accounts, one checkpoint's worth of transfers is quicker to get from the feeds.
    let mut cluster = far_behind(cluster(1_000));
    assert!(cluster.run_until(60_000, |it| it.count(3, Event::Installed) > 0));
    cluster.isolate(3);
    make_checkpoints(&mut cluster, &OTHERS, 1);
    cluster.heal();
    assert!(cluster.run_until(60_000, |it| it.account(3, 0) == it.account(0, 0)));
    assert_eq!(cluster.count(3, Event::Installing), 1);
}
