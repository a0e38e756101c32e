//! Transfers that the key has signed, and that nobody shows.

use crate::{
    gateway::{key, now},
    pruned::resolve,
    shop::{Shop, eventually, path_of},
};
use lantern_merchant::Scope;
use lantern_protocol::{Reference, Transfer};
use serde_json::{Value, json};

fn id_in(path: &str) -> Reference {
    path.rsplit('/').next().unwrap().parse().unwrap()
}

impl Shop {
    fn outgoing(&self, sequence: u64, amount: u64, reference: Reference) -> Transfer {
        Transfer {
            sender: self.config.account,
            sequence,
            recipient: key(8).address(),
            amount,
            reference,
        }
    }

    fn show_locks(&self, transfers: &[Transfer]) {
        let wallet = lantern_client::Wallet::open(&self.wallet, self.client.clone()).unwrap();
        let signed = transfers
            .iter()
            .map(|it| wallet.sign_unrecorded(*it).unwrap());
        self.committee.locks.send_replace(signed.collect());
    }

    /// The payout at `path`, from the list, which is given even while a loss has halted signing.
    pub async fn listed(&self, path: &str) -> Value {
        let all = eventually(async || self.get("/v1/payouts").await.as_array().cloned()).await;
        all.into_iter().find(|it| path_of(it) == path).unwrap()
    }

    /// The payout at `path`, once the treasury has either paid it or held it back.
    async fn judged(&self, path: &str) -> Value {
        let is_judged = |it: &Value| it["status"] == "confirmed" || it["problem"].is_string();
        eventually(async || Some(self.get(path).await).filter(is_judged)).await
    }
}

/// Books that have lost the requests "a" and "b", of 50.00 and 60.00, whose paths it gives after an approver's key. Slot 1 is
/// contested by 1.00 and 200.00, and its lane has closed.
async fn after_a_loss_and_a_contest() -> (Shop, String, [String; 2]) {
    let mut shop = Shop::funded(100_000).await;
    shop.paid("first", 100).await;
    let approver = shop.add_key("finance", &[Scope::Approve]).await;
    let backup = shop.back_up().await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let paths = [
        shop.withdraw("a", 5_000).await,
        shop.withdraw("b", 6_000).await,
    ];
    shop.go_back_to(backup).await;
    shop.lose_outbox();

    shop.show_locks(&[100, 20_000].map(|amount| shop.outgoing(1, amount, Reference::default())));
    let base = 20_100 + shop.committee.network.parameters().reserve;
    let opening = Transfer::opening(shop.config.account.lane(1), base.into());
    shop.show(&shop.committee.certify(opening, now()));
    shop.start().await;
    shop.retire_the_absent().await;
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    (shop, approver, paths)
}

/// Z6004.
#[tokio::test]
async fn what_a_closed_lane_could_fund_is_neither_paid_nor_cancelled_after_a_loss() {
    let (mut shop, approver, [a, b]) = after_a_loss_and_a_contest().await;
    shop.withdraw("a", 5_000).await;
    assert_eq!(shop.judged(&a).await["status"], "unsigned");
    shop.withdraw("b", 6_000).await;
    let reference = Reference([7; 16]);
    let terms = json!({"recipient": key(8).address(), "amount": "700", "reference": reference});
    let named = path_of(&shop.insist("/v1/payouts", "named", terms).await);
    let new = shop.withdraw("new", 300).await;
    let cancel = async |path| shop.insist(&format!("{path}/cancel"), "k", json!({})).await;
    let answers = tokio::join!(cancel(&b), cancel(&named));
    assert_eq!([&answers.0["code"], &answers.1["code"]], ["cancelling"; 2]);
    shop.paid("too large to be hidden", 20_001).await;

    shop.stop().await;
    let run = [
        (100, Reference::default()),
        (5_000, id_in(&a)),
        (6_000, id_in(&b)),
        (700, reference),
    ];
    for (slot, (amount, reference)) in (1..).zip(run) {
        shop.committee
            .certify(shop.outgoing(slot, amount, reference), now());
    }
    shop.show_locks(&[]);
    shop.start().await;
    for path in [&a, &b, &new] {
        shop.once(path, "status", "confirmed").await;
    }
    shop.paid("last", 50).await;
    assert_eq!(shop.get(&named).await["status"], "cancelling");
    assert_eq!(
        resolve(&shop, &approver, &named, true).await["status"],
        "confirmed"
    );
    shop.paid("after all", 40).await;
    assert_eq!(
        shop.sent(),
        [100, 100, 5_000, 6_000, 700, 20_001, 300, 50, 40]
    );
    assert!(!shop.has_told("payout.cancelled").await);
}

#[tokio::test]
async fn a_second_key_lets_pass_one_request_that_a_closed_lane_could_fund_or_all_later_ones() {
    let (mut shop, approver, [a, b]) = after_a_loss_and_a_contest().await;
    shop.withdraw("a", 5_000).await;
    shop.withdraw("b", 6_000).await;
    let repeated = shop.withdraw("repeated", 700).await;
    shop.insist(&format!("{b}/cancel"), "k", json!({})).await;
    for (path, status) in [(&a, "confirmed"), (&b, "cancelled")] {
        shop.judged(&a).await;
        resolve(&shop, &approver, path, false).await;
        shop.once(path, "status", status).await;
    }

    let problem = shop.judged(&repeated).await["problem"].take();
    let opening = problem.as_str().unwrap().rsplit(' ').next().unwrap();
    let backup = shop.back_up().await;
    resolve(&shop, &approver, &format!("/v1/payouts/{opening}"), false).await;
    shop.go_back_to(backup).await;
    shop.start().await;
    shop.paid("new", 300).await;
    assert_eq!(shop.sent(), [100, 5_000, 300]);
}

/// Z5816.
#[tokio::test]
async fn new_books_halt_though_only_the_accounts_first_run_was_signed_before_them() {
    let mut shop = Shop::funded(10_000).await;
    shop.committee.holds_transfers.send_replace(true);
    let terms = json!({"recipient": key(8).address(), "amount": "50"});
    let rows = ["a", "b"].map(|key| json!({"idempotency_key": key, "payout": terms}));
    shop.insist("/v1/payouts/batch", "k", json!(rows)).await;
    eventually(async || (shop.committee.seen.borrow().len() == 2).then_some(())).await;
    let has_a_past = |shop: &Shop| {
        shop.committee
            .ledger
            .borrow()
            .values()
            .any(|it| it.sender == shop.config.account)
    };
    assert!(
        has_a_past(&shop),
        "nothing shows new books that a run may be out"
    );
    shop.lose_everything().await;
}

/// Z5815.
#[tokio::test]
async fn a_forgotten_request_whose_transfer_loses_is_not_called_cancelled() {
    let mut shop = Shop::funded(10_000).await;
    let backup = shop.back_up().await;
    shop.insist("/v1/treasury/halt", "k", json!({})).await;
    let path = shop.withdraw("a", 500).await;
    shop.go_back_to(backup).await;
    shop.lose_outbox();
    shop.show_locks(&[shop.outgoing(0, 500, id_in(&path))]);
    shop.committee.holds_transfers.send_replace(true);
    shop.start().await;
    shop.retire_the_absent().await;
    eventually(async || (shop.committee.seen.borrow().len() == 1).then_some(())).await;

    shop.show_locks(&[]);
    shop.committee
        .certify(shop.outgoing(0, 70, Reference::default()), now());
    shop.committee.holds_transfers.send_replace(false);
    eventually(async || (shop.listed(&path).await["status"] != "signed").then_some(())).await;
    assert_eq!(shop.listed(&path).await["status"], "awaiting_approval");
    shop.insist("/v1/treasury/resume", "k", json!({})).await;
    shop.paid("a", 500).await;
    assert!(!shop.has_told("payout.cancelled").await);
    assert_eq!(shop.sent(), [70, 500]);
}

/// Z5814.
#[tokio::test]
async fn a_lane_opens_on_request_only_once_it_need_leave_nothing_for_a_run() {
    let shop = Shop::funded(10_000).await;
    shop.paid("first", 100).await;
    shop.pocket("kept", 5_000).await;
    shop.open_lane(0).await;
    let later = shop.withdraw("later", 200).await;
    assert_eq!(
        shop.count("/v1/payouts?kind=upkeep").await,
        0,
        "an opening covers the run"
    );
    shop.committee.holds_transfers.send_replace(false);

    shop.lane_once(1).await;
    let slot = shop.once(&later, "status", "confirmed").await["sequence"].as_u64();
    assert!(slot > Some(shop.config.account.lane(1).first()));
    let base = shop
        .committee
        .ledger
        .borrow()
        .values()
        .find_map(Transfer::base);
    let reserve = shop.committee.network.parameters().reserve;
    assert_eq!(base, Some((5_100 + reserve).into()));
}
