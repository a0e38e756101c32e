//! Shortly before each cut, one validator is given a receipt for each of thousands of transfers. The others must catch up with it.
//!
//! A stranger does that with fresh transfers, which validators soon finish by themselves. With a liar it has a *stock*: the liar votes
//! only in private, and `f` honest validators hold rivals, so that nobody can finish them. The liar also lists them for the victim.

use super::{Abuse, Flood, flood::in_parallel, spoil::run};
use crate::{
    line::lock,
    measure::unix_ms,
    testnet::{Conduct, Node},
    wallets::Wallet,
};
use anyhow::{Result, ensure};
use futures_util::{StreamExt, future::join_all, stream};
use lantern_checker::{Act, Event};
use lantern_net::{Acceptor, Frame};
use lantern_protocol::{
    BASE_DEPTH, Batch, Certificate, Entry, EntryId, Inclusion, InclusionBuilder, Listing, Millis,
    Position, Receipt, Shortfall, SignedBatch, SignedTransfer, ValidatorId, Vote, decode,
    wire::{MAX_PAGE, Page, Reply, ReplyFrame, Request, RequestFrame},
};
use serde_json::{Value, json};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

pub const FRESH: Abuse = Abuse {
    name: "burst",
    about: "Before each cut, a stranger gives the proposer thousands of receipts for fresh transfers",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(with_fresh_transfers(flood)),
};

pub const STOCK: Abuse = Abuse {
    name: "stock",
    about: "Before each cut, one signer is given receipts that nobody can finish. It plays each dark validator",
    wallets: |funded| funded.div_ceil(4),
    attack: |flood| Box::pin(with_a_stock(flood)),
};

/// How many wallets one burst takes. Each sends a run of [`BASE_DEPTH`].
const SENDERS: usize = 256;
/// A stranger makes so many bursts, a second apart.
const FRESH_BURSTS: u64 = 5;
/// How long before a cut a stock is put by, and how long before it that is spent.
const PUT_BY: Millis = 20_000;
const SPENT: Millis = 5_000;
/// How many deliveries are under way at once.
const OPEN: usize = 64;

/// The first honest proposer, and its moment, for each turn that begins `lead` from now or later, until the load ends.
fn cuts(flood: &Flood, lead: Millis) -> impl Iterator<Item = (ValidatorId, Millis)> {
    let (scene, network) = (&flood.scene, &flood.scene.folder.network);
    let length = network.parameters().checkpoint_turn_ms;
    let first = (unix_ms().max(scene.clock.start_ms) + lead).next_multiple_of(length);
    let turns = (first..scene.clock.start_ms + scene.span / 1_000).step_by(length as usize);
    turns.filter_map(move |turn| {
        let moments = (turn..turn + length).step_by(100);
        let mut proposers = moments.filter_map(|time| network.proposer(time));
        proposers.find(|(id, _)| flood.honest.contains(id))
    })
}

async fn sleep_until(time: Millis) {
    sleep(Duration::from_millis(time.saturating_sub(unix_ms()))).await;
}

/// A run of this `length` from each of `senders`.
fn sign(flood: &Flood, senders: &[Wallet], length: u16, mark: u8) -> Vec<SignedTransfer> {
    let network = &flood.scene.folder.network;
    let sign = |&sender: &Wallet| run(network, sender, 0..length.into(), mark);
    in_parallel(senders, sign).concat()
}

/// Tells the record whether `transfers` must settle, or only may.
fn record(flood: &Flood, transfers: &[SignedTransfer], must_settle: bool) {
    let act = if must_settle {
        Act::Abandon
    } else {
        Act::Stray
    };
    for SignedTransfer { transfer, .. } in transfers {
        (flood.scene.record).add(Event::Sent(transfer.to_bytes(), act));
    }
}

/// A receipt for each transfer of `signed` that all `voters` accept. The `liars` make their votes as long as votes can be.
async fn prove(
    flood: &Flood,
    signed: &SignedBatch,
    voters: &[ValidatorId],
    liars: &[ValidatorId],
) -> Vec<Entry> {
    let network = &flood.scene.folder.network;
    let header = signed.batch.header();
    let votes: Vec<_> = flood.show(signed, voters).collect().await;
    if votes.len() < voters.len() {
        return Vec::new();
    }

    let builder = InclusionBuilder::new(&signed.batch);
    let inclusions = (0..header.leaves).map(|leaf| builder.inclusion(leaf.into()));
    let is_covered =
        |it: &Inclusion| (votes.iter()).all(|vote| vote.covers(it.run, it.earlier.len() as u16));
    let inclusions = Vec::from_iter(inclusions.filter(is_covered));
    let key = |&id| (id, flood.scene.spec.key(Node::Validator(id)).key());
    let liars = Vec::from_iter(liars.iter().map(key));
    in_parallel(&inclusions, |inclusion| {
        // They cover no more than they must, or a voter would settle the whole batch from one receipt.
        let short = |run| Shortfall {
            run,
            accepted: u16::from(run == inclusion.run) * (inclusion.earlier.len() as u16 + 1),
        };
        let lie = |(id, key): &(_, _)| {
            Vote::new(
                network,
                *id,
                key,
                &header,
                (0..header.leaves).map(short).collect(),
            )
        };
        let mut votes = Vec::from_iter(liars.iter().map(lie).chain(votes.iter().cloned()));
        votes.sort_unstable_by_key(|vote| vote.voter);
        let receipt = Receipt {
            inclusion: inclusion.clone(),
            certificate: Certificate { header, votes },
        };
        receipt.into()
    })
}

/// Returns how many of the `receipts` the `victim` took.
async fn deliver(flood: &Flood, victim: ValidatorId, receipts: Vec<Entry>) -> usize {
    let line = &flood.lines[usize::from(victim)];
    let asks = stream::iter(receipts).map(|receipt| line.ask(Request::Deliver(receipt)));
    let replies: Vec<_> = asks.buffered(OPEN).collect().await;
    let is_taken = |reply: &&Reply| matches!(reply, Reply::Delivered(_));
    replies.iter().flatten().filter(is_taken).count()
}

async fn with_fresh_transfers(flood: Arc<Flood>) -> Result<Value> {
    let wallets: Vec<_> = flood.wallets.clone().collect();
    let sets = wallets.chunks_exact(SENDERS * FRESH_BURSTS as usize);
    let mut taken = Vec::new();
    for ((proposer, at), senders) in cuts(&flood, PUT_BY).zip(sets) {
        // A validator that had the batch would settle all of it from the first receipt.
        let mut voters = flood.honest.clone();
        voters.retain(|id| *id != proposer);
        voters.truncate(flood.scene.folder.network.quorum());

        let (flood, voters) = (&*flood, &voters);
        let signed = (senders.chunks(SENDERS)).map(|senders| sign(flood, senders, BASE_DEPTH, 0));
        let bursts = signed.zip(1..).map(|(ours, nth)| async move {
            sleep_until(at - nth * 1_000).await;
            let signed = flood.batch(ours.clone());
            let receipts = prove(flood, &signed, voters, &[]).await;
            record(flood, &ours, !receipts.is_empty());
            deliver(flood, proposer, receipts).await
        });
        taken.push(join_all(bursts).await.into_iter().sum::<usize>());
    }
    Ok(json!({ "receipts_by_turn": taken }))
}

/// What the liars list, and for whom.
#[derive(Default)]
struct Feed {
    victim: ValidatorId,
    /// The index of the first of `listed`.
    start: u64,
    listed: Vec<EntryId>,
    entries: HashMap<EntryId, Entry>,
    fetched: usize,
}

async fn with_a_stock(flood: Arc<Flood>) -> Result<Value> {
    let (scene, network) = (&flood.scene, &flood.scene.folder.network);
    let liars = scene.spec.with(Conduct::Dark);
    ensure!(liars.len() == network.faults(), "give --faulty f:dark");

    let feed = Arc::<Mutex<Feed>>::default();
    let mut tasks = JoinSet::new();
    for &id in &liars {
        let address = &scene.files.folder()?.peers.validators[usize::from(id)];
        let (listener, flood, feed) = (
            TcpListener::bind(address).await?,
            flood.clone(),
            feed.clone(),
        );
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                connections.spawn(serve(flood.clone(), id, socket, feed.clone()));
            }
        });
    }

    let wallets: Vec<_> = flood.wallets.clone().collect();
    let (mut taken, mut fetched) = (Vec::new(), Vec::new());
    for ((proposer, at), senders) in cuts(&flood, PUT_BY).zip(wallets.chunks_exact(SENDERS)) {
        let victim = flood.honest[usize::from(flood.honest[0] == proposer)];
        let mut honest = flood.honest.clone();
        honest.sort_by_key(|id| *id != victim);
        let (hold_rivals, voters) = honest.split_at(network.faults());

        sleep_until(at - PUT_BY).await;
        let (ours, rivals) = (
            sign(&flood, senders, BASE_DEPTH, 0),
            sign(&flood, senders, 1, 1),
        );
        let (signed, rivals) = (flood.batch(ours.clone()), flood.batch(rivals));
        let planted = flood.show(&rivals, hold_rivals).count();
        let (_, stock) = tokio::join!(planted, prove(&flood, &signed, voters, &liars));

        sleep_until(at - SPENT).await;
        let (delivered, listed) = stock.split_at(stock.len() / 2);
        {
            let feed = &mut *lock(&feed);
            (feed.victim, feed.start) = (victim, feed.start + feed.listed.len() as u64);
            feed.listed = listed.iter().map(|entry| entry.id(network)).collect();
            feed.entries = (feed.listed.iter().copied().zip(listed.iter().cloned())).collect();
        }
        taken.push(deliver(&flood, victim, delivered.to_vec()).await);
        sleep_until(at + SPENT).await;
        fetched.push(std::mem::take(&mut lock(&feed).fetched));
        record(
            &flood,
            &ours,
            release(&flood, signed.batch, &stock, voters[0]).await,
        );
    }
    flood.run_to_the_end(tasks).await;
    Ok(json!({ "receipts_by_turn": taken, "fetched_by_turn": fetched }))
}

/// Has all of a `stock` of receipts from `batch` settle, so that the checker knows what the ledgers must hold. Returns whether `voter` took it.
async fn release(flood: &Flood, batch: Arc<Batch>, stock: &[Entry], voter: ValidatorId) -> bool {
    let Some(Entry::Receipt(run)) = stock.first() else {
        return false;
    };
    let (mut certificate, network) = (
        run.receipt().certificate.clone(),
        &flood.scene.folder.network,
    );
    let lies = certificate.votes.iter_mut();
    for vote in lies.filter(|vote| !flood.honest.contains(&vote.voter)) {
        let key = flood.scene.spec.key(Node::Validator(vote.voter)).key();
        *vote = Vote::new(network, vote.voter, &key, &batch.header(), Vec::new());
    }
    deliver(flood, voter, vec![Entry::Batch(batch, certificate)]).await > 0
}

/// Plays the `liar`'s feed to whoever has dialled. It answers nothing else.
async fn serve(
    flood: Arc<Flood>,
    liar: ValidatorId,
    socket: TcpStream,
    feed: Arc<Mutex<Feed>>,
) -> Result<()> {
    let key_of = |id| flood.scene.spec.key(Node::Validator(id)).key();
    let mut connection = Acceptor::new(&key_of(liar)).accept(socket).await?;
    let is_caller = |&id: &ValidatorId| key_of(id).address() == connection.key;
    let caller = flood.honest.iter().copied().find(is_caller);
    loop {
        let bytes = connection.reader.next().await?;
        let Ok(RequestFrame { id, request }) = decode(&bytes) else {
            continue;
        };
        let reply = lock(&feed).answer(caller, request);
        if let Some(reply) = reply {
            let frame = Frame::new(&ReplyFrame { id, reply });
            connection.writer.write(&[frame]).await?;
        }
    }
}

impl Feed {
    fn answer(&mut self, caller: Option<ValidatorId>, request: Request) -> Option<Reply> {
        match request {
            Request::Follow { from, .. } => {
                let shown = match caller == Some(self.victim) {
                    true => &self.listed[..],
                    false => &[],
                };
                let listed = (self.start..).zip(shown.iter().copied().map(Listing::Id));
                let later = listed.filter(|(index, _)| *index >= from.index);
                let entries: Vec<_> = later.take(MAX_PAGE).collect();
                let index = entries.last().map_or(from.index, |(index, _)| index + 1);
                Some(Reply::Page(Box::new(Page {
                    entries,
                    until: Position { index, ..from },
                    needs: 0,
                    checkpoint: None,
                    end: None,
                })))
            }
            Request::Fetch(ids) => {
                let held = ids.iter().filter_map(|id| self.entries.get(id).cloned());
                let entries: Vec<_> = held.collect();
                self.fetched += entries.len();
                Some(Reply::Entries(entries))
            }
            _ => None,
        }
    }
}
