//! A batch exists only if its runs are well formed and match its header.

use crate::fixture::*;
use lantern_protocol::{Invalid::*, *};

const SEAL: Digest = Digest([0; 32]);

fn run(sender: u8, length: usize) -> Vec<Transfer> {
    let first = transfer(sender, 0, 1);
    (0..length as u64)
        .map(|sequence| Transfer { sequence, ..first })
        .collect()
}

fn in_order(runs: &[Vec<Transfer>]) -> Vec<Transfer> {
    spoilt(&runs.concat(), |all| all.sort_by_key(Transfer::slot))
}

#[test]
fn the_largest_batch_and_the_longest_run_fit_in_a_frame() {
    let batch = Batch::new(
        ISSUED,
        in_order(&[run(ALICE, MAX_RUN), run(BOB, MAX_RUN)]),
        SEAL,
    )
    .unwrap();
    assert_eq!(
        batch.runs().collect::<Vec<_>>(),
        [0..MAX_RUN, MAX_RUN..MAX_BATCH]
    );
    assert!(encode(&batch).len() + 64 * MAX_BATCH < wire::MAX_FRAME / 2);
    assert_eq!(decode(&encode(&batch)), Ok(batch));
}

#[test]
fn the_root_is_that_of_the_specification_at_any_size() {
    for length in (1..=40).chain([1000]) {
        let transfers = in_order(&[run(ALICE, length), run(BOB, 1), run(CAROL, length / 2 + 1)]);
        let mut leaves = Vec::new();
        for (transfers, run) in transfers.chunk_by(|a, b| a.sender == b.sender).zip(0u16..) {
            let mut running = Digest::default();
            for (transfer, offset) in transfers.iter().zip(0u16..) {
                running =
                    Digest::of(&[&[3], &running.0, &Digest::of(&[&[2], &encode(transfer)]).0]);
                leaves.push(Digest::of(&[&[0], &encode(&(run, offset, running))]));
            }
        }
        assert_eq!(
            Batch::new(ISSUED, transfers, SEAL).unwrap().header().root,
            crate::merkle::root(&leaves)
        );
    }
}

#[test]
fn malformed_runs_make_no_batch() {
    let good = in_order(&[run(ALICE, 3), run(BOB, 3)]);
    let cases = [
        ("empty", vec![], Size),
        ("too long a run", run(ALICE, MAX_RUN + 1), Size),
        (
            "too many",
            in_order(&[run(ALICE, MAX_RUN), run(BOB, MAX_RUN), run(CAROL, 1)]),
            Size,
        ),
        ("a gap", spoilt(&good, |copy| _ = copy.remove(1)), Order),
        (
            "a repeat",
            spoilt(&good, |copy| copy.insert(0, copy[0])),
            Order,
        ),
        (
            "two for one slot",
            spoilt(&good, |copy| {
                copy.insert(
                    0,
                    Transfer {
                        amount: 2,
                        ..copy[0]
                    },
                )
            }),
            Order,
        ),
        (
            "falling sequences",
            spoilt(&good, |copy| copy.swap(0, 1)),
            Order,
        ),
        (
            "falling senders",
            spoilt(&good, |copy| copy.rotate_left(3)),
            Order,
        ),
        (
            "two runs of one sender",
            spoilt(&good, |copy| copy[2..].rotate_left(1)),
            Order,
        ),
        (
            "a zero amount",
            spoilt(&good, |copy| copy[4].amount = 0),
            ZeroAmount,
        ),
        (
            "a sequence that would wrap",
            vec![transfer(ALICE, u64::MAX, 1), transfer(ALICE, 0, 1)],
            Sequence,
        ),
    ];

    for (name, transfers, reason) in cases {
        assert_eq!(Batch::new(ISSUED, transfers, SEAL), Err(reason), "{name}");
    }
}

#[test]
fn only_the_time_the_committee_and_the_seal_can_change_without_breaking_the_root() {
    let bytes = encode(&batch().batch);
    for at in 0..bytes.len() {
        let decoded = decode::<Batch>(&spoilt(&bytes, |copy| copy[at] ^= 1));
        assert_eq!(
            decoded.is_ok(),
            (0..8).contains(&at) || (10..12).contains(&at) || (44..76).contains(&at),
            "byte {at}"
        );
    }
}

#[test]
fn one_bad_signature_spoils_the_batch() {
    let good = batch();
    assert_eq!(good.verify(&network()), Ok(()));
    let with = |spoil: fn(&mut Vec<_>)| SignedBatch {
        batch: good.batch.clone(),
        signatures: spoilt(&good.signatures.to_vec(), spoil).into(),
        lineup: Lineup::ZERO,
    };
    let sealed = |spoilt: SignedBatch| {
        SignedBatch::new(ISSUED, (0..5).map(|leaf| spoilt.get(leaf)).collect()).unwrap()
    };
    let missealed = Batch::new(ISSUED, good.batch.transfers().to_vec(), SEAL).unwrap();
    assert_refused(vec![
        (
            "one is wrong",
            sealed(with(|copy| copy[4].0[40] ^= 1)),
            Invalid::Signature,
        ),
        (
            "two are swapped",
            sealed(with(|copy| copy.swap(0, 1))),
            Invalid::Signature,
        ),
        (
            "the seal is of others",
            SignedBatch {
                batch: missealed.into(),
                ..good.clone()
            },
            Invalid::Root,
        ),
        ("one is missing", with(|copy| copy.truncate(4)), Size),
        ("one is extra", with(|copy| copy.push(copy[0])), Size),
    ]);
}
