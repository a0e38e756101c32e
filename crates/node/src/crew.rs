//! How the verifying threads share out their work, by how many of them are busy.
//!
//! **With cores to spare,** a group's signatures are split among several. Smaller equations cost more for each signature,
//! so that stops once half of the cores are busy.
//!
//! **With none,** validators share out the gateways. Each *checks for* three in five, and puts off the others' batches until
//! their vouches come. If all took batches in order, all would be equally late, and no vouch would come in time. Any
//! `2f + 1` validators are likely to include `f + 1` that check for a gateway, which is what a vouch takes.
//!
//! Nothing depends on that. A thread never idles while a batch is put off, and none is put off for long. So checkers
//! that lie or are slow leave a validator the capacity that it had without them.

use lantern_protocol::{Address, ValidatorId};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A vouch takes a round trip to the furthest checker that it needs.
const PUT_OFF_FOR: Duration = Duration::from_millis(300);

/// Each method that takes `queue` calls it with the batches that are now to be verified. One connection's stay in order.
pub(crate) struct Crew<T>(Mutex<State<T>>);

struct State<T> {
    idle: usize,
    busy: usize,
    /// The listed gateways that others check for.
    left_to_others: Vec<u64>,
    /// Oldest first.
    put_off: VecDeque<(BatchName, Instant, T)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct BatchName {
    pub gateway: u64,
    pub connection: u64,
    pub id: u64,
}

impl<T> Crew<T> {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            idle: 0,
            busy: 0,
            left_to_others: Vec::new(),
            put_off: VecDeque::new(),
        }))
    }

    /// Takes up the part of validator `me`. Parts fit together best if all list the same `gateways`, in any order.
    pub fn plan(&self, me: ValidatorId, gateways: &[Address]) {
        let mut by_key: Vec<_> = gateways.iter().zip(0..).collect();
        by_key.sort_unstable();
        let turns = by_key.into_iter().zip(usize::from(me)..);
        let left = turns.filter(|(_, turn)| turn % 5 % 2 == 1);
        self.0.lock().left_to_others = left.map(|((_, gateway), _)| gateway).collect();
    }

    /// Counts this thread as one of the crew while it does `work`.
    pub fn join<R>(&self, work: impl FnOnce() -> R) -> R {
        self.0.lock().busy += 1;
        let outcome = work();
        self.0.lock().busy -= 1;
        outcome
    }

    /// Counts a thread of the crew as idle while it `waits` for its next work.
    pub fn next<R>(
        &self,
        now: Instant,
        has_work: bool,
        queue: impl Fn(T),
        waits: impl FnOnce() -> R,
    ) -> R {
        let mut state = self.0.lock();
        let mut needs_work = !has_work;
        while let Some((.., batch)) =
            (state.put_off).pop_front_if(|(_, until, _)| needs_work || *until <= now)
        {
            queue(batch);
            needs_work = false;
        }
        let idles = usize::from(needs_work);
        (state.busy, state.idle) = (state.busy - idles, state.idle + idles);
        drop(state);

        let work = waits();
        let mut state = self.0.lock();
        (state.busy, state.idle) = (state.busy + idles, state.idle - idles);
        work
    }

    /// How many threads a busy one may split its signatures among, itself included.
    pub fn threads_for_a_group(&self) -> usize {
        let State { idle, busy, .. } = *self.0.lock();
        ((idle + busy) / 2 / busy.max(1)).max(1)
    }

    /// A listed gateway's batch has come. No vouch is sent for one that `is_short`.
    pub fn on_batch(
        &self,
        now: Instant,
        name: BatchName,
        is_short: bool,
        batch: T,
        queue: impl Fn(T),
    ) {
        let mut state = self.0.lock();
        state.put_off.push_back((name, now + PUT_OFF_FOR, batch));
        let is_short_of_cores = state.idle == 0 && state.busy > 0;
        if !is_short_of_cores || is_short || !state.left_to_others.contains(&name.gateway) {
            state.release(name, queue);
        }
    }

    /// A vouch or a certificate has come for a batch.
    pub fn on_fast_path(&self, name: BatchName, queue: impl Fn(T)) {
        self.0.lock().release(name, queue);
    }
}

impl<T> State<T> {
    fn release(&mut self, last: BatchName, queue: impl Fn(T)) {
        let is_due = |name: &BatchName| name.connection == last.connection && name.id <= last.id;
        while let Some(at) = self.put_off.iter().position(|(name, ..)| is_due(name)) {
            queue(self.put_off.remove(at).expect("it was just found").2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    fn crew(me: ValidatorId) -> Crew<u64> {
        let crew = Crew::new();
        crew.plan(me, &Vec::from_iter((0..12).map(|key| Address([key; 32]))));
        crew
    }

    #[test]
    fn a_batch_is_put_off_only_while_there_is_other_work_and_only_until_its_vouch_or_its_time() {
        let (crew, now, queued) = (crew(0), Instant::now(), RefCell::new(Vec::new()));
        let queue = |id| queued.borrow_mut().push(id);
        let name = |gateway, id| BatchName {
            gateway,
            connection: gateway,
            id,
        };
        let send = |gateway, id| crew.on_batch(now, name(gateway, id), false, id, queue);

        crew.join(|| {
            crew.next(now, false, queue, || send(1, 1));
            (2..=7).for_each(|id| send(1, id));
            send(0, 8);
            crew.next(now, true, queue, || ());
            assert_eq!(queued.take(), [1, 8]);

            crew.on_fast_path(name(1, 3), queue);
            assert_eq!(queued.take(), [2, 3]);
            crew.next(now, false, queue, || ());
            assert_eq!(queued.take(), [4]);
            crew.next(now + PUT_OFF_FOR, true, queue, || ());
            assert_eq!(queued.take(), [5, 6, 7]);
        });
    }

    #[test]
    fn with_a_third_dark_each_gateway_has_enough_checkers() {
        for gateway in 0..12 {
            let checks = |me: &_| !crew(*me).0.lock().left_to_others.contains(&gateway);
            assert!((34..=41).contains(&(0..67).filter(checks).count()));
        }
    }

    #[test]
    fn groups_are_split_only_among_half_of_the_cores() {
        let threads = |busy| {
            let crew = crew(0);
            crew.0.lock().busy = busy;
            crew.0.lock().idle = 8 - busy;
            crew.threads_for_a_group()
        };
        assert_eq!([1, 2, 3, 8].map(threads), [4, 2, 1, 1]);
    }
}
