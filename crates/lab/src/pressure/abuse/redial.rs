//! A stranger that dials, asks for much work, hangs up, and dials again.
//!
//! If work outlives its connection, and every bound on it is for one connection, a validator's memory grows
//! without limit. It dials from 127.0.0.1, which is the honest load's address too.

use super::{Abuse, Flood};
use anyhow::Result;
use lantern_net::{Dialer, Frame};
use lantern_protocol::{
    Address, Position,
    wire::{MAX_WATCHED, Request, RequestFrame},
};
use serde_json::{Value, json};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

pub const KIND: Abuse = Abuse {
    name: "redial",
    about: "Dials each validator, asks for pages of payments, hangs up, and dials again",
    wallets: |_| 0,
    attack: |flood| Box::pin(attack(flood)),
};

/// It opens 100 connections a second to each validator.
const DIAL_EVERY: Duration = Duration::from_millis(10);
const REQUESTS_PER_CONNECTION: usize = 4;
/// Long enough for the requests to be queued as jobs, and too short for a backlog of those to end.
const LINGER: Duration = Duration::from_millis(300);

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    // The largest such request, from the start of the feed: it takes the most memory, and the longest scan.
    let request = Request::Payments {
        accounts: vec![Address::default(); MAX_WATCHED],
        from: Position::default(),
    };
    let frame = Frame::new(&RequestFrame { id: 0, request });

    let mut tasks = JoinSet::new();
    for validator in flood.scene.folder.network.validators() {
        let dialer = flood.scene.folder.dialer(validator, None);
        tasks.spawn(keep_dialling(flood.clone(), dialer, frame.clone()));
    }

    flood.run_to_the_end(tasks).await;
    Ok(json!({}))
}

async fn keep_dialling(flood: Arc<Flood>, dialer: Dialer, frame: Frame) {
    let mut ticks = interval(DIAL_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut calls = JoinSet::new();
    loop {
        ticks.tick().await;
        calls.spawn(call(flood.clone(), dialer.clone(), frame.clone()));
        while calls.try_join_next().is_some() {}
    }
}

async fn call(flood: Arc<Flood>, dialer: Dialer, frame: Frame) {
    let Ok(mut connection) = dialer.connect().await else {
        return;
    };
    let frames = vec![frame; REQUESTS_PER_CONNECTION];
    if let Ok(Ok(())) = timeout(LINGER, connection.writer.write(&frames)).await {
        flood.to_validators.fetch_add(frames.len() as u64, Relaxed);
        sleep(LINGER).await;
    }
}
