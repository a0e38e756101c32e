//! Receipts of closed committees.
//!
//! Keys that have been retired may fall into any hands, and one of them beside `f` liars can complete a receipt for the loser of
//! a slot. An invoice that was made after the shop had learnt of the change is hardly ever paid under the old keys. So **such a
//! receipt is set aside, until a read shows that the account was paid so much more than the books hold** (`../handed_in.rs`).

use super::{Books, Write, lane_notes::note};
use crate::{Error, Invoice};
use lantern_protocol::{Bundle, Reference, Transfer, Verified};
use std::collections::{HashMap, HashSet};

/// The mark for the first place in lists that was given while the committee with this `number` was known.
fn known_since(number: u16) -> String {
    format!("committee {number} since")
}

/// The mark that a read has borne `transfer` out.
fn borne_out(transfer: &Transfer) -> String {
    format!("borne out {}", transfer.id())
}

impl Books {
    /// Whether `bundle`, which has one payment, waits for a read.
    pub async fn awaits_read(&self, bundle: &Verified<Bundle>) -> Result<bool, Error> {
        if bundle.certificate.header.committee >= self.network.committee().number() {
            return Ok(false);
        }
        let transfer = bundle.inclusions[0].transfer;
        let found = self.find::<Invoice>(&[transfer.reference]).await?;
        let invoices = found.into_iter().map(|it| (it.id, it)).collect();
        let mut write = self.write().await?;
        let waiting = write
            .awaiting_reads(std::slice::from_ref(bundle), &[transfer].into(), &invoices)
            .await?;
        write.rollback().await?;
        Ok(!waiting.is_empty())
    }

    /// Lets `transfer` count, by whichever committee's receipt.
    pub async fn bear_out(&self, transfer: &Transfer) -> Result<(), Error> {
        self.raise(&borne_out(transfer), 1).await
    }
}

impl Write<'_> {
    /// Notes that this write's invoices are newer than the present committee.
    pub(super) async fn note_committee(&mut self) -> Result<(), Error> {
        let number = self.books.network.committee().number();
        if number > 0 && note::<u64>(&mut self.db, &known_since(number)).await? == 0 {
            self.raise(&known_since(number), self.position().into())
                .await?;
        }
        Ok(())
    }

    /// Those of the `new` payments for `invoices` that `bundles` prove by a committee which had closed before.
    pub(super) async fn awaiting_reads(
        &mut self,
        bundles: &[Verified<Bundle>],
        new: &HashSet<Transfer>,
        invoices: &HashMap<Reference, Invoice>,
    ) -> Result<HashSet<Transfer>, Error> {
        let mut waiting = HashSet::new();
        for bundle in bundles {
            let numbers = self.books.network.committees().map(|it| it.number());
            let later = numbers.filter(|&it| it > bundle.certificate.header.committee);
            let names = Vec::from_iter(later.map(known_since));
            let Some(closed_at) = self.marks(names).await?.into_values().min() else {
                continue;
            };
            let is_newer = |it: &Invoice| u128::from(it.position) >= closed_at;
            let transfers = bundle.inclusions.iter().map(|it| it.transfer);
            waiting.extend(transfers.filter(|it| {
                new.contains(it) && invoices.get(&it.reference).is_some_and(is_newer)
            }));
        }
        let passed = self.marks(waiting.iter().map(borne_out).collect()).await?;
        waiting.retain(|it| !passed.contains_key(&borne_out(it)));
        Ok(waiting)
    }
}
