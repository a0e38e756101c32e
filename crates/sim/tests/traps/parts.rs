//! A liar can vary its own vote, and so certify one long batch in thousands of parts (L2).

use super::{
    extending::{Counted, restore_of},
    *,
};
use lantern_core::validator::Record;
use lantern_protocol::{
    Certificate, Entry, MAX_RUN, Shortfall, Vote, encode,
    wire::{Reply, Request, SHARE_BATCHES},
};

fn founded(checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[1 << 20], parameters));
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
    let mut ids: Vec<_> = parts.iter().map(|part| part.id(&network)).collect();

    let whole = cluster.ask(0, Request::Fetch(ids.clone()));
    assert!(whole == Some(Reply::Entries(parts[..5].to_vec())));

    ids.push(SHARE_BATCHES);
    let shared = cluster.ask(0, Request::Fetch(ids)).unwrap();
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
