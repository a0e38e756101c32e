//! The bodies of a gateway's public API. A gateway is untrusted: clients verify what these carry.
//!
//! | Route | Takes | Gives |
//! |---|---|---|
//! | `GET /v1/network` | | [`Genesis`](crate::Genesis) |
//! | `POST /v1/transfers` | [`SignedTransfer`] | [`Receipt`], or 202 with a [`Problem`] while pending |
//! | `GET /v1/stream` | WebSocket of [`Submit`] | [`Outcome`]s; both as binary messages |
//! | `POST /v1/receipts` | [`Receipt`] | [`Delivered`] |
//! | `POST /v1/receipts/check` | [`Receipt`] | its [`Transfer`](crate::Transfer), on the gateway's word |
//! | `GET /v1/accounts/{address}` | | [`AccountView`] |
//! | `GET /v1/accounts/{address}/lanes` | | [`LanesView`] |
//! | `GET /v1/accounts/{address}/receipts/{sequence}` | | [`Receipt`] |
//! | `GET /v1/accounts/{address}/payments?cursor=` | | server-sent [`PaymentEvent`]s |
//! | `POST /v1/reads` | [`Query`] | [`ReadProof`](crate::ReadProof) |
//! | `POST /v1/reads/lane` | [`LaneQuery`](crate::LaneQuery) | [`LaneProof`](crate::LaneProof) |
//! | `POST /v1/reads/quiet` | [`QuietQuery`](crate::QuietQuery) | [`QuietProof`](crate::QuietProof), or null |
//! | `POST /v1/reads/credits` | [`CreditsQuery`](crate::CreditsQuery) | signed [`Credits`](crate::Credits), from more than `f` validators |
//! | `POST /v1/reads/undecided` | [`UndecidedQuery`] | a quorum of signed [`UndecidedPage`](crate::UndecidedPage)s |
//! | `GET /v1/status` | | [`NetworkStatus`] |
//!
//! Every error is a [`Problem`], sent as `application/problem+json`. A lone receipt may travel as [`BINARY`].

mod breakdown;
mod lanes;

pub use breakdown::{Breakdown, Cohort, LastVoter, QueueCause, Stage};
pub use lanes::{LaneView, LanesView};

#[cfg(doc)]
use crate::Receipt;
use crate::{
    Address, Blocked, Bundle, Digest, DoubleVote, Equivocation, Invalid, Millis, Query,
    SignedTransfer, Slot, ValidatorId, decimal,
    text::Amount,
    wire::{Delivery, Status},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The media type of a receipt as its Borsh bytes, which are under half as long as its JSON. A client asks for it with
/// `Accept`, and announces it with `Content-Type`.
pub const BINARY: &str = "application/vnd.lantern.borsh";

/// Why there is no receipt, or no answer. These names never change.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The outcome is unknown. Send the same bytes again, here or elsewhere.
    Pending,
    /// Pending: an earlier transfer of the sender has not settled.
    MissingPredecessor,
    /// Pending: the balance does not cover it. It stays valid, but nothing holds it: send it again once there is money.
    InsufficientFunds,
    /// Pending: the recipient does not exist, and the amount is less than the reserve.
    RecipientUnopened,
    /// The sender signed another transfer for this slot, or one that leaves no room for this one.
    Conflict,
    /// The slot is settled, but its receipt is no longer kept.
    ReceiptExpired,
    /// The request is malformed, or a signature or proof in it is wrong.
    Invalid,
    /// The request is too large.
    TooLarge,
    /// There is no such thing, or not yet.
    NotFound,
    /// The gateway has too much to do, and has not taken the request.
    Overloaded,
    /// The gateway cannot reach enough validators.
    Unavailable,
}

/// An error, in the form of RFC 9457.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What programs should match on.
    pub code: Code,
    /// The HTTP status.
    pub status: u16,
    /// What happened, in a few words.
    pub title: String,
    /// What happened this time.
    pub detail: String,
    /// What to do next.
    pub next: String,
    /// Whether sending the same request again can help.
    pub retry: bool,
    /// How long to wait before that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// With a conflict: the two signed transfers, if the gateway has both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<Equivocation>>,
    /// With a conflict, or while pending: a validator's hint that an opening and a lower transfer leave no room for each other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub blocked: Option<Box<Blocked>>,
}

/// One message from a client on the stream: at most [`MAX_BATCH`](crate::MAX_BATCH) transfers.
pub type Submit = Vec<SignedTransfer>;

/// A [`Submit`], and then the slots for which the client no longer wants a receipt from this gateway. A
/// message that withdraws nothing may end after its transfers, so every `Submit` is one of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct StreamRequest {
    /// The transfers to get receipts for.
    pub transfers: Submit,
    /// These get no outcome. Withdrawing cancels no payment: a signed transfer may always be confirmed.
    pub withdrawn: Vec<Slot>,
}

impl StreamRequest {
    /// Decodes one message.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Invalid> {
        let transfers = BorshDeserialize::deserialize(&mut bytes).map_err(|_| Invalid::Encoding)?;
        let withdrawn = if bytes.is_empty() {
            Vec::new()
        } else {
            crate::decode(bytes)?
        };
        Ok(Self {
            transfers,
            withdrawn,
        })
    }
}

/// One message from a gateway on the stream. Each transfer submitted ends in one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// These transfers are confirmed.
    Confirmed(Bundle),
    /// The gateway has let go of these transfers, without a receipt.
    Unconfirmed {
        /// Their slots.
        slots: Vec<Slot>,
        /// Why.
        code: Code,
        /// How long to wait before sending them again, if that can help.
        retry_after_ms: Option<u32>,
    },
}

/// A gateway's word that a quorum answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pulse {
    /// Whether transfers are waiting for their turn, so that a copy would only add to them.
    pub backlog: bool,
}

/// The nearest validators' word on an account. Nothing proves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Glance {
    /// Its first sequence that has not settled.
    pub next: u64,
    /// Whether its key is known to have signed for that one, or a later one.
    pub locked: bool,
}

/// What became of a receipt that was delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delivered {
    /// The state that a quorum of validators has at least reached.
    pub state: Delivery,
}

/// A cheap look at an account, on one validator's word. Use a quorum read for anything that matters.
/// After a thaw, all but the balance is of the lowest lane that can still pay anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountView {
    /// Always false: nothing here is proved, except what is signed by the account itself.
    pub verified: bool,
    /// The account.
    pub address: Address,
    /// Whether it has ever been paid.
    pub exists: bool,
    /// Its next sequence.
    pub next: u64,
    /// Its balance.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub balance: u64,
    /// How many of its transfers can be confirmed in one round trip. A stake buys more.
    pub depth: u16,
    /// Its transfers that are locked but not settled.
    pub pending: Vec<SignedTransfer>,
    /// The proof that it equivocated, if the slot is still unsettled.
    pub proof: Option<Equivocation>,
}

/// Asks for one page of an account's undecided transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UndecidedQuery {
    /// The account, and a new nonce.
    pub query: Query,
    /// The page starts after this slot.
    pub after: Option<Slot>,
    /// Whether to list the transfers that an opening may block, too. While validators are being upgraded, they may not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub blocked: bool,
}

/// One event of a payment feed. A payment may come more than once, so keep the slots already seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentEvent {
    /// Receipts of payments to the account. An event with none only moves the cursor.
    pub bundles: Vec<Bundle>,
    /// Where to resume, at this gateway or any other, once the receipts are stored.
    pub cursor: String,
    /// Whether a missed payment cannot be ruled out, since validators no longer keep some stretch before this event.
    /// By itself this does not say that any was missed.
    pub gap: bool,
}

/// The accounts of one payment feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Followed {
    /// From 1 to 1,024 recipients.
    pub accounts: Vec<Address>,
}

/// The network, as one gateway sees it. Only the double votes are proved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NetworkStatus {
    /// The network's id.
    pub network: Digest,
    /// Its name.
    pub name: String,
    /// How many validators it takes to confirm a payment.
    pub quorum: u16,
    /// How many are reachable and voting.
    pub voting: u16,
    /// How many more can fail before payments stop. Below zero, they have stopped.
    pub spare: i32,
    /// How many transfers the network settled each second, over the last ten.
    pub settled_per_s: u64,
    /// The version and commit that this gateway runs.
    pub build: crate::Build,
    /// What this gateway is doing.
    pub gateway: GatewayView,
    /// Where its payments of the last ten seconds spent their time, if it had any.
    pub breakdown: Option<Breakdown>,
    /// Each validator, in order of id.
    pub validators: Vec<ValidatorView>,
    /// One proof against each validator that this gateway has caught signing twice.
    pub double_votes: Vec<DoubleVote>,
}

/// What one gateway is doing. Rates and times are over the last ten seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GatewayView {
    /// How many transfers it confirmed each second.
    pub confirmed_per_s: u64,
    /// The median time from taking a transfer to its receipt, if there was one.
    #[schema(value_type = Option<u64>)]
    pub p50_ms: Option<Millis>,
    /// The time within which 99% got their receipt.
    #[schema(value_type = Option<u64>)]
    pub p99_ms: Option<Millis>,
    /// How many transfers it holds.
    pub pooled: u64,
    /// How many of those may be out for votes at once.
    pub window: u64,
}

/// One validator, as a gateway sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorView {
    /// Its id.
    #[schema(value_type = u16)]
    pub id: ValidatorId,
    /// Its operator's name.
    pub name: String,
    /// Whether it has answered in the last few seconds.
    pub reachable: bool,
    /// Whether it is reachable, has caught up, and takes this gateway's batches. A wrong clock or a full disk makes it refuse them.
    pub voting: bool,
    /// How long it took to answer the last status request.
    #[schema(value_type = Option<u64>)]
    pub round_trip_ms: Option<Millis>,
    /// The smoothed time from issuing a batch to getting its vote.
    #[schema(value_type = Option<u64>)]
    pub vote_ms: Option<Millis>,
    /// How many fewer transfers it has settled than the furthest that `f + 1` validators claim.
    pub lag: Option<u64>,
    /// How far its clock is ahead of the gateway's.
    pub clock_offset_ms: Option<i64>,
    /// The life that the gateway names for it, unless that is life 0.
    pub life: Option<String>,
    /// What it last said of itself.
    pub status: Option<Status>,
}

/// Open rosters, in order, each with the ballots that opened it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RosterList {
    /// The rosters.
    pub rosters: Vec<crate::ProvedRoster>,
}
