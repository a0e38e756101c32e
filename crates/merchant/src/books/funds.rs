//! What a run may spend. **A deposit that waits or is held funds nothing but its own refund.**
//!
//! With a screen, that goes for a payment which the books have yet to record too, since it may be such a deposit.

use super::{payout_write::PayoutWrite, sql};
use crate::{Error, Payout, records::Payment};
use lantern_protocol::LaneCounters;
use std::collections::HashSet;

/// What is left for a run.
pub(super) struct Funds {
    /// All that the account can spend.
    pub all: u128,
    /// The part of that which is not withheld.
    pub free: u128,
    /// The withheld deposits that some payouts would return.
    returned: HashSet<String>,
}

impl Funds {
    /// The most that `payout` can have. A unit that the account pays itself moves no money.
    pub fn open_to(&self, payout: &Payout) -> u128 {
        if self.may_take_withheld(payout) {
            self.all
        } else {
            self.free
        }
    }

    /// Takes out the amount of `payout`, which must be [open to it](Self::open_to).
    pub fn take(&mut self, payout: &Payout) {
        let amount = u128::from(payout.amount);
        self.all -= amount;
        self.free = match self.may_take_withheld(payout) {
            true => self.free.min(self.all),
            false => self.free - amount,
        };
    }

    fn may_take_withheld(&self, payout: &Payout) -> bool {
        payout.is_own_unit() || payout.payment.iter().any(|id| self.returned.contains(id))
    }
}

impl PayoutWrite<'_> {
    /// The funds of an account that can spend `all`, by the read `network`.
    pub(super) fn funds(&self, all: u128, network: &LaneCounters) -> Funds {
        let totals = &self.inner.totals;
        let known = match self.inner.is_screened() {
            true => totals.explained(),
            false => totals.explained().max(network.credited),
        };
        // The books may have deposits that came after the read.
        let cleared = known.saturating_sub(totals.withheld + self.inner.books.past.withheld);
        Funds {
            all,
            free: all.saturating_sub(network.credited.saturating_sub(cleared)),
            returned: HashSet::new(),
        }
    }

    /// Lets those of `due` that are refunds of withheld deposits take those.
    pub(super) async fn earmark(&mut self, funds: &mut Funds, due: &[Payout]) -> Result<(), Error> {
        let ids = Vec::from_iter(due.iter().flat_map(|it| &it.payment));
        let found = sql::find::<Payment>(&mut self.inner.db, "id", &ids).await?;
        let withheld = found.into_iter().filter(|it| it.withheld() > 0);
        funds.returned.extend(withheld.map(|it| it.id));
        Ok(())
    }
}
