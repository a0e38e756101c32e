//! A link: a connection to one validator that reconnects by itself.
//!
//! What was in flight when a connection broke is lost. [`LinkEvent::Up`] is the cue to ask again.

use crate::{Budget, Connection, Dialer, Error, Frame, Identity, Reader, Received, SendQueue};
use lantern_protocol::time::Backoff;
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::task::JoinHandle;

/// The backoff between attempts to connect. Its limit is short, since with a third of the committee
/// down, payments wait for every validator that comes back.
const RECONNECT: Backoff<Duration> = Backoff {
    first: Duration::from_millis(25),
    longest: Duration::from_millis(500),
};

/// A frame that has waited this long for a connection would only delay the fresh ones behind it.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// A link reads at most so many frames in each `PACE`, which is far more than an honest server sends. Tiny frames that
/// are dropped at once fill no budget, and would otherwise let a Byzantine server keep a thread busy.
const FRAMES_PER_PACE: usize = 100;
const PACE: Duration = Duration::from_millis(1);

/// How much memory a link may hold.
#[derive(Clone, Copy, Debug)]
pub struct LinkLimits {
    /// Bytes that wait to be sent. Beyond this, the oldest frames are dropped.
    pub send_bytes: usize,
    /// Bytes in [`Received`] messages that are still held. Beyond this, the link stops reading.
    pub receive_bytes: usize,
}

impl Default for LinkLimits {
    fn default() -> Self {
        Self {
            send_bytes: 8 << 20,
            receive_bytes: 4 << 20,
        }
    }
}

/// What happens on a link.
#[derive(Debug)]
pub enum LinkEvent {
    /// A new connection is open.
    Up,
    /// A message arrived.
    Received(Received),
    /// The connection ended, or an attempt at one failed. The link keeps trying.
    Down(Error),
}

/// A connection to one validator that is dialled again whenever it breaks. Dropping it hangs up.
pub struct Link {
    queue: SendQueue,
    is_up: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Link {
    /// Starts dialling, on the current tokio runtime. `on_event` must not block. It may push to a
    /// channel without a bound of its own, since `limits` bounds the messages that are held.
    pub fn spawn(
        dialer: Dialer,
        limits: LinkLimits,
        mut on_event: impl FnMut(LinkEvent) + Send + 'static,
    ) -> Self {
        let queue = SendQueue::new(limits.send_bytes);
        let budget = Budget::new(limits.receive_bytes, limits.receive_bytes);
        let is_up = Arc::new(AtomicBool::new(false));
        let state = is_up.clone();
        let on_event = move |event| {
            if !matches!(event, LinkEvent::Received(_)) {
                state.store(matches!(event, LinkEvent::Up), Relaxed);
            }
            on_event(event);
        };
        let task = tokio::spawn(keep_up(dialer, queue.clone(), budget, on_event));
        Self { queue, is_up, task }
    }

    /// Whether it has a connection. One that carries nothing, not even heartbeats, is closed within seconds.
    pub fn is_up(&self) -> bool {
        self.is_up.load(Relaxed)
    }

    /// Queues `frame`, from any thread, without waiting. While the link is down, it keeps for a second.
    pub fn send(&self, frame: Frame) {
        self.queue.send(frame);
    }

    /// As [`Self::send`], for a frame that must not delay or displace the others. See [`SendQueue::send_last`].
    pub fn send_last(&self, frame: Frame) {
        self.queue.send_last(frame);
    }

    /// The frames that wait.
    pub fn outbox(&self) -> &SendQueue {
        &self.queue
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn keep_up(
    dialer: Dialer,
    queue: SendQueue,
    budget: Budget,
    mut on_event: impl FnMut(LinkEvent),
) {
    let mut failures = 0;
    loop {
        queue.drop_older_than(STALE_AFTER);
        let error = match dialer.connect().await {
            Ok(Connection {
                key,
                reader,
                writer,
            }) => {
                let opened = Instant::now();
                on_event(LinkEvent::Up);
                let Err(error) = tokio::select! {
                    ended = writer.drain(&queue) => ended,
                    ended = receive(reader, &budget, Identity::key(key), &mut on_event) => ended,
                };
                // A server that accepts and hangs up at once must not be dialled in a tight loop.
                if opened.elapsed() > RECONNECT.longest {
                    failures = 0;
                }
                error
            }
            Err(error) => error,
        };

        on_event(LinkEvent::Down(error));

        let pause = RECONNECT.after(failures);
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        failures = failures.saturating_add(1);
    }
}

async fn receive(
    mut reader: Reader,
    budget: &Budget,
    server: Identity,
    on_event: &mut impl FnMut(LinkEvent),
) -> Result<Infallible, Error> {
    loop {
        let began = Instant::now();
        for _ in 0..FRAMES_PER_PACE {
            let length = reader.length().await?;
            let share = budget.take(server, length).await;
            on_event(LinkEvent::Received(Received {
                bytes: reader.body(length).await?,
                share,
            }));
        }

        if let Some(rest) = PACE.checked_sub(began.elapsed()) {
            tokio::time::sleep(rest).await;
        }
    }
}
