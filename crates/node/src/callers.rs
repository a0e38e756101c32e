//! Who is connected, and who must make room.
//!
//! Room is always made at the expense of whoever holds the most. So a flood of connections pushes out
//! its own, and a newcomer always gets in.

use crate::fair::{Class, Lane};
use lantern_net::Outbox;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Instant};
use tokio::sync::Notify;

/// How many connections one known key may hold: enough for a new one to overlap with a dead one.
const CONNECTIONS_PER_KEY: usize = 4;

/// How many bytes of answers all strangers together may leave unread.
const STRANGERS_UNREAD_BYTES: usize = 128 << 20;

/// One incoming connection. It is a stranger's until its handshake shows otherwise.
pub(crate) struct Connected {
    pub lane: Lane,
    pub outbox: Outbox,
    pub hang_up: Arc<Notify>,
    /// When it last asked for anything.
    pub heard: Option<Instant>,
}

pub(crate) struct Callers {
    max_strangers: usize,
    connected: Mutex<HashMap<u64, Connected>>,
}

impl Callers {
    pub fn new(max_strangers: usize) -> Self {
        Self { max_strangers, connected: Mutex::default() }
    }

    /// Adds or replaces `caller`, and hangs up on another if there are then too many.
    pub fn admit(&self, caller: Connected) {
        let Lane { class, source, connection } = caller.lane;
        let mut connected = self.connected.lock();
        connected.remove(&connection);
        let is_stranger = class == Class::Stranger;
        let is_rival = |it: &&Connected| it.lane.class == class && (is_stranger || it.lane.source == source);
        let rivals: Vec<_> = connected.values().filter(is_rival).collect();
        if rivals.len() >= if is_stranger { self.max_strangers } else { CONNECTIONS_PER_KEY } {
            let mut held = HashMap::<u64, usize>::new();
            rivals.iter().for_each(|rival| *held.entry(rival.lane.source).or_default() += 1);
            let claim = |it: &&Connected| (usize::MAX - held[&it.lane.source], it.heard, it.lane.connection);
            let idlest = rivals.into_iter().min_by_key(claim).map(|it| it.lane.connection);
            idlest.and_then(|idlest| connected.remove(&idlest)).inspect(|it| it.hang_up.notify_one());
        }
        connected.insert(connection, caller);
    }

    pub fn remove(&self, connection: u64) {
        self.connected.lock().remove(&connection);
    }

    pub fn heard(&self, connection: u64) {
        self.connected.lock().entry(connection).and_modify(|caller| caller.heard = Some(Instant::now()));
    }

    pub fn outbox(&self, connection: u64) -> Option<Outbox> {
        self.connected.lock().get(&connection).map(|caller| caller.outbox.clone())
    }

    pub fn lane(&self, connection: u64) -> Option<Lane> {
        self.connected.lock().get(&connection).map(|caller| caller.lane)
    }

    pub fn count(&self, class: Class) -> usize {
        self.connected.lock().values().filter(|caller| caller.lane.class == class).count()
    }

    /// Hangs up on the strangers with the most unread answers, until the rest fit.
    pub fn drop_slow_readers(&self) {
        let connected = self.connected.lock();
        let strangers = connected.values().filter(|caller| caller.lane.class == Class::Stranger);
        let mut strangers: Vec<_> = strangers.map(|caller| (caller.outbox.queued(), caller)).collect();
        strangers.sort_unstable_by_key(|&(unread, _)| unread);
        let mut total = 0;
        for (unread, caller) in strangers {
            total += unread;
            if total > STRANGERS_UNREAD_BYTES {
                caller.hang_up.notify_one();
            }
        }
    }
}
