//! The keys and shares of short receipts, as bytes. `lantern-short` makes and checks them.

use crate::{
    Claim, Digest, Generation, Invalid, Lineup, Millis, Network, Signed, Statement, marked,
    text::hex_bytes,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;
use utoipa::ToSchema;

hex_bytes! {
    /// A BLS12-381 public key: a compressed point of G2.
    BlsKey, 96
}

hex_bytes! {
    /// A BLS12-381 signature, or the sum of several: a compressed point of G1.
    BlsSignature, 48
}

/// A validator's word that it signs short receipts with this key.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct ShortKey {
    /// The epoch of the committee that it sits in.
    pub epoch: u64,
    /// The key.
    pub key: BlsKey,
    /// The proof that someone holds its secret. Without one, a key could be chosen to cancel the others in a sum.
    pub possession: BlsSignature,
}

impl Statement for ShortKey {
    const DOMAIN: &'static str = "lantern/short-key";
}

impl Signed<ShortKey> {
    /// Checks that a key of its seat has signed this, and says which. Its bytes do not.
    pub fn generation(&self, network: &Network) -> Result<Generation, Invalid> {
        let message = self.statement.message(network);
        for generation in (0..=network.committee().generation(self.signer)).rev() {
            let claim = Claim {
                signer: network.key_of_generation(self.signer, generation)?,
                message: &message,
                signature: &self.signature,
            };
            if network.holds(&[(ShortKey::DOMAIN, claim)]) {
                return Ok(generation);
            }
        }
        Err(Invalid::Signature)
    }
}

/// What a request for shares is asked on. Only shares of one occasion add up, so none is added to one that a lost disk has forgotten.
///
/// A request holds a whole lineup, and a share signs its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion<L = Lineup> {
    /// Under the zero lineup: the asker's time.
    Dated(Millis),
    /// Any other lineup.
    Lineup(L),
}

impl Occasion {
    /// That of a request which is made `now`, under `lineup`.
    pub fn new(now: Millis, lineup: Lineup) -> Self {
        match lineup.is_zero() {
            true => Self::Dated(now),
            false => Self::Lineup(lineup),
        }
    }

    /// What a share says of it.
    pub fn hashed(&self) -> Occasion<Digest> {
        match self {
            Self::Dated(time) => Occasion::Dated(*time),
            Self::Lineup(lineup) => Occasion::Lineup(lineup.id().hash),
        }
    }
}

impl<L: BorshSerialize> BorshSerialize for Occasion<L> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            // The last millisecond of all is the mark. Any date near it is refused as early.
            Self::Dated(time) => BorshSerialize::serialize(time.min(&(Millis::MAX - 1)), writer),
            Self::Lineup(lineup) => BorshSerialize::serialize(&(Millis::MAX, lineup), writer),
        }
    }
}

impl<L: BorshDeserialize + Default + PartialEq> BorshDeserialize for Occasion<L> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let time = Millis::deserialize_reader(reader)?;
        if time != Millis::MAX {
            return Ok(Self::Dated(time));
        }
        let lineup = L::deserialize_reader(reader)?;
        marked::check(lineup != L::default())?;
        Ok(Self::Lineup(lineup))
    }
}
