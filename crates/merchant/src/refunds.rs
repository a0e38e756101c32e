//! Signing, sending and cancelling refunds. None is ever sent twice, and none is sent once cancelled.
//!
//! A refund takes three steps, each on disk before the next: it enters the books, the wallet signs it, and
//! the books note its slot. Only then is it sent. The wallet signs one transfer for each key, however often
//! it is asked, so after any crash it is safe to take the steps again. If the wallet has lost its outbox,
//! the slot in the books keeps us from signing a second transfer.
//!
//! Signing and cancelling exclude each other, and cancelling asks the wallet as well as the books, since a
//! crash may have come between the two.

use crate::{
    Error, Merchant,
    books::{Books, PENDING, Progress},
    records::{Refund, RefundStatus},
};
use futures_util::future::{join_all, try_join_all};
use lantern_client::{Error as WalletError, Fate, Payment, Wallet};
use lantern_protocol::{Reference, Slot};
use std::{sync::Arc, time::Duration};
use tokio::{sync::Mutex, time::timeout};

/// How many refunds are signed side by side. Each makes a quorum read, and they go out as one run.
const AT_ONCE: usize = 256;

/// The pause before stuck refunds are tried again.
const RETRY: Duration = Duration::from_secs(5);

/// Sends the pending refunds, if there is a wallet.
pub async fn send(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant {
        books,
        till: Some(till),
        ..
    } = &*merchant
    else {
        return Ok(());
    };
    let mut after = None;
    loop {
        // Every page gets its turn, so that refunds which the account cannot cover hold up no smaller one.
        let mut page: Vec<Refund> = books.page(PENDING, after).await?;
        page.truncate(AT_ONCE);
        after = page.last().map(|last| (last.created_at, last.id));

        let signed = till.sign(books, &page).await?;
        try_join_all(signed.iter().map(|refund| till.send(books, refund))).await?;

        if page.is_empty() {
            timeout(RETRY, books.new_refunds.notified()).await.ok();
        }
    }
}

/// The shop's wallet, as refunds use it.
pub struct Till {
    wallet: Wallet,
    /// Held from reading a refund's status until the books say whether it is signed, or cancelled.
    signing: Mutex<()>,
}

/// The wallet's view of one refund.
struct Attempt {
    /// The payment under the first key whose transfer has not been beaten.
    payment: Payment,
    /// The sequence number that the wallet signed it with, if it has.
    sequence: Option<u64>,
}

impl Till {
    pub fn new(wallet: Wallet) -> Self {
        Self {
            wallet,
            signing: Mutex::new(()),
        }
    }

    /// Takes back a refund that has not been signed.
    pub async fn cancel(&self, books: &Books, id: Reference) -> Result<Refund, Error> {
        let _signing = self.signing.lock().await;
        let refund: Refund = books.get(&id.to_string()).await?;
        match refund.status {
            RefundStatus::Cancelled => Ok(refund),
            RefundStatus::Unsigned if self.attempt(&refund).await?.sequence.is_none() => {
                books.advance_refund(id, Progress::Cancelled).await
            }
            _ => Err(Error::NotCancellable(
                "This refund is signed, and a signature cannot be taken back.",
            )),
        }
    }

    /// Signs those of `refunds` that are still unsigned. Returns all that are now ready to send.
    async fn sign(&self, books: &Books, refunds: &[Refund]) -> Result<Vec<Refund>, Error> {
        let _signing = self.signing.lock().await;

        // Read again under the lock, since one may just have been cancelled.
        let ids: Vec<_> = refunds.iter().map(|refund| refund.id).collect();
        let refunds: Vec<Refund> = books.find(&ids).await?;

        // Each runs to its end even if another fails, or a signature could be made after the lock is gone.
        let outcomes = join_all(
            refunds
                .into_iter()
                .map(|refund| self.sign_one(books, refund)),
        )
        .await;
        let mut refunds = outcomes.into_iter().collect::<Result<Vec<_>, _>>()?;
        refunds.retain(|refund| refund.status == RefundStatus::Signed);
        Ok(refunds)
    }

    async fn sign_one(&self, books: &Books, refund: Refund) -> Result<Refund, Error> {
        if refund.status != RefundStatus::Unsigned {
            return Ok(refund);
        }
        let Attempt { payment, .. } = self.attempt(&refund).await?;
        let progress = match self.wallet.sign(&[payment]).await {
            Ok(signed) => Progress::Signed(signed[0].transfer.sequence),
            Err(error) => Progress::Failed(error.to_string()),
        };
        books.advance_refund(refund.id, progress).await
    }

    /// Sends a signed refund, and notes what comes of it.
    async fn send(&self, books: &Books, refund: &Refund) -> Result<(), Error> {
        let attempt = self.attempt(refund).await?;
        let progress = if attempt.sequence != refund.sequence {
            self.look_up(refund).await
        } else {
            match self.wallet.pay(attempt.payment).await {
                // A quorum read showed the slot settled, and the wallet signed nothing else for it.
                Ok(_) | Err(WalletError::ReceiptExpired) => Progress::Confirmed,
                Err(WalletError::Beaten(_)) => Progress::Beaten,
                Err(error) => Progress::Failed(error.to_string()),
            }
        };
        if let Progress::Failed(problem) = &progress {
            tracing::warn!("refund {} is still pending: {problem}", refund.id);
        }
        books.advance_refund(refund.id, progress).await.map(drop)
    }

    /// Finds what became of a signed refund that the wallet no longer has pending. Signs nothing.
    async fn look_up(&self, refund: &Refund) -> Progress {
        let sequence = refund
            .sequence
            .expect("a signed refund has a sequence number");
        let receipt = match self.wallet.receipt(sequence).await {
            Ok(Some(receipt)) => Ok(receipt),
            _ => {
                let slot = Slot {
                    sender: self.wallet.address(),
                    sequence,
                };
                self.wallet
                    .client()
                    .receipt(slot)
                    .await
                    .map(|receipt| receipt.into_inner())
            }
        };
        match receipt {
            Ok(receipt) if receipt.transfer().reference == refund.id => Progress::Confirmed,
            Ok(_) => Progress::Beaten,
            Err(_) => Progress::Failed(format!(
                "it was signed with sequence {sequence}, but the wallet has no record of that, and no gateway \
                 shows a receipt; restore the wallet's folder from a backup"
            )),
        }
    }

    async fn attempt(&self, refund: &Refund) -> Result<Attempt, WalletError> {
        let mut number = 0;
        loop {
            let key = format!("refund/{}/{number}", refund.id);
            let sent = self.wallet.find(&key).await?;

            // A receipt proves that another transfer took its slot, so that one can never move money.
            if sent.as_ref().is_some_and(|sent| sent.fate == Fate::Beaten) {
                number += 1;
                continue;
            }
            let &Refund {
                id,
                recipient,
                amount,
                ..
            } = refund;
            let payment = Payment {
                recipient,
                amount,
                reference: id,
                key: Some(key),
            };
            return Ok(Attempt {
                payment,
                sequence: sent.map(|sent| sent.signed.transfer.sequence),
            });
        }
    }
}
