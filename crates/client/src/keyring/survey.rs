//! Paying an id once, whichever account is named. A folder may be an old copy, and another may since have paid the id from
//! another account. So before it first signs, a keyring reads every account, and fetches the receipts that it lacks.
//!
//! Two accounts share no slot, so nothing can stop two folders that are open at once from paying one id from both.

use super::{ALONE_AT_ONCE, Keyring, lock, outbox};
use crate::{Client, Error, Hint, Rows};
use futures_util::{StreamExt as _, stream};
use lantern_protocol::{Balance, MAX_BATCH};
use lantern_wallet_rules::Row;
use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    os::unix::fs::MetadataExt as _,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};
use tokio::time::Instant;

/// More accounts than this take over a second to read. They are not read again if the outbox is the very file that last was level.
const QUICK_TO_READ: u32 = 1 << 16;

pub struct Survey {
    /// What tells the outbox's file from a copy of it.
    home: String,
    left: Mutex<Left>,
    is_done: AtomicBool,
    /// When the last try ended, and how many receipts nobody showed. It is held during a try.
    last: tokio::sync::Mutex<Option<(Instant, u64)>>,
}

struct Left {
    unread: Range<u32>,
    /// The accounts that may have paid more than the outbox knows of, each with its next slot.
    behind: BTreeMap<u32, u64>,
}

impl Survey {
    /// For the outbox at `path`, which was `level_at` that home, and has so many accounts.
    pub fn new(path: &Path, level_at: Option<String>, opened: u32) -> Result<Self, Error> {
        let file = fs::metadata(path).map_err(|error| Error::File(path.into(), error))?;
        let home = format!("{} {:?}", file.ino(), file.created().ok());
        let is_spared = opened > QUICK_TO_READ && level_at.as_ref() == Some(&home);
        let left = Left {
            unread: 0..if is_spared { 0 } else { opened },
            behind: BTreeMap::new(),
        };
        Ok(Self {
            home,
            left: left.into(),
            is_done: AtomicBool::new(false),
            last: Default::default(),
        })
    }

    pub fn is_done(&self) -> bool {
        self.is_done.load(SeqCst)
    }
}

impl Keyring {
    /// Notes which of the accounts from `first` on have paid more than the outbox holds receipts for, by these `reads`.
    pub(super) async fn note_behind(&self, first: u32, reads: &[Balance]) -> Result<(), Error> {
        let nexts = (first..).zip(reads.iter().map(|it| it.counters.next));
        let nexts = Vec::from_iter(nexts.filter(|it| it.1 > 0));
        let shared = self.shared.clone();
        let note = move |db: &_| {
            let behind = outbox::behind(db, nexts)?;
            if !behind.is_empty() {
                lock(&shared.survey.left).behind.extend(behind);
                shared.survey.is_done.store(false, SeqCst);
                outbox::set_level_at(db, None)?;
            }
            Ok(())
        };
        self.shared.outbox.run(note).await
    }

    /// Fetches what every account has paid elsewhere, however long that keeps coming. Returns how many receipts nobody shows.
    pub(super) async fn survey(&self, caller: &Client) -> Result<u64, Error> {
        let (survey, asked) = (&self.shared.survey, Instant::now());
        let mut last = survey.last.lock().await;
        match *last {
            _ if survey.is_done() => return Ok(0),
            Some((ended, lacking @ 1..)) if ended > asked || self.not_paid_before => {
                return Ok(lacking);
            }
            _ if caller.time_left().is_zero() => {
                let why = "it has yet to learn what its other accounts have paid";
                return Err(Error::Unanswered(Hint::own(why)));
            }
            _ => {}
        }

        while let Range { start, end } = { lock(&survey.left).unread.clone() }
            && start < end
        {
            let end = end.min(start + 4 * MAX_BATCH as u32);
            (self.note_behind(start, &self.balances(start..end, |_| ()).await?)).await?;
            lock(&survey.left).unread.start = end;
        }
        let behind = lock(&survey.left).behind.clone();
        let fetch = async |(account, next)| (account, self.catch_up(account, next).await);
        // While these queue, whole pages of the network's history are sifted for all of them.
        let mut fetched = stream::iter(behind)
            .map(fetch)
            .buffer_unordered(4 * ALONE_AT_ONCE);
        let mut lacking = 0;
        while let Some((account, unshown)) = fetched.next().await {
            match unshown? {
                0 => _ = lock(&survey.left).behind.remove(&account),
                unshown => lacking += unshown,
            }
        }

        let shared = self.shared.clone();
        let end = move |db: &_| {
            let is_done = lock(&shared.survey.left).behind.is_empty();
            shared.survey.is_done.store(is_done, SeqCst);
            outbox::set_level_at(db, is_done.then_some(&shared.survey.home))
        };
        self.shared.outbox.run(end).await?;
        *last = Some((Instant::now(), lacking));
        Ok(lacking)
    }

    /// Fetches the receipts of an account's slots before `next`. Returns how many nobody shows, but for those whose transfers this folder has.
    async fn catch_up(&self, account: u32, next: u64) -> Result<u64, Error> {
        let owner = self.shared.branch.key(account).address();
        let mut client = self.client.since(Instant::now());
        self.recall_all(&client).await?;
        let top = Row {
            next,
            ..Row::default()
        };
        let closed = match top.lane() {
            0 => Vec::new(),
            _ => client.rows(owner, &Rows::default()).await?.closed,
        };
        let books = self
            .shared
            .outbox
            .run(move |db| outbox::books(db, account, None));
        let (books, mut unshown) = (books.await?, 0);
        for row in closed.iter().chain([&top]) {
            let (lane, slots) = (owner.lane(row.lane()), books.gap(row));
            if !slots.is_empty()
                && let Some(slots) = self.recall(&mut client, account, lane, slots).await?
            {
                let lacking = move |db: &_| outbox::lacking(db, account, slots);
                unshown += self.shared.outbox.run(lacking).await?;
            }
        }
        Ok(unshown)
    }
}
