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
    records::{DepositLink, HistoryCursor, Kind, Payment, StoredBundle},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use lantern_protocol::{
    Bundle, Inclusion, Millis, Receipt, Reference, Transfer, Verified, decode, encode,
};
use std::collections::{HashMap, HashSet};

/// The longest cursor that is stored. A gateway's is under 3 KB with 100 validators.
const MAX_CURSOR: usize = 4096;

/// Whether the database will take `cursor`. It comes from an untrusted gateway or indexer, and is
/// written in the same transaction as the payments. So one that the database refused would stop
/// those from being recorded.
fn can_be_stored(cursor: &str) -> bool {
    cursor.len() <= MAX_CURSOR && !cursor.contains('\0')
}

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
        if let Some(cursor) = cursor.filter(|cursor| can_be_stored(cursor)) {
            write.totals.feed_cursor = Some(cursor.into());
        }
        self.record_in(write, bundles).await
    }

    /// As [`Self::record`], for the page of an indexer's history that leads from the cursor `start` to `cursor`.
    pub async fn record_history(
        &self,
        bundles: &[Verified<Bundle>],
        start: Option<String>,
        cursor: HistoryCursor,
    ) -> Result<usize, Error> {
        let mut write = self.write().await?;

        // If the database has gone back in time since `start` was read, it lacks the pages before this one.
        let stored = sql::find::<HistoryCursor>(&mut write.db, "id", &[&cursor.id])
            .await?
            .pop();
        if stored.map(|stored| stored.cursor) == start && can_be_stored(&cursor.cursor) {
            sql::put(&mut write.db, &[cursor]).await?;
        }
        self.record_in(write, bundles).await
    }

    async fn record_in(
        &self,
        mut write: Write<'_>,
        bundles: &[Verified<Bundle>],
    ) -> Result<usize, Error> {
        let named = bundles.iter().flat_map(|bundle| &bundle.inclusions);
        let named: Vec<_> = named
            .map(|inclusion| inclusion.transfer.reference)
            .collect();
        let bundles = write.keep_new(bundles).await?;
        let inclusions = bundles.iter().flat_map(|bundle| &bundle.inclusions);
        let references: Vec<_> = inclusions
            .map(|inclusion| inclusion.transfer.reference)
            .collect();
        let found = sql::find::<Invoice>(&mut write.db, "id", &references).await?;
        let mut invoices: HashMap<_, _> = found
            .into_iter()
            .map(|invoice| (invoice.id, invoice))
            .collect();
        let mut others = references;
        others.retain(|reference| !invoices.contains_key(reference));
        let found = sql::find::<DepositLink>(&mut write.db, "id", &others).await?;
        let mut links = found.into_iter().map(|link| (link.id, link)).collect();

        let mut payments = Vec::new();
        let mut stored = Vec::new();
        for mut bundle in bundles {
            let id = write.totals.payments + 1;
            // A payment is dated by its batch, and not by when we learnt of it. Otherwise an outage
            // of this service would make punctual payers late.
            let made_at = bundle.certificate.header.issued.min(write.now);
            bundle.inclusions.retain(|inclusion| {
                let Counted { payment, is_dust } =
                    write.count(&inclusion.transfer, made_at, &mut invoices, &mut links);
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
        sql::put(&mut write.db, &links.into_values().collect::<Vec<_>>()).await?;
        write.invoices.extend(invoices.into_values());
        write.commit().await?;

        // Another instance may have recorded a payment first, and its watchers are not ours.
        self.watchers.tell(named);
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
            inclusions.retain(|inclusion| {
                inclusion.transfer.recipient == self.totals.id && known.insert(id(inclusion))
            });
        }
        new.retain(|bundle| !bundle.inclusions.is_empty());
        Ok(new)
    }

    fn count(
        &mut self,
        transfer: &Transfer,
        made_at: Millis,
        invoices: &mut HashMap<Reference, Invoice>,
        links: &mut HashMap<Reference, DepositLink>,
    ) -> Counted {
        self.totals.payments += 1;
        self.totals.received += u128::from(transfer.amount);
        let invoice = invoices.get_mut(&transfer.reference);
        let mut payment = Payment {
            id: Payment::id_of(transfer.slot()),
            number: self.totals.payments,
            sender: transfer.sender,
            amount: transfer.amount,
            refunded: 0,
            refunding: 0,
            reference: transfer.reference,
            invoice: invoice.as_ref().map(|invoice| invoice.id),
            customer: None,
            created_at: self.now,
        };

        let dust_below = self.books.config.dust_below.unwrap_or(self.books.reserve);
        let mut is_dust = transfer.amount < dust_below;
        match (invoice, links.get_mut(&transfer.reference)) {
            (Some(invoice), _) => {
                let before = (invoice.status, invoice.exception);
                let events = invoice.receive(transfer.amount, made_at, self.now);
                is_dust &= (invoice.status, invoice.exception) == before;
                if !is_dust {
                    events.into_iter().for_each(|kind| self.tell(kind, invoice));
                }
            }
            // A customer is owed even the smallest deposit.
            (None, Some(link)) => self.deposit(&mut payment, link),
            (None, None) if is_dust => {}
            (None, None) => self.tell(Kind::PaymentUnmatched, &payment),
        }
        Counted { payment, is_dust }
    }
}
