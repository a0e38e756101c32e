//! What the books hold beside invoices and payouts. Each record has one form: its row, and its JSON in the API.

use crate::{Error, PayoutKind};
use lantern_protocol::{Address, Digest, Reference, Slot, decimal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use strum::IntoStaticStr;
use utoipa::ToSchema;

/// The limits on what a caller may attach to a record, which bound its row and its webhooks.
const MAX_TEXT_BYTES: usize = 500;
const MAX_METADATA_ENTRIES: usize = 20;
pub(crate) const MAX_METADATA_BYTES: usize = 2_000;

/// An amount, in the smallest unit. It is a string, since JavaScript's numbers would round it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]+$")]
pub struct Amount(#[serde(with = "decimal")] pub u64);

/// Names and texts of the caller's choice: up to 20, of 2,000 bytes in all. Payers never see them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Metadata(pub BTreeMap<String, String>);

impl Metadata {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let mut texts = self.0.iter().flat_map(|(name, text)| [name, text]);
        let bytes: usize = texts.clone().map(String::len).sum();
        if self.0.len() > MAX_METADATA_ENTRIES || bytes > MAX_METADATA_BYTES {
            return Err(Error::Invalid(
                "`metadata` may have at most 20 entries, of 2,000 bytes in all.".into(),
            ));
        }
        texts.try_for_each(|text| check_text(text))
    }
}

pub(crate) fn check_text(text: &str) -> Result<(), Error> {
    if text.len() > MAX_TEXT_BYTES || text.contains(char::is_control) {
        return Err(Error::Invalid(
            "A text may have at most 500 bytes, and no control characters.".into(),
        ));
    }
    Ok(())
}

/// How a deposit stands. One that is `waiting` or `held` funds nothing but its own refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DepositStatus {
    /// The screen has yet to answer.
    Waiting,
    /// It is credited, since the screen allowed it, or there was none.
    Allowed,
    /// It is not credited. A person must release, refund or keep it.
    Held,
    /// It was held, and is credited.
    Released,
    /// It is never credited, since a person chose to keep it.
    Kept,
    /// It is never credited, since it has all gone back.
    Refunded,
}

/// How a payout stands with the screen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Screening {
    /// It has yet to answer.
    Waiting,
    /// It has said yes.
    Allowed,
    /// It has said no, which cancels the payout.
    Refused,
}

/// The type of a payment's line in statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PaymentKind {
    /// It is none of the others.
    Payment,
    /// It is credited to a customer.
    Deposit,
    /// It came from the cold account.
    Refill,
    /// The account paid it to itself.
    Upkeep,
}

/// How statements listed a payout's money, before the books knew better.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EarlierLine {
    /// That line's id.
    pub id: Reference,
    /// Its type.
    pub kind: PayoutKind,
    /// When it was reversed.
    pub until: u64,
}

/// A certified transfer to the merchant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Payment {
    /// Its slot, as `sender-sequence`. On a network that was founded again, `-` and the start of its id follow. No id ever names two transfers.
    pub id: String,
    /// Its place among the payments. Numbers only rise, and leap at each restart or restore. A deposit that is credited
    /// after it was recorded then gets a new one.
    pub number: u64,
    /// The `number` that these books first gave it.
    pub first_number: u64,
    /// What orders the lines of one moment in a statement. No restore changes it.
    pub line_number: u64,
    /// What it was when it was recorded. Its line in statements stays so.
    pub recorded_as: PaymentKind,
    /// Who paid, and so who gets any refund.
    pub sender: Address,
    /// How much.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub amount: u64,
    /// The sum of its confirmed refunds.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub refunded: u64,
    /// The sum of its pending refunds.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub refunding: u64,
    /// The reference that it carried.
    pub reference: Reference,
    /// The invoice with that reference, if there is one.
    pub invoice: Option<Reference>,
    /// The customer whose deposit link has that reference, or whose withdrawal it returns, if there is one.
    pub depositor: Option<String>,
    /// How it stands, if it has a `depositor`.
    pub deposit_status: Option<DepositStatus>,
    /// The same customer, once it is credited to them.
    pub customer: Option<String>,
    /// When it was credited, if that was after it was recorded.
    pub credited_at: Option<u64>,
    /// When it was made, by its receipt.
    pub made_at: u64,
    /// When it was recorded.
    pub created_at: u64,
}

impl Payment {
    /// The slot that its id names.
    pub(crate) fn slot(&self) -> Slot {
        let sequence = self.id.split('-').nth(1).and_then(|it| it.parse().ok());
        Slot {
            sender: self.sender,
            sequence: sequence.expect("an id has a sequence"),
        }
    }

    /// The id of the payment in `slot`, unless the network was founded again. The service asks its `PaymentIds`.
    pub fn id_of(slot: Slot) -> String {
        format!("{}-{}", slot.sender, slot.sequence)
    }

    /// The slot that `id` names, in whatever case it is written.
    pub(crate) fn slot_of(id: &str) -> Option<Slot> {
        let mut parts = id.split('-');
        let (sender, sequence) = (parts.next()?, parts.next()?);
        Some(Slot {
            sender: sender.parse().ok()?,
            sequence: sequence.parse().ok()?,
        })
    }

    /// What it is now.
    pub(crate) fn kind(&self) -> PaymentKind {
        match self.customer {
            Some(_) => PaymentKind::Deposit,
            None => self.recorded_as,
        }
    }

    /// How much of it the account has, and may not spend.
    pub(crate) fn withheld(&self) -> u128 {
        match self.deposit_status {
            Some(DepositStatus::Waiting | DepositStatus::Held) => {
                (self.amount - self.refunded).into()
            }
            _ => 0,
        }
    }

    /// What is left of it to refund.
    pub fn refundable(&self) -> u64 {
        (self.amount - self.refunded).saturating_sub(self.refunding)
    }
}

/// A customer's standing address for deposits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DepositLink {
    /// The reference that the customer's payments carry.
    pub id: Reference,
    /// The caller's own name for the customer.
    pub customer: String,
    /// The caller's own notes.
    pub metadata: Metadata,
    /// The sum of its payments.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub received: u128,
    /// When it was made.
    pub created_at: u64,
    /// Its place in lists: a record that is stored later has a higher one. It is 0 for those from before version 6 of the books.
    #[serde(default)]
    pub position: u64,
}

/// What an event tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    /// Money came through a deposit link. Credit the customer, once for each payment's `id`.
    #[serde(rename = "deposit.received")]
    DepositReceived,
    /// The screen has not allowed a deposit. Credit nobody until it is released.
    #[serde(rename = "deposit.held")]
    DepositHeld,
    /// A payout or a refund needs a second API key's approval.
    #[serde(rename = "payout.awaiting_approval")]
    PayoutAwaitingApproval,
    /// A withdrawal or a sweep lacks funds, or could not be sent, for the first time.
    #[serde(rename = "payout.stuck")]
    PayoutStuck,
    /// A withdrawal or a sweep has its receipt.
    #[serde(rename = "payout.confirmed")]
    PayoutConfirmed,
    /// A withdrawal, a refund or a sweep was cancelled.
    #[serde(rename = "payout.cancelled")]
    PayoutCancelled,
    /// The account sent money that the books had no request for.
    #[serde(rename = "payout.discovered")]
    PayoutDiscovered,
    /// Nothing is signed until an operator resumes.
    #[serde(rename = "treasury.halted")]
    TreasuryHalted,
}

/// Something that the shop must be told, and how the telling has gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The `webhook-id` of every attempt.
    pub id: String,
    /// Its place among the events. Numbers only rise, and leap at each restart or restore.
    pub number: u64,
    /// The exact body of every attempt: a [`Webhook`].
    pub body: String,
    /// How many attempts have ended.
    pub attempts: u32,
    /// When the next is due, unless it was delivered or given up.
    pub due_at: Option<u64>,
    /// When the shop took it.
    pub delivered_at: Option<u64>,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    #[schema(value_type = Amount)]
    pub received: u128,
    /// The setting of that name, as it was at the last start.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub opening_balance: u128,
    /// The part of the opening balance that the feed has shown after all, and so is in `received` too.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub counted_twice: u128,
    /// What a quorum says was credited beyond all that, and no search has found.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub missing: u128,
    /// When a sign last came that the books lack a payment, unless a quorum has since shown them whole.
    pub doubted_at: Option<u64>,
    /// When a quorum read was last compared with the books.
    pub reconciled_at: Option<u64>,
    /// How many writes the books have had.
    pub writes: u64,
    /// What is added to the count of payments or events, to number the next. It leaps at each restart or restore.
    pub era: u64,
    /// How many deposits were credited after they were recorded. Each took a second number.
    pub credits: u64,
    /// What the account has of deposits that are `waiting` or `held`.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub withheld: u128,
    /// Since when each instance that has started has had a screen.
    pub screened_since: Option<u64>,
    /// When a screen was last removed.
    pub unscreened_since: Option<u64>,
}

impl Totals {
    /// No payment or event has a higher number, and no record a higher position.
    pub(crate) fn highest_number(&self) -> u64 {
        (self.era + self.events.max(self.writes)).max(self.last_payment_number())
    }

    /// No payment has a higher number.
    pub(crate) fn last_payment_number(&self) -> u64 {
        self.era + self.payments + self.credits
    }

    /// How much of what the account was ever credited the books can explain.
    pub(crate) fn explained(&self) -> u128 {
        self.opening_balance.saturating_add(self.received) - self.counted_twice
    }
}

/// The receipts of consecutive payments, but for any that were dust, with their certificate written once.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredBundle {
    /// The `first_number` of the first of those payments.
    pub id: u64,
    /// The bundle's canonical bytes, in base64.
    pub bytes: String,
}

/// As [`StoredBundle`], for payouts.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PayoutBundle {
    /// The first sequence number that it proves.
    pub id: u64,
    pub bytes: String,
}

/// A signed transfer whose slot is not yet decided.
#[derive(Serialize, Deserialize)]
pub(crate) struct OutboxRow {
    /// Its sequence number.
    pub id: u64,
    /// Its canonical bytes, in base64.
    pub bytes: String,
}

/// The one row that sums up what the account has sent.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Treasury {
    pub id: Address,
    /// A secret. It keeps outsiders from working out a customer's deposit link.
    pub salt: Reference,
    /// The books account for every slot below this one.
    pub next_sequence: u64,
    /// A quorum has shown every slot below this one decided.
    pub certified_below: u64,
    /// The books or a send log remember the signing of the slot just below this one.
    pub remembered_below: u64,
    /// The slot just below this one is the last whose transfer the books had forgotten, and have learned again.
    pub forgotten_below: u64,
    /// What the account had sent when the books were opened.
    #[serde(with = "decimal")]
    pub opening_spent: u128,
    /// That, and every confirmed payout.
    #[serde(with = "decimal")]
    pub spent: u128,
    /// Why nothing may be signed until an operator resumes.
    pub halted: Option<String>,
    /// The day that `spent_today` is for, in days since the Unix epoch.
    pub day: u64,
    /// The sum of that day's payouts that needed no approval.
    #[serde(with = "decimal")]
    pub spent_today: u128,
}

/// One copy of the service that has a send log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Instance {
    /// Its name, and the id of its send log.
    pub id: String,
    /// The database's lineage when it last checked in.
    pub lineage: String,
    /// Its last heartbeat.
    pub seen_at: u64,
    /// The books hold every entry of its send log before this position.
    #[serde(rename = "logged_below")]
    pub logged: u64,
}

impl Instance {
    /// What begins the name of an instance without the key. No setting can give a name that does.
    pub const KEYLESS: &str = "keyless.";

    pub fn has_key(&self) -> bool {
        !self.id.starts_with(Self::KEYLESS)
    }
}

/// An instance's latest entry for its send log.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastEntry {
    /// The instance.
    pub id: String,
    /// Its position in the log.
    pub start: u64,
    pub line: String,
}

/// Where one indexer's history resumes, or a payment feed other than the first. Its table also has the notes of
/// `books/absences.rs`, `books/losses.rs` and `books/reconciling.rs`.
#[derive(Serialize, Deserialize)]
pub(crate) struct HistoryCursor {
    /// The indexer's URL, or the feed's name.
    pub id: String,
    pub cursor: String,
}
