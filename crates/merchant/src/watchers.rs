//! Wakes whoever waits on an invoice: a checkout page, or a shop's long poll.
//!
//! It needs no limit of its own, and one would only give an attacker something to fill. Each waiter
//! is a request under way, and the HTTP server bounds those, and evicts among them fairly.

use lantern_protocol::Reference;
use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
};
use tokio::sync::watch;

/// The invoices that someone waits on.
#[derive(Default)]
pub struct Watchers(Mutex<HashMap<Reference, watch::Sender<()>>>);

impl Watchers {
    /// Is notified of each later change to the invoice. Call it before reading, so that none is missed.
    pub fn watch(&self, id: Reference) -> watch::Receiver<()> {
        let mut watched = self.lock();
        // Sweeping only when the table is full, and then leaving it half empty, keeps the average cost constant.
        if watched.len() == watched.capacity() {
            watched.retain(|_, sender| !sender.is_closed());
            let waiting = watched.len();
            watched.reserve(waiting);
        }
        watched.entry(id).or_default().subscribe()
    }

    /// Notifies the watchers of each of `changed`.
    pub fn tell(&self, changed: impl IntoIterator<Item = Reference>) {
        let watched = self.lock();
        for sender in changed.into_iter().filter_map(|id| watched.get(&id)) {
            sender.send_replace(());
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Reference, watch::Sender<()>>> {
        self.0
            .lock()
            .expect("nothing panics while holding the lock")
    }
}
