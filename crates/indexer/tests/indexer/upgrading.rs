//! Databases that older builds wrote open whole, and are upgraded in place.

use crate::{
    copying::copy_of,
    indexer::{Indexer, eventually, http, new_database, on_shard, query, request},
    world::World,
};
use lantern_client::History;
use lantern_indexer::Database;
use lantern_net::{NetworkFolder, Peers};
use lantern_protocol::{
    Bundle, Entry, InclusionBuilder, Network, encode,
    history::{Order, Page, Search},
};
use std::{fs, path::Path, sync::Arc};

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

/// What the binary of `build` wrote, as it followed thirteen payments. `page.json` is how it listed them.
fn written_by(build: &str, name: &str) -> Vec<u8> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    fs::read(folder.join(build).join(name)).unwrap()
}

async fn restore(build: &str, database: Database) -> Database {
    match database {
        Database::Sqlite(folder) => {
            let name = "history.sqlite";
            fs::create_dir(&folder).unwrap();
            fs::write(folder.join(name), written_by(build, name)).unwrap();
            Database::Sqlite(folder)
        }
        Database::ClickHouse(mut shards) => {
            let shard = shards.remove(0);
            let (server, name) = shard.rsplit_once('/').unwrap();
            let create = http().post(server).body(format!("CREATE DATABASE {name}"));
            create.send().await.unwrap().error_for_status().unwrap();
            let tables = String::from_utf8(written_by(build, "clickhouse/tables.sql")).unwrap();
            for statement in tables.trim_end().split_terminator(';') {
                on_shard(&shard, statement).await;
            }
            for table in ["transfers", "proofs", "keys", "spans", "notes"] {
                let rows = written_by(build, &format!("clickhouse/{table}.native"));
                let insert = request(&shard, &format!("INSERT INTO {table} FORMAT Native"));
                insert
                    .body(rows)
                    .send()
                    .await
                    .unwrap()
                    .error_for_status()
                    .unwrap();
            }
            // A crash in the middle of an upgrade leaves this.
            on_shard(&shard, "CREATE TABLE keys_draft AS keys").await;
            Database::ClickHouse(vec![shard])
        }
    }
}

#[tokio::test]
async fn a_database_that_the_real_8fbde3f_wrote_opens_whole() {
    let world = World::new().await;
    let database = Database::Sqlite(world.root.path().join("data"));
    opens_whole(&world, "8fbde3f", database).await;
}

#[tokio::test]
async fn a_database_that_the_real_8cf3c353_wrote_opens_whole() {
    let world = World::new().await;
    opens_whole(&world, "8cf3c353", new_database(&world)).await;
}

/// No validator can be reached, so all that it shows comes from that database.
async fn opens_whole(world: &World, build: &str, database: Database) {
    let genesis = serde_json::from_slice(&written_by(build, "genesis.json")).unwrap();
    let old = NetworkFolder {
        network: Network::new(genesis).unwrap(),
        peers: Peers {
            validators: vec!["127.0.0.1:1".into(); 4],
            ..Peers::default()
        },
    };
    let folder = world.root.path().join("old");
    fs::create_dir(&folder).unwrap();
    old.save(&folder).unwrap();

    let database = restore(build, database).await;
    let mut indexer = Indexer::with(world, database, |config| config.network = folder);
    indexer.history = History::new(Arc::new(old.network), &[&indexer.url]).unwrap();
    let has_loaded = async || indexer.fetch("holes").await.error_for_status().ok();
    eventually("loading", has_loaded).await;

    let page: Page = serde_json::from_slice(&written_by(build, "page.json")).unwrap();
    let listed = Vec::from_iter(page.transfers.iter().map(|it| (it.transfer, it.issued)));
    let mut search = Search {
        order: Order::Oldest,
        ..Search::default()
    };
    assert_eq!(indexer.list(&mut search).await, listed);
    let mut of_bob = Search::account(listed[12].0.recipient);
    assert_eq!(indexer.list(&mut of_bob).await.len(), 13);
    for record in &page.transfers {
        indexer.history.receipt_by_id(record.id).await.unwrap();
    }
    let status = indexer.wait_for("a status", |_| true).await;
    // Version 1's word that it was complete covered no receipts, so the upgrade drops it.
    assert!(status.damage.is_none() && (status.complete.is_some() || build == "8fbde3f"));

    if let Database::ClickHouse(_) = indexer.database {
        let numbered = "SELECT count() FROM system.tables WHERE database = currentDatabase() \
                        AND engine_full LIKE '%enable_block_number_column = 1%fsync_after_insert = 1%'";
        assert_eq!(query(&indexer.database, numbered).await, 3);
    } else {
        search.cursor = Some(page.cursor);
        assert_eq!(indexer.list(&mut search).await, []);
    }
}
