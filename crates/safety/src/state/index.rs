//! An index into a list that only grows: from an item's hash to its place in the list.
//!
//! A general hash table keeps its tags apart from its values, which is two cache misses for a lookup. Here
//! they share a cell of four bytes: the place takes the low bits that it needs, and the tag the rest.

use prefetch_index::prefetch_index;
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

/// The first cell is tried at the hash's low bits, then each that follows. Zero is an empty cell.
///
/// A [`Locator`](super::Locator) shares the ledger's cells with other threads, which only search them.
#[derive(Debug)]
pub struct Index {
    cells: Arc<[AtomicU32]>,
    len: usize,
}

impl Index {
    /// An empty index, with room for at least `items`.
    pub fn new(items: usize) -> Self {
        let size = (items + items / 4 + 2).next_power_of_two();
        assert!(u32::try_from(size).is_ok(), "a place fits in a cell");
        Self {
            cells: (0..size).map(|_| AtomicU32::new(0)).collect(),
            len: 0,
        }
    }

    /// An index with the same cells. It must never be pushed to, so it may leave this crate only behind a `&`.
    pub(super) fn share(&self) -> Self {
        let cells = self.cells.clone();
        Self { cells, ..*self }
    }

    /// How many items it has been told of.
    #[inline]
    pub fn count(&self) -> usize {
        self.len
    }

    /// A fifth of the cells stay empty, so that every search soon ends.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.len + self.len / 4 + 2 > self.cells.len()
    }

    /// Takes note of the list's next item.
    #[inline]
    pub fn push(&mut self, hash: u64) {
        assert!(!self.is_full(), "there is room");
        let empty = self
            .search(hash)
            .find(|&at| self.cells[at].load(Relaxed) == 0)
            .expect("some cells stay empty");
        self.len += 1;
        self.cells[empty].store(self.tag(hash) | self.len as u32, Relaxed);
    }

    /// The places of all items that have `hash`, and rarely of others.
    pub fn places(&self, hash: u64) -> impl Iterator<Item = usize> {
        let cells = self
            .search(hash)
            .map(|at| self.cells[at].load(Relaxed))
            .take_while(|&cell| cell != 0);
        let untagged = cells.map(move |cell| (cell ^ self.tag(hash)) as usize);
        untagged
            .filter(|&number| number <= self.mask())
            .map(|number| number - 1)
    }

    /// Starts to load the first cell that a search for `hash` reads, and does not wait for it.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch_index(&self.cells, hash as usize & self.mask());
    }

    #[inline]
    fn search(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let mask = self.mask();
        (hash as usize & mask..).map(move |at| at & mask)
    }

    #[inline]
    fn tag(&self, hash: u64) -> u32 {
        (hash >> 32) as u32 & !(self.mask() as u32)
    }

    #[inline]
    fn mask(&self) -> usize {
        self.cells.len() - 1
    }
}

#[cfg(test)]
mod tests;
