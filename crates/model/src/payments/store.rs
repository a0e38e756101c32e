//! One validator's ledger and locks. Each function models the one of the same name in the validator.

use super::{Account, Flaw, SLOTS, Scenario, TRANSFERS, Transfer};
use crate::{Set, Time, members};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lock {
    /// The locked transfer, and at most one rival. Empty if the slot has no lock.
    pub candidates: Set,
    /// The one that was locked first.
    first: Set,
    /// Whether a third was reported, and dropped.
    has_more: bool,
    issued: Time,
    /// Whether it has had no vote since it was reported. Only a flaw looks at this.
    adopted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    /// The transfers that it knows to be certified. Those not settled are parked.
    pub held: Set,
    pub settled: Set,
    /// The settled transfers that it may vote for again.
    pub votable: Set,
    locks: [Lock; SLOTS],
    /// Eve's lowest unsettled slot that it holds a proof for. Of her two, the lower is her next.
    contested: Option<u8>,
    pub fence: Time,
}

impl Store {
    pub fn balance(&self, account: Account) -> i8 {
        let change = |other: Transfer| {
            other.amount()
                * (i8::from(other.recipient() == account) - i8::from(other.sender() == account))
        };
        Transfer::all_in(self.settled).map(change).sum::<i8>()
            + if account == Account::Eve { 2 } else { 0 }
    }

    pub fn locked(&self) -> Set {
        self.locks.iter().fold(0, |set, lock| set | lock.candidates)
    }

    /// Whether it has dropped a candidate for a slot that is still open.
    pub fn is_incomplete(&self) -> bool {
        self.locks.iter().any(|lock| lock.has_more)
    }

    pub fn is_taken(&self, transfer: Transfer) -> bool {
        self.settled & transfer.rivals() != 0
    }

    fn is_next(&self, transfer: Transfer) -> bool {
        !self.is_taken(transfer)
            && (transfer.predecessors() == 0 || self.settled & transfer.predecessors() != 0)
    }

    /// Locks the longest prefix of `run` that the rules allow, and returns it.
    pub fn accept(&mut self, issued: Time, run: &[Transfer], scenario: &Scenario) -> Set {
        if !self.is_taken(run[0]) && !self.is_next(run[0]) {
            return 0;
        }

        let mut accepted = 0;
        let mut available = self.balance(run[0].sender());
        for &transfer in run {
            let is_accepted = if self.is_taken(transfer) {
                self.votable & transfer.bit() != 0 || scenario.has(Flaw::AnyIdIfSettled)
            } else if self.locks[transfer.slot()].candidates & !transfer.bit() != 0 {
                self.contest(transfer.slot());
                if scenario.has(Flaw::UnlockContested) {
                    self.locks[transfer.slot()] = Lock::default();
                }
                false
            } else {
                available -= transfer.amount();
                available >= 0 && self.lock(transfer, issued)
            };
            if is_accepted {
                accepted |= transfer.bit();
            } else if !scenario.has(Flaw::BitPerTransfer) {
                break;
            }
        }
        accepted
    }

    fn lock(&mut self, transfer: Transfer, issued: Time) -> bool {
        let lock = &mut self.locks[transfer.slot()];
        let issued = match lock.candidates {
            0 => issued,
            _ if issued < lock.issued => 0,
            _ => lock.issued,
        };
        *lock = Lock {
            candidates: transfer.bit(),
            first: transfer.bit(),
            issued,
            ..Lock::default()
        };
        true
    }

    fn contest(&mut self, slot: usize) {
        if Transfer::all_in(self.settled).all(|transfer| transfer.slot() != slot) {
            self.contested = Some(
                self.contested
                    .map_or(slot as u8, |kept| kept.min(slot as u8)),
            );
        }
    }

    /// Takes the receipt for one transfer of a batch, which holds its run from the start.
    pub fn deliver(&mut self, batch: usize, offset: usize, scenario: &Scenario) {
        let start = if scenario.has(Flaw::BareReceipts) {
            offset
        } else {
            0
        };
        let run = &scenario.batches[batch].1[start..=offset];
        self.learn(
            run.iter().fold(0, |set, transfer| set | transfer.bit()),
            scenario,
        );
    }

    pub fn learn(&mut self, certified: Set, scenario: &Scenario) {
        self.held |= certified;
        self.settle(scenario);
    }

    /// Takes every entry of a peer's feed.
    pub fn follow(&mut self, peer: &Self, scenario: &Scenario) {
        self.learn(peer.held, scenario);
        peer.contested
            .into_iter()
            .for_each(|slot| self.contest(slot.into()));
    }

    fn settle(&mut self, scenario: &Scenario) {
        // The transfers are listed so that each comes after all that it can wait for.
        for transfer in Transfer::all_in(self.held) {
            let is_funded = self.balance(transfer.sender()) >= transfer.amount();
            if self.is_next(transfer) && (is_funded || scenario.has(Flaw::SettleUnfunded)) {
                self.settled |= transfer.bit();
                let is_beaten = std::mem::take(&mut self.locks[transfer.slot()]).candidates
                    & !transfer.bit()
                    != 0;
                if !is_beaten || scenario.has(Flaw::VoteForTheWinner) {
                    self.votable |= transfer.bit();
                }
                self.contested
                    .take_if(|slot| usize::from(*slot) == transfer.slot());
            }
        }
        self.revisit();
    }

    /// Two rivals in a lock are a proof, once it comes to the front.
    fn revisit(&mut self) {
        if let Some(slot) = self.locks[..2]
            .iter()
            .position(|lock| lock.candidates.count_ones() > 1)
        {
            self.contest(slot);
        }
    }

    /// Whether the sender of `transfer` has its next slot contested.
    pub fn is_frozen(&self, transfer: Transfer) -> bool {
        let next = u8::from(self.is_taken(Transfer::ToMia));
        transfer.sender() == Account::Eve && self.contested == Some(next)
    }

    /// The locks of `sender` that are not dormant.
    pub fn live_locks(&self, sender: Account) -> Vec<Transfer> {
        let mut ahead = *self;
        let firsts = self
            .locks
            .iter()
            .flat_map(|lock| Transfer::all_in(lock.first));
        let is_live = |&transfer: &Transfer| {
            let is_live = ahead.is_next(transfer) && ahead.balance(sender) >= transfer.amount();
            ahead.settled |= transfer.bit();
            is_live
        };
        firsts
            .filter(|transfer| transfer.sender() == sender)
            .take_while(is_live)
            .collect()
    }

    /// Whether round one of a read still waits for the lock on `transfer`.
    pub fn is_waited_for(&self, transfer: Transfer, scenario: &Scenario) -> bool {
        let is_live =
            scenario.has(Flaw::WaitForDormant) || !self.live_locks(transfer.sender()).is_empty();
        !self.is_taken(transfer) && !self.is_frozen(transfer) && is_live
    }

    /// Adopts a peer's report: all the locks of each account that has one issued by `through`.
    pub fn adopt_report(&mut self, peer: &Self, through: Time, scenario: &Scenario) {
        let is_shown = |lock: &&Lock| !(lock.adopted && scenario.has(Flaw::HideAdopted));
        for locks in [&peer.locks[..2], &peer.locks[2..]] {
            if locks
                .iter()
                .any(|lock| lock.candidates != 0 && lock.issued <= through)
            {
                let reported = locks
                    .iter()
                    .filter(is_shown)
                    .flat_map(|lock| [lock.first, lock.candidates]);
                reported
                    .flat_map(members)
                    .for_each(|index| self.adopt(TRANSFERS[index], scenario));
            }
        }

        if !scenario.has(Flaw::IgnoreOthersDrops) {
            for (ours, theirs) in self.locks.iter_mut().zip(&peer.locks) {
                ours.has_more |= theirs.has_more && ours.candidates != 0;
            }
        }
        self.settle(scenario);
    }

    pub fn adopt(&mut self, transfer: Transfer, scenario: &Scenario) {
        let exists = transfer.sender() == Account::Eve || self.balance(Account::Mia) > 0;
        let is_dropped = scenario.has(Flaw::DropDeepLocks) && !self.is_next(transfer);
        if self.is_taken(transfer) || !exists || is_dropped {
            return;
        }
        let lock = &mut self.locks[transfer.slot()];
        if lock.candidates == 0 {
            *lock = Lock {
                candidates: transfer.bit(),
                first: transfer.bit(),
                adopted: true,
                ..Lock::default()
            };
        }

        lock.issued = 0;
        if (lock.candidates | transfer.bit()).count_ones() > 2 {
            lock.has_more = !scenario.has(Flaw::DropInSilence);
        } else if !scenario.has(Flaw::AdoptFirst) {
            lock.candidates |= transfer.bit();
        }
        if lock.first != transfer.bit() {
            self.contest(transfer.slot());
        }
    }
}
