//! Exact sums of amounts, worked out in the database.
//!
//! An amount is up to 20 digits of text, which SQLite's integers cannot hold. So groups of digits are summed apart.

use super::{Books, Record, sql};
use crate::Error;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The sums of the first six digits, the next seven and the last seven.
#[derive(Serialize, Deserialize)]
struct Groups {
    high: u64,
    middle: u64,
    low: u64,
}

impl Record for Groups {
    const TABLE: &str = "";
    const NAME: &str = "sum";
}

impl Books {
    /// The sum of the amounts of the records that `clause` picks.
    pub async fn sum<R: Record>(&self, clause: &str, values: &[Value]) -> Result<u128, Error> {
        let groups =
            [("high", 1, 6), ("middle", 7, 7), ("low", 14, 7)].map(|(name, start, length)| {
                let digits = format!(
                    "substr('{:020}' || amount, length(amount) + {start}, {length})",
                    0
                );
                format!("CAST(coalesce(sum(CAST({digits} AS BIGINT)), 0) AS BIGINT) AS {name}")
            });
        let query = format!("SELECT {} FROM {} {clause}", groups.join(", "), R::TABLE);
        let rows = sql::run::<Groups>(&mut *self.readers.acquire().await?, query, values).await?;
        let sums = rows.iter().flat_map(|row| [row.high, row.middle, row.low]);
        Ok(sums.fold(0, |total, sum| total * 10_000_000 + u128::from(sum)))
    }
}
