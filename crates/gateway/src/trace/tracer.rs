//! Times each batch and its votes, and keeps the latest traces.
//!
//! The gateway measures for itself when a batch left and when each vote came. A validator's report only divides
//! that time among stages. So a Byzantine validator can give a false reason for being late, but cannot hide that
//! it was, nor pass the blame to another.

use super::{
    Phases, Profile, Queued, Totals, Trace, VOTE_STAGES, bucket,
    clock::{Baseline, Delays},
    phases::VoteStages,
};
use lantern_gateway_rules::Quorum;
use lantern_net::LinkEvent;
use lantern_protocol::{
    Millis, ValidatorId,
    api::{Breakdown, QueueCause, Stage},
    decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame, Timing},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

/// A batch is timed for as long as its votes can count. The most that are timed at once is the gateway's own limit.
const BATCH_LIFETIME: Duration = Duration::from_secs(11);
const MAX_BATCHES: usize = 4_096;

/// How many traces are kept: over five minutes' worth at full load with 100 validators.
const MAX_TRACES: usize = 4_096;

/// The status looks back this far, as its other figures do. Anyone may ask for it, so it is worked out only so often.
const RECENT: Duration = Duration::from_secs(10);
const REFRESH_EVERY: Duration = Duration::from_secs(1);

/// Shared by the engine's thread, the links, and whoever reports.
pub struct Tracer {
    /// The zero of our clock.
    started: Instant,
    open: Mutex<OpenBatches>,
    history: Mutex<History>,
    /// The breakdown of recent payments, and when it was worked out.
    recent: Mutex<Option<(Instant, Option<Breakdown>)>>,
}

/// The batches that are out for votes.
struct OpenBatches {
    /// By request id, which rises with time.
    batches: BTreeMap<u64, Batch>,
    links: Vec<Link>,
}

struct Batch {
    /// When it was first sent. If it had to be sent again, the time until then counts as the way out.
    sent: Instant,
    votes: BTreeMap<ValidatorId, Arrival>,
}

#[derive(Clone, Copy)]
struct Arrival {
    at: Instant,
    /// The time in each of [`VOTE_STAGES`], if the validator gave a report that could be true.
    stages_us: Option<VoteStages>,
}

/// What is known of the present connection to one validator.
#[derive(Default)]
struct Link {
    /// Its latest report, which is for the vote that comes next, and that vote's id.
    report: Option<(u64, Timing)>,
    baseline: Option<Baseline>,
}

#[derive(Default)]
struct History {
    traces: VecDeque<(Instant, Arc<Trace>)>,
    /// All payments since the gateway started, by their last voter.
    by_voter: BTreeMap<ValidatorId, Totals>,
}

impl Tracer {
    pub fn new(validators: usize) -> Arc<Self> {
        let open = OpenBatches {
            batches: BTreeMap::new(),
            links: (0..validators).map(|_| Link::default()).collect(),
        };
        Arc::new(Self {
            started: Instant::now(),
            open: Mutex::new(open),
            history: Mutex::default(),
            recent: Mutex::default(),
        })
    }

    /// Notes that `ask` is being sent.
    pub fn sent(&self, now: Instant, ask: &RequestFrame) {
        if matches!(ask.request, Request::Vote(_)) {
            self.sent_batch(now, ask.id);
        }
    }

    fn sent_batch(&self, now: Instant, id: u64) {
        let batches = &mut self.open.lock().batches;
        while let Some((_, oldest)) = batches.first_key_value()
            && (now > oldest.sent + BATCH_LIFETIME || batches.len() >= MAX_BATCHES)
        {
            batches.pop_first();
        }
        batches.entry(id).or_insert(Batch {
            sent: now,
            votes: BTreeMap::new(),
        });
    }

    /// Looks at what happens on the link to `validator`, before anything is checked. Returns whether the event is
    /// also for the rules, as all are but a report.
    pub fn observe(&self, validator: ValidatorId, event: &LinkEvent) -> bool {
        let LinkEvent::Received(received) = event else {
            // A validator's reports count time from the start of the connection, so what we learnt
            // of the last one is void.
            self.open.lock().links[usize::from(validator)] = Link::default();
            return true;
        };

        match ReplyFrame::peek(&received.bytes) {
            Some((id, Reply::VOTE)) => self.voted(Instant::now(), validator, id),
            Some((id, Reply::TIMING)) => {
                if let Ok(Reply::Timing(timing)) = decode(&received.bytes[size_of::<u64>()..]) {
                    self.reported(validator, id, timing);
                }
                return false;
            }
            _ => {}
        }
        true
    }

    fn reported(&self, validator: ValidatorId, id: u64, timing: Timing) {
        self.open.lock().links[usize::from(validator)].report = Some((id, timing));
    }

    /// Notes that a vote arrived. Its signature has not been checked yet, so a later vote replaces
    /// it. Otherwise a Byzantine validator could send an invalid vote early, and have its delay
    /// charged to the gateway.
    fn voted(&self, now: Instant, validator: ValidatorId, id: u64) {
        let OpenBatches { batches, links } = &mut *self.open.lock();
        let Some(batch) = batches.get_mut(&id) else {
            return;
        };

        let link = &mut links[usize::from(validator)];
        let report = link.report.take().filter(|(of, _)| *of == id);
        let sent_us = micros(batch.sent - self.started);
        let took_us = micros(now - batch.sent);
        let stages_us = report.and_then(|(_, timing)| link.divide(now, sent_us, took_us, timing));
        batch
            .votes
            .insert(validator, Arrival { at: now, stages_us });
    }

    /// Makes the trace of a `quorum` whose receipts have just been handed out, at the time of day `wall`.
    pub fn confirmed(&self, now: Instant, wall: Millis, quorum: &Quorum) {
        let Some((sent, votes)) = self.votes_of(quorum) else {
            return;
        };
        let Some(&(last_voter, arrival)) = votes.iter().max_by_key(|(_, vote)| vote.at) else {
            return;
        };
        let reported = votes.iter().filter_map(|(_, vote)| vote.stages_us);
        let phases = Phases::of(reported.collect());

        let mut stages_us: BTreeMap<_, _> = match arrival.stages_us {
            Some(times) => VOTE_STAGES.into_iter().zip(times.map(u64::from)).collect(),
            None => [(Stage::Unexplained, micros(arrival.at - sent))].into(),
        };
        stages_us.insert(Stage::Gateway, micros(now - arrival.at));

        let mut history = self.history.lock();
        let trace = Trace {
            number: history.traces.back().map_or(0, |(_, last)| last.number) + 1,
            at_ms: wall,
            last_voter,
            stages_us,
            queued: group(&quorum.queued),
            phases,
        };
        let totals = history.by_voter.entry(last_voter).or_default();
        totals.add(&Totals::of(&trace), 1.0);
        if history.traces.len() == MAX_TRACES {
            history.traces.pop_front();
        }
        history.traces.push_back((now, Arc::new(trace)));
    }

    /// When the batch was sent, and the votes in the receipts.
    fn votes_of(&self, quorum: &Quorum) -> Option<(Instant, Vec<(ValidatorId, Arrival)>)> {
        let open = self.open.lock();
        let batch = open.batches.get(&quorum.batch)?;
        let vote = |voter: &ValidatorId| Some((*voter, *batch.votes.get(voter)?));
        Some((batch.sent, quorum.voters.iter().filter_map(vote).collect()))
    }

    /// The traces that it still has whose numbers are above `after`.
    pub fn traces(&self, after: u64) -> Vec<Arc<Trace>> {
        self.newest(|_, trace| trace.number > after)
    }

    /// All payments since the gateway started, by their last voter.
    pub fn by_voter(&self) -> BTreeMap<ValidatorId, Totals> {
        self.history.lock().by_voter.clone()
    }

    /// The breakdown of the last few seconds' payments, if there were any.
    pub fn breakdown(&self, now: Instant) -> Option<Breakdown> {
        let mut recent = self.recent.lock();
        recent.take_if(|(made, _)| now >= *made + REFRESH_EVERY);

        let (_, breakdown) = recent.get_or_insert_with(|| {
            let mut profile = Profile::default();
            for trace in self.newest(|at, _| now < at + RECENT) {
                profile.add(&trace);
            }
            (now, profile.breakdown())
        });
        breakdown.clone()
    }

    /// The traces from the first that `is_new`, oldest first.
    fn newest(&self, is_new: impl Fn(Instant, &Trace) -> bool) -> Vec<Arc<Trace>> {
        let traces = &self.history.lock().traces;
        let first = traces.partition_point(|(at, trace)| !is_new(*at, trace));
        let newest = traces.range(first..);
        newest.map(|(_, trace)| trace.clone()).collect()
    }
}

impl Link {
    /// Divides the time that a vote `took` among [`VOTE_STAGES`]. Whatever `timing` says, they add up to that time.
    fn divide(
        &mut self,
        now: Instant,
        sent_us: u64,
        took_us: u64,
        timing: Timing,
    ) -> Option<VoteStages> {
        let inside = [
            timing.verify_wait_us,
            timing.verify_us,
            timing.rules_wait_us,
            timing.rules_us,
            timing.sync_us,
        ]
        .map(i128::from);
        let on_link = i128::from(u32::try_from(took_us).ok()?) - inside.iter().sum::<i128>();
        if on_link < 0 {
            return None;
        }

        let out = i128::from(timing.arrived_us) - i128::from(sent_us);
        let delays = Delays {
            out,
            back: on_link - out,
        };
        let baseline = self.baseline.get_or_insert(Baseline::new(now, delays));
        let excess = baseline.excess(now, delays);
        let way_out = excess.out.min(on_link);
        let way_back = excess.back.min(on_link - way_out);

        let [verify_wait, verify, rules_wait, rules, sync] = inside;
        let round_trip = on_link - way_out - way_back;
        let stages = [
            round_trip,
            way_out,
            verify_wait,
            verify,
            rules_wait,
            rules,
            sync,
            way_back,
        ];
        Some(stages.map(|micros| micros as u32))
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

/// Groups payments by their `waits` in the queue.
fn group(waits: &[(QueueCause, Millis)]) -> Vec<Queued> {
    let mut sorted = waits.to_vec();
    sorted.sort_unstable();

    let groups = sorted.chunk_by(|a, b| a.0 == b.0 && bucket(a.1) == bucket(b.1));
    groups
        .map(|waits| Queued {
            cause: waits[0].0,
            payments: waits.len() as u64,
            mean_us: 1_000 * waits.iter().map(|(_, ms)| ms).sum::<Millis>() / waits.len() as u64,
        })
        .collect()
}

#[cfg(test)]
mod tests;
