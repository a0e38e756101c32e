//! Whether a payment has been made already.
//!
//! Paying, a list, a link, signing offline, sending a queued row and cancelling all ask this one rule. A wallet's part is
//! only to bring it every transfer that could count. While it cannot, it signs nothing that has a key.

use lantern_protocol::{Address, Digest, Reference, Transfer};
use serde::Serialize;

/// A recipient, an amount and a reference.
pub type Contents = (Address, u64, Reference);

/// A payment that a wallet is asked about.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Asked<'a> {
    /// What would be signed. Its sequence does not count.
    pub transfer: Transfer,
    /// Its id, or its [order's key](order_key).
    pub key: Option<&'a str>,
    /// Whether the caller holds its link, and so means the rest of an order if the key is not that order's.
    pub is_rest: bool,
}

/// A transfer that the account has signed.
#[derive(Clone, Debug, Serialize)]
pub struct Earlier {
    /// The transfer.
    pub transfer: Transfer,
    /// The key that this wallet has for it.
    pub key: Option<String>,
    /// Whether this wallet signed it, and so knows what it was for.
    pub is_own: bool,
    /// Whether it is proved that it never moves money.
    pub is_dead: bool,
}

/// What an earlier transfer is to a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Likeness {
    /// It is that payment. Sign nothing, and report it.
    Same,
    /// It has that payment's id, and pays something else. Refuse.
    Reused,
    /// It may be that payment. Sign and send nothing without the user's word.
    Alike,
    /// It is not.
    Other,
}

impl Asked<'_> {
    /// What `earlier` is to this payment.
    pub fn likeness(&self, earlier: &Earlier) -> Likeness {
        let stamp = self.stamp();
        let contents = unstamped(&self.transfer, stamp);
        let looks_the_same = unstamped(&earlier.transfer, stamp) == contents;
        let has_its_key = self.key.is_some() && earlier.key.as_deref() == self.key;
        let is_named = has_its_key || stamp == Some(earlier.transfer.reference);
        let is_its_order = |key: &str| order_of(key) == Some(contents);

        match earlier.key.as_deref() {
            _ if earlier.is_dead => Likeness::Other,
            _ if is_named && looks_the_same => Likeness::Same,
            _ if is_named => Likeness::Reused,
            _ if !looks_the_same => Likeness::Other,
            // A reference names one order, so the shop takes any such transfer for it.
            _ if self.key.is_some_and(is_its_order) => Likeness::Same,
            Some(key) if !is_its_order(key) => Likeness::Other,
            _ if !earlier.is_own => Likeness::Alike,
            Some(_) if !self.is_rest => Likeness::Alike,
            _ => Likeness::Other,
        }
    }

    /// The [`stamp`] of its key.
    pub fn stamp(&self) -> Option<Reference> {
        self.key.map(|key| stamp(self.transfer.sender, key))
    }

    /// What its caller asked for. A program that does not stamp would have sent just this.
    pub fn contents(&self) -> Contents {
        unstamped(&self.transfer, self.stamp())
    }
}

fn unstamped(transfer: &Transfer, stamp: Option<Reference>) -> Contents {
    let reference = Some(transfer.reference).filter(|it| Some(*it) != stamp);
    let reference = reference
        .filter(|it| !names_nothing(*it))
        .unwrap_or_default();
    (transfer.recipient, transfer.amount, reference)
}

/// What `transfer` pays, with zeros for a [`nonce`].
pub fn contents(transfer: &Transfer) -> Contents {
    unstamped(transfer, None)
}

const NONCE: [u8; 8] = *b"lp/nonce";

/// What a wallet signs for a payment with no key and no reference. Two devices would otherwise sign the same bytes, and
/// both take one receipt for their own.
pub fn nonce(random: [u8; 8]) -> Reference {
    let bytes = [NONCE, random].concat();
    Reference(bytes.try_into().expect("a reference has 16 bytes"))
}

/// Whether `reference` names nothing: it is zeros, or a [`nonce`].
pub fn names_nothing(reference: Reference) -> bool {
    reference == Reference::default() || reference.0.starts_with(&NONCE)
}

/// The reference by which any copy of a wallet knows the payment of `key`.
pub fn stamp(sender: Address, key: &str) -> Reference {
    let Digest(hash) = Digest::of(&[b"lantern/stamp", &sender.0, key.as_bytes()]);
    Reference(
        *hash
            .first_chunk()
            .expect("a hash is longer than a reference"),
    )
}

/// The key under which a link for one order is paid. A reference that [`names_nothing`] has no key.
pub fn order_key((recipient, amount, reference): Contents) -> Option<String> {
    (!names_nothing(reference)).then(|| format!("link/{recipient}/{reference}/{amount}"))
}

/// The order that has this [key](order_key), if one does.
pub fn order_of(key: &str) -> Option<Contents> {
    let (recipient, rest) = key.strip_prefix("link/")?.split_once('/')?;
    let (reference, amount) = rest.split_once('/')?;
    let order = (
        recipient.parse().ok()?,
        amount.parse().ok()?,
        reference.parse().ok()?,
    );
    (order_key(order)? == key).then_some(order)
}
