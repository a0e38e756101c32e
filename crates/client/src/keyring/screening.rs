//! Screening. A hold is only a row of the inbox, which an old copy lacks, and a deposit can be spent before any stream has come
//! to it. So a keyring with a hook spends what it knows to have passed, and never merely what it does not know to be held.

use super::{
    Deposit, Keyring, Screened, Shared, carried, deposits::deposit, follow::POLL, inbox, lock,
};
use crate::{Client, Error, Hint, History, ScreenError};
use futures_util::{StreamExt as _, stream};
use lantern_protocol::{MAX_BATCH, Slot};
use lantern_wallet_rules::PATIENCE;
use std::sync::Arc;
use tokio::time::{sleep, timeout};

/// How many deposits the hook is asked about at once, and before their verdicts are stored.
const ASKED_AT_ONCE: usize = 32;
const ASKED_IN_A_PASS: usize = 256;

/// Which deposits to screen.
#[derive(Clone, Copy)]
enum Due {
    /// The next that have never been screened, up to this id.
    New(u64),
    /// Some on which the hook has failed.
    Unanswered,
}

/// What came of screening some deposits.
#[derive(Default)]
pub(super) struct Pass {
    /// Whether any had never been screened.
    pub has_new: bool,
    pub has_verdict: bool,
    /// Why the hook gave none on one of them.
    pub failure: Option<ScreenError>,
}

impl Shared {
    async fn reload_held(self: &Arc<Self>) -> Result<(), Error> {
        let shared = self.clone();
        let load = move |db: &_| inbox::held_sums(db).map(|it| *lock(&shared.held) = it);
        self.inbox.run(load).await
    }
}

impl Keyring {
    /// The deposits that [screening](Self::with_screen) has kept out of the stream. Their accounts cannot spend them.
    pub async fn held(&self) -> Result<Vec<Deposit>, Error> {
        let (held, table) = (
            self.shared.inbox.run(inbox::held).await?,
            self.table().await?,
        );
        let listed = table.read();
        Ok(held.into_iter().map(|it| deposit(&listed, it)).collect())
    }

    /// Lets the held deposit in `slot` into the stream. Says whether there was one.
    pub async fn release(&self, slot: Slot) -> Result<bool, Error> {
        let shared = self.shared.clone();
        // It ends even if its caller goes. The money is free only once the release is on disk.
        let release = tokio::spawn(async move {
            let released = shared.inbox.run(move |db| inbox::release(db, slot)).await?;
            if released.is_some() {
                shared.reload_held().await?;
            }
            Ok(released.is_some())
        });
        release.await.expect("a transaction does not panic")
    }

    /// How much of what `account` was `credited` it may not spend. If that could be over `slack`, this first fetches and
    /// screens its deposits.
    pub(super) async fn withheld(
        &self,
        client: &Client,
        account: u32,
        credited: u128,
        slack: u128,
    ) -> Result<u128, Error> {
        let held = || lock(&self.shared.held).get(&account).copied().unwrap_or(0);
        let Some(history) = self.screen.as_ref().and(self.client.history()) else {
            return Ok(held());
        };
        let has_unanswered =
            || (self.shared.inbox).run(move |db| inbox::has_unanswered(db, account));
        let withheld = async {
            let (mut indexers, mut pause) = (Vec::<History>::new(), POLL);
            loop {
                let word = self.shared.openings_word.as_ref().filter(|it| !it.exists());
                let is_doubted = word.is_some();
                let known = self.shared.inbox.run(move |db| {
                    let opening = is_doubted.then(|| carried::opening(db, account));
                    Ok((inbox::known(db, account)?, opening.unwrap_or(Ok(0))?))
                });
                let ((known, unscreened), doubted) = known.await?;
                let unknown = credited.saturating_sub(known);
                if let Some(latest) = unscreened {
                    // It is read before the holds, so that a deposit that is screened meanwhile is in one or the other.
                    let sum = move |db: &_| inbox::unscreened_sum(db, account, latest);
                    let most = (self.shared.inbox.run(sum).await?)
                        .map(|it| it + unknown + held() + doubted);
                    if let Some(most) = most.filter(|most| *most <= slack) {
                        return Ok(most);
                    }
                    while self.screen_deposits(Due::New(latest)).await?.has_new {}
                }
                if held() > slack && has_unanswered().await? {
                    match self.screen_deposits(Due::Unanswered).await?.failure {
                        Some(why) if held() > slack && has_unanswered().await? => {
                            return Err(Error::Screen(why));
                        }
                        _ => continue,
                    }
                }
                if let Some(word) =
                    word.filter(|_| held() <= slack && held() + doubted > slack && unknown == 0)
                {
                    return Err(Error::HoldsUnknown(word.clone()));
                }
                if unknown == 0 || held() > slack || unknown + held() + doubted <= slack {
                    return Ok(unknown + held() + doubted);
                }

                let Some(indexer) = indexers.pop() else {
                    // A new deposit takes a moment to reach an indexer, and a stream that is being read brings it anyway.
                    sleep(pause).await;
                    (indexers, pause) = (history.distinct().collect(), (2 * pause).min(PATIENCE));
                    continue;
                };
                let note = move |db: &_| inbox::note_credits(db, [(account, credited)], false);
                self.shared.inbox.run(note).await?;
                let _alone = self.shared.alone.acquire().await;
                let copy = self.copy_received(&indexer, account, false);
                match timeout(client.time_left() / 3, copy).await {
                    Err(_) | Ok(Ok(()) | Err(Error::NoHistory(_))) => {}
                    Ok(Err(error)) => return Err(error),
                }
            }
        };
        let late = "this needs a deposit that is not screened yet: no indexer has shown it, or the hook has not answered";
        let withheld = timeout(client.time_left(), withheld).await;
        withheld.map_err(|_| Error::Unanswered(Hint::own(late)))?
    }

    /// Screens what the stream needs next: new deposits, or else those on which the hook has failed, until a new one comes.
    pub(super) async fn screen_for_stream(&self) -> Result<Pass, Error> {
        let new = self.screen_deposits(Due::New(u64::MAX)).await?;
        if new.has_new {
            return Ok(new);
        }
        let has_come = async {
            loop {
                sleep(POLL).await;
                let next = (self.shared.inbox).run(|db| inbox::unscreened(db, u64::MAX, 1));
                if !next.await?.is_empty() {
                    return Ok::<_, Error>(());
                }
            }
        };
        tokio::select! {
            again = self.screen_deposits(Due::Unanswered) => return again,
            outcome = has_come => outcome?,
        }
        self.screen_deposits(Due::New(u64::MAX)).await
    }

    /// That ends, and is stored, even if its caller goes.
    async fn screen_deposits(&self, due: Due) -> Result<Pass, Error> {
        let turn = match due {
            Due::New(_) => &self.shared.screening,
            Due::Unanswered => &self.shared.asking_again,
        };
        let (alone, keyring) = (turn.clone().lock_owned().await, self.clone());
        let pass = tokio::spawn(async move {
            let _alone = alone;
            keyring.pass(due).await
        });
        pass.await.expect("screening does not panic")
    }

    async fn pass(&self, due: Due) -> Result<Pass, Error> {
        let most = self.screen.as_ref().map_or(MAX_BATCH, |_| ASKED_IN_A_PASS);
        let read = move |db: &_| match due {
            Due::New(wanted) => Ok((Vec::new(), inbox::unscreened(db, wanted, most)?)),
            Due::Unanswered => Ok((inbox::unanswered(db, most)?, Vec::new())),
        };
        let (mut due, new) = self.shared.inbox.run(read).await?;
        let last = new.last().map(|it| it.0);
        due.extend(
            (new.into_iter()).filter(|(.., transfer)| transfer.sender != transfer.recipient),
        );
        let mut pass = Pass {
            has_new: last.is_some(),
            ..Pass::default()
        };
        if due.is_empty() && !pass.has_new {
            return Ok(pass);
        }

        let table = self.table().await?;
        let asked = Vec::from_iter(
            due.iter()
                .map(|&it| Screened::Deposit(deposit(&table.read(), it))),
        );
        let answers = stream::iter(asked)
            .map(|it| self.allows(it))
            .buffered(ASKED_AT_ONCE);
        let answers: Vec<_> = answers.collect().await;
        let verdicts = answers.iter().map(|it| it.as_ref().ok().copied());
        let verdicts = Vec::from_iter(due.into_iter().zip(verdicts));
        pass.has_verdict = answers.iter().any(Result::is_ok);
        pass.failure = answers.into_iter().find_map(Result::err);

        // Whoever sees a deposit screened must see its hold too, but money is free only once that is on disk.
        let shared = self.shared.clone();
        let store = move |db: &_| {
            let changes = inbox::screen(db, last.unwrap_or(0), &verdicts)?;
            let mut sums = lock(&shared.held);
            for &(account, more) in changes.iter().filter(|it| it.1 > 0) {
                *sums.entry(account).or_default() += more.unsigned_abs();
            }
            Ok(changes.iter().any(|it| it.1 < 0))
        };
        let has_freed = self.shared.inbox.run(store).await;
        if !matches!(has_freed, Ok(false)) {
            self.shared.reload_held().await?;
        }
        has_freed?;
        Ok(pass)
    }

    /// Whether the hook allows it.
    pub(super) async fn allows(&self, asked: Screened) -> Result<bool, ScreenError> {
        let Some(screen) = self.screen.clone() else {
            return Ok(true);
        };
        let asking = tokio::task::spawn_blocking(move || screen(&asked));
        asking.await.unwrap_or_else(|panic| Err(panic.into()))
    }
}
