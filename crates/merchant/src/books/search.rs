//! Listing and searching. The API and the dashboard ask the same questions, through [`Filter`].
//!
//! A page starts after a record, never at an offset, so it costs the same however deep it is, and records
//! that arrive meanwhile shift nothing.

use super::{Books, HELD, PAGE, PENDING, Record};
use crate::{
    Error, Invoice, Payout,
    records::{DepositLink, Payment},
};
use lantern_protocol::{Address, Reference};
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;

/// Which records to list. All conditions must hold.
#[derive(Clone, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// An id or an address, or else words from a description, an order, a customer's name or metadata. A search
    /// for words reads records until the page is full, so in a large table prefer the exact filters.
    pub q: Option<String>,
    /// Invoices and payouts with this status.
    pub status: Option<String>,
    /// Payouts of this kind.
    pub kind: Option<String>,
    /// Invoices for this order.
    pub order_id: Option<String>,
    /// Payments, payouts and deposit links of this customer.
    pub customer: Option<String>,
    /// Payments and refunds of this invoice.
    pub invoice: Option<String>,
    /// Refunds of this payment.
    pub payment: Option<String>,
    /// Invoices that are held open past their deadline.
    #[serde(default)]
    pub held: bool,
    /// Payouts that are neither confirmed nor cancelled.
    #[serde(default)]
    pub pending: bool,
    /// Start with the newest, not the oldest.
    #[serde(default)]
    pub newest: bool,
    /// The last record of the page before: its `number` for a payment, and otherwise its `id`.
    pub after: Option<String>,
    /// The most to give: up to 1,000, which is the default.
    pub limit: Option<usize>,
}

/// A record that can be listed.
pub trait Listed: Record {
    /// Whether it is ordered by its `number`. The others are by their time of creation, and then their id.
    const IS_NUMBERED: bool = false;
    /// The filters that apply to it.
    const FILTERS: &[&str];
    /// Each way in which an id or an address `{}` can pick it. Every one has an index.
    const BY_ID: &[&str];
    /// The columns that words are looked for in.
    const TEXTS: &[&str];
}

impl Listed for Invoice {
    const FILTERS: &[&str] = &["status", "order_id", "held"];
    const BY_ID: &[&str] = &[
        "id = {}",
        "order_id = {}",
        "id = (SELECT invoice FROM payments WHERE id = {})",
    ];
    const TEXTS: &[&str] = &["id", "description", "order_id", "metadata"];
}

impl Listed for Payment {
    const IS_NUMBERED: bool = true;
    const FILTERS: &[&str] = &["customer", "invoice"];
    const BY_ID: &[&str] = &[
        "id = {}",
        "sender = {}",
        "invoice = {}",
        "customer = {}",
        "(invoice IS NULL AND reference = {})",
    ];
    const TEXTS: &[&str] = &["id", "customer", "reference"];
}

impl Listed for Payout {
    const FILTERS: &[&str] = &[
        "status", "kind", "customer", "invoice", "payment", "pending",
    ];
    const BY_ID: &[&str] = &[
        "id = {}",
        "recipient = {}",
        "invoice = {}",
        "payment = {}",
        "customer = {}",
    ];
    const TEXTS: &[&str] = &["id", "recipient", "customer", "metadata"];
}

impl Listed for DepositLink {
    const FILTERS: &[&str] = &["customer"];
    const BY_ID: &[&str] = &["id = {}", "customer = {}"];
    const TEXTS: &[&str] = &["id", "customer", "metadata"];
}

/// A `WHERE` clause under construction. What callers wrote goes only into `values`.
#[derive(Default)]
struct Conditions {
    terms: Vec<String>,
    values: Vec<Value>,
}

impl Conditions {
    /// The placeholder for `value`.
    fn bind(&mut self, value: impl Into<Value>) -> String {
        // PostgreSQL refuses a NUL in text, which would turn "nothing found" into a database error.
        self.values.push(match value.into() {
            Value::String(text) => text.replace('\0', "\u{fffd}").into(),
            number => number,
        });
        format!("${}", self.values.len())
    }

    fn filter<R: Listed>(&mut self, filter: &Filter) -> Result<(), Error> {
        let check = |name: &str| {
            let detail = format!("`{name}` does not apply to a list of {}s.", R::NAME);
            R::FILTERS
                .contains(&name)
                .then_some(())
                .ok_or(Error::Invalid(detail))
        };

        let columns = [
            ("status", &filter.status),
            ("kind", &filter.kind),
            ("order_id", &filter.order_id),
            ("customer", &filter.customer),
            ("invoice", &filter.invoice),
            ("payment", &filter.payment),
        ];
        for (column, value) in columns {
            if let Some(value) = value {
                check(column)?;
                let value = self.bind(value.as_str());
                self.terms.push(format!("{column} = {value}"));
            }
        }

        for (name, is_set, term) in [
            ("held", filter.held, HELD),
            ("pending", filter.pending, PENDING),
        ] {
            if is_set {
                check(name)?;
                self.terms.push(term.into());
            }
        }

        // These repeat what the filters imply, in the words of a partial index, so that the index is used.
        if filter
            .kind
            .as_ref()
            .is_some_and(|kind| kind != "withdrawal")
        {
            self.terms.push("kind <> 'withdrawal'".into());
        }

        let is_payout = R::FILTERS.contains(&"pending");
        if is_payout
            && filter
                .status
                .as_ref()
                .is_some_and(|status| status != "confirmed")
        {
            self.terms.push("confirmed_at IS NULL".into());
        }
        Ok(())
    }

    fn search<R: Listed>(&mut self, words: &str) {
        let address = words.split_once('-').map_or(words, |(sender, _)| sender);
        let is_id = words.parse::<Reference>().is_ok() || address.parse::<Address>().is_ok();

        let ways: Vec<_> = if is_id {
            let id = self.bind(words);
            R::BY_ID.iter().map(|way| way.replace("{}", &id)).collect()
        } else {
            let literal = words
                .replace('!', "!!")
                .replace('%', "!%")
                .replace('_', "!_");
            let pattern = self.bind(format!("%{literal}%"));
            let contains = |column| format!("lower({column}) LIKE lower({pattern}) ESCAPE '!'");
            R::TEXTS.iter().map(contains).collect()
        };
        self.terms.push(format!("({})", ways.join(" OR ")));
    }
}

impl Books {
    /// One page of the records that `filter` picks.
    pub async fn list<R: Listed>(&self, filter: &Filter) -> Result<Vec<R>, Error> {
        let mut conditions = Conditions::default();
        conditions.filter::<R>(filter)?;
        if let Some(words) = filter
            .q
            .as_deref()
            .map(str::trim)
            .filter(|words| !words.is_empty())
        {
            conditions.search::<R>(words);
        }

        let (beyond, direction) = if filter.newest {
            ("<", "DESC")
        } else {
            (">", "ASC")
        };

        let start = match &filter.after {
            None => "true".into(),
            Some(number) if R::IS_NUMBERED => {
                let invalid = Error::Invalid("`after` must be a `number`.".into());
                let number: u64 = number.parse().or(Err(invalid))?;
                format!("number {beyond} {}", conditions.bind(number))
            }
            Some(id) => {
                let last = json!(self.get::<R>(id).await?);
                let time = conditions.bind(last["created_at"].clone());
                format!(
                    "(created_at, id) {beyond} ({time}, {})",
                    conditions.bind(id.as_str())
                )
            }
        };
        conditions.terms.push(start);

        let order = if R::IS_NUMBERED {
            format!("number {direction}")
        } else {
            format!("created_at {direction}, id {direction}")
        };
        let limit = conditions.bind(filter.limit.unwrap_or(PAGE).min(PAGE));
        let terms = conditions.terms.join(" AND ");
        let clause = format!("WHERE {terms} ORDER BY {order} LIMIT {limit}");
        self.select(&clause, &conditions.values).await
    }
}
