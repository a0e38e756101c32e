//! Proofs of reads, in which one witness of three signs whatever counters it likes.

use crate::samples::{NETWORK, lane_query, query, signed, transfer};
use borsh::BorshDeserialize as _;
use lantern_client::Draft;
use lantern_protocol::*;
use serde_json::{Value, json};

const TRUTH: LaneCounters = LaneCounters {
    lane_next: 1,
    lane_balance: 193,
    lane_debited: 7,
    next: 1,
    credited: 200,
    debited: 7,
    paid: 7,
    held: 0,
    undecided: false,
};

fn plain(
    LaneCounters {
        next,
        credited,
        debited,
        undecided,
        ..
    }: LaneCounters,
) -> Counters {
    Counters {
        next,
        credited,
        debited,
        undecided,
    }
}

/// Each witness's signature on its counters, as the only leaf of a read.
fn witnesses<Q: Question>(
    query: Q,
    counters: [Q::Counters; 3],
) -> impl Iterator<Item = (ValidatorId, Q::Counters, Signature)> {
    (0..).zip(counters).map(move |(signer, counters)| {
        let root = merkle::leaf(&encode(&(query, counters)));
        (
            signer,
            counters,
            signed(signer, Q::result(0, 1, root)).signature,
        )
    })
}

fn lane_proof(query: LaneQuery, lie: LaneCounters) -> LaneProof {
    let witness = |(signer, counters, signature)| LaneWitness {
        signer,
        counters,
        path: Vec::new(),
        signature,
    };
    let witnesses = witnesses(query, [lie, TRUTH, TRUTH]).map(witness).collect();
    LaneProof {
        leaf: 0,
        leaves: 1,
        witnesses,
        committee: 0,
    }
}

fn many_proof(lie: LaneCounters) -> ManyProof {
    let answer = |(signer, counters, signature)| (signer, vec![counters], Vec::new(), signature);
    let witnesses = witnesses(query(), [lie, TRUTH, TRUTH].map(plain));
    ManyProof::new(0, 0, 1, witnesses.map(answer))
}

pub fn many_query() -> ManyQuery {
    ManyQuery {
        nonce: query().nonce,
        accounts: vec![query().account],
    }
}

fn draft(lie: LaneCounters, amount: u8) -> Value {
    let transfer = transfer([1, 1, 2, amount]).transfer;
    let proof = lane_proof(
        LaneQuery {
            lane: 0,
            ..lane_query()
        },
        lie,
    );
    json!({"transfer": transfer, "nonce": query().nonce, "proof": proof})
}

/// The liar can spoil a proof, or flag it as undecided. It cannot change a number, or get an unfunded draft signed.
pub fn proofs(mut bytes: &[u8]) {
    let Ok(lie) = LaneCounters::deserialize(&mut bytes) else {
        return;
    };
    let expected = LaneCounters {
        undecided: lie.undecided,
        ..TRUTH
    };
    if let Ok(balance) = lane_proof(lane_query(), lie).verify(&NETWORK, &lane_query()) {
        assert_eq!((balance.counters, balance.amount), (expected, 193));
    }
    if let Ok(balances) = many_proof(lie).verify(&NETWORK, &many_query()) {
        assert_eq!(balances[0].counters, plain(expected));
    }
    let unfunded: Draft = serde_json::from_value(draft(lie, 194)).expect("it is a draft");
    assert!(unfunded.check(&NETWORK).is_err());
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![encode(&TRUTH)]
}

/// Honest proofs, as the API sends them.
pub fn bodies() -> [Value; 3] {
    [
        json!(lane_proof(lane_query(), TRUTH)),
        json!(many_proof(TRUTH)),
        draft(TRUTH, 5),
    ]
}

#[test]
fn with_no_lie_every_proof_verifies() {
    many_proof(TRUTH).verify(&NETWORK, &many_query()).unwrap();
    let funded: Draft = serde_json::from_value(draft(TRUTH, 5)).unwrap();
    assert_eq!(funded.check(&NETWORK).unwrap(), plain(TRUTH));
}
