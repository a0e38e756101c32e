//! One story for each way in which a result was wrong, and called complete.

use crate::world::{World, files, wallet};
use lantern_protocol::{Address, Digest, Reference, Transfer, api::RosterList};
use std::{fs, os::unix::fs::symlink};

fn is_exact(world: &World, sources: &[&str]) -> bool {
    let remains = world.merge(sources).unwrap();
    remains.seems_whole() && remains.balances == world.balances()
}

/// All that an incomplete result names.
fn doubts(world: &World, sources: &[&str]) -> String {
    let remains = world.merge(sources).unwrap();
    assert!(!remains.seems_whole(), "{remains:?}");
    format!("{remains:?}")
}

fn assert_two_histories(world: &World, [one, other]: [&str; 2]) {
    for sources in [[one, other], [other, one]] {
        let error = format!("{:#}", world.merge(&sources).unwrap_err());
        let names = |name| error.contains(&*world.path(name).to_string_lossy());
        assert!(
            error.contains("two histories") && names(one) && names(other),
            "{error}"
        );
    }
}

/// Z6000 and Z5600.
#[test]
fn the_rosters_are_learnt_from_the_sources_or_are_asked_for() {
    let mut world = World::new();
    let first = world.pay(0, 1, 1);
    world.replace_key(3);
    let second = world.pay(0, 1, 500);
    world.whole_store("log", true);
    world.checkpoint();
    world.whole_store("checkpoint", true);
    assert!(is_exact(&world, &["log"]) && is_exact(&world, &["checkpoint"]));

    world.receipts("old.json", &[first]);
    world.receipts("new.json", &[second]);
    assert!(doubts(&world, &["old.json", "new.json"]).contains("no roster names"));
    let rosters = world.network.rosters().open().to_vec();
    world.write(
        "rosters.json",
        serde_json::to_vec(&RosterList { rosters }).unwrap(),
    );
    assert!(is_exact(&world, &["old.json", "new.json", "rosters.json"]));
}

/// Z5300.
#[test]
fn a_history_that_was_given_up_is_noticed_below_its_checkpoint() {
    let mut old = World::new();
    let [mut larger, mut later, mut smaller] = [(); 3].map(|()| old.fork());
    (0..3).for_each(|_| _ = old.pay(0, 1, 2));
    old.checkpoint();
    old.whole_store("log", false);
    old.whole_store("pruned", true);

    old.receipts("larger.json", &[larger.pay(0, 2, 900)]);
    assert_two_histories(&old, ["log", "larger.json"]);
    assert_two_histories(&old, ["pruned", "larger.json"]);

    later.now += 60_000;
    old.receipts("later.json", &[later.pay(0, 2, 2)]);
    assert_two_histories(&old, ["log", "later.json"]);
    assert!(doubts(&old, &["pruned", "later.json"]).contains("after the checkpoint"));

    smaller.pay(0, 2, 2);
    smaller.checkpoint();
    smaller.whole_store("smaller", true);
    assert_two_histories(&old, ["pruned", "smaller"]);
}

#[test]
fn a_transfer_that_was_certified_again_is_in_no_doubt_beside_its_first_certificate() {
    let mut world = World::new();
    let transfer = *world.pay(0, 1, 2).transfer();
    world.checkpoint();
    world.whole_store("store", false);
    world.now += 60_000;
    let again = world.certify(0, transfer);
    world.receipts("again.json", &[again]);
    assert!(
        is_exact(&world, &["store", "again.json"]) && is_exact(&world, &["again.json", "store"])
    );
}

/// Z6007.
#[test]
fn retired_keys_write_no_genesis() {
    let mut world = World::new();
    let [mut retired, mut chain] = [(); 2].map(|()| world.fork());
    (0..2).for_each(|seat| world.replace_key(seat));
    world.pay(0, 1, 900);
    world.whole_store("log", true);
    world.checkpoint();
    world.whole_store("checkpoint", true);

    world.receipts("forged.json", &[retired.pay(3, 2, 300)]);
    assert!(doubts(&world, &["checkpoint", "forged.json"]).contains("could have forged"));
    (0..3).for_each(|_| _ = retired.pay(0, 1, 300));
    retired.checkpoint();
    retired.whole_store("forged", true);
    assert_two_histories(&world, ["checkpoint", "forged"]);
    assert!(doubts(&world, &["log", "forged"]).contains("could have forged"));

    retired
        .ledger
        .values_mut()
        .for_each(|row| row.balance = u64::MAX);
    retired.checkpoint();
    retired.whole_store("minted", true);
    let remains = world.merge(&["log", "minted"]).unwrap();
    assert!(!remains.seems_whole() && remains.balances == world.balances());

    [3, 2, 1]
        .into_iter()
        .for_each(|seat| chain.replace_key(seat));
    chain.whole_store("chain", true);
    assert_two_histories(&world, ["checkpoint", "chain"]);
}

/// Z5307. Each store has one harm, to one file.
#[test]
fn a_store_that_has_lost_anything_is_not_called_whole() {
    let mut world = World::new();
    for payer in [0, 1, 2, 3, 4] {
        world.pay(payer, (payer + 1) % 5, 7 + u64::from(payer));
        (payer == 1).then(|| world.checkpoint());
    }
    for path in files(&world.whole_store("store", true)) {
        let whole = fs::read(&path).unwrap();
        let flipped = (0..whole.len()).step_by(23).map(|at| {
            let mut bytes = whole.clone();
            bytes[at] ^= 1;
            Some(bytes)
        });
        let cut = (0..whole.len())
            .step_by(97)
            .map(|at| Some(whole[..at].to_vec()));
        for bytes in flipped.chain(cut).chain([None]) {
            (bytes.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it))).unwrap();
            let remains = world.merge(&["store"]).unwrap();
            assert!(
                !remains.seems_whole() || remains.balances == world.balances(),
                "{path:?}"
            );
        }
        fs::write(&path, whole).unwrap();
    }
    assert!(is_exact(&world, &["store"]));

    for lost in [
        &["log"][..],
        &["base", "base.draft"],
        &["base", "base.draft", "blobs"],
    ] {
        let store = world.whole_store(&lost.concat(), true);
        for path in lost.iter().map(|name| store.join(name)) {
            fs::remove_file(&path)
                .or_else(|_| fs::remove_dir_all(&path))
                .unwrap();
        }
        doubts(&world, &[&lost.concat()]);
    }
}

/// Z7064.
#[test]
fn only_a_record_beyond_the_watermark_may_be_torn() {
    let mut world = World::new();
    world.pay(0, 1, 100);
    let log = world.whole_store("store", true).join("log");
    let segments = files(&log)
        .into_iter()
        .filter(|it| it.extension().is_some_and(|it| it == "log"));
    let last = segments.max().unwrap();
    let whole = fs::read(&last).unwrap();
    let record = [&100u32.to_le_bytes()[..], &[7; 104]].concat();
    for written in [1, 8, 107] {
        fs::write(&last, [&whole, &record[..written]].concat()).unwrap();
        assert!(is_exact(&world, &["store"]), "{written}");
    }
    for damaged in [&[&whole[..], &record].concat(), &whole[..whole.len() - 1]] {
        fs::write(&last, damaged).unwrap();
        assert!(doubts(&world, &["store"]).contains("not all whole records"));
    }
}

/// Z5601.
#[test]
fn every_file_is_counted_or_named() {
    let mut world = World::new();
    world.pay(0, 1, 100);
    world.whole_store("backup", true);
    let last = serde_json::to_string(&world.pay(0, 1, 20)).unwrap();
    let hash = Digest::of(&[last.as_bytes()]).to_string();
    for name in [
        "shop.txt",
        "receipt",
        "2027.log",
        "home",
        "rosters.json",
        &hash,
    ] {
        let path = world.write(&format!("backup/{name}"), &last);
        assert!(is_exact(&world, &["backup"]), "{name}");
        fs::remove_file(path).unwrap();
    }

    fs::create_dir(world.path("links")).unwrap();
    symlink(
        world.whole_store("elsewhere", true),
        world.path("links/store"),
    )
    .unwrap();
    assert!(is_exact(&world, &["backup", "links"]));
    symlink("nowhere", world.path("links/broken")).unwrap();
    assert!(doubts(&world, &["backup", "links"]).contains("links/broken"));

    for (name, text) in [
        ("empty.json", ""),
        ("store.tar", "label\0\0"),
        ("cut.json", &format!("{last}{}", &last[..50])),
        ("page.json", &format!("{{\"receipts\":[{last}]}}")),
        ("altered.json", &last.replace("\"20\"", "\"21\"")),
        (&hash, "an indexer's database"),
    ] {
        let path = world.write(&format!("backup/{name}"), text);
        assert!(doubts(&world, &["backup"]).contains(name), "{name}");
        fs::remove_file(path).unwrap();
    }
}

/// Z5610.
#[test]
fn a_stores_own_notes_are_no_proofs() {
    let mut world = World::new();
    world.pay(0, 1, 100);
    world.whole_store("store", true);
    world.write("store/approved-roster.json", r#"{"number":1}"#);
    assert_eq!(world.merge(&["store"]).unwrap().sources[0].refused, 0);
    assert!(is_exact(&world, &["store"]));
}

/// Z5302.
#[test]
fn the_stake_of_a_later_lane_is_the_accounts_stake_again() {
    let mut world = World::new();
    let owner = wallet(0).address();
    let stake = |lane, sequence, amount| Transfer {
        sender: owner,
        sequence: owner.lane(lane).first() + sequence,
        recipient: owner.lane(lane).stake_address(),
        amount,
        reference: Reference::default(),
    };
    for transfer in [
        stake(0, 0, 3),
        Transfer::opening(owner.lane(1), 10),
        stake(1, 1, 40),
    ] {
        world.certify(0, transfer);
    }
    world.whole_store("store", true);
    let remains = world.merge(&["store"]).unwrap();
    let stakes = remains
        .balances
        .iter()
        .filter(|it| !Address::is_point(&it.0));
    assert_eq!(Vec::from_iter(stakes), [&(owner.stake_address(), 43)]);
}
