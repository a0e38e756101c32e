//! Which build a process runs, so that operators can follow an upgrade.
//!
//! It is only ever shown to people: no rule depends on it, since a Byzantine validator may claim any build. It holds
//! numbers and no free text, so such a claim cannot put anything else on an operator's terminal or in a metric's label.

use crate::ParseError;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, str::FromStr, sync::OnceLock};

/// How much of a commit's hash is kept: twelve hexadecimal digits.
const HASH_BYTES: usize = 6;

const MODIFIED: &str = ".modified";

static RUNNING: OnceLock<Build> = OnceLock::new();

/// A release's version and the commit that it was built from, written like `0.3.0+3efb171a90c2`.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Build {
    /// Major, minor and patch.
    version: [u16; 3],
    commit: Commit,
}

#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
enum Commit {
    /// It was built outside a repository.
    #[default]
    Unknown,
    Clean([u8; HASH_BYTES]),
    /// It was built with changes that had not been committed.
    Modified([u8; HASH_BYTES]),
}

impl Build {
    /// Tells this process its commit, before anything asks for [`Self::running`]. Only a binary's `main` knows the
    /// commit, so that the libraries need no rebuilding when it changes. Anything but a hash counts as unknown.
    pub fn declare(commit: &str) {
        RUNNING.get_or_init(|| Self::of_this_release(commit.parse().unwrap_or_default()));
    }

    /// The build of this process.
    pub fn running() -> Self {
        *RUNNING.get_or_init(|| Self::of_this_release(Commit::Unknown))
    }

    fn of_this_release(commit: Commit) -> Self {
        let release: Self = env!("CARGO_PKG_VERSION")
            .parse()
            .expect("a release's version is three numbers");
        Self { commit, ..release }
    }

    /// Its text, for as long as the process lives, as an argument parser wants it.
    pub fn leak(&self) -> &'static str {
        self.to_string().leak()
    }

    /// The labels of a `build_info` metric.
    pub fn labels(&self) -> [(&'static str, String); 2] {
        [
            ("version", self.version()),
            ("commit", self.commit.to_string()),
        ]
    }

    fn version(&self) -> String {
        self.version.map(|number| number.to_string()).join(".")
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.commit {
            Commit::Unknown => f.write_str(&self.version()),
            commit => write!(f, "{}+{commit}", self.version()),
        }
    }
}

impl FromStr for Build {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (version, commit) = match text.split_once('+') {
            Some((version, commit)) => (version, commit.parse()?),
            None => (text, Commit::Unknown),
        };

        let numbers: Option<Vec<u16>> = version.split('.').map(|part| part.parse().ok()).collect();
        let version = numbers.and_then(|numbers| numbers.try_into().ok());
        Ok(Self {
            version: version.ok_or(ParseError::Build)?,
            commit,
        })
    }
}

crate::text::as_text!(
    Build,
    r"^[0-9]+\.[0-9]+\.[0-9]+(\+[0-9a-f]{12}(\.modified)?)?$"
);

impl fmt::Display for Commit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => f.write_str("unknown"),
            Self::Clean(hash) => f.write_str(&hex::encode(hash)),
            Self::Modified(hash) => write!(f, "{}{MODIFIED}", hex::encode(hash)),
        }
    }
}

impl FromStr for Commit {
    type Err = ParseError;

    /// Takes a whole hash too.
    fn from_str(text: &str) -> Result<Self, ParseError> {
        let digits = text.get(..2 * HASH_BYTES).ok_or(ParseError::Build)?;
        let hash = hex::FromHex::from_hex(digits).map_err(|_| ParseError::Build)?;

        Ok(if text.ends_with(MODIFIED) {
            Self::Modified(hash)
        } else {
            Self::Clean(hash)
        })
    }
}

#[test]
fn a_build_reads_back_as_it_was_written() {
    for text in [
        "0.1.0",
        "1.20.3+0123456789ab",
        "1.2.3+0123456789ab.modified",
    ] {
        assert_eq!(text.parse::<Build>().unwrap().to_string(), text);
    }
    for text in ["", "1.2", "1.2.3.4", "1.2.3+", "1.2.3+\x1b[2J0123456789ab"] {
        assert_eq!(text.parse::<Build>(), Err(ParseError::Build));
    }
}
