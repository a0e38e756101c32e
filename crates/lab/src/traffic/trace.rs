//! Traces: traffic written down as a CSV. A trace is checked whole before anything starts.

use super::{Row, Rows, Shard};
use anyhow::{Context, Result, ensure};
use std::path::Path;

const HEADER: [&str; 5] = ["at_us", "from", "to", "amount", "act"];

/// The rows of the trace at `path` whose senders `shard` owns.
pub fn read(path: &Path, shard: Shard) -> Result<Rows> {
    let reader = csv::ReaderBuilder::new()
        .trim(csv::Trim::All)
        .from_path(path);
    let mut rows = reader
        .map_err(Into::into)
        .and_then(parse)
        .with_context(|| path.display().to_string())?;
    let span = rows.last().map_or(0, |row| row.at_us + 1);
    rows.retain(|row| shard.owns(row.from));
    Ok(Rows {
        sdk_payers: Vec::new(),
        sdk_funders: Vec::new(),
        count: rows.len() as u64,
        span,
        merchants: Vec::new(),
        rows: Box::new(rows.into_iter().map(Ok)),
    })
}

fn parse(mut reader: csv::Reader<impl std::io::Read>) -> Result<Vec<Row>> {
    const LONGEST: u64 = 30 * 86_400 * crate::measure::SECOND;
    ensure!(
        reader.headers()?.iter().eq(HEADER),
        "the first line must be {}",
        HEADER.join(",")
    );

    let mut rows: Vec<Row> = Vec::new();
    for (row, line) in reader.deserialize().zip(2..) {
        let row: Row = row?;
        ensure!(row.amount > 0, "line {line}: the amount is zero");
        ensure!(
            row.at_us < LONGEST,
            "line {line}: at_us is more than a month from the start"
        );
        ensure!(
            rows.last().is_none_or(|last| last.at_us <= row.at_us),
            "line {line}: not sorted by at_us"
        );
        rows.push(row);
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(body: &str) -> Result<Vec<Row>> {
        parse(csv::Reader::from_reader(
            format!("at_us,from,to,amount,act\n{body}").as_bytes(),
        ))
    }

    #[test]
    fn a_bad_trace_is_refused() {
        assert_eq!(
            rows("0,1,2,3,pay\n0,1,2,9223372036854775807,overdraw\n")
                .unwrap()
                .len(),
            2
        );

        for bad in [
            "0,1,2,0,pay",
            "0,1,2,3,steal",
            "5,1,2,3,pay\n4,1,2,3,pay",
            "0,1,2,3",
            "0,-1,2,3,pay",
        ] {
            assert!(rows(bad).is_err(), "{bad}");
        }
    }
}
