use crate::fixture::*;
use lantern_protocol::{wire::*, *};

fn ask(signed: SignedBatch) -> RequestFrame {
    RequestFrame {
        id: 0,
        request: Request::Vote(signed),
    }
}

fn votes(voters: &[ValidatorId], signed: &SignedBatch) -> Vec<Vote> {
    voters
        .iter()
        .map(|&voter| vote(&network(), voter, &signed.batch.header(), &[]))
        .collect()
}

/// The same transfers as [`batch`], properly sealed, with one signature forged.
fn forged() -> SignedBatch {
    let mut signed: Vec<_> = (0..5).map(|leaf| batch().get(leaf)).collect();
    signed[4].signature.0[40] ^= 1;
    SignedBatch::new(ISSUED, signed).unwrap()
}

#[test]
fn one_vote_more_than_the_liars_have_vouches_whatever_it_accepts() {
    let refusing = vote(&network(), 3, &batch().batch.header(), &[(0, 0), (1, 0)]);
    let vouch = [votes(&[1], &batch()), vec![refusing]].concat();
    assert_eq!(
        ask(batch()).vouched(&network(), &vouch),
        ask(batch()).verified(&network())
    );
}

#[test]
fn the_liars_cannot_vouch_for_a_forgery() {
    let unsealed = SignedBatch {
        batch: batch().batch,
        signatures: forged().signatures,
        lineup: Lineup::ZERO,
    };
    let stolen_name = spoilt(&votes(&[0, 0], &forged()), |copy| copy[1].voter = 1);
    let cases = [
        (
            "by themselves",
            forged(),
            votes(&[0], &forged()),
            Invalid::Quorum,
        ),
        (
            "by voting twice",
            forged(),
            votes(&[0, 0], &forged()),
            Invalid::Order,
        ),
        (
            "under another's name",
            forged(),
            stolen_name,
            Invalid::Signature,
        ),
        (
            "with votes on the real signatures",
            forged(),
            votes(&[0, 1], &batch()),
            Invalid::Signature,
        ),
        (
            "under the real header",
            unsealed,
            votes(&[0, 1], &batch()),
            Invalid::Root,
        ),
    ];

    for (name, signed, vouch, reason) in cases {
        assert_eq!(
            ask(signed).vouched(&network(), &vouch),
            Err(reason),
            "{name}"
        );
    }
}

#[test]
fn nothing_but_a_batch_can_be_vouched_for() {
    let short = Certificate {
        header: batch().batch.header(),
        votes: votes(&[0, 1], &batch()),
    };
    let ask = RequestFrame {
        id: 0,
        request: Request::Certify(short.clone()),
    };
    assert_eq!(
        ask.vouched(&network(), &short.votes),
        Err(Invalid::Encoding)
    );
}

#[test]
fn asks_that_are_checked_together_get_the_verdicts_that_they_would_alone() {
    let certify = |votes| RequestFrame {
        id: 0,
        request: Request::Certify(Certificate {
            header: batch().batch.header(),
            votes,
        }),
    };
    let quorum = votes(&[0, 1, 2], &batch());
    let asks = [
        ask(batch()),
        ask(forged()),
        certify(quorum.clone()),
        certify(spoilt(&quorum, |votes| votes[2].voter = 3)),
    ];
    let alone = asks.clone().map(|ask| ask.verified(&network()));
    assert_eq!(
        alone.each_ref().map(Result::is_ok),
        [true, false, true, false]
    );

    // The memo is shared by all the subsets, so a failed check must leave nothing in it.
    for network in [
        network(),
        network().with_backend(Backend::Conservative),
        network().with_signature_cache(64),
    ] {
        for subset in (0..16).rev() {
            let chosen = || (0..4).filter(move |at| subset >> at & 1 == 1);
            let together = chosen().map(|at| asks[at].clone().well_formed(&network).unwrap());
            let expected: Vec<_> = chosen().map(|at| alone[at].clone()).collect();
            assert_eq!(
                WellFormed::verify_all(&network, together.collect()),
                expected
            );
        }
    }
}
