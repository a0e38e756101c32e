//! The state of each deposit. **One that has had to wait is credited only by [`Write::settle_deposits`], on a recorded yes.**
//!
//! ```text
//! waiting ──▶ allowed         (credited)
//!    └──▶ held ──▶ released   (credited)
//!           ├────▶ kept
//!           └────▶ refunded
//! ```
//!
//! Each decision is a mark (`marks.rs`), and the state follows from the marks and the refunds. So a write and a restore
//! take the same path, and raise the same events, in whatever order the logs come back.

use super::{Write, attention::DISMISSED, refunds::Forgotten, sql};
use crate::{
    Error,
    records::{DepositLink, DepositStatus, HistoryCursor, Kind, Payment, PaymentKind},
    send_log::LoggedLink,
};
use lantern_protocol::{Address, Millis, Reference};
use sqlx::AnyConnection;
use std::collections::{BTreeMap, HashMap};

/// With a payment's id after it, the mark of a no.
const HELD: &str = "held ";

/// That of a yes or a release, which holds its time.
const CLAIMED: &str = "claimed ";

/// Before version 8 of the books, that of a returned withdrawal which was credited after it was recorded.
const RETURNED: &str = "returned ";

/// The time of a credit that has no lines of its own in statements. The marks from then hold this.
const UNDATED: Millis = 1;

/// Picks the deposits that wait or are held.
pub(super) const WITHHELD: &str =
    "WHERE deposit_status <> 'allowed' AND deposit_status IN ('waiting', 'held')";

const MARKS: [&str; 4] = [HELD, CLAIMED, RETURNED, DISMISSED];

/// The marks of some deposits, by name.
struct Decisions(HashMap<String, Millis>);

impl Decisions {
    fn of(&self, mark: &str, deposit: &Payment) -> Option<Millis> {
        self.0.get(&format!("{mark}{}", deposit.id)).copied()
    }

    fn credited_at(&self, deposit: &Payment) -> Option<Millis> {
        self.of(CLAIMED, deposit).or(self.of(RETURNED, deposit))
    }

    fn status(&self, deposit: &Payment, forgotten: &Forgotten) -> DepositStatus {
        let was_held = self.of(HELD, deposit).is_some();
        let is_credited = deposit.customer.is_some() || self.credited_at(deposit).is_some();
        match (is_credited, was_held) {
            (true, true) => DepositStatus::Released,
            (true, false) => DepositStatus::Allowed,
            _ if forgotten.completes_refund_of(deposit) => DepositStatus::Refunded,
            _ if self.of(DISMISSED, deposit).is_some() => DepositStatus::Kept,
            (false, true) => DepositStatus::Held,
            (false, false) => DepositStatus::Waiting,
        }
    }
}

/// What migrated books withhold. Those of their deposits become `refunded` whose refunds they know only as discovered.
pub(super) async fn recount(db: &mut AnyConnection, account: Address) -> Result<u128, Error> {
    let deposits: Vec<Payment> = sql::select(db, WITHHELD, &[]).await?;
    let senders = Vec::from_iter(deposits.iter().map(|it| it.sender));
    let forgotten = Forgotten::read(db, account, &senders).await?;
    let is_refunded = |it: &Payment| forgotten.completes_refund_of(it);
    let (mut refunded, withheld): (Vec<_>, Vec<_>) = deposits.into_iter().partition(is_refunded);
    for deposit in &mut refunded {
        deposit.deposit_status = Some(DepositStatus::Refunded);
    }
    sql::put(db, &refunded).await?;
    Ok(withheld.iter().map(Payment::withheld).sum())
}

impl Write<'_> {
    /// Makes a waiting deposit of `payment`. The caller stores it.
    pub(super) fn begin_waiting(&mut self, payment: &mut Payment, customer: String) {
        payment.depositor = Some(customer);
        payment.deposit_status = Some(DepositStatus::Waiting);
        self.totals.withheld += payment.withheld();
        self.unsettled.insert(payment.id.clone());
    }

    /// Credits `payment` as it is recorded, since there is no screen, or was none. The caller stores it.
    pub(super) fn allow_unscreened(&mut self, payment: &mut Payment, customer: String) {
        payment.depositor = Some(customer);
        payment.deposit_status = Some(DepositStatus::Allowed);
        self.credit(payment, UNDATED);
    }

    /// Makes deposits of unmatched payments whose customers have become known. With no screen, they are allowed.
    pub(super) async fn adopt_deposits(
        &mut self,
        found: Vec<(Payment, String)>,
    ) -> Result<(), Error> {
        let mut deposits = Vec::new();
        for (mut payment, customer) in found {
            self.begin_waiting(&mut payment, customer);
            deposits.push(payment);
        }
        sql::put(&mut self.db, &deposits).await?;
        if deposits.is_empty() || !self.is_logged || self.is_screened() {
            return Ok(());
        }
        if self.knows_every_refund().await? {
            self.settle_deposits().await?;
            let verdicts = deposits.into_iter().map(|it| (it.id, true));
            self.judge_deposits(verdicts.collect()).await?;
        }
        Ok(())
    }

    /// Records a yes or a no for each deposit that still waits. Money that is going back is never credited, so a yes
    /// holds such a deposit too.
    pub(super) async fn judge_deposits(
        &mut self,
        verdicts: HashMap<String, bool>,
    ) -> Result<(), Error> {
        let ids = Vec::from_iter(verdicts.keys());
        let mut waiting = sql::find::<Payment>(&mut self.db, "id", &ids).await?;
        waiting.retain(|it| it.deposit_status == Some(DepositStatus::Waiting));
        let forgotten = self.forgotten_refunds_of(&waiting).await?;
        let is_allowed = |it: &Payment| verdicts[&it.id] && forgotten.leaves_whole(it);
        let (allowed, held): (Vec<_>, Vec<_>) = waiting.into_iter().partition(is_allowed);
        self.record_yes(&allowed).await?;
        let marks = held.iter().map(|it| (format!("{HELD}{}", it.id), 1));
        self.set_marks(marks.collect()).await
    }

    /// Has `deposits` credited, when this write ends.
    pub(super) async fn record_yes(&mut self, deposits: &[Payment]) -> Result<(), Error> {
        let now = self.recording_time().await?;
        let mark = |it: &Payment| (format!("{CLAIMED}{}", it.id), now.max(it.created_at).into());
        self.set_marks(deposits.iter().map(mark).collect()).await
    }

    /// Has this write settle the payment that the mark `name` is about, if it is about one.
    pub(super) fn heed_mark(&mut self, name: &str) {
        let id = MARKS.iter().find_map(|mark| name.strip_prefix(mark));
        self.unsettled.extend(id.map(String::from));
        if let Some(id) = name.strip_prefix(HELD) {
            self.newly_held.insert(id.into());
        }
    }

    /// Gives each deposit that this write has touched the state that its marks and refunds call for, with its events.
    pub(super) async fn settle_deposits(&mut self) -> Result<(), Error> {
        let ids = Vec::from_iter(std::mem::take(&mut self.unsettled));
        let mut deposits = sql::find::<Payment>(&mut self.db, "id", &ids).await?;
        deposits.retain(|it| it.deposit_status.is_some());
        deposits.sort_by_key(|it| it.first_number);
        let decisions = self.decisions_on(&deposits).await?;
        let forgotten = self.forgotten_refunds_of(&deposits).await?;

        let (mut changed, mut credited) = (Vec::new(), BTreeMap::<Reference, u128>::new());
        for before in deposits {
            // Another log may have brought its later states already.
            let is_news = self.newly_held.remove(&before.id)
                || before.deposit_status == Some(DepositStatus::Waiting);
            if is_news && decisions.of(HELD, &before).is_some() {
                let held = Payment {
                    deposit_status: Some(DepositStatus::Held),
                    customer: None,
                    credited_at: None,
                    ..before.clone()
                };
                self.tell(Kind::DepositHeld, &held);
            }

            let mut deposit = Payment {
                deposit_status: Some(decisions.status(&before, &forgotten)),
                ..before.clone()
            };
            if let (Some(time), None) = (decisions.credited_at(&before), &before.customer) {
                // It moves to the end of the list, where a follower who saw it wait sees it again.
                deposit.number = self.next_payment_number();
                self.totals.credits += 1;
                self.credit(&mut deposit, time);
                *credited.entry(deposit.reference).or_default() += u128::from(deposit.amount);
            }
            self.totals.withheld = self.totals.withheld + deposit.withheld() - before.withheld();
            changed.extend((deposit != before).then_some(deposit));
        }
        sql::put(&mut self.db, &changed).await?;
        self.add_to_links(credited).await
    }

    fn credit(&mut self, deposit: &mut Payment, time: Millis) {
        deposit.customer.clone_from(&deposit.depositor);
        match time {
            UNDATED => deposit.recorded_as = PaymentKind::Deposit,
            _ => deposit.credited_at = Some(time),
        }
        self.tell(Kind::DepositReceived, deposit);
    }

    async fn decisions_on(&mut self, deposits: &[Payment]) -> Result<Decisions, Error> {
        let names = |it: &Payment| MARKS.map(|mark| format!("{mark}{}", it.id));
        let names = Vec::from_iter(deposits.iter().flat_map(names));
        let rows = sql::find::<HistoryCursor>(&mut self.db, "id", &names).await?;
        let parse = |row: HistoryCursor| Some((row.id, row.cursor.parse().ok()?));
        Ok(Decisions(rows.into_iter().filter_map(parse).collect()))
    }

    async fn add_to_links(&mut self, sums: BTreeMap<Reference, u128>) -> Result<(), Error> {
        let ids = Vec::from_iter(sums.keys());
        let mut links = sql::find::<DepositLink>(&mut self.db, "id", &ids).await?;
        for link in &mut links {
            link.received += sums[&link.id];
        }
        sql::put(&mut self.db, &links).await?;
        let logged = |link| LoggedLink {
            link,
            revision: None,
        };
        self.entry.links.extend(links.into_iter().map(logged));
        Ok(())
    }
}
