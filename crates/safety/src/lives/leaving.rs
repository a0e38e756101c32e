//! Leaving life 0, on a network that began under the older rules. Those let a twin go unnoticed, and it would share that life.
//!
//! An ordinary new life gives no vote until `r` voters have reported, and `f` liars could stop payments by not reporting. So a
//! process that voted as version 2 opened takes a *name* in place of a life, and votes all along.
//!
//! 1. Once `n - f - 1` peers have shown it no other claim, it claims a random life below all that a start can pick.
//! 2. It signs under that name, and under life 0 too, until `r` voters have raised their floors and reported.
//! 3. It takes on their locks, as any new life does. It has then *left*.
//!
//! Its store is whole, so the name adds no history to the seat: until 3, the seat is just as safe as it was in life 0. From then on
//! the argument in `lives.rs` holds for it. A twin that wakes later signs only void votes, and by 1 takes no name. Any real life
//! outranks every name, so no name undoes an admission.
//!
//! What is left is a twin that passed 1 at the same time, and drew the higher name. But then each of the two had a quorum that knew
//! nothing of the other, and could have certified a rival at that moment, in life 0, whatever the rules did next.

use super::own::FIRST_LIFE;
use crate::{Instant, Safety};
use lantern_protocol::{Life, wire::Phase};

/// Whether `life` is only a name, which its process takes while it goes on voting.
pub fn is_name(life: Life) -> bool {
    life.generation() == 0 && life.number() < FIRST_LIFE
}

impl Safety {
    /// Whether it has yet to take on what another process may have signed in life 0. It votes meanwhile.
    pub fn is_leaving_life_0(&self) -> bool {
        self.lives.own.state.is_leaving && self.is_admitted()
    }

    /// Step 1, if that is due.
    pub fn try_take_name(&mut self) {
        let is_due = self.is_leaving_life_0() && self.life() == Some(Life::ZERO);
        if is_due && self.phase() == Phase::Voting && self.has_denials() {
            let number = self.lives.own.draw(1..FIRST_LIFE);
            let name = Life::new(0, number).expect("it is below every other life");
            self.lives.own.state.admitted = Some(self.sign(name));
            self.log_life();
            self.lives.own.claimed_by = self.wal.end();
        }
    }

    /// Step 3. Another process may have signed ballots up to `closed_turn`.
    pub(super) fn end_leaving(&mut self, now: Instant, closed_turn: u64) {
        let state = &mut self.lives.own.state;
        (state.is_leaving, state.closed_turn) = (false, closed_turn);
        self.log_life();
        self.forget_cast_ballots();
        self.chain.inherit(now);
    }
}
