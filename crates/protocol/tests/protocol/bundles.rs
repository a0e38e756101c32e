//! Bundles: each run is written, held and hashed once, and each receipt that comes out still holds its whole run.

use crate::fixture::*;
use lantern_protocol::*;

fn bundle(batch: &Batch, leaves: impl IntoIterator<Item = usize>) -> Bundle {
    let builder = InclusionBuilder::new(batch);
    let inclusions = leaves
        .into_iter()
        .map(|leaf| builder.inclusion(leaf))
        .collect();
    Bundle {
        inclusions,
        certificate: unanimous(&network(), batch.header()),
    }
}

/// Every leaf, a run with its middle left out, runs with their starts left out, and leaves out of order.
pub fn good() -> Vec<Bundle> {
    let choices: [&[usize]; 4] = [&[0, 1, 2, 3, 4], &[2, 4], &[1, 3, 4], &[4, 3, 3, 0]];
    choices
        .iter()
        .map(|leaves| bundle(&batch().batch, leaves.iter().copied()))
        .collect()
}

fn longest_run() -> Batch {
    let first = transfer(ALICE, 0, 1);
    let run = (0..MAX_RUN as u64).map(|sequence| Transfer {
        sequence,
        amount: sequence + 1,
        ..first
    });
    Batch::new(ISSUED, run.collect(), Digest::default()).unwrap()
}

#[test]
fn a_bundle_comes_back_whole_from_bytes_and_from_json() {
    let network = network();
    for bundle in good() {
        let from_bytes: Bundle = decode(&encode(&bundle)).unwrap();
        let from_json: Bundle =
            serde_json::from_str(&serde_json::to_string(&bundle).unwrap()).unwrap();
        assert_eq!((&from_bytes, &from_json), (&bundle, &bundle));
        assert_eq!(from_bytes.verify(&network), Ok(()));
        assert!(
            from_bytes
                .receipts()
                .all(|receipt| receipt.verify(&network).is_ok())
        );
    }
}

#[test]
fn no_byte_of_a_bundle_can_be_changed() {
    let network = network();
    for bytes in good()[..3].iter().map(encode) {
        for at in 0..bytes.len() {
            let forged = decode::<Bundle>(&spoilt(&bytes, |bytes| bytes[at] ^= 1));
            assert!(
                forged.and_then(|bundle| bundle.verify(&network)).is_err(),
                "byte {at}"
            );
        }
    }
}

#[test]
fn a_sound_neighbour_vouches_for_no_other_inclusion() {
    let good = good().swap_remove(0);
    let other = |offset| {
        Earlier::try_from(vec![Predecessor::from(&transfer(ALICE, 0, 7)); offset]).unwrap()
    };
    assert_refused(vec![
        (
            "other predecessors",
            spoilt(&good, |bundle| bundle.inclusions[4].earlier = other(2)),
            Invalid::Root,
        ),
        (
            "another sender",
            spoilt(&good, |bundle| {
                bundle.inclusions[4].transfer.sender = address(BOB)
            }),
            Invalid::Root,
        ),
        (
            "another sequence",
            spoilt(&good, |bundle| bundle.inclusions[4].transfer.sequence += 1),
            Invalid::Root,
        ),
    ]);
}

#[test]
fn the_longest_run_is_written_and_held_once() {
    let batch = longest_run();
    let lone = bundle(&batch, [0]);
    let each = encode(&lone.inclusions[0]).len();
    let start = (MAX_RUN - 1) * Predecessor::SIZE + size_of_val(&lone.inclusions[0].path[..]);
    assert_eq!(bundle(&batch, [MAX_RUN - 1]).size(), lone.size() + start);

    let made = bundle(&batch, 0..MAX_RUN);
    assert_eq!(made.size(), lone.size() + (MAX_RUN - 1) * each);

    // Sharing memory is also what lets verification hash the run once.
    let decoded: Bundle = decode(&encode(&made)).unwrap();
    for bundle in [made, decoded] {
        let start = bundle.inclusions[1].earlier.as_ptr();
        assert!(
            bundle.inclusions[1..]
                .iter()
                .all(|inclusion| inclusion.earlier.as_ptr() == start)
        );
        assert_eq!(bundle.verify(&network()), Ok(()));
    }
}

#[test]
fn no_run_can_be_decoded_that_is_longer_than_a_batch_allows() {
    let last = bundle(&longest_run(), [MAX_RUN - 1]);
    let mut receipt = serde_json::to_value(last.receipts().next()).unwrap();
    let earlier = receipt["inclusion"]["earlier"].as_array_mut().unwrap();
    earlier.push(earlier[0].clone());
    assert!(serde_json::from_value::<Receipt>(receipt).is_err());

    let beyond = Inclusion {
        leaf: MAX_RUN as u32,
        ..last.inclusions[0].clone()
    };
    let continued = spoilt(&last, |bundle| bundle.inclusions.push(beyond));
    assert_eq!(
        decode::<Bundle>(&encode(&continued)),
        Err(Invalid::Encoding)
    );
}

#[test]
fn a_receipt_yields_the_very_receipts_that_its_batch_would_wherever_its_run_lies() {
    let run_of = |sender: u8, length: usize| {
        let first = Transfer {
            sender: Address([sender; 32]),
            ..transfer(ALICE, 0, 1)
        };
        (0..length as u64).map(move |sequence| Transfer { sequence, ..first })
    };
    for before in 0..10 {
        for length in 1..12 {
            for after in 0..10 {
                let transfers = run_of(1, before)
                    .chain(run_of(2, length))
                    .chain(run_of(3, after));
                let batch = Batch::new(ISSUED, transfers.collect(), Digest::default()).unwrap();
                let whole = bundle(&batch, before..before + length);
                assert_eq!(
                    whole.receipts().last().unwrap().bundle(|_| true).as_ref(),
                    Some(&whole)
                );
            }
        }
    }
}

/// Neighbours from one run share the hashing of its earlier transfers. The first of those has a path of its own, so
/// only a forgery in the middle of the run shows whether too much is shared.
#[test]
fn a_forgery_in_the_middle_of_a_run_cannot_borrow_its_neighbours_hash() {
    let network = network();
    let run = (7..12).map(|sequence| transfer(ALICE, sequence, sequence));
    let batch = Batch::new(ISSUED, run.collect(), Digest::default()).unwrap();
    for leaves in [[2, 4], [4, 2], [3, 3]] {
        let good = bundle(&batch, leaves);
        assert_eq!(good.verify(&network), Ok(()));

        let mut forged = good.clone();
        let earlier = spoilt(&good.inclusions[1].earlier.to_vec(), |list| {
            list[1].amount += 1
        });
        forged.inclusions[1].earlier = earlier.try_into().unwrap();
        assert_ne!(forged, good);
        assert_eq!(forged.verify(&network), Err(Invalid::Root));
    }
}
