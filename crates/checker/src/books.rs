//! What each sender signed, and how much of it is known to be final.
//!
//! A slot is *open* until the record shows which transfer must settle in it. Then it is added to the
//! expected ledger and forgotten, but for eight bytes of that transfer's id. So memory grows with the
//! senders and with what is in flight, and hardly with the history.
//!
//! Each lane is a sender of its own. So one that thaws is promised everything again in its new lane.

use crate::{
    Act, Address, Promise, Setup, Summary,
    bytes::{COUNT, Counters, DEBITED, NEXT, Slot, Transfer, lane_key, lane_of, name, prefix},
    doubts::Doubt,
};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The first half of an address. That is plenty to tell test accounts apart, and saves memory.
type Key = [u8; 16];

fn key(slot: Slot) -> Key {
    prefix(&lane_key(slot))
}

/// One lane of an account.
#[derive(Clone, Copy, Default)]
struct Sender {
    /// So many of its slots are closed.
    count: u64,
    /// What those add up to, with its base.
    debited: u128,
    equivocated: bool,
}

#[derive(Default)]
struct Open {
    signed: Vec<Signed>,
    /// The promise that breaks if nothing settles here.
    owed: Option<Promise>,
}

struct Signed {
    transfer: Transfer,
    act: Act,
    certified: bool,
}

/// Sums of the transfers to one account.
#[derive(Clone, Copy, Default)]
pub struct Credits {
    /// Those certified, from senders that never equivocated. No read may miss these.
    pub firm: u128,
    /// Those certified.
    pub certified: u128,
    /// Those that could have been.
    pub sent: u128,
}

/// The least and the most that can be certified so far, less the opening balance.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// What a read must show even if it reports undecided transfers.
    pub firm: Counters,
    pub certified: Counters,
    /// As `certified`, but with the next sequence of the highest lane, and not of the first.
    pub reached: Counters,
    pub sent: Counters,
}

impl Bounds {
    /// The bounds from two sets of senders together.
    pub fn plus(self, other: Self) -> Self {
        let sum = |a: Counters, b: Counters| [0, 1, 2].map(|at| a[at] + b[at]);
        Self {
            firm: sum(self.firm, other.firm),
            certified: sum(self.certified, other.certified),
            reached: sum(self.reached, other.reached),
            sent: sum(self.sent, other.sent),
        }
    }
}

pub struct Books {
    senders: HashMap<Key, Sender>,
    /// Slot 0 of each later lane in which anything was sent, with its base once its opening is certified.
    lanes: BTreeMap<Slot, Option<u128>>,
    /// For each account, the highest lane whose opening was declared hostile. That may block any lower lane.
    blocked_below: HashMap<Key, u64>,
    reserve: u64,
    open: BTreeMap<Slot, Open>,
    closed: HashSet<[u8; 8]>,
    /// Each account's credits. Nearly always, all that was sent is firm, and one sum does for the three.
    even: HashMap<Key, u128>,
    /// Those for which it does not.
    uneven: HashMap<Key, Credits>,
    /// Whether this is the whole record. A shard knows only some credits, so it keeps only the watched.
    whole: bool,
}

impl Books {
    pub fn new(setup: &Setup, reserve: u64) -> Self {
        let watched = setup.shard.iter().flat_map(|shard| &shard.watched);
        Self {
            senders: HashMap::new(),
            lanes: BTreeMap::new(),
            blocked_below: HashMap::new(),
            reserve,
            open: BTreeMap::new(),
            closed: HashSet::new(),
            even: watched.map(|address| (prefix(address), 0)).collect(),
            uneven: HashMap::new(),
            whole: setup.shard.is_none(),
        }
    }

    /// Notes a signed transfer, and says whether it is new.
    pub fn send(&mut self, transfer: Transfer, act: Act, summary: &mut Summary) -> bool {
        if self.find(&transfer).is_some() || self.closed.contains(&prefix(&transfer.id)) {
            return false;
        }

        if transfer.sequence > COUNT {
            self.senders.entry(prefix(&transfer.sender)).or_default();
            self.lanes.entry(lane_of(transfer.slot())).or_default();
        }
        if transfer.opens() && act == Act::Equivocate {
            let highest = self
                .blocked_below
                .entry(prefix(&transfer.sender))
                .or_default();
            *highest = transfer.sequence.max(*highest);
        }

        let sender = self.senders.entry(key(transfer.slot())).or_default();
        let late = transfer.sequence & COUNT < sender.count;
        let rivals = self
            .open
            .get(&transfer.slot())
            .map_or(usize::from(late), |open| open.signed.len());
        sender.equivocated |= act == Act::Equivocate || rivals > 0;
        summary.verdict.saw(Promise::Unique, u64::from(rivals == 1));
        if rivals > 0 && act == Act::Pay {
            summary.verdict.violate(
                Promise::Unique,
                format!("an honest sender equivocated with {transfer}"),
            );
        }

        if !late {
            let signed = Signed {
                transfer,
                act,
                certified: false,
            };
            self.open
                .entry(transfer.slot())
                .or_default()
                .signed
                .push(signed);
            if act != Act::Overdraw {
                self.credit(&transfer, |credits| &mut credits.sent);
            }
        }
        true
    }

    /// Notes that a quorum signed `transfer`, which certifies the slots before it too.
    pub fn certify(&mut self, transfer: &Transfer, summary: &mut Summary) {
        if self.is_certified(transfer) {
            return;
        }
        if self.is_decided(transfer.slot()) {
            let how = format!("{transfer} is certified, and so is another transfer for its slot");
            summary.verdict.violate(Promise::Unique, how);
            return summary.doubled.push(transfer.slot());
        }
        if self.find(transfer).is_none() {
            let how = format!("{transfer} is certified, but its sender never signed it");
            return summary.verdict.violate(Promise::Confirmed, how);
        }

        let honest = !self.equivocated(transfer.slot());
        let mut newly = Vec::new();
        for (_, open) in self
            .open
            .range_mut(lane_of(transfer.slot())..=transfer.slot())
        {
            let alone = open.signed.len() == 1;
            let implied =
                |signed: &&mut Signed| !signed.certified && (alone || signed.transfer == *transfer);
            for signed in open.signed.iter_mut().filter(implied) {
                signed.certified = true;
                newly.push((signed.transfer, signed.act));
            }
        }

        for (transfer, act) in newly {
            self.credit(&transfer, |credits| &mut credits.certified);
            // Validators cannot tell whether an opening is blocked, so a flagged read may miss even an honest one.
            if transfer.opens() {
                self.lanes.insert(transfer.slot(), Some(transfer.base));
            } else if honest {
                self.credit(&transfer, |credits| &mut credits.firm);
            }
            if act == Act::Overdraw {
                summary.verdict.violate(
                    Promise::Conserved,
                    format!("the overdraft {transfer} is certified"),
                );
            }
        }

        // An honest sender's certified transfer must settle, since validators finish its locks even
        // if the certificate is never shown to them. An equivocator's need not: its slot may be
        // contested, and it can withhold the certificate for ever.
        if honest {
            self.owe(transfer.slot(), Promise::Durable, summary);
        }
    }

    /// Notes that `slot`, and so each before it, must end up settled for `promise` to hold.
    pub fn owe(&mut self, slot: Slot, promise: Promise, summary: &mut Summary) {
        for (_, open) in self.open.range_mut(lane_of(slot)..=slot) {
            let abandoned = promise == Promise::Durable && open.signed[0].act == Act::Abandon;
            open.owed.get_or_insert(if abandoned {
                Promise::Finishable
            } else {
                promise
            });
        }

        let Some(sender) = self.senders.get_mut(&key(slot)) else {
            return;
        };
        while let Some(open) = self.open.get(&(slot.0, lane_of(slot).1 + sender.count))
            && let Some(promise) = open.owed
            && let Some(&Signed { transfer, .. }) =
                open.signed.iter().find(|signed| signed.certified)
        {
            self.open.remove(&transfer.slot());
            self.closed.insert(prefix(&transfer.id));
            sender.count += 1;
            sender.debited += transfer.debit();
            summary.expect(&transfer, promise);
        }
    }

    pub fn is_certified(&self, transfer: &Transfer) -> bool {
        self.closed.contains(&prefix(&transfer.id))
            || self.find(transfer).is_some_and(|signed| signed.certified)
    }

    /// Whether some transfer is known to be certified for `slot`.
    pub fn is_decided(&self, slot: Slot) -> bool {
        slot.1 & COUNT < self.sender(slot).count
            || self
                .open
                .get(&slot)
                .is_some_and(|open| open.signed.iter().any(|signed| signed.certified))
    }

    /// Whether the sender is promised nothing in the lane of `slot`.
    pub fn equivocated(&self, slot: Slot) -> bool {
        self.sender(slot).equivocated || self.blocked_below.get(&prefix(&slot.0)) > Some(&slot.1)
    }

    pub fn credits(&self, account: &Address) -> Credits {
        let key = prefix(account);
        self.uneven.get(&key).copied().unwrap_or_else(|| {
            let sum = self.even.get(&key).copied().unwrap_or_default();
            Credits {
                firm: sum,
                certified: sum,
                sent: sum,
            }
        })
    }

    /// The lane's next sequence and its row's debits, if the heaviest that `counts` in each open slot settles.
    fn end_of(&self, lane: Slot, counts: impl Fn(&Signed) -> bool) -> Counters {
        let sender = self.sender(lane);
        let mut end = [(lane.1 + sender.count).into(), 0, sender.debited];
        for (_, open) in self.open.range(lane..=(lane.0, lane.1 + COUNT)) {
            let counted = open.signed.iter().filter(|signed| counts(signed));
            if let Some(debit) = counted.map(|signed| signed.transfer.debit()).max() {
                end = [end[NEXT] + 1, 0, end[DEBITED].saturating_add(debit)];
            }
        }
        // A lane that is not open counts for nothing.
        if end[NEXT] == lane.1.into() {
            [0; 3]
        } else {
            end
        }
    }

    fn later_lanes(&self, account: &Address) -> impl Iterator<Item = (&Slot, &Option<u128>)> {
        self.lanes.range((*account, 0)..=(*account, u64::MAX))
    }

    /// A read gives the debits of the highest row, and the next sequence of any.
    pub fn bounds(&self, account: &Address) -> Bounds {
        let credits = self.credits(account);
        let highest = |credited, counts: &dyn Fn(&Signed) -> bool| {
            let lanes = self.later_lanes(account).map(|(lane, _)| *lane);
            let ends = lanes
                .chain([(*account, 0)])
                .map(|lane| self.end_of(lane, counts));
            ends.fold([0, credited, 0], |[next, credited, debited], end| {
                [end[NEXT].max(next), credited, end[DEBITED].max(debited)]
            })
        };

        let [next, _, debited] = self.end_of((*account, 0), |signed| signed.certified);
        let reached = highest(credits.certified, &|signed| signed.certified);
        let mut bounds = Bounds {
            firm: if self.equivocated((*account, 0)) {
                [0, credits.firm, 0]
            } else {
                [next, credits.firm, debited]
            },
            certified: [next, credits.certified, reached[DEBITED]],
            reached,
            sent: highest(credits.sent, &|signed| signed.act != Act::Overdraw),
        };
        if !self.whole {
            // Other shards may pay this account, and may own it.
            let unknown = if self.senders.contains_key(&prefix(account)) {
                1..2
            } else {
                0..3
            };
            bounds.sent[unknown].fill(u128::MAX);
        }
        bounds
    }

    /// Whatever is certified in a lane must end a reserve below the base of the next whose opening is certified.
    fn check_bases(&self, summary: &mut Summary) {
        let mut below = None;
        for (&lane, base) in &self.lanes {
            let Some(base) = *base else { continue };
            let lower = (below.replace(lane).filter(|lower: &Slot| lower.0 == lane.0))
                .unwrap_or((lane.0, 0));
            let end = self.end_of(lower, |signed| signed.certified)[DEBITED];
            summary.verdict.saw(Promise::Conserved, 1);
            if end.saturating_add(self.reserve.into()) > base {
                let (account, sequence) = (name(&lane.0), lane.1);
                let how = format!(
                    "{account}#{sequence} opens at {base}, and the lane below it ends at {end}"
                );
                summary.verdict.violate(Promise::Conserved, how);
            }
        }
    }

    /// Ends the record. What must settle joins the expected ledger, and what may becomes a doubt.
    pub fn finish(mut self, summary: &mut Summary) {
        self.check_bases(summary);
        let mut slots = std::mem::take(&mut self.open).into_iter().peekable();
        while let Some(lane) = slots.peek().map(|(slot, _)| lane_of(*slot)) {
            let (address, equivocated) = (lane.0, self.equivocated(lane));
            let mut next = lane.1 + self.sender(lane).count;

            let mut doubt = Doubt::default();
            while let Some(((_, sequence), open)) =
                slots.next_if(|(slot, _)| lane_of(*slot) == lane)
            {
                let candidates = open.candidates();
                if sequence != next || candidates.is_empty() {
                    continue;
                }

                next += 1;
                let sure = doubt.slots.is_empty();
                let abandoned = sure && !equivocated && open.signed[0].act == Act::Abandon;
                match (
                    open.owed.or(abandoned.then_some(Promise::Finishable)),
                    &candidates[..],
                ) {
                    (Some(promise), [only]) if sure => summary.expect(only, promise),
                    (owed, _) => {
                        if let Some(promise) = owed {
                            doubt.owed = doubt.slots.len() + 1;
                            summary.blame((address, sequence), promise);
                        }
                        doubt.slots.push(candidates);
                    }
                }
            }

            if !doubt.slots.is_empty() {
                summary.doubts.push(doubt);
            }
        }
    }

    fn sender(&self, slot: Slot) -> Sender {
        self.senders.get(&key(slot)).copied().unwrap_or_default()
    }

    fn find(&self, transfer: &Transfer) -> Option<&Signed> {
        self.open
            .get(&transfer.slot())?
            .signed
            .iter()
            .find(|signed| signed.transfer == *transfer)
    }

    fn credit(&mut self, transfer: &Transfer, sum: impl Fn(&mut Credits) -> &mut u128) {
        let key = prefix(&transfer.recipient);
        if !self.whole && !self.even.contains_key(&key) {
            return;
        }
        let mut credits = self.credits(&transfer.recipient);
        *sum(&mut credits) += u128::from(transfer.amount);
        if credits.firm == credits.sent && credits.certified == credits.sent {
            self.uneven.remove(&key);
            self.even.insert(key, credits.sent);
        } else {
            self.uneven.insert(key, credits);
        }
    }
}

impl Open {
    /// The transfers that may settle here.
    fn candidates(&self) -> Vec<Transfer> {
        let decided = self.signed.iter().any(|signed| signed.certified);
        let possible = |signed: &&Signed| {
            if decided {
                signed.certified
            } else {
                signed.act != Act::Overdraw
            }
        };
        self.signed
            .iter()
            .filter(possible)
            .map(|signed| signed.transfer)
            .collect()
    }
}
