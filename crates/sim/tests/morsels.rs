//! Byzantine peers answer every fetch in part: they send a morsel of news, and keep back what the follower needs.

use lantern_core::{
    Time,
    validator::{Effect, Input, Machine, Validator},
};
use lantern_protocol::{
    Certificate, Entry, EntryId, Listing, Millis, Parameters, Position, ValidatorId,
    wire::{Page, Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_sim::{Cluster, Founding};
use std::collections::{BTreeMap, VecDeque};

const VALIDATORS: usize = 100;
const SOURCE: ValidatorId = 0;
const FOLLOWER: ValidatorId = 1;

/// One fewer than the narrowest fetch asks for.
const KEPT_BACK: usize = 3;
const MORSELS: usize = 20;

/// With more, their fetches would fill every place, and no list would be searched in vain.
const MISERS: ValidatorId = 20;

/// Lists what it keeps back, and then its morsels. It sends the follower one of those just before each fetch times out.
struct Miser {
    inner: Box<dyn Machine>,
    listed: Vec<EntryId>,
    morsels: BTreeMap<EntryId, Entry>,
    /// Whether it fills each answer with copies of the morsel.
    repeats: bool,
    late: Option<(Millis, Effect)>,
    said: VecDeque<Effect>,
}

impl Machine for Miser {
    fn handle(&mut self, now: Time, input: Input) {
        let due = self.late.take_if(|(at, _)| *at <= now.steady);
        self.said.extend(due.map(|(_, answer)| answer));
        let Input::Request(caller, ask) = input else {
            return;
        };
        if caller.source.validator() != Some(FOLLOWER) {
            return;
        }

        let RequestFrame { id, request } = ask.into_inner();
        let answer = |reply| Effect::Reply(caller.connection, ReplyFrame { id, reply });
        match request {
            Request::Follow { from, .. } => {
                let listings = self.listed.drain(..).map(Listing::Id);
                let entries: Vec<_> = (from.index..).zip(listings).collect();
                let index = from.index + entries.len() as u64;
                self.said.push_back(answer(Reply::Page(Box::new(Page {
                    entries,
                    until: Position { index, ..from },
                    needs: 0,
                    checkpoint: None,
                    end: None,
                }))));
            }
            Request::Fetch(ids) => {
                let copies = if self.repeats { ids.len() } else { 1 };
                let morsel = ids.iter().find_map(|id| self.morsels.remove(id));
                let reply = Reply::Entries(morsel.into_iter().cycle().take(copies).collect());
                self.late = Some((now.steady + 1_800, answer(reply)));
            }
            _ => {}
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.said.pop_front()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// The one honest source has a long list, all of it claimed by liars. So it is searched only now and then.
#[track_caller]
fn catches_up_beside_misers(repeats: bool) {
    let balances = [100; MISERS as usize * (KEPT_BACK + MORSELS)];
    let mut cluster = Cluster::new(Founding::new(VALIDATORS, &balances, Parameters::default()));
    let founding = cluster.founding.clone();
    let quorum = founding.network.quorum() as ValidatorId;
    (FOLLOWER + 1..quorum).for_each(|id| cluster.crash(id));

    let mut senders = 0..balances.len();
    let mut needed = Vec::new();
    for liar in quorum..quorum + MISERS {
        let mut certified = |sender| {
            let transfer = founding.transfer(sender, 0, sender, 1);
            let batch = cluster.batch(&[transfer]).batch;
            let header = batch.header();
            let votes = (0..quorum).map(|id| founding.blind_vote(id, &header));
            let votes = votes.collect();
            let entry = Entry::Batch(batch, Certificate { header, votes });
            (sender, entry.id(&founding.network), entry)
        };
        let own = senders.by_ref().take(KEPT_BACK + MORSELS);
        let mut entries: Vec<_> = own.map(&mut certified).collect();
        let listed = entries.iter().map(|&(_, id, _)| id).collect();
        needed.extend(entries.drain(..KEPT_BACK));
        cluster.wrap(liar, |inner| {
            Box::new(Miser {
                inner,
                listed,
                morsels: (entries.into_iter().map(|(_, id, entry)| (id, entry))).collect(),
                repeats,
                late: None,
                said: VecDeque::new(),
            })
        });
    }

    cluster.run(4_000);
    for (_, _, entry) in &needed {
        cluster.tell(cluster.client(), [SOURCE], Request::Deliver(entry.clone()));
    }
    cluster.run(10_000);
    let is_lacking = |&&(sender, ..): &&(usize, _, _)| cluster.account(FOLLOWER, sender).next == 0;
    let lacking = needed.iter().filter(is_lacking).count();
    assert_eq!(lacking, 0, "of {} entries", needed.len());
}

#[test]
fn what_they_keep_back_is_soon_asked_of_an_honest_peer() {
    catches_up_beside_misers(false);
}

#[test]
fn copies_of_one_entry_do_not_pass_for_a_whole_answer() {
    catches_up_beside_misers(true);
}
