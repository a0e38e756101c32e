//! What can go wrong with a request to a validator.

use lantern_protocol::{Invalid, wire::RequestError};

/// Why a source gave nothing. None of these is the indexer's fault, and it always tries again.
#[derive(Debug, thiserror::Error)]
pub enum Miss {
    #[error(transparent)]
    Connection(#[from] lantern_net::Error),
    #[error(transparent)]
    Rejected(RequestError),
    #[error("it did not answer in time")]
    Late,
    #[error("it did not send what was asked for")]
    Withheld,
    #[error("a roster has given its seat to another key")]
    Retired,
    #[error("it sent something invalid: {0}")]
    Invalid(#[from] Invalid),
}
