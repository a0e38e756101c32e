//! What a wallet does about rows that have no [seal](super::sealer).

use super::{
    Fate, Payment, Wallet, key::Key, outbox::Transaction, paid::lookup, pending::held,
    sealer::is_genuine,
};
use crate::{Error, Sent};
use lantern_protocol::Transfer;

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
                Ok((rows.iter())
                    .try_for_each(|it| books.set_seal(it, &sealer.seal(&network, it)))?)
            })
            .await?;
        }
        Ok(())
    }

    /// Seals an opening, a refund or a call-off, if the rules have given it in this process and it is still known.
    pub(super) async fn seal_upkeep(&self, transfer: Transfer) -> Result<(), Error> {
        let Some(key) = self.key.as_ref().filter(|key| key.has_decided(&transfer)) else {
            return Ok(());
        };
        let sealer = key.sealer(|| self.client.time_left()).await;
        let sealer = sealer.map_err(|error| held(error.to_string()))?;
        let seal = sealer.map(|it| it.seal(self.client.network(), &transfer));
        self.transact(move |books| {
            if let Some((seal, _)) = seal.zip(books.signature_of(&transfer)?) {
                books.set_upkeep_seal(&transfer, &seal)?;
            }
            Ok(())
        })
        .await
    }

    /// Forgets each blank opening, refund and call-off that has no seal. The rules give again any that is called for.
    pub(super) async fn drop_unsealed_upkeep(&self) -> Result<(), Error> {
        let Some(key) = (self.key.clone()).filter(|key| matches!(**key, Key::Outside(..))) else {
            return Ok(());
        };
        let network = self.client.network().clone();
        self.transact(move |books| {
            for blank in books.known_blanks()? {
                if !key.has_decided(&blank.transfer) && !is_genuine(&books, &network, &blank)? {
                    books.unlearn(&blank.transfer)?;
                }
            }
            Ok(())
        })
        .await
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
