//! Z1016. An outage does not use up the first try of a lock that may never settle.

use super::*;

/// Every validator votes for `signed` just as an outage begins, and refuses its `rival`. Nobody is shown the certificate.
fn certify_into_outage(
    outage: u64,
    make: fn(&Founding) -> (SignedTransfer, Option<SignedTransfer>),
) -> Cluster {
    let mut cluster = silent();
    let (signed, rival) = make(&cluster.founding);
    scatter(&mut cluster);
    pocket(&mut cluster, &[signed], HONEST);
    for (&voter, rival) in HONEST.iter().zip(rival.into_iter().cycle()) {
        assert!(refusal(&mut cluster, voter, rival).is_some());
    }
    cluster.run(outage);
    cluster.heal();
    cluster
}

#[test]
fn the_first_read_after_an_outage_counts_a_certified_opening() {
    for outage in [3_000, 10_000, 70_000] {
        let mut cluster = certify_into_outage(outage, |it| (it.opening(ALICE, 1, 35), None));
        let counters = cluster.read(ALICE, HONEST).expect("the read ends").counters;
        assert_eq!((rows(&cluster, 0).len(), counters.undecided), (5, false));
    }
}

#[test]
fn and_a_certified_payment_whose_rival_all_refused() {
    let rivals = |it: &Founding| {
        (
            it.transfer(ALICE, 0, SHOP, 10),
            Some(it.transfer(ALICE, 0, RIVAL, 1)),
        )
    };
    assert_eq!(read(&mut certify_into_outage(70_000, rivals), SHOP).0, 15);

    let mut unread = certify_into_outage(70_000, rivals);
    assert!(unread.run_until(10_000, |cluster| cluster.account(0, SHOP).balance == 15));
}
