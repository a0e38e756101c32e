//! Two drafts of a roster cannot both be final, though seats take new lives. Each rule of that is needed.

use lantern_model::ballots::{Flaw::*, fork};

fn holds(lives: [u8; 3]) {
    let finding = fork(lives, None);
    assert_eq!(finding.schedule, None);
    println!("{lives:?}: holds in all {} states", finding.states);
}

#[test]
fn two_new_lives_make_no_fork() {
    [[1, 0, 0], [1, 1, 0], [2, 0, 0]]
        .into_iter()
        .for_each(holds);
}

#[test]
#[ignore = "large"]
fn three_new_lives_make_no_fork() {
    [[1, 1, 1], [2, 1, 0], [3, 0, 0]]
        .into_iter()
        .for_each(holds);
}

#[test]
fn each_rule_is_needed() {
    for flaw in [AdoptsNoBond, AdoptsNoTurn, BallotsIgnoreFloors] {
        let schedule = fork([1, 0, 0], Some(flaw)).schedule;
        println!(
            "{flaw:?}: {}",
            schedule.expect("the flaw has a counterexample")
        );
    }
}
