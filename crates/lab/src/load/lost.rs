//! Finds out whether a crashed transfer was lost with its holders' disks. P6 then asks that it be sent again.
//!
//! A scenario's loads are told of no faults, so they ask. That must excuse no failure to finish. So every holder must have
//! gone before it had time to pass the transfer on, and have come back to recover, and no honest validator may have it.

use super::{Run, probe};
use futures_util::future::join_all;
use lantern_protocol::{Slot, ValidatorId, wire::Phase};
use std::{future::pending, time::Duration};
use tokio::time::sleep;

/// Ends only if the transfer in `slot`, which `holders` have just locked, turns out to be lost.
pub async fn with_holders(run: &Run, slot: Slot, holders: &[ValidatorId]) {
    let delay = Duration::from_millis(run.network.parameters().delay_ms);
    sleep(delay).await;

    // Nearly always the first is voting, and no more need be asked.
    for asked in [&holders[..1], &holders[1..]] {
        let answers = join_all(asked.iter().map(|&id| recovers(run, id, delay / 4)));
        if answers.await.contains(&false) {
            return pending().await;
        }
    }

    for id in run.network.validators().filter(|&id| run.is_honest(id)) {
        while run.line(id).is_up() {
            match probe::account_info(run, id, slot).await {
                Some(info) if probe::has_settled(&info, slot) => return pending().await,
                Some(info) if info.locks.iter().any(|it| it.transfer.slot() == slot) => {
                    return pending().await;
                }
                Some(_) => break,
                None => sleep(delay / 4).await,
            }
        }
    }
}

/// Whether `validator` is recovering, when it next says more than that it has started.
async fn recovers(run: &Run, validator: ValidatorId, pause: Duration) -> bool {
    loop {
        let place = run.places[usize::from(validator)].acquire().await;
        let status = run.line(validator).status().await;
        drop(place);
        match status.map(|status| status.phase) {
            None | Some(Phase::Joining) => sleep(pause).await,
            Some(phase) => return phase == Phase::Recovering,
        }
    }
}
