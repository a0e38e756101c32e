//! What a second receipt changes about a payment that the books have.
//!
//! A transfer can be certified in several batches, each with its own date. **It was made in time if any receipt says
//! so,** whichever comes first. Otherwise it keeps its first date, so that no statement changes without need.
//!
//! So a late date proves nothing: the payer may hold the only receipt that is in time. A payment is proved late only by a
//! read that began after the deadline and did not count it, as for any that comes after its invoice has expired.
//! Any other that would complete the price holds the invoice open (`reconciling.rs`).
//!
//! A payment that was recorded on a short receipt also gets its full one here.

use super::{Books, Write, sql};
use crate::{
    Error, Invoice,
    packed::pack,
    records::{Payment, PaymentKind, StoredBundle},
    send_log::Received,
};
use lantern_protocol::{Bundle, Certificate, Inclusion, Millis, Transfer};
use std::collections::{HashMap, HashSet};

/// What the books keep in place of a bundle, until the full receipt comes.
pub(super) const AWAITED: &str = "";

/// A sign that a payment which is recorded already was certified at `issued`.
pub(super) struct Sighting<'a> {
    pub transfer: Transfer,
    pub issued: Millis,
    pub source: Source<'a>,
}

pub(super) enum Source<'a> {
    Full(&'a Inclusion, &'a Certificate),
    Short,
    /// A send log's entry, whose verdict stands.
    Logged {
        is_late: bool,
        bundle: Option<&'a str>,
    },
}

impl Source<'_> {
    fn bundle(&self) -> Option<String> {
        match *self {
            Self::Full(inclusion, certificate) => Some(pack(&Bundle {
                inclusions: vec![inclusion.clone()],
                certificate: certificate.clone(),
            })),
            Self::Short => None,
            Self::Logged { bundle, .. } => bundle.filter(|&it| it != AWAITED).map(String::from),
        }
    }
}

/// Release 0.2.0 let such an invoice expire, and left this mark.
fn unproved_mark(invoice: &Invoice) -> String {
    format!("may be in time {}", invoice.id)
}

impl Books {
    /// Whether the whole price of the expired `invoice` may have been certified by its deadline, or its cancellation.
    pub async fn may_be_paid_in_time(&self, invoice: &Invoice) -> Result<bool, Error> {
        let has_price = invoice.received >= invoice.amount.into();
        Ok(self.mark(&unproved_mark(invoice)).await? > 0
            || (has_price && !self.cancelled_unproved(&[invoice.id]).await?.is_empty()))
    }
}

impl Write<'_> {
    /// Takes in `sightings` of the stored `payments`. Says whether any was news.
    pub(super) async fn reconsider(
        &mut self,
        sightings: &[Sighting<'_>],
        payments: Vec<Payment>,
    ) -> Result<bool, Error> {
        if sightings.is_empty() {
            return Ok(false);
        }
        let sales = payments.into_iter().filter(|it| it.invoice.is_some());
        let mut sales: HashMap<_, _> = sales.map(|it| (it.slot(), it)).collect();
        let numbers: Vec<_> = sales.values().map(|payment| payment.first_number).collect();
        let column = format!("bytes = '{AWAITED}' AND id");
        let awaited = sql::find_numbered::<StoredBundle>(&mut self.db, &column, &numbers).await?;
        let mut awaited: HashSet<_> = awaited.iter().map(|stored| stored.id).collect();

        let mut has_news = false;
        for sighting in sightings {
            let Some(payment) = sales.get_mut(&sighting.transfer.slot()) else {
                continue;
            };
            let id = payment.first_number;
            let bundle = awaited.get(&id).and_then(|_| sighting.source.bundle());
            if bundle.is_none() && sighting.issued >= payment.made_at {
                continue;
            }
            if let Some(bytes) = bundle.clone() {
                awaited.remove(&id);
                self.note_short_sale(&payment.id, false).await?;
                sql::put(&mut self.db, &[StoredBundle { id, bytes }]).await?;
            }
            let invoice = self.invoice_of(payment).await?;
            let dates_again = self.date_again(payment, &invoice, sighting).await?;
            if dates_again || bundle.is_some() {
                has_news = true;
                // This entry may be copied back before the one that has the payment.
                self.entry.invoices.push(invoice.clone());
                let bundle = Some(sighting.source.bundle().unwrap_or(AWAITED.into()));
                self.entry.received.push(Received {
                    recorded_at: payment.created_at,
                    transfers: vec![(sighting.transfer, invoice.is_after_closing(payment.made_at))],
                    bundle,
                    issued: Some(payment.made_at),
                    first_line: Some(payment.line_number),
                    refills: (payment.recorded_as == PaymentKind::Refill)
                        .then(|| payment.id.clone())
                        .into_iter()
                        .collect(),
                    returned: Default::default(),
                    unmatched: Default::default(),
                    sequels: Default::default(),
                    dates_again,
                });
            }
        }
        Ok(has_news)
    }

    /// The invoice of `payment`, as this write has left it.
    async fn invoice_of(&mut self, payment: &Payment) -> Result<Invoice, Error> {
        if let Some(changed) = self.invoices.iter().find(|it| it.id == payment.reference) {
            return Ok(changed.clone());
        }
        let mut found = sql::find(&mut self.db, "id", &[payment.reference]).await?;
        found.pop().ok_or(Error::NotFound("invoice"))
    }

    /// Counts a late `payment` towards the price, if `sighting` shows that it was in time. Says whether it did.
    async fn date_again(
        &mut self,
        payment: &mut Payment,
        invoice: &Invoice,
        Sighting { issued, source, .. }: &Sighting<'_>,
    ) -> Result<bool, Error> {
        if !invoice.is_after_closing(payment.made_at) || invoice.is_after_closing(*issued) {
            return Ok(false);
        }
        // Before version 6 of the books, a payment was dated when it was recorded, and may have counted all the same.
        let all = sql::find::<Payment>(&mut self.db, "invoice", &[invoice.id]).await?;
        let dated_late = all.iter().filter(|it| invoice.is_after_closing(it.made_at));
        if dated_late.map(|it| u128::from(it.amount)).sum::<u128>() > invoice.received_late {
            return Ok(false);
        }

        let mut invoice = invoice.without_late(payment.amount);
        let is_late = match *source {
            Source::Logged { is_late, .. } => is_late,
            // Money that is going back buys nothing.
            _ => payment.refundable() < payment.amount || invoice.is_late(payment.amount, *issued),
        };
        if is_late {
            return Ok(false);
        }
        payment.made_at = *issued;
        sql::put(&mut self.db, std::slice::from_ref(payment)).await?;
        for kind in invoice.receive(payment.amount, false, *issued) {
            self.tell(kind, &invoice);
        }
        self.invoices.retain(|changed| changed.id != invoice.id);
        self.invoices.push(invoice);
        Ok(true)
    }
}
