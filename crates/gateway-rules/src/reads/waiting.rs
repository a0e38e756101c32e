//! The queries that wait for a read.
//!
//! A list must lie whole in one read, and may fill it. So lists have a line of their own. One that does not fit begins the
//! next read, and lone queries begin the one after. Neither kind can then keep the other waiting.

use super::Reader;
use crate::{Client, calls::Calls, tuning::reads as tuning};
use lantern_protocol::MAX_QUERIES;
use std::{iter, sync::Arc};

/// What one reader wants proved.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wanted<Q> {
    One(Q),
    /// From one to [`MAX_QUERIES`].
    List(Arc<[Q]>),
}

impl<Q> Wanted<Q> {
    pub fn queries(&self) -> &[Q] {
        match self {
            Self::One(query) => std::slice::from_ref(query),
            Self::List(queries) => queries,
        }
    }
}

/// The same, and who asked.
pub struct Asked<Q> {
    pub wanted: Wanted<Q>,
    pub reader: Reader,
}

pub struct Waiting<Q> {
    lone: Calls<Asked<Q>>,
    lists: Calls<Asked<Q>>,
    left_over: Option<Asked<Q>>,
    queries: usize,
}

impl<Q> Waiting<Q> {
    pub fn new() -> Self {
        Self {
            lone: Calls::new(tuning::MAX_WAITING),
            lists: Calls::new(tuning::MAX_WAITING_LISTS),
            left_over: None,
            queries: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lone.is_empty() && self.lists.is_empty() && self.left_over.is_none()
    }

    /// Whether they would fill a read.
    pub fn are_many(&self) -> bool {
        self.queries >= MAX_QUERIES
    }

    /// Returns whoever had to make room.
    #[must_use]
    pub fn push(&mut self, client: Client, asked: Asked<Q>) -> Option<Asked<Q>> {
        self.queries += asked.wanted.queries().len();
        let evicted = match asked.wanted.queries() {
            [_] => self.lone.push(client, asked),
            _ => self.lists.push(client, asked),
        };
        evicted.inspect(|it| self.queries -= it.wanted.queries().len())
    }

    /// Takes as many as fit in one read.
    pub fn take(&mut self) -> Vec<Asked<Q>> {
        let mut taken = Vec::from_iter(self.left_over.take());
        let listed = taken.first().map_or(0, |it| it.wanted.queries().len());
        let lone = Vec::from_iter(iter::from_fn(|| self.lone.pop()).take(MAX_QUERIES - listed));
        let mut room = MAX_QUERIES - listed - lone.len();
        taken.extend(lone);
        while (listed == 0 || room > 0)
            && let Some(list) = self.lists.pop()
        {
            let Some(left) = room.checked_sub(list.wanted.queries().len()) else {
                self.left_over = Some(list);
                break;
            };
            room = left;
            taken.push(list);
        }
        self.queries -= MAX_QUERIES - room;
        taken
    }
}

#[test]
fn full_lists_and_a_flood_of_lone_queries_take_turns() {
    let mut waiting = Waiting::new();
    let lists = iter::repeat_n(Wanted::List([0; MAX_QUERIES].into()), 3);
    for wanted in lists.chain(iter::repeat_n(Wanted::One(0), 2 * MAX_QUERIES + 5)) {
        let reader = Reader::Caller(0, super::Form::Full);
        assert!(waiting.push(0, Asked { wanted, reader }).is_none());
    }
    let readers = [(); 7].map(|()| waiting.take().len());
    assert_eq!(readers, [MAX_QUERIES, 1, MAX_QUERIES, 1, 5, 1, 0]);
}
