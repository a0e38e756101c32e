//! One client that pays as fast as the gateways let it, from many funded accounts.
//!
//! It does nothing invalid, and all that it sends is confirmed in the end. It has one stream to each gateway. Each
//! account pays itself one unit, and again as soon as it has the receipt. Told to wait, it sends again at once.

use super::{Abuse, Flood, flood::in_parallel};
use crate::{
    load::stream::{self, News},
    measure::{Micros, SECOND},
    wallets::{self, Wallet},
};
use anyhow::{Result, bail};
use lantern_checker::{Act, Event};
use lantern_protocol::{Address, Reference, SecretKey, SignedTransfer, Transfer};
use serde_json::{Value, json};
use std::{
    collections::{HashMap, VecDeque},
    iter::StepBy,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::{sync::mpsc, task::JoinSet};

pub const KIND: Abuse = Abuse {
    name: "funded",
    about: "One client pays as fast as it can, from many funded accounts",
    wallets: |funded| funded.div_ceil(4).min(MAX_ACCOUNTS),
    attack: |flood| Box::pin(attack(flood)),
};

/// More than the queues of two gateways hold.
const MAX_ACCOUNTS: u64 = 600_000;
/// Each stream sends at most this many transfers in each tick: 200,000 a second.
const LIST: usize = 4_000;
const TICK: Micros = 20_000;
/// After this long with no answer, a transfer is taken for lost.
const LOST_AFTER: Micros = 5 * SECOND;
/// How long after the load it waits for its last receipts. Without them, the checker could not tell what settled.
const GRACE: Micros = 60 * SECOND;

/// An account, and its transfer that has no receipt yet, if any.
struct Account {
    key: SecretKey,
    sequence: u64,
    unconfirmed: Option<SignedTransfer>,
    /// When that was last sent, unless it waits to be sent again.
    sent_at: Option<Micros>,
}

/// The accounts that pay through one gateway.
struct Payer {
    flood: Arc<Flood>,
    unused: StepBy<Range<Wallet>>,
    accounts: HashMap<Address, Account>,
    /// Accounts whose transfers are to be sent again. They go first, so that it signs no more than gateways take.
    refused: VecDeque<Address>,
    /// Accounts that have their receipts.
    idle: VecDeque<Address>,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    /// Receipts that came while the honest load lasted.
    confirmed: u64,
    refused: u64,
    unconfirmed: u64,
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let gateways = &flood.scene.folder.peers.gateways;
    let mut payers = JoinSet::new();
    for (nth, url) in (0..).zip(gateways) {
        let payer = Payer {
            flood: flood.clone(),
            unused: (flood.wallets.start + nth..flood.wallets.end).step_by(gateways.len()),
            accounts: HashMap::new(),
            refused: VecDeque::new(),
            idle: VecDeque::new(),
            counts: Counts::default(),
        };
        payers.spawn(payer.pay(stream::url(url)));
    }

    let counts = payers
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let sum = |count: fn(&Counts) -> u64| counts.iter().map(count).sum::<u64>();
    Ok(json!({
        "confirmed_per_s": sum(|counts| counts.confirmed) * SECOND / flood.scene.span.max(1),
        "refused": sum(|counts| counts.refused),
        "unconfirmed": sum(|counts| counts.unconfirmed),
    }))
}

impl Payer {
    async fn pay(mut self, url: String) -> Result<Counts> {
        let scene = self.flood.scene.clone();
        let (tell, mut news) = mpsc::channel(4096);
        let stream = stream::open(0, url, Arc::new(scene.folder.network.clone()), tell);
        let mut next_sweep = LOST_AFTER;
        scene.clock.reach(0).await;

        loop {
            let now = scene.clock.now();
            while let Ok((_, news)) = news.try_recv() {
                self.hear(now, news)?;
            }
            if now > scene.span + GRACE || (now > scene.span && self.counts.unconfirmed == 0) {
                break;
            }
            if now >= next_sweep {
                next_sweep = now + LOST_AFTER;
                self.give_up_on(|sent_at| sent_at + LOST_AFTER < now);
            }

            // One list at a time, so that the gateway's back-pressure reaches the signing.
            if stream.capacity() == stream.max_capacity() {
                let list = self.next_list(now);
                self.flood.to_gateways.fetch_add(
                    if now < scene.span {
                        list.len() as u64
                    } else {
                        0
                    },
                    Relaxed,
                );
                if !list.is_empty() {
                    _ = stream.try_send(stream::submit(&list));
                }
            }
            scene.clock.reach(now + TICK).await;
            tokio::task::yield_now().await;
        }

        for signed in self
            .accounts
            .values()
            .filter_map(|account| account.unconfirmed)
        {
            scene
                .record
                .add(Event::Sent(signed.transfer.to_bytes(), Act::Stray));
        }
        Ok(self.counts)
    }

    fn next_list(&mut self, now: Micros) -> Vec<SignedTransfer> {
        let mut senders: Vec<_> = self.refused.drain(..self.refused.len().min(LIST)).collect();
        if now < self.flood.scene.span {
            senders.extend(self.sign_more(LIST - senders.len()));
        }

        let send = |sender| {
            let account = self.accounts.get_mut(&sender)?;
            account.sent_at = account.unconfirmed.map(|_| now);
            account.unconfirmed
        };
        senders.into_iter().filter_map(send).collect()
    }

    /// Signs a transfer for each of up to `count` accounts that have none under way, and returns those accounts.
    fn sign_more(&mut self, count: usize) -> Vec<Address> {
        let mut senders: Vec<_> = self.idle.drain(..self.idle.len().min(count)).collect();
        let wallets: Vec<_> = self.unused.by_ref().take(count - senders.len()).collect();
        for key in in_parallel(&wallets, |&wallet| wallets::key(wallet)) {
            senders.push(key.address());
            self.accounts.insert(
                key.address(),
                Account {
                    key,
                    sequence: 0,
                    unconfirmed: None,
                    sent_at: None,
                },
            );
        }

        let sign = |&sender: &Address| {
            let Account { key, sequence, .. } = &self.accounts[&sender];
            let reference = Reference::default();
            Transfer {
                sender,
                sequence: *sequence,
                recipient: sender,
                amount: 1,
                reference,
            }
            .sign(&self.flood.scene.folder.network, key)
        };
        for signed in in_parallel(&senders, sign) {
            let account = self
                .accounts
                .get_mut(&signed.transfer.sender)
                .expect("its key has just signed");
            account.unconfirmed = Some(signed);
            account.sequence += 1;
        }
        self.counts.unconfirmed += senders.len() as u64;
        senders
    }

    fn hear(&mut self, now: Micros, news: News) -> Result<()> {
        match news {
            News::Confirmed(transfers, bundle) => {
                transfers
                    .iter()
                    .for_each(|transfer| self.confirm(now, transfer));
                self.flood.scene.record.add(Event::Bundle(bundle));
            }
            News::Released(slots, _) => {
                for slot in slots {
                    if let Some(account) = self.accounts.get_mut(&slot.sender)
                        && account.sent_at.take().is_some()
                    {
                        self.refused.push_back(slot.sender);
                        self.counts.refused += 1;
                    }
                }
            }
            News::Forged(why) => bail!("a gateway sent the attacker a bad outcome: {why}"),
            News::Answering(_) => {}
        }
        Ok(())
    }

    fn confirm(&mut self, now: Micros, transfer: &Transfer) {
        if let Some(account) = self.accounts.get_mut(&transfer.sender)
            && account
                .unconfirmed
                .take_if(|signed| signed.transfer == *transfer)
                .is_some()
        {
            account.sent_at = None;
            self.idle.push_back(transfer.sender);
            self.counts.unconfirmed -= 1;
            self.counts.confirmed += u64::from(now < self.flood.scene.span);
            self.flood
                .scene
                .record
                .add(Event::Sent(transfer.to_bytes(), Act::Stray));
        }
    }

    /// Queues, to be sent again, the transfers that were sent at a time that `is_lost`.
    fn give_up_on(&mut self, is_lost: impl Fn(Micros) -> bool) {
        for (&sender, account) in &mut self.accounts {
            if account
                .sent_at
                .take_if(|sent_at| is_lost(*sent_at))
                .is_some()
            {
                self.refused.push_back(sender);
            }
        }
    }
}
