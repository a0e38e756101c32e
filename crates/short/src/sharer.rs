//! A validator's secret key for short receipts.

use crate::{POSSESSING, SIGNING, Settled};
use blst::min_sig;
use lantern_protocol::{BlsKey, BlsSignature, Network, SecretKey, ShortKey, Signed, ValidatorId};
use zeroize::Zeroizing;

/// Makes one validator's shares.
pub struct Sharer {
    secret: min_sig::SecretKey,
    certified: Signed<ShortKey>,
}

impl Sharer {
    /// Derives the key from the validator's own, so there is nothing more to keep, and it never changes.
    pub fn new(network: &Network, me: ValidatorId, own: &SecretKey) -> Self {
        // Ed25519 is deterministic, and this signature is never shown. So it is a secret that only the seed gives.
        let seed = Zeroizing::new(own.sign("lantern/short-secret", &network.id().0).0);
        let secret = min_sig::SecretKey::key_gen(&*seed, &[]).expect("the seed is long enough");

        let key = BlsKey(secret.sk_to_pk().compress());
        let statement = ShortKey {
            epoch: network.committee().epoch(),
            key,
            possession: BlsSignature(secret.sign(&key.0, POSSESSING, &[]).compress()),
        };
        Self {
            secret,
            certified: Signed::new(network, me, own, statement),
        }
    }

    /// The public half, certified by the validator.
    pub fn key(&self) -> &Signed<ShortKey> {
        &self.certified
    }

    /// Signs `settled`. The share must not leave until that is true, and on the disk.
    pub fn share(&self, network: &Network, settled: &Settled) -> BlsSignature {
        let share = self.secret.sign(&settled.message(network), SIGNING, &[]);
        BlsSignature(share.compress())
    }
}
