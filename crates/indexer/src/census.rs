//! Making sure of every key, in a history so large that a [`Piece`] looks up only a sample of its own.
//!
//! Keys are in order of hash, so it is slow to find those of one piece, but quick to add up all of them by the minute
//! in which they were stored. Where such a sum differs from that of the rows, each key is looked up. A difference alone
//! is no damage: a key may be there twice, or be left from a commit that came to nothing.

use crate::{
    blocking::blocking,
    check::Piece,
    position::{PER_MINUTE, Window},
    shared::{Shared, View},
    store::{Aside, Salt, StoreError, weight},
};
use lantern_protocol::history::Order;
use std::{collections::BTreeMap, ops::RangeInclusive};

/// How many keys one query looks up.
const KEYS_AT_ONCE: usize = 256;

/// The keys that some pieces should have.
#[derive(Default)]
pub struct Census {
    /// In rising order. Those that are known to lack keys are left out.
    pieces: Vec<Window>,
    sums: BTreeMap<u64, u64>,
}

impl Census {
    pub fn add(&mut self, salt: Salt, piece: &Piece) {
        if !piece.is_sampled {
            return;
        }
        for key in salt.key_rows(&piece.rows) {
            let sum = self.sums.entry(key.position / PER_MINUTE).or_default();
            *sum = sum.wrapping_add(weight(&key));
        }
        if !piece.is_hidden {
            self.pieces.push(piece.window);
        }
    }

    /// As [`Self::add`], on a thread that may block.
    pub async fn and(mut self, salt: Salt, piece: Piece) -> Self {
        blocking(move || {
            self.add(salt, &piece);
            self
        })
        .await
    }

    /// The pieces that lack a key of some row, other than those that are `unsound`.
    pub async fn lacking(
        mut self,
        shared: &Shared,
        view: &View,
        unsound: &Aside,
    ) -> Result<Vec<Window>, StoreError> {
        let Some((first, last)) = self.pieces.first().zip(self.pieces.last()) else {
            return Ok(Vec::new());
        };
        let (first, last) = (first.first, last.last);

        let mut unread = vec![(0..=u64::MAX, Window { first, last })];
        while let Some((keys, window)) = unread.pop() {
            let sums = shared.insist(|| view.store.key_sums(keys.clone(), window));
            let Some(sums) = sums.await? else {
                unread.extend(halves(keys, window));
                continue;
            };
            for (minute, stored) in sums {
                let sum = self.sums.entry(minute).or_default();
                *sum = sum.wrapping_sub(stored);
            }
        }
        self.sums.retain(|_, difference| *difference != 0);

        let mut lacking = Vec::new();
        for piece in self.pieces {
            let minutes = piece.first / PER_MINUTE..=piece.last / PER_MINUTE;
            if self.sums.range(minutes).next().is_none() {
                continue;
            }
            let window = [piece];
            let mut rows = shared.insist(|| view.store.rows(&window)).await?;
            rows.retain(|row| {
                self.sums.contains_key(&(row.position / PER_MINUTE))
                    && !view.aside.contains(row.position)
                    && !unsound.contains(row.position)
            });
            let salt = view.store.salt;
            for keys in blocking(move || salt.key_rows(&rows))
                .await
                .chunks(KEYS_AT_ONCE)
            {
                let has_them = || shared.insist(|| view.store.has_each_key(piece, keys));
                // Rows that are being moved between shards can slip between two shards' answers.
                if !has_them().await? && !has_them().await? {
                    lacking.push(piece);
                    break;
                }
            }
        }
        Ok(lacking)
    }
}

/// Cuts in two what was too much to add up at once. One busy account's key is cut by position.
fn halves(keys: RangeInclusive<u64>, window: Window) -> Vec<(RangeInclusive<u64>, Window)> {
    let (low, high) = (*keys.start(), *keys.end());
    if low < high {
        let middle = low.midpoint(high);
        return vec![(low..=middle, window), (middle + 1..=high, window)];
    }
    let front = window.front(Order::Oldest, window.width() / 2);
    let windows = [Some(front), window.beyond(Order::Oldest, front.last)];
    Vec::from_iter(windows.into_iter().flatten().map(|it| (keys.clone(), it)))
}

#[test]
fn halves_leave_nothing_out_and_hold_nothing_twice() {
    let window = |first, last| Window { first, last };
    let all = window(1, 9);
    assert_eq!(halves(4..=7, all), [(4..=5, all), (6..=7, all)]);
    assert_eq!(
        halves(4..=4, all),
        [(4..=4, window(1, 4)), (4..=4, window(5, 9))]
    );
    assert_eq!(halves(4..=4, window(2, 2)), [(4..=4, window(2, 2))]);
}
