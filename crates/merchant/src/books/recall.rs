//! Noticing that the books have gone back in time, and bringing them forward from the send log.
//!
//! **Nothing is written to books, or answered from them, that are behind what this process has seen or logged.**
//! Each write first compares them with both, so it does not matter how they went back, or when. If they have, or if
//! the process has just started, it *checks in*: it copies back the entries of its log that they lack.
//!
//! An instance's row says how much of its log the books hold. Entries may be copied twice, and two instances' logs
//! in either order. So a record only ever moves forward, and each entry has all the records that its write touched.
//!
//! Each check-in begins a new *era*. Its number is added to those of later payments and events, so that none is
//! given out twice, and it tells the feed to start again from the cursor in the books.

use super::{
    Books, Write,
    absences::Watch,
    deposits::{possible_claims, revision_row},
    doubts::{AWAITED, COPIED, DOUBTS, LACKING, MENDED, OLD_DISK, REBOOTED, awaited_under},
    following::Place,
    halts::COMMANDED,
    lane_notes::note,
    limits::Window,
    payouts::PayoutWrite,
    refunds::Refunded,
    slots::outbox_row,
    sql,
    witnessing::Witnessed,
    write_off::stands_for,
};
use crate::{
    Error, Invoice, Payout, PayoutKind, PayoutStatus, Status,
    records::{DepositLink, Instance, LastEntry, OutboxRow, Totals},
    send_log::{Cursor, Entry, LoggedLink, SendLog, Switch},
    witness::Verdict,
};
use lantern_protocol::{Reference, SignedTransfer};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::MutexGuard,
};

/// An era's number grows by this much in a millisecond, which is more than the count of payments or events can.
/// The numbers stay exact in JSON until the year 2255.
const NUMBERS_PER_MS: u64 = 1000;

/// What came to light as a log was copied back.
struct Copied {
    /// Why signing was halted at its end, if it was.
    halt: Option<String>,
    /// Whether a loss was among the reasons for that.
    has_loss: bool,
    lacks_entries: bool,
}

/// What this process has seen of the books.
#[derive(Clone, Default)]
pub(super) struct Memory {
    lineage: String,
    writes: u64,
    /// The highest number that a payment or an event may have had.
    number: u64,
    /// How long the send log is.
    logged: u64,
    pub witnessed: Witnessed,
    pub watch: Watch,
    pub turns: super::readiness::Turns,
    /// How many times the books have been seen to go back.
    pub lapses: u64,
    /// The latest era that a read has found.
    era: u64,
    /// Whether they have done so under one lineage, which other instances may not notice.
    is_lapse_hidden: bool,
    /// What `lapses` was at the last check-in.
    pub checked_in_after: Option<u64>,
    /// How many times this process has checked in.
    pub check_ins: u64,
    /// What that was when the books were last compared with a quorum's count of the account's transfers.
    surveyed_after: u64,
    /// What it was when this process last proved its slot (`upkeep.rs`).
    pub proved_after: Option<u64>,
}

impl Memory {
    fn has_seen_later(&self, totals: &Totals, lineage: &str) -> bool {
        totals.writes < self.writes || lineage != self.lineage
    }

    /// Notes how the books stand. The caller holds their lock.
    pub fn see(&mut self, totals: &Totals, lineage: &str) {
        if self.has_seen_later(totals, lineage) {
            self.lapses += 1;
            // The position of an entry that its own log never got may be used again.
            self.witnessed = Witnessed::default();
            self.is_lapse_hidden = lineage == self.lineage;
            self.lineage = lineage.into();
        }
        self.writes = totals.writes;
        self.number = self.number.max(totals.highest_number());
    }

    /// Grows whenever the books have gone back, or may have.
    pub fn upsets(&mut self) -> u64 {
        self.lapses + self.watch.absences() + self.era
    }

    pub fn see_era(&mut self, era: u64) {
        self.era = self.era.max(era);
    }

    pub fn is_of(&self, lineage: &str) -> bool {
        self.lineage == lineage
    }

    pub fn see_log(&mut self, log: &SendLog) {
        self.logged = log.end();
        self.witnessed.note(log.instance(), log.end());
    }
}

impl Books {
    pub(super) fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("nothing panics with the lock")
    }

    /// Whether this process must check in before it uses books that stand so.
    pub(super) fn is_behind(&self, memory: &Memory, lineage: &str, rows: &[Instance]) -> bool {
        let holds_log = |id: &String| {
            rows.iter()
                .any(|row| row.id == *id && row.lineage == lineage && row.logged >= memory.logged)
        };
        memory.checked_in_after != Some(memory.lapses) || !self.instance.iter().all(holds_log)
    }

    /// How many times this process has checked in.
    pub fn check_ins(&self) -> u64 {
        self.memory().check_ins
    }

    /// Whether a quorum has been asked what the account has sent, since the last check-in.
    pub fn is_surveyed(&self) -> bool {
        let memory = self.memory();
        memory.surveyed_after == memory.check_ins
    }

    /// Notes what a quorum said after `check_ins` check-ins: that the account's next slot is `certified_below`, and
    /// that validators have `locked` transfers from there on.
    pub async fn survey(
        &self,
        check_ins: u64,
        certified_below: u64,
        locked: &[SignedTransfer],
    ) -> Result<(), Error> {
        let mut write = self.write_payouts().await?;
        write.treasury.certified_below = write.treasury.certified_below.max(certified_below);
        write.adopt(locked).await?;
        write.commit().await?;
        self.memory().surveyed_after = check_ins;
        Ok(())
    }

    /// What `reading` gives, from books that hold every instance's log. With `of_payouts`, they also hold all that
    /// a quorum says the account has sent.
    pub async fn when_whole<T, F>(
        &self,
        of_payouts: bool,
        reading: impl Fn() -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut era = self.whole_era(of_payouts).await?;
        loop {
            let answer = reading().await;
            let before = std::mem::replace(&mut era, self.whole_era(of_payouts).await?);
            if before == era {
                return answer;
            }
        }
    }

    /// The era, and the count of upsets.
    async fn whole_era(&self, of_payouts: bool) -> Result<(u64, u64), Error> {
        loop {
            self.logged().await?;
            let memory = self.memory().clone();
            let totals = self.totals().await?;
            let standing = self.standing().await?;
            if memory.has_seen_later(&totals, &standing.lineage)
                || self.is_behind(&memory, &standing.lineage, &standing.present)
                || self.memory().watch.has_been_away()
            {
                self.write().await?.rollback().await?;
                continue;
            }

            let knows_payouts = standing.is_current() && standing.is_surveyed;
            let is_whole = standing.absent.is_empty() && (knows_payouts || !of_payouts);
            let era = (totals.era, self.upsets());
            return is_whole.then_some(era).ok_or(Error::CatchingUp);
        }
    }

    /// Checks in, unless that has been done since the count of check-ins was `check_ins`.
    pub async fn check_in(&self, check_ins: u64) -> Result<(), Error> {
        let _alone = self.checking_in.lock().await;
        if self.check_ins() != check_ins {
            return Ok(());
        }

        if let Some(table) = &self.table {
            return self.check_in_with(table).await;
        }

        let mut write = self.begin().await?;
        if Place::read(&mut write.db).await?.is_some() {
            return Err(Error::TableUnnamed);
        }
        let lapses = self.memory().lapses;
        let logs = write.logs_at_hand().await?;
        let has_started = self.check_ins() == 0;
        let mut doubt = None;
        let (mut is_loss_new, mut is_loss_certain) = (false, false);
        let (mut mended, mut may_have_moved) = (None, false);
        for (log, held) in &logs {
            let has_shrunk = log.has_shrunk().await?;
            let is_mended = has_started && log.is_mended && *held <= log.first_end;
            let is_old = has_shrunk || (has_started && log.verdict == Verdict::Old && !is_mended);
            is_loss_new |= is_old;
            is_loss_certain |= log.went_back(is_old).await?;
            if !log.has_key() {
                continue;
            }
            mended = mended.or(is_mended.then_some(MENDED));
            may_have_moved |= is_mended && log.may_have_moved;
            let is_marked =
                note(&mut write.db, COMMANDED).await? || !log.halt_marks().await?.is_empty();
            let at_start = write
                .doubt_about(log, is_marked)
                .filter(|_| has_started && !is_mended);
            if at_start.is_some() && log.first_end < *held {
                log.note_gap(*held).await?;
            }
            doubt = at_start.or(has_shrunk.then_some(OLD_DISK)).or(doubt);
        }
        write
            .note_loss(is_loss_new || doubt.is_some(), is_loss_certain)
            .await?;
        write.await_the_forgotten(&logs).await?;
        write.begin_era().await?;
        write.commit().await?;

        let (mut halt, mut is_for_loss, mut lacks_entries) = (None, false, false);
        let mut cancelled = Vec::new();
        for (log, held) in &logs {
            let copied = self.copy_back(log, *held).await?;
            let lack = copied.lacks_entries.then(|| LACKING.into());
            halt = copied.halt.or(lack).or(halt);
            is_for_loss |= copied.has_loss;
            lacks_entries |= copied.lacks_entries;
            cancelled.extend(log.old_cancellations().await?);
        }

        let mut write = PayoutWrite::within(self.begin().await?).await?;
        if self.memory().lapses != lapses {
            return Ok(());
        }
        write.restore(cancelled, &[]).await?;
        // A further restore may have taken the loss, or another instance resumed since it was noted.
        is_for_loss |= halt.as_deref().is_some_and(|halt| DOUBTS.contains(&halt));
        if doubt.is_some() || may_have_moved || is_for_loss || lacks_entries {
            write.inner.note_loss(true, lacks_entries).await?;
        }
        // Resuming after a mere reboot must not also end a halt that the operator has not seen the reason for.
        let halt = halt.or(write.treasury.halted.clone());
        let reason = doubt.filter(|&doubt| doubt != REBOOTED || halt.is_none());
        if let Some(reason) = reason.or(halt.as_deref()).or(mended) {
            write.halt(reason);
        }
        write.heed_marks().await?;
        // Its cause is about to be wiped out, so only the log can bring this halt through another restore.
        write.inner.is_logged = doubt.or(mended).is_some();
        write.note_check_in(&logs).await?;
        write.inner.begin_era().await?;

        // Before the commit, since a run that was read from the outbox earlier must not be sent after it.
        self.memory().check_ins += 1;
        write.commit_anyway().await?;
        self.memory().checked_in_after = Some(lapses);
        if has_started && !logs.is_empty() {
            if let Some(mut own) = self.send_log().await {
                own.adopt_folder().await?;
            }
            for (mut log, _) in logs.into_iter().skip(1) {
                log.adopt_folder().await?;
            }
        }
        Ok(())
    }

    /// Copies the entries of `log` from `position` on.
    async fn copy_back(&self, log: &SendLog, position: u64) -> Result<Copied, Error> {
        let (mut halt, mut has_loss) = (None, false);
        let mut lacks_entries = log.has_gap_after(position).await?;
        let mut cursor = Cursor::at(position);
        while cursor.position < log.end() {
            let (mut stretch, lacks_some) = log.read(&mut cursor).await?;
            lacks_entries |= lacks_some;
            has_loss = stretch.leaves_loss(has_loss);
            match stretch.switch.take() {
                Some(Switch::Halted(reason)) => halt = Some(reason),
                Some(Switch::Resumed) => halt = None,
                None => {}
            }
            let signed = [&stretch.signed, log.run()].concat();
            let write = self.begin().await?.restore(stretch, &signed).await?;
            write.commit_anyway().await?;
        }
        Ok(Copied {
            halt,
            has_loss,
            lacks_entries,
        })
    }
}

/// The last of `records` with each `key`.
fn latest<R, K: Ord>(records: Vec<R>, key: impl Fn(&R) -> K) -> Vec<R> {
    let by_key: BTreeMap<_, _> = records.into_iter().map(|each| (key(&each), each)).collect();
    by_key.into_values().collect()
}

impl<'a> Write<'a> {
    /// Takes in the records of `stretch`. `run` has the signatures of its payouts that may be undecided.
    pub(super) async fn restore(
        mut self,
        stretch: Entry,
        run: &[SignedTransfer],
    ) -> Result<PayoutWrite<'a>, Error> {
        self.totals.era = self.totals.era.max(stretch.number);
        let claims = possible_claims(&stretch);
        let invoices = stretch.invoices.iter().map(|invoice| invoice.created_at);
        let payouts = stretch.payouts.iter().map(|payout| payout.created_at);
        self.extend_loss(invoices.chain(payouts).max()).await?;
        if let Some(opening) = stretch.opening {
            self.restore_opening(opening);
        }
        if let Some((since, is_set)) = stretch.refund_late {
            self.restore_late_refunds(since, is_set).await?;
        }
        for (name, value) in stretch.marks {
            self.raise(&name, value).await?;
        }
        let undelivered = latest(stretch.undelivered, |row| row.id.clone());
        sql::put(&mut self.db, &undelivered).await?;
        self.restore_instances(stretch.instances).await?;
        let closings = self.restore_invoices(stretch.invoices).await?;
        self.restore_links(stretch.links).await?;
        self.store_invoices().await?;
        // A step takes in second receipts last, so each ends one.
        for received in stretch.received.split_inclusive(|it| it.dates_again) {
            self.restore_payments(received, &closings).await?;
            self.store_invoices().await?;
        }
        for mut invoice in
            sql::find::<Invoice>(&mut self.db, "id", &Vec::from_iter(closings.keys())).await?
        {
            self.expire_again(&closings[&invoice.id], &mut invoice);
            self.invoices.push(invoice);
        }
        self.store_invoices().await?;

        self.restore_claims(&claims).await?;
        let mut write = PayoutWrite::within(self).await?;
        write.restore(stretch.payouts, run).await?;
        let bundles = latest(stretch.payout_bundles, |bundle| bundle.id);
        sql::put(&mut write.inner.db, &bundles).await?;
        Ok(write)
    }

    /// Stores the invoices that have changed so far, for the next step to read.
    async fn store_invoices(&mut self) -> Result<(), Error> {
        let invoices = std::mem::take(&mut self.invoices);
        self.restored
            .extend(invoices.iter().map(|invoice| invoice.id));
        Ok(sql::put(&mut self.db, &invoices).await?)
    }

    fn row_of(&self, log: &SendLog) -> Option<&Instance> {
        self.instances.iter().find(|row| row.id == log.instance())
    }

    /// Why `log`, as a start found it, may have forgotten something that the books have forgotten too.
    ///
    /// It `is_marked` if `lantern merchant halt` was run before this start. That is how an operator says that a disk
    /// which never goes back has been restored.
    fn doubt_about(&self, log: &SendLog, is_marked: bool) -> Option<&'static str> {
        // A server that has run since before the reboot is on another disk, and has its own count of the log.
        let lineages = [self.lineage.clone(), awaited_under(&self.lineage)];
        let is_confirmed =
            |row: &Instance| lineages.contains(&row.lineage) && row.logged == log.first_end;
        let is_vouched_for = (self.books.config.disk_never_goes_back && !is_marked)
            || (!sql::is_sqlite(&self.db) && self.row_of(log).is_some_and(is_confirmed));
        match log.verdict {
            _ if log.is_copy => Some(COPIED),
            Verdict::Old => Some(OLD_DISK),
            Verdict::Unknown if (log.was_witnessed || is_marked) && !is_vouched_for => {
                Some(REBOOTED)
            }
            _ => None,
        }
    }

    /// Logs this instance's last write, if it crashed or gave up between the commit and the entry.
    pub(super) async fn finish_last_entry(&mut self) -> Result<(), Error> {
        let is_short = |log: &&mut SendLog| {
            let own = self.instances.iter().find(|row| row.id == log.instance());
            own.is_some_and(|row| row.logged > log.end())
        };
        let Some(log) = self.turn.log.as_mut().filter(is_short) else {
            return Ok(());
        };
        let found = sql::find::<LastEntry>(&mut self.db, "id", &[log.instance()]).await?;
        for LastEntry { start, line, .. } in found {
            if log.end() < start + line.len() as u64 {
                // A log that lacked only this entry has not gone back.
                let lacked_no_more = start <= log.first_end;
                log.append(start, line).await?;
                if lacked_no_more {
                    log.first_end = log.end();
                }
            }
        }
        Ok(())
    }

    /// This instance's log, and how much of it the books hold. SQLite serves one machine, so the logs that this
    /// machine kept under other names are read too: nobody else will.
    pub(super) async fn logs_at_hand(&mut self) -> Result<Vec<(SendLog, u64)>, Error> {
        let Some(own) = &self.turn.log else {
            return Ok(Vec::new());
        };
        let mut logs = vec![own.clone()];
        if sql::is_sqlite(&self.db) {
            logs.extend(own.neighbours().await?);
        }
        let with_position = |log| {
            let held = self.row_of(&log).map_or(0, |row| row.logged);
            (log, held)
        };
        Ok(logs.into_iter().map(with_position).collect())
    }

    /// Has the books await each instance whose log they may lack, and that no change of lineage has made absent.
    async fn await_the_forgotten(&mut self, logs: &[(SendLog, u64)]) -> Result<(), Error> {
        let mut is_lapse_hidden = self.books.memory().is_lapse_hidden;
        let unheard_of = self.unheard_of(logs).await?;
        let mut awaited = BTreeMap::new();
        for id in &unheard_of {
            awaited.insert(id.as_str(), Instance::awaited(id, 0));
        }
        for (log, held) in logs.iter().filter(|(log, held)| *held < log.end()) {
            let row = self.row_of(log);
            is_lapse_hidden |= row.is_none_or(|row| row.lineage == self.lineage);
            awaited.insert(log.instance(), Instance::awaited(log.instance(), *held));
        }

        // SQLite has no lineage, and may have been restored before any start.
        let has_started = self.books.check_ins() == 0 && !logs.is_empty();
        if is_lapse_hidden || (has_started && sql::is_sqlite(&self.db)) {
            let is_at_hand = |id: &str| logs.iter().any(|(log, _)| log.instance() == id);
            // A service that has gained or lost its `wallet` keeps its log in another place, and has lost none.
            let has_key = |(log, _): &(SendLog, u64)| log.has_key();
            let is_alike = |row: &Instance| row.has_key() == logs.iter().any(has_key);
            let is_awaited =
                |row: &&Instance| !is_at_hand(&row.id) && (is_lapse_hidden || is_alike(row));
            for row in self.instances.iter().filter(is_awaited) {
                let lineage = AWAITED.into();
                let row_now = Instance {
                    lineage,
                    ..row.clone()
                };
                awaited.insert(&row.id, row_now);
            }
        }
        let awaited: Vec<_> = awaited.into_values().collect();
        Ok(sql::put(&mut self.db, &awaited).await?)
    }

    /// Begins an era. Its invoices are in doubt until a read shows that the books are whole.
    pub(super) async fn begin_era(&mut self) -> Result<(), Error> {
        // New books number from 1.
        if self.books.is_new && self.books.check_ins() == 0 {
            return Ok(());
        }
        if self.books.config.limits.per_day.is_none() {
            Window::forget(&mut self.db).await?;
        }
        let past = self.books.memory().number + 1;
        self.totals.era = past.max(self.now * NUMBERS_PER_MS);
        self.doubt().await
    }

    /// Awaits the instances that a log knew of, and the books do not.
    async fn restore_instances(&mut self, ids: Option<Vec<String>>) -> Result<(), Error> {
        let is_unknown = |id: &&String| self.instances.iter().all(|row| row.id != **id);
        let unknown = ids.iter().flatten().filter(is_unknown);
        let rows: Vec<_> = unknown.map(|id| Instance::awaited(id, 0)).collect();
        Ok(sql::put(&mut self.db, &rows).await?)
    }

    /// Expires `invoice`, with the event that it raised when it was as `logged`.
    pub(super) fn expire_again(&mut self, logged: &Invoice, invoice: &mut Invoice) {
        if let Some(kind) = logged.expired_at.and_then(|time| invoice.expire(time)) {
            self.tell(kind, logged);
        }
    }

    /// Brings back each invoice. Its sums come with its payments and refunds. Gives those that are yet to close, as they
    /// were when they did.
    async fn restore_invoices(
        &mut self,
        mut logged: Vec<Invoice>,
    ) -> Result<HashMap<Reference, Invoice>, Error> {
        // Another instance's old entry may follow this one's closing of the same invoice.
        logged.reverse();
        logged.sort_by_key(|invoice| (invoice.expired_at.is_some(), invoice.paid_at.is_some()));
        let mut closings = HashMap::new();
        let logged = latest(logged, |invoice| invoice.id);
        let ids: Vec<_> = logged.iter().map(|invoice| invoice.id).collect();
        let found = sql::find::<Invoice>(&mut self.db, "id", &ids).await?;
        let mut known: HashMap<_, _> = found.into_iter().map(|each| (each.id, each)).collect();
        let keys = logged.iter().flat_map(|each| &each.idempotency_key);
        let keys: Vec<_> = keys.collect();
        let found = sql::find::<Invoice>(&mut self.db, "idempotency_key", &keys).await?;
        let mut taken: HashSet<_> = found
            .into_iter()
            .flat_map(|it| it.idempotency_key)
            .collect();

        // Another log may have brought an invoice's refunds already.
        let lacking: Vec<_> = ids.iter().filter(|id| !known.contains_key(id)).collect();
        let refunds = sql::find::<Payout>(&mut self.db, "invoice", &lacking).await?;

        for logged in logged {
            let invoice = known.remove(&logged.id).unwrap_or_else(|| {
                // The key may have been used again while nobody knew of this log.
                let key = logged.idempotency_key.clone();
                let key = key.filter(|key| taken.insert(key.clone()));
                let own = refunds.iter().filter(|it| it.invoice == Some(logged.id));
                let sums = own.map(|refund| Refunded::by(Some(refund)));
                Invoice {
                    id: logged.id,
                    position: logged.position,
                    refunding: sums.clone().map(|it| u128::from(it.pending)).sum(),
                    refunded: sums.map(|it| u128::from(it.confirmed)).sum(),
                    ..Invoice::new(logged.terms(), key, logged.created_at)
                }
            });
            if logged.status != Status::Open && invoice.status == Status::Open {
                closings.insert(logged.id, logged);
            }
            self.invoices.push(invoice);
        }
        Ok(closings)
    }

    /// Brings back each link, with its latest metadata. Another log may have brought later metadata already.
    async fn restore_links(&mut self, mut logged: Vec<LoggedLink>) -> Result<(), Error> {
        // A link that the books had forgotten may have been asked for again, with none.
        let rank = |link: &DepositLink, revision| (revision, !link.metadata.0.is_empty());
        logged.sort_by_key(|it| rank(&it.link, it.revision));
        let logged = latest(logged, |it| it.link.customer.clone());
        let customers: Vec<_> = logged.iter().map(|it| &it.link.customer).collect();
        let found = sql::find::<DepositLink>(&mut self.db, "customer", &customers).await?;
        let known: HashMap<_, _> = found.iter().map(|link| (&link.customer, link)).collect();
        let revisions = self.link_revisions(&found).await?;

        let (mut links, mut revised) = (Vec::new(), Vec::new());
        for LoggedLink { mut link, revision } in logged {
            let stored = known.get(&link.customer);
            let is_later = |stored: &&DepositLink| {
                rank(stored, revisions.get(&stored.id).copied()) > rank(&link, revision)
            };
            if stored.is_some_and(is_later) {
                continue;
            }
            link.id = stored.map_or(link.id, |stored| stored.id);
            link.position = stored.map_or(link.position, |it| it.position.min(link.position));
            link.received = stored.map_or(0, |stored| stored.received);
            revised.extend(revision.map(|revision| revision_row(link.id, revision)));
            links.push(link);
        }
        sql::put(&mut self.db, &revised).await?;
        Ok(sql::put(&mut self.db, &links).await?)
    }
}

/// How far a payout has got. No restore takes one back.
///
/// A payout that loses its slot may be signed for a later one, or cancelled. So those are ordered by slot.
fn progress(payout: &Payout) -> impl Ord + use<> {
    let stage = match payout.status {
        PayoutStatus::Confirmed => (2, None, 0),
        PayoutStatus::Signed if payout.is_in_doubt() => (1, payout.slot_in_doubt(), 3),
        PayoutStatus::Signed => (1, payout.sequence, 2),
        PayoutStatus::Cancelled => (1, payout.resolved_below, 1),
        _ if payout.vouched_as.is_some() => (1, payout.resolved_below, 0),
        _ => (0, None, 0),
    };
    let (approved, claimed) = (payout.approved_by.is_some(), payout.requested_by.is_some());
    (stage, payout.resolved_below, approved, claimed)
}

impl PayoutWrite<'_> {
    /// Takes in the last run of each of `logs`, and notes that the books hold all of them.
    async fn note_check_in(&mut self, logs: &[(SendLog, u64)]) -> Result<(), Error> {
        let mut logs = logs.to_vec();
        // This instance's own may have sent a run since.
        if let (Some(own), Some(first)) = (&self.inner.turn.log, logs.first_mut()) {
            first.0 = own.clone();
        }

        self.inner.forget_ended_absences().await?;
        let mut rows = Vec::new();
        let mut signed = BTreeMap::new();
        for (log, held) in &logs {
            let known = self.inner.instances.iter().map(|row| row.id.clone());
            log.note_instances(known.collect()).await?;
            let is_own = self.inner.books.instance.as_deref() == Some(log.instance());
            let stored = self.inner.row_of(log);
            let seen_at = stored.map_or(0, |row| row.seen_at);
            rows.push(Instance {
                id: log.instance().into(),
                lineage: self.inner.lineage.clone(),
                seen_at: if is_own { self.beat() } else { seen_at },
                logged: log.end().max(stored.map_or(*held, |row| row.logged)),
            });
            self.treasury.remembered_below = self.treasury.remembered_below.max(log.sent_below());
            signed.extend(log.run().iter().map(|it| (it.transfer.sequence, *it)));
        }
        sql::put(&mut self.inner.db, &rows).await?;
        self.inner.books.memory().is_lapse_hidden = false;

        self.adopt(&signed.into_values().collect::<Vec<_>>())
            .await?;
        self.advance(&BTreeSet::new()).await
    }

    /// Brings each payout as far as it is in `logged`. `run` is the last that the same log has sent.
    async fn restore(&mut self, logged: Vec<Payout>, run: &[SignedTransfer]) -> Result<(), Error> {
        self.recall_lines(&logged).await?;
        let sent: HashMap<_, _> = run.iter().map(|it| (it.transfer, it)).collect();
        let account = self.treasury.id;
        let sent_for = |payout: &Payout| {
            sent.get(&payout.transfer(account, payout.sequence?))
                .copied()
        };

        // A signature that is not in the run has either been confirmed since, or was not sent from here.
        let without_signature = |payout: Payout| match payout.status {
            PayoutStatus::Signed if sent_for(&payout).is_none() && !payout.is_in_doubt() => {
                payout.unsigned()
            }
            _ => payout,
        };
        let mut logged: Vec<_> = logged.into_iter().map(without_signature).collect();
        // What nobody asked for matters only for the slot that it holds, unless it is an automatic sweep, or was cancelled.
        logged.retain(|payout| {
            let is_cancelled = payout.status == PayoutStatus::Cancelled;
            let is_sweep = payout.kind == PayoutKind::Sweep && payout.reference == payout.id;
            payout.requested_by.is_some() || payout.sequence.is_some() || is_cancelled || is_sweep
        });
        logged.sort_by_key(progress);
        let mut logged = latest(logged, |payout| payout.id);
        logged.sort_by_key(|payout| (payout.kind == PayoutKind::Discovered, payout.sequence));

        let ids: Vec<Reference> = logged.iter().map(|payout| payout.id).collect();
        let known = self.by_id(&ids).await?;
        let slots = || logged.iter().filter_map(|payout| payout.sequence);
        let span = slots().min().unwrap_or(0)..slots().max().map_or(0, |last| last + 1);
        let mut holders = self.by_slot(span).await?;

        let mut decided = BTreeSet::new();
        let (mut outbox, mut vacated) = (Vec::new(), Vec::new());
        for mut payout in logged {
            let stored = self.latest(payout.id).or(known.get(&payout.id)).cloned();
            let stored = stored.map(|stored| self.date_as_first(stored, &payout));
            let is_unclaimed = |it: &&Payout| it.sequence.is_some() && it.requested_by.is_none();
            let unclaimed = stored.as_ref().filter(is_unclaimed);
            if let Some(stored) = unclaimed.filter(|_| payout.requested_by.is_some()) {
                // The books learned of its transfer, and now learn of its request.
                self.save(Some(stored), stored.claimed_by(&payout));
                if stored.status == PayoutStatus::Confirmed {
                    continue;
                }
            }
            let stored = self.latest(payout.id).cloned().or(stored);
            if stored
                .as_ref()
                .is_some_and(|it| progress(it) >= progress(&payout))
            {
                continue;
            }

            if let Some(slot) = payout.sequence {
                if !self.make_room(&mut payout, holders.get(&slot)).await? {
                    // It has lost its slot, and is still owed.
                    let is_owed = payout.is_pending() && payout.requested_by.is_some();
                    if is_owed && stored.as_ref().is_none_or(Payout::is_cancellable) {
                        self.save(stored.as_ref(), payout.unsigned());
                    }
                    continue;
                }
                holders.insert(slot, payout.clone());
                if payout.status == PayoutStatus::Confirmed {
                    decided.insert(slot);
                } else if !payout.is_in_doubt() {
                    outbox.extend(sent_for(&payout).map(outbox_row));
                }
            }
            if let Some(stored) = stored.as_ref().filter(|it| it.sequence != payout.sequence) {
                let is_held = |slot: &u64| holders.get(slot).is_some_and(|it| it.id == stored.id);
                if let Some(slot) = stored.sequence.filter(is_held) {
                    holders.remove(&slot);
                    vacated.push(slot);
                }
                self.vacate(stored).await?;
            }
            // Another instance has ended its doubt, and a write-off here has counted its amount.
            let doubted = stored.as_ref().and_then(Payout::slot_in_doubt);
            if let Some(slot) = doubted.filter(|&slot| self.accounts_for(slot))
                && payout.status == PayoutStatus::Confirmed
                && payout.sequence == stored.as_ref().and_then(|it| it.sequence)
            {
                let lines = self.written_off_lines().await?;
                self.unlist(&lines, slot, payout.amount);
            } else if let (None, Some(slot)) = (payout.sequence, payout.resolved_below)
                && payout.status == PayoutStatus::Confirmed
                && stored.as_ref().is_none_or(|it| it.status != payout.status)
            {
                // These books never had its doubt, but may have the line that it was taken out of.
                let lines = self.written_off_lines().await?;
                if lines.iter().any(|line| stands_for(line, slot)) {
                    self.unlist(&lines, slot, payout.amount);
                }
            }
            self.save(stored.as_ref(), payout);
        }

        if !vacated.is_empty() {
            sql::delete::<OutboxRow>(&mut self.inner.db, &vacated).await?;
        }
        sql::put(&mut self.inner.db, &outbox).await?;
        if !decided.is_empty() {
            sql::delete::<OutboxRow>(&mut self.inner.db, &decided).await?;
            self.advance(&decided).await?;
        }
        Ok(())
    }

    /// Gives `stored` the times of `logged`, if the books confirmed it again while they lacked that log.
    fn date_as_first(&mut self, stored: Payout, logged: &Payout) -> Payout {
        if logged.confirmed_at.is_none() || stored.confirmed_at <= logged.confirmed_at {
            return stored;
        }
        let first = Payout {
            confirmed_at: logged.confirmed_at,
            made_at: logged.made_at,
            ..stored.clone()
        };
        self.save(Some(&stored), first.clone());
        first
    }

    /// Frees the slot of `payout`, which `holder` has in the books. Says whether `payout` can have it.
    async fn make_room(
        &mut self,
        payout: &mut Payout,
        holder: Option<&Payout>,
    ) -> Result<bool, Error> {
        let slot = payout.sequence.unwrap_or_default();
        let Some(holder) = holder else {
            // The opening figures or a write-off stand for this slot, and have counted its amount.
            if self.accounts_for(slot) {
                self.halt("A send log holds transfers from before the books were opened, or that were written off.");
                if payout.status == PayoutStatus::Confirmed {
                    let lines = self.written_off_lines().await?;
                    self.unlist(&lines, slot, payout.amount);
                } else {
                    *payout = payout.written_off(self.inner.now);
                }
            }
            return Ok(true);
        };
        if holder.id == payout.id {
            return Ok(true);
        }

        let is_same = holder.is_paid_by(&payout.transfer(self.treasury.id, slot));
        if is_same && holder.requested_by.is_none() && payout.requested_by.is_some() {
            self.remove(holder).await?;
            if holder.status == PayoutStatus::Confirmed {
                (payout.status, payout.confirmed_at) = (holder.status, holder.confirmed_at);
                payout.made_at = holder.made_at;
            }
            return Ok(true);
        }

        let is_beaten = !is_same && holder.confirmed_at.is_none() && payout.confirmed_at.is_some();
        if is_beaten {
            self.vacate(holder).await?;
            self.release(holder);
        }
        Ok(is_beaten)
    }

    /// Takes its slot from the row of `payout` at once, since two rows cannot have one even for a moment.
    async fn vacate(&mut self, payout: &Payout) -> Result<(), Error> {
        if payout.sequence.is_some() {
            let vacate = "UPDATE payouts SET sequence = NULL WHERE id = $1".into();
            sql::run::<Payout>(&mut self.inner.db, vacate, &[payout.id.to_string().into()]).await?;
        }
        Ok(())
    }
}
