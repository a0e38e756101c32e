//! The statement: every payment and confirmed payout of a period, in order of time, as CSV. It is streamed a page at a
//! time, and a failure breaks the connection, so a short statement never looks whole.

mod lines;
mod opening;
mod period;

use super::{Key, Options, Service};
use crate::{
    Error, Invoice, Merchant, Payout, Scope,
    books::PAGE,
    dates::{check_period, parse_offset, parse_time},
    now,
    records::Payment,
    timestamp,
};
use axum::{
    body::Body,
    extract::{Query, State},
    http::{Version, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt as _, stream};
use jiff::{Timestamp, tz::Offset};
use lantern_client::format_amount;
use lantern_protocol::Millis;
use lines::{Corrected, Line};
use opening::Opening;
use period::prepare;
use serde::Deserialize;
use serde_json::json;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};
use utoipa::{IntoParams, ToSchema};

const HEADER: &str = "time,type,id,invoice,order_id,counterparty,amount,customer\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The first day, such as 2027-01-01, or a time, such as 2027-01-01T18:00. Without it, the statement starts with
    /// what the account held when the books were opened.
    from: Option<String>,
    /// The day after the last, or the first time that is left out.
    until: Option<String>,
    /// The offset from UTC, such as +02:00, of each line's time, and of `from` and `until` unless they name their own.
    offset: Option<String>,
    /// Begin with a line of the type `opening` and end with one of the type `closing`, whose amounts are the balances then.
    #[serde(default)]
    balances: bool,
    /// Which time dates each line.
    #[serde(default)]
    #[param(inline)]
    dated: Dated,
}

/// A transfer has two times.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Dated {
    /// When it was made, by its receipt. One that the service learns of late joins an earlier day, so any day can change.
    Made,
    /// When the service recorded it. A day that has ended never changes.
    #[default]
    Recorded,
}

impl Dated {
    /// The time of a payment and that of a payout, in SQL.
    fn columns(self) -> [&'static str; 2] {
        match self {
            Self::Made => ["made_at", "coalesce(made_at, confirmed_at)"],
            Self::Recorded => ["created_at", "confirmed_at"],
        }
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

/// A statement that is being sent. It merges the payments with the payouts.
struct Statement {
    merchant: Arc<Merchant>,
    until: i64,
    offset: Offset,
    dated: Dated,
    has_closing: bool,
    /// The `first_number` of the last payment that counts.
    last: u64,
    payments: Side<u64>,
    credits: Side<u64>,
    payouts: Side<String>,
    corrected: Corrected,
    adjustments: VecDeque<Line>,
    /// The sum of the lines so far.
    balance: i128,
}

/// The lines of one table, in order of time.
struct Side<K> {
    read: VecDeque<Line>,
    /// The time and the key after which more are to be read, unless there are no more.
    after: Option<(Millis, K)>,
}

impl<K: Default> Side<K> {
    fn starting(from: Millis) -> Self {
        Self {
            read: VecDeque::new(),
            after: Some((from, K::default())),
        }
    }

    /// Where to read on, if the lines in hand might not fill a page.
    fn wanted(&mut self) -> Option<(Millis, K)> {
        self.after.take_if(|_| self.read.len() < PAGE)
    }
}

/// The statement
///
/// Scope: `read`.
#[utoipa::path(
    get, path = "/statement.csv", tag = "Books", params(Period),
    responses((status = 200, description = "Payments and payouts, in order of time", body = String, content_type = "text/csv")),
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
    Period {
        from,
        until,
        offset,
        balances,
        dated,
    }: Period,
) -> Result<Response, Error> {
    if version < Version::HTTP_11 {
        return Err(Error::Invalid(
            "Over HTTP/1.0, a statement that broke off would look whole. In nginx, set `proxy_http_version 1.1`."
                .into(),
        ));
    }
    let offset = parse_offset(offset.as_deref())?;
    let from = parse_time(from.as_deref(), offset)?.unwrap_or(0);
    let until = parse_time(until.as_deref(), offset)?.unwrap_or(i64::MAX);
    check_period(Some(from), Some(until))?;
    let from = Millis::try_from(from).unwrap_or(0);
    merchant.caught_up(true).await?;
    let check_ins = prepare(&merchant, from, until, dated).await?;
    let shows_balance = from == 0 || balances;
    let (opening, last) = Opening::of(&merchant, dated, shows_balance).await?;
    if balances {
        opening.check_known(&[from as i64, until])?;
    }
    let (opened_with, adjustments) = opening.split(from, until);
    let balance = match shows_balance {
        true => opened_with + moved_before(&merchant, from, dated, last).await?,
        false => 0,
    };
    let opening = (balances || balance != 0)
        .then(|| Line::of_balance("opening", (from > 0).then_some(from), balance));
    let opening = write(&merchant, offset, Vec::from_iter(opening)).await?;
    let head = [HEADER.as_bytes(), &opening].concat();

    let corrections = merchant.books.count_corrected().await?;
    let corrected = match dated {
        Dated::Made => Corrected::default(),
        Dated::Recorded => Corrected::read(&merchant.books, from, until).await?,
    };
    let statement = Statement {
        corrected,
        merchant,
        until,
        offset,
        dated,
        has_closing: balances,
        last,
        payments: Side::starting(from),
        credits: Side::starting(from),
        payouts: Side::starting(from),
        adjustments: Vec::from_iter(adjustments.into_iter().map(Line::of_adjustment)).into(),
        balance,
    };
    let pages = stream::try_unfold(Some(statement), move |statement| async move {
        let Some(mut statement) = statement else {
            return Ok(None);
        };
        let (page, has_more) = statement.page().await?;
        // Pages from before a restore or a correction, and from after it, do not add up.
        statement.merchant.caught_up(false).await?;
        let books = &statement.merchant.books;
        if books.check_ins() != check_ins || books.count_corrected().await? != corrections {
            return Err(Error::CatchingUp);
        }
        Ok(Some((page, has_more.then_some(statement))))
    });
    let body = Body::from_stream(stream::iter([Ok(head)]).chain(pages));
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}

/// What was received less what was sent, before `time`, with the payments up to the number `last`.
async fn moved_before(
    merchant: &Merchant,
    time: Millis,
    dated: Dated,
    last: u64,
) -> Result<i128, Error> {
    let books = &merchant.books;
    let [paid_in, paid_out] = dated.columns();
    let payments = format!("WHERE {paid_in} < $1 AND first_number <= $2");
    let payouts = format!("WHERE confirmed_at IS NOT NULL AND {paid_out} < $1");
    let received = books
        .sum::<Payment>(&payments, &[time.into(), last.into()])
        .await?;
    let sent = books.sum::<Payout>(&payouts, &[time.into()]).await?;
    Ok(received as i128 - sent as i128)
}

impl Statement {
    /// Reads until each side holds a page, or all that it has left.
    async fn read(&mut self) -> Result<(), Error> {
        let (merchant, dated) = (&self.merchant, self.dated);
        let [paid_in, paid_out] = dated.columns();
        if let Some((time, number)) = self.payments.wanted() {
            let clause = format!(
                "WHERE ({paid_in}, line_number) > ($1, $2) AND {paid_in} < $3 AND first_number <= $4 \
                 ORDER BY {paid_in}, line_number LIMIT {PAGE}"
            );
            let values = [
                json!(time),
                json!(number),
                json!(self.until),
                json!(self.last),
            ];
            for payment in merchant.books.select::<Payment>(&clause, &values).await? {
                self.payments.after = Some((dated.payment(&payment), payment.line_number));
                self.payments
                    .read
                    .push_back(Line::of_payment(payment, dated));
            }
        }
        if let (Some((time, number)), Dated::Recorded) = (self.credits.wanted(), dated) {
            let clause = format!(
                "WHERE credited_at IS NOT NULL AND (credited_at, line_number) > ($1, $2) AND credited_at < $3 \
                 AND first_number <= $4 ORDER BY credited_at, line_number LIMIT {PAGE}"
            );
            let values = [
                json!(time),
                json!(number),
                json!(self.until),
                json!(self.last),
            ];
            for deposit in merchant.books.select::<Payment>(&clause, &values).await? {
                self.credits.after = deposit.credited_at.map(|time| (time, deposit.line_number));
                self.credits.read.extend(Line::of_credit(deposit));
            }
        }
        if let Some((time, id)) = self.payouts.wanted() {
            let listed = match dated {
                Dated::Made => "confirmed_at IS NOT NULL",
                Dated::Recorded => "confirmed_at IS NOT NULL AND corrected_at IS NULL",
            };
            let clause = format!(
                "WHERE {listed} AND {paid_out} >= $1 AND ({paid_out}, id) > ($1, $2) \
                 AND {paid_out} < $3 ORDER BY {paid_out}, id LIMIT {PAGE}"
            );
            let values = [json!(time), json!(id), json!(self.until)];
            for payout in merchant.books.select::<Payout>(&clause, &values).await? {
                self.payouts.after = dated
                    .payout(&payout)
                    .map(|time| (time, payout.id.to_string()));
                self.payouts.read.push_back(Line::of_payout(payout, dated));
            }
        }
        Ok(())
    }

    /// The earliest line in hand. Money comes in before it goes out.
    fn next_line(&mut self) -> Option<Line> {
        let (payouts, first) = (&mut self.payouts.read, &mut self.corrected.first);
        let place = |lines: &VecDeque<Line>| lines.front().map(|it| (it.time, it.id.clone()));
        let going_out = match (place(first), place(payouts)) {
            (None, _) => payouts,
            (Some(one), Some(other)) if one > other => payouts,
            // What has been taken out of a write-off still counts in its line.
            (one, other) if one == other => {
                payouts[0].amount += first.pop_front()?.amount;
                payouts
            }
            _ => first,
        };
        let sides = [
            &mut self.payments.read,
            &mut self.credits.read,
            &mut self.adjustments,
            going_out,
            &mut self.corrected.later,
        ];
        let waiting = sides.into_iter().filter(|lines| !lines.is_empty());
        waiting.min_by_key(|lines| lines[0].time)?.pop_front()
    }

    /// The next page, and whether another follows.
    async fn page(&mut self) -> Result<(Vec<u8>, bool), Error> {
        self.read().await?;
        let mut lines = Vec::from_iter(std::iter::from_fn(|| self.next_line()).take(PAGE));
        self.balance += lines.iter().map(|line| line.amount).sum::<i128>();
        let has_more = lines.len() == PAGE;
        if !has_more && self.has_closing {
            let end = Millis::try_from(self.until)
                .ok()
                .filter(|&end| end <= now());
            lines.push(Line::of_balance("closing", end, self.balance));
        }
        Ok((write(&self.merchant, self.offset, lines).await?, has_more))
    }
}

fn local_time(time: Millis, offset: Offset) -> String {
    match Timestamp::from_millisecond(time as i64) {
        Ok(time) if offset != Offset::UTC => time.display_with_offset(offset).to_string(),
        _ => timestamp(time),
    }
}

async fn write(merchant: &Merchant, offset: Offset, lines: Vec<Line>) -> Result<Vec<u8>, Error> {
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
        let sign = if line.amount < 0 { "-" } else { "" };
        let row = (
            line.time.map(|time| local_time(time, offset)),
            line.kind,
            line.id,
            line.invoice,
            order.map(|order| inert(order)),
            line.counterparty,
            format!(
                "{sign}{}",
                format_amount(line.amount.unsigned_abs(), decimals)
            ),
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
