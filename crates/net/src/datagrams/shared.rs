//! A connection's [`Coder`], which its reader, its writer and its courier share.

use crate::coding::{Coder, Share};
use parking_lot::Mutex;
use std::time::Instant;
use tokio::sync::Notify;

pub struct Shared {
    pub share: Share,
    coder: Mutex<Coder>,
    /// A numbered frame has become ready.
    pub reader: Notify,
    /// The stream is now owed something.
    pub writer: Notify,
    /// The deadline has come nearer.
    pub courier: Notify,
}

impl Shared {
    pub fn new(share: &Share, is_dialler: bool) -> Self {
        Self {
            share: share.clone(),
            coder: Mutex::new(Coder::new(Instant::now(), share, is_dialler)),
            reader: Notify::new(),
            writer: Notify::new(),
            courier: Notify::new(),
        }
    }

    /// Runs `step` with the time, and wakes whoever then has new work.
    pub fn with<T>(&self, step: impl FnOnce(&mut Coder, Instant) -> T) -> T {
        let look = |coder: &Coder| (coder.is_ready(), coder.owes_stream(), coder.deadline());
        let mut coder = self.coder.lock();
        let (was_ready, owed, old_deadline) = look(&coder);
        let outcome = step(&mut coder, Instant::now());
        let (is_ready, owes, deadline) = look(&coder);
        drop(coder);

        if is_ready && !was_ready {
            self.reader.notify_one();
        }
        if owes && !owed {
            self.writer.notify_one();
        }
        if deadline.is_some_and(|new| old_deadline.is_none_or(|old| new < old)) {
            self.courier.notify_one();
        }
        outcome
    }
}
