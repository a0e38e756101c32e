//! Calling a payment off. Its account is lent to a wallet, which does that. Every later call for the account goes on with it
//! before it sends anything.

use super::Keyring;
use crate::{Cancellation, Client, Error, Fate, Payment};
use lantern_protocol::Verify as _;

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
        let payment = Payment::of(&transfer, Some(key.into()));
        let paid = match self.take_turn(account, Some(payment), true).await {
            Err(Error::Unanswered(hint)) => return Err(Error::Pending(hint)),
            paid => paid?,
        };
        let slot = paid.unwrap_or(transfer).sequence;
        Ok(Some(
            match (paid, self.own_receipt(account, slot..=slot).await?) {
                (Some(_), Some(receipt)) => Cancellation::Paid(self.client.verify(receipt).await?),
                (None, Some(winner)) => Cancellation::Cancelled(winner),
                (Some(_), None) => return Err(Error::ReceiptExpired),
                (None, None) => return Err(Error::Void(slot)),
            },
        ))
    }

    /// Hands the payment that has `key` to the account's wallet, if it is pending, and is no row that somebody has planted.
    pub(super) async fn give_up(
        &self,
        account: u32,
        key: &str,
        client: &Client,
    ) -> Result<(), Error> {
        match self.find(key).await?.filter(|it| it.fate == Fate::Pending) {
            Some(sent) if sent.signed.verify(client.network()).is_ok() => {
                self.lend(account, client).await?.give_up(sent.signed).await
            }
            _ => Ok(()),
        }
    }
}
