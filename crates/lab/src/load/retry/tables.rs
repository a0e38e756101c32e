//! A map and a timer queue that cost no more for each payment when a million senders wait.
//!
//! The load sends from the thread that keeps them, so a pause here would make its payments late.

use crate::measure::Micros;
use lantern_protocol::Address;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, HashMap},
};

/// Timers are filed by periods of this length.
const PERIOD: Micros = 1_000;

/// A value for each of some senders. It is kept in 256 parts, because a hash table stops to copy itself when it grows.
pub struct BySender<T>(Vec<HashMap<Address, T, ahash::RandomState>>);

/// When to look at which sender, earliest first. One heap of them all would miss the cache at every level, so
/// only the timers that are about to go off are put in order.
#[derive(Default)]
pub struct Timers {
    soon: BinaryHeap<Reverse<(Micros, Address)>>,
    later: BTreeMap<u64, Vec<Reverse<(Micros, Address)>>>,
}

impl<T> BySender<T> {
    pub fn new() -> Self {
        Self((0..=u8::MAX).map(|_| HashMap::default()).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(HashMap::is_empty)
    }

    pub fn get_mut(&mut self, sender: &Address) -> Option<&mut T> {
        self.part(sender).get_mut(sender)
    }

    pub fn get_or_insert_with(&mut self, sender: Address, new: impl FnOnce() -> T) -> &mut T {
        self.part(&sender).entry(sender).or_insert_with(new)
    }

    pub fn remove(&mut self, sender: &Address) -> Option<T> {
        self.part(sender).remove(sender)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&Address, &mut T)> {
        self.0.iter_mut().flatten()
    }

    fn part(&mut self, sender: &Address) -> &mut HashMap<Address, T, ahash::RandomState> {
        &mut self.0[usize::from(sender.0[0])]
    }
}

impl Timers {
    pub fn push(&mut self, time: Micros, sender: Address) {
        self.later
            .entry(time / PERIOD)
            .or_default()
            .push(Reverse((time, sender)));
    }

    /// Takes the earliest timer, if it has gone off by `now`.
    pub fn pop(&mut self, now: Micros) -> Option<(Micros, Address)> {
        let next = self
            .soon
            .peek()
            .map_or(now, |&Reverse((time, _))| time.min(now));
        if let Some(period) = self
            .later
            .first_entry()
            .filter(|period| *period.key() <= next / PERIOD)
        {
            self.soon.extend(period.remove());
        }
        self.soon
            .peek()
            .filter(|&&Reverse((time, _))| time <= now)?;
        self.soon.pop().map(|Reverse(timer)| timer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn timers_go_off_exactly_as_from_one_heap() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut timers = Timers::default();
        let mut heap = BinaryHeap::new();
        for now in (0..1_000_000).step_by(37) {
            if rng.random() {
                let timer = (now + rng.random_range(0..5 * PERIOD), Address(rng.random()));
                timers.push(timer.0, timer.1);
                heap.push(Reverse(timer));
            } else {
                let is_due = heap.peek().is_some_and(|&Reverse((time, _))| time <= now);
                assert_eq!(
                    timers.pop(now).map(Reverse),
                    is_due.then(|| heap.pop()).flatten()
                );
            }
        }
    }
}
