//! Holds the validators' final states to the record.
//!
//! Once the network is quiet, every honest validator holds the opening balances, plus each transfer that
//! had to settle, plus the same choice of those that might.

use crate::{
    Address, Fault, Ledger, Micros, Promise, Summary, ValidatorId, Verdict,
    bytes::{CREDITED, NEXT, Transfer, name},
    doubts::{Doubt, resolve},
    watch::Watch,
};
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

impl Summary {
    /// Judges every promise, given the genesis state and each honest validator's state after the run.
    pub fn judge(
        &self,
        opening: &Ledger,
        finals: impl IntoIterator<Item = (ValidatorId, Ledger)>,
    ) -> Verdict {
        let mut verdict = self.verdict.clone();
        Watch::judge(
            &self
                .merged_watches
                .iter()
                .chain([&self.watch])
                .collect::<Vec<_>>(),
            &mut verdict,
        );
        let mut expected = opening.clone();
        expected.absorb(&self.expected);

        let mut heights = Vec::new();
        let mut sound: Option<(ValidatorId, Ledger)> = None;
        for (validator, ledger) in finals {
            heights.push((validator, ledger.transfers));
            audit(validator, &ledger, self.supply, &mut verdict);
            if sound
                .as_ref()
                .is_some_and(|(_, sound)| sound.cells == ledger.cells)
            {
                continue;
            }

            let chosen = resolve(&self.doubts, &expected, &ledger);
            let is_possible = match &chosen {
                Some(chosen) => {
                    let mut explained = expected.clone();
                    chosen
                        .iter()
                        .for_each(|transfer| explained.settle(transfer));
                    self.compare(validator, &ledger, &explained, &mut verdict)
                }
                None => self.count(validator, &ledger, &expected, &mut verdict),
            };
            if !is_possible {
                continue;
            }

            match &sound {
                None => {
                    if let Some(chosen) = chosen {
                        self.check_detail(opening, &ledger, &chosen, &mut verdict);
                    }
                    sound = Some((validator, ledger));
                }
                Some((other, sound))
                    if sound.transfers == ledger.transfers && !sound.less(&ledger).is_empty() =>
                {
                    let how =
                        format!("validators {other} and {validator} settled different transfers");
                    verdict.violate(Promise::Unique, how);
                }
                Some(_) => {}
            }
        }
        self.check_laggards(&heights, &mut verdict);
        verdict
    }

    /// For a state with too many doubts to work out. Says whether it holds a possible number of transfers.
    ///
    /// The run fails either way, since that state goes unchecked. If the number is possible, the blame is on
    /// whatever left the doubts: payments that were never confirmed, or else rivals.
    fn count(
        &self,
        validator: ValidatorId,
        actual: &Ledger,
        expected: &Ledger,
        verdict: &mut Verdict,
    ) -> bool {
        let plus = |more: fn(&Doubt) -> usize| {
            expected.transfers + self.doubts.iter().map(more).sum::<usize>() as u128
        };
        let has = actual.transfers;
        let least = plus(|doubt| doubt.owed);
        let most = plus(|doubt| doubt.slots.len());
        let promise = match has {
            _ if has < least => self.blame_for(least - has),
            _ if has > most => Promise::Confirmed,
            _ if self.verdict.broken(Promise::Live) => Promise::Live,
            _ => Promise::Unique,
        };
        let how = format!(
            "validator {validator} settled {has} transfers, where {least} to {most} could have"
        );
        verdict.violate_first(
            promise,
            format!("{how}: too many are in doubt to check which"),
        );
        (least..=most).contains(&has)
    }

    /// Reports how `actual` differs from `expected`, and says whether they are the same.
    fn compare(
        &self,
        validator: ValidatorId,
        actual: &Ledger,
        expected: &Ledger,
        verdict: &mut Verdict,
    ) -> bool {
        let differences = actual.less(expected);
        let miscounted: Vec<_> = differences
            .iter()
            .filter(|(_, by)| by[NEXT] != 0)
            .map(|pair| pair.0)
            .collect();

        let mut miscount = |whose: &str, has: u128, should: u128, blame: Option<Promise>| {
            let promise = if has > should {
                Promise::Confirmed
            } else {
                blame.unwrap_or(Promise::Durable)
            };
            verdict.violate(
                promise,
                format!("validator {validator} settled {has} transfers {whose}, not {should}"),
            );
        };
        if self.is_exact() {
            let blame: HashMap<_, _> = self
                .detail
                .blame
                .iter()
                .copied()
                .filter(|_| !miscounted.is_empty())
                .collect();
            for account in &miscounted {
                let has = actual.get(account)[NEXT];
                let should = expected.get(account)[NEXT];
                miscount(
                    &format!("of {}", name(account)),
                    has,
                    should,
                    blame.get(&(**account, has as u64)).copied(),
                );
            }
        } else if !miscounted.is_empty() {
            let whose = format!(
                "in all ({} cells of its fingerprint differ)",
                miscounted.len()
            );
            let blame = self.blame_for(expected.transfers.saturating_sub(actual.transfers));
            miscount(&whose, actual.transfers, expected.transfers, Some(blame));
        }

        // A missing transfer spoils the sums too, and has been reported already.
        for cell in differences.keys().filter(|_| miscounted.is_empty()) {
            let has = actual.get(cell);
            let should = expected.get(cell);
            let how = format!(
                "validator {validator} has {} at {has:?}, not {should:?}",
                name(cell)
            );
            verdict.violate(
                Promise::Conserved,
                format!("{how} (next, credited, debited)"),
            );
        }
        differences.is_empty()
    }

    fn check_detail(
        &self,
        opening: &Ledger,
        ledger: &Ledger,
        chosen: &[Transfer],
        verdict: &mut Verdict,
    ) {
        if !self.is_exact() {
            return;
        }
        // All that is certified in a lower lane ends below a base, so an account can pay in order of sequence.
        let mut settled: Vec<_> = self.detail.transfers.iter().chain(chosen).collect();
        settled.sort_by_key(|transfer| transfer.sequence);
        let thawed: HashSet<_> = (settled.iter())
            .filter_map(|one| one.opens().then_some(one.sender))
            .collect();
        for transfer in unfunded(opening, settled.into_iter()) {
            verdict.violate(
                Promise::Conserved,
                format!("{transfer} settled, but no order of events funds it"),
            );
        }

        // A thawed account has no one cell that a read could be held to.
        let shown = self.detail.shown.iter();
        for (account, shown) in shown.filter(|(account, _)| !thawed.contains(account)) {
            if shown
                .iter()
                .zip(ledger.get(account))
                .any(|(shown, settled)| *shown > settled)
            {
                let how = format!(
                    "a read put {} at {shown:?}, more than ever settled",
                    name(account)
                );
                verdict.violate(Promise::Fresh, how);
            }
        }
    }

    fn check_laggards(&self, heights: &[(ValidatorId, u128)], verdict: &mut Verdict) {
        let Some(most) = heights.iter().map(|(_, height)| *height).max() else {
            return;
        };

        verdict.saw(Promise::Durable, self.expected.transfers as u64);
        for &(validator, height) in heights {
            let suffered = |fault| self.suffered(validator, fault, 0..=Micros::MAX);
            verdict.saw(
                Promise::CatchUp,
                (suffered(Fault::Lag) || suffered(Fault::Crash)).into(),
            );
            verdict.saw(Promise::Amnesia, suffered(Fault::Amnesia).into());
            if height < most {
                let promise = if suffered(Fault::Amnesia) {
                    Promise::Amnesia
                } else {
                    Promise::CatchUp
                };
                verdict.violate(
                    promise,
                    format!(
                        "validator {validator} ended {} transfers behind",
                        most - height
                    ),
                );
            }
        }
    }
}

/// Checks that `ledger` holds the whole supply and no more.
pub(crate) fn audit(validator: ValidatorId, ledger: &Ledger, supply: u64, verdict: &mut Verdict) {
    verdict.saw(Promise::Conserved, 1);
    if ledger.supply != supply.into() {
        let how = format!(
            "validator {validator} holds {}, of a supply of {supply}",
            ledger.supply
        );
        verdict.violate(Promise::Conserved, how);
    }
}

/// Replays `transfers` with no balance ever negative, and returns each sender's first that cannot be.
/// Final balances alone would miss two empty accounts that pay each other.
fn unfunded<'a>(
    opening: &Ledger,
    transfers: impl Iterator<Item = &'a Transfer>,
) -> Vec<&'a Transfer> {
    let mut balances: HashMap<Address, u128> = HashMap::new();
    let mut parked: BTreeMap<Address, VecDeque<&Transfer>> = BTreeMap::new();
    for transfer in transfers {
        parked
            .entry(transfer.sender)
            .or_default()
            .push_back(transfer);

        let mut woken = vec![transfer.sender];
        while let Some(sender) = woken.pop() {
            let Some(queue) = parked.get_mut(&sender) else {
                continue;
            };

            let balance = balances
                .entry(sender)
                .or_insert_with(|| opening.get(&sender)[CREDITED]);
            let Some(next) = queue.pop_front_if(|next| *balance >= next.amount.into()) else {
                continue;
            };
            *balance -= u128::from(next.amount);
            *balances
                .entry(next.recipient)
                .or_insert_with(|| opening.get(&next.recipient)[CREDITED]) +=
                u128::from(next.amount);
            woken.extend([sender, next.recipient]);
        }
    }

    parked
        .values()
        .filter_map(|queue| queue.front().copied())
        .collect()
}
