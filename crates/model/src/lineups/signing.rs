//! Votes and barriers (rule 4).

use super::{
    Flaw,
    search::Search,
    world::{Process, State, Step},
};

impl Search<'_> {
    /// Whether a lineup passes every floor of `me`, who has no lock on the rival. A barrier is of use to the attacker only if
    /// its signer knows nothing of the transfer.
    pub fn accepts(&self, me: &Process, seat: usize, which: usize) -> bool {
        let passes = match self.case.flaw {
            Some(Flaw::IgnoresFloors | Flaw::VotesInAnyLife) => true,
            Some(Flaw::BarriersIgnoreLineups) if which == 1 => true,
            _ => (0..self.case.n).all(|other| {
                other == seat || self.scenario.lineups[which].lives[other] >= me.floors[other]
            }),
        };
        passes && me.locks & 1 << (1 - which) == 0
    }

    /// The vote rule: its own life, every floor, and no lock on the rival.
    pub fn sign(&self, state: &State, p: usize, next: &mut Vec<(Step, State)>) {
        let ((seat, life), me) = (self.scenario.processes[p], &state.processes[p]);
        for (which, lineup) in self.scenario.lineups.iter().enumerate() {
            let is_barrier = self.case.read && which == 1;
            let is_wanted = lineup.needs & !state.signed[which] & 1 << seat != 0;
            if !is_wanted || (is_barrier && state.signed[0] != self.scenario.lineups[0].needs) {
                continue;
            }
            if lineup.lives[seat] == life && self.accepts(me, seat, which) {
                let mut after = *state;
                after.signed[which] |= 1 << seat;
                after.processes[p].locks |= u8::from(!is_barrier) << which;
                next.push((Step::Sign(p, which), after));
            }
        }
    }
}
