//! Eras.
//!
//! Each check-in begins a new *era*. Its number is added to those of later payments and events, so that none is
//! given out twice, and it tells the feed to start again from the cursor in the books.

use super::{Write, limits::Window};
use crate::Error;

/// An era's number grows by this much in a millisecond, which is more than the count of payments or events can.
/// The numbers stay exact in JSON until the year 2255.
const NUMBERS_PER_MS: u64 = 1000;

impl Write<'_> {
    /// Begins an era. Its invoices are in doubt until a read shows that the books are whole.
    pub(super) async fn begin_era(&mut self) -> Result<(), Error> {
        // New books number from 1.
        if self.books.is_new && self.books.check_ins() == 0 {
            return Ok(());
        }
        if self.books.config.limits.per_day.is_none() {
            Window::forget(&mut self.db).await?;
        }
        let past = self.books.memory().number + 1;
        self.totals.era = past.max(self.now * NUMBERS_PER_MS);
        self.doubt().await
    }
}
