//! Committees: whose keys hold a network's seats.
//!
//! The genesis fixes the network's id and its number of seats. A roster that changes a key makes a new [`Committee`], which has
//! that roster's number and id. Signatures count together only if they are of one committee.

use crate::{Address, Digest, Invalid, crypto::tag, verify::require};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// A validator's seat. Whoever replaces it has the same.
pub type ValidatorId = u16;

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

/// The holders of the seats, between two changes of keys. Their keys are distinct, and none is weak.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    number: u16,
    id: Digest,
    epoch: u64,
    members: Vec<Member>,
}

impl Committee {
    /// Checks `members`. A validator's index among them is its id.
    pub fn new(epoch: u64, members: Vec<Member>) -> Result<Self, Invalid> {
        require((4..=1024).contains(&members.len()), Invalid::Size)?;
        let keys: BTreeSet<_> = members.iter().map(|member| member.key).collect();
        require(keys.len() == members.len(), Invalid::Order)?;
        require(!keys.iter().any(Address::is_weak), Invalid::WeakKey)?;
        Ok(Self {
            number: 0,
            id: Digest::default(),
            epoch,
            members,
        })
    }

    /// The same members, as the roster with that `number` and `id` brings them in.
    pub(crate) fn named(self, number: u16, id: Digest) -> Self {
        Self { number, id, ..self }
    }

    /// The number of the roster that brought it in. The founders' is zero.
    pub fn number(&self) -> u16 {
        self.number
    }

    /// That roster's id. The founders' is the network's.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The seats that have another key in `other`.
    pub fn differences(&self, other: &Self) -> Vec<ValidatorId> {
        let seats = 0..self.members.len() as ValidatorId;
        seats
            .filter(|&seat| self.key(seat) != other.key(seat))
            .collect()
    }

    /// What its barriers call the read that has this `id`. So no barrier counts in another committee.
    pub fn name_read(&self, id: Digest) -> Digest {
        match self.number {
            0 => id,
            _ => Digest::of(&[tag::COMMITTEE, &self.id.0, &id.0]),
        }
    }

    /// The epoch that its votes sign.
    pub fn epoch(&self) -> u64 {
        self.epoch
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

    /// The validator that has `key`, if there is one.
    pub fn validator(&self, key: &Address) -> Option<ValidatorId> {
        let index = self.members.iter().position(|member| member.key == *key);
        index.map(|index| index as ValidatorId)
    }
}

/// JSON leaves the founders' number out, so that it is as it always was.
pub(crate) fn is_founders(number: &u16) -> bool {
    *number == 0
}
