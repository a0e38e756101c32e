//! Making short receipts, and listing the keys that verify them.
//!
//! Anyone may ask, and each request goes to every validator. So clients take turns at a fixed pace, and all the arithmetic
//! is on one thread of its own. A flood delays only other short receipts.

use super::{
    canvass::{Canvass, Heard},
    heard_keys,
    message::Message,
    turns::Turns,
    workers::Workers,
};
use lantern_gateway_rules::Client;
use lantern_net::Kept;
use lantern_protocol::{Network, Occasion, Receipt, Verified, encode};
use lantern_short::{Combiner, KeyHints, Settled, ShortKeys, ShortReceipt};
use parking_lot::Mutex;
use std::{
    io,
    sync::{Arc, OnceLock, mpsc::Sender},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A turn lasts this long for each byte of its request, which keeps them to 250 KB a second on each link.
const TURN_PER_BYTE: Duration = Duration::from_micros(4);
const SHORTEST_TURN: Duration = Duration::from_millis(10);
/// A sender can pad its receipt to megabytes, so a long request takes many turns.
const LONGEST_TURN: Duration = SHORTEST_TURN.saturating_mul(4);

/// How long a short receipt may take, with the wait for its turn.
const PATIENCE: Duration = Duration::from_secs(5);

/// How long a list waits for keys that it lacks. The SDKs wait twice as long for each gateway's list.
const KEYS_PATIENCE: Duration = Duration::from_secs(1);

pub struct Shortener {
    network: Arc<Network>,
    inbox: Sender<Message>,
    turns: Turns,
    thread: Workers,
    /// Only that thread locks it, once the gateway serves.
    combiner: Arc<Mutex<Combiner>>,
    kept: Arc<OnceLock<Kept>>,
}

impl Shortener {
    pub fn new(network: Arc<Network>, inbox: Sender<Message>) -> io::Result<Self> {
        Ok(Self {
            network,
            inbox,
            turns: Turns::default(),
            thread: Workers::new("short receipts", 1)?,
            combiner: Arc::default(),
            kept: Arc::default(),
        })
    }

    /// Loads the keys that are `kept`, and saves new ones there from now on.
    pub fn keep_keys(&self, kept: Kept) {
        let kept = self.kept.get_or_init(|| kept);
        heard_keys::load(kept, &mut self.combiner.lock(), &self.network);
    }

    /// The short form of `receipt`, unless too few validators whose keys are `wanted` give true shares in time.
    pub async fn shorten(
        &self,
        client: Client,
        receipt: Verified<Receipt>,
        wanted: Option<KeyHints>,
    ) -> Option<ShortReceipt> {
        let gather = async {
            let mut answers = self.canvass(client, Some(&receipt)).await?;
            loop {
                answers.changed().await.ok()?;
                if answers.borrow().shares.len() < self.network.quorum() {
                    continue;
                }
                let (heard, wanted) = (answers.borrow_and_update().clone(), wanted.clone());
                let settled = Settled::of(&self.network, &receipt, heard.occasion.as_ref()?);
                let kept = self.kept.clone();
                let made = self.work(move |combiner, network| {
                    let known_liars = combiner.liars().len();
                    learn(combiner, network, &heard, kept.get())?;
                    let made = combiner.combine(network, settled, &heard.shares, wanted.as_ref());
                    if combiner.liars().len() > known_liars {
                        tracing::warn!(validators = ?combiner.liars(), "sent false shares of short receipts");
                    }
                    made
                });
                if let Some(short) = made.await? {
                    return Some(short);
                }
            }
        };
        timeout(PATIENCE, gather).await.ok()?
    }

    /// The keys that it has, once it has asked for those that it lacks.
    pub async fn keys(&self, client: Client) -> Option<ShortKeys> {
        let mut answers = timeout(PATIENCE, self.canvass(client, None)).await.ok()??;
        let all_answer = async { while answers.changed().await.is_ok() {} };
        _ = timeout(KEYS_PATIENCE, all_answer).await;

        let (heard, kept) = (answers.borrow().clone(), self.kept.clone());
        let keys = self.work(move |combiner, network| {
            learn(combiner, network, &heard, kept.get());
            combiner.keys().clone()
        });
        keys.await
    }

    /// Asks, in `client`'s turn, for the keys that are lacking, and for shares of `receipt`.
    async fn canvass(
        &self,
        client: Client,
        receipt: Option<&Receipt>,
    ) -> Option<watch::Receiver<Heard>> {
        let bytes = receipt.map_or(0, |receipt| encode(receipt).len());
        let cost = SHORTEST_TURN.max(TURN_PER_BYTE * bytes as u32);

        let (turn, length) = self.turns.take_paced(client, cost, LONGEST_TURN).await;
        let lacking = self.work(|combiner, network| {
            let seats = network.validators();
            combiner.follow(network);
            seats
                .filter(|&seat| combiner.lacks_key(network, seat))
                .collect()
        });
        let keys_of = lacking.await?;

        // The turn runs its length even if the caller hangs up.
        tokio::spawn(async move {
            sleep(length).await;
            drop(turn);
        });

        let (heard, answers) = watch::channel(Heard::default());
        let canvass = Canvass {
            id: rand::random(),
            keys_of,
            shorten: receipt.cloned().map(Box::new),
            heard,
        };
        self.inbox.send(Message::Canvass(canvass)).ok()?;
        Some(answers)
    }

    async fn work<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Combiner, &Network) -> T + Send + 'static,
    ) -> Option<T> {
        let (combiner, network) = (self.combiner.clone(), self.network.clone());
        let done = self.thread.run(move || job(&mut combiner.lock(), &network));
        done.await.ok()
    }
}

/// Fails if the committee has changed since that was `heard`. A retired key's share would pass for its successor's lie.
fn learn(
    combiner: &mut Combiner,
    network: &Network,
    heard: &Heard,
    kept: Option<&Kept>,
) -> Option<()> {
    let committee = match heard.occasion.as_ref()? {
        Occasion::Dated(_) => 0,
        Occasion::Lineup(lineup) => lineup.committee(),
    };
    (combiner.follow(network) == committee).then(|| {
        for (&seat, key) in &heard.keys {
            combiner.learn(network, seat, key);
        }
        if let Some(kept) = kept.filter(|_| !heard.keys.is_empty()) {
            heard_keys::save(kept, combiner.keys().list());
        }
    })
}
