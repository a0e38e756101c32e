//! **A payout keeps its place in lists, even while it has no row,** since a caller may be following the list from there.
//!
//! A restore drops what nobody asked for and holds no slot, such as a call-off or a proof. Those are made again, with the same ids.

use super::{payout_write::PayoutWrite, search::place_of, sql};
use crate::{Error, Payout, records::HistoryCursor};
use lantern_protocol::Millis;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

#[derive(Serialize, Deserialize)]
struct Place {
    position: u64,
    created_at: Millis,
}

fn name(payout: &Payout) -> String {
    place_of::<Payout>(&payout.id.to_string())
}

impl PayoutWrite<'_> {
    /// Notes the places of `payouts`, whose ids differ.
    pub(super) async fn keep_places(&mut self, payouts: &[&Payout]) -> Result<(), Error> {
        let row = |payout: &&Payout| {
            let Payout {
                position,
                created_at,
                ..
            } = **payout;
            let place = serde_json::to_string(&Place {
                position,
                created_at,
            });
            HistoryCursor {
                id: name(payout),
                cursor: place.expect("a place is plain JSON"),
            }
        };
        Ok(sql::put(&mut self.inner.db, &Vec::from_iter(payouts.iter().map(row))).await?)
    }

    /// Gives each payout that this write has made unasked any place that it once had.
    pub(super) async fn take_old_places(&mut self) -> Result<(), Error> {
        let changes = self.changes.values_mut();
        let unasked = changes.filter(|it| it.stored.is_none() && it.latest.requested_by.is_none());
        let mut new =
            HashMap::<_, _>::from_iter(unasked.map(|it| (name(&it.latest), &mut it.latest)));
        let names = Vec::from_iter(new.keys());
        for row in sql::find::<HistoryCursor>(&mut self.inner.db, "id", &names).await? {
            if let (Some(payout), Ok(place)) = (
                new.get_mut(&row.id),
                serde_json::from_str::<Place>(&row.cursor),
            ) && place.position < payout.position
            {
                (payout.position, payout.created_at) = (place.position, place.created_at);
            }
        }
        Ok(())
    }
}
