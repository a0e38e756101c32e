//! What the exchange asked for and was told, and whether the ledger bears that out.

use super::backend::{Answer, Order};
use crate::measure::{Latencies, Micros, SECOND};
use lantern_protocol::{Address, Balance, Slot, Transfer};
use rand::seq::SliceRandom as _;
use std::collections::{HashMap, HashSet};

pub struct Books {
    addresses: Vec<Address>,
    grant: u64,
    rate: u64,
    /// Each payment's payer, recipient and amount.
    orders: Vec<(u32, u32, u64)>,
    paid: HashMap<u64, Transfer>,
    last_paid: Micros,
    /// When each deposit was heard of.
    deposited: HashMap<Slot, (Transfer, Micros)>,
    /// Those that may come once more, since the stream began again.
    expected_again: HashSet<Slot>,
    faults: Vec<String>,
    pub cursor: Option<String>,
    pub confirms: Latencies,
    /// It is filled in by [`Self::violations`].
    pub deposits: Latencies,
}

impl Books {
    /// The largest payment.
    pub const MOST: u64 = 20;

    pub fn new(addresses: Vec<Address>, grant: u64, rate: u64, seconds: u64) -> Self {
        let count = addresses.len() as u32;
        let mut payers = Vec::from_iter(0..count);
        payers.shuffle(&mut rand::rng());
        let order = |payer: u32| {
            let other = (rand::random::<f64>().powi(4) * f64::from(count - 1)) as u32;
            let amount = rand::random_range(1..=Self::MOST);
            (payer, other + u32::from(other >= payer), amount)
        };
        let payers = payers.into_iter().cycle().take((rate * seconds) as usize);
        let mut due = Latencies::default();
        due.due = rate * seconds;
        Self {
            addresses,
            grant,
            rate,
            orders: payers.map(order).collect(),
            paid: HashMap::new(),
            last_paid: 0,
            deposited: HashMap::new(),
            expected_again: HashSet::new(),
            faults: Vec::new(),
            cursor: None,
            confirms: due.clone(),
            deposits: due,
        }
    }

    pub fn due(&self, number: u64) -> Micros {
        number * SECOND / self.rate
    }

    pub fn order(&self, number: u64) -> Order {
        let (payer, recipient, amount) = self.orders[number as usize];
        Order::Pay(number, payer, self.addresses[recipient as usize], amount)
    }

    pub fn is_paid(&self, number: u64) -> bool {
        self.paid.contains_key(&number)
    }

    pub fn is_funded(&self) -> bool {
        self.deposited.len() >= self.addresses.len() || !self.faults.is_empty()
    }

    pub fn is_done(&self) -> bool {
        let is_seen = self.deposited.len() >= self.addresses.len() + self.orders.len();
        self.paid.len() == self.orders.len() && is_seen || !self.faults.is_empty()
    }

    pub fn paid_per_s(&self) -> f64 {
        let span = self.last_paid.max(self.due(self.confirms.due));
        self.paid.len() as f64 * SECOND as f64 / span as f64
    }

    pub fn hear(&mut self, answer: Answer, now: Micros) {
        match answer {
            Answer::Paid(number, transfer) => match self.paid.insert(number, transfer) {
                None => {
                    self.confirms.finish(now.saturating_sub(self.due(number)));
                    self.last_paid = now;
                }
                Some(before) if before == transfer => {}
                Some(_) => self
                    .faults
                    .push(format!("payment {number} has two transfers")),
            },
            Answer::Deposited(deposits, cursor) => {
                self.cursor = Some(cursor);
                for (account, transfer) in deposits {
                    let slot = transfer.slot();
                    let is_new = self.expected_again.remove(&slot)
                        || self.deposited.insert(slot, (transfer, now)).is_none();
                    if !is_new || self.addresses[account as usize] != transfer.recipient {
                        self.faults
                            .push(format!("a deposit is repeated or misplaced: {transfer:?}"));
                    }
                }
            }
            Answer::Rewound => {
                eprintln!("the keyring refused its cursor, so the deposits begin again");
                self.expected_again = self.deposited.keys().copied().collect();
            }
            Answer::Failed(why) => self.faults.push(why),
            Answer::Opened(_) | Answer::Addresses(_) | Answer::Again(_) => {}
        }
    }

    /// The first of all that is wrong, given a quorum read of every account.
    pub fn violations(&mut self, balances: &[Balance]) -> Vec<String> {
        let mut faults = std::mem::take(&mut self.faults);
        let mut expected = vec![(0, u128::from(self.grant), 0); self.addresses.len()];
        let mut slots = HashSet::new();
        for (number, &(payer, recipient, amount)) in (0..).zip(&self.orders) {
            let [payer, recipient] = [payer, recipient].map(|it| it as usize);
            expected[payer].0 += 1;
            expected[payer].2 += u128::from(amount);
            expected[recipient].1 += u128::from(amount);
            let asked = (self.addresses[payer], self.addresses[recipient], amount);
            let paid = self.paid.get(&number);
            let paid = paid.filter(|it| (it.sender, it.recipient, it.amount) == asked);
            let Some(paid) = paid.filter(|it| slots.insert(it.slot())) else {
                faults.push(format!("payment {number} is unpaid, or misreported"));
                continue;
            };
            match self.deposited.get(&paid.slot()).filter(|it| it.0 == *paid) {
                Some((_, at)) => self.deposits.finish(at.saturating_sub(self.due(number))),
                None => faults.push(format!("payment {number} never came as a deposit")),
            }
        }
        if self.deposited.len() != self.addresses.len() + self.orders.len() {
            faults.push(format!("{} deposits came", self.deposited.len()));
        }
        for (account, (read, expected)) in balances.iter().zip(expected).enumerate() {
            let read = read.counters;
            if (read.next, read.credited, read.debited) != expected {
                faults.push(format!(
                    "account {account} has {read:?}, and not {expected:?}"
                ));
            }
        }
        faults.truncate(100);
        faults
    }
}
