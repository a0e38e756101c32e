//! Processes that share a folder leave the slot after [a marker](super::marker) to its payment.
//!
//! Whoever marks holds a lock, and keeps changing its file's length. Nothing but speed rests on that, so the others pass one that
//! has stopped. They never pass one that runs, however long it takes.

use super::{
    Payment, Wallet,
    outbox::lock::{Lock, PAUSE},
    outbox_path,
    paid::unsigned,
};
use crate::{Error, Hint};
use std::{convert::Infallible, path::PathBuf, time::Duration};
use tokio::time::{Instant, sleep};

/// How often the holder shows that it runs.
const BEAT: Duration = Duration::from_millis(20);

/// It has stopped once it has not for so long, or for an eighth of the waiter's time.
const STOPPED: Duration = Duration::from_secs(2);

/// Holds `turn`, if there is one, until this is dropped.
pub(super) async fn keep(turn: Option<Lock>) -> Infallible {
    let mut beats = 0_u8;
    loop {
        sleep(BEAT).await;
        beats = beats.wrapping_add(1);
        turn.iter().for_each(|it| it.show(beats));
    }
}

impl Wallet {
    /// Lets another process's marker get its payment signed. Most folders have never paid one.
    pub(super) async fn give_way_to_markers(&self, payments: &[Payment]) -> Result<(), Error> {
        if self.marking_path().exists() {
            self.turn_to_mark(payments).await?;
        }
        Ok(())
    }

    /// Gives none if its holder has stopped, or if all of `payments` are signed already.
    pub(super) async fn turn_to_mark(&self, payments: &[Payment]) -> Result<Option<Lock>, Error> {
        let (path, left) = (self.marking_path(), self.client.time_left());
        let until = Instant::now() + left * 3 / 4;
        // This counts its own pauses, since a stall of the whole machine says nothing of the holder.
        let (mut shown, mut still) = (None, Duration::ZERO);
        let mut asked = Some(payments);
        loop {
            if let Some(turn) = Lock::try_take(&path)? {
                return Ok(Some(turn));
            }
            let is_late = Instant::now() >= until;
            if let Some(asked) = asked.take().or(is_late.then_some(payments)) {
                let asked = asked.to_vec();
                let new = self.transact(move |books| unsigned(&books, &asked));
                if new.await?.is_empty() {
                    return Ok(None);
                }
            }
            let length = path.metadata().ok().map(|it| it.len());
            if std::mem::replace(&mut shown, length) != length {
                still = Duration::ZERO;
            }
            if still >= STOPPED.min(left / 8) {
                return Ok(None);
            }
            if is_late {
                let why = "another process is still paying a marker from this folder";
                return Err(Error::Unanswered(Hint::own(why)));
            }
            sleep(PAUSE).await;
            still += PAUSE;
        }
    }

    fn marking_path(&self) -> PathBuf {
        outbox_path(&self.folder, self.client.network()).with_extension("marking")
    }
}
