//! Frozen accounts stay locked for ever, so their transfers can be voted on again and again. That must not hold up
//! anyone else's finishing or reading.

use super::*;
use lantern_protocol::{Millis, Nonce, Query, Read, wire::Request};

const DUST: usize = 4;

/// So many dust accounts equivocate. Also returns the side that validators 0 and 1 lock.
fn frozen(count: usize) -> (Cluster, Vec<SignedTransfer>) {
    let mut cluster = Cluster::new(Founding::new(
        4,
        &vec![100; DUST + count],
        Parameters::default(),
    ));
    let [ours, theirs]: [Vec<_>; 2] = [ALICE, RIVAL].map(|to| {
        (DUST..DUST + count)
            .map(|from| cluster.founding.transfer(from, 0, to, 1))
            .collect()
    });
    cluster.tell(
        cluster.client(),
        [0, 1],
        Request::Vote(cluster.batch(&ours)),
    );
    cluster.tell(
        cluster.client(),
        [2, 3],
        Request::Vote(cluster.batch(&theirs)),
    );
    cluster.run(30_000);
    (cluster, ours)
}

/// The dust is sent `every` so often. After five seconds Bob abandons a payment, which must be finished in ten more.
#[track_caller]
fn bob_is_finished(every: Millis, is_reissued: bool) {
    let (mut cluster, dust) = frozen(1_100);
    let mut batch = cluster.batch(&dust);
    for step in 0..15_000 / every {
        if is_reissued {
            batch = cluster.batch(&dust);
        }
        cluster.tell(cluster.client(), [0, 1], Request::Vote(batch.clone()));
        if step == 5_000u64.div_ceil(every) {
            let abandoned = cluster.batch(&[cluster.founding.transfer(BOB, 0, SHOP, 10)]);
            cluster.tell(cluster.client(), [0, 1], Request::Vote(abandoned));
        }
        if cluster.run_until(every, |cluster| cluster.account(0, SHOP).balance == 110) {
            return;
        }
    }
    panic!("the payment is still stuck");
}

#[test]
fn one_batch_that_is_repeated_does_not_stop_finishing() {
    bob_is_finished(200, false);
}

#[test]
fn the_same_transfers_in_ever_new_batches_do_not_stop_finishing() {
    bob_is_finished(80, true);
}

#[test]
fn one_batch_that_is_repeated_does_not_stop_reads() {
    let (mut cluster, dust) = frozen(8_000);
    let batch = cluster.batch(&dust);
    let repeat = |cluster: &mut Cluster| {
        cluster.tell(cluster.client(), [0, 1], Request::Vote(batch.clone()))
    };
    for _ in 0..1_500 {
        repeat(&mut cluster);
        cluster.run(100);
    }

    for nonce in [1, 2] {
        let query = Query {
            nonce: Nonce([nonce; _]),
            account: cluster.founding.address(SHOP),
        };
        let id = cluster.tell(cluster.client(), [0], Request::Read(Read::new(vec![query])));
        let is_marked = (0..20).any(|_| {
            repeat(&mut cluster);
            cluster.await_reply(id, cluster.now() + 100).is_some()
        });
        assert!(is_marked, "read {nonce} is marked within two seconds");
    }
}
