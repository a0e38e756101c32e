//! Twins, lost disks and reboots on a network that has lineups. Validator 3 lies only by what the test signs for it.

use super::{
    anchors::bob_pays,
    reboots::{DAY, reboot},
    *,
};
use lantern_protocol::{
    Life, Lineup, Occasion,
    wire::{Delivery, Reply, Request, RequestError},
};
use lantern_sim::Party;
use lantern_validator_rules::{DiskPressure, anchor::Row};

pub(super) fn of_four() -> Cluster {
    let mut cluster = Cluster::new(founding_of_four());
    cluster.run(2_000);
    cluster
}

pub(super) fn life(cluster: &Cluster, process: Party) -> Life {
    cluster
        .validator(process)
        .safety()
        .life()
        .expect("it has a life")
}

pub(super) fn recovers(cluster: &mut Cluster, validator: Party) {
    cluster.wipe(validator);
    cluster.start(validator);
    joins(cluster, validator);
}

/// A second process for a seat, on an empty disk. Everyone but the first process reaches it in that one's place.
pub(super) fn standby(cluster: &mut Cluster, seat: ValidatorId) -> Party {
    let twin = cluster.add_twin(seat);
    cluster.wipe(twin);
    ALL.iter().for_each(|&peer| cluster.divert(peer, twin));
    cluster.start(twin);
    twin
}

/// Whether two honest `processes`, each with its seat, and the liar certify Alice's payment of all her money, under any lineup.
pub(super) fn certify(
    cluster: &mut Cluster,
    processes: [(ValidatorId, Party); 2],
    payee: usize,
) -> bool {
    let highest = cluster.lineup();
    let choices = processes.map(|(seat, process)| {
        cluster.divert(cluster.client(), process);
        let own = cluster.validator(process).safety().life();
        [Life::ZERO, own.unwrap_or_default(), highest.life(seat)]
    });
    let pairs = choices[0]
        .into_iter()
        .flat_map(|one| choices[1].map(|other| [one, other]));
    Vec::from_iter(pairs).into_iter().any(|lives| {
        let named = |seat| {
            processes
                .iter()
                .position(|it| it.0 == seat)
                .map(|at| lives[at])
        };
        let lineup = Lineup::new(
            0,
            ALL.iter().map(|&it| named(it).unwrap_or(highest.life(it))),
        );
        let batch = cluster.batch_under(lineup, &[cluster.founding.transfer(ALICE, 0, payee, 100)]);
        let certificate = cluster.collect(&batch, &processes.map(|(seat, _)| seat), &[LIAR]);
        certificate.covers(&cluster.founding.network, 0, 0)
    })
}

fn waits(cluster: &mut Cluster, validators: &[Party]) {
    let one_votes = |it: &Cluster| validators.iter().any(|&id| it.is_voting(id));
    assert!(!cluster.run_until(120_000, one_votes), "one did not wait");
}

/// Validator 1 is heard by validator 0 alone, so that nobody can finish what it locks.
fn keep_1_apart(cluster: &mut Cluster) {
    [2, LIAR].into_iter().for_each(|peer| cluster.cut(1, peer));
}

#[test]
fn a_lost_disk_gets_back_a_vote_that_was_certified_in_secret() {
    let mut cluster = of_four();
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    cluster.wipe(0);
    cluster.heal();
    keep_1_apart(&mut cluster);
    let began = cluster.now();
    recovers(&mut cluster, 0);
    assert!(
        cluster.now() < began + 11_000,
        "it takes a grace and a beat"
    );
    scatter(&mut cluster);
    assert!(
        !certify(&mut cluster, [(0, 0), (2, 2)], RIVAL),
        "money was spent twice"
    );
}

/// The forgotten vote is kept, and validator 1 is asked for its own only later: in the grace, or after the recovery.
#[test]
fn a_forgotten_vote_is_either_passed_on_or_void() {
    for is_in_grace in [true, false] {
        let mut cluster = of_four();
        scatter(&mut cluster);
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
        cluster.vote(0, &batch).unwrap();
        cluster.wipe(0);
        cluster.heal();
        keep_1_apart(&mut cluster);
        cluster.start(0);
        match is_in_grace {
            true => cluster.run(7_000),
            false => joins(&mut cluster, 0),
        }
        let vote = cluster.vote(1, &batch).map(|(vote, _)| vote.covers(0, 0));
        assert_eq!(
            vote,
            is_in_grace.then_some(true).ok_or(RequestError::Fenced)
        );

        joins(&mut cluster, 0);
        scatter(&mut cluster);
        assert_eq!(certify(&mut cluster, [(0, 0), (2, 2)], RIVAL), !is_in_grace);
    }
}

/// The first process reaches no peer, so nothing tells it of its twin.
fn with_an_unaware_original() -> (Cluster, Party) {
    let mut cluster = of_four();
    cluster.isolate(0);
    let twin = standby(&mut cluster, 0);
    joins(&mut cluster, twin);
    assert!(cluster.is_voting(0));
    (cluster, twin)
}

fn only_the_twin_pays(cluster: &mut Cluster, twin: Party) {
    scatter(cluster);
    cluster.isolate(twin);
    assert!(
        !certify(cluster, [(0, 0), (1, 1)], RIVAL),
        "money was spent twice"
    );
    assert!(certify(cluster, [(0, twin), (2, 2)], SHOP));
}

/// Bugs U2, W30a and W30b.
#[test]
fn a_process_that_never_hears_of_its_twin_gives_only_void_votes() {
    let (mut cluster, twin) = with_an_unaware_original();
    only_the_twin_pays(&mut cluster, twin);
}

/// Bug U6. No peer's clock can show that the new machine's is wrong.
#[test]
fn nor_does_it_matter_if_every_clock_goes_back_a_day() {
    let mut cluster = of_four();
    cluster.isolate(0);
    let twin = cluster.add_twin(0);
    cluster.replace_machine(twin, -DAY);
    for peer in [1, 2, LIAR] {
        cluster.skew(peer, -DAY);
        cluster.divert(peer, twin);
    }
    cluster.start(twin);
    joins(&mut cluster, twin);
    [1, 2, LIAR, twin]
        .into_iter()
        .for_each(|it| cluster.skew(it, 0));
    cluster.run(10_000);
    only_the_twin_pays(&mut cluster, twin);
}

#[test]
fn a_floor_outlives_a_crash_pruning_and_a_lost_disk() {
    let strikes: [fn(&mut Cluster); 3] = [
        |cluster| cluster.crash(1),
        |cluster| {
            prune(cluster, &[1, 2, LIAR], 2);
            cluster.crash(1);
        },
        |cluster| cluster.wipe(1),
    ];
    for strike in strikes {
        let (mut cluster, twin) = with_an_unaware_original();
        strike(&mut cluster);
        cluster.start(1);
        joins(&mut cluster, 1);
        only_the_twin_pays(&mut cluster, twin);
    }
}

#[test]
fn a_life_outlives_a_crash_and_pruning() {
    let mut cluster = of_four();
    recovers(&mut cluster, 0);
    let before = life(&cluster, 0);
    prune(&mut cluster, HONEST, 2);
    cluster.crash(LIAR);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(life(&cluster, 0) == before && before > Life::ZERO);
    bob_pays(&mut cluster, HONEST);
}

/// Any quorum with the first process in it has an honest peer, which must refuse the old lineup.
#[test]
fn a_replaced_process_makes_no_read_stale_and_gets_no_share() {
    let (mut cluster, twin) = with_an_unaware_original();
    only_the_twin_pays(&mut cluster, twin);
    let query = lantern_protocol::Query {
        nonce: Default::default(),
        account: cluster.founding.address(SHOP),
    };
    cluster.divert(cluster.client(), twin);
    let receipt = cluster.pay(cluster.founding.transfer(BOB, 0, BOB, 1), HONEST);
    let now = cluster.time(1).wall;
    let requests = [
        Request::Read(lantern_protocol::Read::new(vec![query])),
        Request::Undecided(query, None, Lineup::ZERO),
        Request::Shorten(receipt.into(), Occasion::Dated(now)),
    ];
    for request in requests {
        assert_eq!(
            cluster.ask(1, request),
            Some(Reply::Rejected(RequestError::Fenced))
        );
    }
    cluster.heal();
    cluster.isolate(0);
    assert_eq!(cluster.read(SHOP, HONEST).unwrap().counters.credited, 100);
}

#[test]
fn a_process_that_hears_of_its_twin_gives_way_until_it_is_restarted() {
    let mut cluster = of_four();
    let twin = standby(&mut cluster, 0);
    joins(&mut cluster, twin);
    assert!(!cluster.is_voting(0));
    cluster.run(120_000);
    assert!(cluster.has_yielded(0) && cluster.is_voting(twin));

    [twin, 0].into_iter().for_each(|it| cluster.crash(it));
    ALL.iter().for_each(|&peer| cluster.divert(peer, 0));
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(cluster.count(0, Event::OldDisk) > 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z1672. Beside a dark validator, too few answer for the twin to claim.
#[test]
fn a_twin_that_cannot_be_admitted_benches_nobody() {
    let mut cluster = of_four();
    cluster.crash(LIAR);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.start(twin);
    waits(&mut cluster, &[twin]);
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_process_outbids_a_twin_that_claimed_and_died() {
    let mut cluster = of_four();
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.start(twin);
    assert!(cluster.run_until(5_000, |it| !it.is_voting(0)));
    cluster.crash(twin);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// What is left of bug Z1672.
#[test]
fn beside_a_dark_validator_that_takes_the_word_that_no_other_process_has_voted() {
    let mut cluster = of_four();
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.start(twin);
    assert!(cluster.run_until(5_000, |it| !it.is_voting(0)));
    [twin, LIAR].into_iter().for_each(|it| cluster.crash(it));
    waits(&mut cluster, &[0]);
    cluster.vouch_for_disk(0);
    waits(&mut cluster, &[0]);
    cluster.vouch_for_key(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z200.
#[test]
fn a_reboot_of_all_needs_no_operator_and_no_grace() {
    let mut cluster = of_four();
    bob_pays(&mut cluster, HONEST);
    ALL.iter().for_each(|&id| reboot(&mut cluster, id));
    assert!(cluster.run_until(4_000, |it| ALL.iter().all(|&id| it.is_voting(id))));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z200. Those that doubt need every peer's report, and a voter gives that only once its floors have risen.
#[test]
fn a_reboot_of_too_many_waits_for_no_grace_at_those_that_still_vote() {
    for rebooted in [3, 6] {
        let mut cluster = Cluster::new(Founding::new(7, &[100, 100, 0, 0], Parameters::default()));
        cluster.run(2_000);
        (0..rebooted).for_each(|id| reboot(&mut cluster, id));
        let all_vote = |it: &Cluster| (0..7).all(|id| it.is_voting(id));
        assert!(cluster.run_until(5_000, all_vote), "{rebooted} rebooted");
        assert_eq!(cluster.violations(), [""; 0]);
    }
}

/// Validator 0's disk is old, and validator 1 alone has the lock.
#[test]
fn a_reboot_of_all_waits_for_every_peer_and_passes_on_its_locks() {
    let mut cluster = Cluster::new(Founding::new(7, &[100, 100, 0, 0], Parameters::default()));
    cluster.run(2_000);
    let backups = [0, 2].map(|id| (id, cluster.disk(id).clone()));
    cluster.validators().for_each(|id| cluster.isolate(id));
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 100)]);
    assert!(
        cluster
            .collect(&batch, &[0, 1, 2], &[5, 6])
            .covers(&cluster.founding.network, 0, 0)
    );
    for (id, backup) in backups {
        cluster.roll_back_in_silence(id, backup);
    }
    cluster.validators().for_each(|id| reboot(&mut cluster, id));
    cluster.heal();
    cluster.isolate(1);
    waits(&mut cluster, &[0, 2, 3, 4]);

    cluster.heal();
    [0, 2, 3, 4]
        .into_iter()
        .for_each(|id| joins(&mut cluster, id));
    assert!(!reboots::spends_again(&mut cluster, &[0, 3, 4], &[5, 6]));
}

#[test]
fn two_lost_disks_of_four_wait_even_after_a_reboot() {
    let mut cluster = of_four();
    for id in [0, 1] {
        cluster.wipe(id);
        cluster.start(id);
    }
    waits(&mut cluster, &[0, 1]);
    [0, 1].into_iter().for_each(|id| reboot(&mut cluster, id));
    waits(&mut cluster, &[0, 1]);
    [0, 1].into_iter().for_each(|id| cluster.vouch_for_disk(id));
    waits(&mut cluster, &[0, 1]);
    [0, 1].into_iter().for_each(|id| cluster.vouch_for_key(id));
    waits(&mut cluster, &[0, 1]);
}

#[test]
fn a_reboot_beside_a_dark_validator_waits_for_its_operators_word_and_takes_a_new_life() {
    let mut cluster = of_four();
    cluster.crash(LIAR);
    [0, 1].into_iter().for_each(|id| reboot(&mut cluster, id));
    waits(&mut cluster, &[0, 1]);
    cluster.vouch_for_disk(0);
    waits(&mut cluster, &[0, 1]);
    cluster.vouch_for_disk(1);
    [0, 1].into_iter().for_each(|id| joins(&mut cluster, id));
    assert!(life(&cluster, 0) > Life::ZERO);
    bob_pays(&mut cluster, HONEST);
}

/// The standby certifies with validator 1 and the liar, and dies. The first disk never went back, so the word is true.
#[test]
fn a_word_about_the_disk_does_not_undo_a_takeover() {
    let mut cluster = of_four();
    cluster.crash(0);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.start(twin);
    joins(&mut cluster, twin);
    scatter(&mut cluster);
    cluster.isolate(twin);
    assert!(certify(&mut cluster, [(0, twin), (1, 1)], SHOP));
    cluster.crash(twin);

    [2, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    cluster.vouch_for_disk(0);
    waits(&mut cluster, &[0]);
}

fn anchored() -> Cluster {
    let mut cluster = Cluster::anchored(founding_of_four());
    cluster.run(10_000);
    cluster
}

#[test]
fn an_anchored_reboot_or_break_keeps_its_life_beside_a_dark_validator() {
    let mut cluster = anchored();
    recovers(&mut cluster, 0);
    cluster.run(1_000);
    let before = life(&cluster, 0);
    cluster.crash(LIAR);
    reboot(&mut cluster, 0);
    joins(&mut cluster, 0);
    HONEST
        .iter()
        .for_each(|&id| cluster.set_anchor_row(id, cluster.anchor_row(id)));
    cluster.run(5_000);
    assert_eq!(life(&cluster, 0), before);
    bob_pays(&mut cluster, HONEST);
}

/// Its row is restored to before the takeover, and it reaches no peer.
#[test]
fn a_replaced_process_whose_row_is_restored_gives_no_vote_at_all() {
    let mut cluster = anchored();
    let sleeper = takeovers::Sleeper::new(&mut cluster);
    let twin = standby(&mut cluster, 0);
    joins(&mut cluster, twin);
    sleeper.wakes(&mut cluster, twin, &[]);
    cluster.run(5_000);
    let batch = cluster.batch_under(
        Lineup::ZERO,
        &[cluster.founding.transfer(ALICE, 0, RIVAL, 100)],
    );
    assert!(!matches!(
        cluster.ask(0, Request::Vote(batch)),
        Some(Reply::Vote { .. })
    ));
}

/// Bug A6.
#[test]
fn a_superseded_process_and_a_doubter_of_four_need_nobody() {
    let mut cluster = anchored();
    let sleeper = takeovers::Sleeper::new(&mut cluster);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.start(twin);
    assert!(cluster.run_until(20_000, |it| it.is_running(twin)));
    cluster.run(2_000);
    sleeper.wakes(&mut cluster, twin, &[1, 2, 3]);
    cluster.set_anchor_row(1, Row::Empty);
    cluster.run(60_000);
    assert!(life(&cluster, 0) > Life::ZERO && life(&cluster, 1) > Life::ZERO);
    bob_pays(&mut cluster, HONEST);
}

/// `recover` was run by mistake, or a stray start took the row. Beside a dark validator, only the stronger word ends the wait.
#[test]
fn the_word_that_no_other_process_has_voted_undoes_a_loss_that_nothing_proves() {
    let declared: fn(&mut Cluster) = |cluster| cluster.roll_back(0, cluster.disk(0).clone(), true);
    let displaced = |cluster: &mut Cluster| {
        let stray = cluster.add_twin(0);
        cluster.wipe(stray);
        cluster.start(stray);
        assert!(cluster.run_until(20_000, |it| it.is_running(stray)));
        cluster.crash(stray);
    };
    for (mut cluster, mistake) in [(of_four(), declared), (anchored(), displaced)] {
        [0, LIAR].into_iter().for_each(|id| cluster.crash(id));
        mistake(&mut cluster);
        cluster.start(0);
        waits(&mut cluster, &[0]);
        cluster.vouch_for_disk(0);
        waits(&mut cluster, &[0]);
        cluster.vouch_for_key(0);
        joins(&mut cluster, 0);
        bob_pays(&mut cluster, HONEST);
    }
}

#[test]
fn but_no_loss_that_the_witness_has_proved() {
    let mut cluster = of_four();
    let backup = cluster.disk(0).clone();
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    cluster.roll_back_in_silence(0, backup);
    [2, LIAR].into_iter().for_each(|peer| cluster.mend(0, peer));
    cluster.start(0);
    cluster.run(1_000);
    cluster.vouch_for_key(0);
    waits(&mut cluster, &[0]);
}

/// Validator 1 alone has the lock, and no room for a vote.
#[test]
fn a_full_disk_takes_a_claim_and_reports_its_locks() {
    let mut cluster = of_four();
    cluster.loses_finishing = true;
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));
    cluster.cramp(1, DiskPressure::Full);
    assert!(cluster.validator(1).rejects_batches().is_some());
    recovers(&mut cluster, 0);
    let is_paid = certify(&mut cluster, [(0, 0), (2, 2)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// The backup is of a store that has claimed, and whose claim was then admitted. It voted in that life, where no peer followed it.
#[test]
fn a_backup_from_the_middle_of_an_admission_does_not_go_on_with_its_claim() {
    let mut cluster = of_four();
    cluster.loses_finishing = true;
    cluster.wipe(0);
    cluster.start(0);
    cluster.run(5_000);
    let (backup, claimed) = (cluster.disk(0).clone(), life(&cluster, 0));
    joins(&mut cluster, 0);
    scatter(&mut cluster);
    assert!(certify(&mut cluster, [(0, 0), (1, 1)], SHOP));

    cluster.roll_back(0, backup, false);
    cluster.heal();
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(life(&cluster, 0) > claimed);
    let is_paid = certify(&mut cluster, [(0, 0), (2, 2)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// Bug Z668. Two shares under one lineup, and the liar's, are a quorum.
#[test]
fn a_short_receipt_settles_though_its_signers_lose_their_disks_in_turn() {
    let mut cluster = of_four();
    let [paid, other] = [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, 0, to, 50));
    cluster.collect(&cluster.batch(&[other]), &[2, 3], &[]);
    let receipt = pocket(&mut cluster, &[paid], &[0, 1]);
    let shares = |cluster: &mut Cluster, signer, lineup: &Lineup| {
        let occasion = match lineup.is_zero() {
            true => Occasion::Dated(cluster.time(signer).wall),
            false => Occasion::Lineup(lineup.clone()),
        };
        let request = Request::Shorten(receipt.clone().into(), occasion);
        cluster.ask(signer, request).unwrap() == Reply::Delivered(Delivery::Settled)
    };
    let forgets = |cluster: &mut Cluster, signer| {
        cluster.wipe(signer);
        cluster.heal();
        recovers(cluster, signer);
    };

    // Nobody adds to a share whose transfer was forgotten.
    for signer in [0, 1] {
        cluster.isolate(signer);
        let lineup = cluster.lineup();
        assert!(shares(&mut cluster, signer, &lineup));
        forgets(&mut cluster, signer);
        for &peer in ALL {
            assert!(!shares(&mut cluster, peer, &lineup), "{peer} adds a share");
            assert_eq!(cluster.account(peer, SHOP).balance, 0);
        }
    }

    scatter(&mut cluster);
    let lineup = cluster.lineup();
    assert!(shares(&mut cluster, 0, &lineup) && shares(&mut cluster, 1, &lineup));
    [0, 1].into_iter().for_each(|it| forgets(&mut cluster, it));
    settles(&mut cluster, HONEST, SHOP, 50);
}

/// No clock is near another's, or stays as it is, while a twin takes over and a peer then loses its disk.
#[test]
fn twins_spend_nothing_twice_whatever_each_clock_says() {
    for clocks in [
        [DAY, -DAY, 0, DAY],
        [-DAY, DAY, DAY, DAY],
        [0, -DAY, DAY, 0],
    ] {
        let mut cluster = of_four();
        cluster.isolate(0);
        let twin = cluster.add_twin(0);
        cluster.replace_machine(twin, 0);
        for (party, ahead) in [twin, 1, 2, LIAR].into_iter().zip(clocks) {
            cluster.unpin_clock(party);
            cluster.skew(party, ahead);
            cluster.divert(party, twin);
        }
        cluster.start(twin);
        joins(&mut cluster, twin);
        cluster.run(1_000);
        recovers(&mut cluster, 1);
        ([twin, 1, 2, LIAR].into_iter()).for_each(|it| cluster.skew(it, 0));
        cluster.run(10_000);
        only_the_twin_pays(&mut cluster, twin);
    }
}

/// Bug Z4100. Its peers hold the claim of its own first try. It needs a checkpoint, and its anchor's server restarts meanwhile.
#[test]
fn a_break_does_not_stop_a_lost_store_that_must_outbid_a_claim() {
    let mut cluster = anchored();
    recovers(&mut cluster, 0);
    prune(&mut cluster, ALL, 2);
    cluster.isolate(0);
    cluster.wipe(0);
    cluster.start(0);
    assert!(cluster.run_until(20_000, |it| it.is_running(0)));
    cluster.set_anchor_row(0, cluster.anchor_row(0));
    cluster.run(2_000);
    cluster.heal();
    joins(&mut cluster, 0);
}
