//! What round two of a read signs.

use super::credits::Answers;
use crate::replica::Replica;
use lantern_protocol::{
    Counters, Digest, LaneCounters, LaneQuery, Query, Question, Read, Signed, wire::Reply,
};
use lantern_safety::{LogClaim, Pending, Row};
use std::collections::BTreeSet;

/// Every query's counters, or else those that there are.
type Leaves<C> = Result<Vec<C>, Vec<Option<C>>>;

/// Signs the counters of those queries that are `ready`. Also returns the root.
fn sign<Q: Question<Result: LogClaim, Counters: 'static>>(
    replica: &Replica,
    read: &Read<Q>,
    ready: &[bool],
    count: impl Fn((&Q, u16)) -> Q::Counters,
    reply: fn(Signed<Q::Result>, Leaves<Q::Counters>) -> Reply,
) -> (Pending<Reply>, Digest) {
    let queries = read.queries.iter().zip(0..).zip(ready);
    let leaves: Vec<_> = queries
        .map(|(query, is_ready)| is_ready.then(|| count(query)))
        .collect();
    let root = read.part_tree(leaves.iter().copied()).root();
    let result = replica.safety().sign_claim(read.result(root));
    let whole = leaves.iter().copied().collect::<Option<_>>();
    (result.map_with(whole.ok_or(leaves), reply), root)
}

/// The result of a read that names no lanes. The queries that were `skipped` are given by index.
///
/// `next` is the oldest lane's, so a certified transfer with a lower sequence has settled, in whichever lane it is.
pub(super) fn of_accounts(
    replica: &Replica,
    read: &Read,
    ready: &[bool],
    skipped: &BTreeSet<u16>,
    answers: &mut Answers,
) -> Pending<Reply> {
    let ledger = replica.safety().ledger();
    let count = |(query, index): (&Query, u16)| {
        let highest = ledger.get(&query.account).copied().unwrap_or_default();
        let closed = ledger.unspent(query.account).next();
        let closed = closed.filter(|_| !query.nonce.knows_lanes());
        Counters {
            next: closed.unwrap_or(&highest).next,
            credited: highest.credited(),
            debited: highest.debited,
            undecided: skipped.contains(&index),
        }
    };
    let (reply, root) = sign(replica, read, ready, count, |result, leaves| match leaves {
        Ok(all) => Reply::ReadResult(all, result),
        Err(some) => Reply::PartResult(some, result),
    });
    answers.note(replica, root);
    reply
}

/// The same, for a read that names lanes.
pub(super) fn of_lanes(
    replica: &Replica,
    read: &Read<LaneQuery>,
    ready: &[bool],
    skipped: &BTreeSet<u16>,
) -> Pending<Reply> {
    let ledger = replica.safety().ledger();
    let count = |(query, index): (&LaneQuery, u16)| {
        let lane = query.account.lane(query.lane);
        let highest = ledger.get(&query.account).copied().unwrap_or_default();
        let row = ledger.row(&lane, Row::UNKNOWN);
        let left = ledger.left(&query.account);
        LaneCounters {
            lane_next: ledger.next(&lane),
            lane_balance: row.map_or(0, |row| row.balance),
            lane_debited: row.map_or(0, |row| row.debited),
            next: highest.next,
            credited: highest.credited(),
            debited: highest.debited,
            paid: highest.debited - u128::from(left.balance),
            held: left.held,
            undecided: skipped.contains(&index),
        }
    };
    let (reply, _) = sign(replica, read, ready, count, |result, leaves| match leaves {
        Ok(all) => Reply::LaneResult(all, result),
        Err(some) => Reply::PartLaneResult(some, result),
    });
    reply
}
