//! Step 3: asking a peer for its report, and taking on its locks.
//!
//! A report says nothing of what it answers. So each is adopted with its [`Question`], which names the peer, the fence and the
//! page. Only adopting one page gives the question for the next.

use super::{Fence, Stage, words::Kind};
use crate::{Lock, Record, Row, Safety, WallTime};
use lantern_protocol::{
    BASE_DEPTH, Position, Slot, ValidatorId,
    wire::{Report, ReportedLock, Request, RequestError, Spell},
};

/// What one peer is asked for. It is good until [`Safety::fence_to_request`] changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    peer: ValidatorId,
    fence: Option<Fence>,
    /// The last slot of the page before.
    after: Option<Slot>,
    /// The spell that the peer had named before the first page was asked for.
    spell: Option<Spell>,
    /// With no fence: the peer must refuse if our key has asked it for one of this time or later.
    successors_from: Option<WallTime>,
}

impl Question {
    /// The fence that it asks for, if any.
    pub fn fence(&self) -> Option<Fence> {
        self.fence
    }

    /// The peer's spell. Unless the peer answers as a voter, its answer holds only while that lasts.
    pub fn spell(&self) -> Option<Spell> {
        self.spell
    }

    /// The same question, from the start.
    pub fn first_page(self) -> Self {
        Self {
            after: None,
            ..self
        }
    }

    /// The same, but a peer that knows of a successor reports all the same, and so shows what we have signed.
    pub fn for_proof(self) -> Self {
        Self {
            successors_from: None,
            ..self
        }
    }

    /// The message that asks it.
    pub fn request(&self) -> Request {
        let through = self.fence.map(Fence::time).or(self.successors_from);
        let (through, after) = (through.map_or(0, |time| time.0), self.after);
        match self.fence {
            Some(Fence::InDoubt(_)) => Request::ReportInDoubt { through, after },
            fence => Request::Report {
                through,
                fence: fence.is_some(),
                after,
            },
        }
    }
}

/// What came of one page of a peer's report.
#[derive(Debug, PartialEq, Eq)]
pub struct Adopted<Q = Question> {
    /// The locks that changed, as they now stand.
    pub changed: Vec<Lock>,
    /// What to ask next, unless this was the last page.
    pub next_page: Option<Q>,
}

impl<Q> Default for Adopted<Q> {
    fn default() -> Self {
        let (changed, next_page) = Default::default();
        Self { changed, next_page }
    }
}

/// A report held a lock that no honest validator can hold, so none of it was adopted.
#[derive(Debug, PartialEq, Eq)]
pub struct ImpossibleLock;

impl Safety {
    /// Asks `peer` for the first page of its report.
    pub fn question(&self, peer: ValidatorId) -> Question {
        assert!(peer != self.me, "a report comes from another validator");
        let (fence, after) = (self.fence_to_request().map(Fence::OfVoters), None);
        let spell = (self.recovery.stage.roll()).and_then(|roll| roll.words.spell(peer));
        Question {
            peer,
            fence,
            after,
            spell,
            successors_from: self.successors_from(),
        }
    }

    /// The same, for a `peer` that doubts its disk. There is none unless we have fenced in a doubt of our own.
    pub fn question_for_doubter(&self, peer: ValidatorId) -> Option<Question> {
        let Stage::Doubting(doubt) = &self.recovery.stage else {
            return None;
        };
        let fence = Some(Fence::InDoubt(doubt.fence?));
        Some(Question {
            fence,
            ..self.question(peer)
        })
    }

    /// Notes a peer's latest answer to `question`: a report, or a `refusal` that may say that it has forgotten its votes.
    pub fn note_answer(&mut self, question: Question, refusal: Option<RequestError>) {
        if let Some(roll) = self.recovery.stage.roll_mut() {
            let Question { peer, spell, .. } = question;
            match refusal {
                Some(RequestError::NotKept) => roll.words.take(peer, spell, Kind::Excuse),
                None | Some(RequestError::NotReady) => roll.words.withdraw_excuse(peer),
                Some(_) => {}
            }
        }
    }

    /// Takes on the locks in the page that answered `question`. We hold all of that peer's feed before `cursor`.
    pub fn adopt_report(
        &mut self,
        question: Question,
        report: &Report,
        cursor: Position,
    ) -> Result<Adopted, ImpossibleLock> {
        assert_eq!(
            question.fence.map(Fence::time),
            self.fence_to_request(),
            "the report is for our present fence"
        );

        let mut adopted = Adopted::default();
        if question.fence.is_none() {
            assert!(cursor.has_reached(report.position), "it has caught up");
        } else {
            adopted.changed = self.adopt_page(report, cursor)?;
            if let Some(last) = report.held.last().filter(|_| report.more) {
                let after = Some(last.slot());
                adopted.next_page = Some(Question { after, ..question });
            }
        }

        if adopted.next_page.is_none()
            && let Some(roll) = self.recovery.stage.roll_mut()
        {
            let is_voter = matches!(question.fence, Some(Fence::OfVoters(_)));
            roll.add(question.peer, is_voter);
            if !is_voter {
                roll.words.take(question.peer, question.spell, Kind::Report);
            }
        }
        Ok(adopted)
    }

    /// Takes on the locks in one page, and returns those that changed. We hold all of its sender's feed before `cursor`.
    pub(crate) fn adopt_page(
        &mut self,
        report: &Report,
        cursor: Position,
    ) -> Result<Vec<Lock>, ImpossibleLock> {
        assert!(
            cursor.has_reached(report.position),
            "the locks that the peer has released are settled here"
        );

        // A Byzantine peer could fill our memory with transfers that an accomplice has signed. But we hold all that
        // the peer had settled, so an honest peer's locks lie within the depth of an account that we know. Any other
        // report is refused whole. To drop only the locks that look too deep would turn a mistake about depth into a
        // double spend, where this turns it into a stall.
        let accounts = report
            .held
            .chunk_by(|a, b| a.slot().lane() == b.slot().lane());
        if !accounts.clone().all(|locks| self.is_within_depth(locks)) {
            return Err(ImpossibleLock);
        }
        Ok(accounts.flat_map(|locks| self.adopt_locks(locks)).collect())
    }

    /// Whether an honest validator could hold `locks`, which are one account's, in order.
    fn is_within_depth(&self, locks: &[ReportedLock]) -> bool {
        let last = locks[locks.len() - 1].slot();
        let lane = last.lane();
        let Some(account) = self.ledger.row(&lane, Row::UNKNOWN) else {
            return last.opens() && self.was_ever_near(&lane);
        };
        let ahead = last.sequence.saturating_sub(account.next);
        ahead < BASE_DEPTH.into() || ahead < self.depth(&lane).into()
    }

    /// Takes on those of one account's `locks` that have not settled. Logs and returns only the changes, so that repeats
    /// cost no disk.
    fn adopt_locks(&mut self, locks: &[ReportedLock]) -> Vec<Lock> {
        let lane = locks[0].slot().lane();
        if self.is_spent(&lane) {
            return Vec::new();
        }
        let next = self.ledger.next(&lane);
        let open = locks.iter().filter(|held| held.slot().sequence >= next);
        let is_doubting = self.is_doubting();
        let adopt = |held| match is_doubting {
            true => self.locks.adopt_in_doubt(held),
            false => self.locks.adopt(held),
        };
        let changed: Vec<_> = open.filter_map(adopt).collect();

        if !changed.is_empty() {
            self.wal.append(Record::Locks(changed.clone()));
        }
        changed
    }
}
