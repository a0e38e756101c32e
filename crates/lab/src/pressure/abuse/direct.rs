//! Thousands of senders a second that go straight to the validators, and leave them to clean up.
//!
//! Each has a funded wallet of its own and sends one transfer, in a batch of its own. A third *withhold*: they
//! collect a certificate and deliver it to nobody. A third *crash* after reaching 40% of the validators. A third
//! *equivocate*: half of the validators see one transfer and half another, which freezes the account for good.

use super::{Abuse, Flood, ballot::batch, flood::sign};
use crate::{
    measure::{Micros, SECOND},
    wallets::{self, Wallet},
};
use anyhow::Result;
use futures_util::{StreamExt, future::join, stream};
use lantern_checker::{Act, Event};
use lantern_protocol::{
    Address, Reference, SignedTransfer, Transfer, ValidatorId,
    wire::{Reply, Request},
};
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use std::{future::ready, sync::Arc};
use tokio::task::JoinSet;

pub const KIND: Abuse = Abuse {
    name: "direct",
    about: "Thousands of senders a second withhold, equivocate or crash, directly at validators",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(attack(flood)),
};

/// How many senders start each second, unless there are too few wallets for that.
const SENDERS_PER_SECOND: u64 = 6_000;
/// Afterwards it asks what settled, this many accounts at a time, until nothing has for `AT_REST`, or for `GRACE` at most.
const OPEN_LOOKS: usize = 256;
const AT_REST: Micros = 3 * SECOND;
const GRACE: Micros = 90 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Offence {
    Withhold,
    Crash,
    Equivocate,
}

/// What one sender did.
struct Sender {
    offence: Offence,
    transfer: Transfer,
    /// Whether it got the votes that its offence calls for.
    succeeded: bool,
    /// Whether an honest validator voted for its only transfer, which must then settle.
    must_settle: bool,
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let (clock, span) = (flood.scene.clock, flood.scene.span);
    let count = (flood.wallets.end - flood.wallets.start).min(SENDERS_PER_SECOND * span / SECOND);
    let offences = [Offence::Withhold, Offence::Crash, Offence::Equivocate].into_iter().cycle();
    let mut tasks = JoinSet::new();
    for (nth, offence) in (0..count).zip(offences) {
        clock.reach(span * nth / count).await;
        tasks.spawn(offend(flood.clone(), flood.wallets.start + nth, offence));
    }
    let senders = tasks.join_all().await;

    let succeeded =
        |offence| senders.iter().filter(|sender| sender.offence == offence && sender.succeeded).count();
    let mut figures = json!({
        "senders": count,
        "withheld": succeeded(Offence::Withhold),
        "crashed": succeeded(Offence::Crash),
        "equivocated": succeeded(Offence::Equivocate),
    });
    figures["never_settled"] = json!(record(&flood, senders).await);
    Ok(figures)
}

async fn offend(flood: Arc<Flood>, wallet: Wallet, offence: Offence) -> Sender {
    let network = &flood.scene.folder.network;
    let signed = sign(network, wallet);
    let mut validators: Vec<_> = network.validators().collect();
    validators.shuffle(&mut rand::rng());

    let (succeeded, must_settle) = match offence {
        Offence::Withhold => {
            let votes = votes(&flood, signed, &validators).await;
            (votes >= network.quorum(), votes > 0)
        }
        Offence::Crash => {
            let votes = votes(&flood, signed, &validators[..(2 * validators.len()).div_ceil(5)]).await;
            (votes > 0, votes > 0)
        }
        Offence::Equivocate => {
            // Both move the same money, so the record need not say which of them settled, if either does.
            let rival = Transfer { reference: Reference([1; _]), ..signed.transfer };
            let rival = rival.sign(network, &wallets::key(wallet));
            let (left, right) = validators.split_at(validators.len() / 2);
            let (for_one, for_other) = join(votes(&flood, signed, left), votes(&flood, rival, right)).await;
            (for_one > 0 && for_other > 0, false)
        }
    };
    Sender { offence, transfer: signed.transfer, succeeded, must_settle }
}

/// How many honest ones among `validators` vote for `signed`.
async fn votes(flood: &Flood, signed: SignedTransfer, validators: &[ValidatorId]) -> usize {
    let batch = batch(vec![signed]);
    flood.show(&batch, validators).filter(|vote| ready(vote.shortfalls.is_empty())).count().await
}

/// Tells the checker what must settle, and returns how many of the other transfers did not.
///
/// The checker can work out a few doubtful outcomes from the final sums, but not many thousands. So one honest
/// validator is asked which of them it settled, and all the others are held to that.
async fn record(flood: &Flood, senders: Vec<Sender>) -> usize {
    let scene = &flood.scene;
    let note = |sender: &Sender, act| scene.record.add(Event::Sent(sender.transfer.to_bytes(), act));
    let (certain, mut doubtful): (Vec<_>, Vec<_>) =
        senders.into_iter().partition(|sender| sender.must_settle);
    certain.iter().for_each(|sender| note(sender, Act::Abandon));

    let mut changed_at = scene.clock.now();
    while scene.clock.now() < (changed_at + AT_REST).min(scene.span + GRACE) {
        scene.clock.reach(scene.clock.now() + SECOND).await;
        let accounts: Vec<_> = doubtful.iter().map(|sender| sender.transfer.sender).collect();
        let looks = stream::iter(accounts).map(|account| has_settled(flood, account));
        let mut settled = looks.buffered(OPEN_LOOKS).collect::<Vec<_>>().await.into_iter();
        for sender in doubtful.extract_if(.., |_| settled.next() == Some(true)) {
            note(&sender, Act::Abandon);
            changed_at = scene.clock.now();
        }
    }

    doubtful.iter().for_each(|sender| note(sender, Act::Stray));
    doubtful.len()
}

async fn has_settled(flood: &Flood, account: Address) -> bool {
    let reply = flood.lines[usize::from(flood.honest[0])].ask(Request::Look(account)).await;
    matches!(reply, Some(Reply::Look(look)) if look.account.is_some_and(|account| account.next > 0))
}
