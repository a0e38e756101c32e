//! An answer's bytes, from when they are made until they are written.
//!
//! Their client is charged for them meanwhile, and is hung up on if it does not read. Nearly all are written at once. So only
//! one that is still there after a moment gets a task and timers to watch it.

use crate::Caller;
use bytes::Bytes;
use lantern_net::{Budget, Grant};
use parking_lot::Mutex;
use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

/// While a budget is overdrawn, a connection may leave an answer unread for only this long.
const OVERDRAFT_FOR: Duration = Duration::from_millis(500);

/// How soon an answer's bytes are dropped once its stream is reset, unless the proxy reads nothing at all.
const DROPPED_WITHIN: Duration = Duration::from_secs(1);

/// What a caller pays for some bytes, until this is dropped.
pub(crate) struct Charge {
    caller: Caller,
    grant: Grant,
    /// How long they may take to be written.
    within: Duration,
}

/// The bytes. They count as written once they are dropped.
struct Watched {
    bytes: Bytes,
    _unsent: Arc<Unsent>,
    _unwritten: Option<watch::Receiver<()>>,
}

struct Unsent(Mutex<State>);

enum State {
    Fresh(Charge),
    /// A task has the charge, and waits for this to be dropped.
    Late {
        _written: oneshot::Sender<()>,
    },
}

/// One budget's answers of the last moment.
#[derive(Clone, Default)]
pub(crate) struct Fresh(Arc<Mutex<Vec<Weak<Unsent>>>>);

/// The same `bytes`, which hold their `charge`.
pub(crate) fn watch(bytes: Bytes, charge: Charge) -> Bytes {
    let caller = &charge.caller;
    let (fresh, _unwritten) = (caller.class_budget().fresh.clone(), caller.unwritten());
    let _unsent = Arc::new(Unsent(State::Fresh(charge).into()));
    fresh.add(Arc::downgrade(&_unsent));
    Bytes::from_owner(Watched {
        bytes,
        _unsent,
        _unwritten,
    })
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        if let State::Fresh(charge) = self.0.get_mut() {
            charge.caller.connection().touch();
        }
    }
}

impl Fresh {
    fn add(self, unsent: Weak<Unsent>) {
        let mut all = self.0.lock();
        all.push(unsent);
        if all.len() == 1 {
            drop(all);
            tokio::spawn(self.watch_the_late());
        }
    }

    async fn watch_the_late(self) {
        // Every limit on a slow reader is far longer, and begins only then.
        sleep(OVERDRAFT_FOR / 100).await;
        let all = std::mem::take(&mut *self.0.lock());
        for unsent in all.iter().filter_map(Weak::upgrade) {
            let (_written, written) = oneshot::channel();
            let state = std::mem::replace(&mut *unsent.0.lock(), State::Late { _written });
            if let State::Fresh(charge) = state {
                tokio::spawn(charge.await_reader(written));
            }
        }
    }
}

impl Charge {
    pub fn new(caller: Caller, grant: Grant, within: Duration) -> Self {
        let cost = grant.bytes() + Budget::OVERHEAD;
        caller.connection().unsent.fetch_add(cost, Relaxed);
        Self {
            caller,
            grant,
            within,
        }
    }

    async fn await_reader(self, written: oneshot::Receiver<()>) {
        let caller = &self.caller;
        let overdrawn = async {
            sleep(OVERDRAFT_FOR).await;
            while !caller.is_overdrawn() {
                sleep(OVERDRAFT_FOR).await;
            }
        };
        let reading = self.grant.wait_for_client(timeout(self.within, written));
        let mut is_written = tokio::select! {
            biased;
            ended = reading => matches!(ended, Ok(Ok(_))),
            () = overdrawn => false,
        };
        if !is_written && caller.is_shared() {
            caller.hang_up();
            is_written = timeout(DROPPED_WITHIN, caller.all_written()).await.is_ok();
        }

        match is_written {
            true => caller.connection().touch(),
            false => caller.connection().hang_up(),
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let cost = self.grant.bytes() + Budget::OVERHEAD;
        self.caller.connection().unsent.fetch_sub(cost, Relaxed);
    }
}
