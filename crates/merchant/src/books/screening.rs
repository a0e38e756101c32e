//! What waits for the screen's word (`../screening.rs`), and what comes of that. `deposit_states.rs` has a deposit's states.
//!
//! **[`PayoutWrite::divert_unscreened`] stands before every signature.** A payout that waits is `unsigned` with a problem.
//! One that is refused is called off, so the refusal is as final as any cancellation.

use super::{
    Books, Loss, Write, lane_notes::note, payout_write::PayoutWrite, sql, twins::discovered_like,
};
use crate::{
    Error, Payout, PayoutKind, PayoutStatus,
    records::{DepositStatus, Payment, Screening},
};
use std::collections::HashSet;

/// The mark of the last start: twice its time, and one more if it had a screen. So it outlasts a restore.
pub(super) const SCREEN: &str = "screen at start";

/// The problem of a payout that waits for the screen.
const UNSCREENED: &str = "the screen has yet to allow it";

/// That of one which it has refused.
const REFUSED: &str = "refused";

/// Picks the payouts that wait.
pub const WAITING_PAYOUTS: &str =
    "confirmed_at IS NULL AND status = 'unsigned' AND screening = 'waiting'";

/// Picks the deposits that do, in the words of a partial index.
pub const WAITING_DEPOSITS: &str = "deposit_status <> 'allowed' AND deposit_status = 'waiting'";

impl Books {
    /// Lets go or calls off each payout that still waits, as the screen allows it or not. With no word, there is no screen.
    pub async fn note_screened_payouts(
        &self,
        verdicts: &[(Payout, Option<bool>)],
    ) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.needs_every_transfer()?;
        let ids = Vec::from_iter(verdicts.iter().map(|(it, _)| it.id));
        let mut found = write.by_id(&ids).await?;
        found.retain(|_, it| it.screening == Some(Screening::Waiting));
        let waiting = Vec::from_iter(found.values().cloned());
        let discovered = discovered_like(&mut write.inner.db, &waiting).await?;
        for (asked, word) in verdicts {
            // After a loss, its key may have been used for other terms.
            let is_same = |it: &Payout| it.is_paid_by(&asked.transfer(self.config.account, 0));
            let Some(payout) = found.remove(&asked.id).filter(is_same) else {
                continue;
            };
            if *word != Some(false) {
                let screening = word.map(|_| Screening::Allowed);
                write.save(
                    Some(&payout),
                    Payout {
                        screening,
                        ..payout.clone()
                    },
                );
            } else if !write.hold_if_paid(&payout, &discovered)
                && !write.is_planned_by_another(&payout).await?
            {
                // What may have been paid is never called refused.
                write.refuse(&payout).await?;
            }
        }
        write.commit().await
    }

    /// The same, for deposits. Gives the ids of those that must wait on, since the books may lack a refund of theirs.
    pub async fn note_screened_deposits(
        &self,
        verdicts: &[(Payment, Option<bool>)],
    ) -> Result<HashSet<String>, Error> {
        let mut write = self.write().await?;
        let known_from = write.refunds_known_from().await?;
        let (due, early): (Vec<_>, Vec<_>) =
            (verdicts.iter()).partition(|(it, _)| it.made_at >= known_from);
        if due.is_empty() {
            write.rollback().await?;
        } else {
            let unasked = (!write.is_screened()).then_some(true);
            let verdict =
                |(it, word): &(Payment, Option<bool>)| Some((it.id.clone(), word.or(unasked)?));
            write
                .judge_deposits(due.into_iter().filter_map(verdict).collect())
                .await?;
            write.commit().await?;
        }
        Ok(early.iter().map(|(it, _)| it.id.clone()).collect())
    }

    /// Credits the held deposit with `id`, unless that is done.
    pub async fn release(&self, id: &str) -> Result<(), Error> {
        let mut write = self.write().await?;
        let known_from = write.refunds_known_from().await?;
        let found: Vec<Payment> = sql::find(&mut write.db, "id", &[id]).await?;
        let payment = found.first().ok_or(Error::NotFound("payment"))?;
        let refusal = match payment.deposit_status {
            Some(DepositStatus::Allowed | DepositStatus::Released) => return write.commit().await,
            Some(DepositStatus::Held | DepositStatus::Waiting) if payment.made_at < known_from => {
                return Err(Error::CatchingUp);
            }
            Some(DepositStatus::Held) => {
                if write
                    .forgotten_refunds_of(&found)
                    .await?
                    .leaves_whole(payment)
                {
                    write.record_yes(&found).await?;
                    return write.commit().await;
                }
                "Some of this deposit is refunded, or a refund of it is pending."
            }
            Some(DepositStatus::Waiting) => "This deposit is not held. It waits for the screen.",
            Some(DepositStatus::Kept) => "This deposit has been kept. It can only be refunded.",
            Some(DepositStatus::Refunded) => "This deposit has been refunded.",
            None => "This payment is not held.",
        };
        Err(Error::Invalid(refusal.into()))
    }
}

impl Write<'_> {
    /// Whether this instance has a screen, or else the one that started last. So while instances restart in turn to gain
    /// one, the others let nothing past it.
    pub(super) fn is_screened(&self) -> bool {
        self.books.config.screen.is_some() || self.totals.screened_since.is_some()
    }

    /// Whether a new deposit must wait. Once a screen has gone, books that have gone back may meet one that it held, and
    /// that was refunded.
    pub(super) async fn makes_deposits_wait(&mut self) -> Result<bool, Error> {
        // A log that is awaited may be the only one that knows of the screen.
        if self.awaits_instances() && self.books.memory().has_seen_screen {
            return Ok(true);
        }
        if self.is_screened() || self.totals.unscreened_since.is_none() {
            return Ok(self.is_screened());
        }
        let loss = Loss::read(&mut self.db).await?;
        Ok(loss.is_some_and(|it| !it.is_reconciled) || !self.knows_every_refund().await?)
    }

    /// Notes whether this instance, which is starting, has a screen, unless there never was one. A command is no instance.
    pub(super) async fn note_screen(&mut self) -> Result<(), Error> {
        let never_was = !self.is_screened() && self.totals.unscreened_since.is_none();
        if never_was || self.books.instance.is_none() {
            return Ok(());
        }
        // An instance that has not seen the screen would let deposits past it after a restore. A table brings it back at once.
        let is_new = self.books.config.screen.is_some() && self.totals.screened_since.is_none();
        if is_new && self.books.watcher.is_some() {
            self.await_others().await?;
        }
        let last: u64 = note(&mut self.db, SCREEN).await?;
        let mark = self.now.max(last / 2 + 1) * 2 + u64::from(self.books.config.screen.is_some());
        self.raise(SCREEN, mark.into()).await
    }

    /// Follows the mark [`SCREEN`], which has risen to `mark`.
    pub(super) fn heed_screen(&mut self, mark: u128) {
        let time = (mark / 2) as u64;
        if mark % 2 == 1 {
            self.totals.screened_since.get_or_insert(time);
        } else {
            self.totals.screened_since = None;
            self.totals.unscreened_since = Some(time);
        }
    }
}

impl PayoutWrite<'_> {
    fn lacks_yes(&self, payout: &Payout) -> bool {
        self.inner.is_screened()
            && matches!(payout.kind, PayoutKind::Withdrawal | PayoutKind::Refund)
            && payout.screening != Some(Screening::Allowed)
    }

    /// Has `payout` wait, if nothing but the screen holds it up. Otherwise it does not.
    pub(super) fn place_with_screen(&self, payout: &mut Payout) {
        payout.problem.take_if(|problem| problem == UNSCREENED);
        payout.screening.take_if(|it| *it == Screening::Waiting);
        let is_due = payout.status == PayoutStatus::Unsigned && payout.problem.is_none();
        if is_due && self.lacks_yes(payout) {
            payout.problem = Some(UNSCREENED.into());
            payout.screening = Some(Screening::Waiting);
        }
    }

    /// Sends to the screen those of `run` that lack its yes. If it says that there were any, none of `run` may be signed.
    pub(super) async fn divert_unscreened(&mut self, run: &[Payout]) -> Result<bool, Error> {
        let unscreened = Vec::from_iter(run.iter().filter(|it| self.lacks_yes(it)));
        for payout in &unscreened {
            self.save(Some(payout), payout.moved_to(PayoutStatus::Unsigned));
        }
        if !unscreened.is_empty() {
            self.give_up_plan().await?;
        }
        Ok(!unscreened.is_empty())
    }

    async fn refuse(&mut self, payout: &Payout) -> Result<(), Error> {
        let cancelling = self.call_off(payout).await?;
        let refused = Payout {
            screening: Some(Screening::Refused),
            ..cancelling.held_in(cancelling.status, REFUSED)
        };
        self.save(Some(&cancelling), refused);
        Ok(())
    }
}
