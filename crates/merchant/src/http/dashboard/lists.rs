//! The dashboard's lists, with their searches and their pages.

use super::{
    HOME, Verb,
    days::day_before,
    view::{Action, Page, Row, SECTIONS, Search, Table},
};
use crate::{
    Error, Invoice, Merchant, Payout, Scope,
    books::{Filter, Listed},
    caller::Caller,
    dates::{check_period, parse_time},
    records::{DepositLink, Payment},
};
use jiff::tz::Offset;
use reqwest::Url;

pub const ROWS_IN_A_LIST: usize = 50;

const INVOICE_STATUSES: &[&str] = &["open", "paid", "expired"];
const DEPOSIT_STATUSES: &[&str] = &["waiting", "allowed", "held", "released", "kept", "refunded"];
const PAYOUT_STATUSES: &[&str] = &[
    "awaiting_approval",
    "awaiting_funds",
    "unsigned",
    "signed",
    "confirmed",
    "cancelling",
    "cancelled",
];

pub fn newest(limit: usize) -> Filter {
    Filter {
        newest: true,
        limit: Some(limit),
        ..Filter::default()
    }
}

pub async fn list(
    merchant: &Merchant,
    caller: &Caller,
    section: &str,
    asked: Filter,
) -> Result<Page, Error> {
    let known = SECTIONS.into_iter().find(|(path, _)| *path == section);
    let (section, title) = known.ok_or(Error::NotFound("page"))?;
    let filter = Filter {
        // The form sends an empty status for "any".
        status: asked.status.filter(|status| !status.is_empty()),
        kind: (section == "refunds").then(|| "refund".into()),
        q: asked.q,
        after: asked.after,
        customer: asked.customer,
        invoice: asked.invoice,
        payment: asked.payment,
        from: asked.from,
        until: asked.until,
        attention: asked.attention,
        held: asked.held,
        pending: asked.pending,
        in_doubt: asked.in_doubt,
        ..newest(ROWS_IN_A_LIST)
    };

    let time = |text: &Option<String>| parse_time(text.as_deref(), Offset::UTC);
    check_period(time(&filter.from)?, time(&filter.until)?)?;

    let mut actions = Vec::new();
    let (table, hint, statuses) = match section {
        "invoices" => (
            page_of::<Invoice>(merchant, &filter).await?,
            "Order, description or id",
            INVOICE_STATUSES,
        ),
        "payments" => (
            page_of::<Payment>(merchant, &filter).await?,
            "Order, sender, customer or id",
            DEPOSIT_STATUSES,
        ),
        "deposit-links" => (
            page_of::<DepositLink>(merchant, &filter).await?,
            "Customer or reference",
            &[][..],
        ),
        _ => {
            let payouts = merchant.books.list::<Payout>(&filter).await?;
            actions.extend(vouch_for_all(caller, &payouts));
            (
                order_first(merchant, &filter, payouts).await?,
                "Order, recipient, customer or id",
                PAYOUT_STATUSES,
            )
        }
    };

    Ok(Page {
        section: Some(section),
        title: match (filter.customer, filter.invoice, filter.payment) {
            (Some(customer), ..) => format!("{title} of {customer}"),
            (_, Some(_), _) => format!("{title} of one invoice"),
            (.., Some(_)) => format!("{title} of one payment"),
            _ => title.into(),
        },
        search: Some(Search {
            words: filter.q.unwrap_or_default(),
            hint,
            status: filter.status.unwrap_or_default(),
            statuses,
            attention: match section {
                "invoices" => Some(("Only underpaid, overpaid or late", filter.attention)),
                "payments" => Some(("Only unmatched or held", filter.attention)),
                _ => None,
            },
            period: (section == "payments").then(|| {
                (
                    filter.from.unwrap_or_default(),
                    filter
                        .until
                        .as_deref()
                        .and_then(day_before)
                        .unwrap_or_default(),
                )
            }),
        }),
        actions,
        tables: vec![table],
        ..Page::default()
    })
}

/// The button that says that each of `payouts` was paid, if all are in doubt, and `caller` may.
fn vouch_for_all(caller: &Caller, payouts: &[Payout]) -> Option<Action> {
    let may_vouch = |payout: &Payout| payout.is_in_doubt() && is_second_key(caller, payout);
    (!payouts.is_empty() && payouts.iter().all(may_vouch)).then(|| {
        let ids = Vec::from_iter(payouts.iter().map(|payout| payout.id.to_string()));
        let warning = "Each payout on this page is confirmed on your word. Check with their recipients first.";
        Action::new(Verb::MarkAllPaid, ids.join(" "), "All these were paid", warning)
    })
}

pub fn is_second_key(caller: &Caller, payout: &Payout) -> bool {
    caller.has(Scope::Approve) && payout.needs_second_key(caller.name()).is_ok()
}

async fn page_of<R: Listed + Row>(merchant: &Merchant, filter: &Filter) -> Result<Table, Error> {
    let records = merchant.books.list::<R>(filter).await?;
    order_first(merchant, filter, records).await
}

/// The table of `records`. If the search names an order, its own records lead the first page, and are on no other.
async fn order_first<R: Listed + Row>(
    merchant: &Merchant,
    filter: &Filter,
    mut records: Vec<R>,
) -> Result<Table, Error> {
    let table = table_of(merchant, filter, &records).await?;
    let order = filter
        .q
        .as_deref()
        .map(str::trim)
        .filter(|it| !it.is_empty());
    let Some(order) = order.filter(|_| R::FILTERS.contains(&"order_id")) else {
        return Ok(table);
    };
    let exact = Filter {
        order_in_any_case: Some(order.into()),
        q: None,
        after: None,
        ..filter.clone()
    };
    let own = merchant.books.list::<R>(&exact).await?;
    records.retain(|record| own.iter().all(|it| it.cursor() != record.cursor()));
    if filter.after.is_none() {
        records.splice(..0, own);
    }
    Ok(Table {
        more: table.more,
        ..Table::of("", merchant, &records).await?
    })
}

pub async fn table_of<R: Listed + Row>(
    merchant: &Merchant,
    filter: &Filter,
    records: &[R],
) -> Result<Table, Error> {
    let older = records.get(ROWS_IN_A_LIST - 1).map(|last| {
        let mut url = Url::parse("http://any").expect("this is a URL");
        let texts = [
            ("customer", &filter.customer),
            ("invoice", &filter.invoice),
            ("payment", &filter.payment),
            ("from", &filter.from),
            ("until", &filter.until),
        ];
        url.query_pairs_mut()
            .extend_pairs(
                texts
                    .iter()
                    .filter_map(|(name, text)| Some((name, text.as_ref()?))),
            )
            .append_pair("attention", &filter.attention.to_string())
            .append_pair("q", filter.q.as_deref().unwrap_or_default())
            .append_pair("status", filter.status.as_deref().unwrap_or_default())
            .append_pair("held", &filter.held.to_string())
            .append_pair("pending", &filter.pending.to_string())
            .append_pair("in_doubt", &filter.in_doubt.to_string())
            .append_pair("after", &last.cursor());
        ("Older", format!("?{}", url.query().unwrap_or_default()))
    });
    Ok(Table {
        more: older,
        ..Table::of("", merchant, records).await?
    })
}

/// `table` under `title`, with its older rows on the pages of `list`.
pub fn continued_in(list: &str, title: &'static str, table: Table) -> Table {
    let more = table
        .more
        .map(|(words, query)| (words, format!("{HOME}{list}{query}")));
    Table {
        title,
        more,
        ..table
    }
}
