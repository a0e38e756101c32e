//! Calling a payment off.
//!
//! Its slot must be filled before the account can go on, and what fills it is a rival. A gateway that has both can split
//! the votes. So only [`Wallet::cancel`] lets the wallet sign one.

use super::{
    Fate, Payment, Sent, Wallet,
    outbox::Transaction,
    pending::{held, unfinished},
};
use crate::{Error, client::OnContest};
use lantern_protocol::{Receipt, Reference, SignedTransfer, Transfer, Verified};
use lantern_wallet_rules::{CallOff, PATIENCE, Till, Wish};
use std::time::Duration;
use tokio::time::sleep;

/// How often a call that is sending looks whether its owner has cancelled.
const LOOK_FOR_CANCEL: Duration = Duration::from_millis(100);

/// What came of [calling a payment off](Wallet::cancel).
#[derive(Clone, Debug)]
pub enum Cancellation {
    /// It was not paid, and never will be. This is the receipt of the transfer that took its slot.
    Cancelled(Receipt),
    /// It was too late. This is its receipt.
    Paid(Verified<Receipt>),
}

impl Wallet {
    /// Calls off the payment with this `sequence`. This folder never sends it again, even if this fails, unless the
    /// network shows that it holds it. Once it is cancelled, its key is free.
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
        wallet.check_lane().await?;
        wallet.check_none_before(transfer.sequence).await?;
        let unpaid = match wallet.confirm(transfer).await {
            Err(Error::Beaten(winner)) => Ok(Cancellation::Cancelled(*winner)),
            Err(void @ Error::Void(_)) => Err(void),
            outcome => return outcome.map(Cancellation::Paid),
        };
        if key.is_none() && transfer.reference == Reference::default() {
            return unpaid;
        }

        // Another folder may have paid it in another slot, whatever took this one: every folder signs the same call-off.
        let payment = Payment::of(&transfer, key);
        match wallet
            .paid_since(undecided.min(transfer.sequence), payment)
            .await?
        {
            Some(sent) if sent.fate == Fate::Pending => Err(held(format!(
                "that transfer moved no money, but {} is for the same",
                self.describe(&sent.signed.transfer)
            ))),
            Some(sent) if sent.fate != Fate::Beaten => {
                (wallet.confirm(sent.signed.transfer).await).map(Cancellation::Paid)
            }
            _ => unpaid,
        }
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
                let consents = books
                    .till(transfer.sequence)?
                    .is_some_and(|it| it.is_cancelled());
                match rules.call_off(&transfer, &top, shown.is_some(), has_waited, consents) {
                    CallOff::Fill(filler) if !signer.sign(&books, filler)? => {
                        Err(held("it needs its passphrase to call a payment off".into()))
                    }
                    step => Ok(Some((step, shown.unwrap_or(transfer)))),
                }
            });
            match step.await? {
                None => {}
                Some((CallOff::Settled, _)) => wallet.close_slot(transfer.sequence).await?,
                Some((CallOff::Ask, _)) => {
                    return Err(held(format!(
                        "{} is no longer being sent, since its link has expired or its invoice is closed. It can \
                         still go through until you call it off with `lantern cancel`",
                        self.describe(&transfer)
                    )));
                }
                Some((CallOff::Wait, _)) => sleep(PATIENCE.min(wallet.client.time_left())).await,
                Some((CallOff::Finish, next) | (CallOff::Fill(next), _)) => {
                    wallet.press(next, PATIENCE, OnContest::Stop).await?;
                }
            }
            has_waited = true;
        }
        Ok(())
    }
}
