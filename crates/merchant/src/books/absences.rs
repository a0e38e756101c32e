//! Making sure that the books hold what the other instances did while this one was not looking.
//!
//! A snapshot of the database's memory can be reverted, and that keeps its lineage. Only an instance that saw the
//! lost writes can tell. So each *watches* the count of writes. **One that has just started, or has not seen that
//! count for a while, awaits every other,** unless it can read that one's log and see that the books hold it.
//!
//! That also makes a new instance known. Whoever checks in notes in its log every instance that the books have, so
//! that a backup which lacks one cannot hide it. Until an older log has such a note, a new instance is a *stranger*,
//! and acknowledges nothing.

use super::{Books, Write, recall::AWAITED, sql};
use crate::{
    Error, now,
    records::{Instance, LastEntry},
    send_log::SendLog,
    witness::Verdict,
};
use lantern_protocol::Millis;
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// How often the count of writes is looked at.
const POLL: Duration = Duration::from_millis(200);

/// Taking a snapshot of a machine's memory, and reverting it, is taken to need longer than this.
const LONGEST_GAP: Duration = Duration::from_secs(2);

/// What this process has seen of the count of writes.
#[derive(Clone, Default)]
pub(super) struct Watch {
    /// When it last looked, by both clocks, since the steady one stops while a machine sleeps.
    looked: Option<(Instant, Millis)>,
    writes: u64,
    absences: u64,
    /// What `absences` was when the others were last awaited.
    back_after: Option<u64>,
}

impl Watch {
    /// How many times it may have missed a write that the books then lost.
    pub fn absences(&mut self) -> u64 {
        let is_long_ago = |(instant, time): (Instant, Millis)| {
            let by_the_day = Duration::from_millis(now().saturating_sub(time));
            instant.elapsed().max(by_the_day) > LONGEST_GAP
        };
        if self.looked.is_some_and(is_long_ago) {
            self.absences += 1;
            self.looked = Some((Instant::now(), now()));
        }
        self.absences
    }

    /// Notes that the books have no more than `writes`.
    pub fn look(&mut self, writes: u64) {
        self.absences = self.absences() + u64::from(writes < self.writes);
        self.writes = self.writes.min(writes);
        self.looked = Some((Instant::now(), now()));
    }

    pub fn has_been_away(&mut self) -> bool {
        Some(self.absences()) != self.back_after
    }
}

impl Books {
    /// Watches the count of writes. A snapshot of SQLite's memory includes the service's own, so that needs no watch.
    pub async fn watch(&self) -> Result<(), Error> {
        let Some(pool) = &self.watcher else {
            return Ok(());
        };
        let look = async {
            loop {
                let mut db = pool.acquire().await?;
                let writes = sql::count(&mut db, "SELECT writes FROM totals").await? as u64;
                drop(db);
                {
                    let watch = &mut self.memory().watch;
                    watch.look(writes);
                    watch.writes = writes;
                }
                sleep(POLL).await;
            }
        };
        // A revert shows only if the count has moved since its snapshot, and heartbeats need a gateway.
        let stir = async {
            loop {
                let before = self.memory().watch.writes;
                sleep(LONGEST_GAP).await;
                let is_still = self.memory().watch.writes == before;
                if is_still && self.count("SELECT count(*) FROM instances").await? > 1 {
                    self.write().await?.commit().await?;
                }
            }
        };
        tokio::select! {
            failure = look => failure,
            failure = stir => failure,
        }
    }
}

impl Write<'_> {
    /// Awaits each instance that may have done something unseen, and makes this one known to the logs at hand.
    pub(super) async fn come_back(mut self) -> Result<(), Error> {
        let books = self.books;
        let absences = books.memory().watch.absences();
        let is_sqlite = sql::is_sqlite(&self.db);
        let mut awaited = Vec::new();
        if let Some(own) = self.turn.log.as_mut() {
            // Another machine may have a copy of a log. Only a witness shows that this is the one in use.
            let mut at_hand = own.neighbours().await.unwrap_or_default();
            // It may have run here without the key.
            if let Some(logs) = books.config.send_logs.clone().filter(|_| own.has_key()) {
                at_hand.extend(own.others_in(logs).await.unwrap_or_default());
            }
            at_hand.retain(|log| is_sqlite || log.verdict == Verdict::Whole);

            for row in &self.instances {
                let log = at_hand.iter().find(|log| log.instance() == row.id);
                if let Some(log) = log {
                    log.note_instances(vec![own.instance().into()]).await?;
                    if !log.is_stranger {
                        own.end_strangeness().await?;
                    }
                }
                // On SQLite, one that differs so is this same service, before it gained or lost its `wallet`.
                let is_own =
                    row.id == own.instance() || (is_sqlite && row.has_key() != own.has_key());
                let is_held = log.is_some_and(|log| log.end() <= row.logged);
                if row.lineage == self.lineage && !is_own && !is_held {
                    let lineage = AWAITED.into();
                    awaited.push(Instance {
                        lineage,
                        ..row.clone()
                    });
                }
            }
        }

        if awaited.is_empty() {
            self.rollback().await?;
        } else {
            sql::put(&mut self.db, &awaited).await?;
            self.commit().await?;
        }
        books.memory().watch.back_after = Some(absences);
        Ok(())
    }

    /// Finds out whether this instance is still a stranger. Any other that is present has noted it.
    pub(super) async fn check_strangeness(&mut self) -> Result<(), Error> {
        let awaits_instances = self.awaits_instances();
        if let Some(log) = &mut self.turn.log {
            if !awaits_instances {
                log.end_strangeness().await?;
            }
            self.is_stranger = log.is_stranger;
        }
        Ok(())
    }

    /// The instances that `logs` or their witnesses know of, and that the books have never had.
    pub(super) async fn unheard_of(
        &mut self,
        logs: &[(SendLog, u64)],
    ) -> Result<BTreeSet<String>, Error> {
        let mut ids = BTreeSet::new();
        for (log, _) in logs {
            ids.extend(log.noted_instances().await?);
        }
        ids.retain(|id| self.instances.iter().all(|row| row.id != *id));
        let wanted: Vec<_> = ids.iter().cloned().collect();
        for retired in sql::find::<LastEntry>(&mut self.db, "id", &wanted).await? {
            ids.remove(&retired.id);
        }
        Ok(ids)
    }

    /// Deletes the row of `instance`. Its last entry stays, which tells it from one that the books have forgotten.
    pub(super) async fn remove_instance(&mut self, instance: &str) -> Result<(), Error> {
        sql::delete::<Instance>(&mut self.db, &[instance]).await?;
        self.instances.retain(|row| row.id != instance);
        if sql::find::<LastEntry>(&mut self.db, "id", &[instance])
            .await?
            .is_empty()
        {
            let blank = LastEntry {
                id: instance.into(),
                start: 0,
                line: "\n".into(),
            };
            sql::put(&mut self.db, &[blank]).await?;
        }
        Ok(())
    }
}
