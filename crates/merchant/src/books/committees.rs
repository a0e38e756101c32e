//! Receipts of closed committees.
//!
//! Keys that have been retired may fall into any hands, and one of them beside `f` liars can complete a receipt for the loser of
//! a slot. An invoice that was made after the shop had learnt of the change is hardly ever paid under the old keys. Nor is an
//! older one, or a customer's deposit, once a read since the change has shown the books to lack nothing. So **such a
//! receipt is set aside, until a read shows that the account was paid so much more than the books hold, and a quorum says that
//! this transfer settled its slot** (`../handed_in.rs`).

use super::{Books, Write, lane_notes::note, payments::Tally};
use crate::Error;
use lantern_protocol::{Bundle, Transfer, Verified};
use std::collections::HashSet;

/// The mark for the first place in lists that was given while the committee with this `number` was known.
fn known_since(number: u16) -> String {
    format!("committee {number} since")
}

/// The mark that the books have lacked nothing, at some time since the committee with this `number` was known.
fn whole_under(number: u16) -> String {
    format!("committee {number} whole")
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
        let mut write = self.write().await?;
        let (new, tally) = write.sift(&[transfer]).await?;
        let waiting = write
            .awaiting_reads(std::slice::from_ref(bundle), &new, &tally)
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

    /// Notes that a read has shown the books to lack nothing.
    pub(super) async fn note_whole_under_committee(&mut self) -> Result<(), Error> {
        match self.books.network.committee().number() {
            0 => Ok(()),
            number => self.raise(&whole_under(number), 1).await,
        }
    }

    /// Those of the `new` payments, for the invoices and customers in `tally`, that `bundles` prove by a committee which had closed before.
    pub(super) async fn awaiting_reads(
        &mut self,
        bundles: &[Verified<Bundle>],
        new: &HashSet<Transfer>,
        tally: &Tally,
    ) -> Result<HashSet<Transfer>, Error> {
        let mut waiting = HashSet::new();
        for bundle in bundles {
            let numbers = self.books.network.committees().map(|it| it.number());
            let later = numbers.filter(|&it| it > bundle.certificate.header.committee);
            let later = Vec::from_iter(later);
            if later.is_empty() {
                continue;
            }
            let names = |name: fn(u16) -> String| later.iter().copied().map(name).collect();
            let closed_at = self.marks(names(known_since)).await?.into_values().min();
            let was_whole = !self.marks(names(whole_under)).await?.is_empty();

            let is_unexpected = |it: &Transfer| match tally.invoices.get(&it.reference) {
                Some(invoice) => {
                    was_whole || closed_at.is_some_and(|at| at <= invoice.position.into())
                }
                None => {
                    let id = self.books.payment_ids.of(it.slot());
                    was_whole
                        && (tally.links.contains_key(&it.reference)
                            || tally.returned.contains_key(&id))
                }
            };
            let transfers = bundle.inclusions.iter().map(|it| it.transfer);
            waiting.extend(transfers.filter(|it| new.contains(it) && is_unexpected(it)));
        }
        let passed = self.marks(waiting.iter().map(borne_out).collect()).await?;
        waiting.retain(|it| !passed.contains_key(&borne_out(it)));
        Ok(waiting)
    }
}
