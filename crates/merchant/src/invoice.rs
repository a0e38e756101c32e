//! Invoices, and what a payment does to one.
//!
//! An invoice leaves `open` once, for `paid` or `expired`, and never changes status again. So a shop
//! can hand goods over on `paid` alone. A certified transfer cannot be refused, so money that fits
//! badly is recorded all the same, and named as the invoice's exception.

use crate::{Error, records::Kind};
use lantern_protocol::{Millis, Reference, decimal};
use serde::{Deserialize, Serialize};

const MAX_LIFETIME_SECONDS: u64 = 366 * 24 * 3600;
const MAX_TEXT: usize = 500;

/// What a shop asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The price, in the smallest unit.
    #[serde(with = "decimal")]
    pub amount: u64,
    /// What is sold. The payer sees it.
    #[serde(default)]
    pub description: String,
    /// The shop's own name for the order. The payer does not see it.
    pub order_id: Option<String>,
    /// Where the checkout page sends the payer afterwards.
    pub return_url: Option<String>,
    /// How many seconds the payer has.
    #[serde(default = "quarter_of_an_hour")]
    pub expires_in: u64,
}

fn quarter_of_an_hour() -> u64 {
    900
}

impl Terms {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let invalid = |detail: &str| Err(Error::Invalid(detail.into()));
        if self.amount == 0 {
            return invalid("`amount` must be at least 1.");
        }
        if !(1..=MAX_LIFETIME_SECONDS).contains(&self.expires_in) {
            return invalid("`expires_in` must be between one second and one year.");
        }
        let mut texts = [&self.description].into_iter().chain(&self.order_id).chain(&self.return_url);
        if texts.any(|text| text.len() > MAX_TEXT || text.contains(char::is_control)) {
            return invalid("A text may have at most 500 bytes, and no control characters.");
        }
        // It becomes a link, where any other scheme could run a script.
        let is_web = |url: &String| url.starts_with("https://") || url.starts_with("http://");
        if !self.return_url.iter().all(is_web) {
            return invalid("`return_url` must start with https:// or http://.");
        }
        Ok(())
    }
}

/// Whether to hand the goods over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Not yet.
    Open,
    /// Yes: verified receipts cover the amount, in time.
    Paid,
    /// No: time ran out first.
    Expired,
}

/// How the money received differs from what was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exception {
    /// Too little.
    Partial,
    /// Too much.
    Excess,
    /// Some came after the deadline.
    Late,
}

/// A request for payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invoice {
    /// Random, and the reference that a payment must carry.
    pub id: Reference,
    /// Whether to hand the goods over.
    pub status: Status,
    /// What needs a person's attention, if anything.
    pub exception: Option<Exception>,
    /// The price.
    #[serde(with = "decimal")]
    pub amount: u64,
    /// The sum of its payments.
    #[serde(with = "decimal")]
    pub received: u128,
    /// The sum of their refunds.
    #[serde(with = "decimal")]
    pub refunded: u128,
    /// What is sold.
    pub description: String,
    /// The shop's own name for the order.
    pub order_id: Option<String>,
    /// Where the checkout page sends the payer afterwards.
    pub return_url: Option<String>,
    /// The key of the request that made it.
    pub idempotency_key: Option<String>,
    /// When it was made.
    pub created_at: Millis,
    /// Its deadline.
    pub expires_at: Millis,
    /// When it became paid.
    pub paid_at: Option<Millis>,
}

impl Invoice {
    pub(crate) fn new(terms: Terms, idempotency_key: Option<String>, now: Millis) -> Self {
        Self {
            id: Reference(rand::random()),
            status: Status::Open,
            exception: None,
            amount: terms.amount,
            received: 0,
            refunded: 0,
            description: terms.description,
            order_id: terms.order_id,
            return_url: terms.return_url,
            idempotency_key,
            created_at: now,
            expires_at: now + terms.expires_in * 1000,
            paid_at: None,
        }
    }

    pub(crate) fn terms(&self) -> Terms {
        Terms {
            amount: self.amount,
            description: self.description.clone(),
            order_id: self.order_id.clone(),
            return_url: self.return_url.clone(),
            expires_in: (self.expires_at - self.created_at) / 1000,
        }
    }

    /// What is left to pay.
    pub fn due(&self) -> u64 {
        u128::from(self.amount).saturating_sub(self.received) as u64
    }

    /// Counts a new payment that was made at `made_at`, and says what the shop must be told.
    pub(crate) fn receive(&mut self, amount: u64, made_at: Millis, now: Millis) -> Vec<Kind> {
        let mut events = Vec::new();
        if made_at > self.expires_at {
            events.extend(self.expire());
        }
        self.received += u128::from(amount);
        if self.status == Status::Open && self.due() == 0 {
            (self.status, self.paid_at) = (Status::Paid, Some(now));
            events.push(Kind::InvoicePaid);
        }
        let (exception, event) = match self.status {
            Status::Open => (Exception::Partial, Kind::InvoicePartial),
            Status::Expired => (Exception::Late, Kind::InvoiceLate),
            Status::Paid if self.received > self.amount.into() => (Exception::Excess, Kind::InvoiceExcess),
            Status::Paid => {
                self.exception = None;
                return events;
            }
        };
        self.exception = Some(exception);
        events.push(event);
        events
    }

    /// Closes it, if it is still open.
    pub(crate) fn expire(&mut self) -> Option<Kind> {
        (self.status == Status::Open).then(|| {
            self.status = Status::Expired;
            Kind::InvoiceExpired
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Exception::*, Kind::*, Status::*, *};

    const EARLY: Millis = 1_000;
    const LATE: Millis = 1_001;

    fn after(payments: &[(u64, Millis)]) -> (Status, Option<Exception>, Vec<Kind>) {
        let terms = serde_json::from_str(r#"{"amount": "10", "expires_in": 1}"#).unwrap();
        let mut invoice = Invoice::new(terms, None, 0);
        let events = payments.iter().flat_map(|&(amount, at)| invoice.receive(amount, at, LATE)).collect();
        (invoice.status, invoice.exception, events)
    }

    #[test]
    fn every_way_to_pay_has_its_state() {
        assert_eq!(after(&[(10, EARLY)]), (Paid, None, vec![InvoicePaid]));
        assert_eq!(after(&[(9, EARLY)]), (Open, Some(Partial), vec![InvoicePartial]));
        assert_eq!(after(&[(9, EARLY), (1, EARLY)]), (Paid, None, vec![InvoicePartial, InvoicePaid]));
        assert_eq!(after(&[(11, EARLY)]), (Paid, Some(Excess), vec![InvoicePaid, InvoiceExcess]));
        assert_eq!(after(&[(10, EARLY), (1, LATE)]), (Paid, Some(Excess), vec![InvoicePaid, InvoiceExcess]));
        assert_eq!(after(&[(10, LATE)]), (Expired, Some(Late), vec![InvoiceExpired, InvoiceLate]));
    }

    #[test]
    fn an_expired_invoice_never_becomes_paid() {
        let (status, _, events) = after(&[(1, LATE), (10, EARLY)]);
        assert_eq!((status, events), (Expired, vec![InvoiceExpired, InvoiceLate, InvoiceLate]));
    }
}
