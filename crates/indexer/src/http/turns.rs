//! Sharing the database between clients: whoever has lately used it least goes next.
//!
//! Only a few queries run at once, and one client runs only a quarter of those. Each query is short, since a long answer
//! is made of pages that each take a turn. So a light client waits for one query to end at most, however many heavy
//! clients there are, and however much each of them asks at once.

use super::problem::Fault;
use crate::{
    position,
    shared::{Shared, View},
};
use axum::{extract::FromRequestParts, http::request::Parts};
use lantern_http::Caller;
use lantern_protocol::Millis;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

/// One client may run one query in this many.
const SHARES: usize = 4;

/// How many more of its queries may wait. Beyond that they are refused at once.
const MAX_WAITING: usize = 64;

/// How long a query waits for its turn before it is refused.
const WAIT_FOR_TURN: Duration = Duration::from_secs(5);

/// What a client has used is halved this often. It is forgotten once that leaves less than a millisecond.
const HALF_LIFE: Duration = Duration::from_secs(5);

/// Far more than an indexer may lag unnoticed, and than a payment takes to settle.
const LONG_AGO: Millis = 300_000;

pub struct Turns {
    per_client: usize,
    state: Mutex<State>,
}

struct State {
    free: usize,
    clients: HashMap<u64, Client>,
    /// The clients that have a query waiting.
    waiting: HashMap<u64, VecDeque<oneshot::Sender<Turn>>>,
    halved: Instant,
}

#[derive(Clone, Copy, Default)]
struct Client {
    running: usize,
    used: Duration,
}

/// The right to run one query. Dropping it charges the client, and starts whichever query is next.
pub struct Turn {
    turns: Arc<Turns>,
    client: u64,
    began: Instant,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        let state = State {
            free: at_once,
            clients: HashMap::new(),
            waiting: HashMap::new(),
            halved: Instant::now(),
        };
        Self {
            per_client: at_once.div_ceil(SHARES),
            state: Mutex::new(state),
        }
    }

    async fn take(self: &Arc<Self>, client: u64) -> Option<Turn> {
        let (sender, turn) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let line = state.waiting.entry(client).or_default();
            line.retain(|waiter| !waiter.is_closed());
            if line.len() >= MAX_WAITING {
                return None;
            }
            line.push_back(sender);
        }
        self.start_next();
        timeout(WAIT_FOR_TURN, turn).await.ok()?.ok()
    }

    fn start_next(self: &Arc<Self>) {
        let Some((client, waiter)) = self.state.lock().next(self.per_client) else {
            return;
        };
        // If the waiter has just gone, this drops the turn, which starts the next.
        _ = waiter.send(Turn {
            turns: self.clone(),
            client,
            began: Instant::now(),
        });
    }
}

impl State {
    fn next(&mut self, per_client: usize) -> Option<(u64, oneshot::Sender<Turn>)> {
        if self.free == 0 {
            return None;
        }
        self.waiting.retain(|_, line| {
            while line.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            !line.is_empty()
        });

        let standing = |number: &u64| {
            (
                *number,
                self.clients.get(number).copied().unwrap_or_default(),
            )
        };
        let eligible = self
            .waiting
            .keys()
            .map(standing)
            .filter(|(_, client)| client.running < per_client);
        let (number, _) = eligible.min_by_key(|(_, client)| (client.running, client.used))?;
        let waiter = self.waiting.get_mut(&number)?.pop_front()?;
        self.clients.entry(number).or_default().running += 1;
        self.free -= 1;
        Some((number, waiter))
    }

    fn end(&mut self, number: u64, took: Duration) {
        let client = self
            .clients
            .get_mut(&number)
            .expect("a client is remembered while it runs");
        client.running -= 1;
        client.used += took;
        self.free += 1;

        if self.halved.elapsed() >= HALF_LIFE {
            self.halved = Instant::now();
            self.clients.retain(|_, client| {
                client.used /= 2;
                client.running > 0 || client.used.as_millis() > 0
            });
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.turns
            .state
            .lock()
            .end(self.client, self.began.elapsed());
        self.turns.start_next();
    }
}

/// The indexer, as one client may use it.
#[derive(Clone)]
pub struct Visitor {
    pub shared: Arc<Shared>,
    turns: Arc<Turns>,
    client: u64,
}

impl Visitor {
    /// Runs `work` in the client's turn. It runs to its end even if the client hangs up, as the database would go on
    /// with it, and the turn must stand for that.
    pub async fn in_turn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Fault>> + Send + 'static,
    ) -> Result<T, Fault> {
        let Some(turn) = self.turns.take(self.client).await else {
            self.shared.metrics.refused.inc();
            return Err(Fault::overloaded("too many queries are waiting"));
        };
        let timer = self.shared.metrics.queries.clone();
        let work = tokio::spawn(async move {
            let answer = work.await;
            timer.observe(turn.began.elapsed().as_secs_f64());
            drop(turn);
            answer
        });
        work.await.map_err(Fault::unavailable)?
    }

    /// The database, as far as its last commit.
    pub fn view(&self) -> Result<View, Fault> {
        self.shared.view().ok_or_else(not_open)
    }

    /// A [fresh view](Shared::fresh_view), for a period that ends at `until`. One that ended long ago needs no wait.
    pub async fn view_through(
        &self,
        until: Option<Millis>,
        patience: Duration,
    ) -> Result<View, Fault> {
        if until.is_some_and(|until| until < position::now().saturating_sub(LONG_AGO)) {
            return self.view();
        }
        self.shared.fresh_view(patience).await.ok_or_else(not_open)
    }
}

fn not_open() -> Fault {
    Fault::unavailable("the database is not open yet; /v1/status says why")
}

impl<S: Sync> FromRequestParts<S> for Visitor {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        fn given<T: Clone + Send + Sync + 'static>(parts: &Parts) -> T {
            parts
                .extensions
                .get()
                .cloned()
                .expect("the server gives this to every request")
        }
        Ok(Self {
            shared: given(parts),
            turns: given(parts),
            client: given::<Caller>(parts).client(),
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_light_client_waits_for_one_query_however_many_heavy_ones_are_queued() {
    const QUERY: Duration = Duration::from_millis(100);
    let turns = Arc::new(Turns::new(4));
    for heavy in 0..10 {
        for _ in 0..2 * MAX_WAITING {
            let turns = turns.clone();
            tokio::spawn(async move {
                let _turn = turns.take(heavy).await;
                tokio::time::sleep(QUERY).await;
            });
        }
    }
    tokio::time::sleep(QUERY * 21 / 2).await;

    let asked = Instant::now();
    assert!(turns.take(99).await.is_some());
    assert!(asked.elapsed() <= QUERY);
}
