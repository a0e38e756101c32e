//! The contract between a validator and whatever drives it.
//!
//! A driver builds a validator with [`Restore`](super::Restore). It then passes each [`Input`] to
//! [`handle`](super::Machine::handle), and carries out each [`Effect`] from [`poll`](super::Machine::poll), in order.
//!
//! The driver need not know what may be said before what is durable. The validator holds back every
//! message until [`Input::Synced`] covers all that it had appended by then. With an anchor, [`Input::Anchored`] takes its place.

use super::{
    caller::{Caller, Connection},
    disk::{DiskPressure, VotingReserve},
    event::Event,
    held_vote::LateVote,
    jobs::{Done, Job},
    replica::{Defences, Located},
};
use lantern_core::Time;
use lantern_protocol::{
    Generation, Millis, Roster, ValidatorId, Verified,
    wire::{ReplyFrame, RequestFrame},
};
use lantern_safety::{
    Record,
    anchor::{Confirmed, Round},
};

/// How often a driver sends [`Input::Tick`]. Slower only delays things.
pub const TICK: Millis = 10;

/// Something that happened.
#[derive(Debug)]
pub enum Input {
    /// A request arrived. Those of one connection should keep their order.
    Request(Caller, Verified<RequestFrame>),
    /// An answer arrived on the connection dialled to this peer, whose key has that generation.
    Reply(ValidatorId, Verified<ReplyFrame>, Generation),
    /// Every record before this index is durable.
    Synced(u64),
    /// A vote that the driver [took](super::Machine::take_vote), and could not [release](super::HeldVote::release).
    LateVote(Box<LateVote>),
    /// The anchor has confirmed a round.
    Anchored(Confirmed),
    /// The anchor's latest answer follows a [break](super::Continuity::is_break). This comes before the round that it confirms.
    AnchorBreak,
    /// The records before this index are gone. A driver may prune up to the `keep_from` of [`base`](super::Validator::base).
    Pruned(u64),
    /// What cannot be pruned now leaves this much of the disk, and this much for votes that payments wait for.
    DiskPressure(DiskPressure, VotingReserve),
    /// Whether the disk is full, and a vault has yet to copy what the last checkpoint freed. Another would only take room,
    /// so none is built or fetched meanwhile. A driver with no vault need never send this.
    AwaitingVault(bool),
    /// Whether a third state would take too much of the room that is left, so that no private snapshot is begun. A driver with
    /// no budget need never send this.
    CrampedForAState(bool),
    /// How long gateways' messages now wait between arriving and being handled. A driver with no queue need
    /// never send this.
    Queue(Millis),
    /// The peers and ids of the answers that have arrived, and still wait to be handled: every long one, and at least
    /// one of each peer's. A driver with no queue need never send this.
    Unread(Vec<(ValidatorId, u64)>),
    /// The peers to which a connection is open, and has not stalled, in rising order. A driver that cannot tell need never send this.
    Linked(Vec<ValidatorId>),
    /// Where the accounts are of the batch in the next input, as a copy of [`locator`](super::Validator::locator)
    /// found them. It only saves time, so a driver with one thread need never send this.
    Located(Located),
    /// The operator now approves this draft of a roster, or none. A new validator approves none.
    Approved(Option<Verified<Roster>>),
    /// Verified rosters, which the driver has fetched from a key that was not known.
    Rosters(std::sync::Arc<lantern_protocol::Rosters>),
    /// The operator's settings have changed. A new validator has the defaults.
    Defences(Defences),
    /// What the clocks said at some moments, oldest first, to a thread of this process that does nothing else.
    /// So a long load, or a long wait for a core, is not taken for a pause. It must be the first input after that.
    Awake(Vec<Time>),
    /// A job ended.
    Done(Done),
    /// Time passed.
    Tick,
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
    /// Make all that was appended durable, then give this to the [`Holder`](lantern_safety::anchor::Holder), and send
    /// [`Input::Anchored`] when that confirms it or a later one. An anchored validator asks for this, and not for a sync.
    Anchor(Round),
    /// Answer a caller.
    Reply(Connection, ReplyFrame),
    /// Ask peers.
    Request(Audience, RequestFrame),
    /// Run this on another thread, then send [`Input::Done`].
    Job(Job),
    /// A checkpoint was installed. Finish the appends and jobs under way, discard their results and this
    /// validator, and restore another from the disk.
    Reload {
        /// Whether the new one should [`resume`](super::Validator::resume).
        resumes: bool,
    },
    /// Count this, and perhaps log it.
    Event(Event),
}

/// One reply for many peers. It says only what is durable, and may overtake or follow any other.
#[derive(Debug)]
pub struct Push {
    /// Their connections.
    pub to: Vec<Connection>,
    /// The reply.
    pub frame: ReplyFrame,
}
