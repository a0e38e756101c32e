//! Rosters, with lineups and on a network that was founded before lanes: operators who disagree, a liar who helps both sides, and lost disks.

use super::*;
use lantern_protocol::{Ballot, Nonce, Roster, Step, wire::Reply};
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};

const TURN: u64 = 3_000;

fn network_of_four() -> Cluster {
    Cluster::new(founding_of_four())
}

fn rivals(cluster: &Cluster) -> [Roster; 2] {
    [1, 2].map(|port| cluster.draft(1, port))
}

fn approve(cluster: &mut Cluster, operators: &[ValidatorId], draft: &Roster) {
    (operators.iter()).for_each(|&id| cluster.approve(id, Some(draft)));
}

#[track_caller]
fn opens(cluster: &mut Cluster, validators: &[ValidatorId], draft: &Roster) {
    let id = draft.id();
    let is_open = |cluster: &Cluster| validators.iter().all(|&it| cluster.rosters(it).id() == id);
    assert!(cluster.run_until(20 * TURN, is_open), "the roster opens");
    assert_eq!(cluster.violations(), [""; 0]);
}

fn open_next(cluster: &mut Cluster, validators: &[ValidatorId]) -> Roster {
    let draft = cluster.draft(validators[0], 1);
    approve(cluster, validators, &draft);
    opens(cluster, validators, &draft);
    draft
}

/// For so many `turns`, the liar signs every step of `draft` for `validators`.
fn help(cluster: &mut Cluster, validators: &[ValidatorId], draft: &Roster, turns: u64) {
    for _ in 0..10 * turns {
        (validators.iter()).for_each(|&id| cluster.sign_blindly(LIAR, id, draft));
        cluster.run(TURN / 10);
    }
}

/// Has validators 0 and 1 back `draft`. Returns the bond that only the liar can make of that.
fn pocket_bond(cluster: &mut Cluster, draft: &Roster) -> Ballot {
    approve(cluster, &[0, 1], draft);
    assert!(cluster.run_until(2 * TURN, |cluster| !cluster.provable_rosters().is_empty()));
    cluster.provable_rosters()[0]
}

fn bond(cluster: &Cluster, validator: ValidatorId) -> Option<&Roster> {
    cluster.rosters(validator).next().map(|next| &next.roster)
}

/// A validator whose every word on rosters is lost, but for its reports.
struct Discreet(Box<dyn Machine>);

impl Machine for Discreet {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        std::iter::from_fn(|| self.0.poll()).find(|effect| {
            !matches!(effect, Effect::Reply(_, answer) if matches!(answer.reply, Reply::Rosters(_)))
        })
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

fn hush(cluster: &mut Cluster, validators: &[ValidatorId]) {
    (validators.iter()).for_each(|&id| cluster.wrap(id, |inner| Box::new(Discreet(inner))));
}

#[test]
fn beside_a_dark_validator_operators_who_have_split_revoke_and_converge() {
    let mut cluster = with_the_liar(network_of_four());
    let [a, b] = rivals(&cluster);
    approve(&mut cluster, &[0, 1], &a);
    approve(&mut cluster, &[2], &b);
    cluster.run(3 * TURN);
    cluster.pay(cluster.founding.transfer(ALICE, 0, SHOP, 5), HONEST);

    cluster.approve(0, None);
    approve(&mut cluster, &[1], &b);
    cluster.run(3 * TURN);
    assert!(
        HONEST
            .iter()
            .all(|&id| cluster.rosters(id).latest().is_none())
    );

    approve(&mut cluster, &[0], &b);
    opens(&mut cluster, HONEST, &b);
}

#[test]
fn a_bond_that_one_validator_is_shown_must_be_finished_though_operators_have_switched() {
    let mut cluster = with_the_liar(network_of_four());
    let [a, b] = rivals(&cluster);
    let pocketed = pocket_bond(&mut cluster, &a);
    cluster.show_roster(LIAR, 0, pocketed);
    approve(&mut cluster, HONEST, &b);
    help(&mut cluster, HONEST, &b, 4);
    assert!(HONEST.iter().all(|&id| cluster.rosters(id).id() != b.id()));

    approve(&mut cluster, HONEST, &a);
    opens(&mut cluster, HONEST, &a);
}

/// Bug U31.
#[test]
fn a_roster_that_every_honest_operator_has_revoked_never_opens() {
    let mut cluster = with_the_liar(network_of_four());
    let [draft, _] = rivals(&cluster);
    let pocketed = pocket_bond(&mut cluster, &draft);
    HONEST.iter().for_each(|&id| cluster.approve(id, None));
    cluster.run(100);
    assert!(HONEST.iter().all(|&id| bond(&cluster, id).is_none()));

    (HONEST.iter()).for_each(|&id| cluster.show_roster(LIAR, id, pocketed));
    help(&mut cluster, HONEST, &draft, 4);
    assert!(
        cluster.rosters(0).id() != draft.id(),
        "a revoked roster opens"
    );
}

#[test]
fn a_validator_that_alone_holds_a_bond_gives_way_to_a_later_one() {
    let mut cluster = with_the_liar(network_of_four());
    let [a, b] = rivals(&cluster);
    let pocketed = pocket_bond(&mut cluster, &a);
    [1, 2].into_iter().for_each(|id| cluster.cut(0, id));
    cluster.show_roster(LIAR, 0, pocketed);
    approve(&mut cluster, HONEST, &b);
    cluster.run(2 * TURN);
    let later = *cluster.provable_rosters().last().unwrap();
    cluster.show_roster(LIAR, 1, later);
    cluster.run(TURN);
    assert_eq!([0, 1].map(|id| bond(&cluster, id)), [Some(&a), Some(&b)]);

    // The liar says no more, so nothing opens without validator 0.
    cluster.heal();
    opens(&mut cluster, HONEST, &b);
}

#[test]
fn a_lost_disk_gets_its_bond_back_from_a_report() {
    let mut cluster = network_of_four();
    cluster.corrupt(LIAR, None);
    joins(&mut cluster, LIAR);
    let [a, b] = rivals(&cluster);
    let pocketed = pocket_bond(&mut cluster, &a);
    [0, 1]
        .into_iter()
        .for_each(|id| cluster.show_roster(LIAR, id, pocketed));
    hush(&mut cluster, &[0, 1]);
    cluster.run(100);
    assert_eq!([0, 2].map(|id| bond(&cluster, id)), [Some(&a), None]);

    cluster.wipe(0);
    cluster.start(0);
    approve(&mut cluster, HONEST, &b);
    joins(&mut cluster, 0);
    assert_eq!(bond(&cluster, 0), Some(&a));
}

#[test]
fn a_report_does_not_count_until_the_rosters_before_its_proof_have_come() {
    let mut cluster = network_of_four();
    open_next(&mut cluster, ALL);
    let second = open_next(&mut cluster, ALL);
    hush(&mut cluster, &[1, 2, 3]);
    cluster.wipe(0);
    cluster.start(0);
    assert!(!cluster.run_until(10 * TURN, |cluster| cluster.is_voting(0)));

    cluster.crash(1);
    cluster.start(1);
    joins(&mut cluster, 0);
    assert_eq!(cluster.rosters(0).id(), second.id());
}

#[test]
fn no_crash_reboot_or_lost_disk_between_any_two_steps_makes_a_fork() {
    let faults: [fn(&mut Cluster, lantern_sim::MemoryDisk); 4] = [
        |cluster, _| cluster.crash(0),
        |cluster, _| cluster.wipe(0),
        |cluster, _| {
            cluster.crash(0);
            cluster.reboot(0);
        },
        |cluster, backup| {
            cluster.roll_back_in_silence(0, backup);
            cluster.reboot(0);
        },
    ];
    for found in [Cluster::new, Cluster::anchored] {
        for (fault, moment) in faults.iter().flat_map(|it| (0..6).map(move |at| (it, at))) {
            let mut cluster = found(founding_of_four());
            cluster.wrap(LIAR, |honest| honest);
            let ([a, b], backup) = (rivals(&cluster), cluster.disk(0).clone());

            // Each step is first signed, and then proved. Validator 2 hears of none.
            cluster.isolate(2);
            approve(&mut cluster, &[0, 1, LIAR], &a);
            let step = [Step::Back, Step::Commit, Step::Open][moment / 2];
            assert!(cluster.run_until(2 * TURN, |cluster| {
                match moment % 2 {
                    0 => cluster.provable_rosters().iter().any(|it| it.step == step),
                    _ => cluster
                        .rosters(0)
                        .latest()
                        .is_some_and(|it| it.step >= step),
                }
            }));
            fault(&mut cluster, backup);
            cluster.start(0);

            approve(&mut cluster, ALL, &b);
            cluster.heal();
            help(&mut cluster, &[0, 2], &b, 8);
            let winner = cluster
                .rosters(1)
                .latest()
                .expect("one is backed")
                .roster
                .clone();
            assert!(moment < 2 || winner == a, "the first could be proved final");
            approve(&mut cluster, ALL, &winner);
            opens(&mut cluster, ALL, &winner);
            joins(&mut cluster, 0);
        }
    }
}

#[test]
fn a_long_chain_outlives_pruning_and_reaches_a_validator_that_slept_or_lost_its_disk() {
    let mut cluster = network_of_four();
    cluster.crash(3);
    let last = (0..10)
        .map(|_| open_next(&mut cluster, HONEST))
        .last()
        .unwrap();
    prune(&mut cluster, HONEST, 2);
    HONEST.iter().for_each(|&id| cluster.crash(id));
    HONEST.iter().for_each(|&id| cluster.start(id));
    assert_eq!(cluster.rosters(0).id(), last.id());

    cluster.start(3);
    opens(&mut cluster, ALL, &last);
    joins(&mut cluster, 3);
    cluster.wipe(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(cluster.count(0, Event::Installed) > 0);
    assert_eq!(cluster.rosters(0).id(), last.id());
}

/// Bug Z461. Operators always turn to the draft of the latest bond. Before the last has, the liar shows one for its rival.
#[test]
fn bonds_that_a_liar_has_put_by_do_not_keep_operators_switching_for_ever() {
    let mut cluster = with_the_liar(network_of_four());
    let [a, b] = rivals(&cluster);
    pocket_bond(&mut cluster, &a);
    for _ in 0..8 {
        let held = HONEST.iter().filter_map(|&id| cluster.rosters(id).latest());
        let latest = held.max_by_key(|proved| proved.rank());
        let goal = latest.map_or(&b, |proved| &proved.roster).clone();
        approve(&mut cluster, &[0, 1], &goal);
        cluster.run(2 * TURN);

        let is_rival = |it: &Ballot| it.step == Step::Back && it.roster != goal.id();
        let rival = cluster.provable_rosters().into_iter().rfind(is_rival);
        (HONEST.iter()).for_each(|&id| cluster.show_roster(LIAR, id, rival.unwrap()));
        cluster.run(100);
        approve(&mut cluster, &[2], &goal);
        cluster.run(2 * TURN);
    }
    assert!(HONEST.iter().all(|&id| cluster.rosters(id).number() == 1));
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn a_liar_that_never_stops_claiming_holds_up_no_roster() {
    let founding = Founding::new(4, &[100], Parameters::default());
    let parameters = Parameters::default();
    let mut cluster = with_the_liar(Cluster::new(founding));
    cluster.skew(0, 1_900);
    let draft = cluster.draft(1, 1);
    for step in 0..2 * parameters.checkpoint_turn_ms / 100 {
        for &id in HONEST {
            super::floors::claims_again(&mut cluster, LIAR, id);
        }
        cluster.run(100);
        if step == 100 {
            approve(&mut cluster, HONEST, &draft);
        }
    }
    for &id in HONEST {
        assert!(cluster.validator(id).safety().floor_claim(LIAR).is_some());
        assert_eq!(cluster.rosters(id).id(), draft.id());
    }
}

/// Bug Z460.
#[test]
fn a_plain_read_shows_a_later_lane_only_to_a_reader_that_knows_of_lanes() {
    let mut cluster = Cluster::new(founding_of_four().switched_from(lantern_protocol::Protocol(0)));
    let opening = cluster.founding.opening(ALICE, 1, 30);
    cluster.pay(opening, ALL);
    let next = [Nonce([7; 16]), Nonce::knowing_lanes([7; 16])].map(|nonce| {
        let (query, proof) = cluster.prove_with(nonce, ALICE, HONEST).unwrap();
        let read = proof.verify(&cluster.founding.network, &query).unwrap();
        read.counters.next
    });
    assert_eq!(next, [0, opening.transfer.sequence + 1]);
}

/// Bug Z1011.
#[test]
fn a_draft_that_was_backed_on_fast_clocks_opens_once_they_are_set() {
    for restarts in [false, true] {
        let mut cluster = network_of_four();
        let [draft, _] = rivals(&cluster);
        ALL.iter().for_each(|&id| cluster.skew(id, 86_400_000));
        cluster.run(2 * TURN);
        approve(&mut cluster, &[0, 1], &draft);
        cluster.run(2 * TURN);
        for &id in ALL {
            cluster.skew(id, 0);
            if restarts {
                cluster.crash(id);
                cluster.start(id);
            }
        }
        approve(&mut cluster, ALL, &draft);
        opens(&mut cluster, ALL, &draft);
        open_next(&mut cluster, ALL);
    }
}

/// U55. Only the liar sees the commitments, so no honest validator learns that the first draft is final.
#[test]
fn validators_that_have_committed_in_secret_back_no_rival() {
    let mut cluster = with_the_liar(network_of_four());
    let [a, b] = rivals(&cluster);
    cluster.isolate(2);
    let pocketed = pocket_bond(&mut cluster, &a);
    (0..2).for_each(|id| cluster.show_roster(LIAR, id, pocketed));
    cluster.run(2 * TURN);
    assert!(
        cluster
            .provable_rosters()
            .iter()
            .any(|it| it.step == Step::Commit)
    );

    approve(&mut cluster, HONEST, &b);
    cluster.heal();
    help(&mut cluster, HONEST, &b, 4);
    assert_eq!(cluster.violations(), [""; 0]);
    approve(&mut cluster, HONEST, &a);
    opens(&mut cluster, HONEST, &a);
}

/// Z7660. The clocks are set between the bond and the commitments, and no later bond can outrank it.
#[test]
fn a_draft_that_was_bound_on_fast_clocks_opens_once_they_are_set() {
    let mut cluster = network_of_four();
    cluster.corrupt(LIAR, None);
    let [draft, _] = rivals(&cluster);
    ALL.iter().for_each(|&id| cluster.skew(id, 86_400_000));
    cluster.run(2 * TURN);
    let pocketed = pocket_bond(&mut cluster, &draft);
    HONEST.iter().for_each(|&id| cluster.approve(id, None));
    ALL.iter().for_each(|&id| cluster.skew(id, 0));
    cluster.run(4 * TURN);
    (HONEST.iter()).for_each(|&id| cluster.show_roster(LIAR, id, pocketed));
    cluster.run(TURN);
    assert_eq!(bond(&cluster, 2), Some(&draft));

    approve(&mut cluster, HONEST, &draft);
    opens(&mut cluster, HONEST, &draft);
    open_next(&mut cluster, HONEST);
}

/// Validator 2's clock is `slow` throughout, and so is that of validator 0's new machine. Returns what the watch saw.
fn drafts_change_beside_clocks_that_are(slow: i64) -> Vec<String> {
    let mut cluster = network_of_four();
    cluster.corrupt(LIAR, None);
    let [x, y] = rivals(&cluster);
    cluster.skew(2, -slow);
    cluster.run(10 * TURN);
    let pocketed = pocket_bond(&mut cluster, &x);
    HONEST.iter().for_each(|&id| cluster.approve(id, None));
    cluster.run(100);
    cluster.heal();
    cluster.skew(LIAR, -slow);
    cluster.wipe(0);
    cluster.skew(0, -slow);
    cluster.start(0);
    assert!(cluster.run_until(60_000, |it| it.is_voting(0)));
    cluster.run(TURN);

    cluster.run(TURN - cluster.time(0).wall % TURN + 50);
    approve(&mut cluster, &[0, 2], &y);
    let bond_of_y = |it: &Cluster| {
        (it.provable_rosters().into_iter()).find(|it| it.roster == y.id() && it.step == Step::Back)
    };
    cluster.run_until(4 * TURN, |it| bond_of_y(it).is_some());
    let show = |cluster: &mut Cluster, to: [ValidatorId; 2], bond| {
        (to.into_iter()).for_each(|id| cluster.show_roster(LIAR, id, bond));
        cluster.run(500);
    };
    if let Some(bond) = bond_of_y(&cluster) {
        show(&mut cluster, [0, 2], bond);
    }
    approve(&mut cluster, &[1, 2], &x);
    show(&mut cluster, [1, 2], pocketed);
    let finals = cluster.provable_rosters().into_iter();
    let finals = finals.filter(|it| it.step == Step::Commit);
    let finals = std::collections::BTreeSet::from_iter(finals.map(|it| it.roster));
    assert!(finals.len() < 2, "two drafts are final, at {slow} ms");
    cluster.violations().to_vec()
}

/// Open bug Z7561.
#[test]
#[should_panic(expected = "two drafts are final, at 60000 ms")]
fn a_slow_new_machine_beside_a_slow_peer_forks_no_roster() {
    for slow in [0, 60_000] {
        assert_eq!(drafts_change_beside_clocks_that_are(slow), [""; 0]);
    }
}
