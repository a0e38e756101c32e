//! Working out what the books lack, from one quorum read.
//!
//! [`Reckoning`] does the sum. It needs validators' word on each payment that the read may not have counted: those that
//! were recorded after it began and, if it is flagged as undecided, those that no quorum is yet known to have settled.
//!
//! Two kinds of payment could still cover a hidden one, since each is recorded without being new money.
//!
//! - One that the opening balance holds already. So a payment is a *suspect* unless it names an invoice or deposit link
//!   that is newer than that balance, or validators say that it settled after a read that is. What suspects could cover counts as lacking.
//!   If they say that it had settled when they had credited just that balance, it is old for certain, and covers nothing.
//! - One that was missing, and has been found. So while any is missing, a payment counts as found unless every witness of
//!   the read that showed the loss says that it settled later.
//!
//! So could one that the ledger has lost. So the latest payments are asked about too, unless a quorum has run on since the
//! ledger last had them all.
//!
//! If no validator answers, the bounds only widen.

use crate::{
    Error, Merchant,
    books::{Books, Comparison, Progress},
    now,
    records::{Payment, Totals},
    undecided,
};
use lantern_client::Client;
use lantern_protocol::{Address, CreditsQuery, Lack, Millis, Reckoning, Slot};

use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, timeout};

/// The most payments that are kept from one read to the next, to be asked about again.
const MAX_KEPT: usize = CreditsQuery::LIMIT;

/// How long a first start waits for the validators.
const MARK_TIMEOUT: Duration = Duration::from_secs(5);

/// Picks the payments among which lost ones are looked for, through the number `$1`.
const LATEST: &str = "WHERE first_number <= $1 ORDER BY first_number DESC LIMIT 4096";

type Paid = (Slot, u64);

fn sum(payments: impl IntoIterator<Item = Paid>) -> u128 {
    payments.into_iter().map(|it| u128::from(it.1)).sum()
}

/// Notes where validators stand, before the first invoice is opened on a new opening balance. If they do not answer in
/// time, the first comparison does it, and whatever names no invoice until then is a suspect.
pub async fn mark_opening(books: &Books, client: &Client, account: Address) -> Result<(), Error> {
    let (totals, progress) = books.progress().await?;
    if totals.opening_balance == totals.counted_twice
        || progress.opening.0 == totals.opening_balance
    {
        return Ok(());
    }
    let ask = async {
        let mut reckoning = client.reckon(account).await.ok()?;
        client.place(&mut reckoning, &[]).await.then_some(reckoning)
    };
    let Ok(Some(reckoning)) = timeout(MARK_TIMEOUT, ask).await else {
        return Ok(());
    };
    books.mark_opening(&reckoning).await
}

/// One read, and the payments that bear on it.
pub struct Proof<'a> {
    merchant: &'a Merchant,
    /// When the read began, by the time of day and by the steady clock.
    began: Millis,
    started: Instant,
    before: Totals,
    progress: Progress,
    reckoning: Reckoning,
    /// The last payment that has been looked at.
    number: u64,
    /// What the read certainly counted, and the payments that it may not have.
    sure: u128,
    unsure: Vec<Paid>,
    /// The new payments that the opening balance may hold, and those that may have been missing.
    maybe_old: Vec<Paid>,
    maybe_found: Vec<Paid>,
    /// Those of the first that it may hold even if no other payment has covered them.
    maybe_opening: Vec<Paid>,
    /// The payments that the ledger may have lost.
    maybe_lost: Vec<Paid>,
    /// Those that it has lost for good, since rivals have settled their slots.
    replaced: BTreeSet<Paid>,
    /// What validators have yet to be asked about.
    unasked: Vec<Slot>,
    /// Whether they answered the last time.
    was_answered: bool,
}

impl<'a> Proof<'a> {
    /// Makes the read.
    pub async fn begin(merchant: &'a Merchant) -> Result<Self, Error> {
        // In this order: whatever the books hold now was certified before the read begins.
        let (before, mut progress) = merchant.books.progress().await?;
        let (began, started) = (now(), Instant::now());
        (merchant.unanswered_since).send_modify(|since| _ = since.get_or_insert_with(Instant::now));
        let reckoning = merchant.client.reckon(merchant.config.account).await?;
        merchant.unanswered_since.send_replace(None);

        if progress.opening.0 != before.opening_balance {
            progress.reopen(&before, Default::default());
        }
        let (mut number, mut unsure) = (progress.compared, Vec::new());
        if reckoning.balance.counters.undecided {
            merchant.may_be_undecided.notify_one();
            number = number.min(progress.settled);
            unsure.clone_from(&progress.unsettled);
        }
        let kept = unsure.iter().chain(&progress.suspects);
        let kept = kept.chain(&progress.unplaced.asked);
        let mut proof = Self {
            unasked: kept.map(|&(slot, _)| slot).collect(),
            sure: before
                .explained()
                .saturating_sub(sum(unsure.iter().copied())),
            merchant,
            began,
            started,
            before,
            progress,
            reckoning,
            number,
            unsure,
            maybe_old: Vec::new(),
            maybe_found: Vec::new(),
            maybe_opening: Vec::new(),
            maybe_lost: Vec::new(),
            replaced: BTreeSet::new(),
            was_answered: false,
        };
        proof.take_payments().await?;
        proof.ask().await;
        let has_restarted = !proof.reckoning.has_run_since(&proof.progress.numberings);
        if has_restarted || proof.progress.exceeds_ledger {
            proof.question_the_latest(has_restarted).await?;
        }
        Ok(proof)
    }

    /// Takes as unsure the payments that were lost at the last read, and all the latest if others may have been since.
    async fn question_the_latest(&mut self, has_restarted: bool) -> Result<(), Error> {
        let books = &self.merchant.books;
        let counters = self.reckoning.balance.counters;
        let mut lost = BTreeSet::from_iter(self.progress.lost.iter().copied());
        self.replaced = books.replaced_payments().await?;
        lost.extend(&self.replaced);
        let expected = self.before.explained() + self.before.missing;
        if has_restarted || lost.is_empty() || counters.credited + sum(lost.clone()) < expected {
            let latest: Vec<Payment> = books.select(LATEST, &[self.last_before().into()]).await?;
            lost.extend(latest.iter().map(|it| (it.slot(), it.amount)));
        }
        self.maybe_lost = Vec::from_iter(lost.clone());

        self.unsure.iter().for_each(|paid| _ = lost.remove(paid));
        self.sure = self.sure.saturating_sub(sum(lost.clone()));
        self.unasked.extend(lost.iter().map(|&(slot, _)| slot));
        self.unsure.extend(lost);
        // Validators place a slot, whichever transfer has settled it.
        self.unsure.retain(|paid| !self.replaced.contains(paid));
        Ok(())
    }

    /// Takes in the payments that have been recorded since the last call. Bounds what is lacking beyond what was missing.
    pub async fn advance(&mut self) -> Result<Lack, Error> {
        self.take_payments().await?;
        if !self.unasked.is_empty() {
            self.ask().await;
        }
        let Lack { at_least, at_most } = self.lack();
        Ok(Lack {
            at_least: at_least.saturating_sub_unsigned(self.before.missing),
            at_most: at_most.saturating_sub_unsigned(self.before.missing),
        })
    }

    /// Whether payments that are still on their way may be all that keeps it from a proof.
    pub fn may_improve(&self) -> bool {
        let most = self.lack().at_most.saturating_add_unsigned(self.found());
        self.was_answered && most.saturating_sub_unsigned(self.before.missing) > 0
    }

    /// The least and the most that the books are shown to count twice.
    pub fn counted_twice(&self) -> (u128, u128) {
        let Lack { at_least, at_most } = self.lack();
        let with = |lack: i128| self.before.counted_twice + lack.min(0).unsigned_abs();
        (with(at_most), with(at_least))
    }

    async fn take_payments(&mut self) -> Result<(), Error> {
        let held_before = self.last_before();
        let is_flagged = self.reckoning.balance.counters.undecided;
        let (may_be_old, may_be_found) = (self.unshown_opening() > 0, self.findable() > 0);
        loop {
            let page = self.merchant.books.payments_after(self.number).await?;
            let given_up = match self.progress.given_up_at.filter(|_| may_be_old) {
                Some(time) => self.merchant.books.named_by(&page, time).await?,
                None => Default::default(),
            };
            let (books, unplaced) = (&self.merchant.books, &self.progress.unplaced);
            let early = match may_be_old {
                true => books.may_predate_opening(&page, unplaced).await?,
                false => Default::default(),
            };
            for payment in &page {
                let (paid, number) = ((payment.slot(), payment.amount), payment.first_number);
                let is_new = number > self.progress.compared;
                let is_unnamed = payment.invoice.is_none() && payment.depositor.is_none();
                let is_unsure =
                    number > held_before || (is_flagged && number > self.progress.settled);
                let is_maybe_old =
                    is_new && may_be_old && (is_unnamed || given_up.contains(&payment.reference));
                let is_maybe_found = is_new && may_be_found;

                if is_unsure && number <= held_before {
                    self.sure = self.sure.saturating_sub(payment.amount.into());
                }
                self.unsure.extend(is_unsure.then_some(paid));
                self.maybe_old.extend(is_maybe_old.then_some(paid));
                let is_early = is_maybe_old && early.contains(&paid.0);
                self.maybe_opening.extend(is_early.then_some(paid));
                self.maybe_found.extend(is_maybe_found.then_some(paid));
                let matters = is_unsure || is_maybe_old || is_maybe_found;
                self.unasked.extend(matters.then_some(paid.0));
                self.number = number;
            }
            // A shop that is paid without a pause never comes to an empty page.
            if page.is_empty() || self.number >= held_before {
                return Ok(());
            }
        }
    }

    async fn ask(&mut self) {
        let client = &self.merchant.client;
        let is_answered = client.place(&mut self.reckoning, &self.unasked).await;
        if is_answered {
            self.unasked.clear();
        }
        self.was_answered = is_answered;
    }

    /// The last payment that the books held when the read began.
    fn last_before(&self) -> u64 {
        self.before.last_payment_number()
    }

    fn lack(&self) -> Lack {
        self.reckoning.lack(self.sure, &self.unsure)
    }

    /// What a feed could yet show of the opening balance.
    fn unshown_opening(&self) -> u128 {
        self.before.opening_balance - self.before.counted_twice
    }

    /// The most that was lacking at the last doubt, and so could yet be found.
    fn findable(&self) -> u128 {
        self.before.missing + self.progress.cover(&self.before)
    }

    /// The most of it that has been.
    fn found(&self) -> u128 {
        let marks = self.progress.doubt.as_ref();
        let is_later = |slot| marks.is_some_and(|marks| self.reckoning.is_after_all(marks, slot));
        let found = self.maybe_found.iter().filter(|it| !is_later(it.0));
        sum(found.copied()).min(self.findable())
    }

    /// Draws the conclusions: for overdue invoices, and for any other if it `judges_any`.
    pub async fn end(self, judges_any: bool) -> Result<Comparison, Error> {
        let is_flagged = self.reckoning.balance.counters.undecided;
        let mut undecided = is_flagged.then(Default::default);
        if is_flagged && (judges_any || self.merchant.books.has_overdue_invoice(self.began).await?)
        {
            undecided = Some(undecided::unrecorded(self.merchant).await?);
        }

        let lack = self.lack();
        let mut progress = self.progress.clone();
        progress.compared = self.number;
        self.note_settled(&mut progress);
        self.note_lost(&mut progress);
        let suspected = self.note_suspects(&mut progress);
        (progress.unplaced).note(&self.reckoning, &self.before, &self.maybe_opening);

        let most = lack.at_most.max(lack.at_least);
        let most = (self.found() + suspected).saturating_add_signed(most);
        let raises_doubt = most > self.before.missing;
        if raises_doubt {
            progress.doubt = self.reckoning.marks();
        }
        let mut marks = Default::default();
        self.reckoning.add_marks(&mut marks);
        Ok(Comparison {
            marks,
            undecided,
            began: self.began,
            overdue_by: (self.merchant.books.clock.reached_at(self.started))
                .map(|it| it.min(self.began)),
            credited: self.reckoning.balance.counters.credited,
            before: self.before,
            lack,
            raises_doubt,
            progress,
        })
    }

    fn note_settled(&self, progress: &mut Progress) {
        let is_unsettled = |paid: &&Paid| !self.reckoning.is_settled(paid.0);
        let unsettled: Vec<_> = self.unsure.iter().filter(is_unsettled).copied().collect();
        if !self.reckoning.balance.counters.undecided {
            (progress.settled, progress.unsettled) = (self.last_before(), Vec::new());
        } else if unsettled.len() <= MAX_KEPT {
            (progress.settled, progress.unsettled) = (self.number, unsettled);
        }
    }

    /// Until the books are known to exceed the ledger, only an honest witness's word shows that a payment is lost. Without
    /// that the old numberings are kept, so that the next read asks again.
    fn note_lost(&self, progress: &mut Progress) {
        let reckoning = &self.reckoning;
        let is_open = |paid: &Paid| self.replaced.contains(paid) || !reckoning.is_settled(paid.0);
        let is_lost = |paid: &Paid| {
            self.progress.exceeds_ledger
                || (!reckoning.balance.counters.undecided && reckoning.is_left_out(paid.0))
        };
        let open = self.maybe_lost.iter().copied().filter(is_open);
        let (lost, unknown): (Vec<_>, Vec<_>) = open.partition(is_lost);
        progress.lost = lost;
        if unknown.is_empty() {
            reckoning.renew(&mut progress.numberings);
        }
    }

    /// Says how much the new suspects could cover.
    fn note_suspects(&self, progress: &mut Progress) -> u128 {
        progress.add_opening_marks(&self.reckoning);
        let is_old = |paid: &Paid| self.reckoning.is_before(&progress.at_opening, paid.0);
        progress.proved_old += sum(self.maybe_old.iter().copied().filter(is_old));

        let marks = &progress.opening.1;
        let is_suspect = |paid: &Paid| !self.reckoning.is_after(marks, paid.0);
        let new: Vec<_> = self.maybe_old.iter().copied().filter(is_suspect).collect();

        progress.suspects.retain(is_suspect);
        progress.suspects.extend(&new);
        let beyond = progress.suspects.len().saturating_sub(MAX_KEPT);
        progress.old += sum(progress.suspects.drain(..beyond));
        sum(new).min(self.unshown_opening())
    }
}
