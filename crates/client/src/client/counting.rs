//! A read that counts every receipt which the reader holds, even while it is flagged as undecided.
//!
//! A history is complete if it adds up to a read that counts all of its rows. A flagged read may leave one of them out, which
//! could then stand in for a missing row of its size. And a flag can stay for ever, since one frozen payer is enough.
//!
//! But a read leaves out only what the undecided list names, or bounds by its `unlisted`. So once each such row is known to have
//! settled, the next read counts them all, whatever its flag says. The rest of the list is what nobody can know.

use super::{Client, UndecidedList};
use crate::Error;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use lantern_protocol::{Address, Lane, LaneBalance, Receipt, Slot, wire::Delivery};
use std::collections::{BTreeMap, HashSet};

/// How many senders' slots are made sure of at once.
const SLOTS_AT_ONCE: usize = 8;

/// A quorum read that counts every transfer in some history.
#[derive(Clone, Debug)]
pub struct Counted {
    /// If the history adds up to its `credited` and `paid`, it lacks nothing that the read counts.
    pub read: LaneBalance,
    /// The transfers that are in neither. Each is paid only if someone holds a receipt, and delivers it.
    pub undecided: UndecidedList,
}

impl Client {
    /// A read of `account` that counts all of its certified `rows`, which are given as slots and amounts, and are asked
    /// for only if the read is flagged. `receipt` gives a row's, if the caller has it.
    ///
    /// It is `None` if one of them could not be made to settle.
    pub(crate) async fn read_counting(
        &self,
        account: Address,
        rows: impl AsyncFnOnce() -> Result<Vec<(Slot, u64)>, Error>,
        receipt: impl AsyncFn(Slot) -> Result<Option<Receipt>, Error>,
    ) -> Result<Option<Counted>, Error> {
        let read = self.read_lane(account.lane(0)).await?;
        if !read.counters.undecided {
            let undecided = UndecidedList::default();
            return Ok(Some(Counted { read, undecided }));
        }

        let mut undecided = self.all_undecided(account).await?;
        let doubtful = take_doubtful(rows().await?, &mut undecided);
        let settle = async |slot| {
            if self.is_settled(slot).await? {
                return Ok::<_, Error>(true);
            }
            let receipt = match receipt(slot).await? {
                Some(receipt) => receipt,
                None => self.receipt(slot).await?.into_inner(),
            };
            Ok(self.deliver(&receipt).await? == Delivery::Settled)
        };
        let settled = stream::iter(doubtful).map(settle);
        let settled = settled.buffer_unordered(SLOTS_AT_ONCE);
        if !settled.try_all(std::future::ready).await? {
            return Ok(None);
        }

        let read = self.read_lane(account.lane(0)).await?;
        Ok(Some(Counted { read, undecided }))
    }

    /// Every page of the list, within one timeout.
    async fn all_undecided(&self, account: Address) -> Result<UndecidedList, Error> {
        let client = self.since(self.began());
        let mut all = UndecidedList::default();
        loop {
            let page = client.undecided(account, all.after).await?;
            all.transfers.extend(page.transfers);
            all.unlisted = all.unlisted.max(page.unlisted);
            all.after = page.after;
            if all.after.is_none() {
                return Ok(all);
            }
        }
    }
}

/// The slots that must have settled before a read is sure to count all of `rows`. Those rows are taken off the list.
fn take_doubtful(rows: Vec<(Slot, u64)>, undecided: &mut UndecidedList) -> Vec<Slot> {
    let mut listed: HashSet<_> = (undecided.transfers.iter())
        .map(|it| it.transfer.transfer.slot())
        .collect();
    // A lane settles in order, so its last doubtful row answers for the others.
    let mut doubtful = BTreeMap::<Lane, Slot>::new();
    for (slot, amount) in rows {
        if listed.remove(&slot) || amount <= undecided.unlisted {
            let last = doubtful.entry(slot.lane()).or_insert(slot);
            *last = slot.max(*last);
        }
    }
    (undecided.transfers).retain(|it| listed.contains(&it.transfer.transfer.slot()));

    doubtful.into_values().collect()
}

#[test]
fn a_row_is_doubtful_if_a_transfer_that_the_list_lacks_could_be_as_large() {
    let slot = |lane, count| {
        let lane = Address::default().lane(lane);
        lane.slot(lane.first() + count)
    };
    let doubtful = |unlisted| {
        let rows = vec![
            (slot(0, 2), 5),
            (slot(0, 1), 1),
            (slot(0, 3), 6),
            (slot(1, 0), 1),
        ];
        take_doubtful(
            rows,
            &mut UndecidedList {
                unlisted,
                ..UndecidedList::default()
            },
        )
    };
    assert_eq!(doubtful(0), []);
    assert_eq!(doubtful(5), [slot(0, 2), slot(1, 0)]);
}
