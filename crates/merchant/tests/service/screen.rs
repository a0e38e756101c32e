//! An operator's screen, which goes by amounts, and what tests of deposits share.

use crate::shop::{Shop, eventually, serve};
use axum::{Json, Router, http::StatusCode, routing::post};
use lantern_merchant::{Endpoint, records::Payment};
use serde_json::{Value, json};
use std::collections::HashMap;
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq)]
pub enum Word {
    Allow,
    Refuse,
    Fail,
    /// It answers only once it has another word.
    Hang,
    Body(&'static str),
}

#[derive(Clone)]
pub struct Screen {
    pub url: String,
    /// It allows any other amount.
    words: watch::Sender<HashMap<u64, Word>>,
    /// The id of each question, and its word then.
    pub asked: watch::Sender<Vec<(String, Word)>>,
}

impl Screen {
    pub async fn new(words: &[(u64, Word)]) -> Self {
        let mut screen = Self {
            url: String::new(),
            words: watch::Sender::new(words.iter().copied().collect()),
            asked: watch::Sender::default(),
        };
        let shared = screen.clone();
        let answer = move |Json(question)| async move { shared.answer(question).await };
        screen.url = serve(Router::new().route("/", post(answer))).await;
        screen
    }

    async fn answer(&self, question: Value) -> (StatusCode, String) {
        let amount: u64 = question["amount"].as_str().unwrap().parse().unwrap();
        let mut words = self.words.subscribe();
        loop {
            let word = words.borrow_and_update().get(&amount).copied();
            let word = word.unwrap_or(Word::Allow);
            let id = question["id"].as_str().unwrap().into();
            self.asked.send_modify(|asked| asked.push((id, word)));
            match word {
                Word::Hang => words.changed().await.unwrap(),
                Word::Fail => return (StatusCode::BAD_GATEWAY, String::new()),
                Word::Body(text) => return (StatusCode::OK, text.into()),
                _ => {
                    return (
                        StatusCode::OK,
                        json!({"allow": word == Word::Allow}).to_string(),
                    );
                }
            }
        }
    }

    pub fn say(&self, amount: u64, word: Word) {
        self.words
            .send_modify(|words| _ = words.insert(amount, word));
    }

    /// Its words so far on the record at `path`.
    pub fn words_on(&self, path: &str) -> Vec<Word> {
        let asked = self.asked.borrow();
        Vec::from_iter(
            asked
                .iter()
                .filter(|it| path.ends_with(&it.0))
                .map(|it| it.1),
        )
    }

    /// How many questions it has in hand. One that the service gives up on is dropped.
    pub fn in_hand(&self) -> usize {
        self.words.receiver_count()
    }
}

impl Shop {
    /// A shop that has `funds`, and a screen with `words`.
    pub async fn screened(funds: u64, words: &[(u64, Word)]) -> (Self, Screen) {
        let (mut shop, screen) = (Self::funded(funds).await, Screen::new(words).await);
        shop.restart_with(Some(&screen)).await;
        (shop, screen)
    }

    pub async fn restart_with(&mut self, screen: Option<&Screen>) {
        self.config.screen = screen.map(|screen| Endpoint::new(screen.url.clone()));
        self.restart().await;
    }

    pub async fn link_of(&self, customer: &str) -> Value {
        self.insist("/v1/deposit-links", "k", json!({"customer": customer}))
            .await
    }

    /// Pays Ada's link, and gives the payment's path once the books have it.
    pub async fn deposit(&self, amount: u64) -> String {
        let receipt = self.pay(self.link_of("ada").await["id"].as_str().unwrap(), amount);
        let path = format!("/v1/payments/{}", Payment::id_of(receipt.transfer().slot()));
        self.once(&path, "amount", &amount.to_string()).await;
        path
    }

    /// The type of each event about the record at `path`.
    pub async fn news_of(&self, path: &str) -> Vec<Value> {
        let is_about = |it: &[Value; 2]| it[1]["id"].as_str().is_some_and(|id| path.ends_with(id));
        let news = self.news().await.into_iter();
        news.filter(is_about).map(|[kind, _]| kind).collect()
    }

    /// Waits for as many of those as `kinds`, and checks that they are these.
    pub async fn assert_told(&self, path: &str, kinds: &[&str]) {
        let has_all = |news: &Vec<Value>| news.len() >= kinds.len();
        assert_eq!(
            eventually(async || Some(self.news_of(path).await).filter(has_all)).await,
            kinds
        );
    }

    /// Asks for `amount` of the payment at `path` to go back.
    pub async fn ask_refund(&self, path: &str, amount: u64) -> Value {
        let request = json!({"payment": path.rsplit('/').next(), "amount": amount.to_string()});
        self.insist("/v1/refunds", &format!("{amount} of {path}"), request)
            .await
    }

    pub async fn decide(&self, path: &str, verb: &str) -> Value {
        self.insist(&format!("{path}/{verb}"), "k", json!({})).await
    }

    /// Goes back to `backup` with no send log, as the guide says.
    pub async fn lose_all_since(&mut self, backup: String) {
        self.go_back_to(backup).await;
        self.lose_outbox();
        self.start().await;
        self.treasury_once("awaiting_instances").await;
        self.retire_the_absent().await;
        self.treasury_once("halted").await;
        self.insist("/v1/treasury/resume", "k", json!({})).await;
        self.treasury_once("signing").await;
    }
}
