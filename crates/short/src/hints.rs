//! Naming a key for each seat, in two bytes.
//!
//! Nothing makes validators agree on their keys: a list may lack one, and a liar may certify any number. So a receipt says
//! which keys made it, and a till says which it has. A hint only finds a key, so a false one can forge nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{BlsKey, Digest, Network, ValidatorId};

/// For each validator, a salted hash of one of its keys, or zero for none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyHints(pub Vec<u16>);

impl KeyHints {
    /// A liar must not know the `salt` when it chooses its keys, or it could give two the same hint.
    pub(crate) fn new<'a>(
        network: &Network,
        salt: &[u8],
        key_of: impl Fn(ValidatorId) -> Option<&'a BlsKey>,
    ) -> Self {
        let hint_of = |seat| key_of(seat).map_or(0, |key| hint(salt, key));
        Self(network.validators().map(hint_of).collect())
    }

    /// The validators for which it names a key.
    pub fn seats(&self) -> impl Iterator<Item = ValidatorId> {
        let hints = (0..=ValidatorId::MAX).zip(&self.0);
        hints.filter_map(|(seat, &hint)| (hint != 0).then_some(seat))
    }

    pub(crate) fn names(&self, salt: &[u8], seat: ValidatorId, key: &BlsKey) -> bool {
        self.0.get(usize::from(seat)) == Some(&hint(salt, key))
    }
}

fn hint(salt: &[u8], key: &BlsKey) -> u16 {
    let Digest([low, high, ..]) = Digest::of(&[b"lantern/key-hint", &key.0, salt]);
    u16::from_le_bytes([low, high]).max(1)
}
