//! A database in the first format is upgraded in place.

use crate::{
    copying::copy_of,
    indexer::{Indexer, query},
    world::World,
};
use lantern_indexer::Database;
use lantern_protocol::{
    Bundle, Entry, InclusionBuilder, encode,
    history::{Order, Search},
};

#[tokio::test]
async fn an_old_database_keeps_its_cursors_and_an_entry_in_the_long_form_can_be_copied() {
    let world = World::new().await;
    let folder = world.root.path().join("data");
    let indexer = Indexer::on(&world, Database::Sqlite(folder.clone()), &[]);
    let entry = world.mostly_refused();
    world.publish(entry.clone());
    indexer.caught_up(&world).await;
    let mut follower = Search {
        order: Order::Oldest,
        limit: Some(1_000),
        ..Search::default()
    };
    indexer.list(&mut follower).await;
    let database = indexer.crash().await;

    // That format kept this batch as a path for each transfer, and its cursors named no run.
    let certified = entry.certified(&world.network).into_iter().flatten();
    let Entry::Batch(batch, certificate) = entry else {
        unreachable!()
    };
    let builder = InclusionBuilder::new(&batch);
    let paths = Bundle {
        inclusions: certified.map(|leaf| builder.inclusion(leaf)).collect(),
        certificate,
    };
    let proof = hex::encode(encode(&(1_u8, paths)));
    for sql in [
        &format!("UPDATE proofs SET proof = x'{proof}'"),
        "UPDATE notes SET value = unhex('01' || hex(substring(value, 2))) WHERE name = 'label'",
        "DELETE FROM notes WHERE name != 'label'",
        "DROP INDEX IF EXISTS spans_by_position",
    ] {
        query(&database, sql).await;
    }
    let cursor = follower.cursor.unwrap();
    let (names, position) = cursor.split_once('-').unwrap();
    follower.cursor = Some(format!("{}-{position}", names.split('.').next().unwrap()));

    let indexer = Indexer::on(&world, database, &[]);
    world.pay(3);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    assert_eq!(indexer.list(&mut follower).await.len(), 3);
    let is_raised = "SELECT count(*) FROM notes WHERE name = 'label' AND hex(value) LIKE '0200%'";
    assert_eq!(query(&indexer.database, is_raised).await, 1);

    let bytes = indexer.fetch("entries").await.content_length().unwrap();
    assert!(bytes < 5 << 20, "the page has {bytes} bytes");
    let copy = copy_of(&world, &indexer);
    copy.proved_complete(&world).await;
}
