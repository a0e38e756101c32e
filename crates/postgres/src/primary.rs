//! Asking every server at once whether it takes writes.

use crate::unusable;
use futures_util::{StreamExt as _, stream::FuturesUnordered};
use sqlx::{ConnectOptions as _, Error, PgConnection, Row as _, postgres::PgConnectOptions};
use std::{collections::BTreeSet, net::IpAddr, time::Duration};
use tokio::{net::lookup_host, time::timeout};
use url::Url;

/// How long other hosts get to say that they are primaries too. A silent host delays each search by this much.
const RIVALS_TIME: Duration = Duration::from_secs(1);

/// The time of starting tells servers apart, and needs no privilege.
const ROLE: &str = "SELECT current_setting('transaction_read_only') = 'on', \
    extract(epoch FROM pg_postmaster_start_time())::text";

/// A server that takes writes.
pub struct Primary {
    /// A URL that leads sqlx to it. If its host has several addresses, this names the one that answered.
    pub url: Url,
    /// A connection to it, on which nothing is set or prepared.
    pub connection: PgConnection,
    started_at: String,
}

pub(crate) async fn among(hosts: Vec<Url>) -> Result<Primary, Error> {
    let mut attempts = hosts.into_iter().map(at_host).collect();
    let primary = first(&mut attempts).await?;

    // Nothing here could tell which of two is the old one.
    let has_rival = async {
        while let Ok(other) = first(&mut attempts).await {
            if other.started_at != primary.started_at {
                return true;
            }
        }
        false
    };
    if timeout(RIVALS_TIME, has_rival).await == Ok(true) {
        return Err(unusable("two hosts are both primaries; stop the old one"));
    }
    Ok(primary)
}

/// The next success. Failing that, what a server said comes before a failure to reach one.
async fn first(
    attempts: &mut FuturesUnordered<impl Future<Output = Result<Primary, Error>>>,
) -> Result<Primary, Error> {
    let mut failure = None;
    while let Some(outcome) = attempts.next().await {
        match outcome {
            Ok(primary) => return Ok(primary),
            Err(Error::Io(_)) if failure.is_some() => {}
            Err(error) => failure = Some(error),
        }
    }
    Err(failure.unwrap_or_else(|| unusable("no server is left to ask")))
}

async fn at_host(url: Url) -> Result<Primary, Error> {
    let addresses = addresses(&url).await;
    if addresses.len() < 2 || chosen_address(&url).is_some() {
        return at(url).await;
    }
    let at_address = |address: IpAddr| {
        let mut url = url.clone();
        (url.query_pairs_mut()).append_pair("hostaddr", &address.to_string());
        at(url)
    };
    first(&mut addresses.into_iter().map(at_address).collect()).await
}

async fn at(url: Url) -> Result<Primary, Error> {
    // Parsed afresh, so that renewed certificates are read. A pooler refuses a connection that sets `extra_float_digits`.
    let options = PgConnectOptions::from_url(&url)?.extra_float_digits(None);
    let mut connection = options.disable_statement_logging().connect().await?;
    let rows = sqlx::raw_sql(ROLE).fetch_all(&mut connection).await?;
    let role = rows.first().ok_or(Error::RowNotFound)?;
    if role.try_get(0)? {
        return Err(unusable("the server is a standby, or read-only"));
    }
    Ok(Primary {
        url,
        connection,
        started_at: role.try_get(1)?,
    })
}

/// The addresses of the URL's host. A socket file has none, nor has a name that cannot be looked up.
async fn addresses(url: &Url) -> BTreeSet<IpAddr> {
    let is_tcp =
        |it: &PgConnectOptions| it.get_socket().is_none() && !it.get_host().starts_with('/');
    let Some(options) = PgConnectOptions::from_url(url).ok().filter(is_tcp) else {
        return BTreeSet::new();
    };
    let found = lookup_host((options.get_host().trim_matches(['[', ']']), 0)).await;
    found.into_iter().flatten().map(|it| it.ip()).collect()
}

fn chosen_address(url: &Url) -> Option<IpAddr> {
    let (_, address) = url.query_pairs().find(|(name, _)| name == "hostaddr")?;
    address.parse().ok()
}

pub(crate) async fn has_left(url: &Url) -> bool {
    let Some(chosen) = chosen_address(url) else {
        return false;
    };
    let addresses = addresses(url).await;
    !addresses.is_empty() && !addresses.contains(&chosen)
}
