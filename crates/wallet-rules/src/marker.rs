//! Telling two payments apart when their bytes cannot.
//!
//! A receipt names only a transfer. So two copies of a key that are asked for two ids, with one recipient, amount and
//! reference, could sign the same bytes, and both take one receipt for their own. Such a payment is therefore signed only for
//! the slot just after its *marker*: a certified payment of one unit to oneself, which is made from its id. One marker has
//! that slot. Copies that are asked for the same id sign the same marker, and then the same payment, so they are no rivals.

use crate::{Asked, names_nothing, nonce, order_of};
use lantern_protocol::{Address, Digest, Reference, Transfer};

/// The marker of `owner` that has these bytes in its nonce, for any slot.
pub fn marker(owner: Address, bytes: [u8; 8]) -> Transfer {
    Transfer {
        sender: owner,
        sequence: 0,
        recipient: owner,
        amount: 1,
        reference: nonce(bytes),
    }
}

/// Whether `transfer` is a marker.
pub fn is_marker(transfer: &Transfer) -> bool {
    (transfer.recipient, transfer.amount) == (transfer.sender, 1)
        && names_nothing(transfer.reference)
        && transfer.reference != Reference::default()
}

impl Asked<'_> {
    /// Whether a transfer with its bytes can only be this payment: it bears its key's stamp, or is the order that its key names.
    pub fn is_told_by_its_bytes(&self) -> bool {
        self.stamp() == Some(self.transfer.reference)
            || self.key.and_then(order_of) == Some(self.contents())
    }

    /// The marker that must come just before it, if it has a key that its bytes do not tell.
    pub fn marker(&self) -> Option<Transfer> {
        let key = self.key.filter(|_| !self.is_told_by_its_bytes())?;
        let owner = self.transfer.sender;
        let Digest(hash) = Digest::of(&[b"lantern/marker", &owner.0, key.as_bytes()]);
        Some(marker(
            owner,
            *hash.first_chunk().expect("a hash is longer"),
        ))
    }
}
