//! The arithmetic of a base, and the read that names a lane.

use crate::{fixture::*, reads};
use lantern_protocol::*;
use serde_json::{Value, json};

const RESERVE: u64 = 5;

/// Alice has spent 100 in three transfers, and can spend 995 more.
fn row() -> Account {
    Account {
        address: address(ALICE),
        next: 3,
        balance: 1_000,
        debited: 100,
    }
}

fn pay(sequence: u64, amount: u64) -> Transfer {
    transfer(ALICE, sequence, amount)
}

fn open(lane: u16, base: u128) -> Transfer {
    Transfer::opening(address(ALICE).lane(lane), base)
}

/// What is known, and the least base for lane 3.
fn bases() -> Vec<(&'static str, Vec<Transfer>, u128)> {
    vec![
        ("nothing", vec![], 105),
        ("rivals", vec![pay(3, 10), pay(3, 30)], 135),
        (
            "a run behind rivals",
            vec![pay(4, 7), pay(3, 30), pay(3, 10)],
            142,
        ),
        (
            "settled, and another's",
            vec![pay(2, 50), transfer(BOB, 3, 50)],
            105,
        ),
        ("a gap", vec![pay(3, 10), pay(5, 50)], 115),
        ("an unfunded rival", vec![pay(3, 996), pay(3, 10)], 115),
        (
            "funded after the lightest",
            vec![pay(3, 600), pay(3, 10), pay(4, 985)],
            1_690,
        ),
        ("a lower opening", vec![pay(3, 10), open(1, 200)], 206),
        (
            "an unfunded opening, and a rival",
            vec![open(2, 1_095), open(3, 500)],
            105,
        ),
    ]
}

pub fn query() -> LaneQuery {
    let Query { nonce, account } = reads::query();
    LaneQuery {
        nonce,
        account,
        lane: 0,
    }
}

fn counters(paid: u64) -> LaneCounters {
    LaneCounters {
        lane_next: 3 + paid / 10,
        lane_balance: 35 - paid,
        lane_debited: (100 + paid).into(),
        next: (1 << 40) + 1,
        credited: 1_101,
        debited: 136,
        paid: (101 + paid).into(),
        held: 30 - paid,
        undecided: false,
    }
}

/// Two validators have settled a held payment, and one has not.
pub fn proof() -> LaneProof {
    let read = Read::new(vec![query()]);
    let witness = |(signer, counters)| {
        let result = LaneQuery::result(0, 1, read.tree(&[counters]).root());
        let signature = Signed::new(&network(), signer, &validator(signer), result).signature;
        LaneWitness {
            signer,
            counters,
            path: Vec::new(),
            signature,
        }
    };
    let witnesses = (0..).zip([10, 0, 10].map(counters)).map(witness).collect();
    LaneProof {
        leaf: 0,
        leaves: 1,
        witnesses,
        committee: 0,
    }
}

pub fn vectors() -> Value {
    let Account {
        next,
        balance,
        debited,
        ..
    } = row();
    let base = |(name, known, base): (_, Vec<Transfer>, u128)| json!({ "name": name, "known": known, "least_base": base.to_string() });
    let opening = open(1, 135);
    json!([
        { "opening": opening, "bytes": hex::encode(opening.to_bytes()), "stake": opening.lane().stake_address() },
        { "query": query(), "proof": proof(), "result": counters(10) },
        {
            "reserve": RESERVE.to_string(), "lane": 3,
            "row": { "next": next, "balance": balance.to_string(), "debited": debited.to_string() },
            "cases": Value::from_iter(bases().into_iter().map(base)),
        },
    ])
}

#[test]
fn the_least_base_covers_all_that_could_be_certified_and_no_more() {
    for (name, known, base) in bases() {
        assert_eq!(row().least_base(RESERVE, 3, &known), base, "{name}");
    }
}

#[test]
fn the_next_opening_goes_above_every_known_one_or_says_why_not() {
    let next = |known: &[Transfer]| row().next_opening(RESERVE, BASE_DEPTH, known);
    assert_eq!(next(&[pay(3, 30)]), Ok(open(1, 135)));
    assert_eq!(next(&[open(7, 105)]), Ok(open(8, 111)));
    assert_eq!(next(&[open(8, 105)]), Err(CannotOpen::NoLane));
    assert_eq!(next(&[pay(3, 989)]), Ok(open(1, 1_094)));
    assert_eq!(next(&[pay(3, 990)]), Err(CannotOpen::Unfunded { lacks: 1 }));
}

#[test]
fn a_read_of_a_lane_gives_medians_and_answers_only_its_own_query() {
    let network = network();
    let balance = proof().verify(&network, &query()).unwrap();
    assert_eq!((balance.counters, balance.amount), (counters(10), 965));

    let other = LaneQuery { lane: 1, ..query() };
    assert_eq!(proof().verify(&network, &other), Err(Invalid::Signature));
    let mut altered = proof();
    altered.witnesses[1].counters.held = 0;
    assert_eq!(altered.verify(&network, &query()), Err(Invalid::Signature));
    altered.witnesses.remove(1);
    assert_eq!(altered.verify(&network, &query()), Err(Invalid::Quorum));
}
