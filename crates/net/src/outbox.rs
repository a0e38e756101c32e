//! Sending. A full queue drops its oldest frames: the sender never waits, and a peer that comes back
//! hears what is fresh.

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
pub struct Outbox(Arc<Shared>);

struct Shared {
    limit: usize,
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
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

impl Outbox {
    /// A queue of at most `limit` bytes, or one frame of any size.
    pub fn new(limit: usize) -> Self {
        let (filled, drained) = (Notify::new(), Notify::new());
        Self(Arc::new(Shared { limit, queue: Mutex::default(), filled, drained }))
    }

    /// Queues `frame`, and drops as many of the oldest as it takes to make room.
    pub fn send(&self, frame: Frame) {
        let cost = frame.size() + OVERHEAD;
        let mut queue = self.0.queue.lock();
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

    /// Waits until the queue is at most half full. For one caller at a time.
    pub async fn room(&self) {
        while self.queued() > self.0.limit / 2 {
            self.0.drained.notified().await;
        }
    }

    pub(crate) fn drop_older_than(&self, age: Duration) {
        let mut queue = self.0.queue.lock();
        while queue.frames.front().is_some_and(|(queued, _)| queued.elapsed() > age) {
            queue.pop();
            queue.dropped += 1;
        }
    }

    async fn gather(&self) -> Vec<Frame> {
        while self.queued() == 0 {
            self.0.filled.notified().await;
        }
        let mut queue = self.0.queue.lock();
        let floor = queue.bytes.saturating_sub(GATHER_BYTES);
        let frames = std::iter::from_fn(|| if queue.bytes > floor { queue.pop() } else { None }).collect();
        self.0.drained.notify_one();
        frames
    }
}

/// The sending half of a connection.
pub struct Writer(WriteHalf<Stream>);

impl Writer {
    pub(crate) fn new(half: WriteHalf<Stream>) -> Self {
        Self(half)
    }

    /// Sends all that enters `outbox`, and heartbeats between, until the connection fails.
    pub async fn drain(mut self, outbox: &Outbox) -> Result<Infallible, Error> {
        loop {
            let frames = timeout(HEARTBEAT_AFTER, outbox.gather()).await;
            self.write(&frames.unwrap_or_else(|_| vec![Frame::HEARTBEAT])).await?;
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
