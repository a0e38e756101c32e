//! What a caller should know before it has a wallet sign named payments.
//!
//! A payment's key lives only in the outbox that signed it. So "one transfer for each key" says nothing about
//! transfers that the account signed in another folder: before a restore, or since a backup was taken. The
//! wallet cannot tell what those were for, but it can count them, since every transfer takes one slot.

use super::{
    Payment, Wallet,
    sign::{available, lookup},
};
use crate::Error;

/// Where a list of payments stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Review {
    /// How many of them this wallet has yet to sign.
    pub unsigned: usize,
    /// How many transfers the account has signed elsewhere that could be some of those. Unless this is zero,
    /// signing the rest may pay someone twice.
    pub signed_elsewhere: u64,
    /// What the account could still spend after paying the rest. It is zero if there is no rest.
    pub spare: u128,
}

impl Wallet {
    /// Reviews `payments`, and signs nothing. It asks the network only if some are unsigned.
    pub async fn review(&self, payments: &[Payment]) -> Result<Review, Error> {
        let payments = payments.to_vec();
        let count_unsigned = self.transact(move |books| {
            let mut unsigned = 0;
            let mut needed = 0;
            // A list is signed in order, so its unsigned part can only lie in slots after its signed part.
            let mut first_suspect = 0;
            for payment in &payments {
                match lookup(&books, payment)? {
                    Some(signed) => first_suspect = first_suspect.max(signed.transfer.sequence + 1),
                    None => {
                        unsigned += 1;
                        needed += u128::from(payment.amount);
                    }
                }
            }
            Ok((unsigned, needed, first_suspect))
        });
        let (unsigned, needed, first_suspect) = count_unsigned.await?;
        if unsigned == 0 {
            return Ok(Review::default());
        }

        let synced = self.sync_before_signing().await?;
        let next = synced.tally.next;
        let signed_here = self
            .transact(move |books| Ok(books.signed_here(first_suspect..next)?))
            .await?;
        Ok(Review {
            unsigned,
            signed_elsewhere: next.saturating_sub(first_suspect) - signed_here,
            spare: available(self.client.network(), synced.credited, synced.tally)
                .saturating_sub(needed),
        })
    }

    /// Fails as [`Self::pay_all`] would if any of `payments` could not settle, and signs nothing.
    pub async fn check_all(&self, payments: &[Payment]) -> Result<(), Error> {
        self.sign_first(0, payments).await.map(drop)
    }
}
