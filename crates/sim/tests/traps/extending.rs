//! A long receipt is logged as what it adds to a shorter one. It must survive all that a whole one does, and cost no more to read.

use super::*;
use lantern_protocol::{
    Certificate, Digest, MAX_RUN, SignedBatch, decode,
    wire::{Delivery, Reply, Request},
};
use lantern_sim::MemoryDisk;
use lantern_validator_rules::{Disk, Identity, Record, Restore, Snapshot};
use std::cell::Cell;

fn founded(checkpoint_bytes: u64) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: 3_000,
        checkpoint_bytes,
        ..Default::default()
    };
    Cluster::new(Founding::new(4, &[1 << 20, 100], parameters))
}

/// Alice's first `length` transfers. They are certified by hand, so that nobody has a lock to finish.
fn certified_run(cluster: &mut Cluster, length: usize) -> (SignedBatch, Certificate) {
    let pay = |sequence| cluster.founding.transfer(ALICE, sequence, ALICE, 1);
    let batch = cluster.batch(&(0..length as u64).map(pay).collect::<Vec<_>>());
    let header = batch.batch.header();
    let votes = [0, 1, 3].map(|id| cluster.founding.blind_vote(id, &header));
    let votes = votes.into();
    cluster.run(1);
    (batch, Certificate { header, votes })
}

/// Delivers each receipt of a run to validator 2.
fn trickle(cluster: &mut Cluster, length: usize) {
    let (batch, certificate) = certified_run(cluster, length);
    for leaf in 0..length {
        let receipt = Cluster::receipt(&batch, leaf, &certificate);
        while cluster.deliver(2, receipt.clone()).is_err() {
            cluster.run(1_000);
        }
    }
}

/// Bug Z11. A restart makes each receipt whole again, and a peer that lags fetches each whole. Only a checkpoint ends that.
#[test]
fn a_checkpoint_falls_due_by_what_a_replay_would_take_even_across_a_restart() {
    for restarts in [false, true] {
        // Its records take far less than this, and its receipts far more.
        let mut cluster = founded(2 << 20);
        scatter(&mut cluster);
        trickle(&mut cluster, 400);
        assert!(cluster.needed_bytes(2) < 1 << 19);
        if restarts {
            cluster.crash(2);
            cluster.start(2);
        }
        // The others need only one receipt.
        let (batch, certificate) = certified_run(&mut cluster, 400);
        for id in [0, 1, 3] {
            let last = Cluster::receipt(&batch, 399, &certificate);
            cluster.deliver(id, last).unwrap();
        }
        cluster.heal();
        let has_checkpoint = |cluster: &Cluster| cluster.validator(2).snapshot().is_some();
        assert!(
            cluster.run_until(60_000, has_checkpoint),
            "every restart will replay the run by its square"
        );
    }
}

/// Power cuts before and after syncs, partitions, checkpoints and installs, while a run arrives in uneven steps from two batches.
#[test]
fn no_receipt_that_was_acknowledged_is_lost_to_a_power_cut_or_an_install() {
    const RUN: usize = 160;
    let mut installs = 0;
    for seed in 0..12 {
        let roll = |nth: usize, sides: u8| {
            Digest::of(&[&u64::to_le_bytes(seed), &nth.to_le_bytes(), &[sides]]).0[0] % sides
        };
        let mut cluster = founded([6_000, 60_000, 600_000][seed as usize % 3]);
        cluster.conditions.sync = 20;
        let runs = [(); 2].map(|()| certified_run(&mut cluster, RUN));
        let mut settled = 0;
        for leaf in (0..RUN).filter(|&leaf| roll(leaf, 4) > 0) {
            let (batch, certificate) = &runs[usize::from(roll(leaf, 5) == 0)];
            let receipt = Cluster::receipt(batch, leaf, certificate);
            let deliver = Request::Deliver(receipt.clone().into());
            match roll(leaf, 25) {
                0..3 => {
                    cluster.tell(cluster.client(), [2], deliver);
                    cluster.run(roll(leaf, 30).into());
                    cluster.crash(2);
                    cluster.start(2);
                    assert!(cluster.account(2, ALICE).next >= settled, "seed {seed}");
                }
                3 => cluster.isolate(2),
                4 => cluster.heal(),
                // The others go on without it, and prune what it lacks.
                5 if seed % 3 == 0 => {
                    cluster.isolate(2);
                    cluster.deliver(2, receipt).ok();
                    prune(&mut cluster, &[0, 1, 3], 2);
                    cluster.heal();
                    cluster.run(roll(leaf, 30) as u64 * 100);
                }
                _ => {
                    let is_news = cluster.account(2, ALICE).next <= leaf as u64;
                    if cluster.deliver(2, receipt.clone()) == Ok(Delivery::Settled) && is_news {
                        settled = leaf as u64 + 1;
                        // An install reloads the validator, which drops what it was asked.
                        let ask = Request::Receipt(receipt.transfer().slot(), cluster.lineup());
                        let shown = cluster.ask(2, ask.clone()).or_else(|| cluster.ask(2, ask));
                        assert!(
                            matches!(&shown, Some(Reply::Receipt(shown)) if **shown == receipt),
                            "seed {seed}, leaf {leaf}: {shown:?}"
                        );
                    }
                    cluster.run(150);
                }
            }
        }

        // Peers get all of it from that feed.
        cluster.heal();
        let agree = |cluster: &Cluster| {
            let accounts = [0, 1, 2].map(|id| cluster.account(id, ALICE));
            accounts[0].next >= settled && accounts.iter().all(|one| *one == accounts[0])
        };
        assert!(cluster.run_until(120_000, agree), "seed {seed}");
        installs += cluster.count(2, Event::Installing);
        assert_eq!(cluster.violations(), [""; 0], "seed {seed}");
    }
    assert!(installs > 0);
}

/// Counts the records that are read from it.
pub struct Counted<'a>(&'a MemoryDisk, Cell<usize>);

impl<'a> Counted<'a> {
    pub fn of(cluster: &'a Cluster, validator: ValidatorId) -> Self {
        Self(cluster.disk(validator), Cell::new(0))
    }

    pub fn reads(&self) -> usize {
        self.1.get()
    }

    /// The first record that is `wanted`, and its index. This counts no read.
    pub fn find(&self, wanted: impl Fn(&Record) -> bool) -> (u64, Record) {
        let read = |index| Some((index, decode(&self.0.record(index)?).ok()?));
        let mut records = (0..self.0.end()).filter_map(read);
        records.find(|(_, record)| wanted(record)).unwrap()
    }
}

pub fn restore_of(cluster: &Cluster, me: ValidatorId) -> Restore {
    let identity = Identity {
        network: cluster.founding.network.clone(),
        me,
        key: cluster.founding.keys[usize::from(me)].clone(),
        entropy: [0; 32],
        parked_bytes: 0,
        memory_bytes: 0,
    };
    Restore::new(identity, None)
}

impl Disk for Counted<'_> {
    fn first(&self) -> u64 {
        self.0.first()
    }
    fn record(&self, index: u64) -> Option<Vec<u8>> {
        self.1.set(self.1.get() + 1);
        self.0.record(index)
    }
    fn blob(&self, name: &Digest) -> Option<Vec<u8>> {
        self.0.blob(name)
    }
    fn put_blob(&self, _: &Digest, _: &[u8]) {}
    fn sync_blobs(&self) {}
    fn retain_blobs(&self, _: &[Digest]) {}
    fn set_snapshot(&self, _: &Snapshot) {}
}

/// Z11's twin. A start also reads the log before its checkpoint, so as to serve recent receipts.
#[test]
fn a_start_makes_only_so_many_old_receipts_whole() {
    let mut cluster = founded(u64::MAX / 1_000);
    scatter(&mut cluster);
    let (batch, certificate) = certified_run(&mut cluster, MAX_RUN);
    for leaf in [MAX_RUN - 2, MAX_RUN - 1] {
        let receipt = Cluster::receipt(&batch, leaf, &certificate);
        cluster.deliver(2, receipt).unwrap();
    }
    let disk = Counted::of(&cluster, 2);
    let (index, record) = disk.find(|record| matches!(record, Record::Extends(_)));
    let mut restore = restore_of(&cluster, 2);
    (0..800).for_each(|_| restore.recall(index, record.clone(), &disk));

    // Each takes one read, and between 100 and 256 bytes for each transfer. So 256 MiB are under 656.
    let made_whole = disk.reads();
    assert!((256..656).contains(&made_whole), "{made_whole}");
}
