//! Halting and resuming.
//!
//! A send log that has been lost may have held a signature, which a gateway can still use. **So after a loss, signing
//! resumes only behind the opening of a new lane,** which leaves that transfer nothing to spend, **or behind fillers**
//! (`fillers.rs`), which leave it no slot.
//!
//! `lantern merchant halt` is how an operator tells of a restore that the service cannot see. **It counts as a loss unless a
//! witness shows that there was none.** A log in files is judged at the next start (`own_logs.rs`). A table has no witness.

use super::{
    Books,
    lane_notes::{lane_of, note, store},
    payout_write::PayoutWrite,
    sql,
};
use crate::{Error, halt_marks::HaltMark, records::Treasury};
use lantern_protocol::Digest;
use sqlx::AnyConnection;

/// The name under which the books count how often signing has been resumed, among the cursors.
const RESUMES: &str = "resumes";

/// The name under which they note that the command was run, on any machine, since then.
pub(super) const COMMANDED: &str = "halted by command";

const MARKED: &str = "`lantern merchant halt` was run.";

/// What came of an attempt to resume.
pub enum Resuming {
    Done,
    /// An opening that closes this lane must be signed first.
    MustClose(u16),
}

async fn halt_basis(db: &mut AnyConnection) -> Result<String, Error> {
    let resumes: u64 = note(db, RESUMES).await?;
    let reason = sql::only::<Treasury>(db).await?.halted.unwrap_or_default();
    Ok(Digest::of(&[&resumes.to_le_bytes(), reason.as_bytes()]).to_string())
}

impl Books {
    /// Stops all signing, on every instance, until [`Self::resume`].
    pub async fn halt(&self, reason: &str) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.halt(reason);
        write.commit_anyway().await
    }

    /// The same, for the command. With a log in files, it has left a `mark` for the next start to judge.
    pub async fn halt_by_command(
        &self,
        reason: &str,
        mark: Option<&HaltMark>,
    ) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.halt(reason);
        if let Some(mark) = mark {
            store(&mut write.inner.db, &mark.name(), &true).await?;
            store(&mut write.inner.db, COMMANDED, &true).await?;
        } else {
            write.inner.note_unseen_restore().await?;
        }
        write.commit_anyway().await
    }

    /// Tells the present halt, and its reason, from any other.
    pub async fn halt_basis(&self) -> Result<String, Error> {
        halt_basis(&mut *self.readers.acquire().await?).await
    }

    /// Ends the halt, unless it is another than `basis` names.
    pub async fn resume(&self, basis: Option<&str>) -> Result<Resuming, Error> {
        let mut write = self.write_payouts().await?;
        // Whatever is learned next may be a new reason to halt, which the operator has not seen.
        write.needs_every_transfer()?;
        if let Some(basis) = basis
            && basis != halt_basis(&mut write.inner.db).await?
        {
            return Err(Error::Outdated);
        }
        if write.inner.may_have_lost_signature().await? && !write.standing().await?.is_keyless() {
            if write.can_leave_lane().await? {
                return Ok(Resuming::MustClose(lane_of(write.treasury.next_sequence)));
            }
            write.begin_filling().await?;
        }

        let resumes: u64 = note(&mut write.inner.db, RESUMES).await?;
        store(&mut write.inner.db, RESUMES, &(resumes + 1)).await?;
        store(&mut write.inner.db, COMMANDED, &false).await?;
        write.treasury.halted = None;
        self.doubt_slot();
        write.inner.end_halt_for_loss().await?;
        write.commit_anyway().await?;
        self.new_payouts.notify_one();
        Ok(Resuming::Done)
    }
}

impl PayoutWrite<'_> {
    /// Halts if this machine has a mark that the books have not noted. Gives all of its marks.
    pub(super) async fn heed_marks(&mut self) -> Result<Vec<HaltMark>, Error> {
        let Some(log) = &self.inner.turn.log else {
            return Ok(Vec::new());
        };
        let marks = log.halt_marks().await?;
        for mark in &marks {
            if !note::<bool>(&mut self.inner.db, &mark.name()).await? {
                store(&mut self.inner.db, &mark.name(), &true).await?;
                if self.treasury.halted.is_none() {
                    self.halt(MARKED);
                }
            }
        }
        Ok(marks)
    }
}
