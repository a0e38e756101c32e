//! The validators' keys for short receipts, and verifying with them.

use crate::{KeyHints, POSSESSING, SIGNING, Settled, ShortReceipt};
use blst::{
    BLST_ERROR::BLST_SUCCESS,
    min_sig::{PublicKey, Signature},
};
use lantern_protocol::{
    BlsKey, BlsSignature, Committee, Generation, Invalid, Network, Reference, ShortKey, Signed,
    ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// An honest validator has one key. A liar could certify them without end.
const KEYS_PER_SEAT: usize = 2;

/// Keys as a gateway lists them, and as a file keeps them. Each proves itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    /// The keys. A validator that could not be reached has none.
    pub keys: Vec<Signed<ShortKey>>,
}

impl KeyList {
    /// Its name in a network folder.
    pub const FILE: &str = "short-keys.json";
}

/// Why a short receipt is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It proves nothing.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// It cannot be judged with these keys.
    #[error("it was altered, or else the saved list lacks a key of validator {0}")]
    UnknownKey(ValidatorId),
}

/// Keys that have been checked against one network's committee.
#[derive(Clone, Debug, Default)]
pub struct ShortKeys(BTreeMap<ValidatorId, Vec<Checked>>);

#[derive(Clone, Debug)]
pub(crate) struct Checked {
    certified: Signed<ShortKey>,
    /// That of the validator's key which certified it.
    generation: Generation,
    pub point: PublicKey,
}

impl Checked {
    pub fn bytes(&self) -> &BlsKey {
        &self.certified.statement.key
    }
}

impl ShortKeys {
    /// Checks and adds the keys of `list`, as far as the first that is invalid. Each new one takes over a millisecond.
    pub fn learn_all(&mut self, network: &Network, list: &KeyList) -> Result<(), Invalid> {
        (list.keys.iter()).try_for_each(|key| self.learn(network, key))
    }

    pub(crate) fn learn(
        &mut self,
        network: &Network,
        certified: &Signed<ShortKey>,
    ) -> Result<(), Invalid> {
        let (seat, claimed) = (certified.signer, &certified.statement);
        let known = self.0.get(&seat).map_or(&[][..], Vec::as_slice);
        if known.iter().any(|it| it.certified == *certified) {
            return Ok(());
        }

        if claimed.epoch != network.committee().epoch() {
            return Err(Invalid::Signer);
        }
        let generation = certified.generation(network)?;
        let known = known.iter().filter(|it| it.generation == generation);
        if known.clone().count() >= KEYS_PER_SEAT
            || known.clone().any(|it| *it.bytes() == claimed.key)
        {
            return Ok(());
        }
        let point = PublicKey::key_validate(&claimed.key.0).or(Err(Invalid::WeakKey))?;
        if !is_signed(&[&point], POSSESSING, &claimed.key.0, &claimed.possession) {
            return Err(Invalid::Signature);
        }

        let certified = certified.clone();
        (self.0.entry(seat).or_default()).push(Checked {
            certified,
            generation,
            point,
        });
        Ok(())
    }

    /// All of them, to be saved.
    pub fn list(&self) -> KeyList {
        let keys = self.0.values().flatten().map(|it| it.certified.clone());
        KeyList {
            keys: keys.collect(),
        }
    }

    /// How many validators it has a key of. One that has been replaced counts too.
    pub fn seats(&self) -> usize {
        self.0.len()
    }

    /// How many of the newest committee it has a key of.
    pub fn seats_in_office(&self, network: &Network) -> usize {
        self.hints(network, Reference::default()).seats().count()
    }

    /// What a till tells the payer of `reference`, so as to get a short receipt that these keys verify.
    pub fn hints(&self, network: &Network, reference: Reference) -> KeyHints {
        let first = |seat| {
            self.of(network.committee(), seat)
                .next()
                .map(Checked::bytes)
        };
        KeyHints::new(network, &reference.0, first)
    }

    /// Those of them that a till named in its `hints` for `reference`.
    pub fn named(&self, hints: &KeyHints, reference: Reference) -> Self {
        let mut named = self.clone();
        named.0.retain(|&seat, keys| {
            keys.retain(|key| hints.names(&reference.0, seat, key.bytes()));
            !keys.is_empty()
        });
        named
    }

    /// What `receipt` proves. The caller must still see that it pays for this sale, and has not been used before.
    pub fn verify(&self, network: &Network, receipt: &ShortReceipt) -> Result<Settled, Refusal> {
        let ShortReceipt {
            settled,
            signature,
            signers,
        } = receipt;
        if settled.epoch != network.committee().epoch() || signers.0.len() != network.size() {
            return Err(Invalid::Signer.into());
        }
        if signers.seats().count() < network.quorum() {
            return Err(Invalid::Quorum.into());
        }

        // It names no committee. But its signers must all have sat in one, since each has `f` liars of its own.
        let points_in = |committee: &Committee| {
            let points = signers.seats().map(|seat| {
                let is_named = |key: &&Checked| signers.names(&signature.0, seat, key.bytes());
                let key = self.of(committee, seat).find(is_named);
                key.map(|key| &key.point).ok_or(Refusal::UnknownKey(seat))
            });
            points.collect::<Result<Vec<_>, _>>()
        };
        // A later key of a seat may have the same hint, by chance or by choice. So each committee that fits is tried.
        let mut fitting = Vec::from_iter(network.committees().filter_map(|it| points_in(it).ok()));
        fitting.dedup();
        if fitting.is_empty() {
            points_in(network.committee())?;
        }
        let message = settled.message(network);
        match (fitting.iter()).any(|points| is_signed(points, SIGNING, &message, signature)) {
            true => Ok(*settled),
            false => Err(Invalid::Signature.into()),
        }
    }

    /// Those of the validator that has `seat` in `committee`.
    pub(crate) fn of(
        &self,
        committee: &Committee,
        seat: ValidatorId,
    ) -> impl Iterator<Item = &Checked> + use<'_> {
        let generation = committee.generation(seat);
        (self.0.get(&seat).into_iter().flatten()).filter(move |it| it.generation == generation)
    }
}

/// Whether `signature` is in its group, and is the sum of one by each of `keys`, which have been validated.
pub(crate) fn is_signed(
    keys: &[&PublicKey],
    suite: &[u8],
    message: &[u8],
    signature: &BlsSignature,
) -> bool {
    Signature::uncompress(&signature.0)
        .is_ok_and(|sum| sum.fast_aggregate_verify(true, message, suite, keys) == BLST_SUCCESS)
}
