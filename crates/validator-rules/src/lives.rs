//! Carrying claims, surveys and reports. The rules, and why they are safe, are in `lives.rs` of
//! `lantern-safety`. Everything that is decided here serves only liveness.
//!
//! - `showing.rs`: whoever makes lineups learns of each claim before a floor rises to it.
//! - `graces.rs`: when a floor rises.
//! - `lodging.rs`: our part in a peer's admission.
//! - `joining.rs`: our own.

mod graces;
mod joining;
mod lodging;
mod showing;

use graces::Graces;
pub(super) use joining::{Joining, Patience};
pub(super) use lodging::Lodgings;
pub(super) use showing::{Showing, lineup_of, show_claims};

use crate::replica::Replica;
use lantern_safety::Duration;

/// The waits, which all follow from the bounds in the genesis.
struct Waits {
    /// From a voter's taking a claim until it raises the floor. In that time the claim reaches a maker, and whatever that had
    /// made before arrives. By default it is 8 s.
    grace: Duration,
    /// The bound on one message's delay.
    hop: Duration,
    /// How often a maker asks for claims. A voter that has locks to list also reports only so long after the floor rose, so that
    /// most of them have settled.
    beat: Duration,
}

impl Waits {
    fn of(replica: &Replica) -> Self {
        let parameters = replica.network().parameters();
        Self {
            grace: Duration(parameters.skew_ms + 2 * parameters.delay_ms),
            hop: Duration(parameters.delay_ms),
            beat: Duration(parameters.delay_ms / 3),
        }
    }
}
