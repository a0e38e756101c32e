//! One scripted test for each bug that a seed found. `journal/incidents/bugs-found.md` tells them.

use lantern_protocol::{
    Parameters, Position,
    wire::{Reply, Request},
};
use lantern_sim::{Cluster, Founding, liars::Kind};
use lantern_validator_rules::Event;

fn cluster() -> Cluster {
    Cluster::new(Founding::new(4, &[100, 100, 0], Parameters::default()))
}

#[test]
fn a_false_report_does_not_shut_out_its_sender_for_ever() {
    let mut cluster = cluster();
    cluster.corrupt(3, Some(Kind::LiesInRecovery));
    // Each recovery needs the liar's report. One in six gives a position that can never be reached.
    for _ in 0..30 {
        cluster.wipe(0);
        cluster.start(0);
        assert!(cluster.run_until(15_000, |cluster| cluster.is_voting(0)));
        cluster.run(1_000);
    }
}

#[test]
fn a_carrier_that_drops_relayed_requests_makes_no_peer_look_as_if_it_stalls() {
    let mut cluster = cluster();
    cluster.isolate(3);
    for sequence in 0..40 {
        cluster.pay(cluster.founding.transfer(0, sequence, 2, 1), &[0, 1, 2]);
    }

    cluster.run(2_000);
    let carrier = cluster.client();
    let censor = cluster.add_client();
    let mut ids = Vec::new();
    while cluster.account(3, 2).balance < 40 {
        assert!(cluster.now() < 30_000);
        if cluster.now().is_multiple_of(100) {
            cluster.tell(censor, [3], cluster.offer_to_relay());
            ids.push(cluster.tell(carrier, [3], cluster.offer_to_relay()));
        }
        for id in ids.clone() {
            while let Some((_, Reply::Relayed(relayed))) = cluster.await_reply(id, cluster.now()) {
                ids.push(cluster.tell(carrier, [relayed.statement.to], Request::Relayed(relayed)));
            }
        }
        cluster.run(1);
    }
    assert_eq!(cluster.count(3, Event::Stalled), 0);
}

#[test]
fn a_payment_that_settled_through_a_later_ones_receipt_is_in_its_recipients_feed() {
    let mut cluster = cluster();
    cluster.isolate(0);
    let run = [
        cluster.founding.transfer(0, 0, 2, 7),
        cluster.founding.transfer(0, 1, 1, 1),
    ];
    let batch = cluster.batch(&run);
    let receipt = Cluster::receipt(&batch, 1, &cluster.collect(&batch, &[1, 2], &[3]));
    cluster.deliver(0, receipt).unwrap();
    assert_eq!(cluster.account(0, 2).balance, 7);

    let mut feed = |wallet| {
        let accounts = vec![cluster.founding.address(wallet)];
        match cluster.ask(
            0,
            Request::Payments {
                accounts,
                from: Position::default(),
            },
        ) {
            Some(Reply::Payments(page)) => (page.bundles.len(), page.gap),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([feed(2), feed(1)], [(1, false), (1, false)]);
}

/// Sixteen validators. Validator 0 has missed `payments`, and the five after it have turned to stalling.
fn behind_five_that_stall(parameters: Parameters, payments: u64) -> Cluster {
    let mut cluster = Cluster::new(Founding::new(16, &[100, 100, 0], parameters));
    cluster.isolate(0);
    let voters: Vec<_> = (1..16).collect();
    for sequence in 0..payments {
        cluster.pay(cluster.founding.transfer(0, sequence, 2, 1), &voters);
        cluster.run(400);
    }
    cluster.run(3_000);
    (1..=5).for_each(|liar| cluster.corrupt(liar, Some(Kind::Stalls)));
    cluster.run(1_000);
    cluster.heal();
    cluster
}

#[test]
fn liars_that_stall_in_turn_hold_up_no_entry() {
    let mut cluster = behind_five_that_stall(Parameters::default(), 1);
    assert!(cluster.run_until(30_000, |cluster| cluster.account(0, 2).balance == 1));
}

#[test]
fn liars_that_stall_in_turn_hold_up_no_checkpoint() {
    let parameters = Parameters {
        checkpoint_turn_ms: 1_500,
        checkpoint_bytes: 1_000,
        ..Parameters::default()
    };
    let mut cluster = behind_five_that_stall(parameters, 20);
    assert!(cluster.run_until(30_000, |cluster| cluster.count(0, Event::Installed) > 0));
}

#[test]
fn a_stalling_liar_whose_feed_seems_usable_does_not_put_off_an_install() {
    const TURN: u64 = 3_000;
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: 20_000,
        ..Default::default()
    };

    // With this many accounts, what validator 0 misses is no reason by itself to install.
    let mut cluster = Cluster::new(Founding::new(4, &[1_000; 2_000], parameters));
    cluster.isolate(0);
    let unpruned = cluster.disk(3).clone();
    let mut sequence = 0;
    while [1, 2]
        .iter()
        .any(|&peer| cluster.count(peer, Event::Checkpointed) < 5)
    {
        cluster.pay(cluster.founding.transfer(0, sequence, 2, 1), &[1, 2, 3]);
        cluster.run(100);
        sequence += 1;
    }

    cluster.roll_back(3, unpruned, false);
    cluster.heal();
    [1, 2].into_iter().for_each(|peer| cluster.cut(3, peer));
    cluster.corrupt(3, Some(Kind::Stalls));
    assert!(cluster.run_until(TURN, |cluster| cluster.account(0, 0).next == sequence));
}

/// Validator 3 is cut off, and has missed several checkpoints. Wallet 2 is paid throughout.
fn left_behind() -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 1_500,
        checkpoint_bytes: 1_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100, 100, 0], parameters));
    cluster.isolate(3);
    for sequence in 0..30 {
        cluster.pay(cluster.founding.transfer(0, sequence, 2, 1), &[0, 1, 2]);
        cluster.run(400);
    }
    cluster
}

#[test]
fn a_subscriber_at_the_very_end_of_a_feed_is_told_of_an_install() {
    let mut cluster = left_behind();
    let accounts = vec![cluster.founding.address(2)];
    let from = cluster.validator(3).status().position;
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.count(3, Event::Installed) > 0));
    cluster.run(100);
    assert!(cluster.run_until(60_000, |cluster| cluster.is_voting(3)));
    let Some(Reply::Payments(page)) = cluster.ask(3, Request::Payments { accounts, from }) else {
        panic!()
    };
    assert!(page.gap);
}

/// Validator 3 was left behind, and has just begun to fetch a checkpoint.
fn fetching_a_checkpoint() -> Cluster {
    let mut cluster = left_behind();
    cluster.run(5_000);
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.count(3, Event::Installing) > 0));
    cluster
}

/// Whether validator 3 reports a gap after `from`, and where its page ends.
fn export(cluster: &mut Cluster, from: Position) -> (bool, Position) {
    assert!(cluster.run_until(60_000, |cluster| cluster.is_voting(3)));
    let Some(Reply::Export(page)) = cluster.ask(3, Request::Export(from)) else {
        panic!("no page")
    };
    (page.gap, page.until)
}

#[test]
fn a_restart_soon_after_an_install_reports_no_second_gap() {
    // The snapshot is written again after an install, and the power may go before that or after.
    for stall in [0, 60_000] {
        let mut cluster = fetching_a_checkpoint();
        cluster.conditions.pruning = None;
        // News that the checkpoint lacks, so that replay will still begin before the jump.
        cluster.pay(cluster.founding.transfer(1, 0, 2, 1), &[3, 0, 1]);
        assert!(cluster.run_until(60_000, |cluster| cluster.count(3, Event::Installed) > 0));
        assert!(cluster.run_until(1_000, |cluster| cluster.account(3, 2).balance > 1));
        cluster.stall_jobs(3, stall);

        let (gap, past) = export(&mut cluster, Position::default());
        assert!(gap);
        cluster.run(100);
        cluster.crash(3);
        cluster.start(3);
        assert!(
            !export(&mut cluster, past).0,
            "with jobs stalled for {stall} ms"
        );
    }
}

#[test]
fn a_subscriber_that_reads_on_while_a_checkpoint_is_installed_is_told_of_it() {
    let mut cluster = fetching_a_checkpoint();
    assert!(cluster.run_until(60_000, |cluster| {
        cluster
            .validator(3)
            .status()
            .fetching
            .is_some_and(|chunks| chunks.0 > 0)
    }));

    // The last blob is stored, and the old ledger goes on serving while the snapshot waits to be written.
    cluster.stall_jobs(3, 300);
    cluster.pay(cluster.founding.transfer(1, 0, 2, 1), &[3, 0, 1]);
    let (gap, end) = export(&mut cluster, Position::default());
    assert!(!gap && cluster.count(3, Event::Installed) == 0);
    assert!(cluster.run_until(60_000, |cluster| cluster.account(3, 2).balance > 1));
    assert!(export(&mut cluster, end).0);
}
