//! Random stories of two instances, with backups and restores anywhere. All that was acknowledged holds at the end.
//!
//! A seed fixes what is asked for, and not how the instances' own work falls between.

use crate::{
    gateway::{key, now},
    shop::{NO_REFERENCE, Shop, eventually, path_of},
};
use lantern_merchant::{Scope, records::Amount};
use lantern_protocol::{Reference, Transfer};
use rand::{prelude::*, rngs::StdRng};
use serde_json::{Value, json};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::sleep;

const STEPS: usize = 60;

/// From this seed on, instances on PostgreSQL cannot read each other's logs.
const APART: u64 = 4;

struct Story {
    shop: Shop,
    /// Whether each instance has a machine of its own.
    is_apart: bool,
    random: StdRng,
    approver: String,
    urls: Vec<String>,
    backups: Vec<String>,
    /// The last answer about each payout, by its path.
    payouts: BTreeMap<String, Value>,
    /// What each invoice was paid, and whether it was cancelled.
    invoices: BTreeMap<String, (u64, bool)>,
}

impl Story {
    async fn begin(seed: u64) -> Self {
        let mut shop = Shop::funded(2_000).await;
        shop.config.limits.per_payout = Some(Amount(700));
        let mut story = Self {
            approver: shop.add_key("finance", &[Scope::Approve]).await,
            is_apart: seed >= APART && shop.is_on_postgres(),
            shop,
            random: StdRng::seed_from_u64(seed),
            urls: Vec::new(),
            backups: Vec::new(),
            payouts: BTreeMap::new(),
            invoices: BTreeMap::new(),
        };
        story.start_both().await;
        story
    }

    async fn start_both(&mut self) {
        self.shop.stop().await;
        self.urls.clear();
        let mut order = ["a", "b"];
        order.shuffle(&mut self.random);
        for instance in order {
            if self.is_apart {
                self.shop.start_apart(instance).await;
            } else {
                self.shop.start_as(instance).await;
            }
            self.urls.push(self.shop.config.public_url.clone());
        }
    }

    fn note(&mut self, answer: Value) {
        if answer["code"].is_null() {
            self.payouts.insert(path_of(&answer), answer);
        }
    }

    async fn step(&mut self, name: &str) {
        let Self { shop, random, .. } = self;
        shop.config.public_url = self.urls.choose(random).unwrap().clone();
        let amount = random.random_range(1..=10) * 100u64;
        let payout = self.payouts.keys().choose(random).cloned();
        let invoice = self.invoices.keys().choose(random).cloned();
        match (random.random_range(0..16), payout, invoice) {
            (0..3, ..) => {
                let request = json!({"recipient": key(8).address(), "amount": amount.to_string()});
                let answer = shop.insist("/v1/payouts", name, request).await;
                self.note(answer);
            }
            (3 | 4, Some(path), _) => {
                // An answer may wait for a call-off, which this story may be holding up.
                let mut answer = shop.act(&path, "cancel").await;
                if answer["code"] == "cancelling" {
                    answer = self.payouts[&path].clone();
                    answer["status"] = "cancelling".into();
                }
                self.note(answer);
            }
            (5, Some(path), _) => {
                let path = format!("{path}/approve");
                let answer = shop.post_as(&self.approver, &path, "k", json!({})).await;
                self.note(answer);
            }
            (6 | 7, _, Some(id)) => {
                shop.pay(&id, amount);
                self.invoices.get_mut(&id).unwrap().0 += amount;
            }
            (8, _, Some(id)) => {
                let answer = shop.act(&format!("/v1/invoices/{id}"), "cancel").await;
                self.invoices.get_mut(&id).unwrap().1 |= answer["status"] == "expired";
            }
            (9, _, Some(id)) => {
                let payments = shop.get(&format!("/v1/payments?invoice={id}")).await;
                let request = json!({"payment": payments[0]["id"]});
                let answer = shop.post("/v1/refunds", name, request).await;
                self.note(answer);
            }
            (10, ..) => _ = shop.committee.holds_transfers.send_replace(true),
            (11, ..) => self.beat_what_is_held(),
            (12 | 13, ..) => {
                self.backups.push(shop.back_up().await);
                self.start_both().await;
            }
            (14, ..) if !self.backups.is_empty() => self.restore().await,
            _ => {
                let answer = shop.insist("/v1/invoices", name, json!({"amount": "1000"}));
                let id = answer.await["id"].as_str().unwrap().into();
                self.invoices.insert(id, (0, false));
            }
        }
        sleep(Duration::from_millis(self.random.random_range(0..150))).await;
    }

    /// Gives the first undecided slot to a transfer made by hand, which takes what the rest of its run leaves.
    fn beat_what_is_held(&self) {
        let Shop {
            committee, config, ..
        } = &self.shop;
        let ledger = committee.ledger.borrow().clone();
        let mut held: Vec<_> = committee.seen.borrow().iter().copied().collect();
        held.retain(|transfer| !ledger.contains_key(&transfer.slot()));
        held.sort_by_key(Transfer::slot);
        if let Some((first, rest)) = held.split_first() {
            let credits = (ledger.values())
                .filter(|it| it.recipient == config.account && !committee.is_upkeep(it));
            let spent = self.shop.sent().into_iter();
            let spent: u64 = spent.chain(rest.iter().map(|it| it.amount)).sum();
            let by_hand = Transfer {
                recipient: key(7).address(),
                amount: credits.map(|it| it.amount).sum::<u64>() - spent,
                reference: Reference::default(),
                ..*first
            };
            committee.certify(by_hand, now());
        }
        committee.holds_transfers.send_replace(false);
    }

    async fn restore(&mut self) {
        let index = self.random.random_range(0..self.backups.len());
        self.shop.go_back_to(self.backups.remove(index)).await;
        self.start_both().await;
    }

    async fn end(mut self) {
        while !self.backups.is_empty() {
            self.restore().await;
        }
        let shop = &self.shop;
        shop.committee.holds_transfers.send_replace(false);
        shop.pay(NO_REFERENCE, 1_000_000);
        shop.treasury_once("signing").await;

        let mut refunds = BTreeMap::<_, (u64, u64)>::new();
        for (path, answer) in &self.payouts {
            let status = match answer["status"].as_str().unwrap() {
                status @ ("cancelled" | "awaiting_approval") => status,
                "cancelling" => "cancelled",
                _ => "confirmed",
            };
            let has_settled = |payout: &Value| {
                assert_ne!(payout["code"], "not_found", "{answer}");
                let statuses = ["cancelled", "awaiting_approval", "confirmed"];
                statuses.iter().any(|status| payout["status"] == *status)
            };
            let payout = eventually(async || Some(shop.get(path).await).filter(has_settled)).await;
            assert_eq!(payout["status"], status, "{answer} became {payout}");

            let amount: u64 = payout["amount"].as_str().unwrap().parse().unwrap();
            let sums = refunds.entry(payout["invoice"].to_string()).or_default();
            sums.0 += amount * u64::from(status == "confirmed");
            sums.1 += amount * u64::from(status == "awaiting_approval");
            let ledger = shop.committee.ledger.borrow();
            let pays_it = |it: &&Transfer| json!(it.reference) == payout["id"];
            let times = ledger.values().filter(pays_it).count();
            assert_eq!(times, usize::from(status == "confirmed"), "{payout}");
        }

        for (id, &(paid, is_cancelled)) in &self.invoices {
            let invoice = shop.invoice_once(id, "received", &paid.to_string()).await;
            let (refunded, refunding) = refunds.remove(&json!(id).to_string()).unwrap_or_default();
            assert_eq!(invoice["refunded"], refunded.to_string(), "{invoice}");
            assert_eq!(invoice["refunding"], refunding.to_string(), "{invoice}");
            assert!(refunded + refunding <= paid, "{invoice}");
            assert_eq!(invoice["status"] == "expired", is_cancelled, "{invoice}");
        }
        shop.assert_balanced().await;
    }
}

async fn tell(seed: u64) {
    let mut story = Story::begin(seed).await;
    for step in 0..STEPS {
        story.step(&step.to_string()).await;
    }
    story.end().await;
}

#[tokio::test]
async fn what_was_acknowledged_holds_at_the_end_of_any_story() {
    futures_util::future::join_all((0..4).map(tell)).await;
}

#[tokio::test]
async fn what_was_acknowledged_holds_at_the_end_of_any_story_of_two_machines() {
    futures_util::future::join_all((APART..APART + 3).map(tell)).await;
}
