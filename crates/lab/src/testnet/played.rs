//! What a validator that the lab only plays says of itself.

use crate::measure::unix_ms;
use lantern_protocol::{
    Position,
    wire::{Phase, Status},
};

/// It votes, and its clock is right.
pub fn played_status() -> Status {
    Status {
        phase: Phase::Voting,
        clock: unix_ms(),
        position: Position::default(),
        settled: 0,
        accounts: 0,
        locked: 0,
        lock_bytes: 0,
        parked: 0,
        contested: 0,
        checkpoint: 0,
        fetching: None,
        peers: 0,
        queue_ms: 0,
        build: <_>::default(),
    }
}
