//! A link: a connection to one validator that reconnects by itself.
//!
//! What was in flight when a connection broke is lost. [`LinkEvent::Up`] is the cue to ask again.

use crate::{
    Budget, Connection, Counts, Dialer, Error, Frame, Identity, Reader, Received, SendQueue, Share,
};
use lantern_protocol::{Generation, time::Backoff};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::task::JoinHandle;

/// The backoff from one attempt to connect to the next. Its limit is short, since with a third of the committee
/// down, payments wait for every validator that comes back.
const RECONNECT: Backoff<Duration> = Backoff {
    first: Duration::from_millis(25),
    longest: Duration::from_millis(500),
};

/// A frame that has waited this long for a connection would only delay the fresh ones behind it.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// However busy the other side is, it sends a frame every second. If none has come whole in this time, the path is at fault.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// If what we send stops arriving, the other side's heartbeats still come, until it hangs up on our silence. So after a
/// connection that lasted about that long, the next one does not count as up until it has outlived this range.
const SUSPECT_LIFETIME: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(20);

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

/// Whether a link carries anything.
#[derive(Clone, Copy)]
enum Pulse {
    Down,
    /// It has been waiting since then for its next frame to come whole.
    Reading(Instant),
    /// It reads nothing until some of its messages are let go.
    Held,
}

struct Health {
    pulse: Pulse,
    doubted_until: Instant,
    version: u8,
}

/// A connection to one validator that is dialled again whenever it breaks. Dropping it hangs up.
pub struct Link {
    dialer: Dialer,
    queue: SendQueue,
    health: Arc<Mutex<Health>>,
    share: Option<Share>,
    task: JoinHandle<()>,
}

impl Link {
    /// Starts dialling, on the current tokio runtime. `on_event` must not block. It may push to a
    /// channel without a bound of its own, since `limits` bounds the messages that are held.
    pub fn spawn(
        dialer: Dialer,
        limits: LinkLimits,
        on_event: impl FnMut(LinkEvent) + Send + 'static,
    ) -> Self {
        let queue = SendQueue::new(limits.send_bytes);
        let budget = Budget::new(limits.receive_bytes, limits.receive_bytes);
        let health = Arc::new(Mutex::new(Health {
            pulse: Pulse::Down,
            doubted_until: Instant::now(),
            version: 0,
        }));
        let share = dialer.share();
        let task = keep_up(
            dialer.clone(),
            queue.clone(),
            budget,
            health.clone(),
            on_event,
        );
        let task = tokio::spawn(task);
        Self {
            dialer,
            queue,
            health,
            share,
            task,
        }
    }

    /// Whether it has a connection that has not stalled. One on which a frame only drips in stays open, and so in effect
    /// does one that is dialled again each time that a large packet is lost.
    pub fn is_up(&self) -> bool {
        let health = self.health.lock();
        match health.pulse {
            _ if Instant::now() < health.doubted_until => false,
            Pulse::Down => false,
            Pulse::Reading(since) => since.elapsed() < STALLED_AFTER,
            Pulse::Held => true,
        }
    }

    /// The [version](Connection::version) of its latest connection, or zero if it has had none.
    pub fn version(&self) -> u8 {
        self.health.lock().version
    }

    /// Queues `frame`, from any thread, without waiting. While the link is down, it keeps for a second.
    pub fn send(&self, frame: Frame) {
        self.queue.send(frame);
    }

    /// As [`Self::send`], for a frame that must not delay or displace the others. See [`SendQueue::send_last`].
    pub fn send_last(&self, frame: Frame) {
        self.queue.send_last(frame);
    }

    /// What it has done about lost packets.
    pub fn counts(&self) -> Counts {
        self.share.as_ref().map(Share::counts).unwrap_or_default()
    }

    /// What it dials with.
    pub fn dialer(&self) -> &Dialer {
        &self.dialer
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
    health: Arc<Mutex<Health>>,
    mut on_event: impl FnMut(LinkEvent),
) {
    let mut failures = 0;
    // How long the last connection lasted, unless a dial has failed since, as it does if the other side restarts.
    let mut lasted = None;
    loop {
        queue.drop_older_than(STALE_AFTER);
        let dialled = tokio::time::Instant::now();
        let error = match dialer.connect().await {
            Ok(connection) => {
                let generation = dialer.generation_of(&connection);
                let Connection {
                    key,
                    version,
                    reader,
                    writer,
                } = connection;
                let opened = Instant::now();
                let doubt = lasted.filter(|lasted| SUSPECT_LIFETIME.contains(lasted));
                *health.lock() = Health {
                    pulse: Pulse::Reading(opened),
                    doubted_until: doubt.map_or(opened, |_| opened + SUSPECT_LIFETIME.end),
                    version,
                };
                on_event(LinkEvent::Up);
                let Err(error) = tokio::select! {
                    ended = writer.drain(&queue) => ended,
                    ended = receive(reader, &budget, (Identity::key(key), generation), &health, &mut on_event) => ended,
                    () = dialer.turns_from(generation) => Err(Error::Closed),
                };
                lasted = Some(opened.elapsed());
                // A server that accepts and hangs up at once must not be dialled in a tight loop.
                if opened.elapsed() > RECONNECT.longest {
                    failures = 0;
                }
                error
            }
            Err(error) => {
                lasted = None;
                error
            }
        };

        health.lock().pulse = Pulse::Down;
        on_event(LinkEvent::Down(error));

        let pause = RECONNECT.after(failures);
        tokio::time::sleep_until(dialled + pause.mul_f64(rand::random_range(0.5..1.0))).await;
        failures = failures.saturating_add(1);
    }
}

async fn receive(
    mut reader: Reader,
    budget: &Budget,
    (server, generation): (Identity, Generation),
    health: &Mutex<Health>,
    on_event: &mut impl FnMut(LinkEvent),
) -> Result<Infallible, Error> {
    let beat = || health.lock().pulse = Pulse::Reading(Instant::now());
    loop {
        let began = Instant::now();
        for _ in 0..FRAMES_PER_PACE {
            let length = reader.length_noting(beat).await?;
            health.lock().pulse = Pulse::Held;
            let share = budget.take(server, length).await;
            beat();
            let bytes = reader.body(length).await?;
            beat();
            on_event(LinkEvent::Received(Received {
                bytes,
                share,
                generation,
            }));
        }

        if let Some(rest) = PACE.checked_sub(began.elapsed()) {
            tokio::time::sleep(rest).await;
        }
    }
}
