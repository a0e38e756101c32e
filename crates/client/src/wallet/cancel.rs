//! Calling a payment off.
//!
//! Its slot must be filled before the account can go on, and what fills it is a rival. A gateway that has both can split
//! the votes. So only [`Wallet::cancel`] lets the wallet sign one.

use super::{
    Fate, Payment, Sent, Wallet,
    outbox::Transaction,
    pending::{held, unfinished},
    till::now,
};
use crate::{Error, Hint, client::OnContest};
use lantern_protocol::{Receipt, SignedTransfer, Transfer, Verified};
use lantern_wallet_rules::{
    CallOff, PATIENCE, Sending, Till, Wish, call_off_of, calls_off, names_nothing,
};
use std::time::Duration;
use tokio::time::sleep;

/// How often a call that is sending looks whether its owner has cancelled.
const LOOK_FOR_CANCEL: Duration = Duration::from_millis(100);

const LOCKED: &str = "it needs its passphrase to call a payment off";

/// What came of [calling a payment off](Wallet::cancel).
#[derive(Clone, Debug)]
pub enum Cancellation {
    /// It was not paid, and never will be. This is the receipt of the transfer that took its slot.
    Cancelled(Receipt),
    /// It was too late. This is its receipt.
    Paid(Verified<Receipt>),
}

impl Wallet {
    /// Calls off the payment with this `sequence`. This folder never sends it again, even if this fails. But a validator
    /// that has locked it may still have it paid. Once it is cancelled, its key is free.
    ///
    /// It makes no other payment, so it is [pending](Error::Pending) until each earlier one is finished or cancelled.
    pub async fn cancel(&self, sequence: u64) -> Result<Cancellation, Error> {
        let sent = self.transact(move |books| Ok(books.by_sequence(sequence)?));
        (self.cancel_sent(sent.await?.ok_or(Error::NotSigned(sequence))?)).await
    }

    /// As [`Self::cancel`], for the payment that has this `key`, or last had it. Another copy may have made it.
    pub async fn cancel_named(&self, key: &str) -> Result<Option<Cancellation>, Error> {
        let key = key.to_owned();
        let sent =
            self.transact(move |books| Ok(books.by_key(&key)?.or(books.by_freed_key(&key)?)));
        match sent.await? {
            Some(sent) => self.cancel_sent(sent).await.map(Some),
            None => Ok(None),
        }
    }

    async fn cancel_sent(&self, sent: Sent) -> Result<Cancellation, Error> {
        let (wallet, transfer) = (self.timed(1), sent.signed.transfer);
        let marked = self.transact(move |books| {
            books.set_till(transfer.sequence, Till::CANCELLED)?;
            Ok((
                sent.key.or(books.freed_key(transfer.sequence)?),
                books.doubts()?.0,
            ))
        });
        let (key, undecided) = marked.await?;
        let undecided_yet = |error| match error {
            Error::Pending(hint) if hint.gateway != Hint::WALLET => held(format!(
                "{} is not cancelled yet. It is no longer being sent, but a validator that has locked it may \
                 still have it paid. Cancel it again later; {hint}",
                self.describe(&transfer)
            )),
            error => error,
        };
        wallet.check_lane().await.map_err(undecided_yet)?;
        wallet.check_none_before(transfer.sequence).await?;
        let unpaid = match wallet.confirm(transfer).await {
            Err(Error::Beaten(winner)) => Ok(Cancellation::Cancelled(*winner)),
            Err(void @ Error::Void(_)) => Err(void),
            outcome => return outcome.map(Cancellation::Paid).map_err(undecided_yet),
        };
        if key.is_none() && names_nothing(transfer.reference) {
            return unpaid;
        }

        // Another folder may have paid it in another slot, whatever took this one: every folder signs the same call-off.
        let (payment, first) = (
            Payment::of(&transfer, key),
            undecided.min(transfer.sequence),
        );
        let mut paid = wallet.paid_otherwise(first, payment.clone()).await?;
        if paid.is_none()
            && !matches!(&unpaid, Ok(Cancellation::Cancelled(it)) if calls_off(it.transfer()))
        {
            wallet.fill_next(transfer).await?;
            paid = wallet.paid_otherwise(first, payment).await?;
        }
        paid.map(Cancellation::Paid).map_or(unpaid, Ok)
    }

    /// The receipt of a transfer, from the slot `first` on, that has paid `payment`.
    async fn paid_otherwise(
        &self,
        first: u64,
        payment: Payment,
    ) -> Result<Option<Verified<Receipt>>, Error> {
        match self.paid_since(first, payment).await? {
            Some(sent) if sent.fate == Fate::Pending => Err(held(format!(
                "that transfer moved no money, but {} is for the same",
                self.describe(&sent.signed.transfer)
            ))),
            Some(sent) if sent.fate != Fate::Beaten => {
                self.confirm(sent.signed.transfer).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Sees the account's next slot settled, with a call-off if nothing else is known for it. Whichever copy took the slot of
    /// `payment` may have signed it there, and would finish that.
    pub(crate) async fn fill_next(&self, payment: Transfer) -> Result<(), Error> {
        let rules = self.client.rules(self.address());
        let (mut slot, mut waits) = (None, 0);
        loop {
            self.look().await.map_err(unfinished)?;
            let top = self.clear_way(Wish::default()).await.map_err(unfinished)?;
            let sequence = *slot.get_or_insert(top.next);
            // No copy signs what the account cannot afford.
            if top.next > sequence || rules.spare(&top) < payment.amount.into() {
                return Ok(());
            }
            let (theirs, signer) = (
                Transfer {
                    sequence,
                    ..payment
                },
                self.signer(),
            );
            let step = self.transact(move |books| {
                if (books.by_sequence(sequence)?).is_some_and(|it| it.fate == Fate::Pending) {
                    return Err(held(format!(
                        "that transfer moved no money, but another copy may have signed the payment again. Finish or \
                         cancel the one with sequence {sequence}, and then cancel this again"
                    )));
                }
                if books.by_sequence(sequence)?.is_some() {
                    return Ok(CallOff::Settled);
                }
                match rules.call_off(&theirs, &top, &books.all_known()?, waits, true) {
                    CallOff::Fill(filler) if !signer.sign(&books, filler)? => Err(held(LOCKED.into())),
                    step => Ok(step),
                }
            });
            match step.await? {
                CallOff::Settled => return Ok(()),
                CallOff::Ask | CallOff::Wait => {
                    sleep(PATIENCE.min(self.client.time_left())).await;
                    waits += 1;
                }
                CallOff::Finish(next) | CallOff::Fill(next) => {
                    self.press(next, PATIENCE, OnContest::Stop).await?;
                }
            }
        }
    }

    /// This wallet, for a call that begins now, and so is not to pay what is cancelled later.
    pub(super) async fn beginning(self, payments: &[Payment]) -> Result<Self, Error> {
        if payments.iter().all(|it| it.key.is_none()) {
            return Ok(self);
        }
        let freed_end = self.transact(|books| Ok(books.freed_end()?)).await?;
        Ok(Self { freed_end, ..self })
    }

    /// How this call ends, if one of its `new` payments has been cancelled since it began.
    pub(super) fn called_off(
        &self,
        books: &Transaction<'_>,
        new: &[Payment],
    ) -> Result<Option<Error>, Error> {
        for (slot, key) in books.freed_from(self.freed_end)? {
            if books.till(slot)?.is_some_and(|it| it.is_cancelled())
                && new.iter().any(|it| it.key.as_ref() == Some(&key))
            {
                let winner = books.receipt(slot)?;
                return Ok(Some(
                    winner.map_or(Error::Void(slot), |it| Error::Beaten(it.into())),
                ));
            }
        }
        Ok(None)
    }

    /// Sends `rows`, and stops retrying as soon as any task or process cancels one of them.
    pub(super) async fn send_unless_cancelled(&self, rows: &[SignedTransfer]) -> Result<(), Error> {
        let last = rows.last().map_or(0, |row| row.transfer.sequence);
        let is_cancelled = move |books: Transaction<'_>| {
            for sequence in books
                .pending_tills()?
                .into_iter()
                .take_while(|it| *it <= last)
            {
                if books
                    .till(sequence)?
                    .is_some_and(|till| till.is_cancelled())
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let cancelled = async {
            loop {
                sleep(LOOK_FOR_CANCEL).await;
                if self.transact(is_cancelled).await? {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            cancelled = cancelled => cancelled,
            sent = self.send(rows) => sent,
        }
    }

    /// Fails if reaching the slot `sequence` would make another payment.
    async fn check_none_before(&self, sequence: u64) -> Result<(), Error> {
        let wanted = |first| self.transact(move |books| Ok(books.first_wanted(first..sequence)?));
        if self.fate(sequence).await? != Some(Fate::Pending) || wanted(0).await?.is_none() {
            return Ok(());
        }
        let settled = self.next_in_lane_of(sequence).await.map_err(unfinished)?;
        wanted(settled).await?.map_or(Ok(()), |earlier| {
            Err(held(format!(
                "it will not be sent again, but cannot be called off until {} is finished or cancelled",
                self.describe(&earlier.signed.transfer)
            )))
        })
    }

    /// Follows the rules until `transfer`, which may not be sent, is no longer pending.
    pub(super) async fn call_off(&self, transfer: Transfer) -> Result<(), Error> {
        let (wallet, rules) = (self.timed(1), self.client.rules(self.address()));
        let (mut waits, mut is_shown) = (0, false);
        while self.fate(transfer.sequence).await? == Some(Fate::Pending) {
            if !is_shown {
                wallet.look().await?;
            }
            let top = wallet.clear_way(Wish::default()).await?;
            let signer = self.signer();
            let step = self.transact(move |books| {
                let Some((_, till)) = books.pending_till(transfer.sequence)? else {
                    return Ok(None);
                };
                let known = books.all_known()?;
                match rules.call_off(&transfer, &top, &known, waits, till.is_cancelled()) {
                    CallOff::Fill(filler) if !signer.sign(&books, filler)? => {
                        Err(held(LOCKED.into()))
                    }
                    step => Ok(Some((
                        step,
                        known.at(transfer.sequence).contains(&transfer),
                    ))),
                }
            });
            let Some((step, shown)) = step.await? else {
                break;
            };
            is_shown = shown;
            match step {
                CallOff::Settled => wallet.close_slot(transfer.sequence).await?,
                CallOff::Ask => {
                    return Err(held(format!(
                        "{} is no longer being sent, since its link has expired or its invoice is closed. It can \
                         still go through until you call it off with `lantern cancel`",
                        self.describe(&transfer)
                    )));
                }
                CallOff::Wait => {
                    sleep(PATIENCE.min(wallet.client.time_left())).await;
                    waits += 1;
                }
                CallOff::Finish(next) | CallOff::Fill(next) => {
                    wallet.press(next, PATIENCE, OnContest::Stop).await?;
                }
            }
        }
        Ok(())
    }

    /// What may be sent when the rules say to finish `transfer`. If that is a payment which was given up, it is its call-off,
    /// or nothing while the owner has not consented.
    pub(super) async fn unless_given_up(
        &self,
        transfer: Transfer,
    ) -> Result<Option<Transfer>, Error> {
        let signer = self.signer();
        self.transact(move |books| {
            let own = books.by_sequence(transfer.sequence)?;
            let is_own = own.is_some_and(|sent| sent.signed.transfer == transfer);
            match books.till(transfer.sequence)?.filter(|_| is_own) {
                Some(till) if till.sending(now()) == Sending::CallOff => {
                    let call_off = call_off_of(&transfer);
                    Ok((till.is_cancelled() && signer.sign(&books, call_off)?).then_some(call_off))
                }
                _ => Ok(Some(transfer)),
            }
        })
        .await
    }
}
