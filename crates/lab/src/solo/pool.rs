//! What a played gateway has yet to send, and which of it can leave.
//!
//! Like a real one, it sends a sender's next transfer behind a repeat of those that are not yet certified, if the batch has
//! room for repeats. Otherwise the transfer waits, as it does while the payment that opens its wallet is open.

use crate::{
    traffic::{Act, Due, Row},
    wallets::Wallet,
};
use ahash::{AHashMap, AHashSet};
use lantern_protocol::{MAX_RUN, SignedTransfer};

const MAX_WAITING: usize = 4 * MAX_RUN;
/// Up to this many more may wait for their senders' earlier transfers. On a real gateway, those hold up nobody else.
const MAX_HELD: usize = 32 * MAX_RUN;

#[derive(Default)]
pub struct Pool {
    /// How many wallets the genesis opens.
    funded: u64,
    waiting: Vec<Due>,
    /// How many of those the last batch had room for, and could not take.
    held: usize,
    /// Each sender's transfers that have left, and are not yet certified.
    open: AHashMap<Wallet, Vec<SignedTransfer>>,
    /// The wallets that are being opened, or whose last transfer was abandoned.
    blocked: AHashSet<Wallet>,
}

/// What leaves the pool at once.
#[derive(Default)]
pub struct Chosen {
    pub new: Vec<Due>,
    pub repeats: Vec<SignedTransfer>,
    pub abandoned: Vec<Due>,
}

impl Pool {
    pub fn new(funded: u64) -> Self {
        Self {
            funded,
            ..Self::default()
        }
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() < MAX_WAITING + self.held.min(MAX_HELD)
    }

    /// Whether all that it was given is certified.
    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.open.is_empty()
    }

    pub fn push(&mut self, due: Due) {
        self.waiting.push(due);
    }

    /// Takes what can leave now, and keeps each sender's transfers in order. A run that is longer than its sender's `depth`
    /// would never get a whole vote.
    pub fn choose(&mut self, most_repeats: usize, depth: impl Fn(Wallet) -> u16) -> Chosen {
        let mut chosen = Chosen::default();
        let mut held = AHashSet::new();
        let mut begun = AHashSet::new();
        self.held = 0;
        for due in std::mem::take(&mut self.waiting) {
            let Row { from, to, act, .. } = due.row;
            let opened = (to >= self.funded).then_some(to);
            let open = self.open.get(&from).map_or(&[][..], Vec::as_slice);
            let repeats = if begun.contains(&from) { &[] } else { open };
            let may_leave = chosen.new.len() < MAX_RUN
                && (open.is_empty() || open.len() < depth(from).into())
                && chosen.repeats.len() + repeats.len() <= most_repeats
                && (act == Act::Pay || open.is_empty())
                && !self.blocked.contains(&from)
                && !held.contains(&from);
            if !may_leave {
                self.held += usize::from(chosen.new.len() < MAX_RUN);
                held.extend(opened.into_iter().chain([from]));
                self.waiting.push(due);
                continue;
            }

            chosen.repeats.extend(repeats);
            begun.insert(from);
            self.open.entry(from).or_default().push(due.signed);
            self.blocked.extend(opened);
            if act == Act::Pay {
                chosen.new.push(due);
            } else {
                self.blocked.insert(from);
                chosen.abandoned.push(due);
            }
        }
        chosen
    }

    /// Each sender's transfers must be certified in order.
    pub fn on_certified(&mut self, row: &Row) {
        let open = self.open.get_mut(&row.from).expect("it has left");
        open.remove(0);
        if open.is_empty() {
            self.open.remove(&row.from);
        }
        if row.act != Act::Pay {
            self.blocked.remove(&row.from);
        }
        if row.to >= self.funded {
            self.blocked.remove(&row.to);
        }
    }
}

/// Z5508.
#[test]
fn a_backlog_leaves_in_runs_no_longer_than_their_senders_depth() {
    let row = Row {
        at_us: 0,
        from: 0,
        to: 1,
        amount: 1,
        act: Act::Pay,
    };
    let signed = borsh::BorshDeserialize::deserialize(&mut [0; 256].as_slice()).unwrap();
    let mut pool = Pool::new(2);
    (0..40).for_each(|_| {
        pool.push(Due {
            row,
            signed,
            tainted: false,
        })
    });

    for length in [32, 8] {
        assert_eq!(pool.choose(300, |_| 32).new.len(), length);
        assert!(pool.choose(300, |_| 32).new.is_empty());
        (0..length).for_each(|_| pool.on_certified(&row));
    }
    assert!(pool.is_done());
}
