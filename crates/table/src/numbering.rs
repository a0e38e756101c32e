//! A column with no word for a heading may be empty, or number the rows. Anything else could be a sheet's checkboxes.

use crate::{columns::Columns, records::cell, role::Role};
use anyhow::{Result, ensure};
use csv::ByteRecord;

/// Each such column, and the highest number in it so far, once it has had a row. An empty cell has none.
pub struct Numberings(Vec<(usize, Option<Option<u64>>)>);

impl Numberings {
    pub fn of(columns: &Columns) -> Self {
        let unnamed = columns
            .ignored
            .iter()
            .filter(|it| it.role == Role::Numbering);
        Self(unnamed.map(|it| (it.index, None)).collect())
    }

    /// Rows may have been sorted since they were numbered. But ones and zeros alone are a yes and a no.
    pub fn check(&mut self, record: &ByteRecord) -> Result<()> {
        for (index, highest) in &mut self.0 {
            let text = cell(record, *index);
            let number = text.trim_end_matches('.').parse::<u64>().ok();
            let follows = match (*highest, number) {
                (None, Some(_)) => true,
                (None | Some(None), None) => text.is_empty(),
                (Some(Some(highest)), Some(number)) => highest > 1 || number > highest,
                _ => false,
            };
            ensure!(
                follows,
                "column {} has no heading, and does not number the rows; name it, or delete it",
                *index + 1
            );
            *highest = Some(highest.flatten().max(number));
        }
        Ok(())
    }
}
