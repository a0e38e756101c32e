//! The gate: a limit on news that few validators hold.
//!
//! *News* is certified transfers that are neither settled nor parked here. A checkpoint needs a quorum to hold the same transfers,
//! but for their last few seconds. Attackers with a stock of certificates could show each validator other news, in batches that are
//! nearly all padding, faster than the rest can fetch it. No checkpoint would be made, and every disk would fill.
//!
//! So an entry with news pays a [`Toll`] from an [`Allowance`], which shrinks while a checkpoint is overdue. Honest traffic pays
//! next to nothing: it comes from listed gateways, or many peers list it, and it has no padding. What an honest peer has let in and
//! we cannot afford reaches us as a seal (`sealing.rs`), which is free while it is fresh.
//!
//! To turn an entry away is always safe, since that moves no cursor and drops no lock.

use super::{Replica, allowance::Allowance, waiting_list::WaitingList};
use crate::{
    caller::Source,
    disk::DiskPressure,
    event::Event,
    tuning::{
        follow::CROWDING_PAUSE,
        gate::{HONEST_BULK, PLAIN_QUORUM, SEAL_LIFE},
    },
    weight::entry_weight,
};
use lantern_protocol::{Entry, Millis, Parameters, Protocol, Transfer, ValidatorId};
use lantern_safety::{Duration, Instant, Proven, Record, WallTime};
use std::collections::BTreeMap;

/// What an entry with news pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Toll {
    Nothing,
    Padding,
    Whole,
}

/// The bytes that an entry would add to the log, and how many of those are padding. One with no news adds none.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bulk {
    whole: u64,
    padding: u64,
    surcharge: u64,
    /// Whether a seal of its news would take under half of the room.
    is_sparse: bool,
}

impl Bulk {
    fn price(self, toll: Toll) -> u64 {
        match toll {
            Toll::Nothing => 0,
            Toll::Padding => self.padding + self.surcharge,
            Toll::Whole => self.whole + self.surcharge,
        }
    }
}

/// Each way in has its own allowance, so that strangers' deliveries can stop neither finishing nor catching up.
#[derive(Debug)]
pub(super) struct Gate {
    /// Whether the simulator has switched it on, whatever the protocol.
    is_on_trial: bool,
    certificates: Allowance,
    deliveries: Allowance,
    fetches: Allowance,
    /// It has half as much room as `deliveries`, which is the most that one source can take there.
    receipts: WaitingList,
    /// When each maker whose entries fill the room for parking may next bring a seal.
    crowds_until: BTreeMap<ValidatorId, Instant>,
}

impl Gate {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            is_on_trial: false,
            certificates: Allowance::new(parameters),
            deliveries: Allowance::new(parameters),
            fetches: Allowance::new(parameters),
            receipts: WaitingList::default(),
            crowds_until: BTreeMap::new(),
        }
    }
}

/// How overdue a checkpoint is.
impl Replica {
    /// Whether every validator signs seals. Until then the gate stands open, or what it kept out could never reach us.
    pub fn is_gated(&self) -> bool {
        self.gate.is_on_trial || self.safety.protocol() >= Protocol::SEALS
    }

    /// For how many whole turns a checkpoint has been due with a quorum in reach, less one.
    pub fn overdue_turns(&self) -> u64 {
        let (checkpoint, turns) = self.indexes.overdue_turns;
        if checkpoint == self.checkpoint_time() {
            turns
        } else {
            0
        }
    }

    fn checkpoint_time(&self) -> Millis {
        self.snapshot()
            .map_or(0, |snapshot| snapshot.checkpoint.claim.time)
    }

    /// Renews the allowances. The first few `turns` are logged, or each restart would open the gate wide again.
    pub fn set_overdue_turns(&mut self, turns: u64) {
        let checkpoint = self.checkpoint_time();
        if self.is_gated() && (self.overdue_turns() + 1..=8).contains(&turns) {
            self.safety.log_note(Record::Overdue(checkpoint, turns));
        }
        self.indexes.overdue_turns = (checkpoint, turns);

        let Gate {
            certificates,
            deliveries,
            fetches,
            ..
        } = &mut self.gate;
        for allowance in [certificates, deliveries, fetches] {
            allowance.renew(self.network.parameters(), self.now.wall, turns);
        }
        let (turn, size) = self.gate.deliveries.opening();
        self.gate.receipts.renew(turn, size.map(|size| size / 2));
    }

    pub fn try_gate(&mut self) {
        self.gate.is_on_trial = true;
    }

    /// Replaces the usual allowances, for what is `fetched` and for what callers have `brought`.
    pub fn set_allowances(&mut self, fetched: u64, brought: u64) {
        self.gate.fetches.usual = fetched;
        self.gate.deliveries.usual = brought;
        self.gate.certificates.usual = brought;
    }
}

/// What an entry pays.
impl Replica {
    /// The toll on news that was most likely shown to everyone. Liars waste two or three turns in a row often enough, and that
    /// must not slow honest payments.
    pub fn toll_on_usual_traffic(&self) -> Toll {
        match self.overdue_turns() {
            0..3 => Toll::Padding,
            _ => Toll::Whole,
        }
    }

    /// The toll on an entry that so many peers list. If over `f` do, an honest one has paid for it. But Byzantine ones can list
    /// whatever one honest peer holds, and must not have everyone log its padding by that.
    pub fn toll_if_listed_by(&self, peers: usize) -> Toll {
        match self.network.faults() {
            faults if peers >= 2 * faults => Toll::Nothing,
            faults if peers > faults => Toll::Padding,
            _ => Toll::Whole,
        }
    }

    /// Pays for an `entry` that a caller has brought, if that can afford it.
    pub(super) fn admits_brought(&mut self, from: Source, entry: &Entry) -> bool {
        let seen = match entry {
            Entry::Batch(batch, _) => self.batches.get(&batch.header()),
            Entry::Receipt(_) | Entry::Seal(_) => None,
        };
        let is_logged = seen.is_some_and(|seen| seen.record.is_some());

        // A gateway passes on anyone's receipts, but the batches that it brings are its own.
        let toll = match (from, entry) {
            _ if !self.is_gated() => return true,
            (Source::Gateway(_), Entry::Batch(..)) if is_logged => {
                return true;
            }
            (Source::Gateway(_), Entry::Batch(..)) => self.toll_on_usual_traffic(),
            _ if seen.is_some() => self.toll_on_usual_traffic(),
            _ => Toll::Whole,
        };
        let price = self.bulk(entry).price(toll);
        let allowance = match seen {
            Some(_) => &mut self.gate.certificates,
            None => &mut self.gate.deliveries,
        };
        let is_paid = allowance.take(from, price)
            || matches!(entry, Entry::Receipt(run)
                if self.gate.receipts.admits(run.receipt().transfer().lane(), price));
        self.count_times(Event::Gated, (!is_paid).into());
        is_paid
    }

    /// Whether to take a `seal` from its `maker`. One whose entries fill the room for parking is slowed, as its feed is. It is
    /// never stopped, since its seal may be the only way to what those entries wait for.
    pub(super) fn admits_seal(&mut self, maker: ValidatorId, seal: &Entry) -> bool {
        if self.disk_pressure == DiskPressure::Full || !self.is_fresh_seal(seal) {
            return false;
        }
        if self.is_crowded_by(maker) {
            let until = self.gate.crowds_until.entry(maker).or_default();
            if self.now.steady < *until {
                return false;
            }
            *until = self.now.steady + CROWDING_PAUSE;
        }
        true
    }

    /// Whether an entry of that `bulk` could be taken from `peer` now. Short of room, what is sparse must be sealed.
    pub fn affords_fetched(&self, peer: ValidatorId, bulk: Bulk, toll: Toll) -> bool {
        (!bulk.is_sparse || self.disk_pressure == DiskPressure::Normal)
            && (self.gate.fetches).affords(Source::Validator(peer), bulk.price(toll))
    }

    /// Pays for an `entry` that was fetched from `peer`, or else returns the bulk that could not be afforded.
    pub fn admit_fetched(
        &mut self,
        peer: ValidatorId,
        entry: &Entry,
        toll: Toll,
    ) -> Result<(), Bulk> {
        if !self.is_gated() || (toll == Toll::Nothing && self.disk_pressure == DiskPressure::Normal)
        {
            return Ok(());
        }
        let bulk = self.bulk(entry);
        let is_paid = self.affords_fetched(peer, bulk, toll)
            && (self.gate.fetches).take(Source::Validator(peer), bulk.price(toll));
        if is_paid { Ok(()) } else { Err(bulk) }
    }

    fn bulk(&self, entry: &Entry) -> Bulk {
        if self.is_fresh_seal(entry) {
            return Bulk::default();
        }
        let is_logged = match entry {
            Entry::Batch(batch, _) => self.is_logged(&batch.header()),
            Entry::Receipt(_) | Entry::Seal(_) => false,
        };

        // Each costs a lookup, so as a rule no more news is counted than it takes to show that there is no padding.
        let (weight, transfers) = (entry_weight(entry), entry.transfers());
        let per_transfer = HONEST_BULK * Transfer::SIZE;
        let enough = if is_logged || self.disk_pressure != DiskPressure::Normal {
            usize::MAX
        } else {
            weight.div_ceil(per_transfer)
        };
        let leaves = entry.certified(&self.network).into_iter().flatten();
        let news = leaves.filter(|&leaf| self.is_news(&transfers[leaf]));
        let news = news.take(enough).count();
        if news == 0 {
            return Bulk::default();
        }

        // A batch that is logged is not logged again, but our peers may have to be sent its news.
        let whole = weight - usize::from(is_logged) * size_of_val(&transfers[news..]);
        let plain_proof = 140 * self.network.size() + 1024;
        let padding = whole.saturating_sub(news * per_transfer + plain_proof) as u64;
        Bulk {
            whole: whole as u64,
            padding,
            surcharge: self.surcharge_on(padding),
            is_sparse: news < enough && whole > 2 * news * Transfer::SIZE + plain_proof,
        }
    }

    /// Each validator must fetch and verify what all the others let in. So `padding` pays in proportion to the quorum, or that work
    /// would grow with the committee. This has a limit, so that a full allowance affords any receipt, however liars have padded it.
    fn surcharge_on(&self, padding: u64) -> u64 {
        let more = (self.network.quorum() as u64).saturating_sub(PLAIN_QUORUM);
        (padding * more / PLAIN_QUORUM).min(self.gate.deliveries.usual / 4)
    }

    /// Whether any transfer of `run` is news.
    pub fn has_news(&self, run: &Proven) -> bool {
        run.transfers()
            .iter()
            .any(|transfer| self.is_news(transfer))
    }

    /// Whether a certified `transfer` is neither settled nor parked here.
    pub fn is_news(&self, transfer: &Transfer) -> bool {
        transfer.sequence >= self.safety.ledger().next(&transfer.lane())
            && self.safety.parked().get(transfer.slot()).is_none()
    }

    /// Whether `entry` is a seal that passes the gate for nothing.
    fn is_fresh_seal(&self, entry: &Entry) -> bool {
        entry.is_seal()
            && matches!(entry, Entry::Batch(batch, _) if self.is_seal_fresh(batch.header().issued))
    }

    /// Whether a seal that was `issued` then may still be signed, and is free. Later it pays as any entry does, so none is
    /// worth putting by.
    pub fn is_seal_fresh(&self, issued: Millis) -> bool {
        let skew = Duration(self.network.parameters().skew_ms);
        (self.now.wall - (SEAL_LIFE + skew)..=self.now.wall + skew).contains(&WallTime(issued))
    }
}
