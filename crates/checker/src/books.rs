//! What each sender signed, and how much of it is known to be final.
//!
//! A slot is *open* until the record shows which transfer must settle in it. Then it is added to the
//! expected ledger and forgotten, but for eight bytes of that transfer's id. So memory grows with the
//! senders and with what is in flight, and hardly with the history.

use crate::{
    Act, Address, Promise, Setup, Summary,
    bytes::{Counters, Slot, Transfer, prefix},
    doubts::Doubt,
};
use std::collections::{BTreeMap, HashMap, HashSet};

/// The first half of an address. That is plenty to tell test accounts apart, and saves memory.
type Key = [u8; 16];

#[derive(Clone, Copy, Default)]
struct Sender {
    /// The slots before this are closed.
    next: u64,
    /// What those add up to.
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
    pub sent: Counters,
}

impl Bounds {
    /// The bounds from two sets of senders together.
    pub fn plus(self, other: Self) -> Self {
        let sum = |a: Counters, b: Counters| [0, 1, 2].map(|at| a[at] + b[at]);
        Self {
            firm: sum(self.firm, other.firm),
            certified: sum(self.certified, other.certified),
            sent: sum(self.sent, other.sent),
        }
    }
}

pub struct Books {
    senders: HashMap<Key, Sender>,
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
    pub fn new(setup: &Setup) -> Self {
        let watched = setup.shard.iter().flat_map(|shard| &shard.watched);
        Self {
            senders: HashMap::new(),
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

        let sender = self.senders.entry(prefix(&transfer.sender)).or_default();
        let late = transfer.sequence < sender.next;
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

        let honest = !self.equivocated(&transfer.sender);
        let mut newly = Vec::new();
        for (_, open) in self.open.range_mut((transfer.sender, 0)..=transfer.slot()) {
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
            if honest {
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
        for (_, open) in self.open.range_mut((slot.0, 0)..=slot) {
            let abandoned = promise == Promise::Durable && open.signed[0].act == Act::Abandon;
            open.owed.get_or_insert(if abandoned {
                Promise::Finishable
            } else {
                promise
            });
        }

        let Some(sender) = self.senders.get_mut(&prefix(&slot.0)) else {
            return;
        };
        while let Some(open) = self.open.get(&(slot.0, sender.next))
            && let Some(promise) = open.owed
            && let Some(&Signed { transfer, .. }) =
                open.signed.iter().find(|signed| signed.certified)
        {
            self.open.remove(&transfer.slot());
            self.closed.insert(prefix(&transfer.id));
            sender.next += 1;
            sender.debited += u128::from(transfer.amount);
            summary.expect(&transfer, promise);
        }
    }

    pub fn is_certified(&self, transfer: &Transfer) -> bool {
        self.closed.contains(&prefix(&transfer.id))
            || self.find(transfer).is_some_and(|signed| signed.certified)
    }

    /// Whether some transfer is known to be certified for `slot`.
    pub fn is_decided(&self, slot: Slot) -> bool {
        slot.1 < self.sender(&slot.0).next
            || self
                .open
                .get(&slot)
                .is_some_and(|open| open.signed.iter().any(|signed| signed.certified))
    }

    pub fn equivocated(&self, sender: &Address) -> bool {
        self.sender(sender).equivocated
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

    pub fn bounds(&self, account: &Address) -> Bounds {
        let sender = self.sender(account);
        let credits = self.credits(account);
        let sum = |credited, counts: &dyn Fn(&Signed) -> bool| {
            let slots = self.open.range((*account, 0)..=(*account, u64::MAX));
            let amounts = slots.filter_map(|(_, open)| {
                open.signed
                    .iter()
                    .filter(|signed| counts(signed))
                    .map(|signed| signed.transfer.amount)
                    .max()
            });
            amounts.fold(
                [sender.next.into(), credited, sender.debited],
                |[next, credited, debited], amount| {
                    [next + 1, credited, debited + u128::from(amount)]
                },
            )
        };

        let certified = sum(credits.certified, &|signed| signed.certified);
        let mut bounds = Bounds {
            firm: if sender.equivocated {
                [0, credits.firm, 0]
            } else {
                [certified[0], credits.firm, certified[2]]
            },
            certified,
            sent: sum(credits.sent, &|signed| signed.act != Act::Overdraw),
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

    /// Ends the record. What must settle joins the expected ledger, and what may becomes a doubt.
    pub fn finish(mut self, summary: &mut Summary) {
        let mut slots = std::mem::take(&mut self.open).into_iter().peekable();
        while let Some(&((address, _), _)) = slots.peek() {
            let Sender {
                mut next,
                equivocated,
                ..
            } = self.sender(&address);

            let mut doubt = Doubt::default();
            while let Some(((_, sequence), open)) = slots.next_if(|(slot, _)| slot.0 == address) {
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

    fn sender(&self, address: &Address) -> Sender {
        self.senders
            .get(&prefix(address))
            .copied()
            .unwrap_or_default()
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
