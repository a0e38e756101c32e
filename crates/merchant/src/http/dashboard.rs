//! The dashboard. Its pages are drawn here, whole, and work without scripts.
//!
//! One logs in with an API key, and can then do just what that key can do through the API: every action goes
//! through `orders.rs`. A form carries its own idempotency key, so sending it twice refunds once. It also carries its
//! *basis*, which says what it was drawn from, and it is refused if that has changed.

mod pages;
mod session;
mod view;

use super::{Options, Service, statement};
use crate::{
    Error, Invoice, Merchant, Payout,
    books::{Filter, RefundOrder},
    error::Problem,
    records::Payment,
};
use axum::{
    Form, Router,
    extract::{Path, State, rejection::FormRejection},
    http::{Version, header::CONTENT_DISPOSITION},
    response::{Html, IntoResponse, Redirect, Response},
    routing::{get, post},
};
use lantern_client::parse_amount;
use serde::Deserialize;
use session::Session;
use std::sync::Arc;
use view::{Frame, Notice, Page};

const HOME: &str = "/dashboard/";

pub fn router() -> Router<Arc<Merchant>> {
    Router::new()
        .route("/dashboard", get(Redirect::to(HOME)))
        .route(HOME, get(overview))
        .route("/dashboard/login", get(session::form).post(session::log_in))
        .route("/dashboard/logout", post(session::log_out))
        .route("/dashboard/act", post(act))
        .route("/dashboard/statement.csv", get(download))
        .route("/dashboard/{list}", get(list))
        .route("/dashboard/{list}/{id}", get(record))
}

/// Draws `page`, or else why there is none.
async fn draw(
    merchant: &Merchant,
    session: &Session,
    page: impl Future<Output = Result<Page, Error>>,
) -> Response {
    let upsets = merchant.books.upsets();
    let page = page.await;
    let page = match merchant.books.may_show(upsets).await {
        Ok(true) => page,
        Ok(false) => Err(Error::CatchingUp),
        Err(error) => Err(error),
    };
    let (status, page) = match page.map_err(Problem::from) {
        Ok(page) => (axum::http::StatusCode::OK, page),
        Err(problem) => {
            let page = Page {
                title: "That did not work".into(),
                notices: vec![Notice::new(&problem.detail, HOME)],
                ..Page::default()
            };
            (problem.http_status(), page)
        }
    };
    (
        status,
        Html(
            Frame {
                merchant,
                session,
                page,
            }
            .to_string(),
        ),
    )
        .into_response()
}

async fn overview(State(merchant): Service, session: Session) -> Response {
    let page = pages::overview(&merchant, &session.caller);
    draw(&merchant, &session, page).await
}

async fn list(
    State(merchant): Service,
    session: Session,
    Path(list): Path<String>,
    filter: Options<Filter>,
) -> Response {
    let page = async {
        merchant.caught_up(list == "payouts").await?;
        pages::list(&merchant, &session.caller, &list, filter?.0).await
    };
    draw(&merchant, &session, page).await
}

async fn record(
    State(merchant): Service,
    session: Session,
    Path((list, id)): Path<(String, String)>,
) -> Response {
    let caller = &session.caller;
    let page = async {
        match list.as_str() {
            "invoices" => pages::invoice(&merchant, caller, &id).await,
            "payments" => pages::payment(&merchant, caller, &id).await,
            "payouts" => pages::payout(&merchant, caller, &id).await,
            "deposit-links" => pages::deposit_link(&merchant, &id).await,
            _ => Err(Error::NotFound("page")),
        }
    };
    draw(&merchant, &session, page).await
}

async fn download(
    State(merchant): Service,
    session: Session,
    version: Version,
    period: Options<statement::Period>,
) -> Response {
    let csv = async { statement::respond(merchant.clone(), version, period?.0).await };
    match csv.await {
        Ok(csv) => ([(CONTENT_DISPOSITION, "attachment")], csv).into_response(),
        Err(error) => draw(&merchant, &session, async { Err(error) }).await,
    }
}

/// What a button does.
#[derive(Clone, Copy, PartialEq, Deserialize, strum::Display)]
enum Verb {
    Refund,
    CancelInvoice,
    Approve,
    MarkPaid,
    MarkAllPaid,
    PayAnyway,
    CloseLine,
    KeepInvoice,
    KeepPayment,
    AcceptHold,
    CancelPayout,
    Halt,
    Resume,
}

#[derive(Deserialize)]
struct Submitted {
    token: String,
    verb: Verb,
    id: String,
    key: String,
    #[serde(default)]
    basis: String,
    #[serde(default)]
    amount: String,
}

async fn act(
    State(merchant): Service,
    session: Session,
    form: Result<Form<Submitted>, FormRejection>,
) -> Response {
    let outcome = async {
        let Form(form) = form.map_err(|rejection| Error::Invalid(rejection.body_text()))?;
        session.check(&form.token)?;
        perform(&merchant, &session, form).await
    };
    match outcome.await {
        Ok(path) => Redirect::to(&format!("{HOME}{path}")).into_response(),
        Err(error) => draw(&merchant, &session, async { Err(error) }).await,
    }
}

/// Does what `form` asks, and says which page shows the result.
async fn perform(
    merchant: &Merchant,
    Session { caller, .. }: &Session,
    form: Submitted,
) -> Result<String, Error> {
    if matches!(form.verb, Verb::Approve | Verb::MarkPaid | Verb::PayAnyway) {
        let payout: Payout = merchant.look_up(&form.id).await?;
        let twin = merchant.books.twin_of(&payout).await?;
        if form.basis != pages::payout_basis(&payout, twin.as_ref()) {
            return Err(Error::Outdated);
        }
    }
    let payout = match form.verb {
        Verb::Refund => {
            let amount = parse_amount(
                form.amount.trim(),
                merchant.client.network().genesis().decimals,
            );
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
        Verb::CancelInvoice => {
            let invoice = merchant.cancel_invoice(caller, &form.id).await?;
            return Ok(format!("invoices/{}", invoice.id));
        }
        Verb::Halt => return merchant.halt_for(caller).await.map(|()| String::new()),
        Verb::Resume => {
            merchant.resume_for(caller, Some(&form.basis)).await?;
            return Ok(String::new());
        }
    };
    Ok(format!("payouts/{}", payout.id))
}
