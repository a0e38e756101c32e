//! Taking a send log's payouts into books that may lack them, or that have given their slots to others.

use super::{
    payout_write::PayoutWrite, restoring::latest, slots::outbox_row, sql, write_off::stands_for,
};
use crate::{Error, Payout, PayoutKind, PayoutStatus, records::OutboxRow};
use lantern_protocol::{Reference, SignedTransfer};
use std::collections::{BTreeSet, HashMap};

/// How far a payout has got. No restore takes one back.
///
/// A payout that loses its slot may be signed for a later one, or cancelled. So those are ordered by slot.
fn progress(payout: &Payout) -> impl Ord + use<> {
    let stage = match payout.status {
        PayoutStatus::Confirmed => (2, None, 0),
        PayoutStatus::Signed if payout.is_in_doubt() => (1, payout.slot_in_doubt(), 4),
        PayoutStatus::Signed => (1, payout.sequence, 3),
        PayoutStatus::Cancelled => (1, payout.resolved_below, 2),
        PayoutStatus::Cancelling => (1, payout.resolved_below, 1),
        _ if payout.resolved_below.is_some() => (1, payout.resolved_below, 0),
        _ => (0, None, 0),
    };
    let (approved, claimed) = (payout.approved_by.is_some(), payout.requested_by.is_some());
    (stage, payout.resolved_below, approved, claimed)
}

/// What nobody asked for matters only for the slot that it holds, unless it is an automatic sweep, was cancelled, or awaits
/// its request.
fn is_kept(payout: &Payout) -> bool {
    use PayoutStatus::*;
    let is_sweep = payout.kind == PayoutKind::Sweep && payout.reference == payout.id;
    payout.requested_by.is_some()
        || payout.sequence.is_some()
        || is_sweep
        || matches!(payout.status, Cancelling | Cancelled | AwaitingApproval)
}

impl PayoutWrite<'_> {
    /// Brings each payout as far as it is in `logged`. `run` is the last that the same log has sent.
    pub(super) async fn restore(
        &mut self,
        logged: Vec<Payout>,
        run: &[SignedTransfer],
    ) -> Result<(), Error> {
        self.recall_lines(&logged).await?;
        let sent: HashMap<_, _> = run.iter().map(|it| (it.transfer, it)).collect();
        let account = self.treasury.id;
        let sent_for = |payout: &Payout| {
            sent.get(&payout.transfer(account, payout.sequence?))
                .copied()
        };

        // A signature that is not in the run has either been confirmed since, or was not sent from here.
        let without_signature = |payout: Payout| match payout.status {
            PayoutStatus::Signed if sent_for(&payout).is_none() && !payout.is_in_doubt() => {
                payout.unsigned()
            }
            _ => payout,
        };
        let logged = logged.into_iter().map(without_signature).collect();
        let logged = self.furthest_of(logged).await?;

        let ids: Vec<Reference> = logged.iter().map(|payout| payout.id).collect();
        let known = self.by_id(&ids).await?;
        let slots = || logged.iter().filter_map(|payout| payout.sequence);
        let span = slots().min().unwrap_or(0)..slots().max().map_or(0, |last| last + 1);
        let mut holders = self.by_slot(span).await?;

        let last_slots: HashMap<_, _> = logged.iter().map(|it| (it.id, it.sequence)).collect();
        let has_left = |it: &Payout| {
            last_slots
                .get(&it.id)
                .is_some_and(|last| *last > it.sequence)
        };

        let mut decided = BTreeSet::new();
        let (mut outbox, mut vacated) = (Vec::new(), Vec::new());
        for mut payout in logged {
            let stored = self.latest(payout.id).or(known.get(&payout.id)).cloned();
            let stored = stored.map(|stored| self.date_as_first(stored, &payout));
            let is_unclaimed = |it: &&Payout| it.sequence.is_some() && it.requested_by.is_none();
            let unclaimed = stored.as_ref().filter(is_unclaimed);
            if let Some(stored) = unclaimed.filter(|_| payout.requested_by.is_some()) {
                // The books learned of its transfer, and now learn of its request.
                self.save(Some(stored), stored.claimed_by(&payout));
                if stored.status == PayoutStatus::Confirmed {
                    continue;
                }
            }
            let stored = self.latest(payout.id).cloned().or(stored);
            if stored
                .as_ref()
                .is_some_and(|it| progress(it) >= progress(&payout))
            {
                continue;
            }

            if let Some(slot) = payout.sequence {
                let holder = holders.get(&slot);
                if !self.make_room(&mut payout, holder, has_left).await? {
                    // It has lost its slot, and is still owed.
                    let is_owed = payout.is_pending() && payout.requested_by.is_some();
                    if is_owed && stored.as_ref().is_none_or(Payout::is_cancellable) {
                        self.save(stored.as_ref(), payout.unsigned());
                    }
                    continue;
                }
                holders.insert(slot, payout.clone());
                if payout.status == PayoutStatus::Confirmed {
                    decided.insert(slot);
                } else if !payout.is_in_doubt() {
                    outbox.extend(sent_for(&payout).map(outbox_row));
                }
            }
            if let Some(stored) = stored.as_ref().filter(|it| it.sequence != payout.sequence) {
                let is_held = |slot: &u64| holders.get(slot).is_some_and(|it| it.id == stored.id);
                if let Some(slot) = stored.sequence.filter(is_held) {
                    holders.remove(&slot);
                    vacated.push(slot);
                }
                self.vacate(stored).await?;
            }
            // Another instance has ended its doubt, and a write-off here has counted its amount.
            let doubted = stored.as_ref().and_then(Payout::slot_in_doubt);
            if let Some(slot) = doubted.filter(|&slot| self.accounts_for(slot))
                && payout.status == PayoutStatus::Confirmed
                && payout.sequence == stored.as_ref().and_then(|it| it.sequence)
            {
                let lines = self.written_off_lines().await?;
                self.unlist(&lines, slot, payout.amount);
            } else if let (None, Some(slot)) = (payout.sequence, payout.resolved_below)
                && payout.status == PayoutStatus::Confirmed
                && stored.as_ref().is_none_or(|it| it.status != payout.status)
            {
                // These books never had its doubt, but may have the line that it was taken out of.
                let lines = self.written_off_lines().await?;
                if lines.iter().any(|line| stands_for(line, slot)) {
                    self.unlist(&lines, slot, payout.amount);
                }
            }
            self.save(stored.as_ref(), payout);
        }

        if !vacated.is_empty() {
            sql::delete::<OutboxRow>(&mut self.inner.db, &vacated).await?;
        }
        sql::put(&mut self.inner.db, &outbox).await?;
        if !decided.is_empty() {
            sql::delete::<OutboxRow>(&mut self.inner.db, &decided).await?;
            self.advance(&decided).await?;
        }
        Ok(())
    }

    /// Each payout that is kept, as far as it has got, in the order in which they take their slots.
    async fn furthest_of(&mut self, mut logged: Vec<Payout>) -> Result<Vec<Payout>, Error> {
        let dropped = logged.extract_if(.., |it| !is_kept(it)).collect();
        let dropped = latest(dropped, |it: &Payout| it.id);
        self.keep_places(&Vec::from_iter(&dropped)).await?;
        logged.sort_by_key(progress);
        let mut logged = latest(logged, |payout| payout.id);
        logged.sort_by_key(|payout| (payout.kind == PayoutKind::Discovered, payout.sequence));
        Ok(logged)
    }

    /// Gives `stored` the times of `logged`, if the books confirmed it again while they lacked that log.
    fn date_as_first(&mut self, stored: Payout, logged: &Payout) -> Payout {
        if logged.confirmed_at.is_none() || stored.confirmed_at <= logged.confirmed_at {
            return stored;
        }
        let first = Payout {
            confirmed_at: logged.confirmed_at,
            made_at: logged.made_at,
            ..stored.clone()
        };
        self.save(Some(&stored), first.clone());
        first
    }

    /// Frees the slot of `payout`, which `holder` has in the books. Says whether `payout` can have it.
    /// A holder `has_left` if the log gives it a later slot.
    async fn make_room(
        &mut self,
        payout: &mut Payout,
        holder: Option<&Payout>,
        has_left: impl Fn(&Payout) -> bool,
    ) -> Result<bool, Error> {
        let slot = payout.sequence.unwrap_or_default();
        let Some(holder) = holder else {
            // The opening figures or a write-off stand for this slot, and have counted its amount.
            if self.accounts_for(slot) {
                self.halt("A send log holds transfers from before the books were opened, or that were written off.");
                if payout.status == PayoutStatus::Confirmed {
                    let lines = self.written_off_lines().await?;
                    self.unlist(&lines, slot, payout.amount);
                } else {
                    *payout = payout.written_off(self.inner.now);
                }
            }
            return Ok(true);
        };
        if holder.id == payout.id {
            return Ok(true);
        }

        let is_same = holder.is_paid_by(&payout.transfer(self.treasury.id, slot));
        if is_same && holder.requested_by.is_none() && payout.requested_by.is_some() {
            self.remove(holder).await?;
            if holder.status == PayoutStatus::Confirmed {
                (payout.status, payout.confirmed_at) = (holder.status, holder.confirmed_at);
                payout.made_at = holder.made_at;
            }
            return Ok(true);
        }

        // A transfer that is sent again in a new lane can win in both. Its first copy then has a row of its own.
        let is_another = !is_same || holder.is_own_unit() || has_left(holder);
        let is_beaten =
            is_another && holder.confirmed_at.is_none() && payout.confirmed_at.is_some();
        if is_beaten {
            self.vacate(holder).await?;
            self.release(holder);
        }
        Ok(is_beaten)
    }

    /// Takes its slot from the row of `payout` at once, since two rows cannot have one even for a moment.
    async fn vacate(&mut self, payout: &Payout) -> Result<(), Error> {
        if payout.sequence.is_some() {
            let vacate = "UPDATE payouts SET sequence = NULL WHERE id = $1".into();
            sql::run::<Payout>(&mut self.inner.db, vacate, &[payout.id.to_string().into()]).await?;
        }
        Ok(())
    }
}
