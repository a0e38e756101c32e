//! Who keeps transfers from being finished.
//!
//! Attackers need certificates that the validators cannot make for themselves. But if all of a certificate's signers voted again for a
//! collector, it would have a quorum. So a collector remembers each transfer that it failed to finish, and looks at who signed the
//! certificate that comes later.
//!
//! Liars can make an honest signer refuse a try, by keeping a credit or a receipt from it, and can wait until it is down. They cannot make
//! it answer our polls and none of our batches. So only such a *silence* counts, once it has outlasted a round trip, and one answer ends it.
//! A liar that answers as a lagging peer would is not counted, and no rule could: see `journal/bugs/Z4352-a-liar-frames-an-honest-seat.md`.

use super::Replica;
use crate::{
    Source,
    tuning::{conduct::MAX_UNFINISHED, net::SILENCE},
};
use lantern_core::BoundedMap;
use lantern_protocol::{
    Entry, Slot, Transfer, ValidatorId, Vote,
    wire::{Conduct, PeerConduct},
};
use lantern_safety::{Duration, Hasher, IndexedEntry, Instant, Settled};
use std::collections::BTreeMap;

/// A peer that has given no answer to any of our batches, since a try failed without it.
#[derive(Debug)]
struct Silence {
    /// How often it has been asked again, while it went on answering our polls.
    asked: u64,
    ask_at: Instant,
    /// How many unfinished transfers it has signed, and is not yet counted for.
    signed: u64,
}

#[derive(Debug)]
pub(super) struct Observations {
    peers: Vec<PeerConduct>,
    unfinished: BoundedMap<Slot, Transfer>,
    silences: BTreeMap<ValidatorId, Silence>,
}

impl Observations {
    pub fn new(hasher: Hasher, validators: usize) -> Self {
        Self {
            peers: vec![PeerConduct::default(); validators],
            unfinished: BoundedMap::new(hasher, MAX_UNFINISHED),
            silences: BTreeMap::new(),
        }
    }

    pub fn of(&mut self, peer: ValidatorId) -> &mut PeerConduct {
        &mut self.peers[usize::from(peer)]
    }

    pub fn on_checkpoint(&mut self) {
        (self.peers.iter_mut()).for_each(|peer| peer.lately_withheld = 0);
    }
}

impl Replica {
    /// A quorum has answered our batch, and too few cover `transfers`.
    pub fn note_unfinished(
        &mut self,
        transfers: impl Iterator<Item = Transfer>,
        has_answered: impl Fn(ValidatorId) -> bool,
    ) {
        for transfer in transfers {
            let unfinished = &mut self.observations.unfinished;
            *unfinished.get_or_insert_with(transfer.slot(), 1, || transfer) = transfer;
            while unfinished.pop_oldest_if(|_| false).is_some() {}
        }
        for peer in self.others().filter(|&peer| !has_answered(peer)) {
            self.observations.silences.entry(peer).or_insert(Silence {
                asked: 0,
                ask_at: self.now.steady + SILENCE,
                signed: 0,
            });
        }
    }

    /// `peer` has answered a batch of ours, in any way.
    pub fn end_silence(&mut self, peer: ValidatorId) {
        self.observations.silences.remove(&peer);
        self.observations.of(peer).lately_withheld = 0;
    }

    /// The silent peers that must now be sent a batch. Those that have ignored enough are counted.
    pub fn take_silent(&mut self, heard_at: impl Fn(ValidatorId) -> Instant) -> Vec<ValidatorId> {
        let (now, mut due) = (self.now.steady, Vec::new());
        // One that has just stopped is still asked once.
        let enough = (2 * self.network.parameters().delay_ms)
            .div_ceil(SILENCE.0)
            .max(3);
        let Observations {
            peers, silences, ..
        } = &mut self.observations;
        for (&peer, silence) in silences {
            if now >= heard_at(peer) + SILENCE {
                silence.asked = 0;
            } else if now >= silence.ask_at {
                (silence.asked, silence.ask_at) = (silence.asked + 1, now + SILENCE);
                due.push(peer);
            }
            if silence.asked >= enough {
                let (seen, signed) = (&mut peers[usize::from(peer)], &mut silence.signed);
                seen.withheld += *signed;
                seen.lately_withheld += std::mem::take(signed);
            }
        }
        due
    }

    /// Notes which silent peers have signed whatever has just `settled`, if we failed to finish that.
    pub(super) fn note_signers(&mut self, settled: &Settled) {
        if self.observations.silences.is_empty() {
            return;
        }
        let applied = (settled.applied.iter()).map(|&leaf| (&settled.entry, usize::from(leaf)));
        let woken = settled.woken.iter().map(|(entry, leaf)| (entry, *leaf));
        let mut starts = BTreeMap::new();

        for (IndexedEntry { entry, id, .. }, leaf) in applied.chain(woken) {
            let transfer = &entry.transfers()[leaf];
            if self.observations.unfinished.get(&transfer.slot()) != Some(transfer) {
                continue;
            }
            let (certificate, run, offset) = match &**entry {
                Entry::Receipt(run) => {
                    let receipt = run.receipt();
                    (&receipt.certificate, receipt.inclusion.run, leaf)
                }
                Entry::Batch(batch, certificate) => {
                    let find = || Vec::from_iter(batch.runs().map(|run| run.start));
                    let starts = starts.entry(id).or_insert_with(find);
                    let run = starts.partition_point(|&start| start <= leaf) - 1;
                    (certificate, run as u16, leaf - starts[run])
                }
            };
            for (peer, silence) in &mut self.observations.silences {
                let at = (certificate.votes).binary_search_by_key(peer, |vote: &Vote| vote.voter);
                let has_signed =
                    at.is_ok_and(|at| certificate.votes[at].covers(run, offset as u16));
                silence.signed += u64::from(has_signed);
            }
        }
    }

    pub fn conduct(&self, due_for: Duration) -> Conduct {
        let seats = self.observations.peers.iter().zip(0..);
        let with_shunning = |(seen, peer): (&PeerConduct, _)| PeerConduct {
            is_shunned: self.shuns(Source::Validator(peer)),
            ..seen.clone()
        };
        Conduct {
            due_ms: due_for.0,
            peers: seats.map(with_shunning).collect(),
        }
    }
}
