//! The dashboard. Its pages are drawn here, whole, and work without scripts.
//!
//! One logs in with an API key, and can then do just what that key can do through the API: every action goes
//! through `orders.rs`.

mod days;
mod forms;
mod lists;
mod overview;
mod pages;
mod session;
mod view;

use super::{Service, statement};
use crate::{Error, Merchant, caller::Caller, error::Problem};
use axum::{
    Router,
    extract::{Path, State},
    http::{StatusCode, Uri, Version, header::CONTENT_DISPOSITION},
    response::{Html, IntoResponse, Redirect, Response},
    routing::{get, post},
};
use session::Session;
use std::sync::Arc;
use view::{Frame, Notice, Page, Verb};

const HOME: &str = "/dashboard/";
/// Where forms are sent.
const ACT: &str = "/dashboard/act";

pub fn router() -> Router<Arc<Merchant>> {
    Router::new()
        .route("/dashboard", get(Redirect::to(HOME)))
        .route(HOME, get(overview))
        .route("/dashboard/login", get(session::form).post(session::log_in))
        .route("/dashboard/logout", post(session::log_out))
        .route(ACT, post(forms::act))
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
    draw_as(merchant, session, upsets, StatusCode::OK, page.await).await
}

/// Draws `page`, which was read after the books had had `upsets`, with `status`.
async fn draw_as(
    merchant: &Merchant,
    session: &Session,
    upsets: u64,
    status: StatusCode,
    page: Result<Page, Error>,
) -> Response {
    let page = match merchant.books.may_show(upsets).await {
        Ok(true) => page,
        Ok(false) => Err(Error::CatchingUp),
        Err(error) => Err(error),
    };
    let (status, page) = match page.map_err(Problem::from) {
        Ok(page) => (status, page),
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
    let page = overview::overview(&merchant, &session.caller);
    draw(&merchant, &session, page).await
}

async fn list(
    State(merchant): Service,
    session: Session,
    Path(list): Path<String>,
    uri: Uri,
) -> Response {
    let page = async {
        merchant.caught_up(list == "payouts").await?;
        lists::list(&merchant, &session.caller, &list, days::options(&uri)?).await
    };
    draw(&merchant, &session, page).await
}

async fn record(
    State(merchant): Service,
    session: Session,
    Path((list, id)): Path<(String, String)>,
) -> Response {
    let page = record_page(&merchant, &session.caller, &list, &id);
    draw(&merchant, &session, page).await
}

async fn record_page(
    merchant: &Merchant,
    caller: &Caller,
    list: &str,
    id: &str,
) -> Result<Page, Error> {
    let page = match list {
        "invoices" => pages::invoice(merchant, caller, id).await,
        "payments" => pages::payment(merchant, caller, id).await,
        "payouts" => pages::payout(merchant, caller, id).await,
        "deposit-links" => pages::deposit_link(merchant, id).await,
        _ => Err(Error::NotFound("page")),
    };
    let path = format!("{list}/{id}");
    Ok(Page { path, ..page? })
}

async fn download(
    State(merchant): Service,
    session: Session,
    version: Version,
    uri: Uri,
) -> Response {
    let csv = async { statement::respond(merchant.clone(), version, days::options(&uri)?).await };
    match csv.await {
        Ok(csv) => {
            let attachment = format!(
                r#"attachment; filename="statement-{}.csv""#,
                days::name(&uri)
            );
            ([(CONTENT_DISPOSITION, attachment)], csv).into_response()
        }
        Err(error) => draw(&merchant, &session, async { Err(error) }).await,
    }
}
