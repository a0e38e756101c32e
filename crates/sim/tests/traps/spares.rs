//! Committees of more than `3f + 1`, where two sets of `2f + 1` peers may share no honest one.

use super::{reboots::spends_again, *};

/// Bug Z3602. A twin of validator 0 hears from 1, 3 and the liar, pays with them, and is ended. Validator 1 then loses its disk, and
/// hears from the first process, 2 and the liar. The liar shows each half a face that knows nothing of the other.
#[test]
fn among_five_a_twin_and_a_later_lost_disk_spend_nothing_twice() {
    const LIAR: ValidatorId = 4;
    let mut cluster = Cluster::new(Founding::new(5, &[100, 100, 0, 0], Parameters::default()));
    let other_face = cluster.add_twin(LIAR);
    joins(&mut cluster, other_face);
    cluster.run(10_000);
    for near in [0, 2] {
        cluster.divert(near, other_face);
        [1, 3, LIAR]
            .into_iter()
            .for_each(|it| cluster.cut(near, it));
    }
    [1, 3]
        .into_iter()
        .for_each(|it| cluster.cut(other_face, it));

    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.cut(twin, 2);
    for far in [1, 3, LIAR, cluster.client()] {
        cluster.divert(far, twin);
    }
    cluster.start(twin);
    cluster.run(60_000);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    let certificate = cluster.collect(&batch, &[0, 1, 3], &[LIAR]);
    let is_paid = certificate.covers(&cluster.founding.network, 0, 0);
    cluster.crash(twin);

    cluster.wipe(1);
    [3, LIAR].into_iter().for_each(|it| cluster.cut(1, it));
    [0, 2, other_face]
        .into_iter()
        .for_each(|it| cluster.mend(1, it));
    for (caller, host) in [(1, other_face), (1, 0), (cluster.client(), 0)] {
        cluster.divert(caller, host);
    }
    cluster.start(1);
    cluster.run(60_000);
    let is_paid_again = spends_again(&mut cluster, &[0, 1, 2], &[LIAR]);
    assert!(!(is_paid && is_paid_again), "money was spent twice");
    assert!(!is_paid && !is_paid_again, "each of the two waits");
}
