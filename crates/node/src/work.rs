//! What waits for the thread that runs the rules.

use crate::{answers::Room, fair::Lane, unread::Unread, verify_ahead::Ahead};
use lantern_net::Grant;
use lantern_validator_rules::{Done, Input, Located, Validator};

/// Something for the thread that runs the rules.
pub(crate) enum Work {
    /// A request or a reply. One from a listed gateway also counts towards the limit on verifying
    /// ahead and, if it is a batch, says where its accounts are in the ledger.
    Message(Lane, Input, Grant, Option<Ahead>, Option<Located>),
    /// A peer's long answer.
    Answer(Lane, Input, Grant, Unread),
    /// An event from the disk, with the number of the ledger's load. It is ignored if the ledger
    /// has been reloaded since.
    Disk(u64, Input),
    /// The anchor no longer holds what the load with this number left there.
    Displaced(u64),
    /// A lookup ended, for the load with this number. Its answer has room.
    Found(u64, Lane, Done, Room),
    /// An operator's question.
    Inspect(Box<dyn FnOnce(&Validator) + Send>),
}
