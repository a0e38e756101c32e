//! Z702 and Z570. Finishing and reads, while every quorum needs a validator that is slow, or that comes and goes.

use super::*;
use lantern_protocol::{
    Millis, Nonce, Query, Read,
    wire::{Reply, Request},
};
use lantern_sim::Strained;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// The last `f` are dark, and validator 2 reads its peers' requests after a `lag`.
fn with_laggard(validators: u16, lag: Millis) -> Cluster {
    let founding = Founding::new(validators.into(), &[100; 1_000], Parameters::default());
    let mut cluster = Cluster::new(founding);
    (validators - validators / 3..validators).for_each(|dark| cluster.crash(dark));
    cluster.wrap(2, |inner| Strained::wrap(inner, 1 << 30, lag, 0));
    cluster.run(2_000);
    cluster
}

fn payments(cluster: &Cluster, senders: Range<usize>) -> lantern_protocol::SignedBatch {
    let pay_itself = |sender| cluster.founding.transfer(sender, 0, sender, 1);
    cluster.batch(&senders.map(pay_itself).collect::<Vec<_>>())
}

/// Has each of four validators collect a few times, from senders 100 on, and lets all that end.
fn warm_up(cluster: &mut Cluster) {
    for sender in 100..120 {
        cluster
            .vote(0, &payments(cluster, sender..sender + 1))
            .unwrap();
        cluster.run(100);
    }
    cluster.run(7_000);
}

#[test]
fn one_late_voter_does_not_shrink_a_collectors_window() {
    let mut cluster = with_laggard(31, 1_200);
    cluster.tell(30, [0], Request::Finish(payments(&cluster, 0..10)));
    assert!(cluster.run_until(2_000, |cluster| cluster.validator(1).status().settled == 10));

    cluster.tell(30, [0], Request::Finish(payments(&cluster, 10..1_000)));
    cluster.run(300);
    assert_eq!(cluster.validator(1).status().locked, 990);
}

fn one_try_is_enough(first: fn(&mut Cluster)) {
    let mut cluster = with_laggard(7, 1_500);
    first(&mut cluster);
    let before = cluster.count(1, Event::Voted);
    cluster.vote(0, &payments(&cluster, 0..1)).unwrap();
    assert!(cluster.run_until(3_000, |cluster| cluster.account(1, 0).next == 1));
    let batches = cluster.count(1, Event::Voted) - before;
    assert!(batches <= 2, "it was in {batches} batches");
}

/// Bug Z702. It depends on the moment.
#[test]
#[should_panic(expected = "it was in")]
fn a_slow_round_is_not_taken_for_a_lost_one() {
    one_try_is_enough(warm_up);
}

/// Bug Z702.
#[test]
#[should_panic(expected = "it was in")]
fn the_first_slow_round_is_not_taken_for_a_lost_one_either() {
    one_try_is_enough(|_| ());
}

/// How long a lone holder's transfer takes, while a liar that sends certificates keeps asking for votes on it.
fn time_beside_false_tries(lag: Millis) -> Millis {
    let mut cluster = with_laggard(4, lag);
    let certificate = cluster.collect(&payments(&cluster, 1..2), HONEST, &[]);
    warm_up(&mut cluster);
    let began = cluster.now();
    cluster.vote(0, &payments(&cluster, 0..1)).unwrap();
    while cluster.account(0, 0).next == 0 && cluster.now() < began + 30_000 {
        cluster.tell(3, 0..3, Request::Certify(certificate.clone()));
        cluster.tell(3, 0..3, Request::Vote(payments(&cluster, 0..1)));
        cluster.run(100);
    }
    cluster.now() - began
}

#[test]
fn a_liar_that_feigns_tries_delays_finishing_only_in_slow_rounds_and_not_for_long() {
    let [calm, slow] = [0, 1_500].map(time_beside_false_tries);
    assert!(calm <= 1_000 && slow <= 10_000, "{calm} and {slow} ms");
}

/// It counts its pushes.
struct Pusher(Box<dyn Machine>, Arc<AtomicUsize>);

impl Machine for Pusher {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let effect = self.0.poll()?;
        if matches!(&effect, Effect::Reply(_, answer) if matches!(answer.reply, Reply::Pushed(_))) {
            self.1.fetch_add(1, Relaxed);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

#[test]
fn pushes_go_on_while_polls_are_late_but_not_for_ever() {
    let mut cluster = honest_cluster();
    let pushes = Arc::new(AtomicUsize::new(0));
    cluster.wrap(0, |inner| Box::new(Pusher(inner, pushes.clone())));
    cluster.run(1_000);
    (1..4).for_each(|peer| cluster.pause(peer, 20_000));

    for expected in [3, 0] {
        cluster.run(4_000);
        let queries = vec![Query {
            nonce: Nonce([expected; 16]),
            account: cluster.founding.address(SHOP),
        }];
        cluster.tell(cluster.client(), [0], Request::Read(Read::new(queries)));
        cluster.run(200);
        assert_eq!(pushes.swap(0, Relaxed), usize::from(expected));
    }
}

/// A quorum is back for three seconds, at each phase of the longest backoff.
fn finishes_in_a_short_spell(another_pays: bool) {
    for outage in (20_000..28_000).step_by(2_000) {
        let mut cluster = cluster();
        cluster.isolate(2);
        cluster
            .vote(0, &payments(&cluster, ALICE..ALICE + 1))
            .unwrap();
        cluster.run(outage);

        cluster.heal();
        if another_pays {
            cluster.pay(cluster.founding.transfer(BOB, 0, SHOP, 1), HONEST);
        }
        let has_settled = |cluster: &Cluster| cluster.account(0, ALICE).next == 1;
        assert!(
            cluster.run_until(3_000, has_settled),
            "it missed the spell after {outage} ms"
        );
    }
}

#[test]
fn a_short_spell_with_a_quorum_finishes_what_has_backed_off() {
    finishes_in_a_short_spell(true);
}

/// Bug Z570.
#[test]
fn a_short_spell_in_which_nobody_pays_does_so_too() {
    finishes_in_a_short_spell(false);
}
