//! A siege: every honest validator is given other padded batches in every second, faster than it can fetch them.
//!
//! All is scaled down. Batches are 46 KB, answers are read at 0.6 MB/s, and a disk holds 16 MiB. In what a test prints, `.` is a
//! turn that gave every honest validator a checkpoint, `-` a liar's turn that did not, and `!` an honest one's.

use super::*;

const BUDGET: u64 = 16 << 20;
const PADDING: u64 = 480;
/// An allowance that no attack here can use up, even after many lost turns.
const NO_GATE: u64 = u64::MAX / 4;

type Want = Vec<(EntryId, Vec<u16>)>;

#[derive(Clone, Copy)]
struct Siege {
    validators: usize,
    turn: Millis,
    turns: u64,
    allowance: u64,
    /// Answers are read with one core in so many.
    slowdown: u64,
    /// How many batches each liar keeps listed for each victim, and how many strangers each deliver one in a second.
    listed: usize,
    strangers: usize,
    /// Whether the liars also list to everybody what the strangers deliver, so that it seems widely held.
    flatters: bool,
    /// Whether an honest validator loses power in every third turn.
    restarts: bool,
    /// Whether the stock is [real](super::real), and so leaves locks and rivals.
    is_real: bool,
    /// Whether an honest validator loses its disk in the third turn. The liars answer nothing, so one fewer must then lie.
    wipes: bool,
    /// Whether the strangers are listed gateways.
    are_gateways: bool,
    /// Whether the liars keep asking for seals of all that was delivered.
    begs: bool,
}

const AMONG_FOUR: Siege = Siege {
    validators: 4,
    turn: 6_000,
    turns: 60,
    allowance: 512 << 10,
    slowdown: 160,
    listed: 4,
    strangers: 8,
    flatters: false,
    restarts: false,
    is_real: false,
    wipes: false,
    are_gateways: false,
    begs: false,
};

impl Siege {
    /// Votes must never stop, and a read must work afterwards.
    fn lay(self) {
        let Self {
            validators,
            turn,
            turns,
            ..
        } = self;
        let seconds = (turns * turn / 1_000) as usize;
        let wallets =
            3 + seconds * validators * (self.strangers + 2 * self.listed) + validators.pow(2);
        let mut scene = Scene::scaled(validators, turn, wallets, PADDING, Some(self.allowance));
        if self.wipes {
            scene.reform_a_liar();
        }
        let honest = scene.honest.clone();
        if self.is_real {
            scene.lay_in(
                seconds * honest.len() * (self.strangers + self.listed * scene.liars.len()),
            );
        }
        let strangers: Vec<_> = (0..self.strangers)
            .map(|_| scene.cluster.add_client())
            .collect();
        for &stranger in strangers.iter().filter(|_| self.are_gateways) {
            scene.cluster.list(stranger);
        }
        scene.cluster.conditions.latency = 300;
        scene.cluster.conditions.budget = Some(BUDGET);
        scene.cluster.conditions.file_system = Some(BUDGET + BUDGET / 7);
        honest
            .iter()
            .for_each(|&id| scene.cluster.starve(id, self.slowdown));
        let start = scene.wall().next_multiple_of(turn) + turn - 1_000;
        scene.cluster.run(start - scene.wall());

        let made = |scene: &Scene| -> Vec<_> {
            let made = |&id| scene.cluster.validator(id).status().checkpoint;
            honest.iter().map(made).collect()
        };
        let mut delivered = BTreeMap::new();
        let (mut marks, mut peak) = (String::new(), 0);
        for number in 0..turns {
            let at = start + number * turn;
            if self.restarts && number % 3 == 2 {
                let id = honest[number as usize / 3 % honest.len()];
                scene.cluster.crash(id);
                scene.cluster.start(id);
            }
            if self.wipes && number == 2 {
                scene.cluster.wipe(1);
                scene.cluster.start(1);
            }
            let before = made(&scene);
            for second in 1..=turn / 1_000 {
                self.attack(&mut scene, &strangers, &mut delivered);
                scene
                    .cluster
                    .run((at + second * 1_000).saturating_sub(scene.wall()));
                for &id in &honest {
                    let refusal = scene.cluster.validator(id).rejects_batches();
                    let is_full = refusal == Some(lantern_protocol::wire::RequestError::Busy);
                    assert!(!is_full, "votes have stopped: {marks}");
                    peak = scene.cluster.needed_bytes(id).max(peak);
                }
            }
            let (proposer, _) = scene.cluster.founding.network.proposer(at + 1_000).unwrap();
            let is_made = made(&scene).iter().zip(before).all(|(now, was)| *now > was);
            marks.push(match (is_made, honest.contains(&proposer)) {
                (true, _) => '.',
                (false, true) => '!',
                (false, false) => '-',
            });
            let events = [Event::Fetched, Event::Noted, Event::Sealed, Event::Stalled];
            let counts = events.map(|event| (event, scene.cluster.count(0, event)));
            let answered = scene.cluster.answered_bytes(0) >> 20;
            println!("{marks}: validator 0 was sent {answered} MiB, {counts:?}");
        }

        let (ended, paid) = (scene.cluster.now(), scene.cluster.account(0, 0).next);
        let read = (0..20).find_map(|_| scene.cluster.read(0, &honest));
        let took = scene.cluster.now() - ended;
        println!(
            "{validators}: {marks} peak {} KiB, {paid} paid, a read in {took} ms",
            peak >> 10
        );
        assert!(
            !self.wipes || scene.cluster.is_voting(1),
            "it never recovered"
        );
        assert!(
            read.is_some() && paid >= turns,
            "payments or reads have stalled"
        );
        assert!(
            marks.split('.').all(|lost| lost.len() < 16),
            "checkpoints have stopped"
        );
        assert_eq!(scene.cluster.violations(), [""; 0]);
    }

    /// One second's worth, beside an honest payment that validators must finish.
    fn attack(
        self,
        scene: &mut Scene,
        strangers: &[u16],
        delivered: &mut BTreeMap<ValidatorId, Want>,
    ) {
        let (client, honest) = (scene.cluster.client(), scene.honest.clone());
        let next = scene.cluster.account(0, 0).next;
        let batch = (scene.cluster).batch(&[scene.cluster.founding.transfer(0, next, 0, 1)]);
        (scene.cluster).tell(client, honest.clone(), Request::Vote(batch));

        scene.top_up_feeds(&honest, self.listed);
        for victim in honest {
            for &stranger in strangers {
                let entry = scene.take_from_stock();
                if self.flatters {
                    let listing = entry.listing(&scene.cluster.founding.network);
                    let mut feeds = scene.feeds.lock().unwrap();
                    (feeds.values_mut()).for_each(|feed| feed.listed.push(listing.clone()));
                }
                if self.begs {
                    let network = &scene.cluster.founding.network;
                    let leaves = vec![entry.certified(network)[0].start as u16];
                    (delivered.entry(victim).or_default()).push((entry.id(network), leaves));
                }
                (scene.cluster).tell(stranger, [victim], Request::Deliver(entry));
            }
            if let Some(want) = delivered.get(&victim) {
                for &liar in &scene.liars {
                    (scene.cluster).tell(liar, [victim], Request::WantSealed(want.clone()));
                }
            }
        }
    }
}

#[test]
fn a_siege_of_sixty_turns_stops_no_vote() {
    AMONG_FOUR.lay();
}

#[test]
fn a_siege_with_a_real_stock_stops_no_vote() {
    Siege {
        is_real: true,
        turns: 18,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
#[should_panic(expected = "have stopped")]
fn the_same_siege_succeeds_if_the_gate_stands_open() {
    Siege {
        allowance: NO_GATE,
        turns: 18,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
#[should_panic(expected = "have stopped")]
fn a_real_stock_succeeds_too_if_the_gate_stands_open() {
    Siege {
        is_real: true,
        allowance: NO_GATE,
        turns: 6,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
fn a_siege_stops_no_vote_though_validators_keep_restarting() {
    Siege {
        restarts: true,
        turns: 24,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
fn a_siege_stops_no_vote_though_liars_want_everything_sealed() {
    Siege {
        begs: true,
        turns: 18,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
fn a_validator_that_loses_its_disk_in_a_siege_recovers() {
    Siege {
        validators: 7,
        wipes: true,
        turns: 18,
        listed: 2,
        strangers: 2,
        ..AMONG_FOUR
    }
    .lay();
}

/// Bug Z1241.
#[test]
fn a_siege_by_listed_gateways_stops_no_vote() {
    Siege {
        are_gateways: true,
        strangers: 32,
        turns: 12,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
fn a_siege_of_ten_stops_no_vote_though_liars_list_everything() {
    Siege {
        validators: 10,
        turns: 18,
        listed: 2,
        strangers: 2,
        flatters: true,
        ..AMONG_FOUR
    }
    .lay();
}

const AMONG_SIXTEEN: Siege = Siege {
    validators: 16,
    turn: 30_000,
    turns: 8,
    slowdown: 1_000,
    listed: 0,
    strangers: 1,
    ..AMONG_FOUR
};

/// Bug U63, at a size that CI can afford. No validator could verify what the others let in, if each took as much as among four.
#[test]
fn a_siege_of_sixteen_starved_validators_lets_payments_finish() {
    AMONG_SIXTEEN.lay();
}

/// Bug U63. As in the siege of a hundred, one entry from each peer takes three quarters of a turn to verify.
#[test]
fn one_entry_a_turn_at_each_validator_stops_no_payment() {
    Siege {
        slowdown: 2_800,
        ..AMONG_SIXTEEN
    }
    .lay();
}

#[test]
#[ignore = "it takes minutes"]
fn a_siege_of_thirty_one_stops_no_vote() {
    Siege {
        validators: 31,
        turn: 30_000,
        turns: 12,
        listed: 0,
        strangers: 1,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
#[ignore = "it takes minutes"]
fn a_siege_of_a_hundred_with_twice_the_processor_stops_no_vote() {
    Siege {
        validators: 100,
        turn: 30_000,
        turns: 8,
        allowance: 400 << 10,
        slowdown: 80,
        listed: 0,
        strangers: 1,
        ..AMONG_FOUR
    }
    .lay();
}

#[test]
#[ignore = "it takes minutes"]
fn a_siege_of_a_hundred_stops_no_vote() {
    Siege {
        validators: 100,
        turn: 30_000,
        turns: 8,
        listed: 0,
        strangers: 1,
        ..AMONG_FOUR
    }
    .lay();
}

/// Bug Z470. Each validator is given other runs, with no padding, so that seals are no shorter than the entries.
#[test]
#[should_panic(expected = "no checkpoint in six turns")]
fn a_stock_with_no_padding_puts_off_no_checkpoint() {
    const TURN: Millis = 6_000;
    let Scene {
        mut cluster,
        honest,
        ..
    } = Scene::scaled(4, TURN, 6, 0, None);
    cluster.conditions.latency = 300;
    for &victim in &honest {
        cluster.starve(victim, 160);
        for run in 0..60 {
            let entry = long_run(&cluster, &honest, 3 + usize::from(victim), run);
            cluster.tell(cluster.client(), [victim], Request::Deliver(entry));
        }
    }
    let is_made = cluster.run_until(6 * TURN, |cluster| {
        cluster.validator(0).status().checkpoint > 0
    });
    assert!(cluster.run_until(
        60 * TURN,
        |cluster| cluster.validator(0).status().checkpoint > 0
    ));
    assert!(is_made, "no checkpoint in six turns");
}

/// The `nth` largest run of `wallet`'s payments to itself, with votes that are signed here.
fn long_run(cluster: &Cluster, voters: &[ValidatorId], wallet: usize, nth: u64) -> Entry {
    let first = cluster.founding.transfer(wallet, 0, wallet, 1).transfer;
    let transfers = (nth * 4_096..(nth + 1) * 4_096).map(|sequence| Transfer { sequence, ..first });
    let batch = Batch::new(1, transfers.collect(), Digest::default()).unwrap();
    let header = batch.header();
    let votes = voters
        .iter()
        .map(|&id| cluster.founding.blind_vote(id, &header))
        .collect();
    Entry::Batch(Arc::new(batch), Certificate { header, votes })
}

/// How long it takes until all that are up hold 21 MiB of news that only the `holders` had.
fn recovery(
    allowance: Option<u64>,
    validators: usize,
    down: &[u16],
    holders: &[u16],
    restarts: bool,
) -> Millis {
    let Scene {
        mut cluster,
        honest,
        ..
    } = Scene::scaled(validators, TURN, 3, 0, allowance);
    cluster.list(cluster.client());
    down.iter().for_each(|&id| cluster.crash(id));
    cluster.validators().for_each(|id| cluster.isolate(id));
    cluster.run(4_000);

    for run in 0..56 {
        let entry = long_run(&cluster, &honest, 0, run);
        for &holder in holders {
            cluster.deliver(holder, entry.clone()).unwrap();
        }
    }
    cluster.conditions.latency = 150;
    cluster.heal();
    let up: Vec<_> = cluster
        .validators()
        .filter(|id| !down.contains(id))
        .collect();
    for &id in up.iter().filter(|_| restarts) {
        cluster.crash(id);
        cluster.start(id);
    }

    let (began, all) = (cluster.now(), cluster.account(holders[0], 0).next);
    let is_current = |cluster: &Cluster| {
        (up.iter()).all(|&id| cluster.is_voting(id) && cluster.account(id, 0).next == all)
    };
    assert!(cluster.run_until(120_000, is_current));
    cluster.now() - began
}

#[test]
fn the_gate_slows_no_recovery_from_an_outage() {
    let cases: [(usize, &[u16], &[u16], bool); 4] = [
        (4, &[2, 3], &[0], false),
        (7, &[5, 6], &[1, 2, 3, 4], false),
        (7, &[5, 6], &[0], false),
        (4, &[3], &[0], true),
    ];
    for (validators, down, holders, restarts) in cases {
        let [gated, open] = [None, Some(NO_GATE)]
            .map(|allowance| recovery(allowance, validators, down, holders, restarts));
        println!("{gated} ms, against {open}");
        assert!(gated <= open + open / 10);
    }
}
