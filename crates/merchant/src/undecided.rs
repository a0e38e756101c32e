//! Payments that the books hold, and that validators do not count.
//!
//! A payer who has equivocated can show the shop a certificate that no validator has. The payment is final, but a
//! quorum lists it as *undecided*, and it cannot be spent until its receipt is delivered. So the service delivers it.
//! If the books lack such a payment, its invoice is held.

use crate::{Error, Merchant, records::Payment};
use lantern_protocol::{Reference, Slot, Transfer};
use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::sleep;

/// The most pages of the list that are read. Anyone can lengthen it, at the price of a frozen account.
const MAX_PAGES: usize = 256;

/// The pause between rounds of delivery. One Byzantine validator can ask for them for ever.
const INTERVAL: Duration = Duration::from_secs(5);

/// The transfers to the shop that a quorum lists as undecided, and whether there may be others. Those that their
/// senders' openings block are never listed.
async fn listed(merchant: &Merchant) -> Result<(Vec<Transfer>, bool), Error> {
    let account = merchant.config.account;
    let mut transfers = Vec::new();
    let (mut after, mut has_unlisted) = (None, false);
    for _ in 0..MAX_PAGES {
        let list = merchant.client.undecided(account, after).await?;
        transfers.extend(list.transfers.iter().map(|it| it.transfer.transfer));
        has_unlisted |= list.unlisted > 0;
        after = list.after;
        if after.is_none() {
            break;
        }
    }
    transfers.retain(|transfer| transfer.recipient == account);
    Ok((transfers, has_unlisted || after.is_some()))
}

/// The books' payments in `slots`.
async fn recorded(merchant: &Merchant, slots: &BTreeSet<Slot>) -> Result<Vec<Payment>, Error> {
    let ids: Vec<_> = slots.iter().copied().map(Payment::id_of).collect();
    merchant.books.find(&ids).await
}

/// The references of the undecided payments that the books lack. No sum shows those, and each may have been certified.
pub async fn references(merchant: &Merchant) -> Result<HashSet<Reference>, Error> {
    let (mut transfers, _) = listed(merchant).await?;
    let recorded = recorded(merchant, &transfers.iter().map(Transfer::slot).collect()).await?;
    let decided: HashSet<_> = recorded.iter().map(Payment::slot).collect();
    transfers.retain(|transfer| !decided.contains(&transfer.slot()));
    Ok(transfers.iter().map(|it| it.reference).collect())
}

/// Delivers the receipts of undecided payments, whenever a read has said that there may be some.
pub async fn deliver(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        merchant.may_be_undecided.notified().await;
        let (transfers, has_others) = listed(&merchant).await?;
        let mut slots: BTreeSet<_> = transfers.iter().map(Transfer::slot).collect();
        if has_others {
            let (_, progress) = merchant.books.progress().await?;
            slots.extend(progress.unsettled.iter().map(|&(slot, _)| slot));
        }
        for payment in recorded(&merchant, &slots).await? {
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
