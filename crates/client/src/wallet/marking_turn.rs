//! Tasks and processes that share a folder leave the slot after [a marker](super::marker) to its payment.
//!
//! Whoever signs holds a lock, and keeps changing its file's length. Nothing but speed rests on that, so the others pass one that
//! has stopped. They never pass one that runs. But it has made its read before, and so waits only for its marker, which they can send.

use super::{
    Wallet,
    outbox::lock::{Lock, PAUSE},
    outbox_path,
};
use crate::{Error, Hint};
use std::{convert::Infallible, path::PathBuf, time::Duration};
use tokio::{
    sync::MutexGuard,
    time::{sleep, timeout},
};

/// How often the holder shows that it runs.
const BEAT: Duration = Duration::from_millis(20);

/// It has stopped once it has not for so long, or for an eighth of the waiter's timeout. It is stuck once it has signed nothing.
const STOPPED: Duration = Duration::from_secs(2);

/// The length that the holder last showed, and for how long.
#[derive(Default)]
pub(super) struct Watch(Option<u64>, Duration);

/// It has no lock if the holder of that has stopped.
pub(super) struct SigningTurn<'a> {
    lock: Option<Lock>,
    _watch: MutexGuard<'a, Watch>,
}

/// Holds `turn` until this is dropped.
pub(super) async fn keep(turn: SigningTurn<'_>) -> Infallible {
    let mut beats = 0_u8;
    loop {
        sleep(BEAT).await;
        beats = beats.wrapping_add(1);
        turn.lock.iter().for_each(|it| it.show(beats));
    }
}

impl Wallet {
    /// Whether this folder has ever paid a marker. Most have not, and take no turns.
    pub(super) fn has_marked(&self) -> bool {
        self.marking_path().exists()
    }

    /// Gives none if the holder is stuck. While it is not, the folder's own receipts show as much as a new read would.
    pub(super) async fn turn_to_sign(&self) -> Result<Option<SigningTurn<'_>>, Error> {
        let (path, patience) = (self.marking_path(), STOPPED.min(self.read_lasts()));
        let taking = async {
            let mut watch = self.signing.lock().await;
            loop {
                let (lock, length) = (
                    Lock::try_take(&path)?,
                    path.metadata().ok().map(|it| it.len()),
                );
                if lock.is_some() || watch.0 != length {
                    *watch = Watch(length, Duration::ZERO);
                }
                if lock.is_some() || watch.1 >= patience {
                    return Ok(Some(SigningTurn {
                        lock,
                        _watch: watch,
                    }));
                }
                // This counts its own pauses, since a stall of the whole machine says nothing of the holder.
                sleep(PAUSE).await;
                watch.1 += PAUSE;
            }
        };
        let stuck = async {
            let mut last = None;
            loop {
                let tally = self.transact(|books| Ok(books.tally()?)).await?;
                if last.replace(tally) == Some(tally) {
                    return Ok(None);
                }
                sleep(patience).await;
            }
        };
        let waiting = async {
            tokio::select! {
                biased;
                turn = taking => turn,
                stuck = stuck => stuck,
            }
        };
        let why = "another process is still paying a marker from this folder";
        let turn = timeout(self.client.time_left() * 7 / 8, waiting).await;
        turn.map_err(|_| Error::Unanswered(Hint::own(why)))?
    }

    fn marking_path(&self) -> PathBuf {
        outbox_path(&self.folder, self.client.network()).with_extension("marking")
    }
}
