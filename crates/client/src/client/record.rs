//! Where each gateway's [`Health`] is kept.

use lantern_wallet_rules::Health;
use std::{
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{sync::watch, time::Instant};

tokio::task_local! {
    /// The record of the gateway whose pulse this task takes.
    pub static TAKING: Record;
}

/// Where one gateway's health is kept.
#[derive(Clone, Debug)]
pub struct Record {
    health: Arc<Mutex<Health>>,
    /// These two are the same for all of a client's gateways.
    pub origin: Instant,
    pub news: watch::Sender<()>,
}

impl Record {
    /// Records for the gateways of one client.
    pub fn series() -> impl Iterator<Item = Self> {
        let (origin, news) = (Instant::now(), watch::Sender::new(()));
        std::iter::repeat_with(move || Self {
            health: Arc::default(),
            origin,
            news: news.clone(),
        })
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut Health, Duration) -> T) -> T {
        let mut health = self.health.lock().expect("no holder panics");
        act(&mut health, self.origin.elapsed())
    }
}

/// The HTTP client calls this for each new connection, in the task that wanted it.
pub fn note_connection<C>(connection: C) -> C {
    _ = TAKING.try_with(|record| {
        record.with(Health::connected);
        record.news.send_replace(());
    });
    connection
}
