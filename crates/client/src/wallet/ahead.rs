//! Paying with no quorum read after the tap, or with only a quiet one.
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
//! Those that must read expect the rows that the outbox holds, and a [quiet read](lantern_protocol::QuietProof) confirms them in one
//! round. That is a quorum's proof of all that the wallet takes from a read but later credits, so it goes on as after any read.
//!
//! The whole read stays in a folder that has lately seen another copy, and wherever anything is left to see to. Such a wallet
//! can [read ahead](Wallet::prepare), while its payer looks at the price. That read is as old as a glance may be false.

use super::{
    Payment, SHORT, Wallet,
    footing::Aim,
    outbox::Transaction,
    sign::available,
    sync::{Recent, Synced},
};
use crate::{Client, Error, Rows};
use lantern_protocol::{Address, SignedTransfer};
use lantern_wallet_rules::Row;
use std::{slice, sync::Mutex, time::SystemTime};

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

    /// As [`Self::vet_and_sign`], for one payment, on whatever can stand for a read.
    pub(super) async fn sign_sparing_the_read(
        &self,
        payment: &Payment,
    ) -> Result<(Vec<SignedTransfer>, usize), Error> {
        let payments = slice::from_ref(payment);
        let mut wallet = self.sparing_the_read(payment).await?;
        loop {
            let vet = || wallet.vet(payments, self.opened_at);
            match wallet.vet_and_sign(Aim::Pay, payments, vet).await {
                // Another task has spent what the earlier read showed, and more may have come since.
                Err(Error::InsufficientFunds { .. }) if wallet.funded.is_some() => {
                    wallet = self.clone()
                }
                signed => return signed,
            }
        }
    }

    /// This wallet, for signing `payment`. What stands for its read serves no other call.
    async fn sparing_the_read(&self, payment: &Payment) -> Result<Self, Error> {
        let ahead = self.ahead.lock().expect("no holder panics").take();
        if self.recent().await?.is_some() {
            return Ok(self.clone());
        }
        let is_new = payment.gets_nonce(self.is_in_order);
        let must_read = payment.key.is_some() || !(self.is_deposit || is_new);
        let network = self.client.network();
        // The steady clock stops while a device sleeps.
        if let Some((recent, time)) = ahead.filter(|_| !must_read)
            && time.elapsed().is_ok_and(|age| age < self.read_lasts())
            && let wallet = self.with_recent(Some(recent), payment)
            && let Some(synced) = wallet.recent().await?
            && available(network, synced.credited, synced.tally) >= payment.amount.into()
        {
            return Ok(wallet);
        }

        let Some(synced) = self.kept(payment.amount).await? else {
            return Ok(self.clone());
        };
        if must_read || self.is_deposit || self.not_paid_before || self.is_locked() {
            return Ok(self.with_recent(None, payment));
        }
        let is_free = self.client.glance(self.address()).await == Some(synced.tally.next);
        Ok(match is_free {
            true => self.with_recent(Some(Recent::now(synced)), payment),
            false => self.clone(),
        })
    }

    /// Reads every row, of which the outbox has those of an `earlier` read.
    pub(super) async fn read_rows(&self, earlier: &Rows) -> Result<Rows, Error> {
        if let Some(amount) = self.funded
            && let Some(Synced {
                tally, credited, ..
            }) = self.kept(amount).await?
            && let top = (Row {
                next: tally.next,
                debited: tally.debited,
                credited,
                undecided: false,
            })
            && top.lane() == earlier.top.lane()
            && let rules = self.client.rules(self.address())
            && earlier.closed.iter().all(|row| rules.spare(row) == 0)
        {
            let closed = earlier.closed.clone();
            return (self
                .client
                .rows_expecting(self.address(), Rows { top, closed }))
            .await;
        }
        self.client.rows(self.address(), earlier).await
    }

    async fn kept(&self, amount: u64) -> Result<Option<Synced>, Error> {
        let (client, address) = (self.client.clone(), self.address());
        (self.transact(move |books| kept(&books, &client, address, amount))).await
    }

    fn with_recent(&self, recent: Option<Recent>, payment: &Payment) -> Self {
        Self {
            recent: Some(Mutex::new(recent).into()),
            funded: Some(payment.amount),
            ..self.clone()
        }
    }
}

/// What a read would show if no other copy of the key has signed, provided that this is enough to sign a new payment of `amount` on.
fn kept(
    books: &Transaction<'_>,
    client: &Client,
    account: Address,
    amount: u64,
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
    let is_funded = available(client.network(), credited, tally) >= amount.into();
    Ok((is_quiet && is_funded).then_some(Synced {
        credited,
        tally,
        settled: tally.next,
        adopted: 0,
    }))
}
