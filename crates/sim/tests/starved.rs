//! A laggard with little processor to spare spends it on catching up, and not on what it has or cannot use.

use lantern_protocol::{
    Certificate, Entry, Millis, Parameters, encode,
    wire::{MAX_PAGE, Reply, Request},
};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::{
    DiskPressure, Effect, Event, Input, Machine, Source, Time, Validator,
};
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

const VALIDATORS: u16 = 16;
const PEERS: usize = VALIDATORS as usize - 1;
const LAGGARD: u16 = 0;
const MISSED: u64 = 3 * MAX_PAGE as u64;

/// The laggard is cut off while the others settle several pages of entries. All links work from then on.
fn far_behind(checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 6_000,
        checkpoint_bytes,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(VALIDATORS.into(), &[10_000], parameters));
    cluster.list(cluster.client());
    cluster.isolate(LAGGARD);

    let founding = cluster.founding.clone();
    for sequence in 0..MISSED {
        let batch = cluster.batch(&[founding.transfer(0, sequence, 0, 1)]).batch;
        let header = batch.header();
        let votes = (1..=founding.network.quorum() as u16)
            .map(|voter| founding.blind_vote(voter, &header))
            .collect();
        let entry = Entry::Batch(batch, Certificate { header, votes });
        cluster.tell(cluster.client(), 1..VALIDATORS, Request::Deliver(entry));
        cluster.run(1);
    }
    cluster.run(1_000);
    cluster
}

/// Lets `span` pass, with a gateway that offers to relay. No peer may seem out of reach.
#[track_caller]
fn hears_every_peer_for(cluster: &mut Cluster, span: Millis) {
    for _ in 0..span / 250 {
        cluster.tell(cluster.client(), [LAGGARD], cluster.offer_to_relay());
        cluster.run(250);
        assert_eq!(
            cluster.count(LAGGARD, Event::Relayed),
            0,
            "it asked through a gateway, of peers that had answered every request"
        );
        assert_eq!(
            usize::from(cluster.validator(LAGGARD).status().peers),
            PEERS
        );
    }
}

/// To verify all that it missed takes it about 85 s.
fn starved() -> Cluster {
    let mut cluster = far_behind(u64::MAX);
    cluster.starve(LAGGARD, 100);
    cluster.heal();
    cluster.run(1_500);
    cluster
}

fn has_caught_up(cluster: &Cluster) -> bool {
    cluster.validator(LAGGARD).status().settled == MISSED
}

#[test]
fn a_peer_whose_answer_waits_for_us_is_not_silent() {
    let mut cluster = starved();
    hears_every_peer_for(&mut cluster, 30_000);
    assert!(cluster.run_until(70_000, has_caught_up));
}

#[test]
fn it_asks_for_no_more_than_it_can_read_in_time() {
    let mut cluster = starved();
    assert!(cluster.run_until(100_000, has_caught_up));
    assert_eq!(cluster.count(LAGGARD, Event::Stalled), 0);
}

/// Its lists fill, and it can fetch nothing.
#[test]
fn a_laggard_whose_lists_are_full_hears_every_peer_and_is_sent_no_pages_that_it_must_drop() {
    let mut cluster = far_behind(u64::MAX);
    cluster.starve(LAGGARD, 1);
    cluster.cramp(LAGGARD, DiskPressure::Full);
    cluster.heal();
    cluster.run(2_000);

    let before = cluster.answered_bytes(LAGGARD);
    hears_every_peer_for(&mut cluster, 10_000);
    let from_each = (cluster.answered_bytes(LAGGARD) - before) / PEERS;
    assert!(from_each < 20_000, "each peer sent {from_each} bytes");

    cluster.cramp(LAGGARD, DiskPressure::Normal);
    assert!(cluster.run_until(10_000, has_caught_up));
}

/// It has lost its disk, and cannot finish its download for a while. Every page shows the checkpoint again.
#[test]
fn it_does_not_hurry_peers_that_can_only_show_it_their_checkpoint() {
    let mut cluster = far_behind(500_000);
    assert!(cluster.run_until(60_000, |cluster| cluster.count(1, Event::Checkpointed) > 0));
    cluster.run(1_000);
    cluster.heal();
    cluster.wipe(LAGGARD);
    cluster.starve(LAGGARD, 1);
    cluster.stall_jobs(LAGGARD, 20_000);
    cluster.start(LAGGARD);
    cluster.run(10_000);

    // Four polls a second are usual.
    let before = cluster.answered_bytes(LAGGARD);
    hears_every_peer_for(&mut cluster, 10_000);
    let from_each = (cluster.answered_bytes(LAGGARD) - before) / PEERS;
    assert!(from_each < 60_000, "each peer sent {from_each} bytes");

    assert!(cluster.run_until(10_000, |cluster| cluster.is_voting(LAGGARD)));
    assert!(has_caught_up(&cluster));
}

/// A validator whose peers' reports wait in its queue for five seconds.
struct SlowToRead {
    inner: Box<dyn Machine>,
    reports: Vec<Input>,
    unread: Vec<(u16, u64)>,
    reads_at: Option<Millis>,
}

impl Machine for SlowToRead {
    fn handle(&mut self, now: Time, input: Input) {
        let is_waiting = self.reads_at.is_none_or(|at| now.steady < at);
        if let Input::Reply(peer, answer, _) = &input
            && matches!(answer.reply, Reply::LifeReport(_))
            && is_waiting
        {
            let key = (*peer, answer.id);
            assert!(
                !self.unread.contains(&key),
                "it asked again for a report that waits"
            );
            self.reads_at.get_or_insert(now.steady + 5_000);
            self.unread.push(key);
            return self.reports.push(input);
        }
        if !is_waiting {
            self.unread.clear();
            (self.reports.drain(..)).for_each(|report| self.inner.handle(now, report));
        }
        self.inner.handle(now, Input::Unread(self.unread.clone()));
        self.inner.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        self.inner.poll()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

#[test]
fn a_slow_reader_does_not_ask_again_for_a_report_that_waits_for_it() {
    let mut cluster = Cluster::new(Founding::new(4, &[100], Parameters::default()));
    cluster.wipe(LAGGARD);
    cluster.start(LAGGARD);
    assert!(cluster.run_until(60_000, |cluster| cluster.is_running(LAGGARD)));
    cluster.wrap(LAGGARD, |inner| {
        Box::new(SlowToRead {
            inner,
            reports: Vec::new(),
            unread: Vec::new(),
            reads_at: None,
        })
    });
    assert!(!cluster.run_until(5_000, |cluster| cluster.is_voting(LAGGARD)));
    assert!(cluster.run_until(30_000, |cluster| cluster.is_voting(LAGGARD)));
}

/// A validator whose links are all open. It takes its peers' requests only after a `delay`, and counts their polls.
struct Linked {
    inner: Box<dyn Machine>,
    delay: Millis,
    waiting: VecDeque<(Millis, Input)>,
    polls: Arc<AtomicUsize>,
}

impl Machine for Linked {
    fn handle(&mut self, now: Time, input: Input) {
        self.inner.handle(now, Input::Linked((0..4).collect()));
        match &input {
            Input::Request(caller, frame) if matches!(caller.source, Source::Validator(_)) => {
                let is_poll = matches!(frame.request, Request::Follow { .. });
                self.polls.fetch_add(is_poll.into(), Relaxed);
                self.waiting.push_back((now.steady + self.delay, input));
            }
            _ => self.inner.handle(now, input),
        }
        while let Some((_, request)) = self.waiting.pop_front_if(|(due, _)| *due <= now.steady) {
            self.inner.handle(now, request);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.inner.poll()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// Four such validators, and the count of all their polls.
fn linked(delay: Millis) -> (Cluster, Arc<AtomicUsize>) {
    let mut cluster = Cluster::new(Founding::new(4, &[100], Parameters::default()));
    cluster.list(cluster.client());
    let polls = Arc::new(AtomicUsize::new(0));
    for validator in 0..4 {
        let polls = polls.clone();
        cluster.wrap(validator, move |inner| {
            Box::new(Linked {
                inner,
                delay,
                waiting: VecDeque::new(),
                polls: polls.clone(),
            })
        });
    }
    (cluster, polls)
}

fn offer_relays_for(cluster: &mut Cluster, span: Millis) {
    for _ in 0..span / 250 {
        cluster.tell(cluster.client(), 0..4, cluster.offer_to_relay());
        cluster.run(250);
    }
}

/// Z14. A relayed copy costs two signatures, and waits in the same queue.
#[test]
fn nothing_is_relayed_to_a_busy_peer_whose_link_is_open() {
    let (mut cluster, _) = linked(3_000);
    cluster.pay(cluster.founding.transfer(0, 0, 0, 1), &[1, 2, 3]);
    offer_relays_for(&mut cluster, 15_000);
    assert_eq!(cluster.count(LAGGARD, Event::Relayed), 0);
    assert_eq!(cluster.validator(LAGGARD).status().settled, 1);
}

#[test]
fn requests_are_relayed_to_a_peer_whose_open_link_carries_nothing() {
    let (mut cluster, _) = linked(0);
    cluster.cut(LAGGARD, 1);
    offer_relays_for(&mut cluster, 12_000);
    assert!(cluster.count(LAGGARD, Event::Relayed) > 0);
}

/// Z14. It would answer each copy with a whole page.
#[test]
fn a_busy_peer_is_not_sent_each_poll_several_times() {
    let (mut cluster, polls) = linked(3_000);
    cluster.run(6_000);
    polls.store(0, Relaxed);
    cluster.run(30_000);
    // Twelve links, each with time for ten polls.
    let polls = polls.load(Relaxed);
    assert!((96..=132).contains(&polls), "{polls} polls");
}

/// A validator that the laggard's requests reach at 100 bytes a second.
struct Trickle {
    inner: Box<dyn Machine>,
    waiting: VecDeque<(Millis, Input)>,
}

impl Machine for Trickle {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Request(caller, frame) if caller.source == Source::Validator(LAGGARD) => {
                let free_at = self.waiting.back().map_or(now.steady, |(due, _)| *due);
                let takes = 10 * encode(&frame.request).len() as Millis;
                self.waiting.push_back((free_at + takes, input));
            }
            _ => self.inner.handle(now, input),
        }
        while let Some((_, request)) = self.waiting.pop_front_if(|(due, _)| *due <= now.steady) {
            self.inner.handle(now, request);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.inner.poll()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// A laggard that has missed 400 payments, and whose requests only trickle out.
fn trickling(are_links_open: bool) -> Cluster {
    let mut cluster = Cluster::new(Founding::new(4, &[10_000], Parameters::default()));
    cluster.list(cluster.client());
    cluster.isolate(LAGGARD);
    for sequence in 0..400 {
        cluster.pay(cluster.founding.transfer(0, sequence, 0, 1), &[1, 2, 3]);
    }
    for peer in 1..4 {
        cluster.wrap(peer, |inner| {
            let waiting = VecDeque::new();
            Box::new(Trickle { inner, waiting })
        });
    }
    if are_links_open {
        cluster.wrap(LAGGARD, |inner| {
            Box::new(Linked {
                inner,
                delay: 0,
                waiting: VecDeque::new(),
                polls: Arc::default(),
            })
        });
    }
    cluster.heal();
    cluster.run(3_000);
    cluster
}

#[test]
fn a_laggard_whose_open_links_trickle_catches_up_through_a_gateway() {
    let mut cluster = trickling(true);
    catches_up_by_relay(&mut cluster, 400, 27_000);
}

/// Checks that such a laggard catches up, or else turns to a gateway.
fn turns_to_a_gateway(are_links_open: bool) {
    let mut cluster = trickling(are_links_open);
    offer_relays_for(&mut cluster, 30_000);
    let settled = cluster.validator(LAGGARD).status().settled;
    assert!(
        settled == 400 || cluster.count(LAGGARD, Event::Relayed) > 0,
        "it asked no gateway, and has settled {settled} of 400"
    );
}

#[test]
fn a_laggard_whose_requests_trickle_out_turns_to_a_gateway() {
    turns_to_a_gateway(false);
}

/// Bug Z183. Heartbeats still come, so the links count as open.
#[test]
fn a_laggard_turns_to_a_gateway_even_if_its_trickling_links_are_open() {
    turns_to_a_gateway(true);
}

/// A validator that only the laggard's requests of up to so many bytes reach.
struct Sieve(Box<dyn Machine>, usize);

impl Machine for Sieve {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Request(caller, frame)
                if caller.source == Source::Validator(LAGGARD)
                    && encode(&frame.request).len() > self.1 => {}
            _ => self.0.handle(now, input),
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Checks that a laggard whose requests are lost if over `longest` bytes catches up, or else turns to a gateway.
fn catches_up_through_a_sieve(longest: usize) {
    let mut cluster = Cluster::new(Founding::new(4, &[10_000], Parameters::default()));
    cluster.list(cluster.client());
    cluster.isolate(LAGGARD);
    for sequence in 0..40 {
        cluster.pay(cluster.founding.transfer(0, sequence, 0, 1), &[1, 2, 3]);
    }
    for peer in 1..4 {
        cluster.wrap(peer, move |inner| Box::new(Sieve(inner, longest)));
    }
    cluster.heal();
    cluster.run(3_000);

    offer_relays_for(&mut cluster, 30_000);
    let settled = cluster.validator(LAGGARD).status().settled;
    let relayed = cluster.count(LAGGARD, Event::Relayed);
    assert!(
        settled == 40 || relayed > 0,
        "it asked no gateway, and has settled {settled} of 40"
    );
}

#[test]
fn a_laggard_whose_requests_are_all_lost_turns_to_a_gateway() {
    catches_up_through_a_sieve(0);
}

/// Z205. Its polls are answered, so its peers seem to be in reach.
#[test]
fn a_laggard_turns_to_a_gateway_even_if_only_its_longer_requests_are_lost() {
    catches_up_through_a_sieve(90);
}

/// Z205. Its shortest fetches arrive, and each of those is followed by a longer one that does not.
#[test]
fn a_laggard_turns_to_a_gateway_even_if_its_shortest_fetches_arrive() {
    let mut cluster = Cluster::new(Founding::new(4, &[10_000], Parameters::default()));
    cluster.list(cluster.client());
    cluster.isolate(LAGGARD);
    for sequence in 0..400 {
        cluster.pay(cluster.founding.transfer(0, sequence, 0, 1), &[1, 2, 3]);
    }
    for peer in 1..4 {
        cluster.wrap(peer, |inner| Box::new(Sieve(inner, 200)));
    }
    cluster.heal();
    cluster.run(3_000);

    offer_relays_for(&mut cluster, 30_000);
    let settled = cluster.validator(LAGGARD).status().settled;
    assert!(settled > 0, "no fetch arrived");
    assert!(
        settled == 400 || cluster.count(LAGGARD, Event::Relayed) > 0,
        "it asked no gateway, and has settled {settled} of 400"
    );
}

/// Plays a gateway that relays, until the laggard has `settled` so many. That must take less than `span`.
fn catches_up_by_relay(cluster: &mut Cluster, settled: u64, span: Millis) {
    let gateway = cluster.client();
    let end = cluster.now() + span;
    let mut ids = vec![];
    while cluster.validator(LAGGARD).status().settled < settled {
        assert!(cluster.now() < end, "it is still behind");
        ids.push(cluster.tell(gateway, [LAGGARD], cluster.offer_to_relay()));
        for id in ids.clone() {
            while let Some((_, Reply::Relayed(relayed))) = cluster.await_reply(id, cluster.now()) {
                ids.push(cluster.tell(gateway, [relayed.statement.to], Request::Relayed(relayed)));
            }
        }
        cluster.run(100);
    }
}

/// Only the first 40 entries need a gateway. Once its links carry fetches again, it asks none.
#[test]
fn it_catches_up_through_that_gateway_and_then_lets_it_go() {
    let mut cluster = Cluster::new(Founding::new(4, &[10_000], Parameters::default()));
    let gateway = cluster.client();
    cluster.list(gateway);
    cluster.isolate(LAGGARD);
    for sequence in 0..40 {
        cluster.pay(cluster.founding.transfer(0, sequence, 0, 1), &[1, 2, 3]);
    }
    for peer in 1..4 {
        cluster.wrap(peer, |inner| Box::new(Sieve(inner, 30)));
    }
    cluster.heal();
    cluster.run(3_000);

    catches_up_by_relay(&mut cluster, 40, 20_000);

    for peer in 1..4 {
        cluster.crash(peer);
        cluster.start(peer);
    }
    assert!(cluster.run_until(30_000, |cluster| (1..4).all(|id| cluster.is_voting(id))));
    let before = cluster.count(LAGGARD, Event::Relayed);
    for sequence in 40..60 {
        cluster.pay(cluster.founding.transfer(0, sequence, 0, 1), &[1, 2, 3]);
        offer_relays_for(&mut cluster, 2_000);
    }
    assert_eq!(cluster.validator(LAGGARD).status().settled, 60);
    let relayed = cluster.count(LAGGARD, Event::Relayed) - before;
    assert!(relayed <= 3, "{relayed} more, from three peers");
}

/// Z14. Every fetch times out, and many are answered only after the next has left.
#[test]
fn no_fetch_is_relayed_to_a_peer_that_answers_fetches_late() {
    let (mut cluster, _) = linked(5_000);
    for sequence in 0..30 {
        cluster.pay(cluster.founding.transfer(0, sequence, 0, 1), &[1, 2, 3]);
        offer_relays_for(&mut cluster, 2_000);
    }
    assert!(cluster.count(LAGGARD, Event::Stalled) > 3);
    assert_eq!(cluster.count(LAGGARD, Event::Relayed), 0);
}

/// A validator that answers polls at once, and fetches only after a `delay`, as if its disk were slow to read.
struct SlowToFetch {
    inner: Box<dyn Machine>,
    delay: Millis,
    waiting: VecDeque<(Millis, Input)>,
}

impl Machine for SlowToFetch {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Request(_, frame) if matches!(frame.request, Request::Fetch(_)) => {
                self.waiting.push_back((now.steady + self.delay, input));
            }
            _ => self.inner.handle(now, input),
        }
        while let Some((_, request)) = self.waiting.pop_front_if(|(due, _)| *due <= now.steady) {
            self.inner.handle(now, request);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.inner.poll()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

fn catches_up_from_fetches_that_take(delay: Millis) {
    let mut cluster = Cluster::new(Founding::new(4, &[100], Parameters::default()));
    for peer in 1..4 {
        cluster.wrap(peer, move |inner| {
            Box::new(SlowToFetch {
                inner,
                delay,
                waiting: VecDeque::new(),
            })
        });
    }
    cluster.pay(cluster.founding.transfer(0, 0, 0, 1), &[1, 2, 3]);
    let has_it = |cluster: &Cluster| cluster.validator(LAGGARD).status().settled == 1;
    assert!(cluster.run_until(120_000, has_it), "it is still behind");
}

#[test]
fn a_laggard_catches_up_though_every_fetch_takes_nine_seconds() {
    catches_up_from_fetches_that_take(9_000);
}

/// Bug Z255. Each answer comes after the next fetch has left.
#[test]
fn a_laggard_catches_up_though_every_fetch_takes_fifteen_seconds() {
    catches_up_from_fetches_that_take(15_000);
}
