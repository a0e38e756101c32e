//! The dashboard's sessions that were ended early. Each is kept among the cursors, until it would have expired.

use super::{Books, sql};
use crate::{Error, records::HistoryCursor};
use lantern_protocol::Millis;

fn name_of(session: &str) -> String {
    format!("logout {session}")
}

impl Books {
    /// Ends `session` at every instance.
    pub async fn log_out(&self, session: &str, expires: Millis) -> Result<(), Error> {
        let mut write = self.write().await?;
        let forget =
            "DELETE FROM history_cursors WHERE id LIKE 'logout %' AND ltrim(cursor, '0') < $1";
        let now = write.now.to_string();
        sql::run::<HistoryCursor>(&mut write.db, forget.into(), &[now.into()]).await?;
        write.raise(&name_of(session), expires.into()).await?;
        write.commit().await
    }

    /// Whether `session` was ended.
    pub async fn is_logged_out(&self, session: &str) -> Result<bool, Error> {
        Ok(!self
            .find::<HistoryCursor>(&[name_of(session)])
            .await?
            .is_empty())
    }
}
