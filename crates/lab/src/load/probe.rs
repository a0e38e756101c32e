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
    wire::{AccountInfo, Reply, Request},
};
use rand::seq::IndexedRandom;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

/// How many payments a second each load watches.
pub const SAMPLES_PER_SECOND: f64 = 100.0;

/// The most polls that a load has unanswered at one validator. Its crashing senders wait behind them, and a validator
/// sheds a stranger's batch that has waited for a second.
pub const PLACES: usize = 128;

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
    let look = |witness| async move {
        let info = account_info(run, witness, slot).await?;
        Some(has_settled(&info, slot))
    };
    poll_until(&run.witnesses, &run.places, poll, look).await;
}

/// What `validator` says of the sender of `slot`.
pub async fn account_info(run: &Run, validator: ValidatorId, slot: Slot) -> Option<AccountInfo> {
    let request = Request::AccountInfo(slot.sender);
    match run.line(validator).ask(request).await? {
        Reply::AccountInfo(info) => Some(*info),
        _ => None,
    }
}

pub fn has_settled(info: &AccountInfo, slot: Slot) -> bool {
    info.account.is_some_and(|it| it.next > slot.sequence)
}

/// Has a `look` at one of `witnesses` until that says yes. If it says nothing, another is drawn.
async fn poll_until<F: Future<Output = Option<bool>>>(
    witnesses: &[ValidatorId],
    places: &[Semaphore],
    poll: Duration,
    look: impl Fn(ValidatorId) -> F,
) {
    let draw = || {
        *witnesses
            .choose(&mut rand::rng())
            .expect("some validator is honest")
    };
    let look_in_turn = |witness: ValidatorId| {
        let answer = look(witness);
        async move {
            let _place = places[usize::from(witness)].acquire().await;
            (witness, answer.await)
        }
    };

    let began = Instant::now();
    let mut witness = draw();
    let mut looks = FuturesUnordered::new();
    let mut next = began;
    loop {
        tokio::select! {
            () = sleep_until(next) => {
                next = Instant::now() + poll.max(began.elapsed() / 8);
                // While there is room, a poll does not wait for the last one's answer. Otherwise the interval
                // between polls would grow by a round trip, and distance would count twice.
                let has_room = places[usize::from(witness)].available_permits() > PLACES / 2;
                if has_room || looks.is_empty() {
                    looks.push(look_in_turn(witness));
                }
            }
            Some((asked, answer)) = looks.next() => match answer {
                Some(true) => return,
                None if asked == witness => witness = draw(),
                _ => {}
            }
        }
    }
}

/// Z701. The validator answers a thousand requests a second, in order, whether or not anyone still waits.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn the_polls_of_a_backlog_build_no_queue_at_a_validator() {
    let began = Instant::now();
    let idle_at = &std::cell::Cell::new(began);
    let look = |_| async move {
        idle_at.set(idle_at.get().max(Instant::now()) + Duration::from_millis(1));
        let queue = idle_at.get() - Instant::now();
        assert!(queue.as_secs() < 1, "a batch behind this would be shed");
        sleep_until(idle_at.get()).await;
        Some(began.elapsed().as_secs() >= 10)
    };

    let places = [Semaphore::new(PLACES)];
    let probe = |_| poll_until(&[0], &places, Duration::from_millis(100), look);
    futures_util::future::join_all((0..2_000).map(probe)).await;
    assert!(began.elapsed().as_secs() < 14);
}
