//! Random stories of a screen that allows, refuses, fails, hangs, comes and goes, beside restores, losses and a slow clock.
//! Each ended statement stays the same, byte for byte, and a follower of each list ends with what the books have.
//!
//! A seed fixes what is asked for, and not how the service's own work falls between.

use crate::{
    gateway::key,
    screen::{Screen, Word},
    shop::{NO_REFERENCE, Shop, eventually, path_of},
};
use lantern_merchant::Endpoint;
use rand::{prelude::*, rngs::StdRng};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::sleep;

const STEPS: usize = 60;
const AMOUNTS: [u64; 3] = [100, 200, 300];
const WORDS: [Word; 5] = [
    Word::Allow,
    Word::Refuse,
    Word::Refuse,
    Word::Fail,
    Word::Hang,
];

/// Each list, and the field by which it is followed.
const LISTS: [(&str, &str); 4] = [
    ("payments?", "number"),
    ("payments?customer=ada&", "number"),
    ("payouts?", "id"),
    ("events?", "number"),
];

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// Two instances, whose books are restored.
    Restores,
    /// The same, with a clock that is slow by less than `/health` minds.
    SlowClock,
    /// One instance, which loses its send log too, halfway.
    Loss,
}

/// Where a follower is in a list, and each record as it last saw it.
#[derive(Default)]
struct Follower {
    after: Option<String>,
    seen: BTreeMap<String, Value>,
}

impl Follower {
    async fn follow(&mut self, shop: &Shop, (list, cursor): (&str, &str)) {
        loop {
            let after = self.after.as_ref().map(|it| format!("&after={it}"));
            let path = format!("/v1/{list}limit=7{}", after.unwrap_or_default());
            let page = eventually(async || shop.get(&path).await.as_array().cloned()).await;
            let Some(last) = page.last() else { return };
            self.after = Some(last[cursor].to_string().replace('"', ""));
            // A restore raises an event again under a new id, unless it told of a state that has passed.
            let is_passing = |it: &Value| it["body"]["type"] == "payout.stuck";
            let name = |it: &Value| match &it["body"] {
                Value::Null => it["id"].to_string(),
                body => format!("{} {}", body["type"], body["data"]["id"]),
            };
            let lasting = page.into_iter().filter(|it| !is_passing(it));
            self.seen.extend(lasting.map(|it| (name(&it), it)));
        }
    }
}

struct Story {
    shop: Shop,
    screen: Screen,
    fault: Fault,
    random: StdRng,
    urls: Vec<String>,
    backups: Vec<String>,
    /// The paths of the deposits, and of the withdrawals and refunds.
    deposits: Vec<String>,
    payouts: Vec<String>,
    /// Those that may have gone on with no word of the screen's, since it had gone.
    unscreened: BTreeSet<String>,
    /// What a person was told that they had made of a deposit.
    decisions: BTreeMap<String, Value>,
    /// Each period's end and statement, and whether a loss has followed.
    periods: Vec<(u64, String, bool)>,
    followers: [Follower; 4],
}

fn units(record: &Value, field: &str) -> u64 {
    record[field].as_str().unwrap().parse().unwrap()
}

impl Story {
    async fn begin(seed: u64, fault: Fault) -> Self {
        let (mut shop, screen) =
            Shop::screened(5_000, &[(200, Word::Refuse), (300, Word::Fail)]).await;
        if fault == Fault::SlowClock {
            shop.restart_with_clocks([4_000; 2]).await;
        }
        shop.link_of("ada").await;
        let mut story = Self {
            backups: vec![shop.back_up().await],
            shop,
            screen,
            fault,
            random: StdRng::seed_from_u64(seed),
            urls: Vec::new(),
            deposits: Vec::new(),
            payouts: Vec::new(),
            unscreened: BTreeSet::new(),
            decisions: BTreeMap::new(),
            periods: Vec::new(),
            followers: Default::default(),
        };
        story.restart().await;
        story
    }

    async fn restart(&mut self) {
        self.shop.stop().await;
        self.urls.clear();
        for instance in ["a", "b"]
            .iter()
            .take(if self.fault == Fault::Loss { 1 } else { 2 })
        {
            self.shop.start_as(instance).await;
            self.urls.push(self.shop.config.public_url.clone());
        }
    }

    async fn step(&mut self, name: &str) {
        let Self { shop, random, .. } = self;
        shop.config.public_url = self.urls.choose(random).unwrap().clone();
        let amount = *AMOUNTS.choose(random).unwrap();
        match (random.random_range(0..20), self.deposits.choose(random)) {
            (0..2, _) => {
                let request = json!({"recipient": key(8).address(), "amount": amount.to_string()});
                self.payouts
                    .push(path_of(&shop.insist("/v1/payouts", name, request).await));
            }
            (2..4, _) => self.screen.say(amount, *WORDS.choose(random).unwrap()),
            (4..7, Some(path)) => {
                let verb = ["release", "release", "dismiss"].choose(random).unwrap();
                let answer = shop.decide(path, verb).await;
                if ["released", "kept"]
                    .iter()
                    .any(|it| answer["deposit_status"] == *it)
                {
                    self.decisions
                        .insert(path.clone(), answer["deposit_status"].clone());
                }
            }
            (7 | 8, Some(path)) => {
                if shop.get(path).await["deposit_status"] == "held" {
                    let request = json!({"payment": path.rsplit('/').next()});
                    let answer = shop.insist("/v1/refunds", name, request).await;
                    self.payouts
                        .extend(answer["code"].is_null().then(|| path_of(&answer)));
                }
            }
            (9 | 10, _) => {
                let (end, statement) = shop.end_period().await;
                self.periods.push((end, statement, false));
            }
            (11 | 12, _) => self.follow().await,
            (13, _) => {
                let comes = shop.config.screen.is_none() || random.random();
                shop.config.screen = comes.then(|| Endpoint::new(self.screen.url.clone()));
                self.restart().await;
            }
            (14, _) => {
                self.backups.push(shop.back_up().await);
                self.restart().await;
            }
            (15, _) if !self.backups.is_empty() => self.restore().await,
            _ => self.deposits.push(shop.deposit(amount).await),
        }
        if self.shop.config.screen.is_none() {
            self.unscreened
                .extend(self.deposits.iter().chain(&self.payouts).cloned());
        }
        sleep(Duration::from_millis(self.random.random_range(0..150))).await;
    }

    async fn follow(&mut self) {
        for (follower, list) in self.followers.iter_mut().zip(LISTS) {
            follower.follow(&self.shop, list).await;
        }
    }

    async fn restore(&mut self) {
        let index = self.random.random_range(0..self.backups.len());
        self.shop.go_back_to(self.backups.remove(index)).await;
        self.restart().await;
    }

    /// Takes a backup, goes on for a few steps, and loses those. What was decided or asked for may be forgotten.
    async fn lose(&mut self) {
        let backup = self.shop.back_up().await;
        self.restart().await;
        for step in 0..8 {
            self.backups.clear();
            self.step(&format!("lost {step}")).await;
        }
        self.backups.clear();
        self.shop.lose_all_since(backup).await;
        self.urls = vec![self.shop.config.public_url.clone()];
        self.periods.iter_mut().for_each(|period| period.2 = true);
        self.decisions.clear();
        self.followers[2] = Follower::default();
    }

    /// Lets all go on that can, and waits until it has.
    async fn come_to_rest(&mut self) {
        while !self.backups.is_empty() {
            self.restore().await;
        }
        for amount in AMOUNTS {
            self.screen.say(amount, Word::Allow);
        }
        let shop = &self.shop;
        shop.pay(NO_REFERENCE, 1_000_000);
        for path in &self.deposits {
            eventually(async || shop.get(path).await["deposit_status"].as_str().map(drop)).await;
        }
        for list in ["/v1/payments?status=waiting", "/v1/payouts?pending=true"] {
            eventually(async || shop.get(list).await.as_array()?.is_empty().then_some(())).await;
        }
        shop.assert_balanced().await;
    }

    fn has_passed(&self, path: &str) -> bool {
        self.unscreened.contains(path) || self.screen.words_on(path).contains(&Word::Allow)
    }

    async fn check_states(&self) {
        let shop = &self.shop;
        let (mut credited, mut withheld) = (0, 0);
        for path in &self.deposits {
            let (deposit, news) = (shop.get(path).await, shop.news_of(path).await);
            let status = deposit["deposit_status"].as_str().unwrap();
            let told: &[&str] = match status {
                "allowed" => &["deposit.received"],
                "released" => &["deposit.held", "deposit.received"],
                // After a loss, its refund may be found first.
                "refunded" if self.fault == Fault::Loss && news.is_empty() => &[],
                _ => &["deposit.held"],
            };
            assert_eq!(news, told, "{deposit}");
            assert!(status != "allowed" || self.has_passed(path), "{deposit}");
            assert!(
                self.decisions.get(path).is_none_or(|it| it == status),
                "{deposit}"
            );
            assert_eq!(
                deposit["customer"] == "ada",
                told.contains(&"deposit.received")
            );
            if deposit["customer"] == "ada" {
                assert_eq!(units(&deposit, "refunded"), 0, "{deposit}");
                credited += units(&deposit, "amount");
            } else if status == "held" {
                withheld += units(&deposit, "amount");
            }
        }
        assert_eq!(units(&shop.link_of("ada").await, "received"), credited);
        assert_eq!(units(&shop.get("/v1/account").await, "withheld"), withheld);
        let lines = shop.statement().await.into_iter();
        let stated: i64 = lines.filter(|it| it.0 == "deposit").map(|it| it.1).sum();
        assert_eq!(stated as u64, credited);

        let ledger = shop.committee.ledger.borrow().clone();
        for path in &self.payouts {
            let times = ledger
                .values()
                .filter(|it| path.ends_with(&it.reference.to_string()))
                .count();
            assert!(times <= usize::from(self.has_passed(path)), "{path}");
        }
    }

    async fn check_what_was_read(&mut self) {
        for (end, given, is_before_loss) in &self.periods {
            let has_answer =
                |it: &String| it.contains(",closing,") || it.contains("may_be_forgotten");
            let ask =
                async || Some(self.shop.statement_until(*end, "recorded").await).filter(has_answer);
            let again = eventually(ask).await;
            if !(*is_before_loss && again.contains("may_be_forgotten")) {
                assert_eq!(&again, given);
            }
        }

        // The books first, since upkeep may add to them meanwhile.
        let mut lists: [Follower; 4] = Default::default();
        for (whole, list) in lists.iter_mut().zip(LISTS) {
            whole.follow(&self.shop, list).await;
        }
        self.follow().await;
        for (whole, follower) in lists.iter().zip(&self.followers) {
            for (id, record) in &whole.seen {
                let seen = follower
                    .seen
                    .get(id)
                    .unwrap_or_else(|| panic!("{record} was missed"));
                // A loss takes the screen's yes, and it may then say no.
                let may_differ = self.fault == Fault::Loss && record["customer"].is_null();
                assert!(
                    may_differ || seen["customer"] == record["customer"],
                    "{record}"
                );
                assert_eq!(seen["amount"], record["amount"]);
            }
        }
    }
}

/// Set `SEED` for other stories.
fn first_seed() -> u64 {
    std::env::var("SEED").map_or(0, |it| it.parse().unwrap())
}

async fn tell(seed: u64, fault: Fault) {
    let mut story = Story::begin(seed, fault).await;
    for step in 0..STEPS {
        story.step(&step.to_string()).await;
        if fault == Fault::Loss && step == STEPS / 2 {
            story.lose().await;
        }
    }
    story.come_to_rest().await;
    story.check_states().await;
    story.check_what_was_read().await;
}

#[tokio::test]
async fn no_story_of_a_screen_changes_through_restores() {
    let first = first_seed();
    let faults = [Fault::Restores, Fault::Restores, Fault::SlowClock];
    futures_util::future::join_all((first..).zip(faults).map(|(seed, fault)| tell(seed, fault)))
        .await;
}

#[tokio::test]
async fn no_story_of_a_screen_changes_through_a_loss() {
    let first = first_seed();
    futures_util::future::join_all((first + 3..first + 5).map(|seed| tell(seed, Fault::Loss)))
        .await;
}
