//! The contract between a validator and whatever drives it.
//!
//! A driver builds a validator with [`Restore`](super::Restore). It then passes each [`Input`] to
//! [`Machine::handle`], and carries out each [`Effect`] from [`Machine::poll`], in order.
//!
//! The driver need not know what may be said before what is durable. The validator holds back every
//! message until [`Input::Synced`] covers all that it had appended by then.

use super::{Base, Done, Job, Record, Validator};
use crate::Time;
use lantern_protocol::{
    Digest, Millis, ValidatorId, Verified,
    wire::{Answer, Ask},
};

/// How often a driver sends [`Input::Tick`]. Slower only delays things.
pub const TICK: Millis = 10;

/// The driver's name for one accepted connection. Never reused.
pub type Connection = u64;

/// Who is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Where answers go.
    pub connection: Connection,
    /// Whose connection that is.
    pub source: Source,
}

/// Whom a caller's requests are charged to. Connections are free, so no limit that protects others is for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    /// A gateway whose key the operator listed, by its place in that list.
    Gateway(u16),
    /// A validator, which proved that it holds its key.
    Validator(ValidatorId),
    /// Anyone else, by a number that the driver derives from its network address.
    Stranger(u64),
}

impl Source {
    /// Which validator it is, if it is one.
    pub fn validator(self) -> Option<ValidatorId> {
        if let Self::Validator(id) = self {
            Some(id)
        } else {
            None
        }
    }
}

/// Something that happened.
#[derive(Debug)]
pub enum Input {
    /// An ask arrived. Those of one connection should keep their order.
    Ask(Caller, Verified<Ask>),
    /// An answer arrived on the connection dialled to this peer.
    Answer(ValidatorId, Verified<Answer>),
    /// Every record before this index is durable.
    Synced(u64),
    /// The records before this index are gone. A driver may prune up to the `keep_from` of [`Validator::base`].
    Pruned(u64),
    /// What cannot be pruned now leaves this much of the disk.
    Room(Room),
    /// How long gateways' messages now wait between arriving and being handled. A driver with no queue need
    /// never send this.
    Queue(Millis),
    /// A job ended.
    Done(Done),
    /// Time passed.
    Tick,
}

/// How much of its disk a validator has left. With less it does less, so that it lives to see the next checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    /// It does everything.
    #[default]
    Enough,
    /// It votes on nothing. It still settles what the others certify, so it can sign their next cut.
    Cramped,
    /// It takes in no entry either, and waits to install their next checkpoint.
    Full,
}

/// Which peers to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// One other validator.
    One(ValidatorId),
    /// Every other validator.
    All,
}

/// Something to do. Messages may be dropped; nothing else may.
#[derive(Debug)]
pub enum Effect {
    /// Append this to the log, under the next index.
    Append(Record),
    /// Make all that was appended durable, then send [`Input::Synced`].
    Sync,
    /// Answer a caller.
    Answer(Connection, Answer),
    /// Ask peers.
    Ask(Audience, Ask),
    /// Run this on another thread, then send [`Input::Done`].
    Job(Job),
    /// A checkpoint was installed. Finish the appends and jobs under way, discard their results and this
    /// validator, and restore another from the disk.
    Reload {
        /// Whether the new one should [`resume`](Validator::resume).
        resumes: bool,
    },
    /// Count this, and perhaps log it.
    Event(Event),
}

/// What a driver drives: a [`Validator`], or a test's wrapper round one.
pub trait Machine: Send {
    /// Takes one input.
    fn handle(&mut self, now: Time, input: Input);

    /// The next thing to do.
    fn poll(&mut self) -> Option<Effect>;

    /// The validator, for its status and its accounts.
    fn validator(&self) -> &Validator;
}

/// The disk, as jobs see it. A driver stops the process if the disk fails, so nothing here can.
pub trait Disk {
    /// The index of the oldest record that is kept.
    fn first(&self) -> u64;

    /// The bytes of a durable record, unless it was pruned.
    fn record(&self, index: u64) -> Option<Vec<u8>>;

    /// A blob of the store or of the genesis, if one with this hash is there.
    fn blob(&self, name: &Digest) -> Option<Vec<u8>>;

    /// Stores a blob. It is durable by the time that the next [`Disk::sync_blobs`] returns.
    fn put_blob(&self, name: &Digest, bytes: &[u8]);

    /// Makes every stored blob durable.
    fn sync_blobs(&self);

    /// Deletes the store's blobs other than `keep`, which is sorted.
    fn retain_blobs(&self, keep: &[Digest]);

    /// Replaces the base, atomically and durably.
    fn set_base(&self, base: &Base);
}

/// A path that is worth counting. Operators watch these, and the simulator must reach them all.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    /// It voted on a batch.
    Voted,
    /// It accepted, again, a transfer that it had settled.
    Revoted,
    /// It parked a certified transfer.
    Parked,
    /// It settled a parked one.
    Woke,
    /// A certificate beat its own lock.
    Beaten,
    /// It learnt that a slot is contested.
    Contested,
    /// It sent overdue transfers to the validators on duty.
    Overdue,
    /// On duty, it got a certificate for overdue transfers.
    Finished,
    /// It fetched an entry that it lacked.
    Fetched,
    /// It saw from an entry's outline that it need not fetch it.
    Unfetched,
    /// A peer did not send the entries or blobs that it had listed.
    Stalled,
    /// It dropped a certificate, to be fetched later, because too much is parked or its disk is full.
    Shed,
    /// It sent a letter through a gateway.
    Relayed,
    /// A read skipped a contested lock.
    Skipped,
    /// A peer showed it a position beyond its own disk.
    OldDisk,
    /// It began to recover.
    Recovering,
    /// It raised its fence for a peer.
    Fenced,
    /// It refused a peer's report, which had a lock that no honest validator can hold.
    ReportRefused,
    /// It adopted a peer's lock.
    Adopted,
    /// It will vote for neither of two transfers.
    Silenced,
    /// It began to vote.
    Joined,
    /// It proposed a cut.
    Proposed,
    /// It signed the state at a cut.
    Endorsed,
    /// A state that it computed became a checkpoint.
    Checkpointed,
    /// It began to fetch a checkpoint.
    Installing,
    /// It installed one.
    Installed,
    /// It fetched one that its ledger held already, and so only moved its base.
    Rebased,
}

impl Event {
    /// Every event.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Its name, in snake case.
    pub fn name(self) -> &'static str {
        self.into()
    }
}
