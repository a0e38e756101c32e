//! Short receipts, among liars.

use crate::fixture::*;
use lantern_protocol::*;
use lantern_short::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;

pub fn sharers(network: &Network) -> Vec<Sharer> {
    let sharer = |id| Sharer::new(network, id, &validator(id));
    network.validators().map(sharer).collect()
}

/// A committee, and a gateway that has all of its keys.
struct Scene {
    network: Network,
    sharers: Vec<Sharer>,
    gateway: Combiner,
}

impl Scene {
    fn new(network: Network) -> Self {
        Self::with(sharers(&network), network)
    }

    /// Each validator certifies the key of its sharer, whoever that was derived from.
    fn with(sharers: Vec<Sharer>, network: Network) -> Self {
        let mut gateway = Combiner::default();
        for (id, sharer) in (0..).zip(&sharers) {
            let key = Signed::new(&network, id, &validator(id), sharer.key().statement.clone());
            gateway.learn(&network, id, &key);
        }
        Self {
            network,
            sharers,
            gateway,
        }
    }

    /// Validator 0 has given this gateway a second key.
    fn two_faced() -> Self {
        let mut sharers = sharers(&network());
        sharers[0] = Sharer::new(&network(), 0, &key(CAROL));
        Self::with(sharers, network())
    }

    fn settled(&self, sequence: u64) -> Settled {
        Settled {
            epoch: self.network.committee().epoch(),
            transfer: transfer(ALICE, sequence, 1250),
            issued: ISSUED,
            occasion: Occasion::Dated(ISSUED + 1_500),
        }
    }

    fn shares(&self, sequence: u64) -> BTreeMap<ValidatorId, BlsSignature> {
        self.shares_of(&self.settled(sequence))
    }

    fn shares_of(&self, settled: &Settled) -> BTreeMap<ValidatorId, BlsSignature> {
        let share = |sharer: &Sharer| sharer.share(&self.network, settled);
        (0..).zip(self.sharers.iter().map(share)).collect()
    }

    fn receipt_under(&mut self, lineup: Lineup) -> ShortReceipt {
        let occasion = Occasion::new(ISSUED, lineup).hashed();
        let settled = Settled {
            occasion,
            ..self.settled(0)
        };
        let shares = self.shares_of(&settled);
        (self.gateway.combine(&self.network, settled, &shares, None)).unwrap()
    }

    fn receipt(&mut self, wanted: Option<&KeyHints>) -> ShortReceipt {
        let (settled, shares) = (self.settled(0), self.shares(0));
        self.gateway
            .combine(&self.network, settled, &shares, wanted)
            .unwrap()
    }
}

fn bad_keys() -> Vec<Bad<Signed<ShortKey>>> {
    let (network, sharers) = (network(), sharers(&network()));
    let good = sharers[0].key();
    let certified = |spoil: &dyn Fn(&mut ShortKey)| {
        Signed::new(&network, 0, &validator(0), spoilt(&good.statement, spoil))
    };
    let at_infinity = |key: &mut ShortKey| {
        (key.key, key.possession) = Default::default();
        (key.key.0[0], key.possession.0[0]) = (0xc0, 0xc0);
    };
    let anothers = sharers[1].key().statement.key;
    vec![
        (
            "another seat",
            spoilt(good, |it| it.signer = 1),
            Invalid::Signature,
        ),
        (
            "no possession",
            certified(&|it| it.key = anothers),
            Invalid::Signature,
        ),
        ("infinity", certified(&at_infinity), Invalid::WeakKey),
        (
            "another epoch",
            certified(&|it| it.epoch += 1),
            Invalid::Signer,
        ),
    ]
}

/// One validator's true share, passed off as a receipt.
fn lone_share(scene: &Scene) -> ShortReceipt {
    let (signature, key) = (scene.shares(0)[&0], scene.sharers[0].key().statement.key);
    let Digest([low, high, ..]) = Digest::of(&[b"lantern/key-hint", &key.0, &signature.0]);
    ShortReceipt {
        settled: scene.settled(0),
        signature,
        signers: KeyHints(vec![u16::from_le_bytes([low, high]), 0, 0, 0]),
    }
}

/// A receipt by the first three of these `sharers`, whoever they are.
pub fn signed_by(sharers: Vec<Sharer>) -> ShortReceipt {
    let mut scene = Scene::with(sharers, network());
    let (settled, mut shares) = (scene.settled(0), scene.shares(0));
    shares.remove(&3);
    (scene
        .gateway
        .combine(&scene.network, settled, &shares, None))
    .unwrap()
}

pub fn vectors() -> Value {
    let (mut scene, mut other) = (Scene::new(network()), Scene::two_faced());
    let under_lineup = scene.receipt_under(crate::lineups::lineup());
    let (receipt, keys) = (scene.receipt(None), scene.gateway.keys());
    let bad_key = |(name, key, _): Bad<_>| json!({ "name": name, "json": key });
    json!({
        "keys": keys.list().keys,
        "bad_keys": Value::from_iter(bad_keys().into_iter().map(bad_key)),
        "transfer": receipt.settled.transfer,
        "issued": ISSUED,
        "dated": ISSUED + 1_500,
        "shares": Vec::from_iter(scene.shares(0).into_values()),
        "code": receipt.to_code(),
        "code_under_lineup": under_lineup.to_code(),
        "no_quorum": lone_share(&scene).to_code(),
        "till_hints": keys.hints(&network(), receipt.settled.transfer.reference).to_code(),
        "second_key": { "json": other.gateway.keys().list().keys[0], "code": other.receipt(None).to_code() },
        "signed_transfer": signed(ALICE, 0, 1250).to_code(),
    })
}

#[test]
fn thirty_three_false_shares_cost_one_search_and_the_code_fits_in_700_bytes() {
    let mut scene = Scene::new(Network::new(genesis(100)).unwrap());
    let for_another = scene.shares(9);
    for sequence in 0..3 {
        let (settled, mut shares) = (scene.settled(sequence), scene.shares(sequence));
        for liar in (0..99).step_by(3) {
            let lies = [for_another[&liar], BlsSignature([0xff; 48])];
            shares.insert(liar, lies[usize::from(liar % 2)]);
        }
        let Scene {
            network, gateway, ..
        } = &mut scene;
        let receipt = gateway.combine(network, settled, &shares, None).unwrap();
        assert_eq!(gateway.keys().verify(network, &receipt), Ok(settled));
        assert_eq!((gateway.searches(), gateway.liars().len()), (1, 33));
        assert_eq!(
            (encode(&receipt).len(), receipt.to_code().len()),
            (372, 501)
        );

        shares.remove(&1);
        assert_eq!(gateway.combine(network, settled, &shares, None), None);
    }
}

#[test]
fn a_short_receipt_with_any_byte_changed_or_without_a_quorum_is_refused() {
    let mut scene = Scene::new(network());
    let (receipt, keys) = (scene.receipt(None), scene.gateway.keys());
    let bytes = encode(&receipt);
    for at in 0..bytes.len() {
        let altered = decode(&spoilt(&bytes, |bytes| bytes[at] ^= 1));
        assert!(
            !altered.is_ok_and(|it| keys.verify(&scene.network, &it).is_ok()),
            "byte {at}"
        );
    }
    assert!(keys.verify(&foreign_network(), &receipt).is_err());
    assert_eq!(
        keys.verify(&scene.network, &lone_share(&scene)),
        Err(Invalid::Quorum.into())
    );

    let code = receipt.to_code();
    assert_eq!(
        ShortReceipt::from_code(&format!(" {code}\r\n")),
        Ok(receipt)
    );
    assert!((0..code.len()).all(|end| ShortReceipt::from_code(&code[..end]).is_err()));
}

#[test]
fn a_short_receipt_under_a_lineup_verifies_with_the_same_keys_and_covers_its_hash() {
    let mut scene = Scene::new(network());
    let (dated, receipt) = (
        scene.receipt(None),
        scene.receipt_under(crate::lineups::lineup()),
    );
    let verify = |bytes: &[u8]| {
        scene
            .gateway
            .keys()
            .verify(&network(), &decode(bytes).ok()?)
            .ok()
    };
    let bytes = encode(&receipt);
    assert_eq!(
        (verify(&bytes), bytes.len()),
        (Some(receipt.settled), encode(&dated).len() + 32)
    );
    for at in 0..bytes.len() {
        assert_eq!(
            verify(&spoilt(&bytes, |bytes| bytes[at] ^= 1)),
            None,
            "byte {at}"
        );
    }
}

#[test]
fn a_key_needs_its_validators_word_and_a_proof_of_possession() {
    for (name, key, reason) in bad_keys() {
        let mut gateway = Combiner::default();
        gateway.learn(&network(), 0, &key);
        assert_eq!((gateway.keys().seats(), gateway.liars().len()), (0, 1));
        let learnt = ShortKeys::default().learn_all(&network(), &KeyList { keys: vec![key] });
        assert_eq!(learnt, Err(reason), "{name}");
    }
}

#[test]
fn a_till_that_lacks_a_key_or_has_a_liars_other_one_names_its_own() {
    let (network, mut scene) = (network(), Scene::two_faced());
    let (settled, unasked) = (scene.settled(0), scene.receipt(None));
    let saved = Scene::new(network.clone()).gateway.keys().list().keys;
    for keys in [saved[1..].to_vec(), saved] {
        let mut till = ShortKeys::default();
        till.learn_all(&network, &KeyList { keys }).unwrap();
        assert_eq!(till.verify(&network, &unasked), Err(Refusal::UnknownKey(0)));

        let asked = scene.receipt(Some(&till.hints(&network, settled.transfer.reference)));
        assert_eq!(till.verify(&network, &asked), Ok(settled));

        till.learn_all(&network, &scene.gateway.keys().list())
            .unwrap();
        assert_eq!(till.verify(&network, &unasked), Ok(settled));
    }
}
