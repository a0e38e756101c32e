//! Lineups: which life of each seat may sign something. A quorum counts only within one lineup.
//!
//! A lineup is unsigned. Whatever is signed under it covers its hash, so signatures under two lineups never add up.
//! The lineup of all zeros adds no bytes to anything: see [`marked`](crate::marked).

use crate::{
    Digest, Invalid, Life, ValidatorId, committee::MAX_SEATS, crypto::tag, encode, invalid::require,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc};
use utoipa::ToSchema;

/// A committee, and for each seat a life of that committee's key. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineup(Option<Arc<Seats>>);

#[derive(Debug, PartialEq, Eq)]
struct Seats {
    id: LineupId,
    lives: Box<[Life]>,
}

/// What a signature says of a lineup, for those who check the signature and do not need the lives.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct LineupId {
    /// The number of the committee whose keys sign under it.
    pub committee: u16,
    /// Its hash.
    pub hash: Digest,
}

impl LineupId {
    /// That of [`Lineup::ZERO`].
    pub const ZERO: Self = Self {
        committee: 0,
        hash: Digest([0; 32]),
    };

    /// What a vote to open a roster names: the `committee` that gives it, and no lives.
    pub fn of_committee(committee: u16) -> Self {
        Self {
            committee,
            ..Self::ZERO
        }
    }

    /// Whether it is [`Self::ZERO`].
    pub fn is_zero(&self) -> bool {
        *self == Self::ZERO
    }
}

impl Lineup {
    /// The committee of the genesis, with every seat in life 0.
    pub const ZERO: Self = Self(None);

    /// The lineup that has these `lives`, one for each seat, in the committee with this number.
    pub fn new(committee: u16, lives: impl IntoIterator<Item = Life>) -> Self {
        let lives = Box::from_iter(lives);
        assert!(lives.len() <= MAX_SEATS, "no committee is so large");
        if committee == 0 && lives.iter().all(|&life| life == Life::ZERO) {
            return Self::ZERO;
        }
        let hash = Digest::of(&[tag::LINEUP, &bytes(committee, &lives)]);
        let id = LineupId { committee, hash };
        Self(Some(Arc::new(Seats { id, lives })))
    }

    /// Whether it is [`Self::ZERO`].
    pub fn is_zero(&self) -> bool {
        self.0.is_none()
    }

    /// What signatures say of it.
    pub fn id(&self) -> LineupId {
        self.0.as_ref().map_or(LineupId::ZERO, |seats| seats.id)
    }

    /// The number of its committee.
    pub fn committee(&self) -> u16 {
        self.id().committee
    }

    /// The life that it names for `seat`.
    pub fn life(&self, seat: ValidatorId) -> Life {
        let life = self.lives().get(usize::from(seat));
        life.copied().unwrap_or_default()
    }

    /// How many bytes it takes.
    pub fn weight(&self) -> usize {
        size_of::<u32>() + size_of_val(self.lives())
    }

    /// The hash of `bytes`, under `plain` if this is the zero lineup, and otherwise under `named` and with this one's hash.
    pub(crate) fn hash_with(&self, plain: &[u8], named: &[u8], bytes: &[u8]) -> Digest {
        match &self.0 {
            None => Digest::of(&[plain, bytes]),
            Some(seats) => Digest::of(&[named, &seats.id.hash.0, bytes]),
        }
    }

    pub(crate) fn lives(&self) -> &[Life] {
        self.0.as_ref().map_or(&[], |seats| &seats.lives)
    }
}

fn bytes(committee: u16, lives: &[Life]) -> Vec<u8> {
    let mut bytes = encode(&(lives.len() as u16, committee));
    bytes.extend(lives.iter().flat_map(|&life| u64::from(life).to_le_bytes()));
    bytes
}

impl BorshSerialize for Lineup {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&bytes(self.committee(), self.lives()))
    }
}

impl BorshDeserialize for Lineup {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (seats, committee) = <(u16, u16)>::deserialize_reader(reader)?;
        require(usize::from(seats) <= MAX_SEATS, Invalid::Size).map_err(io::Error::other)?;
        let lives = (0..seats).map(|_| Life::deserialize_reader(reader));
        let lineup = Self::new(committee, lives.collect::<io::Result<Vec<_>>>()?);

        // The zero lineup lists no lives, so that it has one encoding.
        require(!lineup.is_zero() || seats == 0, Invalid::Encoding).map_err(io::Error::other)?;
        Ok(lineup)
    }
}
