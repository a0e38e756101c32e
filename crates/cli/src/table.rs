//! CSV files of addresses and amounts, up to tens of millions of rows. A mistake names its line.

use crate::{options::cannot_read, output::Output};
use anyhow::{Context as _, Result, ensure};
use csv::{ReaderBuilder, StringRecord};
use lantern_client::parse_amount;
use lantern_protocol::{Address, Invalid};
use rayon::prelude::*;
use std::{fs::File, path::Path};

/// How many rows are parsed side by side. An address's checksum is most of the work.
const BLOCK: usize = 1 << 16;

/// One row, which starts with an address and an amount.
pub struct Row<'a> {
    pub address: Address,
    pub amount: u64,
    /// The third column, if it is filled.
    pub extra: Option<&'a str>,
}

/// Reads every row through `convert`. The first line may name the columns, starting with `address`.
pub fn read<T: Send>(
    path: &Path,
    decimals: u8,
    out: Output,
    convert: impl Fn(Row<'_>) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| cannot_read(path))?;
    let bar = out.progress("reading", file.metadata()?.len());
    let mut reader = ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .from_reader(file);
    let mut block = vec![StringRecord::new(); BLOCK];
    let mut rows = Vec::new();
    while !reader.is_done() {
        let mut filled = 0;
        while filled < BLOCK
            && reader
                .read_record(&mut block[filled])
                .with_context(|| cannot_read(path))?
        {
            let heading =
                rows.len() + filled == 0 && block[0][0].trim().eq_ignore_ascii_case("address");
            filled += usize::from(!heading);
        }

        let parse = |record: &StringRecord| {
            let line = || {
                format!(
                    "{}, line {}",
                    path.display(),
                    record.position().map_or(0, |at| at.line())
                )
            };
            row(record, decimals).and_then(&convert).with_context(line)
        };
        for row in block[..filled].par_iter().map(parse).collect::<Vec<_>>() {
            rows.push(row?);
        }
        bar.set_position(reader.position().byte());
    }
    ensure!(!rows.is_empty(), "{} has no rows", path.display());
    Ok(rows)
}

fn row(record: &StringRecord, decimals: u8) -> Result<Row<'_>> {
    ensure!(
        (2..=3).contains(&record.len()),
        "expected an address and an amount, with a comma between"
    );
    let address: Address = record[0].trim().parse()?;
    ensure!(!address.is_weak(), Invalid::WeakKey);

    let extra = record
        .get(2)
        .map(str::trim)
        .filter(|extra| !extra.is_empty());
    Ok(Row {
        address,
        amount: parse_amount(record[1].trim(), decimals)?,
        extra,
    })
}
