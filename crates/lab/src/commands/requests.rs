//! `lantern-lab requests`: one gateway, with every payment its own HTTP request.
//!
//! Each payment comes from a new sender, on the first connection that is free, and is timed from when it
//! was due until its receipt is verified. Nothing is sent twice, so a refusal counts as infinitely slow.

use crate::{
    measure::{Clock, Latencies, SECOND, unix_ms},
    testnet::{Node, Scratch, Shape},
    wallets,
};
use anyhow::{Context as _, Result, ensure};
use lantern_protocol::{
    Certificate, Header, Network, Receipt, SignedTransfer, Transfer, Verified, Verify as _,
};
use rayon::prelude::*;
use serde_json::json;
use std::{
    collections::HashMap,
    path::PathBuf,
    process::ExitCode,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::task::JoinSet;

/// The arguments of `lantern-lab requests`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Payments a second.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// For how long.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    /// How many requests can be open at once.
    #[arg(long, default_value_t = 2_048)]
    connections: usize,
    /// Where the logs go.
    #[arg(long)]
    out: PathBuf,
}

struct Run {
    network: Network,
    url: String,
    rate: u64,
    transfers: Vec<SignedTransfer>,
    next: AtomicU64,
    clock: Clock,
    /// Receipts from one batch share their votes, which are checked once.
    certificates: Mutex<HashMap<Header, Arc<Verified<Certificate>>>>,
}

impl Args {
    /// Runs the benchmark. Fails if a receipt is false.
    pub async fn run(self) -> Result<ExitCode> {
        let offered = self.rate * self.seconds;
        ensure!(
            offered <= self.shape.funds.wallets,
            "each payment needs a wallet of its own"
        );
        let scratch = Scratch::create(&self.out)?;
        let host = scratch
            .start(
                &self.shape.clone().here(1, rand::random::<u32>().into())?,
                &self.out,
            )
            .await?;
        let folder = host.files.folder()?;
        let (network, url) = (folder.network, folder.peers.gateways[0].clone());
        let transfers = sign(&network, 0..offered);
        let used = || host.usage(Node::Gateway(0)).context("the gateway has died");
        let (before, clock, (next, certificates)) = (
            used()?,
            Clock::starting_at(unix_ms() + 2_000)?,
            Default::default(),
        );
        let run = Arc::new(Run {
            network,
            url,
            rate: self.rate,
            transfers,
            next,
            clock,
            certificates,
        });
        let payers: JoinSet<_> = (0..self.connections).map(|_| run.clone().pay()).collect();
        let waits = payers
            .join_all()
            .await
            .into_iter()
            .collect::<Result<Vec<_>>>()?;
        let (waits, after) = (Latencies::sum(&waits), used()?);
        let cpu_us = (after.cpu_ms - before.cpu_ms) * 1_000 / waits.finished.max(1);
        let (confirmed, confirm_ms) = (waits.finished, waits.spread());
        println!(
            "{confirmed} of {offered} confirmed, {confirm_ms}; the gateway spent {cpu_us} µs on each"
        );
        println!(
            "{}",
            json!({ "offered": offered, "confirmed": confirmed, "confirm_ms": confirm_ms, "gateway_cpu_us": cpu_us })
        );
        Ok(ExitCode::SUCCESS)
    }
}

fn sign(network: &Network, senders: std::ops::Range<u64>) -> Vec<SignedTransfer> {
    let (recipient, reference) = (wallets::key(0).address(), Default::default());
    let sign = |key: lantern_protocol::SecretKey| {
        Transfer {
            sender: key.address(),
            sequence: 0,
            recipient,
            amount: 1,
            reference,
        }
        .sign(network, &key)
    };
    senders
        .into_par_iter()
        .map(wallets::key)
        .map(sign)
        .collect()
}

impl Run {
    async fn pay(self: Arc<Self>) -> Result<Latencies> {
        let (client, mut waits) = (plain_client()?, Latencies::default());
        loop {
            let index = self.next.fetch_add(1, Ordering::Relaxed);
            let Some(signed) = self.transfers.get(index as usize) else {
                return Ok(waits);
            };
            let due = index * SECOND / self.rate;
            self.clock.reach(due).await;
            waits.due += 1;
            let response = client
                .post(format!("{}/v1/transfers", self.url))
                .json(signed)
                .send()
                .await;
            if let Some(response) = response.ok().filter(|response| response.status() == 200) {
                self.verify(signed, response.json().await?)?;
                waits.finish(self.clock.now().saturating_sub(due));
            }
        }
    }

    fn verify(
        &self,
        signed: &SignedTransfer,
        Receipt {
            inclusion,
            certificate,
        }: Receipt,
    ) -> Result<()> {
        ensure!(
            inclusion.transfer == signed.transfer,
            "a receipt is for another transfer"
        );
        let certificates = || self.certificates.lock().expect("no holder panics");
        let known = certificates().get(&certificate.header).cloned();
        let verified = match known {
            Some(known) if **known == certificate => known,
            _ => Arc::new(certificate.verified(&self.network)?),
        };
        certificates().insert(verified.header, verified.clone());
        Ok(inclusion.verify_in(&self.network, &verified)?)
    }
}

/// A client that does not load the system's root certificates, which thousands of them cannot afford.
fn plain_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder()
        .tls_certs_only([])
        .no_proxy()
        .timeout(Duration::from_secs(30))
        .build()
}
