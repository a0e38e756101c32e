//! A restore or a failover can bring back an older version of the books while the service runs. They are migrated again.

use super::{
    Books,
    migrations::{self, VERSION},
    open_totals,
    pool::Pool,
    standing::lineage,
};
use crate::Error;
use lantern_protocol::Network;
use std::time::Duration;
use tokio::time::sleep;

/// How often the version is looked at.
const INTERVAL: Duration = Duration::from_secs(1);

impl Books {
    /// Keeps the books at this program's version. SQLite is restored only while the service is stopped.
    pub async fn stay_current(&self, network: &Network) -> Result<(), Error> {
        while self.config.is_postgres() {
            let known = self.memory().migrated_under.clone();
            let now = lineage(&mut *self.readers.acquire().await?).await?;
            if known != now {
                if self.count("SELECT version FROM totals").await? < VERSION as i64 {
                    self.migrate_again(network).await?;
                }
                // PostgreSQL refuses a statement that was prepared for the older tables, whoever migrated them.
                let turn = self.turn().await;
                let pools = [&turn.pool, &self.readers].into_iter().chain(&self.watcher);
                pools.for_each(Pool::renew);
                self.memory().migrated_under = now;
            }
            sleep(INTERVAL).await;
        }
        Ok(())
    }

    async fn migrate_again(&self, network: &Network) -> Result<(), Error> {
        tracing::warn!("the books have gone back to an older version, and are being migrated");
        let setup = Pool::connect(&self.config, network, 1).await?;
        let mut db = setup.begin().await?;
        let cold = self.config.cold.as_ref().map(|it| it.account);
        migrations::migrate(&mut db, cold).await?;
        open_totals(&mut db, &self.config, network.id()).await?;
        db.commit().await?;
        setup.close().await;
        Ok(())
    }
}
