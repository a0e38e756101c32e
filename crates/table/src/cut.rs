//! Whether a file broke off in its last row.
//!
//! Many programs leave the last line without an end, so that alone shows nothing. The row must also fall short of the
//! heading, or of every row above it.

use crate::{columns::Columns, records::cell};
use anyhow::{Result, ensure};
use csv::ByteRecord;

/// What a cut could take from a row.
#[derive(Clone, Copy)]
struct Shape {
    /// The last point or comma of its amount, and the length from there on.
    decimals: Option<(u8, usize)>,
    has_reference: bool,
}

impl Shape {
    fn of(record: &ByteRecord, columns: &Columns) -> Self {
        let amount = cell(record, columns.amount);
        Self {
            decimals: (amount.rfind(['.', ',']))
                .map(|at| (amount.as_bytes()[at], amount.len() - at)),
            has_reference: (columns.reference).is_some_and(|it| !cell(record, it).is_empty()),
        }
    }

    /// What both have.
    fn shared_with(self, other: Self) -> Self {
        Self {
            decimals: (self.decimals.zip(other.decimals))
                .and_then(|(one, other)| (one.0 == other.0).then_some(one.min(other))),
            has_reference: self.has_reference && other.has_reference,
        }
    }
}

/// The rows that have been read.
#[derive(Default)]
pub struct Above {
    first: Option<Shape>,
    /// What all of them have, once there are two. One row shows no habit.
    shared: Option<Shape>,
}

impl Above {
    pub fn add(&mut self, record: &ByteRecord, columns: &Columns) {
        let own = Shape::of(record, columns);
        self.shared = self.shared.or(self.first).map(|it| it.shared_with(own));
        self.first.get_or_insert(own);
    }

    /// Checks the next `record`, which has no line end.
    pub fn check(&self, record: &ByteRecord, columns: &Columns) -> Result<()> {
        let own = Shape::of(record, columns);
        let (above, last) = (self.shared.unwrap_or(own), record.len() - 1);
        let is_narrow = record.len() < columns.heading_cells;
        let lacks_decimals = own.shared_with(above).decimals != above.decimals;
        let in_amount = columns.amount == last && (is_narrow || lacks_decimals);
        let before_reference = columns.reference.is_some_and(|it| it >= last)
            && !own.has_reference
            && (is_narrow || above.has_reference);
        ensure!(
            !in_amount && !before_reference,
            "this row stops short and has no line end, so the file may have been cut; if it is whole, end the line"
        );
        Ok(())
    }
}
