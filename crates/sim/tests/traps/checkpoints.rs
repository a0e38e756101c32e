//! Checkpoints and pruning.

use super::*;
use lantern_protocol::{
    Cut, Invalid, Lineup, Position, Signed,
    wire::{Delivery, Reply, Request, VoteRefusal},
};
use lantern_validator_rules::Disk;

#[test]
fn f_plus_one_signatures_are_no_checkpoint() {
    let mut cluster = cluster();
    prune(&mut cluster, HONEST, 1);
    let mut checkpoint = cluster.validator(0).snapshot().unwrap().checkpoint.clone();
    checkpoint.signatures.truncate(2);
    assert_eq!(
        checkpoint.verify(&cluster.founding.network),
        Err(Invalid::Quorum)
    );
}

#[test]
fn no_cut_makes_a_signer_go_back_on_an_earlier_one() {
    let mut cluster = cluster();
    let mut held = 0;
    for sequence in 0..400 {
        cluster.pay(cluster.founding.transfer(BOB, sequence, BOB, 1), HONEST);
        // The liar keeps proposing a cut that lists nothing, so that signers undo all that they will.
        let time = cluster.time(LIAR).wall;
        let cut = Cut {
            time,
            position: Position::default(),
            entries: Vec::new(),
            parked: Vec::new(),
            lineup: Lineup::ZERO,
        };
        let cut = Signed::new(
            &cluster.founding.network,
            LIAR,
            &cluster.founding.keys[3],
            cut,
        );
        cluster.tell(LIAR, HONEST.iter().copied(), Request::Propose(cut));
        cluster.run(100);
        let now = cluster.validator(0).status().checkpoint;
        assert!(now >= std::mem::replace(&mut held, now));
    }

    assert!(
        cluster.count(0, Event::Endorsed)
            > HONEST
                .iter()
                .map(|&id| cluster.count(id, Event::Proposed))
                .sum()
    );
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Signers undo a burst that comes just before the liar's cut, so they adopt their old state again, and do not count that
/// burst towards the next. The liar then falls silent, so each payment and each checkpoint needs all of them.
#[test]
fn a_cut_that_brings_back_the_old_checkpoint_only_puts_off_the_next() {
    for signers in [&[0, 1], HONEST] {
        let mut cluster = cluster();
        prune(&mut cluster, HONEST, 1);
        let held = |cluster: &Cluster, id| cluster.validator(id).status().checkpoint;
        // The first burst brings a checkpoint that holds every transfer.
        let burst = |cluster: &mut Cluster| {
            let next = cluster.account(0, BOB).next;
            let transfer = |sequence| cluster.founding.transfer(BOB, sequence, BOB, 1);
            let batch = cluster.batch(&Vec::from_iter((next..next + 100).map(transfer)));
            let certificate = cluster.collect(&batch, HONEST, &[]);
            let entry = lantern_protocol::Entry::Batch(batch.batch, certificate);
            cluster.tell(LIAR, HONEST.iter().copied(), Request::Deliver(entry));
            cluster.run(20);
        };
        burst(&mut cluster);
        cluster.run(30_000);
        let old = held(&cluster, 0);
        assert_eq!(old, cluster.account(0, BOB).next);

        let founding = cluster.founding.clone();
        let now = cluster.time(LIAR).wall;
        let mut turns = (now / 3_000 + 2..).map(|turn| turn * 3_000);
        let time = turns.find(|&turn| founding.network.proposer(turn) == Some((LIAR, turn)));
        let time = time.unwrap();
        cluster.run(time - now - 100);
        let adopted = cluster.count(0, Event::Checkpointed);
        burst(&mut cluster);
        cluster.run(time - cluster.time(LIAR).wall);
        let cut = Cut {
            time,
            position: Position::default(),
            entries: Vec::new(),
            parked: Vec::new(),
            lineup: Lineup::ZERO,
        };
        let cut = Signed::new(&founding.network, LIAR, &founding.keys[3], cut);
        cluster.tell(LIAR, signers.iter().copied(), Request::Propose(cut));
        let mut claim = cluster.validator(0).snapshot().unwrap().checkpoint.claim;
        claim.time = time;
        let claim = Signed::new(&founding.network, LIAR, &founding.keys[3], claim);
        cluster.tell(LIAR, signers.iter().copied(), Request::Endorse(claim));
        cluster.run(2_000);
        assert_eq!(cluster.count(0, Event::Checkpointed), adopted + 1);
        assert_eq!(held(&cluster, 0), old, "the attack works");

        // No more payments than it usually takes to make a checkpoint due.
        for sequence in 0..12 {
            cluster.pay(cluster.founding.transfer(ALICE, sequence, SHOP, 1), HONEST);
        }
        let has_moved = |it: &Cluster| HONEST.iter().all(|&id| held(it, id) >= old + 100);
        assert!(cluster.run_until(30_000, has_moved), "checkpoints stall");
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

#[test]
fn a_lock_and_a_withheld_receipt_outlive_pruning_and_installing() {
    let mut cluster = honest_cluster();
    let other = cluster.founding.transfer(ALICE, 0, RIVAL, 10);
    cluster.collect(&cluster.batch(&[other]), &[2, 3], &[]);
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);

    cluster.isolate(0);
    prune(&mut cluster, &[1, 2, 3], 3);
    assert!(cluster.disk(1).first() > 0);
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.count(0, Event::Installed) > 0));
    cluster.run(100);
    joins(&mut cluster, 0);
    for voter in [0, 1] {
        assert_eq!(
            cluster.vote(voter, &cluster.batch(&[other])).unwrap().1,
            [VoteRefusal::Conflict(Box::new(paid))]
        );
    }
    assert_eq!(cluster.deliver(2, receipt), Ok(Delivery::Settled));
    settles(&mut cluster, ALL, SHOP, 10);
}

#[test]
fn installing_keeps_what_only_the_installer_had_settled() {
    let mut cluster = honest_cluster();
    cluster.isolate(0);
    cluster.collect(
        &cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 10)]),
        &[2, 3],
        &[],
    );
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 10);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    cluster.deliver(0, receipt).unwrap();

    prune(&mut cluster, &[1, 2, 3], 3);
    assert_eq!(cluster.account(1, SHOP).balance, 0);
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.count(0, Event::Installed) > 0));
    cluster.run(100);
    settles(&mut cluster, ALL, SHOP, 10);
}

#[test]
fn a_restart_keeps_the_receipts_that_are_still_in_the_log() {
    let mut cluster = honest_cluster();
    cluster.conditions.pruning = None;
    prune(&mut cluster, ALL, 2);

    let kept = |cluster: &mut Cluster| {
        let slots: Vec<_> = (0..cluster.account(0, BOB).next)
            .map(|sequence| {
                cluster
                    .founding
                    .transfer(BOB, sequence, BOB, 1)
                    .transfer
                    .slot()
            })
            .collect();
        slots
            .into_iter()
            .filter(|&id| matches!(cluster.look_up(0, id), Some(Reply::Receipt(_))))
            .collect::<Vec<_>>()
    };

    let before = kept(&mut cluster);
    assert!(
        before[0].sequence < cluster.validator(0).status().checkpoint,
        "some are below the checkpoint"
    );
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert_eq!(kept(&mut cluster), before);
}
