//! Noticing that the books have gone back in time, and bringing them forward from the send log.
//!
//! **Nothing is written to books, or answered from them, that are behind what this process has seen or logged.**
//! Each write first compares them with both, so it does not matter how they went back, or when. If they have, or if
//! the process has just started, it *checks in*: it copies back the entries of its log that they lack. An instance's row
//! says how much of its log they hold. `memory.rs` does the comparing, and `restoring.rs` takes in the entries.

use super::{
    Books, Write,
    doubts::{AWAITED, DOUBTS, LACKING, MENDED, OLD_DISK, REBOOTED},
    following::Place,
    halts::COMMANDED,
    lane_notes::note,
    payout_write::PayoutWrite,
    sql,
};
use crate::{
    Error,
    records::Instance,
    send_log::{Cursor, SendLog, Switch},
    witness::Verdict,
};
use std::collections::{BTreeMap, BTreeSet};

/// What came to light as a log was copied back.
struct Copied {
    /// Why signing was halted at its end, if it was.
    halt: Option<String>,
    /// Whether a loss was among the reasons for that.
    has_loss: bool,
    lacks_entries: bool,
}

impl Books {
    /// Checks in, unless that has been done since the count of check-ins was `check_ins`.
    pub async fn check_in(&self, check_ins: u64) -> Result<(), Error> {
        let _alone = self.checking_in.lock().await;
        if self.check_ins() != check_ins {
            return Ok(());
        }

        if let Some(table) = &self.table {
            return self.check_in_with(table).await;
        }

        let mut write = self.begin().await?;
        if Place::read(&mut write.db).await?.is_some() {
            return Err(Error::TableUnnamed);
        }
        let lapses = self.memory().lapses;
        let logs = write.logs_at_hand().await?;
        let has_started = self.check_ins() == 0;
        let mut doubt = None;
        let (mut is_loss_new, mut is_loss_certain) = (false, false);
        let (mut mended, mut is_restored, mut is_rebooted) = (None, false, false);
        for (log, held) in &logs {
            let has_shrunk = log.has_shrunk().await?;
            let is_mended = has_started && log.is_mended && *held <= log.first_end;
            let is_old = has_shrunk || (has_started && log.verdict == Verdict::Old && !is_mended);
            is_loss_new |= is_old;
            is_loss_certain |= log.went_back(is_old).await?;
            let is_marked =
                note(&mut write.db, COMMANDED).await? || !log.halt_marks().await?.is_empty();
            let at_start = write
                .doubt_about(log, is_marked)
                .filter(|_| has_started && !is_mended);
            // Resuming is the only way on after a restore, so it cannot say that there was none.
            is_restored |= at_start.is_some() && (log.is_copy || is_marked);
            is_rebooted |= at_start == Some(REBOOTED);
            if !log.has_key() {
                continue;
            }
            mended = mended.or(is_mended.then_some(MENDED));
            if at_start.is_some() && log.first_end < *held {
                log.note_gap(*held).await?;
            }
            doubt = at_start.or(has_shrunk.then_some(OLD_DISK)).or(doubt);
        }
        write
            .note_loss(is_loss_new || doubt.is_some(), is_loss_certain)
            .await?;
        write.await_the_forgotten(&logs).await?;
        write.begin_era().await?;
        write.commit().await?;

        let (mut halt, mut is_for_loss, mut lacks_entries) = (None, false, false);
        let mut cancelled = Vec::new();
        for (log, held) in &logs {
            let copied = self.copy_back(log, *held).await?;
            let lack = copied.lacks_entries.then(|| LACKING.into());
            halt = copied.halt.or(lack).or(halt);
            is_for_loss |= copied.has_loss;
            lacks_entries |= copied.lacks_entries;
            cancelled.extend(log.old_cancellations().await?);
        }

        let mut write = PayoutWrite::within(self.begin().await?).await?;
        if self.memory().lapses != lapses {
            return Ok(());
        }
        write.restore(cancelled, &[]).await?;
        // A further restore may have taken the loss, or another instance resumed since it was noted.
        is_for_loss |= halt.as_deref().is_some_and(|halt| DOUBTS.contains(&halt));
        if doubt.or(mended).is_some() || is_for_loss || lacks_entries {
            write.inner.note_loss(true, lacks_entries).await?;
        }
        if is_restored {
            write.inner.note_gap_until_now().await?;
        } else if is_rebooted {
            write.inner.note_reboot(doubt.is_some()).await?;
        }
        // Resuming after a mere reboot must not also end a halt that the operator has not seen the reason for.
        let halt = halt.or(write.treasury.halted.clone());
        let reason = doubt.filter(|&doubt| doubt != REBOOTED || halt.is_none());
        if let Some(reason) = reason.or(halt.as_deref()).or(mended) {
            write.halt(reason);
        }
        write.heed_marks().await?;
        // Its cause is about to be wiped out, so only the log can bring this halt through another restore.
        write.inner.is_logged = doubt.or(mended).is_some() || is_restored || is_rebooted;
        write.note_check_in(&logs).await?;
        write.inner.begin_era().await?;

        // Before the commit, since a run that was read from the outbox earlier must not be sent after it.
        self.memory().check_ins += 1;
        write.commit_anyway().await?;
        self.memory().checked_in_after = Some(lapses);
        if has_started && !logs.is_empty() {
            if let Some(mut own) = self.send_log().await {
                own.adopt_folder().await?;
            }
            for (mut log, _) in logs.into_iter().skip(1) {
                log.adopt_folder().await?;
            }
        }
        Ok(())
    }

    /// Copies the entries of `log` from `position` on.
    async fn copy_back(&self, log: &SendLog, position: u64) -> Result<Copied, Error> {
        let (mut halt, mut has_loss) = (None, false);
        let mut lacks_entries = log.has_gap_after(position).await?;
        let mut cursor = Cursor::at(position);
        while cursor.position < log.end() {
            let (mut stretch, lacks_some) = log.read(&mut cursor).await?;
            lacks_entries |= lacks_some;
            has_loss = stretch.leaves_loss(has_loss);
            match stretch.switch.take() {
                Some(Switch::Halted(reason)) => halt = Some(reason),
                Some(Switch::Resumed) => halt = None,
                None => {}
            }
            let signed = [&stretch.signed, log.run()].concat();
            let write = self.begin().await?.restore(stretch, &signed).await?;
            write.commit_anyway().await?;
        }
        Ok(Copied {
            halt,
            has_loss,
            lacks_entries,
        })
    }
}

impl Write<'_> {
    /// Has the books await each instance whose log they may lack, and that no change of lineage has made absent.
    async fn await_the_forgotten(&mut self, logs: &[(SendLog, u64)]) -> Result<(), Error> {
        let mut is_lapse_hidden = self.books.memory().is_lapse_hidden;
        let unheard_of = self.unheard_of(logs).await?;
        let mut awaited = BTreeMap::new();
        for id in &unheard_of {
            awaited.insert(id.as_str(), Instance::awaited(id, 0));
        }
        for (log, held) in logs.iter().filter(|(log, held)| *held < log.end()) {
            let row = self.row_of(log);
            is_lapse_hidden |= row.is_none_or(|row| row.lineage == self.lineage);
            awaited.insert(log.instance(), Instance::awaited(log.instance(), *held));
        }

        // SQLite has no lineage, and may have been restored before any start.
        let has_started = self.books.check_ins() == 0 && !logs.is_empty();
        if is_lapse_hidden || (has_started && sql::is_sqlite(&self.db)) {
            let is_at_hand = |id: &str| logs.iter().any(|(log, _)| log.instance() == id);
            // A service that has gained or lost its `wallet` keeps its log in another place, and has lost none.
            let has_key = |(log, _): &(SendLog, u64)| log.has_key();
            let is_alike = |row: &Instance| row.has_key() == logs.iter().any(has_key);
            let is_awaited =
                |row: &&Instance| !is_at_hand(&row.id) && (is_lapse_hidden || is_alike(row));
            for row in self.instances.iter().filter(is_awaited) {
                let lineage = AWAITED.into();
                let row_now = Instance {
                    lineage,
                    ..row.clone()
                };
                awaited.insert(&row.id, row_now);
            }
        }
        let awaited: Vec<_> = awaited.into_values().collect();
        Ok(sql::put(&mut self.db, &awaited).await?)
    }
}

impl PayoutWrite<'_> {
    /// Takes in the last run of each of `logs`, and notes that the books hold all of them.
    async fn note_check_in(&mut self, logs: &[(SendLog, u64)]) -> Result<(), Error> {
        let mut logs = logs.to_vec();
        // This instance's own may have sent a run since.
        if let (Some(own), Some(first)) = (&self.inner.turn.log, logs.first_mut()) {
            first.0 = own.clone();
        }

        self.inner.forget_ended_absences().await?;
        let mut rows = Vec::new();
        let mut signed = BTreeMap::new();
        for (log, held) in &logs {
            let known = self.inner.instances.iter().map(|row| row.id.clone());
            log.note_instances(known.collect()).await?;
            let is_own = self.inner.books.instance.as_deref() == Some(log.instance());
            let stored = self.inner.row_of(log);
            let seen_at = stored.map_or(0, |row| row.seen_at);
            rows.push(Instance {
                id: log.instance().into(),
                lineage: self.inner.lineage.clone(),
                seen_at: if is_own { self.beat() } else { seen_at },
                logged: log.end().max(stored.map_or(*held, |row| row.logged)),
            });
            self.treasury.remembered_below = self.treasury.remembered_below.max(log.sent_below());
            signed.extend(log.run().iter().map(|it| (it.transfer.sequence, *it)));
        }
        sql::put(&mut self.inner.db, &rows).await?;
        self.inner.books.memory().is_lapse_hidden = false;

        self.adopt(&signed.into_values().collect::<Vec<_>>())
            .await?;
        self.advance(&BTreeSet::new()).await
    }
}
