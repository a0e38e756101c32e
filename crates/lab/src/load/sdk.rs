//! Wallets and merchants that use the real Rust SDK, beside the load's streams.
//!
//! The load's own wallets share streams, and so learn together that a gateway has failed. A real wallet finds out alone.
//! So each payment here comes from a wallet of its own, with a new client that lists every gateway. Each goes to a
//! merchant who has subscribed to its payments, and is timed twice: until the payer has verified it, and the merchant.

use super::Run;
use crate::{
    measure::{Micros, SECOND},
    traffic::{due_at, reference},
    wallets::{self, Wallet},
};
use anyhow::Result;
use lantern_checker::{Act, Event};
use lantern_client::{Client, Error};
use lantern_protocol::{Address, Transfer, encode};
use std::{collections::HashSet, sync::Arc};

/// The merchants are the wallets from here up. Nobody else pays them.
const FIRST_MERCHANT: Wallet = 1 << 61;
/// How many each shard has.
const MERCHANTS: usize = 4;

/// One shard's SDK wallets.
pub struct Plan {
    /// Each pays once.
    pub payers: Vec<Wallet>,
    /// How many lasting clients they take turns with. With none, each has a new one.
    pub clients: usize,
    /// The gateways that they list first.
    pub near: Vec<usize>,
    /// The time over which their payments are spread.
    pub span: Micros,
}

/// Starts the wallets and their merchants, as tasks of `run`.
pub fn start(run: &Arc<Run>, plan: Plan) -> Result<()> {
    let far = (0..run.gateways.len()).filter(|index| !plan.near.contains(index));
    let listed = plan.near.iter().copied().chain(far);
    let urls: Vec<_> = listed.map(|index| run.gateways[index].clone()).collect();
    let network = run.network.clone();
    let connect = move || Client::new(network.clone(), &urls);

    let count = plan.payers.len();
    let mut merchants = Vec::new();
    for nth in 0..MERCHANTS.min(count) {
        let wallet = FIRST_MERCHANT + run.shard.index * MERCHANTS as u64 + nth as u64;
        let account = wallets::key(wallet).address();
        let expected = (count - nth).div_ceil(MERCHANTS);
        (run.tasks).spawn(subscribe(run.clone(), connect()?, account, expected));
        merchants.push(account);
    }

    let lasting = (0..plan.clients.min(count)).map(|_| connect());
    let mut lasting = lasting.collect::<Result<Vec<_>, _>>()?.into_iter().cycle();
    let (tasks, run) = (&run.tasks, run.clone());
    tasks.spawn(async move {
        for (nth, payer) in plan.payers.into_iter().enumerate() {
            // Even steps could fall in time with a gateway's batches.
            let place = (nth as f64 + rand::random::<f64>()) / count as f64;
            let due = (place * plan.span as f64) as Micros;
            let client = lasting.next().map_or_else(&connect, Ok);
            let client = client.expect("the merchants' clients have the same gateways");
            run.clock.reach(due).await;
            let merchant = merchants[nth % MERCHANTS];
            (run.tasks).spawn(pay(run.clone(), client, payer, merchant, due));
        }
    });
    Ok(())
}

async fn pay(run: Arc<Run>, client: Client, payer: Wallet, recipient: Address, due: Micros) {
    run.measure(due, |second| {
        second.sdk_confirm.due += 1;
        second.sdk_merchant.due += 1;
    });
    let key = wallets::key(payer);
    let transfer = Transfer {
        sender: key.address(),
        sequence: 0,
        recipient,
        // Whichever comes first must open the merchant's account.
        amount: run.spec.funds.reserve().max(1),
        reference: reference(&key.address(), 0, due),
    };
    run.record.add(Event::Sent(transfer.to_bytes(), Act::Pay));
    let signed = transfer.sign(&run.network, &key);

    let receipt = loop {
        match client.pay(&signed).await {
            Ok(receipt) => break receipt,
            Err(Error::Pending(_)) => run.clock.reach(run.clock.now() + SECOND).await,
            // It stays infinitely slow, and the checker misses its receipt.
            Err(error) => return eprintln!("an SDK wallet could not pay: {error}"),
        }
    };
    let took = run.clock.now() - due;
    run.measure(due, |second| second.sdk_confirm.finish(took));
    run.record.add(Event::Receipt(encode(&*receipt)));
    run.record.confirmed(&transfer, due);
}

/// Follows the payments to `account`, until all that are `expected` have come.
async fn subscribe(run: Arc<Run>, client: Client, account: Address, expected: usize) {
    let mut payments = client.payments(account, None);
    let mut seen = HashSet::new();
    while seen.len() < expected {
        let paid = payments.next().await;
        let now = run.clock.now();
        for transfer in paid.transfers().filter(|it| seen.insert(it.slot())) {
            let due = due_at(transfer.reference);
            run.measure(due, |second| second.sdk_merchant.finish(now - due));
        }
    }
}
