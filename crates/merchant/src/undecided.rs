//! Payments that the books hold, and that validators do not count.
//!
//! A payer who has equivocated can show the shop a certificate that no validator has. The payment is final, but a
//! quorum lists it as *undecided*, and it cannot be spent until its receipt is delivered. So the service delivers it,
//! and meanwhile does not mistake it for a part of the opening balance. If the books lack such a payment, its invoice is held.

use crate::{Error, Merchant, records::Payment};
use lantern_protocol::{Reference, Transfer};
use std::{collections::HashSet, sync::Arc, time::Duration};
use tokio::time::sleep;

/// The most pages of the list that are read. Anyone can lengthen it, at the price of a frozen account.
const MAX_PAGES: usize = 256;

/// The pause between rounds of delivery. One Byzantine validator can ask for them for ever.
const INTERVAL: Duration = Duration::from_secs(5);

/// The transfers to the shop that a quorum lists as undecided, and whether there can be no others.
async fn transfers(merchant: &Merchant) -> Result<(Vec<Transfer>, bool), Error> {
    let account = merchant.config.account;
    let mut transfers = Vec::new();
    let mut after = None;
    for _ in 0..MAX_PAGES {
        let list = merchant.client.undecided(account, after).await?;
        transfers.extend(list.transfers.iter().map(|it| it.transfer.transfer));
        after = list.after;
        if after.is_none() {
            break;
        }
    }
    transfers.retain(|transfer| transfer.recipient == account);
    Ok((transfers, after.is_none()))
}

/// The books' payments in the slots of `transfers`.
async fn recorded(merchant: &Merchant, transfers: &[Transfer]) -> Result<Vec<Payment>, Error> {
    let ids = transfers.iter().map(|it| Payment::id_of(it.slot()));
    merchant.books.find(&ids.collect::<Vec<_>>()).await
}

/// The payments in the books that a quorum lists as undecided, and whether there can be no others.
async fn listed(merchant: &Merchant) -> Result<(Vec<Payment>, bool), Error> {
    let (transfers, is_all) = transfers(merchant).await?;
    Ok((recorded(merchant, &transfers).await?, is_all))
}

/// The references of the undecided payments that the books lack. No sum shows those, and each may have been certified.
pub async fn references(merchant: &Merchant) -> Result<HashSet<Reference>, Error> {
    let (mut transfers, _) = transfers(merchant).await?;
    let recorded = recorded(merchant, &transfers).await?;
    let decided: HashSet<_> = recorded.iter().map(Payment::slot).collect();
    transfers.retain(|transfer| !decided.contains(&transfer.slot()));
    Ok(transfers.iter().map(|it| it.reference).collect())
}

/// The most that the account has been credited, if the books' undecided payments are counted.
pub async fn credited_at_most(merchant: &Merchant) -> Result<u128, Error> {
    let (payments, is_all) = listed(merchant).await?;
    if !is_all {
        return Ok(u128::MAX);
    }
    // The read comes second, so that it counts any payment that was decided too soon to be listed.
    let read = merchant.client.read(merchant.config.account).await?;
    let undecided: u128 = payments.iter().map(|it| u128::from(it.amount)).sum();
    Ok(read.counters.credited.saturating_add(undecided))
}

/// Delivers the receipts of undecided payments, whenever a read has said that there may be some.
pub async fn deliver(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        merchant.may_be_undecided.notified().await;
        for payment in listed(&merchant).await?.0 {
            // Dust has none.
            if let Ok(receipt) = merchant.books.receipt(&payment).await
                && let Err(error) = merchant.client.deliver(&receipt).await
            {
                tracing::warn!("payment {} is yet to be delivered: {error}", payment.id);
            }
        }
        sleep(INTERVAL).await;
    }
}
