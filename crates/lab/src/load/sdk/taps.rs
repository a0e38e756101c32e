//! Times what a payer feels: from the call of [`Wallet::pay`] until the merchant has verified the payment.
//!
//! That includes the wallet's outbox, and any read that it makes before it signs. Each wallet has paid once before its
//! first tap, and is opened anew for each, as an app would be. It pays a link for one order, as at a till.

use super::{Clients, Merchants, first_transfer, pay, price};
use crate::{
    measure::{Micros, SECOND},
    traffic::reference,
    wallets,
};
use anyhow::Result;
use lantern_checker::{Act, Event};
use lantern_client::{KeyFile, Payment, PaymentLink, Phrase, Wallet};
use lantern_protocol::{Address, Transfer, encode};
use std::sync::Arc;
use tempfile::TempDir;
use tokio::task::JoinSet;

/// How often each wallet taps.
const PERIOD: Micros = 4 * SECOND;

/// One shipped wallet, with its folder.
pub struct Payer {
    clients: Arc<Clients>,
    merchants: Arc<Merchants>,
    nth: usize,
    folder: TempDir,
    address: Address,
}

impl Payer {
    /// Makes the `nth`, with a new key.
    pub fn new(clients: Arc<Clients>, merchants: Arc<Merchants>, nth: usize) -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let address = KeyFile::create(folder.path(), &Phrase::generate(), 0, None)?.address();
        Ok(Self {
            clients,
            merchants,
            nth,
            folder,
            address,
        })
    }

    /// Takes all that `funder` can spend, pays once, and then taps until `span` has passed, and at least once.
    pub async fn tap(self, funder: wallets::Wallet, span: Micros) {
        if let Err(error) = self.try_to_tap(funder, span).await {
            let run = &self.merchants.run;
            run.measure(run.clock.now(), |second| second.tap.due += 1);
            eprintln!("an SDK wallet could not tap: {error:#}");
        }
    }

    async fn try_to_tap(&self, funder: wallets::Wallet, span: Micros) -> Result<()> {
        let run = &self.merchants.run;
        let funds = run.spec.funds.spendable();
        let affordable = funds.saturating_sub(run.spec.funds.reserve()) / price(run);
        if affordable < 2 {
            return Ok(());
        }
        run.clock.reach(0).await;
        let funding = first_transfer(funder, self.address, funds, 0);
        pay(run, self.clients.of(self.nth), funder, funding).await?;
        self.pay(&self.open().await?, self.transfer(0, 0)).await?;

        let mut sales = JoinSet::new();
        let mut due = run.clock.now() + rand::random_range(0..PERIOD.min(span));
        for sequence in 1..affordable {
            let wallet = self.open().await?;
            let transfer = self.transfer(sequence, due);
            let sale = (self.merchants).expect(&transfer, due, |second| &mut second.tap);
            run.clock.reach(due).await;
            self.pay(&wallet, transfer).await?;
            sales.spawn(sale.confirmed());
            due += PERIOD;
            if due >= span {
                break;
            }
        }
        sales.join_all().await;
        Ok(())
    }

    async fn open(&self) -> Result<Wallet> {
        let (folder, client) = (self.folder.path().to_owned(), self.clients.of(self.nth));
        Ok(tokio::task::spawn_blocking(move || Wallet::open(&folder, client)).await??)
    }

    fn transfer(&self, sequence: u64, due: Micros) -> Transfer {
        Transfer {
            sender: self.address,
            sequence,
            recipient: self.merchants.account(self.nth),
            amount: price(&self.merchants.run),
            reference: reference(&self.address, sequence, due),
        }
    }

    /// Has `wallet` sign `transfer`, which is its next, and tries until it has the receipt.
    async fn pay(&self, wallet: &Wallet, transfer: Transfer) -> Result<()> {
        let run = &self.merchants.run;
        run.record.add(Event::Sent(transfer.to_bytes(), Act::Pay));
        let link = PaymentLink {
            recipient: transfer.recipient,
            amount: Some(transfer.amount),
            reference: Some(transfer.reference),
            ..PaymentLink::default()
        };
        let wallet = &wallet.for_link(&link);
        let payment = Payment {
            recipient: transfer.recipient,
            amount: transfer.amount,
            reference: transfer.reference,
            key: link.order_key(),
        };
        let mut failure = wallet.pay(payment.clone()).await.err();
        loop {
            if let Some(receipt) = wallet.receipt(transfer.sequence).await? {
                run.record.add(Event::Receipt(encode(&receipt)));
                return Ok(());
            }
            if let Some(error) = failure {
                eprintln!("{:8}a tap is tried again: {error}", "");
            }
            run.clock.reach(run.clock.now() + SECOND).await;
            let last = wallet.sent(1).await?.pop();
            failure = match last.is_some_and(|sent| sent.signed.transfer == transfer) {
                true => wallet.finish().await.err(),
                false => wallet.pay(payment.clone()).await.err(),
            };
        }
    }
}
