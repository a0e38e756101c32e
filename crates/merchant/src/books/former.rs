//! The books that the shop kept before its network was [founded again](lantern_protocol::Genesis::follows).
//!
//! The new ledger has no history, so only they know which keys were used, whose each deposit reference is, and how much of the
//! opening balance had not passed the screen. **Until the settings name them, and they are whole, no new key is taken, and none
//! of that balance is spent.** Only the operator's word ends a doubt of that. They are never changed.

use super::{
    Books, LinkOrder, PAGE,
    lane_notes::{note, store},
    losses::Loss,
    migrations,
    pool::Pool,
    sql,
};
use crate::{
    Config, Error, Former, Invoice, Payout,
    records::{DepositLink, Payment, Totals, Treasury},
};
use lantern_protocol::{Digest, Network, Reference};
use serde::{Deserialize, Serialize};
use sql::Record;
use sqlx::AnyConnection;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    time::Duration,
};
use tokio::time::sleep;

/// The name under which books keep their [`Ancestry`], among the cursors.
const ANCESTRY: &str = "former networks";

/// Picks a transfer that some request may have asked for, and that does not say which (`twins.rs`).
const TWIN: &str = "WHERE kind = 'discovered' AND id <> reference LIMIT 1";

/// How long links that could not be carried over wait for the next try.
const RETRY: Duration = Duration::from_secs(1);

/// What the service knows of its past on other networks.
#[derive(Default)]
pub struct Past {
    /// Why it may have one that it does not know, and what the operator can do.
    doubt: Option<String>,
    books: Vec<(Digest, Pool)>,
    /// Whether any of those may have forgotten records.
    has_loss: bool,
    /// How much of the opening balance funds nothing.
    pub withheld: u128,
}

/// What books knew of their own past, which no later genesis tells.
#[derive(Default, Serialize, Deserialize)]
struct Ancestry {
    networks: BTreeSet<Digest>,
    is_in_doubt: bool,
}

/// What every version of the books has of a payout.
#[derive(Serialize, Deserialize)]
struct Asked {
    id: Reference,
}

impl Record for Asked {
    const TABLE: &str = Payout::TABLE;
    const NAME: &str = Payout::NAME;
}

/// The same, of an invoice.
#[derive(Serialize, Deserialize)]
struct Billed {
    id: Reference,
    idempotency_key: String,
}

impl Record for Billed {
    const TABLE: &str = Invoice::TABLE;
    const NAME: &str = Invoice::NAME;
}

/// How some former books ended.
struct Ending {
    totals: Totals,
    spent: u128,
    withheld: Vec<Payment>,
    has_open_line: bool,
    has_twin: bool,
    has_loss: bool,
    ancestry: Ancestry,
}

impl Past {
    pub(super) async fn open(config: &Config, network: &Network) -> Result<Self, Error> {
        let (mut past, mut endings) = (Self::default(), Vec::new());
        for database in config.former.iter().flat_map(|it| &it.books).cloned() {
            let old = Config {
                database,
                ..config.clone()
            };
            let unfit = |why: &str| {
                let name = old.database_name();
                Error::Setup(format!("Cannot use the `[former]` books in {name}: {why}"))
            };
            let (pool, ending) =
                (read(&old, network).await).map_err(|error| unfit(&error.to_string()))?;
            if ending.totals.network == network.id() {
                return Err(unfit(
                    "they are this network's, and not from before it was founded again.",
                ));
            }
            if ending.totals.id != config.account {
                return Err(unfit(&format!(
                    "they belong to the account {}.",
                    ending.totals.id
                )));
            }
            let is_freed = |it: &Payment| {
                config
                    .former
                    .iter()
                    .any(|former| former.freed.contains(&it.id))
            };
            for deposit in ending.withheld.iter().filter(|it| !is_freed(it)) {
                tracing::warn!("the former deposit {} is withheld", deposit.id);
                past.withheld += deposit.withheld();
            }
            past.has_loss |= ending.has_loss;
            past.books.push((ending.totals.network, pool));
            endings.push(ending);
        }

        past.doubt = match &config.former {
            Some(former) => unchecked(former, network, &doubts(config, network, &endings)),
            None => network.genesis().is_founded_again().then(|| {
                "Name the shop's old databases in merchant.toml, as `books = [\"…\"]` under `[former]`, and restart. \
                 If it had none, set `books = []`."
                    .into()
            }),
        };
        if let Some(doubt) = &past.doubt {
            tracing::warn!("{}", Error::PastUnknown(doubt.clone()));
            past.withheld = past.withheld.max(config.opening_balance);
        }
        Ok(past)
    }

    /// Leaves in today's books what those of a later founding must know.
    pub(super) async fn note_in(
        &self,
        db: &mut AnyConnection,
        network: &Network,
    ) -> Result<(), Error> {
        if !network.genesis().is_founded_again() {
            return Ok(());
        }
        let mut ancestry: Ancestry = note(db, ANCESTRY).await?;
        ancestry.networks.extend(self.books.iter().map(|it| it.0));
        ancestry.is_in_doubt = self.doubt.is_some();
        store(db, ANCESTRY, &ancestry).await
    }

    /// The records in any of the former books whose `column` is one of `keys`.
    async fn find<R: Record>(
        &self,
        column: &str,
        keys: &[impl Serialize + Sync],
    ) -> Result<Vec<R>, Error> {
        let mut found = Vec::new();
        for (_, pool) in self.books.iter().filter(|_| !keys.is_empty()) {
            found.extend(sql::find::<R>(&mut *pool.acquire().await?, column, keys).await?);
        }
        Ok(found)
    }

    /// What refuses a request for an `R`, for which the former books have this id, if they have one.
    fn refusal<R: Record>(&self, id: Option<&Reference>) -> Option<Error> {
        let known = id.map(|id| Error::AskedBeforeFounding(R::NAME, *id));
        known.or_else(|| self.doubt.clone().map(Error::PastUnknown))
    }

    /// What refuses each of the payouts with `ids` that the former books have, or may have. They may have only its call-off.
    pub async fn refusals(&self, ids: &[Reference]) -> Result<Vec<Option<Error>>, Error> {
        let pair = |id| [id, Payout::counterpart(id)];
        let asked = Vec::from_iter(ids.iter().copied().flat_map(pair));
        let found = self.find::<Asked>("id", &asked).await?;
        let used: HashSet<_> = found.into_iter().flat_map(|it| pair(it.id)).collect();
        Ok(Vec::from_iter(
            ids.iter().map(|id| self.refusal::<Asked>(used.get(id))),
        ))
    }

    /// Gives the same for an invoice with any of `keys`.
    pub(super) async fn invoices(
        &self,
        keys: &[&String],
    ) -> Result<impl Fn(&String) -> Option<Error> + use<'_>, Error> {
        let found = self
            .find::<Billed>("idempotency_key", keys)
            .await?
            .into_iter();
        let used: HashMap<_, _> = found.map(|it| (it.idempotency_key, it.id)).collect();
        Ok(move |key: &String| self.refusal::<Billed>(used.get(key)))
    }

    /// The link that each of `customers` had, if any. The books that are named first decide.
    pub(super) async fn links(
        &self,
        customers: &[&String],
    ) -> Result<HashMap<String, DepositLink>, Error> {
        let found = self.find::<DepositLink>("customer", customers).await?;
        Ok(found
            .into_iter()
            .rev()
            .map(|it| (it.customer.clone(), it))
            .collect())
    }

    /// What refuses a first link, since its customer may have had another.
    pub(super) fn refusal_of_link(&self) -> Option<Error> {
        self.refusal::<DepositLink>(None)
    }

    /// Whether the former books have the `R` with `id`, or may have.
    pub async fn may_have<R: Record>(&self, id: &str) -> Result<bool, Error> {
        let select = format!("SELECT id FROM {} WHERE id = $1", R::TABLE);
        let mut has = self.doubt.is_some() || self.has_loss;
        for (_, pool) in &self.books {
            let query =
                sqlx::query(sqlx::AssertSqlSafe(select.clone())).bind(id.replace('\0', " "));
            has |= sql::in_time(query.fetch_optional(&mut *pool.acquire().await?))
                .await?
                .is_some();
        }
        Ok(has)
    }
}

impl Books {
    /// Takes the links that the start could not. One that has been paid already waits until every refund is known.
    pub async fn finish_former_links(&self) -> Result<(), Error> {
        while !self.past.books.is_empty() {
            if self.is_surveyed() && self.take_former_links().await? {
                break;
            }
            sleep(RETRY).await;
        }
        Ok(())
    }

    /// Gives each customer of the former books the link that they had, so that their next deposit is theirs, and is screened.
    /// Says whether all have theirs.
    pub(super) async fn take_former_links(&self) -> Result<bool, Error> {
        let mut is_done = true;
        for (network, pool) in &self.past.books {
            let name = format!("links of {network}");
            if note(&mut *self.readers.acquire().await?, &name).await? {
                continue;
            }
            let (mut after, mut has_all) = (String::new(), true);
            let page = format!("WHERE id > $1 ORDER BY id LIMIT {PAGE}");
            loop {
                let links: Vec<DepositLink> =
                    sql::select(&mut *pool.acquire().await?, &page, &[after.into()]).await?;
                let Some(last) = links.last() else { break };
                after = last.id.to_string();

                let mut new = Vec::from_iter(links.into_iter().map(|it| it.customer));
                let known: Vec<DepositLink> =
                    sql::find(&mut *self.readers.acquire().await?, "customer", &new).await?;
                let known: HashSet<_> = known.into_iter().map(|it| it.customer).collect();
                new.retain(|customer| !known.contains(customer));
                let orders = new.into_iter().map(|customer| LinkOrder {
                    customer,
                    metadata: None,
                });
                let answers = self.open_deposit_links(orders.collect()).await?;
                has_all &= answers.iter().all(Result::is_ok);
            }
            let mut write = self.write().await?;
            store(&mut write.db, &name, &has_all).await?;
            write.commit().await?;
            is_done &= has_all;
        }
        Ok(is_done)
    }
}

/// Each sign that books with these `endings` are not all of the shop's past.
fn doubts(config: &Config, network: &Network, endings: &[Ending]) -> BTreeSet<String> {
    let mut doubts = BTreeSet::new();
    let is_latest = |it: &&Ending| network.genesis().follows(&it.totals.network);
    let (latest, opening) = (
        endings.iter().find(is_latest),
        config.balance_at_genesis(network),
    );
    let money = |units| lantern_client::format_money(units, network);
    match (latest, opening) {
        (None, _) if endings.is_empty() && !config.predates(network) => {}
        (None, _) => {
            doubts.insert(
                "No `[former]` books are of the network from which this one was founded again."
                    .into(),
            );
        }
        (Some(_), Err(error)) => _ = doubts.insert(error.to_string()),
        (Some(latest), Ok(opening)) => {
            let closing = latest.totals.explained().saturating_sub(latest.spent);
            if closing != opening {
                doubts.insert(format!(
                    "The newest `[former]` books end at {}, but the account opened with {}. They may be an old copy, or lack \
                     their `-wal`. Or payments were under way or undone, and a deposit among those has passed no screen.",
                    money(closing),
                    money(opening)
                ));
            }
        }
    }
    for Ending {
        totals,
        ancestry,
        has_open_line,
        has_twin,
        ..
    } in endings
    {
        let books = format!("The `[former]` books of the network {}", totals.network);
        if *has_open_line {
            doubts.insert(format!(
                "{books} have an open write-off, which may have paid any key."
            ));
        }
        if *has_twin {
            doubts.insert(format!(
                "{books} have `discovered` payouts that name no key, so a request with its own `reference` may be one of those."
            ));
        }
        if ancestry.is_in_doubt {
            doubts.insert(format!("{books} did not know their own past."));
        }
        let is_lacking = |id: &&Digest| endings.iter().all(|it| it.totals.network != **id);
        for id in ancestry.networks.iter().filter(is_lacking) {
            doubts.insert(format!(
                "{books} came after those of {id}, which are not named."
            ));
        }
    }
    doubts
}

/// What to say of `doubts`, unless the operator has checked just these, on this network.
fn unchecked(former: &Former, network: &Network, doubts: &BTreeSet<String>) -> Option<String> {
    let text = String::from_iter(doubts.iter().map(|it| format!("{it} ")));
    let code = Digest::of(&[&network.id().0, text.as_bytes()]).to_string()[..8].to_owned();
    (!doubts.is_empty() && former.checked.as_ref() != Some(&code)).then(|| {
        format!(
            "{text}Name the whole `books` of every former network, and restart. If you have checked that no key which they \
             lack will be repeated, and that the opening balance may be spent, add `checked = \"{code}\"` under `[former]`."
        )
    })
}

/// Connects to the books of `old`, and reads how they ended.
async fn read(old: &Config, network: &Network) -> Result<(Pool, Ending), Error> {
    if !old.is_postgres() && !std::path::Path::new(&old.database).is_file() {
        return Err(Error::Setup("there is no such file.".into()));
    }
    // Books of an older version are migrated only within this transaction, on a connection of its own.
    let setup = Pool::connect(old, network, 1).await?;
    let mut db = setup.begin().await?;
    migrations::migrate(&mut db, old.cold.as_ref().map(|it| it.account)).await?;
    let totals = sql::select::<Totals>(&mut db, "", &[]).await?.pop();
    let totals = totals.ok_or(Error::Setup("that database is empty.".into()))?;
    let treasury = sql::select::<Treasury>(&mut db, "", &[]).await?.pop();
    let written_off: Vec<Payout> =
        sql::select(&mut db, "WHERE written_off_at IS NOT NULL", &[]).await?;
    let ending = Ending {
        totals,
        spent: treasury.map_or(0, |it| it.spent),
        withheld: sql::select(&mut db, super::deposit_states::WITHHELD, &[]).await?,
        has_open_line: written_off.iter().any(Payout::is_open_line),
        has_twin: !sql::select::<Asked>(&mut db, TWIN, &[]).await?.is_empty(),
        has_loss: Loss::read(&mut db).await?.is_some_and(|it| it.is_certain),
        ancestry: note(&mut db, ANCESTRY).await?,
    };
    db.rollback().await?;
    setup.close().await;
    Ok((Pool::connect(old, network, 1).await?, ending))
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
        let (pool, Ending { totals, .. }) = read(&config, &network).await.unwrap();
        let mut db = pool.acquire().await.unwrap();
        assert!(migrations::check_current(&mut db).await.is_err());

        genesis.epoch = Genesis::epoch_after(&totals.network);
        config.former = Some(crate::Former {
            books: vec![config.database.clone()],
            freed: <_>::default(),
            checked: None,
        });
        config.account = totals.id;
        let network = Network::new(genesis).unwrap();
        let doubt = Past::open(&config, &network).await.unwrap().doubt.unwrap();
        config.former.as_mut().unwrap().checked = doubt.split('"').nth(1).map(Into::into);
        let past = Past::open(&config, &network).await.unwrap();
        assert_eq!(past.withheld > 0, withholds);
        let asked: Vec<Asked> = sql::select(&mut db, "", &[]).await.unwrap();
        let ids = [asked[0].id, Reference::default()];
        let refusals = past.refusals(&ids).await.unwrap();
        assert!(matches!(refusals[..], [Some(_), None]));
        let keyed = "WHERE idempotency_key IS NOT NULL";
        for billed in sql::select::<Billed>(&mut db, keyed, &[]).await.unwrap() {
            let key = &billed.idempotency_key;
            assert!(past.invoices(&[key]).await.unwrap()(key).is_some());
            assert!(
                past.may_have::<Invoice>(&billed.id.to_string())
                    .await
                    .unwrap()
            );
        }
        sql::select::<DepositLink>(&mut db, "", &[]).await.unwrap();
    }
}
