//! The arithmetic that the real validator is held to. It is the checker's, and shares no code with a ledger.
//!
//! The validator's final state must be the opening one plus every certified transfer. Its last checkpoint
//! must be the opening one plus every transfer up to that cut.

use crate::{line::Line, testnet::add_chunk};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use lantern_checker::{Comparison, Ledger};
use lantern_protocol::{
    Digest, Manifest, Millis, Transfer, decode,
    wire::{Reply, Request},
};
use std::{
    collections::HashMap,
    sync::mpsc::{SyncSender, sync_channel},
    thread::JoinHandle,
};

/// How many batches may wait to be added up.
const WAITING: usize = 16_384;

/// A validator reads no more for one stranger at once.
const CHUNKS_AT_ONCE: usize = 8;

/// What happened next in the feed.
pub enum Step {
    Settle(Vec<Transfer>),
    Cut(Millis),
}

/// What the certified transfers add up to: in the end, and at each cut that the lab proposed.
struct Sums {
    all: Ledger,
    at_cuts: HashMap<Millis, Ledger>,
}

/// The thread that adds the feed up.
pub struct Audit(Comparison, JoinHandle<Sums>);

impl Audit {
    pub(super) fn start(comparison: Comparison) -> Result<(Self, SyncSender<Step>)> {
        let (auditor, steps) = sync_channel(WAITING);
        let thread = std::thread::Builder::new()
            .name("auditor".into())
            .spawn(move || {
                let mut sums = Sums {
                    all: Ledger::new(comparison),
                    at_cuts: HashMap::new(),
                };
                for step in steps {
                    match step {
                        Step::Settle(transfers) => transfers
                            .iter()
                            .for_each(|transfer| sums.all.apply(&transfer.to_bytes())),
                        Step::Cut(time) => _ = sums.at_cuts.insert(time, sums.all.clone()),
                    }
                }
                sums
            })?;
        Ok((Self(comparison, thread), auditor))
    }

    /// Once the feed has closed, holds the validator's `last` state, and the checkpoint that it serves on
    /// `line`, to the sums. Returns the violations, and whether there was a checkpoint to compare.
    pub async fn judge(
        self,
        opening: &Ledger,
        last: Option<&Ledger>,
        line: &Line,
    ) -> (Vec<String>, bool) {
        let Sums { all, at_cuts } = self.1.join().expect("a panic ends the lab");
        let expected = |mut sum: Ledger| {
            sum.absorb(opening);
            sum
        };
        let mut violations = Vec::new();
        if last != Some(&expected(all)) {
            violations
                .push("the final state is not the opening one plus the certified transfers".into());
        }
        let Some(Reply::Checkpoint(Some(checkpoint))) = line.ask(Request::Checkpoint).await else {
            return (violations, false);
        };

        let Some(sum) = at_cuts.get(&checkpoint.claim.time) else {
            return (violations, false);
        };
        match fetch_state(line, checkpoint.claim.state.manifest, self.0).await {
            Ok(state) if state == expected(sum.clone()) => {}
            Ok(_) => violations.push("the last checkpoint is not the state at its cut".into()),
            Err(error) => {
                violations.push(format!("the last checkpoint cannot be fetched: {error:#}"))
            }
        }
        (violations, true)
    }
}

async fn fetch_state(line: &Line, manifest: Digest, comparison: Comparison) -> Result<Ledger> {
    let blob = async |name: Digest| {
        let Reply::Blob(bytes) = line.ask(Request::Blob(name)).await.context("no answer")? else {
            bail!("blob {name} was refused");
        };
        ensure!(
            Digest::of(&[&bytes]) == name,
            "blob {name} has another hash"
        );
        Ok(bytes)
    };
    let mut ledger = Ledger::new(comparison);
    let blob = &blob;
    let part = |name| async move {
        let chunk = blob(name).await?;
        let mut part = Ledger::new(comparison);
        tokio::task::spawn_blocking(move || add_chunk(&mut part, &chunk).map(|()| part)).await?
    };
    let names = stream::iter(decode::<Manifest>(&blob(manifest).await?)?);
    let mut parts = names.map(part).buffer_unordered(CHUNKS_AT_ONCE);
    while let Some(part) = parts.next().await {
        ledger.absorb(&part?);
    }
    Ok(ledger)
}
