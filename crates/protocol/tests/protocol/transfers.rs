//! Transfers, proofs of equivocation, and the genesis that they are signed under.

use crate::fixture::*;
use lantern_protocol::{Invalid::*, *};
use serde_json::json;

pub fn bad() -> Vec<Bad<SignedTransfer>> {
    let good = signed(ALICE, 0, 1250);
    let sign = |transfer: Transfer| transfer.sign(&network(), &key(ALICE));
    // The zero key has small order, so under ZIP-215 the zero signature is its own on any message.
    let weak = Address::default();
    let signature = Default::default();
    vec![
        (
            "signed by another key",
            good.transfer.sign(&network(), &key(BOB)),
            Invalid::Signature,
        ),
        (
            "signed for another network",
            good.transfer.sign(&foreign_network(), &key(ALICE)),
            Invalid::Signature,
        ),
        (
            "the amount was changed",
            spoilt(&good, |copy| copy.transfer.amount += 1),
            Invalid::Signature,
        ),
        (
            "replayed in the next slot",
            spoilt(&good, |copy| copy.transfer.sequence += 1),
            Invalid::Signature,
        ),
        ("the amount is zero", signed(ALICE, 0, 0), ZeroAmount),
        ("the sequence is 2^53", signed(ALICE, 1 << 53, 1), Sequence),
        (
            "the recipient has small order",
            sign(Transfer {
                recipient: weak,
                ..good.transfer
            }),
            WeakKey,
        ),
        (
            "the sender has small order",
            SignedTransfer {
                transfer: Transfer {
                    sender: weak,
                    ..good.transfer
                },
                signature,
            },
            WeakKey,
        ),
    ]
}

pub fn equivocation() -> Equivocation {
    Equivocation {
        first: signed(BOB, 5, 10),
        second: signed(BOB, 5, 20),
    }
}

#[test]
fn transfers_at_the_limits_verify() {
    for signed in [
        signed(ALICE, 0, 1),
        signed(ALICE, (1 << 53) - 1, u64::MAX),
        signed(CAROL, 0, 1),
    ] {
        assert_eq!(signed.verify(&network()), Ok(()));
        assert_eq!(
            serde_json::from_value::<SignedTransfer>(json!(signed)).unwrap(),
            signed
        );
    }
}

#[test]
fn bad_transfers_are_refused_alone_and_among_good_ones() {
    assert_refused(bad());
    for (name, bad, reason) in bad() {
        let all = [signed(BOB, 0, 1), bad, signed(BOB, 1, 1)];
        assert_eq!(
            SignedTransfer::verify_all(&network(), &all),
            Err(reason),
            "{name}"
        );
    }
}

#[test]
fn no_bit_can_be_changed_added_or_dropped() {
    let network = network();
    let bytes = encode(&signed(ALICE, 0, 1250));
    for bit in 0..8 * bytes.len() {
        let forged: SignedTransfer =
            decode(&spoilt(&bytes, |copy| copy[bit / 8] ^= 1 << (bit % 8))).unwrap();
        assert!(forged.verify(&network).is_err(), "bit {bit}");
    }
    assert_eq!(decode::<SignedTransfer>(&bytes[1..]), Err(Encoding));
    assert_eq!(
        decode::<SignedTransfer>(&[&bytes[..], &[0]].concat()),
        Err(Encoding)
    );
}

#[test]
fn malformed_json_is_refused() {
    let fields = [
        ("amount", json!("18446744073709551616")),
        ("amount", json!("-1")),
        ("amount", json!("1.5")),
        ("amount", json!(1)),
        ("sequence", json!(-1)),
        ("recipient", json!("lp1")),
        ("reference", json!("00")),
        ("reference", json!(null)),
        ("memo", json!("not signed")),
    ];
    for (field, value) in fields {
        let text = spoilt(&json!(transfer(ALICE, 0, 1)), |copy| copy[field] = value);
        assert!(
            serde_json::from_value::<Transfer>(text.clone()).is_err(),
            "{text}"
        );
    }
}

#[test]
fn nobody_can_be_framed_for_equivocating() {
    let good = equivocation();
    assert_eq!(good.verify(&network()), Ok(()));
    let with = |second| Equivocation { second, ..good };
    assert_refused(vec![
        ("the same transfer twice", with(good.first), NoConflict),
        (
            "two signatures",
            with(SignedTransfer {
                transfer: good.first.transfer,
                ..good.second
            }),
            NoConflict,
        ),
        ("two sequences", with(signed(BOB, 6, 20)), NoConflict),
        ("two senders", with(signed(ALICE, 5, 20)), NoConflict),
        (
            "a forgery",
            with(spoilt(&good.second, |copy| copy.transfer.amount += 1)),
            Invalid::Signature,
        ),
        (
            "two networks",
            with(good.second.transfer.sign(&foreign_network(), &key(BOB))),
            Invalid::Signature,
        ),
    ]);
}

#[test]
fn a_bad_genesis_makes_no_network() {
    let good = genesis(4);
    let cases = [
        (spoilt(&good, |copy| copy.version = 2), Version),
        (genesis(3), Size),
        (
            spoilt(&good, |copy| {
                copy.validators[1].key = copy.validators[0].key
            }),
            Order,
        ),
        (
            spoilt(&good, |copy| copy.validators[1].key = Address::default()),
            WeakKey,
        ),
        (spoilt(&good, |copy| copy.decimals = 19), Parameter),
        (spoilt(&good, |copy| copy.asset = "US D".into()), Parameter),
        (spoilt(&good, |copy| copy.parameters.skew_ms = 0), Parameter),
        (
            spoilt(&good, |copy| copy.parameters.chunk_accounts = 0),
            Parameter,
        ),
    ];

    for (genesis, reason) in cases {
        assert_eq!(Network::new(genesis).err(), Some(reason));
    }
}

#[test]
fn any_two_quorums_share_an_honest_validator() {
    let all = genesis(130);
    for size in 4..=130 {
        let network = Network::new(spoilt(&all, |copy| copy.validators.truncate(size))).unwrap();
        assert!(2 * network.quorum() - size > network.faults());
        assert!(
            network.quorum() <= size - network.faults(),
            "the honest alone make a quorum"
        );
    }
}

#[test]
fn remembering_good_signatures_changes_no_verdict() {
    // With so few places, good and bad share them.
    let network = network().with_signature_cache(2);
    let good = signed(ALICE, 0, 1250);
    for _ in 0..2 {
        for (why, transfer, invalid) in bad() {
            assert_eq!(good.verify(&network), Ok(()));
            assert_eq!(
                SignedTransfer::verify_all(&network, [&good, &transfer]),
                Err(invalid),
                "{why}"
            );
        }
    }
}

#[test]
fn a_list_of_transfers_is_verified_only_if_each_is() {
    let list = |second| vec![signed(BOB, 0, 1), second];
    assert_eq!(list(signed(ALICE, 0, 1)).verify(&network()), Ok(()));

    let cases = bad()
        .into_iter()
        .map(|(name, bad, reason)| (name, list(bad), reason));
    assert_refused(cases.collect());
}
