//! Payments that the books hold, and that validators do not count.
//!
//! A payer who has equivocated, or raced its payment with an opening, can show the shop a certificate that no validator has. The payment is final, but a
//! quorum lists it as *undecided*, and it cannot be spent until its receipt is delivered. So the service delivers it.
//! If the books lack such a payment, its invoice is held.

use crate::{Error, Merchant, records::Payment};
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use lantern_client::Skipped;
use lantern_protocol::{Reference, Slot, Transfer};
use std::{
    collections::{BTreeSet, HashSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};
use tokio::time::sleep;

/// The pause between rounds of delivery. One Byzantine validator can ask for them for ever.
const INTERVAL: Duration = Duration::from_secs(5);

/// The payments that a read may have left out, and that the books lack. No sum shows those, and each may have been certified.
#[derive(Clone, Default)]
pub struct Unsettled {
    pub references: HashSet<Reference>,
    /// The most that one whose reference is not known can be for.
    pub unnamed: u64,
}

/// The transfers to the shop that a read may have left out. A gateway chooses whose lists it shows, so if those are
/// incomplete, the others are asked too.
async fn listed(merchant: &Merchant) -> Result<Skipped, Error> {
    let (client, account) = (&merchant.client, merchant.config.account);
    let mut best = client.skipped(account).await?;
    let gateways = client.dealt(client.gateway_count());
    let others = FuturesUnordered::from_iter(gateways.iter().map(|it| it.skipped(account)));
    let mut others = pin!(others.take_until(sleep(INTERVAL)));
    while best.unlisted > 0
        && let Some(other) = others.next().await
    {
        best = (other.ok().filter(|it| it.unlisted < best.unlisted)).unwrap_or(best);
    }
    best.transfers.retain(|it| it.recipient == account);
    Ok(best)
}

/// The books' payments in `slots`.
async fn recorded(merchant: &Merchant, slots: &BTreeSet<Slot>) -> Result<Vec<Payment>, Error> {
    let ids: Vec<_> = slots
        .iter()
        .copied()
        .map(|slot| merchant.books.payment_ids.of(slot))
        .collect();
    merchant.books.find(&ids).await
}

/// Asks a quorum for those.
pub async fn unrecorded(merchant: &Merchant) -> Result<Unsettled, Error> {
    let Skipped {
        mut transfers,
        unlisted,
    } = listed(merchant).await?;
    let recorded = recorded(merchant, &transfers.iter().map(Transfer::slot).collect()).await?;
    let decided: HashSet<_> = recorded.iter().map(Payment::slot).collect();
    transfers.retain(|transfer| !decided.contains(&transfer.slot()));
    Ok(Unsettled {
        references: transfers.iter().map(|it| it.reference).collect(),
        unnamed: unlisted,
    })
}

/// Delivers the receipts of undecided payments, whenever a read has said that there may be some.
pub async fn deliver(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        merchant.may_be_undecided.notified().await;
        let Skipped {
            transfers,
            unlisted,
        } = listed(&merchant).await?;
        let mut slots: BTreeSet<_> = transfers.iter().map(Transfer::slot).collect();
        if unlisted > 0 {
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
