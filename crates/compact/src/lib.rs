//! Compact requests. Every batch goes to every validator, so a gateway's rate is limited by the bytes that it can send.
//!
//! A gateway's [`Packer`] stands between its rules and its links, and a validator has an [`Unpacker`] for each gateway's
//! connection. The rules on both sides see only plain requests. Neither end has a socket or a clock.
//!
//! Nothing here bears on safety. What is expanded must match its header's root, and is then verified as if it had come
//! plain. A mistake costs a round trip, so the packer leaves out only what it is sure that a validator has:
//!
//! | Left out | Because | See |
//! |---|---|---|
//! | Most of an address | The account is in a certified state, and the validator has said that it can name all of those | `names`, `known`, `sweep`, `directory`, `links` |
//! | A transfer | One of the connection's latest batches held it | `window`, `sent` |
//! | A lineup | The connection's last batch had it too | `batches` |
//! | A certificate's vote | The vouch for that batch held it | `votes` |

mod batches;
mod directory;
mod known;
mod links;
mod names;
mod packer;
mod sent;
mod sweep;
mod unpacker;
mod votes;
mod window;

pub use directory::Directory;
pub use known::{Fingerprinter, Piece};
pub use packer::{Packer, Totals};
pub use unpacker::{Arrived, Unpacker};

/// A compact request begins with the first byte of the request that it stands for, unless it has a lineup.
mod kind {
    pub const VOTE: u8 = 0;
    pub const CERTIFY: u8 = 1;
    pub const VOUCH: u8 = 22;
    /// A batch under any lineup but the zero one.
    pub const VOTE_IN_LINEUP: u8 = 128;
}
