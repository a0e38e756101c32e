//! Taking turns at questions whose answers are long, such as those about a frozen account.
//!
//! A validator gives each gateway an allowance for long answers, and beyond it says that it is busy. Whoever asked most
//! often would get all of that. So once more than `f` validators have said so of a question, it waits for a turn,
//! and is then put again and again, alone. New questions about that account wait likewise, unsent, and so do
//! all those of a client that has several such.
//!
//! A turn can take a second, so a question would time out before a few clients had each had one. The next turn is
//! therefore for the question whose client and account have lately had least of the allowance.
//!
//! Anyone can ask about an account, and so use up its share. So every other turn goes by the client's share alone, and by
//! how long the account's last answer was.
//!
//! In all of this an account's undecided list and its information count as two accounts. Strangers can make the list long,
//! but not the information, which a wallet must hear before its first payment.

use super::{Client, ids::RequestId, tuning::quorum_calls as tuning};
use lantern_protocol::Address;
use lantern_safety::Instant;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

/// What is asked of an account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Information,
    Undecided,
}

pub type Subject = (Kind, Address);

/// Who asks, and about what.
pub type Question = (Client, Subject);

#[derive(Default)]
pub struct LongTurns {
    /// The questions that wait for a turn, or have one.
    waiting: BTreeSet<RequestId>,
    /// Which is being put, whose turn that is, and when it ends.
    current: Option<(RequestId, Question, Instant)>,
    /// The accounts that validators were too busy to tell of, in questions that are still open: all, and each client's.
    accounts: BTreeSet<Subject>,
    by_client: BTreeMap<(Client, Kind), BTreeSet<Address>>,
    /// The bytes that turns have lately cost, for each client and each account. And when those are next halved.
    used_by: BTreeMap<Client, usize>,
    used_on: BTreeMap<Subject, usize>,
    halve_at: Option<Instant>,
    /// The length of the last answer about each of those accounts, and whether the next turn goes by that.
    lengths: BTreeMap<Subject, usize>,
    goes_by_length: bool,
}

impl LongTurns {
    /// Whether the client's new question about `subject` must wait for a turn.
    pub fn must_wait(&self, client: Client, subject: Subject) -> bool {
        let own = self.by_client.get(&(client, subject.0));
        self.accounts.contains(&subject) || own.map_or(0, BTreeSet::len) >= tuning::LONG_ACCOUNTS
    }

    /// Takes the open questions that validators were too busy for.
    pub fn set_long(&mut self, questions: impl Iterator<Item = Question>) {
        self.accounts.clear();
        self.by_client.clear();
        for (client, (kind, account)) in questions {
            self.accounts.insert((kind, account));
            let own = self.by_client.entry((client, kind)).or_default();
            own.insert(account);
        }
    }

    /// The question that was last given a turn, if that has not been ended.
    pub fn current(&self) -> Option<RequestId> {
        self.current.map(|(id, ..)| id)
    }

    /// Has a question wait for a turn.
    pub fn push(&mut self, id: RequestId) {
        self.waiting.insert(id);
    }

    /// Notes that a question has had an answer of so many `bytes`. If that was in a turn, whoever had the turn pays.
    pub fn answered(&mut self, id: RequestId, question: Question, bytes: usize) {
        let current = self.current.filter(|&(put, ..)| put == id);
        let question = current.map_or(question, |(_, winner, _)| winner);
        self.lengths.insert(question.1, bytes);
        self.charge(question, bytes);
    }

    /// Notes that a question has taken so many `bytes` of the allowance.
    fn charge(&mut self, (client, account): Question, bytes: usize) {
        *self.used_by.entry(client).or_default() += bytes;
        *self.used_on.entry(account).or_default() += bytes;
    }

    /// The question to put, and whether its turn has just begun. `open` finds a question that is still open, and
    /// `newest` the latest that asks the same, whose answer serves them all.
    pub fn turn(
        &mut self,
        now: Instant,
        open: impl Fn(RequestId) -> Option<Question>,
        newest: impl Fn(RequestId) -> RequestId,
    ) -> Option<(RequestId, bool)> {
        self.forget(now);
        if let Some((id, question, until)) = self.current.take()
            && open(id).is_some()
        {
            if now < until {
                self.current = Some((id, question, until));
                return Some((id, false));
            }
            self.charge(question, tuning::WHOLE_TURN_BYTES);
        }

        // Of equals the newest goes, since it has most time left, and its answer may serve the others too.
        self.waiting.retain(|&id| open(id).is_some());
        let waiting = self.waiting.iter().filter_map(|&id| Some((id, open(id)?)));
        let (id, question) =
            waiting.min_by_key(|&(id, question)| (self.used(question), Reverse(id)))?;
        self.charge(question, tuning::LEAST_TURN_BYTES);
        let id = newest(id);
        self.current = Some((id, question, now + tuning::LONG_TURN));
        self.goes_by_length = !self.goes_by_length;
        Some((id, true))
    }

    fn used(&self, (client, account): Question) -> usize {
        let length = self.lengths.get(&account).filter(|_| self.goes_by_length);
        let of_account = length.or(self.used_on.get(&account));
        self.used_by.get(&client).unwrap_or(&0) + of_account.unwrap_or(&0)
    }

    /// Halves what has been used, if that is due, and forgets what is then less than any turn costs.
    fn forget(&mut self, now: Instant) {
        if self.halve_at.is_some_and(|due| now < due) {
            return;
        }
        self.halve_at = Some(now + tuning::HALVE_USE_AFTER);
        let halve = |bytes: &mut usize| {
            *bytes /= 2;
            *bytes >= tuning::LEAST_TURN_BYTES
        };
        self.used_by.retain(|_, bytes| halve(bytes));
        self.used_on.retain(|_, bytes| halve(bytes));
        (self.lengths).retain(|account, _| self.used_on.contains_key(account));
    }
}
