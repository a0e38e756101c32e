//! Taking a send log's entries into books that may lack them.
//!
//! Entries may be copied twice, and two instances' logs in either order. So a record only ever moves forward, and each
//! entry has all the records that its write touched.

use super::{Write, deposits::revision_row, payout_write::PayoutWrite, refunds::Refunded, sql};
use crate::{
    Error, Invoice, Payout, Status,
    records::{DepositLink, Instance},
    send_log::{Entry, LoggedLink},
};
use lantern_protocol::{Reference, SignedTransfer};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The last of `records` with each `key`.
pub(super) fn latest<R, K: Ord>(records: Vec<R>, key: impl Fn(&R) -> K) -> Vec<R> {
    let by_key: BTreeMap<_, _> = records.into_iter().map(|each| (key(&each), each)).collect();
    by_key.into_values().collect()
}

impl<'a> Write<'a> {
    /// Takes in the records of `stretch`. `run` has the signatures of its payouts that may be undecided.
    pub(super) async fn restore(
        mut self,
        stretch: Entry,
        run: &[SignedTransfer],
    ) -> Result<PayoutWrite<'a>, Error> {
        self.totals.era = self.totals.era.max(stretch.number);
        let invoices = stretch.invoices.iter().map(|invoice| invoice.created_at);
        let payouts = stretch.payouts.iter().map(|payout| payout.created_at);
        self.extend_loss(invoices.chain(payouts).max()).await?;
        if let Some(opening) = stretch.opening {
            self.restore_opening(opening);
        }
        if let Some((since, is_set)) = stretch.refund_late {
            self.restore_late_refunds(since, is_set).await?;
        }
        for (name, value) in stretch.marks {
            self.raise(&name, value).await?;
        }
        let undelivered = latest(stretch.undelivered, |row| row.id.clone());
        sql::put(&mut self.db, &undelivered).await?;
        self.restore_instances(stretch.instances).await?;
        let closings = self.restore_invoices(stretch.invoices).await?;
        self.restore_links(stretch.links).await?;
        self.store_invoices().await?;
        // A step takes in second receipts last, so each ends one.
        for received in stretch.received.split_inclusive(|it| it.dates_again) {
            self.restore_payments(received, &closings).await?;
            self.store_invoices().await?;
        }
        for mut invoice in
            sql::find::<Invoice>(&mut self.db, "id", &Vec::from_iter(closings.keys())).await?
        {
            self.expire_again(&closings[&invoice.id], &mut invoice);
            self.invoices.push(invoice);
        }
        self.store_invoices().await?;

        let mut write = PayoutWrite::within(self).await?;
        write.restore(stretch.payouts, run).await?;
        let bundles = latest(stretch.payout_bundles, |bundle| bundle.id);
        sql::put(&mut write.inner.db, &bundles).await?;
        Ok(write)
    }

    /// Stores the invoices that have changed so far, for the next step to read.
    async fn store_invoices(&mut self) -> Result<(), Error> {
        let invoices = std::mem::take(&mut self.invoices);
        self.restored
            .extend(invoices.iter().map(|invoice| invoice.id));
        Ok(sql::put(&mut self.db, &invoices).await?)
    }

    /// Awaits the instances that a log knew of, and the books do not.
    async fn restore_instances(&mut self, ids: Option<Vec<String>>) -> Result<(), Error> {
        let is_unknown = |id: &&String| self.instances.iter().all(|row| row.id != **id);
        let unknown = ids.iter().flatten().filter(is_unknown);
        let rows: Vec<_> = unknown.map(|id| Instance::awaited(id, 0)).collect();
        Ok(sql::put(&mut self.db, &rows).await?)
    }

    /// Expires `invoice`, with the event that it raised when it was as `logged`.
    pub(super) fn expire_again(&mut self, logged: &Invoice, invoice: &mut Invoice) {
        if let Some(kind) = logged.expired_at.and_then(|time| invoice.expire(time)) {
            self.tell(kind, logged);
        }
    }

    /// Brings back each invoice. Its sums come with its payments and refunds. Gives those that are yet to close, as they
    /// were when they did.
    async fn restore_invoices(
        &mut self,
        mut logged: Vec<Invoice>,
    ) -> Result<HashMap<Reference, Invoice>, Error> {
        // Another instance's old entry may follow this one's closing of the same invoice.
        logged.reverse();
        logged.sort_by_key(|invoice| (invoice.expired_at.is_some(), invoice.paid_at.is_some()));
        let mut closings = HashMap::new();
        let logged = latest(logged, |invoice| invoice.id);
        let ids: Vec<_> = logged.iter().map(|invoice| invoice.id).collect();
        let found = sql::find::<Invoice>(&mut self.db, "id", &ids).await?;
        let mut known: HashMap<_, _> = found.into_iter().map(|each| (each.id, each)).collect();
        let keys = logged.iter().flat_map(|each| &each.idempotency_key);
        let keys: Vec<_> = keys.collect();
        let found = sql::find::<Invoice>(&mut self.db, "idempotency_key", &keys).await?;
        let mut taken: HashSet<_> = found
            .into_iter()
            .flat_map(|it| it.idempotency_key)
            .collect();

        // Another log may have brought an invoice's refunds already.
        let lacking: Vec<_> = ids.iter().filter(|id| !known.contains_key(id)).collect();
        let refunds = sql::find::<Payout>(&mut self.db, "invoice", &lacking).await?;

        for logged in logged {
            let invoice = known.remove(&logged.id).unwrap_or_else(|| {
                // The key may have been used again while nobody knew of this log.
                let key = logged.idempotency_key.clone();
                let key = key.filter(|key| taken.insert(key.clone()));
                let own = refunds.iter().filter(|it| it.invoice == Some(logged.id));
                let sums = own.map(|refund| Refunded::by(Some(refund)));
                Invoice {
                    id: logged.id,
                    position: logged.position,
                    refunding: sums.clone().map(|it| u128::from(it.pending)).sum(),
                    refunded: sums.map(|it| u128::from(it.confirmed)).sum(),
                    ..Invoice::new(logged.terms(), key, logged.created_at)
                }
            });
            if logged.status != Status::Open && invoice.status == Status::Open {
                closings.insert(logged.id, logged);
            }
            self.invoices.push(invoice);
        }
        Ok(closings)
    }

    /// Brings back each link, with its latest metadata. Another log may have brought later metadata already.
    async fn restore_links(&mut self, mut logged: Vec<LoggedLink>) -> Result<(), Error> {
        // A link that the books had forgotten may have been asked for again, with none.
        let rank = |link: &DepositLink, revision| (revision, !link.metadata.0.is_empty());
        logged.sort_by_key(|it| rank(&it.link, it.revision));
        let logged = latest(logged, |it| it.link.customer.clone());
        let customers: Vec<_> = logged.iter().map(|it| &it.link.customer).collect();
        let found = sql::find::<DepositLink>(&mut self.db, "customer", &customers).await?;
        let known: HashMap<_, _> = found.iter().map(|link| (&link.customer, link)).collect();
        let revisions = self.link_revisions(&found).await?;

        let (mut links, mut revised) = (Vec::new(), Vec::new());
        for LoggedLink { mut link, revision } in logged {
            let stored = known.get(&link.customer);
            let is_later = |stored: &&DepositLink| {
                rank(stored, revisions.get(&stored.id).copied()) > rank(&link, revision)
            };
            if stored.is_some_and(is_later) {
                continue;
            }
            link.id = stored.map_or(link.id, |stored| stored.id);
            link.position = stored.map_or(link.position, |it| it.position.min(link.position));
            link.received = stored.map_or(0, |stored| stored.received);
            revised.extend(revision.map(|revision| revision_row(link.id, revision)));
            links.push(link);
        }
        sql::put(&mut self.db, &revised).await?;
        sql::put(&mut self.db, &links).await?;
        let early = self.early_deposits(&links).await?;
        self.adopt_deposits(early).await
    }
}
