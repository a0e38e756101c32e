//! Old and lost disks.

use super::*;
use lantern_protocol::wire::{Reply, Request, RequestError, VoteRefusal};

#[test]
fn a_forgotten_vote_can_never_join_a_certificate() {
    let mut cluster = honest_cluster();
    scatter(&mut cluster);
    let first = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    cluster.vote(0, &first).unwrap();
    cluster.wipe(0);
    cluster.heal();
    cluster.start(0);
    joins(&mut cluster, 0);

    // It recovered seeing nothing, and will sign another. So nobody may add to its old vote.
    for voter in 0..4 {
        assert_eq!(cluster.vote(voter, &first), Err(RequestError::Fenced));
    }
    cluster.pay(cluster.founding.transfer(ALICE, 0, RIVAL, 100), ALL);
}

#[test]
fn a_forgotten_vote_that_is_in_a_certificate_still_binds() {
    let mut cluster = honest_cluster();
    let other = cluster.founding.transfer(ALICE, 0, RIVAL, 100);
    cluster.collect(&cluster.batch(&[other]), &[2, 3], &[]);
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    cluster.wipe(0);
    cluster.start(0);
    joins(&mut cluster, 0);

    // It cannot tell which it voted for, so it votes for neither, now or after another restart.
    for _ in 0..2 {
        for transfer in [paid, other] {
            let refusals = cluster.vote(0, &cluster.batch(&[transfer])).unwrap().1;
            assert!(matches!(refusals[..], [VoteRefusal::Conflict(_)]));
        }
        cluster.crash(0);
        cluster.start(0);
        joins(&mut cluster, 0);
    }
    cluster.deliver(0, receipt).unwrap();
    settles(&mut cluster, ALL, SHOP, 100);
}

#[test]
fn recovery_needs_a_quorum_of_others_and_resumes_after_a_crash() {
    let mut cluster = honest_cluster();
    cluster.crash(3);
    cluster.wipe(0);
    for _ in 0..2 {
        cluster.start(0);
        cluster.run(20_000);
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
        assert_eq!(cluster.vote(0, &batch), Err(RequestError::NotReady));
        let look = Request::AccountInfo(cluster.founding.address(ALICE));
        assert_eq!(
            cluster.ask(0, look),
            Some(Reply::Rejected(RequestError::NotReady))
        );
        cluster.crash(0);
    }

    // A recovering validator helps nobody to start, so the fourth joins with the other two.
    cluster.start(3);
    cluster.start(0);
    joins(&mut cluster, 0);
}

#[test]
fn a_batch_from_the_future_gets_no_vote() {
    let mut cluster = cluster();
    cluster.skew(cluster.client(), 2_100);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    assert_eq!(cluster.vote(0, &batch), Err(RequestError::Early));
}

#[test]
fn an_ordinary_restart_rejoins_with_f_dark_and_keeps_its_own_vote() {
    let mut cluster = cluster();
    let [own, other] = [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, 0, to, 10));
    cluster.vote(0, &cluster.batch(&[own])).unwrap();
    cluster.collect(&cluster.batch(&[other]), &[1, 2], &[]);
    cluster.crash(0);
    cluster.start(0);
    assert!(cluster.run_until(1_000, |cluster| cluster.is_voting(0)));
    assert_eq!(
        cluster
            .vote(0, &cluster.batch(&[own]))
            .unwrap()
            .0
            .shortfalls[..],
        []
    );
}

#[test]
fn a_second_crash_does_not_hide_an_old_disk() {
    let mut cluster = honest_cluster();
    let backup = cluster.disk(0).clone();
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 1), ALL);
    cluster.run(1_000);
    cluster.roll_back(0, backup, false);

    // Each start appends to the log, until it is longer than the one that was lost.
    cluster.isolate(0);
    for _ in 0..20 {
        cluster.start(0);
        cluster.run(100);
        cluster.crash(0);
    }
    cluster.heal();
    cluster.start(0);
    joins(&mut cluster, 0);
    assert_eq!(cluster.count(0, Event::OldDisk), 1);
}

#[test]
fn a_backup_from_the_middle_of_a_recovery_does_not_resume_with_its_old_claim() {
    let mut cluster = honest_cluster();
    cluster.wipe(0);
    cluster.start(0);
    cluster.run(1_000);
    let backup = cluster.disk(0).clone();
    joins(&mut cluster, 0);
    cluster.run(1_000);
    let first = super::lives::life(&cluster, 0);

    // Two votes each, so both stay locked for ever.
    let [own, other] = [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, 0, to, 10));
    cluster.collect(&cluster.batch(&[own]), &[0, 1], &[]);
    cluster.collect(&cluster.batch(&[other]), &[2, 3], &[]);
    cluster.roll_back(0, backup, false);
    cluster.start(0);
    joins(&mut cluster, 0);

    let refusals = cluster.vote(0, &cluster.batch(&[other])).unwrap().1;
    assert!(matches!(refusals[..], [VoteRefusal::Conflict(_)]));
    assert!(super::lives::life(&cluster, 0) > first);
}

#[test]
fn proof_of_an_old_disk_counts_even_if_it_comes_after_joining() {
    let mut cluster = honest_cluster();
    cluster.run(1_000);
    let backup = cluster.disk(0).clone();

    // Only validator 3 sees it get any further.
    cluster.crash(1);
    cluster.crash(2);
    let [own, other] = [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, 0, to, 10));
    cluster.collect(&cluster.batch(&[own]), &[0, 3], &[]);
    cluster.run(500);
    cluster.roll_back(0, backup, false);

    cluster.pause(3, 3_000);
    (0..3).for_each(|validator| cluster.start(validator));
    assert!(cluster.run_until(2_500, |cluster| cluster.is_voting(0)));
    assert_eq!(cluster.count(0, Event::OldDisk), 0);

    assert!(cluster.run_until(5_000, |cluster| !cluster.is_voting(0)));
    assert_eq!(cluster.count(0, Event::OldDisk), 1);
    joins(&mut cluster, 0);
    assert_ne!(cluster.vote(0, &cluster.batch(&[other])).unwrap().1, []);
}
