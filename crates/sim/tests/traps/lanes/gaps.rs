//! Bug Z325: a blocked lane loses its first lock and gains another, below one that a liar planted. It then has as many locks as
//! before, and the same last one.

use super::*;
use crate::locks::recover_amid;

/// What validator 0 says that its list of the undecided transfers to `wallet` may lack. It names none.
fn unlisted(cluster: &mut Cluster, wallet: usize) -> u64 {
    let query = Query {
        nonce: Nonce([1; _]),
        account: cluster.founding.address(wallet),
    };
    let Some(Reply::Undecided(page)) =
        cluster.ask(0, Request::Undecided(query, None, cluster.lineup()))
    else {
        panic!("the list comes");
    };
    assert_eq!(page.statement.transfers, []);
    page.statement.unlisted
}

#[test]
fn a_list_allows_for_a_blocked_payment_that_took_the_place_of_a_settled_one() {
    let mut cluster = silent();
    let founding = cluster.founding.clone();
    let planted = founding.transfer(ALICE, 5, RIVAL, 1);
    recover_amid(&mut cluster, 0, &[planted.into()]);
    cluster.run(2_100);
    cluster.isolate(1);
    cluster.isolate(2);

    for (sequence, wallet) in [(0, BOB), (1, SHOP)] {
        let opening = founding.opening(ALICE, 1, (RESERVE + 30 * sequence).into());
        let transfer = founding.transfer(ALICE, sequence, wallet, 30);
        let withheld = pocket(&mut cluster, &[transfer], &[0, 1]);
        let hint = Blocked { transfer, opening };
        cluster.tell(LIAR, [0], Request::Blocked(vec![hint]));
        // Reads wait for a lane's first try. The second payment is asked for before it is overdue.
        cluster.run(if sequence == 0 { 5_000 } else { 20 });
        assert_eq!(cluster.count(0, Event::Blocked), sequence + 1);
        assert_eq!(unlisted(&mut cluster, wallet), 30, "payment {sequence}");

        for voter in [0, 1] {
            let delivery = cluster.deliver(voter, withheld.clone());
            assert_eq!(delivery, Ok(Delivery::Settled));
        }
    }
}
