//! Lineups: a quorum counts only among the lives that its batch names. `journal/decisions/lineups.md` has the rules.
//!
//! There is one slot, and two rival transfers. The attacker first picks a *scenario*: which keys lie, how many lives each key
//! has, and the two lineups that it wants certified. Every interleaving of that scenario is then searched.
//!
//! The attacker is given these things for free. Each can only remove refusals, so none hides a fault.
//!
//! - A liar signs every header, and gives every asker an empty report, as a voter in the highest life of its key.
//! - A lineup names just a quorum. It leaves every other seat out, which passes every floor of that seat's key.
//! - An old disk has no locks and no floors. An asker uses what it was told only once it is admitted.
//! - A superseded process never finds out. Lives begin in any order, so a later one may be lower.
//! - Every roster is open from the start, and anybody may use any of them.
//!
//! A doubt is searched only while at most `f` seats are *impaired* at once: see `is_within_bound`.
//!
//! A lock stands for a settled slot too. There are no clocks, since no rule has one.

mod admission;
mod case;
mod scenarios;
mod search;
mod signing;
mod starts;
mod world;

pub use case::{Case, Flaw};

use crate::{Finding, attack};
use search::Search;

impl Case {
    /// Looks for a schedule that completes both quorums: two certificates, or a certificate and a stale read.
    pub fn attack(&self) -> Finding {
        self.search(false)
    }

    /// Whether some schedule admits every life and completes one quorum. That shows that the rules do not just refuse everything.
    pub fn makes_progress(&self) -> bool {
        self.search(true).schedule.is_some()
    }

    fn search(&self, seeks_progress: bool) -> Finding {
        let scenarios = scenarios::all(self);
        let search = |scenario| Search {
            case: self,
            scenario,
            seeks_progress,
        };
        attack::search(&Vec::from_iter(scenarios.iter().map(search)))
    }
}
