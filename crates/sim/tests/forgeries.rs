//! A validator that forges signatures, on things that would do harm if believed. Each test looks for the
//! harm, and `planted-bugs.toml` names the skipped check that would cause it.

use lantern_protocol::{
    LineupId, Nonce, Parameters, Position, Query, Read, ReadBarrier, Signed, StateClaim,
    ValidatorId,
    wire::{Reply, Request},
};
use lantern_sim::{Cluster, Founding, liars::Kind};
use lantern_validator_rules::Event;

/// Seven validators, so that a recovery can hear from a quorum of others without the forger.
const ALL: &[ValidatorId] = &[0, 1, 2, 3, 4, 5, 6];
const HONEST: &[ValidatorId] = &[0, 1, 2, 3, 4, 5];
const FORGER: ValidatorId = 6;

const ALICE: usize = 0;
const SHOP: usize = 1;

/// Long enough for the forger to have tried each forgery on each peer, many times.
const A_WHILE: u64 = 20_000;

/// The forger has overheard Alice pay 10 of her 100, so it knows her next slot.
fn cluster() -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes: 6_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(7, &[100, 0], parameters));
    cluster.corrupt(FORGER, Some(Kind::Forges));
    assert!(cluster.run_until(A_WHILE, |cluster| cluster.is_voting(FORGER)));
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 10), ALL);
    cluster
}

/// Alice has lost nothing, and can still use her next slot, with the votes of exactly `quorum`.
#[track_caller]
fn assert_unharmed(cluster: &mut Cluster, quorum: &[ValidatorId]) {
    for &validator in HONEST {
        assert_eq!(
            cluster.account(validator, ALICE).balance,
            90,
            "at validator {validator}"
        );
    }
    cluster.pay(cluster.founding.transfer(ALICE, 1, SHOP, 90), quorum);
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn no_forged_entry_state_or_overdue_transfer_takes_any_money() {
    let mut cluster = cluster();
    cluster.run(A_WHILE);
    assert!(
        HONEST
            .iter()
            .all(|&validator| cluster.count(validator, Event::Installing) == 0)
    );
    assert_unharmed(&mut cluster, &HONEST[..5]);
}

#[test]
fn a_recovering_validator_adopts_no_forged_lock() {
    let mut cluster = cluster();
    // With one honest peer away, only the forger's report could complete a quorum.
    cluster.isolate(5);
    cluster.wipe(0);
    cluster.start(0);
    cluster.run(A_WHILE);

    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.is_voting(0)));
    assert_unharmed(&mut cluster, &HONEST[..5]);
}

#[test]
fn forged_endorsements_stop_no_checkpoint() {
    let mut cluster = cluster();
    cluster.run(A_WHILE);
    let made = |cluster: &Cluster, validator| cluster.count(validator, Event::Checkpointed);
    let before: Vec<_> = HONEST
        .iter()
        .map(|&validator| made(&cluster, validator))
        .collect();

    for sequence in 1..=60 {
        cluster.pay(cluster.founding.transfer(ALICE, sequence, ALICE, 1), HONEST);
        cluster.run(400);
    }
    for (&validator, before) in HONEST.iter().zip(before) {
        assert!(
            made(&cluster, validator) > before,
            "validator {validator} made no checkpoint"
        );
    }
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Those are dated at the end of time, which alone has them dropped. These claim the start of a turn just before it comes, and would
/// mask all that their supposed signers sign in it.
#[test]
fn forged_endorsements_that_are_dated_now_stop_no_checkpoint() {
    let mut cluster = cluster();
    cluster.run(A_WHILE);
    let made = |cluster: &Cluster| cluster.count(0, Event::Checkpointed);
    let mut before = 0;

    let founding = cluster.founding.clone();
    let turn = founding.network.parameters().checkpoint_turn_ms;
    for sequence in 1..=60 {
        cluster.pay(founding.transfer(ALICE, sequence, ALICE, 1), HONEST);
        let claim = StateClaim {
            time: (cluster.time(FORGER).wall + 1_000) / turn * turn,
            state: founding.network.genesis().state,
            lineup: LineupId::ZERO,
        };
        let key = &founding.keys[usize::from(FORGER)];
        let own = Signed::new(&founding.network, FORGER, key, claim);
        for &signer in HONEST {
            let forged = Request::Endorse(Signed { signer, ..own });
            cluster.tell(FORGER, HONEST.iter().copied(), forged);
        }
        cluster.run(400);
        // By now, a turn has begun since the forgeries did.
        if sequence == 15 {
            before = made(&cluster);
        }
    }
    assert!(made(&cluster) > before, "it made no checkpoint");
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Marks count only on the reader's own connection, so here the forger's accomplice is a gateway.
#[test]
fn forged_marks_get_no_stale_balance_signed() {
    let mut cluster = cluster();
    cluster.isolate(0);
    cluster.pay(cluster.founding.transfer(ALICE, 1, SHOP, 5), &ALL[1..]);

    let read = Read::new(vec![Query {
        nonce: Nonce::default(),
        account: cluster.founding.address(SHOP),
    }]);
    let barrier = ReadBarrier {
        read: read.id(),
        position: Position::default(),
        skipped: Vec::new(),
    };
    let own = Signed::new(
        &cluster.founding.network,
        FORGER,
        &cluster.founding.keys[usize::from(FORGER)],
        barrier,
    );
    let barriers = ALL
        .iter()
        .map(|&signer| Signed {
            signer,
            ..own.clone()
        })
        .collect();

    let id = cluster.tell(cluster.client(), [0], Request::Read(read));
    cluster.tell(cluster.client(), [0], Request::AwaitBarriers(barriers));
    let end = cluster.now() + A_WHILE;
    assert!(
        matches!(
            cluster.await_reply(id, end),
            Some((_, Reply::ReadBarrier(_)))
        ),
        "it took the read"
    );
    while let Some((_, reply)) = cluster.await_reply(id, end) {
        assert!(
            !matches!(reply, Reply::ReadResult(..)),
            "it is cut off, and yet answered {reply:?}"
        );
    }
}
