//! Slots that have settled, and whose receipts nobody shows.
//!
//! Only a receipt says which transfer has a slot: a rival of the same amount leaves the same sums. So **a write-off
//! counts the money, and decides no payout.** One that may have had such a slot stays `signed`, and is neither sent
//! again nor cancelled, until its receipt turns up or an operator vouches for it (`vouching.rs`).
//!
//! Another copy of the service may have signed what these books never saw. So that is every payout which is older than the
//! write-off, and which its sum could have paid. If the books never saw what was signed for some slot, they may have
//! forgotten its request too. The line is then *open*, and new requests are doubted alike, until a second key closes it.

use super::{
    Books,
    lane_notes::lane_of,
    payout_write::{PENDING, PayoutWrite},
    sql,
};
use crate::{Error, Payout, PayoutKind, PayoutStatus, records::OutboxRow};
use lantern_protocol::LaneCounters;
use lantern_wallet_rules::Row;
use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

const UNPROVED: &str = "its slot has settled, and no gateway or indexer has shown the receipt";

/// The problem of an open line, if the books also lacked money that the account was paid. A call-off pays it one unit.
const MAY_CALL_OFF: &str =
    "it may stand for call-offs too, so until it is closed every payout needs approval";

/// The entry of a line's metadata that names its slots.
const SEQUENCES: &str = "sequences";

impl Books {
    /// Notes that a search has ended for the receipts of `settled`, on each signed payout that still lacks its own.
    pub async fn note_unproved(&self, settled: Range<u64>) -> Result<(), Error> {
        if settled.is_empty() {
            return Ok(());
        }
        self.note_obstacle(settled, UNPROVED).await
    }

    /// Gives up the search for the slots that the books lack, and halts. `network` and `closed` are from quorum reads
    /// between which nothing settled.
    ///
    /// What they sent is recorded as one payout, which is a *line* of the statement. `lacks_payments` unless a later read has
    /// shown that the books have every payment to the account.
    pub async fn write_off(
        &self,
        network: LaneCounters,
        closed: &[Row],
        lacks_payments: bool,
    ) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        let standing = write.standing().await?;
        let next = write.treasury.next_sequence;
        let top = Row::top(&network);
        let uncounted = closed.iter().chain([&top]).map(|row| write.uncounted(row));
        let mut settled: Vec<_> = uncounted.filter(|slots| !slots.is_empty()).collect();
        let mut holders = BTreeMap::new();
        for slots in &settled {
            holders.extend(write.by_slot(slots.clone()).await?);
        }
        let mut slots = settled.iter().cloned().flatten();
        let has_gap = slots.any(|slot| slot < next && !holders.contains_key(&slot));
        let signed: Vec<_> = holders
            .values()
            .filter(|it| it.is_pending())
            .cloned()
            .collect();
        let is_unproved =
            |payout: &Payout| payout.is_in_doubt() || payout.problem.as_deref() == Some(UNPROVED);
        if standing.is_current() && !has_gap && !signed.iter().any(is_unproved) {
            return Ok(());
        }

        // The sum is right only if the books have confirmed nothing after the read, and no receipt is on its way.
        let is_fresh = network.next
            >= write
                .treasury
                .certified_below
                .max(write.decided_below().await?);
        let is_in_run = |payout: &&Payout| payout.sequence.map(lane_of) == Some(lane_of(next));
        let run: Vec<_> = signed.iter().filter(is_in_run).collect();
        let is_sending = match run.is_empty() {
            true => lane_of(next) == top.lane() && write.has_run().await?,
            false => !run.into_iter().any(is_unproved),
        };
        if !standing.absent.is_empty() || is_sending || !is_fresh {
            return Err(Error::CatchingUp);
        }

        let mut lines = write
            .list_again(&mut settled, &holders, network.paid)
            .await?;
        let sum = network.paid.saturating_sub(write.treasury.spent);
        // The books have all of it, and are about to pass it: they have only to learn that a lane has closed.
        let mut slots = settled.iter().cloned().flatten();
        let is_confirmed = |slot| {
            holders
                .get(&slot)
                .is_some_and(|it| it.confirmed_at.is_some())
        };
        if sum == 0 && lines.is_empty() && slots.all(is_confirmed) {
            return Err(Error::CatchingUp);
        }
        if sum > 0 || lines.is_empty() {
            // This line has no receipt to date it.
            self.clock.offset().ok_or(Error::CatchingUp)?;
            let now = write.inner.recording_time().await?;
            let mut slots = settled.iter().cloned().flatten();
            let has_strangers = slots.any(|slot| !holders.contains_key(&slot));
            lines.push(write.list(&settled, sum, now, has_strangers, lacks_payments));
        }
        write.recall_call_offs(&settled).await?;
        write.put_in_doubt(&signed, &lines).await?;
        // Without its receipt, nothing shows that a transfer which no log remembers was made by hand.
        if network.next > write.treasury.remembered_below && !standing.is_keyless() {
            write.note_possible_loss().await?;
        }
        write.halt("Transfers were written off. Any payout that is pending, or asked for again, may be one of them.");

        if !closed.is_empty() {
            write
                .floors
                .extend(closed.iter().map(|row| (row.lane(), row.next)));
            write
                .hold_below(self.config.account.lane(top.lane()))
                .await?;
        }
        write.treasury.next_sequence = network.next;
        write.commit().await
    }
}

impl PayoutWrite<'_> {
    /// The slots that have settled in `row`, from the first that the books may not account for.
    fn uncounted(&self, row: &Row) -> Range<u64> {
        let next = self.treasury.next_sequence;
        let floor = self.floors.get(&row.lane()).copied();
        floor.unwrap_or(next.max(row.sequences().start))..row.next
    }

    /// Records `sum` as the line that stands for the slots that have `settled`.
    /// It `is_open` if the books never saw what was signed for some.
    fn list(
        &mut self,
        settled: &[Range<u64>],
        sum: u128,
        now: lantern_protocol::Millis,
        is_open: bool,
        lacks_payments: bool,
    ) -> Payout {
        let name = |slots: &Range<u64>| format!("{} to {}", slots.start, slots.end - 1);
        let slots = settled.iter().map(name).collect::<Vec<_>>().join(", ");
        let kind = PayoutKind::WrittenOff;
        let amount = u64::try_from(sum).unwrap_or(u64::MAX);
        let mut line = Payout::new(
            Payout::id_of(kind, &slots),
            kind,
            self.treasury.id,
            amount,
            now,
        );
        line.status = PayoutStatus::Confirmed;
        line.confirmed_at = Some(now);
        line.written_off_at = is_open.then_some(now);
        line.problem = (is_open && lacks_payments).then(|| MAY_CALL_OFF.into());
        line.metadata.0.insert(SEQUENCES.into(), slots);
        self.save(None, line.clone());
        line
    }

    /// Marks the payouts that were `signed` for the slots of `lines`, and the unsigned ones that those may have paid.
    async fn put_in_doubt(&mut self, signed: &[Payout], lines: &[Payout]) -> Result<(), Error> {
        for payout in signed {
            self.save(Some(payout), payout.written_off(self.inner.now));
        }

        let clause = format!("WHERE {PENDING}");
        for payout in sql::select::<Payout>(&mut self.inner.db, &clause, &[]).await? {
            let may_have_paid = |line: &&Payout| slot_that_may_pay(line, &payout).is_some();
            match lines.iter().rfind(may_have_paid) {
                Some(line) => self.doubt_by(line, &payout),
                None => self.hold_if_called_off(&payout, lines),
            }
        }

        let slots: Vec<_> = signed.iter().flat_map(|payout| payout.sequence).collect();
        Ok(sql::delete::<OutboxRow>(&mut self.inner.db, &slots).await?)
    }

    /// Marks the payouts that lose their slots in this write, if a write-off passed over them because they were signed.
    pub(super) async fn doubt_the_released(&mut self) -> Result<(), Error> {
        let released = self.released();
        if released.is_empty() {
            return Ok(());
        }
        let mut lines = self.written_off_lines().await?;
        let is_line = |it: &&Payout| it.kind == PayoutKind::WrittenOff;
        lines.extend(self.changed().filter(is_line).cloned());
        lines.sort_by_key(|line| line.position);
        for payout in released {
            let may_have_paid = |line: &&Payout| {
                payout.position <= line.position && slot_that_may_pay(line, &payout).is_some()
            };
            if let Some(line) = lines.iter().rfind(may_have_paid) {
                self.doubt_by(line, &payout);
            }
        }
        Ok(())
    }

    /// Marks the new `payout`, if one of `lines` is open and may have paid it. Gives it as it then is.
    pub(super) fn doubt_the_new(&mut self, payout: Payout, lines: &[Payout]) -> Payout {
        let may_have_paid =
            |line: &&Payout| line.is_open_line() && slot_that_may_pay(line, &payout).is_some();
        if let Some(line) = lines
            .iter()
            .filter(may_have_paid)
            .max_by_key(|it| it.position)
        {
            self.doubt_by(line, &payout);
        } else {
            self.hold_if_called_off(&payout, lines);
        }
        self.latest(payout.id).cloned().unwrap_or(payout)
    }

    /// Sends `payout` back for approval if one of `lines` is open, and may stand for its call-off.
    fn hold_if_called_off(&mut self, payout: &Payout, lines: &[Payout]) {
        let is_due = [PayoutStatus::Unsigned, PayoutStatus::AwaitingFunds].contains(&payout.status);
        let may_be_named = |line: &Payout| line.is_open_line() && line.problem.is_some();
        if is_due && payout.requested_by.is_some() && lines.iter().any(may_be_named) {
            let problem = "a transfer that was written off may have cancelled it";
            self.save(
                Some(payout),
                payout.held_in(PayoutStatus::AwaitingApproval, problem),
            );
        }
    }

    fn doubt_by(&mut self, line: &Payout, payout: &Payout) {
        if let Some(slot) = slot_that_may_pay(line, payout) {
            // Another payout may hold that slot.
            let doubted = Payout {
                resolved_below: Some(slot),
                vouched_as: None,
                vouched_by: None,
                ..payout.written_off(line.created_at)
            };
            self.save(Some(payout), doubted);
        }
    }
}

/// The last slot of `line` that may have paid `payout`, if that is unsigned.
fn slot_that_may_pay(line: &Payout, payout: &Payout) -> Option<u64> {
    let is_owed = payout.is_cancellable() && payout.kind != PayoutKind::Upkeep;
    // A word covers no lower lane, since a slot there may have settled after it was given.
    let is_ruled_out = |slot: u64| {
        (payout.resolved_below).is_some_and(|end| lane_of(end) == lane_of(slot) && slot < end)
    };
    let lasts = slots_of(line).map(|slots| *slots.end());
    let last = lasts.filter(|&slot| !is_ruled_out(slot)).max();
    last.filter(|_| is_owed && payout.amount <= line.amount)
}

/// The slots whose sum is `line`, lane by lane.
pub(super) fn slots_of(line: &Payout) -> impl Iterator<Item = RangeInclusive<u64>> {
    let slots = |name: &str| {
        let (first, last) = name.split_once(" to ")?;
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    let names = line.metadata.0.get(SEQUENCES).map_or("", String::as_str);
    names.split(", ").filter_map(slots)
}

/// Whether `slot` is among those whose sum is `line`.
pub(super) fn stands_for(line: &Payout, slot: u64) -> bool {
    slots_of(line).any(|slots| slots.contains(&slot))
}
