//! The books across lanes: closing one, and what it holds afterwards.
//!
//! `next_sequence` is in one lane, and moves to the next only once the books have all that a quorum shows settled in
//! it. A payout that was signed there stays `signed`, since its transfer may still win. **It is signed again only once
//! that transfer has lost its slot, or can never be funded.** Nor is a payout signed while a *rival*, which is a
//! transfer that the key has signed and the books have not, may yet pay it.

use super::{
    Books,
    lane_notes::{FLOORS, HOLDS, RIVALS, floors, lane_of, lane_start, note, store},
    payout_write::PayoutWrite,
    sql,
};
use crate::{
    Error, Payout, PayoutStatus,
    packed::from_base64,
    records::{Amount, OutboxRow},
};
use lantern_protocol::{Lane, Reference, SignedTransfer, Transfer};
use lantern_wallet_rules::{Known, Row, Rules, Standing};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, HashMap, btree_map},
    ops::Range,
};
use utoipa::ToSchema;

const HELD: &str = "its lane has closed after a contest, and its transfer may still go through";

/// Money that a closed lane keeps for transfers which may still go through.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Held {
    /// The lane's number.
    pub lane: u16,
    /// How much, besides its reserve.
    pub amount: Amount,
    /// The ids of the payouts that it may yet pay.
    pub payouts: Vec<Reference>,
    /// What else it may yet pay: transfers that the key signed elsewhere, or before a restore.
    pub rivals: Vec<Transfer>,
}

impl Held {
    /// Whether it may last. With no rival, the treasury soon finishes it or takes it back.
    pub(super) fn is_contested(&self) -> bool {
        !self.rivals.is_empty()
    }
}

impl Books {
    /// The slot that the books would sign next.
    pub async fn next_sequence(&self) -> Result<u64, Error> {
        Ok(self.standing().await?.treasury.next_sequence)
    }

    /// What each closed lane holds, as of the last quorum read.
    pub async fn holds(&self) -> Result<Vec<Held>, Error> {
        note(&mut *self.readers.acquire().await?, HOLDS).await
    }

    /// `slots`, without those at its start that the books account for.
    pub async fn lacking(&self, slots: Range<u64>) -> Result<Range<u64>, Error> {
        let next = self.next_sequence().await?;
        if slots.start >= lane_start(next) || lane_of(slots.start) != lane_of(slots.end) {
            return Ok(slots.start.max(next)..slots.end);
        }
        let floors = floors(&mut *self.readers.acquire().await?, next).await?;
        let start = floors
            .get(&lane_of(slots.start))
            .map_or(slots.end, |&floor| floor.max(slots.start));
        let clause =
            "WHERE sequence IS NOT NULL AND sequence >= $1 AND sequence < $2 ORDER BY sequence";
        let holders: Vec<Payout> = self
            .select(clause, &[start.into(), slots.end.into()])
            .await?;
        let is_confirmed =
            |(slot, it): &(u64, Payout)| it.sequence == Some(*slot) && it.confirmed_at.is_some();
        Ok(start + (start..).zip(holders).take_while(is_confirmed).count() as u64..slots.end)
    }

    /// Adds the rivals among `shown`, whose signatures have been checked. Gives all that is signed and undecided.
    pub async fn known(&self, shown: &[SignedTransfer]) -> Result<Known, Error> {
        let mut write = self.write_payouts().await?;
        let (known, has_news) = write.known(shown).await?;
        write.commit_if(has_news).await?;
        Ok(known)
    }

    /// Moves on to the lane `above`, if the books have every slot below `lane_next`, which a quorum has read in their
    /// own lane. `shown` must be from before that read, so that no rival can settle unseen between the two.
    pub async fn close_lane(
        &self,
        lane_next: u64,
        above: Lane,
        shown: &[SignedTransfer],
    ) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.inner.needs_every_log()?;
        let next = write.treasury.next_sequence;
        if lane_of(next) != lane_of(lane_next) || next < lane_next {
            return Ok(());
        }
        write.known(shown).await?;
        write.hold_below(above).await?;

        tracing::warn!(
            "lane {} has closed, and payouts go on in lane {}",
            lane_of(next),
            above.number
        );
        write.treasury.next_sequence = above.first();
        write.treasury.certified_below = write.treasury.certified_below.max(above.first() + 1);
        write.advance(&Default::default()).await?;
        write.commit_anyway().await
    }

    /// Frees each payout whose transfer the `closed` rows can never pay, and notes what they hold. Gives what is left
    /// of all that is signed and undecided.
    ///
    /// The rows are all those below the lane `top`. They say nothing of it, though the books may have closed it since.
    pub async fn review_holds(
        &self,
        rules: Rules,
        closed: &[Row],
        top: u16,
        shown: &[SignedTransfer],
    ) -> Result<Known, Error> {
        let mut write = self.write_payouts().await?;
        let top = top.min(lane_of(write.treasury.next_sequence));
        let mut has_news = false;
        // It had closed before the books were opened, or its transfers were written off.
        for row in closed.iter().filter(|row| row.lane() < top) {
            if let btree_map::Entry::Vacant(floor) = write.floors.entry(row.lane()) {
                floor.insert(row.next);
                store(&mut write.inner.db, FLOORS, &write.floors).await?;
                has_news = true;
            }
        }

        let is_void = |transfer: &Transfer| {
            let lane = transfer.lane().number;
            match closed
                .iter()
                .rfind(|row| row.lane() <= lane)
                .filter(|_| lane < top)
            {
                Some(row) if row.lane() == lane => {
                    rules.standing(transfer, row, true) == Standing::Void
                }
                // Its lane never opened, and the row that it would cut has nothing left.
                Some(row) => rules.spare(row) == 0,
                None => false,
            }
        };
        let mut own = write.signed_payouts().await?;
        // Two call-offs do no harm, so one that is held is sent again. The first is then known as a rival is.
        let held = own
            .iter()
            .filter(|(it, payout)| it.lane().number < top && payout.is_own_unit());
        let named = Vec::from_iter(held.map(|(_, unit)| Payout::counterpart(unit.id)));
        let called_off = write.by_id(&named).await?;
        let is_repeated = |transfer: &Transfer, payout: &Payout| {
            transfer.lane().number < top
                && payout.is_own_unit()
                && called_off.contains_key(&Payout::counterpart(payout.id))
        };
        let void: Vec<_> = own
            .extract_if(|transfer, payout| is_void(transfer) || is_repeated(transfer, payout))
            .collect();
        void.iter().for_each(|(_, payout)| write.release(payout));
        let slots: Vec<_> = void.iter().map(|(transfer, _)| transfer.sequence).collect();
        sql::delete::<OutboxRow>(&mut write.inner.db, &slots).await?;

        let given_up = Vec::from_iter(void.iter().map(|&(transfer, _)| transfer));
        let (rivals, has_rivals) = write
            .update_rivals(shown, &given_up, |rival| !is_void(rival))
            .await?;
        has_news |= write.note_closed_rows(closed, top).await?;
        let known: Known = own.keys().chain(&rivals).copied().collect();
        let held = |row: &Row| {
            let hold = rules.hold(row, &known);
            let payouts = hold
                .claims
                .iter()
                .filter_map(|claim| Some(own.get(claim)?.id))
                .collect();
            let rivals = hold
                .claims
                .into_iter()
                .filter(|claim| !own.contains_key(claim))
                .collect();
            let amount = Amount(hold.amount.try_into().unwrap_or(u64::MAX));
            (hold.amount > 0).then_some(Held {
                lane: row.lane(),
                amount,
                payouts,
                rivals,
            })
        };
        let holds: Vec<_> = closed.iter().filter_map(held).collect();
        if holds != note::<Vec<Held>>(&mut write.inner.db, HOLDS).await? {
            store(&mut write.inner.db, HOLDS, &holds).await?;
            has_news = true;
        }
        write.commit_if(has_news || has_rivals).await?;
        Ok(known)
    }
}

impl PayoutWrite<'_> {
    /// Whether the books have counted `slot`, with or without a payout for it.
    pub(super) fn accounts_for(&self, slot: u64) -> bool {
        let next = self.treasury.next_sequence;
        slot < next
            && self
                .floors
                .get(&lane_of(slot))
                .is_none_or(|&floor| slot < floor)
    }

    /// Stores the floors, with one for each lane up to `above`, and notes that what is still signed in those is held.
    pub(super) async fn hold_below(&mut self, above: Lane) -> Result<(), Error> {
        let next = self.treasury.next_sequence;
        for lane in lane_of(next)..above.number {
            let floor = next.max(above.owner.lane(lane).first());
            self.floors.entry(lane).or_insert(floor);
        }
        store(&mut self.inner.db, FLOORS, &self.floors).await?;
        for payout in self.by_slot(next..above.first()).await?.into_values() {
            let is_under_way = payout.status == PayoutStatus::Signed && !payout.is_in_doubt();
            if is_under_way && self.latest(payout.id).is_none() {
                self.save(Some(&payout), payout.held_in(payout.status, HELD));
            }
        }
        self.log_outbox().await
    }

    async fn commit_if(self, has_news: bool) -> Result<(), Error> {
        if has_news {
            self.commit_anyway().await
        } else {
            self.commit().await
        }
    }

    /// The payouts that are signed and undecided, by their transfers.
    async fn signed_payouts(&mut self) -> Result<HashMap<Transfer, Payout>, Error> {
        let clause = "WHERE confirmed_at IS NULL AND status = 'signed' AND written_off_at IS NULL";
        let payouts: Vec<Payout> = sql::select(&mut self.inner.db, clause, &[]).await?;
        let by_transfer = |it: Payout| Some((it.transfer(self.treasury.id, it.sequence?), it));
        Ok(payouts.into_iter().filter_map(by_transfer).collect())
    }

    /// As [`Books::known`]. Also says whether the rivals have changed.
    async fn known(&mut self, shown: &[SignedTransfer]) -> Result<(Known, bool), Error> {
        let (rivals, has_news) = self.update_rivals(shown, &[], |_| true).await?;
        let own = self.signed_payouts().await?.into_keys();
        Ok((own.chain(rivals).collect(), has_news))
    }

    /// Adds to the rivals what is `shown` or `given_up`, and drops those that are not `alive` or whose slots the books have the winners of. No gateway
    /// can make them forget one. Gives them, and says whether they have changed.
    async fn update_rivals(
        &mut self,
        shown: &[SignedTransfer],
        given_up: &[Transfer],
        alive: impl Fn(&Transfer) -> bool,
    ) -> Result<(Vec<Transfer>, bool), Error> {
        let before: Vec<Transfer> = note(&mut self.inner.db, RIVALS).await?;
        let all: Known = before
            .iter()
            .chain(given_up)
            .copied()
            .chain(shown.iter().map(|signed| signed.transfer))
            .collect();
        let mut rivals: Vec<_> = all
            .iter()
            .copied()
            .filter(|it| alive(it) && !self.accounts_for(it.sequence))
            .collect();
        let mut holders = BTreeMap::new();
        for lane in rivals.chunk_by(|one, other| one.lane() == other.lane()) {
            holders.extend(
                self.by_slot(lane[0].sequence..lane[lane.len() - 1].sequence + 1)
                    .await?,
            );
        }
        rivals.retain(|rival| {
            let holder = holders.get(&rival.sequence);
            let is_own = |holder: &Payout| holder.is_paid_by(rival) && !given_up.contains(rival);
            holder.is_none_or(|holder| holder.confirmed_at.is_none() && !is_own(holder))
        });
        let has_news = rivals != before;
        if has_news {
            store(&mut self.inner.db, RIVALS, &rivals).await?;
        }
        Ok((rivals, has_news))
    }

    /// Puts every undecided payout in this write's entry, with its signature. A file log keeps only its last run, which
    /// an opening is about to replace.
    pub(super) async fn log_outbox(&mut self) -> Result<(), Error> {
        for row in sql::select::<OutboxRow>(&mut self.inner.db, "", &[]).await? {
            self.inner.entry.signed.push(from_base64(&row.bytes)?);
        }
        let payouts = self.signed_payouts().await?.into_values();
        self.inner.entry.payouts.extend(payouts);
        Ok(())
    }
}
