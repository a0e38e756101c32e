//! Marks: named numbers that only rise. So two logs can bring them back in either order.

use super::{
    Write,
    lane_notes::{note, store},
};
use crate::Error;

impl Write<'_> {
    /// Raises the mark `name` to `value`, in the send log too.
    pub(super) async fn raise(&mut self, name: &str, value: u128) -> Result<(), Error> {
        if note::<u128>(&mut self.db, name).await? < value {
            store(&mut self.db, name, &value).await?;
            self.entry.marks.insert(name.into(), value);
        }
        Ok(())
    }
}
