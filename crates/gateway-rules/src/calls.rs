//! A bounded queue of calls, in which clients take turns.
//!
//! If it were first come, first served, a flood would fill it and everyone else would be refused. So a call always
//! gets in, and when the queue is full, the client that has most in it loses its oldest.

use super::Client;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub struct Calls<T> {
    limit: usize,
    len: usize,
    lines: BTreeMap<Client, VecDeque<T>>,
    /// Each client that has a line, by its length.
    lengths: BTreeSet<(usize, Client)>,
    /// Those clients, in the order of their turns.
    turns: VecDeque<Client>,
}

impl<T> Calls<T> {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            len: 0,
            lines: BTreeMap::new(),
            lengths: BTreeSet::new(),
            turns: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the call that had to make room, if any.
    #[must_use]
    pub fn push(&mut self, client: Client, call: T) -> Option<T> {
        if !self.lines.contains_key(&client) {
            self.turns.push_back(client);
        }
        self.change(client, |line| line.push_back(call));
        if self.len <= self.limit {
            return None;
        }

        // If everyone has one, the next in turn has waited longest.
        match *self.lengths.last().expect("the queue is full") {
            (1, _) => self.pop(),
            (_, longest) => self.change(longest, VecDeque::pop_front),
        }
    }

    /// The oldest call of the client whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let client = self.turns.pop_front()?;
        let call = self.change(client, VecDeque::pop_front);
        if self.lines.contains_key(&client) {
            self.turns.push_back(client);
        }
        call
    }

    /// Takes out the calls that have waited too long.
    pub fn take_old(&mut self, is_old: impl Fn(&T) -> bool) -> Vec<T> {
        let mut old = Vec::new();
        for client in std::mem::take(&mut self.turns) {
            self.change(client, |line| {
                old.extend(line.drain(..line.partition_point(&is_old)))
            });
            if self.lines.contains_key(&client) {
                self.turns.push_back(client);
            }
        }
        old
    }

    /// Changes one client's line, and keeps the lengths true.
    fn change<R>(&mut self, client: Client, change: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let line = self.lines.entry(client).or_default();
        self.len -= line.len();
        self.lengths.remove(&(line.len(), client));

        let outcome = change(line);

        self.len += line.len();
        if line.is_empty() {
            self.lines.remove(&client);
        } else {
            self.lengths.insert((line.len(), client));
        }
        outcome
    }
}

#[test]
fn clients_take_turns_and_the_longest_line_makes_room() {
    let mut calls = Calls::new(3);
    let lost: Vec<_> = [(1, 'a'), (1, 'b'), (1, 'c'), (2, 'x'), (3, 'y'), (4, 'z')]
        .into_iter()
        .filter_map(|(client, call)| calls.push(client, call))
        .collect();
    assert_eq!(lost, ['a', 'b', 'c']);

    assert_eq!(calls.pop(), Some('x'));
    assert_eq!(calls.push(3, 'w'), None);
    assert_eq!(
        std::iter::from_fn(|| calls.pop()).collect::<Vec<_>>(),
        ['y', 'z', 'w']
    );
}
