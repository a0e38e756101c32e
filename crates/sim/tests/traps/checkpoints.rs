//! Checkpoints and pruning.

use super::*;
use lantern_core::validator::Disk;
use lantern_protocol::{
    Cut, Invalid, Position, Signed,
    wire::{Delivery, Reply, Request, VoteRefusal},
};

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
            .filter(|&id| {
                matches!(
                    cluster.ask(0, Request::Receipt(id)),
                    Some(Reply::Receipt(_))
                )
            })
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
