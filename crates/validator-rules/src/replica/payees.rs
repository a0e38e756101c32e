//! Back-pressure for each payee: how many locks that pay it strangers may leave open.
//!
//! A read waits for every lock that pays its account, and a new address has [left nothing](super::leftovers) to be judged by.
//! So once strangers hold many on one payee, it is *crowded*, and each address may add only so many more: a second's worth of
//! what it has lately brought, and an equal part of a small allowance. An honest gateway has less than that in flight. One that
//! abandons must complete nine transfers for each, and validators finish a tenth of what they can settle.
//!
//! The address with the oldest lock is not charged for its own, so one that is alone in a backlog is judged only by what it has left.
//! Payees are counted by a secret hash, so a few others share each one's count, and nobody can choose which.

use super::Replica;
use crate::{
    Source,
    tuning::{
        leftovers::{COUNT_FOR, LOOKS_PER_MILLI},
        payees::{COUNTS, CROWDED_AT, SHARED_ALLOWANCE, SWEEPS_REMEMBERED},
    },
};
use lantern_core::{PASS_INTERVAL, SWEEP_INTERVAL};
use lantern_protocol::{SignedBatch, Slot, Transfer};
use lantern_safety::{Accepted, Duration, Instant, Scope};
use std::collections::BTreeMap;

/// The locks that one vote took on one run. They count until the last of them settles.
#[derive(Debug)]
struct Run {
    address: u64,
    counts_until: Instant,
    last: Slot,
    payees: Box<[u16]>,
}

/// The open locks on one payee.
#[derive(Clone, Copy, Debug, Default)]
struct Open {
    /// The address that brought the oldest, and how many are its own.
    first: u64,
    firsts: u32,
    others: u32,
}

impl Open {
    fn add(&mut self, address: u64) {
        if self.firsts == 0 || self.first == address {
            self.first = address;
            self.firsts += 1;
        } else {
            self.others += 1;
        }
    }

    fn is_crowded_for(&self, address: u64) -> bool {
        self.others
            + if self.first == address {
                0
            } else {
                self.firsts
            }
            >= CROWDED_AT
    }
}

#[derive(Debug, Default)]
struct Caller {
    /// The locks that it has lately brought. Each sweep forgets a part.
    brought: usize,
    /// Its open locks that pay a crowded payee.
    crowding: usize,
}

#[derive(Debug)]
pub(super) struct Payees {
    runs: Vec<Run>,
    /// The locks of those runs, by their payees' hashes.
    open: Vec<Open>,
    callers: BTreeMap<u64, Caller>,
    /// How many callers were crowding at the last count.
    crowders: usize,
    count_at: Instant,
    sweep_at: Instant,
}

impl Payees {
    pub fn new() -> Self {
        Self {
            runs: Vec::new(),
            open: vec![Open::default(); COUNTS],
            callers: BTreeMap::new(),
            crowders: 0,
            count_at: Instant::default(),
            sweep_at: Instant::default(),
        }
    }

    fn crowded(&self, address: u64, payees: &[u16]) -> usize {
        let is_crowded = |payee: &&u16| self.open[usize::from(**payee)].is_crowded_for(address);
        payees.iter().filter(is_crowded).count()
    }

    /// The leaves that pay crowded `payees` beyond the part of `address`.
    fn excess(&self, address: u64, payees: &[u16]) -> Vec<usize> {
        let (brought, crowding) =
            (self.callers.get(&address)).map_or((0, 0), |it| (it.brought, it.crowding));
        let part = (SHARED_ALLOWANCE / (self.crowders + 1)).max(1);
        let room = (brought / SWEEPS_REMEMBERED + part).saturating_sub(crowding);
        let is_crowded =
            |&leaf: &usize| self.open[usize::from(payees[leaf])].is_crowded_for(address);
        (0..payees.len()).filter(is_crowded).skip(room).collect()
    }

    /// Counts again, for the `runs` that are still open.
    fn count(&mut self) {
        self.open.fill(Open::default());
        for run in &self.runs {
            for &payee in &run.payees {
                self.open[usize::from(payee)].add(run.address);
            }
        }
        self.callers.values_mut().for_each(|it| it.crowding = 0);
        for run in &self.runs {
            let crowding = self.crowded(run.address, &run.payees);
            self.callers.entry(run.address).or_default().crowding += crowding;
        }
        self.crowders = self.callers.values().filter(|it| it.crowding > 0).count();
    }
}

impl Replica {
    /// How much of a stranger's batch may get a vote, if it would add more than its part to a crowded payee. Anyone can put such
    /// transfers in an honest gateway's batches, so the others in them must not suffer.
    pub(super) fn scope_beside_crowds(
        &mut self,
        from: Source,
        signed: &SignedBatch,
    ) -> Option<Scope> {
        let Source::Stranger(address) = from else {
            return None;
        };
        let payees = self.payees_of(signed.batch.transfers());
        if self.payees.excess(address, &payees).is_empty() {
            return None;
        }
        self.count_payees();
        Some(Scope::HeldAt(self.payees.excess(address, &payees)))
    }

    pub(super) fn note_payees(&mut self, from: Source, signed: &SignedBatch, accepted: &Accepted) {
        let Source::Stranger(address) = from else {
            return;
        };
        let counts_until = self.now.steady + COUNT_FOR * self.network.faults().max(1) as u64;
        for leaves in &accepted.newly_locked {
            let transfers = &signed.batch.transfers()[leaves.clone()];
            let (payees, last) = (
                self.payees_of(transfers),
                transfers[leaves.len() - 1].slot(),
            );

            let all = &mut self.payees;
            let crowding = all.crowded(address, &payees);
            let caller = all.callers.entry(address).or_default();
            all.crowders += usize::from(caller.crowding == 0 && crowding > 0);
            caller.crowding += crowding;
            caller.brought += payees.len();
            for &payee in &payees {
                all.open[usize::from(payee)].add(address);
            }
            all.runs.push(Run {
                address,
                counts_until,
                last,
                payees,
            });
        }
    }

    /// Forgets what has settled, and a part of what each address has brought.
    pub(super) fn sweep_payees(&mut self) {
        if self.now.steady < self.payees.sweep_at || self.payees.callers.is_empty() {
            return;
        }
        self.payees.sweep_at = self.now.steady + SWEEP_INTERVAL;
        self.payees.callers.retain(|_, caller| {
            caller.brought -= caller.brought.div_ceil(SWEEPS_REMEMBERED);
            caller.brought + caller.crowding > 0
        });
        self.count_payees();
    }

    fn count_payees(&mut self) {
        let now = self.now.steady;
        if now < self.payees.count_at {
            return;
        }
        let mut runs = std::mem::take(&mut self.payees.runs);
        let rest = Duration((runs.len() / LOOKS_PER_MILLI) as u64);
        self.payees.count_at = now + PASS_INTERVAL.max(rest);

        // No read waits for a frozen account, or for dormant locks.
        runs.retain(|run| {
            now < run.counts_until
                && self.safety.locks().has(run.last)
                && !self.is_frozen(&run.last.lane())
                && self.may_be_certified(&run.last.lane())
        });
        self.payees.runs = runs;
        self.payees.count();
    }

    fn payees_of(&self, transfers: &[Transfer]) -> Box<[u16]> {
        let hash = |transfer: &Transfer| self.hasher.hash_one(transfer.recipient) as usize % COUNTS;
        transfers.iter().map(|it| hash(it) as u16).collect()
    }
}
