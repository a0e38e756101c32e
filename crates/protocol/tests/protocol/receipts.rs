//! Certificates and receipts: a transfer is final exactly when a quorum of votes on its batch covers it.

use crate::fixture::*;
use lantern_protocol::{Invalid::*, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

fn receipt(leaf: usize, certificate: Certificate) -> Receipt {
    Receipt {
        inclusion: InclusionBuilder::new(&batch().batch).inclusion(leaf),
        certificate,
    }
}

/// Four votes that differ. They cover one transfer of the first run, and two of the second.
pub fn uneven() -> Certificate {
    let network = network();
    let header = batch().batch.header();
    let shortfalls: [&[_]; 4] = [&[], &[(0, 1), (1, 0)], &[(0, 1), (1, 2)], &[]];
    let votes = network
        .validators()
        .zip(shortfalls)
        .map(|(voter, short)| vote(&network, voter, &header, short));
    Certificate {
        header,
        votes: votes.collect(),
    }
}

pub fn good() -> Vec<Receipt> {
    let bare_quorum = spoilt(&unanimous(&network(), batch().batch.header()), |copy| {
        _ = copy.votes.remove(2)
    });
    let whole = (0..5).map(|leaf| receipt(leaf, bare_quorum.clone()));
    whole
        .chain([0, 2, 3].map(|leaf| receipt(leaf, uneven())))
        .collect()
}

#[expect(clippy::too_many_lines, reason = "it is a table of cases")]
pub fn bad() -> Vec<Bad<Receipt>> {
    let network = network();
    let good = good().swap_remove(3);
    let header = good.certificate.header;
    let last_vote = |vote| spoilt(&good, |copy| copy.certificate.votes[2] = vote);
    let outsider = |voter| Vote::new(&network, voter, &key(CAROL), &header, vec![]);
    let inclusion = |spoil: fn(&mut Inclusion)| spoilt(&good, |copy| spoil(&mut copy.inclusion));
    let earlier = |spoil: fn(&mut Vec<Predecessor>)| {
        let list = spoilt(&good.inclusion.earlier.to_vec(), spoil);
        spoilt(&good, |receipt| {
            receipt.inclusion.earlier = list.try_into().unwrap()
        })
    };

    let erased = spoilt(&uneven(), |copy| copy.votes[1].shortfalls = [].into());
    let reissued = Header {
        issued: ISSUED + 1,
        ..header
    };
    let forged = Invalid::Signature;
    vec![
        (
            "too few signers",
            spoilt(&good, |copy| copy.certificate.votes.truncate(2)),
            Quorum,
        ),
        (
            "a repeated signer",
            last_vote(good.certificate.votes[1].clone()),
            Order,
        ),
        (
            "signers out of order",
            spoilt(&good, |copy| copy.certificate.votes.swap(0, 1)),
            Order,
        ),
        (
            "a signer beyond the committee",
            last_vote(outsider(4)),
            Signer,
        ),
        (
            "a stranger in a member's place",
            last_vote(outsider(3)),
            forged,
        ),
        (
            "a bad vote beside a good quorum",
            spoilt(&good, |copy| copy.certificate.votes.insert(2, outsider(2))),
            forged,
        ),
        (
            "a vote on another network",
            last_vote(vote(&foreign_network(), 3, &header, &[])),
            forged,
        ),
        (
            "a vote on another batch",
            last_vote(vote(&network, 3, &reissued, &[])),
            forged,
        ),
        (
            "the time was changed",
            spoilt(&good, |copy| copy.certificate.header = reissued),
            forged,
        ),
        ("a shortfall was erased", receipt(1, erased), forged),
        ("the first run falls short", receipt(1, uneven()), Quorum),
        ("the second run falls short", receipt(4, uneven()), Quorum),
        (
            "a shortfall is repeated",
            last_vote(vote(&network, 3, &header, &[(0, 1), (0, 1)])),
            Order,
        ),
        (
            "a shortfall beyond the batch",
            last_vote(vote(&network, 3, &header, &[(5, 0)])),
            Size,
        ),
        (
            "the amount was changed",
            inclusion(|copy| copy.transfer.amount += 1),
            Root,
        ),
        (
            "the recipient was changed",
            inclusion(|copy| copy.transfer.recipient = address(BOB)),
            Root,
        ),
        (
            "the reference was changed",
            inclusion(|copy| copy.transfer.reference.0[0] ^= 1),
            Root,
        ),
        ("the run was changed", inclusion(|copy| copy.run = 0), Root),
        (
            "a predecessor is missing",
            earlier(|list| list.clear()),
            Root,
        ),
        (
            "a predecessor was added",
            earlier(|list| list.push(list[0])),
            Root,
        ),
        (
            "a predecessor was changed",
            earlier(|list| list[0].amount += 1),
            Root,
        ),
        (
            "the run would start before sequence zero",
            inclusion(|copy| copy.transfer.sequence = 0),
            Root,
        ),
        (
            "the first transfer's path is missing",
            inclusion(|copy| copy.first_path = [].into()),
            Root,
        ),
        (
            "the first transfer's path is another's",
            inclusion(|copy| copy.first_path = copy.path.clone().into()),
            Root,
        ),
        (
            "the leaf is beyond the tree",
            inclusion(|copy| copy.leaf = 5),
            Root,
        ),
        (
            "the path is too short",
            inclusion(|copy| _ = copy.path.pop()),
            Root,
        ),
        (
            "the path is too long",
            inclusion(|copy| copy.path.push(Digest::default())),
            Root,
        ),
    ]
}

#[test]
fn good_receipts_verify_on_their_own_network_alone() {
    for receipt in good() {
        assert_eq!(receipt.verify(&network()), Ok(()));
        assert_eq!(receipt.verify(&foreign_network()), Err(Invalid::Signature));
    }
}

#[test]
fn bad_receipts_are_refused_in_every_wrapping() {
    assert_refused(bad());
    assert_refused(
        bad()
            .into_iter()
            .map(|(name, receipt, why)| (name, Entry::from(receipt), why))
            .collect(),
    );

    let bundle = |receipt: Receipt| Bundle {
        inclusions: vec![receipt.inclusion],
        certificate: receipt.certificate,
    };
    assert_refused(
        bad()
            .into_iter()
            .map(|(name, receipt, why)| (name, bundle(receipt), why))
            .collect(),
    );
}

#[test]
fn no_byte_of_a_receipt_can_be_changed() {
    let network = network();
    let bytes = encode(&receipt(3, uneven()));
    for at in 0..bytes.len() {
        let forged = decode::<Receipt>(&spoilt(&bytes, |copy| copy[at] ^= 1));
        assert!(
            forged.and_then(|receipt| receipt.verify(&network)).is_err(),
            "byte {at}"
        );
    }
}

#[test]
fn a_certificate_does_not_certify_another_batch() {
    let other = SignedBatch::new(ISSUED, vec![signed(ALICE, 0, 1)]).unwrap();
    assert_refused(vec![(
        "another batch",
        Entry::Batch(other.batch, uneven()),
        Root,
    )]);
}

/// Any shortfalls that a liar could sign: some name no run, and some accept more than their run holds.
fn random_shortfalls(rng: &mut StdRng) -> Vec<(u16, u16)> {
    (0..8)
        .map(|run| (run, rng.random_range(0..20)))
        .filter(|&(_, accepted)| accepted < 6)
        .collect()
}

#[test]
fn coverage_matches_a_count_of_the_votes() {
    let mut rng = StdRng::seed_from_u64(1);
    let transfers = (1..=5)
        .flat_map(|sender| (0..sender).map(move |sequence| signed(sender as u8, sequence, 1)));
    let batch = SignedBatch::new(ISSUED, transfers.collect()).unwrap().batch;
    let header = batch.header();
    let builder = InclusionBuilder::new(&batch);
    let mut verdicts = [0; 2];
    for size in (4..=13).cycle().take(400) {
        let network = Network::new(genesis(size)).unwrap();
        let voters = rng.random_range(network.quorum()..=network.size());
        let said: Vec<_> = (0..voters).map(|_| random_shortfalls(&mut rng)).collect();
        let votes = said
            .iter()
            .zip(0..)
            .map(|(short, voter)| vote(&network, voter, &header, short))
            .collect();
        let certificate = Certificate { header, votes }.verified(&network).unwrap();
        let certified = Entry::Batch(batch.clone(), (*certificate).clone()).certified(&network);
        for (leaves, run) in batch.runs().zip(0..) {
            for (leaf, offset) in leaves.zip(0..) {
                let refusals = said
                    .iter()
                    .flatten()
                    .filter(|&&(short_run, accepted)| short_run == run && accepted <= offset);
                let expected = voters - refusals.count() >= network.quorum();
                assert_eq!(
                    builder
                        .inclusion(leaf)
                        .verify_in(&network, &certificate)
                        .is_ok(),
                    expected
                );
                assert_eq!(
                    certified.iter().any(|range| range.contains(&leaf)),
                    expected
                );
                verdicts[usize::from(expected)] += 1;
            }
        }
    }

    assert!(
        verdicts.iter().all(|&count| count > 1000),
        "both verdicts are well tried: {verdicts:?}"
    );
}

#[test]
fn a_receipt_certifies_its_own_predecessors_and_no_others() {
    let entry = Entry::from(good().swap_remove(4));
    assert_eq!(entry.verify(&network()), Ok(()));
    assert_eq!(entry.transfers(), &batch().batch.transfers()[2..]);
    assert_eq!(decode::<Entry>(&encode(&entry)).as_ref(), Ok(&entry));

    let receipt = good().swap_remove(4);
    let earlier = |spoil: fn(&mut Vec<Predecessor>)| {
        let list = spoilt(&receipt.inclusion.earlier.to_vec(), spoil);
        Entry::from(spoilt(&receipt, |receipt| {
            receipt.inclusion.earlier = list.try_into().unwrap()
        }))
    };
    assert_refused(vec![
        ("it has no predecessors", earlier(|list| list.clear()), Root),
        (
            "a predecessor was changed",
            earlier(|list| list[0].amount += 1),
            Root,
        ),
        (
            "the first is missing",
            earlier(|list| _ = list.remove(0)),
            Root,
        ),
        (
            "one in the middle is missing",
            earlier(|list| _ = list.remove(1)),
            Root,
        ),
        (
            "the last was changed",
            spoilt(&receipt, |receipt| receipt.inclusion.transfer.amount += 1).into(),
            Root,
        ),
        (
            "it reaches into another run",
            earlier(|list| list.insert(0, (&transfer(BOB, 1, 99)).into())),
            Root,
        ),
    ]);
}

#[test]
fn an_entry_is_named_by_what_it_covers_not_by_who_signed() {
    let id = |certificate| Entry::Batch(batch().batch, certificate).id(&network());
    let all = unanimous(&network(), batch().batch.header());
    assert_eq!(
        id(all.clone()),
        id(spoilt(&all, |copy| copy.votes.truncate(3)))
    );
    assert_ne!(id(all), id(uneven()));
}
