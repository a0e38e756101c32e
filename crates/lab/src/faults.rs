//! Faults: what is done to which node, and when.
//!
//! The plan is fixed before the run, from the options alone, so every machine derives the same one and
//! carries out its own part. Every fault is undone in the end, so every honest ledger can be checked.

mod chaos;
mod inject;

pub use inject::inject;

use crate::{
    measure::{Micros, SECOND},
    testnet::{Conduct, Node, Spec},
};
use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Millis;
use serde::{Deserialize, Serialize};

/// What can be done to a node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    clap::ValueEnum,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// It is killed, and later started again.
    Kill,
    /// It is frozen.
    Pause,
    /// It is cut off.
    Cut,
    /// It is cut off, and timed as it catches up.
    Outage,
    /// It is killed, and its store is deleted.
    Wipe,
    /// It is killed, and its store is copied.
    Backup,
    /// It is killed, and its store is replaced by that copy, which is declared.
    Rollback,
}

/// One fault, from when it is injected until it is undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Episode {
    /// To whom.
    pub node: Node,
    /// What.
    pub fault: Fault,
    /// From when.
    pub from: Micros,
    /// Until when.
    pub until: Micros,
}

/// A fault that was injected or undone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The time of day.
    pub at_ms: Millis,
    /// To whom.
    pub node: Node,
    /// What.
    pub fault: Fault,
    /// Whether this is its end.
    pub undone: bool,
}

/// The options that inject faults. Times are in seconds from the start of the load.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Kill, pause, cut off, restart, wipe and roll back nodes, as drawn from this seed.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["kill_gateway_at", "kill_validators", "wipe_at", "restart_at", "stall_at", "freeze", "rolling_restart"])]
    pub chaos: Option<u64>,
    /// Cut one honest validator off for this long, from ten seconds in.
    #[arg(long, value_name = "SECONDS")]
    outage: Option<u64>,
    /// Kill the first gateway, for the rest of the load.
    #[arg(long, value_name = "T")]
    kill_gateway_at: Option<u64>,
    /// Kill K honest validators at once, for the rest of the load.
    #[arg(long, value_name = "K@T", value_parser = count_at)]
    kill_validators: Option<(usize, u64)>,
    /// Kill one honest validator, delete its store, and start it again.
    #[arg(long, value_name = "T")]
    wipe_at: Option<u64>,
    /// Kill one honest validator, and start it again at once.
    #[arg(long, value_name = "T")]
    restart_at: Option<u64>,
    /// Freeze one honest validator for two seconds.
    #[arg(long, value_name = "T")]
    stall_at: Option<u64>,
    /// Freeze K honest validators at once, for S seconds.
    #[arg(long, value_name = "K@T+S", value_parser = count_at_for, conflicts_with = "kill_validators")]
    freeze: Option<(usize, u64, u64)>,
    /// Restart every honest validator and every gateway in turn, evenly over the load.
    #[arg(long, conflicts_with_all = ["outage", "kill_gateway_at", "kill_validators", "wipe_at", "restart_at", "stall_at", "freeze"])]
    rolling_restart: bool,
}

fn count_at(text: &str) -> Result<(usize, u64), String> {
    let parse = |(count, at): (&str, &str)| Some((count.parse().ok()?, at.parse().ok()?));
    text.split_once('@').and_then(parse).ok_or("expected K@T".into())
}

fn count_at_for(text: &str) -> Result<(usize, u64, u64), String> {
    let parse = |(start, seconds): (&str, &str)| {
        let (count, at) = count_at(start).ok()?;
        Some((count, at, seconds.parse().ok()?))
    };
    text.split_once('+').and_then(parse).ok_or("expected K@T+S".into())
}

impl Options {
    /// The faults of a load that lasts `span`. No two overlap on one node.
    pub fn plan(&self, spec: &Spec, span: Micros) -> Result<Vec<Episode>> {
        let mut honest: Vec<_> = spec.with(Conduct::Honest).into_iter().map(Node::Validator).collect();
        let mut plan = Vec::new();
        let mut add = |node, fault, from: u64, until: Option<Micros>| {
            let from = from.saturating_mul(SECOND);
            ensure!(from < span || fault == Fault::Outage, "a fault is due after the load has ended");
            plan.push(Episode { node, fault, from, until: until.unwrap_or(from) });
            Ok(())
        };
        let mut victim =
            || honest.pop().ok_or(anyhow::anyhow!("there are too few honest validators for these faults"));
        // Late enough that the last payments do without them too.
        let end = Some(span + 2 * SECOND);
        if let Some(seconds) = self.outage {
            add(victim()?, Fault::Outage, 10, Some(seconds.saturating_add(10).saturating_mul(SECOND)))?;
        }
        if let Some(at) = self.wipe_at {
            ensure!(spec.unhelpful() < spec.faults(), "a validator cannot recover while f others are faulty");
            add(victim()?, Fault::Wipe, at, None)?;
        }
        if let Some(at) = self.restart_at {
            add(victim()?, Fault::Kill, at, None)?;
        }
        if let Some(at) = self.stall_at {
            add(victim()?, Fault::Pause, at, Some(at.saturating_add(2).saturating_mul(SECOND)))?;
        }
        if let Some(at) = self.kill_gateway_at {
            add(Node::Gateway(0), Fault::Kill, at, end)?;
        }
        if let Some((count, at)) = self.kill_validators {
            ensure!(count <= honest.len(), "there are too few honest validators to kill {count}");
            // Spread evenly over the ids, and so over the hosts.
            (0..count).try_for_each(|nth| add(honest[nth * honest.len() / count], Fault::Kill, at, end))?;
        }
        if let Some((count, at, seconds)) = self.freeze {
            ensure!(count <= honest.len(), "there are too few honest validators to freeze {count}");
            let until = Some(at.saturating_add(seconds).saturating_mul(SECOND));
            (0..count)
                .try_for_each(|nth| add(honest[nth * honest.len() / count], Fault::Pause, at, until))?;
        }
        if self.rolling_restart {
            let nodes: Vec<_> = honest.iter().copied().chain(spec.gateways()).collect();
            let step = span / (nodes.len() as u64 + 1);
            let restart =
                |(node, nth)| Episode { node, fault: Fault::Kill, from: nth * step, until: nth * step };
            plan.extend(nodes.into_iter().zip(1..).map(restart));
        }
        if let Some(seed) = self.chaos {
            plan.extend(chaos::plan(seed, &honest, &spec.gateways().collect::<Vec<_>>(), span));
        }
        Ok(plan)
    }
}

impl Episode {
    /// Whether it needs the node's links to go through a proxy.
    pub fn cuts(&self) -> bool {
        matches!(self.fault, Fault::Cut | Fault::Outage)
    }
}
