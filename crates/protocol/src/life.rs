//! Lives: the stretches of a seat's history in which one process held one whole store.
//!
//! A process that cannot prove its store whole takes a new life, and its peers then refuse the old one.
//! `journal/decisions/lineup-formats.md` says why the bytes are as they are.

use crate::{Invalid, invalid::require};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io};

/// How many keys a seat had before a given one.
pub type Generation = u8;

/// One life of one seat, in 63 bits. Lives are ordered by their key's generation, and then by a number.
///
/// A [`Signed`](crate::Signed) life is a *claim*. It verifies only with the key of its generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Life(u64);

const NUMBER_BITS: u32 = 56;
const GENERATION_BITS: u32 = 7;

impl Life {
    /// A founder's first life.
    pub const ZERO: Self = Self(0);

    /// The life with these parts, unless the generation has over 7 bits or the number over 56.
    pub fn new(generation: Generation, number: u64) -> Option<Self> {
        let fits = generation >> GENERATION_BITS == 0 && number >> NUMBER_BITS == 0;
        fits.then_some(Self(u64::from(generation) << NUMBER_BITS | number))
    }

    /// The lowest life that the key of this `generation` can have. It is above all that earlier keys can name.
    pub fn lowest(generation: Generation) -> Option<Self> {
        Self::new(generation, 0)
    }

    /// How many keys the seat had before the one that this life belongs to.
    pub fn generation(self) -> Generation {
        (self.0 >> NUMBER_BITS) as u8
    }

    /// Its place among that key's lives.
    pub fn number(self) -> u64 {
        self.0 & ((1 << NUMBER_BITS) - 1)
    }
}

impl From<Life> for u64 {
    fn from(life: Life) -> Self {
        life.0
    }
}

impl TryFrom<u64> for Life {
    type Error = Invalid;

    fn try_from(bits: u64) -> Result<Self, Invalid> {
        let beyond = bits >> (GENERATION_BITS + NUMBER_BITS);
        require(beyond == 0, Invalid::Encoding).map(|()| Self(bits))
    }
}

impl BorshDeserialize for Life {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(u64::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

impl fmt::Display for Life {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:x}", self.generation(), self.number())
    }
}
