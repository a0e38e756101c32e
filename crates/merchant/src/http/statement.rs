//! The statement: the opening balance, every payment, and then every confirmed payout, as CSV. Its amounts add
//! up to the balance. It is streamed a page at a time, and a failure breaks the connection, so a short statement
//! never looks whole.

use super::{Key, Options, Service};
use crate::{
    Error, Invoice, Merchant, Payout, PayoutKind, Scope, answers::patiently, books::PAGE, now,
    reconcile::checked_totals, records::Payment, timestamp,
};
use axum::{
    body::Body,
    extract::{Query, State},
    http::{Version, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures_util::stream;
use jiff::Timestamp;
use lantern_client::format_amount;
use lantern_protocol::{Address, Millis, Reference};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::HashMap, sync::Arc, time::Duration};
use utoipa::{IntoParams, ToSchema};

const HEADER: &str = "time,type,id,invoice,order_id,counterparty,amount,customer\n";

/// How long the opening line waits for a quorum read.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The first day, such as 2027-01-01, in UTC. Without it, the statement starts with the opening balance.
    from: Option<String>,
    /// The day after the last.
    until: Option<String>,
    /// Which time dates each line.
    #[serde(default)]
    #[param(inline)]
    dated: Dated,
}

/// A transfer has two times.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Dated {
    /// When it was made, by its receipt. One that the service learns of late joins an earlier day.
    #[default]
    Made,
    /// When the service recorded it. A day that has ended never changes.
    Recorded,
}

impl Dated {
    fn payments(self) -> String {
        let time = match self {
            Self::Made => "made_at",
            Self::Recorded => "created_at",
        };
        format!(
            "WHERE {time} >= $1 AND {time} < $2 AND number > $3 AND number <= $4 ORDER BY number LIMIT {PAGE}"
        )
    }

    fn payouts(self) -> String {
        let time = match self {
            Self::Made => "coalesce(made_at, confirmed_at)",
            Self::Recorded => "confirmed_at",
        };
        format!(
            "WHERE confirmed_at IS NOT NULL AND {time} >= $1 AND {time} < $2 AND {time} >= $3 AND ({time}, id) > ($3, $4) \
             ORDER BY {time}, id LIMIT {PAGE}"
        )
    }

    fn payment(self, payment: &Payment) -> Millis {
        match self {
            Self::Made => payment.made_at,
            Self::Recorded => payment.created_at,
        }
    }

    fn payout(self, payout: &Payout) -> Option<Millis> {
        match self {
            Self::Made => payout.made_at.or(payout.confirmed_at),
            Self::Recorded => payout.confirmed_at,
        }
    }
}

/// What comes next.
enum Place {
    Header,
    Opening,
    Payments(u64),
    Payouts(Millis, String),
}

#[derive(Default)]
struct Line {
    time: Option<Millis>,
    kind: &'static str,
    id: String,
    invoice: Option<Reference>,
    counterparty: Option<Address>,
    is_debit: bool,
    amount: u128,
    customer: Option<String>,
}

/// The statement
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/statement.csv", tag = "Books", params(Period),
    responses((status = 200, description = "Payments, then payouts", body = String, content_type = "text/csv")),
)]
pub async fn download(
    State(merchant): Service,
    caller: Key,
    version: Version,
    period: Options<Period>,
) -> Result<Response, Error> {
    caller.needs(&[Scope::Read])?;
    let Query(period) = period?;
    respond(merchant, version, period).await
}

pub async fn respond(
    merchant: Arc<Merchant>,
    version: Version,
    Period { from, until, dated }: Period,
) -> Result<Response, Error> {
    if version < Version::HTTP_11 {
        return Err(Error::Invalid(
            "Over HTTP/1.0, a statement that broke off would look whole. In nginx, set `proxy_http_version 1.1`."
                .into(),
        ));
    }
    // A form sends an empty day for "any".
    let day =
        |day: Option<String>, any| day.filter(|day| !day.is_empty()).map_or(Ok(any), midnight);
    let period = [day(from, 0)?, day(until, i64::MAX)?];
    if period[0] >= period[1] {
        return Err(Error::Invalid(
            "`until` is the day after the last, so it must come after `from`.".into(),
        ));
    }
    merchant.caught_up(true).await?;
    if let (Dated::Made, Ok(until)) = (dated, Millis::try_from(period[1])) {
        patiently(|| check_reconciled(&merchant, until)).await?;
    }
    let check_ins = merchant.books.check_ins();
    let (credited, last) = match period[0] {
        0 => opened_with(&merchant).await?,
        _ => (0, i64::MAX as u64),
    };
    let pages = stream::try_unfold(Place::Header, move |place| {
        let merchant = merchant.clone();
        async move {
            let page = page(
                &merchant,
                period.map(Value::from),
                dated,
                (credited, last),
                place,
            )
            .await?;
            // Pages from before a restore and from after it do not add up.
            merchant.caught_up(false).await?;
            let is_unbroken = merchant.books.check_ins() == check_ins;
            is_unbroken.then_some(page).ok_or(Error::CatchingUp)
        }
    });
    let kind = [(CONTENT_TYPE, "text/csv; charset=utf-8")];
    Ok((kind, Body::from_stream(pages)).into_response())
}

/// Refuses a period that has ended until the books have been compared with a quorum since. After an outage they may not
/// yet hold its last payments.
async fn check_reconciled(merchant: &Merchant, until: Millis) -> Result<(), Error> {
    let reconciled_at = merchant.books.totals().await?.reconciled_at;
    let is_known = until > now() || reconciled_at >= Some(until);
    is_known.then_some(()).ok_or(Error::CatchingUp)
}

/// The part of the opening balance that is not among the payments, and the number of the last payment that this is true
/// of. A later one may be another part of it.
async fn opened_with(merchant: &Merchant) -> Result<(u128, u64), Error> {
    let (totals, is_exact) = checked_totals(merchant, READ_TIMEOUT).await?;
    let credited = totals.opening_balance - totals.counted_twice;
    let opened_with = (credited, totals.era + totals.payments);
    is_exact.then_some(opened_with).ok_or(Error::CatchingUp)
}

fn midnight(day: String) -> Result<i64, Error> {
    let time = format!("{day}T00:00Z").parse::<Timestamp>();
    let time = time.or(Err(Error::Invalid("Write a day as 2027-01-31.".into())))?;
    Ok(time.as_millisecond())
}

async fn page(
    merchant: &Merchant,
    [from, until]: [Value; 2],
    dated: Dated,
    (credited, last): (u128, u64),
    place: Place,
) -> Result<Option<(Vec<u8>, Place)>, Error> {
    let books = &merchant.books;
    let (lines, next): (Vec<_>, _) = match place {
        Place::Header if from == 0 => return Ok(Some((HEADER.into(), Place::Opening))),
        Place::Header => return Ok(Some((HEADER.into(), Place::Payments(0)))),
        Place::Opening => (
            opening(merchant, credited).await?.into_iter().collect(),
            Place::Payments(0),
        ),
        Place::Payments(after) => {
            let payments: Vec<Payment> = books
                .select(&dated.payments(), &[from, until, after.into(), last.into()])
                .await?;
            let next = payments.last().map(|last| Place::Payments(last.number));
            let lines = payments
                .into_iter()
                .map(|payment| Line::of_payment(merchant, payment, dated));
            (
                lines.collect(),
                next.unwrap_or(Place::Payouts(0, String::new())),
            )
        }
        Place::Payouts(time, id) => {
            let payouts: Vec<Payout> = books
                .select(&dated.payouts(), &[from, until, json!(time), json!(id)])
                .await?;
            let Some(last) = payouts.last() else {
                return Ok(None);
            };
            let next = Place::Payouts(dated.payout(last).unwrap_or_default(), last.id.to_string());
            (
                payouts
                    .into_iter()
                    .map(|payout| Line::of_payout(payout, dated))
                    .collect(),
                next,
            )
        }
    };
    Ok(Some((write(merchant, lines).await?, next)))
}

/// What the account held when the books were opened, less any part of that which they list as payments.
async fn opening(merchant: &Merchant, credited: u128) -> Result<Option<Line>, Error> {
    let spent = merchant.books.standing().await?.treasury.opening_spent;
    let line = Line {
        kind: "opening",
        is_debit: spent > credited,
        amount: credited.abs_diff(spent),
        ..Line::default()
    };
    Ok((line.amount > 0).then_some(line))
}

async fn write(merchant: &Merchant, lines: Vec<Line>) -> Result<Vec<u8>, Error> {
    let ids: Vec<_> = lines.iter().filter_map(|line| line.invoice).collect();
    let invoices: Vec<Invoice> = merchant.books.find(&ids).await?;
    let orders: HashMap<_, _> = invoices
        .into_iter()
        .filter_map(|invoice| Some((invoice.id, invoice.order_id?)))
        .collect();

    let decimals = merchant.client.network().genesis().decimals;
    let mut csv = csv::Writer::from_writer(Vec::new());
    for line in lines {
        let order = line.invoice.and_then(|invoice| orders.get(&invoice));
        let sign = if line.is_debit { "-" } else { "" };
        let row = (
            line.time.map(timestamp),
            line.kind,
            line.id,
            line.invoice,
            order.map(|order| inert(order)),
            line.counterparty,
            format!("{sign}{}", format_amount(line.amount, decimals)),
            line.customer.as_deref().map(inert),
        );
        csv.serialize(row)
            .expect("a row is flat, and a vector takes any write");
    }
    Ok(csv.into_inner().expect("a vector takes any write"))
}

/// `text`, in a form that a spreadsheet will not run as a formula. Taking off a first apostrophe gives it back.
fn inert(text: &str) -> String {
    if text.starts_with(['=', '+', '-', '@', '\'']) {
        format!("'{text}")
    } else {
        text.into()
    }
}

impl Line {
    fn of_payment(merchant: &Merchant, payment: Payment, dated: Dated) -> Self {
        Self {
            time: Some(dated.payment(&payment)),
            kind: payment_kind(merchant, &payment),
            id: payment.id,
            invoice: payment.invoice,
            counterparty: Some(payment.sender),
            is_debit: false,
            amount: payment.amount.into(),
            customer: payment.customer,
        }
    }

    fn of_payout(payout: Payout, dated: Dated) -> Self {
        Self {
            time: dated.payout(&payout),
            kind: payout.kind.into(),
            id: payout.id.to_string(),
            invoice: payout.invoice,
            counterparty: (payout.kind != PayoutKind::WrittenOff).then_some(payout.recipient),
            is_debit: true,
            amount: payout.amount.into(),
            customer: payout.customer,
        }
    }
}

/// What the statement calls `payment`.
pub fn payment_kind(merchant: &Merchant, payment: &Payment) -> &'static str {
    let cold = merchant.config.cold.as_ref();
    if payment.customer.is_some() {
        "deposit"
    } else if cold.is_some_and(|cold| cold.account == payment.sender) {
        "refill"
    } else if payment.sender == merchant.config.account {
        "upkeep"
    } else {
        "payment"
    }
}
