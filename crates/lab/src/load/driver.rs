//! The load's main loop: it sends each row when it is due, and takes in what the gateways say.

use super::{
    Run, Setback, cheats, probe, reads,
    retry::{Retry, Senders},
    stream::{self, News, OnStall},
};
use crate::{
    line::lock,
    measure::{Micros, SECOND},
    traffic::{Act, Due, Schedule},
};
use anyhow::Result;
use lantern_checker::Event;
use lantern_client::Client;
use lantern_protocol::{
    MAX_BATCH, SignedTransfer, Slot, Transfer,
    api::{Code, StreamRequest},
};
use lantern_wallet_rules::PULSE_INTERVAL;
use std::{collections::HashSet, mem::take, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    time::{MissedTickBehavior, interval},
};

const TICK: Duration = Duration::from_millis(1);
/// The loop begins rows for at most this long, and then may take in news for as long as sending took. So a flood of refusals holds
/// up no rows, and a load that is short of cores falls behind. It must not leave its receipts unread, and send again.
const TURN: Micros = SECOND / 200;

/// What the loop does besides sending rows.
pub struct Plan {
    /// The gateways that wallets prefer.
    pub near: Vec<usize>,
    /// Their retry policy.
    pub retry: Retry,
    /// Quorum reads a second.
    pub reads: u64,
    /// The share of payments that are watched until they settle.
    pub sampled: f64,
    /// When the last row is due.
    pub span: Micros,
    /// When whatever is unfinished is given up.
    pub deadline: Micros,
}

/// The loop's state.
pub struct Driver {
    run: Arc<Run>,
    plan: Plan,
    senders: Box<dyn Senders>,
    /// When the payments were due that have been begun since the last flush.
    begun: Vec<Micros>,
    /// One to each gateway.
    streams: Vec<mpsc::Sender<StreamRequest>>,
    news: mpsc::Receiver<(usize, News)>,
    /// Crashing senders that wait to share a batch.
    crashing: Vec<Due>,
    reads_begun: u64,
    /// The payments whose accounts are read next.
    recent: Vec<Due>,
    /// The payments that were told that their receipts are no longer kept, and have had none since.
    expired: HashSet<Slot>,
    violations: Vec<String>,
}

impl Driver {
    /// Dials the gateways.
    pub fn new(run: Arc<Run>, plan: Plan) -> Self {
        let (tell, news) = mpsc::channel(4096);
        let on_stall = match plan.retry {
            Retry::Shipped => OnStall::Close,
            Retry::Impatient => OnStall::Wait,
        };
        let open = |(index, gateway): (usize, &String)| {
            stream::open_with(
                index,
                stream::url(gateway),
                run.network.clone(),
                tell.clone(),
                on_stall,
            )
        };
        Self {
            streams: run.gateways.iter().enumerate().map(open).collect(),
            senders: plan.retry.senders(&run.gateways, &plan.near),
            begun: Vec::new(),
            run,
            plan,
            news,
            crashing: Vec::new(),
            reads_begun: 0,
            recent: Vec::new(),
            expired: HashSet::new(),
            violations: Vec::new(),
        }
    }

    /// Plays `schedule` to its end. Returns what went wrong that the checker cannot see.
    pub async fn drive(mut self, mut schedule: Schedule) -> Result<Vec<String>> {
        let sdk = Client::new(self.run.network.clone(), &self.run.gateways)?;
        let mut next_pulse = 0;
        self.run.clock.reach(0).await;
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut sending_took = 0;
        loop {
            let listen_until = self.run.clock.now() + TURN.max(sending_took);
            while self.run.clock.now() < listen_until
                && let Ok((gateway, news)) = self.news.try_recv()
            {
                self.hear(gateway, news);
            }
            let now = self.run.clock.now();
            if self.plan.retry == Retry::Shipped && now >= next_pulse {
                next_pulse = now + PULSE_INTERVAL.as_micros() as Micros;
                sdk.take_pulses();
            }
            self.senders.set_conditions(sdk.conditions(), now);
            while self.run.clock.now() < now + TURN
                && let Some(due) = schedule.take(now)?
            {
                self.begin(due, now);
            }
            self.release_crashes(now);
            self.begin_reads(now);
            self.flush(now);
            sending_took = self.run.clock.now() - now;

            if schedule.finished()
                && now >= self.plan.span
                && (self.is_idle() || now > self.plan.deadline)
            {
                if !self.expired.is_empty() {
                    self.violations.push(format!(
                        "P5 Live: {} payments settled, but were told `receipt_expired`, and got no receipt",
                        self.expired.len()
                    ));
                }
                return Ok(self.violations);
            }
            ticks.tick().await;
        }
    }

    fn is_idle(&self) -> bool {
        self.senders.is_empty() && self.crashing.is_empty() && self.run.tasks.is_empty()
    }

    fn begin(&mut self, due: Due, now: Micros) {
        use lantern_checker::Act as Promised;
        let run = &self.run;
        let at = due.row.at_us;
        let promised = match due.row.act {
            _ if due.tainted => Promised::Stray,
            Act::Pay => Promised::Pay,
            Act::Crash | Act::Withhold => Promised::Abandon,
            Act::Equivocate => Promised::Equivocate,
            Act::Overdraw => Promised::Overdraw,
        };
        run.record
            .add(Event::Sent(due.signed.transfer.to_bytes(), promised));

        match due.row.act {
            _ if due.tainted => self.submit_once(due.signed),
            Act::Pay => {
                let sampled = self.is_sampled(&due.signed);
                run.measure(at, |second| {
                    second.confirm.due += 1;
                    second.settle.due += u64::from(sampled);
                });
                if self.recent.is_empty() {
                    self.recent.push(due.clone());
                }
                self.begun.push(at);
                self.senders.pay(due, now);
            }
            Act::Crash => {
                run.measure(at, |second| second.unstick.due += 1);
                self.crashing.push(due);
            }
            Act::Withhold => _ = run.tasks.spawn(cheats::withhold(run.clone(), due)),
            Act::Equivocate => _ = run.tasks.spawn(cheats::equivocate(run.clone(), due)),
            Act::Overdraw => {
                self.submit_once(due.signed);
                run.tasks.spawn(cheats::overdraw(run.clone(), due));
            }
        }
    }

    /// A signature's first bytes are as good as random, and need not be remembered.
    fn is_sampled(&self, signed: &SignedTransfer) -> bool {
        let [a, b, c, d, ..] = signed.signature.0;
        f64::from(u32::from_le_bytes([a, b, c, d])) <= self.plan.sampled * f64::from(u32::MAX)
    }

    fn submit_once(&self, signed: SignedTransfer) {
        _ = self.streams[self.plan.near[0]].try_send(stream::submit(&[signed]));
    }

    /// Crashes share batches, as they would if their gateway had died. More shards wait longer, so that
    /// together they do not outnumber the gateways' batches.
    fn release_crashes(&mut self, now: Micros) {
        let wait = self.run.shard.count.min(5) * SECOND / 100;
        if self
            .crashing
            .first()
            .is_some_and(|first| first.row.at_us + wait <= now)
        {
            self.run
                .tasks
                .spawn(cheats::crash(self.run.clone(), take(&mut self.crashing)));
        }
    }

    /// Reads follow the payments, so hot merchants get their share, and a stale answer has something to miss.
    fn begin_reads(&mut self, now: Micros) {
        while self.reads_begun * SECOND < now.min(self.plan.span) * self.plan.reads
            && !self.recent.is_empty()
        {
            let at = self.reads_begun * SECOND / self.plan.reads;
            let Due { row, signed, .. } = &self.recent[rand::random_range(0..self.recent.len())];
            let (wallet, account) = match self.reads_begun % 4 {
                0 => (row.from, signed.transfer.sender),
                _ => (row.to, signed.transfer.recipient),
            };
            self.reads_begun += 1;
            self.run.measure(at, |second| second.read.due += 1);
            let run = self.run.clone();
            let gateway = self.plan.near[rand::random_range(0..self.plan.near.len())];
            self.run.tasks.spawn(async move {
                reads::read(&run, wallet, account, gateway).await;
                run.measure(at, |second| second.read.finish(run.clock.now() - at));
            });
        }
    }

    fn flush(&mut self, now: Micros) {
        self.senders.wake(now);
        for (gateway, stream) in self.streams.iter().enumerate() {
            let outgoing = self.senders.outgoing(gateway);
            // Withdrawals go first, or they would cancel a transfer that has since been sent to this gateway again.
            for slots in outgoing.withdrawn.chunks(MAX_BATCH) {
                _ = stream.try_send(StreamRequest {
                    transfers: Vec::new(),
                    withdrawn: slots.to_vec(),
                });
            }
            for submit in outgoing.transfers.chunks(MAX_BATCH) {
                // If the queue is full, their senders will time out and try elsewhere.
                _ = stream.try_send(stream::submit(submit));
            }
        }

        let sent_at = self.run.clock.now();
        let mut timeline = lock(&self.run.timeline);
        timeline.at(now).resent += self.senders.take_resent();
        for due_at in self.begun.drain(..) {
            let lag = &mut timeline.at(due_at).lag;
            lag.due += 1;
            lag.finish(sent_at - due_at);
        }
    }

    fn hear(&mut self, gateway: usize, news: News) {
        let now = self.run.clock.now();
        match news {
            News::Answering(answering) => {
                if !answering {
                    eprintln!(
                        "{:8}gateway-{gateway} hung up or fell silent, so its wallets move",
                        ""
                    );
                }
                self.senders.set_answering(gateway, answering, now);
            }
            News::Confirmed(transfers, bundle) => {
                self.run.record.add(Event::Bundle(bundle));
                self.confirm(gateway, &transfers, now);
            }
            News::Released(slots, why) => self.release(gateway, slots, why, now),
            News::Forged(why) if self.violations.is_empty() => {
                self.violations.push(format!(
                    "P1 Confirmed: honest gateway {gateway} sent a bad outcome: {why}"
                ));
            }
            News::Forged(_) => {}
        }
    }

    fn release(&mut self, gateway: usize, slots: Vec<Slot>, why: Setback, now: Micros) {
        let mut released = 0;
        for slot in slots {
            if let Some(transfer) = self.senders.release(gateway, slot, why, now) {
                released += 1;
                if why.code == Code::ReceiptExpired {
                    self.expired.insert(slot);
                }
                if matches!(why.code, Code::Conflict | Code::Invalid) {
                    self.run.record.add(Event::Refused(transfer.to_bytes()));
                }
            }
        }

        let mut timeline = lock(&self.run.timeline);
        timeline.at(now).released += released;
        if why.code == Code::Overloaded {
            timeline.at(now).refused += released;
        }
    }

    fn confirm(&mut self, gateway: usize, transfers: &[Transfer], now: Micros) {
        let ended: Vec<Due> = transfers
            .iter()
            .filter_map(|transfer| self.senders.confirm(gateway, transfer, now))
            .collect();
        let mut timeline = lock(&self.run.timeline);
        timeline.at(now).receipts += ended.len() as u64;
        for Due { row, signed, .. } in &ended {
            timeline.at(row.at_us).confirm.finish(now - row.at_us);
            self.expired.remove(&signed.transfer.slot());
            self.run.record.confirmed(&signed.transfer, row.at_us);
            if self.is_sampled(signed) {
                self.run.tasks.spawn(probe::settle(
                    self.run.clone(),
                    signed.transfer.slot(),
                    row.at_us,
                ));
            }
        }

        if !ended.is_empty() {
            self.recent = ended;
        }
    }
}
