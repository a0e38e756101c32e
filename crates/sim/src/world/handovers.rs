//! Operators whose drafts give seats to new keys. Newcomers and predecessors fail too.
//!
//! A newcomer that must recover counts among the `f`, so the honest seats that change are those that may lose their disks anyway.
//! A liar's seat goes to another liar. No key changes until that has voted, since a truce could not help where more than `f` must recover.

use super::{Scene, plan::Role};
use crate::Party;
use lantern_checker::{Event, Fault};
use lantern_protocol::{Millis, Roster, ValidatorId};
use std::collections::BTreeMap;

/// How long into the calm operators wait, before they vouch for disks that a handover keeps in doubt.
const PATIENCE: Millis = 12_000;

#[derive(Default)]
pub struct Handovers {
    /// By roster and side.
    drafts: BTreeMap<(u16, usize), Roster>,
    /// The machines that hold no seat, each with the roster that it came for, or left by.
    bystanders: Vec<(u16, Party)>,
    /// The newcomers that lie. Operators would give up on one that never says that it is ready, so in the calm they behave.
    liars: Vec<(u16, Party)>,
    /// The machine that last left each seat, and the committee that it made way for.
    predecessors: BTreeMap<ValidatorId, (u16, Party)>,
}

/// Whether a newcomer in `seat` can count its predecessor. If not, it is as one that has lost its disk.
pub fn has_predecessor(scene: &Scene, seat: ValidatorId) -> bool {
    let newest = scene.cluster.founding.network.committee().number();
    let last = (scene.handovers.as_ref()).and_then(|it| it.predecessors.get(&seat));
    last.is_some_and(|&(number, party)| number == newest && scene.cluster.is_voting(party))
}

/// Has the liars that have retired join a truce.
pub fn call_truce(scene: &mut Scene) {
    for &(_, party) in scene
        .handovers
        .iter()
        .flat_map(|it| it.predecessors.values())
    {
        if !scene.cluster.is_watched(party) {
            scene.cluster.corrupt(party, None);
        }
    }
}

/// One of the two drafts that `validator` could open next. Its newcomers start when it is first wanted.
pub fn draft(scene: &mut Scene, validator: ValidatorId, side: usize) -> Option<Roster> {
    let number = scene.cluster.rosters(validator).number() + 1;
    if let Some(draft) = scene.handovers.as_ref()?.drafts.get(&(number, side)) {
        return Some(draft.clone());
    }

    let (plan, faults) = (&scene.plan, scene.cluster.founding.network.faults());
    let lie = |seat| match plan.faulty.get(&seat) {
        Some(Role::Liar(kind)) => Some(*kind),
        _ => None,
    };
    let liars = Vec::from_iter(plan.faulty.keys().copied().filter(|&it| lie(it).is_some()));
    let honest = &plan.honest[..plan.replaceable];
    let liars_vote = (liars.iter()).all(|&it| scene.cluster.is_voting(scene.cluster.holder(it)));
    // The faults of anchors are aimed at founders, by seat.
    let network = &scene.cluster.founding.network;
    let is_founders = |seat| network.committee().key(seat) == network.founders().key(seat);
    let seats = honest
        .iter()
        .chain(&liars)
        .filter(|_| liars_vote)
        .filter(|&&it| !scene.cluster.is_anchored(it) || !is_founders(it));
    let mut seats = scene.dice.shuffled(seats.map(|&seat| (seat, lie(seat))));
    // In the calm the liars back nothing, and those who stay must be a quorum.
    let mut spare = faults - plan.faulty.len();
    seats.retain(|(_, lie)| {
        side == 1 || lie.is_some() || spare.checked_sub(1).inspect(|&it| spare = it).is_some()
    });
    seats.truncate(1 + scene.dice.below(faults));

    let mut newcomers = Vec::new();
    for (seat, lie) in seats {
        scene.record(&Event::Fault(seat, Fault::Amnesia));
        let party = scene.cluster.add_newcomer(seat);
        (scene.cluster).narrate(format_args!(
            "party {party} is to take seat {seat} in roster {number}"
        ));
        match lie {
            Some(_) => {
                scene.cluster.corrupt(party, lie);
                scene.handovers.as_mut()?.liars.push((number, party));
            }
            None => {
                if scene.cluster.has_anchors() && scene.dice.percent(70) {
                    scene.cluster.anchor(party);
                }
                scene.cluster.start(party)
            }
        }
        newcomers.push(party);
    }
    let draft = scene.cluster.draft_seating(validator, &newcomers);
    let handovers = scene.handovers.as_mut()?;
    (handovers.bystanders).extend(newcomers.into_iter().map(|party| (number, party)));
    handovers.drafts.insert((number, side), draft.clone());
    Some(draft)
}

pub fn beat(scene: &mut Scene) {
    let Some(mut handovers) = scene.handovers.take() else {
        return;
    };
    for seat in scene.cluster.validators() {
        if scene.cluster.holder(seat) != seat {
            let retired = scene.cluster.promote(seat);
            (scene.cluster).narrate(format_args!("parties {seat} and {retired} change places"));
            scene.cluster.reach("handed_over");
            let newest = scene.cluster.founding.network.committee().number();
            handovers.predecessors.insert(seat, (newest, retired));
            [seat, retired]
                .into_iter()
                .for_each(|it| scene.cluster.start(it));
        }
    }

    // Old processes run on for one more roster than they must.
    let all_vote = scene
        .cluster
        .validators()
        .all(|it| scene.cluster.is_voting(it));
    let open = scene.cluster.founding.network.roster();
    for (_, party) in (handovers.bystanders).extract_if(.., |it| all_vote && it.0 + 1 < open) {
        scene.cluster.crash(party);
    }
    if !scene.is_stormy() {
        for (_, party) in handovers.liars.drain(..).filter(|it| it.0 > open) {
            scene.cluster.corrupt(party, None);
        }
    }
    if scene.is_stormy() && !handovers.bystanders.is_empty() && scene.happens(1_500) {
        let (_, party) = scene.dice.pick(&handovers.bystanders);
        scene.cluster.crash(party);
        scene.cluster.start(party);
    }

    let is_unfinished = |&seat: &ValidatorId| {
        let safety = scene.cluster.validator(seat).safety();
        safety.rosters().is_handing_over()
            || (safety.is_newcomer() && !scene.cluster.is_voting(seat))
    };
    let running = Vec::from_iter(
        scene
            .cluster
            .validators()
            .filter(|&it| scene.cluster.is_running(it)),
    );
    if scene.now() > scene.plan.storm + PATIENCE && running.iter().any(is_unfinished) {
        for seat in running {
            if scene.cluster.is_doubting(seat) && !scene.cluster.is_amnesiac(seat) {
                scene.cluster.reach("vouched_in_a_handover");
                scene.cluster.vouch_for_disk(seat);
            }
        }
    }
    scene.handovers = Some(handovers);
}
