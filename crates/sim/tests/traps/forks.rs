//! An accepted loss forks the ledger, and a store of the history that was given up can come back (Z2141).

use super::*;
use lantern_protocol::wire::{Reply, Request};
use lantern_validator_rules::Record;

/// All four give up a long history, as 0.2.0 let them. Alice then pays the shop, which is pruned below a checkpoint.
/// At last `returning` are given a backup from before the loss, whose checkpoint has more transfers.
fn old_stores_return(returning: &[ValidatorId]) -> Cluster {
    let mut cluster = honest_cluster();
    prune(&mut cluster, ALL, 12);
    let backups = Vec::from_iter(returning.iter().map(|&id| (id, cluster.disk(id).clone())));
    (ALL.iter()).for_each(|&id| cluster.forge_store(id, &[Record::Founded]));
    // Their positions went on above those of the old history.
    ALL.iter().for_each(|&id| cluster.reboot(id));
    ALL.iter().for_each(|&id| cluster.start(id));
    ALL.iter().for_each(|&id| joins(&mut cluster, id));
    cluster.run(10_000);

    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 100), ALL);
    prune(&mut cluster, ALL, 2);
    for (id, backup) in backups {
        cluster.roll_back_in_silence(id, backup);
        cluster.reboot(id);
        cluster.start(id);
        cluster.run(60_000);
    }
    cluster
}

#[test]
fn a_store_from_before_an_accepted_loss_reverses_no_later_payment() {
    let mut cluster = old_stores_return(&[3]);
    for _ in 0..2 {
        for &id in HONEST {
            assert_eq!(cluster.account(id, SHOP).balance, 100, "it was reversed");
            assert_eq!(cluster.count(id, Event::Forked), 1);
        }
        prune(&mut cluster, HONEST, 1);
    }

    // Without that store, its validator installs the others' checkpoint.
    cluster.wipe(3);
    cluster.start(3);
    joins(&mut cluster, 3);
    assert_eq!(cluster.account(3, SHOP).balance, 100);
}

#[test]
fn nor_do_more_than_f_such_stores() {
    let cluster = old_stores_return(&[2, 3]);
    for id in 0..2 {
        assert_eq!(cluster.account(id, SHOP).balance, 100, "it was reversed");
        assert_eq!(cluster.count(id, Event::Forked), 1);
    }
}

/// This much of Z2141 is open.
#[test]
#[should_panic(expected = "it answers from the history that was given up")]
fn a_store_from_before_an_accepted_loss_catches_up_before_it_answers() {
    let mut cluster = old_stores_return(&[3]);
    let answer = cluster.ask(3, Request::AccountInfo(cluster.founding.address(SHOP)));
    assert!(
        matches!(answer, Some(Reply::Rejected(_))) || cluster.account(3, SHOP).balance == 100,
        "it answers from the history that was given up"
    );
}
