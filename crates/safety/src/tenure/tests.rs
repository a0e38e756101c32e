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
