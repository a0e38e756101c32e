//! A hash table whose buckets are each one cache line.
//!
//! Every transfer's lock enters it and leaves it, each time at a place that is not in the cache. A library's table does not
//! say where a hash will land, so that place could not be prefetched. And most searches must end within that one line.

use prefetch_index::prefetch_index;

/// With their hashes, this many items of 16 bytes fill a line.
const CELLS: usize = 3;
/// A table of this many buckets is not worth shrinking, and a few batches would make it grow again.
const SMALL_SIZE: usize = 1 << 12;

/// An item is in the first bucket, from the one that its hash names, that had room when it came. At least half of all
/// cells are empty.
#[derive(Debug)]
pub(super) struct Table<T> {
    /// Their number is a power of two.
    buckets: Vec<Bucket<T>>,
    len: usize,
}

#[derive(Debug)]
#[repr(align(64))]
struct Bucket<T> {
    /// With these, the table can grow without reading what the items point to.
    hashes: [u32; CELLS],
    items: [Option<T>; CELLS],
    /// How many items found this bucket full, and are in a later one. If none did, a search ends here.
    passed_on: u32,
}

/// Where an item is, until the next one is inserted or removed.
#[derive(Clone, Copy)]
pub(super) struct Place {
    bucket: usize,
    cell: usize,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self {
            buckets: empty_buckets(2),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (self.buckets.iter()).flat_map(|bucket| bucket.items.iter().flatten())
    }

    /// Up to a tenth of searches go on to the next bucket.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch_index(&self.buckets, self.home(hash as u32));
        prefetch_index(&self.buckets, self.home((hash as u32).wrapping_add(1)));
    }

    /// The item that has `hash`, and `is_wanted`.
    #[inline(always)]
    pub fn find(&self, hash: u64, is_wanted: impl Fn(&T) -> bool) -> Option<Place> {
        for bucket in self.search(hash as u32) {
            let here = &self.buckets[bucket];
            for cell in cells_where(|cell| here.hashes[cell] == hash as u32) {
                if here.items[cell].as_ref().is_some_and(&is_wanted) {
                    return Some(Place { bucket, cell });
                }
            }
            if here.passed_on == 0 {
                break;
            }
        }
        None
    }

    #[inline]
    pub fn get(&self, Place { bucket, cell }: Place) -> &T {
        (self.buckets[bucket].items[cell].as_ref()).expect("a place holds an item")
    }

    #[inline]
    pub fn get_mut(&mut self, Place { bucket, cell }: Place) -> &mut T {
        (self.buckets[bucket].items[cell].as_mut()).expect("a place holds an item")
    }

    /// Adds an item that is not here yet.
    #[inline]
    pub fn insert(&mut self, hash: u64, item: T) -> Place {
        self.len += 1;
        if self.len * 2 > self.buckets.len() * CELLS {
            self.resize(self.buckets.len() * 2);
        }
        self.put(hash as u32, item)
    }

    #[inline]
    pub fn remove(&mut self, Place { bucket, cell }: Place) {
        let item = self.buckets[bucket].items[cell].take();
        assert!(item.is_some(), "a place holds an item");
        self.len -= 1;

        let search = self.search(self.buckets[bucket].hashes[cell]);
        for passed in search.take_while(|&at| at != bucket) {
            self.buckets[passed].passed_on -= 1;
        }

        // After a backlog, listing the locks should not go on costing what it did then.
        if self.buckets.len() > SMALL_SIZE && self.len * 8 < self.buckets.len() {
            self.resize(self.buckets.len() / 2);
        }
    }

    #[inline]
    fn put(&mut self, hash: u32, item: T) -> Place {
        for bucket in self.search(hash) {
            let here = &mut self.buckets[bucket];
            let empty = cells_where(|cell| here.items[cell].is_none()).next();
            if let Some(cell) = empty {
                here.hashes[cell] = hash;
                here.items[cell] = Some(item);
                return Place { bucket, cell };
            }
            here.passed_on += 1;
        }
        unreachable!("some cells stay empty")
    }

    #[cold]
    fn resize(&mut self, size: usize) {
        for old in std::mem::replace(&mut self.buckets, empty_buckets(size)) {
            for (hash, item) in old.hashes.into_iter().zip(old.items) {
                if let Some(item) = item {
                    self.put(hash, item);
                }
            }
        }
    }

    /// Every bucket, from the one that `hash` names.
    #[inline]
    fn search(&self, hash: u32) -> impl Iterator<Item = usize> + use<T> {
        let (home, size) = (self.home(hash), self.buckets.len());
        (home..home + size).map(move |at| at & (size - 1))
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }
}

/// It tests every cell first, so as to need no branch for each, which the processor could not predict.
#[inline(always)]
fn cells_where(test: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
    let mut bits = (0..CELLS).fold(0, |bits, cell| bits | u32::from(test(cell)) << cell);
    std::iter::from_fn(move || {
        let cell = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(cell)
    })
}

fn empty_buckets<T>(size: usize) -> Vec<Bucket<T>> {
    let empty = || Bucket {
        hashes: [0; CELLS],
        items: [const { None }; CELLS],
        passed_on: 0,
    };
    std::iter::repeat_with(empty).take(size).collect()
}

#[cfg(test)]
mod tests;
