//! One account, held by several people of whom a majority must agree. `docs/holders.md` is the guide.
//!
//! The signatures are FROST's (RFC 9591), so validators see an ordinary Ed25519 key. That key is never in one place.
//! Each [`Holder`] has a folder on a machine with no network, and one file travels between them: a [`Ceremony`] to make
//! the key or to replace a holder, and a [`Request`] to sign. Whoever carries a file is trusted for nothing.

mod card;
mod ceremony;
mod holder;
mod moved;
mod nonce;
mod plan;
mod request;
mod rounds;

pub use card::Card;
pub use ceremony::Ceremony;
pub use holder::{Holder, Joined};
pub use moved::Move;
pub use plan::Plan;
pub use request::{Request, Signing};

use std::{io, path::PathBuf};

/// Why a holder did nothing.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    #[error("{0}")]
    Refused(&'static str),
    #[error(
        "{0} did not sign what this file says, so it was altered, or is for other holders or another network"
    )]
    Altered(String),
    #[error(
        "this holder's nonce for the request is gone: it was used or replaced, the folder was copied, or the machine \
         was restarted or may have hibernated, or its clock was set. Nothing was signed; start again from the draft"
    )]
    NonceGone,
    #[error(
        "this holder has signed another transfer with sequence {0}. Finish that one, or leave it behind with \
         `lantern draft --thaw --lane`"
    )]
    SlotTaken(u64),
    #[error("the passphrase is wrong")]
    Passphrase,
    #[error("a holder's part is wrong: {0}")]
    Frost(#[from] frost_ed25519::Error),
    #[error("cannot use {0}: {1}")]
    File(PathBuf, io::Error),
    #[error(transparent)]
    Wallet(lantern_client::Error),
}

impl From<lantern_client::Error> for Error {
    fn from(error: lantern_client::Error) -> Self {
        match error {
            lantern_client::Error::SlotTaken(it) => Self::SlotTaken(it.transfer.sequence),
            other => Self::Wallet(other),
        }
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    holds.then_some(()).ok_or(Error::Refused(otherwise))
}
