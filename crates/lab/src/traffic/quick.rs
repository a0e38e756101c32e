//! Signs many transfers at once, with no multiplication on the curve for any of them.
//!
//! An ordinary signer needs three: for the sender's address, the recipient's, and the nonce. Here addresses come from a
//! [directory](wallets::Directory), and each nonce is the last plus one, which takes one addition. The signatures are valid and all differ, and a
//! verifier has as much to do as for any others. **Such nonces reveal the keys,** which in the lab are public anyway.

use crate::wallets::{self, Wallet};
use curve25519_dalek::{EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT};
use lantern_protocol::{Network, Signature, SignedTransfer, Transfer};
use sha2::{Digest, Sha512};

/// What comes before a transfer's message: the length of its domain, and the domain.
const FRAME: &[u8] = b"\x10lantern/transfer";
/// This many nonces share the inversion that it takes to write them out.
const GROUP: usize = 64;

/// Signs each of `transfers` with the key of its wallet.
pub fn sign_all(network: &Network, transfers: &[(Wallet, Transfer)]) -> Vec<SignedTransfer> {
    let mut signed = Vec::with_capacity(transfers.len());
    let Some((_, first)) = transfers.first() else {
        return signed;
    };
    let id = network.id().0;
    let mut nonce = hash_to_scalar(&[&id, &first.to_bytes()]);
    let mut point = EdwardsPoint::mul_base(&nonce);

    for group in transfers.chunks(GROUP) {
        let points = [(); GROUP].map(|()| {
            point += ED25519_BASEPOINT_POINT;
            point
        });
        for (&(wallet, transfer), commitment) in
            group.iter().zip(EdwardsPoint::compress_batch(&points))
        {
            nonce += Scalar::ONE;
            let challenge = hash_to_scalar(&[
                &commitment.0,
                &transfer.sender.0,
                FRAME,
                &id,
                &transfer.to_bytes(),
            ]);
            let mut signature = Signature([0; 64]);
            signature.0[..32].copy_from_slice(&commitment.0);
            signature.0[32..]
                .copy_from_slice((nonce + challenge * wallets::secret(wallet)).as_bytes());
            signed.push(SignedTransfer {
                transfer,
                signature,
            });
        }
    }
    signed
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    let hash = parts.iter().fold(Sha512::new(), Sha512::chain_update);
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

#[test]
fn the_signatures_verify_and_no_two_share_a_nonce() {
    use crate::{testnet::Shape, wallets::Directory};
    use clap::{Args, FromArgMatches};
    use lantern_protocol::Verify;

    let words = ["lab", "--validators=4", "--wallets=100"];
    let shape = Shape::augment_args(clap::Command::new("lab")).get_matches_from(words);
    let spec = Shape::from_arg_matches(&shape)
        .unwrap()
        .on_paper(1)
        .unwrap();
    let cache = tempfile::tempdir().unwrap();
    let directory = Directory::open(&spec.funds.list_addresses(cache.path()).unwrap());
    let state = spec.funds.opening(cache.path()).unwrap().state;
    let network = spec.folder(state).unwrap().network;

    // Some of the wallets are beyond the directory.
    let payment = |wallet| {
        let transfer = wallets::self_payment(&network, wallet).transfer;
        assert_eq!(directory.address(wallet), transfer.sender);
        (wallet, transfer)
    };
    let signed = sign_all(&network, &Vec::from_iter((0..150).map(payment)));
    assert!(signed.iter().all(|signed| signed.verify(&network).is_ok()));
    let nonces = signed.iter().map(|signed| &signed.signature.0[..32]);
    assert_eq!(std::collections::BTreeSet::from_iter(nonces).len(), 150);

    let unlisted = tempfile::tempdir().unwrap();
    assert_eq!(spec.funds.opening(unlisted.path()).unwrap().state, state);
}
