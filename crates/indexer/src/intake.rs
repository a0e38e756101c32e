//! The one way in: entries are verified, checked against the ledger, and queued for the next commit.
//!
//! The ledger, the queue and the sources' cursors change under one lock, and the writer takes them together. So a
//! cursor or a part of the ledger is never saved ahead of the transfers that it stands for, and a crash only repeats work.
//!
//! The queue is bounded. While it is full, as when the database is down, nothing is fetched, and the backlog waits in
//! the validators' logs.

use crate::{
    blocking::blocking,
    feed_cursor::Cursor,
    ledger::{Ledger, PARTS, part_of},
    proof::header_of,
    shared::{Lacking, Reach, Shared, View},
};
use lantern_protocol::{
    Address, Entry, EntryId, Generation, Invalid, Millis, Slot, Transfer, ValidatorId, Verify as _,
    history::Holes,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// The queue is full at this many bytes of entries, which is 1.7 s of the full load. Each source that is already
/// fetching may still add its answer.
const QUEUE_BYTES: usize = 24 << 20;

/// How often a source that waits for room looks again.
const ROOM_POLL: Duration = Duration::from_millis(20);

/// How many entries' ids are remembered. At full load that is half an hour, which is longer than a feed lists them.
const MAX_KNOWN: usize = 1 << 18;

/// How many repeats may wait to be [compared](crate::rivals) with what is stored.
const MAX_REPEATS: usize = 256;

pub struct Intake {
    shared: Arc<Shared>,
    state: Mutex<State>,
    /// The ledger's count of holes, for those who must not wait for the lock.
    missing: AtomicU64,
    /// Held by a source that is resting, because little of what it brought was new.
    resting: tokio::sync::Mutex<()>,
}

struct State {
    ledger: Ledger,
    queue: Vec<(Entry, Vec<usize>)>,
    queue_bytes: usize,
    /// How often the writer has taken the queue.
    takes: u64,
    cursors: Vec<Cursor>,
    /// For each validator, a moment such that all which its feed then held has been taken in, or is a known hole.
    reached: Vec<Option<Instant>>,
    /// The entries that have been taken in lately, whether or not they held anything new.
    known: HashSet<EntryId>,
    known_in_order: VecDeque<EntryId>,
    /// Certified transfers whose slots were held already, by when they were issued. Only the latest are kept, since a rival
    /// is issued after all that was stored before the loss.
    repeats: BTreeMap<(Millis, Slot), Transfer>,
}

/// What the writer takes.
pub struct Taken {
    /// Each with the indexes of its new transfers.
    pub entries: Vec<(Entry, Vec<usize>)>,
    pub cursors: Vec<Cursor>,
    /// The part of the ledger that was asked for, saved.
    pub part: Option<Vec<u8>>,
    /// What the store can claim once it has these entries.
    pub reach: Reach,
}

impl Intake {
    pub fn new(shared: Arc<Shared>, ledger: Ledger, cursors: Vec<Cursor>) -> Self {
        let state = State {
            ledger,
            queue: Vec::new(),
            queue_bytes: 0,
            takes: 0,
            reached: vec![None; cursors.len()],
            cursors,
            known: HashSet::new(),
            known_in_order: VecDeque::new(),
            repeats: BTreeMap::new(),
        };
        Self {
            shared,
            state: Mutex::new(state),
            missing: AtomicU64::new(0),
            resting: tokio::sync::Mutex::default(),
        }
    }

    pub fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    /// Uses the ledger. Nothing is taken in meanwhile, so be brief.
    pub fn ledger<T>(&self, work: impl FnOnce(&mut Ledger) -> T) -> T {
        let ledger = &mut self.state.lock().ledger;
        let done = work(ledger);
        self.missing.store(ledger.missing(), Relaxed);
        done
    }

    /// Notes that all which the feed of `validator` held at that `moment` has been added, or is a known hole.
    pub fn reached(&self, validator: ValidatorId, moment: Instant) {
        self.state.lock().reached[usize::from(validator)] = Some(moment);
    }

    /// Forgets what an earlier key of `validator` has said of its feed, if the cursor is still in that.
    pub fn reseat(&self, validator: ValidatorId, generation: Generation) {
        let (mut state, seat) = (self.state.lock(), usize::from(validator));
        if state.cursors[seat].listed.generation() < generation {
            (state.cursors[seat], state.reached[seat]) = Default::default();
        }
    }

    /// Uses a validator's cursor. Move it only past entries that have been added.
    pub fn cursor<T>(&self, validator: ValidatorId, work: impl FnOnce(&mut Cursor) -> T) -> T {
        work(&mut self.state.lock().cursors[usize::from(validator)])
    }

    pub fn knows(&self, id: &EntryId) -> bool {
        self.state.lock().known.contains(id)
    }

    /// Waits until the queue has room.
    pub async fn room(&self) {
        while self.state.lock().queue_bytes >= QUEUE_BYTES {
            sleep(ROOM_POLL).await;
        }
    }

    /// Verifies `entries`, and queues what is new in them.
    ///
    /// If that is under half, the source then rests for as long as the work took. Sources rest one at a time, so however
    /// many of them replay old entries, verifying those takes about one core at most.
    pub async fn add(self: &Arc<Self>, entries: Vec<Entry>) -> Result<(), Invalid> {
        let began = Instant::now();
        let brought: usize = entries.iter().map(|entry| entry.transfers().len()).sum();
        let this = self.clone();
        let new: Result<usize, _> =
            blocking(move || entries.into_iter().map(|entry| this.add_one(entry)).sum()).await;

        self.rest_if_stale(new?, brought, began).await;
        Ok(())
    }

    /// The same, but it goes on past an entry that does not verify. Returns how many do.
    pub async fn add_sound(self: &Arc<Self>, entries: Vec<Entry>) -> usize {
        let began = Instant::now();
        let brought: usize = entries.iter().map(|entry| entry.transfers().len()).sum();
        let this = self.clone();
        let add = move || Vec::from_iter(entries.into_iter().flat_map(|entry| this.add_one(entry)));
        let new = blocking(add).await;

        self.rest_if_stale(new.iter().sum(), brought, began).await;
        new.len()
    }

    async fn rest_if_stale(&self, new: usize, brought: usize, began: Instant) {
        if 2 * new <= brought {
            let work = began.elapsed();
            let _turn = self.resting.lock().await;
            sleep(work).await;
        }
    }

    /// Returns how many of its transfers are new.
    fn add_one(&self, entry: Entry) -> Result<usize, Invalid> {
        let network = self.shared.network();
        entry.verify(network)?;
        let certified = entry.certified(network);
        let id = entry.listing_from(&certified).id();
        let bytes = borsh::object_length(&entry).map_err(|_| Invalid::Size)?;

        let state = &mut *self.state.lock();
        let transfers = entry.transfers();
        let is_new = |&leaf: &usize| state.ledger.insert(transfers[leaf].slot());
        let (new, old): (Vec<_>, Vec<_>) = certified.into_iter().flatten().partition(is_new);
        if !state.known.contains(&id) {
            let issued = header_of(&entry).issued;
            old.iter()
                .for_each(|&leaf| state.note_repeat(issued, transfers[leaf]));
        }
        state.remember(id);
        self.missing.store(state.ledger.missing(), Relaxed);

        let count = new.len();
        self.shared.metrics.fetched.inc_by(transfers.len() as u64);
        if count > 0 {
            state.queue_bytes += bytes.max(count * Transfer::SIZE);
            state.queue.push((entry, new));
        }
        Ok(count)
    }

    pub fn take_repeats(&self) -> Vec<Transfer> {
        Vec::from_iter(std::mem::take(&mut self.state.lock().repeats).into_values())
    }

    /// Waits until all that has been added is in the database.
    pub async fn committed(&self) -> View {
        let next_take = self.state.lock().takes + 1;
        // The writer takes again only once it has committed what it took before.
        while self.state.lock().takes <= next_take {
            sleep(ROOM_POLL).await;
        }
        self.view().await
    }

    /// The database, as far as its last commit.
    pub async fn view(&self) -> View {
        loop {
            if let Some(view) = self.shared.view.lock().clone() {
                return view;
            }
            sleep(ROOM_POLL).await;
        }
    }

    /// Empties the queue, and saves one `part` of the ledger as it then is.
    pub fn take(&self, part: Option<usize>) -> Taken {
        let state = &mut *self.state.lock();
        state.queue_bytes = 0;
        state.takes += 1;
        let mut reached = state.reached.clone();
        reached.sort_unstable_by(|a, b| b.cmp(a));
        Taken {
            reach: Reach {
                // Whatever had settled at a quorum was then in the feed of an honest one of these.
                as_of: reached[self.shared.network().quorum() - 1],
                has_holes: state.ledger.missing() > 0,
            },
            entries: std::mem::take(&mut state.queue),
            cursors: state.cursors.clone(),
            part: part.map(|part| state.ledger.parts[part].save()),
        }
    }
}

impl Lacking for Intake {
    fn missing(&self) -> u64 {
        self.missing.load(Relaxed)
    }

    fn holes(&self, after: Option<Address>, most: usize) -> Holes {
        let mut holes = Vec::new();
        for part in after.as_ref().map_or(0, part_of)..PARTS {
            holes.extend(self.ledger(|ledger| ledger.parts[part].holes(after, most - holes.len())));
            if holes.len() >= most {
                let after = holes.last().map(|hole| hole.sender);
                return Holes { holes, after };
            }
        }
        Holes { holes, after: None }
    }
}

impl State {
    fn note_repeat(&mut self, issued: Millis, transfer: Transfer) {
        self.repeats.insert((issued, transfer.slot()), transfer);
        if self.repeats.len() > MAX_REPEATS {
            self.repeats.pop_first();
        }
    }

    fn remember(&mut self, id: EntryId) {
        if self.known.insert(id) {
            self.known_in_order.push_back(id);
        }
        if self.known_in_order.len() > MAX_KNOWN
            && let Some(oldest) = self.known_in_order.pop_front()
        {
            self.known.remove(&oldest);
        }
    }
}
