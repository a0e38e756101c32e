//! Marks: named numbers that only rise. So two logs can bring them back in either order.

use super::{
    Books, Write,
    lane_notes::{note, store},
    screening::SCREEN,
    sql,
};
use crate::{Error, records::HistoryCursor};
use std::collections::HashMap;

impl Books {
    /// The mark `name`, which begins at zero.
    pub(super) async fn mark(&self, name: &str) -> Result<u128, Error> {
        note(&mut *self.readers.acquire().await?, name).await
    }

    /// Raises it to `value`. Every write that did not see that has then ended.
    pub(super) async fn raise(&self, name: &str, value: u128) -> Result<(), Error> {
        if self.shown(|| self.mark(name)).await? >= value {
            return Ok(());
        }
        let mut write = self.write().await?;
        write.needs_every_log()?;
        write.raise(name, value).await?;
        write.commit().await
    }
}

impl Write<'_> {
    /// Those of the marks with `names` that have been raised.
    pub(super) async fn marks(
        &mut self,
        names: Vec<String>,
    ) -> Result<HashMap<String, u128>, Error> {
        let rows = sql::find::<HistoryCursor>(&mut self.db, "id", &names).await?;
        let parse = |row: HistoryCursor| Some((row.id, row.cursor.parse().ok()?));
        Ok(rows.into_iter().filter_map(parse).collect())
    }

    /// Sets `marks`, none of which has been set before.
    pub(super) async fn set_marks(&mut self, marks: Vec<(String, u128)>) -> Result<(), Error> {
        let mut rows = Vec::new();
        for (id, value) in marks {
            self.heed_mark(&id);
            self.entry.marks.insert(id.clone(), value);
            let cursor = value.to_string();
            rows.push(HistoryCursor { id, cursor });
        }
        Ok(sql::put(&mut self.db, &rows).await?)
    }

    /// Raises the mark `name` to `value`, in the send log too.
    pub(super) async fn raise(&mut self, name: &str, value: u128) -> Result<(), Error> {
        if note::<u128>(&mut self.db, name).await? < value {
            store(&mut self.db, name, &value).await?;
            self.heed_mark(name);
            if name == SCREEN {
                self.heed_screen(value);
            }
            self.entry.marks.insert(name.into(), value);
        }
        Ok(())
    }
}
