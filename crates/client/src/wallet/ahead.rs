//! Paying with no quorum read after the tap.
//!
//! A read shows two things. One is the funds, and the last read still proves those: credits only grow, and a slot fixes
//! every debit before it. The other is whether another copy of the key has used the next slot. A gateway's *glance* shows
//! that in one near round trip. It is only a hint, so this is what a false one can do:
//!
//! - If the slot has settled, the new transfer can never be certified. The wallet says that it was beaten, or else that no
//!   receipt shows which it was.
//! - If another copy has only signed for it, the two are rivals. A gateway could hide that from a read too.
//! - If that copy signed the very same bytes, its receipt would pass for this payment's. So it reads after the tap,
//!   unless the payment gets a nonce, or follows a marker.
//! - If that copy has closed the lane, and paid this id on its user's word, what the lane holds could pay it again. So
//!   a payment that has a key always reads after the tap.
//!
//! The read also stays in a folder that has lately seen another copy, and wherever anything is left to see to. Such a wallet
//! can [read ahead](Wallet::prepare), while its payer looks at the price. That read is as old as a glance may be false.

use super::{
    Payment, SHORT, Wallet,
    outbox::Transaction,
    sign::available,
    sync::{Recent, Synced},
};
use crate::{Client, Error};
use lantern_protocol::Address;
use std::{sync::Mutex, time::SystemTime};

impl Wallet {
    /// Makes the read that the next payment may need. Call it when a payer is shown a price, and again every few seconds:
    /// it serves one payment that has no key, for an eighth of the timeout. It does nothing while the wallet is locked, or a payment is pending.
    pub async fn prepare(&self) -> Result<(), Error> {
        if self.is_locked() || !self.pending(1).await?.is_empty() {
            return Ok(());
        }
        let wallet = self.timed(1);
        let synced = wallet.sync_through(self.opened_at).await?;
        // Calls that share a timeout share the read already.
        if self.recent.is_none() {
            let ahead = (Recent::now(synced), SystemTime::now());
            *self.ahead.lock().expect("no holder panics") = Some(ahead);
        }
        Ok(())
    }

    /// This wallet, for paying `payment` on whatever can stand for a read. That serves no other call.
    pub(super) async fn sparing_the_read(self, payment: &Payment) -> Result<Self, Error> {
        let ahead = self.ahead.lock().expect("no holder panics").take();
        if self.recent().await?.is_some() {
            return Ok(self);
        }
        if payment.key.is_some() || !(self.is_deposit || payment.gets_nonce(self.is_in_order)) {
            return Ok(self);
        }
        let network = self.client.network();
        // The steady clock stops while a device sleeps.
        if let Some((recent, time)) = ahead
            && time.elapsed().is_ok_and(|age| age < self.read_lasts())
            && let wallet = self.with_recent(recent)
            && let Some(synced) = wallet.recent().await?
            && available(network, synced.credited, synced.tally) >= payment.amount.into()
        {
            return Ok(wallet);
        }

        if self.is_deposit || self.not_paid_before || self.is_locked() {
            return Ok(self);
        }
        let (client, address, payment) = (self.client.clone(), self.address(), payment.clone());
        let kept = self.transact(move |books| kept(&books, &client, address, &payment));
        Ok(match kept.await? {
            Some(synced) if self.client.glance(address).await == Some(synced.tally.next) => {
                self.with_recent(Recent::now(synced))
            }
            _ => self,
        })
    }

    fn with_recent(&self, recent: Recent) -> Self {
        Self {
            recent: Some(Mutex::new(Some(recent)).into()),
            ..self.clone()
        }
    }
}

/// What a read would show if no other copy of the key has signed, provided that this is enough to sign a new `payment` on.
fn kept(
    books: &Transaction<'_>,
    client: &Client,
    account: Address,
    payment: &Payment,
) -> Result<Option<Synced>, Error> {
    let Some(tally) = books.tally()? else {
        return Ok(None);
    };
    let (rows, rules) = (books.rows()?, client.rules(account));
    let latest = tally.next.saturating_sub(SHORT as u64)..tally.next;
    let is_alone = !latest.is_empty() && books.past_own(latest.start)? == latest.end;
    let is_quiet = is_alone
        && books.newest()? < Some(tally.next)
        && books.pending(1)?.is_empty()
        && books.held()?.is_empty()
        && books.gate()? <= tally.next
        && books.all_known()?.iter().next().is_none()
        && rows.closed.iter().all(|row| rules.spare(row) == 0);

    let credited = rows.top.credited;
    let is_funded = available(client.network(), credited, tally) >= payment.amount.into();
    Ok((is_quiet && is_funded).then_some(Synced {
        credited,
        tally,
        settled: tally.next,
        adopted: 0,
        only_slot: None,
    }))
}
