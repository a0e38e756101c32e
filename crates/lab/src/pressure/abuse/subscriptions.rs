//! Subscriptions to payment feeds, more than a gateway holds, from the honest clients' own address.
//!
//! Meanwhile new merchants keep arriving. The run fails unless each can subscribe, and is then shown its payments.

use super::{Abuse, Flood};
use crate::{
    measure::{Micros, SECOND},
    pressure::Scene,
    wallets::{self, Wallet},
};
use anyhow::{Context as _, Result, ensure};
use lantern_checker::{Act, Event};
use lantern_client::Client;
use lantern_protocol::{Address, Reference, Transfer, encode};
use serde_json::{Value, json};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};

pub const KIND: Abuse = Abuse {
    name: "subscriptions",
    about: "Idle subscriptions to payment feeds, beside new merchants who must still be served",
    wallets: |funded| MOST_MERCHANTS.min(funded / 4),
    attack: |flood| Box::pin(attack(flood)),
};

/// How many subscriptions it wants at a gateway: more than the default allows.
const HELD: usize = 9_000;

/// How many gateways it attacks. One process may not have the files for more.
const GATEWAYS: usize = 2;

/// It opens them over this long, and waits this long before it replaces one that was ended.
const RAMP: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// One in this many asks for all that is kept, which makes validators read their logs.
const FROM_OLDEST: usize = 100;

/// When the first merchant comes, how often another does, and how many at most. Each has a payer of its own.
const FIRST_MERCHANT: Micros = 5 * SECOND;
const MERCHANT_EVERY: Micros = 2 * SECOND;
const MOST_MERCHANTS: u64 = 64;

/// How many payments a merchant takes, one after another, and how long it waits for each step.
const PAYMENTS: u64 = 3;
const PATIENCE: Duration = Duration::from_secs(5);

/// The merchants' wallets are numbered from here, beyond any that the load uses.
const MERCHANTS: Wallet = 1 << 59;

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let scene = &flood.scene;
    let gateways: Vec<_> = scene
        .folder
        .peers
        .gateways
        .iter()
        .take(GATEWAYS)
        .cloned()
        .collect();
    let mut tasks = JoinSet::new();
    for url in &gateways {
        let endpoint: Arc<str> = url.trim_start_matches("http://").into();
        (0..HELD).for_each(|nth| _ = tasks.spawn(hold(flood.clone(), endpoint.clone(), nth)));
    }

    let mut merchants = JoinSet::new();
    let arrivals = (FIRST_MERCHANT..scene.span).step_by(MERCHANT_EVERY as usize);
    for ((at, payer), url) in arrivals
        .zip(flood.wallets.clone())
        .zip(gateways.iter().cycle())
    {
        let client = Client::new(scene.folder.network.clone(), &[url])?;
        let scene = scene.clone();
        merchants.spawn(async move {
            scene.clock.reach(at).await;
            trade(&scene, &client, payer).await
        });
    }

    // The attack goes on until the last merchant is done.
    let (served, failed): (Vec<_>, Vec<_>) = merchants
        .join_all()
        .await
        .into_iter()
        .partition(Result::is_ok);
    flood.run_to_the_end(tasks).await;

    let count = served.len() + failed.len();
    let failures = failed.len();
    failed.into_iter().next().transpose().context(format!(
        "{failures} of {count} new merchants were not served"
    ))?;
    ensure!(count > 0, "the run is too short for a merchant to come");
    let slowest = served.into_iter().flatten().max().unwrap_or_default();
    Ok(json!({ "merchants_served": count, "slowest_merchant_ms": slowest / 1_000 }))
}

/// Keeps one subscription open, to an account that nobody pays.
async fn hold(flood: Arc<Flood>, endpoint: Arc<str>, nth: usize) {
    sleep(RAMP * nth as u32 / HELD as u32).await;
    let query = if nth.is_multiple_of(FROM_OLDEST) {
        "?cursor=oldest"
    } else {
        ""
    };
    loop {
        let account = Address(rand::random());
        let request =
            format!("GET /v1/accounts/{account}/payments{query} HTTP/1.1\r\nHost: x\r\n\r\n");
        flood.to_gateways.fetch_add(1, Relaxed);
        _ = subscribe(&endpoint, &request).await;
        sleep(RETRY_AFTER).await;
    }
}

/// Reads a feed until it is refused or ended.
async fn subscribe(endpoint: &str, request: &str) -> Result<()> {
    let mut socket = TcpStream::connect(endpoint).await?;
    socket.set_zero_linger()?;
    socket.write_all(request.as_bytes()).await?;

    let mut buffer = [0; 1_024];
    let mut length = socket.read(&mut buffer).await?;
    ensure!(buffer.starts_with(b"HTTP/1.1 200"), "it was refused");
    while length > 0 && !buffer[..length].ends_with(b"0\r\n\r\n") {
        length = socket.read(&mut buffer).await?;
    }
    Ok(())
}

/// One new merchant subscribes, and is paid. Returns its longest wait: for its feed to open, or for a payment that
/// was confirmed to show in it.
async fn trade(scene: &Scene, client: &Client, payer: Wallet) -> Result<Micros> {
    let merchant = wallets::key(MERCHANTS + payer).address();
    let mut feed = client.payments(merchant, None);
    let started = scene.clock.now();
    timeout(PATIENCE, feed.next())
        .await
        .context("it could not subscribe")?;
    let mut longest = scene.clock.now() - started;

    let key = wallets::key(payer);
    let network = client.network();
    for sequence in 0..PAYMENTS {
        // The first payment opens the merchant's account.
        let amount = if sequence == 0 {
            network.parameters().reserve.max(1)
        } else {
            1
        };
        let transfer = Transfer {
            sender: key.address(),
            sequence,
            recipient: merchant,
            amount,
            reference: Reference::default(),
        };
        scene.record.add(Event::Sent(transfer.to_bytes(), Act::Pay));
        let receipt = client.pay(&transfer.sign(network, &key)).await?;
        scene.record.add(Event::Receipt(encode(&*receipt)));

        let confirmed = scene.clock.now();
        let shown = async { while !feed.next().await.transfers().any(|paid| *paid == transfer) {} };
        timeout(PATIENCE, shown)
            .await
            .context("its feed did not show a payment")?;
        longest = longest.max(scene.clock.now() - confirmed);
    }
    Ok(longest)
}
