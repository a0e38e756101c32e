//! Sending. Only the outbox is ever sent, oldest first, so every way of paying is also a way of resuming.

use super::{Payment, Sent, Wallet, sync::Synced};
use crate::{Error, Hint};
use lantern_protocol::{
    Bundle, MAX_RUN, Receipt, SignedTransfer, Transfer, Verified, Verify as _, api::Code,
};
use tokio::time::timeout;

impl Wallet {
    /// Pays, and returns the receipt. After [`Error::Pending`] or a crash, call this again with the same
    /// [key](Payment::key), or call [`Self::finish`].
    pub async fn pay(&self, payment: Payment) -> Result<Verified<Receipt>, Error> {
        let transfer = self.sign(&[payment]).await?[0].transfer;
        self.send_through(transfer.sequence).await?;
        match self.receipt(transfer.sequence).await? {
            Some(receipt) if *receipt.transfer() == transfer => {
                Ok(receipt.verified(self.client.network())?)
            }
            Some(receipt) => Err(Error::Beaten(Box::new(receipt))),
            None => self.pruned_receipt(&transfer).await,
        }
    }

    /// The receipt of a settled transfer that the outbox has none for.
    async fn pruned_receipt(&self, transfer: &Transfer) -> Result<Verified<Receipt>, Error> {
        let history = self.client.history().ok_or(Error::ReceiptExpired)?;
        let receipt = history
            .receipt(transfer.slot())
            .await
            .or(Err(Error::ReceiptExpired))?;
        if receipt.transfer() != transfer {
            return Err(Error::Beaten(Box::new(receipt.into_inner())));
        }
        Ok(receipt)
    }

    /// Pays many, one longest run at a time, and tells `progress` how many are done. Signs nothing unless the
    /// funds cover them all. Give each a [key](Payment::key): calling this again then resumes it.
    pub async fn pay_all(
        &self,
        payments: &[Payment],
        mut progress: impl FnMut(usize),
    ) -> Result<Vec<Sent>, Error> {
        self.check_all(payments).await?;
        let mut done = Vec::with_capacity(payments.len());
        for run in payments.chunks(MAX_RUN) {
            let sequences: Vec<_> = self
                .sign(run)
                .await?
                .iter()
                .map(|signed| signed.transfer.sequence)
                .collect();
            self.send_through(sequences.iter().copied().max().unwrap_or(0))
                .await?;

            let sent = self.transact(move |books| {
                sequences
                    .into_iter()
                    .map(|sequence| Ok(books.by_sequence(sequence)?))
                    .collect::<Result<Vec<_>, _>>()
            });
            done.extend(sent.await?.into_iter().flatten());
            progress(done.len());
        }
        Ok(done)
    }

    /// Finds the account's pending transfers, in the outbox and on the network, and sees each one decided.
    /// Signs nothing, so it needs no passphrase. Returns how many there were.
    pub async fn finish(&self) -> Result<usize, Error> {
        let Synced { tally, adopted, .. } = self.sync().await?;
        Ok(adopted + self.send_through(tally.next.saturating_sub(1)).await?)
    }

    /// Sends until nothing up to `sequence` is pending. Returns how many transfers it sent.
    pub(super) async fn send_through(&self, sequence: u64) -> Result<usize, Error> {
        let mut count = 0;
        loop {
            let turn = timeout(self.client.timeout(), self.sending.lock()).await;
            let pending: Vec<_> = self
                .pending(MAX_RUN)
                .await?
                .into_iter()
                .map(|sent| sent.signed)
                .collect();
            if pending
                .first()
                .is_none_or(|first| first.transfer.sequence > sequence)
            {
                return Ok(count);
            }

            let _turn = turn.map_err(|_| Error::Pending(behind()))?;
            let sent = self.send(&pending).await;
            let left = self
                .pending(1)
                .await?
                .pop()
                .map(|sent| sent.signed.transfer.sequence);
            count += pending
                .partition_point(|signed| left.is_none_or(|left| signed.transfer.sequence < left));
            // An error is ours only if one of our own transfers is still pending. A later
            // transfer's is reported to whoever is waiting for that one.
            if left.is_some_and(|left| left <= sequence) {
                sent?;
            }
        }
    }

    /// Sends `pending`, and records whatever is proved about it.
    async fn send(&self, pending: &[SignedTransfer]) -> Result<(), Error> {
        let mut bundles = Vec::new();
        let outcome = match pending {
            [only] => self
                .client
                .pay(only)
                .await
                .map(|receipt| bundles.push(bundle(receipt.into_inner()))),
            _ => {
                self.client
                    .pay_all(pending, |bundle| bundles.push(bundle.into_inner()))
                    .await
            }
        };
        let outcome = match outcome {
            Err(Error::Beaten(winner)) => {
                bundles.push(bundle(*winner));
                Ok(())
            }
            outcome => outcome,
        };

        self.transact(move |books| {
            Ok(bundles.iter().try_for_each(|bundle| books.decide(bundle))?)
        })
        .await?;
        if let Err(Error::Pending(Hint {
            code: Some(Code::ReceiptExpired),
            ..
        })) = outcome
            && let Ok(counters) = self.counters().await
            && self
                .transact(move |books| Ok(books.settle_before(counters.next)?))
                .await?
                > 0
        {
            return Ok(());
        }
        outcome
    }
}

fn bundle(receipt: Receipt) -> Bundle {
    Bundle {
        inclusions: vec![receipt.inclusion],
        certificate: receipt.certificate,
    }
}

fn behind() -> Hint {
    Hint {
        gateway: "the wallet".into(),
        code: None,
        detail: "an earlier payment is still pending".into(),
    }
}
