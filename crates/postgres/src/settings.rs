//! The settings in a URL's query, and in the environment.
//!
//! sqlx passes over a setting that it does not know, and logs its value. So it is given only those that it honours. Any other
//! is dropped if it guards nothing, and is otherwise refused. An error shows no part of the URL, since that may be a password's.

use sqlx::{Error, postgres::PgSslMode};
use std::{collections::BTreeMap, path::Path};
use url::form_urlencoded;

/// Gives the value of a variable.
pub(crate) type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

const HONOURED: &str = "application_name dbname host hostaddr options password port sslcert sslkey sslmode sslrootcert \
    statement-cache-capacity user";

const HARMLESS: &str = "client_encoding connect_timeout fallback_application_name keepalives keepalives_count keepalives_idle \
    keepalives_interval load_balance_hosts sslcompression sslsni tcp_user_timeout";

/// What `psql` honours and sqlx does not: each setting, its variable, and the values that ask for no more than is done anyway.
const UNSUPPORTED: [(&str, &str, &str); 14] = [
    ("channel_binding", "PGCHANNELBINDING", "disable prefer"),
    ("gssencmode", "PGGSSENCMODE", "disable prefer"),
    ("passfile", "", ""),
    ("require_auth", "PGREQUIREAUTH", ""),
    ("requirepeer", "PGREQUIREPEER", ""),
    ("requiressl", "PGREQUIRESSL", "0"),
    ("service", "PGSERVICE", ""),
    ("sslcertmode", "PGSSLCERTMODE", "allow"),
    ("sslcrl", "PGSSLCRL", ""),
    ("sslcrldir", "PGSSLCRLDIR", ""),
    ("sslnegotiation", "PGSSLNEGOTIATION", "postgres"),
    ("sslpassword", "", ""),
    (
        "ssl_min_protocol_version",
        "PGSSLMINPROTOCOLVERSION",
        "TLSv1 TLSv1.1 TLSv1.2",
    ),
    (
        "target_session_attrs",
        "PGTARGETSESSIONATTRS",
        "any primary read-write",
    ),
];

/// Settings that sqlx honours, by their names in `psql`.
#[derive(Clone)]
pub(crate) struct Settings {
    given: BTreeMap<String, String>,
    /// The mode that the environment asks for.
    default_mode: PgSslMode,
    /// The root that the environment names, or that `psql` would find.
    default_root: Option<String>,
    has_revocations: bool,
}

impl Settings {
    pub fn parse(query: &str, environment: Environment) -> Result<Self, Error> {
        let mut given = BTreeMap::new();
        // To `psql`, a plus is not a space.
        for (name, value) in form_urlencoded::parse(query.replace('+', "%2B").as_bytes()) {
            let name = match &*name {
                "ssl-mode" => "sslmode",
                "ssl-root-cert" | "ssl-ca" => "sslrootcert",
                "ssl-cert" => "sslcert",
                "ssl-key" => "sslkey",
                name => name,
            };
            if name != "password" && value.contains('?') {
                return Err(crate::unusable(
                    "the URL has a second `?`; join its settings with `&`",
                ));
            }
            given.insert(name.to_owned(), value.into_owned());
        }
        given.retain(|name, _| !lists(HARMLESS, name));

        for (name, variable, allowed) in UNSUPPORTED {
            let set = (given.remove(name).map(|value| (name, value)))
                .or_else(|| Some((variable, environment(variable)?)));
            if let Some((place, _)) = set.filter(|(_, value)| !lists(allowed, value)) {
                return Err(unsupported(place));
            }
        }
        let is_honoured = |name: &String| lists(HONOURED, name) || name.starts_with("options[");
        if !given.keys().all(is_honoured) {
            let reason = format!("the URL has an unknown setting; it may have these: {HONOURED}");
            return Err(Error::Configuration(reason.into()));
        }

        if let Some(address) = environment("PGHOSTADDR") {
            given.entry("hostaddr".into()).or_insert(address);
        }
        let default_mode = environment("PGSSLMODE").map(|mode| mode.parse());
        let default_mode = default_mode.transpose().or(Err(unsupported("PGSSLMODE")))?;
        let at_home = |file: &str| {
            let path = format!("{}/.postgresql/{file}", environment("HOME")?);
            Path::new(&path).exists().then_some(path)
        };
        Ok(Self {
            given,
            default_mode: default_mode.unwrap_or_default(),
            default_root: environment("PGSSLROOTCERT").or_else(|| at_home("root.crt")),
            has_revocations: at_home("root.crl").is_some(),
        })
    }

    pub fn name_database(&mut self, name: &str) {
        self.given.insert("dbname".into(), name.into());
    }

    /// The address that is dialled in place of the host's.
    pub fn address(&self) -> Option<&str> {
        self.given.get("hostaddr").map(String::as_str)
    }

    /// The query for sqlx. If it `must_verify`, only a firm choice in the URL itself checks less than the certificate and the name.
    pub fn query(&self, must_verify: bool) -> Result<String, Error> {
        use PgSslMode::{Allow, Disable, Prefer, Require, VerifyCa, VerifyFull};
        let mut all = self.given.clone();
        let chosen = all.get("sslmode").map(|mode| mode.parse()).transpose()?;
        let named_root = self.given.get("sslrootcert");
        let root = named_root.or(self.default_root.as_ref());
        let is_public = root.is_some_and(|root| root == "system");
        // Providers put `require` in the URLs that they hand out, and with no root it checks nothing.
        let is_open = match chosen {
            None | Some(Prefer | Allow) => true,
            Some(Require) => root.is_none(),
            Some(Disable | VerifyCa | VerifyFull) => false,
        };

        let mode = match chosen.unwrap_or(self.default_mode) {
            _ if must_verify && is_open => Some("verify-full"),
            Disable => None,
            VerifyFull => Some("verify-full"),
            _ if is_public => Some("verify-full"),
            VerifyCa if root.is_none() => {
                return Err(crate::unusable(
                    "`sslmode=verify-ca` needs `sslrootcert`, since anyone can get a public certificate",
                ));
            }
            VerifyCa | Require => root.and(Some("verify-ca")),
            Prefer | Allow => named_root.and(Some("verify-ca")),
        };
        if let Some(mode) = mode {
            if self.has_revocations {
                return Err(unsupported("~/.postgresql/root.crl"));
            }
            let root = root.filter(|_| !is_public).cloned();
            all.insert("sslrootcert".into(), root.map_or_else(public_roots, Ok)?);
            all.insert("sslmode".into(), mode.into());
        }
        let mut query = form_urlencoded::Serializer::new(String::new());
        Ok(query.extend_pairs(all).finish())
    }
}

fn lists(words: &str, word: &str) -> bool {
    words.split(' ').any(|one| one == word)
}

fn unsupported(name: &str) -> Error {
    let reason = format!("what `{name}` asks for is not supported; remove it");
    Error::Configuration(reason.into())
}

/// The file with the authorities that this system trusts.
fn public_roots() -> Result<String, Error> {
    let file = openssl_probe::probe().cert_file;
    file.map(|path| path.to_string_lossy().into())
        .ok_or_else(|| crate::unusable("this system trusts no authority; set `sslrootcert`"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The query for sqlx, or the error, with one variable set.
    fn outcome(query: &str, variable: &str, must_verify: bool) -> String {
        let set = variable.split_once('=');
        let environment = |name: &str| set.filter(|it| it.0 == name).map(|it| it.1.into());
        let query = Settings::parse(query, &environment).and_then(|it| it.query(must_verify));
        query.unwrap_or_else(|error| error.to_string())
    }

    #[test]
    fn a_safeguard_that_would_be_ignored_is_refused_by_name() {
        for (query, variable, name) in [
            ("sslcrl=secret", "", "`sslcrl`"),
            ("sslpassword=secret", "", "`sslpassword`"),
            ("channel_binding=require", "", "`channel_binding`"),
            ("sslmode=verify-ca", "", "`sslrootcert`"),
            ("password=a&secret", "", "unknown setting"),
            ("", "PGCHANNELBINDING=require", "`PGCHANNELBINDING`"),
            ("", "PGSSLCRL=secret", "`PGSSLCRL`"),
            ("", "PGSSLMODE=verify_full", "`PGSSLMODE`"),
        ] {
            let said = outcome(query, variable, false);
            assert!(said.contains(name) && !said.contains("secret"), "{said}");
        }
    }

    #[test]
    fn what_guards_nothing_is_dropped_and_a_plus_is_kept() {
        let query = "connect_timeout=5&channel_binding=prefer&password=a+b";
        let said = outcome(query, "PGCHANNELBINDING=require", false);
        assert_eq!(said, "password=a%2Bb");
    }

    #[test]
    fn a_root_is_checked_wherever_it_is_named() {
        for (query, variable) in [
            ("sslmode=require", "PGSSLROOTCERT=ca"),
            ("ssl-mode=require&ssl-ca=ca", ""),
            ("sslrootcert=ca", ""),
        ] {
            let said = outcome(query, variable, false);
            assert_eq!(said, "sslmode=verify-ca&sslrootcert=ca");
        }
        let said = outcome("sslrootcert=system", "", false);
        assert!(said.starts_with("sslmode=verify-full&sslrootcert=%2F"));
    }

    #[test]
    fn the_environment_cannot_turn_verifying_off() {
        for variable in ["PGSSLMODE=disable", "PGSSLMODE=require"] {
            let said = outcome("sslrootcert=ca", variable, true);
            assert_eq!(said, "sslmode=verify-full&sslrootcert=ca");
        }
    }
}
