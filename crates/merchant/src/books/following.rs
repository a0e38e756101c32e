//! Keeping the books in step with the send log's table (`table.rs`).
//!
//! **Nothing is written or answered until the books hold the row that ended the table after the request arrived.**
//! The books note the last row that they hold, in the transaction that takes it in. If the table has more, they copy
//! it. If it lacks that row, it has gone back, and the service refuses everything until an operator vouches for it.
//!
//! A write appends its entry before it commits, so whatever the books show is in the table. No instance therefore
//! awaits another, and a reboot, a snapshot or a twin needs no witness and no operator.

use super::{
    Books, Write,
    doubts::LACKING,
    payout_write::PayoutWrite,
    sql,
    table::{Head, Page, Table},
};
use crate::{
    Error,
    records::{HistoryCursor, Instance},
    send_log::{Beginning, Entry, Switch},
};
use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;

/// The name under which the books keep their place, among the cursors.
pub(super) const NAME: &str = "send log";

/// How much of the table the books hold.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Place {
    pub head: Head,
    /// Whether they needed entries that it lacks. The halt waits for its end, or a later entry could resume.
    pub lacks_entries: bool,
    /// The latest timeline that those rows name.
    #[serde(default)]
    pub timeline: Option<String>,
}

/// What must be done before the books can be written to.
pub(super) enum Lag {
    /// They lack some of the log.
    Entries,
    /// The table's server is on this timeline, which the log has yet to note.
    Timeline(String),
}

impl Place {
    /// There is none until the books have followed a table.
    pub async fn read(db: &mut AnyConnection) -> Result<Option<Self>, Error> {
        let row = sql::find::<HistoryCursor>(db, "id", &[NAME]).await?.pop();
        row.as_ref().map(Self::of).transpose()
    }

    pub fn of(row: &HistoryCursor) -> Result<Self, Error> {
        let place = serde_json::from_str(&row.cursor);
        Ok(place.map_err(|error| sqlx::Error::Decode(error.into()))?)
    }

    pub async fn store(&self, db: &mut AnyConnection) -> Result<(), Error> {
        let cursor = serde_json::to_string(self).expect("a place is plain JSON");
        Ok(sql::put(
            db,
            &[HistoryCursor {
                id: NAME.into(),
                cursor,
            }],
        )
        .await?)
    }
}

impl Books {
    /// Waits until the books hold all that `table` has now.
    pub(super) async fn reach_end_of(&self, table: &Table) -> Result<(), Error> {
        let end = table.end(&Head::default()).await?;
        let holds_end = || async {
            // A write that has appended is about to commit.
            drop(self.logging.read().await);
            let place = Place::read(&mut *self.readers.acquire().await?).await?;
            let Place {
                head,
                lacks_entries,
                ..
            } = place.unwrap_or_default();
            if lacks_entries || head.position < end.position {
                return Ok(false);
            }
            if head != end {
                table.end(&head).await?;
            }
            Ok::<_, Error>(true)
        };
        if !holds_end().await? {
            // One write serves all the readers who wait for it.
            let _alone = self.witnessing.lock().await;
            if !holds_end().await? {
                self.write().await?.rollback().await?;
            }
        }
        // Another instance may have brought the books forward since they were read.
        let era = self.totals().await?.era;
        self.memory().see_era(era);
        Ok(())
    }

    /// Copies what the books lack of `table`, a page in each write.
    pub(super) async fn check_in_with(&self, table: &Table) -> Result<(), Error> {
        let end = table.end(&Head::default()).await?;
        loop {
            let mut write = self.begin().await?;
            let lapses = self.memory().lapses;
            let head = write.place.head.clone();
            table.end(&head).await?;
            let page = table.read(&head).await?;
            let is_last = page.end.position >= end.position || page.entries.is_empty();

            write.begin_era().await?;
            let mut write = write.copy(page).await?;
            write.inner.place.store(&mut write.inner.db).await?;
            let lacks_entries = write.inner.place.lacks_entries;
            write.commit_anyway().await?;
            if !is_last {
                continue;
            }

            if lacks_entries {
                // If the table has grown meanwhile, this fails, and the next check-in does it.
                let mut write = PayoutWrite::within(self.begin().await?).await?;
                write.inner.is_logged = true;
                write.inner.place.lacks_entries = false;
                // It halts, so it may go in on any.
                write.inner.place.timeline = None;
                write.inner.note_loss(true, true).await?;
                write.halt(LACKING);
                write.commit_anyway().await?;
            }
            let mut memory = self.memory();
            memory.check_ins += 1;
            memory.checked_in_after = Some(lapses);
            return Ok(());
        }
    }
}

impl<'a> Write<'a> {
    /// How the books lag behind the table, if there is one and they do.
    pub(super) async fn lag(&mut self) -> Result<Option<Lag>, Error> {
        let Some(table) = &self.books.table else {
            return Ok(None);
        };
        let (end, timeline) = table.end_and_timeline(&self.place.head).await?;
        if end != self.place.head || self.place.lacks_entries {
            return Ok(Some(Lag::Entries));
        }
        let is_noted = self.place.timeline.as_ref() == Some(&timeline);
        if is_noted {
            let mut memory = self.books.memory();
            memory.followed_after = Some(memory.lapses);
        }
        Ok((!is_noted).then_some(Lag::Timeline(timeline)))
    }

    /// Appends this write's entry, if there is a table. The books have yet to commit.
    pub(super) async fn append_to_table(&mut self) -> Result<(), Error> {
        let Some(table) = self.books.table.as_ref().filter(|_| self.is_logged) else {
            return Ok(());
        };
        self.entry.invoices.extend_from_slice(&self.invoices);
        self.entry.number = self.totals.highest_number();
        if self.entry.is_empty() {
            return Ok(());
        }
        let Place { head, timeline, .. } = &mut self.place;
        *head = table.append(head, &self.entry, timeline.as_deref()).await?;
        self.place.store(&mut self.db).await
    }

    /// Takes in `page`, which follows this write's place, and gives this instance its row.
    pub(super) async fn copy(mut self, page: Page) -> Result<PayoutWrite<'a>, Error> {
        self.place.lacks_entries |= page.has_gap;
        self.place.head = page.end;
        let has_entries = !page.entries.is_empty();
        let mut stretch = Entry::default();
        for mut entry in page.entries {
            if let Some(beginning) = entry.beginning.take() {
                self.place.lacks_entries |= !self.holds_all_before(&beginning);
                self.forget_instances().await?;
                self.place.timeline = None;
            }
            self.place.timeline = entry.timeline.take().or(self.place.timeline.take());
            stretch = stretch.followed_by(entry);
        }
        let own = self.books.instance.iter().map(|id| Instance {
            id: id.clone(),
            lineage: self.lineage.clone(),
            seen_at: self.now,
            logged: 0,
        });
        sql::put(&mut self.db, &own.collect::<Vec<_>>()).await?;

        let (switch, is_loss) = (stretch.switch.take(), stretch.is_loss);
        let has_resumed = stretch.has_resumed;
        let signed = std::mem::take(&mut stretch.signed);
        let mut write = self.restore(stretch, &signed).await?;
        let sent_below = signed.iter().map(|signed| signed.transfer.sequence + 1);
        write.treasury.remembered_below =
            sent_below.fold(write.treasury.remembered_below, u64::max);

        if has_resumed {
            write.inner.end_halt_for_loss().await?;
        }
        write.inner.note_loss(is_loss, false).await?;
        match switch {
            Some(Switch::Halted(reason)) => write.halt(&reason),
            Some(Switch::Resumed) => write.treasury.halted = None,
            None => {}
        }
        if has_entries {
            write.inner.doubt().await?;
        }
        Ok(write)
    }

    /// Whether these books, and the rows before `beginning`, have all that was logged before it.
    fn holds_all_before(
        &self,
        Beginning {
            needs,
            follows_loss,
        }: &Beginning,
    ) -> bool {
        let logged = |id: &String| {
            self.instances
                .iter()
                .find(|row| row.id == *id)
                .map_or(0, |row| row.logged)
        };
        let is_listed = |row: &Instance| row.logged == 0 || needs.contains_key(&row.id);
        !follows_loss
            && self.instances.iter().all(is_listed)
            && needs.iter().all(|(id, &position)| logged(id) >= position)
    }

    /// Deletes every instance's row. One that still runs then checks in, and so finds that its file is of no more use.
    pub(super) async fn forget_instances(&mut self) -> Result<(), Error> {
        let ids: Vec<_> = self.instances.drain(..).map(|row| row.id).collect();
        Ok(sql::delete::<Instance>(&mut self.db, &ids).await?)
    }
}
