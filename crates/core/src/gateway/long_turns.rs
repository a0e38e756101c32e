//! Taking turns at questions whose answers are long, such as those about a frozen account.
//!
//! A validator gives each gateway an allowance for long answers, and beyond it says that it is busy. Whoever asked most
//! often would get all of that. So once more than `f` validators have said so of a question, it waits for its client's
//! turn, and is then put again and again, alone. New questions about that account wait likewise, unsent, and so do
//! all those of a client that has several such.

use super::{Client, calls::Calls, context::RequestId, tuning::quorum_calls as tuning};
use lantern_protocol::Address;
use lantern_safety::Instant;
use std::collections::{BTreeMap, BTreeSet};

pub struct LongTurns {
    waiting: Calls<RequestId>,
    /// Whose turn it is, and when that ends.
    current: Option<(RequestId, Instant)>,
    /// The accounts that validators were too busy to tell of, in questions that are still open: all, and each client's.
    accounts: BTreeSet<Address>,
    by_client: BTreeMap<Client, BTreeSet<Address>>,
}

impl Default for LongTurns {
    fn default() -> Self {
        Self {
            waiting: Calls::new(tuning::MAX_BYTES / tuning::OVERHEAD_BYTES),
            current: None,
            accounts: BTreeSet::new(),
            by_client: BTreeMap::new(),
        }
    }
}

impl LongTurns {
    /// Whether the client's new question about `account` must wait for a turn.
    pub fn must_wait(&self, client: Client, account: &Address) -> bool {
        self.accounts.contains(account)
            || self.by_client.get(&client).map_or(0, BTreeSet::len) >= tuning::LONG_ACCOUNTS
    }

    /// Takes the open questions that validators were too busy for.
    pub fn set_long(&mut self, questions: impl Iterator<Item = (Client, Address)>) {
        self.accounts.clear();
        self.by_client.clear();
        for (client, account) in questions {
            self.accounts.insert(account);
            self.by_client.entry(client).or_default().insert(account);
        }
    }

    /// Has a question wait for a turn. One that this pushes out just times out.
    pub fn push(&mut self, client: Client, id: RequestId) {
        let _ = self.waiting.push(client, id);
    }

    /// The question whose turn it is, and whether that has just begun. `asker` gives the client of one that is open.
    pub fn turn(
        &mut self,
        now: Instant,
        asker: impl Fn(RequestId) -> Option<Client>,
    ) -> Option<(RequestId, bool)> {
        if let Some((id, until)) = self.current
            && let Some(client) = asker(id)
        {
            if now < until {
                return Some((id, false));
            }
            self.push(client, id);
        }

        let next = std::iter::from_fn(|| self.waiting.pop()).find(|&id| asker(id).is_some());
        self.current = next.map(|id| (id, now + tuning::LONG_TURN));
        next.map(|id| (id, true))
    }
}
