//! The transfers that come before one in its run.

use crate::{
    Address, Invalid, MAX_RUN, Reference, Transfer, decimal, invalid::require, text::Amount,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, Serializer};
use std::{fmt, io, ops::Deref, sync::Arc};
use utoipa::ToSchema;

/// An earlier transfer of a run. Its sender and sequence follow from its place.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    /// Who is paid.
    pub recipient: Address,
    /// How much, in the smallest unit.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub amount: u64,
    /// What for.
    pub reference: Reference,
}

impl Predecessor {
    /// The length of its bytes.
    pub const SIZE: usize = 56;

    pub(super) fn at(&self, sender: Address, sequence: u64) -> Transfer {
        Transfer {
            sender,
            sequence,
            recipient: self.recipient,
            amount: self.amount,
            reference: self.reference,
        }
    }
}

impl From<&Transfer> for Predecessor {
    fn from(transfer: &Transfer) -> Self {
        Self {
            recipient: transfer.recipient,
            amount: transfer.amount,
            reference: transfer.reference,
        }
    }
}

/// A list of fewer than [`MAX_RUN`] predecessors. It is a prefix of a longer one that the inclusions of a run share, so
/// that receipts for all of a run take memory in proportion to its length, and not to the square of it.
#[derive(Clone, Default, Deserialize)]
#[serde(try_from = "Vec<Predecessor>")]
pub struct Earlier {
    shared: Arc<[Predecessor]>,
    length: usize,
}

impl Earlier {
    /// The first `length` of them, in the same memory.
    pub(super) fn prefix(&self, length: usize) -> Self {
        assert!(length <= self.length, "a prefix is no longer than its list");
        Self {
            shared: self.shared.clone(),
            length,
        }
    }

    /// Whether `other` is a prefix of this, in the same memory.
    pub(super) fn extends(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared) && self.length >= other.length
    }
}

impl TryFrom<Vec<Predecessor>> for Earlier {
    type Error = Invalid;

    fn try_from(list: Vec<Predecessor>) -> Result<Self, Invalid> {
        require(list.len() < MAX_RUN, Invalid::Size)?;
        // Nearly every list is empty, and that one needs no allocation.
        Ok(if list.is_empty() {
            Self::default()
        } else {
            Self {
                length: list.len(),
                shared: list.into(),
            }
        })
    }
}

impl Deref for Earlier {
    type Target = [Predecessor];

    fn deref(&self) -> &[Predecessor] {
        &self.shared[..self.length]
    }
}

impl PartialEq for Earlier {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Earlier {}

impl fmt::Debug for Earlier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

impl Serialize for Earlier {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&**self, serializer)
    }
}

impl BorshSerialize for Earlier {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&**self, writer)
    }
}

impl BorshDeserialize for Earlier {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Vec::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}
