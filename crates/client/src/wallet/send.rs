//! Sending. Only the outbox is ever sent, oldest first, so every way of paying is also a way of resuming.
//! [`sendable`](super::sendable) says how much of it may leave at once.

use super::{
    Fate, Payment, SHORT, Sent, Wallet,
    footing::Aim,
    marker::doubt_the_shared,
    outbox::bundle,
    pending::{held, unfinished},
    sync::Synced,
    till::LOOK_AGAIN,
};
use crate::{Error, Hint};
use futures_util::future::{join_all, maybe_done};
use lantern_protocol::{MAX_RUN, Receipt, SignedTransfer, Slot, Transfer, Verified, api::Code};
use lantern_wallet_rules::{Sending, Till, Wish};
use std::{
    collections::HashSet,
    future,
    pin::pin,
    slice,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::time::{sleep, timeout};

impl Wallet {
    /// Pays, and returns the receipt. After [`Error::Pending`] or a crash, call this again with the same
    /// [key](Payment::key), or call [`Self::finish`].
    pub async fn pay(&self, payment: Payment) -> Result<Verified<Receipt>, Error> {
        let payments = slice::from_ref(&payment);
        let wallet = self.timed(1).beginning(payments).await?;
        let (signed, new) = wallet.sign_sparing_the_read(&payment).await?;
        let sequence = signed[0].transfer.sequence;
        if new == 0 && self.fate(sequence).await? == Some(Fate::Pending) {
            wallet.check_lane().await?;
        }
        let asking = wallet.asking_for([sequence].into()).await?;
        let outcome = asking.confirm(signed[0].transfer).await;
        if outcome.is_err() {
            asking.stop_asking().await?;
        }
        let (Err(Error::Beaten(_) | Error::Void(_)), Some(key)) = (&outcome, &payment.key) else {
            return outcome;
        };

        // The folder that took its slot, or closed its lane, may have paid it in another.
        let began = (new > 0).then_some(sequence);
        let vetted = wallet.vet_again(began, payments).await;
        vetted.map_err(|error| error.after_signing(new))?;
        match self.find(key).await? {
            Some(sent) if sent.fate != Fate::Beaten => wallet.confirm(sent.signed.transfer).await,
            _ => outcome,
        }
    }

    /// Reviews payments after they were sent. The caller's word does not cover the slots from `began` on.
    async fn vet_again(&self, began: Option<u64>, payments: &[Payment]) -> Result<(), Error> {
        self.set_recent(None);
        match began.filter(|_| self.not_paid_before) {
            Some(began) => self.vet_from(began, payments, self.opened_at).await?,
            None => self.vet(payments, self.opened_at).await?,
        };
        Ok(())
    }

    /// The receipt of a transfer that is in the outbox.
    pub(super) async fn confirm(&self, transfer: Transfer) -> Result<Verified<Receipt>, Error> {
        if self.fate(transfer.sequence).await? == Some(Fate::Held) {
            self.clear_way(Wish::default()).await.map_err(unfinished)?;
        }
        self.send_through(transfer.sequence).await?;
        let look = || {
            self.transact(move |books| {
                let mut row = books.by_sequence(transfer.sequence)?;
                let fate = row.as_ref().map(|it| it.fate);
                doubt_the_shared(&books, row.as_mut_slice())?;
                if row.map(|it| it.fate) != fate {
                    return Err(Error::MayBeShared(transfer.sequence));
                }
                Ok((fate, books.receipt(transfer.sequence)?))
            })
        };
        let (fate, receipt) = look().await?;
        self.check_fate(&transfer, fate)?;
        match receipt {
            Some(receipt) if *receipt.transfer() == transfer => {
                Ok(self.client.verify(receipt).await?)
            }
            Some(receipt) => Err(Error::Beaten(Box::new(receipt))),
            None => {
                // A row that had no receipt is confirmed only by this, and may then be shared.
                let fetched = self.pruned_receipt(&transfer).await;
                look().await.and(fetched)
            }
        }
    }

    /// Fails if `transfer` was left behind in a closed lane.
    fn check_fate(&self, transfer: &Transfer, fate: Option<Fate>) -> Result<(), Error> {
        match fate {
            Some(Fate::Held) => Err(self.held_error(transfer)),
            Some(Fate::Void) => Err(Error::Void(transfer.sequence)),
            _ => Ok(()),
        }
    }

    /// The receipt of a settled transfer that the outbox has none for.
    async fn pruned_receipt(&self, transfer: &Transfer) -> Result<Verified<Receipt>, Error> {
        let receipt = self.fetch_receipt(transfer.sequence).await?;
        let receipt = receipt.ok_or(Error::ReceiptExpired)?;
        if receipt.transfer() != transfer {
            return Err(Error::Beaten(Box::new(receipt.into_inner())));
        }
        Ok(receipt)
    }

    /// Asks gateways and indexers for the receipt of a settled slot, and stores it if the outbox never had one.
    pub(super) async fn fetch_receipt(
        &self,
        sequence: u64,
    ) -> Result<Option<Verified<Receipt>>, Error> {
        let sender = self.address();
        let Ok(receipt) = self.client.receipt(Slot { sender, sequence }).await else {
            return Ok(None);
        };
        let found = bundle((*receipt).clone());
        self.transact(move |books| Ok(books.recall(&found)?))
            .await?;
        Ok(Some(receipt))
    }

    /// Pays many, one longest run at a time, and tells `progress` how many are done. Signs nothing unless the
    /// funds cover them all. Give each a [key](Payment::key): calling this again then resumes it.
    pub async fn pay_all(
        &self,
        payments: &[Payment],
        progress: impl FnMut(usize),
    ) -> Result<Vec<Sent>, Error> {
        Ok(self.pay_and_count(payments, progress).await?.0)
    }

    /// As [`Self::pay_all`], and also says how many this call signed.
    pub async fn pay_and_count(
        &self,
        payments: &[Payment],
        progress: impl FnMut(usize),
    ) -> Result<(Vec<Sent>, usize), Error> {
        let mut new = 0;
        let wallet = self.timed(payments.len()).beginning(payments).await?;
        let paid = wallet.pay_runs(payments, progress, &mut new).await;
        Ok((paid.map_err(|error| error.after_signing(new))?, new))
    }

    /// Whether any of `payments` is signed and pending.
    pub(super) async fn has_pending(&self, payments: &[Payment]) -> Result<bool, Error> {
        let keys: Vec<_> = payments.iter().filter_map(|it| it.key.clone()).collect();
        self.transact(move |books| {
            if books.next_named(0)?.is_some() {
                for key in &keys {
                    if (books.by_key(key)?).is_some_and(|sent| sent.fate == Fate::Pending) {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        })
        .await
    }

    /// The keys of those `payments` that are pending or held. Any of them may become void, and so be signed anew.
    async fn open_keys(&self, payments: &[Payment]) -> Result<HashSet<Option<String>>, Error> {
        let keys: Vec<_> = payments.iter().filter_map(|it| it.key.clone()).collect();
        self.transact(move |books| {
            let mut open = books.held()?;
            if books.next_named(0)?.is_some() {
                for key in &keys {
                    open.extend(books.by_key(key)?.filter(|it| it.fate == Fate::Pending));
                }
            }
            Ok(open.into_iter().map(|sent| sent.key).collect())
        })
        .await
    }

    /// Does the work of [`Self::pay_all`], and adds to `new` for each transfer that it signs.
    async fn pay_runs(
        &self,
        payments: &[Payment],
        mut progress: impl FnMut(usize),
        new: &mut usize,
    ) -> Result<Vec<Sent>, Error> {
        if self.has_pending(payments).await? {
            self.check_lane().await?;
        }
        if !self.held().await?.is_empty() {
            // Some of these may have been paid since, or be free to pay anew.
            self.clear_way(Wish::default()).await?;
        }
        let open = self.open_keys(payments).await?;
        let synced = self.vet(payments, self.opened_at).await?;
        let vetted = synced.as_ref().map(|synced| synced.tally);
        let check_apart = || async {
            match self.is_in_order {
                true => self.check_paid_apart_from(self.word_ends(), payments).await,
                false => Ok(()),
            }
        };
        check_apart().await?;
        self.check_signable(payments, synced).await?;
        let tally = self.transact(|books| Ok(books.tally()?)).await?;
        let mut vetted = vetted.or(tally).unwrap_or_default().next;

        let began = vetted;
        let mut slots = Vec::with_capacity(payments.len());
        for run in payments.chunks(MAX_RUN) {
            // Any time may have passed since the last run, and another folder may have paid this one meanwhile.
            vetted = self
                .transact(move |books| Ok(books.past_own(vetted)?))
                .await?;
            // The first review passed over these, and the transfer that made one void may be that very row.
            let passed_over = run.iter().filter(|it| open.contains(&it.key));
            let passed_over: Vec<_> = passed_over.cloned().collect();
            let vet = || async {
                let synced = self.vet_from(vetted, run, self.opened_at).await?;
                if !passed_over.is_empty() {
                    self.vet(&passed_over, self.opened_at).await?;
                    check_apart().await?;
                }
                Ok(synced)
            };
            let (signed, count) = self.vet_and_sign(Aim::Pay, run, vet).await?;
            *new += count;
            let sequences = signed.iter().map(|signed| signed.transfer.sequence);
            let asking = self.asking_for(sequences.clone().collect()).await?;
            let sent = asking
                .send_through(sequences.clone().max().unwrap_or(0))
                .await;
            asking.stop_asking().await?;
            sent?;
            slots.extend(sequences);
            progress(slots.len());
        }

        // The folder that took a row's slot may have paid that row in another.
        self.vet_again(Some(began), payments).await?;
        let keys: Vec<_> = payments.iter().map(|payment| payment.key.clone()).collect();
        let rows = self.transact(move |books| {
            let mut rows = Vec::with_capacity(slots.len());
            for (key, sequence) in keys.iter().zip(slots) {
                let named = key.as_ref().map(|key| books.by_key(key)).transpose()?;
                rows.extend(match named.flatten() {
                    None => books.by_sequence(sequence)?,
                    named => named,
                });
            }
            doubt_the_shared(&books, &mut rows)?;
            Ok(rows)
        });
        let rows = rows.await?;
        // What is void can be paid by calling this again, so that is reported before what is held.
        let with = |fate| rows.iter().find(|sent| sent.fate == fate);
        if let Some(sent) = with(Fate::Void).or(with(Fate::Held)) {
            self.check_fate(&sent.signed.transfer, Some(sent.fate))?;
        }
        Ok(rows)
    }

    /// Finds the account's pending transfers, in the outbox and on the network, and sees each one decided.
    /// Returns how many there were. It signs no payment, and needs the passphrase only to [thaw](Self::thaw) or to
    /// [cancel](Self::cancel). What is [held](Fate::Held) stays so.
    pub async fn finish(&self) -> Result<usize, Error> {
        let pending = self.pending(SHORT + 1).await?;
        if let Some(oldest) = pending.first().filter(|_| self.not_paid_before) {
            let sequence = oldest.signed.transfer.sequence;
            self.transact(move |books| Ok(books.vouch(sequence)?))
                .await?;
        }
        let earlier = self.transact(|books| Ok(books.last_unproved(0..i64::MAX as u64)?));
        let earlier = earlier.await?;
        let wallet = self.timed(pending.len());
        let tills = self.transact(|books| Ok(books.pending_tills()?)).await?;
        // Each of these has terms of its own.
        let asking = Self {
            till: None,
            ..wallet.clone()
        };
        let asking = asking.asking_for(tills.into_iter().collect()).await?;
        let finished = asking.finish_pending().await;
        asking.stop_asking().await?;
        if let (Ok(_), Some(last)) = (&finished, earlier) {
            // A receipt that nobody showed to an earlier call may only have been late.
            let again = wallet.fetch_unproved(0..last + 1);
            (timeout(wallet.client.time_left() / 3, again).await).unwrap_or(Ok(()))?;
        }
        match finished {
            Err(Error::Unanswered(hint)) if !self.pending(1).await?.is_empty() => {
                Err(Error::Pending(hint))
            }
            finished => finished,
        }
    }

    /// As [`Self::finish`], but the caller's word releases nothing.
    pub(crate) async fn finish_pending(&self) -> Result<usize, Error> {
        let oldest = self.pending(1).await?.pop();
        let Synced { tally, adopted, .. } = self.sync().await?;
        let sent = self.send_through(tally.next.saturating_sub(1)).await?;

        if let Some(oldest) = oldest {
            let slots = oldest.signed.transfer.sequence..tally.next;
            let unproved = self.transact(move |books| Ok(books.last_unproved(slots)?));
            if let Some(last) = unproved.await? {
                self.fetch_unknown(oldest.signed.transfer.sequence..last + 1)
                    .await?;
            }
        }
        Ok(adopted + sent)
    }

    /// Sends until nothing up to `sequence` is pending. Returns how many transfers it sent.
    pub(super) async fn send_through(&self, sequence: u64) -> Result<usize, Error> {
        self.send_within(sequence, u64::MAX).await
    }

    /// As [`Self::send_through`], but no row from the later slot `end` on goes along with those.
    pub(super) async fn send_within(&self, sequence: u64, end: u64) -> Result<usize, Error> {
        let mut count = 0;
        // Whether a read may show that rows which an earlier command left have settled since.
        let mut is_stale = true;
        loop {
            let turn = timeout(self.client.time_left(), self.sending.lock()).await;
            let first = self.pending(1).await?.pop();
            let first = first.map(|sent| sent.signed.transfer.sequence);
            let Some(first) = first.filter(|&first| first <= sequence) else {
                return Ok(count);
            };

            let turn = turn.map_err(|_| held("an earlier payment is still pending".into()))?;
            let mut pending = Vec::new();
            if is_stale && first < self.opened_at {
                pending = self.overtaken(first).await?;
            }
            is_stale = !pending.is_empty();
            let mut till = None;
            if pending.is_empty() {
                (pending, till) = self.next_to_send(first).await?;
            }
            pending.retain(|signed| signed.transfer.sequence < end);
            if pending.is_empty() {
                // Another process has finished them.
                continue;
            }
            if till.is_some_and(|till| self.sending(first, till).is_none()) {
                drop(turn);
                sleep(LOOK_AGAIN).await;
                continue;
            }
            let began = self.client.began();
            let sent = match till {
                Some(till) => self.send_till(pending[0], till).await,
                // Rows whose slots have settled can move no more money.
                None if is_stale => self.send(&pending).await,
                None => self.send_unless_cancelled(&pending).await,
            };
            let sent = self.after_refusal(sent, first).await;
            let left = self
                .pending(1)
                .await?
                .pop()
                .map(|sent| sent.signed.transfer.sequence);
            let decided = pending
                .partition_point(|signed| left.is_none_or(|left| signed.transfer.sequence < left));
            count += decided;

            // A run ends early when its receipts take too much memory. They are stored now, so the rest can go.
            let was_cut_short = decided > 0 && began.elapsed() < self.client.timeout();
            // An error is ours only if one of our own transfers is still pending. A later
            // transfer's is reported to whoever is waiting for that one.
            if !was_cut_short && left.is_some_and(|left| left <= sequence) {
                sent?;
            }
        }
    }

    /// Sees to what may have stopped the rows from the slot `first` on: a rival, or an opening by another device.
    async fn after_refusal(&self, sent: Result<(), Error>, first: u64) -> Result<(), Error> {
        let can_look = !self.client.time_left().is_zero();
        let sequence = match &sent {
            Err(Error::Contested(proof)) => {
                self.learn(vec![proof.first, proof.second]).await?;
                proof.slot().sequence
            }
            Err(Error::Pending(Hint { code: Some(_), .. })) if can_look => {
                self.learn(self.client.shown_by_any(self.address()).await)
                    .await?;
                first
            }
            _ => return sent,
        };
        let top = match self.clear_way(Wish::default()).await {
            Err(Error::Unanswered(_)) => return sent,
            top => top?,
        };
        match self.fate(sequence).await? {
            Some(Fate::Pending) if top.next <= sequence => sent,
            Some(Fate::Pending) if sequence == first => self.close_slot(sequence).await,
            Some(Fate::Pending) => sent,
            _ => Ok(()),
        }
    }

    /// Stops waiting for the oldest pending row, whose slot has settled, and fetches its receipt if anyone has it.
    pub(super) async fn close_slot(&self, sequence: u64) -> Result<(), Error> {
        self.fetch_receipt(sequence).await?;
        self.transact(move |books| Ok(books.settle_before(sequence + 1).map(drop)?))
            .await
    }

    /// The rows to send now, from the slot `first` on. One that is at a till goes alone, and comes with its terms.
    async fn next_to_send(&self, first: u64) -> Result<(Vec<SignedTransfer>, Option<Till>), Error> {
        let tills = self.transact(move |books| {
            let next = books.pending_tills()?.first().copied();
            Ok((
                next,
                books.till(first)?,
                books.by_sequence(first)?,
                books.has_copy()?,
            ))
        });
        let (next_till, till, row, has_copy) = tills.await?;
        if has_copy {
            self.client.note_copy(self.address());
        }
        // Whatever may not be sent needs no check that sending it would be safe.
        let may_send = till.is_none_or(|till| self.sending(first, till) == Some(Sending::Send));
        if let Some(row) = row.filter(|_| !may_send) {
            return Ok((vec![row.signed], till));
        }
        let mut pending = self.sendable(first).await?;
        let end = next_till.map_or(u64::MAX, |next| next.max(first + 1));
        pending.retain(|signed| signed.transfer.sequence < end);
        Ok((pending, till))
    }

    /// The pending rows whose slots are settled, if there are several. They can move no more money, and sending them
    /// shows what took the slots before any later row leaves.
    async fn overtaken(&self, first: u64) -> Result<Vec<SignedTransfer>, Error> {
        if self.pending(2).await?.len() < 2 {
            return Ok(Vec::new());
        }
        let settled = self.next_in_lane_of(first).await.map_err(unfinished)?;
        let rows = self.transact(move |books| Ok(books.pending_before(settled)?));
        Ok(rows.await?.into_iter().map(|sent| sent.signed).collect())
    }

    /// Fetches the receipts of those of `pending` that lie before the slot `settled`. Silence does not show that one is gone.
    async fn fetch_settled(&self, pending: &[SignedTransfer], settled: u64) -> Result<Look, Error> {
        let slots = pending.iter().map(|signed| signed.transfer.slot());
        let slots: Vec<_> = slots.filter(|slot| slot.sequence < settled).collect();
        let answers = join_all(slots.iter().map(|&slot| self.client.receipt(slot))).await;

        let (mut found, mut answered) = (Vec::new(), settled);
        for (slot, answer) in slots.iter().zip(answers) {
            match answer {
                Ok(receipt) => found.push(bundle(receipt.into_inner())),
                Err(Error::Unanswered(Hint { code: None, .. })) => {
                    answered = answered.min(slot.sequence);
                }
                Err(_) => {}
            }
        }
        let is_whole = found.len() == pending.len();
        self.transact(move |books| Ok(found.iter().try_for_each(|it| books.decide(it))?))
            .await?;
        Ok(if is_whole {
            Look::Decided
        } else {
            Look::SettledBefore(answered)
        })
    }

    /// Sends `pending`, and records whatever is proved about it.
    pub(super) async fn send(&self, pending: &[SignedTransfer]) -> Result<(), Error> {
        let slot = pending[0].transfer.slot();
        let first = slot.sequence;
        // A row that may not be signed needs no signature once its slot has settled.
        if self.count_genuine(&pending[..1]).await? == 0
            && self.client.is_settled(slot).await.map_err(unfinished)?
        {
            return self.close_slot(first).await;
        }
        let pending = &self.ready_to_send(pending).await?[..];
        let mut bundles = Vec::new();
        // Every slot before this is known to be settled.
        let mut settled = 0;
        let outcome = match pending {
            [only] => self
                .client
                .pay(only)
                .await
                .map(|receipt| bundles.push(bundle(receipt.into_inner()))),
            _ => {
                // Validators say nothing of slots that they settled long ago. Only a read shows that.
                let has_read = AtomicBool::new(false);
                let mut look = pin!(maybe_done(async {
                    sleep(self.client.time_left() / 3).await;
                    let next = self.next_in_lane_of(first).await.unwrap_or(0);
                    has_read.store(true, Relaxed);
                    if pending.len() > SHORT {
                        return Ok(Look::SettledBefore(next));
                    }
                    // A short list's timeout is shared, so none of it would be left to fetch receipts afterwards.
                    self.fetch_settled(pending, next).await
                }));
                let decided = async {
                    look.as_mut().await;
                    if let Some(Ok(Look::SettledBefore(_))) = look.as_mut().output_mut() {
                        future::pending().await
                    }
                };
                let outcome = tokio::select! {
                    outcome = self.client.pay_all(pending, |bundle| bundles.push(bundle.into_inner())) => outcome,
                    () = decided => Ok(()),
                };
                // A silent gateway keeps it open to the end, though another has answered.
                if matches!(outcome, Err(Error::Pending(_))) && has_read.load(Relaxed) {
                    look.as_mut().await;
                }
                match look.take_output() {
                    Some(Ok(Look::SettledBefore(next))) => {
                        settled = next;
                        outcome
                    }
                    Some(ended) => ended.map(drop),
                    None => outcome,
                }
            }
        };
        let outcome = match outcome {
            Err(Error::Beaten(winner)) => {
                bundles.push(bundle(*winner));
                Ok(())
            }
            outcome => outcome,
        };

        self.transact(move |books| {
            Ok(bundles.iter().try_for_each(|bundle| books.decide(bundle))?)
        })
        .await?;
        match &outcome {
            Err(Error::ReceiptExpired) => settled = first + 1,
            Err(Error::Pending(hint)) if hint.code == Some(Code::ReceiptExpired) => {
                settled = self.next_in_lane_of(first).await.unwrap_or(settled);
            }
            Err(Error::Pending(_)) => {}
            _ => return outcome,
        }
        match self
            .transact(move |books| Ok(books.settle_before(settled)?))
            .await?
        {
            0 if !matches!(outcome, Err(Error::ReceiptExpired)) => outcome,
            _ => Ok(()),
        }
    }
}

/// What a read, and a search for receipts, showed of a run.
enum Look {
    /// All its receipts are stored.
    Decided,
    /// The rows before this slot need not wait for theirs.
    SettledBefore(u64),
}
