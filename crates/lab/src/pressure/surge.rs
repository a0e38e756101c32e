//! A surge: many more payers for a while, each with one payment.
//!
//! A payer that is told at once that the gateway is overloaded gives up, so the surge ends when it is meant
//! to. Its payment is then left out of the record, and the checker objects if it settles after all. Any
//! other payer keeps sending until it has its receipt, as a wallet must.

use super::Scene;
use crate::{
    load::{
        BySender, Setback,
        stream::{self, News},
    },
    measure::{Latencies, Micros, SECOND, Timeline},
    report::round,
    traffic::{Act, Due, Row, Rows, Schedule},
    wallets::Wallet,
};
use anyhow::{Result, bail, ensure};
use lantern_checker::Event;
use lantern_protocol::{
    Address, MAX_BATCH, Network, SignedTransfer,
    api::{Code, StreamRequest},
};
use serde_json::{Value, json};
use std::{collections::VecDeque, ops::Range, str::FromStr, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// Gateways share their room out among clients, so a surge on one connection would be easy to contain.
const STREAMS_PER_GATEWAY: usize = 8;
const TICK: Micros = 2_000;
/// How long a payer waits before it sends again, and how long after the surge it gives up.
const AGAIN: Micros = 5 * SECOND;
const PATIENCE: Micros = 30 * SECOND;
/// So many normal seconds in a row are a recovery.
const NORMAL_FOR: usize = 3;

/// How large a surge is, and from which second until which.
#[derive(Clone, Copy, Debug)]
pub struct Surge {
    factor: f64,
    from: u64,
    until: u64,
}

impl FromStr for Surge {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (factor, (from, until)) = text
                .split_once('@')
                .and_then(|(a, b)| Some((a, b.split_once("..")?)))?;
            Some(Self {
                factor: factor.parse().ok()?,
                from: from.parse().ok()?,
                until: until.parse().ok()?,
            })
        };
        let is_sound = |surge: &Self| surge.factor > 1.0 && (1..surge.until).contains(&surge.from);
        parse()
            .filter(is_sound)
            .ok_or("expected a factor above 1 and two seconds after 0, such as 3@10..20")
    }
}

/// A surge that is signed ahead.
pub struct Surging {
    unsent: VecDeque<Due>,
    waiting: BySender<Waiting>,
    /// When each payer will send again, soonest first.
    timers: VecDeque<(Micros, Address)>,
    tally: Tally,
}

struct Waiting {
    due: Due,
    /// Whether it was sent more than once, so that a refusal no longer shows that nobody took it.
    is_resent: bool,
}

/// What became of a surge's payments.
pub struct Tally {
    surge: Surge,
    offered: u64,
    confirmed: Latencies,
    refused: Latencies,
    refused_without_a_time: u64,
    /// When its receipts came.
    timeline: Timeline,
}

impl Surge {
    /// How many payments it adds to a load of `rate` a second.
    pub fn payments(&self, rate: u64) -> u64 {
        ((self.factor - 1.0) * rate as f64 * (self.until - self.from) as f64) as u64
    }

    /// Signs a payment from each of `wallets` to another, evenly spaced.
    pub async fn arm(
        self,
        network: Arc<Network>,
        wallets: Range<Wallet>,
        span: Micros,
    ) -> Result<Surging> {
        ensure!(self.until <= span / SECOND, "the surge outlasts the load");
        let (first, count) = (wallets.start, wallets.end - wallets.start);
        let row = move |nth: u64| {
            let at_us = self.from * SECOND + (self.until - self.from) * SECOND * nth / count;
            Ok(Row {
                at_us,
                from: first + nth,
                to: first + rand::random_range(0..count),
                amount: 1,
                act: Act::Pay,
            })
        };
        let rows = Rows {
            sdk_payers: Vec::new(),
            sdk_funders: Vec::new(),
            rows: Box::new((0..count).map(row)),
            count,
            span,
            merchants: Vec::new(),
        };
        // All of it, since a surge comes faster than the lab can sign.
        let (mut schedule, mut unsent) = (
            Schedule::start(network, <_>::default(), rows)?,
            VecDeque::new(),
        );
        while !schedule.finished() {
            match schedule.take(Micros::MAX)? {
                Some(due) => unsent.push_back(due),
                None => tokio::time::sleep(Duration::from_micros(TICK)).await,
            }
        }
        let (confirmed, refused, timeline) = Default::default();
        let tally = Tally {
            surge: self,
            offered: count,
            confirmed,
            refused,
            refused_without_a_time: 0,
            timeline,
        };
        Ok(Surging {
            // With room for all, since the loop that times receipts must never stop to copy it.
            timers: VecDeque::with_capacity(unsent.len()),
            unsent,
            waiting: BySender::new(),
            tally,
        })
    }
}

impl Surging {
    pub(super) async fn play(mut self, scene: &Scene) -> Result<Tally> {
        let ((tell, mut news), network) =
            (mpsc::channel(4096), Arc::new(scene.folder.network.clone()));
        let urls = &scene.folder.peers.gateways;
        let open = |(index, url): (usize, &String)| {
            stream::open(index, stream::url(url), network.clone(), tell.clone())
        };
        let streams: Vec<_> = urls
            .iter()
            .cycle()
            .take(STREAMS_PER_GATEWAY * urls.len())
            .enumerate()
            .map(open)
            .collect();
        let deadline = self.tally.surge.until * SECOND + PATIENCE;
        for stream in streams.iter().cycle() {
            while let Ok((_, news)) = news.try_recv() {
                self.hear(scene, news)?;
            }
            let now = scene.clock.now();
            if now > deadline || (self.unsent.is_empty() && self.waiting.is_empty()) {
                break;
            }
            self.send(now, stream);
            scene.clock.reach(now + TICK).await;
        }
        self.waiting
            .iter_mut()
            .for_each(|(_, waiting)| note(scene, &waiting.due.signed));
        Ok(self.tally)
    }

    fn send(&mut self, now: Micros, stream: &mpsc::Sender<StreamRequest>) {
        let mut submit = Vec::new();
        while let Some((_, sender)) = self.timers.pop_front_if(|(at, _)| *at <= now) {
            if let Some(waiting) = self.waiting.get_mut(&sender) {
                waiting.is_resent = true;
                submit.push(waiting.due.signed);
            }
        }
        while let Some(due) = self.unsent.pop_front_if(|due| due.row.at_us <= now) {
            submit.push(due.signed);
            self.waiting
                .get_or_insert_with(due.signed.transfer.sender, || Waiting {
                    due,
                    is_resent: false,
                });
        }
        self.timers.extend(
            submit
                .iter()
                .map(|signed| (now + AGAIN, signed.transfer.sender)),
        );
        // If the queue is full, the timers send them again.
        submit
            .chunks(MAX_BATCH)
            .for_each(|chunk| _ = stream.try_send(stream::submit(chunk)));
    }

    fn hear(&mut self, scene: &Scene, news: News) -> Result<()> {
        let (now, tally) = (scene.clock.now(), &mut self.tally);
        match news {
            News::Confirmed(transfers, bundle) => {
                for Waiting { due, .. } in transfers
                    .iter()
                    .filter_map(|signed| self.waiting.remove(&signed.sender))
                {
                    note(scene, &due.signed);
                    tally.confirmed.due += 1;
                    tally.confirmed.finish(now - due.row.at_us);
                    tally.timeline.at(now).receipts += 1;
                }
                scene.record.add(Event::Bundle(bundle));
            }
            News::Released(
                slots,
                Setback {
                    code: Code::Overloaded,
                    retry_after_ms,
                },
            ) => {
                for slot in slots {
                    if let Some(Waiting {
                        due,
                        is_resent: false,
                    }) = self.waiting.get_mut(&slot.sender)
                    {
                        tally.refused.due += 1;
                        tally.refused.finish(now - due.row.at_us);
                        tally.refused_without_a_time += u64::from(retry_after_ms.is_none());
                        self.waiting.remove(&slot.sender);
                    }
                }
            }
            News::Forged(why) => bail!("a gateway sent the surge a bad outcome: {why}"),
            News::Released(..) | News::Answering(_) => {}
        }
        Ok(())
    }
}

fn note(scene: &Scene, signed: &SignedTransfer) {
    scene.record.add(Event::Sent(
        signed.transfer.to_bytes(),
        lantern_checker::Act::Stray,
    ));
}

impl Tally {
    pub(super) fn figures(&self, honest: &Timeline) -> Value {
        let (from, until) = (self.surge.from as usize, self.surge.until as usize);
        let mut both = self.timeline.clone();
        both.merge(honest);
        let receipts = both.seconds[from..until]
            .iter()
            .map(|second| second.receipts);
        json!({
            "factor": self.surge.factor,
            "from_s": from,
            "until_s": until,
            "offered": self.offered,
            "confirmed": self.confirmed.finished,
            "refused": self.refused.finished,
            "unanswered": self.offered - self.confirmed.finished - self.refused.finished,
            "refused_without_retry_time": self.refused_without_a_time,
            "confirm_ms": self.confirmed.spread(),
            "refusal_ms": self.refused.spread(),
            "goodput_per_s": round(receipts.clone().sum::<u64>() as f64 / (until - from) as f64),
            "goodput_by_second": Vec::from_iter(receipts.clone()),
            "peak_goodput_per_s": receipts.max(),
            "recovery_s": recovery_s(honest, from, until),
        })
    }
}

/// How long after the surge the honest load's p99 is normal: at most a second, and at most twice the worst
/// before the surge.
fn recovery_s(honest: &Timeline, from: usize, until: usize) -> Option<usize> {
    let p99: Vec<_> = honest
        .seconds
        .iter()
        .map(|second| second.confirm.spread().p99.unwrap_or(f64::INFINITY))
        .collect();
    // What was due in the second before the surge may have been caught in it.
    let before = p99[..(from - 1).max(1)].iter().copied().fold(0.0, f64::max);
    p99[until..]
        .windows(NORMAL_FOR)
        .position(|window| window.iter().all(|&ms| ms <= (2.0 * before).min(1e3)))
}
