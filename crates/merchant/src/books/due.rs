//! **A payout is signed only on a read that began after it was due.** A snapshot of memory can be given an old read again. Its
//! run then holds nothing that was asked for or approved since, so no cancelled payout moves beyond its call-off (`call_offs.rs`).

use super::{Books, Record, payout_write::PayoutWrite, sql};
use crate::{Error, Payout};
use lantern_protocol::{MAX_RUN, Reference};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

const UNSIGNED: &str = "WHERE confirmed_at IS NULL AND status = 'unsigned' AND problem IS NULL";

pub(super) const OLDEST_FIRST: &str = "ORDER BY created_at, id";

/// How many unsigned payouts are read at first. Each later page doubles what has been read.
const FIRST_PAGE: usize = 64;

/// The oldest payouts that were waiting to be signed at some moment.
pub type Due = HashSet<Reference>;

#[derive(Serialize, Deserialize)]
struct Named {
    id: Reference,
}

impl Record for Named {
    const TABLE: &str = Payout::TABLE;
    const NAME: &str = Payout::NAME;
}

impl Books {
    /// Those that are waiting now.
    pub async fn due(&self) -> Result<Due, Error> {
        let query = format!("SELECT id FROM payouts {UNSIGNED} {OLDEST_FIRST} LIMIT {MAX_RUN}");
        let due: Vec<Named> = sql::run(&mut *self.readers.acquire().await?, query, &[]).await?;
        Ok(due.into_iter().map(|it| it.id).collect())
    }
}

impl PayoutWrite<'_> {
    /// Adds the oldest of the `due` payouts to `chosen`, until it has more than one run can take. Says whether no other is unsigned.
    ///
    /// Reading a whole backlog for each capped run would take longer than sending the run.
    pub(super) async fn add_unsigned(
        &mut self,
        chosen: &mut Vec<Payout>,
        due: &Due,
        available: u128,
    ) -> Result<bool, Error> {
        let cap = self.inner.books.cap_in_flight(available);
        let (mut read, mut added, mut worth) = (0, 0, 0);
        while chosen.len() < MAX_RUN && worth <= cap {
            let wanted = read.max(FIRST_PAGE).min(MAX_RUN - chosen.len());
            let clause = format!("{UNSIGNED} {OLDEST_FIRST} LIMIT {wanted} OFFSET {read}");
            let mut page: Vec<Payout> = sql::select(&mut self.inner.db, &clause, &[]).await?;
            read += page.len();
            let is_last = page.len() < wanted;

            page.retain(|payout| due.contains(&payout.id));
            let amounts = page.iter().map(|payout| u128::from(payout.amount));
            worth += amounts.filter(|&amount| amount <= available).sum::<u128>();
            added += page.len();
            chosen.extend(page);
            if is_last || (added == due.len() && added < read) {
                return Ok(added == read);
            }
        }
        Ok(false)
    }
}
