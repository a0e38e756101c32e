//! The latest batches of one connection, to which later requests may refer.
//!
//! Both ends forget by this one rule. A validator has had no more batches than its gateway has sent, so it forgets no sooner.

use std::collections::VecDeque;

/// At a batch every 25 ms, several round trips. A run is repeated only until it is certified.
const BATCHES: u64 = 64;
/// With their bytes, these take a validator under 10 MB for each gateway.
const LEAVES: usize = 32_768;

pub struct Window<T> {
    /// Each batch's serial number, and how many leaves it has. The numbers rise.
    batches: VecDeque<(u64, usize, T)>,
    leaves: usize,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self {
            batches: VecDeque::new(),
            leaves: 0,
        }
    }
}

impl<T> Window<T> {
    /// Adds a batch, unless it comes out of turn. Hands `forget` those that it displaces.
    pub fn push(&mut self, serial: u64, leaves: usize, batch: T, mut forget: impl FnMut(u64, T)) {
        if (self.batches.back()).is_some_and(|(last, ..)| serial <= *last) {
            return;
        }
        self.batches.push_back((serial, leaves, batch));
        self.leaves += leaves;
        while let Some((oldest, leaves, batch)) = (self.batches)
            .pop_front_if(|(oldest, ..)| serial - *oldest >= BATCHES || self.leaves > LEAVES)
        {
            self.leaves -= leaves;
            forget(oldest, batch);
        }
    }

    /// Each batch, with its serial number, the oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        (self.batches.iter()).map(|(serial, _, batch)| (*serial, batch))
    }

    pub fn get(&self, serial: u64) -> Option<&T> {
        let at = self.batches.binary_search_by_key(&serial, |kept| kept.0);
        Some(&self.batches[at.ok()?].2)
    }

    /// The latest batch that `is_wanted`.
    pub fn find(&mut self, is_wanted: impl Fn(&T) -> bool) -> Option<(u64, &mut T)> {
        let mut batches = self.batches.iter_mut();
        let (serial, _, batch) = batches.rfind(|(.., batch)| is_wanted(batch))?;
        Some((*serial, batch))
    }
}
