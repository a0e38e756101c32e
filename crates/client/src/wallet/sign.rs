//! Signing. A signed transfer holds its slot until it settles, so the wallet signs only what can settle.
//!
//! Funds are what a quorum read shows credited, less all that the outbox has ever signed away. The first
//! only grows, and the second is exact, so the check holds however many payments race.

use super::{
    Fate, Payment, Wallet,
    outbox::{Tally, Transaction},
    paid::{Asker, lookup, paid_as_link, unsigned},
    pending::held,
    slips::{check_first_row, check_renamed},
    sync::Synced,
    till::AtTill,
};
use crate::{
    Error, Hint, format_money,
    former::{self, Chooser, Signer},
    keyring,
};
use lantern_protocol::{Address, MAX_RUN, Network, SignedTransfer, Transfer};
use lantern_wallet_rules::{is_marker, names_nothing, nonce, order_of};
use std::{collections::BTreeSet, ops::Range, slice, sync::Arc};

/// With no more payments than this, their recipients are checked while the account is read.
const FEW_PAYMENTS: usize = 16;

impl Wallet {
    /// Signs each payment whose key is new, and stores it. Either all are signed, or none is. Returns the
    /// transfer for each payment. Sends nothing new. Fails if a [review](Self::review) leaves a doubt.
    pub async fn sign(&self, payments: &[Payment]) -> Result<Vec<SignedTransfer>, Error> {
        let wallet = self.timed(payments.len());
        let (signed, _) = wallet
            .vet_and_sign(payments, || wallet.vet(payments, 0))
            .await?;
        wallet.fill_signatures(&signed).await
    }

    /// Signs `payments` once `vet` has found them unpaid. Also says how many were new.
    ///
    /// A review passes over a row that is pending or held. If any process finds one void or beaten meanwhile, it is made again, since
    /// the transfer that did so may be that very payment.
    pub(super) async fn vet_and_sign<F: Future<Output = Result<Option<Synced>, Error>>>(
        &self,
        payments: &[Payment],
        vet: impl Fn() -> F,
    ) -> Result<(Vec<SignedTransfer>, usize), Error> {
        let _shared = self.signing.read().await;
        self.give_way_to_markers(payments).await?;
        self.vet_and_sign_now(payments, vet).await
    }

    /// The same, for a caller that has its turn.
    pub(super) async fn vet_and_sign_now<F: Future<Output = Result<Option<Synced>, Error>>>(
        &self,
        payments: &[Payment],
        vet: impl Fn() -> F,
    ) -> Result<(Vec<SignedTransfer>, usize), Error> {
        loop {
            let dead = self.transact(|books| Ok(books.dead()?)).await?;
            let synced = vet().await?;
            let (has_read, only_slot) = (synced.is_some(), synced.and_then(|it| it.only_slot));
            let is_stale = move |books: &Transaction<'_>| {
                let is_overtaken = match books.tally()?.filter(|_| has_read) {
                    Some(tally) if only_slot.is_some_and(|slot| slot != tally.next) => true,
                    Some(_) => is_next_slot_taken(books)?,
                    None => false,
                };
                Ok(is_overtaken || books.dead()? != dead)
            };
            let (signed, new) = self
                .sign_unless(payments.len(), payments, synced, is_stale)
                .await?;
            if signed.len() == payments.len() {
                return Ok((signed, new));
            }
        }
    }

    /// Fails if one of `payments` is still to be signed, and repeats a link that this folder knows to be paid.
    pub async fn check_links(&self, payments: &[Payment]) -> Result<(), Error> {
        let (asker, payments) = (self.asker(), payments.to_vec());
        self.transact(move |books| check_new(&books, asker, &unsigned(&books, &payments)?, 0))
            .await
    }

    /// Fails if any of `payments` could not settle, and signs nothing.
    pub(super) async fn check_signable(
        &self,
        payments: &[Payment],
        synced: Option<Synced>,
    ) -> Result<(), Error> {
        self.sign_unless(0, payments, synced, |_| Ok(false))
            .await
            .map(drop)
    }

    /// Signs the first `count` of `payments`, but only if all of them could settle. Also says how many were new. It returns
    /// no transfers if `is_stale`, which is asked under the outbox's lock.
    ///
    /// `synced` is the read after which the caller found them unpaid. Any time may have passed since, so nothing is
    /// signed if another task or process has meanwhile moved the outbox past a transfer from elsewhere.
    pub(super) async fn sign_unless(
        &self,
        count: usize,
        payments: &[Payment],
        synced: Option<Synced>,
        is_stale: impl FnOnce(&Transaction<'_>) -> Result<bool, Error> + Send + 'static,
    ) -> Result<(Vec<SignedTransfer>, usize), Error> {
        let payments: Arc<[Payment]> = payments.into();
        let shared = payments.clone();
        let new = self
            .transact(move |books| unsigned(&books, &shared))
            .await?;

        if !self.not_paid_before {
            let keys = new.iter().filter_map(|payment| payment.key.as_ref());
            let network = self.client.network();
            former::check_unpaid(&self.folder, network, keys.clone(), Chooser::Program).await?;
            // A shop that has signed a link for this network says itself whether that is still due.
            let link = self.till.as_ref().and_then(AtTill::shops_order_key);
            if keys.clone().any(|key| Some(key) != link.as_ref()) {
                former::check_knows_past_apart(&self.folder, network, Signer::Wallet).await?;
            }
        }

        let checked = synced.as_ref().map(|synced| synced.settled);
        let (credited, settled) = self.prepare_to_sign(&new, synced).await?;

        let sealer = match self.key.as_ref().filter(|_| !new.is_empty()) {
            Some(key) => key.sealer(|| self.client.time_left()).await?,
            None => None,
        };

        let network = self.client.network().clone();
        let (asker, word_ends) = (self.asker(), self.word_ends());
        let key = self.key.clone();
        let (is_in_order, till, ends) = (self.is_in_order, self.till.clone(), self.call_ends());
        self.transact(move |books| {
            if is_stale(&books)? {
                return Ok((Vec::new(), 0));
            }
            // Decided again under the lock, since another task or process may have signed some by now.
            let new = unsigned(&books, &payments)?;
            check_new(&books, asker, &new, word_ends)?;
            // A list in order is judged as a whole, since it may have begun.
            if !is_in_order {
                check_renamed(&books, asker.sender, &payments, word_ends)?;
            }
            let needed = new.iter().map(|payment| u128::from(payment.amount)).sum();
            let mut tally = books.tally()?.unwrap_or_default();
            check_slots(&books, tally.next..tally.next + new.len() as u64)?;
            if let Some(checked) = checked.filter(|_| needed > 0) {
                let unchecked =
                    tally.next.saturating_sub(checked) - books.own(checked..tally.next)?;
                if unchecked > 0 {
                    return Err(Error::UnknownTransfers(unchecked));
                }
            }
            afford(&network, credited, tally, needed)?;
            let first = tally.next;
            if needed > 0 {
                books.begin_signing(first, settled)?;
                books.note_credited(credited)?;
            }
            if is_in_order {
                let mut next = first;
                for run in payments[..count].chunks(MAX_RUN) {
                    next = place(&books, run, next)?;
                }
            }

            let mut sign = |payment: &Payment| {
                let key = key.as_ref().ok_or(Error::Locked)?;
                let mut transfer = payment.transfer(asker.sender, tally.next);
                if payment.gets_nonce(is_in_order) && !is_marker(&transfer) {
                    transfer.reference = nonce(lantern_protocol::entropy::fresh());
                }
                let signed = key.to_store(&network, transfer);
                books.insert(payment.key.as_deref(), &signed)?;
                (sealer.iter())
                    .try_for_each(|it| books.set_seal(&transfer, &it.seal(&network, &transfer)))?;
                (till.iter())
                    .try_for_each(|till| till.store(&books, &network, tally.next, ends))?;
                tally = Tally {
                    next: tally.next + 1,
                    debited: tally.debited + u128::from(payment.amount),
                };
                Ok(signed)
            };
            let signed = payments[..count].iter().map(|payment| {
                lookup(&books, payment)?.map_or_else(|| sign(payment), |sent| Ok(sent.signed))
            });
            let signed = signed.collect::<Result<Vec<_>, Error>>()?;
            let link = till.as_ref().and_then(AtTill::order_key);
            for key in (payments[..count].iter().flat_map(|it| &it.key)).chain(&link) {
                order_of(key).map_or(Ok(()), |order| books.note_order(key, order))?;
            }
            if needed > 0 {
                books.set_tally(tally)?;
            }
            Ok((signed, (tally.next - first) as usize))
        })
        .await
    }

    /// Makes the checks of `new` payments that need the network, and returns what the account has been credited, and its
    /// first slot that has not settled.
    async fn prepare_to_sign(
        &self,
        new: &[Payment],
        synced: Option<Synced>,
    ) -> Result<(u128, u64), Error> {
        // A repeat needs neither the network nor the key.
        let Some(first) = new.first() else {
            return Ok((0, 0));
        };
        keyring::check_none_in(&self.folder, self.client.network())?;
        let syncing = async {
            match synced.or(self.recent().await?) {
                Some(synced) => Ok(synced),
                None => self.sync_before_signing().await,
            }
        };
        // Many recipients take long to read, and the account's own read must be fresh.
        let synced = if new.len() > FEW_PAYMENTS {
            self.check(new).await?;
            syncing.await?
        } else {
            tokio::try_join!(biased; self.check(new), syncing)?.1
        };
        self.vet_references(new, synced.tally.next).await?;
        self.check_wanted(first.amount).await?;
        Ok((synced.credited, synced.settled))
    }

    /// The first slot that the caller's word does not cover.
    pub(super) fn word_ends(&self) -> u64 {
        match self.not_paid_before {
            true => self.word_ends.unwrap_or(u64::MAX),
            false => 0,
        }
    }

    /// Signs a purchase of depth that was priced after `synced`, and says whether it did. It does not if another task
    /// or process has signed one that the price may not count.
    pub(crate) async fn sign_purchase(
        &self,
        purchase: &Payment,
        synced: Synced,
    ) -> Result<bool, Error> {
        let (stake, settled) = (purchase.recipient, synced.settled);
        let is_stale = move |books: &Transaction<'_>| Ok(books.pays(stake, settled)?);
        let signing = self.sign_unless(1, slice::from_ref(purchase), Some(synced), is_stale);
        Ok(!signing.await?.0.is_empty())
    }

    /// Checks all but the funds for `new` payments.
    async fn check(&self, new: &[Payment]) -> Result<(), Error> {
        let network = self.client.network();
        new.iter()
            .try_for_each(|payment| payment.transfer(self.address(), 0).check_fields())?;
        new.iter()
            .try_for_each(|payment| self.check_recipient(payment.recipient))?;

        let reserve = network.parameters().reserve;
        let small: BTreeSet<_> = new
            .iter()
            .filter(|new| new.amount < reserve && new.recipient != self.address())
            .map(|new| new.recipient)
            .collect();
        let small = Vec::from_iter(small);
        let reads = match small[..] {
            [only] => vec![self.client.read(only).await?],
            _ => self.client.read_many(&small).await?,
        };
        for (recipient, read) in small.into_iter().zip(reads) {
            if read.counters.credited == 0 {
                let reserve = format_money(reserve, network);
                return Err(Error::RecipientUnopened { recipient, reserve });
            }
        }
        Ok(())
    }

    /// Refuses a recipient that no key can sign for. Validators would confirm such a payment, and the money
    /// would be gone. The exception is the stake of the wallet's own lane, where that is the purpose.
    pub fn check_recipient(&self, recipient: Address) -> Result<(), Error> {
        let lane = self.address().lane(self.lane());
        if recipient.is_point() || recipient == lane.stake_address() {
            return Ok(());
        }
        Err(Error::Unspendable(recipient))
    }
}

impl Payment {
    /// Copies that pay one list in order, or buy the same depth, must sign the same bytes. No key has a stake's address.
    pub(super) fn gets_nonce(&self, is_in_order: bool) -> bool {
        (self.key.is_none() || !is_in_order)
            && names_nothing(self.reference)
            && self.recipient.is_point()
    }

    pub(crate) fn transfer(&self, sender: Address, sequence: u64) -> Transfer {
        Transfer {
            sender,
            sequence,
            recipient: self.recipient,
            amount: self.amount,
            reference: self.reference,
        }
    }
}

/// Fails if the wallet is leaving the lane of these slots, or knows of a transfer in one of them.
fn check_slots(books: &Transaction<'_>, slots: Range<u64>) -> Result<(), Error> {
    if !slots.is_empty() && slots.start < books.gate()? {
        return Err(Error::Unanswered(Hint {
            gateway: Hint::WALLET.into(),
            code: None,
            detail: "the account is moving to a new lane".into(),
        }));
    }
    (books.first_known(slots)?).map_or(Ok(()), |known| Err(Error::SlotTaken(known.into())))
}

/// Notes whether the unsigned rows of `run` will be [at home](super::send) if they take the slots from `next` on.
/// Returns the slot after theirs. Fails if a row could lie before a home that another copy gives it.
fn place(books: &Transaction<'_>, run: &[Payment], next: u64) -> Result<u64, Error> {
    let rows = run.iter().map(|payment| lookup(books, payment));
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    let Some(known) = rows.iter().position(Option::is_none) else {
        return Ok(next);
    };
    let end = next + rows.iter().filter(|row| row.is_none()).count() as u64;

    // These two take a list that has grown since its beginning was signed.
    if let Some(beaten) = rows.iter().flatten().find(|row| row.fate == Fate::Beaten)
        && let Some(winner) = books.receipt(beaten.signed.transfer.sequence)?
    {
        return Err(Error::Beaten(Box::new(winner)));
    }
    let is_home = match &rows[0] {
        Some(lead) if lead.fate == Fate::Pending => {
            return Err(held(
                "finish the list's first payment before you add to it".into(),
            ));
        }
        // If a row was paid before the first, the copy that paid the first has the rest in earlier slots.
        Some(lead) => {
            let slots = (rows.iter().flatten()).map(|row| row.signed.transfer.sequence);
            lead.fate == Fate::Confirmed && slots.eq(lead.signed.transfer.sequence..next)
        }
        None => true,
    };
    // Each copy pays a row with no key anew, which moves the rows after it.
    let is_named = run.iter().all(|payment| payment.key.is_some());
    books.add_run(
        next..end,
        is_home && is_named && rows[known..].iter().all(Option::is_none),
    )?;
    Ok(end)
}

/// Fails if this folder may have made one of `new` under another key, as another process may have since any review.
/// So too if another folder may have paid the first with other terms.
fn check_new(
    books: &Transaction<'_>,
    asker: Asker,
    new: &[Payment],
    word_ends: u64,
) -> Result<(), Error> {
    if let Some(asked) = new.first().map(|it| asker.about(it))
        && let Some(marker) = asked.marker_of_key()
    {
        let after = books.after_marker(&marker)?.into_iter();
        let mut live = after.filter(|it| !it.is_dead).map(|it| it.transfer);
        if let Some(next) =
            live.find(|it| it.sequence >= word_ends && asked.may_have_changed_from(it))
        {
            return Err(Error::MayHaveChanged(next.sequence));
        }
    }
    for payment in new {
        (payment.key.iter()).try_for_each(|key| check_first_row(books, key))?;
        let link = paid_as_link(books, asker.about(payment))?.map(|it| it.transfer.sequence);
        if let Some(first) = link.filter(|sequence| *sequence >= word_ends) {
            return Err(Error::LooksPaid {
                count: 1,
                first,
                last: first,
            });
        }
    }
    Ok(())
}

/// What the account can still sign away.
pub(super) fn available(network: &Network, credited: u128, tally: Tally) -> u128 {
    credited.saturating_sub(tally.debited + u128::from(network.parameters().reserve))
}

pub(super) fn afford(
    network: &Network,
    credited: u128,
    tally: Tally,
    needed: u128,
) -> Result<(), Error> {
    let available = available(network, credited, tally);
    if needed <= available {
        return Ok(());
    }
    let [needed, available] = [needed, available].map(|units| format_money(units, network));
    Err(Error::InsufficientFunds { needed, available })
}

/// An indexer's page may have brought in a transfer that the read did not count.
pub(super) fn is_next_slot_taken(books: &Transaction<'_>) -> Result<bool, Error> {
    let next = books.tally()?.unwrap_or_default().next;
    Ok(books.by_sequence(next)?.is_some())
}
