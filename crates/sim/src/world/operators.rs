//! Operators who cannot agree on a roster during the storm, and liars who help each side.
//!
//! In the calm the operators do as `lantern roster status` says, and the liars do not help. One more roster must then open.

use super::Scene;
use lantern_protocol::{Roster, ValidatorId};

/// The ports of the two rival drafts.
const RIVALS: [u16; 2] = [1, 2];

pub fn beat(scene: &mut Scene) {
    let Some(goal) = scene.roster_goal else {
        return;
    };
    let honest = scene.plan.honest.iter().copied();
    let running = Vec::from_iter(honest.filter(|&id| scene.cluster.is_running(id)));
    let rank = |id: &ValidatorId| scene.cluster.rosters(*id).rank();
    let Some(foremost) = running.iter().copied().max_by_key(rank) else {
        return;
    };

    let open = scene.cluster.rosters(foremost).number();
    if scene.is_stormy() {
        if open >= goal {
            scene.roster_goal = Some(open + 1);
            scene.cluster.reach("opened_a_roster_in_a_storm");
        }
        quarrel(scene, foremost);
        lie(scene, &running);
    } else if scene.happens(200) {
        let bound = scene.cluster.rosters(foremost).next();
        let draft = bound.map_or_else(|| rival(scene, foremost, 0), |next| next.roster.clone());
        for id in scene.plan.honest.clone() {
            (scene.cluster).approve(id, Some(&draft).filter(|_| open < goal));
        }
    }
}

fn rival(scene: &Scene, validator: ValidatorId, side: usize) -> Roster {
    let moves = || scene.cluster.draft(validator, RIVALS[side]);
    super::successors::draft(scene, validator, side).unwrap_or_else(moves)
}

/// Now and then, many operators change their minds together.
fn quarrel(scene: &mut Scene, foremost: ValidatorId) {
    if !scene.happens(scene.plan.parameters.checkpoint_turn_ms / 2) {
        return;
    }
    let side = scene.dice.below(RIVALS.len());
    let draft = Some(rival(scene, foremost, side)).filter(|_| scene.dice.percent(90));
    let share = scene.dice.pick(&[40, 70, 100]);
    for id in scene.plan.honest.clone() {
        if scene.dice.percent(share) {
            let approved = draft.as_ref().map(|draft| (draft.number, side));
            (scene.cluster).narrate(format_args!("operator {id} approves {approved:?}"));
            scene.cluster.approve(id, draft.as_ref());
        }
    }
}

/// Liars sign for either draft, and show single validators proofs that no honest one has made.
fn lie(scene: &mut Scene, running: &[ValidatorId]) {
    let liars = Vec::from_iter(scene.plan.faulty.keys().copied());
    if liars.is_empty() || !scene.happens(300) {
        return;
    }
    let victim = scene.dice.pick(running);
    let provable = scene.cluster.provable_rosters();
    if provable.is_empty() || scene.dice.percent(40) {
        let side = scene.dice.below(RIVALS.len());
        let draft = rival(scene, victim, side);
        (liars.into_iter()).for_each(|liar| scene.cluster.sign_blindly(liar, victim, &draft));
    } else {
        let ballot = scene
            .dice
            .pick(&provable[provable.len().saturating_sub(4)..]);
        scene.cluster.show_roster(liars[0], victim, ballot);
        scene.cluster.reach("showed_a_pocketed_roster");
    }
}

/// Whether every honest validator has opened the same rosters, as far as the goal.
pub fn have_converged(scene: &Scene) -> bool {
    let Some(goal) = scene.roster_goal else {
        return true;
    };
    let first = scene.cluster.rosters(scene.plan.honest[0]);
    let agrees = |&id: &ValidatorId| scene.cluster.rosters(id).id() == first.id();
    first.number() >= goal && scene.plan.honest.iter().all(agrees)
}
