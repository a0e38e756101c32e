//! Thaws that race: with a slow read, a rival opening, a twin or a restore.

use crate::{
    gateway::{key, now},
    shop::{Shop, eventually, path_of},
};
use lantern_protocol::Transfer;
use serde_json::{Value, json};
use std::time::Duration;

impl Shop {
    pub async fn open_lane(&self, closing: u16) {
        self.open_lane_at(&self.config.public_url, closing).await;
    }

    async fn open_lane_at(&self, url: &str, closing: u16) {
        let request = json!({"closing": closing});
        self.insist_at(url, "/v1/treasury/open-lane", "k", request)
            .await;
    }

    pub async fn lane_once(&self, lane: u16) {
        eventually(async || (self.get("/v1/treasury").await["lane"] == lane).then_some(())).await;
    }

    pub async fn first_hold(&self) -> Value {
        eventually(async || self.get("/v1/treasury").await["held"].get(0).cloned()).await
    }

    async fn pocketed_opening(&self) -> Transfer {
        let seen = || self.committee.seen.borrow().clone();
        eventually(async || seen().into_iter().find(Transfer::is_opening)).await
    }
}

#[tokio::test]
async fn a_read_from_before_its_lane_closed_frees_no_held_payout() {
    let shop = Shop::funded(10_000).await;
    shop.paid("in lane 0", 300).await;
    shop.open_lane(0).await;
    shop.paid("in lane 1", 200).await;
    let path = shop.pocket("held", 100).await;

    shop.committee.slow_a_read_of(1).await;
    let reserve = shop.committee.network.parameters().reserve;
    // The opening of lane 1 paid one unit.
    let base = shop.sent().iter().sum::<u64>() + 1 + 100 + 2 * reserve;
    let opening = Transfer::opening(shop.config.account.lane(2), base.into());
    shop.committee.certify(opening, now());
    shop.open_lane(1).await;
    shop.lane_once(2).await;
    shop.committee.end_slow_read();

    let hold = shop.first_hold().await;
    // The foreign opening has halted signing, so a payout that was freed would get `catching_up`.
    let payout = shop.get(&path).await;
    assert_eq!(payout["status"], "signed");
    assert_eq!(hold["payouts"], json!([payout["id"]]));
}

#[tokio::test]
async fn an_opening_that_settles_just_after_it_seemed_stuck_is_not_followed_by_another() {
    let mut shop = Shop::funded(10_000).await;
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    shop.restart().await;
    shop.committee.holds_transfers.send_replace(true);
    shop.open_lane(0).await;
    let opening = shop.pocketed_opening().await;

    shop.committee.slow_a_read_of(1).await;
    shop.committee.certify(opening, now());
    shop.committee.holds_transfers.send_replace(false);
    shop.committee.end_slow_read();

    shop.paid("later", 200).await;
    assert_eq!(shop.get("/v1/treasury").await["lane"], 1);
}

/// Restores the books while the opening of lane 1 is signed and undecided.
async fn go_back_in_mid_thaw(shop: &mut Shop, backup: String) {
    shop.pocketed_opening().await;
    shop.stop_first().await;
    shop.config.database = backup;
    shop.start().await;
    let later = shop.withdraw("later", 300).await;
    shop.committee.holds_transfers.send_replace(false);

    shop.once(&later, "status", "confirmed").await;
    shop.paid("first", 200).await;
    assert_eq!(shop.get("/v1/treasury").await["lane"], 1);
    assert_eq!(shop.sent(), [200, 300]);
}

#[tokio::test]
async fn books_that_go_back_in_mid_thaw_finish_the_same_opening() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    shop.paid("first", 200).await;
    shop.committee.holds_transfers.send_replace(true);
    shop.open_lane(0).await;
    go_back_in_mid_thaw(&mut shop, backup).await;
}

#[tokio::test]
async fn twins_on_one_table_sign_one_opening_though_one_goes_back_in_mid_thaw() {
    let shop = Shop::funded(10_000);
    let Some(mut shop) = Shop::moved_to_a_table(shop).await else {
        return;
    };
    let [copy, backup] = [shop.back_up().await, shop.back_up().await];
    shop.paid("first", 200).await;
    let first = shop.config.public_url.clone();
    shop.config.database = copy;
    shop.start().await;

    shop.committee.holds_transfers.send_replace(true);
    tokio::join!(shop.open_lane_at(&first, 0), shop.open_lane(0));
    go_back_in_mid_thaw(&mut shop, backup).await;
}

#[tokio::test]
async fn depth_is_bought_where_it_outlasts_the_lane() {
    let shop = Shop::funded(10_000).await;
    let [lasting, passing] = [0, 1].map(|lane| shop.config.account.lane(lane).stake_address());
    shop.open_lane(0).await;
    shop.paid("in lane 1", 200).await;
    assert_eq!(
        shop.get("/v1/treasury").await["stake_address"],
        json!(lasting)
    );

    for (key, recipient) in [("for lane 1", passing), ("for every lane", lasting)] {
        let terms = json!({"recipient": recipient, "amount": "50"});
        let payout = shop.insist("/v1/payouts", key, terms).await;
        shop.once(&path_of(&payout), "status", "confirmed").await;
    }
}

/// Opens lane 1, and pays into its own stake. Gives that request.
async fn stake_in_lane_1(shop: &Shop) -> Value {
    shop.open_lane(0).await;
    shop.lane_once(1).await;
    let terms = json!({"recipient": shop.config.account.lane(1).stake_address(), "amount": "50"});
    let payout = shop.insist("/v1/payouts", "depth", terms.clone()).await;
    shop.once(&path_of(&payout), "status", "confirmed").await;
    terms
}

/// H8.
#[tokio::test]
async fn a_payout_for_stake_can_be_repeated_after_its_lane_has_closed() {
    let shop = Shop::funded(10_000).await;
    let terms = stake_in_lane_1(&shop).await;
    shop.open_lane(1).await;
    shop.lane_once(2).await;
    assert_eq!(
        shop.insist("/v1/payouts", "depth", terms.clone()).await["status"],
        "confirmed"
    );
    assert_eq!(
        shop.insist("/v1/payouts", "new", terms).await["code"],
        "invalid"
    );
}

/// A shop whose resuming after a loss can open no lane, since that would leave the stake of lane 1 behind.
pub async fn with_a_stake_beside_a_deadlock() -> Shop {
    let mut shop = Shop::funded(100_000).await;
    shop.paid("first", 100).await;
    shop.stop().await;
    let wallet = lantern_client::Wallet::open(&shop.wallet, shop.client.clone()).unwrap();
    let rival = |number| Transfer {
        sender: shop.config.account,
        sequence: 1,
        recipient: crate::gateway::key(number).address(),
        amount: 500,
        reference: Default::default(),
    };
    let rivals = [6, 7].map(|number| wallet.sign_unrecorded(rival(number)).unwrap());
    drop(wallet);
    shop.committee.locks.send_replace(rivals.into());
    let base = 600 + shop.committee.network.parameters().reserve;
    let opening = Transfer::opening(shop.config.account.lane(1), base.into());
    shop.show(&shop.committee.certify(opening, now()));
    shop.start().await;
    shop.first_hold().await;
    shop.stop().await;
    // The opening stands for one of its own, which would have halted nothing.
    shop.execute("DELETE FROM history_cursors WHERE id = 'loss'")
        .await;
    shop.start().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    stake_in_lane_1(&shop).await;
    shop
}

/// Z1084.
#[tokio::test]
async fn resuming_beside_a_deadlock_keeps_the_lane_that_has_the_stake() {
    let mut shop = with_a_stake_beside_a_deadlock().await;
    shop.reboot().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    let slot = shop.paid("later", 200).await["sequence"].as_u64().unwrap();
    assert_eq!(shop.get("/v1/treasury").await["lane"], 1);
    assert!(slot > shop.config.account.lane(1).first() + lantern_protocol::MAX_RUN as u64);
}

/// Bug Z464.
#[tokio::test]
async fn a_service_finds_a_forgotten_lock_in_a_later_lane() {
    let mut shop = Shop::funded(10_000).await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let path = shop.withdraw("a", 100).await;
    shop.stop().await;

    let lane = shop.config.account.lane(1);
    let reserve = shop.committee.network.parameters().reserve;
    let opening = Transfer::opening(lane, reserve.into());
    shop.show(&shop.committee.certify(opening, now()));
    let forgotten = Transfer {
        sender: shop.config.account,
        sequence: lane.first() + 1,
        recipient: key(8).address(),
        amount: 100,
        reference: path.rsplit('/').next().unwrap().parse().unwrap(),
    };
    let wallet = lantern_client::Wallet::open(&shop.wallet, shop.client.clone()).unwrap();
    let locks = vec![wallet.sign_unrecorded(forgotten).unwrap()];
    shop.committee.locks.send_replace(locks);
    shop.committee.holds_transfers.send_replace(true);

    // It asks for locks before any read has ended. If it is too slow for that, it passes all the same.
    let holds = shop.gateways.each_ref().map(|it| it.holds_reads.clone());
    holds.iter().for_each(|it| _ = it.send_replace(true));
    shop.start().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    holds.iter().for_each(|it| _ = it.send_replace(false));

    let refusal = shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
    let code = refusal["code"].as_str();
    assert!(
        matches!(code, Some("not_cancellable" | "may_be_paid")),
        "{refusal}"
    );
}

/// Bug Z7680. The treasury has proved its slot, and other copies of the key then split the votes on the next.
#[tokio::test]
async fn no_payout_is_signed_for_a_slot_that_a_read_shows_contested() {
    use lantern_protocol::{Equivocation, Undecided};
    let shop = Shop::funded(10_000).await;
    let sequence = shop.paid("first", 100).await["sequence"].as_u64().unwrap() + 1;
    let wallet = lantern_client::Wallet::open(&shop.wallet, shop.client.clone()).unwrap();
    let rival = |amount| Transfer {
        sender: shop.config.account,
        sequence,
        recipient: key(6).address(),
        amount,
        reference: Default::default(),
    };
    let [first, second] = [20, 30].map(|it| wallet.sign_unrecorded(rival(it)).unwrap());
    let undecided = Undecided {
        transfer: first,
        proof: Equivocation { first, second },
    };
    shop.committee.undecided.send_replace(vec![undecided]);

    shop.withdraw("large", 9_000).await;
    let seen = || shop.committee.seen.borrow().clone();
    let sent = eventually(async || seen().into_iter().find(|it| it.sequence == sequence)).await;
    assert_ne!(sent.amount, 9_000, "it is a third rival");
}

/// Z7625. A call-off is held by a closed lane, and is sent again. The first copy then wins too.
#[tokio::test]
async fn a_restore_keeps_the_line_of_a_call_off_that_won_twice() {
    let mut shop = Shop::funded(10_000).await;
    shop.paid("first", 300).await;
    let path = shop.withdraw("unwanted", 20_000).await;
    // Gateways refuse slot 1.
    (shop.committee.refuses_pruned).store(true, std::sync::atomic::Ordering::Relaxed);
    shop.committee.pruned_below.send_replace(2);
    shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
    let signed = async || shop.get("/v1/payouts?status=signed").await.get(0).cloned();
    let call_off = eventually(signed).await;
    let backup = shop.back_up().await;

    let (account, network) = (shop.config.account, &shop.committee.network);
    let base = 310 + 2 * network.parameters().reserve;
    (shop.committee).certify(Transfer::opening(account.lane(1), base.into()), now());
    shop.client = shop.client.clone().with_timeout(Duration::from_secs(2));
    shop.restart().await;
    shop.treasury_once("halted").await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.once(&path, "status", "cancelled").await;

    shop.committee.pruned_below.send_replace(0);
    let first_copy = Transfer {
        sender: account,
        sequence: 1,
        ..shop.transfer(call_off["id"].as_str().unwrap(), 1)
    };
    shop.show(&shop.committee.certify(first_copy, now()));
    eventually(async || {
        let confirmed = shop.get("/v1/payouts?status=confirmed").await;
        (confirmed.as_array()?.iter()).position(|it| it["sequence"] == 1)
    })
    .await;
    let end = now() + 1;
    let given = shop.default_statement_until(end).await;

    shop.go_back_to(backup).await;
    shop.start().await;
    assert_eq!(shop.default_statement_until(end).await, given);
}
