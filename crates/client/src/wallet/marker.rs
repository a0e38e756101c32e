//! Deposits. Their reference is fixed, and each is a new payment, so two copies of a key could sign the same bytes and
//! both take one receipt for their own.
//!
//! So a deposit is signed only for the slot just after its own call's *marker*: a confirmed payment to oneself with a
//! nonce. Only one copy's marker can have that slot.

use super::{Payment, Wallet, paid::unsigned, sync::Synced};
use crate::Error;
use lantern_protocol::SignedTransfer;
use std::slice;

/// A marker's amount.
const MARKER: u64 = 1;

impl Wallet {
    /// As [`Self::vet_and_sign`], for a deposit.
    pub(super) async fn sign_deposit(
        &self,
        deposit: &Payment,
    ) -> Result<(Vec<SignedTransfer>, usize), Error> {
        let payments = slice::from_ref(deposit);
        // No other task may take the slot after the marker. If another process does, this pays a new one.
        let _alone = self.signing.write().await;
        let mark = || async {
            let synced = self.vet(payments, self.opened_at).await?;
            let asked = payments.to_vec();
            let new = self.transact(move |books| unsigned(&books, &asked));
            if new.await?.is_empty() {
                return Ok(synced);
            }
            let synced = match synced.or(self.recent().await?) {
                Some(synced) => synced,
                None => self.sync_before_signing().await?,
            };
            self.check_signable(payments, Some(synced)).await?;
            let marker = self.pay_marker(synced).await?;
            Ok(Some(Synced {
                credited: synced.credited + u128::from(MARKER),
                only_slot: Some(marker + 1),
                ..synced
            }))
        };
        self.vet_and_sign_now(payments, mark).await
    }

    /// Returns the slot of a new marker, once that is confirmed.
    async fn pay_marker(&self, synced: Synced) -> Result<u64, Error> {
        let wallet = Self {
            till: None,
            ..self.clone()
        };
        let marker = Payment {
            recipient: self.address(),
            amount: MARKER,
            ..Payment::default()
        };
        let signing = wallet.sign_unless(1, slice::from_ref(&marker), Some(synced), |_| Ok(false));
        let marker = signing.await?.0[0].transfer;
        // However a marker ends, the deposit is not signed, and another copy may be about to make it.
        match wallet.confirm(marker).await {
            Ok(_) => Ok(marker.sequence),
            Err(Error::Pending(hint)) => Err(Error::Unanswered(hint)),
            Err(Error::Beaten(_) | Error::Void(_) | Error::ReceiptExpired) => Err(Error::Overtaken),
            Err(error) => Err(error),
        }
    }
}
