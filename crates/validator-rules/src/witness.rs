//! The witness: what a machine remembers of its log, outside the log, until it next boots (P10).
//!
//! Nothing on a disk can show that the disk has not gone back, since that would go back with it. So a driver keeps a
//! [`Testimony`] somewhere that a killed process leaves intact, and a reboot destroys. It then needs no sync, and is
//! either exact or gone. Three rules make it safe to believe:
//!
//! - It is rewritten after each sync, before the validator is told. So no vote rests on a record beyond it.
//! - It is also rewritten before each write. So a log that goes beyond it was written without it, and it is out of date.
//! - A start that doubts its disk leaves none until it has joined. Otherwise a crash would end the doubt.
//!   So does a lost one, whose positions are also those of other old disks until it claims a life.
//!
//! An anchor speaks where the witness is silent. Where both speak, the harsher verdict wins.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::Position;
use lantern_safety::{Record, Replay, WallTime, anchor::Standing};

/// What outlives the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Testimony {
    /// Nothing is known.
    #[default]
    Nothing,
    /// A whole log ends at one of these positions, or between them.
    Seen {
        /// The end of the last sync.
        synced: Position,
        /// The end of the last write that began.
        written: Position,
    },
    /// An operator's command has found that the log is whole, when it ended at this index.
    Word(u64),
    /// The same, by `lantern trust`.
    Vouched(u64),
    /// The same, and no other process has voted with the key, and none that has run will run again.
    Alone(u64),
}

impl Testimony {
    /// Whether a log that ends here is whole.
    pub fn vouches_for(self, end: Position) -> bool {
        match self {
            Self::Nothing => false,
            Self::Seen { synced, written } => (synced..=written).contains(&end),
            Self::Word(index) | Self::Vouched(index) | Self::Alone(index) => end.index == index,
        }
    }

    /// Whether a log that ends here has lost records.
    pub fn exposes(self, end: Position) -> bool {
        match self {
            Self::Nothing => false,
            Self::Seen { synced, .. } => end < synced,
            Self::Word(index) | Self::Vouched(index) | Self::Alone(index) => end.index < index,
        }
    }
}

/// Where a log of this `length` ends. Its last recovery state names the incarnation.
pub fn end_of_log(length: u64, mut latest_first: impl Iterator<Item = Record>) -> Position {
    let incarnation = latest_first.find_map(|record| match record {
        Record::Recovery(state) => Some(state.incarnation().0),
        _ => None,
    });
    Position {
        incarnation: incarnation.unwrap_or(0),
        index: length,
    }
}

/// What kind of start a log calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// It is whole. If a recovery was under way, that goes on.
    Restart,
    /// Nothing shows whether it is whole.
    Doubt,
    /// It is empty or declared old, or may have gone back to the middle of a recovery.
    Recovery,
    /// It has gone back, so it recovers too.
    Rollback,
}

/// Follows the log as it is written.
#[derive(Clone, Copy, Debug)]
pub struct Witness {
    synced: Option<Position>,
    written: Position,
    /// Whether a later start could rely on the log, as it is written so far.
    is_reliable: bool,
    /// Whether all from `synced` to `written` is one life's history, and none of it a lost store's.
    is_one_history: bool,
}

impl Witness {
    /// Holds a log that has been wholly replayed against `testimony`, and distrusts it if need be.
    pub(super) fn judge(replay: &mut Replay, testimony: Testimony) -> (Self, Start) {
        let end = replay.position();
        let (mut start, latest) = match testimony {
            // No witness follows it, and none could make it any more lost.
            Testimony::Nothing | Testimony::Seen { .. }
                if replay.is_certainly_lost() && replay.standing() != Some(Standing::Doubted) =>
            {
                (Start::Restart, end)
            }
            Testimony::Seen { synced, written } if end < synced => {
                (Start::Rollback, written.max(synced))
            }
            // Two copies of a store could each be given the word, and must not share a life.
            Testimony::Vouched(index) | Testimony::Alone(index) if end.index == index => {
                (Start::Doubt, end)
            }
            _ if !replay.is_recovering() && !replay.has_its_keeper(testimony.vouches_for(end)) => {
                (Start::Doubt, end)
            }
            Testimony::Word(index) if end.index == index => (Start::Restart, end),
            _ if replay.standing() == Some(Standing::Doubted) => (Start::Doubt, end),
            Testimony::Seen { written, .. } if end <= written => (Start::Restart, written),
            _ if replay.standing().is_some() && !testimony.exposes(end) => (Start::Restart, end),
            _ => (Start::Doubt, end),
        };
        // An old copy of a recovery has an incarnation that later votes have used.
        if !replay.is_trusted() || (start == Start::Doubt && replay.is_recovering()) {
            start = Start::Recovery;
        }
        match start {
            Start::Recovery => replay.distrust(WallTime(latest.incarnation)),
            Start::Rollback => replay.condemn(WallTime(latest.incarnation)),
            Start::Restart | Start::Doubt => {}
        }

        let is_reliable = start == Start::Restart && !replay.is_recovering();
        let synced = match (start, testimony) {
            _ if is_reliable => Some(end),
            // Only this shows that the log is old, and that any other as short is.
            (Start::Rollback | Start::Restart, Testimony::Seen { synced, .. }) => Some(synced),
            _ => None,
        };
        let witness = Self {
            synced,
            written: end,
            is_reliable,
            is_one_history: is_reliable,
        };
        (witness, start)
    }

    /// Notes the next record. Keep the [`testimony`](Self::testimony) before writing it.
    pub fn on_append(&mut self, record: &Record) {
        self.written.index += 1;
        if let Record::Recovery(state) = record {
            let is_lost = state.is_recovering();
            self.is_one_history &= !is_lost && self.written.incarnation == state.incarnation().0;
            self.written.incarnation = state.incarnation().0;
            self.is_reliable = !is_lost && (self.is_reliable || !state.is_restarting());
        }
    }

    /// Notes that all which had been appended when `earlier` was copied is durable. Keep the
    /// [`testimony`](Self::testimony) before telling the validator.
    pub fn on_synced(&mut self, earlier: Self) {
        if earlier.is_reliable {
            self.synced = Some(earlier.written);
            self.is_one_history =
                self.is_reliable && self.written.incarnation == earlier.written.incarnation;
        }
    }

    /// What the next start must be told.
    pub fn testimony(&self) -> Testimony {
        // An empty span still exposes a shorter log, and vouches for none.
        let written = match !self.is_one_history {
            true => Position::default(),
            false => self.written,
        };
        (self.synced).map_or(Testimony::Nothing, |synced| Testimony::Seen {
            synced,
            written,
        })
    }
}
