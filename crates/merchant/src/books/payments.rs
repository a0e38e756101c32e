//! Recording payments. One receipt never buys twice.
//!
//! Only a verified bundle gets in, and only its transfers to this account count. A payment's key is
//! its slot, not its receipt, since one transfer can have many receipts. The sender signed its
//! reference, so it can count towards that invoice and no other.
//!
//! Anyone can pay the shop one unit, for nothing more than that unit, and a receipt takes kilobytes. So
//! a small payment that changes no invoice's status or exception is *dust*: it gets its row, so that it is
//! counted once and can be refunded, but no stored receipt and no webhook.

use super::{Books, Write, sql};
use crate::{
    Error, Invoice,
    records::{Kind, Payment, StoredBundle},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use lantern_protocol::{
    Bundle, Inclusion, Millis, Receipt, Reference, Transfer, Verified, decode, encode,
};
use std::collections::{HashMap, HashSet};

const MAX_CURSOR: usize = 4096;

struct Counted {
    payment: Payment,
    is_dust: bool,
}

impl Books {
    /// Records the payments in `bundles` that are new, and with them the feed's `cursor`. Says how many.
    pub async fn record(
        &self,
        bundles: &[Verified<Bundle>],
        cursor: Option<&str>,
    ) -> Result<usize, Error> {
        let mut write = self.write().await?;
        let bundles = write.keep_new(bundles).await?;
        let inclusions = bundles.iter().flat_map(|bundle| &bundle.inclusions);
        let references: Vec<_> = inclusions
            .map(|inclusion| inclusion.transfer.reference)
            .collect();
        let found = sql::find::<Invoice>(&mut write.db, "id", &references).await?;
        let mut invoices = found
            .into_iter()
            .map(|invoice| (invoice.id, invoice))
            .collect();

        let (mut payments, mut stored) = (Vec::new(), Vec::new());
        for mut bundle in bundles {
            let id = write.totals.payments + 1;
            // The batch's time of issue, so that our own outage makes nobody late.
            let made_at = bundle.certificate.header.issued.min(write.now);
            bundle.inclusions.retain(|inclusion| {
                let Counted { payment, is_dust } =
                    write.count(&inclusion.transfer, made_at, &mut invoices);
                payments.push(payment);
                !is_dust
            });
            if !bundle.inclusions.is_empty() {
                stored.push(StoredBundle {
                    id,
                    bytes: BASE64_STANDARD.encode(encode(&bundle)),
                });
            }
        }
        sql::put(&mut write.db, &payments).await?;
        sql::put(&mut write.db, &stored).await?;
        write.invoices.extend(invoices.into_values());
        // A gateway chose it, and one that the database refused would stop the feed for good.
        if let Some(cursor) =
            cursor.filter(|cursor| cursor.len() <= MAX_CURSOR && !cursor.contains('\0'))
        {
            write.totals.feed_cursor = Some(cursor.into());
        }
        write.commit().await?;
        Ok(payments.len())
    }

    /// The receipt that `payment` was recorded on, unless it was dust.
    pub async fn receipt(&self, payment: &Payment) -> Result<Receipt, Error> {
        let latest = "WHERE id <= $1 ORDER BY id DESC LIMIT 1";
        let stored = self
            .select::<StoredBundle>(latest, &[payment.number.into()])
            .await?
            .pop();
        let receipt = stored.and_then(|stored| {
            let bundle: Bundle = decode(&BASE64_STANDARD.decode(stored.bytes).ok()?).ok()?;
            let proves_it =
                |inclusion: &Inclusion| Payment::id_of(inclusion.transfer.slot()) == payment.id;
            let inclusion = bundle.inclusions.into_iter().find(proves_it)?;
            Some(Receipt {
                inclusion,
                certificate: bundle.certificate,
            })
        });
        receipt.ok_or(Error::NotFound("receipt"))
    }
}

impl Write<'_> {
    /// Cuts `bundles` down to the payments that are not in the books, each once.
    async fn keep_new(&mut self, bundles: &[Verified<Bundle>]) -> Result<Vec<Bundle>, Error> {
        let id = |inclusion: &Inclusion| Payment::id_of(inclusion.transfer.slot());
        let ids: Vec<_> = bundles
            .iter()
            .flat_map(|bundle| &bundle.inclusions)
            .map(id)
            .collect();
        let found = sql::find::<Payment>(&mut self.db, "id", &ids).await?;
        let mut known: HashSet<_> = found.into_iter().map(|payment| payment.id).collect();
        let mut new: Vec<_> = bundles.iter().map(|bundle| Bundle::clone(bundle)).collect();
        for Bundle { inclusions, .. } in &mut new {
            inclusions.retain(|it| it.transfer.recipient == self.totals.id && known.insert(id(it)));
        }
        new.retain(|bundle| !bundle.inclusions.is_empty());
        Ok(new)
    }

    fn count(
        &mut self,
        transfer: &Transfer,
        made_at: Millis,
        invoices: &mut HashMap<Reference, Invoice>,
    ) -> Counted {
        self.totals.payments += 1;
        self.totals.received += u128::from(transfer.amount);
        let invoice = invoices.get_mut(&transfer.reference);
        let payment = Payment {
            id: Payment::id_of(transfer.slot()),
            number: self.totals.payments,
            sender: transfer.sender,
            amount: transfer.amount,
            refunded: 0,
            refunding: 0,
            reference: transfer.reference,
            invoice: invoice.as_ref().map(|invoice| invoice.id),
            created_at: self.now,
        };

        let mut is_dust = transfer.amount < self.books.dust_below;
        match invoice {
            Some(invoice) => {
                let before = (invoice.status, invoice.exception);
                let events = invoice.receive(transfer.amount, made_at, self.now);
                is_dust &= (invoice.status, invoice.exception) == before;
                if !is_dust {
                    events.into_iter().for_each(|kind| self.tell(kind, invoice));
                }
            }
            None if is_dust => {}
            None => self.tell(Kind::PaymentUnmatched, &payment),
        }
        Counted { payment, is_dust }
    }
}
