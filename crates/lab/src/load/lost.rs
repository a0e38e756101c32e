//! Finds out whether a crashed transfer was lost with its holders' disks. P6 then asks that it be sent again.
//!
//! That must excuse no failure to finish. So every honest validator must say that it lacks the transfer, however long it is away.
//! And a scenario's loads are told of no faults, so they ask: every holder must have gone before it had time to pass the
//! transfer on, and have come back to recover.

use super::{Run, probe};
use futures_util::future::join_all;
use lantern_protocol::{Slot, ValidatorId, wire::Phase};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Ends only if the transfer in `slot` turns out to be lost. Its `holders` have just locked it, after so many `losses` of disks.
pub async fn with_holders(run: &Run, slot: Slot, holders: &[ValidatorId], losses: usize) {
    let delay = Duration::from_millis(run.network.parameters().delay_ms);
    let honest = Vec::from_iter(run.network.validators().filter(|&id| run.is_honest(id)));
    until_lost(&Live { run, slot }, &honest, holders, losses, delay).await;
}

/// What a load can find out about one transfer. A question that gets no answer gives `None`.
trait Inquiry {
    fn connection(&self, id: ValidatorId) -> Option<u64>;
    async fn phase(&self, id: ValidatorId) -> Option<Phase>;
    /// Whether it has locked or settled the transfer.
    async fn holds(&self, id: ValidatorId) -> Option<bool>;
    /// How many losses of disks the load has been told of.
    fn losses(&self) -> usize;
    /// Waits to be told that each of `ids` has lost its disk, after the first `losses`.
    async fn told_of_losses(&self, ids: &[ValidatorId], losses: usize);
}

struct Live<'a> {
    run: &'a Run,
    slot: Slot,
}

impl Inquiry for Live<'_> {
    fn connection(&self, id: ValidatorId) -> Option<u64> {
        self.run.line(id).connection()
    }

    async fn phase(&self, id: ValidatorId) -> Option<Phase> {
        let _place = self.run.places[usize::from(id)].acquire().await;
        Some(self.run.line(id).status().await?.phase)
    }

    async fn holds(&self, id: ValidatorId) -> Option<bool> {
        let info = probe::account_info(self.run, id, self.slot).await?;
        let has_locked = info.locks.iter().any(|it| it.transfer.slot() == self.slot);
        Some(has_locked || probe::has_settled(&info, self.slot))
    }

    fn losses(&self) -> usize {
        self.run.record.amnesias()
    }

    async fn told_of_losses(&self, ids: &[ValidatorId], losses: usize) {
        self.run.record.forgotten(ids, losses).await;
    }
}

async fn until_lost(
    inquiry: &impl Inquiry,
    honest: &[ValidatorId],
    holders: &[ValidatorId],
    mut losses: usize,
    delay: Duration,
) {
    let mut holders = holders.to_vec();
    while !holders.is_empty() {
        let all_recover = async {
            let each = holders.iter().map(|&id| recovers(inquiry, id, delay));
            !join_all(each).await.contains(&false)
        };
        tokio::select! {
            () = inquiry.told_of_losses(&holders, losses) => {}
            true = all_recover => {}
        }

        // Whoever has it now must finish it, or lose it in turn.
        losses = inquiry.losses();
        holders.clear();
        for &id in honest {
            loop {
                match inquiry.holds(id).await {
                    Some(holds) => break holders.extend(holds.then_some(id)),
                    None => sleep(delay / 4).await,
                }
            }
        }
    }
}

/// Whether a holder goes within `delay`, and recovers before it has voted again, or run for that long in silence.
async fn recovers(inquiry: &impl Inquiry, id: ValidatorId, delay: Duration) -> bool {
    let first = inquiry.connection(id);
    sleep(delay).await;
    if first.is_some() && inquiry.connection(id) == first {
        return false;
    }

    let (mut connection, mut heard_at) = (None, Instant::now());
    // Such a process may have voted, unless it answers after all.
    let mut long_silent = None;
    loop {
        let asked = inquiry.connection(id);
        if long_silent.is_some() && asked != long_silent {
            return false;
        }
        if asked != connection {
            (connection, heard_at) = (asked, Instant::now());
        }
        match inquiry.phase(id).await {
            None => long_silent = asked.filter(|_| heard_at.elapsed() >= delay),
            Some(Phase::Joining) => (long_silent, heard_at) = (None, Instant::now()),
            Some(phase) => return phase == Phase::Recovering,
        }
        // A recovery that needs no grace can end within a second.
        sleep(delay / 30).await;
    }
}

#[cfg(test)]
mod tests;
