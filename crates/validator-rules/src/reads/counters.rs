//! What round two of a read signs.

use crate::replica::Replica;
use lantern_protocol::{
    Counters, Digest, LaneCounters, LaneQuery, Query, Question, Read, Signed, wire::Reply,
};
use lantern_safety::{LogClaim, Pending, Row};
use std::{collections::BTreeSet, fmt::Debug};

/// Every query's counters, or else those that there are.
type Leaves<C> = Result<Vec<C>, Vec<Option<C>>>;

/// A kind of query, as a validator answers it.
pub(super) trait Kind: Question<Result: LogClaim, Counters: Debug + 'static> {
    /// What the ledger says now.
    fn count(&self, replica: &Replica, undecided: bool) -> Self::Counters;

    fn is_undecided(counters: &Self::Counters) -> bool;

    fn reply(result: Signed<Self::Result>, leaves: Leaves<Self::Counters>) -> Reply;
}

/// The counters of those queries that are `ready`. The ones that were `skipped` are given by index.
pub(super) fn count<Q: Kind>(
    replica: &Replica,
    read: &Read<Q>,
    ready: &[bool],
    skipped: &BTreeSet<u16>,
) -> Vec<Option<Q::Counters>> {
    let queries = read.queries.iter().zip(0..).zip(ready);
    let count = |(query, index): (&Q, u16)| query.count(replica, skipped.contains(&index));
    Vec::from_iter(queries.map(|(query, is_ready)| is_ready.then(|| count(query))))
}

/// Signs the `leaves` of `read`. Also returns the root.
pub(super) fn sign<Q: Kind>(
    replica: &Replica,
    read: &Read<Q>,
    leaves: Vec<Option<Q::Counters>>,
) -> (Pending<Reply>, Digest) {
    let root = read.part_tree(leaves.iter().copied()).root();
    let result = replica.safety().sign_claim(read.result(root));
    let whole = leaves.iter().copied().collect::<Option<_>>();
    (result.map_with(whole.ok_or(leaves), Q::reply), root)
}

impl Kind for Query {
    /// `next` is the oldest lane's, so a certified transfer with a lower sequence has settled, in whichever lane it is.
    fn count(&self, replica: &Replica, undecided: bool) -> Counters {
        let ledger = replica.safety().ledger();
        let highest = ledger.get(&self.account).copied().unwrap_or_default();
        let closed = ledger.unspent(self.account).next();
        let closed = closed.filter(|_| !self.nonce.knows_lanes());
        Counters {
            next: closed.unwrap_or(&highest).next,
            credited: highest.credited(),
            debited: highest.debited,
            undecided,
        }
    }

    fn is_undecided(counters: &Counters) -> bool {
        counters.undecided
    }

    fn reply(result: Signed<Self::Result>, leaves: Leaves<Counters>) -> Reply {
        match leaves {
            Ok(all) => Reply::ReadResult(all, result),
            Err(some) => Reply::PartResult(some, result),
        }
    }
}

impl Kind for LaneQuery {
    fn count(&self, replica: &Replica, undecided: bool) -> LaneCounters {
        let ledger = replica.safety().ledger();
        let lane = self.account.lane(self.lane);
        let highest = ledger.get(&self.account).copied().unwrap_or_default();
        let row = ledger.row(&lane, Row::UNKNOWN);
        let left = ledger.left(&self.account);
        LaneCounters {
            lane_next: ledger.next(&lane),
            lane_balance: row.map_or(0, |row| row.balance),
            lane_debited: row.map_or(0, |row| row.debited),
            next: highest.next,
            credited: highest.credited(),
            debited: highest.debited,
            paid: highest.debited - u128::from(left.balance),
            held: left.held,
            undecided,
        }
    }

    fn is_undecided(counters: &LaneCounters) -> bool {
        counters.undecided
    }

    fn reply(result: Signed<Self::Result>, leaves: Leaves<LaneCounters>) -> Reply {
        match leaves {
            Ok(all) => Reply::LaneResult(all, result),
            Err(some) => Reply::PartLaneResult(some, result),
        }
    }
}
