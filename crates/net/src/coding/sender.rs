//! Numbers frames, deals them out to datagrams, and repairs those that do not arrive.
//!
//! A frame is repaired as soon as a report shows that its last datagram has been passed, or else when it is overdue. It
//! goes on the stream, with every unconfirmed frame before it, so the stream's numbers never leave a gap. It also goes in
//! datagrams once more, since the stream would often lose a packet of it, and take yet another round trip. The
//! stream's copy leaves a little later, or one blackout would take both.

use super::{
    Share,
    packet::{self, Head, LONGEST_SHORT, MOST_RANGES, Report, Shard},
    path::LASTING,
    receiver::MOST_FRAMES,
    shards::{self, Layout},
};
use crate::Frame;
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

/// How long each copy of a short frame waits after the one before. From half of that on, it joins any datagram that leaves.
const COPY_AFTER: [Duration; 3] = [
    Duration::ZERO,
    Duration::from_millis(5),
    Duration::from_millis(25),
];

/// How long the stream's copy of a frame that is reported lost waits behind its datagrams.
const STREAM_AFTER: Duration = Duration::from_millis(50);

/// Beyond a quarter of the window, repairs may be one part in so many of what is sent. A Byzantine receiver could
/// otherwise have everything sent three times.
const BYTES_PER_REPAIRED: usize = 10;

/// A frame that is neither confirmed nor taken for lost.
struct Flight {
    frame: Frame,
    since: Instant,
    /// The serial of its last datagram, once that has left.
    last: Option<u64>,
}

/// A frame that waits for datagrams.
struct Job {
    number: u64,
    frame: Frame,
    since: Instant,
    is_repair: bool,
}

pub struct Sender {
    share: Share,
    is_coding: bool,
    next: u64,
    flights: BTreeMap<u64, Flight>,
    /// Lost frames, each with the time when it goes on the stream. Their numbers rise, and are below the flights'.
    lost: VecDeque<(Instant, u64, Frame)>,
    /// The bytes of both.
    flying_bytes: usize,
    stream: Vec<Frame>,
    stream_bytes: usize,
    long: VecDeque<Job>,
    /// How many shards of the first long frame have left.
    shards_sent: usize,
    /// Short frames, by how many copies have left.
    short: [VecDeque<Job>; COPY_AFTER.len()],
    health: Health,
}

#[derive(Default)]
struct Health {
    /// The highest serial that is reported to have come.
    newest: u64,
    /// When a frame first went overdue since that last rose.
    unanswered_since: Option<Instant>,
    is_blocked: bool,
    /// The bytes of repairs, beyond their allowance.
    waste: usize,
}

impl Sender {
    pub fn new(share: Share) -> Self {
        Self {
            share,
            is_coding: false,
            next: 0,
            flights: BTreeMap::new(),
            lost: VecDeque::new(),
            flying_bytes: 0,
            stream: Vec::new(),
            stream_bytes: 0,
            long: VecDeque::new(),
            shards_sent: 0,
            short: Default::default(),
            health: Health::default(),
        }
    }

    pub fn set_coding(&mut self, now: Instant, is_coding: bool) {
        match (std::mem::replace(&mut self.is_coding, is_coding), is_coding) {
            (false, true) => {
                self.health = Health::default();
                self.send_plain(Frame::number(self.next, 0));
                self.next += 1;
            }
            (true, false) => {
                self.repair_through(u64::MAX, now);
                self.stream_lost(now + STREAM_AFTER);
                (self.long, self.shards_sent, self.short) = Default::default();
            }
            _ => {}
        }
    }

    pub fn is_failing(&self) -> bool {
        self.health.is_blocked || self.health.waste > self.share.bytes() / 4
    }

    pub fn has_room_for(&self, frame: &Frame) -> bool {
        let oldest = *self.flights.keys().next().unwrap_or(&self.next);
        frame.size() <= Frame::LONGEST_NUMBERED
            && self.flying_bytes + self.stream_bytes + frame.size() <= self.share.bytes()
            && self.next - oldest + (self.stream.len() as u64) < MOST_FRAMES
    }

    pub fn send_plain(&mut self, frame: Frame) {
        self.stream_bytes += frame.size();
        self.stream.push(frame);
    }

    pub fn take_stream(&mut self) -> Vec<Frame> {
        self.stream_bytes = 0;
        std::mem::take(&mut self.stream)
    }

    pub fn owes_stream(&self) -> bool {
        !self.stream.is_empty()
    }

    pub fn send_coded(&mut self, now: Instant, frame: Frame) {
        let flight = Flight {
            frame,
            since: now,
            last: None,
        };
        let size = flight.frame.size();
        self.flying_bytes += size;
        self.health.waste = self.health.waste.saturating_sub(size / BYTES_PER_REPAIRED);
        self.queue(self.next, &flight, false);
        self.flights.insert(self.next, flight);
        self.next += 1;
    }

    fn queue(&mut self, number: u64, flight: &Flight, is_repair: bool) {
        let queue = match flight.frame.size() {
            ..=LONGEST_SHORT => &mut self.short[0],
            _ => &mut self.long,
        };
        queue.push_back(Job {
            number,
            frame: flight.frame.clone(),
            since: flight.since,
            is_repair,
        });
    }

    pub fn on_report(&mut self, now: Instant, report: &Report) {
        if report.newest > self.health.newest {
            (self.health.newest, self.health.unanswered_since) = (report.newest, None);
        }
        let ranges = report.held.iter().take(MOST_RANGES);
        for range in ranges.filter(|range| !range.is_empty()) {
            for (_, flight) in self.flights.extract_if(range.clone(), |_, _| true) {
                self.flying_bytes -= flight.frame.size();
            }
        }

        let is_passed = |flight: &Flight| flight.last.is_some_and(|last| last <= report.newest);
        if let Some((&lost, _)) = self.flights.iter().rfind(|(_, flight)| is_passed(flight)) {
            self.repair_through(lost, now + STREAM_AFTER);
        }
    }

    pub fn overdue_at(&self, patience: Duration) -> Option<Instant> {
        let overdue = || Some(self.flights.values().next()?.since + patience);
        self.lost.front().map(|(due, ..)| *due).or_else(overdue)
    }

    pub fn repair_overdue(&mut self, now: Instant, patience: Duration) {
        while let Some((&number, flight)) = self.flights.first_key_value()
            && flight.since + patience <= now
        {
            let since = *self.health.unanswered_since.get_or_insert(now);
            self.health.is_blocked |= now - since > LASTING;
            self.repair_through(number, now);
            self.stream_lost(now + STREAM_AFTER);
        }
        self.stream_lost(now);
    }

    fn repair_through(&mut self, last: u64, stream_at: Instant) {
        while let Some(first) = self.flights.first_entry()
            && *first.key() <= last
        {
            let (number, flight) = first.remove_entry();
            self.health.waste += flight.frame.size();
            self.share.count(|counts| counts.repaired += 1);
            self.queue(number, &flight, true);
            self.lost.push_back((stream_at, number, flight.frame));
        }
    }

    fn stream_lost(&mut self, due_by: Instant) {
        while let Some((_, number, frame)) = self.lost.pop_front_if(|(due, ..)| *due <= due_by) {
            self.flying_bytes -= frame.size();
            self.send_plain(Frame::number(number, frame.size()));
            self.send_plain(frame);
        }
    }

    /// When a frame next wants a datagram.
    pub fn next_datagram(&self) -> Option<Instant> {
        let queues = (self.short.iter().zip(COPY_AFTER)).chain([(&self.long, Duration::ZERO)]);
        (queues.filter_map(|(queue, wait)| Some(queue.front()?.since + wait))).min()
    }

    /// Appends the next shard, unless none waits or an earlier short frame does.
    pub fn write_shard(&mut self, serial: u64, out: &mut Vec<u8>) -> bool {
        self.drop_confirmed();
        let short = self.short[0].front().map_or(u64::MAX, |job| job.number);
        let Some(job) = self.long.front().filter(|job| job.number < short) else {
            return false;
        };
        let shard = Shard {
            number: job.number,
            size: job.frame.size() as u32,
            index: self.shards_sent as u16,
        };
        Head::Shard(shard).write(out);
        shards::write(&job.frame, self.shards_sent, out);

        self.shards_sent += 1;
        if self.shards_sent == Layout::of(job.frame.size()).shards() {
            self.long.pop_front();
            self.shards_sent = 0;
            self.note_last(shard.number, serial);
        }
        true
    }

    /// Appends as many short frames as may leave and fit before `end`.
    pub fn write_short(&mut self, now: Instant, serial: u64, out: &mut Vec<u8>, end: usize) {
        for (copy, wait) in COPY_AFTER.into_iter().enumerate() {
            let mut leaves = |job: &mut Job| {
                job.since + wait / 2 <= now
                    && packet::write_short(job.number, job.frame.bytes(), out, end)
            };
            while let Some(job) = self.short[copy].pop_front_if(&mut leaves) {
                match self.short.get_mut(copy + 1) {
                    Some(queue) => queue.push_back(Job { since: now, ..job }),
                    None => self.note_last(job.number, serial),
                }
            }
        }
    }

    fn note_last(&mut self, number: u64, serial: u64) {
        if let Some(flight) = self.flights.get_mut(&number) {
            flight.last = Some(serial);
        }
    }

    fn drop_confirmed(&mut self) {
        let is_done = |job: &mut Job| !job.is_repair && !self.flights.contains_key(&job.number);
        while self.long.pop_front_if(is_done).is_some() {
            self.shards_sent = 0;
        }
        for queue in &mut self.short {
            while queue.pop_front_if(is_done).is_some() {}
        }
    }
}
