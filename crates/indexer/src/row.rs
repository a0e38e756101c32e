//! A transfer as it is stored.

use crate::position::Position;
use lantern_protocol::{Millis, Transfer};

/// One stored transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub position: Position,
    pub issued: Millis,
    pub transfer: Transfer,
}
