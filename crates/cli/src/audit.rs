//! `lantern audit`: shows, as an outsider, that no money was made or lost.
//!
//! A quorum signed the checkpoint, which names its manifest by hash, which names each chunk by
//! hash. So it does not matter which validator sends what. Byzantine validators can at worst hide a
//! newer checkpoint.

use crate::{
    blobs::{Download, Missing, Source},
    options::FolderOptions,
    output::{Incomplete, Output},
    outsider::Outsider,
    prose,
    sums::Sums,
};
use anyhow::{Context as _, Result, bail, ensure};
use futures_util::{StreamExt as _, stream};
use lantern_net::NetworkFolder;
use lantern_protocol::{
    Checkpoint, Digest, Manifest, State, decode, decode_chunk,
    wire::{Reply, Request},
};
use serde_json::json;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long the others may take, once a quorum has shown its checkpoints.
const GRACE: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: FolderOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let folder = args.folder.load()?;
    let network = &folder.network;
    let mut audited = audit(&folder, out).await;
    if audited.as_ref().is_err_and(|error| error.is::<Missing>()) {
        // Validators keep only their newest checkpoint, so its chunks may have gone while we were
        // fetching them. Start again, with the one that replaced it.
        audited = audit(&folder, out).await;
    }
    let (checkpoint, state) = audited?;

    let source = match &checkpoint {
        Some(Checkpoint { claim, signatures }) => format!(
            "{} of {} validators signed the checkpoint of {}, after {} transfers.",
            signatures.len(),
            network.size(),
            prose::time(claim.time / 1000),
            state.transfers
        ),
        None => "This is the genesis.".to_owned(),
    };
    let supply = network.genesis().supply;
    let total = prose::amount(network, supply);
    out.print(
        &json!({ "valid": true, "complete": checkpoint.is_some(), "supply": supply.to_string(), "state": state, "checkpoint": checkpoint }),
        format!("{source}\nIts {} balances add up to {total}: exactly the genesis supply.", state.accounts),
    );

    let reason =
        "no validator showed a checkpoint, so only the genesis was audited, and no payment since";
    ensure!(checkpoint.is_some(), Incomplete(reason.into()));
    Ok(())
}

async fn audit(folder: &NetworkFolder, out: Output) -> Result<(Option<Checkpoint>, State)> {
    let (checkpoint, sources) = newest(folder).await?;
    let state = checkpoint
        .as_ref()
        .map_or(folder.network.genesis().state, |checkpoint| {
            checkpoint.claim.state
        });
    let mut download = Download::new(sources, folder.network.size() - folder.network.quorum());

    let mut manifest = Manifest::default();
    let read = |bytes: Vec<u8>| {
        manifest = decode(&bytes)?;
        Ok(())
    };
    download.fetch([state.manifest], read).await?;

    let bar = out.progress("adding up", manifest.len() as u64);
    let mut sums = Sums::default();
    let add = |chunk: Vec<u8>| {
        bar.inc(1);
        sums.add(&decode_chunk(&chunk)?).context("the audit FAILED")
    };
    download.fetch(manifest, add).await?;

    sums.check(&folder.network, &state)
        .context("the audit FAILED")?;
    Ok((checkpoint, state))
}

/// The newest checkpoint that any validator shows, and the validators that answered.
async fn newest(folder: &NetworkFolder) -> Result<(Option<Checkpoint>, Vec<Outsider<'_>>)> {
    let ask = |validator| async move {
        let mut outsider = Outsider::connect(folder, validator).await?;
        match outsider.ask(Request::Checkpoint).await? {
            Reply::Checkpoint(checkpoint) => Ok((checkpoint, outsider)),
            _ => bail!("it answered another question"),
        }
    };
    let mut asking: stream::FuturesUnordered<_> = folder.network.validators().map(ask).collect();
    let mut answers = Vec::new();
    let mut deadline = Instant::now() + Duration::from_secs(60);
    while let Ok(Some(answer)) = timeout_at(deadline, asking.next()).await {
        answers.extend(answer.ok());
        if answers.len() >= folder.network.quorum() {
            deadline = deadline.min(Instant::now() + GRACE);
        }
    }

    ensure!(
        !answers.is_empty(),
        "no validator answered; check the connection, and peers.toml"
    );

    let checkpoints = answers
        .iter()
        .filter_map(|(checkpoint, _)| checkpoint.clone());
    let newest = checkpoints.max_by_key(|checkpoint| checkpoint.claim.state.transfers);
    let outsiders = answers.into_iter().map(|(_, outsider)| outsider);
    Ok((newest, outsiders.collect()))
}

impl Source for Outsider<'_> {
    async fn blob(&mut self, name: Digest) -> Option<Vec<u8>> {
        match self.ask(Request::Blob(name)).await {
            Ok(Reply::Blob(bytes)) => Some(bytes),
            _ => None,
        }
    }
}
