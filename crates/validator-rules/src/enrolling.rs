//! What the commands that enrol a key, and that free it, make of a stopped validator's log. The node and the simulator run both.
//!
//! A key file names the leaving that its enrolment follows, and any later leaving bars it. So that only the latest file votes:
//!
//! 1. Each leaving is later than all that its key file, its log and its peers show, even if no process ran on that anchor.
//! 2. A key is enrolled again only once `2f + 1` peers hold its last leaving. Any recovery hears from an honest one of them.

use super::witness::Testimony;
use lantern_protocol::{Millis, Network, Position, ValidatorId, wire::Tenure};
use lantern_safety::{
    Record, WallTime,
    anchor::{Row, Standing},
};

/// Where a log of this `length` ends. Its last recovery state names the incarnation.
pub fn end_of_log(length: u64, mut latest_first: impl Iterator<Item = Record>) -> Position {
    let incarnation = latest_first.find_map(|record| match record {
        Record::Recovery(state) => Some(state.incarnation().0),
        _ => None,
    });
    Position {
        incarnation: incarnation.unwrap_or(0),
        index: length,
    }
}

/// What an enrolment may take a log that has this `end` for.
///
/// If the key has a `row` already, this key file is an older copy, and may have run without it. If the witness exposes the
/// log, that must be recorded now, since the enrolment's record could hide it.
pub fn standing_at_enrolment(row: Row, end: Position, testimony: Testimony) -> Standing {
    if !matches!(row, Row::Empty | Row::Left) || testimony.exposes(end) {
        Standing::Old
    } else if testimony.vouches_for(end) {
        Standing::Whole
    } else {
        Standing::Doubted
    }
}

/// The `attested` of the last leaving by the key of validator `me`, or zero if it has left no anchor. An enrolment follows that, so
/// only a later one bars its key file. It is the latest that a `log` shows, or the tenures that peers hold in that name.
pub fn last_leaving(
    me: ValidatorId,
    log: impl IntoIterator<Item = Record>,
    at_peers: impl IntoIterator<Item = Tenure>,
) -> Millis {
    let mut tenures = Vec::new();
    for record in log {
        match record {
            Record::Tenures(held) => tenures.extend(
                held.iter()
                    .filter(|it| it.signer == me)
                    .map(|it| it.statement),
            ),
            Record::Unanchored(left_at) => {
                let enrolment = tenures.iter().max().filter(|it| it.is_anchored);
                tenures.extend(enrolment.and_then(|it| it.farewell(left_at.0)));
            }
            _ => {}
        }
    }
    tenures.extend(at_peers);
    tenures.retain(|it| !it.is_anchored);
    tenures.iter().map(|it| it.attested).max().unwrap_or(0)
}

/// Rule 1: what to tell peers that gave these `answers`, of a key that was `left_at` that time. Its `attested` is `at_least` that.
/// There is none if they show a later enrolment.
pub fn farewell(answers: &[Vec<Tenure>], at_least: Millis, left_at: WallTime) -> Option<Tenure> {
    let held = || answers.iter().flatten();
    let greatest = held().copied().max().unwrap_or_default();
    let cleared = held().filter_map(|it| match it.is_anchored {
        true => Some(it.cleared),
        false => it.is_farewell().then_some(it.since),
    });
    let all = Tenure {
        attested: greatest.attested.max(at_least.saturating_sub(1)),
        cleared: cleared.max().unwrap_or(0),
        ..greatest
    };
    let is_over = !greatest.is_anchored || greatest.farewell(left_at.0).is_some();
    all.farewell(Millis::MAX).filter(|_| is_over)
}

/// How many peers must hold a leaving.
pub fn hearers_needed(network: &Network) -> usize {
    (2 * network.faults() + 1).min(network.size() - 1)
}

/// Rule 2: whether a key may be enrolled after that `leaving`, by its peers' `answers`.
pub fn is_leaving_held(network: &Network, answers: &[Vec<Tenure>], leaving: Millis) -> bool {
    let shows = |it: &Tenure| !it.is_anchored && it.attested >= leaving;
    let holders = answers.iter().filter(|held| held.iter().any(shows));
    leaving == 0 || holders.count() >= hearers_needed(network)
}

/// The records that make the next start recover, and let it do so without the anchor that was `left_at` that time.
pub fn records_of_leaving(left_at: WallTime) -> [Record; 2] {
    [Record::Suspect, Record::Unanchored(left_at)]
}
