//! Seats that go to new keys. Unless a test says otherwise, the newcomer takes seat 0, whose old process runs on.

use super::*;
use lantern_protocol::{
    Invalid, Nonce, Query, Read, Roster, Step,
    wire::{Reply, Request},
};
use lantern_sim::{Party, liars::Kind};
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};

pub(super) const TURN: u64 = 3_000;
const STAYERS: &[ValidatorId] = &[1, 2, 3];

/// Four validators. The liar's process behaves, so that it can help with rosters.
fn with_a_helpful_liar() -> Cluster {
    let mut cluster = honest_cluster();
    cluster.wrap(LIAR, |honest| honest);
    cluster
}

pub(super) fn of_seven() -> Cluster {
    let parameters = founding_of_four().network.parameters().clone();
    Cluster::new(Founding::new(7, &[100, 100, 0, 0], parameters))
}

fn holders(cluster: &Cluster) -> Vec<Party> {
    cluster.validators().map(|it| cluster.holder(it)).collect()
}

/// Starts a newcomer for each of `seats`. All but the last two operators approve their draft.
pub(super) fn propose<const N: usize>(
    cluster: &mut Cluster,
    seats: [ValidatorId; N],
) -> ([Party; N], Roster) {
    let newcomers = seats.map(|seat| cluster.add_newcomer(seat));
    for newcomer in newcomers {
        cluster.start(newcomer);
        cluster.brief(newcomer, cluster.holder(2));
    }
    let draft = cluster.draft_seating(cluster.holder(2), &newcomers);
    for operator in holders(cluster).into_iter().rev().skip(2) {
        cluster.approve(operator, Some(&draft));
    }
    (newcomers, draft)
}

fn approve(cluster: &mut Cluster, draft: &Roster) {
    (holders(cluster).into_iter()).for_each(|it| cluster.approve(it, Some(draft)));
}

/// Has everyone approve `draft`, and returns at the moment that it first opens anywhere, if it does.
pub(super) fn opens(cluster: &mut Cluster, draft: &Roster) -> bool {
    approve(cluster, draft);
    cluster.run_until(10 * TURN, |it| it.founding.network.roster() >= draft.number)
}

pub(super) fn seat<const N: usize>(cluster: &mut Cluster, seats: [ValidatorId; N]) -> [Party; N] {
    let (newcomers, draft) = propose(cluster, seats);
    assert!(opens(cluster, &draft), "roster {} opens", draft.number);
    newcomers
}

#[track_caller]
pub(super) fn stays_out(cluster: &mut Cluster, validator: Party) {
    assert!(!cluster.run_until(10 * TURN, |it| it.is_voting(validator)));
}

pub(super) fn pays(cluster: &mut Cluster, voters: &[Party]) {
    let next = cluster.account(voters[0], BOB).next;
    cluster.pay(cluster.founding.transfer(BOB, next, BOB, 1), voters);
    assert_eq!(cluster.read(BOB, voters).unwrap().counters.next, next + 1);
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn a_newcomer_takes_on_a_withheld_payment_from_after_its_own_fence() {
    let mut cluster = with_a_helpful_liar();
    let founding = cluster.founding.clone();
    let ([newcomer], draft) = propose(&mut cluster, [0]);
    cluster.run(3 * TURN);
    let withheld = pocket(
        &mut cluster,
        &[founding.transfer(ALICE, 0, SHOP, 10)],
        &[0, 1],
    );
    let rival = [founding.transfer(ALICE, 0, RIVAL, 10)];
    cluster.collect(&cluster.batch(&rival), &[2, LIAR], &[]);

    assert!(opens(&mut cluster, &draft));
    [0, 1].into_iter().for_each(|it| cluster.cut(newcomer, it));
    stays_out(&mut cluster, newcomer);
    cluster.mend(newcomer, 0);
    joins(&mut cluster, newcomer);
    let votes = cluster.collect(&cluster.batch(&rival), &[newcomer, 1, 2], &[LIAR]);
    assert!(votes.votes.len() == 4 && !votes.covers(&founding.network, 0, 0));

    cluster.heal();
    cluster.deliver(newcomer, withheld).unwrap();
    settles(&mut cluster, &[newcomer, 1, 2], SHOP, 10);
}

#[test]
fn nobody_votes_or_signs_a_barrier_in_a_committee_that_it_has_closed() {
    let mut cluster = honest_cluster();
    let ([_], draft) = propose(&mut cluster, [0]);
    let old = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 10)]);
    assert!(opens(&mut cluster, &draft));
    cluster.run(100);

    let (nonce, account) = (Nonce::default(), cluster.founding.address(SHOP));
    let read = Read {
        queries: vec![Query { nonce, account }],
    };
    for &id in ALL {
        assert_eq!(cluster.vote(id, &old), Err(Invalid::Committee.into()));
        match cluster.ask(id, Request::Read(read.clone())).unwrap() {
            Reply::ReadBarrier(barrier) if id > 0 => assert_ne!(barrier.statement.read, read.id()),
            reply => assert_eq!((id, reply), (0, Reply::Rejected(Invalid::Committee.into()))),
        }
    }
}

#[test]
fn a_newcomer_that_may_have_voted_never_counts_its_predecessors_again() {
    for is_copy in [false, true] {
        let mut cluster = honest_cluster();
        // Every store is the same until its first start.
        let unused = cluster.add_newcomer(0);
        let pristine = cluster.disk(unused).clone();
        let [newcomer] = seat(&mut cluster, [0]);
        joins(&mut cluster, newcomer);

        match is_copy {
            true => cluster.roll_back_in_silence(newcomer, pristine),
            false => cluster.wipe(newcomer),
        }
        cluster.reboot(newcomer);
        cluster.trust_disk(newcomer);
        cluster.cut(newcomer, 1);
        cluster.start(newcomer);
        stays_out(&mut cluster, newcomer);
        cluster.heal();
        joins(&mut cluster, newcomer);
    }
}

/// A validator whose ballots for an opening are all lost.
struct NeverOpens(Box<dyn Machine>);

impl Machine for NeverOpens {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let opens =
            |ask: &Request| matches!(ask, Request::Ballot(it) if it.statement.step == Step::Open);
        std::iter::from_fn(|| self.0.poll())
            .find(|it| !matches!(it, Effect::Request(_, ask) if opens(&ask.request)))
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

#[test]
fn no_handover_or_recovery_ends_while_a_change_of_keys_is_final_and_not_open() {
    let mut cluster = honest_cluster();
    (ALL.iter()).for_each(|&id| cluster.wrap(id, |inner| Box::new(NeverOpens(inner))));
    let ([newcomer], draft) = propose(&mut cluster, [0]);
    assert!(!opens(&mut cluster, &draft) && cluster.rosters(1).is_handing_over());
    assert!(!cluster.is_voting(newcomer));
    pays(&mut cluster, &[0, 1, 2]);

    cluster.wipe(1);
    cluster.start(1);
    stays_out(&mut cluster, 1);
    for id in [0, 2, 3] {
        cluster.crash(id);
        cluster.start(id);
    }
    joins(&mut cluster, 1);
    pays(&mut cluster, &[newcomer, 1, 2]);
}

#[test]
fn reports_of_two_committees_never_add_up_and_either_committee_will_do() {
    let mut cluster = of_seven();
    let [late, other] = seat(&mut cluster, [0, 1]);
    [1, 5, 6].into_iter().for_each(|it| cluster.cut(late, it));
    joins(&mut cluster, other);
    stays_out(&mut cluster, late);

    [0, 1].into_iter().for_each(|it| cluster.crash(it));
    cluster.mend(late, 5);
    joins(&mut cluster, late);
}

#[test]
fn a_liar_that_falls_silent_at_the_opening_stops_no_handover_though_everyone_restarts() {
    let mut cluster = with_a_helpful_liar();
    let [newcomer] = seat(&mut cluster, [0]);
    cluster.run(100);
    cluster.crash(LIAR);
    for id in [newcomer, 0, 1, 2] {
        cluster.crash(id);
        cluster.start(id);
    }
    joins(&mut cluster, newcomer);
    pays(&mut cluster, &[newcomer, 1, 2]);
}

#[test]
fn dark_seats_are_replaced_and_then_as_many_others_may_stop() {
    let mut cluster = of_seven();
    [0, 1].into_iter().for_each(|it| cluster.crash(it));
    prune(&mut cluster, &[2, 3, 4, 5, 6], 2);
    let [first, second] = seat(&mut cluster, [0, 1]);
    cluster.run(100);
    pays(&mut cluster, &[2, 3, 4, 5, 6]);

    [first, second]
        .into_iter()
        .for_each(|it| joins(&mut cluster, it));
    [5, 6].into_iter().for_each(|it| cluster.crash(it));
    pays(&mut cluster, &[first, second, 2, 3, 4]);
    prune(&mut cluster, &[first, second, 2, 3, 4], 2);
}

#[test]
fn beside_a_dark_seat_no_working_key_is_rotated() {
    let mut cluster = honest_cluster();
    cluster.crash(3);
    let (_, draft) = propose(&mut cluster, [0]);
    assert!(!opens(&mut cluster, &draft) && cluster.rosters(1).latest().is_none());
    cluster.start(3);
    assert!(opens(&mut cluster, &draft));
}

#[test]
fn no_draft_is_backed_while_its_newcomer_is_away() {
    let mut cluster = honest_cluster();
    let ([newcomer], draft) = propose(&mut cluster, [0]);
    cluster.run(TURN);
    cluster.crash(newcomer);
    assert!(!opens(&mut cluster, &draft));
    cluster.start(newcomer);
    assert!(opens(&mut cluster, &draft));
}

/// The liar completes a bond, and shows it only to validator 1, which is cut off.
fn bound_to_a_handover() -> (Cluster, Party, Roster) {
    let mut cluster = with_a_helpful_liar();
    let ([newcomer], draft) = propose(&mut cluster, [0]);
    cluster.approve(2, Some(&draft));
    assert!(cluster.run_until(2 * TURN, |it| !it.provable_rosters().is_empty()));
    [0, 2].into_iter().for_each(|it| cluster.cut(1, it));
    cluster.show_roster(LIAR, 1, cluster.provable_rosters()[0]);
    cluster.run_until(TURN, |it| it.rosters(1).next().is_some());
    cluster.cut(1, LIAR);
    cluster.run(2 * TURN);
    assert!(cluster.rosters(1).next().is_some() && cluster.rosters(0).next().is_none());
    (cluster, newcomer, draft)
}

#[test]
fn a_bond_blocks_no_later_roster_though_a_backer_or_its_newcomer_has_gone() {
    for is_newcomer_gone in [false, true] {
        let (mut cluster, newcomer, draft) = bound_to_a_handover();
        cluster.crash(if is_newcomer_gone { newcomer } else { LIAR });
        cluster.run(2 * TURN);
        cluster.heal();
        assert!(opens(&mut cluster, &draft));
    }
}

/// Begins to give seat 0 away, and stops at one of six moments: before the approvals, at each step, at the first report, and at the end.
fn interrupted(mut cluster: Cluster, moment: usize) -> (Cluster, Party, Roster) {
    let newcomer = cluster.add_newcomer(0);
    if cluster.is_anchored(0) {
        cluster.anchor(newcomer);
    }
    cluster.start(newcomer);
    cluster.run(TURN);
    let draft = cluster.draft_seating(1, &[newcomer]);
    approve(&mut cluster, &draft);
    assert!(cluster.run_until(10 * TURN, |it| {
        match moment {
            0 => true,
            1..4 => it
                .rosters(1)
                .latest()
                .is_some_and(|it| it.step as usize + 1 >= moment),
            4 => it.validator(newcomer).safety().peers_reported() > 0 || it.is_voting(newcomer),
            _ => it.is_voting(newcomer),
        }
    }));
    (cluster, newcomer, draft)
}

#[test]
fn a_newcomer_may_be_killed_or_wiped_at_any_step_and_then_replaced() {
    let faults = [Cluster::crash, Cluster::wipe];
    for (fault, moment) in faults
        .into_iter()
        .flat_map(|it| (0..6).map(move |at| (it, at)))
    {
        for returns in [true, false] {
            let (mut cluster, newcomer, _) = interrupted(honest_cluster(), moment);
            fault(&mut cluster, newcomer);
            cluster.run(3 * TURN);
            pays(&mut cluster, STAYERS);
            if returns {
                cluster.start(newcomer);
                joins(&mut cluster, newcomer);
                pays(&mut cluster, &[newcomer, 1, 2]);
            }
            let [next] = seat(&mut cluster, [0]);
            joins(&mut cluster, next);
            pays(&mut cluster, &[next, 1, 2]);
        }
    }
}

#[test]
fn everyone_may_reboot_at_any_step_and_with_anchors_nobody_need_vouch() {
    for found in [honest_cluster, anchored_cluster] {
        for moment in 0..6 {
            let (mut cluster, newcomer, _) = interrupted(found(), moment);
            for id in [newcomer, 0, 1, 2, 3] {
                cluster.crash(id);
                cluster.reboot(id);
                cluster.start(id);
            }
            if !cluster.run_until(20 * TURN, |it| it.is_voting(newcomer)) {
                assert!(!cluster.is_anchored(0) && moment >= 2, "at {moment}");
                ALL.iter().for_each(|&id| cluster.vouch_for_disk(id));
            }
            [newcomer, 1, 2]
                .into_iter()
                .for_each(|it| joins(&mut cluster, it));
            pays(&mut cluster, &[newcomer, 1, 2]);
        }
    }
}

#[test]
fn a_validator_that_sleeps_through_hundreds_of_keys_catches_up() {
    const SLEEPER: ValidatorId = 6;
    let parameters = Parameters {
        skew_ms: 50,
        delay_ms: 200,
        checkpoint_turn_ms: 600,
        ..founding_of_four().network.parameters().clone()
    };
    let mut cluster = Cluster::new(Founding::new(7, &[100, 100, 0, 0], parameters));
    let first = cluster.pay(
        cluster.founding.transfer(ALICE, 0, SHOP, 10),
        &holders(&cluster),
    );
    cluster.crash(SLEEPER);

    let mut retired = std::collections::VecDeque::new();
    for round in 0..260 {
        let place = round % SLEEPER;
        retired.push_back(cluster.holder(place));
        let [newcomer] = seat(&mut cluster, [place]);
        if place == 0 {
            cluster.corrupt(newcomer, Some(Kind::SignsEverything));
        } else if round % 5 == 0 {
            cluster.wipe(newcomer);
            cluster.start(newcomer);
        }
        joins(&mut cluster, newcomer);
        cluster.run(100);
        let awake = holders(&cluster);
        pays(&mut cluster, &awake[..SLEEPER.into()]);
        if retired.len() > 3 {
            cluster.crash(retired.pop_front().unwrap());
        }
    }

    cluster.start(SLEEPER);
    joins(&mut cluster, SLEEPER);
    let checkpoint = &cluster.validator(SLEEPER).snapshot().unwrap().checkpoint;
    assert!(checkpoint.claim.committee > 200);
    let all = holders(&cluster);
    pays(&mut cluster, &all[2..]);
    assert_eq!(first.verify(&cluster.founding.network), Ok(()));
}
