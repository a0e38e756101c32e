//! Wakes whoever waits on an invoice: a checkout page, or a shop's long poll.

use crate::{Error, Invoice};
use lantern_protocol::Reference;
use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
};
use tokio::sync::watch;

const MAX_WATCHED: usize = 65_536;

/// The invoices that someone waits on.
#[derive(Default)]
pub struct Watchers(Mutex<HashMap<Reference, watch::Sender<()>>>);

impl Watchers {
    /// Rings at each later change to the invoice. Call it before reading, so that none is missed.
    pub fn watch(&self, id: Reference) -> Result<watch::Receiver<()>, Error> {
        let mut watched = self.lock();
        // Sweeping only when the table would grow keeps the cost constant on average.
        if watched.len() >= watched.capacity().min(MAX_WATCHED) {
            watched.retain(|_, sender| !sender.is_closed());
        }
        if watched.len() >= MAX_WATCHED {
            return Err(Error::Overloaded);
        }
        Ok(watched.entry(id).or_default().subscribe())
    }

    /// Rings for each of `changed`.
    pub fn tell(&self, changed: &[Invoice]) {
        let watched = self.lock();
        for sender in changed.iter().filter_map(|invoice| watched.get(&invoice.id)) {
            sender.send_replace(());
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Reference, watch::Sender<()>>> {
        self.0.lock().expect("nothing panics while holding the lock")
    }
}
