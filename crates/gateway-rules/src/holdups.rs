//! Which of a slow read's queries hold it up, and which only wait with them.
//!
//! One barrier serves all of a read's queries, and anyone can pile up locks that pay their own account,
//! and then read it. Every read that shared a barrier with that one would wait for as long as the pile
//! lasted. So when a read is asked again, each validator says which queries it still waits for. A query
//! that a quorum does *not* wait for is *released*: it goes again, in a read without the others.
//!
//! These hints prove nothing. The honest validators are a quorum, so Byzantine ones cannot keep a
//! query from being released. They can have a slow one released with it, if only a few honest
//! validators wait for that. But no honest validator waits for a quick one. So released queries share a
//! read only if the very same validators wait for them.
//!
//! Liars cannot hold up such a read if its queries are quick. So one that is slow again names its [`Culprits`].

use super::{Client, tuning::reads as tuning};
use lantern_protocol::{Address, ValidatorId};
use lantern_safety::Instant;
use std::collections::BTreeSet;

/// The accounts that have lately been slow to read, and the clients that asked, in two generations.
#[derive(Default)]
pub struct Culprits {
    known: [(BTreeSet<Client>, BTreeSet<Address>); 2],
    forget_at: Instant,
}

impl Culprits {
    pub fn add(&mut self, client: Client, account: Address) {
        let (clients, accounts) = &mut self.known[0];
        if clients.len() + accounts.len() < tuning::MAX_CULPRITS {
            clients.insert(client);
            accounts.insert(account);
        }
    }

    pub fn is_slow(&self, account: &Address) -> bool {
        (self.known.iter()).any(|(_, accounts)| accounts.contains(account))
    }

    pub fn has(&self, client: Client, account: &Address) -> bool {
        self.is_slow(account) || (self.known.iter()).any(|(clients, _)| clients.contains(&client))
    }

    pub fn forget(&mut self, now: Instant) {
        if now >= self.forget_at {
            self.known[1] = std::mem::take(&mut self.known[0]);
            self.forget_at = now + tuning::LIFETIME;
        }
    }
}

pub struct Holdups {
    /// Who has given a hint since the read was last asked.
    hinted: BTreeSet<ValidatorId>,
    /// For each query that has not been released: how many of those do not wait for it.
    ready: Vec<Option<usize>>,
    /// For each query: which of them do.
    waiters: Vec<BTreeSet<ValidatorId>>,
}

impl Holdups {
    pub fn new(queries: usize) -> Self {
        Self {
            hinted: BTreeSet::new(),
            ready: vec![Some(0); queries],
            waiters: vec![BTreeSet::new(); queries],
        }
    }

    /// The read is being asked again, which brings new hints.
    pub fn forget_hints(&mut self) {
        self.hinted.clear();
        self.ready.iter_mut().flatten().for_each(|count| *count = 0);
        self.waiters.iter_mut().for_each(BTreeSet::clear);
    }

    pub fn has_hinted(&self, validator: ValidatorId) -> bool {
        self.hinted.contains(&validator)
    }

    pub fn waiters(&self, query: usize) -> &BTreeSet<ValidatorId> {
        &self.waiters[query]
    }

    /// Takes a validator's hint that it is `waiting` for some queries. Those that have `finished` wait for
    /// none. Returns the queries that this releases.
    pub fn add_hint(
        &mut self,
        from: ValidatorId,
        waiting: &[u16],
        finished: impl Iterator<Item = ValidatorId>,
        quorum: usize,
    ) -> Vec<usize> {
        if !self.hinted.insert(from) {
            return Vec::new();
        }
        let finished = finished.filter(|peer| !self.hinted.contains(peer)).count();
        let waiting: BTreeSet<usize> = waiting.iter().map(|&query| query.into()).collect();

        let mut released = Vec::new();
        for (query, ready) in self.ready.iter_mut().enumerate() {
            if waiting.contains(&query) {
                self.waiters[query].insert(from);
            }
            let Some(count) = ready else { continue };
            *count += usize::from(!waiting.contains(&query));
            if *count + finished >= quorum {
                *ready = None;
                released.push(query);
            }
        }
        released
    }
}

#[test]
fn a_query_is_released_once_by_a_quorum_whatever_a_liar_says() {
    const QUORUM: usize = 3;
    let mut holdups = Holdups::new(2);
    let mut hint = |from, waiting| holdups.add_hint(from, waiting, [0].into_iter(), QUORUM);

    // Validator 0 has finished, 1 and 2 wait for the second query, and 3 lies.
    assert_eq!(hint(3, &[0, 1, 9]), [0; 0]);
    assert_eq!(hint(3, &[]), [0; 0]);
    assert_eq!(hint(1, &[1]), [0; 0]);
    assert_eq!(hint(2, &[1]), [0]);

    holdups.forget_hints();
    for from in 1..4 {
        assert_eq!(
            holdups.add_hint(from, &[1], [0].into_iter(), QUORUM),
            [0; 0]
        );
    }
}
