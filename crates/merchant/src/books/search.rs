//! Listing and searching. The API and the dashboard ask the same questions, through [`Filter`].
//!
//! A page starts after a record, never at an offset, so it costs the same however deep it is, and records
//! that arrive meanwhile shift nothing. The order is that of commits, so whoever follows a list misses nothing.

use super::{
    Books, Concern, HELD, IN_DOUBT, PAGE, PENDING, Record, lane_notes::note, undismissed,
    words::Matcher,
};
use crate::{
    Error, Invoice, Payout, PayoutKind, PayoutStatus, Status,
    dates::parse_time,
    records::{DepositLink, DepositStatus, Payment, check_text},
};
use jiff::tz::Offset;
use lantern_protocol::{Address, Reference};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use utoipa::IntoParams;

/// The most words in a search. Each is a pass over every text.
const MAX_WORDS: usize = 16;

/// The shortest word that is looked for inside ids, which is as much as the dashboard shows of one. Any id has a `7`.
pub const ID_START: usize = 10;

/// Which records to list. All conditions must hold.
#[derive(Clone, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// An id or an address, whole or shortened, or a receipt. If it names no record, words in any case from a description, an order, a customer's name or
    /// metadata. Payments and refunds are found only by their whole order.
    /// A search for words reads records until the page is full, so in a large table prefer the exact filters.
    pub q: Option<String>,
    /// Invoices and payouts with this status, and payments with this `deposit_status`.
    pub status: Option<String>,
    /// Payouts of this kind.
    pub kind: Option<String>,
    /// Invoices, payments and refunds of this order.
    pub order_id: Option<String>,
    /// The same, in any case, which no index serves.
    #[serde(skip)]
    #[param(ignore)]
    pub order_in_any_case: Option<String>,
    /// Payments, payouts and deposit links of this customer.
    pub customer: Option<String>,
    /// Payments and refunds of this invoice.
    pub invoice: Option<String>,
    /// Refunds of this payment.
    pub payment: Option<String>,
    /// Payments made at this time or later: a day in UTC, or a time such as 2027-01-31T18:00:00+02:00.
    pub from: Option<String>,
    /// Payments made before this day or time.
    pub until: Option<String>,
    /// Invoices that were underpaid, overpaid or paid late, held deposits, and payments that match nothing, until they are refunded or dismissed.
    #[serde(default)]
    pub attention: bool,
    /// Invoices that are held open past their deadline.
    #[serde(default)]
    pub held: bool,
    /// Payouts that are neither confirmed nor cancelled.
    #[serde(default)]
    pub pending: bool,
    /// Payouts whose slots were written off, and of which nobody has said whether they were paid.
    #[serde(default)]
    pub in_doubt: bool,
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
    /// Whether it is ordered by its `number`. The others are by their `position`.
    const IS_NUMBERED: bool = false;
    /// The filters that apply to it.
    const FILTERS: &[&str];
    /// Each way in which an id or an address `{}` can pick it. Every one has an index.
    const BY_ID: &[&str];
    /// The columns that words are looked for in.
    const TEXTS: &[&str];
    /// The random ones, in which only a long word is.
    const IDS: &[&str] = &["id"];
    /// The condition under which it may need a person's attention, and the column that a dismissal notes.
    const ATTENTION: &str = "false";
    const FIGURE: &str = "amount";
    /// The condition under which its status is `{}`.
    const OF_STATUS: &str = "status = {}";
    /// The condition under which its order meets the comparison `{}`.
    const OF_ORDER: &str = "invoice IN (SELECT id FROM invoices WHERE order_id {})";

    /// Whether it does need attention.
    fn concern(
        &self,
        _books: &Books,
    ) -> impl Future<Output = Result<Option<Concern>, Error>> + Send {
        async { Ok(None) }
    }

    /// Refuses a status that no such record can have.
    fn check_status(_status: &str) -> Result<(), Error> {
        Ok(())
    }
}

impl Listed for Invoice {
    const FILTERS: &[&str] = &["status", "order_id", "held", "attention"];
    // A refund takes nothing from whoever pays after it, which the sums do not show.
    const ATTENTION: &str = "exception IS NOT NULL AND (CAST(received AS NUMERIC) - CAST(refunded AS NUMERIC) \
        > CASE status WHEN 'paid' THEN CAST(amount AS NUMERIC) ELSE 0 END \
        OR EXISTS (SELECT 1 FROM payouts JOIN payments ON payments.invoice = payouts.invoice \
        WHERE payouts.invoice = invoices.id AND payouts.created_at < payments.made_at))";
    const FIGURE: &str = "received";
    const OF_ORDER: &str = "order_id {}";
    const BY_ID: &[&str] = &[
        "id IN {}",
        "order_id IN {}",
        "id = (SELECT invoice FROM payments WHERE id IN {})",
    ];
    const TEXTS: &[&str] = &["description", "order_id", "metadata"];

    async fn concern(&self, books: &Books) -> Result<Option<Concern>, Error> {
        books.invoice_concern(self).await
    }

    fn check_status(status: &str) -> Result<(), Error> {
        check_name::<Status>("status", status)
    }
}

impl Listed for Payment {
    const IS_NUMBERED: bool = true;
    const OF_STATUS: &str = "deposit_status = {}";
    const FILTERS: &[&str] = &[
        "status",
        "order_id",
        "customer",
        "invoice",
        "from",
        "until",
        "attention",
    ];
    const ATTENTION: &str = "invoice IS NULL AND customer IS NULL AND refunded <> amount";
    const BY_ID: &[&str] = &[
        "id IN {}",
        "sender IN {}",
        "invoice IN {}",
        "customer IN {}",
        "(invoice IS NULL AND reference IN {})",
    ];
    const TEXTS: &[&str] = &["depositor"];
    const IDS: &[&str] = &["id", "reference", "sender"];

    async fn concern(&self, books: &Books) -> Result<Option<Concern>, Error> {
        books.payment_concern(self).await
    }

    fn check_status(status: &str) -> Result<(), Error> {
        check_name::<DepositStatus>("status", status)
    }
}

impl Listed for Payout {
    const FILTERS: &[&str] = &[
        "status", "kind", "order_id", "customer", "invoice", "payment", "pending", "in_doubt",
    ];
    const BY_ID: &[&str] = &[
        "id IN {}",
        "recipient IN {}",
        "invoice IN {}",
        "payment IN {}",
        "customer IN {}",
    ];
    const TEXTS: &[&str] = &["customer", "metadata"];
    const IDS: &[&str] = &["id", "recipient"];

    async fn concern(&self, books: &Books) -> Result<Option<Concern>, Error> {
        books.payout_concern(self).await
    }

    fn check_status(status: &str) -> Result<(), Error> {
        check_name::<PayoutStatus>("status", status)
    }
}

impl Listed for DepositLink {
    const FILTERS: &[&str] = &["customer"];
    const BY_ID: &[&str] = &["id IN {}", "customer IN {}"];
    const TEXTS: &[&str] = &["customer", "metadata"];
}

/// Refuses a `name` that `T` does not have, since an empty list would pass for an answer.
fn check_name<T: DeserializeOwned>(filter: &str, name: &str) -> Result<(), Error> {
    let parsed = serde_json::from_value::<T>(name.into());
    parsed
        .map(drop)
        .map_err(|error| Error::Invalid(format!("`{filter}`: {error}.")))
}

/// The name under which the books keep the place in its list of a record that they have deleted.
pub(super) fn place_of<R: Record>(id: &str) -> String {
    format!("place in {} of {id}", R::TABLE).replace('\0', " ")
}

/// An id or an address as the books write it, if `text` is one.
fn as_id(text: &str) -> Option<String> {
    let text = text.to_lowercase();
    let is_id = Payment::slot_of(&text).is_some()
        || text.parse::<Reference>().is_ok()
        || text.parse::<Address>().is_ok();
    Payment::slot_of(&text)
        .filter(|_| text.matches('-').count() == 1)
        .map(Payment::id_of)
        .or(is_id.then_some(text))
}

/// The two ends of an id or an address whose middle is left out, as pages show them.
fn as_shortened(word: &str) -> Option<(&str, &str)> {
    let (start, end) = word.split_once('…').or(word.split_once("..."))?;
    (start.len().min(end.len()) >= 4).then_some((start, end))
}

impl Filter {
    /// The same, with names and ids in the case that the books have.
    fn in_our_case(&self) -> Self {
        let lower = |text: &Option<String>| text.as_deref().map(str::to_lowercase);
        Self {
            status: lower(&self.status),
            kind: lower(&self.kind),
            invoice: lower(&self.invoice),
            payment: lower(&self.payment),
            after: lower(&self.after),
            ..self.clone()
        }
    }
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
                self.terms.push(match column {
                    "order_id" => R::OF_ORDER.replace("{}", &format!("= {value}")),
                    "status" => R::OF_STATUS.replace("{}", &value),
                    _ => format!("{column} = {value}"),
                });
            }
        }

        filter.status.as_deref().map_or(Ok(()), R::check_status)?;
        if let Some(kind) = &filter.kind {
            check_name::<PayoutKind>("kind", kind)?;
        }

        for (name, text, comparison) in
            [("from", &filter.from, ">="), ("until", &filter.until, "<")]
        {
            if let Some(time) = parse_time(text.as_deref(), Offset::UTC)? {
                check(name)?;
                let time = self.bind(time);
                self.terms.push(format!("made_at {comparison} {time}"));
            }
        }

        for (name, is_set, term) in [
            ("attention", filter.attention, R::ATTENTION),
            ("held", filter.held, HELD),
            ("pending", filter.pending, PENDING),
            ("in_doubt", filter.in_doubt, IN_DOUBT),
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

        if R::IS_NUMBERED && filter.status.as_ref().is_some_and(|it| it != "allowed") {
            self.terms.push("deposit_status <> 'allowed'".into());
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

    /// Picks the records that `id` names. A caller's own names, such as orders, are matched as they were `written`.
    fn id<R: Listed>(&mut self, id: &str, written: &str) {
        let both = format!("({}, {})", self.bind(id), self.bind(written));
        let ways = Vec::from_iter(R::BY_ID.iter().map(|way| way.replace("{}", &both)));
        self.terms.push(format!("({})", ways.join(" OR ")));
    }

    /// The condition that a record's order is `order`, in any case.
    fn of_order<R: Listed>(&mut self, order: &str, matcher: Matcher) -> String {
        let pattern = self.bind(matcher.whole(order));
        R::OF_ORDER.replace("{}", &format!("{} {pattern}", matcher.operator()))
    }

    /// Picks the records that have each word of `text` in some text. Money does not name its order in an answer, so a part
    /// of an order must not find it.
    fn words<R: Listed>(&mut self, text: &str, matcher: Matcher) -> Result<(), Error> {
        let words = Vec::from_iter(text.split_whitespace());
        if words.is_empty() {
            return Ok(());
        }
        let mut terms = Vec::new();
        if words.len() > MAX_WORDS {
            return Err(Error::Invalid(format!(
                "A search has at most {MAX_WORDS} words."
            )));
        }
        for word in words {
            let contains = |column: &&str| {
                // Metadata is stored as JSON, which escapes these two.
                let stored = match *column {
                    "metadata" => word.replace('\\', "\\\\").replace('"', "\\\""),
                    _ => word.into(),
                };
                format!(
                    "{column} {} {}",
                    matcher.operator(),
                    self.bind(matcher.pattern(&stored))
                )
            };
            let ids = R::IDS.iter().filter(|_| word.len() >= ID_START);
            let mut ways = Vec::from_iter(R::TEXTS.iter().chain(ids).map(contains));
            if let Some((start, end)) = as_shortened(word) {
                let pattern = self.bind(matcher.with_ends(start, end));
                let has_ends = |column| format!("{column} {} {pattern}", matcher.operator());
                ways.extend(R::IDS.iter().map(has_ends));
            }
            terms.push(format!("({})", ways.join(" OR ")));
        }
        let mut ways = vec![terms.join(" AND ")];
        if R::FILTERS.contains(&"invoice") {
            ways.push(self.of_order::<R>(text, matcher));
        }
        self.terms.push(format!("({})", ways.join(" OR ")));
        Ok(())
    }
}

impl Books {
    /// Adds what `text` asks for. An id that names some record is looked up by index, and all else is searched for.
    async fn search<R: Listed>(
        &self,
        text: &str,
        conditions: &mut Conditions,
    ) -> Result<(), Error> {
        let pasted = self.id_for_pasted(text).await?;
        let text = pasted.as_deref().unwrap_or(text);
        check_text(&text.replace(char::is_control, " "))?;
        if let Some(id) = as_id(text) {
            let mut named = Conditions::default();
            named.id::<R>(&id, text);
            let clause = format!("WHERE {} LIMIT 1", named.terms.join(" AND "));
            if !self.select::<R>(&clause, &named.values).await?.is_empty() {
                conditions.id::<R>(&id, text);
                return Ok(());
            }
        }
        conditions.words::<R>(text, self.matcher())
    }

    fn matcher(&self) -> Matcher {
        match self.config.is_postgres() {
            true => Matcher::Regex,
            false => Matcher::Glob,
        }
    }

    /// One page of the records that `filter` picks.
    pub async fn list<R: Listed>(&self, filter: &Filter) -> Result<Vec<R>, Error> {
        if !filter.attention {
            return self.candidates(filter).await;
        }
        let limit = filter.limit.unwrap_or(PAGE).min(PAGE);
        let (mut filter, mut page) = (filter.clone(), Vec::new());
        while page.len() < limit {
            filter.limit = Some(limit - page.len());
            let candidates: Vec<R> = self.candidates(&filter).await?;
            let Some(last) = candidates.last().map(|last| json!(last)) else {
                break;
            };
            filter.after = match R::IS_NUMBERED {
                true => Some(last["number"].to_string()),
                false => last["id"].as_str().map(String::from),
            };
            for record in candidates {
                if record.concern(self).await?.is_some() {
                    page.push(record);
                }
            }
        }
        Ok(page)
    }

    /// The same, but with some that only seem to need attention.
    async fn candidates<R: Listed>(&self, filter: &Filter) -> Result<Vec<R>, Error> {
        let filter = &filter.in_our_case();
        let mut conditions = Conditions::default();
        conditions.filter::<R>(filter)?;
        if filter.attention {
            conditions.terms.push(undismissed(R::TABLE, R::FIGURE));
        }
        if filter.attention && R::TABLE == Payment::TABLE {
            // Refills and upkeep are meant to match nothing.
            for own in self.own_accounts() {
                let own = conditions.bind(own.to_string());
                conditions
                    .terms
                    .push(format!("(sender <> {own} OR deposit_status = 'held')"));
            }
        }
        if let Some(order) = &filter.order_in_any_case {
            let term = conditions.of_order::<R>(order, self.matcher());
            conditions.terms.push(term);
        }
        if let Some(text) = &filter.q {
            self.search::<R>(text.trim(), &mut conditions).await?;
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
                let last = match self.get::<R>(id).await {
                    Err(missing @ Error::NotFound(_)) => {
                        let kept: Option<Value> =
                            note(&mut *self.readers.acquire().await?, &place_of::<R>(id)).await?;
                        kept.ok_or(missing)?
                    }
                    found => json!(found?),
                };
                let position = conditions.bind(last["position"].clone());
                let time = conditions.bind(last["created_at"].clone());
                format!(
                    "(position, created_at, id) {beyond} ({position}, {time}, {})",
                    conditions.bind(id.as_str())
                )
            }
        };
        conditions.terms.push(start);

        let order = if R::IS_NUMBERED {
            format!("number {direction}")
        } else {
            format!("position {direction}, created_at {direction}, id {direction}")
        };
        let limit = conditions.bind(filter.limit.unwrap_or(PAGE).min(PAGE));
        let terms = conditions.terms.join(" AND ");
        let clause = format!("WHERE {terms} ORDER BY {order} LIMIT {limit}");
        if filter.q.is_some() || filter.order_in_any_case.is_some() {
            return self.scan(clause, conditions.values).await;
        }
        self.select(&clause, &conditions.values).await
    }
}
