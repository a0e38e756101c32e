//! Making forgotten signatures worthless without opening a lane.
//!
//! A run is signed only once all before it are certified. So whatever a lost log held lies within one longest run of the
//! next slot. The treasury spends those slots on *fillers*, which are payments of one unit to itself, and signs no payout
//! until each is decided. If a forgotten transfer wins one, the books learn of it in time.

use super::{
    lane_notes::{HOLDS, lane_of, note},
    lanes::Held,
    payout_write::PayoutWrite,
    sql,
};
use crate::{Error, Payout, PayoutKind};
use lantern_protocol::{MAX_RUN, Reference};

/// The mark below which slots are for fillers.
const FILL_BELOW: &str = "fill below";

/// Every instance signs the same bytes for a slot's filler.
pub(super) fn filler_id(slot: u64) -> Reference {
    Payout::id_of(PayoutKind::Upkeep, &format!("filler {slot}"))
}

pub(super) fn is_filler(payout: &Payout) -> bool {
    payout.kind == PayoutKind::Upkeep && payout.sequence.map(filler_id) == Some(payout.id)
}

impl PayoutWrite<'_> {
    /// Whether a lane can open, with no stake left behind that would have to be bought again.
    pub async fn can_leave_lane(&mut self) -> Result<bool, Error> {
        let db = &mut self.inner.db;
        let lane = self.treasury.id.lane(lane_of(self.treasury.next_sequence));
        let stakes = sql::find::<Payout>(db, "recipient", &[lane.stake_address()]).await?;
        let holds: Vec<Held> = note(db, HOLDS).await?;
        Ok(!holds.iter().any(Held::is_contested) || stakes.is_empty())
    }

    /// Gives fillers every slot that a lost log may have signed for.
    pub async fn begin_filling(&mut self) -> Result<(), Error> {
        let end = self.treasury.next_sequence + MAX_RUN as u64;
        self.inner.note_fence(self.treasury.next_sequence).await?;
        self.inner.raise(FILL_BELOW, end.into()).await
    }

    /// The next run, unless no slot is left to fill. It is empty if nothing is `available`.
    pub async fn fillers(&mut self, available: u128) -> Result<Option<Vec<Payout>>, Error> {
        let slots = self.treasury.next_sequence..note(&mut self.inner.db, FILL_BELOW).await?;
        if slots.is_empty() {
            return Ok(None);
        }
        let cap = self.inner.books.cap_in_flight(available);
        let most = cap.clamp(1, MAX_RUN as u128).min(available);
        let (account, now) = (self.treasury.id, self.inner.now);
        let filler = |slot| Payout::new(filler_id(slot), PayoutKind::Upkeep, account, 1, now);
        Ok(Some(slots.take(most as usize).map(filler).collect()))
    }
}
