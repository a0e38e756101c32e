//! Deciding on a run in one commit, and signing it in the next.
//!
//! An instance can be paused just as it commits. Another then undoes that write and goes on, perhaps to cancel one of
//! its payouts. If a snapshot of the database's memory brings the open transaction back, it commits after all.
//!
//! So on PostgreSQL, **a run is signed only once the books hold a *plan* for it.** A plan that comes
//! back like that does no harm, since its instance awaits the others before it signs. A signature that comes back does
//! none either: whoever went on without it saw the plan, and so cancelled none of it, and signed nothing else.

use super::{payout_write::PayoutWrite, sql};
use crate::{Error, Payout, PayoutStatus, records::HistoryCursor};
use lantern_protocol::Reference;
use serde::{Deserialize, Serialize};

/// The payouts that an instance means to sign, for the slots from `first` on.
#[derive(Serialize, Deserialize)]
struct Plan {
    first: u64,
    payouts: Vec<Reference>,
}

/// A plan that can still be carried out.
pub(super) struct Planned {
    pub is_own: bool,
    pub run: Vec<Payout>,
}

/// The name under which the books keep the plan of `instance`, among the cursors.
fn plan_of(instance: &str) -> String {
    format!("plan {instance}")
}

impl PayoutWrite<'_> {
    /// Whether another instance, even a new one, could undo this write. A snapshot of SQLite's memory includes the
    /// service's own, and a table has the entry of any write that could come back.
    pub fn needs_plan(&self) -> bool {
        self.inner.books.config.is_postgres() && self.inner.books.table.is_none()
    }

    fn own_plan(&self) -> String {
        plan_of(self.inner.books.instance.as_deref().unwrap_or_default())
    }

    /// The name of each instance's plan. That of a retired one counts for nothing.
    fn plan_names(&self) -> Vec<String> {
        let instances = self.inner.instances.iter();
        instances.map(|row| plan_of(&row.id)).collect()
    }

    /// The plans that stand, this instance's first. Each is made from any that stands already, so they are alike.
    pub async fn plans(&mut self) -> Result<Vec<Planned>, Error> {
        let mut plans = Vec::new();
        if !self.needs_plan() {
            return Ok(plans);
        }
        let names = self.plan_names();
        for row in sql::find::<HistoryCursor>(&mut self.inner.db, "id", &names).await? {
            let plan = serde_json::from_str::<Plan>(&row.cursor).ok();
            let Some(plan) = plan.filter(|plan| plan.first == self.treasury.next_sequence) else {
                continue;
            };
            // A send log may have brought back a cancellation, or a signature.
            let mut found = self.by_id(&plan.payouts).await?;
            let is_due = |payout: &Payout| {
                [PayoutStatus::Unsigned, PayoutStatus::AwaitingFunds].contains(&payout.status)
            };
            let due = |id| found.remove(id).filter(is_due);
            if let Some(run) = plan.payouts.iter().map(due).collect() {
                let is_own = row.id == self.own_plan();
                plans.push(Planned { is_own, run });
            }
        }
        plans.sort_by_key(|plan| !plan.is_own);
        Ok(plans)
    }

    /// Makes `run` this instance's plan.
    pub async fn plan(&mut self, run: &[Payout]) -> Result<(), Error> {
        let plan = Plan {
            first: self.treasury.next_sequence,
            payouts: run.iter().map(|payout| payout.id).collect(),
        };
        let row = HistoryCursor {
            id: self.own_plan(),
            cursor: serde_json::to_string(&plan).expect("a plan is plain JSON"),
        };
        Ok(sql::put(&mut self.inner.db, &[row]).await?)
    }

    /// Deletes every plan, since their slots are being signed for.
    pub async fn end_plans(&mut self) -> Result<(), Error> {
        let names = self.plan_names();
        Ok(sql::delete::<HistoryCursor>(&mut self.inner.db, &names).await?)
    }

    /// Deletes this instance's plan. Only it can know that it is not signing that.
    pub async fn give_up_plan(&mut self) -> Result<(), Error> {
        let name = self.own_plan();
        Ok(sql::delete::<HistoryCursor>(&mut self.inner.db, &[name]).await?)
    }

    /// Whether another instance may be signing `payout` at this moment.
    pub async fn is_planned_by_another(&mut self, payout: &Payout) -> Result<bool, Error> {
        let plans = self.plans().await?;
        let others = plans.iter().filter(|plan| !plan.is_own);
        let mut planned = others.flat_map(|plan| &plan.run);
        Ok(planned.any(|it| it.id == payout.id))
    }
}
