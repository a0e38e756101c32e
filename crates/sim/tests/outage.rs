//! The steps of the outage that `journal/incidents/full-scale.md` tells of, with the usual turns and margins.

use lantern_protocol::{Millis, Parameters, ValidatorId};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::Event;

const TURN: Millis = 30_000;
const ALL: [ValidatorId; 4] = [0, 1, 2, 3];

/// Four validators, for which a checkpoint is due after this much log.
fn cluster(checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_bytes,
        ..Parameters::default()
    };
    assert_eq!(parameters.checkpoint_turn_ms, TURN);
    Cluster::new(Founding::new(4, &[100], parameters))
}

fn pay(cluster: &mut Cluster, voters: &[ValidatorId]) {
    let next = cluster.account(voters[0], 0).next;
    cluster.pay(cluster.founding.transfer(0, next, 0, 1), voters);
}

/// Pays once a second until the next turn is `lead` away.
fn approach_turn(cluster: &mut Cluster, voters: &[ValidatorId], lead: Millis) {
    let start = (cluster.now() + lead + 1).next_multiple_of(TURN);
    while cluster.now() + lead + 1_100 < start {
        pay(cluster, voters);
        cluster.run(1_000);
    }
    cluster.run(start - lead - cluster.now());
}

fn total(cluster: &Cluster, event: Event) -> u64 {
    ALL.iter().map(|&id| cluster.count(id, event)).sum()
}

#[test]
fn a_builder_that_takes_most_of_a_turn_misses_no_cut() {
    let mut cluster = cluster(1_000);
    for turn in 1..=6 {
        approach_turn(&mut cluster, &ALL, 100);
        cluster.stall_jobs(3, 25_000);
        assert!(cluster.run_until(4_000, |cluster| total(cluster, Event::Proposed) == turn));
    }
    cluster.run(26_000);
    assert_eq!(ALL.map(|id| cluster.count(id, Event::Endorsed)), [6; 4]);
    assert_eq!(total(&cluster, Event::Installing), 0);
}

#[test]
fn one_missed_checkpoint_causes_no_install() {
    // Cuts come only with turns, so how far the log overshoots depends on the size.
    [25_000, 30_000, 35_000, 40_000]
        .into_iter()
        .for_each(miss_one_checkpoint);
}

fn miss_one_checkpoint(checkpoint_bytes: u64) {
    let mut cluster = cluster(checkpoint_bytes);
    // As in earnest, there is older log to follow from.
    cluster.conditions.pruning = None;
    while cluster.count(0, Event::Checkpointed) < 1 {
        approach_turn(&mut cluster, &ALL, 100);
        cluster.isolate(3);
        // Or it might propose for itself, and compute the same state.
        pay(&mut cluster, &ALL[..3]);
        cluster.run(4_000);
        cluster.heal();
    }

    while cluster.count(0, Event::Checkpointed) < 2 {
        approach_turn(&mut cluster, &ALL, 100);
        cluster.run(4_000);
    }
    assert_eq!(cluster.count(3, Event::Checkpointed), 1);
    assert_eq!(
        cluster.validator(3).status().checkpoint,
        cluster.validator(0).status().checkpoint
    );
    assert_eq!(total(&cluster, Event::Installing), 0);
}

#[test]
fn an_understudy_whose_clock_is_ahead_is_still_heard() {
    let mut cluster = cluster(1_000);
    let cast = |cluster: &Cluster| {
        let start = cluster.time(cluster.client()).wall.next_multiple_of(TURN);
        [0, 1_000].map(|moment| cluster.founding.network.proposer(start + moment).unwrap().0)
    };
    approach_turn(&mut cluster, &ALL, 2_000);
    while cast(&cluster)[0] == cast(&cluster)[1] {
        approach_turn(&mut cluster, &ALL, 2_000);
    }

    let [dark, understudy] = cast(&cluster);
    let before = cluster.count(understudy, Event::Checkpointed);
    cluster.crash(dark);
    cluster.skew(understudy, 1_900);
    cluster.run(10_000);
    assert_eq!(cluster.count(understudy, Event::Checkpointed), before + 1);
}

#[test]
fn a_clock_at_the_edge_of_the_allowed_skew_spoils_only_some_turns() {
    for skew in [-1_900, 1_900] {
        let mut cluster = cluster(1_000);
        cluster.crash(3);
        cluster.skew(0, skew);
        (0..13).for_each(|_| approach_turn(&mut cluster, &ALL[..3], 100));
        assert!(
            cluster.count(0, Event::Checkpointed) >= 4,
            "of 12 turns, at a skew of {skew}"
        );
    }
}

#[test]
fn more_than_f_restart_beside_many_locks_and_are_sent_none() {
    const SENDERS: usize = 10_000;
    let mut cluster = Cluster::new(Founding::new(4, &vec![10; SENDERS], Parameters::default()));
    [2, 3].into_iter().for_each(|id| cluster.crash(id));
    let transfers: Vec<_> = (0..SENDERS)
        .map(|from| cluster.founding.transfer(from, 0, 0, 1))
        .collect();
    for part in transfers.chunks(SENDERS / 2) {
        cluster.collect(&cluster.batch(part), &[0, 1], &[]);
    }
    assert_eq!(cluster.validator(0).status().locked, SENDERS as u64);

    // A peer answers one request for a report each 100 ms, and both asked when the cluster began.
    cluster.run(200);
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    assert!(cluster.run_until(100, |cluster| cluster.is_voting(2) && cluster.is_voting(3)));
    assert_eq!(cluster.reported_locks(), 0);
    let is_done = |cluster: &Cluster| {
        ALL.iter()
            .all(|&id| cluster.validator(id).status().settled == SENDERS as u64)
    };
    assert!(
        cluster.run_until(60_000, is_done),
        "the holders finish their locks"
    );
}

#[test]
fn a_state_that_is_ready_just_before_the_next_turn_still_becomes_a_checkpoint() {
    let mut cluster = cluster(1_000);
    approach_turn(&mut cluster, &ALL, 100);
    ALL.into_iter().for_each(|id| cluster.stall_jobs(id, TURN));
    cluster.run(TURN);
    cluster.conditions.latency = 900;
    assert!(cluster.run_until(90, |cluster| total(cluster, Event::Endorsed) == 4));
    ALL.into_iter().for_each(|id| cluster.stall_jobs(id, TURN));
    cluster.run(3_000);
    assert_eq!(ALL.map(|id| cluster.count(id, Event::Checkpointed)), [1; 4]);
}

#[test]
fn a_state_begun_late_that_takes_under_nine_tenths_of_a_turn_becomes_a_checkpoint() {
    let mut cluster = cluster(1_000);
    approach_turn(&mut cluster, &ALL, 100);
    // Only the last understudy is heard, 2.5 s into the turn. The state is ready at 29.4 s.
    ALL.into_iter().for_each(|id| cluster.pause(id, 2_600));
    ALL.into_iter()
        .for_each(|id| cluster.stall_jobs(id, 29_500));
    cluster.run(29_400);
    assert_eq!(
        (
            total(&cluster, Event::Proposed),
            total(&cluster, Event::Endorsed)
        ),
        (1, 0)
    );
    cluster.conditions.latency = 2_000;
    assert!(cluster.run_until(400, |cluster| total(cluster, Event::Endorsed) == 4));

    // The next cut overtakes the signatures.
    cluster.conditions.latency = 1;
    ALL.into_iter().for_each(|id| cluster.stall_jobs(id, TURN));
    cluster.run(4_000);
    assert_eq!(total(&cluster, Event::Proposed), 2);
    assert_eq!(ALL.map(|id| cluster.count(id, Event::Checkpointed)), [1; 4]);
}

#[test]
fn a_slow_state_that_no_quorum_signs_does_not_cost_the_next_turn() {
    let mut cluster = cluster(1_000);
    approach_turn(&mut cluster, &ALL, 100);
    let next_turn = cluster.time(cluster.client()).wall + 100 + TURN;
    let (proposer, _) = cluster.founding.network.proposer(next_turn).unwrap();
    // Two are slow, and every quorum needs one of them.
    for (offset, span) in [(0, 1_100), (1, 1_100), (2, 29_600), (3, 29_600)] {
        cluster.stall_jobs((proposer + offset) % 4, span);
    }

    // Every signature is lost, which is as if a liar's cut had led each signer to another state.
    for (span, endorsed) in [(1_000, 2), (28_000, 4)] {
        cluster.run(span);
        cluster.conditions.loss = 100;
        cluster.run(500);
        cluster.conditions.loss = 0;
        assert_eq!(
            (
                total(&cluster, Event::Endorsed),
                total(&cluster, Event::Checkpointed)
            ),
            (endorsed, 0)
        );
    }
    cluster.run(10_000);
    assert_eq!(ALL.map(|id| cluster.count(id, Event::Checkpointed)), [1; 4]);
}

#[test]
fn a_validator_that_is_far_behind_when_a_cut_comes_signs_the_same_state() {
    // As in earnest, it is quicker to follow the others' logs than to fetch their state.
    let parameters = Parameters {
        checkpoint_bytes: 1_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; 1_000], parameters));
    cluster.conditions.pruning = None;
    approach_turn(&mut cluster, &ALL, 9_000);
    let turn = cluster.time(cluster.client()).wall.next_multiple_of(TURN);
    let laggard = (cluster.founding.network.proposer(turn).unwrap().0 + 1) % 4;
    let others: Vec<_> = ALL.into_iter().filter(|&id| id != laggard).collect();

    // It hears the cut, but its own asks are lost until five seconds later.
    others
        .iter()
        .for_each(|&peer| cluster.cut_one_way(laggard, peer));
    for sender in 1..=14 {
        cluster.pay(cluster.founding.transfer(sender, 0, 0, 1), &others);
        cluster.run(1_000);
    }
    cluster.heal();
    cluster.run(4_000);
    assert_eq!(ALL.map(|id| cluster.count(id, Event::Checkpointed)), [1; 4]);
}
