//! Accounts that have been thawed, and so have several rows in a checkpoint.

use crate::{
    indexer::{Indexer, new_database},
    world::{ISSUED, World, wallet},
};
use lantern_protocol::{
    Transfer,
    history::{Hole, Holes},
};

fn publish(world: &World, transfer: Transfer) {
    world.publish(world.certify(vec![transfer], ISSUED, &[]));
}

/// Wallet 3 has a payment of 30 stuck, and goes on in lane 1. Returns that payment.
fn thaw(world: &World) -> Transfer {
    publish(world, world.transfer(3, 4, 100));
    let held = world.transfer(3, 5, 30);
    publish(world, world.opening(3, 1, 135));
    publish(world, world.transfer(3, 6, 7));
    publish(world, world.transfer(4, 3, 9));
    held
}

#[tokio::test]
async fn a_history_is_proved_complete_after_a_thaw_and_after_a_held_payment_settles() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let held = thaw(&world);
    world.checkpoint();
    indexer.proved_complete(&world).await;

    let indexer = Indexer::on(&world, indexer.crash().await, &[]);
    publish(&world, held);
    // These rows fill more than a chunk.
    for lane in 2..600 {
        publish(&world, world.opening(3, lane, 100 * u128::from(lane)));
    }
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.assert_mended(&world).await;
}

#[tokio::test]
async fn a_statement_adds_up_after_a_thaw_and_shows_the_opening_as_no_income() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let held = thaw(&world);
    publish(&world, held);
    indexer.is_whole(&world).await;

    let path = format!("accounts/{}/statement.csv", wallet(3));
    let text = indexer.fetch(&path).await.text().await.unwrap();
    let lines = text.lines().skip(1).map(|line| {
        let fields = Vec::from_iter(line.split(','));
        format!("{} {} {}", fields[1], fields[3], fields[6])
    });
    let mut lines = Vec::from_iter(lines);
    lines.sort();
    let expected = [
        "in 0.09 0",
        "out -0.07 1099511627777",
        "out -0.30 1",
        "out -1.00 0",
        "self 0.01 1099511627776",
    ];
    assert_eq!(lines, expected);
}

#[tokio::test]
async fn the_holes_of_a_thawed_account_are_named_lane_by_lane_and_are_filled() {
    let world = World::new().await;
    let peer = Indexer::start(&world);
    thaw(&world);
    peer.caught_up(&world).await;
    world.prune();

    let indexer = Indexer::on(&world, new_database(&world), &[]);
    let status = indexer
        .wait_for("an audit", |it| it.checked.is_some())
        .await;
    assert_eq!(status.missing, 4);
    let Holes { mut holes, .. } = indexer.get("holes").await;
    let (sender, first) = (wallet(3), wallet(3).lane(1).first());
    holes.retain(|hole| hole.sender == sender);
    let hole = |from, until| Hole {
        sender,
        from,
        until,
    };
    assert_eq!(holes, [hole(0, 1), hole(first, first + 2)]);

    let indexer = Indexer::on(&world, indexer.crash().await, &[&peer.url]);
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
}
