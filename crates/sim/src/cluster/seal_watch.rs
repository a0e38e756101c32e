//! The watch on seals. A signature for one is no vote, so it has a rule of its own: an honest validator gives it only for runs
//! that votes have certified, each from its start.

use super::{Cluster, Party};
use lantern_protocol::{
    Batch, Certificate, Digest, Entry, Header, SealOffer, Slot, Transfer, wire::Request,
};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct SealWatch {
    /// The longest run that votes were seen to certify, by the id of its first transfer. No seal counts.
    certified: BTreeMap<Digest, Vec<Transfer>>,
    offered: BTreeMap<Header, Batch>,
}

impl Cluster {
    pub(super) fn watch_for_seals(&mut self, from: Party, request: &Request) {
        match request {
            Request::Deliver(entry) => self.watch_entry(entry),
            Request::OfferSeal(offer) => self.watch_offer(from, offer),
            _ => {}
        }
    }

    pub(super) fn watch_certificate(&mut self, certificate: &Certificate) {
        if let Some(batch) = self.watch.batches.get(&certificate.header) {
            self.watch_entry(&Entry::Batch(batch.clone(), certificate.clone()));
        }
    }

    pub(super) fn watch_entry(&mut self, entry: &Entry) {
        let header = match entry {
            Entry::Batch(_, certificate) => certificate.header,
            Entry::Receipt(run) => run.receipt().certificate.header,
            Entry::Seal(_) => return,
        };
        if header.is_seal() {
            return;
        }
        for leaves in entry.certified(&self.founding.network) {
            let run = &entry.transfers()[leaves];
            let longest = self.watch.seals.certified.entry(run[0].id()).or_default();
            if longest.len() < run.len() {
                *longest = run.to_vec();
            }
        }
    }

    /// A maker signs what it offers.
    fn watch_offer(&mut self, maker: Party, offer: &SealOffer) {
        let mut transfers = Vec::from_iter(offer.parts.iter().flat_map(|(_, part)| part.clone()));
        transfers.sort_by_key(Transfer::slot);
        if let Ok(batch) = Batch::to_seal(offer.issued, transfers) {
            let header = batch.header();
            self.watch.seals.offered.insert(header, batch);
            self.watch_seal_signature(maker, &header);
        }
    }

    pub(super) fn watch_seal_signature(&mut self, signer: Party, header: &Header) {
        if let Some(what) = (self.watch.seals.flaw(header)).filter(|_| self.is_watched(signer)) {
            (self.watch.violations).push(format!("Seal: validator {signer} signed for {what}"));
        }
    }
}

impl SealWatch {
    fn flaw(&self, header: &Header) -> Option<String> {
        let Some(batch) = self.offered.get(header) else {
            return Some("what nobody offered".into());
        };
        let is_certified = |run: &[Transfer]| {
            (self.certified.get(&run[0].id())).is_some_and(|longest| longest.starts_with(run))
        };
        let mut runs = batch.runs().map(|leaves| &batch.transfers()[leaves]);
        let Slot { sender, sequence } = runs.find(|run| !is_certified(run))?[0].slot();
        Some(format!("an uncertified run from {sender} #{sequence}"))
    }
}
