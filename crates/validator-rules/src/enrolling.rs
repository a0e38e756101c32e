//! What the commands that enrol a key, and that free it, make of a stopped validator's log. The node and the simulator run both.

use super::witness::Testimony;
use lantern_protocol::{Millis, Position, ValidatorId, wire::Tenure};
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

/// The records that make the next start recover, and let it do so without the anchor that was `left_at` that time.
pub fn records_of_leaving(left_at: WallTime) -> [Record; 2] {
    [Record::Suspect, Record::Unanchored(left_at)]
}
