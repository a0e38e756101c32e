//! Rosters that give seats new keys.

use crate::{fixture::*, reads::query};
use lantern_protocol::*;
use lantern_short::{Code as _, KeyList, Refusal, Sharer, ShortKeys, ShortReceipt};
use serde_json::{Value, json};

const NEWCOMERS: [u8; 2] = [0x51, 0x52];

/// The secret of a founder's key, or a newcomer's.
fn secret(key: &Address) -> SecretKey {
    let mut all = (1..=4).chain(NEWCOMERS).map(crate::fixture::key);
    all.find(|it| it.address() == *key).unwrap()
}

fn next(rosters: &Rosters, descriptors: Vec<Descriptor>) -> Roster {
    Roster {
        number: rosters.number() + 1,
        previous: rosters.id(),
        protocol: Protocol::LINEUPS,
        descriptors,
    }
}

fn taking(rosters: &Rosters, seat: ValidatorId, seed: u8) -> Descriptor {
    let (network, key) = (network(), key(seed));
    Descriptor::taking(seat, "new", &network, &key, rosters.id(), "example.org:1").unwrap()
}

fn opened_by(committee: &Committee, roster: Roster) -> ProvedRoster {
    let ballot = Ballot {
        lineup: LineupId::of_committee(committee.number()),
        ..roster.ballot(7, Step::Open)
    };
    let sign = |signer| BallotSignature {
        signer,
        signature: Signed::new(
            &network(),
            signer,
            &secret(committee.key(signer).unwrap()),
            ballot,
        )
        .signature,
    };
    ProvedRoster {
        roster,
        turn: ballot.turn,
        step: ballot.step,
        signatures: [0, 1, 2].map(sign).into(),
        lineup: ballot.lineup,
    }
}

/// Roster 1 opens version 2. Roster 2 gives seat 1 a new key, and roster 3 seat 2.
fn chain() -> Vec<ProvedRoster> {
    let mut rosters = Rosters::new(&network());
    for change in [None, Some((1, NEWCOMERS[0])), Some((2, NEWCOMERS[1]))] {
        let descriptors = Vec::from_iter(change.map(|(seat, seed)| taking(&rosters, seat, seed)));
        assert!(rosters.learn(opened_by(rosters.committee(), next(&rosters, descriptors))));
    }
    rosters.open().to_vec()
}

/// The network, for one that knows so many of those.
fn knowing(count: usize) -> Network {
    let network = network();
    network.learn(chain()[..count].to_vec()).unwrap();
    network
}

/// None of these is roster 4.
fn bad_rosters() -> Vec<(&'static str, ProvedRoster)> {
    let network = knowing(3);
    let (rosters, founders) = (network.rosters(), network.committee_numbered(0).unwrap());
    let with = |descriptors| opened_by(rosters.committee(), next(&rosters, descriptors));
    let by_founders = opened_by(founders, next(&rosters, Vec::new()));
    let relabelled = spoilt(&by_founders, |it| it.lineup.committee = 3);
    let two = vec![taking(&rosters, 0, ALICE), taking(&rosters, 3, BOB)];
    vec![
        ("chosen by a former committee", by_founders),
        ("the same, in the present one's name", relabelled),
        ("another seat's key", with(vec![taking(&rosters, 0, 4)])),
        ("a retired key", with(vec![taking(&rosters, 1, 2)])),
        ("more than f keys", with(two)),
    ]
}

fn lineup_of(committee: &Committee) -> Lineup {
    Lineup::new(
        committee.number(),
        (0..4).map(|it| committee.lowest_life(it)),
    )
}

/// A receipt that names the committee with the number `named`, and is signed by the keys of the one with that of `signers`.
fn receipt(named: u16, signers: u16) -> Receipt {
    let network = knowing(3);
    let [named, signers] = [named, signers].map(|it| network.committee_numbered(it).unwrap());
    let signed = vec![transfer(ALICE, 0, 5).sign(&network, &key(ALICE))];
    let batch = SignedBatch::under(lineup_of(named), ISSUED, signed)
        .unwrap()
        .batch;
    let header = batch.header();
    let vote = |id| {
        Vote::new(
            &network,
            id,
            &secret(signers.key(id).unwrap()),
            &header,
            Vec::new(),
        )
    };
    Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(0),
        certificate: Certificate {
            header,
            votes: [0, 1, 2].map(vote).into(),
        },
    }
}

/// An answer to the usual query, by the committee with this `number`.
fn read(number: u16) -> ReadProof {
    let network = knowing(3);
    let committee = network.committee_numbered(number).unwrap();
    let read = Read {
        queries: vec![query()],
        lineup: lineup_of(committee),
    };
    let counters = crate::reads::counters(1, 9, 2);
    let result = read.result(read.tree(&[counters]).root());
    let witness = |signer| Witness {
        signer,
        counters,
        path: Vec::new(),
        signature: Signed::new(
            &network,
            signer,
            &secret(committee.key(signer).unwrap()),
            result,
        )
        .signature,
    };
    ReadProof {
        leaf: 0,
        leaves: 1,
        committee: number,
        witnesses: [0, 1, 2].map(witness).into(),
    }
}

/// The sharers of the seats, each of the key with that generation.
fn sharers(generations: [Generation; 4]) -> Vec<Sharer> {
    let network = knowing(3);
    let sharer = |(seat, generation)| {
        let key = network.committee().key_of_generation(seat, generation);
        Sharer::new(&network, seat, &secret(key.unwrap()))
    };
    (0..).zip(generations).map(sharer).collect()
}

/// Those of the founders, and then of the newcomers.
fn short_keys() -> KeyList {
    let newcomers = sharers([0, 1, 1, 0]).into_iter().skip(1).take(2);
    let all = sharers([0; 4]).into_iter().chain(newcomers);
    let keys = all.map(|it| it.key().clone()).collect();
    KeyList { keys }
}

/// Bug Z4805. The retired key of seat 1 certifies its successor's short key. And the newcomer in seat 2 certifies one that has
/// its predecessor's hint in the second receipt below. The seed of that was found by trying.
fn hostile_short_keys() -> KeyList {
    let network = knowing(3);
    let certify = |seat, by: u8, it: &Sharer| {
        Signed::new(&network, seat, &key(by), it.key().statement.clone())
    };
    let seed = Digest::of(&[&1612_u32.to_le_bytes()]).0;
    let alike = Sharer::new(&network, 2, &SecretKey::from_seed(&seed));
    let successor = &sharers([0, 1, 0, 0])[1];
    let keys = vec![certify(1, 2, successor), certify(2, NEWCOMERS[1], &alike)];
    KeyList { keys }
}

/// One by each committee, and then one whose signers never sat together.
fn short_receipts() -> [ShortReceipt; 4] {
    [[0; 4], [0, 1, 0, 0], [0, 1, 1, 0], [0, 0, 1, 0]]
        .map(|it| crate::short::signed_by(sharers(it)))
}

pub fn vectors() -> Value {
    let bad_roster = |(name, proved)| json!({ "name": name, "json": proved });
    let both = |it: Receipt| json!({ "json": it, "bytes": hex::encode(encode(&it)) });
    let [short @ .., mixed] = short_receipts().map(|it| it.to_code());
    json!({
        "rosters": chain(),
        "bad_rosters": Value::from_iter(bad_rosters().into_iter().map(bad_roster)),
        "receipts": ([0, 2, 3].map(|it| both(receipt(it, it)))),
        "bad_receipts": [receipt(3, 2), receipt(2, 3)],
        "reads": ([0, 2, 3].map(read)),
        "short_keys": short_keys().keys,
        "hostile_short_keys": hostile_short_keys().keys,
        "short": short,
        "mixed_short": mixed,
    })
}

#[test]
fn a_short_receipt_verifies_for_ever_if_its_signers_sat_together() {
    let (network, mut keys) = (knowing(3), ShortKeys::default());
    assert!(keys.learn_all(&knowing(2), &short_keys()).is_err());
    keys.learn_all(&network, &short_keys()).unwrap();
    let verdicts = short_receipts().map(|it| keys.verify(&network, &it).err());
    assert_eq!(verdicts, [None, None, None, Some(Refusal::UnknownKey(1))]);
}

#[test]
fn whatever_keys_its_signers_predecessors_and_successors_certify() {
    let (network, mut keys) = (knowing(3), ShortKeys::default());
    for list in [hostile_short_keys(), short_keys()] {
        keys.learn_all(&network, &list).unwrap();
    }
    for receipt in &short_receipts()[..3] {
        assert_eq!(keys.verify(&network, receipt).err(), None);
    }
}

#[test]
fn a_client_follows_the_keys_from_the_genesis_alone() {
    let json = serde_json::to_string(&chain()).unwrap();
    let network = network();
    network.learn(serde_json::from_str(&json).unwrap()).unwrap();
    let numbers = Vec::from_iter(network.committees().map(|it| it.number()));
    assert_eq!(numbers, [0, 2, 3]);
    assert_eq!(network.committee().holder_of(&address(2)), Some((1, 0)));
    assert_eq!(network.committee().key(1), Some(&address(NEWCOMERS[0])));
    assert_eq!(network.at_genesis().committee().number(), 0);
}

#[test]
fn only_the_committee_in_office_chooses_a_roster_and_only_unused_keys() {
    for (name, proved) in bad_rosters() {
        let network = knowing(3);
        assert!(network.learn(vec![proved]).is_err(), "{name}");
        assert_eq!(network.rosters().number(), 3, "{name}");
    }
    let rosters = Rosters::new(&network());
    let early = next(&rosters, vec![taking(&rosters, 1, ALICE)]);
    assert_eq!(rosters.committee_after(&early), Err(Misfit::NoLineups));
}

#[test]
fn a_receipt_verifies_for_ever_and_only_by_the_keys_that_it_names() {
    for number in [0, 2, 3] {
        assert_eq!(receipt(number, number).verify(&knowing(3)), Ok(()));
    }
    assert_eq!(receipt(3, 3).verify(&knowing(2)), Err(Invalid::Committee));
    assert_eq!(receipt(3, 2).verify(&knowing(3)), Err(Invalid::Signature));
    assert_eq!(receipt(2, 3).verify(&knowing(3)), Err(Invalid::Signature));
}

#[test]
fn a_read_counts_only_from_the_newest_committee() {
    let verdict = |number, known| read(number).verify(&knowing(known), &query()).map(drop);
    assert_eq!((verdict(2, 2), verdict(3, 3)), (Ok(()), Ok(())));
    assert_eq!(verdict(3, 2), Err(Invalid::Committee));
    assert_eq!(verdict(2, 3), Err(Invalid::Replaced));
}
