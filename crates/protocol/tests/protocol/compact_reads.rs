//! Compact proofs of reads, and which proposals may be signed.

use crate::{
    fixture::*,
    lanes,
    reads::{self, counters, proof, query},
};
use lantern_protocol::{Invalid::*, *};
use serde_json::{Value, json};

/// The same witnesses, in falling order of signer.
fn compact(proof: &ReadProof) -> CompactProof {
    let witnesses = proof.witnesses.iter().rev();
    let group = |it: &Witness| (it.counters, it.path.clone(), [(it.signer, it.signature)]);
    let place = (proof.leaf as u16, proof.leaves);
    CompactProof::new(proof.committee, place, witnesses.map(group))
}

fn compact_lanes(proof: &LaneProof) -> CompactProof {
    let group = |it: &LaneWitness| (it.counters, it.path.clone(), [(it.signer, it.signature)]);
    CompactProof::new(0, (0, 1), proof.witnesses.iter().map(group))
}

fn good() -> Vec<(&'static str, CompactProof, Balance)> {
    let each = |(name, proof, balance)| (name, compact(&proof), balance);
    reads::good().into_iter().map(each).collect()
}

fn bad() -> Vec<Bad<CompactProof>> {
    let honest = counters(2, 1000, 300);
    let of = |said: &[Counters]| compact(&proof(&network(), said));
    let (three, alike) = (proof(&network(), &[honest; 3]), of(&[honest; 3]));
    // The last witness ends in its count of changes, which is zero.
    let changed = |index: u8, word: [u8; 8]| {
        spoilt(&alike, |copy| {
            copy.0.pop();
            copy.0.extend([1, index].iter().chain(&word));
        })
    };
    let twice = spoilt(&three, |copy| copy.witnesses[1] = copy.witnesses[0].clone());
    let foreign = compact(&proof(&foreign_network(), &[honest; 3]));
    vec![
        ("no witness", of(&[]), Quorum),
        ("two that agree", of(&[honest; 2]), Quorum),
        ("one witness twice", compact(&twice), Order),
        ("another network", foreign, Invalid::Signature),
        ("next is 2^53", of(&[counters(1 << 53, 0, 0); 3]), Sequence),
        ("a changed path", changed(6, [1; 8]), Invalid::Signature),
        ("a word beyond the path", changed(14, [1; 8]), Size),
        (
            "padding that is not zero",
            changed(5, [0, 1, 0, 0, 0, 0, 0, 0]),
            Encoding,
        ),
        (
            "a flag of two",
            changed(5, [2, 0, 0, 0, 0, 0, 0, 0]),
            Encoding,
        ),
        (
            "a byte too many",
            spoilt(&alike, |copy| copy.0.push(0)),
            Encoding,
        ),
        (
            "a byte too few",
            spoilt(&alike, |copy| _ = copy.0.pop()),
            Encoding,
        ),
        (
            "the leaf is beyond the tree",
            spoilt(&alike, |copy| copy.0[0] = 3),
            Size,
        ),
    ]
}

pub fn vectors() -> Value {
    let good = good().into_iter().map(|(name, proof, balance)| {
        json!({ "name": name, "bytes": hex::encode(proof.0), "result": balance.counters, "balance": balance.amount.to_string() })
    });
    let bad = bad().into_iter().map(|(name, proof, reason)| {
        json!({ "name": name, "bytes": hex::encode(proof.0), "reason": reason.to_string() })
    });
    let lane = hex::encode(compact_lanes(&lanes::proof()).0);
    json!({ "good": Value::from_iter(good), "bad": Value::from_iter(bad), "lane": lane })
}

#[test]
fn it_needs_a_quorum_as_any_proof_does() {
    for (name, proof, balance) in good() {
        let read = proof.read(&network(), &query()).map(|read| read.0);
        assert_eq!(read, Ok(balance), "{name}");
        let nonce = Nonce::default();
        let stale = proof.read(&network(), &Query { nonce, ..query() });
        assert_eq!(stale.err(), Some(Invalid::Signature), "{name}");
    }
    for (name, proof, reason) in bad() {
        assert_eq!(
            proof.read(&network(), &query()).err(),
            Some(reason),
            "{name}"
        );
    }
}

#[test]
fn it_stands_for_the_same_proof_of_a_lane() {
    let (whole, query) = (lanes::proof(), lanes::query());
    let balance = whole.verify(&network(), &query).unwrap();
    let read = compact_lanes(&whole).read_lane(&network(), &query);
    assert_eq!(read, Ok((balance, whole.clone())));
}

#[test]
fn every_leaf_of_every_small_tree_has_one() {
    for leaves in (1..=17).chain([MAX_QUERIES]) {
        let read = Read::new(vec![query(); leaves]);
        let said = Vec::from_iter((0..leaves).map(|leaf| counters(0, leaf as u128, 0)));
        let tree = read.tree(&said);
        let sign = |id| Signed::new(&network(), id, &validator(id), read.result(tree.root()));
        let signers = [0, 1, 2].map(|id| (id, sign(id).signature));
        for leaf in (0..leaves).rev().take(17) {
            let place = (leaf as u16, leaves as u16);
            let proof = CompactProof::new(0, place, [(said[leaf], tree.path(leaf), signers)]);
            assert!(proof.0.len() <= CompactProof::length(3, leaves));
            assert_eq!(
                proof.read(&network(), &query()).unwrap().0.amount,
                leaf as u128
            );
        }
    }
}

#[test]
fn a_proposal_may_differ_from_both_ends_only_if_nothing_but_credits_came_between() {
    let first = counters(1, 10, 5);
    for (now, proposed, may_sign) in [
        (counters(1, 20, 5), counters(1, 9, 5), false),
        (counters(1, 20, 5), counters(1, 10, 5), true),
        (counters(1, 20, 5), counters(1, 15, 5), true),
        (counters(1, 20, 5), counters(1, 21, 5), false),
        (counters(1, 20, 5), counters(0, 15, 5), false),
        (counters(1, 20, 5), counters(1, 15, 4), false),
        (counters(2, 20, 15), first, true),
        (counters(2, 20, 15), counters(2, 20, 15), true),
        (counters(2, 20, 15), counters(1, 20, 5), false),
        (counters(2, 20, 15), counters(2, 15, 15), false),
    ] {
        assert_eq!(proposed.is_between(&first, &now), may_sign, "{proposed:?}");
    }

    // Credits go to the highest row, and to no closed one.
    for (lane_next, gains) in [(1 << 40, 1), (7, 0)] {
        let after = |credits: u64, gains: u64| LaneCounters {
            lane_next,
            lane_balance: 3 + credits * gains,
            next: 1 << 40,
            credited: (10 + credits).into(),
            ..LaneCounters::default()
        };
        let (first, now) = (after(0, gains), after(9, gains));
        assert!(after(4, gains).is_between(&first, &now));
        assert!(!after(4, 1 - gains).is_between(&first, &now));
    }
}
