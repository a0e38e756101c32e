//! What the books note of closed lanes.

use super::sql;
use crate::{Error, Payout, PayoutKind, records::HistoryCursor};
use lantern_protocol::{Address, Transfer};
use serde::{Serialize, de::DeserializeOwned};
use sqlx::AnyConnection;
use std::collections::BTreeMap;

/// The names under which the books keep their notes, among the cursors.
pub(super) const FLOORS: &str = "closed lanes";
pub(super) const RIVALS: &str = "rivals";
pub(super) const HOLDS: &str = "holds";

/// For each closed lane, the slot below which the books account for all. Later ones count once they are confirmed.
pub(super) type Floors = BTreeMap<u16, u64>;

/// The number of the lane that `sequence` is in.
pub fn lane_of(sequence: u64) -> u16 {
    Address::default().lane(0).slot(sequence).lane().number
}

/// The first sequence of that lane.
pub fn lane_start(sequence: u64) -> u64 {
    Address::default().lane(lane_of(sequence)).first()
}

pub(super) async fn note<T: DeserializeOwned + Default>(
    db: &mut AnyConnection,
    name: &str,
) -> Result<T, Error> {
    let row = sql::find::<HistoryCursor>(db, "id", &[name]).await?.pop();
    let note = row.map(|row| serde_json::from_str(&row.cursor)).transpose();
    Ok(note
        .map_err(|error| sqlx::Error::Decode(error.into()))?
        .unwrap_or_default())
}

pub(super) async fn store(
    db: &mut AnyConnection,
    name: &str,
    note: &(impl Serialize + Sync),
) -> Result<(), Error> {
    let cursor = serde_json::to_string(note).expect("a note is plain JSON");
    Ok(sql::put(
        db,
        &[HistoryCursor {
            id: name.into(),
            cursor,
        }],
    )
    .await?)
}

pub(super) async fn floors(db: &mut AnyConnection, next: u64) -> Result<Floors, Error> {
    match lane_of(next) {
        0 => Ok(Floors::new()),
        _ => note(db, FLOORS).await,
    }
}

/// Each rival, as the discovered payout that it would be.
pub(super) async fn rival_payouts(db: &mut AnyConnection) -> Result<Vec<Payout>, Error> {
    let rivals: Vec<Transfer> = note(db, RIVALS).await?;
    Ok(rivals
        .iter()
        .map(|rival| Payout::of_transfer(PayoutKind::Discovered, rival, 0))
        .collect())
}
