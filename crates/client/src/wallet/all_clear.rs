//! Giving and finding [all-clears](Rules::all_clear), after which a closed lane puts no new id in doubt.

use super::{Fate, Payment, Thaw, Wallet, outbox::Transaction};
use crate::{Error, format_money};
use lantern_protocol::Transfer;
use lantern_wallet_rules::{ALL_CLEAR, AllClear, Device, Row, Rules};

/// How the key of an all-clear begins. No link gives a payment such a key.
const KEY: &str = "all-clear at";

impl Wallet {
    /// Tells the account's other devices that this one has signed nothing in a closed lane but what all of them can see. Once
    /// each has, new ids need no [word](Self::not_paid_before). Says whether each has. It is free, and safe to repeat.
    ///
    /// Count every folder, browser and program that has signed with the key. One that is left out may have an id paid twice.
    pub async fn all_clear(&self, device: Device) -> Result<bool, Error> {
        self.thaw(Thaw::default()).await?;
        let rules = self.client.rules(self.address());
        let mut closed = self.transact(|books| Ok(books.rows()?.closed)).await?;
        closed.retain(|row| rules.spare(row) > 0);

        let mut is_whole = true;
        for row in closed {
            let wallet = self.timed(1);
            let next = wallet.sync_before_signing().await?.tally.next;
            wallet.fetch_unknown(row.sequences().end..next).await?;
            wallet.give_all_clear(row, device, next).await?;
            is_whole &= self
                .transact(move |books| is_cleared(&books, &rules, &row))
                .await?;
        }
        Ok(is_whole)
    }

    async fn give_all_clear(&self, row: Row, device: Device, next: u64) -> Result<(), Error> {
        let rules = self.client.rules(self.address());
        let judging = self.transact(move |books| {
            // Another process may have seen a held transfer settle since, so the row must be as new as that list.
            let mut closed = books.rows()?.closed.into_iter();
            let row = closed.find(|it| it.lane() == row.lane()).unwrap_or(row);
            let mut own = books.own_held()?;
            own.extend(
                books
                    .marked(&ALL_CLEAR, row.sequences().end)?
                    .into_iter()
                    .filter(|it| is_own(&it.key)),
            );
            let transfers: Vec<_> = own.iter().map(|it| it.signed.transfer).collect();
            Ok((
                rules.all_clear(&row, &books.all_known()?, &transfers, device),
                own,
            ))
        });
        let (answer, own) = judging.await?;
        let reference = match answer {
            AllClear::Give(reference) => reference,
            AllClear::Renumbered => {
                return Err(Error::NotClear(
                    "it has given one under another number".into(),
                ));
            }
            AllClear::Bystander => {
                return Err(Error::NotClear(
                    "it made none of the held payments, and the first numbers are for devices that did".into(),
                ));
            }
            AllClear::Hides(Transfer {
                amount, recipient, ..
            }) => {
                let amount = format_money(amount, self.client.network());
                return Err(Error::NotClear(format!(
                    "its payment of {amount} to {recipient} may still go through, and no other device can see it"
                )));
            }
        };
        if (own.iter())
            .any(|it| it.fate == Fate::Confirmed && it.signed.transfer.reference == reference)
        {
            return Ok(());
        }
        let payment = Payment {
            recipient: self.address(),
            amount: 1,
            reference,
            key: Some(format!("{KEY} {next}")),
        };
        self.not_paid_before().pay(payment).await.map(drop)
    }

    /// Refuses an all-clear that comes as an ordinary payment. Anyone can put one in a link.
    pub(super) fn check_not_all_clear(&self, payment: &Payment) -> Result<(), Error> {
        let rules = self.client.rules(self.address());
        match rules.is_all_clear(&payment.transfer(self.address(), 0)) && !is_own(&payment.key) {
            true => Err(Error::NotClear("it was asked for as a payment".into())),
            false => Ok(()),
        }
    }
}

fn is_own(key: &Option<String>) -> bool {
    key.as_ref().is_some_and(|key| key.starts_with(KEY))
}

/// Whether the outbox has every device's all-clear for a closed `row`.
pub(super) fn is_cleared(books: &Transaction<'_>, rules: &Rules, row: &Row) -> Result<bool, Error> {
    let later = row.sequences().end;
    let mut paid = books.winners(later..i64::MAX as u64)?;
    let marked = books.marked(&ALL_CLEAR, later)?.into_iter();
    paid.extend(
        marked
            .filter(|it| it.fate == Fate::Confirmed)
            .map(|it| it.signed.transfer),
    );
    Ok(rules.is_cleared(row, &books.all_known()?, &paid))
}
