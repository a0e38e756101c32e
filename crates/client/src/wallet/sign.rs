//! Signing. A signed transfer holds its slot until it settles, so the wallet signs only what can settle.
//!
//! Funds are what a quorum read shows credited, less all that the outbox has ever signed away. The first
//! only grows, and the second is exact, so the check holds however many payments race.

use super::{
    Payment, Wallet,
    footing::{Aim, Ready, Taken, check_new},
    marking_turn::keep,
    outbox::{Tally, Transaction},
    paid::unsigned,
    sync::Synced,
    till::AtTill,
};
use crate::{
    Error, format_money,
    former::{self, Chooser},
    keyring,
};
use lantern_protocol::{Address, Network, SignedTransfer, Transfer, entropy};
use lantern_wallet_rules::names_nothing;
use std::{collections::BTreeSet, slice, sync::atomic::Ordering::Relaxed};
use tokio::time::Instant;

/// The transfer of each payment, and how many of those are new.
type Signed = (Vec<SignedTransfer>, usize);

/// With no more payments than this, their recipients are checked while the account is read.
const FEW_PAYMENTS: usize = 16;

impl Wallet {
    /// Signs each payment whose key is new, and stores it. Either all are signed, or none is. Returns the
    /// transfer for each payment. Sends nothing new. Fails if a [review](Self::review) leaves a doubt.
    pub async fn sign(&self, payments: &[Payment]) -> Result<Vec<SignedTransfer>, Error> {
        let wallet = self.timed(payments.len());
        let (signed, _) = wallet
            .vet_and_sign(Aim::Sign, payments, || wallet.vet(payments, 0))
            .await?;
        wallet.fill_signatures(&signed).await
    }

    /// Signs `payments` once `vet` has found them unpaid. Also says how many were new.
    ///
    /// A review passes over a row that is pending or held. If any process finds one void or beaten meanwhile, it is made again, since
    /// the transfer that did so may be that very payment.
    pub(super) async fn vet_and_sign<F: Future<Output = Result<Option<Synced>, Error>>>(
        &self,
        aim: Aim,
        payments: &[Payment],
        vet: impl Fn() -> F,
    ) -> Result<Signed, Error> {
        loop {
            let dead = self.transact(|books| Ok(books.dead()?)).await?;
            let synced = vet().await?;
            let is_stale = move |books: &Transaction<'_>| Ok(books.dead()? != dead);
            match Box::pin(self.sign_unless(aim, payments, synced, is_stale)).await? {
                Some(signed) => return Ok(signed),
                None => self.set_recent(None),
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
        let checking = self.sign_unless(Aim::Check, payments, synced, |_| Ok(false));
        checking.await.map(drop)
    }

    /// Signs `payments` if all of them could settle, after their marker if they need one. It gives none if they must be vetted
    /// again, as when `is_stale`, which is asked under the outbox's lock.
    ///
    /// `synced` is the read after which the caller found them unpaid. Any time may have passed since, so nothing is
    /// signed if another task or process has meanwhile moved the outbox past a transfer from elsewhere.
    pub(super) async fn sign_unless(
        &self,
        aim: Aim,
        payments: &[Payment],
        synced: Option<Synced>,
        is_stale: impl Fn(&Transaction<'_>) -> Result<bool, Error> + Copy + Send + 'static,
    ) -> Result<Option<Signed>, Error> {
        let (mut ready, new) = self.get_ready(aim, payments, synced).await?;
        let is_signing = aim != Aim::Check && !new.is_empty();
        let marks = aim == Aim::Pay && self.marker_of(&new, ready.random).is_some();
        let has_queued = is_signing && aim != Aim::Race && (marks || self.has_marked());
        let take_turn = |ready: Ready| {
            let wallet = self.clone();
            self.transact(move |books| {
                if is_stale(&books)? || (is_signing && is_next_slot_taken(&books)?) {
                    return Ok(Taken::Stale);
                }
                wallet.take_turn(&books, &ready, has_queued)
            })
        };
        let amount = new.first().map_or(0, |it| it.amount);
        let signing = async {
            let began = Instant::now();
            // Its link may have ended in the queue. The next try says so, unless another call has signed it meanwhile.
            if has_queued && (self.check_wanted(amount).await.is_err() || !self.is_fresh(began)) {
                return Ok(Taken::Stale);
            }
            if has_queued && self.check_tills(ready.settled).await? && !self.is_fresh(began) {
                return Ok(Taken::Stale);
            }
            let taken = take_turn(ready.clone()).await?;
            let Taken::Marked(marker) = taken else {
                return Ok(taken);
            };
            self.confirm_marker(marker).await?;
            self.check_wanted(amount).await?;
            ready.credited += u128::from(marker.amount);
            ready.next += 1;
            take_turn(ready).await
        };
        let taken = match has_queued {
            false => signing.await?,
            true => match self.turn_to_sign().await? {
                Some(turn) => tokio::select! {
                    biased;
                    taken = signing => taken?,
                    never = keep(turn) => match never {},
                },
                None => return self.help_marker().await.map(|()| None),
            },
        };
        match taken {
            Taken::Signed(signed, new) => return Ok(Some((signed, new))),
            // Another process's payment then has the time of a read to take the slot after its marker.
            Taken::Marked(marker) | Taken::Behind(marker) => self.confirm_marker(marker).await?,
            Taken::Look(next) => {
                self.look().await?;
                self.looked_at.store(next, Relaxed);
            }
            Taken::Stale => {}
        }
        Ok(None)
    }

    /// Makes every check that needs the network. Also gives those of `payments` that have no transfer.
    async fn get_ready(
        &self,
        aim: Aim,
        payments: &[Payment],
        synced: Option<Synced>,
    ) -> Result<(Ready, Vec<Payment>), Error> {
        let mut ready = Ready {
            aim,
            payments: payments.into(),
            credited: 0,
            settled: 0,
            is_reviewed: synced.is_some(),
            next: 0,
            random: entropy::fresh(),
            sealer: None,
        };
        let shared = ready.payments.clone();
        let new = self
            .transact(move |books| unsigned(&books, &shared))
            .await?;
        // A repeat needs neither the network nor the key.
        let Some(first) = new.first() else {
            return Ok((ready, new));
        };

        if !self.not_paid_before {
            let (network, asker) = (self.client.network(), self.asker());
            let asked = new.iter().map(|it| asker.about(it));
            former::check_unpaid_apart(&self.folder, network, asked, Chooser::Program).await?;
            // A shop that has signed a link for this network says itself whether that is still due.
            let link = self.till.as_ref().and_then(AtTill::shops_order_key);
            if new.iter().any(|it| match &it.key {
                Some(key) => Some(key) != link.as_ref(),
                None => !names_nothing(it.reference) && !self.is_deposit,
            }) {
                self.check_knows_past().await?;
            }
        }

        keyring::check_none_in(&self.folder, self.client.network())?;
        let syncing = async {
            match synced.or(self.recent().await?) {
                Some(synced) => Ok(synced),
                None => self.sync_before_signing().await,
            }
        };
        // Many recipients take long to read, and the account's own read must be fresh.
        let synced = if new.len() > FEW_PAYMENTS {
            self.check(&new).await?;
            syncing.await?
        } else {
            tokio::try_join!(biased; self.check(&new), syncing)?.1
        };
        self.vet_references(&new, synced.tally.next).await?;
        self.check_wanted(first.amount).await?;
        if let Some(key) = &self.key {
            ready.sealer = key.sealer(|| self.client.time_left()).await?;
        }
        (ready.credited, ready.settled) = (synced.credited, synced.settled);
        ready.next = synced.tally.next;
        Ok((ready, new))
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
        let signing =
            self.sign_unless(Aim::Sign, slice::from_ref(purchase), Some(synced), is_stale);
        Ok(signing.await?.is_some())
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
    match needed <= available {
        true => Ok(()),
        false => Err(unfunded(network, needed, available)),
    }
}

pub(crate) fn unfunded(network: &Network, needed: u128, spare: u128) -> Error {
    let [needed, available] = [needed, spare].map(|units| format_money(units, network));
    Error::InsufficientFunds { needed, available }
}

/// An indexer's page may have brought in a transfer that the read did not count.
fn is_next_slot_taken(books: &Transaction<'_>) -> Result<bool, Error> {
    let next = books.tally()?.unwrap_or_default().next;
    Ok(books.by_sequence(next)?.is_some())
}
