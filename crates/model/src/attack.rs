//! A depth-first search for models in which the attacker first picks a goal.
//!
//! There are up to tens of thousands of goals, and most have few states. So each gets one thread, and a set that is then dropped.

use ahash::AHashSet;
use std::{
    hash::Hash,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

/// One goal, and the rules that stand in its way.
pub(crate) trait Attack: Sync {
    type State;
    type Step;
    /// What tells two states apart.
    type Key: Eq + Hash;

    fn first_state(&self) -> Self::State;
    fn key(&self, state: &Self::State) -> Self::Key;
    fn is_won(&self, state: &Self::State) -> bool;
    fn moves(&self, state: &Self::State) -> Vec<(Self::Step, Self::State)>;
    fn describe(&self, path: &[Self::Step]) -> String;
}

/// What a search of every goal found.
#[derive(Debug)]
pub struct Finding {
    /// How many states it visited, summed over the goals.
    pub states: usize,
    /// A schedule that reaches one of the goals.
    pub schedule: Option<String>,
}

/// Visits every state of every attack, until one is won.
pub(crate) fn search<A: Attack>(attacks: &[A]) -> Finding {
    let (next, states, schedule) = (AtomicUsize::new(0), AtomicUsize::new(0), OnceLock::new());
    let work = || {
        while schedule.get().is_none()
            && let Some(attack) = attacks.get(next.fetch_add(1, Relaxed))
        {
            let mut seen = AHashSet::new();
            if let Some(mut path) = visit(attack, &attack.first_state(), &mut seen) {
                path.reverse();
                schedule.get_or_init(|| attack.describe(&path));
            }
            states.fetch_add(seen.len(), Relaxed);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..crate::threads() {
            scope.spawn(work);
        }
    });
    Finding {
        states: states.into_inner(),
        schedule: schedule.into_inner(),
    }
}

/// The steps that win from `state`, with the last one first.
fn visit<A: Attack>(
    attack: &A,
    state: &A::State,
    seen: &mut AHashSet<A::Key>,
) -> Option<Vec<A::Step>> {
    if !seen.insert(attack.key(state)) {
        return None;
    }
    if attack.is_won(state) {
        return Some(Vec::new());
    }
    attack.moves(state).into_iter().find_map(|(step, after)| {
        let mut path = visit(attack, &after, seen)?;
        path.push(step);
        Some(path)
    })
}

/// A seat's name in a schedule.
pub(crate) fn letter(seat: usize) -> char {
    char::from(b'A' + seat as u8)
}
