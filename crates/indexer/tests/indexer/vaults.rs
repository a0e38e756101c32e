//! Holes that only a vault can fill.

use crate::{indexer::Indexer, world::World};
use lantern_indexer::{Database, VaultAddress};
use lantern_protocol::{Certificate, Entry, Millis, Shortfall, history::IndexerStatus};
use lantern_vault::{Access, Packer, Parcel, Vault};
use std::{fs, path::PathBuf, time::SystemTime};

/// An indexer has proved 25 transfers, and is down while five entries come and are pruned. Returns those.
async fn away(world: &World) -> (Database, Vec<Entry>) {
    let indexer = Indexer::start(world);
    world.pay(25);
    world.checkpoint();
    indexer.proved_complete(world).await;
    let database = indexer.crash().await;

    (0..5).for_each(|_| _ = world.pay(13));
    let feed = world.script.lock().feeds[0].entries.clone();
    world.prune();
    world.pay(8);
    let missed = feed.into_iter().skip(1).map(|(_, entry)| entry);
    (database, missed.collect())
}

fn folder(world: &World) -> PathBuf {
    world.root.path().join("vault")
}

fn only_parcel(world: &World) -> PathBuf {
    let only = |folder| {
        fs::read_dir(folder)
            .unwrap()
            .next()
            .unwrap()
            .unwrap()
            .path()
    };
    only(only(only(folder(world))))
}

fn with_the_vault(world: &World, database: Database) -> Indexer {
    Indexer::with(world, database, |config| {
        config.vaults = vec![VaultAddress::folder(folder(world))]
    })
}

fn now() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as Millis
}

async fn put(world: &World, entries: &[Entry], first: u64, time: Millis) {
    fs::create_dir_all(folder(world)).unwrap();
    let address = VaultAddress::folder(folder(world));
    let vault = Vault::open(&address, world.network.id(), Access::Write).unwrap();
    let mut parcel = Parcel::default();
    entries.iter().for_each(|entry| parcel.push(entry.clone()));
    vault.put(parcel, 0, first, time).await.unwrap();
}

async fn assert_lacks(indexer: &Indexer, missing: u64) {
    let has_all_there_is = |status: &IndexerStatus| {
        status.transfers == 98 - missing && status.checked.is_some_and(|at| at.transfers == 90)
    };
    let status = indexer.wait_for("an audit", has_all_there_is).await;
    assert_eq!(status.missing, missing);
    assert!(missing == 0 || status.incomplete.is_some());
}

#[tokio::test]
async fn what_was_pruned_while_every_indexer_was_down_is_kept_without_an_archive() {
    let world = World::new().await;
    let (database, missed) = away(&world).await;

    // The vault is away at first.
    let indexer = with_the_vault(&world, database);
    assert_lacks(&indexer, 65).await;

    // One maker's clock is years slow.
    put(&world, &missed[..2], 0, 1_000_000_000_000).await;
    put(&world, &missed[2..], 2, now()).await;
    assert_lacks(&indexer, 0).await;
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.assert_exact(&world).await;
}

#[tokio::test]
async fn a_vault_that_is_forged_or_damaged_adds_nothing_false_and_hides_nothing_sound() {
    let world = World::new().await;
    let (database, mut missed) = away(&world).await;
    let Entry::Batch(batch, certificate) = missed[0].clone() else {
        unreachable!()
    };
    let too_few = Certificate {
        votes: certificate.votes[1..].to_vec(),
        ..certificate
    };
    let sound = std::mem::replace(&mut missed[0], Entry::Batch(batch, too_few));
    put(&world, &missed, 0, now()).await;

    // The parcel loses the end of its last entry, and gets neighbours that are no parcels.
    let parcel = only_parcel(&world);
    let bytes = fs::read(&parcel).unwrap();
    fs::write(&parcel, &bytes[..bytes.len() - 1]).unwrap();
    fs::write(parcel.with_file_name("0-notes.txt"), "notes").unwrap();
    let huge = fs::File::create(parcel.with_file_name("0-huge")).unwrap();
    huge.set_len(1 << 36).unwrap();

    let indexer = with_the_vault(&world, database);
    assert_lacks(&indexer, 26).await;
    put(&world, &[sound, missed[4].clone()], 1, now()).await;
    assert_lacks(&indexer, 0).await;
    indexer.assert_exact(&world).await;
}

/// H11 and Q5.
#[tokio::test]
async fn a_parcel_among_odd_names_is_read_past_its_damage_and_again_once_it_is_put_right() {
    let world = World::new().await;
    let (database, missed) = away(&world).await;
    put(&world, &missed, 0, now()).await;
    let parcel = only_parcel(&world);
    for beside in parcel.ancestors().take(2) {
        fs::write(beside.with_file_name("Icon\r"), "").unwrap();
    }
    let sound = fs::read(&parcel).unwrap();
    fs::write(&parcel, [&[0; 512], &sound[512..]].concat()).unwrap();

    let indexer = with_the_vault(&world, database);
    assert_lacks(&indexer, 13).await;
    fs::write(&parcel, sound).unwrap();
    assert_lacks(&indexer, 0).await;
    indexer.assert_exact(&world).await;
}

/// Bug Z1029.
#[tokio::test]
async fn a_parcel_that_reaches_an_old_hour_late_is_read() {
    let world = World::new().await;
    let (database, missed) = away(&world).await;
    let long_ago = 1_000_000_000_000;
    put(&world, &missed[..2], 0, long_ago).await;
    let indexer = with_the_vault(&world, database);
    assert_lacks(&indexer, 39).await;

    put(&world, &missed[2..], 2, long_ago).await;
    assert_lacks(&indexer, 0).await;
    indexer.assert_exact(&world).await;
}

/// Z3603.
#[tokio::test]
async fn a_batch_that_was_certified_in_parts_is_filled_from_parcels_that_hold_it_once() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    world.pay(25);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    let database = indexer.crash().await;

    fs::create_dir_all(folder(&world)).unwrap();
    let address = VaultAddress::folder(folder(&world));
    let vault = Vault::open(&address, world.network.id(), Access::Write).unwrap();
    let run = Vec::from_iter((0..65).map(|_| world.transfer(0, 1, 1)));
    let (mut packer, time) = (Packer::default(), now());
    let parts = [20, 40].map(|accepted| vec![Shortfall { run: 0, accepted }]);
    for (first, shortfalls) in (0..).zip(parts.into_iter().chain([Vec::new()])) {
        let entry = world.certify(run.clone(), crate::world::ISSUED, &shortfalls);
        let mut parcel = packer.begin(0, first, time);
        packer.push(&mut parcel, entry.clone());
        assert_eq!(
            parcel.entries(&mut Vec::new()).count(),
            usize::from(first == 0)
        );
        vault.put(parcel, 0, first, time).await.unwrap();
        if shortfalls.is_empty() {
            world.publish(entry);
        }
    }
    world.prune();
    world.pay(8);
    assert_lacks(&with_the_vault(&world, database), 0).await;
}
