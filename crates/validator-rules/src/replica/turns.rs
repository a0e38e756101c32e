//! Queues whose parts take turns, so that a long one delays a short one by only a turn.

use std::collections::{BTreeMap, VecDeque};

/// What can be a part of [`Turns`]. Those are such a queue themselves, so they nest.
pub(super) trait Queue: Default {
    type Item;

    fn pop(&mut self) -> Option<Self::Item>;
    fn is_empty(&self) -> bool;
}

impl<T> Queue for VecDeque<T> {
    type Item = T;

    fn pop(&mut self) -> Option<T> {
        self.pop_front()
    }

    fn is_empty(&self) -> bool {
        self.is_empty()
    }
}

#[derive(Debug)]
pub(super) struct Turns<K, Q> {
    parts: BTreeMap<K, Q>,
    order: VecDeque<K>,
}

impl<K, Q> Default for Turns<K, Q> {
    fn default() -> Self {
        Self {
            parts: BTreeMap::new(),
            order: VecDeque::new(),
        }
    }
}

impl<K: Copy + Ord, Q: Queue> Turns<K, Q> {
    /// The part for `key`, to which the caller must add. A new one has the last turn.
    pub fn part(&mut self, key: K) -> &mut Q {
        self.parts.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Q::default()
        })
    }
}

impl<K: Copy + Ord, Q: Queue> Queue for Turns<K, Q> {
    type Item = Q::Item;

    fn pop(&mut self) -> Option<Q::Item> {
        let key = self.order.pop_front()?;
        let part = self.parts.get_mut(&key).expect("each turn has its part");
        let item = part.pop();
        if part.is_empty() {
            self.parts.remove(&key);
        } else {
            self.order.push_back(key);
        }
        item
    }

    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}
