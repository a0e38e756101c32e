//! An indexer never answers as if it knew more than it does.

use crate::{
    indexer::{Indexer, eventually, http, new_database, query},
    world::{Conduct, ISSUED, World, wallet},
};
use lantern_client::Error;
use lantern_indexer::Database;
use lantern_protocol::{
    Transfer,
    history::{IndexerStatus, Order, Search},
    wire::Phase,
};
use std::fs;
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};

/// The statuses of a statement, the volume, `/ready` and a receipt that it lacks, and whether a page is `incomplete`.
async fn answers(indexer: &Indexer) -> ([u16; 4], bool) {
    let mut statuses = Vec::new();
    for path in [
        format!("v1/accounts/{}/statement.csv", wallet(0)),
        "v1/volume".into(),
        "ready".into(),
        format!("v1/accounts/{}/receipts/999", wallet(0)),
    ] {
        let answer = http().get(format!("{}/{path}", indexer.url)).send().await;
        statuses.push(answer.unwrap().status().as_u16());
    }
    let page = indexer.history.page(&Search::default()).await.unwrap();
    (statuses.try_into().unwrap(), page.incomplete)
}

const NOT_YET: ([u16; 4], bool) = ([503; 4], true);
const WHOLE: ([u16; 4], bool) = ([200, 200, 200, 404], false);

fn set_conduct(world: &World, conducts: [Conduct; 4]) {
    for (feed, conduct) in world.script.lock().feeds.iter_mut().zip(conducts) {
        feed.conduct = conduct;
    }
}

#[tokio::test]
async fn with_holes_it_serves_what_it_has_and_denies_nothing() {
    let world = World::new().await;
    let lacked = world.pay(100)[0];
    world.prune();
    let held = world.pay(1)[0];
    world.add_archive();
    world.script.lock().feeds[2].exports_nothing = true;

    let indexer = Indexer::start(&world);
    indexer
        .wait_for("the holes", |status| {
            (status.transfers, status.missing) == (1, 100)
        })
        .await;
    assert_eq!(answers(&indexer).await, NOT_YET);
    indexer.history.receipt(held.slot()).await.unwrap();
    let answer = indexer.history.receipt(lacked.slot()).await;
    assert!(matches!(answer, Err(Error::NoHistory(_))), "{answer:?}");

    world.script.lock().feeds[2].exports_nothing = false;
    indexer.is_whole(&world).await;
    assert_eq!(answers(&indexer).await, WHOLE);
}

/// One that has no room to vote still has all that it ever settled. One that doubts its disk may not.
#[tokio::test]
async fn a_validator_that_is_full_counts_towards_its_quorum_and_one_that_doubts_does_not() {
    use Conduct::{Honest, Silent};
    let world = World::new().await;
    world.pay(10);
    set_conduct(&world, [Silent, Honest, Honest, Honest]);
    world.script.lock().feeds[1].phase = Some(Phase::Doubting);

    let indexer = Indexer::start(&world);
    for _ in 0..2 {
        indexer.caught_up(&world).await;
        world.pay(1);
    }
    indexer.caught_up(&world).await;
    assert_eq!(answers(&indexer).await, NOT_YET);

    world.script.lock().feeds[1].phase = Some(Phase::Full);
    indexer.is_whole(&world).await;
    assert_eq!(answers(&indexer).await, WHOLE);
}

#[tokio::test]
async fn with_an_empty_disk_it_denies_nothing_until_it_has_caught_up_with_a_quorum() {
    use Conduct::{Hides, Honest, Stalls};
    let world = World::new().await;
    world.pay(100);
    set_conduct(&world, [Hides, Stalls, Stalls, Stalls]);

    let indexer = Indexer::start(&world);
    indexer
        .wait_for("following", |status| status.following == 4)
        .await;
    assert_eq!(answers(&indexer).await, NOT_YET);

    set_conduct(&world, [Hides, Honest, Honest, Honest]);
    indexer.is_whole(&world).await;
    assert_eq!(answers(&indexer).await, WHOLE);
}

#[tokio::test]
async fn one_that_is_cut_off_from_all_but_a_liar_says_so() {
    use Conduct::{Honest, Silent};
    let world = World::new().await;
    let port = lantern_net::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let admin = port.local_addr().unwrap();
    let indexer = Indexer::with(&world, new_database(&world), |config| {
        config.admin = Some(admin)
    });
    let is_current = async || {
        let metrics = http().get(format!("http://{admin}/metrics")).send().await;
        let metrics = metrics.unwrap().text().await.unwrap();
        metrics.contains("\nlantern_indexer_current 1")
    };
    world.pay(10);
    indexer.is_whole(&world).await;
    assert!(is_current().await);

    set_conduct(&world, [Honest, Silent, Silent, Silent]);
    indexer
        .wait_for("doubt", |status| status.incomplete.is_some())
        .await;
    assert_eq!(answers(&indexer).await, NOT_YET);
    assert!(!is_current().await);

    set_conduct(&world, [Honest; 4]);
    indexer.is_whole(&world).await;
    assert_eq!(answers(&indexer).await, WHOLE);
}

/// That protocol has no chunks, so only the length tells a statement that breaks off from one that has ended.
#[tokio::test]
async fn a_statement_over_http_1_0_says_how_long_it_is() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    world.pay(8_000);
    indexer.is_whole(&world).await;
    let path = format!("accounts/{}/statement.csv", wallet(1));
    let whole = indexer.fetch(&path).await.text().await.unwrap();
    assert!(whole.lines().count() > 1_001);

    let address = indexer.url.strip_prefix("http://").unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    let request = format!("GET /v1/{path} HTTP/1.0\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).await.unwrap();

    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    let length = format!("content-length: {}", whole.len());
    assert!(head.lines().any(|line| line == length), "{head}");
    assert!(body == whole);
}

#[tokio::test]
async fn a_cursor_misses_nothing_over_a_restore_even_if_the_clock_was_ahead() {
    const DAY: u64 = 86_400_000 << 21;
    for was_ahead in [false, true] {
        let world = World::new().await;
        let [folder, backup] = ["data", "backup"].map(|name| world.root.path().join(name));
        let indexer = Indexer::on(&world, Database::Sqlite(folder.clone()), &[]);
        world.pay(1);
        indexer.caught_up(&world).await;
        fs::create_dir(&backup).unwrap();
        let copy = format!("VACUUM INTO '{}/history.sqlite'", backup.display());
        query(&indexer.database, &copy).await;

        let indexer = if was_ahead {
            // A commit that came to nothing has left a position from tomorrow, so the next ones follow that.
            let database = indexer.crash().await;
            let sql = format!("INSERT INTO proofs SELECT position + {DAY}, proof FROM proofs");
            query(&database, &sql).await;
            Indexer::on(&world, database, &[])
        } else {
            indexer
        };
        world.pay(1);
        indexer.caught_up(&world).await;
        let mut follower = Search {
            order: Order::Oldest,
            ..Search::default()
        };
        assert_eq!(indexer.list(&mut follower).await.len(), 2);
        drop(indexer);

        let indexer = Indexer::on(&world, Database::Sqlite(backup), &[]);
        let newest = world.pay(1)[0];
        indexer.caught_up(&world).await;
        let page = indexer.history.page(&follower).await.unwrap();
        assert!(page.records.iter().any(|record| record.transfer == newest));
        assert_eq!(page.restarted, was_ahead);
    }
}

/// Bug U21.
#[tokio::test]
async fn a_statement_has_what_settled_just_before_it_or_is_refused() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let statement = format!("accounts/{}/statement.csv", wallet(0));
    indexer.is_whole(&world).await;
    let paid = world.pay(1)[0].id().to_string();
    let given = async || indexer.fetch(&statement).await.error_for_status().ok();
    let text = eventually("a statement", given).await.text().await.unwrap();
    assert!(text.contains(&paid), "{text}");

    set_conduct(&world, [Conduct::Silent; 4]);
    world.pay(1);
    assert_eq!(indexer.fetch(&statement).await.status(), 503);
}

/// Bug Z1052.
#[tokio::test]
async fn a_rival_of_a_stored_transfer_ends_its_claim_to_be_whole_and_a_repeat_does_not() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let paid = world.pay(10);
    list_again(&world, paid[..5].to_vec(), ISSUED + 1);
    world.checkpoint();
    indexer.proved_complete(&world).await;
    indexer.is_whole(&world).await;

    list_again(
        &world,
        vec![
            paid[6],
            Transfer {
                amount: 600,
                ..paid[7]
            },
        ],
        ISSUED + 2,
    );
    let slot = format!("{}/0", paid[7].sender);
    let names_it = |status: &IndexerStatus| status.incomplete.iter().any(|why| why.contains(&slot));
    assert_eq!(indexer.wait_for("a doubt", names_it).await.complete, None);
    let statement = format!("accounts/{}/statement.csv", paid[7].recipient);
    assert_eq!(indexer.fetch(&statement).await.status(), 503);
}

/// Bug Z1641.
#[tokio::test]
async fn a_crowd_of_old_repeats_hides_no_rival() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let paid = [(); 10].map(|()| world.pay(100)).concat();
    indexer.is_whole(&world).await;
    let database = indexer.crash().await;

    list_again(&world, paid[1..].to_vec(), ISSUED + 1);
    list_again(
        &world,
        vec![Transfer {
            amount: 600,
            ..paid[0]
        }],
        ISSUED + 2,
    );
    let names_it = |status: &IndexerStatus| {
        status
            .incomplete
            .iter()
            .any(|why| why.contains("certified another"))
    };
    Indexer::on(&world, database, &[])
        .wait_for("a doubt", names_it)
        .await;
}

/// Puts `transfers` in every feed, though their slots have settled.
fn list_again(world: &World, transfers: Vec<Transfer>, issued: u64) {
    let entry = world.certify(transfers, issued, &[]);
    for feed in &mut world.script.lock().feeds {
        feed.entries.push((entry.id(&world.network), entry.clone()));
    }
}

/// Bug KN5.
#[tokio::test]
async fn what_has_only_just_settled_is_neither_denied_nor_left_out() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    for order in [None, Some(Order::Newest), Some(Order::Oldest)].repeat(2) {
        indexer.is_whole(&world).await;
        let paid = world.pay(1)[0];
        let Some(order) = order else {
            let answer = indexer.history.receipt(paid.slot()).await;
            assert!(!matches!(answer, Err(Error::NoReceipt(_))), "it is denied");
            continue;
        };
        let page = indexer
            .history
            .page(&Search {
                order,
                ..Search::default()
            })
            .await
            .unwrap();
        assert!(
            page.incomplete || page.receipt(paid.slot()).is_some(),
            "it is left out"
        );
    }
}
