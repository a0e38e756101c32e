//! U61. In the traps, a later rule hides each of these.

use super::*;
use crate::fixture::*;

/// A doubter that has signed its tenure, and what a doubting peer answers once it holds that.
fn doubter() -> (Safety, Tenures) {
    let Node {
        mut safety, now, ..
    } = Node::voting().crash();
    safety.doubt_disk(false);
    safety.take_fence(now.wall);
    let answer = Tenures {
        phase: Phase::Doubting,
        held: vec![safety.own_tenure(Some(now.wall)).unwrap()],
        reported: 0,
    };
    (safety, answer)
}

/// Each is asked twice, so that their answers hold at one moment.
fn ask(safety: &mut Safety, peers: &[ValidatorId], answer: &Tenures) {
    for peer in peers.repeat(2) {
        assert!(safety.take_tenures(peer, safety.tenure_question(peer), answer.clone()));
    }
}

#[test]
fn doubters_lodge_a_tenure_only_if_all_of_them_hold_it() {
    let (mut safety, answer) = doubter();
    ask(&mut safety, &[1, 2], &answer);
    assert!(!safety.is_tenure_kept() && !safety.is_tenure_lodged());
    ask(&mut safety, &[1, 2, 3], &answer);
    assert!(safety.is_tenure_kept() && safety.is_tenure_lodged());
}

#[test]
fn an_answer_lapses_once_its_peer_has_a_later_tenure() {
    let (mut safety, answer) = doubter();
    ask(&mut safety, &[1, 2, 3], &answer);
    assert!(safety.is_tenure_lodged());

    let later = Tenure {
        since: 1,
        ..Tenure::default()
    };
    safety.learn_tenure(Signed::new(&network(), 1, &key(1), later));
    assert!(!safety.has_told(1) && !safety.is_tenure_lodged());
}

#[test]
fn answers_that_never_held_at_one_moment_lodge_no_tenure() {
    let (mut safety, answer) = doubter();
    for peer in 1..4 {
        ask(&mut safety, &[peer], &answer);
    }
    assert!(!safety.is_tenure_lodged());
    ask(&mut safety, &[1, 2], &answer);
    assert!(safety.is_tenure_lodged());
}

#[test]
fn a_peer_that_holds_an_enrolment_reports_only_for_its_fence() {
    let mut safety = Node::voting().safety;
    let enrolment = Tenure {
        is_anchored: true,
        attested: 9,
        fence: 7,
        ..Tenure::default()
    };
    safety.learn_tenure(Signed::new(&network(), 1, &key(1), enrolment));
    let admitted = [6, 7, 8, 10].map(|fence| safety.admit_fence(1, WallTime(fence)).is_ok());
    assert_eq!(admitted, [false, true, false, false]);
}

#[test]
fn two_processes_on_one_disk_and_one_clock_sign_different_tenures() {
    let signed_with = |secret: &[u8]| {
        let mut node = Node::wiped();
        node.safety.tenancy = Tenancy::new(secret);
        let signed = node.safety.own_tenure(Some(node.now.wall));
        signed.unwrap().statement
    };
    assert_eq!(signed_with(b"one"), signed_with(b"one"));
    assert_ne!(signed_with(b"one"), signed_with(b"another"));
}

#[test]
fn an_anchored_doubter_takes_no_fence_until_peers_show_no_successor() {
    let mut node = Node::voting().crash();
    node.safety.doubt_disk(false);
    for peer in 1..4 {
        node.adopt(peer, &no_locks()).unwrap();
    }
    let mut safety = node.safety;
    safety.wal.anchor();
    assert!(!safety.may_fence_in_doubt());

    let denial = Tenures {
        phase: Phase::Voting,
        held: Vec::new(),
        reported: 0,
    };
    for peer in 1..4 {
        safety.take_tenures(peer, safety.tenure_question(peer), denial.clone());
    }
    assert!(safety.may_fence_in_doubt());
}
