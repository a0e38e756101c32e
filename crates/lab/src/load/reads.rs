//! Quorum reads through the public API. The reader verifies each proof, and the checker judges it.

use super::Run;
use crate::wallets::Wallet;
use futures_util::{StreamExt, stream::FuturesUnordered};
use lantern_checker::Event;
use lantern_protocol::{Address, CompactProof, Nonce, Query, ReadProof, api::BINARY, encode};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use rustix::process::{Resource, getrlimit};
use std::{sync::LazyLock, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

/// How long a reader waits before it also asks the next gateway. This doubles each time.
const PATIENCE: Duration = Duration::from_millis(700);
/// How long it waits after a failure.
const PAUSE: Duration = Duration::from_millis(50);
const LONGEST: Duration = Duration::from_secs(10);

/// The room for requests, among all the loads of this process. Each takes a socket, and two more in a relay. While the network
/// stalls, reads pile up without end. Those that wait here are still timed from when they were due.
static SOCKETS: LazyLock<Semaphore> = LazyLock::new(|| {
    let files = getrlimit(Resource::Nofile).current;
    Semaphore::new(files.map_or(Semaphore::MAX_PERMITS, |files| files as usize / 6))
});

/// Reads the `account` of `wallet`, first through `gateway`, until a proof verifies.
pub async fn read(run: &Run, wallet: Wallet, account: Address, gateway: usize) {
    let query = Query {
        nonce: Nonce(rand::random()),
        account,
    };
    let bytes = encode(&query).try_into().expect("a query has a fixed size");
    run.record.add(Event::ReadBegan {
        query: bytes,
        opening: run.spec.grants.opening_balance(run.spec.funds, wallet),
    });

    let mut asks = FuturesUnordered::new();
    let mut next = Instant::now();
    let mut tries = 0;
    let proof = loop {
        let backoff = 1 << tries.min(4);
        tokio::select! {
            () = sleep_until(next), if asks.is_empty() || SOCKETS.available_permits() > 0 => {
                asks.push(ask(run, &run.gateways[(gateway + tries) % run.gateways.len()], query));
                next = Instant::now() + PATIENCE * backoff;
                tries += 1;
            }
            Some(answer) = asks.next() => match answer {
                Some(proof) => break proof,
                None => next = next.min(Instant::now() + PAUSE * backoff),
            }
        }
    };
    run.record.add(Event::ReadEnded {
        query: bytes,
        proof: Some(encode(&proof)),
    });
}

/// It asks as the SDKs do, for a compact proof, which a gateway of 0.2.0 does not give.
async fn ask(run: &Run, url: &str, query: Query) -> Option<ReadProof> {
    let _socket = SOCKETS.acquire().await;
    let response = run
        .http
        .post(format!(
            "{url}/v1/reads?committee={}",
            run.network.committee().number()
        ))
        .timeout(LONGEST)
        .header(ACCEPT, BINARY)
        .json(&query)
        .send()
        .await
        .ok()?;
    let is_compact = (response.headers().get(CONTENT_TYPE)).is_some_and(|kind| kind == BINARY);
    let body = response.bytes().await.ok()?;
    let proof = if is_compact {
        CompactProof(body.to_vec())
            .read(&run.network, &query)
            .ok()?
            .1
    } else {
        let proof: ReadProof = serde_json::from_slice(&body).ok()?;
        proof.verify(&run.network, &query).ok()?;
        proof
    };
    run.measure(run.clock.now(), |second| second.add_proof(body.len()));
    Some(proof)
}
