//! Slots that have settled, and whose receipts nobody shows.
//!
//! Only a receipt says which transfer has a slot. So a payout that was signed for such a slot stays `signed`, until a
//! receipt turns up or an operator gives up the search.

use super::{
    Books,
    lanes::{lane_of, rival_payouts},
    payouts::PayoutWrite,
    sql,
};
use crate::{Error, Payout, PayoutKind, PayoutStatus, records::OutboxRow};
use lantern_protocol::LaneCounters;
use lantern_wallet_rules::Row;
use std::{collections::BTreeMap, ops::Range};

const UNPROVED: &str = "its slot has settled, and no gateway or indexer has shown the receipt";
const WRITTEN_OFF: &str =
    "its slot was written off, and its transfer may have been the one that went through";

impl Books {
    /// Notes that a search has ended for the receipts of `settled`, on each signed payout that still lacks its own.
    pub async fn note_unproved(&self, settled: Range<u64>) -> Result<(), Error> {
        if settled.is_empty() {
            return Ok(());
        }
        self.note_obstacle(settled, UNPROVED).await
    }

    /// Gives up the search for the slots that the books lack, and halts. `network` and `closed` are from quorum reads
    /// between which nothing settled.
    ///
    /// If the signed payouts explain all that was sent, they are confirmed. Otherwise its sum is recorded as one payout,
    /// and they wait for a second key.
    pub async fn write_off(&self, network: LaneCounters, closed: &[Row]) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let standing = write.standing().await?;
        let next = write.treasury.next_sequence;
        let top = Row::top(&network);
        let uncounted = closed.iter().chain([&top]).map(|row| write.uncounted(row));
        let settled: Vec<_> = uncounted.filter(|slots| !slots.is_empty()).collect();
        let mut holders = BTreeMap::new();
        for slots in &settled {
            holders.extend(write.by_slot(slots.clone()).await?);
        }
        let is_each_held = settled
            .iter()
            .cloned()
            .flatten()
            .all(|slot| holders.contains_key(&slot));
        let signed: Vec<_> = holders.into_values().filter(Payout::is_pending).collect();
        let is_unproved = |payout: &Payout| payout.problem.as_deref() == Some(UNPROVED);
        if standing.is_current() && !signed.iter().any(is_unproved) {
            return Ok(());
        }

        // The sum is right only if the books have confirmed nothing after the read, and no receipt is on its way.
        let is_fresh = network.next
            >= write
                .treasury
                .certified_below
                .max(write.decided_below().await?);
        let is_in_run = |payout: &&Payout| payout.sequence.map(lane_of) == Some(lane_of(next));
        let run: Vec<_> = signed.iter().filter(is_in_run).collect();
        let is_sending = match run.is_empty() {
            true => lane_of(next) == top.lane() && write.has_run().await?,
            false => !run.into_iter().any(is_unproved),
        };
        if !standing.absent.is_empty() || is_sending || !is_fresh {
            return Err(Error::CatchingUp);
        }

        let lacking = network.paid.saturating_sub(write.treasury.spent);
        let own: u128 = signed.iter().map(|it| u128::from(it.amount)).sum();
        let rivals = rival_payouts(&mut write.inner.db).await?;
        let mut rivalled = rivals.iter().flat_map(|it| it.sequence);
        let is_rivalled = rivalled.any(|slot| settled.iter().any(|slots| slots.contains(&slot)));
        let (account, now) = (write.treasury.id, write.inner.now);
        if is_each_held && own == lacking && !is_rivalled {
            let transfer = |it: &Payout| Some((it.transfer(account, it.sequence?), now));
            write
                .confirm(signed.iter().filter_map(transfer).collect())
                .await?;
            write.halt("Payouts were confirmed without receipts. If the key has signed elsewhere, check each with its recipient.");
        } else {
            write.take_back(&signed).await?;
            let name = |slots: &Range<u64>| format!("{} to {}", slots.start, slots.end - 1);
            let slots = settled.iter().map(name).collect::<Vec<_>>().join(", ");
            let id = Payout::id_of(PayoutKind::WrittenOff, &slots);
            let amount = u64::try_from(lacking).unwrap_or(u64::MAX);
            let mut payout = Payout::new(id, PayoutKind::WrittenOff, account, amount, now);
            payout.status = PayoutStatus::Confirmed;
            payout.confirmed_at = Some(now);
            payout.metadata.0.insert("sequences".into(), slots);
            write.save(None, payout);

            // Without its receipt, nothing shows that a transfer which no log remembers was made by hand.
            if network.next > write.treasury.remembered_below && !standing.is_keyless() {
                write.note_possible_loss().await?;
            }
            write.halt("Transfers were written off. Any payout that is pending, or asked for again, may be one of them.");
        }

        if !closed.is_empty() {
            write
                .floors
                .extend(closed.iter().map(|row| (row.lane(), row.next)));
            write.hold_below(account.lane(top.lane())).await?;
        }
        write.treasury.next_sequence = network.next;
        write.commit().await
    }
}

impl PayoutWrite<'_> {
    /// The slots that have settled in `row`, from the first that the books may not account for.
    fn uncounted(&self, row: &Row) -> Range<u64> {
        let next = self.treasury.next_sequence;
        let floor = self.floors.get(&row.lane()).copied();
        floor.unwrap_or(next.max(row.sequences().start))..row.next
    }

    /// Takes their slots from the `signed` payouts. None is signed again without a second key.
    async fn take_back(&mut self, signed: &[Payout]) -> Result<(), Error> {
        for payout in signed {
            if matches!(payout.kind, PayoutKind::Discovered | PayoutKind::Upkeep) {
                self.release(payout);
            } else {
                let held = payout
                    .unsigned()
                    .held_in(PayoutStatus::AwaitingApproval, WRITTEN_OFF);
                self.save(Some(payout), held);
            }
        }
        let slots: Vec<_> = signed.iter().flat_map(|payout| payout.sequence).collect();
        Ok(sql::delete::<OutboxRow>(&mut self.inner.db, &slots).await?)
    }
}
