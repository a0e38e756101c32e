//! Looking for a receipt that is in time, before an invoice expires with its whole price in hand.
//!
//! Anyone can have a recent transfer certified again under a later date, and a feed brings only one receipt of each. So
//! every gateway and every indexer is asked for its own. An indexer that was running has the one of that time.

use crate::{Error, Merchant, records::Payment};
use futures_util::{
    StreamExt as _,
    future::{join, join_all},
    stream,
};
use lantern_protocol::{Bundle, Millis, Receipt, Slot, Verified, Verify as _};
use std::{future::ready, time::Duration};
use tokio::time::sleep;

/// Picks the late payments of open invoices that were overdue at `$1`, and hold their prices. The cast may round to equal.
const LATE: &str = "WHERE invoice IN (SELECT id FROM invoices WHERE status = 'open' AND expires_at < $1 \
    AND CAST(received AS NUMERIC) >= CAST(amount AS NUMERIC)) \
    AND made_at > (SELECT expires_at FROM invoices WHERE invoices.id = payments.invoice) \
    ORDER BY CAST(amount AS NUMERIC) DESC LIMIT 4096";

/// How long the sources have. One that is silent delays every expiry of that round by so much.
const PATIENCE: Duration = Duration::from_secs(5);

/// How many receipts each is asked for at once.
const FETCHES: usize = 16;

/// Records what it finds, for the invoices that were overdue at `time`.
pub async fn look_for(merchant: &Merchant, time: Millis) -> Result<(), Error> {
    let late: &[Payment] = &merchant.books.select(LATE, &[time.into()]).await?;
    if late.is_empty() {
        return Ok(());
    }
    let gateways = merchant.client.dealt(merchant.client.gateway_count());
    let (recent, old) = join(
        join_all(gateways.iter().map(|it| ask(late, |slot| it.receipt(slot)))),
        join_all(
            merchant
                .indexers
                .iter()
                .map(|it| ask(late, |slot| it.history.receipt(slot))),
        ),
    )
    .await;

    let to_bundle = |Receipt {
                         inclusion,
                         certificate,
                     }| {
        let inclusions = vec![inclusion];
        Bundle {
            inclusions,
            certificate,
        }
        .verified(merchant.client.network())
        .ok()
    };
    let bundles = Vec::from_iter(
        recent
            .into_iter()
            .chain(old)
            .flatten()
            .filter_map(to_bundle),
    );
    for some in bundles.chunks(FETCHES) {
        merchant.books.record(some).await?;
    }
    Ok(())
}

/// The receipts of `payments` that one source gives with earlier dates.
async fn ask<F>(payments: &[Payment], fetch: impl Fn(Slot) -> F) -> Vec<Receipt>
where
    F: Future<Output = Result<Verified<Receipt>, lantern_client::Error>>,
{
    let earlier = |(slot, made_at): (Slot, Millis)| {
        let answer = fetch(slot);
        async move {
            let receipt = answer.await.ok()?.into_inner();
            (receipt.certificate.header.issued < made_at).then_some(receipt)
        }
    };
    stream::iter(Vec::from_iter(
        payments.iter().map(|it| (it.slot(), it.made_at)),
    ))
    .map(earlier)
    .buffer_unordered(FETCHES)
    .take_until(sleep(PATIENCE))
    .filter_map(ready)
    .collect()
    .await
}
