use super::*;
use crate::{
    callers::Connected,
    jobs::start_lookups,
    verify::tests::{hub, key},
};
use lantern_net::{Dialer, LinkLimits};
use lantern_protocol::{Account, Digest, SignedBatch, Transfer, Verify, wire::RequestFrame};
use lantern_store::{Setup, Store};
use lantern_validator_rules::{
    Caller, Identity, Record, Restore, Source, Testimony, Time, Validator,
};

/// One of the four validators, at its first start.
fn founder(me: ValidatorId, storage: &Storage) -> (Validator, Witness) {
    let identity = Identity {
        network: storage.hub.network.clone(),
        me,
        key: key(me as u8),
        entropy: [me as u8; 32],
        parked_bytes: 0,
        memory_bytes: 0,
    };
    let mut restore = Restore::new(identity, None);
    let funded = Account {
        address: key(9).address(),
        balance: 1 << 50,
        ..Account::default()
    };
    restore.accounts(|load| load(&[funded]));
    restore.record(Record::Founded, storage).unwrap();
    let (witness, _) = restore.consult(Testimony::Word(1), false);
    (restore.finish(storage.hub.now()), witness)
}

/// Plays the other three validators until the driver's votes.
fn join(driver: &mut Driver) {
    let (folder, network) = (tempfile::TempDir::new().unwrap(), &driver.hub.network);
    let (storage, _) = Storage::for_test(hub(), folder.path(), 1 << 20);
    let mut peers = [1, 2, 3].map(|me| founder(me, &storage).0);
    let mut inputs = std::collections::VecDeque::new();
    while driver.machine.validator().rejects_batches().is_some() {
        if let Ok(Some(Work::Disk(_, synced))) = driver.hub.verified.pop(Some(Instant::now())) {
            inputs.push_back((0, synced));
        }
        let Some((me, input)) = inputs.pop_front() else {
            inputs.extend((0..4).map(|me| (me, Input::Tick)));
            continue;
        };
        let machine: &mut dyn Machine = match me {
            0 => &mut *driver.machine,
            _ => &mut peers[usize::from(me) - 1],
        };
        machine.handle(driver.hub.now(), input);
        let caller = Caller {
            generation: 0,
            connection: me.into(),
            source: Source::Validator(me),
        };
        while let Some(effect) = machine.poll() {
            let taken = machine.validator().safety().wal().taken();
            match effect {
                Effect::Append(record) if me == 0 => driver.writer.append(record),
                Effect::Sync if me == 0 => driver.writer.sync(),
                Effect::Sync => inputs.push_back((me, Input::Synced(taken.0))),
                Effect::Request(Audience::One(peer), ask) => {
                    let ask = ask.verified(network).unwrap();
                    inputs.push_back((peer, Input::Request(caller, ask)));
                }
                Effect::Reply(peer, answer) => {
                    let answer = answer.verified(network).unwrap();
                    inputs.push_back((peer as u16, Input::Reply(me, answer, 0)));
                }
                _ => {}
            }
        }
    }
}

fn driver<'a>(hub: &'a Arc<Hub>, links: &'a Links, folder: &tempfile::TempDir) -> Driver<'a> {
    let store = Store::create(Setup {
        folder: folder.path().join("store"),
        owner: Digest::default(),
        genesis_state: folder.path().join("state"),
        segment_bytes: 1 << 20,
    })
    .unwrap();
    let mut log = store.open_log().unwrap();
    let storage = Arc::new(Storage {
        hub: hub.clone(),
        load: 0,
        store: store.into(),
        log: log.reader().clone(),
    });
    crate::writer::append(&mut log, &Record::Founded);
    log.sync().unwrap();
    let (validator, witness) = founder(0, &storage);
    let pruner = Pruner::start(storage.clone(), None);
    Driver {
        hub,
        links,
        load: 0,
        machine: Box::new(validator),
        writer: Writer::start(log, witness, storage.clone()),
        anchor: None,
        jobs: Jobs::start(storage.clone()),
        pruner,
        covered: 0,
        next_tick: Instant::now(),
        next_locator: Instant::now(),
        next_readings: 0,
        answers_room: None,
        approved: hub.approved.subscribe(),
        live: hub.live.subscribe(),
        rank: None,
        is_marked: true,
    }
}

/// All work comes in by the first queue, so that one must hear of what each later step has cost.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_queue_is_charged_for_the_rules_and_for_lookups() {
    let hub = Arc::new(hub());
    let folder = tempfile::TempDir::new().unwrap();
    let links = Links::new();
    let mut driver = driver(&hub, &links, &folder);

    let caller = Caller {
        generation: 0,
        connection: 0,
        source: Source::Stranger(0),
    };
    let address = lantern_net::Identity::address([127, 0, 0, 1].into());
    let (connected, lookups) = Connected::new(&hub.budgets, caller, address);
    let _registered = hub.callers.register(connected.clone());
    let lane = connected.lane;
    // The queue has met this source.
    hub.unverified.hold(lane.class, lane.source, false);
    assert_eq!(hub.unverified.costs(lane), [0, 0]);

    let request = Request::Blob(Digest::default());
    let ask = RequestFrame { id: 0, request }
        .verified(&hub.network)
        .unwrap();
    assert!(
        driver
            .handle(lane, Input::Request(caller, ask))
            .is_continue()
    );
    let [class, source] = hub.unverified.costs(lane);
    assert!(
        class > 0 && source == class,
        "the rules' time was not charged"
    );

    // The lookup has waited until now. It is charged to its source alone.
    tokio::spawn(async move { start_lookups(&connected, lookups).await });
    while !matches!(hub.verified.pop(None), Ok(Some(Work::Found(..)))) {}
    let after = hub.unverified.costs(lane);
    assert!(
        after[0] == class && after[1] > source,
        "the lookup's time was not charged"
    );

    driver.writer.finish();
    driver.jobs.finish();
    driver.pruner.finish();
}

/// Z860. The peer never answers the handshake, as in a partition.
#[tokio::test]
async fn long_hand_overs_do_not_wait_for_a_link_that_is_down() {
    let peer = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let dialer = Dialer::new(
        peer.local_addr().unwrap().to_string(),
        key(1).address(),
        None,
    );
    let links = Links::from([(1, Link::spawn(dialer, LinkLimits::default(), drop))]);
    let (hub, folder) = (Arc::new(hub()), tempfile::TempDir::new().unwrap());
    let mut driver = driver(&hub, &links, &folder);

    let transfer = |sequence| Transfer {
        sender: key(9).address(),
        sequence,
        recipient: key(10).address(),
        amount: 1,
        reference: <_>::default(),
    };
    let is_queued = [100, LEAST_HAND_OVER as u64].map(|length| {
        let run = (0..length).map(|sequence| transfer(sequence).sign(&hub.network, &key(9)));
        let request = Request::Finish(SignedBatch::new(0, run.collect()).unwrap());
        let effect = Effect::Request(Audience::One(1), RequestFrame { id: 0, request });
        assert!(driver.carry_out(effect).is_continue());
        links[&1].outbox().queued() > 0
    });
    assert_eq!(is_queued, [false, true]);

    driver.writer.finish();
    driver.jobs.finish();
    driver.pruner.finish();
}

/// Tells how many readings of the clocks each input holds.
struct Listening(Box<dyn Machine>, Sender<usize>);

impl Machine for Listening {
    fn handle(&mut self, now: Time, input: Input) {
        let _ = self.1.send(match &input {
            Input::Awake(readings) => readings.len(),
            _ => 0,
        });
        self.0.handle(now, input)
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Z7400.
#[tokio::test]
async fn the_first_input_after_a_load_or_a_stall_has_the_readings_from_meanwhile() {
    let (hub, folder) = (Arc::new(hub()), tempfile::TempDir::new().unwrap());
    let (links, theirs) = (Links::new(), hub.clone());
    std::thread::spawn(move || crate::vigil::run(&theirs));
    let (sender, heard) = std::sync::mpsc::channel();
    let mut driver = driver(&hub, &links, &folder);
    driver.machine = Box::new(Listening(driver.machine, sender));

    for _ in ["load", "stall"] {
        while hub.vigil.readings.lock().len() < 3 {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(driver.handle(Lane::OWN, Input::Queue(0)).is_continue());
        let heard = Vec::from_iter(heard.try_iter());
        assert!(matches!(heard[..], [readings, 0] if readings >= 3));
    }

    driver.writer.finish();
    driver.jobs.finish();
    driver.pruner.finish();
}

/// Z7340. The rules' thread is never run again, as if its core were stolen.
#[tokio::test]
async fn a_gateways_vote_leaves_after_its_sync_and_needs_the_rules_no_more() {
    let (hub, folder) = (Arc::new(hub()), tempfile::TempDir::new().unwrap());
    let links = Links::new();
    let mut driver = driver(&hub, &links, &folder);
    join(&mut driver);

    let caller = Caller {
        generation: 0,
        connection: 4,
        source: Source::Gateway(0),
    };
    let address = lantern_net::Identity::address([127, 0, 0, 1].into());
    let (gateway, _lookups) = Connected::new(&hub.budgets, caller, address);
    let _registered = hub.callers.register(gateway.clone());
    let transfer = Transfer {
        sender: key(9).address(),
        sequence: 0,
        recipient: key(10).address(),
        amount: 1 << 40,
        reference: <_>::default(),
    };
    let signed = vec![transfer.sign(&hub.network, &key(9))];
    let request = Request::Vote(SignedBatch::new(hub.now().wall, signed).unwrap());
    let ask = RequestFrame { id: 7, request }
        .verified(&hub.network)
        .unwrap();

    // The log's thread takes this lock before it syncs.
    let no_sync = hub.witness.lock();
    assert!(
        driver
            .handle(gateway.lane, Input::Request(caller, ask))
            .is_continue()
    );
    assert!(gateway.answers.take().frames.is_empty());
    drop(no_sync);

    let sent = tokio::time::timeout(Duration::from_secs(60), gateway.answers.next()).await;
    assert_eq!(sent.expect("the vote waits for the rules").frames.len(), 1);

    driver.writer.finish();
    driver.jobs.finish();
    driver.pruner.finish();
}

/// Z7341.
#[tokio::test]
async fn a_tick_that_has_just_come_due_lets_work_go_first_and_a_late_one_does_not() {
    let (hub, links, folder) = (
        Arc::new(hub()),
        Links::new(),
        tempfile::TempDir::new().unwrap(),
    );
    let mut driver = driver(&hub, &links, &folder);
    let ticks_first = [Duration::ZERO, TICK_YIELDS_FOR].map(|late| {
        let work = Work::Inspect(Box::new(|_| ()));
        hub.verified.push(Lane::OWN, Duration::ZERO, work);
        assert!(driver.turn(driver.next_tick + late).is_continue());
        hub.status().is_some()
    });
    assert_eq!(ticks_first, [false, true]);

    driver.writer.finish();
    driver.jobs.finish();
    driver.pruner.finish();
}
