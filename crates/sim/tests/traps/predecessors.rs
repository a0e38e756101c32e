//! What a key that has lost its seat can still do, and what its successor must know before it counts.

use super::{
    anchors::{anchored, pocket_alices, reboot, refuses_the_rival, votes_for},
    handovers::{TURN, of_seven, opens, pays, propose, seat, stays_out},
    takeovers::{Sleeper, hide_successors, unseen_standby},
    tenures::{edit_tenures, lose_answers},
    *,
};
use lantern_protocol::{
    Signed, encode,
    time::WallTime,
    wire::{ASK_TENURES, RelayPayload, RelayedMessage, Reply, Request, RequestFrame, Tenure},
};
use lantern_sim::Party;
use lantern_validator_rules::{Audience, Effect, Input, Machine, Time, Validator};
use std::sync::{Arc, OnceLock, mpsc};

type IsLost = Box<dyn FnMut(Audience, &RequestFrame) -> bool + Send>;

/// An honest validator, some of whose requests never arrive.
struct Lossy(Box<dyn Machine>, IsLost);

impl Machine for Lossy {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        std::iter::from_fn(|| self.0.poll())
            .find(|it| !matches!(it, Effect::Request(to, ask) if self.1(*to, ask)))
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

fn lose(
    cluster: &mut Cluster,
    party: Party,
    is_lost: impl FnMut(Audience, &RequestFrame) -> bool + Send + 'static,
) {
    cluster.wrap(party, |inner| Box::new(Lossy(inner, Box::new(is_lost))));
}

/// The founder in seat 0 asks `peer`, through a relay, for a report with no fence and no locks.
fn relayed_question(cluster: &Cluster, peer: ValidatorId, id: u64) -> Request {
    let request = Request::Report {
        through: 0,
        fence: false,
        after: None,
    };
    let payload = encode(&RelayPayload::Joining(RequestFrame { id, request }));
    let (founding, message) = (&cluster.founding, RelayedMessage { to: peer, payload });
    Request::Relayed(Signed::new(
        &founding.network,
        0,
        &founding.keys[0],
        message,
    ))
}

/// Returns at the opening, with the anchored newcomers cut off from the founders.
fn seat_anchored<const N: usize>(cluster: &mut Cluster, seats: [ValidatorId; N]) -> [Party; N] {
    let newcomers = seats.map(|seat| cluster.add_newcomer(seat));
    for newcomer in newcomers {
        cluster.anchor(newcomer);
        cluster.start(newcomer);
    }
    let draft = cluster.draft_seating(2, &newcomers);
    assert!(opens(cluster, &draft));
    newcomers.iter().for_each(|&it| cluster.isolate(it));
    newcomers
}

/// Bug Z630. The newcomer asks its predecessor too, and the ids of its questions are consecutive.
#[test]
fn answers_that_were_relayed_to_a_predecessor_end_no_handover() {
    // It first counts the committee before its own, and later its own.
    for wait in [100, 2 * TURN] {
        let mut cluster = honest_cluster();
        let ([newcomer], draft) = propose(&mut cluster, [0]);
        let (overhear, ids) = mpsc::channel();
        lose(&mut cluster, newcomer, move |to, ask| {
            if ask.request.is_for_joining() && matches!(to, Audience::One(0)) {
                _ = overhear.send(ask.id);
            }
            ask.request.is_for_joining()
        });
        cluster.run(3 * TURN);
        let id = ids.try_iter().last().unwrap();
        let answers = [1, 2, 3].map(|peer| {
            let question = relayed_question(&cluster, peer, id + u64::from(peer));
            match cluster.ask(peer, question) {
                Some(Reply::Relayed(answer)) => answer,
                other => panic!("{other:?}"),
            }
        });

        assert!(opens(&mut cluster, &draft));
        cluster.brief(newcomer, 1);
        assert!(cluster.run_until(TURN, |it| it.validator(newcomer).safety().is_seated()));
        cluster.run(wait);
        for answer in answers {
            cluster.tell(cluster.client(), [newcomer], Request::Relayed(answer));
        }
        stays_out(&mut cluster, newcomer);
    }
}

/// Bug Z630. An answer is signed only as it leaves.
#[test]
fn an_answer_that_waits_through_an_opening_is_not_addressed_to_the_newcomer() {
    let mut cluster = of_seven();
    cluster.isolate(6);
    let question = relayed_question(&cluster, 6, 7);
    let [newcomer] = seat(&mut cluster, [0]);
    cluster.isolate(newcomer);
    cluster.run(100);

    cluster.conditions.sync = 1_000;
    let batch = [cluster.founding.transfer(ALICE, 0, SHOP, 1)];
    let batch = lantern_protocol::SignedBatch::new(cluster.time(6).wall, batch.into());
    let closed = Request::Vote(batch.unwrap());
    cluster.tell(cluster.client(), [6], closed);
    cluster.run(20);
    let id = cluster.tell(cluster.client(), [6], question);
    assert_eq!(cluster.await_reply(id, cluster.now() + 20), None);
    cluster.brief(6, 1);
    assert_eq!(cluster.await_reply(id, cluster.now() + TURN), None);
}

/// Bug Z631. Of the honest validators, only the predecessor has heard of the enrolment.
#[test]
fn a_newcomer_votes_only_once_it_knows_of_the_enrolments_that_its_predecessor_kept() {
    let mut cluster = honest_cluster();
    cluster.cut(0, 2);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    let ([newcomer], draft) = propose(&mut cluster, [1]);
    lose(&mut cluster, newcomer, move |_, ask| {
        ask.request == Request::Blob(ASK_TENURES)
    });
    assert!(opens(&mut cluster, &draft));
    cluster.cut(0, newcomer);
    stays_out(&mut cluster, newcomer);
    cluster.crash(newcomer);
    cluster.start(newcomer);
    joins(&mut cluster, newcomer);
    let held = cluster.validator(newcomer).safety().tenure_of(0);
    assert!(held.is_some_and(|it| it.is_anchored));
}

/// Bug Z632. Validator 0's disk and row go back to before a handover, since which a standby has voted.
#[test]
fn a_retired_keys_consent_lets_no_replaced_process_vote() {
    let mut cluster = anchored();
    cluster.cut(0, 1);
    cluster.crash(0);
    cluster.run(100);
    let (disk, row) = (cluster.disk(0).clone(), cluster.anchor_row(0));
    let tenures = cluster.validator(LIAR).safety().tenures().held;
    cluster.start(0);
    let [newcomer] = seat(&mut cluster, [1]);
    joins(&mut cluster, newcomer);
    cluster.approve(0, None);
    cluster.wipe(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.run(100);
    cluster.isolate(newcomer);
    pocket_alices(&mut cluster);

    hide_successors(&mut cluster, LIAR);
    edit_tenures(&mut cluster, LIAR, move |held| held.clone_from(&tenures));
    for peer in [1, LIAR] {
        lose(&mut cluster, peer, |_, _| true);
        cluster.mend(0, peer);
    }
    cluster.roll_back_in_silence(0, disk);
    cluster.run(100);
    cluster.set_anchor_row(0, row);
    reboot(&mut cluster, 0);
    joins(&mut cluster, 0);
    cluster.run(100);
    cluster.brief(0, 2);
    refuses_the_rival(&mut cluster, 10_000);

    cluster.heal();
    reboot(&mut cluster, LIAR);
    assert!(cluster.run_until(10_000, |it| !it.is_voting(0)));
    joins(&mut cluster, 0);
}

/// Bug Z632. Only validator 1 and the liar keep the enrolment, and the first of those retires.
#[test]
fn an_enrolment_must_be_kept_in_each_committee_in_which_it_votes() {
    let mut cluster = honest_cluster();
    lose_answers(&mut cluster, 2, u32::MAX);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    let [newcomer] = seat(&mut cluster, [1]);
    cluster.isolate(newcomer);
    cluster.run(TURN);
    assert!(!votes_for(&mut cluster, 0, SHOP));
    cluster.heal();
    cluster.run(TURN);
    assert!(votes_for(&mut cluster, 0, SHOP));
}

/// Bug Z633.
#[test]
fn a_newcomer_that_has_heard_nothing_lets_no_replaced_process_vote() {
    let mut cluster = anchored();
    let sleeper = Sleeper::new(&mut cluster);
    let standby = unseen_standby(&mut cluster);
    let ([newcomer], draft) = propose(&mut cluster, [1]);
    for peer in [newcomer, 2, LIAR] {
        cluster.divert(peer, standby);
    }
    cluster.approve(standby, Some(&draft));
    lose(&mut cluster, newcomer, |to, ask| match ask.request {
        Request::Follow { .. } => matches!(to, Audience::One(0)),
        Request::Blob(ASK_TENURES) | Request::Report { .. } => true,
        _ => false,
    });
    assert!(opens(&mut cluster, &draft));
    cluster.cut(standby, newcomer);
    cluster.run(2 * TURN);
    cluster.isolate(standby);
    scatter(&mut cluster);
    let transfer = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    pocket(&mut cluster, &[transfer], &[0, 2]);

    hide_successors(&mut cluster, LIAR);
    for peer in [2, LIAR] {
        lose(&mut cluster, peer, |_, _| true);
    }
    sleeper.wakes(&mut cluster, standby, &[2, LIAR]);
    cluster.run(100);
    cluster.brief(0, 2);
    refuses_the_rival(&mut cluster, 10_000);
}

/// Bug Z634.
#[test]
fn an_anchored_predecessor_reports_to_its_successor() {
    let mut cluster = anchored();
    let [newcomer] = seat_anchored(&mut cluster, [0]);
    cluster.crash(LIAR);
    cluster.heal();
    joins(&mut cluster, newcomer);
    cluster.run(TURN);
    pays(&mut cluster, &[newcomer, 1, 2]);
}

/// Bug Z635.
#[test]
fn an_anchored_restart_and_a_handover_do_not_wait_for_each_other_beside_a_silent_liar() {
    let mut cluster = honest_cluster();
    cluster.anchor(1);
    let [newcomer] = seat(&mut cluster, [0]);
    cluster.isolate(newcomer);
    cluster.run(100);
    cluster.crash(LIAR);
    reboot(&mut cluster, 1);
    cluster.heal();
    joins(&mut cluster, newcomer);
    pays(&mut cluster, &[newcomer, 1, 2]);
}

/// Bug Z635.
#[test]
fn anchored_newcomers_do_not_wait_for_each_other_beside_silent_liars() {
    let mut cluster = of_seven();
    let [first, second] = seat_anchored(&mut cluster, [0, 1]);
    cluster.run(100);
    [5, 6].into_iter().for_each(|it| cluster.crash(it));
    cluster.heal();
    joins(&mut cluster, first);
    joins(&mut cluster, second);
    pays(&mut cluster, &[first, second, 2, 3, 4]);
}

/// Bug Z636.
#[test]
fn a_predecessors_fence_is_not_held_against_its_successor() {
    let mut cluster = of_seven();
    let far = Tenure {
        attested: 1,
        since: u64::MAX,
        is_anchored: true,
    };
    let far = Signed::new(&cluster.founding.network, 1, &cluster.founding.keys[1], far);
    let [newcomer, _] = seat(&mut cluster, [0, 1]);
    (2..7).for_each(|it| cluster.cut(newcomer, it));
    assert!(cluster.run_until(TURN, |it| it.validator(newcomer).safety().is_seated()));
    cluster.tell(1, [0], Request::Tenure(far));
    cluster.run(100);
    cluster.heal();
    joins(&mut cluster, newcomer);
    let safety = cluster.validator(newcomer).safety();
    assert_eq!(safety.check_no_successor(1, WallTime(u64::MAX)), Ok(()));
}

/// Bug Z637.
#[test]
fn a_predecessors_cursor_is_not_taken_for_its_successors_after_a_restart() {
    let mut cluster = of_seven();
    let ([newcomer, other], draft) = propose(&mut cluster, [0, 1]);
    cluster.cut(newcomer, other);
    cluster.run(3 * TURN);
    assert!(opens(&mut cluster, &draft));
    assert!(cluster.run_until(TURN, |it| {
        it.validator(newcomer).safety().has_joined_durably()
    }));
    cluster.crash(newcomer);
    cluster.start(newcomer);

    let cursor = Arc::new(OnceLock::new());
    let seen = cursor.clone();
    lose(&mut cluster, newcomer, move |to, ask| {
        if let (Audience::One(1), Request::Follow { from, .. }) = (to, &ask.request) {
            _ = seen.set(*from);
        }
        false
    });
    cluster.run(TURN);
    assert_eq!(cursor.get(), Some(&Default::default()));
}

/// Bug Z638. Its disk and row go back to before its first start.
#[test]
fn a_restored_row_lets_no_newcomer_count_its_predecessors_again() {
    let mut cluster = honest_cluster();
    let newcomer = cluster.add_newcomer(0);
    cluster.anchor(newcomer);
    let (disk, row) = (cluster.disk(newcomer).clone(), cluster.anchor_row(newcomer));
    cluster.start(newcomer);
    let draft = cluster.draft_seating(1, &[newcomer]);
    assert!(opens(&mut cluster, &draft));
    joins(&mut cluster, newcomer);
    cluster.run(100);

    cluster.roll_back_in_silence(newcomer, disk);
    cluster.run(100);
    cluster.set_anchor_row(newcomer, row);
    cluster.cut(newcomer, 1);
    reboot(&mut cluster, newcomer);
    stays_out(&mut cluster, newcomer);
    cluster.heal();
    joins(&mut cluster, newcomer);
}

/// Bug Z631. A peer that has missed the opening takes the newcomer for a stranger, and refuses it as an older build would.
#[test]
fn a_peer_that_does_not_know_a_newcomer_is_not_excused_as_an_older_build() {
    let mut cluster = of_seven();
    cluster.isolate(6);
    let ([newcomer], draft) = propose(&mut cluster, [0]);
    lose(&mut cluster, newcomer, |_, ask| {
        matches!(ask.request, Request::Opened(_) | Request::Report { .. })
    });
    assert!(opens(&mut cluster, &draft));
    cluster.run(TURN);
    let safety = cluster.validator(newcomer).safety();
    assert!(safety.has_told(5) && !safety.has_told(6));
}

/// Those who stay each hold a roll call that needs the newcomer, and nobody else knows that its roster has opened.
#[test]
fn roll_calls_at_an_opening_end_though_the_newcomer_comes_late_and_batches_pile_up() {
    for batches in [0, 20_000] {
        let mut cluster = anchored();
        let ([newcomer], draft) = propose(&mut cluster, [0]);
        cluster.run(TURN);
        cluster.isolate(0);
        assert!(opens(&mut cluster, &draft));
        cluster.isolate(newcomer);
        let first = (1..4)
            .find(|&it| cluster.rosters(it).number() == 1)
            .unwrap();
        [1, 2].into_iter().for_each(|it| cluster.brief(it, first));
        cluster.crash(LIAR);

        cluster.list(cluster.client());
        let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
        for _ in 0..batches {
            cluster.tell(cluster.client(), [1, 2], Request::Vote(batch.clone()));
        }
        cluster.run(TURN);
        cluster.heal();
        assert!(
            cluster.run_until(20 * TURN, |it| it.is_voting(newcomer)),
            "{batches}"
        );
        pays(&mut cluster, &[newcomer, 1, 2]);
    }
}

/// It hears every tenure that it needs, and four reports from each committee.
#[test]
fn reports_of_two_committees_do_not_add_up_for_a_newcomer_that_has_inherited() {
    let mut cluster = of_seven();
    let [late, other] = seat(&mut cluster, [0, 1]);
    cluster.cut(late, 1);
    lose(&mut cluster, late, |to, ask| {
        matches!(to, Audience::One(5 | 6)) && ask.request.is_for_joining()
    });
    joins(&mut cluster, other);
    stays_out(&mut cluster, late);
}
