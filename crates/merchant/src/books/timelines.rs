//! Halting when the table's replica has been promoted.
//!
//! Its old primary may still run, and an instance on each side would then sign for one slot. A promotion gives the server
//! a new *timeline*. The log notes the timeline, and **no other entry goes in on one that it has not noted.** The entry
//! that notes a new one also halts.
//!
//! The replica may have been behind. Books that have kept its lost rows show that. So **unless this process has seen the books
//! run on since the old timeline, a promotion is a possible loss.**

use super::{Write, payout_write::PayoutWrite};
use crate::Error;

const PROMOTED: &str = "The send log's table has failed over, or was recovered from a backup. Resume once its old \
    server has stopped for good.";

impl Write<'_> {
    /// Logs that the table's server is on `timeline`, and halts unless that is the first.
    pub(super) async fn follow_timeline(mut self, timeline: String) -> Result<(), Error> {
        let had_another = self.place.timeline.replace(timeline.clone()).is_some();
        self.entry.timeline = Some(timeline);
        self.is_logged = true;
        let has_run_on = {
            let memory = self.books.memory();
            memory.followed_after == Some(memory.lapses)
        };
        if had_another && !has_run_on {
            self.note_unseen_restore().await?;
        }
        let mut write = PayoutWrite::within(self).await?;
        if had_another && !write.standing().await?.is_keyless() {
            write.halt(PROMOTED);
        }
        write.commit_anyway().await
    }
}
