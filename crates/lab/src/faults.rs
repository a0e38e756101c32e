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
use anyhow::{Context, Result, ensure};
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
    PartialOrd,
    Ord,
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
    /// It is killed, and its store is replaced by that copy, which it must notice by itself.
    SilentRollback,
    /// It is frozen, and its store is copied.
    Snapshot,
    /// It is killed, and a little of its log is overwritten.
    Damage,
    /// It shares one core with busy loops, and with whichever nodes starve at the same time.
    Starve,
    /// It reaches only the nodes that are partitioned at the same time. What it sends to the rest arrives afterwards.
    Partition,
    /// It is killed, and started again as another build.
    Upgrade,
    /// Its machine loses power, and with it every write that was not synced.
    PowerCut,
    /// Its machine's disk does only so many operations a second.
    SlowDisk,
    /// Its machine's disk is full. It may stop and say so, and is then started again at the end.
    FullDisk,
    /// Its machine's clock is ahead by so many seconds, or behind if that is negative.
    Skew,
    /// Its machine loses so many percent of the packets that it sends.
    Lossy,
    /// Its machine loses every packet that it sends to the rest, but still receives.
    Unheard,
    /// Its machine loses every packet to and from the rest, and it is timed as it catches up.
    Isolate,
    /// Its machine loses every packet to and from those that are not split off at the same time.
    Split,
    /// It is killed, and loses its witness, as when its machine boots.
    Reboot,
    /// So many percent of every core that it may use are taken, from whatever else runs there too.
    Steal,
}

/// How long after the load a fault ends that lasts for the rest of it. The last payments then do without the node too.
pub const AFTER_LOAD: Micros = 2 * SECOND;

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
    /// If it starves the node: how many busy loops it starts.
    pub busy_loops: u8,
    /// How much, for a fault that [has an amount](Fault::has_amount).
    pub amount: Option<i32>,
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
    #[arg(long, value_name = "SEED", conflicts_with_all = ["kill_gateway_at", "hang_gateway_at", "cut_gateway_at", "kill_validators", "wipe_at", "restart_at", "reboot_at", "stall_at", "freeze", "steal", "rolling_restart"])]
    pub chaos: Option<u64>,
    /// Cut one honest validator off for this long, from ten seconds in.
    #[arg(long, value_name = "SECONDS")]
    outage: Option<u64>,
    /// Kill the first gateway, for the rest of the load.
    #[arg(long, value_name = "T")]
    kill_gateway_at: Option<u64>,
    /// Freeze the first gateway, for the rest of the load. Its connections stay open.
    #[arg(long, value_name = "T", conflicts_with = "kill_gateway_at")]
    hang_gateway_at: Option<u64>,
    /// Cut the first gateway off from the validators and its siblings, for the rest of the load. It keeps its clients.
    #[arg(long, value_name = "T", conflicts_with_all = ["kill_gateway_at", "hang_gateway_at"])]
    cut_gateway_at: Option<u64>,
    /// Kill K honest validators at once, for the rest of the load.
    #[arg(long, value_name = "K@T", value_parser = count_at)]
    kill_validators: Option<(usize, u64)>,
    /// Kill one honest validator, delete its store, and start it again.
    #[arg(long, value_name = "T")]
    wipe_at: Option<u64>,
    /// Kill one honest validator, and start it again at once.
    #[arg(long, value_name = "T")]
    restart_at: Option<u64>,
    /// Kill one honest validator, delete its witness, and start it again at once.
    #[arg(long, value_name = "T")]
    reboot_at: Option<u64>,
    /// Freeze one honest validator for two seconds.
    #[arg(long, value_name = "T")]
    stall_at: Option<u64>,
    /// Freeze K honest validators at once, for S seconds.
    #[arg(long, value_name = "K@T+S", value_parser = count_at_for, conflicts_with = "kill_validators")]
    freeze: Option<(usize, u64, u64)>,
    /// Take P percent of the cores of one honest validator, for S seconds. On one machine, give --cores too.
    #[arg(long, value_name = "P@T+S", value_parser = count_at_for, conflicts_with_all = ["kill_validators", "freeze"])]
    steal: Option<(usize, u64, u64)>,
    /// Restart every honest validator and every gateway in turn, evenly over the load.
    #[arg(long, conflicts_with_all = ["outage", "kill_gateway_at", "hang_gateway_at", "cut_gateway_at", "kill_validators", "wipe_at", "restart_at", "reboot_at", "stall_at", "freeze", "steal"])]
    rolling_restart: bool,
}

/// Parses `K@T`.
pub fn count_at(text: &str) -> Result<(usize, u64), String> {
    let parse = |(count, at): (&str, &str)| Some((count.parse().ok()?, at.parse().ok()?));
    text.split_once('@')
        .and_then(parse)
        .ok_or("expected K@T".into())
}

fn count_at_for(text: &str) -> Result<(usize, u64, u64), String> {
    let parse = |(start, seconds): (&str, &str)| {
        let (count, at) = count_at(start).ok()?;
        Some((count, at, seconds.parse().ok()?))
    };
    text.split_once('+')
        .and_then(parse)
        .ok_or("expected K@T+S".into())
}

impl Options {
    /// The faults of a load that lasts `span`. No two overlap on one node.
    pub fn plan(&self, spec: &Spec, span: Micros) -> Result<Vec<Episode>> {
        let mut honest: Vec<_> = spec
            .with(Conduct::Honest)
            .into_iter()
            .map(Node::Validator)
            .collect();
        let mut plan = Vec::new();
        let mut add = |node, fault, from: u64, until: Option<Micros>| {
            let from = from.saturating_mul(SECOND);
            ensure!(
                from < span || fault == Fault::Outage,
                "a fault is due after the load has ended"
            );
            plan.push(Episode::new(node, fault, from, until.unwrap_or(from)));
            Ok(())
        };
        let mut victim = || {
            honest.pop().ok_or(anyhow::anyhow!(
                "there are too few honest validators for these faults"
            ))
        };
        let end = Some(span + AFTER_LOAD);
        if let Some(seconds) = self.outage {
            add(
                victim()?,
                Fault::Outage,
                10,
                Some(seconds.saturating_add(10).saturating_mul(SECOND)),
            )?;
        }
        if let Some(at) = self.wipe_at {
            ensure!(
                spec.unhelpful() < spec.faults(),
                "a validator cannot recover while f others are faulty"
            );
            add(victim()?, Fault::Wipe, at, None)?;
        }
        if let Some(at) = self.restart_at {
            add(victim()?, Fault::Kill, at, None)?;
        }
        if let Some(at) = self.reboot_at {
            add(victim()?, Fault::Reboot, at, None)?;
        }
        if let Some(at) = self.stall_at {
            add(
                victim()?,
                Fault::Pause,
                at,
                Some(at.saturating_add(2).saturating_mul(SECOND)),
            )?;
        }
        for (at, fault) in [
            (self.kill_gateway_at, Fault::Kill),
            (self.hang_gateway_at, Fault::Pause),
            (self.cut_gateway_at, Fault::Cut),
        ] {
            if let Some(at) = at {
                add(Node::Gateway(0), fault, at, end)?;
            }
        }
        if let Some((count, at)) = self.kill_validators {
            ensure!(
                count <= honest.len(),
                "there are too few honest validators to kill {count}"
            );
            spread(&honest, count).try_for_each(|node| add(node, Fault::Kill, at, end))?;
        }
        if let Some((count, at, seconds)) = self.freeze {
            ensure!(
                count <= honest.len(),
                "there are too few honest validators to freeze {count}"
            );
            let until = Some(at.saturating_add(seconds).saturating_mul(SECOND));
            spread(&honest, count).try_for_each(|node| add(node, Fault::Pause, at, until))?;
        }
        plan.extend(self.theft(&honest, span)?);
        if self.rolling_restart {
            let nodes: Vec<_> = honest.iter().copied().chain(spec.gateways()).collect();
            let step = span / (nodes.len() as u64 + 1);
            let restart = |(node, nth)| Episode::new(node, Fault::Kill, nth * step, nth * step);
            plan.extend(nodes.into_iter().zip(1..).map(restart));
        }
        if let Some(seed) = self.chaos {
            plan.extend(chaos::plan(
                seed,
                &honest,
                &spec.gateways().collect::<Vec<_>>(),
                span,
            ));
        }
        Ok(plan)
    }

    fn theft(&self, honest: &[Node], span: Micros) -> Result<Option<Episode>> {
        let Some((percent, at, seconds)) = self.steal else {
            return Ok(None);
        };
        let [from, lasting] = [at, seconds].map(|time| time.saturating_mul(SECOND));
        ensure!(from < span, "a fault is due after the load has ended");
        let victim = honest.last().context("there is no honest validator")?;
        Ok(Some(Episode {
            amount: Some(percent.try_into()?),
            ..Episode::new(*victim, Fault::Steal, from, from.saturating_add(lasting))
        }))
    }
}

/// `count` of `nodes`, spread evenly over their ids, and so over the hosts.
pub fn spread<T: Copy>(nodes: &[T], count: usize) -> impl Iterator<Item = T> {
    (0..count).map(move |nth| nodes[nth * nodes.len() / count])
}

impl Episode {
    /// `fault` strikes `node` between two times.
    pub fn new(node: Node, fault: Fault, from: Micros, until: Micros) -> Self {
        Self {
            node,
            fault,
            from,
            until,
            busy_loops: 1,
            amount: None,
        }
    }
}

impl Fault {
    /// Whether it strikes a whole machine. The lab cannot inject those, so whoever runs the machines must.
    pub fn strikes_machine(self) -> bool {
        self.has_amount() && self != Self::Steal
            || matches!(
                self,
                Self::PowerCut | Self::FullDisk | Self::Unheard | Self::Isolate | Self::Split
            )
    }

    /// Whether a scenario must say how much.
    pub fn has_amount(self) -> bool {
        matches!(
            self,
            Self::SlowDisk | Self::Skew | Self::Lossy | Self::Steal
        )
    }

    /// Whether it cuts validators off, so that they are timed as they catch up.
    pub fn is_timed(self) -> bool {
        self.is_absence() || matches!(self, Self::Unheard | Self::Split)
    }

    /// Whether it is a long absence, during which the others go on.
    pub fn is_absence(self) -> bool {
        matches!(self, Self::Outage | Self::Isolate)
    }

    /// Whether it is done to the node's links, and not to the node.
    pub fn breaks_links(self) -> bool {
        matches!(self, Self::Cut | Self::Outage | Self::Partition)
    }

    /// Whether the node is killed first, and started again in the end.
    pub fn kills(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::Reboot | Self::Backup | Self::Upgrade
        ) || self.loses_data()
    }

    /// Whether a validator loses something that it had synced, and so must recover.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::Damage) || self.uses_copy()
    }

    /// Whether it copies the store.
    pub fn makes_copy(self) -> bool {
        matches!(self, Self::Backup | Self::Snapshot)
    }

    /// Whether it puts that copy back.
    pub fn uses_copy(self) -> bool {
        matches!(self, Self::Rollback | Self::SilentRollback)
    }
}
