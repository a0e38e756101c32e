//! The anchor, as a process uses it: taking hold of the row at each load, and the thread that then moves it.
//!
//! The rules are [`Anchoring`] and [`Holder`], which the simulator drives too. This only carries their requests, and repeats
//! each until it is answered. There is no fallback: meanwhile nothing signed leaves, and [`Trouble`] says why.
//!
//! A caller stays with whichever process of a key it has reached. So one that has given way, or has been without its anchor or
//! its disk for long enough to have been replaced, turns its callers away.

use crate::{
    Error, Problem, database::Database, disk::Storage, fair::Lane, hub::Hub,
    pruning::sync_at_start, system::spawn, trouble::Trouble, work::Work, writer,
};
use lantern_store::Log;
use lantern_validator_rules::{
    ANCHOR_DOWN_AFTER, Anchoring, Continuity, Held, Input, Restore, RowVersions, Step,
    anchor::{Displaced, Holder, Round, Row, Standing, Swap},
};
use std::{
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError},
    },
    time::{Duration, Instant},
};
use tokio::runtime::{self, Runtime};

/// How long after a failure a request is sent again.
const RETRY: Duration = Duration::from_millis(100);

/// How long the anchor may fail before callers are turned away.
const SHUT_AFTER: Duration = Duration::from_secs(13);

// Bug Z7791. Paused peers wait for its answers to their surveys, which leave only once the rules call the anchor down.
const _: () = assert!(ANCHOR_DOWN_AFTER.0 + 2_000 < SHUT_AFTER.as_millis() as u64);

/// How often the anchor's thread, while it gets no round, looks whether the process is stuck.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A connection to the anchor, for a thread that may block.
pub(crate) struct Line {
    hub: Arc<Hub>,
    database: Database,
    runtime: Runtime,
    /// Its own copy, since the last load's thread may yet get an answer, and must not hide a break from this one.
    continuity: Continuity,
    failing_since: Option<Instant>,
}

impl Line {
    pub fn new(hub: &Arc<Hub>, database: Database) -> Result<Self, Error> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        Ok(Self {
            hub: hub.clone(),
            database,
            runtime,
            continuity: *hub.continuity.lock(),
            failing_since: None,
        })
    }

    fn ask(&mut self, swap: Option<Swap>) -> Option<(Row, RowVersions)> {
        self.request(async |database| database.ask_with_versions(swap).await)
    }

    /// Asks once. After a failure, it waits until the next try is due.
    fn request<T>(
        &mut self,
        ask: impl AsyncFnOnce(&mut Database) -> Result<T, Problem>,
    ) -> Option<T> {
        let (started, hub) = (Instant::now(), &self.hub);
        let answer = self.runtime.block_on(ask(&mut self.database));
        let trouble = (answer.as_ref().err()).map(|why| Trouble::Unanswered(why.to_string()));
        self.failing_since = (answer.is_err()).then(|| self.failing_since.unwrap_or(started));
        let before = self.report(trouble.clone());
        match (&trouble, &before) {
            (Some(trouble), _) if Some(trouble) != before.as_ref() => tracing::error!("{trouble}"),
            (None, Some(Trouble::Unanswered(_))) => tracing::info!("the anchor answers again"),
            _ => {}
        }
        match answer {
            Ok(_) => hub.metrics.anchor.observe(started.elapsed().as_secs_f64()),
            Err(_) => std::thread::sleep(RETRY),
        }
        answer.ok()
    }

    /// Says what the `trouble` is, and returns what it was. An earlier load's late answer does not undo giving way.
    fn report(&self, trouble: Option<Trouble>) -> Option<Trouble> {
        let mut current = self.hub.anchor_trouble.lock();
        let before = current.clone();
        if before != Some(Trouble::Twin) {
            let is_shut = trouble == Some(Trouble::Twin)
                || (self.failing_since).is_some_and(|since| since.elapsed() >= SHUT_AFTER);
            (self.hub.is_shut).send_if_modified(|was| std::mem::replace(was, is_shut) != is_shut);
            *current = trouble;
        }
        before
    }

    /// Takes hold of the row, for a `log` that `restore` has wholly replayed. If another process has it, this never returns.
    pub fn hold(
        &mut self,
        restore: &mut Restore,
        log: &mut Log,
        storage: &Arc<Storage>,
    ) -> Result<Held, Error> {
        let (hub, is_reload) = (self.hub.clone(), storage.load > 0);
        let testimony = hub.witness.lock().testimony();
        let (trusts_disk, address) = (hub.config.trust_disk, self.database.address());
        let mut anchoring =
            Anchoring::new(testimony, trusts_disk, is_reload, rand::random(), address);
        let mut swap = None;
        loop {
            let Some((row, versions)) = self.ask(swap) else {
                continue;
            };
            anchoring.on_versions(restore, &mut self.continuity, hub.now(), versions);
            let before = anchoring.standing();
            let step = anchoring.on_row(restore, &mut self.continuity, row);
            match anchoring.standing() {
                standing if standing == before => {}
                Standing::Old => tracing::error!(
                    "the anchor shows that this disk is an old one, or that another process has run with this key"
                ),
                _ => {
                    tracing::warn!("the anchor is empty or has gone back, so the disk is in doubt")
                }
            }
            if anchoring.standing() != Standing::Whole && !matches!(step, Step::Hold(_)) {
                self.report(Some(Trouble::Claiming));
            }

            match step {
                Step::Ask(wait, next) => {
                    std::thread::sleep(Duration::from_millis(wait));
                    swap = next;
                }
                Step::Claim(record, next) => {
                    writer::append(log, &record);
                    sync_at_start(storage, restore.snapshot(), log);
                    swap = Some(next);
                }
                Step::Hold(held) => {
                    if !self.database.sees_files() {
                        tracing::warn!(
                            "each restart of the anchor's server will count as a restore; to avoid that, \
                             GRANT EXECUTE ON FUNCTION pg_stat_file(text, boolean) to this role"
                        );
                    }
                    return Ok(*held);
                }
                // If it exited, whatever restarts it would have it try again, and win when the other next restarts.
                Step::Yield => {
                    self.report(Some(Trouble::Twin));
                    tracing::error!("{}", Trouble::Twin);
                    loop {
                        std::thread::park();
                    }
                }
            }
        }
    }

    /// Starts the thread that takes the durable rounds of one `load`. It ends once every sender is dropped. Nothing waits for
    /// that, since a swap may safely arrive at any later time.
    pub fn start(self, holder: Holder, load: u64) -> Sender<Round> {
        let (sender, rounds) = mpsc::channel();
        spawn("anchor", move || self.run(holder, load, &rounds));
        sender
    }

    fn run(mut self, mut holder: Holder, load: u64, rounds: &Receiver<Round>) {
        loop {
            match rounds.try_recv() {
                Ok(round) => holder.on_durable(round),
                Err(TryRecvError::Disconnected) => return,
                Err(TryRecvError::Empty) => match holder.swap() {
                    None => match rounds.recv_timeout(LOOK_EVERY) {
                        Ok(round) => holder.on_durable(round),
                        // The anchor's next answer undoes this.
                        Err(RecvTimeoutError::Timeout) if self.hub.is_stuck() => {
                            (self.hub.is_shut)
                                .send_if_modified(|was| !std::mem::replace(was, true));
                        }
                        Err(_) => {}
                    },
                    swap => match self
                        .ask_as_holder(swap, load)
                        .map(|row| holder.on_answer(row))
                    {
                        None => {}
                        Some(Ok(confirmed)) => {
                            self.tell(Work::Disk(load, Input::Anchored(confirmed)))
                        }
                        Some(Err(Displaced)) => return self.tell(Work::Displaced(load)),
                    },
                },
            }
        }
    }

    /// Asks once, and tells the rules of any break.
    fn ask_as_holder(&mut self, swap: Option<Swap>, load: u64) -> Option<Row> {
        let (row, versions) = self.ask(swap)?;
        let is_break = (self.continuity).is_break(&self.hub.network, self.hub.now(), versions);
        *self.hub.continuity.lock() = self.continuity;
        if is_break {
            tracing::warn!(
                "the anchor may have been restored, so peers are asked whether another process has taken over"
            );
            self.tell(Work::Disk(load, Input::AnchorBreak));
        }
        Some(row)
    }

    fn tell(&self, work: Work) {
        self.hub.verified.push(Lane::OWN, Duration::ZERO, work);
    }
}
