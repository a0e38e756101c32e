//! Two coders on a simulated path, a millisecond at a time.

use super::{packet::Shard, shards::Layout, *};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
use std::collections::VecDeque;

const ONE_WAY: u64 = 100;
const BATCH: usize = 24_000;

/// Given the time and a datagram's size: how much it is delayed beyond the usual, unless it is lost.
type Fate = Box<dyn FnMut(u64, usize) -> Option<u64>>;

struct End {
    coder: Coder,
    share: Share,
    sample: StreamSample,
    /// What befalls its datagrams, and what it has sent that is on its way.
    fate: Fate,
    datagrams: Vec<(u64, u64, Vec<u8>)>,
    stream: VecDeque<(u64, Vec<u8>)>,
    /// How much longer than usual its stream takes.
    stream_lag: u64,
    bytes_sent: usize,
    /// When each of its frames was sent, and how long each that has arrived took.
    sent: Vec<(u64, Frame)>,
    took: Vec<u64>,
}

struct World {
    began: Instant,
    ms: u64,
    /// A gateway, and a validator.
    ends: [End; 2],
    /// Whether the gateway's stream keeps showing losses.
    is_lossy: bool,
}

impl World {
    fn new(fate: impl Fn(u64) -> Fate) -> Self {
        let (began, round_trip) = (Instant::now(), Duration::from_millis(2 * ONE_WAY));
        let ends = [
            (0, Shares::default().for_validator()),
            (1, Shares::default().for_gateway()),
        ]
        .map(|(side, share)| End {
            coder: Coder::new(began, &share, side == 0),
            share,
            sample: StreamSample {
                segment: 1_448,
                round_trip,
                least_round_trip: round_trip,
                ..StreamSample::default()
            },
            fate: fate(side),
            datagrams: Vec::new(),
            stream: VecDeque::new(),
            stream_lag: 0,
            bytes_sent: 0,
            sent: Vec::new(),
            took: Vec::new(),
        });
        Self {
            began,
            ms: 0,
            ends,
            is_lossy: true,
        }
    }

    /// One in which both ends have begun to code, before its datagrams meet this `fate`.
    fn coding(fate: impl Fn(u64) -> Fate) -> Self {
        let mut world = Self::new(random(0.0));
        (0..1_000).for_each(|_| world.step());
        for (end, side) in world.ends.iter_mut().zip(0..) {
            assert!(end.coder.is_coding());
            end.fate = fate(side);
        }
        world
    }

    /// Sends batches, certificates and votes. Each must arrive, whole, once and in order.
    fn run(&mut self, seconds: u64) -> &[End; 2] {
        for _ in 0..seconds * 1_000 {
            for (side, at, size) in [(0, 0, BATCH), (0, 11, 800), (1, 7, 200)] {
                if self.ms % 25 == at {
                    let bytes = (0..size as u64).map(|at| ((at * self.ms) >> 3) as u8);
                    let frame = Frame::new(&(self.ms, Vec::from_iter(bytes))).urgent_if(true);
                    let now = self.now();
                    self.ends[side].sent.push((self.ms, frame.clone()));
                    self.ends[side].coder.send(now, frame);
                }
            }
            self.step();
        }
        (0..1_500).for_each(|_| self.step());
        assert!(self.ends.iter().all(|end| end.took.len() == end.sent.len()));
        &self.ends
    }

    fn now(&self) -> Instant {
        self.began + Duration::from_millis(self.ms)
    }

    fn step(&mut self) {
        let (ms, now) = (self.ms, self.now());
        let [gateway, validator] = &mut self.ends;
        if ms % 300 == 0 {
            gateway.sample.resent += u32::from(self.is_lossy);
            for end in [&mut *gateway, validator] {
                end.sample.packets += 200;
                end.coder.on_sample(now, end.sample);
            }
        }
        gateway.step(ms, now, &mut validator.coder);
        validator.step(ms, now, &mut gateway.coder);
        self.ms += 1;
    }
}

impl End {
    fn step(&mut self, ms: u64, now: Instant, other: &mut Coder) {
        while self.coder.deadline().is_some_and(|due| due <= now) {
            let mut body = Vec::new();
            if let Some(serial) = self.coder.poll_datagram(now, &mut body) {
                self.bytes_sent += body.len();
                let due = (self.fate)(ms, body.len()).map(|delay| ms + ONE_WAY + delay);
                self.datagrams.extend(due.map(|due| (due, serial, body)));
            }
        }
        let mut bytes = Vec::new();
        for frame in self.coder.take_stream() {
            self.bytes_sent += frame.size();
            bytes.extend_from_slice(frame.bytes());
            if Frame::size_at_least(&bytes).unwrap() == bytes.len() {
                let due = ms + ONE_WAY + self.stream_lag;
                self.stream.push_back((due, std::mem::take(&mut bytes)));
            }
        }

        for (_, serial, body) in self.datagrams.extract_if(.., |(due, ..)| *due <= ms) {
            other.on_datagram(now, serial, &body);
        }
        loop {
            while let Some(assembly) = other.pop() {
                self.arrived(ms, &assembly.into_bytes());
            }
            let Some((_, frame)) = self.stream.pop_front_if(|(due, _)| *due <= ms) else {
                return;
            };
            match Frame::split_number(&frame) {
                None => self.arrived(ms, &frame),
                Some((number, inner))
                    if other.on_numbered(number).unwrap() && !inner.is_empty() =>
                {
                    self.arrived(ms, inner)
                }
                Some(_) => {}
            }
        }
    }

    fn arrived(&mut self, ms: u64, bytes: &[u8]) {
        let (sent_at, frame) = &self.sent[self.took.len()];
        assert!(frame.bytes() == bytes, "the frame of {sent_at} is next");
        self.took.push(ms - sent_at);
    }

    fn slowest(&self) -> u64 {
        *self.took.iter().max().unwrap()
    }

    /// The bytes that it sent, for each hundred of its frames'.
    fn cost(&self) -> usize {
        100 * self.bytes_sent
            / self
                .sent
                .iter()
                .map(|(_, frame)| frame.size())
                .sum::<usize>()
    }
}

fn random(loss: f64) -> impl Fn(u64) -> Fate {
    bursts(loss, loss)
}

/// A loss begins with one chance, and goes on with another.
fn bursts(begins: f64, goes_on: f64) -> impl Fn(u64) -> Fate {
    move |seed| {
        let (mut random, mut is_lost) = (StdRng::seed_from_u64(seed), false);
        Box::new(move |_, _| {
            is_lost = random.random_bool(if is_lost { goes_on } else { begins });
            (!is_lost).then_some(0)
        })
    }
}

/// It carries the frames, and not their parity too.
fn bottleneck(queue_ms: u64) -> impl Fn(u64) -> Fate {
    move |_| {
        let mut free_at_us = 0;
        Box::new(move |ms, size| {
            (free_at_us <= 1_000 * (ms + queue_ms)).then(|| {
                free_at_us = free_at_us.max(1_000 * ms) + size as u64;
                free_at_us / 1_000 - ms
            })
        })
    }
}

#[test]
fn a_clean_path_costs_not_one_more_byte_even_if_tcp_resends_needlessly() {
    let mut world = World::new(|_| Box::new(|_, _| panic!("a datagram was sent")));
    world.step();
    (world.ends[0].sample.resent, world.is_lossy) = (0, false);
    assert!(world.run(2).iter().all(|end| end.cost() == 100));
}

#[test]
fn no_datagram_is_sent_beside_a_stream_that_is_congested_or_has_other_packets() {
    let changes: [fn(&mut StreamSample); _] = [
        |sample| sample.is_behind = true,
        |sample| sample.round_trip *= 2,
        |sample| sample.segment = 8_948,
        |sample| sample.segment = 1_228,
    ];
    for change in changes {
        let mut world = World::new(|_| Box::new(|_, _| panic!("a datagram was sent")));
        change(&mut world.ends[0].sample);
        world.run(1);
    }
}

#[test]
fn a_new_far_link_codes_if_many_others_lose_packets_and_a_near_or_proven_one_does_not() {
    let (now, shares) = (Instant::now(), Shares::default());
    let link = |ms, packets, after_gaps| {
        let mut coder = Coder::new(now, &shares.for_validator(), true);
        let (least_round_trip, segment) = (Duration::from_millis(ms), 1_448);
        coder.on_sample(
            now,
            StreamSample {
                packets,
                after_gaps,
                segment,
                least_round_trip,
                ..StreamSample::default()
            },
        );
        coder
    };
    let probes = |ms, packets| link(ms, packets, 0).deadline().is_some();

    let _others = [0, 0, 0, 0, 1].map(|after_gaps| link(200, 1_000, after_gaps));
    assert!(!probes(200, 1_000));
    let _another = link(200, 1_000, 1);
    assert!(probes(200, 1_000) && !probes(200, 50_000) && !probes(2, 1_000));
}

fn send_and_report_lost(coder: &mut Coder, now: Instant, serial: u64) {
    coder.send(now, Frame::raw(vec![0; BATCH]).urgent_if(true));
    let serials = std::iter::from_fn(|| coder.poll_datagram(now, &mut Vec::new()));
    let (newest, mut body) = (serials.last().unwrap(), Vec::new());
    Head::Report(Report {
        newest,
        ..Report::default()
    })
    .write(&mut body);
    coder.on_datagram(now, serial, &body);
}

#[test]
fn a_receiver_that_asks_for_everything_again_is_soon_sent_everything_once() {
    let mut world = World::coding(random(0.0));
    let now = world.now();
    let (coder, mut batches) = (&mut world.ends[0].coder, 0);
    while coder.is_coding() && batches < 1_000 {
        batches += 1;
        send_and_report_lost(coder, now, 100 + batches);
        coder.take_stream();
    }
    assert!(batches < 50);
}

#[test]
fn the_two_copies_of_a_lost_frame_leave_apart() {
    let mut world = World::coding(random(0.0));
    let now = world.now();
    let coder = &mut world.ends[0].coder;
    send_and_report_lost(coder, now, 100);
    assert!(coder.poll_datagram(now, &mut Vec::new()).is_some() && !coder.owes_stream());
    coder.poll_datagram(now + Duration::from_millis(50), &mut Vec::new());
    assert!(coder.owes_stream());
}

#[test]
fn a_stream_that_has_overflowed_gets_no_datagrams_in_the_calm_that_follows() {
    let mut world = World::new(|_| Box::new(|_, _| panic!("a datagram was sent")));
    world.ends[0].sample.resent = 100;
    world.run(10);
}

#[test]
fn random_losses_cost_no_round_trip_and_a_third_more_bytes() {
    let mut world = World::coding(random(0.01));
    let [gateway, validator] = world.run(60);
    assert!(gateway.slowest().max(validator.slowest()) <= ONE_WAY + 30);
    assert!(validator.share.counts().mended > 300 && gateway.cost() <= 135);
    assert_eq!(
        gateway.share.counts().repaired + validator.share.counts().repaired,
        0
    );
}

#[test]
fn bursts_and_blackouts_cost_one_round_trip_and_are_not_taken_for_congestion() {
    let blackouts = |_| -> Fate { Box::new(|ms, _| (ms % 1_510 > 60).then_some(0)) };
    for mut world in [
        World::coding(bursts(0.0025, 0.75)),
        World::coding(blackouts),
    ] {
        // So a repair must not depend on the stream.
        world.ends.iter_mut().for_each(|end| end.stream_lag = 600);
        for end in world.run(40) {
            let counts = end.share.counts();
            assert!(counts.repaired > 0 && counts.fallbacks == 0, "{counts:?}");
            let slow = end.took.iter().filter(|&&took| took > 4 * ONE_WAY);
            assert!(slow.count() < end.took.len() / 100);
        }
    }
}

#[test]
fn a_full_link_goes_back_to_the_stream_for_ever_longer_whatever_its_queue() {
    for queue_ms in [10, 25, 100, 5_000] {
        let mut world = World::coding(bottleneck(queue_ms));
        let [gateway, _] = world.run(60);
        assert_eq!(gateway.share.counts().fallbacks, 2, "{queue_ms}");
        assert!(gateway.cost() <= 104, "{queue_ms}: {}", gateway.cost());
    }
}

#[test]
fn blocked_datagrams_delay_nothing_unless_they_were_in_use_and_then_only_for_a_moment() {
    let mut world = World::new(random(1.0));
    assert!(world.run(10).iter().all(|end| end.slowest() == ONE_WAY));
    assert_eq!(world.ends[0].cost(), 100);

    for side in [0, 1] {
        let mut world = World::coding(random(0.0));
        world.ends[side].fate = random(1.0)(0);
        for end in world.run(10) {
            assert!(!end.coder.is_coding() && end.slowest() <= 3 * ONE_WAY + 150);
            assert!(
                end.took[end.took.len() / 10..]
                    .iter()
                    .all(|&took| took == ONE_WAY)
            );
        }
    }
}

#[test]
fn coding_ends_once_the_path_is_clean_again() {
    let mut world = World::coding(random(0.0));
    world.is_lossy = false;
    for end in world.run(20) {
        let Counts {
            lossy,
            coding,
            fallbacks,
            ..
        } = end.share.counts();
        assert_eq!((lossy, coding, fallbacks), (0, 0, 0));
    }
}

#[test]
fn order_holds_through_every_change_of_way_on_a_path_that_also_reorders() {
    let mut changes = 0;
    for seed in 0..40 {
        let mut world = World::new(|side| {
            let mut random = StdRng::seed_from_u64(2 * seed + side);
            Box::new(move |ms, _| {
                let loss = if ms % 2_500 < 1_700 { 0.02 } else { 0.5 };
                (!random.random_bool(loss)).then(|| random.random_range(0..=seed))
            })
        });
        world.ends[seed as usize % 2].stream_lag = 20 * seed;
        changes += world.run(10)[0].share.counts().fallbacks;
    }
    assert!(changes >= 40);
}

fn shard(number: u64, size: usize, index: usize) -> Vec<u8> {
    let mut body = Vec::new();
    Head::Shard(Shard {
        number,
        size: size as u32,
        index: index as u16,
    })
    .write(&mut body);
    body.resize(body.len() + Layout::of(size).width, 7);
    body
}

#[test]
fn frames_that_are_never_finished_fill_only_their_senders_share_over_all_its_connections() {
    let (now, share) = (Instant::now(), Shares::default().for_peer());
    let mut coders = [(); 4].map(|()| Coder::new(now, &share, false));
    for number in 1..10_000 {
        let size = [1_101, 60_000, Frame::LONGEST_NUMBERED][number as usize % 3];
        coders[number as usize % 4].on_datagram(now, number, &shard(number, size, 0));
        assert!(share.held() <= share.bytes());
    }
    assert!(share.held() > share.bytes() / 2);
    drop(coders);
    assert_eq!(share.held(), 0);
}

#[test]
fn a_sender_of_nothing_but_parity_soon_goes_unread() {
    let (now, share) = (Instant::now(), Shares::default().for_peer());
    let mut coder = Coder::new(now, &share, false);
    for serial in (0..100).take_while(|_| share.barred_until(now).is_none()) {
        coder.on_datagram(
            now,
            serial + 1,
            &shard(serial / 2, 1_101, 2 + serial as usize % 2),
        );
    }
    assert_eq!(share.counts().mended, 20);
}

#[test]
fn any_enough_shards_rebuild_a_frame_of_any_size() {
    let mut random = StdRng::seed_from_u64(0);
    let longest = Frame::LONGEST_NUMBERED;
    for size in [
        1_101,
        2_559,
        2_560,
        2_561,
        10_241,
        99_999,
        longest - 1_279,
        longest,
    ] {
        let frame = Frame::raw((0..size).map(|_| random.random()).collect()).urgent_if(true);
        let layout = Layout::of(size);
        for choice in [layout.originals, layout.shards()] {
            let mut assembly = Assembly::new(layout);
            for index in rand::seq::index::sample(&mut random, choice, layout.originals) {
                let mut shard = Vec::new();
                shards::write(&frame, index, &mut shard);
                assembly.add(index as u16, &shard);
            }
            assert!(assembly.into_bytes() == frame.bytes());
        }
        frame.clone().parity(|| panic!("it is encoded again"));
    }
}

/// The cause of bug U37. This world's stream loses nothing, so it cannot show the stall that follows.
#[test]
#[should_panic(expected = "it is left to TCP")]
fn a_path_that_loses_over_a_quarter_of_its_packets_at_random_keeps_its_parity() {
    let mut world = World::coding(random(0.27));
    assert!(world.run(3)[0].coder.is_coding(), "it is left to TCP");
}
