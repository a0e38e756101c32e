//! A played gateway's quorum reads. The played peers' barriers are at the end of their feed, so the real validator must
//! follow a quorum of feeds before it answers.

use super::Stage;
use crate::{
    line::lock,
    measure::{Micros, SECOND},
};
use lantern_net::{Frame, Link};
use lantern_protocol::{
    Address, Nonce, Query, Read, ReadBarrier,
    wire::{Request, RequestFrame},
};
use std::collections::BTreeMap;

/// When to begin a read again, if it has no answer.
const READ_AGAIN: Micros = 3 * SECOND;

struct Open {
    read: Read,
    due: Micros,
    /// What to send next, in place of the read itself.
    barriers: Option<Request>,
    send_at: Micros,
}

/// The reads that are under way, by the ids of their requests.
#[derive(Default)]
pub struct Reads(BTreeMap<u64, Open>);

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(&mut self, now: Micros, id: u64, accounts: impl Iterator<Item = Address>) {
        let query = |account| Query {
            nonce: Nonce(rand::random()),
            account,
        };
        let queries = accounts.map(query).collect();
        let open = Open {
            read: Read::new(queries),
            due: now,
            barriers: None,
            send_at: now,
        };
        self.0.insert(id, open);
    }

    /// The real validator has ended round one. The others' barriers are to reach it `at` that time.
    pub fn on_barrier(&mut self, stage: &Stage, id: u64, at: Micros) {
        if let Some(open) = self.0.get_mut(&id) {
            let barrier = ReadBarrier {
                read: open.read.id(),
                position: lock(&stage.feed).end(),
                skipped: Vec::new(),
            };
            let sign = |signer| stage.sign(signer, barrier.clone());
            open.barriers = Some(Request::AwaitBarriers(stage.quorum().map(sign).collect()));
            open.send_at = at;
        }
    }

    /// Ends a read. Returns when it was due, and how many queries it had.
    pub fn on_result(&mut self, id: u64) -> Option<(Micros, usize)> {
        let open = self.0.remove(&id)?;
        Some((open.due, open.read.queries.len()))
    }

    pub fn send(&mut self, now: Micros, link: &Link) {
        for (&id, open) in self.0.iter_mut().filter(|(_, open)| open.send_at <= now) {
            open.send_at = now + READ_AGAIN;
            let request = open.barriers.take();
            let request = request.unwrap_or_else(|| Request::Read(open.read.clone()));
            link.send(Frame::new(&RequestFrame { id, request }));
        }
    }
}
