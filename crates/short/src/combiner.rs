//! Adding shares up, when some may be false.
//!
//! To check a sum costs as much as to check one share. So shares are checked one by one only when their sum is wrong, and
//! whoever sent a false one is never heard again. An honest validator sends none, and the honest are a quorum.

use crate::{
    KeyHints, KeyList, SIGNING, Settled, ShortKeys, ShortReceipt,
    keys::{Checked, is_signed},
};
use blst::min_sig::AggregateSignature;
use lantern_protocol::{BlsSignature, Invalid, Network, ShortKey, Signed, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// What a gateway remembers between short receipts: each validator's first key, and who has lied.
#[derive(Default)]
pub struct Combiner {
    keys: ShortKeys,
    liars: BTreeSet<ValidatorId>,
    searches: usize,
    /// The number of the committee that those lied in.
    committee: u16,
}

type Offer<'a> = (ValidatorId, (&'a Checked, &'a BlsSignature));

impl Combiner {
    /// Turns to the newest committee, and returns its number. Only what is heard in that one may be passed to it.
    pub fn follow(&mut self, network: &Network) -> u16 {
        let newest = network.committee().number();
        if std::mem::replace(&mut self.committee, newest) != newest {
            self.liars.clear();
        }
        newest
    }

    /// Takes the key that the validator in `seat` sent, unless it has sent one before.
    pub fn learn(&mut self, network: &Network, seat: ValidatorId, key: &Signed<ShortKey>) {
        if self.lacks_key(network, seat)
            && (key.signer != seat || self.keys.learn(network, key).is_err())
        {
            self.liars.insert(seat);
        }
    }

    /// Takes each sound key of a saved `list`, whichever committee's it is. Fails if there is another.
    pub fn recall(&mut self, network: &Network, list: &KeyList) -> Result<(), Invalid> {
        let verdicts = list.keys.iter().map(|key| self.keys.learn(network, key));
        Vec::from_iter(verdicts).into_iter().collect()
    }

    /// Whether to ask the validator in `seat` for its key.
    pub fn lacks_key(&self, network: &Network, seat: ValidatorId) -> bool {
        self.keys.of(network.committee(), seat).next().is_none() && !self.liars.contains(&seat)
    }

    /// The keys that its receipts are made with.
    pub fn keys(&self) -> &ShortKeys {
        &self.keys
    }

    /// Who has sent a false key or share.
    pub fn liars(&self) -> &BTreeSet<ValidatorId> {
        &self.liars
    }

    /// How often it has had to check shares one by one.
    pub fn searches(&self) -> usize {
        self.searches
    }

    /// A valid receipt, if a quorum of `shares` are true, and are by keys that are `wanted`.
    pub fn combine(
        &mut self,
        network: &Network,
        settled: Settled,
        shares: &BTreeMap<ValidatorId, BlsSignature>,
        wanted: Option<&KeyHints>,
    ) -> Option<ShortReceipt> {
        let salt = settled.transfer.reference.0;
        let offers = shares.iter().filter_map(|(&seat, share)| {
            let key = self.keys.of(network.committee(), seat).next()?;
            let is_wanted = wanted.is_none_or(|wanted| wanted.names(&salt, seat, key.bytes()));
            (is_wanted && !self.liars.contains(&seat)).then_some((seat, (key, share)))
        });
        let mut offers: Vec<Offer<'_>> = offers.collect();
        if let Some(receipt) = self.add(network, settled, offers.get(..network.quorum())?) {
            return Some(receipt);
        }

        self.searches += 1;
        let message = settled.message(network);
        let is_false =
            |(_, (key, share)): &mut Offer<'_>| !is_signed(&[&key.point], SIGNING, &message, share);
        (self.liars).extend(offers.extract_if(.., is_false).map(|(seat, _)| seat));
        self.add(network, settled, offers.get(..network.quorum())?)
    }

    /// The sum of `offers`, if it verifies.
    fn add(
        &self,
        network: &Network,
        settled: Settled,
        offers: &[Offer<'_>],
    ) -> Option<ShortReceipt> {
        let offers = BTreeMap::from_iter(offers.iter().copied());
        let shares = Vec::from_iter(offers.values().map(|(_, share)| &share.0[..]));
        let sum = AggregateSignature::aggregate_serialized(&shares, false).ok()?;
        let signature = BlsSignature(sum.to_signature().compress());

        let key_of = |seat| offers.get(&seat).map(|(key, _)| key.bytes());
        let receipt = ShortReceipt {
            settled,
            signature,
            signers: KeyHints::new(network, &signature.0, key_of),
        };
        (self.keys.verify(network, &receipt).is_ok()).then_some(receipt)
    }
}
