//! What must hold of each validator, in every state.

use super::{
    CREDIT, FALSELY_SETTLED, FUNDS, LANES, NO_REFUND, OVERDRAWN, RESERVE, SIGNED_TWICE, SLOTS,
    STAYS_FROZEN, Scenario, Set, Transfer, Verdict, WRONG_SUMS, open, pay,
    rules::{Lock, Validator},
};

impl Scenario {
    /// Judges one validator, given all that is `certified`, and what is `known` to some honest validator.
    pub(super) fn judge(
        &self,
        mut v: Validator,
        certified: Set,
        known: Set,
        has_credit: bool,
    ) -> Verdict {
        if self.has_rivals(certified) {
            return Err(SIGNED_TWICE);
        }
        self.check_sums(&v)?;
        self.check_all_is_paid(v, certified, has_credit)?;
        let mut unsettled = self.members(certified & !v.settled);
        if unsettled.any(|(_, transfer)| transfer.slot() < self.next_in_a_read(&v)) {
            return Err(FALSELY_SETTLED);
        }

        // The liar falls silent, and keeps its certificates. The others catch up with each other.
        self.catch_up(&mut v, known, has_credit)?;
        self.check_refunds(&v)?;
        self.check_thaw(v, certified)?;
        v.rows[v.highest()].balance += 20;
        self.check_thaw(v, certified)
    }

    /// The supply is kept, and the account has been credited with just what its receipts add up to.
    fn check_sums(&self, v: &Validator) -> Verdict {
        let settled = || self.members(v.settled).map(|(_, transfer)| transfer);
        let paid: i8 = settled()
            .filter(|one| !one.opens())
            .map(|one| one.weight)
            .sum();
        let units = settled().filter(|one| one.opens()).count() as i8;
        let received = FUNDS + CREDIT * i8::from(v.has_credit);
        let balances: i8 = v.rows.iter().map(|row| row.balance).sum();
        let agree =
            balances + paid == received && v.rows[v.highest()].credited() == received + units;
        if agree { Ok(()) } else { Err(WRONG_SUMS) }
    }

    /// It can pay every certificate, and ends with the same rows as one that takes them all in order.
    fn check_all_is_paid(&self, mut v: Validator, certified: Set, has_credit: bool) -> Verdict {
        let mut afresh = Validator::new();
        self.catch_up(&mut afresh, certified, has_credit)?;
        self.catch_up(&mut v, certified, has_credit)?;
        if (0..LANES).any(|lane| v.is_open(lane) && v.rows[lane].balance < RESERVE) {
            return Err(OVERDRAWN);
        }
        if v.rows == afresh.rows {
            Ok(())
        } else {
            Err(WRONG_SUMS)
        }
    }

    fn check_refunds(&self, v: &Validator) -> Verdict {
        for lane in (0..v.highest()).filter(|&lane| v.is_open(lane) && !v.is_spent(lane)) {
            let row = v.rows[lane];
            let refund = pay(lane, row.next.into(), row.balance - RESERVE);
            let claims = |one: &Transfer| match one.opens() {
                true => {
                    let is_live =
                        one.weight >= row.debited + RESERVE || v.locks[one.lane][0].has_more;
                    one.lane > lane && v.over(one.lane) == lane && is_live
                }
                false => one.slot() == refund.slot(),
            };
            if refund.count < SLOTS
                && !self.signed.iter().any(claims)
                && !self.accepts(v, refund, None)
            {
                return Err(NO_REFUND);
            }
        }
        Ok(())
    }

    /// The base that a wallet works out for the last lane, knowing all that it signed.
    fn wallets_base(&self, v: &Validator) -> i8 {
        let (lane, row) = (v.highest(), v.rows[v.highest()]);
        let (mut end, mut free) = (row.debited, row.balance - RESERVE);
        for count in row.next.into()..SLOTS {
            let rivals = self.members(self.in_slot((lane, count)));
            let funded: Vec<_> = rivals
                .map(|(_, one)| one.weight)
                .filter(|&amount| amount <= free)
                .collect();
            let Some((lightest, heaviest)) = funded.iter().min().zip(funded.iter().max()) else {
                break;
            };
            (end, free) = (end + heaviest, free - lightest);
        }

        let may_cut =
            |one: &&Transfer| one.opens() && one.lane > lane && one.weight <= row.greatest_base();
        let ends = self.signed.iter().filter(may_cut).map(|one| one.weight + 1);
        ends.fold(end, i8::max) + RESERVE
    }

    /// If the account can afford the wallet's opening, that gets a vote. Then all the rest can be spent, and the withheld
    /// certificates are still paid. Only a lock that has dropped a rival can make it wait for a credit, and not
    /// one in the row's only open slot, if it has kept a funded payment.
    fn check_thaw(&self, mut v: Validator, certified: Set) -> Verdict {
        let opening = open(LANES - 1, self.wallets_base(&v));
        let row = v.rows[v.highest()];
        let (lane, next) = (v.highest(), usize::from(row.next));
        let is_exact = |at: usize, lock: &Lock| {
            at == lane * SLOTS + next
                && self.in_slot((lane, next + 1)) == 0
                && lock.weights().any(|amount| amount <= row.balance - RESERVE)
        };
        let mut locks = v.locks.as_flattened().iter().enumerate();
        let may_wait = locks.any(|(at, lock)| lock.has_more && !is_exact(at, lock))
            && row.balance <= FUNDS + CREDIT;
        if opening.weight > row.greatest_base() || may_wait {
            return Ok(());
        }

        if !self.accepts(&v, opening, None) || !self.apply(&mut v, opening)? {
            return Err(STAYS_FROZEN);
        }
        let rest = pay(LANES - 1, 1, v.rows[LANES - 1].balance - RESERVE);
        if !self.accepts(&v, rest, None) || !self.apply(&mut v, rest)? {
            return Err(STAYS_FROZEN);
        }
        self.catch_up(&mut v, certified, false)
    }
}
