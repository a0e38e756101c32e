//! Whether the books can be trusted to know all that the account has signed.
//!
//! A database can go back in time. A backup is restored, or an asynchronous replica is promoted before it has
//! the last commits. It has then forgotten signatures that may have left, and nothing in its tables shows that.
//! Only the instance that sent one still knows of it, from its send log.
//!
//! So each instance has a row here, with the database's *lineage* as it was when that instance last checked in:
//! when it copied into the books all that its log holds. Every promotion, restore or restart of PostgreSQL
//! changes the lineage, and nobody signs until every instance has checked in under the new one. An instance that
//! is paused with a forgotten signature in hand therefore holds the others up, and cannot be contradicted.
//!
//! SQLite has no lineage. It is restored only while its one instance is stopped, and every start checks in.

use super::{Books, payouts::PayoutWrite, sql};
use crate::{
    Error, Payout, PayoutKind, PayoutStatus,
    records::{Instance, Kind, Treasury},
};
use lantern_protocol::{Counters, SignedTransfer};
use serde::Serialize;
use sqlx::AnyConnection;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering,
};
use utoipa::ToSchema;

/// Names this run of this server, and this copy of the tables. It needs no special privilege.
const POSTGRES_LINEAGE: &str = "SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), \
    (SELECT oid FROM pg_database WHERE datname = current_database()), pg_relation_filenode('treasury'))";

/// Whether payouts are being signed, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TreasuryState {
    /// Payouts are signed as they come.
    Signing,
    /// The database may have gone back in time, and an instance has not yet said what it sent.
    AwaitingInstances,
    /// The account has sent transfers that the books lack, and their receipts are being fetched.
    Learning,
    /// Nothing is signed until an operator resumes.
    Halted,
}

/// The treasury and its instances, at one moment.
pub struct Standing {
    pub treasury: Treasury,
    /// The instances that have checked in under the database's present lineage.
    pub present: Vec<Instance>,
    /// The others.
    pub absent: Vec<Instance>,
}

impl Standing {
    async fn read(db: &mut AnyConnection, treasury: Treasury) -> Result<Self, Error> {
        let lineage = lineage(db).await?;
        let instances: Vec<Instance> = sql::select(db, "ORDER BY id", &[]).await?;
        let is_present = |instance: &Instance| instance.lineage == lineage;
        let (present, absent) = instances.into_iter().partition(is_present);
        Ok(Self {
            treasury,
            present,
            absent,
        })
    }

    pub fn has_checked_in(&self, instance: &str) -> bool {
        self.present.iter().any(|each| each.id == instance)
    }

    /// Whether the books hold every transfer that any instance, or a quorum, has told them of.
    pub fn is_current(&self) -> bool {
        self.absent.is_empty() && self.treasury.next_sequence >= self.treasury.certified_below
    }

    pub fn state(&self) -> TreasuryState {
        if !self.absent.is_empty() {
            TreasuryState::AwaitingInstances
        } else if !self.is_current() {
            TreasuryState::Learning
        } else if self.treasury.halted.is_some() {
            TreasuryState::Halted
        } else {
            TreasuryState::Signing
        }
    }
}

/// All that one instance knows, and that the books may have forgotten.
pub struct CheckIn<'a> {
    pub instance: &'a str,
    /// The last run that it sent.
    pub run: &'a [SignedTransfer],
    /// Every payout that it has cancelled.
    pub cancelled: &'a [Payout],
    /// The account's next sequence number, by a quorum read.
    pub certified_below: u64,
    /// The transfers from that slot on that validators have locked.
    pub locked: &'a [SignedTransfer],
}

impl Books {
    pub async fn standing(&self) -> Result<Standing, Error> {
        let mut db = self.readers.acquire().await?;
        let treasury = sql::only(&mut db).await?;
        Standing::read(&mut db, treasury).await
    }

    /// Copies what an instance knows into the books, and notes that it has, in one transaction.
    pub async fn check_in(&self, known: CheckIn<'_>) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let treasury = &mut write.treasury;
        treasury.certified_below = treasury.certified_below.max(known.certified_below);
        if let Some(last) = known.run.last() {
            treasury.remembered_below = treasury.remembered_below.max(last.transfer.sequence + 1);
        }

        self.seen_at.fetch_max(write.inner.now, Ordering::Relaxed);
        let instance = Instance {
            id: known.instance.into(),
            lineage: lineage(&mut write.inner.db).await?,
            seen_at: write.inner.now,
        };
        sql::put(&mut write.inner.db, &[instance]).await?;

        let by_slot = |signed: &SignedTransfer| (signed.transfer.sequence, *signed);
        let signed: BTreeMap<_, _> = known.locked.iter().chain(known.run).map(by_slot).collect();

        write
            .adopt(&signed.into_values().collect::<Vec<_>>())
            .await?;
        write.cancel_again(known.cancelled).await?;
        write.advance(&BTreeSet::new()).await?;
        write.commit_anyway().await
    }

    /// Notes that `instance` is running, and can reach a gateway.
    ///
    /// It halts if another process has written that row since this one did. The two have one name and copies of one
    /// send log, so after a failover either would check in for both, and the other's signatures would be forgotten.
    pub async fn heartbeat(&self, instance: &str) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let found = sql::find::<Instance>(&mut write.inner.db, "id", &[instance]).await?;
        let Some(mut row) = found.into_iter().next() else {
            return Ok(());
        };

        let ours = self.seen_at.fetch_max(write.inner.now, Ordering::Relaxed);
        if 0 < ours && ours < row.seen_at && write.treasury.halted.is_none() {
            write.halt(&format!(
                "Two processes are running as the instance {instance}. Give each its own `instance` name."
            ));
        }

        row.seen_at = write.inner.now;
        sql::put(&mut write.inner.db, &[row]).await?;
        write.commit_anyway().await
    }

    /// Stops all signing, on every instance, until [`Self::resume`].
    pub async fn halt(&self, reason: &str) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.halt(reason);
        write.commit().await
    }

    pub async fn resume(&self) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        // Whatever is learned next may be a new reason to halt, which the operator has not seen.
        if !write.standing().await?.is_current() {
            return Err(Error::CatchingUp);
        }
        write.treasury.halted = None;
        write.commit().await?;
        self.new_payouts.notify_one();
        Ok(())
    }

    /// Stops waiting for an instance that will never run again. What only its log knew is lost, so if it was
    /// being waited for, this halts.
    pub async fn retire(&self, instance: &str) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let Standing {
            present, absent, ..
        } = write.standing().await?;
        let is_named = |known: &Instance| known.id == instance;
        if absent.iter().any(is_named) {
            write.halt("An instance was retired before it had said what it sent and cancelled.");
        } else if !present.iter().any(is_named) {
            return Err(Error::NotFound("instance"));
        }
        sql::delete::<Instance>(&mut write.inner.db, &[instance]).await?;
        write.commit_anyway().await
    }

    /// Gives up the search for the slots that the books lack, records their sum as one payout, and halts.
    /// `network` is from a quorum read.
    pub async fn write_off(&self, network: Counters) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let standing = write.standing().await?;
        if standing.is_current() {
            return Ok(());
        }
        // The sum is right only if every other slot below the read's is in the books, and confirmed.
        let undecided = sql::count(&mut write.inner.db, "SELECT count(*) FROM outbox").await?;
        let is_fresh = network.next >= write.treasury.certified_below;
        if !standing.absent.is_empty() || undecided > 0 || !is_fresh {
            return Err(Error::CatchingUp);
        }

        let lacking = network.debited.saturating_sub(write.treasury.spent);
        let slots = format!("{} to {}", write.treasury.next_sequence, network.next - 1);
        let id = Payout::id_of(PayoutKind::WrittenOff, &slots);
        let amount = u64::try_from(lacking).unwrap_or(u64::MAX);
        let now = write.inner.now;
        let mut payout = Payout::new(id, PayoutKind::WrittenOff, self.config.account, amount, now);
        payout.status = PayoutStatus::Confirmed;
        payout.confirmed_at = Some(now);
        payout.metadata.0.insert("sequences".into(), slots);
        write.save(None, payout);

        write.treasury.next_sequence = network.next;
        write.halt("Transfers were written off. Any payout that is pending, or asked for again, may be one of them.");
        write.commit().await
    }
}

impl PayoutWrite<'_> {
    pub(super) async fn standing(&mut self) -> Result<Standing, Error> {
        Standing::read(&mut self.inner.db, self.treasury.clone()).await
    }

    pub(super) fn halt(&mut self, reason: &str) {
        if self.treasury.halted.is_none() {
            tracing::error!("signing has halted: {reason}");
            self.inner.tell(
                Kind::TreasuryHalted,
                &serde_json::json!({ "reason": reason }),
            );
        }
        self.treasury.halted = Some(reason.into());
    }

    /// Halts if the books had forgotten a transfer that is later than every send log remembers. The logs may then
    /// also have lost a cancellation, or a signature that is still in someone's hands.
    pub(super) async fn halt_if_logs_are_behind(&mut self) -> Result<(), Error> {
        let Treasury {
            forgotten_below,
            remembered_below,
            ..
        } = self.treasury;
        // An instance that has yet to check in may remember it.
        if forgotten_below > remembered_below && self.standing().await?.absent.is_empty() {
            self.treasury.remembered_below = forgotten_below;
            self.halt(
                "The account sent a transfer that neither the books nor any send log remembers. Either both were \
                 restored from a backup, or the key is in use elsewhere.",
            );
        }
        Ok(())
    }

    /// Repeats cancellations that the books have forgotten. The caller may have given the money back to its
    /// customer, so signing such a payout would pay twice.
    async fn cancel_again(&mut self, cancelled: &[Payout]) -> Result<(), Error> {
        let ids: Vec<_> = cancelled.iter().map(|payout| payout.id).collect();
        let known = self.by_id(&ids).await?;
        for payout in cancelled {
            match self.latest(payout.id).or(known.get(&payout.id)).cloned() {
                None => self.save(None, payout.clone()),
                Some(stored) if stored.is_cancellable() => {
                    self.save(Some(&stored), stored.moved_to(PayoutStatus::Cancelled));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}

async fn lineage(db: &mut AnyConnection) -> Result<String, Error> {
    if sql::is_sqlite(db) {
        return Ok(String::new());
    }
    Ok(sqlx::query_scalar(POSTGRES_LINEAGE).fetch_one(db).await?)
}
