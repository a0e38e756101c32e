//! A map that forgets its oldest values first.

use lantern_safety::{Hasher, Map};
use std::{collections::VecDeque, hash::Hash};

/// Each value has a weight, and [`Self::pop_oldest_if`] keeps their sum within a capacity. The owner calls it, since it
/// may have to deal with what is dropped.
#[derive(Debug)]
pub struct BoundedMap<K, V> {
    values: Map<K, V>,
    /// Each key and its value's weight, oldest first.
    order: VecDeque<(K, usize)>,
    weight: usize,
    capacity: usize,
}

impl<K: Copy + Eq + Hash, V> BoundedMap<K, V> {
    /// An empty map, for values whose weights add up to `capacity`.
    pub fn new(hasher: Hasher, capacity: usize) -> Self {
        Self {
            values: Map::with_hasher(hasher),
            order: VecDeque::new(),
            weight: 0,
            capacity,
        }
    }

    /// The value at `key`.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)
    }

    /// The value at `key`, to change. Its weight stays as it was.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(key)
    }

    /// Every value, in no order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.values.values_mut()
    }

    /// The value at `key`. If there is none, `new` makes one, which has this `weight`.
    pub fn get_or_insert_with(&mut self, key: K, weight: usize, new: impl FnOnce() -> V) -> &mut V {
        self.values.entry(key).or_insert_with(|| {
            self.order.push_back((key, weight));
            self.weight += weight;
            new()
        })
    }

    /// Removes the value at `key`, if there is one. That searches the whole map.
    pub fn remove(&mut self, key: &K) {
        if self.values.remove(key).is_some() {
            let at = self.order.iter().position(|(other, _)| other == key);
            self.weight -= at
                .and_then(|at| self.order.remove(at))
                .map_or(0, |(_, weight)| weight);
        }
    }

    /// Removes the oldest value, if it `has_expired` or the map is over its capacity.
    pub fn pop_oldest_if(&mut self, has_expired: impl FnOnce(&V) -> bool) -> Option<V> {
        let (key, weight) = self.order.pop_front_if(|(key, _)| {
            self.weight > self.capacity || has_expired(&self.values[&*key])
        })?;
        self.weight -= weight;
        self.values.remove(&key)
    }
}

#[test]
fn the_oldest_go_first_and_a_repeat_weighs_nothing() {
    let mut map = BoundedMap::new(Hasher::with_seeds(1, 2, 3, 4), 10);
    for key in [1, 2, 1, 3] {
        map.get_or_insert_with(key, 5, || key * 100);
    }

    assert_eq!(map.pop_oldest_if(|_| false), Some(100));
    assert_eq!(map.pop_oldest_if(|_| false), None);
    assert_eq!(map.pop_oldest_if(|value| *value == 300), None);
    assert_eq!(map.pop_oldest_if(|value| *value == 200), Some(200));
    assert_eq!(map.get(&3), Some(&300));
}
