//! Asks validators directly, as any client may.

use crate::measure::unix_ms;
use lantern_core::LineupMaker;
use lantern_net::{Frame, Link, LinkEvent, LinkLimits, NetworkFolder};
use lantern_protocol::{
    Lineup, Network, SecretKey, SignedBatch, SignedTransfer, ValidatorId, Verify as _, decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame, Status},
};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

/// Longer than a slow validator takes.
const PATIENCE: Duration = Duration::from_secs(3);

/// Well within the grace of a claim.
const POLL_EVERY: Duration = Duration::from_secs(1);

/// Requests are numbered from zero up, so none has this id.
const UNASKED: u64 = u64::MAX;

/// A connection to one validator. Of its replies, only claims are verified here.
pub struct Line {
    link: Arc<Link>,
    asks: Arc<Mutex<Asks>>,
    maker: Arc<Mutex<LineupMaker>>,
}

/// The lineup that names the highest claims that any of `lines` has been shown.
pub fn lineup(lines: &[Line]) -> Lineup {
    let mut all = lock(&lines[0].maker).clone();
    for line in &lines[1..] {
        all.merge(&lock(&line.maker));
    }
    all.lineup().clone()
}

/// A batch of `transfers` under that lineup, issued now.
pub fn batch(lines: &[Line], transfers: Vec<SignedTransfer>) -> SignedBatch {
    SignedBatch::under(lineup(lines), unix_ms(), transfers).expect("the lab's transfers form runs")
}

/// Asks for the claims that `maker` lacks, as a gateway does, for as long as the link is held.
async fn poll_claims(link: Weak<Link>, maker: Arc<Mutex<LineupMaker>>, network: Network) {
    while let Some(link) = link.upgrade() {
        lock(&maker).follow(network.rosters().committee());
        let request = Request::Claims(lock(&maker).lineup().clone(), None);
        if link.is_up() {
            link.send(Frame::new(&RequestFrame {
                id: UNASKED,
                request,
            }));
        }
        drop(link);
        sleep(POLL_EVERY).await;
    }
}

#[derive(Default)]
struct Asks {
    up: bool,
    connections: u64,
    next: u64,
    waiting: HashMap<u64, oneshot::Sender<Reply>>,
}

/// Forgets a request that was answered, timed out or abandoned.
struct Waiting<'a>(&'a Line, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.0.asks).waiting.remove(&self.1);
    }
}

/// Locks `mutex`. A panic ends the lab, so no lock is ever found poisoned.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex
        .lock()
        .expect("no thread panics while it holds a lock")
}

impl Line {
    /// Dials `validator`, and keeps dialling.
    pub fn open(folder: &NetworkFolder, validator: ValidatorId) -> Self {
        Self::open_as(folder, validator, None)
    }

    /// The same, under the key `identity` if there is one.
    pub fn open_as(
        folder: &NetworkFolder,
        validator: ValidatorId,
        identity: Option<&SecretKey>,
    ) -> Self {
        let asks = Arc::<Mutex<Asks>>::default();
        let network = Network::clone(&folder.network);
        let maker = Arc::new(Mutex::new(LineupMaker::new(network.committee())));
        let (shared, shown_to) = (asks.clone(), maker.clone());
        let link = Link::spawn(
            folder.dialer(validator, identity),
            LinkLimits::default(),
            move |event| match event {
                LinkEvent::Up => {
                    let mut asks = lock(&shared);
                    asks.up = true;
                    asks.connections += 1;
                }
                LinkEvent::Down(_) => {
                    let mut asks = lock(&shared);
                    asks.up = false;
                    asks.waiting.clear();
                }
                LinkEvent::Received(received) => match decode(&received.bytes) {
                    // These also come ahead of a refusal, under its id.
                    Ok(ReplyFrame {
                        reply: Reply::Claims(shown),
                        ..
                    }) => {
                        lock(&shown_to).follow(network.rosters().committee());
                        if shown.claims.verify(&network).is_ok() {
                            lock(&shown_to).learn(&shown.claims);
                        }
                    }
                    Ok(ReplyFrame { id, reply }) => {
                        if let Some(asker) = lock(&shared).waiting.remove(&id) {
                            _ = asker.send(reply);
                        }
                    }
                    Err(_) => {}
                },
            },
        );
        let link = Arc::new(link);
        tokio::spawn(poll_claims(
            Arc::downgrade(&link),
            maker.clone(),
            Network::clone(&folder.network),
        ));
        Self { link, asks, maker }
    }

    /// Whether it is connected.
    pub fn is_up(&self) -> bool {
        lock(&self.asks).up
    }

    /// The number of its connection, if it has one. A validator that has restarted has another.
    pub fn connection(&self) -> Option<u64> {
        let asks = lock(&self.asks);
        asks.up.then_some(asks.connections)
    }

    /// Sends `request`, and ignores any reply.
    pub fn tell(&self, request: Request) {
        self.link.send(Frame::new(&RequestFrame {
            id: UNASKED,
            request,
        }));
    }

    /// The first reply to `request`, unless the validator is down or takes too long.
    pub async fn ask(&self, request: Request) -> Option<Reply> {
        self.ask_then(request, None).await
    }

    /// The same, with a `sequel` sent straight after it under the same id.
    pub async fn ask_then(&self, request: Request, sequel: Option<Request>) -> Option<Reply> {
        let (asker, reply) = oneshot::channel();
        let waiting = {
            let mut asks = Some(lock(&self.asks)).filter(|asks| asks.up)?;
            let id = asks.next;
            asks.next += 1;
            asks.waiting.insert(id, asker);
            Waiting(self, id)
        };
        let frame = |request| {
            Frame::new(&RequestFrame {
                id: waiting.1,
                request,
            })
        };
        for frame in [Some(frame(request)), sequel.map(frame)]
            .into_iter()
            .flatten()
        {
            self.link.send(frame);
        }
        timeout(PATIENCE, reply).await.ok()?.ok()
    }

    /// The validator's word on itself.
    pub async fn status(&self) -> Option<Status> {
        if let Reply::Status(status) = self.ask(Request::Status).await? {
            Some(status)
        } else {
            None
        }
    }
}
