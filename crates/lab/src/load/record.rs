//! Hands what clients send and get back to the checker, which runs on threads of its own.
//!
//! All events share one queue, so the checker sees them in the order in which they were added.

use crate::measure::{Clock, Micros};
use anyhow::{Context, Result, anyhow};
use lantern_checker::{Event, Fault, Recorder, Setup, Summary, Team};
use lantern_protocol::{Transfer, ValidatorId};
use std::{
    fs::File,
    io::BufWriter,
    num::NonZeroU8,
    path::Path,
    sync::{
        Arc, OnceLock,
        mpsc::{Receiver, SyncSender, TryRecvError, sync_channel},
    },
    thread::{JoinHandle, sleep},
    time::Duration,
};
use tokio::sync::watch;

/// If the checker falls this far behind, the load waits for it, and its latencies show that.
const QUEUE: usize = 1 << 21;

/// The payments a second that each of the checker's threads is given: about a quarter of what it can check.
const RATE_PER_THREAD: u64 = 25_000;
const MAX_THREADS: u64 = 12;

/// The checker takes this many events at a time, or fewer and then a rest.
const HELPING: usize = 1 << 15;
const REST: Duration = Duration::from_millis(20);

/// Where events are added.
#[derive(Clone)]
pub struct Record {
    clock: Clock,
    queue: SyncSender<Option<(Micros, Event)>>,
    /// The validators that lost their disks, in order.
    amnesias: watch::Sender<Vec<ValidatorId>>,
    tap: Arc<OnceLock<Tap>>,
}

/// Is told of each honest payment that is confirmed, and when that was due.
type Tap = Box<dyn Fn(&Transfer, Micros) + Send + Sync>;

/// The checker at work.
pub struct Checking {
    queue: SyncSender<Option<(Micros, Event)>>,
    thread: JoinHandle<Result<Summary>>,
}

impl Record {
    /// Adds an event that happens now.
    pub fn add(&self, event: Event) {
        if let Event::Fault(validator, Fault::Amnesia) = event {
            self.amnesias.send_modify(|all| all.push(validator));
        }
        // If the checker has failed, `finish` says why.
        _ = self.queue.send(Some((self.clock.now(), event)));
    }

    /// From now on, tells `tap` of each honest payment that is confirmed.
    pub fn tap(&self, tap: impl Fn(&Transfer, Micros) + Send + Sync + 'static) {
        assert!(self.tap.set(Box::new(tap)).is_ok(), "a record has one tap");
    }

    /// Tells the tap, if there is one, of a payment that was `due` then and is now confirmed.
    pub fn confirmed(&self, transfer: &Transfer, due: Micros) {
        if let Some(tap) = self.tap.get() {
            tap(transfer, due);
        }
    }

    /// How many disks have been lost so far.
    pub fn amnesias(&self) -> usize {
        self.amnesias.borrow().len()
    }

    /// Waits until each of `validators` has lost its disk, not counting the first `before` losses.
    pub async fn forgotten(&self, validators: &[ValidatorId], before: usize) {
        let all_lost = |lost: &Vec<_>| {
            validators
                .iter()
                .all(|validator| lost[before..].contains(validator))
        };
        self.amnesias
            .subscribe()
            .wait_for(all_lost)
            .await
            .expect("this is the sender");
    }
}

impl Checking {
    /// Starts the checker, for about `rate` payments a second. It also writes the whole record to `copy`, if that is given.
    pub fn start(setup: &Setup, rate: u64, copy: Option<&Path>) -> Result<Self> {
        let create = |path| Recorder::new(BufWriter::new(File::create(path)?), setup);
        let mut recorder = copy
            .map(create)
            .transpose()
            .context("creating the record")?;
        let threads =
            NonZeroU8::MIN.saturating_add((rate / RATE_PER_THREAD).min(MAX_THREADS - 1) as u8);
        let mut team = Team::new(setup, threads)?;
        let (queue, events) = sync_channel(QUEUE);
        let thread = std::thread::Builder::new()
            .name("checker".into())
            .spawn(move || {
                let mut is_over = false;
                while !is_over {
                    let mut helping = Vec::new();
                    is_over = take(&events, &mut helping)?;
                    team.record(&helping);
                    if let Some(recorder) = &mut recorder {
                        helping
                            .iter()
                            .try_for_each(|(at, event)| recorder.record(*at, event))?;
                    }
                }
                recorder.map(Recorder::finish).transpose()?;
                Ok(team.finish())
            })?;
        Ok(Self { queue, thread })
    }

    /// Where to add events, timed by `clock`.
    pub fn record(&self, clock: Clock) -> Record {
        Record {
            clock,
            queue: self.queue.clone(),
            amnesias: watch::Sender::default(),
            tap: Arc::default(),
        }
    }

    /// Waits for the checker to reach the end of the record.
    pub fn finish(self) -> Result<Summary> {
        _ = self.queue.send(None);
        self.thread
            .join()
            .map_err(|_| anyhow!("the checker panicked"))?
    }
}

/// Moves some of `events` to `helping`. Returns whether the record ends with them.
fn take(
    events: &Receiver<Option<(Micros, Event)>>,
    helping: &mut Vec<(Micros, Event)>,
) -> Result<bool> {
    while helping.len() < HELPING {
        match events.try_recv() {
            Ok(Some(event)) => helping.push(event),
            Ok(None) => return Ok(true),
            Err(TryRecvError::Empty) => {
                sleep(REST);
                break;
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}
