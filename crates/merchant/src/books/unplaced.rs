//! How much may be missing from books whose sums agree.
//!
//! A payment that the opening balance holds already, and that is taken for new, covers a hidden one of the same sum.
//! Validators can usually say that a payment is new. If they have forgotten, nobody can, so the books keep the sum of such
//! payments, and report it until it is shown to be counted twice. Finding the hidden payment does that, and so does giving it up.

use super::Books;
use crate::{
    Error, Payout,
    records::{Payment, Totals},
};
use lantern_protocol::{CreditsQuery, Marks, Millis, Reckoning, Reference, Slot};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

/// The payments that no validator has placed after the opening balance was set.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unplaced {
    /// Where validators stood at a read that counted all of that balance.
    pub marks: Marks,
    /// The payments that a quorum has yet to answer about, and the sum of the others.
    pub asked: Vec<(Slot, u64)>,
    sum: u128,
    /// What was paid between `init` and the first start, which no mark can show to be new.
    pub before_start: u128,
    /// When the operator last gave up a loss. Invoices and deposit links from before then may have payments in that balance.
    #[serde(default)]
    pub raised_at: Option<Millis>,
}

impl Unplaced {
    /// Takes in the `new` payments that the opening balance may hold, and what validators have said of all.
    pub fn note(&mut self, reckoning: &Reckoning, totals: &Totals, new: &[(Slot, u64)]) {
        // What was counted twice for another reason, such as too large a setting, excuses no later payment.
        self.sum = (self.sum).max(totals.counted_twice.saturating_sub(self.asked_sum()));

        reckoning.add_marks(&mut self.marks);
        self.asked.extend(new);
        (self.asked).retain(|&(slot, _)| !reckoning.is_after(&self.marks, slot));
        let before = self.asked_sum();
        self.asked.retain(|&(slot, _)| !reckoning.is_settled(slot));
        self.asked.truncate(CreditsQuery::LIMIT);

        let unplaced = before - self.asked_sum();
        self.sum += unplaced.saturating_sub(self.before_start);
        self.before_start = self.before_start.saturating_sub(unplaced);
    }

    fn asked_sum(&self) -> u128 {
        self.asked.iter().map(|it| u128::from(it.1)).sum()
    }
}

impl Books {
    /// Those of `payments` that the opening balance may hold: all but what names an invoice, a deposit link or the
    /// treasury's own upkeep that is newer than it.
    pub async fn may_predate_opening(
        &self,
        payments: &[Payment],
        unplaced: &Unplaced,
    ) -> Result<HashSet<Slot>, Error> {
        let named_before = match unplaced.raised_at {
            Some(time) => self.named_by(payments, time).await?,
            None => HashSet::new(),
        };
        let is_own = |payment: &&Payment| payment.sender == self.config.account;
        let own = Vec::from_iter(payments.iter().filter(is_own).map(|it| it.reference));
        let mut upkeep = self.find::<Payout>(&own).await?;
        upkeep.retain(|payout| Some(payout.created_at) > unplaced.raised_at);
        let upkeep = HashSet::<Reference>::from_iter(upkeep.iter().map(|payout| payout.id));

        let may_predate = |payment: &&Payment| {
            let is_named = payment.invoice.is_some()
                || payment.depositor.is_some()
                || (is_own(payment) && upkeep.contains(&payment.reference));
            !is_named || named_before.contains(&payment.reference)
        };
        Ok(payments
            .iter()
            .filter(may_predate)
            .map(Payment::slot)
            .collect())
    }

    /// The most that may be missing, beyond what certainly is.
    pub async fn may_be_missing(&self) -> Result<u128, Error> {
        let unplaced = self.last_progress().await?.unplaced;
        let totals = self.totals().await?;
        let sum = unplaced.sum + unplaced.asked_sum().saturating_sub(unplaced.before_start);
        Ok((sum.min(totals.opening_balance)).saturating_sub(totals.counted_twice))
    }

    /// Whether that is more than dust, which anyone can send while the service is away.
    pub async fn may_lack_a_payment(&self) -> Result<bool, Error> {
        let least = self.config.dust_below.unwrap_or(self.reserve).max(1);
        Ok(self.may_be_missing().await? >= least.into())
    }
}
