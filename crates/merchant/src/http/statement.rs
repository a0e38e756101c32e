//! The statement: every payment, then every confirmed refund, as CSV. It is streamed a page at a time,
//! and a failure breaks the connection, so a short statement never looks whole.

use super::Service;
use crate::{
    Error, Invoice, Merchant,
    records::{Payment, Refund},
    timestamp,
};
use axum::{
    body::Body,
    extract::{Query, State, rejection::QueryRejection},
    http::header::CONTENT_TYPE,
    response::IntoResponse,
};
use futures_util::stream;
use jiff::Timestamp;
use lantern_protocol::{Address, Millis, Reference};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::HashMap;

const HEADER: &str = "time,type,id,invoice,order_id,counterparty,amount\n";
const PAYMENTS: &str =
    "WHERE created_at >= $1 AND created_at < $2 AND number > $3 ORDER BY number LIMIT 1000";
const REFUNDS: &str = "WHERE confirmed_at >= $1 AND confirmed_at < $2 AND (confirmed_at, id) > ($3, $4) \
    ORDER BY confirmed_at, id LIMIT 1000";

/// Days in UTC: the first, and the one after the last.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    from: Option<String>,
    until: Option<String>,
}

/// What comes next.
enum Place {
    Header,
    Payments(u64),
    Refunds(Millis, String),
}

struct Line {
    time: Millis,
    is_refund: bool,
    id: String,
    invoice: Option<Reference>,
    counterparty: Address,
    amount: u64,
}

pub async fn download(
    State(merchant): Service,
    period: Result<Query<Period>, QueryRejection>,
) -> Result<impl IntoResponse, Error> {
    let Query(Period { from, until }) = period?;
    let period = [
        from.map_or(Ok(0), midnight)?,
        until.map_or(Ok(i64::MAX), midnight)?,
    ];
    let pages = stream::try_unfold(Place::Header, move |place| {
        let merchant = merchant.clone();
        async move { page(&merchant, period.map(Value::from), place).await }
    });
    Ok((
        [(CONTENT_TYPE, "text/csv; charset=utf-8")],
        Body::from_stream(pages),
    ))
}

fn midnight(day: String) -> Result<i64, Error> {
    let time = format!("{day}T00:00Z").parse::<Timestamp>();
    let time = time.or(Err(Error::Invalid("Write a day as 2027-01-31.".into())))?;
    Ok(time.as_millisecond())
}

async fn page(
    merchant: &Merchant,
    [from, until]: [Value; 2],
    place: Place,
) -> Result<Option<(Vec<u8>, Place)>, Error> {
    let (lines, next): (Vec<_>, _) = match place {
        Place::Header => return Ok(Some((HEADER.into(), Place::Payments(0)))),
        Place::Payments(after) => {
            let payments: Vec<Payment> = merchant
                .books
                .select(PAYMENTS, &[from, until, after.into()])
                .await?;
            let next = payments.last().map(|last| Place::Payments(last.number));
            (
                payments.into_iter().map(Line::from).collect(),
                next.unwrap_or(Place::Refunds(0, String::new())),
            )
        }
        Place::Refunds(time, id) => {
            let refunds: Vec<Refund> = merchant
                .books
                .select(REFUNDS, &[from, until, json!(time), json!(id)])
                .await?;
            let lines: Vec<_> = refunds.into_iter().map(Line::from).collect();
            let Some(next) = lines
                .last()
                .map(|last| Place::Refunds(last.time, last.id.clone()))
            else {
                return Ok(None);
            };
            (lines, next)
        }
    };
    Ok(Some((write(merchant, lines).await?, next)))
}

async fn write(merchant: &Merchant, lines: Vec<Line>) -> Result<Vec<u8>, Error> {
    let ids: Vec<_> = lines.iter().filter_map(|line| line.invoice).collect();
    let invoices: Vec<Invoice> = merchant.books.find(&ids).await?;
    let orders: HashMap<_, _> = invoices
        .into_iter()
        .filter_map(|it| Some((it.id, it.order_id?)))
        .collect();
    let mut csv = csv::Writer::from_writer(Vec::new());
    for Line {
        time,
        is_refund,
        id,
        invoice,
        counterparty,
        amount,
    } in lines
    {
        let order = invoice
            .and_then(|invoice| orders.get(&invoice))
            .map_or("", String::as_str);
        // A spreadsheet would run it as a formula.
        let order = if order.starts_with(['=', '+', '-', '@']) {
            format!("'{order}")
        } else {
            order.into()
        };
        let (kind, sign) = if is_refund {
            ("refund", "-")
        } else {
            ("payment", "")
        };
        let decimals = merchant.client.network().genesis().decimals;
        let amount = format!("{sign}{}", lantern_client::format_amount(amount, decimals));
        let row = (
            timestamp(time),
            kind,
            id,
            invoice,
            order,
            counterparty,
            amount,
        );
        csv.serialize(row)
            .expect("a row is flat, and a vector takes any write");
    }
    Ok(csv.into_inner().expect("a vector takes any write"))
}

impl From<Payment> for Line {
    fn from(
        Payment {
            id,
            sender,
            amount,
            invoice,
            created_at,
            ..
        }: Payment,
    ) -> Self {
        Self {
            time: created_at,
            is_refund: false,
            id,
            invoice,
            counterparty: sender,
            amount,
        }
    }
}

impl From<Refund> for Line {
    fn from(
        Refund {
            id,
            recipient,
            amount,
            invoice,
            confirmed_at,
            ..
        }: Refund,
    ) -> Self {
        let time = confirmed_at.unwrap_or_default();
        Self {
            time,
            is_refund: true,
            id: id.to_string(),
            invoice,
            counterparty: recipient,
            amount,
        }
    }
}
