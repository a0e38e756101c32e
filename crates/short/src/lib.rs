//! Short receipts: a quorum's word that a transfer has settled, in few enough bytes for a QR code.
//!
//! Each validator's [`Sharer`] signs a [`Settled`] with BLS. A gateway's [`Combiner`] adds a quorum of those shares into a
//! [`ShortReceipt`], which verifies offline against the [`ShortKeys`] that a till has saved.
//!
//! It holds no certificate, so its holder has nothing to deliver. A validator therefore gives its share only once the
//! transfer is settled on its own disk, and in the feed that the others follow.

mod code;
mod combiner;
mod hints;
mod keys;
mod receipt;
mod sharer;

pub use code::{Code, CodeError};
pub use combiner::Combiner;
pub use hints::KeyHints;
pub use keys::{KeyList, Refusal, ShortKeys};
pub use receipt::{Settled, ShortReceipt, Shortened};
pub use sharer::Sharer;

/// The suites of the IETF's BLS draft for short signatures with proofs of possession.
const SIGNING: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSING: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
