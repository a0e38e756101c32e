//! A URL such as `postgres://USER@HOST:PORT,HOST:PORT/DATABASE`. It may hold a password, so no error shows it.

use crate::{Primary, primary, settings::Settings, unusable};
use futures_util::future::join_all;
use sqlx::{ConnectOptions as _, Error, postgres::PgConnectOptions};
use std::{net::IpAddr, str::FromStr};
use url::Url;

/// The hosts of one database: at least one.
#[derive(Clone)]
pub struct Servers(Vec<Host>);

#[derive(Clone)]
struct Host {
    /// A URL that sqlx takes.
    url: Url,
    /// What the operator wrote.
    given: PgConnectOptions,
    settings: Settings,
}

impl FromStr for Servers {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let Some(("postgres" | "postgresql", rest)) = url.split_once("://") else {
            return Err(unusable("the URL must begin with postgres://"));
        };
        if rest.contains('#') {
            return Err(unusable(
                "a `#` would hide the rest of the URL; write it as %23",
            ));
        }
        let (authority, tail) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
        if tail
            .split('?')
            .next()
            .is_some_and(|path| path.contains(['@', '=']))
        {
            return Err(unusable(
                "the database's name has an `@` or `=`; write a `/` in the password as %2F, and begin the settings with `?`",
            ));
        }
        let (user, hosts) = authority.split_at(authority.rfind('@').map_or(0, |at| at + 1));
        if hosts.contains(',') && hosts.split(',').any(str::is_empty) {
            return Err(unusable("the URL lists an empty host"));
        }
        let mut urls = Vec::new();
        for tail in one_for_each_host(tail)? {
            urls.extend(hosts.split(',').map(|host| match host {
                // A web URL cannot have a user or a port, and no host.
                _ if host.is_empty() || host.starts_with(':') => {
                    let port = host.trim_start_matches(':');
                    format!(
                        "postgres://{}",
                        with_user(&with_first(&tail, "port", port), user)
                    )
                }
                _ => format!("postgres://{user}{host}{tail}"),
            }));
        }
        let hosts = urls.iter().map(|url| Host::parse(url));
        Ok(Self(hosts.collect::<Result<_, _>>()?))
    }
}

/// A URL's `tail`, with its `NAME:PASSWORD@` as the first settings.
fn with_user(tail: &str, user: &str) -> String {
    let user = user.strip_suffix('@').unwrap_or(user);
    let (name, password) = user.split_once(':').unwrap_or((user, ""));
    with_first(&with_first(tail, "password", password), "user", name)
}

/// A URL's `tail`, with `value` as its first setting, unless that is empty.
fn with_first(tail: &str, name: &str, value: &str) -> String {
    if value.is_empty() {
        return tail.into();
    }
    let value = value.replace('&', "%26").replace('=', "%3D");
    let (path, query) = tail.split_once('?').unwrap_or((tail, ""));
    let settings = format!("{name}={value}&{query}");
    format!("{path}?{}", settings.trim_end_matches('&'))
}

/// A URL's `tail` for each server in its settings, which may list them as in `host=a,b&port=1,2`. One port is for all.
fn one_for_each_host(tail: &str) -> Result<Vec<String>, Error> {
    let Some((path, query)) = tail.split_once('?') else {
        return Ok(vec![tail.into()]);
    };
    let lists = query
        .split('&')
        .map(|setting| match setting.split_once('=') {
            Some((name @ ("host" | "hostaddr" | "port"), values)) if values.contains(',') => {
                Vec::from_iter(values.split(',').map(|it| format!("{name}={it}")))
            }
            _ => vec![setting.to_owned()],
        });
    let lists = Vec::from_iter(lists);
    let count = lists.iter().map(Vec::len).max().unwrap_or(1);
    let is_whole = |list: &Vec<String>| match &list[..] {
        [one] => count == 1 || !one.starts_with("host"),
        _ => list.len() == count && list.iter().all(|it| !it.ends_with('=')),
    };
    let has_hosts = count == 1 || lists.iter().any(|it| it[0].starts_with("host"));
    if !has_hosts || !lists.iter().all(is_whole) {
        return Err(unusable("the lists of hosts and ports do not match"));
    }
    Ok(Vec::from_iter((0..count).map(|nth| {
        let settings = Vec::from_iter(lists.iter().map(|it| &*it[nth % it.len()]));
        format!("{path}?{}", settings.join("&"))
    })))
}

impl Host {
    fn parse(url: &str) -> Result<Self, Error> {
        let mut url = Url::parse(url).map_err(|error| Error::Configuration(error.into()))?;
        let environment = |name: &str| std::env::var(name).ok().filter(|it| !it.is_empty());
        let mut settings = Settings::parse(url.query().unwrap_or_default(), &environment)?;
        url.set_query(Some(&settings.query(false)?));
        let given = PgConnectOptions::from_url(&url)?;

        // sqlx would not know the database when it looks in the password file.
        if given.get_database().is_none() {
            settings.name_database(given.get_username());
            url.set_query(Some(&settings.query(false)?));
        }
        Ok(Self {
            url,
            given,
            settings,
        })
    }

    async fn is_this_machine(&self) -> std::io::Result<bool> {
        let host = self.settings.address().unwrap_or(self.given.get_host());
        let port = self.given.get_port();
        Ok(self.given.get_socket().is_some() || lantern_net::is_this_machine(host, port).await?)
    }
}

impl Servers {
    /// Verifies each server's certificate and name, unless the URL makes a firm choice of its own.
    pub fn with_verified_tls(mut self) -> Result<Self, Error> {
        for Host { url, settings, .. } in &mut self.0 {
            url.set_query(Some(&settings.query(true)?));
        }
        Ok(self)
    }

    /// Gives connections this `application_name`.
    pub fn called_by(mut self, name: &str) -> Self {
        for Host { url, .. } in &mut self.0 {
            url.query_pairs_mut().append_pair("application_name", name);
        }
        self
    }

    /// Whether a [`Primary::url`] names an address that a search chose, and that its host no longer has.
    pub async fn have_left(&self, url: &Url) -> bool {
        self.0.iter().all(|host| host.url != *url) && primary::has_left(url).await
    }

    /// The URL for sqlx, if there is only one host.
    pub fn only_url(&self) -> Option<&str> {
        (self.0.len() == 1).then(|| self.0[0].url.as_str())
    }

    /// `HOST:PORT,HOST:PORT/DATABASE`, with the hosts sorted.
    pub fn name(&self) -> String {
        let mut hosts = Vec::from_iter(self.0.iter().map(|Host { given, .. }| {
            let socket = given.get_socket().map(|path| path.to_string_lossy());
            let host = socket.unwrap_or(given.get_host().into());
            format!("{host}:{}", given.get_port())
        }));
        hosts.sort();
        let given = &self.0[0].given;
        let database = given.get_database().unwrap_or(given.get_username());
        format!("{}/{database}", hosts.join(","))
    }

    /// Whether every host is a socket or a loopback address, and so can never lead to another machine.
    pub fn are_local(&self) -> bool {
        self.0.iter().all(
            |Host {
                 given, settings, ..
             }| {
                let host = settings.address().unwrap_or(given.get_host());
                let is_loopback = host
                    .trim_matches(['[', ']'])
                    .parse()
                    .is_ok_and(|ip: IpAddr| ip.is_loopback());
                given.get_socket().is_some()
                    || host.starts_with('/')
                    || host == "localhost"
                    || is_loopback
            },
        )
    }

    /// Whether any host is this machine. It fails only if no name can be looked up, since a dead host's may be gone.
    pub async fn include_this_machine(&self) -> Result<bool, Error> {
        let answers = join_all(self.0.iter().map(Host::is_this_machine)).await;
        let weightiest = (answers.into_iter()).max_by_key(|answer| answer.as_ref().ok().copied());
        Ok(weightiest.expect("there is a host")?)
    }

    /// Connects to the one server that takes writes. The caller must limit the wait.
    pub async fn primary(&self) -> Result<Primary, Error> {
        primary::among(self.0.iter().map(|host| host.url.clone()).collect()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sqlx::postgres::PgSslMode;

    #[test]
    fn several_hosts_share_the_user_the_database_and_the_settings() {
        let url =
            "postgresql://u:p,w@b:1,[::1]:2,a:3/d?target_session_attrs=read-write&sslmode=disable";
        let servers: Servers = url.parse().unwrap();
        let urls = Vec::from_iter(servers.0.iter().map(|host| host.url.to_string()));
        let expected = |host| format!("postgres://u:p,w@{host}/d?sslmode=disable");
        assert_eq!(urls, ["b:1", "[::1]:2", "a:3"].map(expected));
        assert_eq!(servers.name(), "[::1]:2,a:3,b:1/d");
    }

    #[test]
    fn a_bad_url_is_refused_without_showing_its_password() {
        for rest in [
            "a,/d",
            "a/d?password=#&sslmode=require",
            "a:x,b/d",
            "a/d?sslmode=disable?password=hidden",
            "a/d?dbname=e?password=hidden",
            "a/d&password=hidden",
            "a/d?target_session_attrs=standby",
        ] {
            let parsed = format!("postgres://u:hidden@{rest}").parse::<Servers>();
            assert!(!parsed.err().unwrap().to_string().contains("hidden"));
        }
    }

    /// Bug Z1453.
    #[test]
    fn a_password_with_a_slash_is_not_taken_for_the_databases_name() {
        let name = |url: &str| url.parse().map(|servers: Servers| servers.name());
        let refusal = name("postgres://u:/hidden@a:1/d").unwrap_err().to_string();
        assert!(refusal.contains("%2F") && !refusal.contains("hidden"));
        assert_eq!(name("postgres://u:%2Fhidden@a:1/d").unwrap(), "a:1/d");
    }

    #[test]
    fn a_certificate_is_checked_unless_the_url_says_otherwise() {
        let mode = |query| {
            let servers: Servers = format!("postgres://log.example/d{query}").parse().unwrap();
            let options =
                PgConnectOptions::from_url(&servers.with_verified_tls().unwrap().0[0].url);
            options.unwrap().get_ssl_mode()
        };
        assert!(matches!(mode(""), PgSslMode::VerifyFull));
        assert!(matches!(mode("?sslmode=prefer"), PgSslMode::VerifyFull));
        assert!(matches!(mode("?sslmode=disable"), PgSslMode::Disable));
        assert!(matches!(mode("?sslmode=require"), PgSslMode::VerifyFull));
        let with_root = mode("?sslmode=require&sslrootcert=ca.pem");
        assert!(matches!(with_root, PgSslMode::VerifyCa));
    }
}

/// Bug Z3114.
#[test]
fn the_settings_may_name_the_hosts_as_for_psql() {
    let name = |url: &str| url.parse::<Servers>().ok().map(|it| it.name());
    for (url, same) in [
        (
            "postgres://u:p&w@/d?host=/run/pg",
            "postgres:///d?host=/run/pg",
        ),
        ("postgres://u@/d?host=a,b&port=1,2", "postgres://a:1,b:2/d"),
        ("postgres:///d?host=a,b&port=1", "postgres://a:1,b:1/d"),
    ] {
        assert_eq!(name(url), Some(name(same).unwrap()), "{url}");
    }
    assert_eq!(with_user("/d", "u:p&w@"), "/d?user=u&password=p%26w");
    for lists in [
        "host=a,b&port=1,2,3",
        "host=a,",
        "port=1,2",
        "host=a&port=1,2",
    ] {
        assert_eq!(name(&format!("postgres:///d?{lists}")), None, "{lists}");
    }
}

/// Bug Z5703.
#[test]
fn a_url_may_have_a_port_and_no_host() {
    for user in ["", "u@", "u:p@"] {
        for host in ["hostaddr=127.0.0.1", "host=a", "host=/run/pg"] {
            let name = |url: String| url.parse::<Servers>().map(|it| it.name()).unwrap();
            assert_eq!(
                name(format!("postgres://{user}:7/d?{host}")),
                name(format!("postgres://{user}/d?{host}&port=7"))
            );
        }
    }
}
