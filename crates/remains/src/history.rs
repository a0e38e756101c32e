//! Whether the certified transfers are all of one history, and the checkpoint of it too.
//!
//! Retired keys can sign another, and so could a network that went on after a loss, under an earlier release. Two transfers for
//! one slot prove that. But a checkpoint holds only sums, so below it there are just two more signs: transfers that add up to
//! more than it has, and one that was first certified after it.

use crate::{source::Source, states::Signed, unread::UnreadList};
use anyhow::{Result, ensure};
use lantern_protocol::{Account, Address, Digest, Header, Lane, Network, Transfer, encode};
use std::collections::{BTreeMap, HashMap, hash_map::Entry};

/// Why a transfer that is certified may not be in the true ledger, or in ours.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    Retired,
    Late,
}

struct Seen {
    id: [u8; 12],
    /// The first source that had it.
    source: u32,
    /// What all its certificates so far have left open.
    doubt: Option<Doubt>,
}

pub struct History<'a> {
    network: &'a Network,
    sources: &'a [Source],
    base: Signed<'a>,
    /// The transfer in each slot.
    seen: HashMap<[u8; 16], Seen>,
    /// The sums of those below the checkpoint, each with a source that added to it.
    debits: HashMap<Lane, (u128, usize)>,
    credits: HashMap<Address, (u128, usize)>,
}

impl<'a> History<'a> {
    pub fn new(network: &'a Network, sources: &'a [Source], base: Signed<'a>) -> Self {
        Self {
            network,
            sources,
            base,
            seen: HashMap::new(),
            debits: HashMap::new(),
            credits: HashMap::new(),
        }
    }

    /// Whether a certificate of `transfer` under `header` would add nothing.
    pub fn has(&self, transfer: &Transfer, header: &Header) -> bool {
        self.seen.get(&slot_of(transfer)).is_some_and(|seen| {
            seen.id == short(transfer.id()) && seen.doubt.is_none_or(|it| self.leaves(it, header))
        })
    }

    /// Whether it has `transfer`, or a rival.
    pub fn has_slot(&self, transfer: &Transfer) -> bool {
        self.seen.contains_key(&slot_of(transfer))
    }

    /// Notes a certified `transfer`, whose slot `is_settled` so far. Returns whether it is news, and above the checkpoint.
    pub fn add(
        &mut self,
        transfer: &Transfer,
        header: &Header,
        is_settled: bool,
        source: usize,
    ) -> Result<bool> {
        let open = [Doubt::Retired, Doubt::Late].map(|it| self.leaves(it, header).then_some(it));
        let id = short(transfer.id());
        match self.seen.entry(slot_of(transfer)) {
            Entry::Occupied(mut seen) => {
                let seen = seen.get_mut();
                ensure!(
                    seen.id == id,
                    "two transfers are certified for sequence {} of {}, here and in {}, so the sources hold two histories; leave one out",
                    transfer.sequence,
                    transfer.sender,
                    self.sources[seen.source as usize].path.display()
                );
                seen.doubt.take_if(|doubt| !open.contains(&Some(*doubt)));
                Ok(false)
            }
            Entry::Vacant(slot) => {
                let doubt = open[usize::from(is_settled)];
                slot.insert(Seen {
                    id,
                    source: source as u32,
                    doubt,
                });
                if is_settled {
                    let debit = self.debits.entry(transfer.lane()).or_default();
                    for sum in [debit, self.credits.entry(transfer.recipient).or_default()] {
                        *sum = (sum.0 + u128::from(transfer.amount), source);
                    }
                }
                Ok(!is_settled)
            }
        }
    }

    /// Whether a certificate with this `header` leaves that `doubt`.
    fn leaves(&self, doubt: Doubt, header: &Header) -> bool {
        let parameters = self.network.parameters();
        match doubt {
            Doubt::Retired => self.network.could_be_forged(header.committee),
            // A gateway's clock may be ahead, and the proposer's behind.
            Doubt::Late => {
                header.issued.saturating_sub(self.base.time)
                    > 2 * parameters.skew_ms + parameters.cut_margin()
            }
        }
    }

    /// Whether any transfer is below the checkpoint.
    pub fn needs_rows(&self) -> bool {
        !self.debits.is_empty()
    }

    /// Checks that the checkpoint's `rows` have room for every transfer below it.
    pub fn check_sums(&mut self, rows: impl Iterator<Item = Account>) -> Result<()> {
        for row in rows {
            if let Entry::Occupied(debit) = self.debits.entry(row.lane())
                && debit.get().0 <= row.debited
            {
                debit.remove();
            }
            // An account's highest row has all its credits.
            if let Entry::Occupied(credit) = self.credits.entry(row.address)
                && credit.get().0 <= row.credited()
            {
                credit.remove();
            }
        }
        let left = self.debits.values().chain(self.credits.values());
        (left.map(|(_, source)| &self.sources[*source].path).min())
            .map_or(Ok(()), |source| self.base.contains(source, false))
    }

    /// Names each source that has a transfer which is still in doubt.
    pub fn report_doubts(&self, unread: &mut UnreadList) {
        let mut counts = BTreeMap::<_, u64>::new();
        for doubt in (self.seen.values()).filter_map(|it| Some((it.source, it.doubt?))) {
            *counts.entry(doubt).or_default() += 1;
        }
        for ((source, doubt), count) in counts {
            let why = match doubt {
                Doubt::Retired => "count, but keys that have been replaced could have forged them",
                Doubt::Late => {
                    "were certified after the checkpoint that has their slots, which may hold others there"
                }
            };
            let path = &self.sources[source as usize].path;
            unread.add(path, format!("{count} of its transfers {why}"));
        }
    }
}

fn slot_of(transfer: &Transfer) -> [u8; 16] {
    short(Digest::of(&[&encode(&transfer.slot())]))
}

fn short<const BYTES: usize>(hash: Digest) -> [u8; BYTES] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}
