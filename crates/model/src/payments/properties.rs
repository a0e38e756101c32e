//! What must hold in every state.

use super::{
    Account, Flaw, Scenario, TRANSFERS, Transfer,
    world::{Node, Phase, Round, World},
};
use crate::{HONEST, Set, Time, contains};
use stateright::Property;

/// P2, P3, P10: at most one transfer is certified for a slot.
pub const UNIQUE: &str = "unique";
/// P3: a validator that keeps its disk signs at most one.
pub const ONE_VOTE: &str = "one vote";
/// P1, P4: only what is certified settles, and no balance is negative.
pub const SOLVENT: &str = "solvent";
/// P8: every honest answer shows all that was certified before the read began.
pub const FRESH: &str = "fresh";
/// P6, P7, P9: from here the honest validators, with no help, settle all that any of them holds and all
/// that an honest sender got certified, and are left with no lock that a read would wait for.
pub const FINISHABLE: &str = "finishable";

pub fn all() -> Vec<Property<Scenario>> {
    vec![
        Property::always(UNIQUE, |scenario, world: &World| {
            is_consistent(world.certified(scenario))
        }),
        Property::always(ONE_VOTE, one_vote),
        Property::always(SOLVENT, solvent),
        Property::always(FRESH, fresh),
        Property::always(FINISHABLE, finishable),
    ]
}

fn is_consistent(set: Set) -> bool {
    TRANSFERS
        .iter()
        .all(|transfer| (set & transfer.rivals()).count_ones() <= 1)
}

fn one_vote(scenario: &Scenario, world: &World) -> bool {
    let lost = &scenario.losses[..world.now.into()];
    let mut kept = (0..HONEST).filter(|validator| !lost.contains(validator));
    kept.all(|validator| {
        is_consistent(
            world.nodes[validator]
                .votes
                .iter()
                .fold(0, |all, set| all | set),
        )
    })
}

fn solvent(scenario: &Scenario, world: &World) -> bool {
    world.nodes.iter().all(|Node { store, .. }| {
        contains(world.certified(scenario), store.settled)
            && [Account::Eve, Account::Mia]
                .iter()
                .all(|account| store.balance(*account) >= 0)
    })
}

/// The transfers whose sender has signed two for their slot, or for the one before.
fn contestable(scenario: &Scenario) -> Set {
    let is_contested = |slot: Set| (scenario.signed() & slot).count_ones() > 1;
    let transfers = TRANSFERS.iter().filter(|transfer| {
        is_contested(transfer.rivals()) || is_contested(transfer.predecessors())
    });
    transfers.fold(0, |set, transfer| set | transfer.bit())
}

/// The liar can pull a median onto any honest answer, so each one that could be given now must be fresh.
fn fresh(scenario: &Scenario, world: &World) -> bool {
    let (Some(before), Some(account)) = (world.read, scenario.read) else {
        return true;
    };

    let due = Transfer::all_in(before)
        .filter(|transfer| transfer.touches(account))
        .fold(0, |set, transfer| set | transfer.bit());
    let mark = |signer: usize| match world.nodes[signer].round {
        Round::Marked { held, skipped } => Some((held, skipped)),
        _ => None,
    };
    (0..HONEST)
        .filter(|&me| world.nodes[me].phase == Phase::Voting)
        .all(|me| {
            let store = &world.nodes[me].store;
            let quorums = if scenario.has(Flaw::NoMeeting) {
                [(me, me); 3]
            } else {
                [(0, 1), (0, 2), (1, 2)]
            };
            let marks = quorums
                .into_iter()
                .filter_map(|(a, b)| mark(a).zip(mark(b)));
            marks
                .filter(|(a, b)| contains(store.held, a.0 | b.0))
                .all(|(a, b)| {
                    let excused = if a.1 || b.1 { contestable(scenario) } else { 0 };
                    contains(store.settled | excused, due)
                })
        })
}

fn finishable(scenario: &Scenario, world: &World) -> bool {
    let owed = world.nodes.iter().fold(
        world.certified(scenario) & !contestable(scenario),
        |set, node| set | node.store.held,
    );
    let mut world = world.clone();
    for (asker, peer) in
        (0..HONEST).flat_map(|asker| (1..HONEST).map(move |step| (asker, (asker + step) % HONEST)))
    {
        // A peer that is still joining would answer a little later.
        let phase = world.nodes[peer].phase;
        if matches!(phase, Phase::Joining(_)) {
            world.nodes[peer].phase = Phase::Voting;
        }
        world.report(asker, peer, scenario);
        world.nodes[peer].phase = phase;
    }

    let mut stores = world.nodes.map(|node| node.store);
    loop {
        let before = stores;
        for store in &mut stores {
            before.iter().for_each(|peer| store.follow(peer, scenario));
        }

        for (holder, sender) in
            (0..HONEST).flat_map(|holder| [(holder, Account::Eve), (holder, Account::Mia)])
        {
            let run = stores[holder].live_locks(sender);
            if !run.is_empty() {
                // The liar is silent now, so a certificate takes every honest vote.
                let certified = stores.iter_mut().fold(!0, |all, voter| {
                    all & voter.accept(Time::MAX, &run, scenario)
                });
                stores[holder].learn(certified, scenario);
            }
        }

        if stores == before {
            break;
        }
    }

    stores.iter().all(|store| {
        contains(store.settled, owed)
            && !Transfer::all_in(store.locked())
                .any(|transfer| store.is_waited_for(transfer, scenario))
    })
}
