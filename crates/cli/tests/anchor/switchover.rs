//! A URL with several hosts, for an anchor, a merchant's books and its send log.

use crate::{
    anchored_at,
    cluster::{ALL, Cluster},
    harness::{Net, eventually, shop::Shop},
    postgres::Postgres,
};
use std::net::TcpListener;

/// A primary, its standby, and a host that takes connections and never answers.
struct Hosts(Postgres, Postgres, TcpListener);

impl Hosts {
    fn new() -> Self {
        let primary = Postgres::new();
        let standby = primary.standby();
        Self(primary, standby, TcpListener::bind("127.0.0.1:0").unwrap())
    }

    fn url(&self) -> String {
        let ports = [
            self.2.local_addr().unwrap().port(),
            self.1.port(),
            self.0.port(),
        ];
        let hosts = ports.map(|port| format!("127.0.0.1:{port}")).join(",");
        format!("postgres://lantern@{hosts}/postgres?target_session_attrs=read-write")
    }

    /// The old primary is back as a standby before the new one takes writes.
    fn switch_over(&mut self) {
        let end = self.0.sql("SELECT pg_current_wal_flush_lsn()");
        let has_all = format!("SELECT pg_last_wal_receive_lsn() >= '{}'", end.trim());
        eventually("the standby has caught up", || {
            self.1.sql(&has_all) == "t\n"
        });
        self.0.kill();
        self.0.run("touch data/standby.signal");
        self.0.start("");
        self.1.promote();
    }
}

#[tokio::test]
async fn validators_follow_their_anchor_to_another_host() {
    let mut hosts = Hosts::new();
    let cluster = anchored_at(&hosts.url()).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    hosts.switch_over();
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;
    // Bug Z400. Nothing shows that the standby had caught up.
    assert!(cluster.log(0).contains("the disk is in doubt"));
}

#[tokio::test]
async fn neither_of_two_primaries_is_chosen() {
    let (cluster, first, second) = (Cluster::new().await, Postgres::new(), Postgres::new());
    let with = |other: &Postgres| {
        first
            .url()
            .replace('@', &format!("@127.0.0.1:{},", other.port()))
    };
    cluster.name_anchor(0, Some(&with(&second)));
    // On a loaded machine, one may answer too late to count.
    eventually("both are noticed", || {
        let said = cluster.lantern(0, "anchor status").stderr;
        String::from_utf8_lossy(&said).contains("both primaries")
    });
    cluster.name_anchor(0, Some(&with(&first)));
    cluster.succeeds(0, "anchor setup", "is ready");
}

#[test]
fn a_merchants_books_and_send_log_follow_their_primaries() {
    let (net, mut hosts) = (Net::prepare(""), [Hosts::new(), Hosts::new()]);
    let [books, log] = hosts.each_ref().map(Hosts::url);
    let options = format!("--opening-balance 0 --database {books} --send-log-table {log}");
    let shop = Shop::start(&net, &options);

    let mut invoices = vec![shop.invoice()];
    for hosts in &mut hosts {
        hosts.switch_over();
        invoices.push(shop.invoice());
    }
    for invoice in invoices {
        let id = invoice["id"].as_str().unwrap();
        assert_eq!(shop.get(&format!("/v1/invoices/{id}")).0, 200);
        let is_logged =
            format!("SELECT count(*) > 0 FROM lantern_send_log WHERE entry LIKE '%{id}%'");
        assert_eq!(hosts[1].1.sql(&is_logged), "t\n");
    }
    assert_eq!(shop.get("/ready").0, 200);
    hosts[1].1.sql("DROP TABLE lantern_send_log");
    assert_eq!(shop.get("/ready").0, 503);
}
