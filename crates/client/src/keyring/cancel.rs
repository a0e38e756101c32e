//! Calling a payment off. Its account is lent to a wallet, which does that. Every later call for the account goes on with it
//! before it sends anything.

use super::{Keyring, lock, pay::Call};
use crate::{Cancellation, Client, Error, Fate, Payment};
use lantern_protocol::{Transfer, Verify as _};
use lantern_wallet_rules::calls_off;
use std::{collections::HashMap, sync::Mutex};
use tokio::time::Instant;

/// Each key that this process has called cancelled. Only a call that begins after that answer may pay it anew.
#[derive(Default)]
pub struct Cancels(Mutex<Answers>);

#[derive(Default)]
struct Answers {
    count: u64,
    /// The number of each key's last answer, and the account and slot that it was about.
    last: HashMap<String, (u64, u32, u64)>,
}

impl Cancels {
    /// How many answers there have been.
    pub fn count(&self) -> u64 {
        lock(&self.0).count
    }

    /// The account and slot of `key`, if it was called cancelled after the first `count` answers.
    pub fn since(&self, count: u64, key: &str) -> Option<(u32, u64)> {
        let &(number, account, slot) = lock(&self.0).last.get(key)?;
        (number > count).then_some((account, slot))
    }

    fn note(&self, key: &str, account: u32, slot: u64) {
        let mut answers = lock(&self.0);
        answers.count += 1;
        let number = answers.count;
        answers.last.insert(key.into(), (number, account, slot));
    }
}

impl Keyring {
    /// Calls off the payment that has this `key`, as [a wallet does](crate::Wallet::cancel), once earlier calls for its account have
    /// ended. It gives none if this folder has no such payment that is pending or paid.
    pub async fn cancel(&self, key: &str) -> Result<Option<Cancellation>, Error> {
        let Some(transfer) = self.find(key).await?.map(|it| it.signed.transfer) else {
            return Ok(None);
        };
        let Some(account) = self.account_of(transfer.sender).await? else {
            return Ok(None);
        };
        let client = self.client.since(Instant::now());
        match self.cancel_in_turn(account, key, transfer, client).await {
            Err(Error::Unanswered(hint)) => Err(Error::Pending(hint)),
            outcome => outcome.map(Some),
        }
    }

    async fn cancel_in_turn(
        &self,
        account: u32,
        key: &str,
        transfer: Transfer,
        client: Client,
    ) -> Result<Cancellation, Error> {
        let _turn = self.turn(account, &client).await?;
        // An earlier call may have signed it anew.
        let sent = self.find(key).await?.map(|it| it.signed.transfer);
        let transfer = sent
            .filter(|it| it.sender == transfer.sender)
            .unwrap_or(transfer);
        let (payment, slot) = (Payment::of(&transfer, Some(key.into())), transfer.sequence);
        let review = || self.see_to(account, Some(payment.clone()), Call::Cancels(slot), &client);

        self.give_up(account, key, &client).await?;
        let mut paid = review().await?;
        let winner = self.own_receipt(account, slot..=slot).await?;
        if paid.is_none() && !winner.as_ref().is_some_and(|it| calls_off(it.transfer())) {
            self.lend(account, &client)
                .await?
                .fill_next(transfer)
                .await?;
            paid = review().await?;
        }
        if let Some(Transfer { sequence, .. }) = paid {
            let receipt = self.own_receipt(account, sequence..=sequence).await?;
            let receipt = receipt.ok_or(Error::ReceiptExpired)?;
            return Ok(Cancellation::Paid(self.client.verify(receipt).await?));
        }
        self.shared.cancels.note(key, account, slot);
        winner.map(Cancellation::Cancelled).ok_or(Error::Void(slot))
    }

    /// Hands the payment that has `key` to the account's wallet, if it is pending, and is no row that somebody has planted.
    async fn give_up(&self, account: u32, key: &str, client: &Client) -> Result<(), Error> {
        match self.find(key).await?.filter(|it| it.fate == Fate::Pending) {
            Some(sent) if sent.signed.verify(client.network()).is_ok() => {
                self.lend(account, client).await?.give_up(sent.signed).await
            }
            _ => Ok(()),
        }
    }
}
