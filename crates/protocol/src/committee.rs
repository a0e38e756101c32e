//! Committees: whose keys hold a network's seats.
//!
//! The genesis fixes the network's id and its number of seats, and names committee 0. A roster that gives a seat a new key forms
//! the next, which has that roster's number. Whatever a validator signs names its committee, or the generation of its key.

use crate::{Address, Generation, Invalid, Life, invalid::require};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// A seat's index in the genesis.
pub type ValidatorId = u16;

/// The most validators that a committee can have.
pub(crate) const MAX_SEATS: usize = 1024;

/// One validator of the committee. Where to reach it is configuration, and may change.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its operator's name, for people.
    pub name: String,
    /// The key that signs its votes and its TLS handshakes.
    pub key: Address,
}

/// The holders of the seats, from one change of keys to the next. No key is weak, and none has ever been another's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    epoch: u64,
    number: u16,
    members: Vec<Member>,
    /// The keys that each seat had before, oldest first.
    retired: Vec<Vec<Address>>,
}

impl Committee {
    /// Checks the `members` of a genesis. A validator's index among them is its id.
    pub fn new(epoch: u64, members: Vec<Member>) -> Result<Self, Invalid> {
        require((4..=MAX_SEATS).contains(&members.len()), Invalid::Size)?;
        let keys: BTreeSet<_> = members.iter().map(|member| member.key).collect();
        require(keys.len() == members.len(), Invalid::Order)?;
        require(!keys.iter().any(Address::is_weak), Invalid::WeakKey)?;
        Ok(Self {
            epoch,
            number: 0,
            retired: vec![Vec::new(); members.len()],
            members,
        })
    }

    /// The committee that the roster with this `number` forms, unless one of its `newcomers` cannot have its seat.
    pub(crate) fn with<'a>(
        &self,
        number: u16,
        newcomers: impl Iterator<Item = (ValidatorId, &'a Member)>,
    ) -> Option<Self> {
        let mut next = Self {
            number,
            ..self.clone()
        };
        for (seat, member) in newcomers {
            if next.holder_of(&member.key).is_some() {
                return None;
            }
            let before =
                std::mem::replace(next.members.get_mut(usize::from(seat))?, member.clone());
            next.retired[usize::from(seat)].push(before.key);
            Life::lowest(next.generation(seat))?;
        }
        Some(next)
    }

    /// The epoch that its votes sign. It is the genesis's, in every committee.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// The number of the roster that formed it.
    pub fn number(&self) -> u16 {
        self.number
    }

    /// Its members, by id.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The key of `validator`, if there is one.
    pub fn key(&self, validator: ValidatorId) -> Option<&Address> {
        let member = self.members.get(usize::from(validator));
        member.map(|member| &member.key)
    }

    /// That of the key which holds `seat`.
    pub fn generation(&self, seat: ValidatorId) -> Generation {
        let retired = self.retired.get(usize::from(seat));
        retired.map_or(0, |retired| retired.len() as Generation)
    }

    /// The lowest life that the key which holds `seat` can have.
    pub fn lowest_life(&self, seat: ValidatorId) -> Life {
        Life::lowest(self.generation(seat)).expect("no seat has had more keys than lives can name")
    }

    /// The key of this `generation` that `seat` has, or has had.
    pub fn key_of_generation(&self, seat: ValidatorId, generation: Generation) -> Option<&Address> {
        let retired = self.retired.get(usize::from(seat))?;
        (retired.iter().chain(self.key(seat))).nth(generation.into())
    }

    /// The validator that has `key`, if there is one.
    pub fn validator(&self, key: &Address) -> Option<ValidatorId> {
        let index = self.members.iter().position(|member| member.key == *key);
        index.map(|index| index as ValidatorId)
    }

    /// The seat that `key` holds or has held, and its generation there.
    pub fn holder_of(&self, key: &Address) -> Option<(ValidatorId, Generation)> {
        let mut seats = (0..).zip(self.retired.iter().zip(&self.members));
        seats.find_map(|(seat, (retired, member))| {
            let generation = retired
                .iter()
                .chain([&member.key])
                .position(|it| it == key)?;
            Some((seat, generation as Generation))
        })
    }

    /// The seats that have other keys in `other`.
    pub fn differences(&self, other: &Self) -> Vec<ValidatorId> {
        let seats = 0..self.members.len() as ValidatorId;
        Vec::from_iter(seats.filter(|&seat| self.key(seat) != other.key(seat)))
    }
}
