use super::*;
use std::{future::pending, net::Ipv4Addr};
use tokio::{task::JoinHandle, time::sleep};

/// The tests count in units, each of which is a grant's bytes and its overhead.
const UNIT: usize = 1 << 20;

fn budget(total: usize, share: usize) -> Budget {
    Budget::new(total * UNIT, share * UNIT)
}

fn units(count: usize) -> usize {
    count * UNIT - Budget::OVERHEAD
}

fn who(number: u8) -> Identity {
    Identity::address(Ipv4Addr::new(192, 0, 2, number).into())
}

/// Lets every task run, and every grace end. The tests' clock is paused, so this takes no time.
async fn settle() {
    sleep(10 * GRACE).await;
}

async fn wait_for(budget: &Budget, number: u8, count: usize) -> JoinHandle<Grant> {
    let budget = budget.clone();
    let task = tokio::spawn(async move { budget.take(who(number), units(count)).await });
    settle().await;
    task
}

/// A client that takes room, and never sends the rest of its message.
async fn stall(budget: &Budget, number: u8, count: usize) -> JoinHandle<Result<(), Evicted>> {
    let grant = budget.try_take(who(number), units(count)).unwrap();
    let task = tokio::spawn(async move { grant.wait_for_client(pending()).await });
    settle().await;
    task
}

#[test]
fn nobody_passes_its_share_or_the_total_and_all_returns_on_drop() {
    let budget = budget(5, 3);

    let first = budget.try_take(who(1), units(3)).unwrap();
    assert!(budget.try_take(who(1), 0).is_none());
    let second = budget.try_take(who(2), units(2)).unwrap();
    assert!(budget.try_take(who(3), 0).is_none());

    drop((first, second));
    assert_eq!(budget.held(), 0);
    assert!(budget.0.lock().holders.is_empty());
}

#[test]
fn a_message_beyond_a_share_goes_alone_and_is_charged_in_full() {
    let budget = budget(10, 2);
    let small = budget.try_take(who(1), 0).unwrap();
    assert!(budget.try_take(who(1), units(4)).is_none());

    drop(small);
    let _large = budget.try_take(who(1), units(4)).unwrap();
    assert_eq!(budget.held_by(who(1)), 4 * UNIT);
}

#[test]
fn a_grant_grows_into_free_room_or_into_debt() {
    let budget = budget(10, 3);
    let mut grant = budget.try_take(who(1), units(1)).unwrap();

    assert!(grant.try_resize(units(3)));
    assert!(!grant.try_resize(units(4)));
    grant.resize(units(5));
    assert_eq!(budget.held(), 5 * UNIT);
    assert!(budget.try_take(who(1), 0).is_none());

    assert!(grant.try_resize(units(1)));
    assert!(budget.try_take(who(1), 0).is_some());
}

#[tokio::test(start_paused = true)]
async fn room_goes_to_whoever_would_hold_least_and_not_to_the_first() {
    let budget = budget(4, 4);
    let _kept = budget.try_take(who(1), units(3)).unwrap();
    let freed = budget.try_take(who(1), units(1)).unwrap();
    let heavy = wait_for(&budget, 1, 1).await;
    let large = wait_for(&budget, 2, 2).await;
    let small = wait_for(&budget, 2, 1).await;

    drop(freed);
    settle().await;
    assert!(small.is_finished() && !large.is_finished() && !heavy.is_finished());
}

#[tokio::test(start_paused = true)]
async fn an_identity_at_its_share_holds_up_nobody_else() {
    let budget = budget(10, 2);
    let _held = budget.try_take(who(1), units(2)).unwrap();
    let _waiting = wait_for(&budget, 1, 1).await;

    assert!(budget.try_take(who(2), units(4)).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_request_leaves_nothing_behind_even_if_its_turn_had_come() {
    for has_its_turn in [false, true] {
        let budget = budget(1, 1);
        let mut held = budget.try_take(who(1), units(1));
        let waiting = wait_for(&budget, 2, 1).await;

        waiting.abort();
        held.take_if(|_| has_its_turn);
        settle().await;
        drop(held);
        assert!(budget.0.lock().holders.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn the_heaviest_identitys_longest_stall_makes_room() {
    let budget = budget(3, 3);
    let light = stall(&budget, 1, 1).await;
    let older = stall(&budget, 2, 1).await;
    let newer = stall(&budget, 2, 1).await;

    assert!(wait_for(&budget, 3, 1).await.is_finished());
    assert!(!light.is_finished() && !newer.is_finished());
    assert_eq!(older.await.unwrap(), Err(Evicted));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_shares_an_attackers_address_gets_in_at_that_addresss_expense() {
    let budget = budget(10, 2);
    let bystander = stall(&budget, 1, 3).await;
    let attacker = stall(&budget, 2, 2).await;

    assert!(wait_for(&budget, 2, 1).await.is_finished());
    assert!(attacker.is_finished() && !bystander.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_heavy_identity_cannot_evict_a_light_one() {
    let budget = budget(3, 3);
    let light = stall(&budget, 1, 1).await;
    let _working = budget.try_take(who(2), units(2)).unwrap();

    assert!(!wait_for(&budget, 2, 1).await.is_finished());
    assert!(!light.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_prompt_client_is_never_evicted() {
    let budget = budget(1, 1);
    let grant = budget.try_take(who(1), units(1)).unwrap();
    let _waiting = wait_for(&budget, 2, 1).await;

    assert_eq!(grant.wait_for_client(sleep(GRACE / 2)).await, Ok(()));
}
