//! Loading what the database holds, starting the tasks that bring more, and committing what they bring.
//!
//! Beside the transfers, the writer keeps notes that make a restart quick: the sources' cursors, the last audit, and the
//! parts of the ledger. Each note records the head of the store that it goes with. If the store no longer has that head,
//! it has lost something, as after a restore from a backup. That is damage like any other: after a
//! [survey](crate::mend), those notes are dropped, and the next audit names what is missing.

use crate::{
    audit::{Auditor, Checkpoints, Proved},
    blocking::blocking,
    damage::Damage,
    feed_cursor::Cursor,
    follow::Followers,
    import::Import,
    intake::{Intake, Taken},
    ledger::{Ledger, PARTS, Part, part_of},
    mend::{Survey, look_out, review, scrub},
    position::{self, PER_MILLISECOND, Position, Window},
    repair::Repair,
    rivals::{self, look_for_rivals},
    shared::{Reach, Shared, View},
    store::{Aside, Commit, Head, Store, StoreError},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::TryStreamExt as _;
use lantern_client::History;
use lantern_protocol::{Entry, decode, encode};
use lantern_vault::Vault;
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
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

/// How far the scrub has got is saved with other progress, or else this often.
const SAVE_SCRUB_EVERY: Duration = Duration::from_secs(600);

const PROGRESS_NOTE: &str = "progress";
const RUNS_NOTE: &str = "runs";

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Progress {
    head: Head,
    cursors: Vec<Cursor>,
    proved: Option<Proved>,
    scrubbed: Position,
}

fn part_note(part: usize) -> String {
    format!("ledger_{part}")
}

/// Keeps the history up to date. It ends only if the operator must step in, and says why.
pub async fn run(shared: Arc<Shared>, peers: Vec<History>, vaults: Vec<Vault>) -> String {
    let mut survey = None;
    loop {
        let ended = session(&shared, &peers, &vaults, survey.take()).await;
        *shared.view.lock() = None;
        *shared.intake.lock() = None;
        match ended {
            Ok(made) => survey = Some(made),
            Err(StoreError::Unusable(why)) => return why,
            Err(error) => {
                tracing::error!("{error}");
                shared.alarm.raise("the database has lost data");
                sleep(shared.alarm.pause()).await;
            }
        }
    }
}

/// Follows the network until damage has been found and surveyed.
async fn session(
    shared: &Arc<Shared>,
    peers: &[History],
    vaults: &[Vault],
    survey: Option<Survey>,
) -> Result<Survey, StoreError> {
    let network = shared.network();
    let mut loader = Loader::open(shared).await?;
    let (notes, surveyed_through) = loader.load(survey).await?;
    let Notes {
        ledger,
        heads,
        progress,
    } = notes;
    let Loader { view, used, .. } = loader;
    {
        let mut status = shared.status.lock();
        status.complete = progress.proved.as_ref().map(Proved::milestone);
        status.checked = status.complete;
    }

    let mut cursors = progress.cursors.clone();
    cursors.resize(network.size(), Cursor::default());
    let intake = Arc::new(Intake::new(shared.clone(), *ledger, cursors));
    let checkpoints = Arc::new(Checkpoints::new(network, progress.proved));
    *shared.intake.lock() = Some(intake.clone());
    tracing::info!(transfers = view.head.transfers, "following the validators");

    let mut sources = JoinSet::new();
    let followers = Arc::new(Followers::new(intake.clone(), checkpoints.clone()));
    for validator in network.validators() {
        sources.spawn(followers.clone().follow(validator));
        sources.spawn(followers.clone().backfill(validator));
    }
    for peer in peers {
        sources.spawn(Repair::new(intake.clone(), checkpoints.clone(), peer.clone()).run());
    }
    for vault in vaults {
        sources.spawn(Import::new(intake.clone(), checkpoints.clone(), vault.clone()).run());
    }

    let auditor = Auditor {
        intake: intake.clone(),
        checkpoints: checkpoints.clone(),
        salt: view.store.salt,
        surveyed_through,
    };
    let scrubbed = AtomicU64::new(progress.scrubbed);
    let watch = async {
        tokio::select! {
            Err(error) = auditor.run() => return Err(error),
            Err(error) = scrub(&intake, &scrubbed) => return Err(error),
            Err(error) = look_out(&intake) => return Err(error),
            Err(error) = review(&intake) => return Err(error),
            Err(error) = look_for_rivals(&intake) => return Err(error),
            () = shared.alarm.raised() => {}
        }
        sleep(shared.alarm.pause()).await;
        let view = intake.view().await;
        Survey::make(shared, &view, view.head.last).await
    };

    let writer = Writer {
        intake: intake.clone(),
        checkpoints,
        next_part: (0..PARTS).min_by_key(|&part| heads[part].last).unwrap_or(0),
        part_saved_at: heads.iter().map(|head| head.transfers).max().unwrap_or(0),
        progress,
        progress_saved: Instant::now(),
        damage: read(shared, &view.store, Damage::NOTE).await?,
        scrubbed: &scrubbed,
        view,
        used,
    };
    tokio::select! {
        surveyed = watch => surveyed,
        Err(error) = writer.run() => Err(error),
    }
}

/// Makes a database ready to be written. Searches are answered meanwhile, as incomplete.
struct Loader<'a> {
    shared: &'a Shared,
    view: View,
    /// The greatest position that has been given out.
    used: Position,
    /// Whether the database had lost more by the time that it was opened, so that an earlier survey is of no use.
    has_new_damage: bool,
}

impl<'a> Loader<'a> {
    async fn open(shared: &'a Shared) -> Result<Self, StoreError> {
        let network = shared.network();
        let open = || Store::open(&shared.config, network.id(), &shared.term);
        let store = Arc::new(shared.insist(open).await?);

        *shared.rival.lock() = read(shared, &store, rivals::NOTE).await?;
        let saved: Option<Damage> = read(shared, &store, Damage::NOTE).await?;
        let has_new_damage = saved != shared.alarm.damage();
        shared.alarm.recall(saved.clone());
        if let Some(damage) = saved.filter(|damage| has_new_damage && !damage.is_surveyed) {
            shared.alarm.raise(&damage.why);
        }

        let mut loader = Self {
            shared,
            view: View {
                dialers: shared.dialers.clone(),
                head: Head::default(),
                aside: Arc::new(read(shared, &store, Aside::NOTE).await?),
                runs: Arc::new(read(shared, &store, RUNS_NOTE).await?),
                reach: Reach::default(),
                doubt: None,
                network: Arc::new(network.clone()),
                alarm: shared.alarm.clone(),
                store,
            },
            used: 0,
            has_new_damage,
        };
        // Before a survey, there may be any number of rows that have no span.
        let open_after = loader.recover(!shared.alarm.needs_survey()).await?;

        // This run writes only beyond all that an earlier one may have begun.
        let used = loader.used.max(position::now() * PER_MILLISECOND);
        loader.used = Window::of_entry(used).last;
        if let Some(abandoned) = open_after.and_then(|after| Window::new(after + 1, loader.used)) {
            Arc::make_mut(&mut loader.view.aside).add(abandoned);
            loader.show();
        }
        Arc::make_mut(&mut loader.view.runs).begin(loader.used + 1);
        loader.save_and_show().await?;
        Ok(loader)
    }

    /// Finds the head, and shows it. Returns the position beyond which a late insert may land.
    async fn recover(&mut self, finishes: bool) -> Result<Option<Position>, StoreError> {
        let View { store, aside, .. } = &self.view;
        let recover = || store.recover(finishes.then_some(aside));
        let recovered = self.shared.insist(recover).await?;
        self.used = self.used.max(recovered.used).max(aside.last());
        self.view.head = self.shared.insist(|| store.head(self.used)).await?;
        self.show();
        Ok(recovered.open_after)
    }

    fn show(&self) {
        *self.shared.view.lock() = Some(self.view.clone());
    }

    async fn save_and_show(&self) -> Result<(), StoreError> {
        let View {
            store, aside, runs, ..
        } = &self.view;
        save(
            self.shared,
            store,
            Damage::NOTE,
            encode(&self.shared.alarm.damage()),
        )
        .await?;
        save(self.shared, store, RUNS_NOTE, encode(&**runs)).await?;
        save(self.shared, store, Aside::NOTE, encode(&**aside)).await?;
        self.show();
        Ok(())
    }

    /// The notes, with their ledger brought up to all that the store holds, and how far a survey has checked that.
    async fn load(&mut self, survey: Option<Survey>) -> Result<(Notes, Position), StoreError> {
        let (mut notes, surveyed_through) = match self.sound_notes().await? {
            Some(notes) => (notes, 0),
            None => {
                let survey = match survey.filter(|_| !self.has_new_damage) {
                    Some(survey) => survey,
                    None => Survey::make(self.shared, &self.view, self.used).await?,
                };
                self.mend(&survey).await?;
                let notes = Notes {
                    ledger: survey.ledger,
                    ..Notes::none()
                };
                (notes, survey.through)
            }
        };

        let held = notes.heads.map(|head| head.last.max(surveyed_through));
        let oldest = held.into_iter().min().unwrap_or(0);
        let mut pieces =
            (self.shared).scan(&self.view, Window::new(oldest + 1, self.view.head.last));
        while let Some(rows) = pieces.try_next().await? {
            notes = blocking(move || {
                let unsaved = rows
                    .iter()
                    .filter(|row| row.position > held[part_of(&row.transfer.sender)]);
                unsaved.for_each(|row| _ = notes.ledger.insert(row.transfer.slot()));
                notes
            })
            .await;
        }
        Ok((notes, surveyed_through))
    }

    /// The notes, unless the database needs a survey.
    async fn sound_notes(&self) -> Result<Option<Notes>, StoreError> {
        let (shared, View { store, head, .. }) = (self.shared, &self.view);
        if shared.alarm.needs_survey() {
            return Ok(None);
        }
        let notes = shared.insist(|| Notes::read(store)).await?;
        if shared.insist(|| notes.match_the_rows(store)).await?
            && !shared.insist(|| store.lacks_rows(*head)).await?
        {
            return Ok(Some(notes));
        }
        shared
            .alarm
            .raise("the database lacks rows that it once held");
        self.save_and_show().await?;
        Ok(None)
    }

    /// Does what a survey calls for. The damage stays noted until the end, so a crash only repeats this.
    async fn mend(&mut self, survey: &Survey) -> Result<(), StoreError> {
        let shared = self.shared;
        for name in (0..PARTS).map(part_note).chain([PROGRESS_NOTE.into()]) {
            save(shared, &self.view.store, &name, Vec::new()).await?;
        }
        Arc::make_mut(&mut self.view.aside).extend(&survey.aside);

        // A follower can pass hidden rows until the last of them is back. So the new run is saved first and shown last,
        // and no cursor that is given out meanwhile outlives either the repair or a crash.
        let mut runs = self.view.runs.clone();
        if survey.misled_followers {
            Arc::make_mut(&mut runs).forget();
        }
        let View { store, aside, .. } = &self.view;
        save(shared, store, RUNS_NOTE, encode(&*runs)).await?;
        save(shared, store, Aside::NOTE, encode(&**aside)).await?;
        self.show();

        for &piece in &survey.to_index {
            shared.insist(|| store.index(piece, aside)).await?;
        }
        self.recover(true).await?;

        self.view.runs = runs;
        shared.alarm.surveyed();
        self.save_and_show().await
    }
}

/// What a note holds, or the default if it is missing.
async fn read<T: BorshDeserialize + Default>(
    shared: &Shared,
    store: &Store,
    name: &str,
) -> Result<T, StoreError> {
    let note = shared.insist(|| store.note(name)).await?;
    Ok(decode(&note.unwrap_or_default()).unwrap_or_default())
}

async fn save(
    shared: &Shared,
    store: &Store,
    name: &str,
    value: Vec<u8>,
) -> Result<(), StoreError> {
    let value = Arc::<[u8]>::from(value);
    shared.insist(|| store.set_note(name, value.clone())).await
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

struct Writer<'a> {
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
    /// The damage that was last saved.
    damage: Option<Damage>,
    scrubbed: &'a AtomicU64,
}

impl Writer<'_> {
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
                reach,
            } = blocking(move || intake.take(wanted_part)).await;
            let held = self.view.head.transfers;
            while !entries.is_empty() {
                let later = entries.split_off(fit_in_a_commit(&entries));
                self.commit(std::mem::replace(&mut entries, later)).await?;
            }

            self.show(reach).await?;

            if let Some(part) = part {
                self.save_part(part).await?;
            }
            self.save_progress(cursors).await?;
            let pace = self.view.store.pace(self.view.head.transfers - held);
            sleep(pace.saturating_sub(began.elapsed())).await;
        }
    }

    /// Shows how far the commits reach, and saves any change in the damage.
    async fn show(&mut self, reach: Reach) -> Result<(), StoreError> {
        let shared = self.intake.shared();
        self.view.reach = reach;
        *shared.view.lock() = Some(self.view.clone());

        // Where there is a checkpoint, only its audit can tell that the damage is mended.
        if reach.is_current() && !reach.has_holes && !self.checkpoints.is_audit_due() {
            shared.alarm.refilled();
        }
        let damage = shared.alarm.damage();
        if damage != self.damage {
            self.save(Damage::NOTE, encode(&damage)).await?;
            self.damage = damage;
        }
        Ok(())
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
        let mut progress = Progress {
            head: self.view.head,
            cursors,
            proved: self.checkpoints.last_proof(),
            ..self.progress
        };
        let pause = if progress == self.progress {
            SAVE_SCRUB_EVERY
        } else {
            SAVE_PROGRESS_EVERY
        };
        if self.progress_saved.elapsed() >= pause {
            progress.scrubbed = self.scrubbed.load(Relaxed);
            self.save(PROGRESS_NOTE, encode(&progress)).await?;
            self.progress = progress;
            self.progress_saved = Instant::now();
        }
        Ok(())
    }

    async fn save(&self, name: &str, value: Vec<u8>) -> Result<(), StoreError> {
        save(self.intake.shared(), &self.view.store, name, value).await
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
