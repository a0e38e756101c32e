//! Call-offs: putting each cancellation on the ledger, which is the one record that no restore takes back.
//!
//! A payout's *call-off* is a payment of one unit from the account to itself, whose reference names that payout.
//! **A payout is `cancelled` only once the books have its call-off's receipt, and every slot before it.** Until then it is
//! `cancelling`, which these books never sign, but which books that have gone back know nothing of.
//!
//! Those sign nothing beyond a slot that they have not learned. So they meet the call-off first, and it cancels the payout
//! again, or its request if that is repeated later. A call-off queues behind every older payout, so it also takes
//! the last slot of any run in which its payout could have stood.

use super::{fillers::filler_id, payout_write::PayoutWrite, sql, upkeep::proof_id};
use crate::{Error, Payout, PayoutKind, PayoutStatus, records::Payment};
use lantern_protocol::Reference;
use std::{collections::BTreeSet, ops::Range};

/// Whether `payout` is yet to be paid, and has no transfer.
fn is_waiting(payout: &Payout) -> bool {
    (payout.is_cancellable() || payout.status == PayoutStatus::Cancelling) && !payout.is_own_unit()
}

impl PayoutWrite<'_> {
    /// Holds `payout`, which is not signed. The commit asks for its call-off.
    pub(super) async fn call_off(&mut self, payout: &Payout) -> Result<Payout, Error> {
        // A send log may still hold a signature of its that has lost its slot.
        let cancelling = Payout {
            resolved_below: Some(self.decided_below().await?),
            ..payout.moved_to(PayoutStatus::Cancelling)
        };
        self.save(Some(payout), cancelling.clone());
        Ok(cancelling)
    }

    /// Brings each payout and its call-off into step, if this write has changed either, or has passed the call-off's slot.
    pub(super) async fn heed_call_offs(&mut self) -> Result<(), Error> {
        if !self.has_unheeded {
            return Ok(());
        }
        let passed = self.passed_units().await?;
        let units = self.changed().filter(|it| it.is_own_unit()).chain(&passed);
        let waiting = self.changed().filter(|it| is_waiting(it));
        let ids: BTreeSet<_> = (units.map(|unit| Payout::counterpart(unit.id)))
            .chain(waiting.map(|payout| payout.id))
            .collect();

        let pairs = ids.iter().flat_map(|&id| [id, Payout::counterpart(id)]);
        let untouched: Vec<_> = pairs.filter(|&id| self.latest(id).is_none()).collect();
        let stored = self.by_id(&untouched).await?;
        for id in ids {
            let find = |id: Reference| self.latest(id).or(stored.get(&id)).cloned();
            let call_off = find(Payout::counterpart(id));
            if let Some(payout) = find(id).filter(is_waiting)
                && call_off.as_ref().is_none_or(Payout::is_own_unit)
            {
                self.bring_into_step(payout, call_off);
            }
        }
        self.has_unheeded = false;
        Ok(())
    }

    /// Learns which call-offs had the `settled` slots, whose receipts are gone, from the books' own payments. Each is taken for
    /// one that has lost its slot. So its payout is `cancelling`, now or when it is asked for again, and gets another.
    pub(super) async fn recall_call_offs(&mut self, settled: &[Range<u64>]) -> Result<(), Error> {
        let account = self.treasury.id;
        let clause = "WHERE sender = $1 AND amount = '1'";
        let mut units: Vec<Payment> =
            sql::select(&mut self.inner.db, clause, &[account.to_string().into()]).await?;
        units.retain(|unit| {
            let (slot, id) = (unit.slot().sequence, unit.reference);
            let is_plain = [proof_id(slot), filler_id(slot)].contains(&id);
            Payout::is_id(id) && !is_plain && settled.iter().any(|it| it.contains(&slot))
        });
        let ids = Vec::from_iter(units.iter().map(|unit| unit.reference));
        let known = self.by_id(&ids).await?;
        for id in ids {
            if self.latest(id).or(known.get(&id)).is_none() {
                let unit = Payout::new(id, PayoutKind::Upkeep, account, 1, self.inner.now);
                self.save(None, unit.moved_to(PayoutStatus::Cancelled));
            }
        }
        Ok(())
    }

    /// The units that were confirmed ahead of their turn, and whose slots this write has passed.
    async fn passed_units(&mut self) -> Result<Vec<Payout>, Error> {
        let passed = self.passed_slots();
        let is_passed = |it: &&Payout| it.sequence.is_some_and(|slot| passed.contains(&slot));
        if passed.start + self.changed().filter(is_passed).count() as u64 >= passed.end {
            return Ok(Vec::new());
        }
        let clause =
            "WHERE sequence IS NOT NULL AND sequence >= $1 AND sequence < $2 AND amount = '1'";
        let bounds = [passed.start.into(), passed.end.into()];
        let mut found: Vec<Payout> = sql::select(&mut self.inner.db, clause, &bounds).await?;
        found.retain(Payout::is_own_unit);
        Ok(found)
    }

    fn bring_into_step(&mut self, payout: Payout, call_off: Option<Payout>) {
        let is_cancelling = payout.status == PayoutStatus::Cancelling;
        if call_off.is_none() && !is_cancelling {
            return;
        }
        let next = self.treasury.next_sequence;
        let confirmed = call_off.as_ref().filter(|it| it.confirmed_at.is_some());
        let is_final = confirmed.is_some_and(|it| it.sequence < Some(next));
        if is_final || !is_cancelling {
            let status = match is_final {
                true => PayoutStatus::Cancelled,
                false => PayoutStatus::Cancelling,
            };
            let after = Payout {
                resolved_below: payout.resolved_below.max(Some(next)),
                problem: payout.problem.clone().filter(|_| is_cancelling),
                ..payout.moved_to(status)
            };
            self.save(Some(&payout), after);
        }

        // One that has lost its slot is sent again.
        if (call_off.as_ref()).is_none_or(|it| it.status == PayoutStatus::Cancelled) {
            let (id, account) = (Payout::counterpart(payout.id), self.treasury.id);
            let time = self.inner.now.max(payout.created_at + 1);
            let new = Payout::new(id, PayoutKind::Upkeep, account, 1, time);
            self.save(call_off.as_ref(), new);
        }
    }
}
