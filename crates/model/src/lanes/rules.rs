//! One honest validator: how it votes, settles and adopts locks.

use super::{
    CREDIT, FUNDS, Flaw::*, LANES, OVERDRAWN, RESERVE, SIGNED_TWICE, SLOTS, Scenario, Set,
    Transfer, Verdict,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Row {
    pub next: u8,
    pub debited: i8,
    pub balance: i8,
}

impl Row {
    pub fn credited(self) -> i8 {
        self.debited + self.balance
    }

    pub fn greatest_base(self) -> i8 {
        self.credited() - RESERVE - 1
    }
}

/// Up to two of a slot's transfers, each by its weight, which tells rivals apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lock {
    pub kept: [Option<i8>; 2],
    pub has_more: bool,
}

impl Lock {
    pub fn weights(self) -> impl Iterator<Item = i8> + Clone {
        self.kept.into_iter().flatten()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Validator {
    pub settled: Set,
    /// The transfers that it has voted for on this disk.
    pub voted: Set,
    pub has_credit: bool,
    pub rows: [Row; LANES],
    pub locks: [[Lock; SLOTS]; LANES],
}

impl Validator {
    pub fn new() -> Self {
        let mut new = Self::default();
        new.rows[0].balance = FUNDS;
        new
    }

    pub fn is_open(&self, lane: usize) -> bool {
        lane == 0 || self.rows[lane].next > 0
    }

    /// The highest open lane that is no higher than `lane`.
    pub fn over(&self, lane: usize) -> usize {
        let open = (0..=lane).rfind(|&lower| self.is_open(lower));
        open.expect("lane 0 is open")
    }

    pub fn highest(&self) -> usize {
        self.over(LANES - 1)
    }

    pub fn is_spent(&self, lane: usize) -> bool {
        lane < self.highest() && self.rows[self.over(lane)].balance <= RESERVE
    }

    pub fn credit(&mut self) {
        if !std::mem::replace(&mut self.has_credit, true) {
            self.rows[self.highest()].balance += CREDIT;
        }
    }
}

/// Voting.
impl Scenario {
    /// How far along the row below `lane` the locks may go.
    fn reach(&self, v: &Validator, lane: usize) -> i8 {
        let below = v.over(lane - 1);
        let row = v.rows[below];
        let counts_all = self.has(ReachCountsUnfundedLocks);
        let hides = |lock: Lock| {
            lock.has_more
                && !self.has(ReachOmitsDroppedRivals)
                && !self.has(MergeKeepsTheHeaviestFunded)
        };
        let rivals = if self.has(ReachCountsOnlyTheFirstRival) {
            1
        } else {
            2
        };
        let slots = match self.flaw {
            Some(ReachOmitsLockedPayments) => 0,
            Some(ReachCountsOnlyTheFirstSlot) => 1,
            _ => SLOTS,
        };

        let mut end = if self.has(ReachOmitsWhatSettled) {
            0
        } else {
            row.debited
        };
        let mut free = if counts_all {
            50
        } else {
            row.balance - RESERVE
        };
        for &lock in v.locks[below].iter().skip(row.next.into()).take(slots) {
            let bound = match self.has(DroppedRivalMayBeTheHeaviest) {
                true => lock.weights().max(),
                false => lock.weights().min(),
            };
            let counts = |&amount: &i8| amount <= free || (hides(lock) && Some(amount) == bound);
            let counted = lock.weights().take(rivals).filter(counts);
            let Some((lightest, heaviest)) = counted.clone().min().zip(counted.max()) else {
                break;
            };
            end += heaviest.min(free);
            free -= match self.has(ReachFundsAfterTheHeaviest) {
                _ if hides(lock) => 0,
                true => heaviest,
                false => lightest,
            };
        }

        let unit = i8::from(!self.has(ReachOmitsAnOpeningsUnit));
        let greatest = if counts_all { 50 } else { row.greatest_base() };
        for between in (below + 1..lane).filter(|_| !self.has(ReachOmitsLockedOpenings)) {
            let lock = v.locks[between][0];
            let counted =
                (lock.weights().take(rivals)).filter(|&base| hides(lock) || base <= greatest);
            end = counted
                .map(|base| base.min(greatest) + unit)
                .fold(end, i8::max);
        }
        end
    }

    /// The lowest cut that an opening which is locked above `lane` may make in its row.
    fn ceiling(&self, v: &Validator, lane: usize) -> i8 {
        let row = v.rows[v.over(lane)];
        let above = (lane + 1..LANES).take_while(|&higher| !v.is_open(higher));
        let bases = above.map(|higher| v.locks[higher][0]).flat_map(|lock| {
            lock.weights().filter(move |&base| {
                base >= row.debited + RESERVE
                    || (lock.has_more && !self.has(DroppedOpeningIsNoCeiling))
                    || self.has(PassedOpeningStaysACeiling)
            })
        });
        bases.min().unwrap_or(i8::MAX)
    }

    /// Whether `v` accepts `transfer`. If it comes second in the unsettled part of its run, the first is `before` it.
    pub(super) fn accepts(
        &self,
        v: &Validator,
        transfer: Transfer,
        before: Option<Transfer>,
    ) -> bool {
        let Transfer {
            lane,
            count,
            weight,
        } = transfer;
        let is_free = v.locks[lane][count].weights().all(|kept| kept == weight);
        if !is_free || count != usize::from(v.rows[lane].next) + usize::from(before.is_some()) {
            return false;
        }

        let row = v.rows[v.over(lane)];
        let (end, heeds_ceiling, heeds_credits) = match transfer.opens() {
            true if weight < self.reach(v, lane) + RESERVE => return false,
            true => (
                weight + 1,
                !self.has(NoCeilingForOpenings),
                !self.has(BaseMayPassTheCredits),
            ),
            false => {
                let end = row.debited + before.map_or(0, |first| first.weight) + weight;
                (end, !self.has(NoCeilingForPayments), true)
            }
        };
        (!heeds_credits || end + RESERVE <= row.credited())
            && (!heeds_ceiling || end + RESERVE <= self.ceiling(v, lane))
    }

    pub(super) fn lock(&self, v: &mut Validator, index: usize) -> Verdict {
        let Transfer {
            lane,
            count,
            weight,
        } = self.signed[index];
        v.locks[lane][count].kept[0] = Some(weight);
        v.voted |= 1 << index;
        if self.has_rivals(v.voted) {
            Err(SIGNED_TWICE)
        } else {
            Ok(())
        }
    }
}

/// Settling.
impl Scenario {
    /// Applies a certified transfer if it can, and says whether it did.
    pub(super) fn apply(&self, v: &mut Validator, transfer: Transfer) -> Verdict<bool> {
        let Transfer {
            lane,
            count,
            weight,
        } = transfer;
        let is_late = self.has(LateReceiptIsTakenForARepeat) && lane < v.highest();
        if count != usize::from(v.rows[lane].next) || is_late {
            return Ok(false);
        }

        let cut = v.over(lane);
        let row = v.rows[cut];
        let (from, amount) = match transfer.opens() {
            true => (weight, i8::from(!self.has(OpeningPaysNothing))),
            false => (row.debited, weight),
        };
        if from + amount > row.credited() {
            return Ok(false);
        }
        v.rows[cut].balance = from - row.debited;
        v.rows[lane] = Row {
            next: v.rows[lane].next + 1,
            debited: from + amount,
            balance: row.credited() - from - amount,
        };
        if transfer.opens() {
            v.rows[v.highest()].balance += amount;
        }

        // The highest row may wait for a credit that its voters had. A closed one gets none.
        if (0..v.highest()).any(|closed| v.is_open(closed) && v.rows[closed].balance < 0) {
            return Err(OVERDRAWN);
        }
        v.locks[lane][count] = Lock::default();
        for closed in 0..v.highest() {
            let goes = match self.flaw {
                Some(FailedOpeningIsForgotten) => !v.is_open(closed),
                Some(ClosedLanesLocksAreDropped) => v.is_open(closed),
                _ => false,
            };
            if goes || v.is_spent(closed) {
                v.locks[closed] = Default::default();
            }
        }
        Ok(true)
    }

    /// Settles a `set`. The transfers are in order of slot, so one pass applies all that can be.
    pub(super) fn catch_up(&self, v: &mut Validator, set: Set, has_credit: bool) -> Verdict {
        if has_credit {
            v.credit();
        }
        for (index, transfer) in self.members(set & !v.settled) {
            if !self.apply(v, transfer)? {
                return Err(OVERDRAWN);
            }
            v.settled |= 1 << index;
        }
        Ok(())
    }

    /// The slot that a read which names no lane gives as `next`.
    pub(super) fn next_in_a_read(&self, v: &Validator) -> (usize, usize) {
        let can_pay = |&lane: &usize| v.is_open(lane) && !v.is_spent(lane);
        let oldest = (0..LANES)
            .find(can_pay)
            .filter(|_| !self.has(ReadShowsTheHighestLane));
        let lane = oldest.unwrap_or(v.highest());
        (lane, v.rows[lane].next.into())
    }
}

/// Recovering.
impl Scenario {
    /// Takes on a lock that a peer reports in one slot.
    pub(super) fn adopt(&self, v: &mut Validator, (lane, count): (usize, usize), theirs: Lock) {
        let opens = lane > 0 && count == 0;
        let is_possible = count >= usize::from(v.rows[lane].next) && (v.is_open(lane) || opens);
        if !is_possible || v.is_spent(lane) || (opens && self.has(MergeSkipsOpenings)) {
            return;
        }

        let free = v.rows[lane].balance - RESERVE;
        let ours = &mut v.locks[lane][count];
        for weight in theirs.weights() {
            match ours.kept {
                kept if kept.contains(&Some(weight)) => {}
                [Some(first), Some(second)] => {
                    let kept = self.two_of([first, second, weight], opens, free);
                    *ours = Lock {
                        kept: kept.map(Some),
                        has_more: true,
                    };
                }
                [None, _] => ours.kept[0] = Some(weight),
                [_, None] => ours.kept[1] = Some(weight),
            }
        }
        ours.has_more |= theirs.has_more;
    }

    /// Which two of three rivals a lock keeps, in a row that has so much `free`.
    fn two_of(&self, [first, second, third]: [i8; 3], opens: bool, free: i8) -> [i8; 2] {
        let (lightest, heaviest) = (first.min(second).min(third), first.max(second).max(third));
        if self.has(MergeKeepsTheFirstTwo) {
            [first, second]
        } else if opens && !self.has(MergeDropsTheLightestOpening) {
            [lightest, heaviest]
        } else if self.has(MergeKeepsTheHeaviestFunded) {
            let funded = |amount: &i8| if *amount <= free { *amount } else { 0 };
            [first, std::cmp::max_by_key(second, third, funded)]
        } else if self.has(MergeKeepsOnlyTheHeaviest) {
            [first, if third == heaviest { third } else { second }]
        } else if third == lightest {
            [first, second]
        } else {
            [first + second + third - lightest - heaviest, heaviest]
        }
    }
}
