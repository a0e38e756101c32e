//! What an operator is told, in the log and at `/ready`, while the anchor keeps a validator from voting.

use std::fmt;

/// Why the anchor keeps a validator from voting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// The last request failed, for this reason.
    Unanswered(String),
    /// The log is not whole, so it takes the row over.
    Claiming,
    /// Another process holds the row, or peers show that one has taken the key.
    Twin,
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unanswered(problem) => write!(f, "waiting for its anchor: {problem}"),
            Self::Claiming => write!(
                f,
                "claiming its anchor: that does not show this disk to be whole, so the peers will be asked"
            ),
            Self::Twin => write!(
                f,
                "another process runs with this key, so this one will never vote. Stop this one, or else stop the other and \
                 restart this one: see \"Two processes with one key\" in docs/operating.md"
            ),
        }
    }
}
