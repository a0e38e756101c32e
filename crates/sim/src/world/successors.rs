//! Operators whose drafts give seats new keys, and who then start those.
//!
//! A new key cannot vote until it is admitted, so it counts among the `f` as a lost disk does. So only the seats change that may
//! have to recover anyway. A liar's seat stays a liar's.

use super::{Scene, plan::Role};
use lantern_checker::Fault;
use lantern_protocol::{Roster, ValidatorId};

/// One of two rival drafts for the roster that `validator` would open next, if any seat may change.
pub fn draft(scene: &Scene, validator: ValidatorId, side: usize) -> Option<Roster> {
    let liars = scene.plan.faulty.iter();
    let liars = liars.filter(|(_, role)| matches!(role, Role::Liar(_)) && role.may_need_peers());
    let mut seats = Vec::from_iter(
        liars
            .map(|(seat, _)| seat)
            .chain(&scene.plan.forgetful)
            .copied(),
    );
    let number = usize::from(scene.cluster.rosters(validator).number());
    let first = number
        .checked_rem(seats.len())
        .filter(|_| scene.changes_keys)?;
    if side == 0 {
        seats = vec![seats[first]];
    }
    seats.sort_unstable();
    Some(scene.cluster.draft_of_keys(validator, &seats))
}

/// The seats whose machines still have a key that has been replaced.
fn retired(scene: &Scene) -> Vec<ValidatorId> {
    let committee = scene.cluster.founding.network.committee();
    let is_retired = |&seat: &_| scene.cluster.generation(seat) < committee.generation(seat);
    Vec::from_iter(scene.cluster.validators().filter(is_retired))
}

/// Whether a key may yet change, or a new one has yet to start.
pub fn are_awaited(scene: &Scene) -> bool {
    let all_run = (scene.plan.honest.iter()).all(|&id| scene.cluster.is_running(id));
    scene.changes_keys
        && !(all_run && super::operators::have_converged(scene) && retired(scene).is_empty())
}

/// Starts each new key sooner or later, on an empty store or on its predecessor's.
pub fn beat(scene: &mut Scene) {
    for seat in retired(scene) {
        // Its predecessor runs until a peer has the roster too.
        let number = scene.cluster.founding.network.committee().number();
        let has_it = |&id: &ValidatorId| {
            scene.cluster.is_running(id) && scene.cluster.rosters(id).number() >= number
        };
        if !scene.plan.keepers().iter().any(has_it) || !scene.happens(1_000) {
            continue;
        }
        scene.take_down(seat, Fault::Amnesia, 0);
        scene.cluster.give_new_key(seat);
        if scene.dice.percent(50) {
            scene.cluster.wipe(seat);
        }
        scene.cluster.reach("gave_a_seat_a_new_key");
    }
}
