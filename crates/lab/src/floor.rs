//! The floor: how long a network's bytes take with no protocol at all, on the same machines and the same links.
//!
//! A *sender* stands in for each gateway, and writes a batch's worth of random bytes to every *receiver* at a
//! gateway's pace. A receiver stands in for a validator: it appends the bytes to a file, syncs, and acknowledges.
//! A batch is done when a quorum has acknowledged it. Nothing is signed, verified, certified or settled.

mod receiver;
mod sender;

use crate::{
    measure::{Clock, Latencies, Micros, SECOND, Spread, unix_ms},
    report::{MachineFigures, Machines},
    testnet::MachineTime,
};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join_all, try_join_all};
use lantern_protocol::{Digest, Millis, SecretKey};
use serde::Serialize;
use std::{fmt, path::Path};

/// A batch that has no quorum this long after the last was due is infinitely slow.
const GRACE: Micros = 5 * SECOND;

/// What every machine must agree on.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// The host and port of each receiver, unless it is absent.
    pub receivers: Vec<Option<(String, u16)>>,
    /// The host of each sender.
    pub senders: Vec<String>,
    /// The size of a batch.
    pub batch_bytes: usize,
    /// The time from one of a sender's batches to its next.
    pub interval: Micros,
    /// How long batches are sent for.
    pub span: Micros,
    /// The time of day at which the first is due.
    pub start_ms: Millis,
}

/// What one machine measured.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct FloorSummary {
    plan: Plan,
    host: String,
    /// Its processors' time when the load began and ended.
    machine: Vec<(Millis, MachineTime)>,
    senders: Vec<sender::Measured>,
}

/// The figures of a floor. `crates/lab/README.md` defines each.
#[derive(Debug, Serialize)]
pub struct Figures {
    receivers: usize,
    absent: usize,
    batch_bytes: usize,
    batch_ms: Millis,
    batches: u64,
    quorum_ms: Spread,
    /// From when a payment would have been due.
    pub confirm_ms: Spread,
    /// Each sender's `quorum_ms`, in order.
    senders: Vec<Spread>,
    #[serde(flatten)]
    machines: MachineFigures,
}

impl Plan {
    /// How many acknowledgements a batch needs: as many as a quorum of validators.
    pub fn quorum(&self) -> usize {
        let faults = (self.receivers.len() - 1) / 3;
        self.receivers.len() - faults
    }

    /// Plays the senders and receivers of `host`, whose files go in `folder`.
    pub async fn run(self, host: &str, folder: &Path) -> Result<FloorSummary> {
        let clock = Clock::starting_at(self.start_ms)?;

        let mut receivers = Vec::new();
        for (id, place) in self.receivers.iter().enumerate() {
            if let Some((_, port)) = place.as_ref().filter(|(at, _)| at == host) {
                let file = folder.join(format!("receiver-{id}"));
                let socket = receiver::listen(host, *port)?;
                let served = receiver::serve(socket, key(id), file);
                receivers.push(tokio::spawn(until(clock, self.span + GRACE, served)));
            }
        }
        let senders = (0..self.senders.len()).filter(|index| self.senders[*index] == host);
        let senders = senders.map(|index| tokio::spawn(sender::send(self.clone(), index, clock)));
        let senders: Vec<_> = senders.collect();

        let mut machine = Vec::new();
        for time in [0, self.span] {
            clock.reach(time).await;
            machine.extend(MachineTime::now().map(|time| (unix_ms(), time)));
        }

        let senders = try_join_all(senders).await?;
        for ended in join_all(receivers).await {
            ended??;
        }
        Ok(FloorSummary {
            plan: self,
            host: host.to_owned(),
            machine,
            senders,
        })
    }
}

/// Runs a `server` until `end`, unless it fails first.
async fn until(clock: Clock, end: Micros, server: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        failed = server => failed,
        () = clock.reach(end) => Ok(()),
    }
}

/// The key with which receiver `id` ends its TLS links.
fn key(id: usize) -> SecretKey {
    SecretKey::from_seed(&Digest::of(&[b"lantern-lab/floor", &id.to_le_bytes()]).0)
}

impl FloorSummary {
    /// How long its own senders' batches took, if it had any.
    pub fn quorum_ms(&self) -> Spread {
        Latencies::sum(self.senders.iter().map(|sender| &sender.quorum)).spread()
    }
}

impl Figures {
    /// Merges every machine's summary. Each sender must be among them.
    pub fn new(summaries: &[FloorSummary]) -> Result<Self> {
        let plan = &summaries
            .first()
            .context("there is no summary of a floor")?
            .plan;
        ensure!(
            summaries.iter().all(|summary| summary.plan == *plan),
            "the summaries are of different floors"
        );

        let mut senders: Vec<_> = summaries
            .iter()
            .flat_map(|summary| &summary.senders)
            .collect();
        senders.sort_by_key(|sender| sender.index);
        let indexes: Vec<_> = senders.iter().map(|sender| sender.index).collect();
        ensure!(
            indexes.iter().copied().eq(0..plan.senders.len()),
            "each of the floor's {} senders is needed once, not {indexes:?}",
            plan.senders.len()
        );

        let mut machines = Machines::default();
        for summary in summaries {
            for &(at_ms, time) in &summary.machine {
                machines.add(summary.host.clone(), at_ms, time);
            }
        }

        let quorum = Latencies::sum(senders.iter().map(|sender| &sender.quorum));
        Ok(Self {
            receivers: plan.receivers.len(),
            absent: plan
                .receivers
                .iter()
                .filter(|place| place.is_none())
                .count(),
            batch_bytes: plan.batch_bytes,
            batch_ms: plan.interval / 1_000,
            batches: quorum.due,
            quorum_ms: quorum.spread(),
            confirm_ms: Latencies::sum(senders.iter().map(|sender| &sender.confirm)).spread(),
            senders: senders
                .iter()
                .map(|sender| sender.quorum.spread())
                .collect(),
            machines: machines.between(plan.start_ms, plan.start_ms + plan.span / 1_000),
        })
    }

    /// Whether every batch had its quorum.
    pub fn is_complete(&self) -> bool {
        self.quorum_ms.max.is_some()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "floor      {} senders of {} bytes every {} ms, to {} receivers with {} absent",
            self.senders.len(),
            self.batch_bytes,
            self.batch_ms,
            self.receivers,
            self.absent
        )?;
        writeln!(f, "quorum     {} batches: {}", self.batches, self.quorum_ms)?;
        writeln!(
            f,
            "confirm    with the wait for a batch: {}",
            self.confirm_ms
        )?;
        write!(f, "{}", self.machines)
    }
}
