//! The frames that wait for a connection. A full queue drops its oldest frames, so the sender never
//! waits, and a peer that comes back gets the newest.
//!
//! Relayed messages have a second queue, of lower priority, so that they cannot displace or delay
//! the sender's own.

use crate::Frame;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Notify;

/// Frames are gathered into one write until they pass this size.
const GATHER_BYTES: usize = 128 << 10;

/// What a queued frame costs beyond its bytes.
const OVERHEAD: usize = 64;

/// The frames that wait for one connection. Clones share the queue, and any thread may send.
#[derive(Clone)]
pub struct SendQueue(Arc<Shared>);

struct Shared {
    limit: usize,
    queue: Mutex<Queue>,
    /// The frames of lower priority.
    last: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<(Instant, Frame)>,
    bytes: usize,
    dropped: u64,
}

impl Queue {
    fn pop(&mut self) -> Option<Frame> {
        self.remove(0)
    }

    fn pop_urgent(&mut self) -> Option<Frame> {
        let index = self.frames.iter().position(|(_, frame)| frame.is_urgent());
        self.remove(index?)
    }

    fn remove(&mut self, index: usize) -> Option<Frame> {
        let (_, frame) = self.frames.remove(index)?;
        self.bytes -= frame.size() + OVERHEAD;
        Some(frame)
    }
}

impl SendQueue {
    /// A queue of at most `limit` bytes, or one frame of any size.
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Shared {
            limit,
            queue: Mutex::default(),
            last: Mutex::default(),
            filled: Notify::new(),
        }))
    }

    /// Queues `frame`, and drops as many of the oldest as it takes to make room.
    pub fn send(&self, frame: Frame) {
        self.push(&self.0.queue, frame);
    }

    /// Queues `frame` apart, with a limit of its own. It goes only when no frame from [`Self::send`] waits.
    pub fn send_last(&self, frame: Frame) {
        self.push(&self.0.last, frame);
    }

    fn push(&self, queue: &Mutex<Queue>, frame: Frame) {
        let cost = frame.size() + OVERHEAD;
        let mut queue = queue.lock();
        while queue.bytes + cost > self.0.limit && queue.pop().is_some() {
            queue.dropped += 1;
        }
        queue.bytes += cost;
        queue.frames.push_back((Instant::now(), frame));
        drop(queue);
        self.0.filled.notify_one();
    }

    /// How many bytes wait.
    pub fn queued(&self) -> usize {
        self.0.queue.lock().bytes
    }

    /// How many frames were ever dropped.
    pub fn dropped(&self) -> u64 {
        self.0.queue.lock().dropped
    }

    pub(crate) fn drop_older_than(&self, age: Duration) {
        for mut queue in [&self.0.queue, &self.0.last].into_iter().map(Mutex::lock) {
            while queue
                .frames
                .front()
                .is_some_and(|(queued, _)| queued.elapsed() > age)
            {
                queue.pop();
                queue.dropped += 1;
            }
        }
    }

    /// Waits for an urgent frame, and takes it from among the others.
    pub(crate) async fn next_urgent(&self) -> Frame {
        loop {
            if let Some(frame) = self.0.queue.lock().pop_urgent() {
                return frame;
            }
            self.0.filled.notified().await;
        }
    }

    pub(crate) async fn gather(&self) -> Vec<Frame> {
        while self.queued() == 0 && self.0.last.lock().bytes == 0 {
            self.0.filled.notified().await;
        }

        let mut queue = if self.queued() > 0 {
            self.0.queue.lock()
        } else {
            self.0.last.lock()
        };
        let floor = queue.bytes.saturating_sub(GATHER_BYTES);
        std::iter::from_fn(|| {
            if queue.bytes > floor {
                queue.pop()
            } else {
                None
            }
        })
        .collect()
    }
}
