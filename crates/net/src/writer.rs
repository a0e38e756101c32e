//! The sending side of a connection.

use crate::{
    Error, Frame, HEARTBEAT_AFTER, SendQueue,
    datagrams::{Datagrams, Ends},
    socket::{Samples, Stream},
};
use std::{
    convert::Infallible,
    future::pending,
    io::IoSlice,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use tokio::{
    io::{AsyncWriteExt as _, WriteHalf},
    time::{Instant, sleep_until},
};

/// The sending half of a connection.
pub struct Writer {
    half: WriteHalf<Stream>,
    /// The stream has heartbeats even while every frame goes in datagrams.
    heartbeat_at: Instant,
    pub(crate) samples: Samples,
    awaits_acknowledgement: Arc<AtomicBool>,
    /// It has one of these two.
    pub(crate) ends: Option<Ends>,
    pub(crate) datagrams: Option<Arc<Datagrams>>,
}

impl Writer {
    pub(crate) fn new(
        half: WriteHalf<Stream>,
        ends: Ends,
        samples: Samples,
        awaits_acknowledgement: Arc<AtomicBool>,
    ) -> Self {
        Self {
            half,
            heartbeat_at: Instant::now() + HEARTBEAT_AFTER,
            samples,
            awaits_acknowledgement,
            ends: Some(ends),
            datagrams: None,
        }
    }

    /// From now on a write ends only once the kernel keeps little that is not acknowledged. That is for a stranger.
    pub fn await_acknowledgement(&self) {
        self.awaits_acknowledgement.store(true, Relaxed);
    }

    /// Sends all that enters `queue`, and heartbeats between, until the connection fails.
    pub async fn drain(mut self, queue: &SendQueue) -> Result<Infallible, Error> {
        loop {
            let frames = self.wait_for(queue.gather()).await.unwrap_or_default();
            self.write_passed_by(&frames, || queue.next_urgent())
                .await?;
        }
    }

    /// Waits for what to write `next`. It gives up once the connection has something of its own to send: a heartbeat, or a
    /// frame that was lost. Any write then sends that, even one of no frames.
    pub async fn wait_for<T>(&self, next: impl Future<Output = T>) -> Option<T> {
        let owed = async {
            let Some(datagrams) = &self.datagrams else {
                return pending().await;
            };
            while !datagrams.with(|coder, _| coder.owes_stream()) {
                datagrams.writer.notified().await;
            }
        };
        tokio::select! {
            biased;
            next = next => Some(next),
            () = owed => None,
            () = sleep_until(self.heartbeat_at) => None,
        }
    }

    /// Sends `frames` now.
    pub async fn write(&mut self, frames: &[Frame]) -> Result<(), Error> {
        self.write_passed_by(frames, pending).await
    }

    /// The same. While it waits for the stream, it sends in datagrams what `next_urgent` gives, if it can. To cancel that must lose nothing.
    pub async fn write_passed_by<Next: Future<Output = Frame>>(
        &mut self,
        frames: &[Frame],
        next_urgent: impl Fn() -> Next,
    ) -> Result<(), Error> {
        let Some(datagrams) = self.datagrams.clone() else {
            return self.write_stream(frames).await;
        };
        let frames = datagrams.with(|coder, now| {
            (frames.iter()).for_each(|frame| coder.send(now, frame.clone()));
            coder.take_stream()
        });
        let pass = async {
            loop {
                while datagrams.with(|coder, _| coder.is_coding()) {
                    let frame = next_urgent().await;
                    datagrams.with(|coder, now| coder.send(now, frame));
                }
                datagrams.writer.notified().await;
            }
        };
        tokio::select! {
            biased;
            written = self.write_stream(&frames) => written?,
            never = pass => return never,
        }

        if let Some(sample) = self.samples.lock().take() {
            datagrams.with(|coder, now| coder.on_sample(now, sample));
        }
        Ok(())
    }

    async fn write_stream(&mut self, frames: &[Frame]) -> Result<(), Error> {
        let frames = match frames {
            [] if Instant::now() < self.heartbeat_at => return Ok(()),
            [] => &[Frame::HEARTBEAT],
            frames => frames,
        };
        let mut slices = Vec::from_iter(frames.iter().map(|frame| IoSlice::new(frame.bytes())));
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match self.half.write_vectored(rest).await? {
                0 => return Err(Error::Closed),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        self.half.flush().await?;
        self.heartbeat_at = Instant::now() + HEARTBEAT_AFTER;
        Ok(())
    }
}
