//! How urgent frames cross a link that loses packets, without waiting a round trip for each loss.
//!
//! A connection's *stream* is its TCP. While the path loses packets and is not congested, urgent frames leave the
//! stream. They are numbered, and go in datagrams: a short one three times, and a long one as shards with parity.
//! The other side reports what it holds, and whatever it lacks is *repaired*: sent on the stream, under its number.
//!
//! Urgent frames are delivered once each, and in order, however they travel:
//!
//! 1. Numbered frames are delivered by their numbers.
//! 2. Coding begins with an empty numbered frame, which goes only on the stream. So none overtakes an earlier plain frame.
//! 3. Coding ends by repairing all that is unconfirmed, and a reader takes what is [ready](Coder::pop) before it takes
//!    the stream's next frame. So no later plain frame overtakes one.
//!
//! Other frames stay on the stream, and have no order against those in datagrams.
//!
//! This is a state machine. It touches no socket, clock or key, and `datagrams` drives it.

mod counts;
mod packet;
mod path;
mod receiver;
mod sender;
mod shards;
mod share;
mod strain;

pub use counts::Counts;
pub use path::StreamSample;
pub use receiver::OutOfOrder;
pub use shards::Assembly;
pub(crate) use shards::prepare_tables;
pub use share::{Share, Shares};

use crate::Frame;
use packet::{Echo, Head, Report};
use path::Path;
use receiver::Receiver;
use sender::Sender;
use std::time::{Duration, Instant};

/// News is reported this many times, since reports get lost too.
const REPORTS: u8 = 2;
/// How long a report waits for a short frame to share its datagram.
const REPORT_WITHIN: Duration = Duration::from_millis(25);
/// To answer a probe can take as long as to receive this many datagrams.
const ANSWERING: usize = 10;

/// One end of one connection. After any other call, ask for its [`Self::take_stream`] and its [`Self::deadline`].
pub struct Coder {
    began: Instant,
    share: Share,
    path: Path,
    sender: Sender,
    receiver: Receiver,
    /// Datagrams have *serials*, from 1. This is the last that was sent.
    serial: u64,
    /// The clock in the other side's latest report, and when that came.
    heard: Option<(u64, Instant)>,
    /// When the next report is due, and how many are owed.
    reports: Option<(Instant, u8)>,
}

impl Coder {
    /// It starts with everything on the stream.
    pub fn new(now: Instant, share: &Share, is_dialler: bool) -> Self {
        Self {
            began: now,
            share: share.clone(),
            path: Path::new(now, share.clone(), is_dialler),
            sender: Sender::new(share.clone()),
            receiver: Receiver::new(share.clone()),
            serial: 0,
            heard: None,
            reports: None,
        }
    }

    /// Whether urgent frames go in datagrams.
    pub fn is_coding(&self) -> bool {
        self.path.is_coding()
    }

    /// Sends `frame`, one way or the other.
    pub fn send(&mut self, now: Instant, frame: Frame) {
        if frame.is_urgent() && self.is_coding() {
            if self.sender.has_room_for(&frame) {
                return self.sender.send_coded(now, frame);
            }
            self.path.fall_back(now);
            self.follow_path(now);
        }
        self.sender.send_plain(frame);
    }

    /// What to write on the stream next.
    pub fn take_stream(&mut self) -> Vec<Frame> {
        self.sender.take_stream()
    }

    /// Whether [`Self::take_stream`] has anything.
    pub fn owes_stream(&self) -> bool {
        self.sender.owes_stream()
    }

    /// Takes what the kernel says of the stream. Samples must be at least a round trip apart.
    pub fn on_sample(&mut self, now: Instant, sample: StreamSample) {
        self.path.on_sample(now, sample);
        self.follow_path(now);
    }

    /// Takes the number of a frame that came on the stream, and says whether to deliver it. [`Self::pop`] must have nothing.
    pub fn on_numbered(&mut self, number: u64) -> Result<bool, OutOfOrder> {
        self.receiver.on_numbered(number)
    }

    /// Takes a datagram that the other side is proved to have sent.
    pub fn on_datagram(&mut self, now: Instant, serial: u64, body: &[u8]) {
        let Some((head, mut rest)) = Head::read(body) else {
            return;
        };
        let skipped = self.receiver.on_serial(serial);
        self.path.count(1, skipped.is_some_and(|count| count > 0));
        if !rest.is_empty() {
            self.owe_reports(now + REPORT_WITHIN);
        }
        match head {
            Head::Shard(shard) => self.receiver.on_shard(now, shard, rest),
            Head::Report(report) => {
                while let Some((number, frame)) = packet::read_short(&mut rest) {
                    self.receiver.on_short(now, number, frame);
                }
                if skipped.is_some() {
                    self.on_report(now, &report);
                }
            }
        }
        if self.receiver.is_strained() {
            self.path.forget_losses();
        }
        self.follow_path(now);
    }

    fn on_report(&mut self, now: Instant, report: &Report) {
        self.heard = Some((report.clock, now));
        if report.is_probe {
            self.share.charge(now, ANSWERING);
            self.receiver.forget_strain();
            self.owe_reports(now);
        }
        let clock = self.clock(now);
        let echo = report.echo.map(|Echo { clock: sent, held }| {
            let age = clock.saturating_sub(sent);
            let round_trip = Duration::from_micros(age.saturating_sub(held));
            (Duration::from_micros(age), round_trip)
        });
        self.path.on_report(now, report, echo);
        self.sender.on_report(now, report);
    }

    /// The next numbered frame, if it is ready.
    pub fn pop(&mut self) -> Option<Assembly> {
        self.receiver.pop()
    }

    /// Whether [`Self::pop`] has anything.
    pub fn is_ready(&self) -> bool {
        self.receiver.is_ready()
    }

    /// Appends the next datagram to `out`, if one is due, and returns its serial.
    pub fn poll_datagram(&mut self, now: Instant, out: &mut Vec<u8>) -> Option<u64> {
        self.sender.repair_overdue(now, self.path.patience());
        self.follow_path(now);

        let serial = self.serial + 1;
        if !self.sender.write_shard(serial, out) {
            let due = earlier(
                self.sender.next_datagram(),
                self.reports.map(|(due, _)| due),
            );
            due.filter(|due| *due <= now)?;
            let end = out.len() + packet::LONGEST_BODY;
            Head::Report(self.report(now)).write(out);
            self.sender.write_short(now, serial, out, end);
        }
        self.serial = serial;
        self.path.count(1, false);
        Some(serial)
    }

    /// When to call [`Self::poll_datagram`] again.
    pub fn deadline(&self) -> Option<Instant> {
        let datagram = earlier(
            self.sender.next_datagram(),
            self.reports.map(|(due, _)| due),
        );
        earlier(datagram, self.sender.overdue_at(self.path.patience()))
    }

    fn follow_path(&mut self, now: Instant) {
        if self.is_coding() && self.sender.is_failing() {
            self.path.fall_back(now);
        }
        if self.path.begins_probing(now) {
            self.owe_reports(now);
        }
        self.sender.set_coding(now, self.is_coding());
    }

    fn owe_reports(&mut self, by: Instant) {
        let due = self.reports.map_or(by, |(due, _)| due.min(by));
        self.reports = Some((due, REPORTS));
    }

    fn report(&mut self, now: Instant) -> Report {
        let owed = self.reports.map_or(0, |(_, owed)| owed - 1);
        self.reports = (owed > 0).then_some((now + REPORT_WITHIN, owed));
        Report {
            clock: self.clock(now),
            echo: self.heard.map(|(clock, at)| Echo {
                clock,
                held: (now - at).as_micros() as u64,
            }),
            newest: self.receiver.newest(),
            is_probe: self.path.is_probing(),
            is_lossy: self.path.is_lossy(),
            is_strained: self.receiver.is_strained(),
            held: self.receiver.held(),
        }
    }

    fn clock(&self, now: Instant) -> u64 {
        (now - self.began).as_micros() as u64
    }
}

fn earlier(first: Option<Instant>, second: Option<Instant>) -> Option<Instant> {
    first.into_iter().chain(second).min()
}

#[cfg(test)]
mod tests;
