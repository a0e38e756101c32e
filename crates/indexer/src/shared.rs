//! What the side that writes shows to the side that answers.

use crate::{
    Config,
    cursor::Runs,
    damage::{Alarm, RETRY_AFTER},
    genesis::GenesisState,
    metrics::Metrics,
    position::{self, Window},
    store::{Aside, Head, Row, Store, StoreError, Term},
};
use futures_util::{
    StreamExt as _, TryStreamExt as _,
    stream::{self, BoxStream},
};
use lantern_net::{Dialer, NetworkFolder};
use lantern_protocol::{
    Address, Network, Slot,
    history::{Holes, IndexerStatus, Order},
};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::sleep};

/// A validator that has not answered for this long no longer counts as followed.
const HEARD_WITHIN: Duration = Duration::from_secs(5);

/// An indexer that is further behind the validators than this says so. A payment is usually found within 3 s, and
/// Byzantine validators can add about as much.
const CURRENT_WITHIN: Duration = Duration::from_secs(15);

const BEHIND: &str = "it is catching up, or reaches too few validators";

/// How often an answer that waits for a fresh view looks for one, and so how often validators may be asked.
pub const HURRY_EVERY: Duration = Duration::from_millis(20);

/// How many pieces of a scan the database works on at once.
const PIECES_AT_ONCE: usize = 3;

/// The database, as far as its last whole commit.
#[derive(Clone)]
pub struct View {
    pub store: Arc<Store>,
    pub head: Head,
    pub aside: Arc<Aside>,
    pub runs: Arc<Runs>,
    pub reach: Reach,
    /// Why it may lack transfers. [`Shared::view`] fills this in, for one answer.
    pub doubt: Option<String>,
    pub network: Arc<Network>,
    pub dialers: Arc<[Dialer]>,
    pub alarm: Alarm,
}

/// How much of the network's history some commits hold.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// All that a quorum of validators had at this moment, but for the holes.
    pub as_of: Option<Instant>,
    pub has_holes: bool,
}

impl Reach {
    fn covers(self, moment: Instant) -> bool {
        self.as_of >= Some(moment)
    }

    pub fn is_current(self) -> bool {
        self.as_of
            .is_some_and(|moment| moment.elapsed() < CURRENT_WITHIN)
    }
}

/// What the history is known to lack.
pub trait Lacking: Send + Sync {
    /// How many slots are due, and not held.
    fn missing(&self) -> u64;

    /// The first holes after an address, and about `most` at most.
    fn holes(&self, after: Option<Address>, most: usize) -> Holes;
}

pub struct Shared {
    pub config: Config,
    pub folder: NetworkFolder,
    /// One for each validator.
    pub dialers: Arc<[Dialer]>,
    pub genesis: GenesisState,
    pub metrics: Metrics,
    pub alarm: Alarm,
    /// A slot that has [two receipts](crate::rivals).
    pub rival: Mutex<Option<Slot>>,
    pub term: Term,
    /// Absent until the database has been opened.
    pub view: Mutex<Option<View>>,
    /// Absent until the ledger has been loaded, which may take a while longer.
    pub intake: Mutex<Option<Arc<dyn Lacking>>>,
    /// The parts of the status that are not worked out afresh for each request.
    pub status: Mutex<IndexerStatus>,
    /// When each validator last answered, and how many transfers it had settled.
    pub heard: Mutex<Vec<Option<(Instant, u64)>>>,
    /// Changes whenever an answer waits for a [fresh view](Self::fresh_view).
    pub hurry: watch::Sender<()>,
}

impl Shared {
    pub fn new(config: Config, folder: NetworkFolder) -> Self {
        Self {
            genesis: GenesisState::new(&config.network, &folder.network),
            metrics: Metrics::default(),
            alarm: Alarm::default(),
            rival: Mutex::default(),
            term: Term::default(),
            view: Mutex::default(),
            intake: Mutex::default(),
            status: Mutex::default(),
            heard: Mutex::new(vec![None; folder.network.size()]),
            hurry: watch::Sender::default(),
            config,
            dialers: folder.dialers().into(),
            folder,
        }
    }

    pub fn network(&self) -> &Network {
        &self.folder.network
    }

    /// The database as far as its last commit, for an answer that is given now.
    pub fn view(&self) -> Option<View> {
        let mut view = self.view.lock().clone()?;
        let rival = *self.rival.lock();
        view.doubt = if let Some(Slot { sender, sequence }) = rival {
            Some(format!(
                "the network has given up the transfer in {sender}/{sequence}, and certified another; fill an empty database"
            ))
        } else if let Some(damage) = self.alarm.damage() {
            Some(format!("it is mending damage: {}", damage.why))
        } else if view.reach.has_holes || self.missing() > 0 {
            Some("it lacks transfers of a checkpoint, and /v1/holes names them".into())
        } else if !view.reach.is_current() {
            Some(BEHIND.into())
        } else {
            None
        };
        Some(view)
    }

    /// A view that holds all that a quorum has settled by now, or else says that it may not. It waits for `patience`
    /// at most. Only such a view shows that a transfer does not exist, or that a list is whole.
    pub async fn fresh_view(&self, patience: Duration) -> Option<View> {
        let asked = Instant::now();
        loop {
            let mut view = self.view()?;
            if !view.reach.covers(asked) && asked.elapsed() >= patience {
                view.doubt.get_or_insert_with(|| BEHIND.into());
            }
            if view.doubt.is_some() || view.reach.covers(asked) {
                return Some(view);
            }
            self.hurry.send_replace(());
            sleep(HURRY_EVERY).await;
        }
    }

    fn missing(&self) -> u64 {
        self.intake
            .lock()
            .as_ref()
            .map_or(0, |intake| intake.missing())
    }

    pub fn status(&self) -> IndexerStatus {
        let is_recent = |(at, _): &&(Instant, u64)| at.elapsed() < HEARD_WITHIN;
        let heard = self.heard.lock().clone();
        let mut settled: Vec<_> = heard
            .iter()
            .flatten()
            .filter(is_recent)
            .map(|(_, settled)| *settled)
            .collect();
        settled.sort_unstable_by(|a, b| b.cmp(a));

        let status = self.status.lock().clone();
        let damage = self.alarm.damage().map(|damage| damage.why);
        let (transfers, incomplete) = match self.view() {
            Some(view) => (view.head.transfers, view.doubt),
            None => (0, Some("the database is not open yet".into())),
        };
        IndexerStatus {
            network: self.network().id(),
            clock: position::now(),
            transfers,
            // Up to `f` validators may overstate it, so the claim after theirs is at most the truth.
            settled: settled.get(self.network().faults()).copied(),
            following: settled.len() as u16,
            missing: self.missing(),
            complete: status
                .complete
                .filter(|_| damage.is_none() && self.rival.lock().is_none()),
            damage,
            incomplete,
            ..status
        }
    }

    /// Says what the indexer is waiting for, or that it is no longer waiting.
    pub fn set_waiting(&self, reason: Option<String>) {
        let before = std::mem::replace(&mut self.status.lock().waiting, reason.clone());
        match reason {
            Some(reason) if before.is_none() => {
                tracing::warn!("waiting for the database: {reason}")
            }
            None if before.is_some() => tracing::info!("the database works again"),
            _ => {}
        }
    }

    /// Every row of `window` that is not set aside, in order and a piece at a time. It waits for a database that is down.
    pub fn scan<'a>(
        &'a self,
        View { store, aside, .. }: &'a View,
        window: Option<Window>,
    ) -> BoxStream<'a, Result<Vec<Row>, StoreError>> {
        let plan = move |unplanned: Option<Window>| async move {
            let Some(window) = unplanned else {
                return Ok::<_, StoreError>(None);
            };
            let pieces = self.insist(|| store.pieces(window)).await?;
            let rest = pieces
                .last()
                .and_then(|piece| window.beyond(Order::Oldest, piece.last));
            Ok(Some((stream::iter(pieces).map(Ok::<_, StoreError>), rest)))
        };

        let read = move |piece: Window| async move {
            let piece = [piece];
            let mut rows = self.insist(|| store.rows(&piece)).await?;
            rows.retain(|row| !aside.contains(row.position));
            Ok(rows)
        };
        let pieces = stream::try_unfold(window, plan).try_flatten();
        pieces.map_ok(read).try_buffered(PIECES_AT_ONCE).boxed()
    }

    /// Repeats `attempt` for as long as the database is down or full, and says meanwhile that it is waiting.
    pub async fn insist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        let mut wait = None;
        loop {
            match attempt().await {
                Err(StoreError::Unavailable(reason)) => {
                    wait.get_or_insert_with(|| Wait(self));
                    self.set_waiting(Some(reason));
                    sleep(RETRY_AFTER).await;
                }
                ended => return ended,
            }
        }
    }
}

/// Says that a wait is over, also if the task that waited is ended, as by a repair.
struct Wait<'a>(&'a Shared);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.set_waiting(None);
    }
}
