//! What one write to the books leaves in the send log, be that files or a table.

use super::chain;
use crate::{
    Invoice, Payout,
    packed::Undelivered,
    records::{DepositLink, Payment, PaymentKind, PayoutBundle, Totals, Treasury},
};
use lantern_protocol::{Millis, SignedTransfer, Transfer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What one write, or a stretch of them, did to the books. Each record is as it was afterwards.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Entry {
    /// The highest number that a payment or an event had.
    pub number: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub invoices: Vec<Invoice>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<LoggedLink>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub received: Vec<Received>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub payouts: Vec<Payout>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub payout_bundles: Vec<PayoutBundle>,
    /// The transfers that were signed or adopted. A file log keeps its last run apart, and has them only when a lane closes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub signed: Vec<SignedTransfer>,
    /// In a table, where an operator has vouched for the books.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub beginning: Option<Beginning>,
    /// In a table, its server's timeline, if that is news (`books/timelines.rs`).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeline: Option<String>,
    /// Whether signing is halted, if that is news to the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub switch: Option<Switch>,
    /// Whether a send log was found to be lost, or in doubt (`books/losses.rs`). Only resuming ends that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_loss: bool,
    /// Every instance, if that is news to the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instances: Option<Vec<String>>,
    /// How much of the opening balance is also among the payments, if that has changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opening: Option<Opening>,
    /// When `refund_late` was last changed, and to what.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund_late: Option<(Millis, bool)>,
    /// Receipts that were handed in or set aside, and may be yet to be delivered.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub undelivered: Vec<Undelivered>,
    /// The marks that were raised (`books/marks.rs`).
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub marks: BTreeMap<String, u128>,
    /// Whether signing was resumed anywhere in a stretch.
    #[serde(skip)]
    pub has_resumed: bool,
}

/// What books from before a table's log began must hold, since the table does not.
#[derive(Default, Serialize, Deserialize)]
pub struct Beginning {
    /// For each instance that had a file log, the position from which that was moved to the table.
    pub needs: BTreeMap<String, u64>,
    /// Whether an earlier log was lost, so that no older books will do.
    pub follows_loss: bool,
}

#[derive(Serialize, Deserialize)]
pub struct LoggedLink {
    #[serde(flatten)]
    pub link: DepositLink,
    /// Grows whenever its metadata is replaced, so that two logs can be copied back in either order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
}

/// Those two of the totals.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Opening {
    pub balance: u128,
    pub counted_twice: u128,
}

impl Opening {
    pub fn of(totals: &Totals) -> Self {
        Self {
            balance: totals.opening_balance,
            counted_twice: totals.counted_twice,
        }
    }

    /// What was counted twice stays so under another `balance`, but for any part that this no longer has.
    pub fn counted_twice_under(self, balance: u128) -> u128 {
        (self.counted_twice).saturating_sub(self.balance.saturating_sub(balance))
    }
}

/// The payments that one bundle brought.
#[derive(Serialize, Deserialize)]
pub struct Received {
    pub recorded_at: Millis,
    /// Each with whether it was too late to count towards its invoice's price.
    pub transfers: Vec<(Transfer, bool)>,
    /// The bundle as it was stored, unless all were dust.
    pub bundle: Option<String>,
    /// When its batch was issued. Logs from before version 6 of the books lack it.
    pub issued: Option<Millis>,
    /// The customers whose withdrawals some of them return, by the payment's id.
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub returned: std::collections::BTreeMap<String, String>,
    /// The `line_number` of the first. Logs from before version 8 of the books lack it, and `refills`.
    pub first_line: Option<u64>,
    /// The ids of those that came from the cold account.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub refills: BTreeSet<String>,
    /// The ids of those that had a reference, and matched nothing or had to wait. Only a mark credits one of these.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unmatched: BTreeSet<String>,
    /// The ids of those that followed other payments of their invoices, and left those paid.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub sequels: BTreeSet<String>,
    /// Whether it is a second receipt, which showed that a late payment was in time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dates_again: bool,
}

impl Received {
    /// Gives `payment`, which is at `index` among these, the line that it had.
    pub fn restore_line(&self, index: usize, payment: &mut Payment) {
        payment.created_at = self.recorded_at;
        let Some(first) = self.first_line else {
            return;
        };
        payment.line_number = first + index as u64;
        if matches!(
            payment.recorded_as,
            PaymentKind::Payment | PaymentKind::Refill
        ) {
            payment.recorded_as = match self.refills.contains(&payment.id) {
                true => PaymentKind::Refill,
                false => PaymentKind::Payment,
            };
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Switch {
    Halted(String),
    Resumed,
}

impl Switch {
    pub fn of(treasury: &Treasury) -> Self {
        treasury.halted.clone().map_or(Self::Resumed, Self::Halted)
    }
}

impl Entry {
    pub fn is_empty(&self) -> bool {
        let has_news = self.switch.is_some()
            || self.timeline.is_some()
            || self.instances.is_some()
            || self.opening.is_some();
        let has_duties = self.refund_late.is_some() || !self.undelivered.is_empty();
        !self.has_records() && !has_news && !has_duties && !self.is_loss && self.marks.is_empty()
    }

    /// Whether signing is halted for a loss afterwards, given whether it `was` before.
    pub fn leaves_loss(&self, was: bool) -> bool {
        self.is_loss || (was && !self.has_resumed && self.switch != Some(Switch::Resumed))
    }

    pub fn has_records(&self) -> bool {
        !(self.invoices.is_empty()
            && self.links.is_empty()
            && self.received.is_empty()
            && self.payouts.is_empty()
            && self.payout_bundles.is_empty())
    }

    /// It is sealed when it is appended.
    pub fn to_line(&self) -> String {
        let json = serde_json::to_string(self).expect("an entry is plain JSON");
        chain::line_for(&json)
    }

    pub fn followed_by(mut self, next: Self) -> Self {
        self.is_loss = next.leaves_loss(self.is_loss);
        self.has_resumed |= next.switch == Some(Switch::Resumed);
        self.number = self.number.max(next.number);
        self.invoices.extend(next.invoices);
        self.links.extend(next.links);
        self.received.extend(next.received);
        self.payouts.extend(next.payouts);
        self.payout_bundles.extend(next.payout_bundles);
        self.signed.extend(next.signed);
        self.undelivered.extend(next.undelivered);
        for (name, value) in next.marks {
            let mark = self.marks.entry(name).or_default();
            *mark = value.max(*mark);
        }
        self.refund_late = self.refund_late.max(next.refund_late);
        self.switch = next.switch.or(self.switch);
        self.timeline = next.timeline.or(self.timeline);
        self.instances = next.instances.or(self.instances);
        self.opening = next.opening.or(self.opening);
        self
    }
}
