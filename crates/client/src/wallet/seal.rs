//! Proof that a blank row was stored by someone who could use the outside signer.
//!
//! No PIN guards the outbox, and the signer may not be asked for a transfer until that is stored. So a process has the
//! signer appoint a key that lives only in its memory, and seals each row with that. The address alone checks a seal,
//! so a signer's signatures may vary.

use super::{Fate, Payment, Wallet, key::Key, outbox::Transaction, paid::lookup};
use crate::{Error, Sent};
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
    pub fn seal(
        &self,
        books: &Transaction<'_>,
        network: &Network,
        transfer: &Transfer,
    ) -> Result<(), Error> {
        let signature = row(network, transfer).sign(&self.key);
        let seal = encode(&(self.key.address(), self.appointment, signature));
        Ok(books.set_seal(transfer, &seal)?)
    }
}

/// Whether an outside signer may be asked for `stored`. An opening, a refund or a call-off pays nobody, and has no seal.
pub(super) fn is_genuine(
    books: &Transaction<'_>,
    network: &Network,
    stored: &SignedTransfer,
) -> Result<bool, Error> {
    let transfer = &stored.transfer;
    if !stored.is_blank() || transfer.recipient == transfer.sender {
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

/// The pending rows of `payments` that an earlier release left blank, with no seal.
fn unsealed(books: &Transaction<'_>, payments: &[Payment]) -> Result<Vec<Transfer>, Error> {
    let mut rows = Vec::new();
    if books.next_named(0)?.is_some() {
        for payment in payments {
            if let Some(sent) = lookup(books, payment)?
                && sent.fate == Fate::Pending
                && sent.signed.is_blank()
                && books.seal(&sent.signed.transfer)?.is_none()
            {
                rows.push(sent.signed.transfer);
            }
        }
    }
    Ok(rows)
}

impl Wallet {
    /// Seals what an earlier release left of `payments`. To ask for a row again vouches for it.
    pub(super) async fn seal_again(&self, payments: &[Payment]) -> Result<(), Error> {
        let Some(key @ Key::Outside(..)) = self.key.as_deref() else {
            return Ok(());
        };
        let (payments, network) = (payments.to_vec(), self.client.network().clone());
        let rows = self
            .transact(move |books| unsealed(&books, &payments))
            .await?;
        if !rows.is_empty()
            && let Some(sealer) = key.sealer(|| self.client.time_left()).await?
        {
            self.transact(move |books| {
                rows.iter()
                    .try_for_each(|it| sealer.seal(&books, &network, it))
            })
            .await?;
        }
        Ok(())
    }

    /// Fails if a new payment would wait behind a row that may not be signed. Every slot before `settled` is settled.
    pub(super) async fn check_sealed(&self, settled: u64) -> Result<(), Error> {
        let slots = settled..self.opened_at;
        if !slots.is_empty()
            && !self.is_locked()
            && let Some(first) = self
                .transact(move |books| Ok(books.first_wanted(slots)?))
                .await?
            && self.count_genuine(&[first.signed]).await? == 0
        {
            return Err(Error::Unsealed(self.why_unsealed(&first.signed.transfer)));
        }
        Ok(())
    }

    pub(super) fn why_unsealed(&self, transfer: &Transfer) -> String {
        format!(
            "{} has no seal from this key: an earlier release left it waiting for an outside signer, or the folder \
             was tampered with. If it is yours, repeat it with its id. Or call it off with `lantern cancel`",
            self.describe(transfer)
        )
    }

    /// As [`Self::pending`], up to the first that someone without the key may have written. Give no other row of the outbox
    /// to [`Self::fill_signatures`].
    pub async fn genuine_pending(&self, limit: usize) -> Result<Vec<Sent>, Error> {
        let mut pending = self.pending(limit).await?;
        let rows = Vec::from_iter(pending.iter().map(|sent| sent.signed));
        pending.truncate(self.count_genuine(&rows).await?);
        Ok(pending)
    }
}
