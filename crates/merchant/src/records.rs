//! What the books hold beside invoices. Each record has one form: its row, and its JSON in the API.

use lantern_protocol::{Address, Digest, Millis, Reference, Slot, decimal};
use serde::{Deserialize, Serialize};

/// A certified transfer to the merchant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// Its slot, as `sender-sequence`. At most one transfer is ever certified for a slot.
    pub id: String,
    /// Its place among the payments, from 1, without gaps.
    pub number: u64,
    /// Who paid, and so who gets any refund.
    pub sender: Address,
    /// How much.
    #[serde(with = "decimal")]
    pub amount: u64,
    /// The sum of its confirmed refunds.
    #[serde(with = "decimal")]
    pub refunded: u64,
    /// The sum of its pending refunds.
    #[serde(with = "decimal")]
    pub refunding: u64,
    /// The reference that it carried.
    pub reference: Reference,
    /// The invoice with that reference, if there is one.
    pub invoice: Option<Reference>,
    /// When it was recorded.
    pub created_at: Millis,
}

impl Payment {
    /// The id of the payment in `slot`.
    pub fn id_of(slot: Slot) -> String {
        format!("{}-{}", slot.sender, slot.sequence)
    }
}

/// How far a refund has got. It is *pending* while it is unsigned or signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefundStatus {
    /// No transfer exists that could pay it, so it can still be cancelled.
    Unsigned,
    /// Its transfer is signed. Anyone who has seen that can finish it, so it cannot be taken back.
    Signed,
    /// The payer has the money.
    Confirmed,
    /// It was never sent, and never will be.
    Cancelled,
}

/// Money going back to a payer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refund {
    /// The reference that its transfer carries.
    pub id: Reference,
    /// How far it has got.
    pub status: RefundStatus,
    /// Why the last attempt failed, while it is pending. The service keeps trying.
    pub problem: Option<String>,
    /// The sequence number of its transfer, once that is signed.
    pub sequence: Option<u64>,
    /// The payment that it returns.
    pub payment: String,
    /// That payment's invoice.
    pub invoice: Option<Reference>,
    /// That payment's sender.
    pub recipient: Address,
    /// How much.
    #[serde(with = "decimal")]
    pub amount: u64,
    /// When it was asked for.
    pub created_at: Millis,
    /// When it was confirmed.
    pub confirmed_at: Option<Millis>,
}

/// What an event tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Hand the goods over. An invoice has at most one such event.
    #[serde(rename = "invoice.paid")]
    InvoicePaid,
    /// Time ran out.
    #[serde(rename = "invoice.expired")]
    InvoiceExpired,
    /// Money came, but not enough.
    #[serde(rename = "invoice.partial")]
    InvoicePartial,
    /// More came than was asked for.
    #[serde(rename = "invoice.excess")]
    InvoiceExcess,
    /// Money came after the deadline, or after the invoice was cancelled.
    #[serde(rename = "invoice.late")]
    InvoiceLate,
    /// The deadline has passed, but the invoice stays open, because it may have been paid in time.
    #[serde(rename = "invoice.held")]
    InvoiceHeld,
    /// An expired invoice turns out to have been paid in time.
    #[serde(rename = "invoice.overlooked")]
    InvoiceOverlooked,
    /// Money came for no invoice.
    #[serde(rename = "payment.unmatched")]
    PaymentUnmatched,
    /// A quorum says that the account was paid more than any feed has shown.
    #[serde(rename = "payment.missing")]
    PaymentMissing,
    /// A refund has its receipt.
    #[serde(rename = "refund.confirmed")]
    RefundConfirmed,
    /// A refund could not be sent, for the first time.
    #[serde(rename = "refund.stuck")]
    RefundStuck,
}

/// Something that the shop must be told, and how the telling has gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The `webhook-id` of every attempt.
    pub id: String,
    /// Its place among the events, from 1, without gaps.
    pub number: u64,
    /// The exact body of every attempt: a [`Webhook`].
    pub body: String,
    /// How many attempts have ended.
    pub attempts: u32,
    /// When the next is due, unless it was delivered or given up.
    pub due_at: Option<Millis>,
    /// When the shop took it.
    pub delivered_at: Option<Millis>,
    /// Why the last attempt failed.
    pub error: Option<String>,
}

/// The body of a webhook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Webhook<T> {
    /// What happened.
    #[serde(rename = "type")]
    pub kind: Kind,
    /// When, in RFC 3339.
    pub timestamp: String,
    /// The record that it happened to, as it was just afterwards.
    pub data: T,
}

/// The one row that sums the books up. Every write locks it first, so writes happen one at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The merchant's account.
    pub id: Address,
    /// The version of the books' tables.
    pub version: u64,
    /// The network's id.
    pub network: Digest,
    /// Where the payment feed resumes.
    pub feed_cursor: Option<String>,
    /// How many payments there are.
    pub payments: u64,
    /// How many events there are.
    pub events: u64,
    /// The sum of all payments.
    #[serde(with = "decimal")]
    pub received: u128,
    /// The setting of that name, as it was at the last start.
    #[serde(with = "decimal")]
    pub opening_balance: u128,
    /// The part of the opening balance that the feed has shown after all, and so is in `received` too.
    #[serde(with = "decimal")]
    pub counted_twice: u128,
    /// What a quorum says was credited beyond all that, and no search has found.
    #[serde(with = "decimal")]
    pub missing: u128,
    /// When a sign last came that the books lack a payment, unless a quorum has since shown them whole.
    pub doubted_at: Option<Millis>,
    /// When a quorum read was last compared with the books.
    pub reconciled_at: Option<Millis>,
}

impl Totals {
    /// How much of what the account was ever credited the books can explain.
    pub(crate) fn explained(&self) -> u128 {
        self.opening_balance.saturating_add(self.received) - self.counted_twice
    }
}

/// The receipts of consecutive payments, but for any that were dust, with their certificate written once.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredBundle {
    /// The number of the first of those payments.
    pub id: u64,
    /// The bundle's canonical bytes, in base64.
    pub bytes: String,
}
