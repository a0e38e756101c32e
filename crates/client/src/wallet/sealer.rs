//! Proof that a blank row was stored by someone who could use the outside signer.
//!
//! No PIN guards the outbox, and the signer may not be asked for a transfer until that is stored. So a process has the
//! signer appoint a key that lives only in its memory, and seals each row with that. The address alone checks a seal,
//! so a signer's signatures may vary.

use super::outbox::Transaction;
use crate::Error;
use lantern_protocol::{
    Address, Network, SecretKey, Signable, Signature, SignedTransfer, Transfer, Verify as _,
    decode, encode,
};

/// A key that the signer has appointed.
pub(super) struct Sealer {
    pub key: SecretKey,
    pub appointment: Signature,
}

/// What the signer signs to appoint `sealer`.
pub(super) fn appointment(sealer: Address) -> Signable {
    Signable::new("lantern/outbox-sealer", &sealer.0)
}

fn row(network: &Network, transfer: &Transfer) -> Signable {
    Signable::new("lantern/outbox-row", &encode(&(network.id(), transfer)))
}

impl Sealer {
    pub fn seal(&self, network: &Network, transfer: &Transfer) -> Vec<u8> {
        let signature = row(network, transfer).sign(&self.key);
        encode(&(self.key.address(), self.appointment, signature))
    }
}

/// Whether an outside signer may be asked for `stored`.
pub(super) fn is_genuine(
    books: &Transaction<'_>,
    network: &Network,
    stored: &SignedTransfer,
) -> Result<bool, Error> {
    let transfer = &stored.transfer;
    if !stored.is_blank() {
        return Ok(true);
    }
    let Some(seal) = books.seal(transfer)? else {
        // Another process may have just finished it.
        let receipt = books.receipt(transfer.sequence)?;
        return Ok(
            receipt.is_some_and(|it| it.transfer() == transfer && it.verify(network).is_ok())
        );
    };
    Ok(decode(&seal).is_ok_and(|(sealer, appointed, signature)| {
        appointment(sealer).is_signed(&transfer.sender, &appointed)
            && row(network, transfer).is_signed(&sealer, &signature)
    }))
}
