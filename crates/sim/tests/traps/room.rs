//! Room in bytes, which a driver tells the rules of when its budget is nearly spent (K12).

use super::*;
use lantern_protocol::wire::{Delivery, RequestError};

#[test]
fn a_vote_waits_while_the_room_is_gone_and_does_not_make_the_disk_seem_full() {
    let mut cluster = honest_cluster();
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    cluster.leave_room(0, 0);
    assert_eq!(cluster.vote(0, &batch).err(), Some(RequestError::Busy));
    assert_eq!(cluster.validator(0).wanted_room(), None);
    cluster.leave_room(0, 1);
    assert_eq!(cluster.vote(0, &batch).err(), None);
}

/// It is in the log already. Counted twice, it would stop votes for as long as anybody repeated it.
#[test]
fn a_parked_entry_that_is_sent_again_needs_no_room() {
    let mut cluster = honest_cluster();
    scatter(&mut cluster);
    let [first, second] = [0, 1].map(|sequence| {
        let transfer = cluster.founding.transfer(ALICE, sequence, SHOP, 1);
        let receipt = pocket(&mut cluster, &[transfer], &[1, 2]);
        for voter in [1, 2] {
            cluster.deliver(voter, receipt.clone()).unwrap();
        }
        receipt
    });
    assert_eq!(cluster.deliver(0, second.clone()), Ok(Delivery::Parked));

    cluster.leave_room(0, 1);
    assert_eq!(cluster.deliver(0, second), Ok(Delivery::Parked));
    assert_eq!(cluster.validator(0).wanted_room(), None);
    assert_eq!(cluster.deliver(0, first.clone()), Err(RequestError::Busy));
    assert!(cluster.validator(0).wanted_room().is_some());

    cluster.leave_room(0, u64::MAX);
    assert_eq!(cluster.deliver(0, first), Ok(Delivery::Settled));
    assert_eq!(cluster.account(0, SHOP).balance, 2);
}
