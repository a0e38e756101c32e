//! A played gateway: it batches one shard of the traffic, has the real validator vote, and certifies.
//!
//! Like a real one, it holds a transfer back while its sender has a batch open, or while the payment that
//! opens its wallet does. What cannot leave yet waits, and is timed from when it was due.

use super::{REAL, Stage};
use crate::{
    line::lock,
    measure::{Clock, Micros, SECOND, Timeline, unix_ms},
    testnet::Node,
    traffic::{Due, Row, Schedule},
    wallets::Wallet,
};
use anyhow::{Result, bail};
use lantern_net::{Frame, Link, LinkEvent, LinkLimits, Received};
use lantern_protocol::{
    Batch, Certificate, Entry, Header, MAX_RUN, Millis, SignedBatch, Slot, Verify, Vote, decode,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::{
    collections::{BTreeMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// The most batches that await a vote. With the largest, this still fits in a link's queue.
const MAX_FLIGHTS: usize = 4;
const MAX_POOLED: usize = 4 * MAX_RUN;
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

/// A batch that awaits the real validator's vote.
struct Flight {
    frame: Frame,
    batch: Arc<Batch>,
    rows: Vec<Row>,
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
    link: Link,
    answers: UnboundedReceiver<Received>,
    schedule: Schedule,
    /// The share of transfers whose settling is timed.
    sampled: f64,
    pool: Vec<Due>,
    /// The wallets that an open batch spends from, or opens.
    busy: HashSet<Wallet>,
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

        let (pool, busy, flights, probes, last_id, outcome) = Default::default();
        Self {
            stage,
            link,
            answers,
            schedule,
            sampled,
            pool,
            busy,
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
            tokio::select! {
                biased;
                Some(received) = self.answers.recv() => self.on_answer(clock, &received.bytes)?,
                () = clock.reach(next) => {
                    next += (clock.now().saturating_sub(next) / interval + 1) * interval;
                    is_turn = true;
                    self.outcome.turns.0 += 1;
                    self.outcome.turns.1 += u64::from(self.flights.len() == MAX_FLIGHTS);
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
            && self.pool.is_empty()
            && self.flights.is_empty()
            && self.probes.is_empty()
    }

    /// Whether the real validator was killed, and has not voted for a whole batch of ours since.
    fn is_away(&self) -> bool {
        self.stage.killed_ms.load(Relaxed) > 0 && self.outcome.back_ms[1].is_none()
    }

    /// Sends what is due: one batch, and more while full ones wait. Returns whether there was room for all.
    fn send(&mut self, clock: Clock) -> Result<bool> {
        let mut is_full = true;
        while is_full && self.flights.len() < MAX_FLIGHTS {
            let now = clock.now();
            while self.pool.len() < MAX_POOLED
                && let Some(due) = self.schedule.take(now)?
            {
                self.pool.push(due);
            }
            let chosen = self.choose();
            is_full = chosen.len() == MAX_RUN;
            if !chosen.is_empty() {
                self.launch(now, &chosen)?;
            }
        }

        if self.is_away() {
            for flight in std::mem::take(&mut self.flights).into_values() {
                self.outcome.missed += flight.rows.len() as u64;
                self.certify(clock, flight);
            }
        }
        Ok(!is_full)
    }

    /// Takes from the pool what can leave now, and keeps each sender's transfers in order.
    fn choose(&mut self) -> Vec<Due> {
        let funded = self.stage.spec.funds.wallets;
        let mut held = HashSet::new();
        let mut room = MAX_RUN;
        let leaves = |Due { row, .. }: &mut Due| {
            let leaves = room > 0 && !self.busy.contains(&row.from) && !held.contains(&row.from);
            room -= usize::from(leaves);
            held.extend(
                (!leaves)
                    .then_some(row.from)
                    .into_iter()
                    .chain(opened(row, funded)),
            );
            leaves
        };
        self.pool.extract_if(.., leaves).collect()
    }

    fn launch(&mut self, now: Micros, chosen: &[Due]) -> Result<()> {
        let signed = SignedBatch::new(unix_ms(), chosen.iter().map(|due| due.signed).collect())?;
        let id = self.new_id();
        let batch = signed.batch.clone();
        let frame = Frame::new(&RequestFrame {
            id,
            request: Request::Vote(signed),
        });
        self.link.send(frame.clone());
        let rows: Vec<_> = chosen.iter().map(|due| due.row).collect();
        self.busy
            .extend(wallets(&rows, self.stage.spec.funds.wallets));

        let votes = self.stage.votes(&batch.header());
        self.flights.insert(
            id,
            Flight {
                frame,
                batch,
                rows,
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
            Reply::Timing(_) => {}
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
        let Some(flight) = self.flights.get(&id) else {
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
        let mut flight = self.flights.remove(&id).expect("it was just found");
        // The real validator's id is the lowest, so the votes stay in order.
        flight.votes[0] = vote;
        self.certify(clock, flight);
    }

    fn certify(
        &mut self,
        clock: Clock,
        Flight {
            batch, rows, votes, ..
        }: Flight,
    ) {
        let certificate = Certificate {
            header: batch.header(),
            votes,
        };
        let listing =
            Entry::Batch(batch.clone(), certificate.clone()).listing(self.stage.network());
        // Listed first, so that the real validator never holds what its peers do not.
        lock(&self.stage.feed).push(unix_ms(), listing, batch.clone(), certificate.clone());
        self.link.send(Frame::new(&RequestFrame {
            id: 0,
            request: Request::Certify(certificate),
        }));

        let now = clock.now();
        let timeline = &mut self.outcome.timeline;
        rows.iter()
            .for_each(|row| timeline.at(row.at_us).confirm.finish(now - row.at_us));
        timeline.at(now).receipts += rows.len() as u64;
        self.outcome.batches += 1;
        wallets(&rows, self.stage.spec.funds.wallets)
            .for_each(|wallet| _ = self.busy.remove(&wallet));
        if !self.is_away() && rand::random::<f64>() < self.sampled * rows.len() as f64 {
            let transfer = batch.transfers()[rand::random_range(0..rows.len())];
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

    fn ask_again(&mut self, now: Micros) {
        for flight in self
            .flights
            .values_mut()
            .filter(|flight| flight.again_at <= now)
        {
            flight.again_at = now + VOTE_AGAIN;
            self.outcome.timeline.at(now).resent += flight.rows.len() as u64;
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

impl Stage {
    /// The votes of a quorum of the played validators, drawn afresh for each batch.
    fn votes(&self, header: &Header) -> Vec<Vote> {
        let network = self.network();
        let mut voters =
            rand::seq::index::sample(&mut rand::rng(), network.size() - 1, network.quorum())
                .into_vec();
        voters.sort_unstable();
        let voters = voters.into_iter().map(|index| REAL + 1 + index as u16);
        voters
            .map(|voter| Vote::new(network, voter, self.key(voter), header, Vec::new()))
            .collect()
    }
}

/// The wallet that `row` opens, if its recipient is not one of the `funded`.
fn opened(row: &Row, funded: u64) -> Option<Wallet> {
    (row.to >= funded).then_some(row.to)
}

/// The wallets that can send nothing more until `rows` are certified.
fn wallets(rows: &[Row], funded: u64) -> impl Iterator<Item = Wallet> {
    rows.iter()
        .flat_map(move |row| opened(row, funded).into_iter().chain([row.from]))
}
