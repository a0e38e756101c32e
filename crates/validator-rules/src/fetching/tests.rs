use super::*;
use crate::tuning::ANSWER_TIMEOUT;
use lantern_core::{FIRST_RETRY, LONGEST_WAIT};
use lantern_safety::Duration;

/// Every peer has all of `missing`. A request's id is its place in `sent`.
struct Everywhere {
    missing: Vec<Digest>,
    sent: Vec<(ValidatorId, Vec<Digest>)>,
}

impl Wants for Everywhere {
    fn need(&self, _: ValidatorId) -> Option<Need> {
        Some(Need::Much)
    }

    fn shuffle(&self, peers: Vec<ValidatorId>) -> Vec<ValidatorId> {
        peers
    }

    fn ask(
        &mut self,
        peer: ValidatorId,
        window: usize,
        claimed: &BTreeSet<Digest>,
    ) -> Option<Asked> {
        let unclaimed = self.missing.iter().filter(|name| !claimed.contains(name));
        let names: Vec<_> = unclaimed.take(window).copied().collect();
        let id = self.sent.len() as u64;
        names.first()?;
        self.sent.push((peer, names.clone()));
        Some(Asked {
            id,
            names,
            ..Asked::default()
        })
    }
}

/// A scheduler that has planned once, at time zero.
fn planned(peers: usize, places: usize) -> (Scheduler, Everywhere) {
    let missing = (0..=255).map(|byte| Digest([byte; 32])).collect();
    let mut wants = Everywhere {
        missing,
        sent: Vec::new(),
    };
    let mut scheduler = Scheduler::new(peers);
    scheduler.plan(Instant::ZERO, Instant::ZERO, places, &mut wants);
    (scheduler, wants)
}

#[test]
fn peers_are_asked_for_different_things_and_slow_ones_give_up_their_places() {
    let (mut scheduler, mut wants) = planned(40, 24);
    assert_eq!(wants.sent.len(), 24);
    let later = Instant::ZERO + FIRST_RETRY;
    scheduler.plan(later, later, 24, &mut wants);
    let names: BTreeSet<_> = wants.sent.iter().flat_map(|(_, names)| names).collect();
    assert_eq!(names.len(), 40 * FETCH_WINDOW.start());
}

#[test]
fn a_claim_lasts_longer_while_its_answer_is_unread_but_not_for_ever() {
    let expires = |after, unread| {
        let stalled = planned(1, 1)
            .0
            .expire(Instant::ZERO + after, true, |_, id| id == unread);
        stalled == [0]
    };
    assert!(expires(ANSWER_TIMEOUT, 6));
    assert!(!expires(ANSWER_TIMEOUT, 0));
    assert!(expires(LONGEST_WAIT, 0));
}

#[test]
fn a_late_answer_is_taken_once_and_only_so_many_are_waited_for() {
    let (mut scheduler, mut wants) = planned(1, 1);
    let mut now = Instant::ZERO;
    while wants.sent.len() <= MAX_FETCHES {
        now = now + Duration(500);
        scheduler.expire(now, false, |_, _| false);
        scheduler.plan(now, now, 1, &mut wants);
    }
    let taken = [0, 1, 1].map(|id| scheduler.on_answer(0, id).is_some());
    assert_eq!(taken, [false, true, false]);
}
