//! Leaving a stolen key. An account is one key for ever, so all that can be done is to move its money to another, first.
//!
//! A move has no id, and needs no history: to repeat it can only move more of what should go. So it is never unsure, and
//! starts again whenever someone else's transfer gets in its way.
//!
//! A thief who pays in a loop would beat every try that begins with a read. But the receipt that beats a move says exactly what
//! is left, and that the next slot is due. So the next few tries are signed on that alone. Behind a thief who pays in runs,
//! only a read catches up.

use super::{Payment, SHORT, Wallet, footing::Aim, outbox::Tally, sign::available, sync::Synced};
use crate::Error;
use lantern_protocol::{Address, Receipt, Transfer, Verified};
use lantern_wallet_rules::{Hold, PATIENCE};
use std::slice;
use tokio::time::sleep;

/// What a move did, and what it had to leave.
#[derive(Clone, Debug)]
pub struct Moved {
    /// The receipt of what this call moved, if there was anything.
    pub receipt: Option<Verified<Receipt>>,
    /// What stays although it can be spent, since it is too little to open the new account.
    pub left: u128,
    /// What closed lanes keep. It can be moved only if it comes free.
    pub holds: Vec<Hold>,
}

impl Moved {
    /// What its owner must be told.
    pub const WARNING: &str = "\
        The old key still works, and nothing can revoke it. Whoever has it can take or freeze whatever reaches the old address \
        before you sweep it, refunds included, and can sign links and challenges in its name. So give everyone the new address. \
        The old account's reserve and stake stay behind. If the recovery phrase was stolen, so is every other account of it.";

    /// How much was moved.
    pub fn amount(&self) -> u64 {
        self.receipt.as_ref().map_or(0, |it| it.transfer().amount)
    }
}

impl Wallet {
    /// Finishes what is pending, and moves all that the account can then spend to `to`, which must be of **a new phrase.** It is
    /// safe to repeat. Tell the user [what a thief can still do](Moved::WARNING).
    pub async fn move_all(&self, to: Address) -> Result<Moved, Error> {
        if to == self.address() {
            return Err(Error::SameKey);
        }
        if !to.is_point() || to.is_weak() {
            return Err(Error::Unspendable(to));
        }
        let wallet = self.timed(1);
        loop {
            match wallet.clone().after_waiting().move_once(to).await {
                Err(
                    Error::Beaten(_)
                    | Error::Void(_)
                    | Error::InsufficientFunds { .. }
                    | Error::UnknownTransfers(_)
                    | Error::SlotTaken(_),
                ) if !wallet.client.time_left().is_zero() => {}
                moved => return moved,
            }
        }
    }

    /// Waits until the account has something to move, for however long, and [moves](Self::move_all) that. Call it in a loop. It
    /// reads every two seconds, so a thief who watches is quicker.
    pub async fn sweep(&self, to: Address) -> Result<Moved, Error> {
        loop {
            match self.move_all(to).await {
                Ok(moved) if moved.receipt.is_some() => return Ok(moved),
                Ok(_) => {}
                Err(error) if error.is_signed() || error.code() == "unanswered" => {
                    tracing::warn!("cannot sweep {} just now: {error}", self.address());
                }
                Err(error) => return Err(error),
            }
            sleep(PATIENCE).await;
        }
    }

    async fn move_once(&self, to: Address) -> Result<Moved, Error> {
        let mut synced = self.sync_before_signing().await?;
        // An earlier move may be pending.
        let last = synced.tally.next.checked_sub(1);
        if let Some(last) = last
            && self.send_through(last).await? > 0
        {
            synced = self.sync_before_signing().await?;
        }
        let end = synced.tally.next + SHORT as u64;
        let (left, receipt) = loop {
            let left = available(self.client.network(), synced.credited, synced.tally);
            if left == 0 {
                break (0, None);
            }
            let payment = Payment {
                recipient: to,
                amount: left.try_into().unwrap_or(u64::MAX),
                ..Payment::default()
            };
            match self.pay_on(&payment, synced).await {
                Err(Error::RecipientUnopened { .. }) => break (left, None),
                Err(Error::Beaten(winner))
                    if winner.inclusion.earlier.is_empty()
                        && synced.tally.next < end
                        && !self.client.time_left().is_zero() =>
                {
                    let next = self.past(synced, payment.amount, *winner.transfer());
                    synced = next.await?.ok_or(Error::Beaten(winner))?;
                }
                paid => break (left - u128::from(payment.amount), Some(paid?)),
            }
        };
        let holds = self.holds().await?;
        Ok(Moved {
            receipt,
            left,
            holds,
        })
    }

    /// Pays with no read after the one that gave `synced`.
    async fn pay_on(&self, payment: &Payment, synced: Synced) -> Result<Verified<Receipt>, Error> {
        let is_stale = move |books: &super::Transaction<'_>| {
            let is_taken = books.by_sequence(synced.tally.next)?.is_some();
            Ok(is_taken || books.tally()? != Some(synced.tally))
        };
        let signing = self.sign_unless(Aim::Race, slice::from_ref(payment), Some(synced), is_stale);
        match signing.await? {
            Some((signed, _)) => self.confirm(signed[0].transfer).await,
            None => Err(Error::UnknownTransfers(1)),
        }
    }

    /// Where the account stands now that `winner` has beaten a move of `amount`, which was signed on `synced`. Only a read can
    /// say, if anything else has been signed here since, or if nothing seems left.
    async fn past(
        &self,
        synced: Synced,
        amount: u64,
        winner: Transfer,
    ) -> Result<Option<Synced>, Error> {
        let after = |amount: u64| Tally {
            next: synced.tally.next + 1,
            debited: synced.tally.debited + u128::from(amount),
        };
        let (signed, tally) = (after(amount), after(winner.amount));
        let is_back = winner.recipient == winner.sender;
        let credited = synced.credited + u128::from(if is_back { winner.amount } else { 0 });
        if available(self.client.network(), credited, tally) == 0 {
            return Ok(None);
        }
        self.transact(move |books| {
            if books.tally()? != Some(signed) {
                return Ok(None);
            }
            books.set_tally(tally)?;
            Ok(Some(Synced {
                credited,
                tally,
                settled: tally.next,
                ..synced
            }))
        })
        .await
    }
}
