//! Validators and peers that lie, prune, or lose their disks.

use crate::{
    indexer::{Indexer, eventually, new_database},
    world::{Conduct, Feed, ISSUED, World},
};
use axum::{Router, routing::get};
use lantern_protocol::{
    Slot, Transfer, encode,
    history::{Entries, Holes, IndexerStatus},
    wire::Phase,
};
use std::collections::BTreeSet;

#[tokio::test]
async fn one_honest_validator_is_enough() {
    let world = World::new().await;
    let conducts = [
        Conduct::Stalls,
        Conduct::Forges,
        Conduct::Hides,
        Conduct::Hides,
    ];
    for (feed, conduct) in world.script.lock().feeds.iter_mut().zip(conducts) {
        feed.conduct = conduct;
    }
    world.pay(30);
    world.checkpoint();

    // The liars get every chance to be first.
    let indexer = Indexer::start(&world);
    let status = indexer
        .wait_for("an audit", |status| status.checked.is_some())
        .await;
    assert_eq!(
        (status.transfers, status.missing, status.complete),
        (0, 30, None)
    );

    world.script.lock().feeds[3].conduct = Conduct::Honest;
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
}

/// Z73. Validator 0 boots on an old copy of its disk, and catches up. Before it joins, the whole disk is put back, which
/// alone has a payment, at an index that the copy used for another.
#[tokio::test]
async fn a_copys_feed_does_not_stand_for_the_whole_disks() {
    for is_pruned in [false, true] {
        let world = World::new().await;
        for feed in &mut world.script.lock().feeds[1..] {
            feed.conduct = Conduct::Hides;
        }
        world.script.lock().feeds[0].phase = Some(Phase::Doubting);
        world.publish(world.certify(vec![world.transfer(30, 31, 1)], ISSUED, &[]));
        if is_pruned {
            let feed = &mut world.script.lock().feeds[0];
            (feed.listed_from, feed.exports_nothing) = ((1, 1), true);
        }
        // What it lists meanwhile is still taken in. The second page shows that the first is done with.
        let indexer = Indexer::start(&world);
        for count in [10, 20] {
            world.pay(10);
            let holds = |status: &IndexerStatus| status.transfers >= count;
            indexer.wait_for("the copy's entries", holds).await;
        }

        world.publish(world.certify(vec![world.transfer(20, 21, 1)], ISSUED, &[]));
        {
            let feed = &mut world.script.lock().feeds[0];
            feed.entries.rotate_right(1);
            (feed.phase, feed.listed_from) = (None, (0, 0));
        }
        indexer.caught_up(&world).await;
        indexer.assert_exact(&world).await;
    }
}

#[tokio::test]
async fn validators_that_lose_their_disks_are_followed_from_their_new_start() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    (0..5).for_each(|_| drop(world.pay(10)));
    indexer.caught_up(&world).await;

    for feed in &mut world.script.lock().feeds {
        *feed = Feed {
            incarnation: 9,
            entries: feed.entries.split_off(3),
            ..Feed::default()
        };
    }
    world.pay(10);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
}

/// An indexer that was down while validators pruned, and the transfers that it missed. A `peer` misses none.
async fn with_holes(world: &World, peer: Option<&Indexer>) -> (Indexer, Vec<Transfer>) {
    let indexer = Indexer::start(world);
    world.pay(25);
    world.checkpoint();
    indexer.proved_complete(world).await;
    let database = indexer.crash().await;

    let missed = (0..5).flat_map(|_| world.pay(13)).collect();
    if let Some(peer) = peer {
        peer.caught_up(world).await;
    }
    world.prune();
    world.pay(8);
    (Indexer::on(world, database, &[]), missed)
}

#[tokio::test]
async fn what_was_pruned_meanwhile_comes_from_an_archive() {
    let world = World::new().await;
    world.script.lock().feeds[2].is_archive = true;
    let (indexer, _) = with_holes(&world, None).await;
    indexer.assert_exact(&world).await;
    world.checkpoint();
    indexer.proved_complete(&world).await;
}

#[tokio::test]
async fn holes_are_named_exactly_and_filled_from_a_peer_beside_a_lying_one() {
    let world = World::new().await;
    let peer = Indexer::start(&world);
    let (indexer, missed) = with_holes(&world, Some(&peer)).await;

    indexer
        .wait_for("the holes", |status| {
            status.missing == missed.len() as u64 && status.transfers == 33
        })
        .await;

    let Holes { holes, after } = indexer.get("holes").await;
    let slots = holes.iter().flat_map(|hole| {
        (hole.from..hole.until).map(|sequence| Slot {
            sender: hole.sender,
            sequence,
        })
    });
    assert_eq!(
        (Vec::from_iter(slots), after),
        (
            Vec::from_iter(BTreeSet::from_iter(missed.iter().map(Transfer::slot))),
            None
        )
    );

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let liar = format!("http://{}", listener.local_addr().unwrap());
    let mut forged = world.certify(missed[..1].to_vec(), 1, &[]);
    if let lantern_protocol::Entry::Batch(_, certificate) = &mut forged {
        certificate.votes[0].signature.0[0] ^= 1;
    }
    let page = Entries {
        entries: vec![forged],
        after: u64::MAX,
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(get(encode(&page)))).into_future());

    let indexer = Indexer::on(&world, indexer.crash().await, &[&liar, &peer.url]);
    indexer.assert_exact(&world).await;
    assert!(
        indexer
            .list(&mut Default::default())
            .await
            .iter()
            .all(|&(_, issued)| issued != 1)
    );

    // An indexer that has lost its whole disk is the same case.
    let fresh = Indexer::on(&world, new_database(&world), &[&peer.url]);
    fresh.assert_exact(&world).await;
    world.checkpoint();
    fresh.proved_complete(&world).await;
}

#[tokio::test]
async fn an_archive_that_recovers_during_an_export_is_still_exported() {
    let world = World::new().await;
    (0..5).for_each(|_| drop(world.pay(10)));
    world.prune();
    world.pay(1);
    world.add_archive();
    for (number, feed) in world.script.lock().feeds.iter_mut().enumerate() {
        feed.exports_nothing = true;
        if number != 2 {
            feed.conduct = Conduct::Hides;
        }
    }

    // Only the archive lists the last payment, so the indexer has skipped to that.
    let indexer = Indexer::start(&world);
    indexer
        .wait_for("the holes", |status| {
            (status.transfers, status.missing) == (1, 50)
        })
        .await;

    // `lantern recover` keeps the log, under a new incarnation.
    {
        let archive = &mut world.script.lock().feeds[2];
        archive.incarnation = 9;
        archive.exports_nothing = false;
    }
    indexer.assert_exact(&world).await;
}

/// Z21. The indexer has exported all that the archive had. That then fetches the rest, makes a checkpoint of the same size,
/// and restarts, so that it lists none of it.
#[tokio::test]
async fn late_receipts_that_an_archive_no_longer_lists_are_exported() {
    let world = World::new().await;
    world.add_archive();
    world.pay(10);
    (0..5).for_each(|_| drop(world.pay(4)));
    let late = world.script.lock().feeds[2].entries.split_off(1);
    world.prune();
    let indexer = Indexer::start(&world);
    let has_all_there_is = |status: &IndexerStatus| (status.transfers, status.missing) == (10, 20);
    indexer.wait_for("the holes", has_all_there_is).await;

    {
        let archive = &mut world.script.lock().feeds[2];
        archive.entries.extend(late);
        archive.listed_from.0 = archive.entries.len();
    }
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
}

/// Z21. Two validators name the checkpoint that they installed in every page, and a liar names one that nobody will ever make.
#[tokio::test]
async fn feeds_that_always_need_a_checkpoint_stop_neither_new_payments_nor_the_repair() {
    let world = World::new().await;
    world.add_archive();
    (0..3).for_each(|_| drop(world.pay(10)));
    world.prune();
    for (feed, needs) in (world.script.lock().feeds.iter_mut()).zip([30, 30, 0, u64::MAX]) {
        (feed.always_needs, feed.exports_nothing) = (needs, needs == 0);
    }
    let indexer = Indexer::start(&world);
    for new in [0, 5, 10] {
        let has_all_there_is = |it: &IndexerStatus| (it.transfers, it.missing) == (new, 30);
        let status = indexer.wait_for("the holes", has_all_there_is).await;
        assert!(status.complete.is_none());
        world.pay(5);
    }

    world.script.lock().feeds[2].exports_nothing = false;
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
}

#[tokio::test]
async fn a_checkpoint_that_only_a_liar_shows_stops_neither_the_repair_nor_the_audit() {
    let world = World::new().await;
    let peer = Indexer::start(&world);
    world.pay(100);
    peer.caught_up(&world).await;
    world.prune();
    world.pay(10);
    world.withhold_checkpoint(0);

    // The liar is heard first, and the part of its state that arrives names transfers beyond the true checkpoint.
    let set_the_others = |conduct| {
        world.script.lock().feeds[1..]
            .iter_mut()
            .for_each(|feed| feed.conduct = conduct)
    };
    set_the_others(Conduct::Silent);
    let fresh = Indexer::on(&world, new_database(&world), &[&peer.url]);
    fresh
        .wait_for("the liar's feed", |status| status.transfers >= 10)
        .await;
    set_the_others(Conduct::Honest);

    let status = fresh
        .wait_for("a proof", |status| {
            status.complete.is_some() || status.damage.is_some()
        })
        .await;
    assert_eq!(status.complete.map(|proved| proved.transfers), Some(100));
    fresh.assert_exact(&world).await;
}

/// At full size a state has over a thousand blobs, so a liar could keep a new indexer from its holes for hours.
#[tokio::test]
async fn a_state_that_a_liar_sends_slowly_gives_way_to_one_that_is_surely_held() {
    let world = World::new().await;
    world.pay(100);
    world.checkpoint();
    world.pay(10);
    world.hoard_checkpoint(0);

    // The liar is heard first.
    let public = world.script.lock().checkpoint.take();
    let indexer = Indexer::start(&world);
    let is_dripping = async || (world.script.lock().feeds[0].drips > 0).then_some(());
    eventually("a request to the liar", is_dripping).await;
    world.script.lock().checkpoint = public;

    let is_proved = |status: &IndexerStatus| status.complete.is_some();
    let status = indexer.wait_for("a proof", is_proved).await;
    assert_eq!(status.complete.map(|proved| proved.transfers), Some(100));

    // It has gone back to the liar's, which must not hold up the next either.
    world.pay(5);
    world.checkpoint();
    let is_beyond = |status: &IndexerStatus| status.complete.unwrap().transfers > 100;
    let status = indexer.wait_for("the next proof", is_beyond).await;
    assert_eq!(status.complete.map(|proved| proved.transfers), Some(115));
}
