//! Payouts: every transfer from the account, be it a withdrawal, a refund or a sweep.
//!
//! ```text
//! awaiting_approval ──▶ unsigned ──▶ signed ──▶ confirmed
//!         │              │   ▲
//!         │              ▼   │
//!         │          awaiting_funds
//!         ▼              │
//!     cancelling ◀───────┘  (from any status before `signed`)
//!         │
//!         ▼
//!     cancelled             (once the network has its call-off)
//! ```
//!
//! A payout's id is a hash of its idempotency key, and its transfer carries the id as its reference. So the
//! network's history says which requests were paid, even to books that have forgotten them.
//!
//! A withdrawal may instead carry a reference that its customer chose, and ids can be guessed or read in the history.
//! So every id begins with [`ID_PREFIX`], and no chosen reference may. A customer's transfer then names no payout.

use crate::{
    Error,
    records::{Amount, EarlierLine, Metadata, Screening},
};
use lantern_protocol::{Address, Digest, Millis, Reference, Transfer, decimal};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;
use utoipa::ToSchema;

/// The first bytes of every payout's id. One random reference in four billion has them too, and cannot be paid to.
const ID_PREFIX: [u8; 4] = [0x9a, 0x70, 0x07, 0x1d];

/// The problem of a payout in doubt that had not been approved. The word that it was not paid is no approval.
const UNAPPROVED: &str = "a transfer that was written off may have paid it, and a second key must say whether it did, \
    before it can be approved";

/// The problem of a discovered payout whose transfer has moved no money.
const UNCLAIMED: &str =
    "its transfer has lost, and the books have forgotten its request: repeat that, or cancel it";

/// Why money leaves the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PayoutKind {
    /// It was asked for with `POST /v1/payouts`.
    Withdrawal,
    /// It returns some or all of a payment.
    Refund,
    /// It goes to cold storage.
    Sweep,
    /// The account sent it, and the books had no request for it: they were restored, or the key was used
    /// elsewhere. If its request is repeated, it takes that request's kind.
    Discovered,
    /// It stands for transfers whose receipts could not be found. Only their sum is known.
    WrittenOff,
    /// The treasury sent it to its own account or stake: to prove a slot, call off a payout, open a lane, take back what that held, or buy depth.
    Upkeep,
}

/// How far a payout has got. It is *pending* until it is confirmed or cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PayoutStatus {
    /// A second API key must approve it. `problem` says why.
    AwaitingApproval,
    /// It is about to be signed.
    Unsigned,
    /// The account cannot cover it. It is signed as soon as the account can.
    AwaitingFunds,
    /// Its transfer is signed. Anyone who has seen that can finish it, so it cannot be taken back.
    Signed,
    /// The recipient has the money.
    Confirmed,
    /// The service will not sign it, and is putting that on the ledger. Give no money back yet.
    Cancelling,
    /// It was never sent, and never will be.
    Cancelled,
}

/// What an operator has said of a payout whose slot was written off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Vouched {
    /// Its transfer had that slot.
    Paid,
    /// Another had, so it could be signed again, or cancelled.
    Unpaid,
}

/// Money that leaves the account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Payout {
    /// A hash of its idempotency key, and for a refund, of its payment.
    pub id: Reference,
    /// Why the money leaves.
    pub kind: PayoutKind,
    /// How far it has got.
    pub status: PayoutStatus,
    /// What holds it up, while it is pending. It is `refused` if the screen has cancelled it.
    pub problem: Option<String>,
    /// How it stands with the screen, if it has been put to one.
    pub screening: Option<Screening>,
    /// Set while no quorum has shown its recipient's account open, if it is too little to open one: the time of its request.
    pub unopened_since: Option<u64>,
    /// Who is paid.
    pub recipient: Address,
    /// How much.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub amount: u64,
    /// The reference that its transfer carries: its id, unless the request named another.
    pub reference: Reference,
    /// The customer who withdraws.
    pub customer: Option<String>,
    /// The caller's own notes.
    pub metadata: Metadata,
    /// The payment that a refund returns.
    pub payment: Option<String>,
    /// That payment's invoice.
    pub invoice: Option<Reference>,
    /// The sequence number of its transfer, once that is signed.
    pub sequence: Option<u64>,
    /// The name of the API key that asked for it.
    pub requested_by: Option<String>,
    /// The name of the API key that approved it.
    pub approved_by: Option<String>,
    /// When it was asked for.
    pub created_at: u64,
    /// When it was approved.
    pub approved_at: Option<u64>,
    /// When the books recorded its receipt, or wrote its slot off.
    pub confirmed_at: Option<u64>,
    /// No transfer below this sequence number paid it: a second key has resolved so, or it was cancelled then.
    pub resolved_below: Option<u64>,
    /// When its transfer was made, by its receipt.
    pub made_at: Option<u64>,
    /// For a refund, a hash of its idempotency key alone.
    pub key_hash: Option<Reference>,
    /// For a refund, what was left of its payment when it was asked for.
    pub refundable: Option<Amount>,
    /// When its slot was written off. While it is `signed` with this set, nobody knows whether it was paid.
    pub written_off_at: Option<u64>,
    /// What an operator then said of it. That is their word, and no proof.
    pub vouched_as: Option<Vouched>,
    /// The name of the API key that said so.
    pub vouched_by: Option<String>,
    /// The lines that statements gave its money first, oldest first, if it was discovered or written off.
    #[serde(default)]
    pub earlier_lines: Vec<EarlierLine>,
    /// When the last of those was reversed.
    pub corrected_at: Option<u64>,
    /// Its place in lists: a record that is stored later has a higher one. It is 0 for those from before version 6 of the books.
    #[serde(default)]
    pub position: u64,
}

impl Payout {
    /// An unsigned payout with nothing but its terms.
    pub(crate) fn new(
        id: Reference,
        kind: PayoutKind,
        recipient: Address,
        amount: u64,
        now: Millis,
    ) -> Self {
        Self {
            id,
            kind,
            status: PayoutStatus::Unsigned,
            problem: None,
            screening: None,
            unopened_since: None,
            recipient,
            amount,
            reference: id,
            customer: None,
            metadata: Metadata::default(),
            payment: None,
            invoice: None,
            sequence: None,
            requested_by: None,
            approved_by: None,
            created_at: now,
            approved_at: None,
            confirmed_at: None,
            resolved_below: None,
            made_at: None,
            key_hash: None,
            refundable: None,
            written_off_at: None,
            vouched_as: None,
            vouched_by: None,
            earlier_lines: Vec::new(),
            corrected_at: None,
            // Saving it lowers this to the position of that write.
            position: u64::MAX,
        }
    }

    /// A signed payout for `transfer`, which no request names.
    pub(crate) fn of_transfer(kind: PayoutKind, transfer: &Transfer, now: Millis) -> Self {
        let id = Self::id_of(PayoutKind::Discovered, &transfer.id().to_string());
        Self {
            status: PayoutStatus::Signed,
            reference: transfer.reference,
            sequence: Some(transfer.sequence),
            ..Self::new(id, kind, transfer.recipient, transfer.amount, now)
        }
    }

    /// The id that `key` has among payouts of `kind`.
    pub(crate) fn id_of(kind: PayoutKind, key: &str) -> Reference {
        let mut id = Self::unprefixed_id_of(kind, key);
        id.0[..ID_PREFIX.len()].copy_from_slice(&ID_PREFIX);
        id
    }

    /// Whether `reference` has the form of a payout's id.
    pub(crate) fn is_id(reference: Reference) -> bool {
        reference.0.starts_with(&ID_PREFIX)
    }

    /// The id of the call-off of the payout with `id`, and the other way round (`books/call_offs.rs`).
    pub(crate) fn counterpart(mut id: Reference) -> Reference {
        for byte in &mut id.0[ID_PREFIX.len()..] {
            *byte = !*byte;
        }
        id
    }

    /// Whether it is one unit that the treasury pays itself, as a call-off is.
    pub(crate) fn is_own_unit(&self) -> bool {
        self.kind == PayoutKind::Upkeep && self.amount == 1
    }

    /// The id that `key` had in version 2 of the books, whose refunds keep theirs.
    pub(crate) fn unprefixed_id_of(kind: PayoutKind, key: &str) -> Reference {
        let domain: &[u8] = match kind {
            PayoutKind::Withdrawal => b"lantern/payout",
            PayoutKind::Refund => b"lantern/refund",
            PayoutKind::Sweep => b"lantern/sweep",
            PayoutKind::Upkeep => b"lantern/upkeep",
            PayoutKind::Discovered | PayoutKind::WrittenOff => b"lantern/slot",
        };
        hashed_reference(&[domain, key.as_bytes()])
    }

    /// Whether it is still to be paid, and no transfer exists that could pay it.
    pub fn is_cancellable(&self) -> bool {
        use PayoutStatus::*;
        matches!(self.status, AwaitingApproval | Unsigned | AwaitingFunds)
    }

    /// Whether it is neither confirmed nor cancelled.
    pub fn is_pending(&self) -> bool {
        !matches!(
            self.status,
            PayoutStatus::Confirmed | PayoutStatus::Cancelled
        )
    }

    /// Whether a slot that was written off may have paid it, and nobody has said if it did.
    pub fn is_in_doubt(&self) -> bool {
        self.status == PayoutStatus::Signed && self.written_off_at.is_some()
    }

    /// Whether it stands for written-off transfers that may have paid a request which is yet to be repeated.
    pub(crate) fn is_open_line(&self) -> bool {
        self.kind == PayoutKind::WrittenOff
            && self.written_off_at.is_some()
            && self.vouched_as.is_none()
    }

    /// The slot in doubt: its own, or else the last that may have paid it.
    pub(crate) fn slot_in_doubt(&self) -> Option<u64> {
        let slot = self.sequence.or(self.resolved_below);
        slot.filter(|_| self.is_in_doubt())
    }

    /// Refuses the API key that asked for it.
    pub(crate) fn needs_second_key(&self, key: &str) -> Result<(), Error> {
        if self.requested_by.as_deref() == Some(key) {
            return Err(Error::Forbidden(
                "The key that asked for a payout cannot approve it.".into(),
            ));
        }
        Ok(())
    }

    /// Whether `transfer`, which is from the account, moves what this asks for.
    pub(crate) fn is_paid_by(&self, transfer: &Transfer) -> bool {
        self.transfer(transfer.sender, transfer.sequence) == *transfer
    }

    pub(crate) fn transfer(&self, sender: Address, sequence: u64) -> Transfer {
        Transfer {
            sender,
            sequence,
            recipient: self.recipient,
            amount: self.amount,
            reference: self.reference,
        }
    }

    /// A copy that has moved on to `status`, with nothing holding it up.
    pub(crate) fn moved_to(&self, status: PayoutStatus) -> Self {
        Self {
            status,
            problem: None,
            ..self.clone()
        }
    }

    /// A copy that holds no slot, and waits to be signed.
    pub(crate) fn unsigned(&self) -> Self {
        Self {
            sequence: None,
            written_off_at: None,
            ..self.moved_to(PayoutStatus::Unsigned)
        }
    }

    /// A copy whose transfer can never move money. What the books did not ask for, they do not sign again.
    pub(crate) fn released(&self) -> Self {
        match self.kind {
            // It has a request's id, and nobody has called that off.
            PayoutKind::Discovered if self.id == self.reference => Self {
                resolved_below: self.sequence.map(|slot| slot + 1),
                ..self
                    .unsigned()
                    .held_in(PayoutStatus::AwaitingApproval, UNCLAIMED)
            },
            PayoutKind::Discovered | PayoutKind::Upkeep => {
                self.unsigned().moved_to(PayoutStatus::Cancelled)
            }
            _ if self.problem.as_deref() == Some(UNAPPROVED) => (self.unsigned()).held_in(
                PayoutStatus::AwaitingApproval,
                "it awaited approval before the write-off",
            ),
            _ => self.unsigned(),
        }
    }

    /// A copy that is in doubt from `now` on.
    pub(crate) fn written_off(&self, now: Millis) -> Self {
        let problem = match self.status {
            PayoutStatus::AwaitingApproval => UNAPPROVED,
            _ => {
                "a transfer that was written off may have paid it, and a second key must say whether it did"
            }
        };
        Self {
            written_off_at: Some(now),
            ..self.held_in(PayoutStatus::Signed, problem)
        }
    }

    /// A copy that is known to have been asked for by `request`, which the books had forgotten.
    pub(crate) fn claimed_by(&self, request: &Self) -> Self {
        // A send log may have the claim itself.
        let listed = std::cmp::max_by_key(request, self, |it| it.earlier_lines.len());
        Self {
            earlier_lines: listed.earlier_lines.clone(),
            corrected_at: listed.corrected_at,
            kind: request.kind,
            customer: request.customer.clone(),
            metadata: request.metadata.clone(),
            payment: request.payment.clone(),
            invoice: request.invoice,
            requested_by: request.requested_by.clone(),
            approved_by: request.approved_by.clone(),
            approved_at: request.approved_at,
            key_hash: request.key_hash,
            refundable: request.refundable,
            position: self.position.min(request.position),
            ..self.clone()
        }
    }

    /// A copy that waits in `status`, because of `problem`.
    pub(crate) fn held_in(&self, status: PayoutStatus, problem: &str) -> Self {
        Self {
            status,
            // It may quote a gateway, and PostgreSQL refuses a NUL.
            problem: Some(problem.replace(char::is_control, " ")),
            ..self.clone()
        }
    }
}

pub(crate) fn hashed_reference(parts: &[&[u8]]) -> Reference {
    let digest = Digest::of(parts);
    let start = digest.0.first_chunk();
    Reference(*start.expect("a digest is longer than a reference"))
}
