//! Reads: no minority of liars can move a counter outside what the honest witnesses said.

use crate::{fixture::*, transfers::equivocation};
use lantern_protocol::{Invalid::*, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub fn query() -> Query {
    Query {
        nonce: Nonce([0x4e; 16]),
        account: address(CAROL),
    }
}

pub fn counters(next: u64, credited: u128, debited: u128) -> Counters {
    Counters {
        next,
        credited,
        debited,
        undecided: false,
    }
}

/// What validators 0, 1, 2 and so on sign, when the query is the second of three.
pub fn proof(network: &Network, said: &[Counters]) -> ReadProof {
    let other = |seed| Query {
        nonce: Nonce([seed; 16]),
        account: address(seed),
    };
    let read = Read::new(vec![other(ALICE), query(), other(BOB)]);
    let witness = |(&counters, signer)| {
        let tree = read.tree(&[Counters::default(), counters, Counters::default()]);
        let signed = Signed::new(
            network,
            signer,
            &validator(signer),
            ReadResult {
                leaves: 3,
                root: tree.root(),
                committee: 0,
            },
        );
        Witness {
            signer,
            counters,
            path: tree.path(1),
            signature: signed.signature,
        }
    };

    ReadProof {
        leaf: 1,
        leaves: 3,
        witnesses: said.iter().zip(0..).map(witness).collect(),
        committee: 0,
    }
}

pub fn good() -> Vec<(&'static str, ReadProof, Balance)> {
    let honest = counters(2, 1000, 300);
    let liar = counters((1 << 53) - 1, u128::MAX, 0);
    let flagged = Counters {
        undecided: true,
        ..honest
    };
    let cases = [
        ("all agree", vec![honest; 3], honest, 700),
        (
            "one lies",
            vec![honest, liar, counters(3, 90, 400)],
            counters(3, 1000, 300),
            700,
        ),
        (
            "four witnesses",
            (1..=4)
                .map(|number| counters(number, 9, number.into()))
                .collect(),
            counters(3, 9, 3),
            7,
        ),
        (
            "credited is raised",
            vec![counters(0, 5, 0), counters(1, 9, 8), counters(1, 0, 8)],
            counters(1, 8, 8),
            1,
        ),
        (
            "one skipped a contested lock",
            vec![honest, honest, flagged],
            flagged,
            700,
        ),
        (
            "100 go round in a circle, and one pairs late credits with early debits",
            vec![
                counters(0, 100, 0),
                counters(50, 5100, 5000),
                counters(0, 5100, 0),
            ],
            counters(0, 5100, 0),
            100,
        ),
    ];

    cases
        .map(|(name, said, counters, amount)| {
            (name, proof(&network(), &said), Balance { counters, amount })
        })
        .into()
}

pub fn bad() -> Vec<Bad<ReadProof>> {
    let said = [counters(2, 1000, 300); 3];
    let good = proof(&network(), &said);
    vec![
        (
            "too few witnesses",
            spoilt(&good, |copy| copy.witnesses.truncate(2)),
            Quorum,
        ),
        (
            "a repeated witness",
            spoilt(&good, |copy| copy.witnesses[2] = copy.witnesses[1].clone()),
            Order,
        ),
        (
            "a witness beyond the committee",
            spoilt(&good, |copy| copy.witnesses[2].signer = 4),
            Signer,
        ),
        (
            "a counter was changed",
            spoilt(&good, |copy| copy.witnesses[0].counters.credited += 1),
            Invalid::Signature,
        ),
        (
            "the size was changed",
            spoilt(&good, |copy| copy.leaves = 4),
            Invalid::Signature,
        ),
        (
            "the leaf is beyond the tree",
            spoilt(&good, |copy| copy.leaf = 3),
            Root,
        ),
        (
            "another network",
            proof(&foreign_network(), &said),
            Invalid::Signature,
        ),
        (
            "next is 2^53",
            proof(&network(), &spoilt(&said, |copy| copy[0].next = 1 << 53)),
            Sequence,
        ),
    ]
}

/// A quorum's first pages. They differ, and the last says that more follow.
pub fn pages() -> Vec<Signed<UndecidedPage>> {
    let undecided = |&sequence: &u64| Undecided {
        transfer: signed(BOB, sequence, 10),
        proof: equivocation(),
    };
    let held: [(&[u64], bool); 3] = [(&[], false), (&[5, 7], false), (&[6], true)];
    let page = |((sequences, more), signer): ((&[u64], bool), _)| {
        let transfers = sequences.iter().map(undecided).collect();
        let page = UndecidedPage {
            query: query(),
            after: Some(transfer(BOB, 4, 1).slot()),
            transfers,
            more,
            unlisted: 0,
            blocked: None,
            lineup: LineupId::ZERO,
        };
        Signed::new(&network(), signer, &validator(signer), page)
    };
    held.into_iter().zip(0..).map(page).collect()
}

#[test]
fn each_counter_is_the_median_and_so_is_the_balance() {
    for (name, proof, balance) in good() {
        assert_eq!(proof.verify(&network(), &query()), Ok(balance), "{name}");
    }
}

#[test]
fn bad_proofs_are_refused() {
    for (name, proof, reason) in bad() {
        assert_eq!(proof.verify(&network(), &query()), Err(reason), "{name}");
    }
}

#[test]
fn a_proof_answers_one_nonce_and_one_account() {
    for other in [
        Query {
            nonce: Nonce::default(),
            ..query()
        },
        Query {
            account: address(BOB),
            ..query()
        },
    ] {
        assert_eq!(
            good()[0].1.verify(&network(), &other),
            Err(Invalid::Signature)
        );
    }
}

#[test]
fn liars_cannot_move_a_counter_outside_the_honest_range() {
    let mut rng = StdRng::seed_from_u64(1);
    for size in (4..=16).cycle().take(260) {
        let network = Network::new(genesis(size)).unwrap();
        let honest = rng.random_range(network.quorum()..=network.size()) - network.faults();
        let mut draw = || {
            counters(
                rng.random_range(1..99),
                rng.random_range(100..200),
                rng.random_range(1..99),
            )
        };
        let honest: Vec<_> = (0..honest).map(|_| draw()).collect();
        for lie in [
            counters(0, 0, 0),
            counters((1 << 53) - 1, u128::MAX, u128::MAX),
            counters(0, u128::MAX, 0),
            counters(0, 0, u128::MAX),
        ] {
            let said = [honest.clone(), vec![lie; network.faults()]].concat();
            let Balance {
                counters: read,
                amount,
            } = proof(&network, &said).verify(&network, &query()).unwrap();

            let held = || honest.iter().map(|result| result.credited - result.debited);
            assert!(held().any(|balance| balance <= amount));
            assert!(held().any(|balance| balance >= amount));

            for counter in [
                |result: &Counters| result.next.into(),
                |result: &Counters| result.credited,
                |result: &Counters| result.debited,
            ] {
                assert!(
                    honest
                        .iter()
                        .any(|result| counter(result) <= counter(&read))
                );
                assert!(
                    honest
                        .iter()
                        .any(|result| counter(result) >= counter(&read))
                );
            }
        }
    }
}

#[test]
fn a_transfer_is_undecided_only_at_or_behind_its_senders_contested_slot() {
    let undecided = |transfer| Undecided {
        transfer,
        proof: equivocation(),
    };
    assert_eq!(undecided(signed(BOB, 5, 30)).verify(&network()), Ok(()));
    assert_refused(vec![
        ("before the slot", undecided(signed(BOB, 4, 1)), NoConflict),
        ("another sender", undecided(signed(ALICE, 6, 1)), NoConflict),
        (
            "a forgery",
            undecided(spoilt(&signed(BOB, 6, 1), |copy| copy.transfer.amount = 2)),
            Invalid::Signature,
        ),
    ]);
}

/// A barrier signs only this id, so one from an earlier read must not match.
#[test]
fn a_reads_id_depends_on_each_nonce_and_each_account() {
    let id = |second| Read::new(vec![query(), second]).id();
    assert_ne!(
        id(spoilt(&query(), |query| query.nonce.0[0] ^= 1)),
        id(query())
    );
    assert_ne!(
        id(spoilt(&query(), |query| query.account.0[0] ^= 1)),
        id(query())
    );
}
