//! Asks validators directly, as any client may.

use lantern_net::{Frame, Link, LinkEvent, LinkLimits, NetworkFolder};
use lantern_protocol::{
    SecretKey, ValidatorId, decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame, Status},
};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::{sync::oneshot, time::timeout};

/// Longer than a slow validator takes.
const PATIENCE: Duration = Duration::from_secs(3);

/// A connection to one validator. Its replies are not verified here.
pub struct Line {
    link: Link,
    asks: Arc<Mutex<Asks>>,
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
        let shared = asks.clone();
        let link = Link::spawn(
            folder.dialer(validator, identity),
            LinkLimits::default(),
            move |event| match event {
                LinkEvent::Up(_) => {
                    let mut asks = lock(&shared);
                    asks.up = true;
                    asks.connections += 1;
                }
                LinkEvent::Down(_) => {
                    let mut asks = lock(&shared);
                    asks.up = false;
                    asks.waiting.clear();
                }
                LinkEvent::Received(received) => {
                    if let Ok(ReplyFrame { id, reply }) = decode(&received.bytes)
                        && let Some(asker) = lock(&shared).waiting.remove(&id)
                    {
                        _ = asker.send(reply);
                    }
                }
            },
        );
        Self { link, asks }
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
        // Requests are numbered from zero up, so none has this id.
        self.link.send(Frame::new(&RequestFrame {
            id: u64::MAX,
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
