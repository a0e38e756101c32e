//! What this process has seen of the books, so that it answers nothing from books that have gone back.

use super::{Books, absences::Watch, migrations, witnessing::Witnessed};
use crate::{
    Error,
    records::{Instance, Totals},
    send_log::SendLog,
};
use lantern_protocol::SignedTransfer;
use std::sync::MutexGuard;

/// What this process has seen of the books.
#[derive(Clone, Default)]
pub(super) struct Memory {
    lineage: String,
    /// The lineage under which they were last found to have this version (`upgrading.rs`).
    pub migrated_under: String,
    writes: u64,
    /// The highest number that a payment or an event may have had.
    pub number: u64,
    /// How long the send log is.
    logged: u64,
    pub witnessed: Witnessed,
    pub watch: Watch,
    pub turns: super::readiness::Turns,
    /// How many times the books have been seen to go back.
    pub lapses: u64,
    /// The latest era that a read has found.
    era: u64,
    /// Whether they have done so under one lineage, which other instances may not notice.
    pub is_lapse_hidden: bool,
    /// What `lapses` was at the last check-in.
    pub checked_in_after: Option<u64>,
    /// What it was when they last held all of the send log's table, on the timeline that it has noted.
    pub followed_after: Option<u64>,
    /// Whether they have ever said that there is a screen.
    pub has_seen_screen: bool,
    /// How many times this process has checked in.
    pub check_ins: u64,
    /// What that was when the books were last compared with a quorum's count of the account's transfers.
    surveyed_after: u64,
    /// What it was when this process last proved its slot (`upkeep.rs`).
    pub proved_after: Option<u64>,
}

impl Memory {
    fn has_seen_later(&self, totals: &Totals, lineage: &str) -> bool {
        totals.writes < self.writes || lineage != self.lineage
    }

    /// Notes how the books stand. The caller holds their lock.
    pub fn see(&mut self, totals: &Totals, lineage: &str) {
        if self.has_seen_later(totals, lineage) {
            self.lapses += 1;
            // The position of an entry that its own log never got may be used again.
            self.witnessed = Witnessed::default();
            self.is_lapse_hidden = lineage == self.lineage;
            self.lineage = lineage.into();
        }
        self.writes = totals.writes;
        self.has_seen_screen |= totals.screened_since.is_some();
        self.number = self.number.max(totals.highest_number());
    }

    /// Grows whenever the books have gone back, or may have.
    pub fn upsets(&mut self) -> u64 {
        self.lapses + self.watch.absences() + self.era
    }

    pub fn see_era(&mut self, era: u64) {
        self.era = self.era.max(era);
    }

    pub fn is_of(&self, lineage: &str) -> bool {
        self.lineage == lineage
    }

    pub fn see_log(&mut self, log: &SendLog) {
        self.logged = log.end();
        self.witnessed.note(log.instance(), log.end());
    }
}

impl Books {
    pub(super) fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics with the lock")
    }

    /// Whether this process must check in before it uses books that stand so.
    pub(super) fn is_behind(&self, memory: &Memory, lineage: &str, rows: &[Instance]) -> bool {
        let holds_log = |id: &String| {
            rows.iter()
                .any(|row| row.id == *id && row.lineage == lineage && row.logged >= memory.logged)
        };
        memory.checked_in_after != Some(memory.lapses) || !self.instance.iter().all(holds_log)
    }

    /// How many times this process has checked in.
    pub fn check_ins(&self) -> u64 {
        self.memory().check_ins
    }

    /// Whether a quorum has been asked what the account has sent, since the last check-in.
    pub fn is_surveyed(&self) -> bool {
        let memory = self.memory();
        memory.surveyed_after == memory.check_ins
    }

    /// Notes what a quorum said after `check_ins` check-ins: that the account's next slot is `certified_below`, and
    /// that validators have `locked` transfers from there on.
    pub async fn survey(
        &self,
        check_ins: u64,
        certified_below: u64,
        locked: &[SignedTransfer],
    ) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.note_settled_below(certified_below).await?;
        if check_ins == self.check_ins() {
            write.inner.survey_reboot(certified_below).await?;
        }
        write.adopt(locked).await?;
        write.commit_anyway().await?;
        self.memory().surveyed_after = check_ins;
        Ok(())
    }

    /// What `reading` gives, from books that hold every instance's log. With `of_payouts`, they also hold all that
    /// a quorum says the account has sent.
    pub async fn when_whole<T, F>(
        &self,
        of_payouts: bool,
        reading: impl Fn() -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut era = self.whole_era(of_payouts).await?;
        loop {
            let answer = reading().await;
            let before = std::mem::replace(&mut era, self.whole_era(of_payouts).await?);
            if before == era {
                return answer;
            }
        }
    }

    /// The era, and the count of upsets.
    async fn whole_era(&self, of_payouts: bool) -> Result<(u64, u64), Error> {
        loop {
            self.logged().await?;
            let memory = self.memory().clone();
            let totals = self.totals().await?;
            if totals.version != migrations::VERSION {
                return Err(migrations::refusal(totals.version));
            }
            let standing = self.standing().await?;
            if memory.has_seen_later(&totals, &standing.lineage)
                || self.is_behind(&memory, &standing.lineage, &standing.present)
                || self.memory().watch.has_been_away()
            {
                self.write().await?.rollback().await?;
                continue;
            }

            let knows_payouts = standing.is_current() && standing.is_surveyed;
            let is_whole = standing.absent.is_empty() && (knows_payouts || !of_payouts);
            let era = (totals.era, self.upsets());
            return is_whole.then_some(era).ok_or(Error::CatchingUp);
        }
    }
}
