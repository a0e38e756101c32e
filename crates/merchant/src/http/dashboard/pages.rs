//! What each page of the dashboard shows. A button appears only if the caller's key may use it.

use super::{
    HOME, Verb,
    days::day_before,
    view::{
        Action, Cell, Notice, Page, Row, SECTIONS, Search, Table, invoice_badge, invoice_name,
        payout_badge,
    },
};
use crate::{
    Error, Exception, Invoice, Merchant, Payout, PayoutKind, PayoutStatus, Scope, Status, Vouched,
    books::{Concern, Filter, Listed, TreasuryState},
    caller::Caller,
    dates::{check_period, parse_time},
    http::{health::troubles, payouts::TreasuryView},
    now,
    orders::scope_of,
    owed::{OddMoney, left_to_refund, refund_basis},
    records::{DepositLink, Metadata, Payment},
};
use jiff::tz::Offset;
use lantern_client::format_amount;
use lantern_protocol::Reference;
use reqwest::Url;
use serde_json::Value;

const ROWS_IN_A_LIST: usize = 50;
const ROWS_IN_THE_OVERVIEW: usize = 5;

const INVOICE_STATUSES: &[&str] = &["open", "paid", "expired"];
const PAYOUT_STATUSES: &[&str] = &[
    "awaiting_approval",
    "awaiting_funds",
    "unsigned",
    "signed",
    "confirmed",
    "cancelled",
];

fn newest(limit: usize) -> Filter {
    Filter {
        newest: true,
        limit: Some(limit),
        ..Filter::default()
    }
}

/// A record's fields, without those that it lacks.
#[derive(Default)]
struct Facts(Vec<(String, Cell)>);

impl Facts {
    fn with(mut self, name: &str, cell: impl Into<Option<Cell>>) -> Self {
        self.0.extend(cell.into().map(|cell| (name.into(), cell)));
        self
    }

    fn with_sum(self, name: &str, merchant: &Merchant, units: impl Into<u128>) -> Self {
        let units = units.into();
        self.with(name, (units > 0).then(|| Cell::money(merchant, units)))
    }

    fn with_kept(self, merchant: &Merchant, units: u128) -> Self {
        let words = format!("The shop has chosen to keep {}", merchant.money(units));
        self.with("Odd money", (units > 0).then(|| Cell::text(words)))
    }

    fn with_metadata(self, metadata: &Metadata) -> Self {
        let entries = metadata.0.iter();
        entries.fold(self, |facts, (name, text)| {
            facts.with(name, Cell::text(text))
        })
    }
}

pub async fn overview(merchant: &Merchant, caller: &Caller) -> Result<Page, Error> {
    let books = &merchant.books;
    // First, so that it names no later halt than the page shows.
    let basis = books.halt_basis().await?;
    let treasury = TreasuryView::of(merchant).await?;
    let own = books
        .sum::<Payment>("WHERE sender IN ($1, $2)", &own_accounts(merchant))
        .await?;
    let received = books.totals().await?.received.saturating_sub(own);

    let troubles = troubles(merchant).await?.into_iter();
    let mut notices: Vec<_> = troubles
        .map(|trouble| {
            let list = if trouble.see.contains('?') {
                trouble.see
            } else {
                ""
            };
            Notice::new(trouble.words, format!("{HOME}{list}"))
        })
        .collect();
    notices.extend(
        treasury
            .halted
            .iter()
            .map(|reason| Notice::new(reason, HOME)),
    );

    notices.extend(treasury.held.iter().map(|held| {
        let words = format!(
            "Lane {} has closed, and holds {} for transfers that may still go through. Payouts among them: {}.",
            held.lane,
            merchant.money(held.amount.0.into()),
            held.payouts.len()
        );
        Notice::new(&words, format!("{HOME}payouts?status=signed"))
    }));

    let is_signing = treasury.state == TreasuryState::Signing;
    let state = Cell::badge(
        treasury.state,
        if is_signing {
            "badge good"
        } else {
            "badge warn"
        },
    );
    let mut tiles = vec![
        ("Balance", Cell::money(merchant, treasury.balance)),
        (
            "Taken today (UTC)",
            Cell::money(merchant, taken_today(merchant).await?),
        ),
        ("Received in all", Cell::money(merchant, received)),
        (
            "Towards today's limit",
            Cell::money(merchant, treasury.spent_today),
        ),
        (
            "Treasury",
            if merchant.wallet.is_some() {
                state
            } else {
                Cell::badge("holds_no_key", "badge")
            },
        ),
    ];

    // The halt must stay within reach, so only the figures wait for a log that the books lack.
    let is_whole = treasury.state != TreasuryState::AwaitingInstances;
    tiles.retain(|(name, _)| is_whole || *name == "Treasury");
    let switch = if treasury.halted.is_some() {
        let warning =
            "First cancel every pending payout that was paid or cancelled before a restore.";
        Action {
            basis,
            ..Action::new(Verb::Resume, "", "Resume payouts", warning)
        }
    } else {
        Action::new(
            Verb::Halt,
            "",
            "Halt payouts",
            "Nothing more is signed until someone resumes.",
        )
    };

    Ok(Page {
        section: Some(""),
        title: "Overview".into(),
        notices,
        tiles,
        actions: caller
            .has(Scope::Operate)
            .then_some(switch)
            .into_iter()
            .collect(),
        tables: if is_whole {
            latest(merchant).await?
        } else {
            Vec::new()
        },
        ..Page::default()
    })
}

/// The shop's account and its cold one, whose payments are no takings.
fn own_accounts(merchant: &Merchant) -> [Value; 2] {
    let own = merchant.config.account;
    let cold = merchant
        .config
        .cold
        .as_ref()
        .map_or(own, |cold| cold.account);
    [own, cold].map(|account| account.to_string().into())
}

/// What others have paid since midnight in UTC, before any refunds.
async fn taken_today(merchant: &Merchant) -> Result<u128, Error> {
    const DAY_MS: u64 = 86_400_000;
    let midnight = now() / DAY_MS * DAY_MS;
    let [own, cold] = own_accounts(merchant);
    let values = [midnight.into(), (midnight + DAY_MS).into(), own, cold];
    let clause = "WHERE made_at >= $1 AND made_at < $2 AND sender NOT IN ($3, $4)";
    merchant.books.sum::<Payment>(clause, &values).await
}

/// The overview's tables, without those that would be empty.
async fn latest(merchant: &Merchant) -> Result<Vec<Table>, Error> {
    let books = &merchant.books;
    let awaiting = Filter {
        status: Some("awaiting_approval".into()),
        ..newest(ROWS_IN_THE_OVERVIEW)
    };
    let latest = newest(ROWS_IN_THE_OVERVIEW);
    let attention = Filter {
        attention: true,
        ..latest.clone()
    };
    let with_all = |table, list: &str| Table {
        more: Some(("See all", format!("{HOME}{list}"))),
        ..table
    };
    let mut tables = vec![
        with_all(
            Table::of(
                "Awaiting approval",
                merchant,
                &books.list::<Payout>(&awaiting).await?,
            )
            .await?,
            "payouts?status=awaiting_approval",
        ),
        with_all(
            Table::of(
                "Underpaid, overpaid or late",
                merchant,
                &books.list::<Invoice>(&attention).await?,
            )
            .await?,
            "invoices?attention=true",
        ),
        with_all(
            Table::of(
                "Unmatched payments",
                merchant,
                &books.list::<Payment>(&attention).await?,
            )
            .await?,
            "payments?attention=true",
        ),
        with_all(
            Table::of(
                "Latest invoices",
                merchant,
                &books.list::<Invoice>(&latest).await?,
            )
            .await?,
            "invoices",
        ),
        with_all(
            Table::of(
                "Latest payments",
                merchant,
                &books.list::<Payment>(&latest).await?,
            )
            .await?,
            "payments",
        ),
        with_all(
            Table::of(
                "Latest payouts",
                merchant,
                &books.list::<Payout>(&latest).await?,
            )
            .await?,
            "payouts",
        ),
    ];
    tables.retain(|table| !table.rows.is_empty());
    Ok(tables)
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
            &[][..],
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
                "payments" => Some(("Only unmatched", filter.attention)),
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

fn is_second_key(caller: &Caller, payout: &Payout) -> bool {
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

async fn table_of<R: Listed + Row>(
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

/// What the refund forms on a page are drawn from.
struct Refundable<'a> {
    invoice: Option<&'a Invoice>,
    forgotten: Vec<Payout>,
    dismissal: u128,
    odd_money: OddMoney,
}

impl<'a> Refundable<'a> {
    /// `any` is one of the payments of `invoice`, if it has one.
    async fn read(
        merchant: &Merchant,
        any: &Payment,
        invoice: Option<&'a Invoice>,
    ) -> Result<Self, Error> {
        let books = &merchant.books;
        // First, so that a form never names a later dismissal than its amount allows for.
        let dismissal = books.dismissal_of(any).await?;
        let forgotten = books.forgotten_refunds(any).await?;
        let odd_money = match invoice {
            Some(invoice) => books.odd_money_after(invoice, &forgotten).await?,
            None => OddMoney::default(),
        };
        Ok(Self {
            invoice,
            forgotten,
            dismissal,
            odd_money,
        })
    }

    /// The form that refunds `payment`, if anything is left of it, and `caller` may. It starts with no more than an overpaid
    /// invoice's excess, and with nothing that was kept, so that neither is given away unless someone types it.
    async fn form(
        &self,
        merchant: &Merchant,
        caller: &Caller,
        payment: &Payment,
        label: &str,
    ) -> Result<Option<Action>, Error> {
        let left = left_to_refund(payment, &self.forgotten);
        let offered = if merchant.books.is_kept(payment).await? {
            0
        } else if self
            .invoice
            .is_some_and(|it| it.exception == Some(Exception::Excess))
        {
            self.odd_money.owed.min(left.into())
        } else {
            left.into()
        };
        let decimals = merchant.client.network().genesis().decimals;
        let explanation = format!(
            "Up to {} can go back to {}. It cannot be undone.",
            merchant.money(left.into()),
            payment.sender
        );
        let form = Action {
            amount: Some(if offered > 0 {
                format_amount(offered, decimals)
            } else {
                String::new()
            }),
            basis: refund_basis(payment, self.invoice, &self.forgotten, self.dismissal),
            ..Action::new(Verb::Refund, &payment.id, label, explanation)
        };
        let is_closed = self.invoice.is_none_or(|it| it.status != Status::Open);
        let may = caller.has(Scope::Refunds) && merchant.wallet.is_some();
        Ok((left > 0 && is_closed && may).then_some(form))
    }
}

/// The button that dismisses `concern`, if there is one, and `caller` may.
fn dismissal(caller: &Caller, verb: Verb, concern: Option<Concern>) -> Option<Action> {
    let (scope, label, explanation) = match verb {
        Verb::AcceptHold => (
            Scope::Operate,
            "Stop warning of it",
            "It stays signed, and may still go through.",
        ),
        _ => (
            Scope::Refunds,
            "Keep the money",
            "It leaves the list for attention.",
        ),
    };
    let Concern { id, figure } = concern.filter(|_| caller.has(scope))?;
    Some(Action {
        basis: figure.to_string(),
        ..Action::new(verb, id, label, explanation)
    })
}

pub async fn invoice(merchant: &Merchant, caller: &Caller, id: &str) -> Result<Page, Error> {
    let invoice = merchant.invoice(id).await?;
    let its_own = Filter {
        invoice: Some(id.into()),
        ..newest(ROWS_IN_A_LIST)
    };
    let payments = merchant.books.list::<Payment>(&its_own).await?;
    let refunds = merchant.books.list::<Payout>(&its_own).await?;

    let mut actions = Vec::new();
    if let Some(any) = payments.first().filter(|_| invoice.status != Status::Open) {
        let refundable = Refundable::read(merchant, any, Some(&invoice)).await?;
        for (index, payment) in payments.iter().enumerate() {
            let label = match payments.len() {
                1 => "Refund".into(),
                _ => format!(
                    "Refund the payment of {} (row {})",
                    merchant.money(payment.amount.into()),
                    index + 1
                ),
            };
            actions.extend(refundable.form(merchant, caller, payment, &label).await?);
        }
    } else if invoice.status == Status::Open && caller.has(Scope::Invoices) {
        let explanation =
            "It expires now. Money that comes later is recorded, and can be refunded.";
        actions.push(Action::new(
            Verb::CancelInvoice,
            id,
            "Cancel invoice",
            explanation,
        ));
    }

    let concern = invoice.concern(&merchant.books).await?;
    actions.extend(dismissal(
        caller,
        Verb::KeepInvoice,
        concern.filter(|_| invoice.refunding == 0),
    ));
    let odd_money = merchant.books.odd_money(&invoice).await?;
    // While it is open, all that it has received may yet be odd.
    let kept = match invoice.status {
        Status::Open => merchant.books.dismissal(id).await?,
        _ => odd_money.kept,
    };
    let facts = Facts::default()
        .with("For", Cell::text(invoice_name(&invoice)))
        .with("Order", invoice.order_id.as_ref().map(Cell::text))
        .with_sum("Received", merchant, invoice.received)
        .with_sum("Refund pending", merchant, invoice.refunding)
        .with_sum("Refunded", merchant, invoice.refunded)
        .with_sum("Owed to its payers", merchant, odd_money.owed)
        .with_kept(merchant, kept)
        .with("Opened", Cell::time(invoice.created_at))
        .with("Deadline", Cell::time(invoice.expires_at))
        .with("Paid", invoice.paid_at.map(Cell::time))
        .with("Id", Cell::code(invoice.id))
        .with(
            "Payer's page",
            Cell::text("Open the checkout").leading_to(merchant.checkout_url(&invoice)),
        )
        .with_metadata(&invoice.metadata);
    let mut tables = vec![
        continued_in(
            "payments",
            "Payments",
            table_of(merchant, &its_own, &payments).await?,
        ),
        continued_in(
            "refunds",
            "Refunds",
            table_of(merchant, &its_own, &refunds).await?,
        ),
    ];
    tables.retain(|table| !table.rows.is_empty());

    Ok(Page {
        section: Some("invoices"),
        eyebrow: "Invoice",
        title: merchant.money(invoice.amount.into()),
        badges: vec![invoice_badge(&invoice, odd_money)],
        actions,
        facts: facts.0,
        tables,
        ..Page::default()
    })
}

pub async fn payment(merchant: &Merchant, caller: &Caller, id: &str) -> Result<Page, Error> {
    let payment: Payment = merchant.look_up(id).await?;
    let its_own = Filter {
        payment: Some(id.into()),
        ..newest(ROWS_IN_A_LIST)
    };
    let refunds = merchant.books.list::<Payout>(&its_own).await?;

    let invoice = merchant
        .books
        .find::<Invoice>(payment.invoice.as_slice())
        .await?
        .pop();
    let refundable = Refundable::read(merchant, &payment, invoice.as_ref()).await?;
    let refund = refundable
        .form(merchant, caller, &payment, "Refund")
        .await?;
    let is_kept = invoice.is_none() && refundable.dismissal > 0;
    let kept = if is_kept {
        left_to_refund(&payment, &refundable.forgotten)
    } else {
        0
    };
    let link = merchant
        .books
        .find::<DepositLink>(&[payment.reference])
        .await?
        .pop();
    let concern = payment.concern(&merchant.books).await?;
    let concern = concern.filter(|_| payment.refunding == 0);
    let customer = payment.customer.as_ref().map(Cell::text);
    let facts = Facts::default()
        .with("From", Cell::code(payment.sender))
        .with(
            "Customer",
            customer.map(|cell| match link {
                Some(link) => cell.link("deposit-links", link.id),
                None => cell,
            }),
        )
        .with(
            "Invoice",
            payment
                .invoice
                .map(|id| Cell::code(id).link("invoices", id)),
        )
        .with(
            "Order",
            invoice
                .as_ref()
                .and_then(|it| it.order_id.as_ref())
                .map(Cell::text),
        )
        .with_sum("Refund pending", merchant, payment.refunding)
        .with_sum("Refunded", merchant, payment.refunded)
        .with_kept(merchant, kept.into())
        .with("Made", Cell::time(payment.made_at))
        .with("Recorded", Cell::time(payment.created_at))
        .with("Reference", Cell::code(payment.reference))
        .with("Id", Cell::code(&payment.id));
    let refunds = continued_in(
        "refunds",
        "Refunds",
        table_of(merchant, &its_own, &refunds).await?,
    );

    Ok(Page {
        section: Some("payments"),
        eyebrow: "Payment",
        title: merchant.money(payment.amount.into()),
        actions: refund
            .into_iter()
            .chain(dismissal(caller, Verb::KeepPayment, concern))
            .collect(),
        facts: facts.0,
        tables: Vec::from_iter((!refunds.rows.is_empty()).then_some(refunds)),
        ..Page::default()
    })
}

/// Names the question that `payout` puts to a second key. An answer to one must not settle the next.
pub fn payout_basis(payout: &Payout, twin: Option<&Payout>) -> String {
    let marks = [
        payout.written_off_at,
        payout.resolved_below,
        payout.approved_at,
    ];
    let [written_off, resolved, approved] = marks.map(Option::unwrap_or_default);
    let twin = twin.map(|twin| twin.id).unwrap_or_default();
    format!(
        "{:?}-{written_off}-{resolved}-{approved}-{twin}",
        payout.status
    )
}

/// The twin that such a `basis` names, if it names one.
pub fn twin_in(basis: &str) -> Option<Reference> {
    let twin = basis.rsplit('-').next()?.parse().ok()?;
    (twin != Reference::default()).then_some(twin)
}

/// What `caller` can do about `payout`. `twin` is a discovered payout that may have paid it.
fn payout_actions(
    caller: &Caller,
    payout: &Payout,
    twin: Option<&Payout>,
    amount: &str,
) -> Vec<Action> {
    let id = payout.id;
    let mut actions = Vec::new();
    let is_second_key = is_second_key(caller, payout);
    if payout.is_in_doubt() && is_second_key {
        let paid = "It is confirmed on your word. Check with its recipient first.";
        let unpaid = match payout.released().status {
            PayoutStatus::Cancelled => "It is cancelled on your word.".into(),
            _ => format!("{amount} is sent again on your word, and cannot be taken back."),
        };
        actions.push(Action::new(Verb::MarkPaid, id, "It was paid", paid));
        actions.push(Action::new(Verb::PayAnyway, id, "It was not paid", unpaid));
    }
    if payout.is_open_line() && is_second_key {
        let warning = "New requests are then sent as usual. One that these transfers paid would be paid again.";
        actions.push(Action::new(
            Verb::CloseLine,
            id,
            "Every old request has been repeated",
            warning,
        ));
    }
    if let Some(twin) = twin {
        if is_second_key {
            let same = format!("Payout {} was this one, so nothing more is sent.", twin.id);
            let other = format!("Payout {} was another, so {amount} more is sent.", twin.id);
            actions.push(Action::new(Verb::MarkPaid, id, "It was paid", same));
            actions.push(Action::new(Verb::PayAnyway, id, "It was not paid", other));
        }
        return actions;
    }

    if payout.status == PayoutStatus::AwaitingApproval && is_second_key {
        let explanation = format!(
            "{amount} goes to {}, and cannot be taken back.",
            payout.recipient
        );
        actions.push(Action::new(Verb::Approve, id, "Approve", explanation));
    }

    if payout.is_cancellable() && caller.needs(&[scope_of(payout), Scope::Approve]).is_ok() {
        actions.push(Action::new(
            Verb::CancelPayout,
            id,
            "Cancel payout",
            "It will never be sent.",
        ));
    }

    actions
}

pub async fn payout(merchant: &Merchant, caller: &Caller, id: &str) -> Result<Page, Error> {
    let mut payout: Payout = merchant.look_up(id).await?;
    merchant
        .books
        .explain_wait(std::slice::from_mut(&mut payout))
        .await?;
    let amount = merchant.money(payout.amount.into());

    let twin = merchant.books.twin_of(&payout).await?;
    let mut actions = payout_actions(caller, &payout, twin.as_ref(), &amount);
    for action in &mut actions {
        action.basis = payout_basis(&payout, twin.as_ref());
    }

    actions.extend(dismissal(
        caller,
        Verb::AcceptHold,
        payout.concern(&merchant.books).await?,
    ));
    let cancellation = match payout.status {
        PayoutStatus::Cancelled => merchant.books.cancellation_of(payout.id).await?,
        _ => None,
    };
    let facts = Facts::default()
        .with("To", Cell::code(payout.recipient))
        .with("Customer", payout.customer.as_ref().map(Cell::text))
        .with(
            "Invoice",
            payout.invoice.map(|id| Cell::code(id).link("invoices", id)),
        )
        .with(
            "Payment",
            payout
                .payment
                .as_ref()
                .map(|id| Cell::short(id).link("payments", id)),
        )
        .with(
            "May be paid by",
            twin.map(|twin| Cell::code(twin.id).link("payouts", twin.id)),
        )
        .with("Asked for", Cell::time(payout.created_at))
        .with("By the key", payout.requested_by.as_ref().map(Cell::text))
        .with("Approved by", payout.approved_by.as_ref().map(Cell::text))
        .with(
            "Cancelled",
            cancellation.as_ref().map(|(_, time)| Cell::time(*time)),
        )
        .with("Cancelled by", cancellation.map(|(key, _)| Cell::text(key)))
        .with("Confirmed", payout.confirmed_at.map(Cell::time))
        .with("Slot written off", payout.written_off_at.map(Cell::time))
        .with(
            match payout.vouched_as {
                Some(Vouched::Unpaid) => "First transfer unpaid, on the word of",
                _ => "Paid, on the word of",
            },
            payout.vouched_by.as_ref().map(Cell::text),
        )
        .with("Sequence", payout.sequence.map(Cell::text))
        .with(
            "Reference",
            (payout.reference != payout.id).then(|| Cell::code(payout.reference)),
        )
        .with("Id", Cell::code(payout.id))
        .with_metadata(&payout.metadata);

    let is_refund = payout.kind == PayoutKind::Refund;
    let is_halted = merchant.books.standing().await?.treasury.halted.is_some();
    let halt = (is_halted && payout.is_cancellable()).then_some("signing is halted");
    let causes = Vec::from_iter(payout.problem.as_deref().into_iter().chain(halt)).join(", and ");
    let problem = (!causes.is_empty()).then(|| format!("It is waiting, because {causes}."));
    Ok(Page {
        section: Some(if is_refund { "refunds" } else { "payouts" }),
        eyebrow: payout.kind.into(),
        title: amount,
        badges: vec![payout_badge(&payout)],
        is_live: payout.is_pending() && !payout.is_in_doubt(),
        notices: Vec::from_iter(problem.map(|text| Notice::new(text, HOME))),
        actions,
        facts: facts.0,
        ..Page::default()
    })
}

pub async fn deposit_link(merchant: &Merchant, id: &str) -> Result<Page, Error> {
    let link: DepositLink = merchant.look_up(id).await?;
    let theirs = Filter {
        customer: Some(link.customer.clone()),
        ..newest(ROWS_IN_A_LIST)
    };
    let deposits = merchant.books.list::<Payment>(&theirs).await?;
    let payouts = merchant.books.list::<Payout>(&theirs).await?;

    let facts = Facts::default()
        .with("Received", Cell::money(merchant, link.received))
        .with("Made", Cell::time(link.created_at))
        .with(
            "Link",
            Cell::styled(merchant.deposit_uri(&link), "code line"),
        )
        .with_metadata(&link.metadata);
    Ok(Page {
        section: Some("deposit-links"),
        eyebrow: "Customer",
        title: link.customer,
        facts: facts.0,
        tables: vec![
            continued_in(
                "payments",
                "Deposits",
                table_of(merchant, &theirs, &deposits).await?,
            ),
            continued_in(
                "payouts",
                "Payouts",
                table_of(merchant, &theirs, &payouts).await?,
            ),
        ],
        ..Page::default()
    })
}

/// `table` under `title`, with its older rows on the pages of `list`.
fn continued_in(list: &str, title: &'static str, table: Table) -> Table {
    let more = table
        .more
        .map(|(words, query)| (words, format!("{HOME}{list}{query}")));
    Table {
        title,
        more,
        ..table
    }
}
