//! Wallets and merchants that use the real Rust SDK, beside the load's streams.
//!
//! The load's own wallets share streams, and so learn together that a gateway has failed. A real wallet finds out alone.
//! So each payment here comes from a wallet of its own, with a new client that lists every gateway. Each goes to a
//! merchant who has subscribed to its payments, and is timed twice: until the payer has verified it, and the merchant.

mod followers;
mod merchants;
mod taps;

pub use followers::Followers;

use super::Run;
use crate::{
    measure::{Micros, SECOND},
    traffic::reference,
    wallets::{self, Wallet},
};
use anyhow::Result;
use lantern_checker::{Act, Event};
use lantern_client::{Client, Error};
use lantern_protocol::{Address, Network, Transfer, encode};
use merchants::Merchants;
use std::{sync::Arc, time::Duration};
use tokio_util::task::TaskTracker;

/// One shard's SDK wallets.
pub struct Plan {
    /// Each pays once.
    pub payers: Vec<Wallet>,
    /// Each funds one of the wallets whose [taps] are timed.
    pub funders: Vec<Wallet>,
    /// The merchants who follow the load's own payments.
    pub followers: Followers,
    /// How many lasting clients they take turns with. With none, each has a new one.
    pub clients: usize,
    /// Whether they count every gateway as near.
    pub is_one_order: bool,
    /// The gateways that they list first.
    pub near: Vec<usize>,
    /// The time over which their payments are spread.
    pub span: Micros,
}

/// Gives each payment its client.
struct Clients {
    run: Arc<Run>,
    urls: Vec<String>,
    is_one_order: bool,
    lasting: Vec<Client>,
}

impl Clients {
    fn connect(&self) -> Result<Client, Error> {
        let client = Client::new(self.run.network.clone(), &self.urls)?;
        Ok(match self.is_one_order {
            true => client.with_detour(Duration::MAX),
            false => client,
        })
    }

    fn of(&self, nth: usize) -> Client {
        match self.lasting.len() {
            0 => (self.connect()).expect("the merchants' clients have the same gateways"),
            count => self.lasting[nth % count].clone(),
        }
    }
}

/// Starts the wallets and their merchants, as tasks of `run`.
pub fn start(run: &Arc<Run>, plan: Plan) -> Result<()> {
    let far = (0..run.gateways.len()).filter(|index| !plan.near.contains(index));
    let listed = plan.near.iter().copied().chain(far);
    let mut clients = Clients {
        run: run.clone(),
        urls: listed.map(|index| run.gateways[index].clone()).collect(),
        is_one_order: plan.is_one_order,
        lasting: Vec::new(),
    };
    let count = plan.payers.len();
    let lasting = (0..plan.clients.min(count)).map(|_| clients.connect());
    clients.lasting = lasting.collect::<Result<_, _>>()?;
    let (merchants, feeds) = Merchants::open(&clients, count)?;
    // With a network of their own, followers are not spared the signatures that the load has checked.
    let apart = Client::new(Network::new(run.network.genesis().clone())?, &clients.urls)?;
    (run.tasks).spawn(plan.followers.follow(run.clone(), apart, plan.span));
    let clients = Arc::new(clients);

    let payments = TaskTracker::new();
    for (nth, funder) in plan.funders.into_iter().enumerate() {
        let payer = taps::Payer::new(clients.clone(), merchants.clone(), nth)?;
        payments.spawn(payer.tap(funder, plan.span));
    }
    let (tasks, run) = (&run.tasks, run.clone());
    tasks.spawn(async move {
        for (nth, payer) in plan.payers.into_iter().enumerate() {
            // Even steps could fall in time with a gateway's batches.
            let place = (nth as f64 + rand::random::<f64>()) / count as f64;
            let due = (place * plan.span as f64) as Micros;
            let client = clients.of(nth);
            run.clock.reach(due).await;
            let transfer = first_transfer(payer, merchants.account(nth), price(&run), due);
            payments.spawn(buy(merchants.clone(), client, payer, transfer, due));
        }
        payments.close();
        payments.wait().await;
        drop(feeds);
    });
    Ok(())
}

/// Whichever payment comes first must open the merchant's account.
fn price(run: &Run) -> u64 {
    run.spec.funds.reserve().max(1)
}

fn first_transfer(payer: Wallet, recipient: Address, amount: u64, due: Micros) -> Transfer {
    let sender = wallets::key(payer).address();
    Transfer {
        sender,
        sequence: 0,
        recipient,
        amount,
        reference: reference(&sender, 0, due),
    }
}

async fn buy(
    merchants: Arc<Merchants>,
    client: Client,
    payer: Wallet,
    transfer: Transfer,
    due: Micros,
) {
    let run = &merchants.run;
    run.measure(due, |second| second.sdk_confirm.due += 1);
    let sale = merchants.expect(&transfer, due, |second| &mut second.sdk_merchant);
    match pay(run, client, payer, transfer).await {
        Ok(()) => {
            let took = run.clock.now() - due;
            run.measure(due, |second| second.sdk_confirm.finish(took));
            run.record.confirmed(&transfer, due);
            sale.confirmed().await;
        }
        // It stays infinitely slow, and the checker misses its receipt.
        Err(error) => eprintln!("an SDK wallet could not pay: {error}"),
    }
}

/// Has `transfer` confirmed, and records that.
async fn pay(run: &Run, client: Client, payer: Wallet, transfer: Transfer) -> Result<(), Error> {
    run.record.add(Event::Sent(transfer.to_bytes(), Act::Pay));
    let signed = transfer.sign(&run.network, &wallets::key(payer));
    let receipt = loop {
        match client.pay(&signed).await {
            Err(Error::Pending(_)) => run.clock.reach(run.clock.now() + SECOND).await,
            outcome => break outcome?,
        }
    };
    run.record.add(Event::Receipt(encode(&*receipt)));
    Ok(())
}
