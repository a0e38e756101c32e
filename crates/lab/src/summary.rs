//! What each machine hands back from a run. Summaries are small, and merge into the run's report.

use crate::{
    commands::audit::Audit,
    floor::FloorSummary,
    measure::{Micros, Timeline},
    testnet::{Note, Spec},
    traffic::Shard,
};
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use lantern_checker::{Comparison, Ledger};
use lantern_protocol::{Digest, Millis, ValidatorId, encode};
use std::{
    fs::{self, File},
    io::{BufReader, Write},
    path::Path,
};

/// What one load sent and got back.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct LoadSummary {
    /// The network's making.
    pub spec: Spec,
    /// Which senders were its own.
    pub shard: Shard,
    /// The time of day at which the run began.
    pub start_ms: Millis,
    /// How long the load lasted.
    pub span: Micros,
    /// What it measured.
    pub timeline: Timeline,
    /// The processor time that its process used.
    pub cpu_ms: u64,
    /// How ledgers are compared.
    pub comparison: Comparison,
    /// What the checker made of its record.
    pub checked: lantern_checker::Summary,
    /// What went wrong that the checker cannot see.
    pub violations: Vec<String>,
}

/// What became of one machine's nodes.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StateSummary {
    /// The id of the network's spec.
    pub spec: Digest,
    /// What they used, and what was done to them.
    pub notes: Vec<Note>,
    /// The final state of each honest validator that gave one.
    pub ledgers: Vec<(ValidatorId, Ledger)>,
    /// If the machine has an indexer, what its rows add to the opening ledger.
    pub indexed: Option<Ledger>,
}

/// What became of the indexer and the merchant service that ran beside the examiner.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ServicesSummary {
    /// The keys that they add to the result, as JSON.
    pub figures: String,
}

/// One file of a run's results.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Summary {
    /// From `lantern-lab load`.
    Load(Box<LoadSummary>),
    /// From `lantern-lab state`.
    State(StateSummary),
    /// From `lantern-lab floor`.
    Floor(FloorSummary),
    /// From `lantern-lab audit`.
    Audits(Vec<Audit>),
    /// From `lantern-lab examine --services`.
    Services(ServicesSummary),
}

impl LoadSummary {
    /// What all of `loads` measured.
    pub fn timeline_of(loads: &[Self]) -> Timeline {
        let mut timeline = Timeline::default();
        loads.iter().for_each(|load| timeline.merge(&load.timeline));
        timeline
    }
}

impl Summary {
    /// Writes it to `path`, compressed.
    pub fn save(&self, path: &Path) -> Result<()> {
        let write = || {
            fs::create_dir_all(path.with_file_name(""))?;
            let mut file = GzEncoder::new(File::create(path)?, Compression::best());
            file.write_all(&encode(self))?;
            file.finish()?.sync_all()
        };
        write().with_context(|| format!("writing {}", path.display()))
    }

    /// Reads the one at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let read = || borsh::from_reader(&mut BufReader::new(GzDecoder::new(File::open(path)?)));
        read().with_context(|| format!("reading the summary {}", path.display()))
    }
}
