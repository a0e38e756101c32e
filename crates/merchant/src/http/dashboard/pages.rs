//! The page of each record. A button appears only if the caller's key may use it.

use super::{
    HOME, Verb,
    lists::{ROWS_IN_A_LIST, continued_in, is_second_key, newest, table_of},
    view::{Action, Cell, Notice, Page, invoice_badge, invoice_name, payment_badge, payout_badge},
};
use crate::{
    Error, Exception, Invoice, Merchant, Payout, PayoutKind, PayoutStatus, Scope, Status, Vouched,
    books::{Concern, Filter, Listed},
    caller::Caller,
    orders::scope_of,
    owed::{OddMoney, left_to_refund, refund_basis},
    records::{DepositLink, DepositStatus, Metadata, Payment},
};
use lantern_client::format_amount;
use lantern_protocol::Reference;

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
        let (extent, debit) = match payment.deposit_status {
            Some(DepositStatus::Held) => ("Only all", ""),
            _ if payment.customer.is_some() => {
                ("Up to", " It is credited, so debit its customer too.")
            }
            _ => ("Up to", ""),
        };
        let explanation = format!(
            "{extent} {} can go back to {}. It cannot be undone.{debit}",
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
        let is_closed = self.invoice.is_none_or(|it| it.status != Status::Open)
            && payment.deposit_status != Some(DepositStatus::Waiting);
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

/// The button that credits `payment`, if it is a held deposit and whole, and `caller` may.
fn release(
    merchant: &Merchant,
    caller: &Caller,
    payment: &Payment,
    forgotten: &[Payout],
) -> Option<Action> {
    let is_held = payment.deposit_status == Some(DepositStatus::Held);
    let may = is_held
        && left_to_refund(payment, forgotten) == payment.amount
        && caller.has(Scope::Approve);
    let customer = payment.depositor.as_ref().filter(|_| may)?;
    let amount = merchant.money(payment.amount.into());
    let explanation = format!("{amount} is credited to {customer}. It cannot be undone.");
    Some(Action::new(
        Verb::Release,
        &payment.id,
        "Release",
        explanation,
    ))
}

fn deposit_notice(payment: &Payment) -> Option<Notice> {
    let text = match payment.deposit_status? {
        DepositStatus::Waiting => "It is not credited yet, because the screen has yet to allow it.",
        DepositStatus::Held => {
            "It is held, and not credited. Releasing it takes a key with the scope approve."
        }
        _ => return None,
    };
    Some(Notice::new(text, HOME))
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
    let is_kept = invoice.is_none() && merchant.books.is_kept(&payment).await?;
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
    let mut keep = dismissal(caller, Verb::KeepPayment, concern);
    if let (Some(keep), Some(customer)) = (&mut keep, &payment.depositor) {
        keep.explanation =
            format!("The shop keeps it, and {customer} can never be credited with it.");
    }
    let release = release(merchant, caller, &payment, &refundable.forgotten);
    let customer = payment.depositor.as_ref().map(Cell::text);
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
        .with("Credited", payment.credited_at.map(Cell::time))
        .with("Reference", Cell::code(payment.reference))
        .with("Id", Cell::code(&payment.id));
    let refunds = continued_in(
        "refunds",
        "Refunds",
        table_of(merchant, &its_own, &refunds).await?,
    );

    Ok(Page {
        section: Some("payments"),
        eyebrow: if payment.depositor.is_some() {
            "Deposit"
        } else {
            "Payment"
        },
        title: merchant.money(payment.amount.into()),
        badges: vec![payment_badge(merchant, &payment).await?],
        is_live: payment.deposit_status == Some(DepositStatus::Waiting),
        notices: Vec::from_iter(deposit_notice(&payment)),
        actions: [release, refund, keep].into_iter().flatten().collect(),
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

    let is_cancellable = payout.is_cancellable() && !payout.is_own_unit();
    if is_cancellable && caller.needs(&[scope_of(payout), Scope::Approve]).is_ok() {
        actions.push(Action::new(
            Verb::CancelPayout,
            id,
            "Cancel payout",
            "It is held at once. Give no money back until this page says Cancelled.",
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
    let is_cancelling = payout.status == PayoutStatus::Cancelling;
    let cancellation = match payout.status {
        PayoutStatus::Cancelling | PayoutStatus::Cancelled => {
            merchant.books.cancellation_of(payout.id).await?
        }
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
            if is_cancelling { "Held" } else { "Cancelled" },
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
    let halt =
        (is_halted && (payout.is_cancellable() || is_cancelling)).then_some("signing is halted");
    let call_off = is_cancelling.then_some("the network has yet to confirm that it is cancelled");
    let causes = [payout.problem.as_deref(), call_off, halt];
    let causes = Vec::from_iter(causes.into_iter().flatten()).join(", and ");
    let problem = match payout.status {
        PayoutStatus::Cancelling | PayoutStatus::Cancelled if payout.problem.is_some() => {
            Some("The screen has refused it.".into())
        }
        _ => (!causes.is_empty()).then(|| format!("It is waiting, because {causes}.")),
    };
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
