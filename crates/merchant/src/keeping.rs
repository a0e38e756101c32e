//! Where a service keeps its send log: in a shared table, or in files on its own disk. And moving it to a table.

use crate::{
    Config, Error, Merchant,
    answers::patiently,
    books::{Books, Keeping, NOTES, Table},
    halt_marks::HaltMark,
    records::Instance,
    send_log::SendLog,
    witness::Witnesses,
};
use lantern_protocol::{Network, Reference};
use std::path::{Path, PathBuf};

/// The folder of this machine's logs, and this instance's name there.
fn home(
    config: &Config,
    network: &Network,
    wallet: Option<&Path>,
) -> Result<(PathBuf, String), Error> {
    match (wallet, &config.wallet, &config.send_logs) {
        (Some(wallet), ..) => Ok((wallet.join(format!("send-logs-{}", network.id())), config.instance_name())),
        (None, None, Some(logs)) => Ok((logs.clone(), Instance::KEYLESS.to_owned() + &config.instance_name())),
        _ => Err(Error::Setup(
            "Give the service its `wallet`, or leave that out and set `send_logs`. With no send log, a restore of \
             the database would forget invoices."
                .into(),
        )),
    }
}

impl Keeping {
    /// As `config` says, for a service whose wallet is in the folder `wallet`.
    pub async fn of(
        config: &Config,
        network: &Network,
        wallet: Option<&Path>,
    ) -> Result<Self, Error> {
        let (logs, name) = home(config, network, wallet)?;
        match config.table_url() {
            Some(url) => {
                let mut table = Table::open(url, config, network).await?;
                // Before the note, whose folder bars the files.
                table.end(&Default::default()).await?;
                table.keep_note(&logs, &name)?;
                Ok(Self::Table(table, Some(name)))
            }
            None if logs.join(NOTES).exists() => Err(Error::TableUnnamed),
            None => Self::files(config, &logs, &name),
        }
    }

    fn files(config: &Config, logs: &Path, name: &str) -> Result<Self, Error> {
        let log = SendLog::open(logs.join(name), Witnesses::of(logs, config))?;
        Ok(Self::Files(Box::new(log)))
    }
}

/// What setting up a table came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Enrolment {
    /// The books follow that table already.
    Unchanged,
    /// The network was founded again, and the log of its first books has begun there.
    Begun,
    /// The log has moved there from this machine's files.
    Moved,
    /// The table lacked something that the books or this machine had seen. It now goes on from the books, and signing is halted.
    BegunAnew,
}

impl Merchant {
    /// As [`Self::halt`], whether or not a service runs. It needs no key, and no restore of the books undoes it.
    pub async fn halt_books(
        config: &Config,
        network: &Network,
        wallet: Option<&Path>,
        reason: &str,
    ) -> Result<(), Error> {
        config.check(network)?;
        let (keeping, mark) = match config.table_url() {
            Some(url) => (
                Keeping::Table(Table::open(url, config, network).await?, None),
                None,
            ),
            None => (
                Keeping::Nowhere,
                Some(HaltMark::new(&home(config, network, wallet)?.0)),
            ),
        };
        let salt = Reference(rand::random());
        let books = Books::open(config, network, keeping, salt, Default::default()).await?;
        // A disk that refuses the mark must not keep the books from halting.
        let marked = mark.iter().try_for_each(HaltMark::leave);
        books
            .halt_by_command(reason, mark.as_ref())
            .await
            .and(marked)
    }

    /// Creates the table that `config` names, and begins a new service's log in it.
    pub async fn begin_send_log(config: &Config, network: &Network) -> Result<(), Error> {
        config.check(network)?;
        match config.table_url() {
            Some(url) => Table::open(url, config, network).await?.begin_log().await,
            None => Ok(()),
        }
    }

    /// Creates the table that `config` names, and has it go on from the books. This instance must be stopped.
    pub async fn enrol(
        config: &Config,
        network: &Network,
        wallet: Option<&Path>,
    ) -> Result<Enrolment, Error> {
        config.check(network)?;
        let no_table = || Error::Setup("A send log's table is named by a postgres:// URL.".into());
        let (logs, name) = home(config, network, wallet)?;
        let mut table =
            Table::open(config.table_url().ok_or_else(no_table)?, config, network).await?;
        table.create().await?;

        // Books that are made here would not get their salt from the key.
        let connect = |keeping| Books::connect(config, network, keeping, None);
        let mut books = match connect(Keeping::Nowhere).await {
            // Settings that were kept have had no `init` on this network.
            Err(Error::NoBooks)
                if config.predates(network)
                    && table.inspect(&Default::default()).await?.0.position == 0 =>
            {
                if logs.exists() {
                    return Err(Error::Setup(format!(
                        "There are no books, but {} has a send log. If that is the former network's, move it away. \
                         Otherwise restore the books.",
                        logs.display()
                    )));
                }
                return table.begin_log().await.map(|()| Enrolment::Begun);
            }
            books => books?,
        };
        let head = books.head().await?;
        if head.is_none() {
            books = connect(Keeping::files(config, &logs, &name)?).await?;
            // Any other instance has yet to say that the books hold its log.
            patiently(|| books.when_whole(false, || async { Ok(()) })).await.map_err(|error| match error {
                Error::CatchingUp => Error::Setup("Another instance has not checked in. Start it, or retire it, and try again.".into()),
                error => error,
            })?;
        }

        table.keep_note(&logs, &name)?;
        if let Some(head) = &head
            && table.inspect(head).await?.1
        {
            return Ok(Enrolment::Unchanged);
        }
        let is_empty = table.inspect(&Default::default()).await?.0.position == 0;
        books.enrol(&table).await?;
        Ok(if head.is_none() && is_empty {
            Enrolment::Moved
        } else {
            Enrolment::BegunAnew
        })
    }

    /// Whether a service has left a send log where `config` would keep one.
    pub async fn has_send_log(config: &Config, network: &Network) -> Result<bool, Error> {
        let (logs, _) = home(config, network, config.wallet.as_deref())?;
        // The first row is that of `begin_send_log`.
        Ok(Self::rows_in_table(config, network).await? > 1 || logs.exists())
    }

    /// How many rows this account's log has had in the table that `config` names, which is created if need be.
    pub async fn rows_in_table(config: &Config, network: &Network) -> Result<u64, Error> {
        config.check(network)?;
        let Some(url) = config.table_url() else {
            return Ok(0);
        };
        let table = Table::open(url, config, network).await?;
        table.create().await?;
        Ok(table.inspect(&Default::default()).await?.0.position)
    }
}
