//! The proof that a validator voted twice in one slot: it is found whenever it exists, and nobody can be framed.

use crate::fixture::*;
use lantern_protocol::{Invalid::*, *};

/// A receipt for `transfer`, with the votes of `voters` only. Those in `refusing` do not cover it.
fn receipt(transfer: SignedTransfer, voters: &[ValidatorId], refusing: &[ValidatorId]) -> Receipt {
    let batch = SignedBatch::new(ISSUED, vec![transfer]).unwrap().batch;
    let header = batch.header();
    let vote = |voter: &ValidatorId| {
        let shortfalls: &[_] = if refusing.contains(voter) {
            &[(0, 0)]
        } else {
            &[]
        };
        vote(&network(), *voter, &header, shortfalls)
    };
    Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(0),
        certificate: Certificate {
            header,
            votes: voters.iter().map(vote).collect(),
        },
    }
}

fn support(transfer: SignedTransfer, voter: ValidatorId, refusing: &[ValidatorId]) -> Support {
    let mut receipt = receipt(transfer, &[voter], refusing);
    Support {
        inclusion: receipt.inclusion,
        header: receipt.certificate.header,
        vote: receipt.certificate.votes.remove(0),
    }
}

#[test]
fn just_those_who_cover_both_sides_of_a_conflict_are_accused() {
    let first = receipt(signed(ALICE, 0, 1), &[0, 1, 2], &[]);
    let second = receipt(signed(ALICE, 0, 2), &[1, 2, 3], &[1]);

    let proofs: Vec<_> = DoubleVote::between(&first, &second).collect();
    let [proof] = &proofs[..] else {
        panic!("{} were accused", proofs.len());
    };
    assert_eq!((proof.voter, proof.verify(&network())), (2, Ok(())));

    for no_conflict in [signed(ALICE, 0, 1), signed(ALICE, 1, 2), signed(BOB, 0, 2)] {
        let second = receipt(no_conflict, &[0, 1, 2], &[]);
        assert_eq!(DoubleVote::between(&first, &second).count(), 0);
    }
}

#[test]
fn no_validator_can_be_framed_for_voting_twice() {
    let with = |second| DoubleVote {
        voter: 2,
        first: support(signed(ALICE, 0, 1), 2, &[]),
        second,
    };
    let other = signed(ALICE, 0, 2);
    let good = support(other, 2, &[]);
    assert_eq!(with(good.clone()).verify(&network()), Ok(()));

    let not_in_the_batch = spoilt(&good, |copy| copy.inclusion.transfer.amount = 3);
    let forged = spoilt(&support(other, 1, &[]), |copy| copy.vote.voter = 2);
    assert_refused(vec![
        (
            "one transfer twice",
            with(support(signed(ALICE, 0, 1), 2, &[])),
            NoConflict,
        ),
        (
            "another slot",
            with(support(signed(ALICE, 1, 2), 2, &[])),
            NoConflict,
        ),
        (
            "a vote that refuses it",
            with(support(other, 2, &[2])),
            NoConflict,
        ),
        ("another's vote", with(support(other, 1, &[])), Signer),
        (
            "a transfer that is not in the batch",
            with(not_in_the_batch),
            Root,
        ),
        ("a forged vote", with(forged), Invalid::Signature),
    ]);
}
