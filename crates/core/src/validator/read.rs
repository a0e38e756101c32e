//! Reading: finish, then meet (P8).
//!
//! A certificate may exist in one pocket only. Any quorum still holds an honest voter for it, who has the
//! lock or has settled it. So in round one each validator waits until its locks from or to the account
//! have settled, and marks its position. In round two each follows a quorum of marks, which takes it past
//! that voter's, and only then answers. A lock behind a contested slot may never settle: it is skipped,
//! and the reader is told. The list of those takes round one too, since it may come from another quorum,
//! whose honest voter has yet to hear of the contest.
//!
//! A list shows every lock that its round one skipped and that is still open, even if the contest in front of that
//! lock has ended meanwhile. To wait for such a lock instead would let senders who keep thawing hold the list up.
//!
//! The honest voter may have lost its disk, and kept only two of a slot's many candidates. Until the slot settles it cannot
//! tell whom the certified one pays, so it tells every reader that something may be undecided, and missing from its list.
//! It also says how large that can be: see `forgotten`.

use super::{
    Event, Source, Validator,
    overdue::Contest,
    post::Return,
    waits::{Pass, Waited},
};
use lantern_protocol::{
    Address, Counters, Digest, Equivocation, Mark, Millis, Query, Read, Readout, Signed, Slot,
    Undecided, UndecidedPage, ValidatorId,
    wire::{Rejection, Reply},
};
use std::collections::{BTreeMap, BTreeSet};

/// The room for reads, counted in queries. Listed gateways have this much together, and so has everyone else.
const ROOM: usize = 1 << 18;
/// What a read takes beyond its queries, mostly for marks. So there is room for about 2,000 small ones.
const OVERHEAD: usize = 128;
/// A gateway passes on any client's list by itself, so lists are counted apart from its reads.
const MAX_READS_PER_CONNECTION: usize = 128;

/// How long a read is kept after it was last asked.
const TIMEOUT: Millis = 10_000;
/// How long it is kept at most, since it holds its whole pass.
const LIFETIME: Millis = 30_000;

#[derive(Debug)]
enum RoundOne {
    Arrived,
    /// It waits for the locks that this pass found, of these accounts.
    Finishing(Pass, Vec<Address>),
    /// It waits for nothing more, and its mark is due.
    Finished,
    Marked,
}

/// What round one ends in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wanted {
    Mark,
    /// The first query's undecided transfers, after this slot.
    List(Option<Slot>),
}

#[derive(Debug)]
pub(super) struct Reading {
    to: Return,
    read: Read,
    wanted: Wanted,
    id: Digest,
    arrived_at: Millis,
    expires_at: Millis,
    round_one: RoundOne,
    skipped: BTreeSet<Address>,
    marks: BTreeMap<ValidatorId, Mark>,
    is_answered: bool,
}

impl Reading {
    fn is_list(&self) -> bool {
        self.wanted != Wanted::Mark
    }

    fn is_a_gateways(&self) -> bool {
        matches!(self.to.source, Source::Gateway(_))
    }

    fn size(&self) -> usize {
        OVERHEAD + self.read.queries.len()
    }

    /// It is asked again. Whatever was sent may have been lost, but no lock that has come since need be waited for.
    fn repeat(&mut self, now: Millis) {
        self.expires_at = (now + TIMEOUT).min(self.arrived_at + LIFETIME);
        self.is_answered &= self.wanted != Wanted::Mark;
        if let RoundOne::Marked = self.round_one {
            self.round_one = RoundOne::Finished;
        }
    }
}

/// Keeps the listed gateways' reads, or everyone else's, within their room. It drops the oldest of whoever holds most,
/// so that a flood pushes out its own.
fn make_room(reads: &mut Vec<Reading>, for_gateways: bool) {
    let shares_the_room = |reading: &&Reading| reading.is_a_gateways() == for_gateways;
    let holder = |reading: &Reading| (reading.to.source, reading.is_list());
    while reads
        .iter()
        .filter(shares_the_room)
        .map(Reading::size)
        .sum::<usize>()
        > ROOM
    {
        let mut held = BTreeMap::<_, usize>::new();
        for reading in reads.iter().filter(shares_the_room) {
            *held.entry(holder(reading)).or_default() += reading.size();
        }

        let most = held.values().max();
        let oldest = reads
            .iter()
            .position(|reading| held.get(&holder(reading)) == most);
        reads.remove(oldest.expect("someone holds the most"));
    }
}

impl Validator {
    pub(super) fn on_read(&mut self, to: Return, read: Read, wanted: Wanted) {
        let id = read.id();
        if let Some(reading) = self
            .reads
            .iter_mut()
            .find(|it| (it.to, it.id, it.wanted) == (to, id, wanted))
        {
            return reading.repeat(self.now.steady);
        }

        let is_list = wanted != Wanted::Mark;
        let theirs = self
            .reads
            .iter()
            .filter(|other| other.to.connection == to.connection && other.is_list() == is_list);
        if theirs.count() >= MAX_READS_PER_CONNECTION {
            return self.reply_at_once(to, Reply::Rejected(Rejection::Busy));
        }

        self.reads.push(Reading {
            to,
            id,
            read,
            wanted,
            arrived_at: self.now.steady,
            expires_at: self.now.steady + TIMEOUT,
            round_one: RoundOne::Arrived,
            skipped: BTreeSet::new(),
            marks: BTreeMap::new(),
            // A list has no round two.
            is_answered: is_list,
        });
        make_room(&mut self.reads, matches!(to.source, Source::Gateway(_)));
    }

    pub(super) fn on_meet(&mut self, from: Return, marks: Vec<Signed<Mark>>) {
        let Some(id) = marks.first().map(|mark| mark.statement.read) else {
            return;
        };
        for reading in self
            .reads
            .iter_mut()
            .filter(|it| it.id == id && it.to.connection == from.connection)
        {
            let marks = marks.iter().filter(|mark| mark.statement.read == id);
            reading
                .marks
                .extend(marks.map(|mark| (mark.signer, mark.statement.clone())));
        }
    }

    pub(super) fn serve_reads(&mut self) {
        let mut reads = std::mem::take(&mut self.reads);
        self.begin_round_one(&mut reads);
        for reading in &mut reads {
            self.round_one(reading);
            self.round_two(reading);
        }
        // The others may need our mark even after we have answered.
        let is_over = |it: &Reading| it.is_answered && matches!(it.round_one, RoundOne::Marked);
        reads.retain(|reading| !is_over(reading) && self.now.steady < reading.expires_at);
        let pass = |it: &Reading| {
            if let RoundOne::Finishing(pass, _) = it.round_one {
                Some(pass)
            } else {
                None
            }
        };
        self.waits.keep(&reads.iter().filter_map(pass).collect());
        self.reads = reads;
    }

    fn begin_round_one(&mut self, reads: &mut [Reading]) {
        let arrived: Vec<_> = reads
            .iter_mut()
            .filter(|it| matches!(it.round_one, RoundOne::Arrived))
            .collect();
        let accounts = |reading: &Reading| {
            reading
                .read
                .queries
                .iter()
                .map(|query| query.account)
                .collect::<Vec<_>>()
        };
        if let Some(pass) = self.take_locks(arrived.iter().flat_map(|reading| accounts(reading))) {
            arrived
                .into_iter()
                .for_each(|it| it.round_one = RoundOne::Finishing(pass, accounts(it)));
        }
    }

    fn round_one(&mut self, reading: &mut Reading) {
        match &mut reading.round_one {
            RoundOne::Arrived | RoundOne::Marked => return,
            RoundOne::Finishing(pass, accounts) => {
                while let Some(&account) = accounts.last() {
                    let Some(Waited { has_skipped }) = self.wait(*pass, account) else {
                        return;
                    };
                    reading.skipped.extend(has_skipped.then_some(account));
                    accounts.pop();
                }
            }
            RoundOne::Finished => {}
        }
        reading.round_one = RoundOne::Marked;
        if let Wanted::List(after) = reading.wanted {
            let page = self.undecided(reading.read.queries[0], after, reading.arrived_at);
            // Each comes with the two of its proof.
            let signatures = 3 * page.statement.transfers.len();
            let charged = self
                .showing
                .charge(self.now.steady, reading.to.source, signatures);
            return self.reply(
                reading.to,
                charged.map_or_else(Reply::Rejected, |()| Reply::Undecided(page)),
            );
        }
        if !reading.skipped.is_empty() {
            self.outbox.count(Event::Skipped);
        }
        let queries = reading.read.queries.iter().zip(0..);
        let skipped = queries
            .filter(|(query, _)| reading.skipped.contains(&query.account))
            .map(|it| it.1)
            .collect();
        let mark = self.sign(Mark {
            read: reading.id,
            position: self.position(),
            skipped,
        });
        self.reply(reading.to, Reply::Mark(mark));
    }

    fn round_two(&mut self, reading: &mut Reading) {
        if reading.is_answered {
            return;
        }
        let followed: Vec<_> = reading
            .marks
            .iter()
            .filter(|(signer, mark)| self.follow_to(**signer, mark.position))
            .collect();
        if followed.len() < self.network.quorum() {
            return;
        }
        let skipped: BTreeSet<u16> = followed
            .iter()
            .flat_map(|(_, mark)| &mark.skipped)
            .copied()
            .collect();
        let count = |(query, index): (&Query, u16)| {
            let account = self.ledger.get(&query.account).copied().unwrap_or_default();
            let undecided = skipped.contains(&index);
            Counters {
                next: account.next,
                credited: account.credited(),
                debited: account.debited,
                undecided,
            }
        };
        let counters: Vec<_> = reading.read.queries.iter().zip(0..).map(count).collect();
        let readout = self.sign(Readout {
            leaves: counters.len() as u32,
            root: reading.read.tree(&counters).root(),
        });
        self.reply(reading.to, Reply::Readout(counters, readout));
        reading.is_answered = true;
    }

    /// If the sender has been frozen at any time `since`: the proof, and the last sequence that was locked behind it.
    fn contest_since(&self, sender: &Address, since: Millis) -> Option<(Equivocation, u64)> {
        if self.is_frozen(sender) {
            return Some((self.contested[sender], u64::MAX));
        }
        let thaw = self
            .finisher
            .overdue
            .last_thaw(sender)
            .filter(|thaw| thaw.at >= since)?;
        Some((thaw.proof, thaw.through))
    }

    /// The locks from or to an account that have been at or behind a contested slot `since` a time, in order of slot.
    fn undecided(&self, query: Query, after: Option<Slot>, since: Millis) -> Signed<UndecidedPage> {
        const LIMIT: usize = UndecidedPage::LIMIT;
        let account = query.account;
        let listed = |sender: Address| {
            let contested = self
                .locks
                .of(&sender)
                .zip(self.contest_since(&sender, since));
            contested
                .into_iter()
                .flat_map(move |(locked, (proof, through))| {
                    locked
                        .candidates()
                        .filter(move |signed| {
                            sender == account || signed.transfer.recipient == account
                        })
                        .filter(move |signed| {
                            Some(signed.transfer.slot()) > after
                                && signed.transfer.sequence <= through
                        })
                        .map(move |transfer| Undecided { transfer, proof })
                })
        };

        // Each source is in order, so a page and one more from each is enough.
        let first_sender = after.map_or_else(Address::default, |slot| slot.sender);
        let mut transfers: Vec<_> = listed(account).take(LIMIT + 1).collect();
        for contest in [Contest::Frozen, Contest::Thawed] {
            let payers = self.finisher.overdue.paying(account, contest, first_sender);
            transfers.extend(
                payers
                    .filter(|payer| *payer != account)
                    .flat_map(listed)
                    .take(LIMIT + 1),
            );
        }

        let slot = |undecided: &Undecided| undecided.transfer.transfer.slot();
        transfers.sort_by_key(slot);
        let first_left_out = transfers.get(LIMIT).map(slot);
        // Rivals share a slot, and a page ends only between slots.
        let whole = transfers
            .partition_point(|it| first_left_out.is_none_or(|left_out| slot(it) < left_out));
        transfers.truncate(whole);
        let more = first_left_out.is_some();
        self.sign(UndecidedPage {
            query,
            after,
            transfers,
            more,
            unlisted: self.forgotten.largest(),
        })
    }
}
