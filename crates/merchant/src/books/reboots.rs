//! A reboot may have been from a snapshot, so it leaves a gap (`gaps.rs`). **That gap is lifted only if no line can have been
//! recorded in it:** nothing waited that could become one, and the ledger shows no transfer that the books lacked.

use super::{
    Comparison, PAGE, Write,
    deposits::UNMATCHED,
    lane_notes::{note, store},
    sql,
};
use crate::{
    Error, Payout,
    records::{Payment, Treasury},
};
use lantern_protocol::{Millis, Reference};
use lantern_wallet_rules::names_nothing;
use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;

/// The name under which the books keep the [`Reboot`]. It is in no log, so books that lose it keep its gap.
const NAME: &str = "reboot";

/// Picks the payouts whose lines can come or change, though the account's next slot does not.
const UNENDED: &str = "WHERE (confirmed_at IS NULL AND status = 'signed') OR kind = 'written_off'";

/// How the books stood after a reboot whose gap may yet be lifted.
#[derive(Serialize, Deserialize)]
pub(super) struct Reboot {
    /// When that gap begins.
    pub since: Millis,
    last_payment: u64,
    /// The account's next slot, until a quorum has said the same.
    next_sequence: Option<u64>,
}

impl Reboot {
    pub async fn read(db: &mut AnyConnection) -> Result<Option<Self>, Error> {
        note(db, NAME).await
    }

    /// Leaves its gap for good.
    pub async fn forget(db: &mut AnyConnection) -> Result<(), Error> {
        store(db, NAME, &None::<Self>).await
    }
}

impl Write<'_> {
    /// Notes the gap of a reboot. With a key, a request can claim a discovered payout, which corrects its line.
    pub(super) async fn note_reboot(&mut self, has_key: bool) -> Result<(), Error> {
        let since = self.whole_until().await?;
        let claimable = if has_key {
            "OR kind = 'discovered'"
        } else {
            ""
        };
        let clause = format!("{UNENDED} {claimable} LIMIT 1");
        let unended: Vec<Payout> = sql::select(&mut self.db, &clause, &[]).await?;
        let is_at_rest = unended.is_empty()
            && self.totals.withheld == 0
            && !self.may_have_early_deposit().await?;

        let last_payment = match Reboot::read(&mut self.db).await? {
            Some(earlier) if earlier.since == since => Some(earlier.last_payment),
            _ if self.has_gap_since(since).await? => None,
            _ => Some(self.last_payment_by_others().await?),
        };
        let next_sequence = Some(sql::only::<Treasury>(&mut self.db).await?.next_sequence);
        let reboot = last_payment.map(|last_payment| Reboot {
            since,
            last_payment,
            next_sequence,
        });
        self.note_gap_until_now().await?;
        store(&mut self.db, NAME, &reboot.filter(|_| is_at_rest)).await
    }

    /// Whether a payment is nobody's, and may have a link's reference. A request for that link credits it, with no transfer.
    async fn may_have_early_deposit(&mut self) -> Result<bool, Error> {
        let page =
            format!("WHERE {UNMATCHED} > $1 AND sender <> $2 ORDER BY reference LIMIT {PAGE}");
        let mut after = Reference::default();
        loop {
            let values = [after.to_string().into(), self.totals.id.to_string().into()];
            let found: Vec<Payment> = sql::select(&mut self.db, &page, &values).await?;
            match found.last() {
                None => return Ok(false),
                Some(_) if found.iter().any(|it| !names_nothing(it.reference)) => return Ok(true),
                Some(last) => after = last.reference,
            }
        }
    }

    /// The number of that payment. Resuming pays the account itself, and the survey counts any older payment of that kind.
    async fn last_payment_by_others(&mut self) -> Result<u64, Error> {
        let clause = "WHERE sender <> $1 ORDER BY first_number DESC LIMIT 1";
        let own = [self.totals.id.to_string().into()];
        let last: Vec<Payment> = sql::select(&mut self.db, clause, &own).await?;
        Ok(last.first().map_or(0, |it| it.first_number))
    }

    /// Lifts that gap or leaves it for good, by a `comparison` that began after the reboot.
    pub(super) async fn judge_reboot(&mut self, comparison: &Comparison) -> Result<(), Error> {
        let Some(reboot) = Reboot::read(&mut self.db).await? else {
            return Ok(());
        };
        if self.awaits_instances() || reboot.next_sequence.is_some() {
            return Ok(());
        }
        let was_paid = self.last_payment_by_others().await? > reboot.last_payment;
        if was_paid || comparison.missing() > 0 || comparison.may_be_covered() {
            return Reboot::forget(&mut self.db).await;
        }
        if comparison.most_lacking() == 0 && self.lift_gap(reboot.since).await? {
            Reboot::forget(&mut self.db).await?;
        }
        Ok(())
    }

    /// Leaves that gap for good, if the first read since the reboot shows a slot below `next` that the books lacked.
    pub(super) async fn survey_reboot(&mut self, next: u64) -> Result<(), Error> {
        let Some(mut reboot) = Reboot::read(&mut self.db).await? else {
            return Ok(());
        };
        if reboot
            .next_sequence
            .take()
            .is_some_and(|known| known < next)
        {
            return Reboot::forget(&mut self.db).await;
        }
        store(&mut self.db, NAME, &reboot).await
    }
}
