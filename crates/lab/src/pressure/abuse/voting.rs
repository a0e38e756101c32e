//! Doing a gateway's job by hand: showing one batch to chosen validators, and gathering their votes.

use super::Flood;
use crate::line;
use futures_util::{Stream, StreamExt, stream::FuturesUnordered};
use lantern_protocol::{
    Certificate, Entry, SignedBatch, SignedTransfer, ValidatorId, Vote,
    wire::{Reply, Request},
};
use std::{future::ready, sync::atomic::Ordering::Relaxed};

impl Flood {
    /// A batch of `transfers`, issued now.
    pub fn batch(&self, transfers: Vec<SignedTransfer>) -> SignedBatch {
        line::batch(&self.lines, transfers)
    }

    /// Shows `batch` to `validators`, and yields their votes as they come. A faulty validator's vote is ignored:
    /// these attackers have no accomplice, and what only a liar claims to hold proves nothing.
    pub fn show(
        &self,
        batch: &SignedBatch,
        validators: &[ValidatorId],
    ) -> impl Stream<Item = Vote> + Unpin {
        let asks = FuturesUnordered::new();
        for &validator in validators {
            let line = &self.lines[usize::from(validator)];
            let request = Request::Vote(batch.clone());
            if self.honest.contains(&validator) {
                asks.push(line.ask(request));
            } else {
                line.tell(request);
            }
        }

        self.to_validators
            .fetch_add((validators.len() * batch.signatures.len()) as u64, Relaxed);
        asks.filter_map(|reply| match reply {
            Some(Reply::Vote { vote, .. }) => ready(Some(vote)),
            _ => ready(None),
        })
    }

    /// A certificate for all of `batch`, if a quorum of `validators` gives one.
    pub async fn certify(
        &self,
        batch: &SignedBatch,
        validators: &[ValidatorId],
    ) -> Option<Certificate> {
        let quorum = self.scene.folder.network.quorum();
        let whole = self
            .show(batch, validators)
            .filter(|vote| ready(vote.shortfalls.is_empty()));
        let mut votes: Vec<_> = whole.take(quorum).collect().await;

        votes.sort_unstable_by_key(|vote| vote.voter);
        (votes.len() == quorum).then(|| Certificate {
            header: batch.batch.header(),
            votes,
        })
    }

    /// Hands `batch` and its certificate to every validator. A line keeps its order, so each has settled the batch
    /// by the time that it reads the attacker's next request.
    pub fn deliver(&self, batch: &SignedBatch, certificate: Certificate) {
        let entry = Entry::Batch(batch.batch.clone(), certificate);
        for line in &self.lines {
            line.tell(Request::Deliver(entry.clone()));
        }
    }
}
