//! Beginning a log in the table: for a new service, for one whose log is in files, or after the table has gone back.
//!
//! **Only an operator's command does this,** since it vouches for the books. The entries go in together, and the
//! last is a [`Beginning`], which tells older books whether they lack something that the table never had.

use super::{
    Books,
    following::Place,
    payout_write::PayoutWrite,
    sql,
    table::{Head, Table},
};
use crate::{
    Error,
    send_log::{Beginning, Cursor, Entry, SendLog, Switch},
};
use sqlx::AnyConnection;

const VOUCHED: &str = "The send log's table and the books did not agree, and the log was begun anew. Resume unless the \
    books have gone back too, or a copy of the service has run with other books.";

impl Table {
    /// Begins the log of a service that has no books yet.
    pub async fn begin_log(&self) -> Result<(), Error> {
        self.create().await?;
        let (end, _) = self.inspect(&Head::default()).await?;
        if end.position > 0 {
            return Err(Error::TableUnfit(
                "it has this account's log already, so use that service's settings, or leave out --opening-balance",
            ));
        }
        let first = Entry {
            beginning: Some(Beginning::default()),
            ..Entry::default()
        };
        self.append(&end.vouched_after(0), &first, None)
            .await
            .map(drop)
    }

    /// Appends what `log` still has, after `head`. Says from which position on that is all of it.
    async fn take_in(
        &self,
        db: &mut AnyConnection,
        head: &mut Head,
        log: &SendLog,
    ) -> Result<u64, Error> {
        let mut whole_from = if log.has_gap_after(0).await? {
            log.end()
        } else {
            0
        };
        let mut stretch = Entry {
            payouts: log.old_cancellations().await?,
            ..Entry::default()
        };
        let mut cursor = Cursor::at(0);
        loop {
            // The books have the last word on halts, which the beginning carries.
            let entry = Entry {
                signed: [&stretch.signed, log.run()].concat(),
                switch: None,
                is_loss: false,
                instances: None,
                ..stretch
            };
            *head = self.append_in(db, head, &entry, None).await?;
            // Files that have been deleted need no row.
            stretch = loop {
                if cursor.position >= log.end() {
                    return Ok(whole_from);
                }
                let (next, lacks_some) = log.read(&mut cursor).await?;
                if lacks_some {
                    whole_from = whole_from.max(cursor.position.min(log.end()));
                }
                if !next.is_empty() {
                    break next;
                }
            };
        }
    }
}

impl Books {
    /// The last row that the books hold, if they have ever followed a table.
    pub async fn head(&self) -> Result<Option<Head>, Error> {
        let place = Place::read(&mut *self.readers.acquire().await?).await?;
        Ok(place.map(|place| place.head))
    }

    /// Has `table` go on from these books, which are open with their file log or with none. What it has is kept.
    pub async fn enrol(&self, table: &Table) -> Result<(), Error> {
        let known = self.head().await?;
        let seen = table.seen().clone();
        let (_, holds_seen) = table.inspect(&Head::default()).await?;
        let mut place = self.merge(table).await?;
        // This machine has seen a row that neither the table nor the books have.
        place.lacks_entries |= !holds_seen && seen > known.clone().unwrap_or_default();

        let mut write = PayoutWrite::within(self.begin().await?).await?;
        if known.is_none() {
            write.inner.needs_every_log()?;
        }
        if known.is_some() || place.head.position > 0 || place.lacks_entries {
            write.inner.note_loss(true, place.lacks_entries).await?;
            write.inner.begin_era().await?;
            write.halt(VOUCHED);
        }

        let rows = write.inner.instances.iter();
        let mut beginning = Beginning {
            needs: rows.map(|row| (row.id.clone(), row.logged)).collect(),
            follows_loss: known.is_some() || place.lacks_entries,
        };
        let vouched_at = known.unwrap_or_default().max(seen).vouched_at;
        let mut head = place.head.vouched_after(vouched_at);
        let mut db = table.begin().await?;
        for (log, _) in write.inner.logs_at_hand().await? {
            let whole_from = table.take_in(&mut db, &mut head, &log).await?;
            beginning.needs.insert(log.instance().into(), whole_from);
            beginning.follows_loss |= log.went_back(false).await?;
        }
        let last = Entry {
            number: write.inner.totals.highest_number(),
            beginning: Some(beginning),
            switch: Some(Switch::of(&write.treasury)),
            is_loss: write.inner.is_halted_for_loss().await?,
            ..Entry::default()
        };
        let head = table.append_in(&mut db, &head, &last, None).await?;
        sql::in_time(db.commit()).await.map_err(Error::Table)?;

        Place {
            head,
            ..Place::default()
        }
        .store(&mut write.inner.db)
        .await?;
        write.inner.forget_instances().await?;
        write.commit_anyway().await
    }

    /// Copies in the records of every row, since other books may have written some. A record only ever moves forward.
    async fn merge(&self, table: &Table) -> Result<Place, Error> {
        let mut place = Place::default();
        loop {
            let page = table.read(&place.head).await?;
            if page.entries.is_empty() {
                return Ok(place);
            }
            place.head = page.end;
            // Books that began before a loss may lack what it took.
            let mut beginnings = page.entries.iter().flat_map(|entry| &entry.beginning);
            place.lacks_entries |= beginnings.any(|it| it.follows_loss);
            let mut stretch = page
                .entries
                .into_iter()
                .fold(Entry::default(), Entry::followed_by);
            let signed = std::mem::take(&mut stretch.signed);
            let stretch = Entry {
                opening: None,
                ..stretch
            };
            let mut write = self.begin().await?;
            write.begin_era().await?;
            write
                .restore(stretch, &signed)
                .await?
                .commit_anyway()
                .await?;
        }
    }
}
