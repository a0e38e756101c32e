//! The errors that leave a signed transfer pending.

use crate::{Error, Hint};

/// The time has run out with something signed, and perhaps on its way.
pub(super) fn unfinished(error: Error) -> Error {
    match error {
        Error::Unanswered(hint) => Error::Pending(hint),
        other => other,
    }
}

/// The wallet's own reason for leaving a transfer pending.
pub(super) fn held(detail: String) -> Error {
    Error::Pending(Hint {
        gateway: Hint::WALLET.into(),
        code: None,
        detail,
    })
}
