//! Byzantine peers answer every fetch in part: they send a morsel of news, and keep back what the follower needs.

use lantern_protocol::{
    Certificate, Entry, EntryId, Listing, Millis, Parameters, Position, Shortfall, ValidatorId,
    Vote,
    wire::{Page, Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::collections::{BTreeMap, VecDeque};

const VALIDATORS: usize = 100;
const SOURCE: ValidatorId = 0;
const FOLLOWER: ValidatorId = 1;

/// One fewer than the narrowest fetch asks for.
const KEPT_BACK: usize = 3;
const MORSELS: usize = 20;

/// With more, their fetches would fill every place, and no list would be searched in vain.
const MISERS: ValidatorId = 20;

/// How a miser answers a fetch.
#[derive(Clone, Copy)]
enum Answer {
    OneMorsel,
    Copies,
    Whole,
}

/// It sends the follower morsels, just before each fetch times out.
struct Miser {
    inner: Box<dyn Machine>,
    /// What it has yet to list. A page is due at first, and after each fetch.
    pages: VecDeque<Vec<Listing>>,
    is_page_due: bool,
    morsels: BTreeMap<EntryId, Entry>,
    answer: Answer,
    late: Option<(Millis, Effect)>,
    said: VecDeque<Effect>,
}

impl Miser {
    fn take_over(
        cluster: &mut Cluster,
        liar: ValidatorId,
        pages: VecDeque<Vec<Listing>>,
        morsels: BTreeMap<EntryId, Entry>,
        answer: Answer,
    ) {
        cluster.wrap(liar, |inner| {
            Box::new(Self {
                inner,
                pages,
                is_page_due: true,
                morsels,
                answer,
                late: None,
                said: VecDeque::new(),
            })
        });
    }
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
                let is_due = std::mem::take(&mut self.is_page_due);
                let listings = self.pages.pop_front_if(|_| is_due).unwrap_or_default();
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
                self.is_page_due = true;
                let mut asked = ids.iter().filter_map(|id| self.morsels.remove(id));
                let reply = Reply::Entries(match self.answer {
                    Answer::OneMorsel => asked.take(1).collect(),
                    Answer::Copies => asked.next().into_iter().cycle().take(ids.len()).collect(),
                    Answer::Whole => asked.collect(),
                });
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

/// Of the honest validators, only the source and the follower run.
fn cluster() -> Cluster {
    let balances = [100; MISERS as usize * (KEPT_BACK + MORSELS)];
    let mut cluster = Cluster::new(Founding::new(VALIDATORS, &balances, Parameters::default()));
    let quorum = cluster.founding.network.quorum() as ValidatorId;
    (FOLLOWER + 1..quorum).for_each(|id| cluster.crash(id));
    cluster
}

/// The one honest source has a long list, all of it claimed by liars. So it is searched only now and then.
#[track_caller]
fn catches_up_from_the_source(cluster: &mut Cluster, needed: &[Entry]) {
    cluster.run(4_000);
    for entry in needed {
        cluster.tell(cluster.client(), [SOURCE], Request::Deliver(entry.clone()));
    }
    cluster.run(10_000);
    let is_lacking = |entry: &&Entry| {
        let last = entry.transfers().last().unwrap();
        let account = cluster.validator(FOLLOWER).look(&last.sender).account;
        account.unwrap_or_default().next <= last.sequence
    };
    let lacking = needed.iter().filter(is_lacking).count();
    assert_eq!(lacking, 0, "of {} entries", needed.len());
}

/// Each lists what it keeps back, and then its morsels.
#[track_caller]
fn catches_up_beside_misers(answer: Answer) {
    let mut cluster = cluster();
    let founding = cluster.founding.clone();
    let quorum = founding.network.quorum() as ValidatorId;
    let mut senders = 0..;
    let mut needed = Vec::new();
    for liar in quorum..quorum + MISERS {
        let mut certified = |sender| {
            let transfer = founding.transfer(sender, 0, sender, 1);
            let batch = cluster.batch(&[transfer]).batch;
            let header = batch.header();
            let votes = (0..quorum).map(|id| founding.blind_vote(id, &header));
            let votes = votes.collect();
            let entry = Entry::Batch(batch, Certificate { header, votes });
            (entry.id(&founding.network), entry)
        };
        let own = senders.by_ref().take(KEPT_BACK + MORSELS);
        let mut entries: Vec<_> = own.map(&mut certified).collect();
        let page = entries.iter().map(|&(id, _)| Listing::Id(id)).collect();
        needed.extend(entries.drain(..KEPT_BACK).map(|(_, entry)| entry));
        let morsels = entries.into_iter().collect();
        Miser::take_over(&mut cluster, liar, [page].into(), morsels, answer);
    }
    catches_up_from_the_source(&mut cluster, &needed);
}

#[test]
fn what_they_keep_back_is_soon_asked_of_an_honest_peer() {
    catches_up_beside_misers(Answer::OneMorsel);
}

#[test]
fn copies_of_one_entry_do_not_pass_for_a_whole_answer() {
    catches_up_beside_misers(Answer::Copies);
}

/// A fetch claims its entries' batches too. Each morsel is a whole answer here, and certifies one transfer more of a batch.
#[test]
fn liars_cannot_keep_a_batch_back_by_certifying_it_bit_by_bit() {
    let mut cluster = cluster();
    let founding = cluster.founding.clone();
    let network = &founding.network;
    let quorum = network.quorum() as ValidatorId;
    let mut senders = 0..;
    let mut needed = Vec::new();
    for liar in quorum..quorum + MISERS {
        let mut pages = vec![Vec::new(); MORSELS];
        let mut morsels = BTreeMap::new();
        for sender in senders.by_ref().take(KEPT_BACK) {
            let run =
                (0..=MORSELS as u64).map(|sequence| founding.transfer(sender, sequence, sender, 1));
            let batch = cluster.batch(&run.collect::<Vec<_>>()).batch;
            let header = batch.header();
            let others: Vec<_> = (1..quorum)
                .map(|id| founding.blind_vote(id, &header))
                .collect();
            let entry = |shortfalls| {
                let key = &founding.keys[usize::from(liar)];
                let own = Vote::new(network, liar, key, &header, shortfalls);
                let votes = others.iter().cloned().chain([own]).collect();
                Entry::Batch(batch.clone(), Certificate { header, votes })
            };
            needed.push(entry(Vec::new()));
            for (page, accepted) in pages.iter_mut().zip(1..) {
                let morsel = entry(vec![Shortfall { run: 0, accepted }]);
                page.push(morsel.listing(network));
                morsels.insert(morsel.id(network), morsel);
            }
        }
        Miser::take_over(&mut cluster, liar, pages.into(), morsels, Answer::Whole);
    }
    catches_up_from_the_source(&mut cluster, &needed);
}

/// Every liar lists all that the follower needs, and sends nothing. Whenever one's claim ends, another is ready.
#[test]
fn liars_cannot_keep_entries_back_by_claiming_them_in_turn() {
    [24, 40, 60, 100].into_iter().for_each(claim_in_turn);
}

fn claim_in_turn(entries: usize) {
    let mut cluster = cluster();
    let founding = cluster.founding.clone();
    let quorum = founding.network.quorum() as ValidatorId;
    let certified = |sender| {
        let batch = cluster
            .batch(&[founding.transfer(sender, 0, sender, 1)])
            .batch;
        let header = batch.header();
        let votes = (0..quorum).map(|id| founding.blind_vote(id, &header));
        let votes = votes.collect();
        Entry::Batch(batch, Certificate { header, votes })
    };
    let needed: Vec<_> = (0..entries).map(certified).collect();
    let page: Vec<_> = (needed.iter())
        .map(|entry| entry.listing(&founding.network))
        .collect();
    for liar in quorum..VALIDATORS as ValidatorId {
        let pages = vec![page.clone(); MORSELS].into();
        Miser::take_over(&mut cluster, liar, pages, BTreeMap::new(), Answer::Whole);
    }
    catches_up_from_the_source(&mut cluster, &needed);
}
