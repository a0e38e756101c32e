//! Making sure that what is shown is in a send log.
//!
//! **An instance shows a write, or builds on it, only once some log holds it.** An entry is logged after its commit,
//! so the books can show a write whose instance has crashed in between, or whose disk has refused it. That can only be
//! an instance's last write, since each first finishes the entry before it. The books keep a copy of that last entry.
//!
//! So each write *witnesses* the last entries of the other instances: it puts them in its own log, before its own.
//! And a read that finds an entry which this log lacks makes a write before it answers.

use super::{Books, Write, sql, standing};
use crate::{Error, records::LastEntry, send_log::Entry};
use sqlx::AnyConnection;
use std::collections::HashMap;

/// For each instance, this one included, a position. This log holds that instance's last entry if it starts earlier.
#[derive(Clone, Default)]
pub(super) struct Witnessed(HashMap<String, u64>);

impl Witnessed {
    pub fn note(&mut self, instance: &str, end: u64) {
        self.0.insert(instance.into(), end);
    }

    fn holds(&self, instance: &str, start: u64) -> bool {
        self.0.get(instance).is_some_and(|&end| start < end)
    }

    /// The last entries that this log may lack.
    async fn lacking(&self, db: &mut AnyConnection) -> Result<Vec<LastEntry>, Error> {
        let mut clause = String::from("WHERE start >= 0");
        let mut values = Vec::new();
        for (id, &end) in &self.0 {
            let first = values.len() + 1;
            clause += &format!(" AND (id <> ${first} OR start >= ${})", first + 1);
            values.extend([id.as_str().into(), end.into()]);
        }
        Ok(sql::select(db, &clause, &values).await?)
    }
}

impl Books {
    /// Take this before a read, for [`Self::may_show`].
    pub fn upsets(&self) -> u64 {
        self.memory().upsets()
    }

    /// Waits until what has been read since `upsets` is in a send log. It must be read again if this says no: a
    /// restore may have taken away a write that was read, and its last entry with it.
    pub async fn may_show(&self, upsets: u64) -> Result<bool, Error> {
        self.logged().await?;
        if self.config.is_postgres() {
            let lineage = standing::lineage(&mut *self.readers.acquire().await?).await?;
            if !self.memory().is_of(&lineage) {
                self.write().await?.rollback().await?;
            }
        }
        Ok(self.upsets() == upsets)
    }

    /// What `reading` gives, once that is in a send log.
    pub async fn shown<T, F>(&self, reading: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            let upsets = self.upsets();
            let answer = reading().await?;
            if self.may_show(upsets).await? {
                return Ok(answer);
            }
        }
    }

    /// Waits until whatever has been read from the books so far is in a send log too.
    pub(super) async fn logged(&self) -> Result<(), Error> {
        if let Some(table) = &self.table {
            return Box::pin(self.reach_end_of(table)).await;
        }
        if self.instance.is_none() {
            return Ok(());
        }
        let witnessed = self.memory().witnessed.clone();
        let lacking = witnessed
            .lacking(&mut *self.readers.acquire().await?)
            .await?;
        drop(self.logging.read().await);

        let is_logged =
            || (lacking.iter()).all(|last| self.memory().witnessed.holds(&last.id, last.start));
        if is_logged() {
            return Ok(());
        }
        // One write serves all the readers who wait for it.
        let _alone = self.witnessing.lock().await;
        if is_logged() {
            return Ok(());
        }
        let write = self.write().await?;
        if write.is_stranger {
            return Err(Error::CatchingUp);
        }
        write.commit().await
    }
}

impl Write<'_> {
    /// The other instances' last entries, if this write is logged and its log lacks them.
    pub(super) async fn unwitnessed(&mut self) -> Result<Vec<LastEntry>, Error> {
        let Some(own) = self
            .books
            .instance
            .as_ref()
            .filter(|_| self.is_logged && !self.is_stranger && self.books.table.is_none())
        else {
            return Ok(Vec::new());
        };
        let witnessed = self.books.memory().witnessed.clone();
        let is_lacking = |(id, start): &&(String, u64)| id != own && !witnessed.holds(id, *start);
        let ids = Vec::from_iter(self.last_starts.iter().filter(is_lacking).map(|(id, _)| id));
        Ok(sql::find(&mut self.db, "id", &ids).await?)
    }
}

impl LastEntry {
    /// Whether it says that signing was halted or resumed.
    pub(super) fn has_switch(&self) -> bool {
        serde_json::from_str(&self.line).is_ok_and(|entry: Entry| entry.switch.is_some())
    }

    /// Its line for another instance's log. That has its own, later, word on halts and instances.
    pub(super) fn witnessed_line(&self) -> Option<String> {
        let entry = Entry {
            switch: None,
            is_loss: false,
            instances: None,
            ..serde_json::from_str(&self.line).ok()?
        };
        (!entry.is_empty()).then(|| entry.to_line())
    }
}
