//! The parts that every page of the dashboard is made of, and how each record looks as a row.

use super::{HOME, session::Session};
use crate::{
    Error, Invoice, Merchant, Payout, PayoutStatus, Status,
    books::ID_START,
    owed::OddMoney,
    records::{DepositLink, DepositStatus, Payment, PaymentKind},
};
use askama::Template;
use lantern_protocol::{Millis, Reference};
use serde::{Deserialize, Serialize};
use std::fmt::Display;

/// The navigation: each section's path, and its name.
pub const SECTIONS: [(&str, &str); 6] = [
    ("", "Overview"),
    ("invoices", "Invoices"),
    ("payments", "Payments"),
    ("refunds", "Refunds"),
    ("payouts", "Payouts"),
    ("deposit-links", "Deposit links"),
];

#[derive(Template)]
#[template(path = "dashboard/page.html")]
pub struct Frame<'a> {
    pub merchant: &'a Merchant,
    pub session: &'a Session,
    pub page: Page,
}

impl Frame<'_> {
    /// What a browser takes for an amount. It keeps the form open if that is mistyped.
    fn amount_pattern(&self) -> String {
        let decimals = self.merchant.client.network().genesis().decimals;
        format!(r" *[0-9]*(\.[0-9]{{0,{decimals}}})? *")
    }
}

#[derive(Default)]
pub struct Page {
    /// The path of the section that it belongs to.
    pub section: Option<&'static str>,
    /// Its own path, if it shows one record. A form that is refused comes back to it.
    pub path: String,
    /// What kind of record it shows, above the title.
    pub eyebrow: &'static str,
    pub title: String,
    pub badges: Vec<Cell>,
    /// Whether it is about to change, and so reloads itself.
    pub is_live: bool,
    pub notices: Vec<Notice>,
    pub tiles: Vec<(&'static str, Cell)>,
    pub search: Option<Search>,
    pub actions: Vec<Action>,
    pub facts: Vec<(String, Cell)>,
    pub tables: Vec<Table>,
}

pub struct Notice {
    pub text: String,
    pub href: Option<String>,
}

impl Notice {
    pub fn new(text: impl Display, href: impl Display) -> Self {
        Self {
            text: text.to_string(),
            href: Some(href.to_string()).filter(|href| href != HOME),
        }
    }
}

pub struct Search {
    pub words: String,
    pub hint: &'static str,
    pub status: String,
    pub statuses: &'static [&'static str],
    /// The box that picks what needs attention: its words, and whether it is ticked.
    pub attention: Option<(&'static str, bool)>,
    /// The first day and the last, for a list that has dates.
    pub period: Option<(String, String)>,
}

/// A button that opens a form, so that nothing happens on one click.
pub struct Action {
    pub verb: Verb,
    pub id: String,
    pub label: String,
    pub explanation: String,
    pub confirmation: &'static str,
    /// What the form's amount starts as, if it has one.
    pub amount: Option<String>,
    /// The form's idempotency key.
    pub key: String,
    /// What the form was drawn from, if it could do harm once that has changed.
    pub basis: String,
    /// Whether its form starts open, as after a refusal.
    pub is_open: bool,
}

impl Action {
    pub fn new(verb: Verb, id: impl Display, label: &str, explanation: impl Display) -> Self {
        Self {
            verb,
            id: id.to_string(),
            label: label.into(),
            explanation: explanation.to_string(),
            confirmation: match verb {
                Verb::Refund => "Send refund",
                Verb::Approve | Verb::PayAnyway => "Approve and send",
                Verb::MarkPaid => "Mark as paid",
                Verb::CancelInvoice | Verb::CancelPayout => "Yes, cancel it",
                Verb::Release => "Release and credit",
                Verb::Halt => "Halt now",
                Verb::KeepInvoice | Verb::KeepPayment => "Yes, keep it",
                Verb::AcceptHold => "Accept",
                Verb::CloseLine => "Close it",
                Verb::MarkAllPaid => "Confirm them all",
                Verb::Resume => "Resume now",
            },
            amount: None,
            basis: String::new(),
            is_open: false,
            key: format!("dashboard-{:032x}", rand::random::<u128>()),
        }
    }
}

#[derive(Default)]
pub struct Table {
    pub title: &'static str,
    pub columns: &'static [&'static str],
    pub rows: Vec<Vec<Cell>>,
    /// A link below it: its words, and where it leads.
    pub more: Option<(&'static str, String)>,
}

impl Table {
    pub async fn of<R: Row>(
        title: &'static str,
        merchant: &Merchant,
        records: &[R],
    ) -> Result<Self, Error> {
        let ids = Vec::from_iter(records.iter().filter_map(R::invoice));
        let invoices = merchant.books.find::<Invoice>(&ids).await?;
        let mut rows = Vec::new();
        for record in records {
            let invoice = invoices.iter().find(|it| record.invoice() == Some(it.id));
            let order = invoice.and_then(|it| it.order_id.as_deref());
            rows.push(record.cells(merchant, order).await?);
        }
        Ok(Self {
            title,
            columns: R::COLUMNS,
            rows,
            more: None,
        })
    }
}

#[derive(Template, Default)]
#[template(path = "dashboard/cell.html")]
pub struct Cell {
    text: String,
    /// Its CSS classes.
    pub style: &'static str,
    href: Option<String>,
}

impl Cell {
    pub fn text(text: impl Display) -> Self {
        Self::styled(text, "")
    }

    pub fn styled(text: impl Display, style: &'static str) -> Self {
        Self {
            text: text.to_string(),
            style,
            href: None,
        }
    }

    /// An id or an address, whole.
    pub fn code(text: impl Display) -> Self {
        Self::styled(text, "code")
    }

    /// An id or an address, with its middle left out.
    pub fn short(text: impl Display) -> Self {
        let text = text.to_string();
        Self::code(format!("{}…{}", &text[..ID_START], &text[text.len() - 6..]))
    }

    pub fn money(merchant: &Merchant, units: impl Into<u128>) -> Self {
        Self::styled(merchant.money(units.into()), "money")
    }

    pub fn time(time: Millis) -> Self {
        let time = jiff::Timestamp::from_millisecond(time as i64).unwrap_or_default();
        Self::styled(time.strftime("%-d %b %Y, %H:%M:%S UTC"), "time")
    }

    /// `style` is `badge`, with perhaps `good`, `warn` or `busy`.
    pub fn badge(name: impl Serialize, style: &'static str) -> Self {
        Self::styled(
            in_words(serde_json::json!(name).as_str().unwrap_or_default()),
            style,
        )
    }

    pub fn link(self, list: &str, id: impl Display) -> Self {
        self.leading_to(format!("{HOME}{list}/{id}"))
    }

    pub fn leading_to(self, href: String) -> Self {
        Self {
            href: Some(href),
            ..self
        }
    }
}

/// `awaiting_funds` as "Awaiting funds".
pub fn in_words(name: &str) -> String {
    let mut words = name.replace('_', " ");
    if let Some(first) = words.get_mut(..1) {
        first.make_ascii_uppercase();
    }
    words
}

/// A record as a row. The first cell leads to its page, and the last is its amount.
pub trait Row: Sync {
    const COLUMNS: &[&str];

    /// The invoice whose money it is.
    fn invoice(&self) -> Option<Reference> {
        None
    }

    /// `order` is that invoice's.
    fn cells(
        &self,
        merchant: &Merchant,
        order: Option<&str>,
    ) -> impl Future<Output = Result<Vec<Cell>, Error>> + Send;

    /// What `after` must be for the page that follows it.
    fn cursor(&self) -> String;
}

/// `kind` in words, and the order that it is for.
fn kind_for(kind: &str, order: Option<&str>) -> Cell {
    Cell::text(match order {
        Some(order) => format!("{} · {order}", in_words(kind)),
        None => in_words(kind),
    })
}

pub fn invoice_badge(invoice: &Invoice, odd_money: OddMoney) -> Cell {
    let status = serde_json::json!(invoice.status);
    // The sums alone take one payer's refund for the next one's.
    let exception = match odd_money == OddMoney::default() {
        true => invoice.open_exception(),
        false => invoice.exception,
    };
    match (invoice.status, exception, invoice.hold) {
        (_, _, Some(_)) => Cell::badge("held", "badge warn"),
        _ if odd_money.kept > 0 && odd_money.owed == 0 && invoice.status != Status::Open => {
            Cell::badge(format!("{status}, kept").replace('"', ""), "badge")
        }
        (_, Some(exception), _) => {
            let both = format!("{status}, {}", serde_json::json!(exception));
            Cell::badge(both.replace('"', ""), "badge warn")
        }
        _ if invoice.received > 0 && invoice.refunded == invoice.received => {
            Cell::badge("refunded", "badge")
        }
        (Status::Paid, ..)
            if invoice.refunded > invoice.received.saturating_sub(invoice.amount.into()) =>
        {
            Cell::badge("partly_refunded", "badge good")
        }
        (Status::Paid, ..) => Cell::badge(status, "badge good"),
        (Status::Open, ..) => Cell::badge(status, "badge busy"),
        (Status::Expired, ..) => Cell::badge(status, "badge"),
    }
}

pub async fn payment_badge(merchant: &Merchant, payment: &Payment) -> Result<Cell, Error> {
    let is_unmatched = payment.kind() == PaymentKind::Payment && payment.invoice.is_none();
    Ok(match payment.deposit_status {
        _ if payment.refunded == payment.amount => Cell::badge("refunded", "badge"),
        Some(status @ DepositStatus::Waiting) => Cell::badge(status, "badge busy"),
        Some(status @ DepositStatus::Held) => Cell::badge(status, "badge warn"),
        Some(status @ (DepositStatus::Kept | DepositStatus::Refunded)) => {
            Cell::badge(status, "badge")
        }
        _ if is_unmatched && merchant.books.is_kept(payment).await? => Cell::badge("kept", "badge"),
        _ if is_unmatched => Cell::badge("unmatched", "badge warn"),
        _ if payment.refunded > 0 => Cell::badge("partly_refunded", "badge good"),
        Some(status @ DepositStatus::Released) => Cell::badge(status, "badge good"),
        _ => Cell::badge("received", "badge good"),
    })
}

pub fn payout_badge(payout: &Payout) -> Cell {
    let style = match payout.status {
        PayoutStatus::Confirmed => "badge good",
        PayoutStatus::Cancelled => "badge",
        _ if payout.problem.is_some() => "badge warn",
        _ => "badge busy",
    };
    Cell::badge(payout.status, style)
}

pub fn invoice_name(invoice: &Invoice) -> &str {
    if invoice.description.is_empty() {
        "Invoice"
    } else {
        &invoice.description
    }
}

impl Row for Invoice {
    const COLUMNS: &[&str] = &["For", "Order", "Opened", "Status", "Amount"];

    async fn cells(&self, merchant: &Merchant, _: Option<&str>) -> Result<Vec<Cell>, Error> {
        Ok(vec![
            Cell::text(invoice_name(self)).link("invoices", self.id),
            self.order_id
                .as_ref()
                .map_or_else(|| Cell::short(self.id), Cell::text),
            Cell::time(self.created_at),
            invoice_badge(self, merchant.books.odd_money(self).await?),
            Cell::money(merchant, self.amount),
        ])
    }

    fn cursor(&self) -> String {
        self.id.to_string()
    }
}

impl Row for Payment {
    const COLUMNS: &[&str] = &["Kind", "From", "Made", "Status", "Amount"];

    fn invoice(&self) -> Option<Reference> {
        self.invoice
    }

    async fn cells(&self, merchant: &Merchant, order: Option<&str>) -> Result<Vec<Cell>, Error> {
        let kind = match self.kind() {
            _ if self.depositor.is_some() => "deposit",
            PaymentKind::Payment if self.invoice.is_some() => "sale",
            kind => kind.into(),
        };
        let status = payment_badge(merchant, self).await?;
        Ok(vec![
            kind_for(kind, order).link("payments", &self.id),
            self.depositor
                .as_ref()
                .map_or_else(|| Cell::short(self.sender), Cell::text),
            Cell::time(self.made_at),
            status,
            Cell::money(merchant, self.amount),
        ])
    }

    fn cursor(&self) -> String {
        self.number.to_string()
    }
}

impl Row for Payout {
    const COLUMNS: &[&str] = &["Kind", "To", "Asked for", "Status", "Amount"];

    fn invoice(&self) -> Option<Reference> {
        self.invoice
    }

    async fn cells(&self, merchant: &Merchant, order: Option<&str>) -> Result<Vec<Cell>, Error> {
        Ok(vec![
            kind_for(self.kind.into(), order).link("payouts", self.id),
            self.customer
                .as_ref()
                .map_or_else(|| Cell::short(self.recipient), Cell::text),
            Cell::time(self.created_at),
            payout_badge(self),
            Cell::money(merchant, self.amount),
        ])
    }

    fn cursor(&self) -> String {
        self.id.to_string()
    }
}

impl Row for DepositLink {
    const COLUMNS: &[&str] = &["Customer", "Reference", "Made", "Use", "Received"];

    async fn cells(&self, merchant: &Merchant, _: Option<&str>) -> Result<Vec<Cell>, Error> {
        let usage = if self.received > 0 {
            Cell::badge("used", "badge good")
        } else {
            Cell::badge("unused", "badge")
        };
        Ok(vec![
            Cell::text(&self.customer).link("deposit-links", self.id),
            Cell::short(self.id),
            Cell::time(self.created_at),
            usage,
            Cell::money(merchant, self.received),
        ])
    }

    fn cursor(&self) -> String {
        self.id.to_string()
    }
}

/// What a button does.
#[derive(Clone, Copy, PartialEq, Deserialize, strum::Display)]
pub enum Verb {
    Refund,
    CancelInvoice,
    Approve,
    MarkPaid,
    MarkAllPaid,
    PayAnyway,
    CloseLine,
    KeepInvoice,
    KeepPayment,
    Release,
    AcceptHold,
    CancelPayout,
    Halt,
    Resume,
}
