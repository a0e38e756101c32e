//! The committee: whose keys hold a network's seats.
//!
//! The genesis fixes the network's id and its number of seats. Whatever checks a validator's signature takes the key and
//! the epoch from a [`Committee`], and not from the genesis.

use crate::{Address, Invalid, verify::require};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// A validator's index in the committee.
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

/// The validators of one epoch. Their keys are distinct, and none is weak.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    epoch: u64,
    members: Vec<Member>,
}

impl Committee {
    /// Checks `members`. A validator's index among them is its id.
    pub fn new(epoch: u64, members: Vec<Member>) -> Result<Self, Invalid> {
        require((4..=MAX_SEATS).contains(&members.len()), Invalid::Size)?;
        let keys: BTreeSet<_> = members.iter().map(|member| member.key).collect();
        require(keys.len() == members.len(), Invalid::Order)?;
        require(!keys.iter().any(Address::is_weak), Invalid::WeakKey)?;
        Ok(Self { epoch, members })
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

    /// How many keys a seat had before its present one. No roster changes a key yet.
    pub fn generation(&self, _seat: ValidatorId) -> u8 {
        0
    }

    /// The validator that has `key`, if there is one.
    pub fn validator(&self, key: &Address) -> Option<ValidatorId> {
        let index = self.members.iter().position(|member| member.key == *key);
        index.map(|index| index as ValidatorId)
    }
}
