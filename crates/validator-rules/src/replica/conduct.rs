//! Who keeps transfers from being finished.
//!
//! Attackers need certificates that the validators cannot make for themselves. But if all of a certificate's signers voted again for a
//! collector, it would have a quorum. So a collector remembers who did not cover each transfer that it failed to finish. If a
//! certificate for that transfer comes later, it counts each of them that signed it.
//!
//! That is no proof. An honest peer is counted too if it was away or behind, just when so many others were that the try failed. A liar
//! can bring that about: see `journal/bugs/Z4352-a-liar-frames-an-honest-seat.md`.

use super::Replica;
use crate::{Source, tuning::conduct::MAX_UNFINISHED};
use lantern_core::BoundedMap;
use lantern_protocol::{
    Entry, Slot, Transfer, ValidatorId, Vote,
    wire::{Conduct, PeerConduct},
};
use lantern_safety::{Duration, Hasher, IndexedEntry, Instant, Settled};
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug)]
struct Unfinished {
    transfer: Transfer,
    /// Who did not cover it in the last try. Once it has settled, only those of them that signed.
    suspects: Vec<ValidatorId>,
}

#[derive(Debug)]
pub(super) struct Observations {
    peers: Vec<PeerConduct>,
    unfinished: BoundedMap<Slot, Unfinished>,
    /// Those that have settled, each with the time by which an honest peer's vote has come.
    settled: VecDeque<(Instant, Slot)>,
    /// Two recent places in the order of settling, the older first, and when the next is due. Honest peers have passed the older.
    places: [u64; 2],
    next_place_at: Instant,
}

impl Observations {
    pub fn new(hasher: Hasher, validators: usize) -> Self {
        Self {
            peers: vec![PeerConduct::default(); validators],
            unfinished: BoundedMap::new(hasher, MAX_UNFINISHED),
            settled: VecDeque::new(),
            places: [0; 2],
            next_place_at: Instant::ZERO,
        }
    }

    pub fn of(&mut self, peer: ValidatorId) -> &mut PeerConduct {
        &mut self.peers[usize::from(peer)]
    }

    pub fn on_checkpoint(&mut self) {
        (self.peers.iter_mut()).for_each(|peer| peer.lately_withheld = 0);
    }

    fn count_withholders(&mut self, now: Instant) {
        while let Some((_, slot)) = self.settled.pop_front_if(|(at, _)| *at <= now) {
            let unfinished = self.unfinished.get_mut(&slot);
            let suspects = unfinished.map(|it| std::mem::take(&mut it.suspects));
            for suspect in suspects.unwrap_or_default() {
                self.of(suspect).withheld += 1;
                self.of(suspect).lately_withheld += 1;
            }
        }
    }
}

impl Replica {
    pub(super) fn tick_observations(&mut self) {
        let (now, place) = (self.now.steady, *self.remembered_places().end());
        let it = &mut self.observations;
        if now >= it.next_place_at {
            it.next_place_at = now + Duration(self.network.parameters().delay_ms);
            it.places = [it.places[1], place];
        }
        it.count_withholders(now);
    }

    /// A quorum has answered our batch, and too few cover `transfer`. This is said again as more votes come.
    pub fn note_unfinished(&mut self, transfer: Transfer, covers: impl Fn(ValidatorId) -> bool) {
        let slot = transfer.slot();
        if self.has_slot_settled(slot) {
            if let Some(unfinished) = self.observations.unfinished.get_mut(&slot) {
                unfinished.suspects.retain(|&peer| !covers(peer));
            }
            return;
        }

        // An honest signer that has yet to hear of the transfer before refuses this one for the gap.
        let before = (slot.sequence.checked_sub(1)).map(|sequence| Slot { sequence, ..slot });
        let is_old = |before| {
            self.place_of(before)
                .is_some_and(|it| it <= self.observations.places[0])
        };
        if !slot.opens() && !before.is_none_or(is_old) {
            return;
        }

        let suspects = self.others().filter(|&peer| !covers(peer)).collect();
        let unfinished = &mut self.observations.unfinished;
        let blank = || Unfinished {
            transfer,
            suspects: Vec::new(),
        };
        *unfinished.get_or_insert_with(slot, 1, blank) = Unfinished { transfer, suspects };
        while unfinished.pop_oldest_if(|_| false).is_some() {}
    }

    /// Later votes on that batch have finished it after all.
    pub fn note_finished(&mut self, slot: Slot) {
        if let Some(unfinished) = self.observations.unfinished.get_mut(&slot) {
            unfinished.suspects.clear();
        }
    }

    /// Keeps, as suspects, only the signers of whatever has just `settled`.
    pub(super) fn note_signers(&mut self, settled: &Settled) {
        let applied = (settled.applied.iter()).map(|&leaf| (&settled.entry, usize::from(leaf)));
        let woken = settled.woken.iter().map(|(entry, leaf)| (entry, *leaf));
        let due = self.now.steady + Duration(self.network.parameters().delay_ms);
        let mut starts = BTreeMap::new();

        for (IndexedEntry { entry, id, .. }, leaf) in applied.chain(woken) {
            let transfer = &entry.transfers()[leaf];
            let Some(unfinished) = self.observations.unfinished.get_mut(&transfer.slot()) else {
                continue;
            };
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
            let has_signed = |&peer: &ValidatorId| {
                let at = (certificate.votes).binary_search_by_key(&peer, |vote: &Vote| vote.voter);
                at.is_ok_and(|at| certificate.votes[at].covers(run, offset as u16))
            };
            let is_same = unfinished.transfer == *transfer;
            (unfinished.suspects).retain(|peer| is_same && has_signed(peer));
            self.observations.settled.push_back((due, transfer.slot()));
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
