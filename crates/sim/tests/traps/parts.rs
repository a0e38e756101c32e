//! A liar can vary its own vote, and so certify one long batch in thousands of parts (L2).

use super::{
    extending::{Counted, restore_of},
    *,
};
use lantern_protocol::{
    Certificate, Entry, Listing, MAX_RUN, Shortfall, Vote, encode,
    wire::{Delivery, Reply, Request},
};
use lantern_validator_rules::{Effect, Input, Machine, Record, Time, Validator};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

fn founded(checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[1 << 20; 2], parameters));
    cluster.corrupt(LIAR, None);
    cluster.crash(LIAR);
    scatter(&mut cluster);
    cluster
}

/// Gives validator 0 the last `count` parts of a longest run. Each certifies one transfer more than the one before.
fn deliver_parts(cluster: &mut Cluster, count: usize) -> Vec<Entry> {
    let founding = cluster.founding.clone();
    let pay = |sequence| founding.transfer(ALICE, sequence, ALICE, 1);
    let run: Vec<_> = (0..MAX_RUN as u64).map(pay).collect();
    let batch = cluster.batch(&run).batch;
    let header = batch.header();
    let honest = [0, 1].map(|id| founding.blind_vote(id, &header));
    let part = |accepted| {
        let short = vec![Shortfall { run: 0, accepted }];
        let own = Vote::new(&founding.network, LIAR, &founding.keys[3], &header, short);
        let votes = honest.iter().cloned().chain([own]).collect();
        Entry::Batch(batch.clone(), Certificate { header, votes })
    };
    let parts: Vec<_> = ((MAX_RUN - count) as u16..MAX_RUN as u16)
        .map(part)
        .collect();
    for part in &parts {
        cluster.tell(cluster.client(), [0], Request::Deliver(part.clone()));
        cluster.run(5);
    }
    cluster.run(100);
    assert_eq!(cluster.account(0, ALICE).next, MAX_RUN as u64 - 1);
    parts
}

#[test]
fn an_answer_holds_a_batch_once_but_only_for_whoever_can_read_that() {
    let mut cluster = founded(1 << 30);
    let parts = deliver_parts(&mut cluster, 64);
    let network = cluster.founding.network.clone();
    let ids: Vec<_> = parts.iter().map(|part| part.id(&network)).collect();

    let whole = cluster.ask(0, Request::Fetch(ids.clone()));
    assert!(whole == Some(Reply::Entries(parts[..5].to_vec())));

    let heard = super::listener::overhear(&mut cluster);
    cluster.mend(LIAR, 0);
    let id = cluster.tell(LIAR, [0], Request::Fetch(ids));
    cluster.run(100);
    let shared = heard.reply_to(id).unwrap();
    assert!(encode(&shared).len() < 2 * encode(&parts[0]).len());
    assert!(shared == Reply::SharedEntries(parts));
}

/// Bug Z16. A restart goes over all that each part certifies, and only a checkpoint ends that.
#[test]
fn a_checkpoint_falls_due_by_what_a_replay_of_the_parts_would_take() {
    for (count, restarts) in [(1, true), (64, false), (64, true)] {
        let mut cluster = founded(2 << 20);
        let parts = deliver_parts(&mut cluster, count);
        assert!(cluster.needed_bytes(0) < 1 << 19);
        if restarts {
            cluster.crash(0);
            cluster.start(0);
        }
        // The others need only one part.
        for id in [1, 2] {
            let last = Request::Deliver(parts[count - 1].clone());
            cluster.tell(cluster.client(), [id], last);
        }
        cluster.run(100);
        cluster.heal();
        let has_checkpoint = |cluster: &Cluster| cluster.validator(0).snapshot().is_some();
        assert_eq!(cluster.run_until(30_000, has_checkpoint), count > 1);
    }
}

/// Z16's twin. A start also reads the log before its checkpoint, so as to serve recent receipts.
#[test]
fn a_start_goes_over_only_so_many_old_parts() {
    let mut cluster = founded(1 << 30);
    deliver_parts(&mut cluster, 2);
    let disk = Counted::of(&cluster, 0);
    let (index, part) = disk.find(|record| matches!(record, Record::Certified(..)));
    let (at, whole) = disk.find(|record| record.batch().is_some());

    // Its batch has not been seen, so each part that is gone over takes a read.
    let mut restore = restore_of(&cluster, 0);
    (0..300).for_each(|_| restore.recall(index, part.clone(), &disk));
    assert_eq!(disk.reads(), 256);

    // Each batch makes room for a few more.
    restore.recall(at + 1_000, whole, &disk);
    (0..20).for_each(|_| restore.recall(index, part.clone(), &disk));
    assert_eq!(disk.reads(), 256 + 8);
}

/// Settles the first `count` of the run of [`deliver_parts`] at validator 1, by another batch.
fn settle_apart(cluster: &mut Cluster, count: usize) {
    let founding = cluster.founding.clone();
    let pay = |sequence| founding.transfer(ALICE, sequence, ALICE, 1);
    let run: Vec<_> = (0..count as u64).map(pay).collect();
    let batch = cluster.batch(&run).batch;
    let header = batch.header();
    let votes = [0, 1, LIAR]
        .map(|id| founding.blind_vote(id, &header))
        .into();
    let entry = Entry::Batch(batch, Certificate { header, votes });
    cluster.tell(cluster.client(), [1], Request::Deliver(entry));
    cluster.run(100);
    assert_eq!(cluster.account(1, ALICE).next, count as u64);
}

/// Lists entries by their ids alone, so that a follower cannot pass over those with no news. It counts the parts that it sends.
struct HidesSets(Box<dyn Machine>, Arc<AtomicUsize>);

impl Machine for HidesSets {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.0.poll()?;
        if let Effect::Reply(_, answer) = &mut effect {
            match &mut answer.reply {
                Reply::Page(page) => (page.entries.iter_mut())
                    .for_each(|(_, listing)| *listing = Listing::Id(listing.id())),
                Reply::SharedEntries(entries) => {
                    let is_part = |entry: &&Entry| entry.transfers().len() == MAX_RUN;
                    let parts = entries.iter().filter(is_part).count();
                    self.1.fetch_add(parts, Relaxed);
                }
                _ => {}
            }
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Lets validator 1 follow validator 0, which now lies in that way.
fn follow_blindly(cluster: &mut Cluster) -> Arc<AtomicUsize> {
    let sent = Arc::<AtomicUsize>::default();
    cluster.wrap(0, |honest| Box::new(HidesSets(honest, sent.clone())));
    cluster.mend(0, 1);
    sent
}

fn has_all_parts(cluster: &Cluster) -> bool {
    cluster.account(1, ALICE).next == MAX_RUN as u64 - 1
}

/// An answer is cut short once 8 MiB of it held no news. What follows must still come.
#[test]
fn news_behind_many_parts_with_none_is_still_fetched() {
    let mut cluster = founded(1 << 30);
    // These come first in its feed, and earn it a wide window.
    for sequence in 0..60 {
        let batch = cluster.batch(&[cluster.founding.transfer(BOB, sequence, BOB, 1)]);
        let header = batch.batch.header();
        let votes = [0, 1, LIAR].map(|id| cluster.founding.blind_vote(id, &header));
        let votes = votes.into();
        let entry = Entry::Batch(batch.batch, Certificate { header, votes });
        cluster.tell(cluster.client(), [0], Request::Deliver(entry));
        cluster.run(5);
    }
    deliver_parts(&mut cluster, 64);
    settle_apart(&mut cluster, MAX_RUN - 4);
    let sent = follow_blindly(&mut cluster);
    assert!(cluster.run_until(5_000, has_all_parts));
    assert!(sent.load(Relaxed) > 64, "no answer was cut short");
}

/// Sends these entries in place of every page.
struct Repeats(Box<dyn Machine>, Vec<Entry>);

impl Machine for Repeats {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.0.poll()?;
        if let Effect::Reply(_, answer) = &mut effect
            && matches!(answer.reply, Reply::Page(_))
        {
            answer.reply = Reply::Entries(self.1.clone());
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Bug Z180.
#[test]
fn entries_that_nobody_asked_for_are_not_logged() {
    let mut cluster = founded(1 << 30);
    let payment = cluster.founding.transfer(BOB, 0, BOB, 1);
    let signed = cluster.batch(&[payment]);
    let header = signed.batch.header();
    let votes = [0, 2, LIAR].map(|id| cluster.founding.blind_vote(id, &header));
    let votes = votes.into();
    let receipt = Cluster::receipt(&signed, 0, &Certificate { header, votes });
    let entry = Entry::from(receipt);
    cluster.wrap(0, |honest| {
        Box::new(Repeats(honest, vec![entry.clone(); 20]))
    });
    cluster.mend(0, 1);

    let before = cluster.needed_bytes(1);
    cluster.run(3_000);
    assert_eq!(cluster.needed_bytes(1), before);

    let delivery = cluster.ask(1, Request::Deliver(entry));
    assert!(delivery == Some(Reply::Delivered(Delivery::Settled)));
}
