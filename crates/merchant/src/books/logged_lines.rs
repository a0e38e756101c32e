//! The lines of write-offs, as a send log has them.
//!
//! Restored books do not take a line from the log, since they may yet find its receipts. They only note it. If its slots are
//! written off again, it comes back with its date, and closed if a second key had closed it.

use super::{
    lane_notes::{note, store},
    payout_write::PayoutWrite,
    write_off::{slots_of, stands_for},
};
use crate::{Error, Payout, PayoutKind, Vouched};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The name of those notes among the cursors.
const NAME: &str = "logged lines";

/// `line`, closed if `other` is.
fn closed_as(line: &Payout, other: &Payout) -> Payout {
    Payout {
        vouched_as: line.vouched_as.or(other.vouched_as),
        vouched_by: line.vouched_by.clone().or(other.vouched_by.clone()),
        ..line.clone()
    }
}

/// `settled` without `taken`, if it has all of that.
fn without(settled: &[Range<u64>], taken: &[Range<u64>]) -> Option<Vec<Range<u64>>> {
    let mut rest = settled.to_vec();
    for slots in taken {
        let has_them = |it: &Range<u64>| it.start <= slots.start && slots.end <= it.end;
        let index = rest.iter().position(has_them)?;
        let Range { start, end } = rest[index];
        rest.splice(index..=index, [start..slots.start, slots.end..end]);
    }
    rest.retain(|slots| !slots.is_empty());
    Some(rest)
}

impl PayoutWrite<'_> {
    /// Notes the lines among `logged`, and closes the books' own where those are closed.
    pub(super) async fn recall_lines(&mut self, logged: &[Payout]) -> Result<(), Error> {
        let is_line = |it: &&Payout| it.kind == PayoutKind::WrittenOff && slots_of(it).count() > 0;
        let logged = Vec::from_iter(logged.iter().filter(is_line));
        if logged.is_empty() {
            return Ok(());
        }
        let mut noted: Vec<Payout> = note(&mut self.inner.db, NAME).await?;
        for line in logged {
            match noted.iter_mut().find(|it| it.id == line.id) {
                Some(known) => {
                    *known = closed_as(known, line);
                    known.amount = known.amount.min(line.amount);
                }
                None => noted.push(line.clone()),
            }
        }
        for stored in self.written_off_lines().await? {
            let closes_it = |it: &&Payout| it.id == stored.id && it.vouched_as.is_some();
            if let Some(closed) = noted
                .iter()
                .find(closes_it)
                .filter(|_| stored.is_open_line())
            {
                self.save(Some(&stored), closed_as(&stored, closed));
            }
        }
        store(&mut self.inner.db, NAME, &noted).await
    }

    /// Gives each payout that this write has confirmed in `slots` the date of the noted line that stood for it, and takes its
    /// amount out of that. So no recorded period's total changes.
    pub(super) async fn date_as_written_off(&mut self, slots: &BTreeSet<u64>) -> Result<(), Error> {
        let mut noted: Vec<Payout> = note(&mut self.inner.db, NAME).await?;
        let mut has_changed = false;
        for line in &mut noted {
            // One that was vouched for has been taken out already.
            let is_part = |it: &&Payout| {
                it.vouched_as != Some(Vouched::Paid)
                    && it
                        .sequence
                        .is_some_and(|slot| slots.contains(&slot) && stands_for(line, slot))
            };
            let parts = Vec::from_iter(self.changed().filter(is_part).cloned());
            for part in &parts {
                line.amount = line.amount.saturating_sub(part.amount);
                self.save(Some(part), self.replacing(line, part.clone()));
            }
            if !parts.is_empty() {
                self.inner.entry.payouts.push(line.clone());
                has_changed = true;
            }
        }
        if has_changed {
            store(&mut self.inner.db, NAME, &noted).await?;
        }
        Ok(())
    }

    /// The slots that `line` still stands for. The first in each lane may have left it, with their sums and under its date.
    async fn slots_left_in(&mut self, line: &Payout) -> Result<Vec<Range<u64>>, Error> {
        let mut left = Vec::new();
        for (first, last) in slots_of(line).map(|slots| slots.into_inner()) {
            let holders = self.by_slot(first..last + 1).await?;
            let has_its_date = |it: &Payout| {
                it.confirmed_at.is_some()
                    && [line.confirmed_at, it.written_off_at].contains(&it.confirmed_at)
            };
            let has_left =
                |slot| self.accounts_for(slot) && holders.get(&slot).is_some_and(has_its_date);
            left.extend(
                (first..=last)
                    .find(|&slot| !has_left(slot))
                    .map(|start| start..last + 1),
            );
        }
        Ok(left)
    }

    /// Records again the noted lines whose remaining slots are all among `settled`, and takes those out of it. `holders` are the
    /// payouts that have some of the slots, and the account has `paid` so much in all.
    pub(super) async fn list_again(
        &mut self,
        settled: &mut Vec<Range<u64>>,
        holders: &BTreeMap<u64, Payout>,
        paid: u128,
    ) -> Result<Vec<Payout>, Error> {
        let mut lines = Vec::new();
        for mut line in note::<Vec<Payout>>(&mut self.inner.db, NAME).await? {
            // A receipt that was found since has counted a part of its sum.
            let is_outdated = (holders.iter())
                .any(|(&slot, it)| it.confirmed_at > line.confirmed_at && stands_for(&line, slot));
            let fits = self.treasury.spent + u128::from(line.amount) <= paid;
            let left = self.slots_left_in(&line).await?;
            let is_due = fits && !is_outdated && !left.is_empty();
            if let Some(rest) = without(settled, &left).filter(|_| is_due) {
                *settled = rest;
                line.position = u64::MAX;
                self.save(None, line.clone());
                lines.push(line);
            }
        }
        Ok(lines)
    }
}
