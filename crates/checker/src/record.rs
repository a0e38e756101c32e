//! The record: what clients sent and got back, and what was done to the machines.
//!
//! Events carry canonical bytes, never a parsed value, so the checker believes nobody else's parser.
//! Their order is evidence. Record a request *before* it leaves, and a reply *after* it arrives.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, BufRead, Write};

/// A time, or a span, in microseconds. All the shards of a run count from the same moment.
pub type Micros = u64;

/// An account's public key.
pub type Address = [u8; 32];

/// A validator's index in the committee.
pub type ValidatorId = u16;

/// What is known before the run.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Setup {
    /// The bytes of the `Genesis`.
    pub genesis: Vec<u8>,
    /// The validators that may lie. Each is assumed to have signed everything.
    pub liars: Vec<ValidatorId>,
    /// How long an honest payment may take, outside an [`Event::Outage`].
    pub patience: Micros,
    /// Whether every batch, and every honest vote as it leaves its voter, is recorded. Only a simulator
    /// can promise that, and it makes the checks on votes and reads tighter.
    pub sees_every_vote: bool,
    /// How ledgers are compared.
    pub comparison: Comparison,
    /// Set if other records cover other senders of the same run.
    pub shard: Option<Shard>,
}

/// How ledgers are compared. Every summary and ledger of one run uses the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Comparison {
    /// Account by account. Takes about 100 bytes for each account and each transfer.
    #[default]
    Exact,
    /// By random linear sums of a fixed size, under this salt, which is new for each run.
    Fingerprint([u8; 16]),
}

/// One of several records of a run. No sender appears in two.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// The accounts whose reads are checked against every shard's credits: the same few dozen in each.
    pub watched: Vec<Address>,
    /// How far apart two shards' clocks may be.
    pub clock_error: Micros,
}

/// What a sender does with a transfer, and so how it must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Act {
    /// It keeps trying. The transfer must be confirmed in time.
    Pay,
    /// It reaches an honest validator and vanishes, or withholds the certificate. The transfer must settle.
    Abandon,
    /// It signs, or will sign, another for this slot. From here on the sender is promised nothing in this lane.
    /// An opening that may leave too little room is declared so too, and that also covers every lower lane.
    Equivocate,
    /// It can never afford this. The transfer must never be certified.
    Overdraw,
    /// It may have reached nobody, or may never be funded. The transfer may settle or not.
    Stray,
}

/// What was done to a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fault {
    /// It was paused, slowed or cut off.
    Lag,
    /// It was killed, or lost power.
    Crash,
    /// Its disk was wiped, damaged or rolled back.
    Amnesia,
}

/// One thing that happened.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// A sender signed this `Transfer`, and is about to send it. A repeat changes nothing.
    Sent([u8; 96], Act),
    /// A client accepted this `Receipt` as proof of payment.
    Receipt(Vec<u8>),
    /// A client accepted every receipt in this `Bundle`.
    Bundle(Vec<u8>),
    /// Honest nodes told the sender that this `Transfer` can never be confirmed.
    Refused([u8; 96]),
    /// A quorum, or an honest validator that keeps its disk, acknowledged this `Transfer`'s certificate.
    Delivered([u8; 96]),
    /// A `Batch` went out for votes. Record it before them.
    Batch(Vec<u8>),
    /// A vote was seen: the bytes of `(Header, Vote)`. One that does not verify is ignored.
    Vote(Vec<u8>),
    /// A quorum read is about to begin.
    ReadBegan {
        /// The bytes of the `Query`.
        query: [u8; 48],
        /// The account's balance in the genesis.
        opening: u64,
    },
    /// A quorum read ended.
    ReadEnded {
        /// The bytes of the `Query`.
        query: [u8; 48],
        /// The `ReadProof` that the client accepted, unless it gave up.
        proof: Option<Vec<u8>>,
    },
    /// All of an honest validator's `Account`s, end to end, at some moment of the run.
    Snapshot(ValidatorId, Vec<u8>),
    /// A fault is about to be injected.
    Fault(ValidatorId, Fault),
    /// From here on, senders may be unable to reach a quorum of honest validators.
    Outage,
    /// From here on they can again.
    Healed,
    /// A roster changes keys: its number, and then every seat's key.
    Committee(u16, Vec<[u8; 32]>),
}

impl Event {
    /// The query, if this is the beginning or the end of a read.
    pub(crate) fn query(&self) -> Option<&[u8; 48]> {
        match self {
            Self::ReadBegan { query, .. } | Self::ReadEnded { query, .. } => Some(query),
            _ => None,
        }
    }
}

/// Writes a record to a file, for [`check_record`](crate::check_record) to check later.
#[derive(Debug)]
pub struct Recorder<W>(W);

impl<W: Write> Recorder<W> {
    /// Starts a record in `out`, which should be buffered.
    pub fn new(mut out: W, setup: &Setup) -> io::Result<Self> {
        setup.serialize(&mut out).map(|()| Self(out))
    }

    /// Adds an event.
    pub fn record(&mut self, at: Micros, event: &Event) -> io::Result<()> {
        Some((at, event)).serialize(&mut self.0)
    }

    /// Marks the end, so that a record cut short cannot pass for a whole one.
    pub fn finish(mut self) -> io::Result<W> {
        None::<(Micros, Event)>.serialize(&mut self.0)?;
        self.0.flush().map(|()| self.0)
    }
}

/// Checks a record that a [`Recorder`] wrote.
pub fn check_record(mut record: impl BufRead) -> io::Result<crate::Summary> {
    let mut checker = crate::Checker::new(Setup::deserialize_reader(&mut record)?)?;
    while let Some((at, event)) = Option::<(Micros, Event)>::deserialize_reader(&mut record)? {
        checker.record(at, &event);
    }
    Ok(checker.finish())
}
