//! Short receipts, which a till scans from a payer's phone. These routes need no connection to the network.

use super::{Answer, Body, Key, Service};
use crate::{Error, Invoice, Merchant, Scope, Status, records::Payment};
use axum::{
    Json,
    extract::{Path, State},
};
use lantern_client::short::{
    Code as _, KeyList, Refusal, Settled, ShortKeys, ShortReceipt, Shortened,
};
use lantern_net::Kept;
use lantern_protocol::{Address, Millis, Network, Transfer};
use serde::Serialize;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;
use utoipa::ToSchema;

/// How often a service that lacks a newcomer's key asks for it.
const RENEW_EVERY: Duration = Duration::from_secs(10);

/// Which keys the service has saved.
#[derive(Serialize, ToSchema)]
pub struct SavedKeys {
    /// Add this to the invoice's link, as `&keys=…`.
    keys: String,
}

/// Name the saved short keys
///
/// A payer who is given these gets a short receipt that the service can verify. Scope: `invoices`.
#[utoipa::path(
    get, path = "/invoices/{id}/short-keys", tag = "Invoices", params(("id" = String, Path)),
    responses((status = 200, description = "The keys", body = SavedKeys)),
)]
pub async fn short_keys(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
) -> Answer<SavedKeys> {
    caller.needs(&[Scope::Invoices])?;
    let reference = merchant.invoice(&id).await?.id;
    let hints = with_keys(&merchant, move |keys, network| {
        keys.hints(network, reference)
    });
    let keys = hints.await?.to_code();
    Ok(Json(SavedKeys { keys }))
}

/// Check a short receipt
///
/// It must pay this invoice whole, and in time. The books then record the payment, and the invoice is paid. Its full
/// receipt follows when a feed brings it. Scope: `invoices`.
#[utoipa::path(
    post, path = "/invoices/{id}/short-receipt", tag = "Invoices", params(("id" = String, Path)),
    request_body = Shortened,
    responses((status = 200, description = "The transfer that pays the invoice", body = Transfer)),
)]
pub async fn check_short_receipt(
    State(merchant): Service,
    caller: Key,
    Path(id): Path<String>,
    body: Body<Shortened>,
) -> Answer<Transfer> {
    caller.needs(&[Scope::Invoices])?;
    let short = ShortReceipt::from_code(&body?.code);
    let short = short.or(Err(Error::BadReceipt("is not a whole short receipt")))?;
    let invoice = merchant.invoice(&id).await?;

    let verdict = with_keys(&merchant, move |keys, network| keys.verify(network, &short));
    let settled = verdict.await?.map_err(|refusal| {
        Error::BadReceipt(match refusal {
            Refusal::Invalid(_) => "was tampered with, or is from another network",
            Refusal::UnknownKey(_) => "was tampered with, or needs a key that is not saved",
        })
    })?;
    let Settled {
        transfer, issued, ..
    } = settled;
    if let Some(reason) = mismatch(&invoice, merchant.config.account, &transfer) {
        return Err(Error::BadReceipt(reason));
    }

    // The books decide, so that nothing which they learn later can contradict the till.
    merchant.books.record_short(transfer, issued).await?;
    let payment: Payment = merchant
        .look_up(&merchant.books.payment_ids.of(transfer.slot()))
        .await?;
    let invoice = merchant.invoice(&id).await?;
    match objection(&invoice, payment.made_at.min(issued)) {
        Some(reason) => Err(Error::BadReceipt(reason)),
        None => Ok(Json(transfer)),
    }
}

/// Why `transfer` could never pay `invoice`.
fn mismatch(invoice: &Invoice, account: Address, transfer: &Transfer) -> Option<&'static str> {
    if transfer.recipient != account {
        Some("is for a payment to someone else")
    } else if transfer.reference != invoice.id {
        Some("is for another sale")
    } else if transfer.amount < invoice.amount {
        Some("is for less than the price")
    } else {
        None
    }
}

/// Why nothing should be handed over for `invoice`, on the strength of its payment that was `made_at`.
fn objection(invoice: &Invoice, made_at: Millis) -> Option<&'static str> {
    if invoice.status != Status::Paid || invoice.is_after_closing(made_at) {
        Some("is for an invoice that has expired, or was cancelled")
    } else if invoice.received < invoice.refunded + invoice.refunding + u128::from(invoice.amount) {
        Some("is for a payment that has been refunded")
    } else {
        None
    }
}

/// Does `work` with the keys of the network folder, where its arithmetic holds up no other task. Each key is checked once.
async fn with_keys<T: Send + 'static>(
    merchant: &Arc<Merchant>,
    work: impl FnOnce(&ShortKeys, &Network) -> T + Send + 'static,
) -> Result<T, Error> {
    let mut keys = merchant.short_keys.clone().lock_owned().await;
    let network = merchant.client.network().clone();
    let kept = Kept::of(&merchant.config.network, &network);
    let task = tokio::task::spawn_blocking(move || {
        if kept.files(KeyList::FILE).next().is_none() {
            return Err(Error::NoShortKeys("there is no such file".into()));
        }
        let mut errors = kept.read(KeyList::FILE, |list| {
            keys.learn_all(&network, &list).or_else(|_| {
                // Whoever saved a newcomer's key has saved its roster too.
                kept.load_rosters(&network);
                keys.learn_all(&network, &list)
            })
        });
        if let Some(error) = errors.pop() {
            return Err(Error::NoShortKeys(error.to_string()));
        }
        Ok(work(&keys, &network))
    });
    task.await.expect("verifying does not panic")
}

/// Once validators' keys have changed, adds the newcomers' short keys to those that the operator has saved, if there are any.
pub async fn renew_keys(merchant: Arc<Merchant>) -> Result<(), Error> {
    let (network, folder) = (merchant.client.network(), &merchant.config.network);
    loop {
        sleep(RENEW_EVERY).await;
        if network.committee().number() > 0
            && let Ok(mut keys) = with_keys(&merchant, |keys, _| keys.clone()).await
            && let known = keys.seats_in_office(network)
            && known < network.size()
            && merchant.client.learn_short_keys(&mut keys).await.is_ok()
            && keys.seats_in_office(network) > known
        {
            let (kept, list) = (Kept::of(folder, network), keys.list());
            _ = tokio::task::spawn_blocking(move || kept.write(KeyList::FILE, || Some(list))).await;
            *merchant.short_keys.lock().await = keys;
        }
    }
}
