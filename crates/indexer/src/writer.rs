//! Loading what the database holds, starting the tasks that bring more, and committing what they bring.
//!
//! Beside the transfers, the writer keeps notes that make a restart quick: the sources' cursors, the last audit, and the
//! parts of the ledger. Each note records the head of the store that it goes with. If the store no longer has that head,
//! it has lost something, as after a restore from a backup. Then every note is dropped, and the ledger is rebuilt from
//! the rows that remain. The next audit names what is missing, and that is fetched again.

use crate::{
    audit::{Auditor, Checkpoints, Proved},
    follow::{Cursor, Followers},
    intake::{Intake, Taken},
    ledger::{Ledger, PARTS, Part, part_of},
    position::{self, Position, Window},
    repair::Repair,
    shared::{RETRY_AFTER, Shared, View, blocking},
    store::{Commit, Head, Store, StoreError},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::TryStreamExt as _;
use lantern_client::History;
use lantern_protocol::{Entry, decode, encode};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{task::JoinSet, time::sleep};

/// The most transfers in a commit, give or take one entry. ClickHouse inserts a million rows at once, and no more.
const COMMIT_TRANSFERS: usize = 400_000;

/// The whole ledger is saved once for each this many transfers, or for each sender if there are more of those. So saving
/// it costs less than storing the transfers, and a restart reads no more transfers than it would senders.
const FEWEST_BETWEEN_SAVES: u64 = 1 << 20;

/// After a crash, the feeds are listed again from up to this long before.
const SAVE_PROGRESS_EVERY: Duration = Duration::from_secs(2);

const PROGRESS_NOTE: &str = "progress";

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Progress {
    head: Head,
    cursors: Vec<Cursor>,
    proved: Option<Proved>,
}

fn part_note(part: usize) -> String {
    format!("ledger_{part}")
}

/// Keeps the history up to date. It ends only if the operator must step in, and says why.
pub async fn run(shared: Arc<Shared>, peers: Vec<History>) -> String {
    let mut trusts_notes = true;
    loop {
        let Err(error) = session(&shared, &peers, trusts_notes).await;
        *shared.view.lock() = None;
        *shared.intake.lock() = None;
        if let StoreError::Unusable(why) = error {
            return why;
        }
        tracing::error!("{error}; finding out what is left, in order to fetch the rest again");
        trusts_notes = false;
        sleep(RETRY_AFTER).await;
    }
}

async fn session(
    shared: &Arc<Shared>,
    peers: &[History],
    trusts_notes: bool,
) -> Result<Infallible, StoreError> {
    let network = shared.network();
    let store = Arc::new(
        shared
            .insist(|| Store::open(&shared.config.database, network.id()))
            .await?,
    );
    let used = shared.insist(|| store.recover()).await?;
    let head = shared.insist(|| store.head(used)).await?;
    let view = View { store, head };
    *shared.view.lock() = Some(view.clone());

    let Notes {
        ledger,
        heads,
        progress,
    } = load(shared, &view, trusts_notes).await?;
    {
        let mut status = shared.status.lock();
        status.complete = progress.proved.as_ref().map(Proved::milestone);
        status.checked = status.complete;
    }

    let mut cursors = progress.cursors.clone();
    cursors.resize(network.size(), Cursor::default());
    let intake = Arc::new(Intake::new(shared.clone(), *ledger, cursors));
    let checkpoints = Arc::new(Checkpoints::new(progress.proved));
    *shared.intake.lock() = Some(intake.clone());
    tracing::info!(transfers = head.transfers, "following the validators");

    let mut sources = JoinSet::new();
    let followers = Arc::new(Followers::new(intake.clone(), checkpoints.clone()));
    for validator in network.validators() {
        sources.spawn(followers.clone().follow(validator));
        sources.spawn(followers.clone().backfill(validator));
    }
    for peer in peers {
        sources.spawn(Repair::new(intake.clone(), checkpoints.clone(), peer.clone()).run());
    }

    let auditor = Auditor {
        intake: intake.clone(),
        checkpoints: checkpoints.clone(),
        salt: view.store.salt,
    };

    let writer = Writer {
        intake,
        checkpoints,
        next_part: (0..PARTS).min_by_key(|&part| heads[part].last).unwrap_or(0),
        part_saved_at: heads.iter().map(|head| head.transfers).max().unwrap_or(0),
        progress,
        progress_saved: Instant::now(),
        view,
        used,
    };
    tokio::select! {
        ended = auditor.run() => ended,
        ended = writer.run() => ended,
    }
}

/// The notes, with their ledger brought up to all that the store holds.
async fn load(shared: &Shared, view: &View, trusts_notes: bool) -> Result<Notes, StoreError> {
    let store = &view.store;
    let notes = shared.insist(|| Notes::read(store)).await?;
    let is_sound = trusts_notes && shared.insist(|| notes.match_the_rows(store)).await?;
    let Notes {
        mut ledger,
        heads,
        progress,
    } = if is_sound {
        notes
    } else {
        tracing::warn!(
            "the database lacks rows that it once held, so the ledger is being rebuilt from the rest"
        );
        for name in (0..PARTS).map(part_note).chain([PROGRESS_NOTE.into()]) {
            shared
                .insist(|| store.set_note(&name, Arc::default()))
                .await?;
        }
        Notes::none()
    };

    let oldest = heads.iter().map(|head| head.last).min().unwrap_or(0);
    let mut pieces = shared.scan(store, Window::new(oldest + 1, view.head.last));
    while let Some(rows) = pieces.try_next().await? {
        ledger = blocking(move || {
            let unsaved = rows
                .iter()
                .filter(|row| row.position > heads[part_of(&row.transfer.sender)].last);
            unsaved.for_each(|row| _ = ledger.insert(row.transfer.slot()));
            ledger
        })
        .await;
    }

    Ok(Notes {
        ledger,
        heads,
        progress,
    })
}

/// What the notes say. One that is missing or empty says that nothing is held.
struct Notes {
    ledger: Box<Ledger>,
    /// The head of the store when each part was saved.
    heads: [Head; PARTS],
    progress: Progress,
}

impl Notes {
    fn none() -> Self {
        Self {
            ledger: Box::default(),
            heads: [Head::default(); PARTS],
            progress: Progress::default(),
        }
    }

    async fn read(store: &Store) -> Result<Self, StoreError> {
        let mut notes = Self::none();
        notes.progress =
            decode(&store.note(PROGRESS_NOTE).await?.unwrap_or_default()).unwrap_or_default();
        for index in 0..PARTS {
            let note = store.note(&part_note(index)).await?.unwrap_or_default();
            let parse = move || {
                let mut bytes = &note[..];
                Some((Head::deserialize(&mut bytes).ok()?, Part::load(bytes).ok()?))
            };
            if let Some((head, part)) = blocking(parse).await {
                notes.heads[index] = head;
                notes.ledger.parts[index] = part;
            }
        }
        Ok(notes)
    }

    /// Whether the store still holds every commit that any note was saved after.
    async fn match_the_rows(&self, store: &Store) -> Result<bool, StoreError> {
        let newest_part = self.heads.into_iter().max_by_key(|head| head.last);
        for head in newest_part.into_iter().chain([self.progress.head]) {
            if store.head(head.last).await? != head {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

struct Writer {
    intake: Arc<Intake>,
    checkpoints: Arc<Checkpoints>,
    view: View,
    /// The greatest position that has been given out.
    used: Position,
    next_part: usize,
    /// How many transfers the store held when a part was last saved.
    part_saved_at: u64,
    /// What was last saved, and when.
    progress: Progress,
    progress_saved: Instant,
}

impl Writer {
    async fn run(mut self) -> Result<Infallible, StoreError> {
        loop {
            let began = Instant::now();
            let senders = self.intake.ledger(|ledger| ledger.senders());
            let between_parts = senders.max(FEWEST_BETWEEN_SAVES) / PARTS as u64;
            let is_part_due = self.view.head.transfers >= self.part_saved_at + between_parts;

            let intake = self.intake.clone();
            let wanted_part = is_part_due.then_some(self.next_part);
            let Taken {
                mut entries,
                cursors,
                part,
            } = blocking(move || intake.take(wanted_part)).await;
            let held = self.view.head.transfers;
            while !entries.is_empty() {
                let later = entries.split_off(fit_in_a_commit(&entries));
                self.commit(std::mem::replace(&mut entries, later)).await?;
            }

            if let Some(part) = part {
                self.save_part(part).await?;
            }
            self.save_progress(cursors).await?;
            let pace = self.view.store.pace(self.view.head.transfers - held);
            sleep(pace.saturating_sub(began.elapsed())).await;
        }
    }

    async fn commit(&mut self, entries: Vec<(Entry, Vec<usize>)>) -> Result<(), StoreError> {
        let shared = self.intake.shared();
        let began = Instant::now();
        let start = position::start_of_commit(self.used, position::now(), entries.len());
        let salt = self.view.store.salt;
        let commit = Arc::new(blocking(move || Commit::new(salt, start, &entries)).await);
        shared.insist(|| self.view.store.append(&commit)).await?;

        tracing::debug!(transfers = commit.head().transfers, took = ?began.elapsed(), "committed");

        self.used = commit.head().last;
        self.view.head = self.view.head.and(commit.head());
        *shared.view.lock() = Some(self.view.clone());
        shared
            .metrics
            .commits
            .observe(began.elapsed().as_secs_f64());
        Ok(())
    }

    async fn save_part(&mut self, part: Vec<u8>) -> Result<(), StoreError> {
        self.save(
            &part_note(self.next_part),
            [encode(&self.view.head), part].concat(),
        )
        .await?;
        self.next_part = (self.next_part + 1) % PARTS;
        self.part_saved_at = self.view.head.transfers;
        Ok(())
    }

    async fn save_progress(&mut self, cursors: Vec<Cursor>) -> Result<(), StoreError> {
        let progress = Progress {
            head: self.view.head,
            cursors,
            proved: self.checkpoints.last_proof(),
        };
        if progress != self.progress && self.progress_saved.elapsed() >= SAVE_PROGRESS_EVERY {
            self.save(PROGRESS_NOTE, encode(&progress)).await?;
            self.progress = progress;
            self.progress_saved = Instant::now();
        }
        Ok(())
    }

    async fn save(&self, name: &str, value: Vec<u8>) -> Result<(), StoreError> {
        let value = Arc::<[u8]>::from(value);
        self.intake
            .shared()
            .insist(|| self.view.store.set_note(name, value.clone()))
            .await
    }
}

/// How many of the first `entries` make one commit.
fn fit_in_a_commit(entries: &[(Entry, Vec<usize>)]) -> usize {
    let mut transfers = 0;
    let fits = |(_, new): &&(Entry, Vec<usize>)| {
        let had_room = transfers < COMMIT_TRANSFERS;
        transfers += new.len();
        had_room
    };
    entries.iter().take_while(fits).count()
}
