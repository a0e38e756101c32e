//! A scenario: a network, a load, wide-area delays, a timetable of faults and the limits that must hold, as one
//! TOML file. `crates/lab/README.md` describes the format, and `scenarios/` has examples.
//!
//! The tables `network` and `load` hold the lab's own command-line options, and are handed to the same parser.
//! So a scenario can say whatever `bench` can, and the two cannot drift apart.

mod limits;
mod timetable;

pub use limits::Limits;

use crate::{
    faults::Episode,
    measure::Micros,
    testnet::{Files, Node, Spec, WideArea},
};
use anyhow::{Context, Result, bail, ensure};
use lantern_protocol::ValidatorId;
use serde::Deserialize;
use std::{fs, num::NonZeroU16, path::Path};
use toml::{Table, Value};

/// Changes to a scenario's file, for a variant of it or a small rehearsal.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(skip)]
pub struct Changes {
    /// Replaces one value of the scenario, such as `load.rate=5000`.
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// How long the load and the timetable take, in percent. Recoveries get no faster, so more may then overlap.
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u64).range(1..=10_000))]
    pub pace: Option<u64>,
    /// The transfers a second that the set-up can carry, if that is known. It is then not measured.
    #[arg(long, value_name = "RATE")]
    pub capacity: Option<f64>,
}

/// The contents of a scenario's file. The default adds nothing to a plain `bench`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Decides the traffic and the keys. Without one, each run has a new one.
    pub seed: Option<u64>,
    /// The options that describe the network.
    pub network: Options,
    /// The options that describe the load.
    pub load: Options,
    /// Who plays the load.
    #[serde(default)]
    pub clients: Clients,
    /// The delays between machines.
    pub wide_area: Option<WideArea>,
    #[serde(default)]
    settings: Vec<Settings>,
    #[serde(default)]
    faults: Vec<timetable::Entry>,
    /// How to measure what the set-up can carry, before the run.
    pub capacity: Option<Overload>,
    /// What must hold, beyond the promises.
    #[serde(default)]
    pub limits: Limits,
}

/// Command-line options, with underscores for their hyphens.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Options(pub Table);

/// The shards of the load. Each runs beside the gateway that has its number.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Clients {
    /// How many shards play the traffic.
    pub loads: u16,
    /// The gateway beside which one more shard examines, and sends none of its share of the rate.
    pub examiner: Option<u16>,
    /// Whether the examiner runs an indexer and a merchant service too. Only on many machines.
    pub services: bool,
    /// The gateway beside which an outsider audits the supply. Only on many machines.
    pub auditor: Option<u16>,
    /// How many gateways, numbered in a row, make a region. A load's wallets then prefer all of their own region's.
    region: Option<NonZeroU16>,
    /// Validators at which settling is not measured, beyond those that have an outage.
    away: Vec<ValidatorId>,
}

/// Values for the `config.toml` of some validators.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    /// All of them by default.
    validators: Option<Vec<ValidatorId>>,
    set: Table,
}

/// A load that is more than the set-up can carry.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overload {
    /// Transfers a second.
    pub rate: u32,
    /// For how long.
    pub seconds: u32,
}

impl Scenario {
    /// The scenario at `path`, with `changes`.
    pub fn read(path: &Path, changes: &Changes) -> Result<Self> {
        let read = || -> Result<Self> {
            let mut file: Table = fs::read_to_string(path)?.parse()?;
            changes
                .set
                .iter()
                .try_for_each(|change| set(&mut file, change))?;
            let mut scenario: Self = file.try_into()?;

            scenario.wide_area.iter().try_for_each(WideArea::check)?;
            ensure!(scenario.clients.loads > 0, "there must be a load");
            if let Some(percent) = changes.pace {
                scenario
                    .faults
                    .iter_mut()
                    .for_each(|entry| entry.scale(percent as f64 / 100.0));
                let seconds = scenario
                    .load
                    .number("seconds")
                    .context("--pace needs load.seconds")?;
                scenario.load.set("seconds", seconds * percent as i64 / 100);
            }
            Ok(scenario)
        };
        read().with_context(|| format!("in the scenario {}", path.display()))
    }

    /// The same set-up with no faults, under `overload`.
    pub fn overloaded(&self, overload: Overload) -> Self {
        let mut load = self.load.clone();
        load.set("rate", overload.rate);
        load.set("seconds", overload.seconds);
        Self {
            load,
            faults: Vec::new(),
            ..self.clone()
        }
    }

    /// Whether it has any faults.
    pub fn has_timetable(&self) -> bool {
        !self.faults.is_empty()
    }

    /// The timetable, on the network of `spec`, for a load that lasts `span`.
    pub fn plan(&self, spec: &Spec, span: Micros) -> Result<Vec<Episode>> {
        let gateways = spec.gateways().count();
        let is_beside_gateways = usize::from(self.clients.loads) <= gateways
            && [self.clients.examiner, self.clients.auditor]
                .into_iter()
                .flatten()
                .all(|beside| usize::from(beside) < gateways);
        ensure!(
            is_beside_gateways,
            "each load, the examiner and the auditor run beside a gateway"
        );
        timetable::plan(&self.faults, spec, span)
    }

    /// Writes the validators' settings, for those that are in `files`.
    pub fn configure(&self, files: &Files) -> Result<()> {
        for node in files.nodes() {
            let Node::Validator(id) = node else { continue };
            let applies = |settings: &&Settings| {
                settings
                    .validators
                    .as_ref()
                    .is_none_or(|ids| ids.contains(&id))
            };
            for settings in self.settings.iter().filter(applies) {
                files.reconfigure(node, settings.set.clone())?;
            }
        }
        Ok(())
    }
}

impl Options {
    /// The value of `key`, if it is a whole number.
    pub fn number(&self, key: &str) -> Option<i64> {
        self.0.get(key)?.as_integer()
    }

    /// Sets `key`.
    pub fn set(&mut self, key: &str, value: impl Into<Value>) {
        self.0.insert(key.to_owned(), value.into());
    }

    /// The words of a command line, for the keys that are `wanted`.
    pub fn words(&self, wanted: impl Fn(&str) -> bool) -> Vec<String> {
        let word = |(key, value): (&String, &Value)| {
            let option = format!("--{}", key.replace('_', "-"));
            match value {
                Value::Boolean(is_set) => is_set.then_some(option),
                Value::String(text) => Some(format!("{option}={text}")),
                number => Some(format!("{option}={number}")),
            }
        };
        self.0
            .iter()
            .filter(|(key, _)| wanted(key))
            .filter_map(word)
            .collect()
    }
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            loads: 1,
            examiner: None,
            services: false,
            auditor: None,
            region: None,
            away: Vec::new(),
        }
    }
}

impl Clients {
    /// How many shards there are, the examiner's included.
    pub fn shards(&self) -> u64 {
        u64::from(self.loads) + u64::from(self.examiner.is_some())
    }

    /// The gateways in the region of `shard`, if there are regions.
    pub fn near(&self, shard: u64) -> Option<Vec<usize>> {
        let size = usize::from(self.region?.get());
        let first = shard as usize / size * size;
        Some((first..first + size).collect())
    }

    /// The validators that are taken away for a long time, and then need a while to catch up.
    pub fn away(&self, plan: &[Episode]) -> Vec<ValidatorId> {
        let in_outage = plan
            .iter()
            .filter_map(|episode| match (episode.fault, episode.node) {
                (fault, Node::Validator(id)) if fault.is_absence() => Some(id),
                _ => None,
            });
        in_outage.chain(self.away.iter().copied()).collect()
    }
}

/// Makes one `KEY=VALUE` change. A value that is not TOML is a string, so that it needs no quotes.
fn set(file: &mut Table, change: &str) -> Result<()> {
    let Some((key, text)) = change.split_once('=') else {
        bail!("expected KEY=VALUE, not {change}")
    };
    let value = text.parse().unwrap_or_else(|_| Value::from(text));
    let (table, key) = match key.split_once('.') {
        None => (file, key),
        Some((name, key)) => {
            let table = file
                .entry(name)
                .or_insert(Table::new().into())
                .as_table_mut();
            (
                table.with_context(|| format!("{name} is not a table"))?,
                key,
            )
        }
    };
    table.insert(key.to_owned(), value);
    Ok(())
}
