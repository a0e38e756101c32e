//! Ending the doubt about a payout whose slot was written off: by its receipt, or on an operator's word.
//!
//! The books have counted that slot's money already, in the write-off's line. So a payout that proves paid takes its
//! amount out of that line, and the balance stays as the network has it, whatever anyone says.

use super::{Books, payout_write::PayoutWrite, sql, write_off::stands_for};
use crate::{Error, Payout, PayoutStatus, Vouched};
use lantern_protocol::{Millis, Reference, Transfer};
use std::collections::HashMap;

/// Picks the payouts of which nobody knows whether they were paid.
pub const IN_DOUBT: &str =
    "confirmed_at IS NULL AND status = 'signed' AND written_off_at IS NOT NULL";

impl Books {
    /// Records the word of the API key `voucher` that all of `ids` were paid, or that none was. It takes all or none.
    pub async fn vouch(
        &self,
        ids: &[Reference],
        voucher: &str,
        word: Vouched,
    ) -> Result<Vec<Payout>, Error> {
        let mut write = self.write_payouts().await?;
        write.needs_every_transfer()?;
        let found = write.by_id(ids).await?;
        let lines = write.written_off_lines().await?;
        let call_offs = Vec::from_iter(ids.iter().copied().map(Payout::counterpart));
        let call_offs = write.by_id(&call_offs).await?;

        let mut answers = Vec::new();
        for id in ids {
            let payout = write.latest(*id).or(found.get(id)).cloned();
            let payout = payout.ok_or(Error::NotFound("payout"))?;
            payout.needs_second_key(voucher)?;
            let call_off = call_offs.get(&Payout::counterpart(*id));
            if word == Vouched::Unpaid && write.take_word(&payout, call_off).await? {
                answers.push(payout);
                continue;
            }
            answers.push(write.vouch(payout, voucher, word, &lines)?);
        }
        write.commit().await?;
        Ok(answers)
    }
}

impl PayoutWrite<'_> {
    fn vouch(
        &mut self,
        payout: Payout,
        voucher: &str,
        word: Vouched,
        lines: &[Payout],
    ) -> Result<Payout, Error> {
        let refusal = |why: &str| {
            Error::Invalid(format!("Nothing was recorded: payout {} {why}.", payout.id))
        };
        let vouched = Payout {
            vouched_as: Some(word),
            vouched_by: Some(voucher.into()),
            ..payout.clone()
        };
        if payout.is_open_line() && word == Vouched::Unpaid {
            self.save(Some(&payout), vouched.clone());
            return Ok(vouched);
        }
        let Some(slot) = payout.slot_in_doubt() else {
            let is_paid = payout.status == PayoutStatus::Confirmed;
            if payout.vouched_as.or(is_paid.then_some(Vouched::Paid)) != Some(word) {
                return Err(refusal("is not written off, or has been decided otherwise"));
            }
            // The first request may have crashed between its commit and its entry.
            self.inner.entry.payouts.push(payout.clone());
            return Ok(payout);
        };
        // A restore brings back the doubt, but not the write-off.
        if !self.accounts_for(slot) {
            return Err(Error::CatchingUp);
        }

        let after = match word {
            Vouched::Paid => {
                if !self.unlist(lines, slot, payout.amount) {
                    return Err(refusal(
                        "is for more than is left of the sum that was written off",
                    ));
                }
                // It takes the line's date, so that no period's total changes.
                let paid = Payout {
                    confirmed_at: payout.written_off_at,
                    ..vouched.moved_to(PayoutStatus::Confirmed)
                };
                self.taken_from(lines, slot, paid)
            }
            Vouched::Unpaid => Payout {
                resolved_below: Some(slot + 1),
                ..vouched.released()
            },
        };
        self.save(Some(&payout), after.clone());
        Ok(after)
    }

    /// Confirms each payout in doubt that is among `certified`, whose slots the books have counted.
    ///
    /// A rival's receipt frees none, since whoever signed that may have paid it in another slot that was written off.
    pub(super) async fn confirm_late(
        &mut self,
        certified: &[(Transfer, Millis)],
    ) -> Result<Vec<u64>, Error> {
        let slots: Vec<_> = certified.iter().map(|(it, _)| it.sequence).collect();
        let column = format!("{IN_DOUBT} AND sequence");
        let doubted: Vec<Payout> = sql::find_numbered(&mut self.inner.db, &column, &slots).await?;
        let mut proved = Vec::new();
        if doubted.is_empty() {
            return Ok(proved);
        }

        let lines = self.written_off_lines().await?;
        let certified: HashMap<_, _> = certified.iter().copied().collect();
        for payout in doubted {
            let slot = payout.sequence.expect("it was found by its slot");
            if let Some(&issued) = certified.get(&payout.transfer(self.treasury.id, slot)) {
                self.unlist(&lines, slot, payout.amount);
                let after = Payout {
                    confirmed_at: payout.written_off_at,
                    made_at: Some(issued),
                    ..payout.moved_to(PayoutStatus::Confirmed)
                };
                self.save(Some(&payout), self.taken_from(&lines, slot, after));
                proved.push(slot);
            }
        }
        Ok(proved)
    }

    pub(super) async fn written_off_lines(&mut self) -> Result<Vec<Payout>, Error> {
        let clause = "WHERE kind = 'written_off' AND kind <> 'withdrawal'";
        Ok(sql::select(&mut self.inner.db, clause, &[]).await?)
    }

    /// Takes `amount` out of what has stood for `slot`: one of `lines`, or else the opening figures. Says whether that
    /// had so much.
    pub(super) fn unlist(&mut self, lines: &[Payout], slot: u64, amount: u64) -> bool {
        let Some(line) = lines.iter().find(|line| stands_for(line, slot)) else {
            let taken = self.treasury.opening_spent.min(amount.into());
            self.treasury.opening_spent -= taken;
            self.treasury.spent -= taken;
            return taken == u128::from(amount);
        };
        let line = self.latest(line.id).unwrap_or(line).clone();
        let rest = Payout {
            amount: line.amount.saturating_sub(amount),
            ..line.clone()
        };
        self.save(Some(&line), rest);
        amount <= line.amount
    }
}
