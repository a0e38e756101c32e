//! Payments at a till.
//!
//! A customer whose payment times out, or who interrupts it, pays cash and leaves. So that payment is sent only by a call
//! that asks for it, while its link lasts and its shop still wants it. The leave is in that call's memory, and dies with
//! it. The outbox says only how long other calls should wait.

use super::{
    Wallet,
    outbox::Transaction,
    pending::{held, unfinished},
};
use crate::{Error, LinkError, PaymentLink, format_money};
use lantern_protocol::{MAX_RUN, Network, SignedTransfer, Transfer};
use lantern_wallet_rules::{PATIENCE, Sending, Till};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep, timeout};

/// How often a call looks whether another has finished its payment.
pub(super) const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// What a wallet knows of the till that it is at.
#[derive(Clone, Default)]
pub(super) struct AtTill {
    expires: Option<u64>,
    link: Option<Arc<PaymentLink>>,
    /// When the shop last said that it wants the payment.
    wanted_at: Arc<Mutex<Option<Instant>>>,
}

impl AtTill {
    /// Stores these terms for the payment in the slot `sequence`, which a call asks for until `ends`.
    pub fn store(
        &self,
        books: &Transaction<'_>,
        network: &Network,
        sequence: u64,
        ends: u64,
    ) -> Result<(), Error> {
        let earlier = books.till(sequence)?;
        // No link may pass for the owner's consent.
        let expires = self.expires.and(self.expires.max(Till::CLOSED.expires));
        let till = Till {
            unasked_until: earlier.map_or(0, |it| it.unasked_until).max(ends),
            expires: earlier.and_then(|it| it.expires).or(expires),
        };
        if earlier != Some(till) {
            books.set_till(sequence, till)?;
        }
        if let Some(link) = self.link.as_ref().filter(|link| link.shop.is_some()) {
            books.add_link(sequence, &link.to_uri(network))?;
        }
        Ok(())
    }

    /// The key of its link's order.
    pub fn order_key(&self) -> Option<String> {
        self.link.as_ref()?.order_key()
    }

    /// The same, if a shop has signed its link.
    pub fn shops_order_key(&self) -> Option<String> {
        self.link.as_ref()?.shop.as_ref().and(self.order_key())
    }

    pub fn set_wanted_at(&self, time: Option<Instant>) {
        *self.wanted_at.lock().expect("no holder panics") = time;
    }

    /// Whether the shop has only just said that it wants the payment.
    fn is_wanted(&self) -> bool {
        (self.wanted_at.lock().expect("no holder panics"))
            .is_some_and(|time| time.elapsed() < PATIENCE)
    }
}

impl Wallet {
    /// This wallet, for a payment that a shop is waiting for, whose link `expires` then, in seconds since the Unix epoch.
    ///
    /// No other payment sends this one. If the call times out, each fails with [`Error::Unasked`] until you repeat it,
    /// [finish](Self::finish) it or [cancel](Self::cancel) it. Once the link has expired, it can only be cancelled.
    pub fn at_till(&self, expires: Option<u64>) -> Self {
        Self {
            till: Some(AtTill {
                expires,
                ..AtTill::default()
            }),
            ..self.clone()
        }
    }

    /// This wallet, for paying `link`: [at a till](Self::at_till), if that expires or is for one order. A shop that signed
    /// it is then [asked](Self::ask_shop) before the payment is signed, and whenever it is to be sent.
    ///
    /// If it is a deposit link, [`Self::pay`] first pays one unit to the wallet itself, so that no other copy signs the same deposit.
    pub fn for_link(&self, link: &PaymentLink) -> Self {
        let mut wallet = self.clone();
        wallet.is_deposit = link.is_deposit();
        if link.expires.is_some() || link.order_key().is_some() {
            wallet.till = Some(AtTill {
                expires: link.expires,
                link: Some(link.clone().into()),
                ..AtTill::default()
            });
        }
        wallet
    }

    /// This wallet, for calls that ask no shop whether it still wants a payment.
    pub fn unchecked(&self) -> Self {
        Self {
            asks_shops: false,
            ..self.clone()
        }
    }

    /// As [`PaymentLink::check_payable`], within this wallet's time. If it is [for that link](Self::for_link), a payment
    /// that follows at once does not ask again.
    pub async fn ask_shop<'a>(
        &self,
        link: &'a PaymentLink,
        amount: u64,
    ) -> Result<Option<&'a str>, LinkError> {
        let Some(claim) = link.shop.as_ref().filter(|_| self.asks_shops) else {
            return Ok(None);
        };
        // Some time must be left to see whether it is paid already.
        let wait = self.client.time_left() * 2 / 3;
        let asked = timeout(wait, link.check_payable(self.client.network(), amount)).await;
        let late =
            |_| LinkError::ShopUnreachable(claim.origin.clone(), "no answer came in time".into());
        let shop = asked.map_err(late)??;
        if let Some(till) = (self.till.as_ref()).filter(|till| till.link.as_deref() == Some(link)) {
            till.set_wanted_at(Some(Instant::now()));
        }
        Ok(shop)
    }

    /// Fails unless the shop of this wallet's link, if it has one, wants a new payment of `amount`.
    pub(super) async fn check_wanted(&self, amount: u64) -> Result<(), Error> {
        let till = self.till.as_ref();
        let Some((till, link)) = till.zip(till.and_then(|till| till.link.as_ref())) else {
            return Ok(());
        };
        if !till.is_wanted() {
            self.ask_shop(link, amount).await?;
        }
        match link.has_expired() {
            true => Err(LinkError::Expired.into()),
            false => Ok(()),
        }
    }

    /// This wallet, for a call that asks for the payments in these slots. Call [`Self::stop_asking`] when that ends.
    pub(super) async fn asking_for(&self, mut slots: BTreeSet<u64>) -> Result<Self, Error> {
        let (till, ends) = (self.till.clone(), self.call_ends());
        let network = self.client.network().clone();
        let asked = self.transact(move |books| {
            let mut tills = BTreeSet::from_iter(books.pending_tills()?);
            // A link may ask for a transfer that was signed with no terms.
            let others = till.as_ref().map(|_| books.pending(MAX_RUN)).transpose()?;
            let expires = till.as_ref().and_then(|till| till.expires);
            for transfer in others.iter().flatten().map(|it| it.signed.transfer) {
                if tills.contains(&transfer.sequence) || !slots.contains(&transfer.sequence) {
                    continue;
                }
                // A list's row is sent by its list, which a link's terms must not stop.
                if books.run_of(transfer.sequence)?.is_some() {
                    return Err(held(format!(
                        "the row of a payout with sequence {} is for the same order. Finish or cancel that",
                        transfer.sequence
                    )));
                }
                // Terms that have ended already would leave the call that signed it no way to finish.
                if expires.is_some_and(|expires| expires <= now()) {
                    return Err(held(format!(
                        "this link has expired, and the payment with sequence {} is for the same order. Finish \
                         or cancel that",
                        transfer.sequence
                    )));
                }
                tills.insert(transfer.sequence);
            }
            slots.retain(|slot| tills.contains(slot));
            let till = till.unwrap_or_default();
            (slots.iter()).try_for_each(|&slot| till.store(&books, &network, slot, ends))?;
            Ok(slots)
        });
        Ok(Self {
            asked: asked.await?.into(),
            ..self.clone()
        })
    }

    /// Tells other calls not to wait for what this one has left pending.
    pub(super) async fn stop_asking(&self) -> Result<(), Error> {
        self.till.iter().for_each(|till| till.set_wanted_at(None));
        let asked = self.asked.clone();
        if asked.is_empty() {
            return Ok(());
        }
        self.transact(move |books| {
            for sequence in books.pending_tills()? {
                if let Some(till) = books.till(sequence)?.filter(|_| asked.contains(&sequence)) {
                    books.set_till(
                        sequence,
                        Till {
                            unasked_until: 0,
                            ..till
                        },
                    )?;
                }
            }
            Ok(())
        })
        .await
    }

    /// What may be done now with the payment in the slot `sequence`, unless another call is sending it.
    pub(super) fn sending(&self, sequence: u64, till: Till) -> Option<Sending> {
        match till.sending(now()) {
            Sending::CallOff => Some(Sending::CallOff),
            _ if self.asked.contains(&sequence) => Some(Sending::Send),
            Sending::Send if self.client.time_left() > LOOK_AGAIN => None,
            _ => Some(Sending::Ask),
        }
    }

    /// Fails if a new payment would wait behind one that needs the user's word. Every slot before `settled` is settled.
    /// It waits for those that other calls are sending, since such a call may have been killed, and says whether it did.
    pub(super) async fn check_tills(&self, settled: u64) -> Result<bool, Error> {
        let slots = self.transact(|books| Ok(books.pending_tills()?)).await?;
        let (wallet, mut has_waited) = (self.timed(1), false);
        for sequence in slots.into_iter().filter(|slot| *slot >= settled) {
            while let Some((transfer, till)) =
                (self.transact(move |books| Ok(books.pending_till(sequence)?))).await?
            {
                match wallet.sending(sequence, till) {
                    None => sleep(LOOK_AGAIN).await,
                    Some(Sending::Ask) => return Err(Error::Unasked(self.describe(&transfer))),
                    Some(Sending::CallOff) if !till.is_cancelled() => {
                        return Err(Error::Unwanted(self.describe(&transfer)));
                    }
                    Some(_) => break,
                }
                has_waited = true;
            }
        }
        Ok(has_waited)
    }

    /// Sends the oldest pending payment, which has these terms, if it may.
    pub(super) async fn send_till(&self, signed: SignedTransfer, till: Till) -> Result<(), Error> {
        let transfer = signed.transfer;
        let why = match self.sending(transfer.sequence, till) {
            Some(Sending::CallOff) => {
                // If this very payment closed its invoice, a slow link has time for its receipt and little more.
                return tokio::select! {
                    Ok(Some(_)) = self.fetch_receipt(transfer.sequence), if !till.is_cancelled() => Ok(()),
                    ended = self.call_off(transfer) => ended.map_err(unfinished),
                };
            }
            Some(Sending::Send) => match self.send_while_wanted(signed, till.expires).await {
                Ok(()) => return Ok(()),
                Err(Error::Link(LinkError::InvoiceClosed(_) | LinkError::LessDue(_))) => {
                    return self
                        .transact(move |books| Ok(books.close_till(transfer.sequence)?))
                        .await;
                }
                Err(Error::Link(error)) => format!("was not sent: {error}"),
                Err(error) => return Err(error),
            },
            _ => "has timed out, and must first be finished or cancelled".into(),
        };
        match self.client.is_settled(transfer.slot()).await {
            Ok(true) => self.close_slot(transfer.sequence).await,
            _ => Err(held(format!("{} {why}", self.describe(&transfer)))),
        }
    }

    /// Asks the shop, sends `signed`, and goes on asking while that takes retries.
    async fn send_while_wanted(
        &self,
        signed: SignedTransfer,
        expires: Option<u64>,
    ) -> Result<(), Error> {
        self.ask_shop_again(signed.transfer).await?;
        let closed = async {
            loop {
                sleep(PATIENCE).await;
                // A bad connection hides the shop too, and is what the retries are for.
                let answer = self.ask_shop_again(signed.transfer).await;
                if let Err(Error::Link(LinkError::InvoiceClosed(_) | LinkError::LessDue(_))) =
                    answer
                {
                    return answer;
                }
            }
        };
        tokio::select! {
            sent = self.send_until(signed, expires) => sent,
            closed = closed => closed,
        }
    }

    async fn ask_shop_again(&self, transfer: Transfer) -> Result<(), Error> {
        if !self.till.as_ref().is_some_and(AtTill::is_wanted)
            && let Some(link) = self
                .transact(move |books| Ok(books.link(transfer.sequence)?))
                .await?
        {
            let link = PaymentLink::parse(&link, self.client.network())?;
            self.ask_shop(&link, transfer.amount).await?;
        }
        Ok(())
    }

    async fn send_until(&self, signed: SignedTransfer, expires: Option<u64>) -> Result<(), Error> {
        let expires = expires.map(Duration::from_secs);
        let left = expires.map_or(Duration::MAX, |it| it.saturating_sub(since_epoch()));
        if left.is_zero() {
            return Ok(());
        }
        let mut wallet = self.clone();
        if left < self.client.time_left() {
            wallet.client = self.client.within(left);
        }
        wallet.send_unless_cancelled(&[signed]).await
    }

    /// When this call's time ends, in whole seconds since the Unix epoch.
    pub(super) fn call_ends(&self) -> u64 {
        let ends = since_epoch().saturating_add(self.client.time_left());
        ends.as_secs().min(i64::MAX as u64 - 1) + 1
    }

    pub(super) fn describe(&self, transfer: &Transfer) -> String {
        format!(
            "the payment of {} to {}, with sequence {},",
            format_money(transfer.amount, self.client.network()),
            transfer.recipient,
            transfer.sequence
        )
    }
}

fn since_epoch() -> Duration {
    (SystemTime::now().duration_since(UNIX_EPOCH)).unwrap_or_default()
}

pub(super) fn now() -> u64 {
    since_epoch().as_secs()
}
