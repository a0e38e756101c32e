//! A played gateway: it batches one shard of the traffic, has the real validator vote, and certifies.
//!
//! What cannot leave its pool yet waits, and is timed from when it was due.
//!
//! The validator may wait for the vouches of as many batches as it could with `f` dark. It gets no others, since on a real
//! network those who must check would be as far behind as it is.

use super::{
    REAL, Stage,
    pool::{Chosen, Pool},
    reads::Reads,
};
use crate::{
    line::lock,
    measure::{Clock, Micros, SECOND, Timeline, unix_ms},
    testnet::Node,
    traffic::{Due, Row, Schedule},
};
use anyhow::{Result, bail};
use lantern_net::{Frame, Link, LinkEvent, LinkLimits, Received};
use lantern_protocol::{
    Batch, Certificate, Header, MAX_QUERIES, MAX_RUN, Millis, SignedBatch, Slot, Verify, Vote,
    decode,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::sync::{
    mpsc::{UnboundedReceiver, unbounded_channel},
    oneshot,
};

/// The most batches that await a vote. With the largest, this still fits in a link's queue.
const MAX_FLIGHTS: usize = 4;
/// Gateways are dealt out among this many regions, at even distances. The first is the validator's own.
const REGIONS: u16 = 4;
/// When to ask again for a vote that has not come, and for an account.
const VOTE_AGAIN: Micros = 3 * SECOND;
const LOOK_AGAIN: Micros = SECOND / 4;

/// What one gateway measured.
#[derive(Default)]
pub struct Outcome {
    /// Its payments. How many were due is not counted here, since some may never have been taken up.
    pub timeline: Timeline,
    /// How many batches were certified.
    pub batches: u64,
    /// How many turns it had to send a batch, and how many of them came while it could open no more.
    pub turns: (u64, u64),
    /// How many payments were certified without the real validator, while it restarted.
    pub missed: u64,
    /// The times of day at which it then first voted, and first voted for a whole batch.
    pub back_ms: [Option<Millis>; 2],
}

/// A batch that is not yet certified.
struct Flight {
    frame: Frame,
    batch: Arc<Batch>,
    /// Its transfers, less the repeats.
    new: Vec<Due>,
    /// When the real validator's vote came.
    voted_at: Option<Micros>,
    /// When its vouch is to be sent, while the validator may be waiting for that.
    vouch_at: Option<Micros>,
    /// How long after the vote its certificate comes.
    certified_after: Micros,
    /// A quorum of the played validators' votes.
    votes: Vec<Vote>,
    again_at: Micros,
}

/// A certified transfer that is watched until it settles.
struct Probe {
    slot: Slot,
    due: Micros,
    again_at: Micros,
}

/// One gateway.
pub struct Gateway {
    stage: Arc<Stage>,
    region: u16,
    link: Link,
    answers: UnboundedReceiver<Received>,
    schedule: Schedule,
    /// The share of transfers whose settling is timed.
    sampled: f64,
    pool: Pool,
    /// What has been left to the collectors, oldest first.
    abandoned: VecDeque<(Row, oneshot::Receiver<()>)>,
    reads: Reads,
    queries_begun: u64,
    flights: BTreeMap<u64, Flight>,
    probes: BTreeMap<u64, Probe>,
    last_id: u64,
    outcome: Outcome,
}

impl Gateway {
    /// Dials the real validator as gateway `index`, and waits until `schedule` is signed far enough ahead.
    pub async fn arm(stage: Arc<Stage>, index: u16, schedule: Schedule, sampled: f64) -> Self {
        let (sender, answers) = unbounded_channel();
        let dialer = stage
            .folder
            .dialer(REAL, Some(&stage.spec.key(Node::Gateway(index)).key()));
        let link = Link::spawn(dialer, LinkLimits::default(), move |event| {
            if let LinkEvent::Received(received) = event {
                _ = sender.send(received);
            }
        });
        schedule.filled().await;

        let pool = Pool::new(stage.spec.funds.wallets);
        let (abandoned, reads, queries_begun, flights, probes, last_id, outcome) =
            Default::default();
        Self {
            stage,
            region: index % REGIONS,
            link,
            answers,
            schedule,
            sampled,
            pool,
            abandoned,
            reads,
            queries_begun,
            flights,
            probes,
            last_id,
            outcome,
        }
    }

    /// Sends a batch at `first`, and at every `interval` after, until all is done or it is `deadline`.
    pub async fn play(
        mut self,
        clock: Clock,
        first: Micros,
        interval: Micros,
        deadline: Micros,
    ) -> Result<Outcome> {
        let mut next = first;
        let mut is_turn = false;
        while !self.is_done() && clock.now() < deadline {
            let certificate_due = self.next_certificate_at();
            tokio::select! {
                biased;
                Some(received) = self.answers.recv() => self.on_answer(clock, &received.bytes)?,
                () = clock.reach(certificate_due.unwrap_or(next)), if certificate_due.is_some() => self.certify_oldest(clock),
                () = clock.reach(next) => {
                    next += (clock.now().saturating_sub(next) / interval + 1) * interval;
                    is_turn = true;
                    self.outcome.turns.0 += 1;
                    self.outcome.turns.1 += u64::from(self.unvoted() == MAX_FLIGHTS);
                    self.ask_again(clock.now());
                }
            }

            // A turn that finds no room is taken as soon as there is some.
            if is_turn {
                is_turn = !self.send(clock)?;
            }
        }
        Ok(self.outcome)
    }

    fn is_done(&self) -> bool {
        self.schedule.finished()
            && self.pool.is_done()
            && self.reads.is_empty()
            && self.probes.is_empty()
    }

    /// Whether the real validator was killed, and has not voted for a whole batch of ours since.
    fn is_away(&self) -> bool {
        self.stage.killed_ms.load(Relaxed) > 0 && self.outcome.back_ms[1].is_none()
    }

    fn unvoted(&self) -> usize {
        let flights = self.flights.values();
        flights
            .filter(|flight| flight.voted_at.or(flight.vouch_at).is_none())
            .count()
    }

    /// The round trip to the validator. That of a quorum is the furthest region's.
    fn distance(&self) -> Micros {
        self.round_trip() * u64::from(self.region) / u64::from(REGIONS - 1)
    }

    /// Draws whether the validator is among those whom this gateway spares, its own region's first.
    fn spares(&self) -> bool {
        let network = self.stage.network();
        let near = network.quorum().div_ceil(REGIONS.into());
        let ranks = match self.region {
            0 => 0..near,
            _ => near..network.quorum().max(near + 1),
        };
        rand::random_range(ranks) < network.most_spared()
    }

    fn round_trip(&self) -> Micros {
        self.stage.manner.round_trip_ms * 1_000
    }

    /// Batches are certified in order, so that each transfer is news in the batch that first had it.
    fn next_certificate_at(&self) -> Option<Micros> {
        let (_, oldest) = self.flights.first_key_value()?;
        Some(oldest.voted_at? + oldest.certified_after)
    }

    /// Sends what is due: one batch, and more while full ones wait. Returns whether there was room for all.
    fn send(&mut self, clock: Clock) -> Result<bool> {
        while let Some((row, _)) =
            (self.abandoned).pop_front_if(|(_, finished)| finished.try_recv().is_ok())
        {
            self.pool.on_certified(&row);
            let unstick = &mut self.outcome.timeline.at(row.at_us).unstick;
            unstick.finish(clock.now() - row.at_us);
        }

        let mut is_full = true;
        while is_full && self.unvoted() < MAX_FLIGHTS {
            let now = clock.now();
            while self.pool.has_room()
                && let Some(due) = self.schedule.take(now)?
            {
                self.pool.push(due);
            }
            let may_repeat = self.unvoted() < MAX_FLIGHTS / 2 && !self.is_away();
            let repeats = usize::from(may_repeat) * usize::from(self.stage.manner.repeats);
            let spec = &self.stage.spec;
            let mut chosen = (self.pool).choose(repeats, |it| spec.grants.depth(spec.funds, it));
            is_full = chosen.new.len() == MAX_RUN;
            chosen
                .abandoned
                .drain(..)
                .for_each(|due| self.abandon(&due));
            if !chosen.new.is_empty() {
                self.read_recipients(now, &chosen.new);
                self.launch(now, chosen)?;
            }
        }

        while self.is_away() && !self.flights.is_empty() {
            self.certify_oldest(clock);
        }
        Ok(!is_full)
    }

    fn abandon(&mut self, due: &Due) {
        let (tell, finished) = oneshot::channel();
        lock(&self.stage.abandoned).push((due.signed, tell));
        self.abandoned.push_back((due.row, finished));
        self.outcome.timeline.at(due.row.at_us).unstick.due += 1;
    }

    /// Begins a read of as many of those who are being `paid` as are due.
    fn read_recipients(&mut self, now: Micros, paid: &[Due]) {
        let manner = self.stage.manner;
        let due = now * manner.reads / u64::from(manner.gateways) / SECOND - self.queries_begun;
        let paid = &paid[..paid.len().min(due as usize).min(MAX_QUERIES)];
        if !paid.is_empty() {
            self.queries_begun += paid.len() as u64;
            self.outcome.timeline.at(now).read.due += paid.len() as u64;
            let id = self.new_id();
            let accounts = paid.iter().map(|due| due.signed.transfer.recipient);
            self.reads.begin(now, id, accounts);
        }
    }

    fn launch(&mut self, now: Micros, Chosen { new, repeats, .. }: Chosen) -> Result<()> {
        let transfers = new.iter().map(|due| due.signed).chain(repeats);
        let signed = SignedBatch::new(unix_ms(), transfers.collect())?;
        let id = self.new_id();
        let batch = signed.batch.clone();
        let frame = Frame::new(&RequestFrame {
            id,
            request: Request::Vote(signed),
        });
        let may_wait = self.spares();
        if may_wait {
            let request = Request::MayWait((self.distance() / 1_000).try_into()?);
            self.link.send(Frame::new(&RequestFrame { id, request }));
        }
        self.link.send(frame.clone());

        let votes = self.stage.votes(&batch.header());
        self.flights.insert(
            id,
            Flight {
                frame,
                batch,
                new,
                voted_at: None,
                vouch_at: may_wait.then(|| now + self.round_trip()),
                certified_after: self.round_trip(),
                votes,
                again_at: now + VOTE_AGAIN,
            },
        );
        Ok(())
    }

    fn on_answer(&mut self, clock: Clock, bytes: &[u8]) -> Result<()> {
        let answer =
            decode::<ReplyFrame>(bytes).and_then(|answer| answer.verified(self.stage.network()));
        let ReplyFrame { id, reply } = match answer {
            Ok(answer) => answer.into_inner(),
            Err(invalid) => bail!("the validator sent an invalid answer: {invalid}"),
        };
        match reply {
            Reply::Vote { header, vote, .. } => self.on_vote(clock, id, header, vote),
            Reply::AccountInfo(look) => {
                let next = look.account.map_or(0, |account| account.next);
                if let Some(&Probe { due, .. }) = self
                    .probes
                    .get(&id)
                    .filter(|probe| probe.slot.sequence < next)
                {
                    self.probes.remove(&id);
                    self.outcome
                        .timeline
                        .at(due)
                        .settle
                        .finish(clock.now() - due);
                }
            }
            Reply::Rejected(RequestError::Busy | RequestError::NotReady) => self.hasten(id),
            Reply::Timing(timing) => lock(&self.stage.stages).add(&timing),
            Reply::ReadBarrier(_) => {
                let at = clock.now() + self.round_trip();
                self.reads.on_barrier(&self.stage, id, at);
            }
            Reply::ReadResult(..) => {
                if let Some((due, queries)) = self.reads.on_result(id) {
                    let read = &mut self.outcome.timeline.at(due).read;
                    (0..queries).for_each(|_| read.finish(clock.now() - due));
                }
            }
            other => self
                .stage
                .violate(format!("an honest gateway was told {other:?}")),
        }
        Ok(())
    }

    fn on_vote(&mut self, clock: Clock, id: u64, header: Header, vote: Vote) {
        let is_whole = vote.shortfalls.is_empty();
        if self.is_away() && header.issued > self.stage.killed_ms.load(Relaxed) {
            self.outcome.back_ms[0].get_or_insert_with(unix_ms);
            self.outcome.back_ms[1] = is_whole.then(unix_ms);
        }
        let flight = self.flights.get_mut(&id);
        let Some(flight) = flight.filter(|flight| flight.voted_at.is_none()) else {
            return;
        };
        if vote.voter != REAL || header != flight.batch.header() {
            return self
                .stage
                .violate("a vote is not the validator's on the batch that it was sent".into());
        }

        if !is_whole {
            return self.hasten(id);
        }
        // The real validator's id is the lowest, so the votes stay in order.
        flight.votes[0] = vote;
        flight.voted_at = Some(clock.now());
        self.outcome.confirm(clock.now(), &flight.new);
    }

    fn certify_oldest(&mut self, clock: Clock) {
        let (_, flight) = self.flights.pop_first().expect("there is a batch");
        let Flight {
            batch,
            new,
            votes,
            voted_at,
            ..
        } = flight;
        let certificate = Certificate {
            header: batch.header(),
            votes,
        };
        let news = new.iter().map(|due| due.signed.transfer).collect();
        self.stage.list(&batch, &certificate, news);
        self.link.send(Frame::new(&RequestFrame {
            id: 0,
            request: Request::Certify(certificate),
        }));

        let now = clock.now();
        if voted_at.is_none() {
            self.outcome.missed += new.len() as u64;
            self.outcome.confirm(now, &new);
        }
        self.outcome.batches += 1;
        new.iter().for_each(|due| self.pool.on_certified(&due.row));
        if !self.is_away() && rand::random::<f64>() < self.sampled * new.len() as f64 {
            let transfer = new[rand::random_range(0..new.len())].signed.transfer;
            self.watch(
                now,
                transfer.slot(),
                crate::traffic::due_at(transfer.reference),
            );
        }
    }

    fn watch(&mut self, now: Micros, slot: Slot, due: Micros) {
        let id = self.new_id();
        self.outcome.timeline.at(due).settle.due += 1;
        self.link.send(Frame::new(&RequestFrame {
            id,
            request: Request::AccountInfo(slot.sender),
        }));
        self.probes.insert(
            id,
            Probe {
                slot,
                due,
                again_at: now + LOOK_AGAIN,
            },
        );
    }

    fn hasten(&mut self, id: u64) {
        self.flights
            .entry(id)
            .and_modify(|flight| flight.again_at = 0);
    }

    fn vouch(&mut self, now: Micros) {
        let (faults, distance) = (self.stage.network().faults(), self.distance());
        for (&id, flight) in &mut self.flights {
            if flight.vouch_at.take_if(|at| *at <= now).is_some() && flight.voted_at.is_none() {
                flight.certified_after = distance;
                let request = Request::Vouch(flight.votes[..=faults].into());
                self.link.send(Frame::new(&RequestFrame { id, request }));
            }
        }
    }

    fn ask_again(&mut self, now: Micros) {
        self.reads.send(now, &self.link);
        self.vouch(now);
        for flight in self
            .flights
            .values_mut()
            .filter(|flight| flight.voted_at.is_none() && flight.again_at <= now)
        {
            flight.again_at = now + VOTE_AGAIN;
            self.outcome.timeline.at(now).resent += flight.new.len() as u64;
            self.link.send(flight.frame.clone());
        }

        for (&id, probe) in self
            .probes
            .iter_mut()
            .filter(|(_, probe)| probe.again_at <= now)
        {
            probe.again_at = now + LOOK_AGAIN;
            self.link.send(Frame::new(&RequestFrame {
                id,
                request: Request::AccountInfo(probe.slot.sender),
            }));
        }
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl Outcome {
    fn confirm(&mut self, now: Micros, payments: &[Due]) {
        for Due { row, .. } in payments {
            self.timeline.at(row.at_us).confirm.finish(now - row.at_us);
        }
        self.timeline.at(now).receipts += payments.len() as u64;
    }
}
