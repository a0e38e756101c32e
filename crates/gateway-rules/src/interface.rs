//! What goes into a gateway, and what comes out.

use super::{
    Client, Cursor, Failure, SiblingId, SiblingMessage, Ticket,
    tuning::{cost, flow::CALM_INTERVAL, quorum_calls::ACCOUNT_INFO_FANOUT},
};
use lantern_protocol::{
    Address, Certificate, CompactProof, Credits, CreditsQuery, DoubleVote, Inclusion, LaneProof,
    LaneQuery, ManyProof, ManyQuery, Millis, Query, QuietProof, QuietQuery, ReadProof, Receipt,
    Signed, SignedTransfer, Slot, UndecidedPage, ValidatorId, Verified,
    api::{AccountView, Delivered, Glance, LanesView, PaymentEvent, UndecidedQuery},
    wire::{ReplyFrame, RequestFrame},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// What an operator may tune.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The time between batches under full load. Unset, it is 10 to 25 ms while validators keep up, and grows with their queues.
    pub batch_interval_ms: Option<Millis>,
    /// In a backlog, how long batches wait in validators' queues. Less keeps light clients and reads quicker,
    /// and more keeps uneven validators busier. On a near network they wait less, down to half of this.
    pub queueing_ms: Millis,
    /// The most transfers that the gateway holds. One client of the usual weight can have half of them.
    pub max_queue: usize,
    /// How long a sender's transfers are held without a receipt, whatever the reason.
    pub max_hold_ms: Millis,
    /// How long a transfer is tried again while validators say "not yet", once there is no backlog.
    pub refused_hold_ms: Millis,
    /// How long a transfer is tried again while votes fall short for no agreed reason, likewise.
    pub pending_hold_ms: Millis,
    /// How many validators the payment feed polls ten times a second, up to `f + 1`. If all of those hide a
    /// payment, it comes from the others about three seconds later.
    pub feed_sources: usize,
    /// Whether subscribers are shown at once what it confirms itself. Only tests of the validators' feeds turn this off.
    #[serde(skip)]
    pub shows_own: bool,
    /// The most padding that is sent down each new link. TCP starts slowly, and on a far link would otherwise
    /// hold up the first second of a burst.
    pub padding_kib: usize,
    /// A compact proof of a read that might be longer than this is first shortened, which takes another round trip.
    /// Among 100 validators, that is in reads of over 128 queries.
    #[serde(skip)]
    pub proof_bytes: usize,
    /// How many shares of the window and of the queue each client gets. Any other client gets one.
    #[serde(skip)]
    pub weights: BTreeMap<Client, u32>,
    /// How many siblings it has.
    #[serde(skip)]
    pub siblings: usize,
    /// Where the driver may find the blobs of the genesis state.
    #[serde(skip)]
    pub genesis_state: Option<std::path::PathBuf>,
}

impl Settings {
    /// The time between batches under full load, while validators keep up.
    pub fn calm_interval(&self) -> Millis {
        self.batch_interval_ms.unwrap_or(CALM_INTERVAL.0)
    }

    /// The time between quorum reads under full load. They cost more with more `validators`.
    pub fn batch_interval(&self, validators: usize) -> Millis {
        self.batch_interval_ms
            .unwrap_or(30 + validators as Millis / 2)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            batch_interval_ms: None,
            queueing_ms: 300,
            max_queue: 1 << 19,
            max_hold_ms: 30_000,
            refused_hold_ms: 3_000,
            pending_hold_ms: 8_000,
            feed_sources: 4,
            shows_own: true,
            padding_kib: 2048,
            proof_bytes: 24 << 10,
            weights: BTreeMap::new(),
            siblings: 0,
            genesis_state: None,
        }
    }
}

/// Something that happened.
#[derive(Debug)]
#[expect(missing_docs, reason = "each field's name and type say it")]
pub enum Input {
    /// A client wants receipts. Each transfer ends in [`Effect::Confirmed`] or [`Effect::Unconfirmed`].
    Submit {
        client: Client,
        ticket: Ticket,
        transfers: Verified<Vec<SignedTransfer>>,
    },
    /// A client no longer waits for these transfers. They get no outcome.
    Withdraw { ticket: Ticket, slots: Vec<Slot> },
    /// The same for all of this ticket's transfers, within moments. It is never used again.
    Close(Ticket),
    /// A client asks a question. It ends in [`Effect::Answered`].
    Call {
        client: Client,
        ticket: Ticket,
        call: Call,
    },
    /// A client wants [`Effect::Payments`], from the cursor or from the first of those. A refusal is an
    /// [`Effect::Answered`], and comes in place of that first one.
    Subscribe {
        client: Client,
        ticket: Ticket,
        account: Address,
        cursor: Option<Cursor>,
    },
    /// A subscriber has much left to read, or has read it. While it is paused, no receipts are fetched for it.
    Pause { ticket: Ticket, is_paused: bool },
    /// A subscriber has gone.
    Unsubscribe(Ticket),
    /// A validator spoke, on the link that proves its key.
    Reply(ValidatorId, Verified<ReplyFrame>),
    /// A link opened or broke.
    Link { validator: ValidatorId, up: bool },
    /// A sibling spoke, on the link that proves its key. It is the same operator's, so it is believed.
    Sibling(SiblingId, SiblingMessage),
    /// The link on which we speak to a sibling opened or broke. Each starts broken.
    SiblingLink { sibling: SiblingId, up: bool },
}

/// A question with one answer.
#[derive(Debug)]
pub enum Call {
    /// Hand a receipt to the validators.
    Deliver(Verified<Receipt>),
    /// Find the receipt for a slot.
    Receipt(Slot),
    /// Find the earliest of a quorum's receipts for a slot. It ends in a [`Response::Receipt`].
    EarliestReceipt(Slot),
    /// Take the validators' word on an account.
    AccountInfo(Address),
    /// Read an account from a quorum.
    Read(Query),
    /// Read from 1 to 1,024 accounts from a quorum.
    ReadMany(ManyQuery),
    /// Read an account and one of its lanes from a quorum.
    LaneRead(LaneQuery),
    /// As [`Call::Read`], but it ends in a [`Response::Compact`].
    CompactRead(Query),
    /// Likewise for a [`Call::LaneRead`].
    CompactLaneRead(LaneQuery),
    /// Have a quorum confirm that an account is as expected, and has nothing open. It may end with no proof.
    Quiet(QuietQuery),
    /// Take the validators' word on an account's lanes.
    Lanes(Address),
    /// Take the nearest validators' word on an account's next slot.
    Glance(Address),
    /// List an account's undecided transfers.
    Undecided(UndecidedQuery),
    /// Ask which payments a read counted.
    Credits(Verified<CreditsQuery>),
}

impl Call {
    /// What it is charged, roughly in proportion to the work that it gives a committee of this `size`.
    pub(super) fn cost(&self, size: usize) -> u64 {
        match self {
            Self::Read(_) | Self::LaneRead(_) | Self::Quiet(_) => cost::READ,
            Self::CompactRead(_) | Self::CompactLaneRead(_) => cost::READ,
            Self::ReadMany(query) => cost::READ + query.accounts.len() as u64 / cost::LISTED,
            Self::AccountInfo(_) | Self::Lanes(_) => {
                cost::ACCOUNT_INFO * size.div_ceil(ACCOUNT_INFO_FANOUT) as u64
            }
            Self::Glance(_) => cost::ACCOUNT_INFO,
            Self::Receipt(_) => cost::RECEIPT,
            Self::EarliestReceipt(_) => cost::WHOLE_COMMITTEE * cost::RECEIPT,
            Self::Undecided(_) => cost::WHOLE_COMMITTEE,
            Self::Credits(query) => cost::WHOLE_COMMITTEE + query.slots.len() as u64 / cost::SLOTS,
            Self::Deliver(receipt) => {
                let bytes =
                    borsh::object_length(&**receipt).expect("a receipt's length fits in memory");
                (cost::of_delivering(bytes)).max(cost::WHOLE_COMMITTEE)
            }
        }
    }
}

/// The answer to the [`Call`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant is described at its call")]
pub enum Response {
    Deliver(Delivered),
    Receipt(Box<Receipt>),
    /// It may be long, and all who asked together share it.
    AccountInfo(Arc<AccountView>),
    Read(ReadProof),
    ReadMany(ManyProof),
    LaneRead(LaneProof),
    Compact(CompactProof),
    Quiet(Option<QuietProof>),
    Lanes(Arc<LanesView>),
    Glance(Glance),
    Undecided(Vec<Signed<UndecidedPage>>),
    Credits(Vec<Signed<Credits>>),
}

/// Something for the driver to do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field's name and type say it")]
pub enum Effect {
    /// Send this to each of these validators. A link may lose requests, but keeps their order.
    Send {
        to: Vec<ValidatorId>,
        ask: RequestFrame,
    },
    /// Send this to a sibling. A link loses messages only when it breaks.
    Tell {
        to: SiblingId,
        message: SiblingMessage,
    },
    /// These transfers are confirmed. All who are owed receipts from one batch share its certificate.
    Confirmed {
        ticket: Ticket,
        inclusions: Vec<Inclusion>,
        certificate: Arc<Certificate>,
    },
    /// The gateway has dropped these transfers without a receipt.
    Unconfirmed {
        ticket: Ticket,
        slots: Vec<Slot>,
        failure: Failure,
    },
    /// A call has ended.
    Answered {
        ticket: Ticket,
        result: Result<Response, Failure>,
    },
    /// The next event of a subscription.
    Payments { ticket: Ticket, event: PaymentEvent },
    /// A validator signed two transfers for one slot. Keep the proof.
    Caught(Box<DoubleVote>),
}
