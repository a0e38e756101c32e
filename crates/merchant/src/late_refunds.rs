//! Sending late money back unasked, for a shop that sets `refund_late`.
//!
//! It follows the events, so it acts on all that the shop is told, and never on dust alone. Each refund's key names its
//! payment, so doing this twice, or after a restore, refunds once. Limits and approvals hold as for any refund.

use crate::{
    Error, Exception, Invoice, Merchant, Status,
    books::{Filter, RefundOrder, refund_id},
    owed::refund_basis,
    reconcile::check_cancellations,
    records::{Event, Payment, Webhook},
};
use lantern_protocol::Millis;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// What these refunds give as the key that asked for them.
const REQUESTER: &str = "refund_late";

/// The events after which a closed invoice may hold late money.
const NEWS: &str = r#"WHERE number > $1 AND number <= $2 AND (body LIKE '{"type":"invoice.late"%'
    OR body LIKE '{"type":"invoice.excess"%' OR body LIKE '{"type":"invoice.expired"%') ORDER BY number"#;

/// The most events that are looked through at once.
const STRIDE: &str = "WHERE number > $1 ORDER BY number LIMIT 1000";

const INTERVAL: Duration = Duration::from_secs(1);

pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    let books = &merchant.books;
    // What comes while it is off may be settled in some other way.
    books.set_late_refunds(merchant.config.refund_late).await?;
    if !merchant.config.refund_late {
        return Ok(());
    }
    loop {
        let (since, Some(after)) = books.late_refunds_reached().await? else {
            books.set_late_refunds(true).await?;
            continue;
        };
        let stride: Vec<Event> = books.select(STRIDE, &[after.into()]).await?;
        let Some(last) = stride.last().filter(|_| *merchant.is_leader.borrow()) else {
            sleep(INTERVAL).await;
            continue;
        };
        let news: Vec<Event> = books
            .select(NEWS, &[after.into(), last.number.into()])
            .await?;
        let invoice_of = |event: &Event| serde_json::from_str::<Webhook<Invoice>>(&event.body).ok();
        let invoices = Vec::from_iter(news.iter().filter_map(invoice_of).map(|it| it.data.id));
        // A cancellation that came in an outage has had no read yet.
        check_cancellations(&merchant, &invoices).await?;
        for invoice in invoices {
            refund(&merchant, &invoice.to_string(), since).await?;
        }
        books
            .note_late_refunds((since, Some(after)), last.number)
            .await?;
    }
}

/// Leaves alone what was recorded before `since`, which may have been settled in some other way.
async fn refund(merchant: &Merchant, id: &str, since: Millis) -> Result<(), Error> {
    let mut filter = Filter {
        invoice: Some(id.into()),
        newest: true,
        ..Filter::default()
    };
    let invoice = merchant.invoice(id).await?;
    if invoice.received_late == 0 {
        return Ok(());
    }
    let is_due = |it: &&Payment| {
        it.created_at >= since && invoice.is_after_closing(it.made_at) && it.refundable() > 0
    };
    loop {
        let payments: Vec<Payment> = merchant.list(&filter).await?;
        let Some(last) = payments.last() else {
            return Ok(());
        };
        filter.after = Some(last.number.to_string());
        for payment in payments.iter().filter(is_due) {
            let is_dust = payment.amount < merchant.books.dust_below()
                && matches!(
                    merchant.books.receipt(payment).await,
                    Err(Error::NotFound(_))
                );
            if !is_dust {
                send_back(merchant, id, &payment.id).await?;
            }
        }
    }
}

/// It fails if a person's refund or a second receipt comes meanwhile, and the next attempt allows for that.
async fn send_back(merchant: &Merchant, invoice: &str, payment: &str) -> Result<(), Error> {
    let invoice = merchant.invoice(invoice).await?;
    let payment: Payment = merchant.look_up(payment).await?;
    // If it was paid in time, only a person can choose between the goods and a refund.
    let may_be_sold = invoice.exception == Some(Exception::Overlooked)
        || merchant.books.may_be_paid_in_time(&invoice).await?;
    if invoice.status == Status::Open || may_be_sold || !invoice.is_after_closing(payment.made_at) {
        return Ok(());
    }
    // First, so that a later dismissal refuses the refund.
    let dismissal = merchant.books.dismissal_of(&payment).await?;
    if merchant.books.is_kept(&payment).await? {
        return Ok(());
    }
    let key = format!("{REQUESTER}/{}", payment.id);
    let mut forgotten = merchant.books.forgotten_refunds(&payment).await?;
    let basis = refund_basis(&payment, Some(&invoice), &forgotten, dismissal);
    // If this very refund was forgotten, asking for the same amount again claims it.
    forgotten.retain(|it| it.reference != refund_id(&key, payment.slot()));
    let amount = (merchant
        .books
        .odd_money_after(&invoice, &forgotten)
        .await?
        .owed)
        .min(payment.refundable().into()) as u64;
    let order = RefundOrder {
        key: &key,
        payment: &payment.id,
        amount: Some(amount),
        basis: Some(&basis),
    };
    let warning = merchant.warning_about(payment.sender).await;
    match merchant.books.open_refund(order, REQUESTER, warning).await {
        // A person has refunded it, or has cancelled this refund.
        Ok(_) | Err(Error::KeyReused | Error::NotRefundable(_)) => Ok(()),
        Err(error) => Err(error),
    }
}
