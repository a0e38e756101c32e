//! How fast a backlog drained: the receipts a second while payments were waiting for them, after a fault.

use crate::measure::Timeline;

/// The draining of one backlog, in whole seconds.
#[derive(Debug, PartialEq)]
pub struct Drain {
    /// Receipts a second, new payments' included. It can be compared with the network's capacity.
    pub per_second: f64,
    /// For how many seconds the backlog lasted.
    pub seconds: usize,
}

/// The drain from second `healed` on, if there was a backlog for a whole second.
///
/// A second counts while, at its end, more payments wait than are due in an average second. The second in
/// which the backlog runs out does not count, since the network is then idle for part of it.
pub fn drain(timeline: &Timeline, healed: usize, offered_per_second: f64) -> Option<Drain> {
    let mut waiting = 0;
    let mut receipts = Vec::new();
    for (index, second) in timeline.seconds.iter().enumerate() {
        waiting = (waiting + second.confirm.due).saturating_sub(second.receipts);
        if index < healed {
            continue;
        }
        if waiting as f64 <= offered_per_second {
            break;
        }
        receipts.push(second.receipts);
    }

    let seconds = receipts.len();
    (seconds > 0).then(|| Drain {
        per_second: receipts.iter().sum::<u64>() as f64 / seconds as f64,
        seconds,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::SECOND;

    fn timeline(receipts: &[u64]) -> Timeline {
        let mut timeline = Timeline::default();
        for (&count, index) in receipts.iter().zip(0..) {
            timeline.at(index * SECOND).confirm.due = 100;
            timeline.at(index * SECOND).receipts = count;
        }
        timeline
    }

    #[test]
    fn it_counts_from_the_healing_until_the_backlog_runs_out_slow_start_included() {
        let frozen = timeline(&[100, 0, 0, 0, 50, 250, 300, 100]);
        assert_eq!(
            drain(&frozen, 4, 100.0),
            Some(Drain {
                per_second: 150.0,
                seconds: 2
            })
        );
        assert_eq!(drain(&timeline(&[100; 8]), 4, 100.0), None);
    }
}
