//! CSV files of addresses and amounts, as spreadsheets save them, up to tens of millions of rows.
//!
//! Payments are final, so nothing is guessed: columns are found by name, and an amount that could
//! be read in two ways is refused. A mistake names its line.

mod addresses;
mod columns;
mod cut;
mod harmless;
mod ignored;
mod numbering;
mod numbers;
mod quotes;
mod records;
mod role;
mod row;
#[cfg(test)]
mod tests;
mod text;
mod title;
mod units;
mod words;

pub use addresses::{read_addresses, read_signed_addresses};
pub use columns::Kind;
pub use numbers::Money;

use anyhow::{Context as _, Result, ensure};
use columns::Columns;
use csv::ByteRecord;
use cut::Above;
use lantern_protocol::{Address, Invalid, Reference};
use numbering::Numberings;
use rayon::prelude::*;
use records::{Records, is_blank};
use std::{io::Read, path::Path};

/// The most rows that are parsed side by side. An address's checksum is most of the work.
const BLOCK: usize = 1 << 16;

/// One row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// Whose it is.
    pub address: Address,
    /// In the smallest units.
    pub amount: u64,
    /// What the payment is for.
    pub reference: Option<Reference>,
}

/// Reads every row of `file` through `convert`. Errors call it `path`. The user has said to ignore the `waived` columns.
pub fn read<T: Send>(
    file: impl Read,
    path: &Path,
    kind: Kind,
    money: Money<'_>,
    waived: &[String],
    convert: impl Fn(Row) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let name = || path.display().to_string();
    let cannot_read = || format!("cannot read {}", name());
    let place = |line| format!("{}, line {line}", name());

    let mut records = Records::open(file, columns::begins_table).with_context(name)?;
    for (line, text) in &records.title {
        title::check(text, money).with_context(|| place(*line))?;
    }
    let columns = match &records.heading {
        Some((line, names)) => {
            Columns::named(names, kind, money, waived).with_context(|| place(*line))?
        }
        None => Columns::unnamed(kind),
    };

    let has_commas = records.separator == b',';
    let mut block = Vec::new();
    let mut rows = Vec::new();
    let (mut above, mut numberings) = (Above::default(), Numberings::of(&columns));
    loop {
        block.resize((rows.len() + 1).min(BLOCK), (0, ByteRecord::new()));
        let mut filled = 0;
        while let Some((line, record)) = block.get_mut(filled)
            && let Some(at) = records.next(record).with_context(cannot_read)?
        {
            if !is_blank(record) {
                check_form(&records, record, &columns, &mut above).with_context(|| place(at))?;
                numberings.check(record).with_context(|| place(at))?;
                *line = at;
                filled += 1;
            }
        }
        if filled == 0 {
            break;
        }

        let parse = |(line, record): &(u64, ByteRecord)| {
            let row = row(record, &columns, money, has_commas);
            row.and_then(&convert).with_context(|| place(*line))
        };
        for row in block[..filled].par_iter().map(parse).collect::<Vec<_>>() {
            rows.push(row?);
        }
        // The first row goes before this, since its own fault would say more.
        if let Some((line, _)) = &records.heading {
            columns.check_understood().with_context(|| place(*line))?;
        }
    }
    ensure!(!rows.is_empty(), "{} has no rows", name());
    if !columns.ignored.is_empty() {
        tracing::info!(
            "{}: these columns are ignored: {:?}",
            name(),
            Vec::from_iter(columns.ignored.iter().map(|column| &column.name))
        );
    }
    Ok(rows)
}

/// Checks how the latest of `records` was written, and counts it among those `above` the next.
fn check_form(
    records: &Records<'_>,
    record: &ByteRecord,
    columns: &Columns,
    above: &mut Above,
) -> Result<()> {
    ensure!(
        !records.run_ons.contains(&columns.amount),
        "the amount goes on after its quotation marks; put all of it inside them"
    );
    if records.is_unended {
        above.check(record, columns)?;
    }
    above.add(record, columns);
    Ok(())
}

fn row(record: &ByteRecord, columns: &Columns, money: Money<'_>, has_commas: bool) -> Result<Row> {
    let cells = columns.pick(record, money, has_commas)?;
    let address: Address = match cells.address.parse() {
        Err(_) if !words::is_like_an_address(&cells.address) => anyhow::bail!(
            "{:.40} is not a Lantern Pay address; delete any totals, notes and repeated headings",
            format!("{:?}", cells.address)
        ),
        parsed => parsed?,
    };
    ensure!(!address.is_weak(), Invalid::WeakKey);

    let reference = Some(&*cells.reference).filter(|reference| !reference.is_empty());
    let reference = reference.map(str::parse).transpose();
    Ok(Row {
        address,
        amount: money.parse(&cells.amount, has_commas)?,
        reference: reference
            .context("a reference is 32 hex digits, and an amount has no comma outside quotes")?,
    })
}
