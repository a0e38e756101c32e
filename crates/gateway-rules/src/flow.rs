//! Flow control: how many transfers may be out for votes, when the next batch leaves, and whether it may repeat runs.
//!
//! One controller decides all three. It is told when a batch is [sent](Flow::sent), when a quorum has
//! [voted](Flow::voted) for some of it, and when it has [ended](Flow::ended). Nobody configures the network's capacity.
//!
//! **The window.** What validators cannot take yet should wait in the gateway, where it holds no locks and keeps its
//! order. So the window is the receipts that come in one *span*: the network's own delay, plus the queueing that we
//! accept. By Little's law, a batch then takes about one span however heavy the load. A late batch leaves it no smaller than the span
//! before that batch left: a validator that pauses has not become slower.
//!
//! The window learns a round trip late, and a burst is over by then. But near validators show much sooner that there is room. So
//! while there is no queue, a batch that over `f` have voted on at once takes no place until it is late, up to a second window.
//!
//! **Haste.** Small batches and repeated runs both save time, and both make work for validators. That is a good trade
//! until validators have a *standing queue*: a wait that no batch of the last span escaped. A burst or a pause makes
//! none. More batches would only wait in that queue, so the time between them grows with it. A repeat costs far less than
//! it saves, so repeats stop only once that queue is most of a batch's time.
//!
//! With `f` dark, the slowest machine sets every payment's time, and it is slow long before it has a standing queue. So batches
//! are as far apart as its usual wait, within bounds, and no closer than the gateway's [share](super::share) allows.
//!
//! **Byzantine validators cannot steer it.**
//!
//! - A batch's wait is the least that a quorum stayed within. They can raise that to the slowest honest validator's, as
//!   they would by going dark, or lower it to the median honest validator's.
//! - Only receipts widen the window, and only once their whole batch has ended. So it does not help to reply quickly, or
//!   to cover most of each batch.
//! - With one quick honest validator they can open the second window. The first wait of a slow one shuts it.
//! - The network's delay is that of the slowest vote that a receipt needed, so they cannot understate it. To overstate it
//!   they must cast useful votes, ahead of an honest validator's. Even then the span stops at [`tuning::LONGEST_SPAN`].

use super::{context::Context, pace::Pace, queue::Queue, share::Share, tuning::flow as tuning};
use lantern_core::{FAR_ROUND_TRIP, RateLimit};
use lantern_safety::{Duration, Instant};
use std::collections::VecDeque;

/// Samples of the last [`tuning::LONGEST_SPAN`], each with its time, newest first.
#[derive(Default)]
struct Samples<T>(VecDeque<(Instant, T)>);

impl<T: Copy> Samples<T> {
    fn add(&mut self, now: Instant, sample: T) {
        self.0
            .truncate(self.count_since(now - tuning::LONGEST_SPAN));
        self.0.push_front((now, sample));
    }

    fn since(&self, time: Instant) -> impl Iterator<Item = T> {
        let samples = self.0.range(..self.count_since(time));
        samples.map(|(_, sample)| *sample)
    }

    /// There must be one.
    fn median(&self) -> T
    where
        T: Ord,
    {
        let mut all = Vec::from_iter(self.since(Instant::ZERO));
        *all.select_nth_unstable((self.0.len() - 1) / 2).1
    }

    fn count_since(&self, time: Instant) -> usize {
        self.0.partition_point(|(at, _)| *at >= time)
    }
}

/// Times the gateway's own queue, as one would by joining its end, again and again.
#[derive(Clone, Copy)]
struct Lap {
    began: Instant,
    /// It ends once so many senders have ever left the queue.
    ends_after: usize,
    /// How long the last one took.
    last: Duration,
}

pub struct Flow {
    window: usize,
    /// How many receipts each batch had when it ended.
    receipts: Samples<usize>,
    /// How long each lot of receipts waited in validators' queues, and the least of the last span.
    waits: Samples<Duration>,
    standing_queue: Duration,
    /// The median of them all.
    usual_wait: Duration,
    round_trip: Option<Duration>,
    pace: Pace,
    share: Share,
    /// How many transfers are only waiting for far validators.
    on_their_way: usize,
    /// By how much the next quorum is overdue.
    overdue: Duration,
    /// For how long the oldest batch has been without one.
    unanswered: Duration,
    /// How long the latest receipts would have taken with no queues.
    delay: Duration,
    /// What is owed for repeats. They may go on while one more lot of receipts would pay that.
    repeats: RateLimit<1>,
    last_refund: u64,
    /// There is none while the queue is empty.
    lap: Option<Lap>,
}

impl Flow {
    pub fn new(context: &Context) -> Self {
        Self {
            window: tuning::FIRST_WINDOW,
            receipts: Samples::default(),
            waits: Samples::default(),
            standing_queue: Duration::ZERO,
            usual_wait: Duration::ZERO,
            round_trip: None,
            pace: Pace::new(
                Duration(context.settings.calm_interval()),
                tuning::full_rate(context.network.size()),
            ),
            share: Share::new(context.settings.siblings + 1),
            on_their_way: 0,
            overdue: Duration::ZERO,
            unanswered: Duration::ZERO,
            delay: FAR_ROUND_TRIP,
            repeats: RateLimit::default(),
            last_refund: 0,
            lap: None,
        }
    }

    /// A batch has left with so many `transfers`, of which so many `repeats` were out for votes already.
    pub fn sent(&mut self, now: Instant, transfers: usize, repeats: usize) {
        self.pace.sent(now, transfers - repeats);
        (self.repeats).charge(now, tuning::FREE_REPEAT.0 * repeats as u64);
    }

    /// Votes have given so many `receipts`, which `took` so long. With no queues they would have taken `delay`.
    pub fn voted(&mut self, context: &Context, receipts: usize, took: Duration, delay: Duration) {
        let (now, took) = (context.now, context.peers.since_outage(context.now, took));
        self.share.add_receipts(receipts);
        self.delay = delay;
        self.round_trip = Some(self.round_trip.map_or(took, |old| (old * 3 + took) / 4));

        self.waits.add(now, context.peers.quorums_wait(now - took));
        self.usual_wait = self.waits.median();
        let waits = self.waits.since(now - span(context, delay));
        // It falls gently, or a flood of small batches would bring the queue back as soon as it had gone.
        let fallen = self.standing_queue * 3 / 4;
        self.standing_queue = waits.min().unwrap_or_default().max(fallen);

        let keeps_up = self.interval(context) <= tuning::CALM_INTERVAL;
        let earned = tuning::repeats_earned(receipts, context.network.quorum(), keeps_up);
        self.last_refund = tuning::FREE_REPEAT.0 * earned;
        self.repeats.refund(self.last_refund);
    }

    /// No run waits for a batch any more: each was covered, was refused, or has expired. It gave so many `receipts`, the
    /// last of which `took` so long.
    pub fn ended(&mut self, context: &Context, receipts: usize, took: Duration, delay: Duration) {
        let (now, span) = (context.now, span(context, delay));
        let took = context.peers.since_outage(now, took);
        self.receipts.add(now, receipts);

        // With no queue, what came in one round trip would come in each of a span's. So the window can double in that time.
        let sampled = if self.is_calm() {
            took.clamp(span / 2, span)
        } else {
            span
        };
        let since = |time| self.receipts.since(time).sum::<usize>();
        let count = since(now - sampled);
        let carried = tuning::PROBE + count * span.0 as usize / sampled.0.max(1) as usize;
        let before_it_left = since(now - took - span) - since(now - took);

        // Only late receipts show that the network was the limit. Otherwise there may have been few because the
        // load was light, or because the window was full of transfers that failed.
        let regrown = (self.window + tuning::REGROWTH).min(tuning::FIRST_WINDOW);
        self.window = if took > span {
            carried.max(before_it_left)
        } else {
            carried.max(self.window).max(regrown)
        };
    }

    /// Takes the batches that have no quorum yet, although over `f` validators have voted on them with no wait: when each
    /// was issued, and its size.
    pub fn set_prompt(&mut self, now: Instant, batches: impl Iterator<Item = (Instant, usize)>) {
        let on_time = batches.filter(|(issued, _)| now <= *issued + self.round_trip());
        self.on_their_way = on_time.map(|(_, transfers)| transfers).sum();
    }

    /// Takes the time at which the oldest batch was issued that has no quorum yet.
    pub fn set_unanswered(&mut self, now: Instant, issued: Option<Instant>) {
        let voted = self.waits.0.front().map(|(at, _)| *at);
        let silence = issued.map(|issued| now - issued.max(voted.unwrap_or(issued)));
        self.overdue = silence.unwrap_or_default() - self.round_trip() - tuning::CALM_INTERVAL * 2;
        self.unanswered = now - issued.unwrap_or(now);
    }

    /// Whether a batch has waited at validators for most of the queueing that we accept. Other gateways' then do too, so a copy
    /// of one of their transfers would only wait again. That shows long before the window is full.
    pub fn is_late(&self, context: &Context) -> bool {
        self.unanswered > self.delay + Duration(context.settings.queueing_ms) * 2 / 3
    }

    fn is_calm(&self) -> bool {
        self.standing_queue <= tuning::CALM_INTERVAL
    }

    /// Looks at how far the gateway's own `queue` has moved, and at the network's load.
    pub fn watch(&mut self, context: &Context, queue: &Queue) {
        let (now, peers) = (context.now, &context.peers);
        (self.share).watch(peers.next_poll(), || peers.settled(&context.network, now));
        if self
            .lap
            .is_none_or(|lap| queue.departures() >= lap.ends_after)
        {
            self.lap = (queue.len() > 0).then(|| Lap {
                began: now,
                ends_after: queue.departures() + queue.len(),
                last: self.lap.map_or(Duration::ZERO, |lap| now - lap.began),
            });
        }
    }

    /// How many transfers may be out for votes.
    pub fn window(&self) -> usize {
        self.window + self.on_their_way.min(self.window) * usize::from(self.is_calm())
    }

    /// The smoothed time from issuing a batch to its receipts.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or(FAR_ROUND_TRIP)
    }

    /// The size at which a batch leaves at once.
    pub fn full_batch(&self, context: &Context) -> usize {
        tuning::FULL_BATCH.min(self.window / batches_in_a_window(context))
    }

    /// When the next batch may leave, if it is not full.
    pub fn next_batch(&self, context: &Context) -> Instant {
        self.pace.last() + self.interval(context)
    }

    /// The time between such batches.
    pub fn interval(&self, context: &Context) -> Duration {
        // A light client goes even if the window is full, and must not wait for much longer than a full batch does.
        let even = Duration(context.settings.queueing_ms) / batches_in_a_window(context) as u64;
        let longest = even.max(tuning::EASING_PER_VALIDATOR * context.network.size() as u64);

        // Part of that queue is the work on the batch itself, which a longer interval adds to. In a backlog, only the rate matters.
        let eased = if context.siblings.is_backlog(context.now) {
            self.standing_queue
        } else {
            self.standing_queue / 2
        };
        let excess = self.standing_queue - tuning::CALM_INTERVAL;
        // In an outage the window would otherwise fill with small batches, and validators would begin their drain with those.
        (eased.min(excess).max(self.overdue))
            .min(longest)
            .max(self.calm_interval(context))
    }

    /// The same, short of a standing queue.
    fn calm_interval(&self, context: &Context) -> Duration {
        let paced = self.pace.interval();
        if context.settings.batch_interval_ms.is_some() {
            return paced;
        }
        let calm = tuning::CALM_INTERVAL;
        let shared = (Duration(self.share.gateways()) * 3 / 2).clamp(tuning::LEAST_INTERVAL, calm);
        let wanted = self.usual_wait.clamp(shared, calm * 2);
        wanted.min(paced * wanted.max(calm).0 / calm.0)
    }

    /// Whether the next batch may repeat runs that are out for votes. That saves time on the network, and none in a queue.
    pub fn may_repeat(&self, context: &Context) -> bool {
        self.repeats.debt(context.now) <= self.last_refund
            && self.standing_queue <= tuning::CALM_INTERVAL.max(self.round_trip() / 2)
            && !context.siblings.is_backlog(context.now)
    }

    /// Whether transfers miss batches, and wait for twice the queueing that we accept, here and at validators together.
    /// Wallets will soon send copies. A queue that is never empty, but moves quickly, is no backlog. So long a wait for a
    /// signature check is one, and so is overload.
    pub fn has_backlog(&self, context: &Context) -> bool {
        let too_long = Duration(context.settings.queueing_ms) * 2;
        if context.overload.is_shedding(context.now)
            || (context.next_to_check).is_some_and(|came| context.now >= came + too_long)
        {
            return true;
        }
        let Some(lap) = self.lap else { return false };
        let missed = lap.last.max(context.now - lap.began) - self.interval(context);
        missed > tuning::CALM_INTERVAL && missed + self.standing_queue >= too_long
    }
}

/// How long a batch may take, on a network with this `delay`.
fn span(context: &Context, delay: Duration) -> Duration {
    // Validators' queues must cover the jitter in the delay, and a near network has less of it.
    let queueing = Duration(context.settings.queueing_ms);
    (delay + queueing.min(queueing / 2 + delay)).min(tuning::LONGEST_SPAN)
}

fn batches_in_a_window(context: &Context) -> usize {
    let (fewest, alone) = tuning::BATCHES_IN_A_WINDOW.into_inner();
    (alone / context.siblings.homes().max(1)).max(fewest)
}
