//! What a process has learnt from rosters. It only grows, and is read without a lock.

use crate::{Committee, Protocol, Rosters};
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU16, AtomicU32, Ordering::SeqCst},
};

#[derive(Debug)]
pub(super) struct Known {
    founders: Link,
    /// The newest open roster, and its version of the rules.
    pub roster: AtomicU16,
    pub protocol: AtomicU32,
    /// No later committee than this is taken to hold the seats.
    pub latest_heard: AtomicU16,
}

#[derive(Debug)]
struct Link {
    committee: Arc<Committee>,
    next: OnceLock<Box<Link>>,
}

impl Link {
    fn new(committee: Arc<Committee>) -> Self {
        let next = OnceLock::new();
        Self { committee, next }
    }
}

impl Known {
    pub fn new(founders: Arc<Committee>, protocol: Protocol) -> Arc<Self> {
        Arc::new(Self {
            founders: Link::new(founders),
            roster: 0.into(),
            protocol: protocol.0.into(),
            latest_heard: u16::MAX.into(),
        })
    }

    /// The newest committee whose number is no higher.
    pub fn committee_by(&self, number: u16) -> &Arc<Committee> {
        let mut link = &self.founders;
        while let Some(next) = link.next.get().filter(|it| it.committee.number() <= number) {
            link = next;
        }
        &link.committee
    }

    pub fn follow(&self, rosters: &Rosters) {
        let mut link = &self.founders;
        for committee in &rosters.committees()[1..] {
            link = link
                .next
                .get_or_init(|| Link::new(committee.clone()).into());
        }
        self.roster.fetch_max(rosters.number(), SeqCst);
        self.protocol.fetch_max(rosters.protocol().0, SeqCst);
    }
}
