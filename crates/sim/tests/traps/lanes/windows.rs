//! Bug Z324: an opening stays locked when a lower one settles, though it is then beyond the window of the row below it.

use super::*;

/// Alice stakes, and splits the votes on an opening of lane 20 above the `first`. She then opens the next lane, which has no
/// stake and so a window of 8.
fn strand_an_opening(first: u16) -> Cluster {
    let mut cluster = cluster();
    let founding = cluster.founding.clone();
    let stake = founding.address(ALICE).stake_address();
    cluster.pay(founding.transfer_to(BOB, 0, stake, 2 * RESERVE), ALL);
    if first > 0 {
        cluster.pay(founding.opening(ALICE, first, 5), ALL);
    }
    cluster.run(1_000);

    scatter(&mut cluster);
    for (voter, base) in [(0, 500), (1, 500), (2, 501), (3, 501)] {
        let far = founding.opening(ALICE, first + 20, base);
        assert_eq!(refusal(&mut cluster, voter, far), None);
    }
    cluster.heal();
    cluster.pay(founding.opening(ALICE, first + 1, 100), ALL);
    cluster.run(1_000);
    cluster
}

#[test]
fn a_wiped_validator_recovers_and_adopts_an_opening_that_was_left_beyond_the_window() {
    for first in [0, 1] {
        let mut cluster = strand_an_opening(first);
        cluster.wipe(0);
        cluster.start(0);
        joins(&mut cluster, 0);
        cluster.run(2_100);

        let too_high = cluster
            .founding
            .transfer(ALICE, u64::from(first + 1) * LANE + 1, SHOP, 600);
        let refused = refusal(&mut cluster, 0, too_high);
        assert!(matches!(refused, Some(VoteRefusal::Conflict(_))));
        assert_eq!(cluster.count(0, Event::ReportRefused), 0);
    }
}

#[test]
fn a_rebooted_validator_votes_again_beside_an_opening_that_was_left_beyond_the_window() {
    let mut cluster = strand_an_opening(0);
    cluster.crash(0);
    cluster.reboot(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert_eq!(cluster.count(0, Event::ReportRefused), 0);
}
