//! Reading a CSV file of addresses and amounts, with a progress bar.

pub use lantern_table::{Kind, Money};

use crate::{files::cannot_read, output::Output};
use anyhow::{Context as _, Result};
use lantern_table::Row;
use std::{fs::File, path::Path};

#[derive(clap::Args)]
pub struct TableOptions {
    /// The heading of a column that changes no amount, and does not say whether a row counts. Give it once for each
    #[arg(long, value_name = "HEADING")]
    ignore_column: Vec<String>,
}

/// Reads every row through `convert`.
pub fn read<T: Send>(
    path: &Path,
    options: &TableOptions,
    kind: Kind,
    money: Money<'_>,
    out: Output,
    convert: impl Fn(Row) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| cannot_read(path))?;
    let bar = out.progress("reading", file.metadata()?.len());
    lantern_table::read(
        bar.wrap_read(file),
        path,
        kind,
        money,
        &options.ignore_column,
        convert,
    )
}
