//! One account's open locks, in the two forms that they are kept in, and a view that hides which.

use super::{
    Lock,
    pinned::{Number, Pinned},
};
use crate::Instant;
use lantern_protocol::{Address, SignedBatch, SignedTransfer};
use std::{borrow::Cow, collections::VecDeque, ops::Range};

/// An account that has at least one open lock.
#[derive(Debug)]
pub(super) struct Account {
    /// The hash of its address. With this at hand, a table can grow without reading any batch.
    pub hash: u64,
    pub form: Form,
}

#[derive(Debug)]
pub(super) enum Form {
    /// All its locks were taken by one vote, and nothing has happened to them since, but that some settled.
    InBatch { number: Number, leaves: Range<u16> },
    /// Boxed, so that the table stays small enough for the processor's cache.
    Copied(Box<Copies>),
}

#[derive(Debug)]
pub(super) struct Copies {
    pub sender: Address,
    /// In order of sequence.
    pub locks: VecDeque<Lock>,
    pub tried_at: Instant,
}

impl Account {
    pub fn sender<'a>(&'a self, pinned: &'a Pinned) -> &'a Address {
        match &self.form {
            Form::InBatch { number, leaves } => {
                &pinned.get(*number).signed.batch.transfers()[usize::from(leaves.start)].sender
            }
            Form::Copied(copies) => &copies.sender,
        }
    }

    pub fn locked<'a>(&'a self, pinned: &'a Pinned) -> Locked<'a> {
        match &self.form {
            Form::InBatch { number, leaves } => {
                let pin = pinned.get(*number);
                let place = Place::InBatch {
                    signed: &pin.signed,
                    first: leaves.start.into(),
                };
                Locked {
                    place,
                    len: leaves.len(),
                    tried_at: pin.voted_at,
                }
            }
            Form::Copied(copies) => Locked {
                place: Place::Copied(&copies.locks),
                len: copies.locks.len(),
                tried_at: copies.tried_at,
            },
        }
    }

    /// Its locks in the form that can be changed. If they were in a batch, this copies them out.
    pub fn copies(&mut self, pinned: &mut Pinned) -> &mut Copies {
        if let Form::InBatch { number, .. } = self.form {
            let locked = self.locked(pinned);
            let mut locks = VecDeque::with_capacity(locked.count());
            locks.extend(locked.iter().map(Cow::into_owned));

            let copies = Copies {
                sender: *self.sender(pinned),
                locks,
                tried_at: locked.tried_at,
            };
            self.form = Form::Copied(Box::new(copies));
            pinned.unpin(number);
        }

        let Form::Copied(copies) = &mut self.form else {
            unreachable!("they were just copied")
        };
        copies
    }
}

impl Copies {
    /// The lock on the slot of `new`, which becomes that lock if there was none. Also says whether it did.
    pub fn get_or_insert(&mut self, new: Lock) -> (&mut Lock, bool) {
        match self
            .locks
            .binary_search_by_key(&new.sequence(), Lock::sequence)
        {
            Ok(at) => (&mut self.locks[at], false),
            Err(at) => {
                if self.locks.len() == self.locks.capacity() {
                    // Most accounts have one lock, and some keep theirs for ever, so doubling would waste too much.
                    self.locks.reserve_exact(1 + self.locks.len() / 4);
                }
                self.locks.insert(at, new);
                (&mut self.locks[at], true)
            }
        }
    }
}

/// A view of one account's open locks, in order of sequence. There is at least one.
#[derive(Clone, Copy, Debug)]
pub struct Locked<'a> {
    place: Place<'a>,
    len: usize,
    /// When they were last in a batch, by the steady clock.
    pub tried_at: Instant,
}

#[derive(Clone, Copy, Debug)]
enum Place<'a> {
    InBatch {
        signed: &'a SignedBatch,
        first: usize,
    },
    Copied(&'a VecDeque<Lock>),
}

impl<'a> Locked<'a> {
    /// How many there are.
    pub fn count(self) -> usize {
        self.len
    }

    /// Each of them.
    pub fn iter(self) -> impl Iterator<Item = Cow<'a, Lock>> {
        (0..self.len).map(move |at| self.nth(at))
    }

    /// Whether the slot with this `sequence` is locked.
    pub fn has(self, sequence: u64) -> bool {
        self.search(sequence).is_some()
    }

    /// The lock on the slot with this `sequence`.
    pub fn get(self, sequence: u64) -> Option<Cow<'a, Lock>> {
        self.search(sequence).map(|at| self.nth(at))
    }

    /// The lock with the lowest sequence.
    pub fn first(self) -> Cow<'a, Lock> {
        self.nth(0)
    }

    /// The sequence of the last lock.
    pub fn last(self) -> u64 {
        self.nth(self.len - 1).sequence()
    }

    /// Every locked transfer, and every rival.
    pub fn candidates(self) -> impl Iterator<Item = SignedTransfer> {
        self.iter().flat_map(|lock| {
            std::iter::once(lock.signed).chain(lock.conflicting.as_deref().copied())
        })
    }

    fn nth(self, at: usize) -> Cow<'a, Lock> {
        match self.place {
            Place::InBatch { signed, first } => Cow::Owned(Lock::voted(signed, first + at)),
            Place::Copied(locks) => Cow::Borrowed(&locks[at]),
        }
    }

    fn search(self, sequence: u64) -> Option<usize> {
        match self.place {
            // The transfers of a run are consecutive.
            Place::InBatch { signed, first } => {
                let at = sequence.checked_sub(signed.batch.transfers()[first].sequence)?;
                (at < self.len as u64).then_some(at as usize)
            }
            Place::Copied(locks) => locks.binary_search_by_key(&sequence, Lock::sequence).ok(),
        }
    }
}
