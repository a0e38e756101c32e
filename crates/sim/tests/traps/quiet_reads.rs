//! Quiet reads. The test is a gateway that wants a proof that Alice has signed nothing new, and the liar agrees with everything.

use super::{
    lives::{certify, of_four, recovers, standby},
    *,
};
use lantern_protocol::{
    Life, Nonce, QuietProof, QuietQuery, QuietResult, QuietWitness, Signed,
    wire::{Reply, Request},
};
use lantern_sim::Party;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

const PAIRS: [[ValidatorId; 2]; 3] = [[0, 1], [0, 2], [1, 2]];

/// Alice's account, after so many payments of one unit.
fn after(cluster: &Cluster, payments: u64) -> QuietQuery {
    QuietQuery {
        nonce: Nonce([7; 16]),
        account: cluster.founding.address(ALICE),
        next: payments,
        credited: 100,
        debited: payments.into(),
    }
}

/// Whether two honest `processes`, each with its seat, and the liar prove `query`. Each is asked under every lineup that might do.
fn prove(cluster: &mut Cluster, processes: [(ValidatorId, Party); 2], query: QuietQuery) -> bool {
    let highest = cluster.lineup();
    let own = processes.map(|(seat, process)| (seat, cluster.validator(process).safety().life()));
    let lowest = |seat| own.iter().find(|it| it.0 == seat).and_then(|it| it.1);
    let lineups = [
        Lineup::new(0, ALL.iter().map(|_| Life::ZERO)),
        Lineup::new(
            0,
            ALL.iter().map(|&it| lowest(it).unwrap_or(highest.life(it))),
        ),
        highest,
    ];
    let [first, second] = processes.map(|(seat, process)| {
        cluster.divert(cluster.client(), process);
        let ask = |lineup: &Lineup| match cluster
            .ask(seat, Request::Quiet(vec![query], lineup.clone()))
        {
            Some(Reply::Quiet(result)) => Some(result),
            _ => None,
        };
        Vec::from_iter(lineups.iter().filter_map(ask))
    });

    let (network, key) = (&cluster.founding.network, cluster.founding.key_in(0, LIAR));
    let witness = |it: &Signed<QuietResult>| QuietWitness {
        signer: it.signer,
        agreed: it.statement.agreed,
        signature: it.signature,
    };
    let mut pairs = first
        .iter()
        .flat_map(|one| second.iter().map(move |other| (one, other)));
    pairs.any(|(one, other)| {
        let lie = Signed::new(
            network,
            LIAR,
            &key,
            QuietResult {
                agreed: 1,
                ..one.statement
            },
        );
        let proof = QuietProof {
            lineup: one.statement.lineup,
            leaf: 0,
            leaves: 1,
            path: Vec::new(),
            witnesses: [one, other, &lie].map(witness).into(),
        };
        proof.verify(network, &query).is_ok()
    })
}

fn anyone_proves(cluster: &mut Cluster, query: QuietQuery) -> bool {
    (PAIRS.iter()).any(|pair| prove(cluster, pair.map(|it| (it, it)), query))
}

#[test]
fn one_needs_no_message_between_validators_and_waits_for_no_credit() {
    let mut cluster = cluster();
    scatter(&mut cluster);
    cluster.pay(cluster.founding.transfer(ALICE, 0, BOB, 1), HONEST);
    let credit = cluster.founding.transfer(BOB, 0, ALICE, 10);
    pocket(&mut cluster, &[credit], &[0, 1]);
    let query = after(&cluster, 1);
    assert!(prove(&mut cluster, [(0, 0), (1, 1)], query));
}

#[test]
fn nobody_agrees_with_another_row_than_its_own() {
    let mut cluster = cluster();
    cluster.pay(cluster.founding.transfer(ALICE, 0, BOB, 1), HONEST);
    let right = after(&cluster, 1);
    for wrong in [
        QuietQuery { next: 0, ..right },
        QuietQuery { next: 2, ..right },
        QuietQuery {
            debited: 0,
            ..right
        },
        QuietQuery {
            credited: 101,
            ..right
        },
    ] {
        assert!(!anyone_proves(&mut cluster, wrong), "{wrong:?}");
    }
    assert!(anyone_proves(
        &mut cluster,
        QuietQuery {
            credited: 99,
            ..right
        }
    ));
}

#[test]
fn a_pocketed_payment_or_opening_leaves_no_proof() {
    for is_opening in [false, true] {
        let mut cluster = cluster();
        scatter(&mut cluster);
        let signed = match is_opening {
            true => cluster.founding.opening(ALICE, 1, 50),
            false => cluster.founding.transfer(ALICE, 0, SHOP, 10),
        };
        let query = after(&cluster, 0);
        assert!(anyone_proves(&mut cluster, query));
        pocket(&mut cluster, &[signed], &[0, 1]);
        assert!(!anyone_proves(&mut cluster, query));
    }
}

/// The first process of seat 0 knows nothing of its successor, or of that one's vote.
#[test]
fn a_displaced_process_does_not_count_beside_its_successors_peers() {
    let mut cluster = of_four();
    cluster.isolate(0);
    let twin = standby(&mut cluster, 0);
    joins(&mut cluster, twin);
    scatter(&mut cluster);
    cluster.isolate(twin);
    let query = after(&cluster, 0);
    assert!(prove(&mut cluster, [(0, twin), (2, 2)], query));
    assert!(certify(&mut cluster, [(0, twin), (1, 1)], SHOP));
    assert!(!prove(&mut cluster, [(0, 0), (2, 2)], query));
}

/// Alice's payments are certified in secret, among restarts, lost disks and checkpoints.
#[test]
fn no_mix_of_faults_proves_a_slot_free_that_is_certified() {
    for seed in 0..12 {
        let mut dice = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut cluster = of_four();
        for next in 0..4 {
            let query = after(&cluster, next);
            assert!(anyone_proves(&mut cluster, query), "seed {seed}");
            scatter(&mut cluster);
            let voters = PAIRS[dice.random_range(0..3)];
            let signed = cluster.founding.transfer(ALICE, next, BOB, 1);
            let receipt = pocket(&mut cluster, &[signed], &voters);
            for _ in 0..3 {
                let one = dice.random_range(0..3);
                match dice.random_range(0..4) {
                    0 => _ = cluster.deliver(one, receipt.clone()),
                    1 => {
                        cluster.heal();
                        cluster.crash(one);
                        cluster.start(one);
                        joins(&mut cluster, one);
                    }
                    2 => {
                        cluster.heal();
                        recovers(&mut cluster, one);
                    }
                    _ => cluster.run(dice.random_range(0..2_000)),
                }
                scatter(&mut cluster);
                assert!(!anyone_proves(&mut cluster, query), "seed {seed}");
            }
            cluster.heal();
            settles(&mut cluster, ALL, ALICE, 99 - next);
            prune(&mut cluster, ALL, next % 2);
        }
    }
}
