//! Marks: named numbers that only rise. So two logs can bring them back in either order.

use super::{
    Books, Write,
    lane_notes::{note, store},
    sql,
};
use crate::{Error, records::HistoryCursor};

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
    /// Raises to one each of `names`, which never go higher.
    pub(super) async fn set_marks(&mut self, names: Vec<String>) -> Result<(), Error> {
        self.entry
            .marks
            .extend(names.iter().map(|name| (name.clone(), 1)));
        let row = |id| HistoryCursor {
            id,
            cursor: "1".into(),
        };
        Ok(sql::put(&mut self.db, &Vec::from_iter(names.into_iter().map(row))).await?)
    }

    /// Raises the mark `name` to `value`, in the send log too.
    pub(super) async fn raise(&mut self, name: &str, value: u128) -> Result<(), Error> {
        if note::<u128>(&mut self.db, name).await? < value {
            store(&mut self.db, name, &value).await?;
            self.entry.marks.insert(name.into(), value);
        }
        Ok(())
    }
}
