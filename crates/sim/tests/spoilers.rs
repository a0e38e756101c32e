//! Liars that put off checkpoints, with the usual turns and margins. They can waste their own turns, and no others.

use lantern_protocol::{Entry, Millis, Parameters, ValidatorId, wire::Request};
use lantern_sim::{Cluster, Founding, liars::Kind};
use lantern_validator_rules::Event;

const TURN: Millis = 30_000;
/// Each turn is watched from this long before it starts.
const LEAD: Millis = 1_200;
const TURNS: usize = 105;
const HONEST: [ValidatorId; 5] = [0, 2, 3, 5, 6];
const LIARS: [ValidatorId; 2] = [1, 4];

/// Seven validators, for which a checkpoint is always due. It takes all five honest ones to make one.
fn cluster() -> Cluster {
    let parameters = Parameters {
        checkpoint_bytes: 1_000,
        chunk_accounts: 1,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(Founding::new(7, &[100; 1 + TURNS], parameters));
    cluster.conditions.tick = 50;
    LIARS
        .into_iter()
        .for_each(|liar| cluster.corrupt(liar, Some(Kind::SpoilsCheckpoints)));
    cluster
}

/// Plays turns, and marks each: `.` if it gave every honest validator a checkpoint, else `L` if it was a
/// liar's, else `!`. A `trick` is played 3.6 s before the next.
fn play(mut cluster: Cluster, trick: impl Fn(&mut Cluster, usize)) -> String {
    let made = |cluster: &Cluster| HONEST.map(|id| cluster.count(id, Event::Checkpointed));
    cluster.run(TURN - cluster.now() - LEAD);
    let turn = |turn| {
        let before = made(&cluster);
        let begun = cluster.now();
        let wall = cluster.time(cluster.client()).wall + LEAD;
        let is_a_liars = LIARS.contains(&cluster.founding.network.proposer(wall).unwrap().0);
        for beat in 1..=TURN / LEAD {
            let next = cluster.account(HONEST[0], 0).next;
            cluster.pay(cluster.founding.transfer(0, next, 0, 1), &HONEST);
            cluster.run(begun + beat * LEAD - cluster.now());
            if beat == TURN / LEAD - 2 {
                trick(&mut cluster, turn);
            }
        }

        match made(&cluster)
            .iter()
            .zip(before)
            .all(|(now, before)| *now > before)
        {
            true => '.',
            false if is_a_liars => 'L',
            false => '!',
        }
    };

    let barriers = (0..TURNS).map(turn).collect();
    assert_eq!(cluster.violations(), [""; 0]);
    barriers
}

#[track_caller]
fn only_liars_turns_fail(barriers: &str) {
    println!("{barriers}");
    assert!(
        barriers.contains("LL"),
        "the liars spoil turns, even in a row: {barriers}"
    );
    assert!(
        !barriers.contains('!'),
        "an honest proposer's turn was lost: {barriers}"
    );
}

#[test]
fn liars_spoil_no_honest_turn() {
    only_liars_turns_fail(&play(cluster(), |_, _| {}));
}

#[test]
fn liars_spoil_no_honest_turn_when_a_state_takes_most_of_a_turn() {
    let mut cluster = cluster();
    // A hundred slices, which come to about 24 s.
    cluster.conditions.job = 235;
    only_liars_turns_fail(&play(cluster, |_, _| {}));
}

#[test]
fn liars_spoil_no_honest_turn_when_a_signer_hears_a_lying_understudy_first() {
    let mut cluster = cluster();
    cluster.skew(HONEST[0], 1_500);
    cluster.conditions.job = 50;
    only_liars_turns_fail(&play(cluster, |_, _| {}));
}

#[test]
fn liars_spoil_no_honest_turn_when_one_signer_has_a_receipt_that_they_list_and_never_send() {
    let hand_over = |cluster: &mut Cluster, turn: usize| {
        // The slot is contested, so that nobody can finish it, and only the feeds can spread it.
        let [paid, rival] = [1, 2]
            .map(|amount| cluster.batch(&[cluster.founding.transfer(1 + turn, 0, 0, amount)]));
        cluster.collect(&rival, &[&HONEST[3..], &LIARS].concat(), &[]);
        let receipt = Cluster::receipt(&paid, 0, &cluster.collect(&paid, &HONEST[..3], &LIARS));
        for holder in LIARS.into_iter().chain([HONEST[4]]) {
            cluster.deliver(holder, receipt.clone()).unwrap();
        }
    };
    only_liars_turns_fail(&play(cluster(), hand_over));
}

/// A proposer stays silent if most of its peers are ahead of it. Here they always are: every 500 ms an entry is handed
/// to all but the next proposer, and the liars, who list it too, stall whoever asks them for it.
#[test]
fn a_stream_of_entries_that_liars_never_send_silences_no_proposer() {
    const PLAYED: u64 = 12;
    const ENTRIES_PER_TURN: u64 = 20;
    let parameters = Parameters {
        checkpoint_bytes: 1_000,
        ..Parameters::default()
    };
    let balances = [100; 1 + (PLAYED * ENTRIES_PER_TURN) as usize];
    let mut cluster = Cluster::new(Founding::new(61, &balances, parameters));
    cluster.conditions.tick = 50;
    let (honest, liars): (Vec<_>, Vec<_>) =
        cluster.validators().partition(|validator| *validator < 41);
    liars
        .iter()
        .for_each(|&liar| cluster.corrupt(liar, Some(Kind::SpoilsCheckpoints)));

    let mut senders = 1..;
    let mut barriers = String::new();
    for _ in 0..PLAYED {
        let wall = cluster.time(cluster.client()).wall;
        let turn = (wall + 10_000).next_multiple_of(TURN);
        let proposer = cluster.founding.network.proposer(turn).unwrap().0;
        cluster.run(turn - 10_000 - wall);
        if liars.contains(&proposer) {
            cluster.run(TURN / 2);
            continue;
        }

        let before = cluster.count(proposer, Event::Proposed);
        let others: Vec<_> = honest
            .iter()
            .copied()
            .filter(|validator| *validator != proposer)
            .collect();
        for sender in senders.by_ref().take(ENTRIES_PER_TURN as usize) {
            // The slot is contested, so that nobody can finish it, and only the feeds can spread it.
            let [paid, rival] = [1, 2]
                .map(|amount| cluster.batch(&[cluster.founding.transfer(sender, 0, 0, amount)]));
            let next = cluster.now() + 500;
            cluster.tell(
                cluster.client(),
                others[21..].iter().copied().chain([proposer]),
                Request::Vote(rival),
            );

            let entry = Entry::Batch(
                paid.batch.clone(),
                cluster.collect(&paid, &others[..21], &liars),
            );
            cluster.tell(
                cluster.client(),
                liars.iter().copied(),
                Request::Deliver(entry.clone()),
            );
            cluster.run(100);
            cluster.tell(
                cluster.client(),
                others.iter().copied(),
                Request::Deliver(entry),
            );
            cluster.run(next - cluster.now());
        }
        cluster.run(TURN / 3);
        barriers.push(if cluster.count(proposer, Event::Proposed) > before {
            '.'
        } else {
            '!'
        });
    }

    assert!(
        !barriers.is_empty() && !barriers.contains('!'),
        "an honest proposer's turn was lost: {barriers}"
    );
}

/// Every read waits for such entries, since it must follow a quorum's feeds.
#[test]
fn liars_that_list_an_entry_first_and_then_stall_hardly_delay_it() {
    const TRIALS: usize = 20;
    let mut cluster = Cluster::new(Founding::new(10, &[100; TRIALS], Parameters::default()));
    let liars = [7, 8, 9];
    liars
        .into_iter()
        .for_each(|liar| cluster.corrupt(liar, Some(Kind::Worst)));
    cluster.run(2_000);

    let mut times = Vec::new();
    for sender in 0..TRIALS {
        let [paid, rival] =
            [1, 2].map(|amount| cluster.batch(&[cluster.founding.transfer(sender, 0, 0, amount)]));
        cluster.collect(&rival, &[0, 1, 2], &[]);
        let entry = Entry::Batch(
            paid.batch.clone(),
            cluster.collect(&paid, &[3, 4, 5, 6], &liars),
        );
        cluster.tell(cluster.client(), liars, Request::Deliver(entry.clone()));
        cluster.run(250);

        cluster.tell(cluster.client(), 1..7, Request::Deliver(entry));
        let began = cluster.now();
        assert!(cluster.run_until(20_000, |cluster| cluster.account(0, sender).next == 1));
        times.push(cluster.now() - began);
        cluster.run(3_000);
    }

    times.sort_unstable();
    assert!(
        times[TRIALS / 2] < 1_000,
        "validator 0 got the entries after {times:?} ms"
    );
}

#[test]
fn every_validator_gets_a_turn_before_any_gets_another() {
    let network = Founding::new(100, &[100], Parameters::default()).network;
    let round = |round: u64| {
        (0..100)
            .map(|turn| network.proposer((100 * round + turn) * TURN).unwrap().0)
            .collect()
    };
    let [mut first, second]: [Vec<_>; 2] = [7, 8].map(round);
    assert_ne!(first, second);
    first.sort_unstable();
    assert!(first.into_iter().eq(network.validators()));
}
