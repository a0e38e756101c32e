//! Installing a checkpoint costs as few votes as it can, and happens once.

use lantern_protocol::{
    Entry, Parameters, Position, ValidatorId,
    wire::{Reply, Request, RequestError},
};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::{Disk, DiskPressure, Effect, Event, Input, Machine, Time, Validator};

const ALL: [ValidatorId; 4] = [0, 1, 2, 3];
const OTHERS: [ValidatorId; 3] = [0, 1, 2];
const TURN: u64 = 3_000;

fn cluster(accounts: usize) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: 6_000,
        chunk_accounts: 50,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &vec![100; accounts], parameters));
    // As in earnest, there is older log to follow from.
    cluster.conditions.pruning = None;
    cluster
}

fn pay(cluster: &mut Cluster, voters: &[ValidatorId]) {
    let next = cluster.account(voters[0], 0).next;
    cluster.pay(cluster.founding.transfer(0, next, 0, 1), voters);
    cluster.run(300);
}

fn make_checkpoints(cluster: &mut Cluster, voters: &[ValidatorId], count: u64) {
    let goal = cluster.count(0, Event::Checkpointed) + count;
    while cluster.count(0, Event::Checkpointed) < goal {
        pay(cluster, voters);
    }
}

/// Validator 3 is current, but has signed no cut, and has just begun to fetch a checkpoint.
fn overgrown(mut cluster: Cluster) -> Cluster {
    // It settles everything, but its clock makes every cut seem stale.
    while cluster.count(3, Event::Installing) == 0 {
        assert!(cluster.now() < 600_000, "its log outgrows the limit");
        if cluster.now() % TURN > TURN - 400 {
            cluster.skew(3, 9_000);
        } else if cluster.now() % TURN > 1_200 {
            cluster.skew(3, 0);
        }
        pay(&mut cluster, &ALL);
    }
    cluster.skew(3, 0);
    cluster
}

#[test]
fn one_missed_checkpoint_costs_no_download_though_each_turn_logs_many_checkpoints_worth() {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: 500,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; 200], parameters));
    cluster.conditions.pruning = None;
    make_checkpoints(&mut cluster, &ALL, 2);
    let before = cluster.count(0, Event::Checkpointed);

    let cluster = overgrown(cluster);
    assert!(cluster.count(0, Event::Checkpointed) > before + 1);
}

#[test]
fn a_validator_that_only_missed_checkpoints_never_stops_voting_and_leaves_no_gap() {
    let mut cluster = overgrown(cluster(200));
    while cluster.count(3, Event::Rebased) == 0 {
        assert_eq!(cluster.count(3, Event::Installed), 0);
        pay(&mut cluster, &ALL);
    }
    assert!(cluster.validator(3).snapshot().unwrap().covered > cluster.disk(3).end() / 2);
    let Some(Reply::Export(page)) = cluster.ask(3, Request::Export(Position::default())) else {
        panic!()
    };
    assert!(!page.gap);

    let settled = cluster.validator(3).status().settled;
    cluster.crash(3);
    cluster.start(3);
    assert_eq!(cluster.validator(3).status().settled, settled);
    assert_eq!(cluster.violations(), [""; 0]);
}

/// Validator 3 has missed many checkpoints, and has just begun to fetch the last.
fn far_behind(mut cluster: Cluster) -> Cluster {
    (0..5).for_each(|_| pay(&mut cluster, &ALL));
    cluster.isolate(3);
    make_checkpoints(&mut cluster, &OTHERS, 6);
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.count(3, Event::Installing) > 0));
    cluster
}

#[test]
fn it_votes_as_soon_as_it_has_reloaded_and_replays_none_of_what_the_checkpoint_holds() {
    let mut cluster = far_behind(cluster(200));
    let end = cluster.disk(3).end();
    assert!(cluster.run_until(60_000, |cluster| cluster.count(3, Event::Installed) > 0));
    cluster.isolate(3);
    cluster.run(100);
    assert!(
        cluster.validator(3).snapshot().unwrap().covered >= end && cluster.disk(3).first() == 0
    );
    pay(&mut cluster, &[3, 0, 1]);
}

#[test]
fn a_checkpoint_that_is_made_during_an_install_causes_no_second_one() {
    // With so many accounts, one checkpoint's worth of transfers is quicker to get from the feeds.
    let mut cluster = far_behind(cluster(1_000));
    assert!(cluster.run_until(60_000, |cluster| cluster.count(3, Event::Installed) > 0));
    cluster.isolate(3);
    make_checkpoints(&mut cluster, &OTHERS, 1);
    cluster.heal();
    assert!(cluster.run_until(60_000, |cluster| cluster.account(3, 0)
        == cluster.account(0, 0)));
    assert_eq!(cluster.count(3, Event::Installing), 1);
}

#[test]
fn with_a_full_disk_it_takes_in_nothing_until_it_has_installed_a_checkpoint() {
    let mut cluster = cluster(200);
    (0..3).for_each(|_| pay(&mut cluster, &ALL));
    cluster.cramp(3, DiskPressure::Full);
    let receipt = cluster.pay(cluster.founding.transfer(1, 0, 1, 1), &OTHERS);
    assert_eq!(cluster.deliver(3, receipt), Err(RequestError::Busy));
    while cluster.count(3, Event::Installed) == 0 {
        assert!(cluster.now() < 60_000 && cluster.validator(3).status().settled == 3);
        pay(&mut cluster, &OTHERS);
    }
    assert!(cluster.run_until(10_000, |cluster| cluster.account(3, 0)
        == cluster.account(0, 0)));
    pay(&mut cluster, &[3, 0, 1]);
}

/// Z1092. Each would add to a log that cannot be pruned.
#[test]
fn while_its_full_disk_waits_for_a_vault_it_takes_no_checkpoint() {
    let mut cluster = cluster(200);
    (0..3).for_each(|_| pay(&mut cluster, &ALL));
    cluster.cramp(3, DiskPressure::Full);
    cluster.await_vault(3, true);
    cluster.run(8 * TURN);
    make_checkpoints(&mut cluster, &OTHERS, 3);
    assert_eq!(cluster.validator(3).status().checkpoint, 0);

    cluster.await_vault(3, false);
    assert!(cluster.run_until(20_000, |cluster| cluster.count(3, Event::Installed) > 0));
}

#[test]
fn one_peer_that_has_pruned_does_not_make_a_restart_fetch_a_checkpoint() {
    let mut cluster = cluster(1_000);
    cluster.crash(3);
    make_checkpoints(&mut cluster, &OTHERS, 1);
    // After a restart, a feed begins at the checkpoint.
    cluster.crash(2);
    cluster.start(2);
    cluster.run(200);
    cluster.start(3);
    assert!(cluster.run_until(5_000, |cluster| cluster.is_voting(3)));
    assert_eq!(cluster.count(3, Event::Installing), 0);
}

#[test]
fn after_a_long_fetch_it_signs_the_next_cut_and_does_not_fetch_again() {
    let mut cluster = cluster(200);
    cluster.conditions.job = 150;
    let mut cluster = overgrown(cluster);

    // It has every chunk, and is slow to sift them.
    let has_all = |cluster: &Cluster| {
        cluster
            .validator(3)
            .status()
            .fetching
            .is_some_and(|chunks| chunks.0 == chunks.1 && chunks.0 > 0)
    };
    assert!(cluster.run_until(1_000, has_all));
    cluster.stall_jobs(3, 20_000);
    while cluster.count(3, Event::Checkpointed) == 0 {
        assert!(cluster.now() < 120_000);
        pay(&mut cluster, &ALL);
    }
    assert_eq!(cluster.count(3, Event::Installing), 1);
}

/// The ledger is compared with the checkpoint before the log is read. A parked transfer that settles between the
/// two looks like part of the checkpoint, and is no longer parked when parked transfers are logged again.
#[test]
fn a_parked_transfer_that_settles_at_any_moment_of_an_install_is_kept() {
    // Shorter than a job and its report, so that no step of the install is skipped.
    for delay in (0..).step_by(15) {
        let mut cluster = cluster(100);
        // Honest voters would soon supply the predecessor, so these certificates have none of them.
        let [first, second] = [0, 1].map(|sequence| {
            let batch = cluster.batch(&[cluster.founding.transfer(1, sequence, 2, 10)]);
            Cluster::receipt(&batch, 0, &cluster.collect(&batch, &[], &OTHERS))
        });
        cluster.deliver(3, second).unwrap();
        let mut cluster = far_behind(cluster);
        cluster.conditions.job = 40;

        // Once it has every chunk it needs no peer, and none can give back what it drops.
        let has_all = |cluster: &Cluster| {
            cluster
                .validator(3)
                .status()
                .fetching
                .is_some_and(|(has, chunks)| has == chunks && has > 0)
        };
        assert!(cluster.run_until(10_000, has_all));
        cluster.isolate(3);
        cluster.run(delay);
        if cluster.validator(3).snapshot().is_some() {
            return assert!(delay > 60, "the install took several steps");
        }

        cluster.tell(cluster.client(), [3], Request::Deliver(first.into()));
        cluster.run(5);
        let settled = cluster.account(3, 1).next;

        assert!(cluster.run_until(10_000, |cluster| cluster.count(3, Event::Installed) > 0));
        cluster.run(100);
        assert!(
            cluster.account(3, 1).next >= settled,
            "lost, when it settled after {delay} ms"
        );
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

#[test]
fn with_a_full_disk_it_hears_of_a_checkpoint_though_its_lists_of_entries_are_full() {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: 1_500_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100], parameters));
    cluster.cramp(3, DiskPressure::Full);

    while cluster.count(0, Event::Checkpointed) == 0 {
        let next = cluster.account(0, 0).next;
        cluster.pay(cluster.founding.transfer(0, next, 0, 1), &OTHERS);
    }
    assert!(cluster.account(0, 0).next > 2 * lantern_protocol::wire::MAX_PAGE as u64);
    assert!(cluster.run_until(20_000, |cluster| cluster.count(3, Event::Installed) > 0));
}

/// Exports no entry, and either says that there are none, or always that there are more to come.
struct EmptyExports {
    inner: Box<dyn Machine>,
    drips: bool,
    index: u64,
}

impl Machine for EmptyExports {
    fn handle(&mut self, now: Time, input: Input) {
        self.inner.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.inner.poll()?;
        if let Effect::Reply(_, answer) = &mut effect
            && let Reply::Export(page) = &mut answer.reply
        {
            page.entries.clear();
            if self.drips {
                self.index += 1;
                (page.until.index, page.end.index) = (self.index, u64::MAX);
            }
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

#[test]
fn no_liar_keeps_an_archive_from_its_receipts_nor_for_ever_from_a_checkpoint() {
    let try_out = |liar, drips, is_pruned: bool| {
        let mut cluster = cluster(20);
        cluster.conditions.archives = true;
        cluster.conditions.pruning = is_pruned.then_some(100);
        cluster.crash(3);
        make_checkpoints(&mut cluster, &OTHERS, 6);
        cluster.run(TURN);
        let index = 0;
        cluster.wrap(liar, |inner| {
            Box::new(EmptyExports {
                inner,
                drips,
                index,
            })
        });

        cluster.conditions.latency = 200;
        cluster.start(3);
        let settled = cluster.validator(0).status().settled;
        let is_back = |it: &Cluster| it.is_voting(3) && it.validator(3).status().settled == settled;
        let limit = if is_pruned && drips { 630_000 } else { 30_000 };
        assert!(
            cluster.run_until(limit, is_back),
            "{liar} {drips} {is_pruned}"
        );
        assert_eq!(cluster.count(3, Event::Installed), u64::from(is_pruned));
    };
    for drips in [false, true] {
        OTHERS
            .into_iter()
            .for_each(|liar| try_out(liar, drips, false));
        try_out(0, drips, true);
    }
}

/// Validator 3 is an archive that has just come back, too late for its receipts. Validator 1 exports for ever.
fn an_archive_returns_to_a_drip() -> Cluster {
    let mut cluster = cluster(20);
    cluster.conditions.archives = true;
    cluster.conditions.pruning = Some(100);
    cluster.crash(3);
    make_checkpoints(&mut cluster, &OTHERS, 6);
    cluster.run(TURN);
    let (drips, index) = (true, 0);
    cluster.wrap(1, |inner| {
        Box::new(EmptyExports {
            inner,
            drips,
            index,
        })
    });
    cluster.start(3);
    cluster
}

fn is_level(cluster: &Cluster) -> bool {
    cluster.is_voting(3) && cluster.account(3, 0) == cluster.account(0, 0)
}

/// The checkpoint that it held back is old by then, and the next must not be held back as long (Z2).
#[test]
fn an_archive_that_waited_in_vain_catches_up_though_payments_go_on() {
    let mut cluster = an_archive_returns_to_a_drip();
    let returned = cluster.now();
    while cluster.count(3, Event::Installed) == 0 {
        assert!(cluster.now() < returned + 30_000, "it stays behind");
        pay(&mut cluster, &OTHERS);
    }
    assert!(cluster.run_until(5_000, is_level), "it stays behind");
    for _ in 0..12 {
        make_checkpoints(&mut cluster, &OTHERS, 1);
        cluster.run(40_000);
        assert!(is_level(&cluster), "it stays behind");
    }
    cluster.run(200_000);
    pay(&mut cluster, &[0, 2, 3]);
}

/// Without the liar's votes, no payment from an account that the archive is behind on has a quorum (Z3).
#[test]
fn a_liar_that_drips_its_log_to_an_archive_stops_no_payment() {
    let mut cluster = an_archive_returns_to_a_drip();
    assert!(
        cluster.run_until(30_000, is_level),
        "the archive cannot vote for that account"
    );
    pay(&mut cluster, &[0, 2, 3]);
}

/// The sequences of account 0 that a validator exports, as often as it does.
fn exported(cluster: &mut Cluster, validator: ValidatorId) -> Vec<u64> {
    let sender = cluster.founding.transfer(0, 0, 0, 1).transfer.sender;
    let (mut from, mut sequences) = (Position::default(), Vec::new());
    loop {
        let Some(Reply::Export(page)) = cluster.ask(validator, Request::Export(from)) else {
            panic!("it exports")
        };
        let transfers = page.entries.iter().flat_map(|entry| entry.transfers());
        let own = transfers.filter(|transfer| transfer.sender == sender);
        sequences.extend(own.map(|transfer| transfer.sequence));
        if page.until == page.end {
            sequences.sort();
            return sequences;
        }
        from = page.until;
    }
}

fn drip_from(cluster: &mut Cluster, liars: std::ops::Range<ValidatorId>) {
    for liar in liars {
        let (drips, index) = (true, 0);
        cluster.wrap(liar, |inner| {
            Box::new(EmptyExports {
                inner,
                drips,
                index,
            })
        });
    }
}

/// Every peer but one drips, which is more than may lie, and that one is out of reach at first. Meanwhile the archive votes,
/// signs checkpoints, is killed, and misses more (Z3).
#[test]
fn an_archive_gets_each_receipt_once_after_it_has_installed_whatever_comes_between() {
    for (size, is_killed) in [(4, false), (4, true), (10, true)] {
        let parameters = Parameters {
            checkpoint_turn_ms: TURN,
            checkpoint_bytes: 6_000,
            ..Default::default()
        };
        let mut cluster = Cluster::new(Founding::new(size, &[100; 20], parameters));
        (cluster.conditions.archives, cluster.conditions.pruning) = (true, None);
        let (holder, archive) = (size as ValidatorId - 2, size as ValidatorId - 1);
        let others = Vec::from_iter(0..archive);
        let is_level =
            |it: &Cluster| it.is_voting(archive) && it.account(archive, 0) == it.account(0, 0);
        cluster.crash(archive);
        make_checkpoints(&mut cluster, &others, 6);
        cluster.run(TURN);
        drip_from(&mut cluster, 0..holder);
        cluster.crash(holder);
        cluster.start(archive);
        assert!(cluster.run_until(30_000, is_level));
        assert_eq!(cluster.count(archive, Event::Installed), 1);
        let without_holder = Vec::from_iter((0..holder).chain([archive]));
        make_checkpoints(&mut cluster, &without_holder, 2);
        assert!(!exported(&mut cluster, archive).contains(&0));

        if is_killed {
            cluster.crash(archive);
        }
        cluster.start(holder);
        if is_killed {
            assert!(cluster.run_until(30_000, |it| it.is_voting(holder)
                && it.account(holder, 0) == it.account(0, 0)));
            make_checkpoints(&mut cluster, &others, 6);
            cluster.start(archive);
            assert!(cluster.run_until(10_000, is_level), "it waited twice");
        }
        cluster.run(13_000 * size as u64);
        let all = Vec::from_iter(0..cluster.account(0, 0).next);
        assert_eq!(exported(&mut cluster, archive), all, "{size} {is_killed}");
        cluster.crash(archive);
        cluster.start(archive);
        assert!(cluster.run_until(10_000, is_level));
        cluster.run(13_000);
        assert_eq!(exported(&mut cluster, archive), all);
        let slot = cluster.founding.transfer(0, 0, 0, 1).transfer.slot();
        let receipt = cluster.look_up(archive, slot);
        assert!(matches!(receipt, Some(Reply::Receipt(_))));
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

/// An archive of four has just been started. Validators 0 and 1 drip, and only 2, which is down, would give it its receipts.
fn an_archive_returns_without_its_holder() -> Cluster {
    an_archive_returns_lacking(0)
}

/// The same, where so many more `senders` have paid once.
fn an_archive_returns_lacking(senders: usize) -> Cluster {
    let parameters = Parameters {
        checkpoint_turn_ms: TURN,
        checkpoint_bytes: 6_000,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &vec![100; 20 + senders], parameters));
    (cluster.conditions.archives, cluster.conditions.pruning) = (true, None);
    cluster.crash(3);
    if senders > 0 {
        let transfer = |sender| cluster.founding.transfer(sender, 0, sender, 1);
        let batch = cluster.batch(&Vec::from_iter((1..=senders).map(transfer)));
        let certificate = cluster.collect(&batch, &[], &OTHERS);
        let entry = Entry::Batch(batch.batch, certificate);
        cluster.tell(cluster.client(), OTHERS, Request::Deliver(entry));
    }
    make_checkpoints(&mut cluster, &OTHERS, 6);
    cluster.run(TURN);
    drip_from(&mut cluster, 0..2);
    cluster.crash(2);
    cluster.start(3);
    cluster
}

/// An indexer exports only the stretch that it skipped, and may have done so before they came (Z21).
#[test]
fn an_archive_lists_its_late_receipts_to_an_indexer() {
    follow_late_receipts(false);
}

/// The network is idle, so its next checkpoint is no larger. They are no longer listed, so the indexer is told to export.
#[test]
fn an_indexer_gets_late_receipts_after_a_checkpoint_of_the_same_size_and_a_restart() {
    follow_late_receipts(true);
}

fn follow_late_receipts(restarts: bool) {
    let mut cluster = an_archive_returns_without_its_holder();
    assert!(cluster.run_until(30_000, is_level));
    let status = cluster.validator(3).status();
    let (from, checkpoint) = (status.position, status.checkpoint);
    let mut all = exported(&mut cluster, 3);
    assert!(!all.contains(&0));
    cluster.start(2);
    cluster.run(60_000);
    if restarts {
        cluster.crash(3);
        cluster.start(3);
        assert!(cluster.run_until(10_000, is_level));
    }

    let Some(Reply::Page(page)) = cluster.ask(3, Request::Follow { from, checkpoint }) else {
        panic!("it lists")
    };
    for (_, listing) in &page.entries {
        let Some(Reply::Entries(entries)) = cluster.ask(3, Request::Fetch(vec![listing.id()]))
        else {
            panic!("it has what it lists")
        };
        all.extend(entries[0].transfers().iter().map(|it| it.sequence));
    }
    if restarts && page.needs > 0 {
        let resumes = page.entries.first().map_or(page.until.index, |it| it.0);
        let mut from = from;
        while from.index < resumes {
            let Some(Reply::Export(page)) = cluster.ask(3, Request::Export(from)) else {
                panic!("it exports")
            };
            let transfers = page.entries.iter().flat_map(|entry| entry.transfers());
            all.extend(transfers.map(|it| it.sequence));
            from = page.until;
        }
    }
    all.sort();
    all.dedup();
    let settled = Vec::from_iter(0..cluster.account(0, 0).next);
    assert_eq!(all, settled, "an indexer misses late receipts");

    // It is told so only once.
    let from = page.until;
    let next = cluster.ask(3, Request::Follow { from, checkpoint });
    assert!(matches!(next, Some(Reply::Page(page)) if page.needs == 0));
}

/// The search must not end while the archive can fetch nothing (Z160).
#[test]
fn an_archive_that_is_cut_off_paused_or_full_as_it_searches_goes_on_afterwards() {
    for fault in 0..3 {
        let mut cluster = an_archive_returns_without_its_holder();
        assert!(cluster.run_until(30_000, is_level));
        cluster.run(1_000);
        match fault {
            0 => cluster.isolate(3),
            1 => cluster.pause(3, LONG_AWAY),
            _ => cluster.cramp(3, DiskPressure::Full),
        }
        cluster.start(2);
        cluster.run(LONG_AWAY);
        cluster.heal();
        cluster.cramp(3, DiskPressure::Normal);
        assert_gets_each_receipt(&mut cluster);
    }
}

/// A peer that is down looks just like a liar that will never answer.
#[test]
fn an_archive_waits_for_the_one_peer_that_has_its_receipts() {
    let mut cluster = an_archive_returns_without_its_holder();
    assert!(cluster.run_until(30_000, is_level));
    cluster.run(LONG_AWAY);
    cluster.start(2);
    assert_gets_each_receipt(&mut cluster);
}

/// Its first few pages of log are lost on the way.
struct LosesExports {
    inner: Box<dyn Machine>,
    losses: u8,
}

impl Machine for LosesExports {
    fn handle(&mut self, now: Time, input: Input) {
        self.inner.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        match self.inner.poll()? {
            Effect::Reply(_, answer)
                if self.losses > 0 && matches!(answer.reply, Reply::Export(_)) =>
            {
                self.losses -= 1;
                self.poll()
            }
            effect => Some(effect),
        }
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// Bug Z161.
#[test]
fn an_archive_gets_its_receipts_from_a_peer_whose_answers_are_lost_three_times() {
    let mut cluster = an_archive_returns_without_its_holder();
    assert!(cluster.run_until(30_000, is_level));
    cluster.start(2);
    cluster.wrap(2, |inner| Box::new(LosesExports { inner, losses: 3 }));
    cluster.run(400_000);
    assert_gets_each_receipt(&mut cluster);
}

/// The archive lacks a receipt of each of so many `senders`, and its holder has long been down, while checkpoints went on.
fn an_archive_waits_long_for(senders: usize) -> Cluster {
    let mut cluster = an_archive_returns_lacking(senders);
    assert!(cluster.run_until(30_000, is_level));
    cluster.run(LONG_AWAY);
    make_checkpoints(&mut cluster, &[0, 1, 3], 3);
    cluster
}

/// The bytes of the archive's log that list what is missing, and the others.
fn bytes_logged(cluster: &Cluster, from: u64) -> (usize, usize) {
    use lantern_validator_rules::Record;
    let records = (from..).map_while(|index| cluster.disk(3).record(index));
    records.fold(
        (0, 0),
        |(lists, rest), bytes| match lantern_protocol::decode(&bytes) {
            Ok(Record::Missing(..)) => (lists + bytes.len(), rest),
            _ => (lists, rest + bytes.len()),
        },
    )
}

fn restart_archive_and_holder(cluster: &mut Cluster) {
    cluster.crash(3);
    cluster.start(3);
    cluster.start(2);
}

/// Each copy of this list weighs several checkpoints' worth of log.
const MANY_SENDERS: usize = 1_000;

#[test]
fn a_peer_that_stays_down_does_not_fill_an_archives_log_with_lists() {
    let mut cluster = an_archive_waits_long_for(MANY_SENDERS);
    let from = cluster.disk(3).end();
    make_checkpoints(&mut cluster, &[0, 1, 3], 6);
    assert_eq!(bytes_logged(&cluster, from).0, 0);
    restart_archive_and_holder(&mut cluster);
    assert_gets_each_receipt(&mut cluster);
    assert_has_the_others_receipts(&mut cluster);
}

fn assert_has_the_others_receipts(cluster: &mut Cluster) {
    for sender in [1, MANY_SENDERS] {
        let slot = cluster.founding.transfer(sender, 0, 0, 1).transfer.slot();
        let receipt = cluster.look_up(3, slot);
        assert!(matches!(receipt, Some(Reply::Receipt(_))));
    }
}

/// Exports only account 0's receipts, one more for each checkpoint that it makes, and always says that there are more.
struct Teases {
    inner: Box<dyn Machine>,
    entries: Vec<Entry>,
    checkpoint: u64,
    index: u64,
}

impl Machine for Teases {
    fn handle(&mut self, now: Time, input: Input) {
        self.inner.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.inner.poll()?;
        if let Effect::Reply(_, answer) = &mut effect
            && let Reply::Export(page) = &mut answer.reply
        {
            let checkpoint = self.inner.validator().status().checkpoint;
            let is_new = std::mem::replace(&mut self.checkpoint, checkpoint) != checkpoint;
            page.entries = Vec::from_iter(self.entries.pop_if(|_| is_new));
            self.index += 1;
            (page.until.index, page.end.index) = (self.index, u64::MAX);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

#[test]
fn a_liar_that_gives_one_receipt_a_checkpoint_does_not_fill_an_archives_log_with_lists() {
    let mut cluster = an_archive_returns_lacking(MANY_SENDERS);
    assert!(cluster.run_until(30_000, is_level));
    let receipt = |sequence| {
        let slot = cluster.founding.transfer(0, sequence, 0, 1).transfer.slot();
        match cluster.look_up(0, slot) {
            Some(Reply::Receipt(receipt)) => Entry::from(*receipt),
            other => panic!("{other:?}"),
        }
    };
    let entries = Vec::from_iter((0..12).map(receipt));
    for liar in 0..2 {
        let (entries, checkpoint, index) = (entries.clone(), 0, 0);
        cluster.wrap(liar, |inner| {
            Box::new(Teases {
                inner,
                entries,
                checkpoint,
                index,
            })
        });
    }
    let from = cluster.disk(3).end();
    make_checkpoints(&mut cluster, &[0, 1, 3], 10);
    assert!(exported(&mut cluster, 3).contains(&5), "the list shrinks");
    // The first copy is always logged, and the one from the install counts as other log.
    let (lists, rest) = bytes_logged(&cluster, from);
    assert!(
        lists <= rest + 2 * 48 * MANY_SENDERS,
        "{lists} bytes of lists, and {rest} of the rest"
    );

    restart_archive_and_holder(&mut cluster);
    cluster.run(100_000);
    let mut all = exported(&mut cluster, 3);
    all.dedup();
    assert_eq!(all, Vec::from_iter(0..cluster.account(0, 0).next));
    assert_has_the_others_receipts(&mut cluster);
}

/// Bug Z162. The latest checkpoints only point to that copy, and the one before.
#[test]
fn an_archive_gets_each_receipt_though_its_list_is_damaged() {
    use lantern_validator_rules::Record;
    let mut cluster = an_archive_waits_long_for(0);
    cluster.crash(3);
    let is_list = |index: &u64| {
        let bytes = cluster.disk(3).record(*index).unwrap();
        matches!(lantern_protocol::decode(&bytes), Ok(Record::Missing(..)))
    };
    let copy = (0..cluster.disk(3).end()).rfind(is_list).unwrap();
    cluster.spoil_record(3, copy);
    restart_archive_and_holder(&mut cluster);
    assert!(cluster.run_until(30_000, is_level));
    assert_gets_each_receipt(&mut cluster);
}

/// It then fetches all that its peers have, and goes on with that after checkpoints and a restart.
#[test]
fn an_archive_gets_each_receipt_though_every_copy_of_its_list_is_damaged() {
    use lantern_validator_rules::Record;
    for checkpoints in [0, 4] {
        let mut cluster = an_archive_returns_lacking(30);
        assert!(cluster.run_until(30_000, is_level));
        make_checkpoints(&mut cluster, &[0, 1, 3], 4);
        cluster.crash(3);
        for index in 0..cluster.disk(3).end() {
            let bytes = cluster.disk(3).record(index).unwrap();
            if let Ok(Record::Missing(..)) = lantern_protocol::decode(&bytes) {
                cluster.spoil_record(3, index);
            }
        }
        cluster.start(3);
        assert!(cluster.run_until(10_000, is_level));
        make_checkpoints(&mut cluster, &[0, 1, 3], checkpoints);
        assert!(!exported(&mut cluster, 3).contains(&0));
        restart_archive_and_holder(&mut cluster);
        cluster.run(100_000);
        // Another start does not fetch the same again.
        cluster.crash(3);
        cluster.start(3);
        cluster.run(60_000);

        let mut all = exported(&mut cluster, 3);
        assert!(all.chunk_by(u64::eq).all(|copies| copies.len() <= 2));
        all.dedup();
        let settled = Vec::from_iter(0..cluster.account(0, 0).next);
        assert!(all == settled, "the archive gave up");
        let slot = cluster.founding.transfer(30, 0, 0, 1).transfer.slot();
        let receipt = cluster.look_up(3, slot);
        assert!(matches!(receipt, Some(Reply::Receipt(_))));
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

/// Says of each page that it is the last.
struct EndsExports(Box<dyn Machine>);

impl Machine for EndsExports {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.0.poll()?;
        if let Effect::Reply(_, answer) = &mut effect
            && let Reply::Export(page) = &mut answer.reply
        {
            (page.until.index, page.end.index) = (u64::MAX, u64::MAX);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Bug Z163. The honest peers had sent all that they had before its second absence, and only the liar was still awaited.
#[test]
fn an_old_search_that_ends_during_an_install_does_not_end_the_new_one() {
    let mut cluster = an_archive_returns_to_a_drip();
    assert!(cluster.run_until(30_000, is_level));
    cluster.run(60_000);
    cluster.conditions.pruning = None;
    cluster.isolate(3);
    let first = cluster.account(0, 0).next;
    make_checkpoints(&mut cluster, &OTHERS, 6);
    cluster.run(TURN);

    let from = cluster.disk(3).end();
    cluster.conditions.job = 500;
    cluster.heal();
    assert!(cluster.run_until(60_000, |it| bytes_logged(it, from).0 > 0));
    assert_eq!(cluster.count(3, Event::Installed), 1);
    cluster.wrap(1, |inner| Box::new(EndsExports(inner)));
    cluster.run(100_000);

    assert_eq!(cluster.count(3, Event::Installed), 2);
    let mut all = exported(&mut cluster, 3);
    all.retain(|&sequence| sequence >= first);
    let missed = Vec::from_iter(first..cluster.account(0, 0).next);
    assert!(all == missed, "the archive gave up");
}

/// Longer than an archive once searched.
const LONG_AWAY: u64 = 660_000;

fn assert_gets_each_receipt(cluster: &mut Cluster) {
    cluster.run(100_000);
    let all = Vec::from_iter(0..cluster.account(0, 0).next);
    assert_eq!(exported(cluster, 2), all);
    assert!(exported(cluster, 3) == all, "the archive gave up");
}

/// It has logged what it is missing, and not yet installed. It then restarts, reboots, or recovers on that disk (Z3).
#[test]
fn an_archive_that_is_killed_as_it_installs_gets_each_receipt() {
    use lantern_validator_rules::{Disk as _, Record};
    let has_list = |cluster: &Cluster| {
        let records = (0..).map_while(|index| cluster.disk(3).record(index));
        (records.map(|bytes| lantern_protocol::decode(&bytes)))
            .any(|record| matches!(record, Ok(Record::Missing(..))))
    };
    for fault in 0..3 {
        let mut cluster = an_archive_returns_without_its_holder();
        assert!(cluster.run_until(30_000, has_list));
        cluster.stall_jobs(3, 1_000);
        cluster.run(500);
        cluster.crash(3);
        assert!(has_list(&cluster) && cluster.count(3, Event::Installed) == 0);
        match fault {
            0 => {}
            1 => cluster.reboot(3),
            _ => cluster.roll_back(3, cluster.disk(3).clone(), true),
        }
        cluster.start(3);
        cluster.run(5_000);
        cluster.start(2);
        cluster.run(100_000);
        assert!(is_level(&cluster), "{fault}");
        let all = Vec::from_iter(0..cluster.account(0, 0).next);
        assert_eq!(exported(&mut cluster, 3), all, "{fault}");
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

/// It would write until the file system refused (Z4).
#[test]
fn an_archive_exports_no_more_than_it_has_room_for_and_goes_on_once_it_has() {
    let mut cluster = cluster(20);
    cluster.conditions.archives = true;
    cluster.crash(3);
    make_checkpoints(&mut cluster, &OTHERS, 6);
    cluster.run(TURN);
    cluster.start(3);
    cluster.cramp(3, DiskPressure::Full);
    cluster.run(60_000);
    assert_eq!(cluster.count(3, Event::Installing), 1);
    assert_eq!(cluster.account(3, 0).next, 0, "it wrote with no room");

    cluster.cramp(3, DiskPressure::Normal);
    assert!(cluster.run_until(30_000, is_level));
    assert_eq!(cluster.count(3, Event::Installed), 0);
}

/// Each payment and each checkpoint then needs it.
#[test]
fn an_archive_that_returns_as_another_falls_silent_keeps_payments_going() {
    for pruning in [None, Some(100)] {
        let mut cluster = cluster(20);
        (cluster.conditions.archives, cluster.conditions.pruning) = (true, pruning);
        cluster.crash(3);
        make_checkpoints(&mut cluster, &OTHERS, 6);
        cluster.run(TURN);
        cluster.pause(1, 3_600_000);
        cluster.conditions.latency = 100;
        cluster.start(3);
        assert!(cluster.run_until(30_000, is_level));
        cluster.conditions.latency = 1;
        make_checkpoints(&mut cluster, &[0, 2, 3], 2);
    }
}
