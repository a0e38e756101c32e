//! Looking for a receipt that is in time, for an invoice that is held with its whole price in hand.
//!
//! Anyone can have a recent transfer certified again under a later date, and a feed brings only one receipt of each. So
//! every gateway is asked for the earliest of a quorum's, and every indexer for its own, which it had at the time. That
//! spares a person most such invoices. It proves none late, since all of those may lie, and the payer may have the only one.

use crate::{Error, Merchant, records::Payment};
use futures_util::{
    StreamExt as _,
    future::{join, join_all},
    stream,
};
use lantern_protocol::{Bundle, Millis, Receipt, Slot, Verified, Verify as _};
use std::{collections::HashSet, future::ready, time::Duration};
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

/// Records what it finds, for the invoices that were overdue at `time`. It skips the payments that were `answered` for.
pub async fn look_for(
    merchant: &Merchant,
    time: Millis,
    answered: &mut HashSet<Slot>,
) -> Result<(), Error> {
    let books = &merchant.books;
    let mut late: Vec<Payment> = books.select(LATE, &[time.into()]).await?;
    let skipped = late.extract_if(.., |it| answered.contains(&it.slot()));
    *answered = skipped.map(|it| it.slot()).collect();
    if late.is_empty() {
        return Ok(());
    }
    let late = &late;
    let gateways = merchant.client.dealt(merchant.client.gateway_count());
    let indexers = merchant.indexers.iter();
    let (recent, old) = join(
        join_all((gateways.iter()).map(|it| ask(late, |slot| it.earliest_receipt(slot)))),
        join_all(indexers.map(|it| ask(late, |slot| it.history.receipt(slot)))),
    )
    .await;

    let mut earlier = Vec::new();
    for (slot, receipt) in recent.into_iter().chain(old).flatten() {
        answered.insert(slot);
        if let Some(Receipt {
            inclusion,
            certificate,
        }) = receipt
        {
            let inclusions = vec![inclusion];
            let bundle = Bundle {
                inclusions,
                certificate,
            };
            earlier.extend(bundle.verified(merchant.client.network()));
        }
    }
    for some in earlier.chunks(FETCHES) {
        books.record(some).await?;
    }
    Ok(())
}

/// Those of `payments` that one source answers for, each with its receipt if that has an earlier date.
async fn ask<F>(payments: &[Payment], fetch: impl Fn(Slot) -> F) -> Vec<(Slot, Option<Receipt>)>
where
    F: Future<Output = Result<Verified<Receipt>, lantern_client::Error>>,
{
    let earlier = |(slot, made_at): (Slot, Millis)| {
        let answer = fetch(slot);
        async move {
            let receipt = answer.await.ok()?.into_inner();
            let is_earlier = receipt.certificate.header.issued < made_at;
            Some((slot, is_earlier.then_some(receipt)))
        }
    };
    let dates = payments.iter().map(|it| (it.slot(), it.made_at));
    stream::iter(Vec::from_iter(dates))
        .map(earlier)
        .buffer_unordered(FETCHES)
        .take_until(sleep(PATIENCE))
        .filter_map(ready)
        .collect()
        .await
}
