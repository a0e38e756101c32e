//! Handing seats over to new keys (invariant 13).
//!
//! A roster that changes keys makes a new *committee*. A batch names one, and only its keys' votes count there. So do barriers,
//! the results of reads and signatures on states. A key that the genesis lacks is a *newcomer*, and one that has lost its seat is *retired*.
//!
//! 1. A validator signs only in the newest committee that it has logged as open. So logging an opening *closes* all earlier
//!    ones. Its locks go on as they were.
//! 2. It knows a caller only by that committee. So it reports to a newcomer only once it has closed all that came before the
//!    newcomer's. It then reports every lock, whatever the fence.
//! 3. A newcomer starts by recovering, as if its predecessor's votes were its own. Only in that first recovery, which is its
//!    *handover*, may it count `2f + 1` voters of the committee before its own, its predecessor included.
//! 4. Any other recovery or doubt counts the newest committee, and does not end while a change of keys is final and not open.
//! 5. No count mixes two committees. When a validator turns to another, it forgets what came from each seat that differs.
//!
//! # Why that is safe
//!
//! Each committee has at most `f` hostile keys. Let a quorum of *seats* ever certify a transfer in some committee. Then whoever
//! honestly votes from one of those seats in a later committee has its lock, or has settled it. A key that stayed had voted
//! before it moved on, by 1. A newcomer heard from `2f + 1` seats of one committee, which was no earlier. `f + 1` of those are in
//! the quorum, and one of them is honest. By 2 it had closed the transfer's committee, so by induction it reported the lock, or
//! had the certificate in its feed. Any later quorum shares `f + 1` seats with the first, and one is honest. So no rival is certified.
//!
//! The same count gives a newcomer every state that can become a checkpoint in an earlier committee, and joining moves its undo
//! horizon past those.
//!
//! # Across a lost disk
//!
//! A validator may forget that it has moved on, and what it signed there. But a quorum had then signed for that opening, each
//! after logging that the roster was final. So one of any `2f + 1` reports from the committee before says so, and by 4 it waits
//! until it has logged the opening again. It then counts the newest committee, where `recovery.rs` applies unchanged.

use crate::{Safety, WallTime, recovery::Loss};
use lantern_protocol::{Committee, Invalid, Readiness, ValidatorId, wire::RequestError};
use std::sync::Arc;

/// Whom a validator takes for its peers.
#[derive(Debug)]
pub(crate) struct Peers {
    committee: Arc<Committee>,
    /// Whether a handover counts the committee before its own.
    asks_predecessors: bool,
}

impl Peers {
    pub fn new(committee: &Arc<Committee>) -> Self {
        Self {
            committee: committee.clone(),
            asks_predecessors: true,
        }
    }
}

impl Safety {
    /// The newest open committee. It signs in no other.
    pub fn committee(&self) -> &Committee {
        self.rosters.committee()
    }

    /// The committee whose keys it means by each seat, in all that it sends and is given. Only a handover's is not the newest.
    pub fn peers(&self) -> &Committee {
        &self.peers.committee
    }

    /// Whether `seat` means this validator, and not its predecessor or successor.
    pub fn is_me(&self, seat: ValidatorId) -> bool {
        seat == self.me && self.sits_in(self.peers())
    }

    /// Whether its key is in the newest open committee.
    pub fn is_seated(&self) -> bool {
        self.sits_in(self.committee())
    }

    /// Whether the genesis lacks its key.
    pub fn is_newcomer(&self) -> bool {
        !self.sits_in(self.network.founders())
    }

    /// Whether its seat has gone to another key.
    pub fn is_retired(&self) -> bool {
        !self.is_seated() && self.rosters.committees().iter().any(|it| self.sits_in(it))
    }

    /// Whether it is a newcomer that has never voted, on a log that is known to be whole.
    pub fn is_taking_over(&self) -> bool {
        self.recovery.state.loss == Loss::Inherited
    }

    /// Whether it means by `peer` a key that has lost its seat.
    pub fn has_retired(&self, peer: ValidatorId) -> bool {
        self.peers().key(peer) != self.committee().key(peer)
    }

    pub(crate) fn sits_in(&self, committee: &Committee) -> bool {
        committee.key(self.me) == Some(&self.key.address())
    }

    /// Rule 1: whether it may sign in the committee with this `number`.
    pub fn check_serves(&self, number: u16) -> Result<(), RequestError> {
        match number == self.committee().number() && self.is_seated() {
            true => Ok(()),
            false => Err(Invalid::Committee.into()),
        }
    }

    /// Rule 2: the locks that `asker` must be told of are those from batches issued by this time.
    pub(crate) fn owed_through(&self, asker: ValidatorId, fence: WallTime) -> WallTime {
        match self.peers().key(asker) == self.network.founders().key(asker) {
            true => fence,
            false => WallTime(u64::MAX),
        }
    }

    /// Rule 3: the committee before its own, if it may count that.
    fn predecessors(&self) -> Option<&Arc<Committee>> {
        let before = self.rosters.committees().iter().nth_back(1)?;
        (self.is_taking_over() && self.is_seated() && !self.sits_in(before)).then_some(before)
    }

    /// Rules 3 and 4: whether reports from its [peers](Self::peers) can end a recovery or a doubt.
    pub(crate) fn may_count_peers(&self) -> bool {
        let mut countable = self
            .predecessors()
            .into_iter()
            .chain([self.rosters.committee()]);
        self.is_seated()
            && !self.rosters.is_handing_over()
            && countable.any(|it| it.number() == self.peers().number())
    }

    /// Chooses which committee a handover counts: the one before its own, or its own. Either is safe.
    pub fn ask_predecessors(&mut self, asks_predecessors: bool) {
        self.peers.asks_predecessors = asks_predecessors;
    }

    fn due_peers(&self) -> &Arc<Committee> {
        let predecessors = self.predecessors().filter(|_| self.peers.asks_predecessors);
        predecessors.unwrap_or(self.rosters.committee())
    }

    /// Whether it is due to turn to another committee.
    pub fn must_reseat(&self) -> bool {
        self.due_peers().number() != self.peers().number()
    }

    /// Rule 5: turns to that committee. Returns the seats that now mean other keys, which the caller must forget too.
    pub fn reseat(&mut self) -> Vec<ValidatorId> {
        let due = self.due_peers().clone();
        let seats = due.differences(self.peers());
        self.note_keepers();
        self.peers.committee = due;
        for &seat in &seats {
            self.recovery.forget(seat);
            self.takeovers.forget_answer(seat);
            self.ballots.forget(seat);
            self.tenancy.forget_answer(seat);
            self.inheritance.heard.remove(&seat);
        }
        seats
    }

    /// Its word that it has caught up.
    pub fn sign_readiness(&self, now: WallTime) -> Readiness {
        Readiness::new(&self.network, &self.key, now.0)
    }
}
