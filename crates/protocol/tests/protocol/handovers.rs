//! Proofs after a change of keys. Roster 1 gives seat 0 to a new key, and roster 2 seat 1.

use crate::fixture::*;
use lantern_protocol::*;
use serde_json::{Value, json};

/// The key that holds `seat` in the `committee` with that number.
fn holder(committee: u16, seat: ValidatorId) -> SecretKey {
    validator(if seat < committee { 10 + seat } else { seat })
}

fn seating(rosters: &Rosters, newcomers: &[(ValidatorId, SecretKey)]) -> Roster {
    let describe = |(seat, key): &(_, _)| {
        Descriptor::taking(
            *seat,
            "new",
            &network(),
            key,
            rosters.id(),
            "example.org:7400",
        )
        .unwrap()
    };
    Roster {
        number: rosters.number() + 1,
        previous: rosters.id(),
        protocol: Protocol::THAWS,
        descriptors: newcomers.iter().map(describe).collect(),
    }
}

fn prove(roster: Roster, step: Step, committee: u16, seats: [ValidatorId; 3]) -> ProvedRoster {
    let ballot = roster.ballot(7, step);
    let sign = |signer| BallotSignature {
        signer,
        signature: Signed::new(&network(), signer, &holder(committee, signer), ballot).signature,
    };
    let signatures = seats.map(sign).into();
    ProvedRoster {
        roster,
        turn: 7,
        step,
        signatures,
    }
}

fn chain(length: u16) -> Rosters {
    let mut rosters = Rosters::new(&network());
    for seat in 0..length {
        let draft = seating(&rosters, &[(seat, holder(seat + 1, seat))]);
        assert!(rosters.learn(prove(draft, Step::Open, seat, [0, 1, 2])));
    }
    rosters
}

fn knowing(length: u16) -> Network {
    let network = network();
    network.follow(&chain(length));
    network
}

/// A receipt from a batch for one `committee`, with each of three seats' votes by its key in some committee.
fn receipt(committee: u16, keys: [u16; 3]) -> Receipt {
    let batch = SignedBatch::for_committee(committee, ISSUED, vec![signed(ALICE, 0, 5)]).unwrap();
    assert_eq!(batch.verify(&network()), Ok(()));
    let header = batch.batch.header();
    let vote =
        |(seat, keys)| Vote::new(&knowing(2), seat, &holder(keys, seat), &header, Vec::new());
    Receipt {
        inclusion: InclusionBuilder::new(&batch.batch).inclusion(0),
        certificate: Certificate {
            header,
            votes: (0..).zip(keys).map(vote).collect(),
        },
    }
}

/// The answer of seats 1 to 3, whose keys are the founders' until roster 2.
fn read(committee: u16) -> ReadProof {
    let (queries, counters) = (vec![crate::reads::query()], Counters::default());
    let result = Query::result(1, Read { queries }.tree(&[counters]).root());
    let witness = |signer| Witness {
        signer,
        counters,
        path: Vec::new(),
        signature: Signed::new(
            &knowing(committee),
            signer,
            &holder(committee, signer),
            result,
        )
        .signature,
    };
    ReadProof {
        leaf: 0,
        leaves: 1,
        witnesses: (1..4).map(witness).collect(),
    }
}

fn bad_receipts() -> Vec<Bad<Receipt>> {
    let relabelled = spoilt(&receipt(1, [0, 1, 1]), |it| {
        it.certificate.header = receipt(0, [0; 3]).certificate.header
    });
    vec![
        (
            "a retired key's vote",
            receipt(1, [0, 1, 1]),
            Invalid::Signature,
        ),
        (
            "a later key's vote",
            receipt(1, [1, 2, 1]),
            Invalid::Signature,
        ),
        (
            "relabelled as the founders'",
            relabelled,
            Invalid::Signature,
        ),
    ]
}

fn opened_by_retired_keys() -> ProvedRoster {
    prove(chain(2).open()[1].roster.clone(), Step::Open, 0, [0, 1, 2])
}

pub fn vectors() -> Value {
    json!({
        "rosters": chain(2).open(),
        "opened_by_retired_keys": opened_by_retired_keys(),
        "receipts": ([0, 1, 2].map(|it| receipt(it, [it; 3]))),
        "bad_receipts": Value::from_iter(bad_receipts().iter().map(|it| json!(it.1))),
        "reads": ([0, 1, 2].map(read)),
    })
}

#[test]
fn a_receipt_verifies_for_ever_by_its_own_committee_and_an_unknown_one_is_not_called_false() {
    for (committee, known) in (0..3).flat_map(|it| (0..3).map(move |known| (it, known))) {
        let verdict = receipt(committee, [committee; 3]).verify(&knowing(known));
        assert_eq!(
            verdict.err(),
            (committee > known).then_some(Invalid::Committee)
        );
    }
    for (name, receipt, reason) in bad_receipts() {
        assert_eq!(receipt.verify(&knowing(2)), Err(reason), "{name}");
    }
}

#[test]
fn a_read_counts_only_in_the_newest_committee_that_its_reader_knows() {
    for (committee, known) in (0..3).flat_map(|it| (0..3).map(move |known| (it, known))) {
        let verdict = read(committee).verify(&knowing(known), &crate::reads::query());
        assert_eq!(verdict.is_ok(), committee == known);
    }
}

#[test]
fn no_later_committee_speaks_for_the_witnesses_of_a_read() {
    let network = knowing(0);
    let mut reckoning = Reckoning::new(&network, &crate::reads::query(), &read(0)).unwrap();
    network.follow(&chain(2));
    let credits = Credits {
        asked: reckoning.query(&[]).id(),
        numbering: Nonce::default(),
        read: None,
        places: Vec::new(),
    };
    let page = Signed::new(&network, 1, &holder(2, 1), credits);
    assert_eq!(
        reckoning.hear(&network, &[], &[page]),
        Err(Invalid::Committee)
    );
}

#[test]
fn a_roster_changes_at_most_f_keys_and_none_returns() {
    let mut rosters = chain(1);
    let change = |newcomers: &[_]| rosters.succession(&seating(&rosters, newcomers)).err();
    assert_eq!(change(&[(1, key(50))]), None);
    assert_eq!(change(&[(1, key(50)), (2, key(51))]), Some(Invalid::Size));
    assert_eq!(change(&[(0, validator(0))]), Some(Invalid::Order));
    assert_eq!(change(&[(1, validator(2))]), Some(Invalid::Order));
    assert_eq!(
        rosters.extend(vec![opened_by_retired_keys()]),
        Err(Invalid::Signature)
    );
}

#[test]
fn the_votes_of_two_keys_in_one_seat_accuse_neither() {
    let rival = SignedBatch::for_committee(1, ISSUED, vec![signed(ALICE, 0, 6)])
        .unwrap()
        .batch;
    let (network, header) = (knowing(1), rival.header());
    let vote = |seat| Vote::new(&network, seat, &holder(1, seat), &header, Vec::new());
    let second = Receipt {
        inclusion: InclusionBuilder::new(&rival).inclusion(0),
        certificate: Certificate {
            header,
            votes: (0..2).map(vote).collect(),
        },
    };
    let first = receipt(0, [0; 3]);
    let verdicts = DoubleVote::between(&first, &second).map(|it| it.verify(&network));
    assert_eq!(Vec::from_iter(verdicts), [Err(Invalid::Signer), Ok(())]);
}
