//! Whatever is signed under one lineup counts under no other, and a committee that is not known is named as the reason.

use crate::{checkpoints, fixture::*, reads, rosters};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{wire::*, *};
use serde_json::{Value, json};
use std::fmt::Debug;

fn life(generation: u8, number: u64) -> Life {
    Life::new(generation, number).unwrap()
}

/// Seat 1 has taken a new life, with the highest number that there is.
pub fn lineup() -> Lineup {
    Lineup::new(0, [0, (1 << 56) - 1, 0, 0].map(|number| life(0, number)))
}

fn other() -> Lineup {
    Lineup::new(0, [0, 0, 5, 0].map(|number| life(0, number)))
}

/// That of a committee in which seat 3 has a new key.
fn later() -> Lineup {
    Lineup::new(1, [0, 0, 0, 1].map(|generation| life(generation, 0)))
}

fn sign<T: Statement>(signer: ValidatorId, statement: T) -> Signed<T> {
    Signed::new(&network(), signer, &validator(signer), statement)
}

fn batch_under(lineup: Lineup) -> SignedBatch {
    let signed = (0..5).map(|leaf| batch().get(leaf)).collect();
    SignedBatch::under(lineup, ISSUED, signed).unwrap()
}

fn receipt_under(lineup: Lineup) -> Receipt {
    let batch = batch_under(lineup).batch;
    Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(2),
        certificate: unanimous(&network(), batch.header()),
    }
}

fn read_under(lineup: Lineup) -> Read {
    let queries = vec![reads::query()];
    Read { queries, lineup }
}

fn proof_under(lineup: Lineup) -> ReadProof {
    let (read, counters) = (read_under(lineup), reads::counters(2, 1000, 300));
    let witness = |signer| Witness {
        signer,
        counters,
        path: Vec::new(),
        signature: sign(signer, read.result(read.tree(&[counters]).root())).signature,
    };
    ReadProof {
        leaf: 0,
        leaves: 1,
        committee: read.lineup.committee(),
        witnesses: (0..3).map(witness).collect(),
    }
}

fn pages_under(lineups: [Lineup; 3]) -> Vec<Signed<UndecidedPage>> {
    let page = |(page, lineup): (Signed<UndecidedPage>, Lineup)| {
        let lineup = lineup.id();
        sign(
            page.signer,
            UndecidedPage {
                lineup,
                ..page.statement
            },
        )
    };
    reads::pages().into_iter().zip(lineups).map(page).collect()
}

fn checkpoint_under(lineup: Lineup) -> Checkpoint {
    let (lineup, claim) = (lineup.id(), checkpoints::checkpoint(&network()).claim);
    let claim = StateClaim { lineup, ..claim };
    let signatures = Vec::from_iter((0..3).map(|signer| (signer, sign(signer, claim).signature)));
    Checkpoint { claim, signatures }
}

fn roster_under(lineup: Lineup, step: Step) -> ProvedRoster {
    let (lineup, ProvedRoster { roster, turn, .. }) = (lineup.id(), rosters::good());
    let ballot = Ballot {
        lineup,
        ..roster.ballot(turn, step)
    };
    let signature = |signer| BallotSignature {
        signer,
        signature: sign(signer, ballot).signature,
    };
    let signatures = (0..3).map(signature).collect();
    ProvedRoster {
        roster,
        turn,
        step,
        signatures,
        lineup,
    }
}

fn cut_under(lineup: Lineup, time: Millis) -> Cut {
    Cut {
        time,
        position: Position::default(),
        entries: Vec::new(),
        parked: Vec::new(),
        lineup,
    }
}

/// Every request that can name a lineup.
fn requests_under(lineup: Lineup) -> Vec<RequestFrame> {
    let named = || lineup.clone();
    let Query { nonce, account } = reads::query();
    let queries = vec![LaneQuery {
        nonce,
        account,
        lane: 1,
    }];
    let ballot = Ballot {
        lineup: lineup.id(),
        ..rosters::good().roster.ballot(7, Step::Back)
    };
    let requests = [
        Request::Vote(batch_under(named())),
        Request::Finish(batch_under(named())),
        Request::Read(read_under(named())),
        Request::LaneRead(Read {
            queries,
            lineup: named(),
        }),
        Request::Undecided(reads::query(), None, named()),
        Request::Propose(sign(0, cut_under(named(), ISSUED))),
        Request::Shorten(
            receipt_under(Lineup::ZERO).into(),
            Occasion::new(ISSUED, named()),
        ),
        Request::Endorse(sign(0, checkpoint_under(named()).claim)),
        Request::Ballot(sign(0, ballot)),
    ];
    requests
        .map(|request| RequestFrame { id: 1, request })
        .into()
}

pub fn vectors() -> Value {
    let both =
        |receipt: Receipt| json!({ "bytes": hex::encode(encode(&receipt)), "json": receipt });
    json!({
        "bytes": hex::encode(encode(&lineup())),
        "hash": lineup().id().hash,
        "claim": hex::encode(encode(&sign(1, lineup().life(1)))),
        "batch": hex::encode(encode(&batch_under(lineup()))),
        "receipt": both(receipt_under(lineup())),
        "read_id": read_under(lineup()).id(),
        "pages": pages_under([lineup(), lineup(), lineup()]),
        "mixed_pages": pages_under([lineup(), lineup(), other()]),
        "checkpoint": checkpoint_under(lineup()),
        "unknown_committee": {
            "receipt": both(receipt_under(later())),
            "read": proof_under(later()),
            "pages": pages_under([later(), later(), later()]),
        },
    })
}

/// Checks that `value` reads back, and that so does whatever its bytes become with one of them changed.
fn assert_canonical<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(value: &T) {
    let bytes = encode(value);
    assert_eq!(decode(&bytes).as_ref(), Ok(value));
    for (at, byte) in (0..bytes.len()).flat_map(|at| [(at, 0), (at, 0xff)]) {
        let changed = spoilt(&bytes, |bytes| bytes[at] = byte);
        if let Ok(other) = decode::<T>(&changed) {
            assert_eq!(encode(&other), changed, "byte {at}");
        }
    }
}

#[test]
fn a_life_has_63_bits_and_a_later_key_outranks_every_life_of_an_earlier_one() {
    let highest = life(127, (1 << 56) - 1);
    assert_eq!(u64::from(highest), (1 << 63) - 1);
    assert_eq!(
        (highest.generation(), highest.number()),
        (127, (1 << 56) - 1)
    );
    assert_eq!([Life::new(128, 0), Life::new(0, 1 << 56)], [None; 2]);
    assert_eq!(
        decode::<Life>(&encode(&(1u64 << 63))),
        Err(Invalid::Encoding)
    );
    assert!(Life::lowest(1).unwrap() > life(0, (1 << 56) - 1));
}

#[test]
fn only_the_key_of_its_seat_and_generation_can_claim_a_life() {
    let claim = sign(1, life(0, 9));
    assert_eq!(claim.verify(&network()), Ok(()));
    assert_eq!(claim.verify(&foreign_network()), Err(Invalid::Signature));
    assert_refused(vec![
        (
            "another seat",
            spoilt(&claim, |it| it.signer = 2),
            Invalid::Signature,
        ),
        (
            "no seat",
            spoilt(&claim, |it| it.signer = 4),
            Invalid::Signer,
        ),
        (
            "another life",
            spoilt(&claim, |it| it.statement = life(0, 10)),
            Invalid::Signature,
        ),
        ("the next key's", sign(1, life(1, 9)), Invalid::Committee),
    ]);
}

#[test]
fn the_lineup_of_all_zeros_has_one_form_and_any_other_takes_8n_plus_4_bytes() {
    assert_eq!(Lineup::new(0, [Life::ZERO; 4]), Lineup::ZERO);
    assert_eq!(
        decode::<Lineup>(&encode(&[Life::ZERO; 4].to_vec())),
        Err(Invalid::Encoding)
    );
    assert!(!Lineup::new(1, [Life::ZERO; 4]).id().is_zero());
    assert_eq!(encode(&lineup()).len(), 8 * 4 + 4);
    [Lineup::ZERO, lineup(), later()]
        .iter()
        .for_each(assert_canonical);
}

#[test]
fn each_request_carries_its_lineup() {
    for lineup in [Lineup::ZERO, lineup()] {
        for ask in requests_under(lineup.clone()) {
            assert_canonical(&ask);
            assert_eq!(ask.verify(&network()), Ok(()), "{ask:?}");
        }
    }
    assert_canonical(&pages_under([lineup(), later(), Lineup::ZERO]));
    assert_canonical(&roster_under(lineup(), Step::Back));
}

#[test]
fn a_mark_that_is_not_needed_is_refused_and_a_time_that_looks_like_one_reads_back() {
    let marked = encode(&(u64::MAX, Lineup::ZERO, cut_under(Lineup::ZERO, 7)));
    assert_eq!(decode::<Cut>(&marked), Err(Invalid::Encoding));
    let marked = encode(&(u32::MAX, Lineup::ZERO, read_under(Lineup::ZERO)));
    assert_eq!(decode::<Read>(&marked), Err(Invalid::Encoding));
    let marked = encode(&(u64::MAX, Lineup::ZERO));
    assert_eq!(decode::<Occasion>(&marked), Err(Invalid::Encoding));
    let marked = encode(&(
        Request::Undecided(reads::query(), None, Lineup::ZERO),
        Lineup::ZERO,
    ));
    assert_eq!(decode::<Request>(&marked), Err(Invalid::Encoding));

    assert_canonical(&cut_under(Lineup::ZERO, u64::MAX));
    assert_canonical(&cut_under(lineup(), u64::MAX));
}

#[test]
fn a_lineup_must_fit_its_committee() {
    let too_short = Lineup::new(0, [life(0, 1); 3]);
    let another_keys = Lineup::new(0, [0, 0, 0, 1].map(|generation| life(generation, 0)));
    for (lineup, reason) in [(too_short, Invalid::Size), (another_keys, Invalid::Signer)] {
        // The last two hold only its hash.
        for ask in requests_under(lineup).iter().rev().skip(2) {
            assert_eq!(ask.verify(&network()), Err(reason), "{ask:?}");
        }
    }
}

#[test]
fn a_batch_cannot_be_sent_with_another_lineup_even_if_it_is_vouched_for() {
    let reseated = |signed: SignedBatch, lineup| SignedBatch { lineup, ..signed };
    let mut in_later_committee = encode(&batch_under(lineup()));
    in_later_committee[10] = 1;
    for signed in [
        reseated(batch_under(lineup()), Lineup::ZERO),
        reseated(batch_under(lineup()), other()),
        reseated(batch(), lineup()),
        decode(&in_later_committee).unwrap(),
    ] {
        let vouch = unanimous(&network(), signed.batch.header()).votes;
        let ask = RequestFrame {
            id: 1,
            request: Request::Vote(signed),
        };
        assert_eq!(ask.verify(&network()), Err(Invalid::Root));
        assert_eq!(ask.vouched(&network(), &vouch), Err(Invalid::Root));
    }
}

#[test]
fn signatures_under_two_lineups_never_add_up() {
    assert_ne!(read_under(lineup()).id(), read_under(Lineup::ZERO).id());
    assert_ne!(read_under(lineup()).id(), read_under(other()).id());
    for stranger in [Lineup::ZERO, other()] {
        let mut receipt = receipt_under(lineup());
        assert_eq!(receipt.verify(&network()), Ok(()));
        receipt.certificate.votes[0] = receipt_under(stranger.clone()).certificate.votes.remove(0);
        assert_eq!(receipt.verify(&network()), Err(Invalid::Signature));

        let mut checkpoint = checkpoint_under(lineup());
        assert_eq!(checkpoint.verify(&network()), Ok(()));
        checkpoint.signatures[0] = checkpoint_under(stranger.clone()).signatures[0];
        assert_eq!(checkpoint.verify(&network()), Err(Invalid::Signature));

        let mut bond = roster_under(lineup(), Step::Back);
        assert_eq!(bond.verify(&network()), Ok(()));
        bond.signatures[0] = roster_under(stranger.clone(), Step::Back)
            .signatures
            .remove(0);
        assert_eq!(bond.verify(&network()), Err(Invalid::Signature));

        let pages = pages_under([lineup(), lineup(), lineup()]);
        assert_eq!(UndecidedPage::verify_quorum(&network(), &pages), Ok(()));
        let pages = pages_under([lineup(), stranger, lineup()]);
        assert_eq!(
            UndecidedPage::verify_quorum(&network(), &pages),
            Err(Invalid::Quorum)
        );
    }
}

#[test]
fn a_vote_to_open_names_no_lineup() {
    assert_eq!(
        roster_under(lineup(), Step::Open).verify(&network()),
        Err(Invalid::Encoding)
    );
}

#[test]
fn what_a_later_committee_signed_is_refused_as_such_and_cannot_pass_for_this_ones() {
    let (network, query) = (network(), reads::query());
    for ask in requests_under(later()) {
        assert_eq!(ask.verify(&network), Err(Invalid::Committee), "{ask:?}");
    }
    assert_eq!(
        checkpoint_under(later()).verify(&network),
        Err(Invalid::Committee)
    );

    // These are signed by keys that this committee has too. So only the number keeps them out.
    let mut receipt = receipt_under(later());
    assert_eq!(receipt.verify(&network), Err(Invalid::Committee));
    receipt.certificate.header.committee = 0;
    assert_eq!(receipt.verify(&network), Err(Invalid::Signature));

    let mut proof = proof_under(later());
    assert_eq!(proof.verify(&network, &query), Err(Invalid::Committee));
    proof.committee = 0;
    assert_eq!(proof.verify(&network, &query), Err(Invalid::Signature));

    let pages = pages_under([later(), later(), later()]);
    assert_eq!(
        UndecidedPage::verify_quorum(&network, &pages),
        Err(Invalid::Committee)
    );

    let credits = Credits {
        asked: Digest::default(),
        numbering: query.nonce,
        read: None,
        committee: 1,
        places: vec![Some(1)],
    };
    let mut credits = sign(0, credits);
    assert_canonical(&credits);
    assert_eq!(credits.verify(&network), Err(Invalid::Committee));
    credits.statement.committee = 0;
    assert_eq!(credits.verify(&network), Err(Invalid::Signature));

    let root = Digest::default();
    assert_eq!(
        sign(0, LaneQuery::result(1, 1, root)).verify(&network),
        Err(Invalid::Committee)
    );
}
