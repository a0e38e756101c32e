//! A database whose machine loses power. It closes no socket, and answers on none of them again.

use crate::shop::{Shop, eventually};
use serde_json::json;
use std::future::pending;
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

/// Only PostgreSQL is on another machine.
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
    let limit = std::time::Duration::from_secs(300);
    tokio::time::timeout(limit, sales)
        .await
        .expect("it never wrote again");
    shop.paid("a", 100).await;
}
