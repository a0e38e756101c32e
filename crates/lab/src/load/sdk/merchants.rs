//! The merchants whom SDK wallets pay. Each follows its feed, and notes when it has verified a payment.

use super::Clients;
use crate::{
    line::lock,
    load::Run,
    measure::{Latencies, Micros, Second},
    wallets::{self, Wallet},
};
use anyhow::Result;
use lantern_client::Client;
use lantern_protocol::{Address, Slot, Transfer};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};
use tokio::{sync::oneshot, task::JoinSet};

/// The merchants are the wallets from here up. Nobody else pays them.
const FIRST: Wallet = 1 << 61;
/// How many each shard has.
const COUNT: usize = 4;

/// Which of a second's figures a payment counts in.
type Figure = fn(&mut Second) -> &mut Latencies;

/// When a payment was due, where it counts, and whom to tell that it has come.
type Awaited = (Micros, Figure, oneshot::Sender<()>);

/// One shard's merchants.
pub struct Merchants {
    pub run: Arc<Run>,
    accounts: Vec<Address>,
    awaited: Mutex<HashMap<Slot, Awaited>>,
}

/// A payment that a merchant expects.
pub struct Sale {
    run: Arc<Run>,
    due: Micros,
    seen: oneshot::Receiver<()>,
}

impl Merchants {
    /// Subscribes enough merchants for so many `payments`. They listen until the set is dropped.
    pub fn open(clients: &Clients, payments: usize) -> Result<(Arc<Self>, JoinSet<()>)> {
        let first = FIRST + clients.run.shard.index * COUNT as u64;
        let wallets = (first..).take(COUNT.min(payments));
        let merchants = Arc::new(Self {
            run: clients.run.clone(),
            accounts: wallets.map(|it| wallets::key(it).address()).collect(),
            awaited: Mutex::default(),
        });
        let mut feeds = JoinSet::new();
        for &account in &merchants.accounts {
            feeds.spawn(merchants.clone().follow(clients.connect()?, account));
        }
        Ok((merchants, feeds))
    }

    /// Whom the `nth` payer pays.
    pub fn account(&self, nth: usize) -> Address {
        self.accounts[nth % self.accounts.len()]
    }

    /// Times `transfer` in `figure`, from when it was `due` until its merchant has verified it.
    pub fn expect(&self, transfer: &Transfer, due: Micros, figure: Figure) -> Sale {
        let (tell, seen) = oneshot::channel();
        self.run.measure(due, |second| figure(second).due += 1);
        lock(&self.awaited).insert(transfer.slot(), (due, figure, tell));
        Sale {
            run: self.run.clone(),
            due,
            seen,
        }
    }

    async fn follow(self: Arc<Self>, client: Client, account: Address) {
        let mut payments = client.payments(account, None);
        loop {
            let paid = payments.next().await;
            let now = self.run.clock.now();
            for transfer in paid.transfers() {
                let awaited = lock(&self.awaited).remove(&transfer.slot());
                if let Some((due, figure, tell)) = awaited {
                    (self.run).measure(due, |second| figure(second).finish(now - due));
                    _ = tell.send(());
                }
            }
        }
    }
}

impl Sale {
    /// The payer has its receipt. Until this ends, the payment counts as one that its merchant missed.
    pub async fn confirmed(self) {
        let Self { run, due, seen } = self;
        run.measure(due, |second| second.merchant_missed += 1);
        if seen.await.is_ok() {
            run.measure(due, |second| second.merchant_missed -= 1);
        }
    }
}
