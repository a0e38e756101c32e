//! Who is asking, and the way back to them.

use lantern_protocol::{Generation, ValidatorId};

/// The driver's name for one accepted connection. Never reused.
pub type Connection = u64;

/// Who is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Where answers go.
    pub connection: Connection,
    /// Whose connection that is.
    pub source: Source,
    /// If it is a validator's: the generation of the key that it proved.
    pub generation: Generation,
}

/// Whom a caller's requests are charged to. Anyone can open many connections, so limits are kept by this instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    /// A gateway whose key the operator listed, by its place in that list.
    Gateway(u16),
    /// A validator, which proved that it holds its key.
    Validator(ValidatorId),
    /// Anyone else, by a number that the driver derives from its network address.
    Stranger(u64),
}

impl Source {
    /// Stands for every listed gateway, where those share one turn.
    pub(crate) const GATEWAYS: Self = Self::Gateway(0);

    /// Which validator it is, if it is one.
    pub fn validator(self) -> Option<ValidatorId> {
        if let Self::Validator(id) = self {
            Some(id)
        } else {
            None
        }
    }
}

/// The way back to whoever asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Return {
    pub connection: Connection,
    /// Whose connection that is.
    pub source: Source,
    pub id: u64,
    /// If the request was relayed in a relayed message: who wrote that, and the id that the request had inside.
    pub relayed: Option<(ValidatorId, u64)>,
}

impl Return {
    /// For a request with this `id` that came straight from `caller`.
    pub fn to(caller: Caller, id: u64) -> Self {
        Self {
            connection: caller.connection,
            source: caller.source,
            id,
            relayed: None,
        }
    }
}
