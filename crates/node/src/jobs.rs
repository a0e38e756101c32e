//! The threads that run jobs.
//!
//! Lookups are for a caller: they run side by side, are charged to that caller, and are dropped when there
//! are too many. The other jobs make and fetch checkpoints, and run in order on one thread.

use crate::{
    disk::Storage,
    fair::{FairQueue, Lane},
    hub::{Work, give_way, spawn},
};
use lantern_core::validator::{Connection, Done, Input, Job};
use std::{
    collections::HashMap,
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// A connection may always have this many lookups under way.
const ASSURED: usize = 4;
/// It may have this many, while all connections together have fewer than `MAX_LOOKUPS`.
const MAX_PER_CONNECTION: usize = 512;
const MAX_LOOKUPS: usize = 2048;

const LOOKUP_ESTIMATE: Duration = Duration::from_micros(100);

pub(crate) struct Jobs {
    storage: Arc<Storage>,
    /// The rules keep only a few of these under way, which bounds it.
    in_order: mpsc::Sender<Job>,
    lookups: Arc<FairQueue<(Lane, Job)>>,
    under_way: HashMap<Connection, usize>,
    total: usize,
    threads: Vec<JoinHandle<()>>,
}

impl Jobs {
    pub fn start(storage: Arc<Storage>) -> Self {
        let (in_order, jobs) = mpsc::channel::<Job>();
        let lookups = Arc::new(FairQueue::new());
        let disk = storage.clone();
        let mut threads = vec![spawn("checkpoint", move || {
            for job in jobs {
                let (can_wait, storage) = (job.can_wait(), disk.clone());
                let run = move || job.run(&storage.hub.network, &*storage);
                let done = Input::Done(if can_wait { yielding(run) } else { run() });
                disk.hub.verified.push(Lane::OWN, Duration::ZERO, Work::Disk(disk.load, done));
            }
        })];
        threads.extend((0..storage.hub.config.threads().lookup).map(|_| {
            let (lookups, storage) = (lookups.clone(), storage.clone());
            spawn("lookup", move || look_up(&lookups, &storage))
        }));
        Self { storage, in_order, lookups, under_way: HashMap::new(), total: 0, threads }
    }

    pub fn run(&mut self, job: Job) {
        let Some(connection) = job.lookup_for() else {
            return self.in_order.send(job).expect("its thread ends only when this sender is dropped");
        };
        let Some(lane) = self.storage.hub.callers.lane(connection) else { return };
        let own = self.under_way.entry(connection).or_default();
        if *own < ASSURED || (*own < MAX_PER_CONNECTION && self.total < MAX_LOOKUPS) {
            *own += 1;
            self.total += 1;
            self.lookups.push(lane, LOOKUP_ESTIMATE, (lane, job));
        }
    }

    /// Takes note that the rules have had the result of a lookup for `connection`.
    pub fn found(&mut self, connection: Connection) {
        self.total -= 1;
        let own = self.under_way.remove(&connection).expect("the lookup was counted") - 1;
        self.under_way.extend((own > 0).then_some((connection, own)));
    }

    /// Drops the lookups that wait, and sees the other jobs through.
    pub fn finish(self) {
        self.lookups.close();
        drop(self.in_order);
        self.threads.into_iter().for_each(|thread| thread.join().expect("a panic ends the process"));
    }
}

/// Every validator computes a state at the same moment, and votes should not wait for a core. A thread may
/// lower its priority but never raise it again, so this takes a new one.
fn yielding(run: impl FnOnce() -> Done + Send + 'static) -> Done {
    let thread = spawn("checkpoint", || {
        give_way(10);
        run()
    });
    thread.join().expect("a panic ends the process")
}

fn look_up(lookups: &FairQueue<(Lane, Job)>, storage: &Storage) {
    let hub = &storage.hub;
    while let Ok(Some((lane, job))) = lookups.pop(None) {
        let started = Instant::now();
        let done = job.run(&hub.network, storage);
        let took = started.elapsed();
        lookups.charge(lane, took.saturating_sub(LOOKUP_ESTIMATE));
        hub.metrics.worked("lookup", lane.class, took);
        hub.verified.push(lane, Duration::ZERO, Work::Found(storage.load, lane, done));
    }
}
