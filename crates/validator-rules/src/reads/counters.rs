//! What round two of a read signs.

use super::credits::Answers;
use crate::replica::Replica;
use lantern_protocol::{
    Counters, LaneCounters, LaneQuery, LaneResult, Query, Read, ReadResult, wire::Reply,
};
use lantern_safety::{Pending, Row};
use std::collections::BTreeSet;

/// The result of a read that names no lanes. The queries that were `skipped` are given by index.
///
/// `next` is the oldest lane's, so a certified transfer with a lower sequence has settled, in whichever lane it is.
pub(super) fn of_accounts(
    replica: &Replica,
    read: &Read,
    skipped: &BTreeSet<u16>,
    answers: &mut Answers,
) -> Pending<Reply> {
    let ledger = replica.safety().ledger();
    let count = |(query, index): (&Query, u16)| {
        let highest = ledger.get(&query.account).copied().unwrap_or_default();
        let closed = ledger.unspent(query.account).next();
        Counters {
            next: closed.unwrap_or(&highest).next,
            credited: highest.credited(),
            debited: highest.debited,
            undecided: skipped.contains(&index),
        }
    };
    let counters: Vec<_> = read.queries.iter().zip(0..).map(count).collect();

    let root = read.tree(&counters).root();
    answers.note(replica, root);
    let result = replica.safety().sign_claim(ReadResult {
        leaves: counters.len() as u32,
        root,
    });
    result.map_with(counters, |result, counters| {
        Reply::ReadResult(counters, result)
    })
}

/// The same, for a read that names lanes.
pub(super) fn of_lanes(
    replica: &Replica,
    read: &Read<LaneQuery>,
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
    let counters: Vec<_> = read.queries.iter().zip(0..).map(count).collect();

    let result = replica.safety().sign_claim(LaneResult {
        leaves: counters.len() as u32,
        root: read.tree(&counters).root(),
    });
    result.map_with(counters, |result, counters| {
        Reply::LaneResult(counters, result)
    })
}
