//! Payments at a till, and calling a payment off.
//!
//! A customer whose payment times out pays cash, and leaves. So that payment is sent only during a call that asks for it,
//! and never after its link has expired. Its slot must still be filled before the account can go on.

use super::{
    Fate, Payment, Sent, Wallet,
    pending::{held, unfinished},
};
use crate::{Error, PaymentLink, format_money};
use lantern_protocol::{Receipt, SignedTransfer, Transfer, Verified};
use lantern_wallet_rules::{CallOff, PATIENCE, Sending, Till, Wish, calls_off};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::time::sleep;

/// What came of [calling a payment off](Wallet::cancel).
#[derive(Clone, Debug)]
pub enum Cancellation {
    /// It was not paid, and never will be. This is the receipt of the transfer that took its slot.
    Cancelled(Receipt),
    /// It was too late. This is its receipt.
    Paid(Verified<Receipt>),
}

impl Wallet {
    /// This wallet, for a payment that a shop is waiting for, whose link `expires` then, in seconds since the Unix epoch.
    ///
    /// If the call times out, no later payment sends this one. Each fails with [`Error::Unasked`] until you repeat it,
    /// [finish](Self::finish) it or [cancel](Self::cancel) it. Once the link has expired, the wallet cancels it by itself.
    pub fn at_till(&self, expires: Option<u64>) -> Self {
        Self {
            till: Some(expires),
            ..self.clone()
        }
    }

    /// This wallet, for paying `link`: [at a till](Self::at_till), if that expires or is for one order.
    pub fn for_link(&self, link: &PaymentLink) -> Self {
        if link.expires.is_some() || link.order_key().is_some() {
            return self.at_till(link.expires);
        }
        self.clone()
    }

    /// Calls off the payment with this `sequence`, after finishing any that are pending before it. This folder never sends
    /// it again, even if this fails, unless the network shows that it holds it. Once it is cancelled, its key is free.
    pub async fn cancel(&self, sequence: u64) -> Result<Cancellation, Error> {
        let sent = self.transact(move |books| Ok(books.by_sequence(sequence)?));
        (self.cancel_sent(sent.await?.ok_or(Error::NotSigned(sequence))?)).await
    }

    /// As [`Self::cancel`], for the payment with this `key`, if there is one. Another copy may have made it.
    pub async fn cancel_named(&self, key: &str) -> Result<Option<Cancellation>, Error> {
        match self.find(key).await? {
            Some(sent) => self.cancel_sent(sent).await.map(Some),
            None => Ok(None),
        }
    }

    async fn cancel_sent(&self, sent: Sent) -> Result<Cancellation, Error> {
        let (wallet, transfer) = (self.timed(1), sent.signed.transfer);
        let till = Till {
            unasked_until: 0,
            expires: Some(0),
        };
        self.transact(move |books| Ok(books.set_till(transfer.sequence, till)?))
            .await?;
        wallet.check_lane().await?;
        let winner = match wallet.confirm(transfer).await {
            Err(Error::Beaten(winner)) => *winner,
            outcome => return outcome.map(Cancellation::Paid),
        };
        let Some(key) = sent.key.filter(|_| !calls_off(winner.transfer())) else {
            return Ok(Cancellation::Cancelled(winner));
        };

        // The folder that took its slot may have paid it in another.
        let payment = Payment {
            recipient: transfer.recipient,
            amount: transfer.amount,
            reference: transfer.reference,
            key: Some(key.clone()),
        };
        wallet.vet_from(transfer.sequence, &[payment], 0).await?;
        match self.find(&key).await? {
            Some(sent) if sent.fate != Fate::Beaten => {
                (wallet.confirm(sent.signed.transfer).await).map(Cancellation::Paid)
            }
            _ => Ok(Cancellation::Cancelled(winner)),
        }
    }

    /// The terms for a payment that is signed now, if this wallet is [at a till](Self::at_till).
    pub(super) fn new_till(&self) -> Option<Till> {
        self.till.map(|expires| Till {
            unasked_until: self.call_ends(),
            expires,
        })
    }

    /// Lets this call send the pending payments at tills, or `only` one of them.
    pub(super) async fn ask_again(&self, only: Option<u64>) -> Result<(), Error> {
        let ends = self.call_ends();
        self.transact(move |books| {
            for sequence in books.pending_tills()? {
                let till = books
                    .till(sequence)?
                    .filter(|till| till.unasked_until < ends);
                if let Some(mut till) = till.filter(|_| only.is_none_or(|it| it == sequence)) {
                    till.unasked_until = ends;
                    books.set_till(sequence, till)?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Ends the leave that a call had to send the payment with this `sequence`, since its caller is about to see it fail.
    pub(super) async fn stop_asking(&self, sequence: u64) -> Result<(), Error> {
        self.transact(move |books| {
            if let Some(mut till) = books.till(sequence)? {
                till.unasked_until = 0;
                books.set_till(sequence, till)?;
            }
            Ok(())
        })
        .await
    }

    /// Fails if a new payment would wait behind one that needs the user's word. Every slot before `settled` is settled.
    pub(super) async fn check_tills(&self, settled: u64) -> Result<(), Error> {
        let unasked = self.transact(move |books| {
            for sequence in books.pending_tills()? {
                let sending = books.till(sequence)?.map(|till| till.sending(now()));
                if sequence >= settled && sending == Some(Sending::Ask) {
                    return Ok(books.by_sequence(sequence)?);
                }
            }
            Ok(None)
        });
        match unasked.await? {
            Some(sent) => Err(Error::Unasked(self.describe(&sent.signed.transfer))),
            None => Ok(()),
        }
    }

    /// Sends the oldest pending payment, which has these terms, or calls it off.
    pub(super) async fn send_till(&self, signed: SignedTransfer, till: Till) -> Result<(), Error> {
        let transfer = signed.transfer;
        match till.sending(now()) {
            Sending::Send => {
                let expires = till.expires.map(Duration::from_secs);
                let left = expires.map_or(Duration::MAX, |it| it.saturating_sub(since_epoch()));
                let mut wallet = self.clone();
                if left < self.client.time_left() {
                    wallet.client = self.client.within(left);
                }
                wallet.send(&[signed]).await
            }
            Sending::CallOff => self.call_off(transfer).await.map_err(unfinished),
            Sending::Ask => match self.client.is_settled(transfer.slot()).await {
                Ok(true) => self.close_slot(transfer.sequence).await,
                _ => Err(held(format!(
                    "{} has timed out, and must first be finished or cancelled",
                    self.describe(&transfer)
                ))),
            },
        }
    }

    /// Follows the rules until `transfer` is no longer pending.
    async fn call_off(&self, transfer: Transfer) -> Result<(), Error> {
        let (wallet, rules) = (self.timed(1), self.client.rules(self.address()));
        let mut has_waited = false;
        while self.fate(transfer.sequence).await? == Some(Fate::Pending) {
            wallet.look().await?;
            let top = wallet.clear_way(Wish::default()).await?;
            let signer = self.signer();
            let step = self.transact(move |books| {
                let fate = books.by_sequence(transfer.sequence)?.map(|sent| sent.fate);
                if fate != Some(Fate::Pending) {
                    return Ok(None);
                }
                // A filler would also be the rival of what another device has in this slot.
                let known = books.all_known()?;
                let mut claims = rules.claims(&top, &known).concat().into_iter();
                let shown = claims.find(|it| it.sequence == transfer.sequence);
                match rules.call_off(&transfer, &top, shown.is_some(), has_waited) {
                    CallOff::Fill(filler) if !signer.sign(&books, filler)? => {
                        Err(held("it needs its passphrase to call a payment off".into()))
                    }
                    step => Ok(Some((step, shown.unwrap_or(transfer)))),
                }
            });
            match step.await? {
                None => {}
                Some((CallOff::Settled, _)) => wallet.close_slot(transfer.sequence).await?,
                Some((CallOff::Wait, _)) => sleep(PATIENCE.min(wallet.client.time_left())).await,
                Some((CallOff::Finish, shown)) => _ = wallet.press(shown, PATIENCE).await?,
                Some((CallOff::Fill(filler), _)) => _ = wallet.press(filler, PATIENCE).await?,
            }
            has_waited = true;
        }
        Ok(())
    }

    /// When this call's time ends, in whole seconds since the Unix epoch.
    fn call_ends(&self) -> u64 {
        let ends = since_epoch().saturating_add(self.client.time_left());
        ends.as_secs().min(i64::MAX as u64 - 1) + 1
    }

    fn describe(&self, transfer: &Transfer) -> String {
        format!(
            "the payment of {} to {}, with sequence {},",
            format_money(transfer.amount, self.client.network()),
            transfer.recipient,
            transfer.sequence
        )
    }
}

pub(super) fn may_send(till: Till) -> bool {
    till.sending(now()) == Sending::Send
}

fn since_epoch() -> Duration {
    (SystemTime::now().duration_since(UNIX_EPOCH)).unwrap_or_default()
}

fn now() -> u64 {
    since_epoch().as_secs()
}
