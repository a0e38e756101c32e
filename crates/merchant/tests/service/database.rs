//! PostgreSQL as it is run: behind a pooler, through a switchover, and on a machine that loses power.

use crate::shop::{Shop, eventually};
use serde_json::json;
use sqlx::{AssertSqlSafe, Connection as _, Executor as _, PgConnection};
use std::{
    future::pending,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
};

/// A request with this idempotency key cuts the power, as soon as the key is sent to the database.
const FATAL: &str = "pull-the-plug";

/// Carries connections to `server`, and gives its own address. The power is cut once, and is back at once.
async fn unreliable(server: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let is_cut = watch::Sender::new(false);
    let carry = async |mut near: TcpStream, mut far: TcpStream, is_cut: watch::Sender<bool>| {
        let mut cuts = is_cut.subscribe();
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let forward = async {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(length @ 1..) = requests.read(&mut bytes).await {
                let is_fatal = String::from_utf8_lossy(&bytes[..length]).contains(FATAL);
                if is_fatal && !*is_cut.borrow() {
                    is_cut.send_replace(true);
                    pending::<()>().await;
                }
                to_far.write_all(&bytes[..length]).await.ok();
            }
        };
        tokio::select! {
            () = forward => return,
            _ = copy(&mut answers, &mut to_near) => return,
            _ = cuts.changed() => {}
        }
        drop(far);
        pending().await
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&server).await.unwrap();
            tokio::spawn(carry(near, far, is_cut.clone()));
        }
    });
    address
}

/// It closes no socket, and answers on none of them again. Only PostgreSQL is on another machine.
#[tokio::test]
async fn the_service_goes_on_after_its_database_vanished_in_a_write() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let url = shop.config.database.clone();
    let server = url.split(['@', '/']).nth(3).unwrap();
    shop.config.database = url.replace(server, &unreliable(server.into()).await);
    shop.restart().await;

    let sell = async || {
        shop.post("/v1/invoices", FATAL, json!({"amount": "5"}))
            .await
    };
    let sales = async {
        assert_eq!(sell().await["code"], "unavailable");
        eventually(async || (sell().await["status"] == "open").then_some(())).await;
    };
    let limit = Duration::from_secs(300);
    tokio::time::timeout(limit, sales)
        .await
        .expect("it never wrote again");
    shop.paid("a", 100).await;
}

/// The trigger notes each invoice's settings, and then takes the session's away, as a pooler does.
#[tokio::test]
async fn every_write_is_synced_and_guarded_whatever_its_session_has() {
    let mut shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let name = shop.config.database.rsplit('/').next().unwrap();
    shop.execute(&format!(
        "ALTER DATABASE {name} SET synchronous_commit = off;
        ALTER DATABASE {name} SET default_transaction_isolation = 'repeatable read';
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            NEW.description = concat_ws(', ', current_setting('synchronous_commit'), current_setting('lock_timeout'),
                current_setting('transaction_isolation'), current_setting('application_name'));
            RESET ALL;
            RETURN NEW;
        END $$;
        CREATE TRIGGER note BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION note()"
    ))
    .await;
    shop.restart().await;
    for _ in 0..2 {
        let invoice = shop
            .get(&format!("/v1/invoices/{}", shop.invoice(900).await))
            .await;
        assert_eq!(
            invoice["description"],
            "on, 3s, read committed, lantern merchant writer"
        );
    }
}

/// The address leads for a while to a server that takes no writes, and whose sessions never will.
#[tokio::test]
async fn the_service_writes_again_after_a_switchover() {
    let shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let (server, name) = shop.config.database.rsplit_once('/').unwrap();
    let mut db = PgConnection::connect(&format!("{server}/postgres"))
        .await
        .unwrap();
    let mut run = async |sql: String| db.execute(AssertSqlSafe(sql)).await.unwrap();
    run(format!(
        "ALTER DATABASE {name} SET default_transaction_read_only = on"
    ))
    .await;
    run(format!(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '{name}'"
    ))
    .await;
    // Time for a heartbeat to connect. A slow machine can only hide the bug.
    tokio::time::sleep(Duration::from_secs(3)).await;
    run(format!(
        "ALTER DATABASE {name} RESET default_transaction_read_only"
    ))
    .await;

    let sell = async || shop.post("/v1/invoices", "k", json!({"amount": "5"})).await;
    eventually(async || (sell().await["status"] == "open").then_some(())).await;
}

/// It stands for another instance, whose one write takes many statements and outlasts two waits for the lock.
#[tokio::test]
async fn a_busy_writer_is_left_alone_and_a_stalled_one_is_undone() {
    let shop = Shop::funded(1_000).await;
    if !shop.is_on_postgres() {
        return;
    }
    let begin = "BEGIN; SET LOCAL application_name = 'lantern merchant writer'; UPDATE totals SET events = events";
    let mut db = 'attempt: loop {
        let mut db = PgConnection::connect(&shop.config.database).await.unwrap();
        let mut last = Instant::now();
        db.execute(begin).await.unwrap();
        let end = Instant::now() + Duration::from_secs(8);
        while last < end {
            let sent = Instant::now();
            if db.execute("SELECT 1").await.is_err() {
                // A slow machine may have stalled this test itself.
                assert!(last.elapsed().as_secs() >= 3, "a busy writer was undone");
                continue 'attempt;
            }
            last = sent;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        break db;
    };
    shop.paid("a", 100).await;
    assert!(db.execute("COMMIT").await.is_err());
}

/// Stops the service, and gives it an empty database with `encoding`.
async fn move_to_encoding(shop: &mut Shop, encoding: &str) {
    let name = format!("shop_{}", rand::random::<u64>());
    shop.execute(&format!(
        "CREATE DATABASE {name} ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0"
    ))
    .await;
    let (server, _) = shop.config.database.rsplit_once('/').unwrap();
    shop.go_back_to(format!("{server}/{name}")).await;
}

/// Z2121.
#[tokio::test]
async fn books_are_made_only_where_any_text_can_be_stored_and_found() {
    let mut shop = Shop::open().await;
    if !shop.is_on_postgres() {
        return;
    }
    move_to_encoding(&mut shop, "SQL_ASCII").await;
    shop.start().await;
    for (key, description) in [("a", "Müller"), ("b", "Книга")] {
        shop.insist(
            "/v1/invoices",
            key,
            json!({"amount": "5", "description": description}),
        )
        .await;
    }
    for (word, count) in [("MÜLLER", 1), ("книга", 1), ("ö", 0)] {
        assert_eq!(
            shop.count(&format!("/v1/invoices?q={word}")).await,
            count,
            "{word}"
        );
    }

    move_to_encoding(&mut shop, "LATIN1").await;
    let refusal = shop.merchant().await.err().unwrap().to_string();
    assert!(refusal.contains("UTF8"), "{refusal}");
}

/// This much of Z2121 is open, so this expects a failure. `should_panic` would expect one on SQLite too.
#[tokio::test]
async fn books_that_are_in_latin_1_already_still_fail_on_other_letters() {
    let mut shop = Shop::open().await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.execute("UPDATE pg_database SET encoding = pg_char_to_encoding('LATIN1') WHERE datname = current_database()").await;
    shop.restart().await;
    let terms = |description| json!({"amount": "5", "description": description});
    assert_eq!(
        shop.insist("/v1/invoices", "a", terms("Müller")).await["status"],
        "open"
    );
    assert_eq!(
        shop.insist("/v1/invoices", "b", terms("Łukasz")).await["code"],
        "unavailable"
    );
}

/// Z3107. The service would take eight.
#[tokio::test]
async fn it_makes_do_with_the_connections_that_the_server_grants() {
    let mut shop = Shop::open().await;
    if !shop.is_on_postgres() {
        return;
    }
    let id = shop.invoice(900).await;
    shop.stop().await;
    let role = format!("few_{}", rand::random::<u32>());
    shop.execute(&format!(
        "CREATE ROLE {role} LOGIN CONNECTION LIMIT 6 IN ROLE pg_read_all_stats; \
         GRANT ALL ON SCHEMA public TO {role}; GRANT ALL ON ALL TABLES IN SCHEMA public TO {role}"
    ))
    .await;
    shop.config.database = (shop.config.database).replacen("lantern@", &format!("{role}@"), 1);
    shop.start().await;

    let path = &format!("/v1/invoices/{id}");
    let read = async |_| {
        for _ in 0..20 {
            let invoice = shop.get(path).await;
            assert_eq!(invoice["status"], "open", "{invoice}");
        }
    };
    futures_util::future::join_all((0..8).map(read)).await;
    shop.pay(&id, 1000);
    shop.invoice_once(&id, "status", "paid").await;
}

/// Z3107. The writer's connection ends while readers hold all that the server then grants.
#[tokio::test]
async fn a_writer_that_cannot_connect_borrows_from_the_readers() {
    let mut shop = Shop::open().await;
    if !shop.is_on_postgres() {
        return;
    }
    shop.stop().await;
    let mut admin = PgConnection::connect(&shop.config.database).await.unwrap();
    let role = format!("few_{}", rand::random::<u32>());
    let grant = format!(
        "CREATE ROLE {role} LOGIN IN ROLE pg_read_all_stats; \
         GRANT ALL ON SCHEMA public TO {role}; GRANT ALL ON ALL TABLES IN SCHEMA public TO {role}"
    );
    admin.execute(AssertSqlSafe(grant)).await.unwrap();
    shop.config.database = (shop.config.database).replacen("lantern@", &format!("{role}@"), 1);
    shop.start().await;
    let path = format!("/v1/invoices/{}", shop.invoice(900).await);
    futures_util::future::join_all((0..32).map(|_| shop.get(&path))).await;

    // The next write waits for this lock, and so shows which connection is the writer's.
    let limit = format!("ALTER ROLE {role} CONNECTION LIMIT 1");
    admin.execute(AssertSqlSafe(limit)).await.unwrap();
    let mut blocker = admin.begin().await.unwrap();
    blocker
        .execute("SELECT FROM totals FOR UPDATE")
        .await
        .unwrap();
    let end = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE pg_backend_pid() = ANY(pg_blocking_pids(pid))";
    while blocker.fetch_optional(end).await.unwrap().is_none() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    blocker.rollback().await.unwrap();

    let invoice = shop
        .post("/v1/invoices", "after", json!({"amount": "5"}))
        .await;
    assert_eq!(invoice["status"], "open", "{invoice}");
}
