//! What the dashboard's forms do.
//!
//! A form carries its own idempotency key, so sending it twice refunds once. It also carries its *basis*, which says what
//! it was drawn from, and it is refused if that has changed, unless what it asks for has been done.

use super::{
    HOME, draw, draw_as, pages, record_page,
    session::Session,
    view::{Notice, Page, Verb},
};
use crate::{
    Error, Invoice, Merchant, Payout, PayoutStatus, Status, Vouched, books::RefundOrder,
    error::Problem, http::Service, records::Payment,
};
use axum::{
    Form,
    extract::{State, rejection::FormRejection},
    response::{IntoResponse, Redirect, Response},
};
use lantern_client::{AmountError, parse_amount};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Submitted {
    token: String,
    verb: Verb,
    id: String,
    key: String,
    #[serde(default)]
    page: String,
    #[serde(default)]
    basis: String,
    #[serde(default)]
    amount: String,
}

pub async fn act(
    State(merchant): Service,
    session: Session,
    form: Result<Form<Submitted>, FormRejection>,
) -> Response {
    let form = match form {
        Ok(Form(form)) => form,
        Err(rejection) => {
            let error = Error::Invalid(rejection.body_text());
            return draw(&merchant, &session, async { Err(error) }).await;
        }
    };
    let outcome = async {
        session.check(&form.token)?;
        perform(&merchant, &session, &form).await
    };
    match outcome.await {
        Ok(path) => Redirect::to(&format!("{HOME}{path}")).into_response(),
        Err(error) => refuse(&merchant, &session, form, error).await,
    }
}

/// Draws the page that `form` came from as it now is, with the reason on top, and a refund's form as it was sent.
async fn refuse(merchant: &Merchant, session: &Session, form: Submitted, error: Error) -> Response {
    // What was worked out from an old page, or sent by another, is not offered again.
    let is_worth_keeping = !matches!(
        error,
        Error::Outdated | Error::KeyReused | Error::Forbidden(_)
    );
    let (list, id) = form.page.split_once('/').unwrap_or_default();
    let upsets = merchant.books.upsets();
    let Ok(mut page) = record_page(merchant, &session.caller, list, id).await else {
        return draw(merchant, session, async { Err(error) }).await;
    };
    let problem = Problem::from(error);
    page.notices.insert(0, Notice::new(&problem.detail, HOME));
    let mut refunds = page
        .actions
        .iter_mut()
        .filter(|it| it.verb == Verb::Refund && is_worth_keeping);
    if let Some(refund) = refunds.find(|it| form.verb == Verb::Refund && it.id == form.id) {
        // With its key, a refund whose answer was lost is not made twice.
        (refund.key, refund.basis) = (form.key, form.basis);
        (refund.amount, refund.is_open) = (Some(form.amount), true);
    }
    let page = Page {
        is_live: false,
        ..page
    };
    draw_as(merchant, session, upsets, problem.http_status(), Ok(page)).await
}

/// `1.000` may mean a thousand, so not even zeros may follow the last decimal.
fn typed_amount(text: &str, decimals: u8) -> Result<u64, AmountError> {
    match text.trim().split_once('.') {
        Some((_, fraction)) if fraction.len() > decimals.into() => {
            Err(AmountError::TooPrecise(decimals))
        }
        _ => parse_amount(text.trim(), decimals),
    }
}

/// Whether the question that `form` was drawn for has been answered as it answers it, as by the first of two clicks.
async fn is_answered(
    merchant: &Merchant,
    form: &Submitted,
    payout: &Payout,
) -> Result<bool, Error> {
    let is_approved = payout.approved_at.is_some()
        && !matches!(
            payout.status,
            PayoutStatus::AwaitingApproval | PayoutStatus::Cancelling | PayoutStatus::Cancelled
        );
    let word = match pages::twin_in(&form.basis) {
        Some(_) if !is_approved => None,
        // A twin that has paid it has become one with it.
        Some(twin) if merchant.books.find::<Payout>(&[twin]).await?.is_empty() => {
            Some(Vouched::Paid)
        }
        Some(_) => Some(Vouched::Unpaid),
        None => payout.vouched_as,
    };
    Ok(!payout.is_in_doubt()
        && match form.verb {
            Verb::MarkPaid => word == Some(Vouched::Paid),
            Verb::PayAnyway => word == Some(Vouched::Unpaid),
            _ => is_approved,
        })
}

/// Does what `form` asks, and says which page shows the result.
async fn perform(
    merchant: &Merchant,
    Session { caller, .. }: &Session,
    form: &Submitted,
) -> Result<String, Error> {
    if matches!(form.verb, Verb::Approve | Verb::MarkPaid | Verb::PayAnyway) {
        let payout: Payout = merchant.look_up(&form.id).await?;
        let twin = merchant.books.twin_of(&payout).await?;
        if form.basis != pages::payout_basis(&payout, twin.as_ref()) {
            let is_done = twin.is_none() && is_answered(merchant, form, &payout).await?;
            return is_done
                .then(|| format!("payouts/{}", payout.id))
                .ok_or(Error::Outdated);
        }
    }
    let payout = match form.verb {
        Verb::Refund => {
            let amount = typed_amount(&form.amount, merchant.client.network().genesis().decimals);
            let amount = amount
                .map_err(|error| Error::Invalid(format!("Nothing was refunded: {error}.")))?;
            let order = RefundOrder {
                key: &form.key,
                payment: &form.id,
                amount: Some(amount),
                basis: Some(&form.basis),
            };
            merchant.open_refund(caller, order).await?
        }
        Verb::Approve => merchant.approve_payout(caller, &form.id).await?,
        Verb::MarkPaid => merchant.resolve_payout(caller, &form.id, true).await?,
        Verb::MarkAllPaid => {
            let ids: Result<Vec<_>, _> = form.id.split(' ').map(str::parse).collect();
            let ids = ids.or(Err(Error::NotFound("payout")))?;
            merchant.vouch(caller, &ids, true).await?;
            return Ok("payouts?in_doubt=true".into());
        }
        Verb::PayAnyway | Verb::CloseLine => {
            merchant.resolve_payout(caller, &form.id, false).await?
        }
        Verb::CancelPayout => merchant.cancel_payout(caller, &form.id).await?,
        Verb::AcceptHold => {
            merchant
                .dismiss(caller, &form.id, Some(&form.basis))
                .await?
        }
        Verb::KeepInvoice => {
            let invoice: Invoice = merchant
                .dismiss(caller, &form.id, Some(&form.basis))
                .await?;
            return Ok(format!("invoices/{}", invoice.id));
        }
        Verb::KeepPayment => {
            let payment: Payment = merchant
                .dismiss(caller, &form.id, Some(&form.basis))
                .await?;
            return Ok(format!("payments/{}", payment.id));
        }
        Verb::Release => {
            let deposit = merchant.release(caller, &form.id).await?;
            return Ok(format!("payments/{}", deposit.id));
        }
        Verb::CancelInvoice => {
            let invoice = merchant.cancel_invoice(caller, &form.id).await?;
            if invoice.status == Status::Paid {
                return Err(Error::PaidFirst);
            }
            return Ok(format!("invoices/{}", invoice.id));
        }
        Verb::Halt => return merchant.halt_for(caller).await.map(|()| String::new()),
        Verb::Resume => {
            match merchant.resume_for(caller, Some(&form.basis)).await {
                Err(Error::Outdated)
                    if merchant.books.standing().await?.treasury.halted.is_none() => {}
                outcome => outcome?,
            }
            return Ok(String::new());
        }
    };
    Ok(format!("payouts/{}", payout.id))
}
