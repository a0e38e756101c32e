//! Which of a queue's idle threads to wake, and when to wake none.
//!
//! Waking a thread costs far more than a short message does, and the thread then starts with a cold cache. So the
//! thread that slept last is woken first. And while batches come so often that each wakes a thread anyway, other
//! messages wait for the next one. One sleeper keeps a timer, in case that batch never comes.

use parking_lot::Mutex;
use std::{
    thread::{self, Thread},
    time::{Duration, Instant},
};

/// If two batches come within this time, a third is expected within as long again. So this is also the longest that
/// work waits for one. Twelve gateways under load send a batch every 5 to 7 ms between them.
const EXPECTED_WITHIN: Duration = Duration::from_millis(10);

/// Whether new work needs a thread at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// It does.
    Now,
    /// It is a listed gateway's batch, so it does, and more like it may follow.
    Batch,
    /// It may wait for the next batch, if one is expected.
    WithNextBatch,
}

#[derive(Default)]
pub(crate) struct Sleepers(Mutex<State>);

#[derive(Default)]
struct State {
    /// The thread that slept last is at the end. Each has the time at which it wakes by itself, if any.
    threads: Vec<(Thread, Option<Instant>)>,
    last_batch: Option<Instant>,
    /// Until this time, a batch is expected.
    expected_by: Option<Instant>,
}

/// A thread's place among the sleepers. Once it has this, no call to wake it is lost.
pub(crate) struct Place<'a> {
    sleepers: &'a Sleepers,
    until: Option<Instant>,
}

impl Sleepers {
    /// Wakes a thread, if the work that has just been queued needs one.
    pub fn announce(&self, urgency: Urgency, now: Instant) {
        let mut state = self.0.lock();
        match urgency {
            Urgency::Now => {}
            Urgency::Batch => {
                let previous = state.last_batch.replace(now);
                if previous.is_some_and(|previous| now < previous + EXPECTED_WITHIN) {
                    state.expected_by = state.expected_by.max(Some(now + EXPECTED_WITHIN));
                }
            }
            Urgency::WithNextBatch if Some(now) < state.expected_by => return,
            Urgency::WithNextBatch => {}
        }

        let sleeper = state.threads.pop();
        drop(state);
        if let Some((thread, _)) = sleeper {
            thread.unpark();
        }
    }

    pub fn wake_all(&self) {
        let threads = std::mem::take(&mut self.0.lock().threads);
        for (thread, _) in threads {
            thread.unpark();
        }
    }

    /// Lists this thread, which found no work at `now`. It must still hold the queue's lock.
    ///
    /// Its `deadline` is for chores, which wait for an expected batch like any other work.
    pub fn enter(&self, now: Instant, deadline: Option<Instant>) -> Place<'_> {
        let mut state = self.0.lock();
        let expected_by = state.expected_by.filter(|&time| now < time);
        let has_timer = |(_, until): &(Thread, Option<Instant>)| *until == expected_by;
        let until = if expected_by.is_none() || state.threads.iter().any(has_timer) {
            deadline
        } else {
            expected_by
        };

        state.threads.push((thread::current(), until));
        Place {
            sleepers: self,
            until,
        }
    }
}

impl Place<'_> {
    /// Sleeps until it is woken, or its time has come, or it is `latest`. It may also return early.
    pub fn sleep(self, latest: Option<Instant>) {
        match self.until.into_iter().chain(latest).min() {
            Some(until) => thread::park_timeout(until.saturating_duration_since(Instant::now())),
            None => thread::park(),
        }

        let me = thread::current().id();
        let mut state = self.sleepers.0.lock();
        state.threads.retain(|(thread, _)| thread.id() != me);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn wakes(sleepers: &Sleepers, urgency: Urgency, now: Instant) -> bool {
        sleepers.wake_all();
        sleepers.enter(now, None);
        sleepers.announce(urgency, now);
        sleepers.0.lock().threads.is_empty()
    }

    #[test]
    fn work_waits_for_a_batch_only_while_batches_come_often() {
        let sleepers = Sleepers::default();
        let start = Instant::now();
        let at = |millis| start + millis * MILLISECOND;

        for lone in [0, 50] {
            assert!(wakes(&sleepers, Urgency::Batch, at(lone)));
            assert!(wakes(&sleepers, Urgency::WithNextBatch, at(lone + 1)));
        }

        assert!(wakes(&sleepers, Urgency::Batch, at(55)));
        assert!(!wakes(&sleepers, Urgency::WithNextBatch, at(56)));
        assert!(wakes(&sleepers, Urgency::Now, at(57)));
        assert!(wakes(&sleepers, Urgency::WithNextBatch, at(65)));
    }

    #[test]
    fn just_one_sleeper_keeps_a_timer_for_work_that_waits() {
        let sleepers = Sleepers::default();
        let now = Instant::now();
        assert_eq!(sleepers.enter(now, None).until, None);

        sleepers.announce(Urgency::Batch, now);
        sleepers.announce(Urgency::Batch, now);
        assert_eq!(sleepers.enter(now, None).until, Some(now + EXPECTED_WITHIN));
        assert_eq!(sleepers.enter(now, None).until, None);
    }
}
