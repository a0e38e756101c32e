//! Networks that began in version 1 of the rules, and opened version 2 by a roster. Validator 3 lies only by what the test signs for it.

use super::{anchors::bob_pays, lives::life, reboots::spends_again, *};
use lantern_protocol::{Protocol, decode, encode};
use lantern_validator_rules::Record;

/// Every store has last run in version 1, so all take new lives.
pub(super) fn switched() -> Cluster {
    let mut cluster = Cluster::new(founding_of_four().switched_from(Protocol::THAWS));
    cluster.run(10_000);
    cluster
}

#[track_caller]
fn has_jumped(cluster: &Cluster, id: ValidatorId) {
    assert!(life(cluster, id).number() > 1 << 44, "it has jumped");
}

/// A twin may have run in life 0 unnoticed, so no witness keeps that life (bug U2).
#[test]
fn a_store_that_last_ran_in_version_1_takes_a_new_life() {
    let mut cluster = switched();
    ALL.iter().for_each(|&id| has_jumped(&cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z4305. Release 0.3.0 voted on in life 0 for a while after the switch. Another process has signed for its seat.
#[test]
fn a_store_that_had_yet_to_leave_life_0_takes_a_new_life_and_its_twins_locks() {
    let mut cluster = switched();
    scatter(&mut cluster);
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    pocket(&mut cluster, &[payment], &[0, 1]);

    // No claim, the witness for its keeper, no rows, that it is leaving, no claims since, a direct descent, and no closed turn.
    let leaving = encode(&(0u8, 1u8, 0u32, true, 0u32, 0u8, 0u64));
    cluster.forge_store(
        0,
        &[Record::Founded, Record::Life(decode(&leaving).unwrap())],
    );
    cluster.start(0);
    assert!(cluster.is_doubting(0));
    cluster.heal();
    cluster.loses_finishing = true;
    joins(&mut cluster, 0);
    has_jumped(&cluster, 0);
    assert!(!spends_again(&mut cluster, &[0, 2], &[LIAR]));
}

/// Bug Z4306. Validator 0 slept through the switch, and validator 3 has since gone dark.
#[test]
fn only_the_stronger_word_counts_for_such_a_store() {
    let founding = founding_of_four().switched_from(Protocol::THAWS);
    let mut cluster = Cluster::stopped(founding, Default::default(), 0);
    (1..3).for_each(|id| cluster.vouch_for_key(id));
    cluster.vouch_for_disk(0);
    assert!(!cluster.run_until(60_000, |it| it.is_voting(0)));
    cluster.vouch_for_key(0);
    HONEST.iter().for_each(|&id| joins(&mut cluster, id));
    has_jumped(&cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z4780. Peers dial only the seat's own address.
#[test]
fn an_empty_standby_whose_folder_lacks_the_roster_learns_it() {
    let mut cluster = switched();
    cluster.crash(0);
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    cluster.set_folder(standby, false);
    cluster.start(standby);
    joins(&mut cluster, standby);
    assert_eq!(cluster.rosters(standby).protocol(), Protocol::LINEUPS);
}
