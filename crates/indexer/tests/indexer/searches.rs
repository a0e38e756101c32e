//! What the API answers.

use crate::{
    indexer::{Indexer, by_slot, query},
    world::{BALANCE, ISSUED, WALLETS, World, wallet},
};
use axum::{Json, Router, routing::get};
use lantern_client::{Error, History};
use lantern_indexer::Database;
use lantern_protocol::{
    Entry, InclusionBuilder, Receipt, Reference, Shortfall, Transfer,
    api::{Code, Problem},
    history::{Direction, MAX_LIMIT, Opening, Order, Page, Record, Search, VolumeQuery},
};
use std::{collections::HashSet, fs};

const ORDER: Reference = Reference([7; 16]);

/// Six seconds of payments, stored in several commits and not in order of time.
async fn varied_history() -> (World, Indexer) {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    for second in [0, 1, 4, 2, 5, 3] {
        let transfer = |at: u32| Transfer {
            reference: if at.is_multiple_of(5) {
                ORDER
            } else {
                Reference::default()
            },
            ..world.transfer(at % 4, at % 3, 100 + u64::from(at))
        };
        world.publish(world.certify(
            (0..20).map(transfer).collect(),
            ISSUED + second * 1_000 + 500,
            &[],
        ));
        if second % 2 == 1 {
            indexer.caught_up(&world).await;
        }
    }
    (world, indexer)
}

#[tokio::test]
async fn every_search_lists_exactly_what_matches_in_either_order() {
    let (world, indexer) = varied_history().await;
    let accounts = [
        (None, None),
        (Some(wallet(1)), None),
        (Some(wallet(1)), Some(Direction::In)),
        (Some(wallet(1)), Some(Direction::Out)),
        (Some(wallet(99)), None),
    ];

    let times = [
        (None, None),
        (Some(ISSUED + 1_500), Some(ISSUED + 3_500)),
        (Some(ISSUED + 4_501), Some(u64::MAX)),
    ];
    for (account, direction) in accounts {
        for reference in [None, Some(ORDER)] {
            for (since, until) in times {
                let search = |order| Search {
                    account,
                    direction,
                    reference,
                    since,
                    until,
                    order,
                    limit: Some(17),
                    ..Search::default()
                };
                let oldest_first = indexer.list(&mut search(Order::Oldest)).await;
                let mut newest_first = indexer.list(&mut search(Order::Newest)).await;
                newest_first.reverse();
                assert_eq!(oldest_first, newest_first);

                let mut expected = world.certified();
                expected
                    .retain(|(transfer, issued)| search(Order::Oldest).matches(transfer, *issued));
                assert_eq!(
                    by_slot(oldest_first),
                    by_slot(expected),
                    "{:?}",
                    search(Order::Oldest)
                );
            }
        }
    }
}

#[tokio::test]
async fn a_follower_gets_each_transfer_once_however_old_its_batch_and_another_indexer_starts_it_again()
 {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let mut search = Search {
        order: Order::Oldest,
        ..Search::account(wallet(1))
    };
    for age in 0..3 {
        assert_eq!(indexer.list(&mut search).await, []);
        let transfer = world.transfer(0, 1, 5);
        world.publish(world.certify(vec![transfer], ISSUED - age * 86_400_000, &[]));
        indexer.caught_up(&world).await;
        assert_eq!(by_slot(indexer.list(&mut search).await), [transfer]);
    }

    let other = Indexer::start(&world);
    other.caught_up(&world).await;
    let page = other.history.page(&search).await.unwrap();
    assert!(page.restarted && page.records.len() == 3);
}

#[tokio::test]
async fn a_receipt_is_rebuilt_from_whatever_kind_of_entry_first_brought_its_transfer() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    let run: Vec<_> = (0..40)
        .map(|_| world.transfer(0, 1, u64::from(u32::MAX) * 1_000))
        .collect();
    let accepting = |accepted| [Shortfall { run: 0, accepted }];
    let Entry::Batch(batch, certificate) = world.certify(run.clone(), ISSUED, &[]) else {
        unreachable!()
    };
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(36),
        certificate,
    };

    // Nearly all refused; then repeats and refusals round the new ones; then a receipt alone; then nearly all repeats.
    let entries = [
        world.certify(run.clone(), ISSUED, &accepting(2)),
        world.certify(run.clone(), ISSUED, &accepting(30)),
        Entry::from(receipt),
        world.certify(run.clone(), ISSUED, &[]),
    ];
    for entry in entries {
        world.publish(entry);
        indexer.caught_up(&world).await;
    }

    indexer.assert_exact(&world).await;
    for transfer in [0, 1, 2, 29, 30, 36, 37, 39].map(|at| run[at]) {
        assert_eq!(
            *indexer
                .history
                .receipt(transfer.slot())
                .await
                .unwrap()
                .transfer(),
            transfer
        );
        assert_eq!(
            *indexer
                .history
                .receipt_by_id(transfer.id())
                .await
                .unwrap()
                .transfer(),
            transfer
        );

        let by_id: Record = indexer.get(&format!("transfers/{}", transfer.id())).await;
        assert_eq!(
            by_id,
            indexer
                .get(&format!(
                    "accounts/{}/transfers/{}",
                    transfer.sender, transfer.sequence
                ))
                .await
        );
    }

    indexer.is_whole(&world).await;
    let unsent = world.transfer(0, 1, 1);
    assert!(matches!(
        indexer.history.receipt(unsent.slot()).await,
        Err(Error::NoReceipt(_))
    ));

    // Each kind can also be handed on to another indexer.
    world.prune();
    Indexer::on(
        &world,
        crate::indexer::new_database(&world),
        &[&indexer.url],
    )
    .assert_exact(&world)
    .await;
}

#[tokio::test]
async fn a_statement_the_volume_and_the_opening_balance_add_up() {
    let (world, indexer) = varied_history().await;
    world.pay(8_000);
    indexer.is_whole(&world).await;

    let account = wallet(1);
    let statement = indexer
        .fetch(&format!("accounts/{account}/statement.csv"))
        .await
        .text()
        .await
        .unwrap();

    let cents = |line: &str| {
        line.split(',')
            .nth(3)
            .unwrap()
            .replace('.', "")
            .parse::<i64>()
            .unwrap()
    };
    let net: i64 = statement
        .lines()
        .skip(1)
        .filter(|line| !line.contains(",self,"))
        .map(cents)
        .sum();
    let mut own = world.certified();
    own.retain(|(transfer, issued)| Search::account(account).matches(transfer, *issued));

    let change = |(transfer, _): &(Transfer, _)| {
        (i64::from(transfer.recipient == account) - i64::from(transfer.sender == account))
            * transfer.amount as i64
    };
    assert!(own.len() > MAX_LIMIT as usize && statement.contains("\n2023-11-14T22:13:20.500Z,"));
    assert_eq!(
        (statement.lines().count() - 1, net),
        (own.len(), own.iter().map(change).sum())
    );

    let outgoing = format!("accounts/{account}/statement.csv?direction=out");
    let outgoing = indexer.fetch(&outgoing).await.text().await.unwrap();
    let sent = statement.lines().filter(|line| !line.contains(",in,"));
    assert!(outgoing.lines().eq(sent) && outgoing.len() < statement.len());

    let span = VolumeQuery {
        since: Some(ISSUED + 2_001),
        until: Some(ISSUED + 7_000),
        step: Some(2_000),
    };
    let buckets = indexer.history.volume(span).await.unwrap().buckets;
    let figures = Vec::from_iter(
        buckets
            .iter()
            .map(|bucket| (bucket.start - ISSUED, bucket.transfers, bucket.amount)),
    );
    assert_eq!(
        figures,
        [(2_000, 40, 4_380), (4_000, 40, 4_380), (6_000, 0, 0)]
    );

    for number in (0..WALLETS).step_by(97) {
        assert_eq!(
            indexer.history.opening(wallet(number)).await.unwrap(),
            BALANCE
        );
    }
    assert_eq!(indexer.history.opening(wallet(WALLETS)).await.unwrap(), 0);
}

#[tokio::test]
async fn a_malformed_query_is_told_what_is_wrong() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    world.pay(1);
    indexer.is_whole(&world).await;

    let zeros = Reference::default();
    let cases = [
        ("transfers?limit=0", "from 1 to 1000"),
        ("transfers?limit=1001", "from 1 to 1000"),
        ("transfers?acount=x", "unknown field"),
        ("transfers?account=lp1", "not a Lantern Pay address"),
        ("transfers?direction=in", "needs an `account`"),
        ("transfers?cursor=';DROP", "one that a page gave"),
        ("transfers?since=2&until=1", "is after"),
        (&format!("transfers?reference={zeros}"), "all zeros"),
        ("transfers/abc", "64 hexadecimal digits"),
        (
            &format!("accounts/{}/statement.csv?since=2&until=1", wallet(0)),
            "is after",
        ),
        ("volume?step=0", "whole number of seconds"),
        ("volume?since=0", "the most is 1000"),
    ];

    for (path, words) in cases {
        let problem: Problem = indexer.fetch(path).await.json().await.unwrap();
        assert!(
            problem.code == Code::Invalid && problem.detail.contains(words),
            "{path}: {problem:?}"
        );
    }

    let most = u64::MAX;
    let name = indexer
        .get::<Page>("transfers")
        .await
        .cursor
        .replace("-0", "");

    for extreme in [
        format!("transfers?since={most}"),
        format!("transfers?order=oldest&cursor={name}-{most:x}"),
        format!("transfers?cursor={name}-{most:x}"),
        format!("volume?until={most}&step=9000000000000000"),
        format!("entries?after={most}"),
    ] {
        assert!(
            indexer.fetch(&extreme).await.status().is_success(),
            "{extreme}"
        );
    }
}

#[tokio::test]
async fn the_client_believes_no_page_and_no_opening_balance_that_is_not_proved() {
    let (world, indexer) = varied_history().await;
    let account = wallet(1);
    let honest: Page = indexer
        .get(&format!("transfers?account={account}&proofs=true&limit=5"))
        .await;
    let others: Page = indexer
        .get(&format!(
            "transfers?account={}&direction=out&proofs=true",
            wallet(3)
        ))
        .await;
    let mut opening: Opening = indexer.get(&format!("accounts/{account}/opening")).await;
    opening.balance += 1;

    let lies: [&dyn Fn(&mut Page); 6] = [
        &|page| page.transfers[0].issued -= 1,
        &|page| page.transfers.push(page.transfers[0]),
        &|page| page.bundles.clear(),
        &|page| page.bundles[0].certificate.votes.truncate(2),
        &|page| *page = others.clone(),
        &|page| {
            let real = page.transfers[0].transfer;
            let raised = Transfer {
                amount: 1 << 40,
                ..real
            };
            page.transfers[0].transfer = raised;
            page.transfers[0].id = raised.id();
            let inclusions = page
                .bundles
                .iter_mut()
                .flat_map(|bundle| &mut bundle.inclusions);
            inclusions
                .filter(|inclusion| inclusion.transfer == real)
                .for_each(|inclusion| inclusion.transfer = raised);
        },
    ];

    for (number, lie) in lies.into_iter().enumerate() {
        let mut page = honest.clone();
        lie(&mut page);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let liar = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new()
            .route("/v1/transfers", get(Json(page)))
            .fallback(get(Json(opening.clone())));
        tokio::spawn(axum::serve(listener, router).into_future());

        let alone = History::new(world.network.clone(), &[&liar]).unwrap();
        assert!(
            matches!(
                alone.page(&Search::account(account)).await,
                Err(Error::NoHistory(_))
            ),
            "lie {number}"
        );
        assert!(matches!(
            alone.opening(account).await,
            Err(Error::NoHistory(_))
        ));
        let both = History::new(world.network.clone(), &[&liar, &indexer.url]).unwrap();
        assert!(both.page(&Search::account(account)).await.is_ok());
    }
}

/// Certificates are a hundred validators'. No sender repeats and references are random, so little can be compressed. One
/// account is paid by a quarter, so that its searches cross several commits, and take ClickHouse more than one step.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_takes_under_400_bytes_and_the_busiest_account_pages_like_any_other() {
    let batches = std::env::var("LANTERN_TEST_BATCHES").map_or(150, |count| count.parse().unwrap());
    let world = World::of(100).await;
    let indexer = Indexer::start(&world);
    for batch in 0..batches {
        let transfer = |at: u32| {
            let sender = WALLETS + batch * 1_000 + at;
            let recipient = if at.is_multiple_of(4) {
                0
            } else {
                rand::random_range(1..u32::MAX)
            };
            world.fund(sender);
            Transfer {
                reference: Reference(rand::random()),
                ..world.transfer(sender, recipient, rand::random_range(1..1 << 20))
            }
        };
        world.publish(world.certify(
            (0..1_000).map(transfer).collect(),
            ISSUED + u64::from(batch) * 7,
            &[],
        ));
        tokio::task::yield_now().await;
    }
    indexer.caught_up(&world).await;

    let sql = match indexer.database {
        Database::Sqlite(_) => {
            "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        }
        Database::ClickHouse(_) => {
            "SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND database = currentDatabase()"
        }
    };
    let bytes = query(&indexer.database, sql).await / u64::from(batches * 1_000);
    println!("{bytes} bytes a transfer");
    assert!((96..=400).contains(&bytes));

    let incoming = format!("accounts/{}/transfers?direction=in&limit=1000", wallet(0));
    for order in ["oldest", "newest"] {
        let mut ids = HashSet::new();
        let mut page: Page = indexer.get(&format!("{incoming}&order={order}")).await;
        loop {
            assert!(page.transfers.iter().all(|record| ids.insert(record.id)));
            if !page.more {
                break;
            }
            page = indexer
                .get(&format!("{incoming}&order={order}&cursor={}", page.cursor))
                .await;
        }
        assert_eq!(ids.len() as u32, batches * 250);
    }
}

#[test]
fn the_openapi_file_is_current() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../docs/openapi-indexer.json"
    );
    if std::env::var_os("UPDATE").is_some() {
        fs::write(path, lantern_indexer::openapi_json()).unwrap();
    }
    let is_current = fs::read_to_string(path).unwrap() == lantern_indexer::openapi_json();
    assert!(is_current, "run this test with UPDATE=1");
}

#[tokio::test]
async fn a_database_is_refused_unless_it_syncs_what_it_stores() {
    let world = World::new().await;
    let indexer = Indexer::start(&world);
    world.pay(1);
    indexer.assert_exact(&world).await;
    if matches!(indexer.database, Database::Sqlite(_)) {
        return;
    }
    let synced = "SELECT count() FROM system.tables WHERE database = currentDatabase() \
                  AND engine_full LIKE '%fsync_after_insert = 1%'";
    let shards = crate::clickhouse::shards(&indexer.database).len() as u64;
    assert_eq!(query(&indexer.database, synced).await, 6 * shards);

    // An old server knows no such setting, and answers with no rows.
    let as_if_old = |sql: &str| {
        sql.contains("merge_tree_settings")
            .then_some(reqwest::StatusCode::OK)
    };
    let (old, _) = crate::clickhouse::meddled_with(&world, as_if_old).await;
    let failure = Indexer::on(&world, old, &[]).failure().await;
    assert!(failure.contains("too old"), "{failure}");
}
