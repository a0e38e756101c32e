//! The books that the shop kept before its network was [founded again](lantern_protocol::Genesis::follows).
//!
//! The new ledger has no history, so only they know which keys were used, and how much of the opening balance had not passed
//! the screen. **Until the settings name them, no withdrawal is taken, and none of that balance is spent.** They are never changed.

use super::{migrations, pool::Pool, sql};
use crate::{
    Config, Error,
    records::{Payment, Totals},
};
use lantern_protocol::{Network, Reference};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

/// What the service knows of its past on other networks.
#[derive(Default)]
pub struct Past {
    /// Whether it may have one that the settings do not name.
    is_unknown: bool,
    books: Vec<Pool>,
    /// How much of the opening balance funds nothing.
    pub withheld: u128,
}

/// What every version of the books has of a payout.
#[derive(Serialize, Deserialize)]
struct Asked {
    id: Reference,
}

impl sql::Record for Asked {
    const TABLE: &str = "payouts";
    const NAME: &str = "payout";
}

impl Past {
    pub(super) async fn open(config: &Config, network: &Network) -> Result<Self, Error> {
        let Some(former) = &config.former else {
            if !network.genesis().is_founded_again() {
                return Ok(Self::default());
            }
            return Ok(Self {
                is_unknown: true,
                books: Vec::new(),
                withheld: config.opening_balance,
            });
        };

        let mut past = Self::default();
        let mut has_latest = former.books.is_empty();
        for database in former.books.iter().cloned() {
            let old = Config {
                database,
                ..config.clone()
            };
            let unfit = |why: &str| {
                let name = old.database_name();
                Error::Setup(format!("Cannot use the `[former]` books in {name}: {why}"))
            };
            let (pool, totals, deposits) =
                (read(&old, network).await).map_err(|error| unfit(&error.to_string()))?;
            if totals.network == network.id() {
                return Err(unfit(
                    "they are this network's, and not from before it was founded again.",
                ));
            }
            has_latest |= network.genesis().follows(&totals.network);
            for deposit in deposits.iter().filter(|it| !former.freed.contains(&it.id)) {
                tracing::warn!("the former deposit {} is withheld", deposit.id);
                past.withheld += deposit.withheld();
            }
            past.books.push(pool);
        }
        has_latest.then_some(past).ok_or(Error::Setup(
            "None of the `[former]` books are of the network from which this one was founded again."
                .into(),
        ))
    }

    /// What refuses each of `ids` that the former books have, or may have.
    pub async fn refusals(&self, ids: &[Reference]) -> Result<Vec<Option<Error>>, Error> {
        let mut used = HashSet::new();
        for pool in &self.books {
            let found = sql::find::<Asked>(&mut *pool.acquire().await?, "id", ids).await?;
            used.extend(found.into_iter().map(|it| it.id));
        }
        let refusal = |id: &Reference| match self.is_unknown {
            true => Some(Error::PastUnknown),
            false => used.contains(id).then_some(Error::AskedBeforeFounding(*id)),
        };
        Ok(ids.iter().map(refusal).collect())
    }
}

/// Connects to the books of `old`, and reads their totals and the deposits that they withhold.
async fn read(old: &Config, network: &Network) -> Result<(Pool, Totals, Vec<Payment>), Error> {
    if !old.is_postgres() && !std::path::Path::new(&old.database).is_file() {
        return Err(Error::Setup("there is no such file.".into()));
    }
    // Books of an older version are migrated only within this transaction, on a connection of its own.
    let setup = Pool::connect(old, network, 1).await?;
    let mut db = setup.begin().await?;
    migrations::migrate(&mut db, old.cold.as_ref().map(|it| it.account)).await?;
    let totals = sql::select::<Totals>(&mut db, "", &[]).await?.pop();
    let totals = totals.ok_or(Error::Setup("that database is empty.".into()))?;
    let deposits = sql::select(&mut db, super::deposit_states::WITHHELD, &[]).await?;
    db.rollback().await?;
    setup.close().await;
    Ok((Pool::connect(old, network, 1).await?, totals, deposits))
}

#[tokio::test]
async fn the_books_of_each_release_are_read_and_left_as_they_were() {
    use lantern_protocol::Genesis;
    sqlx::any::install_default_drivers();
    let tests = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    let text = |path: &str| std::fs::read_to_string(tests.join(path)).unwrap();
    for (books, withholds) in [("4", false), ("5", false), ("6", false), ("7/sqlite", true)] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("old.db");
        std::fs::copy(tests.join(format!("books-{books}/merchant.db")), &path).unwrap();
        let listen = ([127, 0, 0, 1], 0).into();
        let mut config = Config::new("Shop".into(), "".into(), <_>::default(), listen);
        config.database = path.display().to_string();
        let mut genesis: Genesis = serde_json::from_str(&text("books-6/genesis.json")).unwrap();
        let network = Network::new(genesis.clone()).unwrap();
        let (pool, totals, _) = read(&config, &network).await.unwrap();
        let mut db = pool.acquire().await.unwrap();
        assert!(migrations::check_current(&mut db).await.is_err());

        genesis.epoch = Genesis::epoch_after(&totals.network);
        config.former = Some(crate::Former {
            books: vec![config.database.clone()],
            freed: <_>::default(),
        });
        let network = Network::new(genesis).unwrap();
        let past = Past::open(&config, &network).await.unwrap();
        assert_eq!(past.withheld > 0, withholds);
        let asked: Vec<Asked> = sql::select(&mut db, "", &[]).await.unwrap();
        let ids = [asked[0].id, Reference::default()];
        let refusals = past.refusals(&ids).await.unwrap();
        assert!(matches!(refusals[..], [Some(_), None]));
    }
}
