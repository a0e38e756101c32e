//! Payouts that a closed lane may yet pay, by a transfer that nobody shows.
//!
//! A closed lane keeps enough for its heaviest rival. If a lighter one wins, the rest pays whatever was signed behind that.
//! The books know all that they have signed. But after a loss, or beside another copy of the service, they do not. So, as
//! in a wallet, **nothing is signed or called off that such a lane could fund** ([`Rules::may_hide`]).
//!
//! A request does not say whether it is a repeat. So it waits until that lane is decided, or a second key says that it is new.

use super::{
    Books, Write,
    lane_notes::{RIVALS, lane_of, lane_start, note, store},
    payout_write::PayoutWrite,
    sql,
    twins::{discovered_like, may_have_paid},
};
use crate::{Error, Payout, PayoutKind, PayoutStatus};
use lantern_protocol::{MAX_RUN, Reference, Transfer};
use lantern_wallet_rules::{Row, Rules};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

/// The name under which the books keep [`ClosedRows`], among the cursors.
const CLOSED_ROWS: &str = "closed rows";

/// How the problem of such a payout begins, and that of its call-off.
const HIDDEN: &str = "a transfer that the books did not sign may pay it";

/// The mark below which a lost send log may have signed for slots of `lane`.
fn signed_below(lane: u16) -> String {
    format!("lane {lane} signed below")
}

/// The mark for the place in lists after which requests are new, though lanes below `lane` may hide transfers.
fn repeated(lane: u16) -> String {
    format!("repeated before lane {lane}")
}

/// The mark for the lane below which, on a second key's word, nothing was signed for the payout with `id`.
fn word_on(id: Reference) -> String {
    format!("payout {id} is new in lane")
}

/// The closed rows that hold money, as last read. They only get poorer.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct ClosedRows {
    /// The lowest lane that the read did not show closed.
    top: u16,
    /// Each one's `next`, `debited` and `credited`.
    rows: Vec<(u64, u128, u128)>,
}

/// A closed row that may pay what the books do not know of.
pub(super) struct Hideout {
    row: Row,
    /// Payouts whose places in lists are later than this are new.
    repeats_until: Option<u64>,
}

impl Books {
    /// Lets go the payouts and call-offs that nothing hidden can pay any more.
    pub async fn release_unhidden(&self) -> Result<(), Error> {
        let held = format!(
            "WHERE confirmed_at IS NULL AND status = 'unsigned' AND problem LIKE '{HIDDEN}%'"
        );
        if (self
            .select::<Payout>(&format!("{held} LIMIT 1"), &[])
            .await?)
            .is_empty()
        {
            return Ok(());
        }
        let mut write = self.write_payouts().await?;
        let Some(hideouts) = write.hideouts().await? else {
            return Ok(());
        };
        let held = sql::select(&mut write.inner.db, &held, &[]).await?;
        for (payout, may_hide) in write.sort_out(held, &hideouts).await? {
            if !may_hide {
                write.save(Some(&payout), payout.moved_to(PayoutStatus::Unsigned));
            }
        }
        write.commit().await
    }

    /// Whether the word that `payout` is unpaid would be about a closed lane.
    pub async fn is_about_hidden(&self, payout: &Payout) -> Result<bool, Error> {
        let call_off = self.find(&[Payout::counterpart(payout.id)]).await?.pop();
        Ok(takes_word(payout, call_off.as_ref()))
    }
}

fn takes_word(payout: &Payout, call_off: Option<&Payout>) -> bool {
    let is_held = |it: &Payout| it.problem.as_ref().is_some_and(|it| it.starts_with(HIDDEN));
    match payout.kind {
        PayoutKind::Upkeep => opened_lane(payout).is_some(),
        _ => is_held(payout) || (payout.is_pending() && call_off.is_some_and(is_held)),
    }
}

/// The lane that `payout` has opened, if it is such a transfer.
fn opened_lane(payout: &Payout) -> Option<u16> {
    let slot = payout.confirmed_at.and(payout.sequence)?;
    (slot > 0 && slot == lane_start(slot)).then(|| lane_of(slot))
}

impl Write<'_> {
    /// Notes that a lost send log may have signed in any lane from `first` on, and up to one run beyond the slot `next`.
    pub(super) async fn note_lost_signatures(
        &mut self,
        first: u16,
        next: u64,
    ) -> Result<(), Error> {
        for lane in first..=lane_of(next) {
            let end = u128::from(next) + MAX_RUN as u128;
            self.raise(&signed_below(lane), end).await?;
        }
        Ok(())
    }
}

impl PayoutWrite<'_> {
    /// Keeps the `closed` rows, which are all those below the lane `top`. Says whether they are news.
    pub(super) async fn note_closed_rows(
        &mut self,
        closed: &[Row],
        top: u16,
    ) -> Result<bool, Error> {
        let rules = self.rules();
        let holding = closed.iter().filter(|row| rules.spare(row) > 0);
        let rows = holding.map(|row| (row.next, row.debited, row.credited));
        let new = ClosedRows {
            top,
            rows: rows.collect(),
        };
        let is_news = new != note(&mut self.inner.db, CLOSED_ROWS).await?;
        if is_news {
            store(&mut self.inner.db, CLOSED_ROWS, &new).await?;
        }
        Ok(is_news)
    }

    fn rules(&self) -> Rules {
        Rules::new(self.treasury.id, self.inner.books.reserve)
    }

    /// The hideouts, unless a lane that may be one has yet to be read.
    pub(super) async fn hideouts(&mut self) -> Result<Option<Vec<Hideout>>, Error> {
        let (db, top) = (&mut self.inner.db, lane_of(self.treasury.next_sequence));
        let mut hideouts = Vec::new();
        if top == 0 {
            return Ok(Some(hideouts));
        }
        let closed: ClosedRows = note(db, CLOSED_ROWS).await?;
        if closed.top >= top && closed.rows.is_empty() {
            return Ok(Some(hideouts));
        }

        // A rival that names a payout is from another copy of the service, whose run may go on behind it.
        let mut copies: Vec<Transfer> = note(db, RIVALS).await?;
        copies.retain(|it| Payout::is_id(it.reference) && it.recipient != it.sender);
        let copies_in = |lane| copies.iter().filter(move |it| it.lane().number == lane);
        for lane in closed.top..top {
            if note::<u64>(db, &signed_below(lane)).await? > 0 || copies_in(lane).count() > 0 {
                return Ok(None);
            }
        }

        for (next, debited, credited) in closed.rows {
            let lane = lane_of(next);
            let ahead = |it: &Transfer| if it.sequence == next { it.amount } else { 0 };
            let is_lost = next < note(db, &signed_below(lane)).await?;
            let least = copies_in(lane).map(ahead).chain(is_lost.then_some(0)).min();
            let Some(least) = least else {
                continue;
            };
            let mut repeats_until = None;
            for above in lane + 1..=top {
                repeats_until = repeats_until.or(note(db, &repeated(above)).await?);
            }
            let row = Row {
                next,
                debited: debited + u128::from(least),
                credited,
                undecided: false,
            };
            hideouts.push(Hideout { row, repeats_until });
        }
        Ok(Some(hideouts))
    }

    /// Has these wait, with a problem that says why.
    pub(super) async fn hold_hidden(&mut self, held: Vec<Payout>) -> Result<(), Error> {
        if held.is_empty() {
            return Ok(());
        }
        let mut problem = format!("{HIDDEN}, and a second key must resolve it");
        let first = lane_start(self.treasury.next_sequence);
        let opening = self.by_slot(first..first + 1).await?.remove(&first);
        if let Some(Payout { id, .. }) = opening.filter(|it| opened_lane(it).is_some()) {
            problem +=
                &format!(". To let later requests pass, repeat all earlier ones, and resolve {id}");
        }
        for payout in held {
            self.save(
                Some(&payout),
                payout.held_in(PayoutStatus::Unsigned, &problem),
            );
        }
        Ok(())
    }

    /// Says of each of `payouts` whether something hidden may pay it. A call-off is judged by its payout, and is dropped
    /// if that has been paid.
    pub(super) async fn sort_out(
        &mut self,
        payouts: Vec<Payout>,
        hideouts: &[Hideout],
    ) -> Result<Vec<(Payout, bool)>, Error> {
        let units = payouts.iter().filter(|it| it.is_own_unit());
        let ids = Vec::from_iter(units.map(|it| Payout::counterpart(it.id)));
        if ids.is_empty() && hideouts.is_empty() {
            return Ok(payouts.into_iter().map(|it| (it, false)).collect());
        }
        let cancelling = self.by_id(&ids).await?;
        let like = Vec::from_iter(cancelling.values().cloned());
        let twins = discovered_like(&mut self.inner.db, &like).await?;
        let ids = ids.into_iter().chain(payouts.iter().map(|it| it.id));
        let words = self.inner.marks(ids.map(word_on).collect()).await?;

        let mut sorted = Vec::new();
        for payout in payouts {
            let called_off = cancelling.get(&Payout::counterpart(payout.id));
            if called_off.is_some_and(|it| it.status == PayoutStatus::Confirmed) {
                self.save(Some(&payout), payout.moved_to(PayoutStatus::Cancelled));
                continue;
            }
            let may_hide = called_off
                .is_some_and(|it| twins.iter().any(|twin| may_have_paid(twin, it)))
                || self.may_be_hidden(called_off.unwrap_or(&payout), hideouts, &words);
            sorted.push((payout, may_hide));
        }
        Ok(sorted)
    }

    fn may_be_hidden(
        &self,
        payout: &Payout,
        hideouts: &[Hideout],
        words: &HashMap<String, u128>,
    ) -> bool {
        let is_automatic = payout.kind == PayoutKind::Sweep && payout.requested_by.is_none();
        let new_in = words.get(&word_on(payout.id)).copied().unwrap_or(0);
        let may_hide = |it: &Hideout| {
            self.rules().may_hide(&it.row, payout.amount)
                && new_in <= it.row.lane().into()
                && it.repeats_until.is_none_or(|last| payout.position <= last)
        };
        payout.kind != PayoutKind::Upkeep && !is_automatic && hideouts.iter().any(may_hide)
    }

    /// Takes a second key's word that nothing was signed for `payout` in a closed lane, if it waits for that. For an opening,
    /// the word is that every later request is new. Says whether it did.
    pub(super) async fn take_word(
        &mut self,
        payout: &Payout,
        call_off: Option<&Payout>,
    ) -> Result<bool, Error> {
        if !takes_word(payout, call_off) {
            return Ok(false);
        }
        let (name, value) = match opened_lane(payout) {
            Some(lane) => (repeated(lane), self.inner.position()),
            None => (
                word_on(payout.id),
                lane_of(self.treasury.next_sequence).into(),
            ),
        };
        if opened_lane(payout).is_none() || note::<u64>(&mut self.inner.db, &name).await? == 0 {
            self.inner.raise(&name, value.into()).await?;
        }
        Ok(true)
    }
}
