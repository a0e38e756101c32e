//! Measures when a transfer settles, by asking an honest validator until its sender's sequence has passed it.
//!
//! Each transfer has one validator, drawn at random, and is timed until that one's answer arrives. So a
//! figure errs on the slow side, by up to one poll and one trip. Every crashed transfer is watched, and
//! a sample of the others.

use super::Run;
use crate::measure::Micros;
use futures_util::{StreamExt, stream::FuturesUnordered};
use lantern_protocol::{
    Slot, ValidatorId,
    wire::{Reply, Request},
};
use rand::seq::IndexedRandom;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

/// How many payments a second each load watches.
pub const SAMPLES_PER_SECOND: f64 = 100.0;

/// Times a confirmed payment that was `due`.
pub async fn settle(run: Arc<Run>, slot: Slot, due: Micros) {
    settled(&run, slot, Duration::from_millis(10)).await;
    run.measure(due, |second| second.settle.finish(run.clock.now() - due));
}

/// Times a crashed transfer that was `due`.
pub async fn unstick(run: Arc<Run>, slot: Slot, due: Micros) {
    settled(&run, slot, Duration::from_millis(100)).await;
    run.measure(due, |second| second.unstick.finish(run.clock.now() - due));
}

/// Waits until `slot` has settled. Looks every `poll` at first, and ever more rarely.
pub async fn settled(run: &Run, slot: Slot, poll: Duration) {
    let draw = || {
        *run.witnesses
            .choose(&mut rand::rng())
            .expect("some validator is honest")
    };

    let began = Instant::now();
    let mut witness = draw();
    let mut looks = FuturesUnordered::new();
    let mut next = began;
    loop {
        // A poll does not wait for the last one's answer. Otherwise the interval between polls
        // would grow by a round trip, and distance would count twice.
        tokio::select! {
            () = sleep_until(next) => {
                next = Instant::now() + poll.max(began.elapsed() / 8);
                looks.push(look(run, witness, slot));
            }
            Some((asked, answer)) = looks.next() => match answer {
                Some(true) => return,
                None if asked == witness => witness = draw(),
                _ => {}
            }
        }
    }
}

async fn look(run: &Run, witness: ValidatorId, slot: Slot) -> (ValidatorId, Option<bool>) {
    match run
        .line(witness)
        .ask(Request::AccountInfo(slot.sender))
        .await
    {
        Some(Reply::AccountInfo(look)) => (
            witness,
            Some(
                look.account
                    .is_some_and(|account| account.next > slot.sequence),
            ),
        ),
        _ => (witness, None),
    }
}
