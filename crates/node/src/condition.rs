//! Whether this process votes, and if not, why. `/ready`, `/status`, `/accounts` and the metrics all say what this does.

use crate::{hub::Hub, trouble::Trouble};
use lantern_protocol::wire::Phase;
use lantern_validator_rules::Standing;
use std::{fmt, sync::atomic::Ordering::Relaxed};

pub(crate) const RETIRED: &str = "retired: a roster has given this seat to another key, so this validator votes no more. \
    Stop it once `lantern roster status` shows that roster, and destroy its key";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Retired,
    Anchor(Trouble),
    /// A write has found the file system full.
    NoRoom,
    Stuck,
    Loading,
    /// It cannot load until a peer has replaced a blob.
    Refetching,
    /// Nothing but the rules decides.
    Rules(Standing),
}

impl Condition {
    pub fn of(hub: &Hub) -> Self {
        let trouble = hub.anchor_trouble.lock().clone();
        let is_retired = hub.life.lock().as_ref().is_some_and(|it| it.is_retired);
        match trouble {
            _ if is_retired => Self::Retired,
            _ if hub.waits_for_room() => Self::NoRoom,
            Some(trouble) => Self::Anchor(trouble),
            None if hub.is_refetching.load(Relaxed) => Self::Refetching,
            None if hub.is_stuck() => Self::Stuck,
            None => hub.standing.lock().map_or(Self::Loading, Self::Rules),
        }
    }

    pub fn votes(&self) -> bool {
        *self == Self::Rules(Standing::In(Phase::Voting))
    }

    /// The same in words, with what it waits for.
    pub fn explain(&self, hub: &Hub) -> String {
        let waits_for = hub.life.lock().as_ref().and_then(|it| it.waits_for.clone());
        match (self, waits_for) {
            (Self::Rules(Standing::In(Phase::Doubting)), Some(why)) => format!("doubting: {why}"),
            (Self::Rules(Standing::In(Phase::Recovering)), Some(why)) => {
                format!("recovering: {why}")
            }
            (Self::Rules(Standing::In(Phase::Joining)), Some(why)) => format!("joining: {why}"),
            _ => self.to_string(),
        }
    }

    /// The words for a doubt.
    pub fn explain_doubt(hub: &Hub) -> String {
        Self::Rules(Standing::In(Phase::Doubting)).explain(hub)
    }

    /// The phase to show, if the rules were `last` in that one.
    pub fn phase(&self, last: Phase) -> Phase {
        match self {
            Self::Rules(standing) => standing.phase(),
            Self::Retired => Phase::Joining,
            _ if last != Phase::Voting => last,
            Self::NoRoom => Phase::Full,
            Self::Anchor(_) | Self::Stuck | Self::Loading | Self::Refetching => Phase::Joining,
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Anchor(trouble) => return trouble.fmt(out),
            Self::Retired => RETIRED,
            Self::Stuck => "stuck",
            Self::Loading => "loading",
            Self::Refetching => {
                "loading: a blob of its checkpoint is damaged, and only a peer that it can dial can replace that. No gateway \
                 relays it. Open a link to one peer, or else see \"The disk is lost or damaged\" in docs/operating.md"
            }
            Self::NoRoom | Self::Rules(Standing::In(Phase::Full)) => "full",
            Self::Rules(Standing::In(Phase::Voting)) => "voting",
            Self::Rules(Standing::In(Phase::Joining)) => "joining",
            Self::Rules(Standing::In(Phase::Recovering)) => "recovering",
            Self::Rules(Standing::In(Phase::Doubting)) => Phase::DOUBT_EXPLAINED,
            Self::Rules(Standing::SlowClock) => {
                "slow: its clock is behind its peers', so it refuses their batches as early. Set the clock"
            }
        })
    }
}
