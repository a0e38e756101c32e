//! The sending side of a connection. A full queue drops its oldest frames, so the sender never
//! waits, and a peer that comes back gets the newest.
//!
//! Relayed messages have a second queue, of lower priority, so that they cannot displace or delay
//! the sender's own.

use crate::{Error, Frame, connection::Stream, frame::HEARTBEAT_AFTER};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    convert::Infallible,
    io::IoSlice,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncWriteExt as _, WriteHalf},
    sync::Notify,
    time::timeout,
};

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
        let (_, frame) = self.frames.pop_front()?;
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

    async fn gather(&self) -> Vec<Frame> {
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

/// The sending half of a connection.
pub struct Writer(WriteHalf<Stream>);

impl Writer {
    pub(crate) fn new(half: WriteHalf<Stream>) -> Self {
        Self(half)
    }

    /// Sends all that enters `queue`, and heartbeats between, until the connection fails.
    pub async fn drain(mut self, queue: &SendQueue) -> Result<Infallible, Error> {
        loop {
            let frames = timeout(HEARTBEAT_AFTER, queue.gather()).await;
            self.write(&frames.unwrap_or_else(|_| vec![Frame::HEARTBEAT]))
                .await?;
        }
    }

    /// Sends `frames` now.
    pub async fn write(&mut self, frames: &[Frame]) -> Result<(), Error> {
        let mut slices: Vec<_> = frames.iter().map(|frame| IoSlice::new(&frame.0)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match self.0.write_vectored(rest).await? {
                0 => return Err(Error::Closed),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        Ok(self.0.flush().await?)
    }
}
