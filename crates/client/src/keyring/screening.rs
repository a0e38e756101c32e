//! Screening. A hold is only a row of the inbox, which an old copy lacks, and a deposit can be spent before any stream has come
//! to it. So a keyring with a hook spends what it knows to have passed, and never merely what it does not know to be held.

use super::{Deposit, Keyring, Screened, deposits::deposit, follow::POLL, inbox, lock};
use crate::{Client, Error, Hint, History};
use lantern_protocol::{MAX_BATCH, Slot};
use lantern_wallet_rules::PATIENCE;
use tokio::time::{sleep, timeout};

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
                let held = shared.clone();
                let load = move |db: &_| inbox::held_sums(db).map(|it| *lock(&held.held) = it);
                shared.inbox.run(load).await?;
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
        let withheld = async {
            let (mut indexers, mut pause) = (Vec::<History>::new(), POLL);
            loop {
                let known = self.shared.inbox.run(move |db| inbox::known(db, account));
                let (known, unscreened) = known.await?;
                if let Some(latest) = unscreened {
                    while self.screen_deposits(latest).await? {}
                }
                let unknown = credited.saturating_sub(known);
                if unknown == 0 || held() > slack || unknown + held() <= slack {
                    return Ok(unknown + held());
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
                let copy = self.copy_received(&indexer, account);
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

    /// Screens the next deposits, unless all up to the id `wanted` are screened. Says whether there were any.
    pub(super) async fn screen_deposits(&self, wanted: u64) -> Result<bool, Error> {
        let _alone = self.shared.screening.lock().await;
        let unscreened = move |db: &_| inbox::unscreened(db, wanted, MAX_BATCH);
        let mut new = self.shared.inbox.run(unscreened).await?;
        let Some(&(last, ..)) = new.last() else {
            return Ok(false);
        };
        new.retain(|(.., transfer)| transfer.sender != transfer.recipient);
        let table = self.table().await?;
        let asked = new.iter().map(|&it| deposit(&table.read(), it));
        let allowed = self.allows(asked.map(Screened::Deposit).collect()).await?;
        let verdicts = Vec::from_iter(new.into_iter().zip(allowed));
        let shared = self.shared.clone();
        // Whoever sees a deposit screened must see its hold too.
        let store = move |db: &_| {
            if inbox::screen(db, last, &verdicts)? {
                *lock(&shared.held) = inbox::held_sums(db)?;
            }
            Ok(true)
        };
        self.shared.inbox.run(store).await
    }

    /// Whether the hook allows each of `all`.
    pub(super) async fn allows(&self, all: Vec<Screened>) -> Result<Vec<bool>, Error> {
        let Some(screen) = self.screen.clone() else {
            return Ok(vec![true; all.len()]);
        };
        let asking = tokio::task::spawn_blocking(move || all.iter().map(&*screen).collect());
        let answers = asking.await.unwrap_or_else(|panic| Err(panic.into()));
        answers.map_err(Error::Screen)
    }
}
