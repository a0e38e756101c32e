//! A payout is called `cancelled` only once the ledger says so, and the ledger cancels it again after any restore.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually, path_of},
};
use lantern_merchant::{Amount, Scope};
use lantern_protocol::{Reference, Transfer};
use serde_json::json;

impl Shop {
    /// Checks that books which have forgotten that `path` was cancelled learn it, with no word from anyone.
    pub async fn assert_is_called_off(&self, path: &str) {
        self.pay(NO_REFERENCE, 10_000);
        let before = self.sent();
        let answer = async || Some(self.get(path).await).filter(|it| it["retry"] != true);
        let status = &eventually(answer).await["status"];
        assert_eq!(status, "cancelled", "a cancelled payout is pending again");
        self.treasury_once("halted").await;
        self.insist("/v1/treasury/resume", "k", json!({})).await;
        self.paid("new", 100).await;
        assert_eq!(self.sent(), [&before[..], &[100]].concat());
    }

    /// Leaves it nothing but its key.
    pub async fn lose_everything(&mut self) {
        self.go_back_to(self.new_database().await).await;
        self.lose_outbox();
        self.start().await;
        self.treasury_once("halted").await;
    }

    pub async fn has_told(&self, event: &str) -> bool {
        self.events().await.contains(&json!(event))
    }
}

#[tokio::test]
async fn it_is_cancelling_until_the_network_has_confirmed_its_call_off() {
    let (shop, path) = Shop::with_a_waiting_payout().await;
    shop.act("/v1/treasury", "halt").await;
    for _ in 0..2 {
        let answer = shop.act(&path, "cancel").await;
        let answer = json!([answer["status"], answer["code"], answer["retry"]]);
        assert_eq!(answer, json!([503, "cancelling", true]));
    }
    assert_eq!(shop.get(&path).await["status"], "cancelling");
    assert_eq!(
        shop.count("/v1/payouts?pending=true&kind=withdrawal").await,
        1
    );
    assert!(!shop.has_told("payout.cancelled").await);
    let call_off = path_of(&shop.get("/v1/payouts?kind=upkeep&pending=true").await[0]);
    assert_eq!(
        shop.act(&call_off, "cancel").await["code"],
        "not_cancellable"
    );

    shop.pay(NO_REFERENCE, 10_000);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&path, "status", "cancelled").await;
    assert_eq!(shop.get(&call_off).await["status"], "confirmed");
    assert!(shop.has_told("payout.cancelled").await);
    assert_eq!(shop.sent(), [0; 0]);
    shop.assert_balanced().await;
}

#[tokio::test]
async fn a_request_that_every_record_has_forgotten_is_cancelled_when_it_is_repeated() {
    let mut shop = Shop::funded(1_000).await;
    shop.act("/v1/treasury", "halt").await;
    let refund = json!({"payment": shop.get("/v1/payments").await[0]["id"], "amount": "300"});
    let withdrawal = json!({"recipient": key(8).address(), "amount": "200"});
    let requests = [("/v1/refunds", refund), ("/v1/payouts", withdrawal)];
    let mut paths = Vec::new();
    for (list, request) in &requests {
        paths.push(path_of(&shop.insist(list, "once", request.clone()).await));
        shop.hold(paths.last().unwrap()).await;
    }
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    for path in &paths {
        shop.once(path, "status", "cancelled").await;
    }

    shop.lose_everything().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    eventually(async || shop.get("/v1/payments").await.get(0).map(drop)).await;
    shop.paid("new", 100).await;
    for (list, request) in requests {
        assert_eq!(
            shop.insist(list, "once", request).await["status"],
            "cancelled"
        );
    }
    shop.paid("last", 50).await;
    assert_eq!(shop.sent(), [100, 50]);
}

/// A payout that is older than the call-off goes in the same run, and another copy takes that slot for the very payout.
#[tokio::test]
async fn a_payout_is_not_cancelled_until_every_slot_before_its_call_off_is_known() {
    let mut shop = Shop::funded(100_000).await;
    shop.client = shop
        .client
        .clone()
        .with_timeout(std::time::Duration::from_secs(3));
    shop.restart().await;
    shop.act("/v1/treasury", "halt").await;
    shop.withdraw("older", 100).await;
    let path = shop.withdraw("contested", 200).await;
    shop.hold(&path).await;
    shop.committee.holds_transfers.send_replace(true);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    let older = || {
        shop.committee
            .seen
            .borrow()
            .iter()
            .copied()
            .find(|it| it.amount == 100)
    };
    let older = eventually(async || older()).await;

    let reference = path.rsplit('/').next().unwrap().parse().unwrap();
    shop.committee
        .withheld_below
        .send_replace(older.sequence + 1);
    shop.committee.pruned_below.send_replace(older.sequence + 1);
    shop.committee.certify(
        Transfer {
            amount: 200,
            reference,
            ..older
        },
        now(),
    );
    shop.committee.holds_transfers.send_replace(false);
    let is_waiting = "/v1/payouts?kind=upkeep&pending=true";
    eventually(async || (shop.get(is_waiting).await == json!([])).then_some(())).await;
    assert_ne!(shop.get(&path).await["status"], "cancelled");

    shop.committee.withheld_below.send_replace(0);
    shop.committee.pruned_below.send_replace(0);
    shop.once(&path, "status", "confirmed").await;
    assert!(!shop.has_told("payout.cancelled").await);
}

#[tokio::test]
async fn a_call_off_that_loses_its_slot_is_sent_again() {
    let shop = Shop::funded(100_000).await;
    shop.act("/v1/treasury", "halt").await;
    shop.withdraw("older", 100).await;
    let path = shop.withdraw("unwanted", 200).await;
    shop.hold(&path).await;
    shop.committee.holds_transfers.send_replace(true);
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    let call_off = || {
        shop.committee
            .seen
            .borrow()
            .iter()
            .copied()
            .find(|it| it.amount == 1)
    };
    let call_off = eventually(async || call_off()).await;
    let by_hand = Transfer {
        recipient: key(7).address(),
        amount: 700,
        reference: Default::default(),
        ..call_off
    };
    shop.committee.certify(by_hand, now());
    shop.committee.holds_transfers.send_replace(false);
    shop.once(&path, "status", "cancelled").await;
    assert_eq!(shop.sent(), [100, 700]);
}

/// Z5813.
#[tokio::test]
async fn whoever_follows_the_list_from_an_unsigned_call_off_misses_nothing_after_a_restore() {
    for mut shop in [
        Some(Shop::funded(1_000).await),
        Shop::moved_to_a_table(Shop::funded(1_000)).await,
    ]
    .into_iter()
    .flatten()
    {
        let backup = shop.back_up().await;
        shop.insist("/v1/treasury/halt", "k", json!({})).await;
        let unwanted = shop.withdraw("unwanted", 100).await;
        shop.hold(&unwanted).await;
        let last = shop.get("/v1/payouts?newest=true").await[0]["id"].take();
        let later = shop.withdraw("later", 200).await;

        shop.go_back_to(backup).await;
        shop.start().await;
        let list = format!("/v1/payouts?after={}", last.as_str().unwrap());
        let rest = eventually(async || shop.get(&list).await.as_array().cloned()).await;
        assert_eq!(Vec::from_iter(rest.iter().map(path_of)), [later]);
    }
}

/// Stands for a snapshot of memory that is taken during a read. In the time that it loses, the withdrawal `cancelled` is called
/// off, in the next slot. A gateway then gives that read again, after an older payout has been approved.
async fn replay_a_read(amounts: &[u64], cancelled: usize) {
    let mut shop = Shop::funded(100_000).await;
    shop.config.limits.per_payout = Some(Amount(1_000));
    let approver = shop.add_key("finance", &[Scope::Approve]).await;
    let slot = shop.paid("first", 1).await["sequence"].as_u64().unwrap() + 1;
    let older = shop.withdraw("older", 2_000).await;

    // They become due while one read is kept back, and the next is the one that is replayed.
    shop.committee.slow_a_read_of(0).await;
    let idle = *shop.committee.slow_read.borrow();
    let mut paths = Vec::new();
    for amount in amounts {
        paths.push(shop.withdraw(&amount.to_string(), *amount).await);
    }
    while *shop.committee.slow_read.borrow() == idle {
        shop.committee.slow_a_read_of(0).await;
    }
    let id = paths[cancelled].rsplit('/').next().unwrap();
    let mut reference: Reference = id.parse().unwrap();
    reference.0[4..].iter_mut().for_each(|byte| *byte = !*byte);
    let call_off = Transfer {
        sender: shop.config.account,
        sequence: slot,
        recipient: shop.config.account,
        amount: 1,
        reference,
    };
    shop.committee.certify(call_off, now());
    let approved = (shop.post_as(&approver, &format!("{older}/approve"), "k", json!({}))).await;
    assert_eq!(approved["status"], "unsigned", "{approved}");
    shop.committee.end_slow_read();

    shop.once(&older, "status", "confirmed").await;
    // Its run began in the call-off's slot, which no service could have known.
    (shop.committee.seen).send_modify(|seen| seen.retain(|it| it.sequence != slot));
    let sent = shop.sent();
    assert!(
        !sent.contains(&amounts[cancelled]),
        "a cancelled payout was sent"
    );
}

/// Z50.
#[tokio::test]
async fn a_replayed_read_sends_no_payout_that_was_cancelled() {
    replay_a_read(&[100], 0).await;
}

/// This much of Z50 is open. Both were cancelled, the later one first, and a gateway let only that call-off through.
#[tokio::test]
#[should_panic(expected = "a cancelled payout was sent")]
async fn a_replayed_read_sends_none_though_two_were_cancelled() {
    replay_a_read(&[100, 200], 1).await;
}
