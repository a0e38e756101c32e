//! One line a second on standard error, while the load runs.

use super::Run;
use crate::{
    line::lock,
    measure::{Latencies, SECOND, median},
};
use futures_util::future::join_all;
use std::{convert::Infallible, time::Duration};
use tokio::time::timeout;

/// Shows how the run is going, until dropped.
pub async fn show(run: &Run) -> Infallible {
    let mut before = 0;
    let mut elapsed = 0;
    loop {
        elapsed += 1;
        run.clock.reach(elapsed as u64 * SECOND).await;
        let (due, waiting, last, recent) = {
            let seconds = &lock(&run.timeline).seconds;
            let past = &seconds[..elapsed.min(seconds.len())];
            let due: u64 = past
                .iter()
                .map(|second| second.confirm.due + second.sdk_confirm.due + second.unstick.due)
                .sum();
            let waiting: u64 = past
                .iter()
                .map(|second| second.confirm.due - second.confirm.finished)
                .sum();
            // The newest second's payments are still in flight, so the latencies are of the one before.
            let recent = Latencies::sum(past.iter().rev().nth(1).map(|second| &second.confirm));
            (
                due,
                waiting,
                past.last().cloned().unwrap_or_default(),
                recent,
            )
        };

        let asks = run
            .witnesses
            .iter()
            .map(|&id| timeout(Duration::from_millis(800), run.line(id).status()));
        let statuses = join_all(asks).await.into_iter().flatten().flatten();
        let settled = median(statuses.map(|status| status.settled)).unwrap_or(before);

        // A shard does not know what the others were due to send. One that examines sends none of its share.
        let backlog = match run.shard.count {
            1 => format!("backlog {:>6}  ", due.saturating_sub(settled)),
            _ => String::new(),
        };
        eprintln!(
            "{elapsed:>4} s  due {:>6}  confirmed {:>6}  settled {:>6}  waiting {waiting:>6}  {backlog}{}",
            last.confirm.due,
            last.receipts,
            settled.saturating_sub(before),
            recent.spread(),
        );
        before = settled;
    }
}
