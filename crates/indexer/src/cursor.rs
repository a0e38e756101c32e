//! Cursors, and whether one can still be trusted.
//!
//! A cursor says that its holder has seen all up to a position. That stays true only while nothing new appears below
//! that position, which a restore from a backup can break if the clock was once ahead. So each start of the writer is a
//! *run*, with a random name and the position from which it writes, and a cursor names the run that gave it out. It is
//! good if the database remembers that run, and no later run began at or below its position.
//!
//! A reader who goes from the newest back has passed the place where a restore or a repair puts what it fetches again.
//! Both begin a run, so such a cursor is good only in the run that gave it out.

use crate::{position::Position, store::Salt};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::history::Order;

/// How many runs are remembered. A cursor that has not been used for so many starts begins again.
const MAX_RUNS: usize = 4_096;

/// The run of the cursors that name none, which were given out before runs were kept.
const UNNAMED: u64 = 0;

/// The name and the first position of each run, oldest first.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Runs(Vec<(u64, Position)>);

/// The text is no cursor.
pub struct Malformed;

impl Default for Runs {
    fn default() -> Self {
        Self(vec![(UNNAMED, 0)])
    }
}

impl Runs {
    /// Begins a run that writes nothing below `first`.
    pub fn begin(&mut self, first: Position) {
        self.0.push((rand::random_range(1..=u64::MAX), first));
        self.0.drain(..self.0.len().saturating_sub(MAX_RUNS));
    }

    /// Makes every cursor begin again, as it must if rows that a search could not find have come back.
    pub fn forget(&mut self) {
        self.0.clear();
        self.begin(0);
    }

    pub fn cursor(&self, salt: Salt, position: Position) -> String {
        let run = self.0.last().map_or(UNNAMED, |&(name, _)| name);
        format!("{:x}.{run:x}-{position:x}", salt.name())
    }

    /// The position in a cursor, unless it must begin again.
    pub fn read(
        &self,
        salt: Salt,
        cursor: &str,
        order: Order,
    ) -> Result<Option<Position>, Malformed> {
        let number = |text| u64::from_str_radix(text, 16).map_err(|_| Malformed);
        let (names, position) = cursor.split_once('-').ok_or(Malformed)?;
        let (database, run) = match names.split_once('.') {
            Some((database, run)) => (number(database)?, number(run)?),
            None => (number(names)?, UNNAMED),
        };
        let position = number(position)?;

        let mut later = self.0.iter().skip_while(|(name, _)| *name != run);
        let is_good = database == salt.name()
            && later.next().is_some()
            && later.all(|&(_, first)| order == Order::Oldest && position < first);
        Ok(is_good.then_some(position))
    }
}
