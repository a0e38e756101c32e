//! How long the pool holds one sender's transfers, and how many.

use crate::{backlog::set_links, world::World};
use lantern_protocol::{MAX_RUN, api::Code};

/// Bug Z1009.
#[test]
fn a_transfer_far_ahead_is_let_go_in_time_though_its_sender_keeps_paying() {
    let mut world = World::new(4, 20);
    world.submit(0, 2, vec![world.transfer(1, 100_000, 2, 1)]);
    for sequence in 0..32 {
        world.submit(0, 1, vec![world.transfer(1, sequence, 2, 1)]);
        world.run(1_000);
    }
    assert_eq!(
        (world.confirmed.len(), world.codes()),
        (32, vec![Code::Pending])
    );
}

/// Bug Z1019.
#[test]
fn a_sender_that_sends_backwards_keeps_only_its_earliest_transfers() {
    const LIMIT: usize = 4 * MAX_RUN;
    let mut world = World::new(4, 20);
    set_links(&mut world, 0..1, 0..4, false);
    let backwards = (0..LIMIT as u64 + 10)
        .rev()
        .map(|it| world.transfer(1, it, 2, 1));
    world.submit(0, 1, backwards.collect());
    assert_eq!(world.gateways[0].load().0, LIMIT);

    set_links(&mut world, 0..1, 0..4, true);
    world.run(2_000);
    assert_eq!(world.confirmed.len(), LIMIT);
    assert_eq!(world.codes(), [Code::Overloaded; 10]);
}
