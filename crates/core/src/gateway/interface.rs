//! What goes into a gateway, and what comes out.

use super::Cursor;
use lantern_protocol::{
    Address, Bundle, DoubleVote, Equivocation, Millis, Query, ReadProof, Receipt, Signed, SignedTransfer,
    Slot, UndecidedPage, ValidatorId, Verified,
    api::{AccountView, Code, Delivered, PaymentEvent, UndecidedQuery},
    wire::{Answer, Ask},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Who is charged for a request. The driver decides what counts as one client.
pub type Client = u64;

/// Where the results of a request go. Submissions may share a ticket, and then share their bundles.
pub type Ticket = u64;

/// What an operator may tune.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The time between batches under full load. Unset, it is 10 ms and 0.7 ms for each
    /// validator, since a certificate costs more in a larger committee.
    pub batch_interval_ms: Option<Millis>,
    /// Once batches take longer than this to certify, the gateway admits only what finishes within it.
    pub target_ms: Millis,
    /// The most transfers that are ever admitted at once.
    pub max_window: usize,
    /// How long a transfer is tried again while validators say "not yet".
    pub refused_hold_ms: Millis,
    /// How long a transfer is tried again while its outcome is unknown.
    pub pending_hold_ms: Millis,
    /// How many validators the payment feed polls ten times a second, up to `f + 1`. If all of those hide a
    /// payment, it comes from the others about three seconds later.
    pub feed_sources: usize,
    /// How much padding is sent down each new link. TCP starts slowly, and on a far link would otherwise
    /// hold up the first second of a burst.
    pub padding_kib: usize,
    /// How many shares of the window and of the queue each client gets. Any other client gets one.
    #[serde(skip)]
    pub weights: BTreeMap<Client, u32>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            batch_interval_ms: None,
            target_ms: 750,
            max_window: 65_536,
            refused_hold_ms: 3_000,
            pending_hold_ms: 8_000,
            feed_sources: 4,
            padding_kib: 2048,
            weights: BTreeMap::new(),
        }
    }
}

/// Something that happened.
#[derive(Debug)]
#[expect(missing_docs, reason = "each field's name and type say it")]
pub enum Input {
    /// A client wants receipts. Each transfer ends in [`Effect::Confirmed`] or [`Effect::Unconfirmed`].
    Submit { client: Client, ticket: Ticket, transfers: Verified<Vec<SignedTransfer>> },
    /// A client asks a question. It ends in [`Effect::Answered`].
    Call { client: Client, ticket: Ticket, call: Call },
    /// A client wants [`Effect::Payments`], from the cursor or from now. A refusal is an
    /// [`Effect::Answered`].
    Subscribe { client: Client, ticket: Ticket, account: Address, cursor: Option<Cursor> },
    /// A subscriber has gone.
    Unsubscribe(Ticket),
    /// A validator spoke, on the link that proves its key.
    Answer(ValidatorId, Verified<Answer>),
    /// A link opened or broke.
    Link { validator: ValidatorId, up: bool },
}

/// A question with one answer.
#[derive(Debug)]
pub enum Call {
    /// Hand a receipt to the validators.
    Deliver(Verified<Receipt>),
    /// Find the receipt for a slot.
    Receipt(Slot),
    /// Take a few validators' word on an account.
    Look(Address),
    /// Read an account from a quorum.
    Read(Query),
    /// List an account's undecided transfers.
    Undecided(UndecidedQuery),
}

impl Call {
    /// What it is charged, roughly in proportion to the work that it gives the committee.
    pub(super) fn cost(&self) -> u64 {
        match self {
            Self::Read(_) => 1,
            Self::Look(_) => 2,
            Self::Receipt(_) => 5,
            Self::Deliver(_) | Self::Undecided(_) => 20,
        }
    }
}

/// The answer to the [`Call`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant is described at its call")]
pub enum Response {
    Deliver(Delivered),
    Receipt(Box<Receipt>),
    Look(Box<AccountView>),
    Read(ReadProof),
    Undecided(Vec<Signed<UndecidedPage>>),
}

/// Why there is no receipt, or no answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// The reason.
    pub code: Code,
    /// With a conflict: the two signed transfers, if the gateway has both.
    pub proof: Option<Box<Equivocation>>,
}

impl From<Code> for Failure {
    fn from(code: Code) -> Self {
        Self { code, proof: None }
    }
}

/// Something for the driver to do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field's name and type say it")]
pub enum Effect {
    /// Send this to each of these validators. A link may lose asks, but keeps their order.
    Send { to: Vec<ValidatorId>, ask: Ask },
    /// These transfers are confirmed.
    Confirmed { ticket: Ticket, bundle: Bundle },
    /// The gateway has let go of these transfers, without a receipt.
    Unconfirmed { ticket: Ticket, slots: Vec<Slot>, failure: Failure },
    /// A call has ended.
    Answered { ticket: Ticket, result: Result<Response, Failure> },
    /// The next event of a subscription.
    Payments { ticket: Ticket, event: PaymentEvent },
    /// A validator signed two transfers for one slot. Keep the proof.
    Caught(Box<DoubleVote>),
}
