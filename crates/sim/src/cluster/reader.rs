//! A validator with little processor to spare: its peers' answers wait to be verified, as they do in a real process.
//!
//! The peer that has been served least goes next. The rules are told at each tick which answers wait.

use super::{Action, Cluster, Party, host::Task};
use lantern_protocol::{
    Entry, EntryId, Generation, Network, ValidatorId, Verified,
    wire::{Reply, ReplyFrame},
};
use lantern_validator_rules::Input;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// About what a whole core takes, in nanoseconds. A signature is checked only the first time.
const PER_ANSWER: u64 = 20_000;
const PER_BYTE: u64 = 10;
const PER_SIGNATURE: u64 = 25_000;

#[derive(Default)]
struct Lane {
    /// The answers that wait, and their lengths.
    answers: VecDeque<(Verified<ReplyFrame>, usize, Generation)>,
    served: u64,
}

#[derive(Default)]
pub(super) struct Reader {
    slowdown: u64,
    lanes: BTreeMap<ValidatorId, Lane>,
    /// The peer whose first answer is being verified, and how long it had been served before.
    serving: Option<ValidatorId>,
    served: u64,
    /// When that ends, in nanoseconds.
    busy_until: u64,
    checked: BTreeSet<EntryId>,
    bytes: usize,
}

impl Reader {
    pub fn unread(&self) -> Vec<(ValidatorId, u64)> {
        let lanes = self.lanes.iter();
        lanes
            .flat_map(|(&peer, lane)| {
                lane.answers
                    .iter()
                    .map(move |(answer, ..)| (peer, answer.id))
            })
            .collect()
    }

    /// Drops all that waits, as the process ends.
    pub fn clear(&mut self) {
        self.lanes.clear();
        self.serving = None;
    }

    /// Begins on the next answer. Returns the millisecond in which it is done.
    fn begin(&mut self, network: &Network, now: u64) -> Option<u64> {
        let waiting = (self.lanes.iter_mut()).filter(|(_, lane)| !lane.answers.is_empty());
        let (&peer, lane) = waiting.min_by_key(|(_, lane)| lane.served)?;

        let (answer, bytes, _) = &lane.answers[0];
        let entries: &[Entry] = match &answer.reply {
            Reply::Entries(entries) | Reply::SharedEntries(entries) => entries,
            _ => &[],
        };
        let new = (entries.iter()).filter(|entry| self.checked.insert(entry.id(network)));
        let signatures = (new.count() * network.quorum()) as u64;
        let cost = PER_ANSWER + PER_BYTE * *bytes as u64 + PER_SIGNATURE * signatures;

        self.serving = Some(peer);
        self.served = lane.served;
        lane.served += cost;
        self.busy_until = self.busy_until.max(now * 1_000_000) + cost * self.slowdown;
        Some(self.busy_until / 1_000_000)
    }
}

impl Cluster {
    /// Leaves a validator one core in `slowdown` for its peers' answers, in all its lives.
    pub fn starve(&mut self, validator: Party, slowdown: u64) {
        self.host_mut(validator).reader = Some(Reader {
            slowdown,
            ..Reader::default()
        });
    }

    /// The bytes of all the answers that a [starved](Self::starve) validator has been sent.
    pub fn answered_bytes(&self, validator: Party) -> usize {
        (self.host(validator).reader.as_ref()).map_or(0, |reader| reader.bytes)
    }

    pub(super) fn receive(
        &mut self,
        to: Party,
        from: ValidatorId,
        answer: Verified<ReplyFrame>,
        generation: Generation,
    ) {
        let Some(reader) = &mut self.host_mut(to).reader else {
            return self.handle(to, Input::Reply(from, answer, generation));
        };
        let bytes = borsh::object_length(&*answer).expect("counting cannot fail");
        reader.bytes += bytes;

        let lane = reader.lanes.entry(from).or_default();
        lane.served = lane.served.max(reader.served);
        lane.answers.push_back((answer, bytes, generation));
        if reader.serving.is_none() {
            self.read_on(to);
        }
    }

    /// Hands the rules the answer that has been verified, if there is one, and begins on the next.
    pub(super) fn read_on(&mut self, validator: Party) {
        let (founding, now) = (self.founding.clone(), self.now);
        let Some(reader) = &mut self.host_mut(validator).reader else {
            return;
        };
        let done = reader.serving.take().and_then(|peer| {
            let (answer, _, generation) = reader.lanes.get_mut(&peer)?.answers.pop_front()?;
            Some(Input::Reply(peer, answer, generation))
        });
        if let Some(at) = reader.begin(&founding.network, now) {
            self.schedule(at, validator, Action::Task(Task::Read));
        }
        if let Some(input) = done {
            self.handle(validator, input);
        }
    }
}
