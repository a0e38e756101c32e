//! The accounts that a gateway knows to exist, at six and a quarter bytes each.
//!
//! It learns them from the chunks of certified states. Accounts never close, so chunks of different states can be mixed,
//! and a newer one replaces an older one in place.
//!
//! An account is kept as 40 bits of a secret hash. An address that is no account passes for one once in 10^11 tries.

use ahash::RandomState;
use lantern_protocol::{Address, Digest, decode_chunk};
use prefetch_index::prefetch_index;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// How many searches are begun before the first is finished, so that their cache misses overlap.
const TOGETHER: usize = 64;

type Cell = [u8; 5];
const EMPTY: Cell = [0; 5];

/// Turns chunks into [`Piece`]s for one gateway, on any thread.
#[derive(Clone)]
pub struct Fingerprinter(RandomState);

/// The accounts of one chunk.
pub struct Piece {
    /// The [`rank`]s of its first and its last account.
    first: u64,
    last: u64,
    /// How many transfers its state holds.
    checkpoint: u64,
    accounts: usize,
    /// A search goes on from its first cell until an empty one. A fifth are empty.
    cells: Box<[Cell]>,
}

pub(crate) struct Known {
    pub fingerprinter: Fingerprinter,
    /// In order of their last accounts. An address is looked for in the first piece that does not end before it.
    pieces: Vec<Piece>,
    lasts: Vec<u64>,
    /// How many transfers the newest of their states holds.
    pub checkpoint: u64,
}

fn rank(address: &Address) -> u64 {
    u64::from_be_bytes(*address.0.first_chunk().expect("an address has 32 bytes"))
}

impl Fingerprinter {
    /// The accounts in `chunk`, if it has that `name` in the state that holds so many `transfers`.
    pub fn piece(&self, transfers: u64, name: &Digest, chunk: &[u8]) -> Option<Piece> {
        let is_right = Digest::of(&[chunk]) == *name;
        let accounts = is_right.then(|| decode_chunk(chunk))?.ok()?;
        let mut piece = Piece {
            first: rank(&accounts.first()?.address),
            last: rank(&accounts.last()?.address),
            checkpoint: transfers,
            accounts: accounts.len(),
            cells: vec![EMPTY; accounts.len() * 5 / 4 + 1].into(),
        };
        for account in &accounts {
            let (at, cell) = piece.search(self.0.hash_one(account.address));
            piece.cells[at] = cell;
        }
        Some(piece)
    }
}

impl Piece {
    fn first_cell(&self, hash: u64) -> usize {
        (((hash >> 40) * self.cells.len() as u64) >> 24) as usize
    }

    /// Where the account that has `hash` is or would go, and its cell.
    fn search(&self, hash: u64) -> (usize, Cell) {
        let [cell @ .., _, _, _] = (hash & ((1 << 40) - 1)).max(1).to_le_bytes();
        let mut at = self.first_cell(hash);
        while self.cells[at] != cell && self.cells[at] != EMPTY {
            at = if at + 1 < self.cells.len() { at + 1 } else { 0 };
        }
        (at, cell)
    }
}

/// The packer learns accounts, and the gateway's rules ask about them too. One thread runs both, so neither waits.
#[derive(Clone)]
pub struct SharedKnown(Arc<RwLock<Known>>);

impl SharedKnown {
    pub fn new(hasher: RandomState) -> Self {
        Self(Arc::new(Known::new(hasher).into()))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Known> {
        self.0.read().expect("a panic ends the process")
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, Known> {
        self.0.write().expect("a panic ends the process")
    }
}

impl Known {
    pub fn new(hasher: RandomState) -> Self {
        Self {
            fingerprinter: Fingerprinter(hasher),
            pieces: Vec::new(),
            lasts: Vec::new(),
            checkpoint: 0,
        }
    }

    /// Puts `piece` in place of those that end within it, unless it would hide a newer one.
    pub fn learn(&mut self, piece: Piece) {
        let mut from = self.lasts.partition_point(|&last| last < piece.first);
        let until = self.lasts.partition_point(|&last| last <= piece.last);
        let mut overlapped = (self.pieces[from..].iter()).take_while(|old| old.first <= piece.last);
        if overlapped.any(|old| old.checkpoint > piece.checkpoint) {
            return;
        }

        // A sweep that changes state resumes in the middle of a piece. Nothing has replaced the start of that one.
        let covered = self.lasts[..from].last().copied();
        if let Some(old) = self.pieces[from..until].first_mut()
            && covered < Some(old.first)
            && old.first < piece.first
        {
            old.last = piece.first - 1;
            self.lasts[from] = old.last;
            from += 1;
        }
        self.checkpoint = self.checkpoint.max(piece.checkpoint);
        self.lasts.splice(from..until, [piece.last]);
        self.pieces.splice(from..until, [piece]);
    }

    /// About how many there are.
    pub fn accounts(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.accounts as u64).sum()
    }

    /// Whether each of `addresses` is one of them.
    pub fn has_each(&self, addresses: &[&Address]) -> Vec<bool> {
        let begin = |address: &&Address| {
            let at = self.lasts.partition_point(|&last| last < rank(address));
            let (piece, hash) = (self.pieces.get(at)?, self.fingerprinter.0.hash_one(address));
            prefetch_index(&piece.cells, piece.first_cell(hash));
            Some((piece, hash))
        };
        let finish = |(piece, hash): (&Piece, u64)| {
            let (at, cell) = piece.search(hash);
            piece.cells[at] == cell
        };

        let mut found = Vec::with_capacity(addresses.len());
        let mut searches = Vec::with_capacity(TOGETHER);
        for addresses in addresses.chunks(TOGETHER) {
            searches.extend(addresses.iter().map(begin));
            found.extend(searches.drain(..).map(|search| search.is_some_and(finish)));
        }
        found
    }
}
