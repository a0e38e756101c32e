//! Proofs of reserves, honest and doctored.

use crate::fake::{Fake, RESERVE, key};
use lantern_client::{Challenge, Holding, Listing, Reserves, ReservesError, ReservesWriter};
use lantern_protocol::*;

/// A checkpoint of the accounts with even seeds from 10 to 38, three rows to a chunk, and its chunks. Each holds 100 in each
/// lane, and every third has two lanes.
fn state(fake: &Fake) -> (Checkpoint, Manifest, Vec<Vec<u8>>) {
    let lanes = |seed: u8| {
        (0..=u16::from(seed.is_multiple_of(3))).map(move |it| key(seed).address().lane(it))
    };
    let mut lanes = Vec::from_iter((10..40).step_by(2).flat_map(lanes));
    lanes.sort();
    let (mut writer, mut blobs) = (ChunkWriter::new(3), Vec::new());
    let mut put = |_, bytes: &[u8]| blobs.push(bytes.to_vec());
    for lane in lanes {
        let row = Account {
            address: lane.owner,
            next: lane.first() + 1,
            balance: 100,
            debited: 1,
        };
        writer.push(&row, &mut put);
    }
    let claim = StateClaim {
        time: 7,
        state: writer.finish(&mut put),
        lineup: Default::default(),
    };
    let sign = |id| {
        (
            id,
            Signed::new(&fake.network, id, &key(id as u8), claim).signature,
        )
    };
    let signatures = (0..3).map(sign).collect();
    let manifest = decode(&blobs.pop().unwrap()).unwrap();
    (Checkpoint { claim, signatures }, manifest, blobs)
}

fn prove(fake: &Fake, accounts: &[Listing]) -> Vec<u8> {
    let (checkpoint, manifest, chunks) = state(fake);
    let mut writer = ReservesWriter::new(Vec::new(), &checkpoint, &manifest, accounts).unwrap();
    (chunks.into_iter()).for_each(|chunk| writer.add(chunk).unwrap());
    writer.finish().unwrap()
}

fn listing(seed: u8) -> Listing {
    (key(seed).address(), None)
}

#[test]
fn each_balance_is_exact_wherever_its_rows_lie_and_none_can_be_left_out() {
    let fake = Fake::new();
    let proofs = Vec::from_iter((8..42).map(|seed| (seed, prove(&fake, &[listing(seed)]))));
    for (seed, _) in &proofs {
        let expected = match (10..40).contains(seed) && seed % 2 == 0 {
            true => Holding {
                balance: if seed % 3 == 0 { 200 } else { 100 },
                spendable: 100 - RESERVE,
            },
            false => Holding::default(),
        };
        // Each other proof's chunks, with this account named in place of its own.
        let mut refused = 0;
        for (other, proof) in &proofs {
            let mut proof = proof.clone();
            let at = proof.windows(32).position(|it| it == listing(*other).0.0);
            proof[at.unwrap()..][..32].copy_from_slice(&listing(*seed).0.0);
            match Reserves::verify(&fake.network, &proof[..]) {
                Ok(reserves) => assert_eq!(reserves.holdings, [expected]),
                Err(ReservesError::LeftOut(_)) if other != seed => refused += 1,
                Err(error) => panic!("{error}"),
            }
        }
        assert!(refused > 0);
    }
}

#[test]
fn no_account_counts_twice_and_no_altered_byte_changes_a_balance() {
    let fake = Fake::new();
    let verify = |proof: &[u8]| Reserves::verify(&fake.network, proof);
    assert!(verify(&prove(&fake, &[listing(12), listing(12)])).is_err());

    let proof = prove(&fake, &[listing(12)]);
    for at in 0..proof.len() {
        assert!(verify(&proof[..at]).is_err());
        let mut altered = proof.clone();
        altered[at] ^= 1;
        // That can name another account, which has nothing.
        assert!(
            verify(&altered)
                .ok()
                .is_none_or(|it| it.holdings[0].balance == 0)
        );
    }
    assert!(verify(&[&proof[..], &[0]].concat()).is_err());
}

#[test]
fn a_challenge_is_good_for_its_own_words_alone_and_is_never_a_transfer() {
    let network = Fake::new().network;
    let challenge = Challenge::new(&network, "audit 1");
    let signed = |seed| {
        (
            key(seed).address(),
            Some(challenge.signable().sign(&key(seed))),
        )
    };
    let stolen = (key(3).address(), signed(1).1);
    assert_eq!(challenge.first_forged(&[signed(1), listing(2)]), None);
    assert_eq!(challenge.first_forged(&[signed(1), stolen]), Some(stolen.0));
    assert!((Challenge::new(&network, "audit 2").first_forged(&[signed(1)])).is_some());

    // Every challenge has these first bytes and this length, and every transfer has those.
    let transfer = Transfer::opening(key(1).address().lane(1), 5).signable(&network);
    let (ours, theirs) = (challenge.signable().to_bytes(), transfer.to_bytes());
    assert!(
        ours.starts_with(b"\x0flantern/control") && theirs.starts_with(b"\x10lantern/transfer")
    );
    let long = Challenge::new(&network, &"x".repeat(999)).signable();
    assert_eq!((ours.len(), long.to_bytes().len()), (80, 80));
}

/// Z5613.
#[test]
fn words_that_look_the_same_are_one_challenge() {
    let network = Fake::new().network;
    let bytes = |text| Challenge::new(&network, text).signable().to_bytes();
    for text in [
        "Caf\u{e9} 1\r",
        "\u{feff}Cafe\u{301}\u{a0}1",
        " Caf\u{200b}\u{e9}\r\n1",
    ] {
        assert_eq!(bytes(text), bytes("Caf\u{e9} 1"));
    }
    let plain = Challenge::verbatim(&network, "Caf\u{e9} 1");
    assert_eq!(plain.signable().to_bytes(), bytes("Caf\u{e9} 1"));
    assert_ne!(bytes("Caf\u{e9} 1"), bytes("Caf\u{e9}1"));
}

/// Z7065.
#[test]
fn each_signature_may_be_of_either_release() {
    let (network, words) = (Fake::new().network, "Harbor,\n2027");
    let [new, old] = [Challenge::new, Challenge::verbatim].map(|of| of(&network, words));
    let signed = |it: Challenge, seed| (key(seed).address(), Some(it.signable().sign(&key(seed))));
    let mut accounts = [signed(old, 1), signed(new, 2), listing(3)].repeat(MAX_BATCH / 3 + 2);
    assert_eq!(new.first_forged(&accounts), None);
    accounts.push(signed(Challenge::new(&network, "Harbor, 2026"), 4));
    assert_eq!(new.first_forged(&accounts), Some(key(4).address()));
}

/// Z6007. With one key replaced, an honest validator has still signed.
#[test]
fn a_proof_that_retired_keys_could_have_forged_shows_nothing() {
    let fake = Fake::new();
    let (proof, network) = (prove(&fake, &[listing(12)]), fake.network.at_genesis());
    let open = |seats: &[u16]| {
        let mut rosters = Rosters::clone(&network.rosters());
        let previous = rosters.id();
        let taking = |&seat: &u16| {
            Descriptor::taking(
                seat,
                "new",
                &network,
                &key(50 + seat as u8),
                previous,
                "host:1",
            )
            .unwrap()
        };
        let roster = Roster {
            number: rosters.number() + 1,
            previous,
            protocol: Protocol::LINEUPS,
            descriptors: seats.iter().map(taking).collect(),
        };
        assert!(rosters.learn(ProvedRoster {
            roster,
            turn: 0,
            step: Step::Open,
            signatures: Vec::new(),
            lineup: LineupId::of_committee(rosters.committee().number()),
        }));
        network.follow(&rosters);
    };
    open(&[]);
    open(&[0]);
    assert!(Reserves::verify(&network, &proof[..]).is_ok());
    open(&[1]);
    let verdict = Reserves::verify(&network, &proof[..]);
    assert!(matches!(verdict, Err(ReservesError::Retired)));
}
