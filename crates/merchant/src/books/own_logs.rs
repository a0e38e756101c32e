//! The send logs in files that this instance answers for: how much of each the books hold, and whether it may have gone back.

use super::{
    Write,
    doubts::{COPIED, OLD_DISK, REBOOTED, awaited_under},
    sql,
};
use crate::{
    Error,
    records::{Instance, LastEntry},
    send_log::SendLog,
    witness::Verdict,
};

impl Write<'_> {
    pub(super) fn row_of(&self, log: &SendLog) -> Option<&Instance> {
        self.instances.iter().find(|row| row.id == log.instance())
    }

    /// Why `log`, as a start found it, may have forgotten something that the books have forgotten too.
    ///
    /// It `is_marked` if `lantern merchant halt` was run before this start. That is how an operator says that a disk
    /// which never goes back has been restored.
    pub(super) fn doubt_about(&self, log: &SendLog, is_marked: bool) -> Option<&'static str> {
        // A server that has run since before the reboot is on another disk, and has its own count of the log.
        let lineages = [self.lineage.clone(), awaited_under(&self.lineage)];
        let is_confirmed =
            |row: &Instance| lineages.contains(&row.lineage) && row.logged == log.first_end;
        let is_vouched_for = (self.books.config.disk_never_goes_back && !is_marked)
            || (!sql::is_sqlite(&self.db) && self.row_of(log).is_some_and(is_confirmed));
        match log.verdict {
            _ if log.is_copy => Some(COPIED),
            Verdict::Old => Some(OLD_DISK),
            Verdict::Unknown if (log.was_witnessed || is_marked) && !is_vouched_for => {
                Some(REBOOTED)
            }
            _ => None,
        }
    }

    /// Logs this instance's last write, if it crashed or gave up between the commit and the entry, or if that is damaged.
    pub(super) async fn finish_last_entry(&mut self) -> Result<(), Error> {
        let is_short = |log: &&mut SendLog| {
            let own = self.instances.iter().find(|row| row.id == log.instance());
            own.is_some_and(|row| row.logged > log.end()) || log.ends_in_damage()
        };
        let Some(log) = self.turn.log.as_mut().filter(is_short) else {
            return Ok(());
        };
        let found = sql::find::<LastEntry>(&mut self.db, "id", &[log.instance()]).await?;
        for LastEntry { start, line, .. } in found {
            let end = start + line.len() as u64;
            let is_damaged = log.ends_in_damage() && (start..=end).contains(&log.end());
            if log.end() < end || is_damaged {
                // A log that lacked only this entry has not gone back.
                let lacked_no_more = start <= log.first_end;
                match is_damaged {
                    true => log.rewrite(start, line).await?,
                    false => log.append(start, line).await?,
                }
                if lacked_no_more {
                    log.first_end = log.end();
                }
            }
        }
        Ok(())
    }

    /// This instance's log, and how much of it the books hold. SQLite serves one machine, so the logs that this
    /// machine kept under other names are read too: nobody else will.
    pub(super) async fn logs_at_hand(&mut self) -> Result<Vec<(SendLog, u64)>, Error> {
        let Some(own) = &self.turn.log else {
            return Ok(Vec::new());
        };
        let mut logs = vec![own.clone()];
        if sql::is_sqlite(&self.db) {
            logs.extend(own.neighbours().await?);
        }
        let with_position = |log| {
            let held = self.row_of(&log).map_or(0, |row| row.logged);
            (log, held)
        };
        Ok(logs.into_iter().map(with_position).collect())
    }
}
