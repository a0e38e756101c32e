//! Signing. A signed transfer holds its slot until it settles, so the wallet signs only what can settle.
//!
//! Funds are what a quorum read shows credited, less all that the outbox has ever signed away. The first
//! only grows, and the second is exact, so the check holds however many payments race.

use super::{
    Payment, Sent, Wallet,
    outbox::{Books, Tally},
};
use crate::{Error, format_amount};
use lantern_protocol::{Address, Counters, Network, SignedTransfer, Transfer};
use std::{collections::BTreeSet, sync::Arc};

impl Wallet {
    /// Signs each payment whose key is new, and stores it. Either all are signed, or none is. Returns the
    /// transfer for each payment. Sends nothing.
    pub async fn sign(&self, payments: &[Payment]) -> Result<Vec<SignedTransfer>, Error> {
        let payments: Arc<[Payment]> = payments.into();
        let known = self.known(payments.clone()).await?;
        if let Some(all) = known.iter().map(|sent| Some(sent.as_ref()?.signed)).collect() {
            return Ok(all);
        }
        let key = self.key.clone().ok_or(Error::Locked)?;
        let credited = self.check(&payments, &known).await?;
        let (network, sender) = (self.client.network().clone(), self.address());
        self.transact(move |books| {
            let before = books.tally()?.expect("the check has set the tally");
            let mut tally = before;
            let mut all = Vec::with_capacity(payments.len());
            for payment in payments.iter() {
                // Looked up again, since another task or process may have signed it by now.
                let signed = match lookup(&books, payment)? {
                    Some(sent) => sent.signed,
                    None => {
                        let signed = payment.transfer(sender, tally.next).sign(&network, &key);
                        books.insert(payment.key.as_deref(), &signed)?;
                        tally.add(&signed.transfer);
                        signed
                    }
                };
                all.push(signed);
            }
            // An error rolls everything back, and a signature that never left this function binds nobody.
            afford(&network, credited, before, tally.debited - before.debited)?;
            books.set_tally(tally)?;
            Ok(all)
        })
        .await
    }

    /// What the outbox already holds for each payment.
    pub(super) async fn known(&self, payments: Arc<[Payment]>) -> Result<Vec<Option<Sent>>, Error> {
        self.transact(move |books| payments.iter().map(|payment| lookup(&books, payment)).collect()).await
    }

    /// Checks that the payments not yet `known` could all settle. Returns what the account was credited.
    pub(super) async fn check(&self, payments: &[Payment], known: &[Option<Sent>]) -> Result<u128, Error> {
        let network = self.client.network();
        let new =
            || payments.iter().zip(known).filter(|(_, sent)| sent.is_none()).map(|(payment, _)| payment);
        new().try_for_each(|payment| payment.transfer(self.address(), 0).check_fields())?;
        let reserve = network.parameters().reserve;
        let small: BTreeSet<_> = new().filter(|new| new.amount < reserve).map(|new| new.recipient).collect();
        for recipient in small {
            if self.client.read(recipient).await?.counters.credited == 0 {
                let reserve = format_amount(reserve, network.genesis().decimals);
                return Err(Error::RecipientUnopened { recipient, reserve });
            }
        }
        let (credited, tally) = self.sync().await?;
        afford(network, credited, tally, new().map(|payment| u128::from(payment.amount)).sum())?;
        Ok(credited)
    }

    /// Learns what the key has signed elsewhere: before this folder was restored, or in a copy of it.
    pub(super) async fn sync(&self) -> Result<(u128, Tally), Error> {
        // A read also finishes every lock of the account that can be finished.
        let counters = self.client.read(self.address()).await?.counters;
        if counters.undecided {
            let proof = self.client.look(self.address()).await?.proof;
            if let Some(proof) = proof.filter(|proof| proof.slot().sequence >= counters.next) {
                return Err(Error::Contested(Box::new(proof)));
            }
        }
        match self.transact(|books| Ok(books.tally()?)).await? {
            Some(ours) if ours.next > counters.next || ours == Tally::of(&counters) => {
                Ok((counters.credited, ours))
            }
            _ => self.adopt(counters).await,
        }
    }

    /// Takes over the network's counters, and every signed transfer that anyone shows beyond them.
    async fn adopt(&self, mut counters: Counters) -> Result<(u128, Tally), Error> {
        let views = self.client.survey(self.address()).await?;
        // A read's medians can come from different moments. Two reads that agree name one moment.
        loop {
            let earlier = std::mem::replace(&mut counters, self.client.read(self.address()).await?.counters);
            if Tally::of(&earlier) == Tally::of(&counters) {
                break;
            }
        }
        let mut found: Vec<_> = views.into_iter().flat_map(|view| view.pending).collect();
        found.sort_by_key(|signed| signed.transfer.sequence);
        self.transact(move |books| {
            let ours = books.tally()?.filter(|ours| ours.next > counters.next);
            let mut tally = ours.unwrap_or(Tally::of(&counters));
            for signed in found {
                if signed.transfer.sequence == tally.next {
                    books.insert(None, &signed)?;
                    tally.add(&signed.transfer);
                }
            }
            books.set_tally(tally)?;
            Ok((counters.credited, tally))
        })
        .await
    }
}

impl Payment {
    fn transfer(&self, sender: Address, sequence: u64) -> Transfer {
        Transfer {
            sender,
            sequence,
            recipient: self.recipient,
            amount: self.amount,
            reference: self.reference,
        }
    }
}

impl Tally {
    fn of(counters: &Counters) -> Self {
        Self { next: counters.next, debited: counters.debited }
    }

    fn add(&mut self, transfer: &Transfer) {
        self.next += 1;
        self.debited += u128::from(transfer.amount);
    }
}

fn lookup(books: &Books<'_>, payment: &Payment) -> Result<Option<Sent>, Error> {
    let Some(key) = &payment.key else { return Ok(None) };
    let Some(sent) = books.by_key(key)? else { return Ok(None) };
    let transfer = sent.signed.transfer;
    if payment.transfer(transfer.sender, transfer.sequence) != transfer {
        return Err(Error::KeyReused(key.clone()));
    }
    Ok(Some(sent))
}

fn afford(network: &Network, credited: u128, tally: Tally, needed: u128) -> Result<(), Error> {
    let available = credited.saturating_sub(tally.debited + u128::from(network.parameters().reserve));
    if needed <= available {
        return Ok(());
    }
    let [needed, available] =
        [needed, available].map(|units| format_amount(units, network.genesis().decimals));
    Err(Error::InsufficientFunds { needed, available })
}
