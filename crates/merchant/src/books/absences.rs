//! Making sure that the books hold what the other instances did while this one was not looking.
//!
//! A snapshot of the database's memory can be reverted, and that keeps its lineage. Only an instance that saw the
//! lost writes can tell. So each *watches* the count of writes. **One that has just started, or has not seen that
//! count for a while, awaits every other,** unless it can read that one's log and see that the books hold it.
//!
//! That also makes a new instance known. Whoever checks in notes in its log every instance that the books have, so
//! that a backup which lacks one cannot hide it. Until an older log has such a note, a new instance is a *stranger*,
//! and acknowledges nothing.
//!
//! Nobody need wait for an instance that cannot have written. So one that has stopped watching is *called absent*, in
//! the books and in the others' logs. When it finds that in the books, it acknowledges nothing until every other has
//! checked in, and so has taken the absence out of its log. **While a log and the books have the same absence, that
//! instance has acknowledged nothing since,** whatever has been reverted.

use super::{Books, Write, doubts::awaited_under, revisions, sql};
use crate::{
    Error, now,
    records::{HistoryCursor, Instance, LastEntry},
    send_log::SendLog,
    witness::Verdict,
};
use lantern_protocol::Millis;
use sqlx::AssertSqlSafe;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// How often the count of writes is looked at.
const POLL: Duration = Duration::from_millis(200);

/// Taking a snapshot of a machine's memory, and reverting it, is taken to need longer than this.
const LONGEST_GAP: Duration = Duration::from_secs(2);

/// The connections that have been used lately. A server that hides when has no instance called absent.
const WATCHERS: &str = "SELECT application_name::text FROM pg_stat_activity WHERE datname = current_database() \
    AND application_name IS NOT NULL AND coalesce(state_change, now()) > now() - interval '2 seconds'";

/// What the connection is called on which `instance` watches. Its id ends in a random part.
fn watcher_name(instance: &str) -> String {
    let random = instance.rsplit('-').next().unwrap_or_default();
    format!("lantern merchant watcher {random}")
}

/// The name under which the books keep the absence of `instance`, among the cursors.
pub(super) fn absence_of(instance: &str) -> String {
    format!("absence {instance}")
}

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
        let name = watcher_name(self.instance.as_deref().unwrap_or_default());
        let look = async {
            loop {
                let mut db = pool.acquire().await?;
                let totals = revisions::rows(&db, "totals");
                let query = format!(
                    "SELECT writes, set_config('application_name', $1, false) FROM {totals}"
                );
                let query = sqlx::query_scalar::<_, i64>(AssertSqlSafe(query)).bind(name.clone());
                let writes = sql::in_time(query.fetch_one(&mut *db)).await? as u64;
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
            let mut were_silent = BTreeSet::new();
            loop {
                let before = self.memory().watch.writes;
                sleep(LONGEST_GAP).await;
                let is_still = self.memory().watch.writes == before;
                if is_still && self.select::<Instance>("", &[]).await?.len() > 1 {
                    self.write().await?.commit().await?;
                }

                // Without a gateway, nothing else need make it write, and so check in.
                let is_own = |row: &Instance| Some(&row.id) == self.instance.as_ref();
                if self.standing().await?.absent.iter().any(is_own) {
                    self.write().await?.rollback().await?;
                }

                let silent = self.silent().await?;
                let absent: Vec<_> = silent
                    .intersection(&were_silent)
                    .map(|(id, _)| id)
                    .collect();
                if !absent.is_empty() {
                    // Once for the books, and once for the log.
                    for _ in 0..2 {
                        self.write().await?.call_absent(&absent).await?;
                    }
                }
                were_silent = silent;
            }
        };
        tokio::select! {
            failure = look => failure,
            failure = stir => failure,
        }
    }

    /// The other instances that seem not to be watching, with their heartbeats. A mistake here costs only a check-in.
    async fn silent(&self) -> Result<BTreeSet<(String, Millis)>, Error> {
        let mut rows: Vec<Instance> = self.select("", &[]).await?;
        rows.retain(|row| Some(&row.id) != self.instance.as_ref());
        if !rows.is_empty() {
            let mut db = self.readers.acquire().await?;
            let names: Vec<String> =
                sql::in_time(sqlx::query_scalar(WATCHERS).fetch_all(&mut *db)).await?;
            rows.retain(|row| !names.contains(&watcher_name(&row.id)));
        }
        Ok(rows.into_iter().map(|row| (row.id, row.seen_at)).collect())
    }
}

impl Write<'_> {
    /// The other instances' logs that this one can read.
    async fn others_at_hand(&mut self) -> Vec<SendLog> {
        let Some(own) = &self.turn.log else {
            return Vec::new();
        };
        let mut at_hand = own.neighbours().await.unwrap_or_default();
        // It may have run here without the key.
        if let Some(logs) = self
            .books
            .config
            .send_logs
            .clone()
            .filter(|_| own.has_key())
        {
            at_hand.extend(own.others_in(logs).await.unwrap_or_default());
        }
        // Another machine may have a copy of a log. Only a witness shows that this is the one in use.
        let is_sqlite = sql::is_sqlite(&self.db);
        at_hand.retain(|log| is_sqlite || log.verdict == Verdict::Whole);
        at_hand
    }

    /// The id of each absence that the books have, by its instance.
    async fn absences(&mut self) -> Result<BTreeMap<String, String>, Error> {
        let names: Vec<_> = self
            .instances
            .iter()
            .map(|row| absence_of(&row.id))
            .collect();
        let found = sql::find::<HistoryCursor>(&mut self.db, "id", &names).await?;
        let with_absence = |row: &Instance| {
            let absence = found.iter().find(|it| it.id == absence_of(&row.id))?;
            Some((row.id.clone(), absence.cursor.clone()))
        };
        Ok(self.instances.iter().filter_map(with_absence).collect())
    }

    /// The instances that may have done something which the books have lost, and that are not yet awaited.
    async fn unseen(&mut self, at_hand: &[SendLog]) -> Result<Vec<Instance>, Error> {
        let absences = self.absences().await?;
        let Some(own) = &self.turn.log else {
            return Ok(Vec::new());
        };
        let noted = own.absences().await?;
        let is_sqlite = sql::is_sqlite(&self.db);
        let is_unseen = |row: &&Instance| {
            // On SQLite, one that differs so is this same service, before it gained or lost its `wallet`.
            let is_own = row.id == own.instance() || (is_sqlite && row.has_key() != own.has_key());
            let is_held =
                (at_hand.iter()).any(|log| log.instance() == row.id && log.end() <= row.logged);
            let is_absent =
                (noted.get(&row.id)).is_some_and(|id| absences.get(&row.id) == Some(id));
            row.lineage == self.lineage && !is_own && !is_held && !is_absent
        };
        Ok(self.instances.iter().filter(is_unseen).cloned().collect())
    }

    async fn await_all(&mut self, mut rows: Vec<Instance>) -> Result<(), Error> {
        // Any other is awaited already.
        rows.retain(|row| row.lineage == self.lineage);
        for row in &mut rows {
            row.lineage = awaited_under(&self.lineage);
        }
        Ok(sql::put(&mut self.db, &rows).await?)
    }

    /// Has every other instance check in.
    pub(super) async fn await_others(&mut self) -> Result<(), Error> {
        let mut others = self.instances.clone();
        others.retain(|row| Some(&row.id) != self.books.instance.as_ref());
        self.await_all(others).await
    }

    /// Awaits each instance that may have done something unseen, and makes this one known to the logs at hand.
    pub(super) async fn come_back(mut self) -> Result<(), Error> {
        let books = self.books;
        let absences = books.memory().watch.absences();
        let at_hand = self.others_at_hand().await;
        if let Some(own) = self.turn.log.as_mut() {
            let is_listed =
                |log: &&SendLog| self.instances.iter().any(|row| row.id == log.instance());
            for log in at_hand.iter().filter(is_listed) {
                log.note_instances(vec![own.instance().into()]).await?;
                if !log.is_stranger {
                    own.end_strangeness().await?;
                }
            }
        }

        let unseen = self.unseen(&at_hand).await?;
        if unseen.is_empty() {
            self.rollback().await?;
        } else {
            self.await_all(unseen).await?;
            self.commit().await?;
        }
        books.memory().watch.back_after = Some(absences);
        Ok(())
    }

    /// Whether this instance was paused after the write began, and another may have written meanwhile. A snapshot of the
    /// database's memory holds open transactions too, so this one may have been undone, and then brought back.
    pub(super) async fn has_missed_something(&mut self) -> Result<bool, Error> {
        if !self.books.memory().watch.has_been_away() {
            return Ok(false);
        }
        let at_hand = self.others_at_hand().await;
        Ok(!self.unseen(&at_hand).await?.is_empty())
    }

    /// Calls the `silent` instances absent. This instance has missed nothing of theirs, or it would be awaiting them.
    ///
    /// The log gets only an absence that the books had when this write began. A new one may yet be undone, while this
    /// instance is paused, and then be brought back by a revert. One that is committed cannot end without a check-in.
    async fn call_absent(mut self, silent: &[&String]) -> Result<(), Error> {
        let at_hand = self.others_at_hand().await;
        let absences = self.absences().await?;
        let Some(own) = &self.turn.log else {
            return self.rollback().await;
        };
        let noted = own.absences().await?;

        let mut new = Vec::new();
        for row in self
            .instances
            .iter()
            .filter(|row| silent.contains(&&row.id))
        {
            if row.lineage != self.lineage || at_hand.iter().any(|log| log.instance() == row.id) {
                continue;
            }
            match absences.get(&row.id) {
                None => {
                    let (id, cursor) = (absence_of(&row.id), rand::random::<u64>().to_string());
                    new.push(HistoryCursor { id, cursor });
                }
                Some(absence) if noted.get(&row.id) != Some(absence) => {
                    own.note_absence(&row.id, Some(absence.clone())).await?;
                }
                Some(_) => {}
            }
        }
        if new.is_empty() {
            return self.rollback().await;
        }
        sql::put(&mut self.db, &new).await?;
        self.commit().await
    }

    /// Ends this instance's absence, and awaits every other.
    pub(super) async fn end_absence(mut self) -> Result<(), Error> {
        if let Some(own) = &mut self.turn.log {
            own.set_returned(true).await?;
            sql::delete::<HistoryCursor>(&mut self.db, &[absence_of(own.instance())]).await?;
        }
        self.await_others().await?;
        self.commit().await
    }

    /// Takes out of this instance's log the absences that have ended. No check-in may be committed before this.
    pub(super) async fn forget_ended_absences(&mut self) -> Result<(), Error> {
        let absences = self.absences().await?;
        if let Some(own) = &self.turn.log {
            for (instance, noted) in own.absences().await? {
                if absences.get(&instance) != Some(&noted) {
                    own.note_absence(&instance, None).await?;
                }
            }
        }
        Ok(())
    }

    /// Finds out whether this instance is still a stranger. Any other that is present has noted it, and its return.
    pub(super) async fn check_strangeness(&mut self) -> Result<(), Error> {
        let awaits_instances = self.awaits_instances();
        if let Some(log) = &mut self.turn.log {
            if !awaits_instances {
                log.end_strangeness().await?;
                log.set_returned(false).await?;
            }
            self.is_stranger = log.is_stranger || log.has_returned;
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
