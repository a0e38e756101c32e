//! Telling two payments apart when their bytes cannot.
//!
//! A receipt names only a transfer. So two copies of a key that are asked for two ids, with one recipient, amount and
//! reference, could sign the same bytes, and both take one receipt for their own. Such a payment is therefore signed only for
//! the slot just after its *marker*: a certified payment of one unit to oneself, which is made from its id. One marker has
//! that slot. Copies that are asked for the same id sign the same marker, and then the same payment, so they are no rivals.
//!
//! A run of a list is signed at once, so its marker says how many slots it [reaches](reach). Another copy's marker may then take
//! a slot in the middle of that run. **The later marker has the slots that it reaches,** and the run's rows there are in doubt.

use crate::{Asked, contents, names_nothing, nonce, order_of};
use lantern_protocol::{Address, Digest, MAX_RUN, Reference, Transfer};
use std::ops::Range;

/// The last 24 bits of a run's marker are this, plus one less than the run's length. One other marker in 4,096 looks so by
/// chance, which only puts more in doubt.
const RUN: u32 = 0xff_f000;
const _: () = assert!(RUN + MAX_RUN as u32 == 1 << 24);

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
    (transfer.recipient, transfer.amount) == (transfer.sender, 1) && has_nonce(transfer)
}

/// Whether the reference of `transfer` is a [`nonce`].
pub fn has_nonce(transfer: &Transfer) -> bool {
    names_nothing(transfer.reference) && transfer.reference != Reference::default()
}

/// How many bytes of a marker's reference are the same for a run of any length.
pub const MARKER_STEM: usize = 13;

/// `marker`, for a run of `rows` payments, which are at most [`MAX_RUN`].
pub fn marker_of_run(mut marker: Transfer, rows: usize) -> Transfer {
    if rows > 1 {
        let [_, end @ ..] = (RUN + rows as u32 - 1).to_be_bytes();
        marker.reference.0[MARKER_STEM..].copy_from_slice(&end);
    }
    marker
}

/// The slots for which the payer of `marker` may have signed.
pub fn reach(marker: &Transfer) -> Range<u64> {
    let [.., a, b, c] = marker.reference.0;
    let more = u32::from_be_bytes([0, a, b, c]).saturating_sub(RUN);
    marker.sequence + 1..marker.sequence + 2 + u64::from(more)
}

impl Asked<'_> {
    /// Whether a transfer with its bytes can only be this payment: it bears its key's stamp, or is the order that its key names.
    pub fn is_told_by_its_bytes(&self) -> bool {
        self.stamp() == Some(self.transfer.reference)
            || self.key.and_then(order_of) == Some(self.contents())
    }

    /// The marker that must come just before it, if it has a key that its bytes do not tell.
    pub fn marker(&self) -> Option<Transfer> {
        self.marker_of_key()
            .filter(|_| !self.is_told_by_its_bytes())
    }

    /// Whether `next`, which another copy signed just after the marker of its key, may have paid that key with other terms.
    pub fn may_have_changed_from(&self, next: &Transfer) -> bool {
        next.recipient != next.sender && !has_nonce(next) && contents(next) != self.contents()
    }

    /// The marker that its key has, whatever its terms.
    pub fn marker_of_key(&self) -> Option<Transfer> {
        let (key, owner) = (self.key?, self.transfer.sender);
        let Digest(hash) = Digest::of(&[b"lantern/marker", &owner.0, key.as_bytes()]);
        Some(marker(
            owner,
            *hash.first_chunk().expect("a hash is longer"),
        ))
    }
}
