//! Hands what clients send and get back to the checker, which runs on a thread of its own.
//!
//! All events share one queue, so the checker sees them in the order in which they were added.

use crate::measure::{Clock, Micros};
use anyhow::{Context, Result, anyhow};
use lantern_checker::{Checker, Event, Fault, Recorder, Setup, Summary};
use lantern_protocol::ValidatorId;
use std::{
    fs::File,
    io::BufWriter,
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
    thread::JoinHandle,
};
use tokio::sync::watch;

/// If the checker falls this far behind, the load waits for it, and its latencies show that.
const QUEUE: usize = 1 << 20;

/// Where events are added.
#[derive(Clone)]
pub struct Record {
    clock: Clock,
    queue: SyncSender<Option<(Micros, Event)>>,
    /// The validators that lost their disks, in order.
    amnesias: watch::Sender<Vec<ValidatorId>>,
}

/// The checker at work.
pub struct Checking {
    record: Record,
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

    /// How many disks have been lost so far.
    pub fn amnesias(&self) -> usize {
        self.amnesias.borrow().len()
    }

    /// Waits until each of `validators` has lost its disk, not counting the first `before` losses.
    pub async fn forgotten(&self, validators: &[ValidatorId], before: usize) {
        let all_lost = |lost: &Vec<_>| validators.iter().all(|it| lost[before..].contains(it));
        self.amnesias.subscribe().wait_for(all_lost).await.expect("this is the sender");
    }
}

impl Checking {
    /// Starts the checker. It also writes the whole record to `copy`, if that is given.
    pub fn start(setup: Setup, clock: Clock, copy: Option<&Path>) -> Result<Self> {
        let create = |path| Recorder::new(BufWriter::new(File::create(path)?), &setup);
        let mut recorder = copy.map(create).transpose().context("creating the record")?;
        let mut checker = Checker::new(setup)?;
        let (queue, events) = sync_channel(QUEUE);
        let thread = std::thread::Builder::new().name("checker".into()).spawn(move || {
            while let Some((at, event)) = events.recv()? {
                checker.record(at, &event);
                recorder.as_mut().map(|recorder| recorder.record(at, &event)).transpose()?;
            }
            recorder.map(Recorder::finish).transpose()?;
            Ok(checker.finish())
        })?;
        Ok(Self { record: Record { clock, queue, amnesias: watch::Sender::default() }, thread })
    }

    /// Where to add events.
    pub fn record(&self) -> Record {
        self.record.clone()
    }

    /// Waits for the checker to reach the end of the record.
    pub fn finish(self) -> Result<Summary> {
        _ = self.record.queue.send(None);
        self.thread.join().map_err(|_| anyhow!("the checker panicked"))?
    }
}
