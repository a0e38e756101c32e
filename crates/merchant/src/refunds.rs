//! Sending refunds. None is ever sent twice.
//!
//! A refund is in the books before the wallet hears of it, and the wallet signs one transfer for each
//! key, however often it is asked. So after any crash it is safe to ask again for all that are pending.

use crate::{Error, Merchant, records::Refund};
use futures_util::future::join_all;
use lantern_client::{Error as WalletError, Payment, Wallet};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const PENDING: &str = "WHERE confirmed_at IS NULL ORDER BY created_at LIMIT 256";
const RETRY: Duration = Duration::from_secs(5);

/// Sends the pending refunds, if there is a wallet.
pub async fn send(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant { books, wallet: Some(wallet), .. } = &*merchant else { return Ok(()) };
    loop {
        let pending: Vec<Refund> = books.select(PENDING, &[]).await?;
        let outcomes = join_all(pending.iter().map(|refund| pay(wallet, refund))).await;
        let any_confirmed = outcomes.iter().any(Result::is_ok);
        for (refund, outcome) in pending.iter().zip(outcomes) {
            match outcome {
                Ok(()) => books.confirm_refund(refund.id).await?,
                Err(error) => tracing::warn!("refund {} is still pending: {error}", refund.id),
            }
        }
        if !any_confirmed {
            timeout(RETRY, books.new_refunds.notified()).await.ok();
        }
    }
}

async fn pay(wallet: &Wallet, &Refund { id, recipient, amount, .. }: &Refund) -> Result<(), WalletError> {
    let mut attempt = 0;
    loop {
        let key = Some(format!("refund/{id}/{attempt}"));
        match wallet.pay(Payment { recipient, amount, reference: id, key }).await {
            Ok(_) | Err(WalletError::ReceiptExpired) => return Ok(()),
            // A receipt proves that another transfer took the slot, so this one can never move money.
            Err(WalletError::Beaten(_)) => attempt += 1,
            Err(error) => return Err(error),
        }
    }
}
