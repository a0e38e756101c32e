//! A hash table: open addressing, with linear probing.
//!
//! Every transfer's lock enters it and leaves it, each time at a place that is not in the cache. A library's table does not
//! say where a hash will land, so that place could not be prefetched.

use prefetch_index::prefetch_index;

const FIRST_SIZE: usize = 8;
/// A table this small is not worth shrinking, and a few batches would make it grow again.
const SMALL_SIZE: usize = 1 << 13;

/// An item is in the first cell, from the one that its hash names, that was empty when it came. No cell between the
/// two is ever empty, and at least three eighths of all cells are.
#[derive(Debug)]
pub(super) struct Table<T> {
    /// Each item is beside its hash, so that the table can grow without reading what the items point to.
    cells: Vec<Option<(u64, T)>>,
    len: usize,
}

/// Where an item is, until the next one is inserted or removed.
#[derive(Clone, Copy)]
pub(super) struct Place(usize);

impl<T> Table<T> {
    pub fn new() -> Self {
        Self {
            cells: empty_cells(FIRST_SIZE),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.cells.iter().flatten().map(|(_, item)| item)
    }

    /// A search usually ends within the first two cells, which may lie across two cache lines.
    pub fn prefetch(&self, hash: u64) {
        prefetch_index(&self.cells, self.wrap(hash as usize));
        prefetch_index(&self.cells, self.wrap((hash as usize).wrapping_add(2)));
    }

    /// The item that has `hash`, and `is_wanted`.
    pub fn find(&self, hash: u64, is_wanted: impl Fn(&T) -> bool) -> Option<Place> {
        let mut at = self.wrap(hash as usize);
        loop {
            let (its_hash, item) = self.cells[at].as_ref()?;
            if *its_hash == hash && is_wanted(item) {
                return Some(Place(at));
            }
            at = self.wrap(at + 1);
        }
    }

    pub fn get(&self, Place(at): Place) -> &T {
        &self.cells[at].as_ref().expect("a place holds an item").1
    }

    pub fn get_mut(&mut self, Place(at): Place) -> &mut T {
        &mut self.cells[at].as_mut().expect("a place holds an item").1
    }

    /// Adds an item that is not here yet.
    pub fn insert(&mut self, hash: u64, item: T) -> Place {
        self.len += 1;
        if self.len * 8 > self.cells.len() * 5 {
            self.resize(self.cells.len() * 2);
        }
        self.put(hash, item)
    }

    pub fn remove(&mut self, Place(mut hole): Place) {
        self.cells[hole] = None;
        self.len -= 1;

        // A search stops at an empty cell. So an item whose search passes the hole moves back into it.
        let mut at = self.wrap(hole + 1);
        while let Some((hash, _)) = &self.cells[at] {
            let from_its_start = self.wrap(at.wrapping_sub(*hash as usize));
            if from_its_start >= self.wrap(at.wrapping_sub(hole)) {
                self.cells.swap(hole, at);
                hole = at;
            }
            at = self.wrap(at + 1);
        }

        // After a backlog, listing the locks should not go on costing what it did then.
        if self.cells.len() > SMALL_SIZE && self.len * 16 < self.cells.len() {
            self.resize(self.cells.len() / 2);
        }
    }

    fn put(&mut self, hash: u64, item: T) -> Place {
        let mut at = self.wrap(hash as usize);
        while self.cells[at].is_some() {
            at = self.wrap(at + 1);
        }
        self.cells[at] = Some((hash, item));
        Place(at)
    }

    fn resize(&mut self, size: usize) {
        let old = std::mem::replace(&mut self.cells, empty_cells(size));
        for (hash, item) in old.into_iter().flatten() {
            self.put(hash, item);
        }
    }

    /// The size is a power of two.
    fn wrap(&self, at: usize) -> usize {
        at & (self.cells.len() - 1)
    }
}

fn empty_cells<T>(size: usize) -> Vec<Option<T>> {
    std::iter::repeat_with(|| None).take(size).collect()
}

#[cfg(test)]
mod tests;
