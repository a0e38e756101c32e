//! Attackers with a stock of certificates, who try to keep every checkpoint from being made.
//!
//! The liars vote for nothing and sign no state, so a checkpoint takes every honest validator. Turns are the usual 30 s.
//!
//! A liar with a stock of receipts succeeds until it is shunned. That is bug L2: see `journal/bugs/L2-spoiled-turns.md`.

mod bursts;
mod filling;
mod shunning;

use lantern_protocol::{
    Batch, Certificate, Digest, Entry, EntryId, Listing, MAX_BATCH, Millis, Parameters, Position,
    Shortfall, SignedTransfer, Transfer, ValidatorId, Vote,
    wire::{MAX_PAGE, Page, Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_sim::{Cluster, Conditions, Founding};
use lantern_validator_rules::{Effect, Event, Input, Machine, Time, Validator};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

const TURN: Millis = 30_000;
/// So many turns in a row may not all fail.
const MOST: usize = 6;
const WALLETS: usize = 3_000;

/// The logs of a scene with many padded batches take up to a gigabyte, so only one such is played at a time.
fn take_the_stage() -> MutexGuard<'static, ()> {
    static STAGE: Mutex<()> = Mutex::new(());
    STAGE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What each liar lists for each honest validator, and has yet to send.
type Feeds = Arc<Mutex<BTreeMap<(ValidatorId, ValidatorId), Feed>>>;

#[derive(Default)]
struct Feed {
    /// Where the peer's cursor stood when the liar took over.
    first: Option<u64>,
    listed: Vec<Listing>,
    unsent: BTreeMap<EntryId, Entry>,
}

/// Shows each peer a feed of its own, and is otherwise dark.
struct Feeder {
    inner: Box<dyn Machine>,
    me: ValidatorId,
    feeds: Feeds,
    said: VecDeque<Effect>,
}

impl Machine for Feeder {
    fn handle(&mut self, _: Time, input: Input) {
        let Input::Request(caller, ask) = input else {
            return;
        };
        let (RequestFrame { id, request }, Some(peer)) =
            (ask.into_inner(), caller.source.validator())
        else {
            return;
        };
        let mut feeds = self.feeds.lock().unwrap();
        let feed = feeds.entry((self.me, peer)).or_default();
        let reply = match request {
            Request::Follow { from, .. } => {
                let first = *feed.first.get_or_insert(from.index);
                let listed = (first..).zip(feed.listed.iter().cloned());
                let entries: Vec<_> = listed
                    .skip(from.index.saturating_sub(first) as usize)
                    .take(MAX_PAGE)
                    .collect();
                let index = from.index.max(first) + entries.len() as u64;
                Reply::Page(Box::new(Page {
                    entries,
                    until: Position { index, ..from },
                    needs: 0,
                    checkpoint: None,
                    end: None,
                }))
            }
            Request::Fetch(ids) => {
                let held = ids.iter().filter_map(|id| feed.unsent.get(id).cloned());
                let mut room = 4 * MAX_BATCH;
                let fits = |entry: &Entry| {
                    let had_room = room > 0;
                    room = room.saturating_sub(entry.transfers().len().next_power_of_two());
                    had_room
                };
                Reply::Entries(held.take_while(fits).collect())
            }
            _ => return,
        };
        (self.said).push_back(Effect::Reply(caller.connection, ReplyFrame { id, reply }));
    }

    fn poll(&mut self) -> Option<Effect> {
        self.said.pop_front()
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

struct Scene {
    cluster: Cluster,
    honest: Vec<ValidatorId>,
    liars: Vec<ValidatorId>,
    feeds: Feeds,
    /// Transfers of two accounts with no money, which every validator refuses.
    padding: Vec<SignedTransfer>,
    /// The first wallet that the attackers have not used.
    unused: usize,
}

impl Scene {
    fn new(validators: usize) -> Self {
        Self::with_liars(validators, (validators - 1) / 3)
    }

    fn with_liars(validators: usize, liars: usize) -> Self {
        let parameters = Parameters {
            checkpoint_turn_ms: TURN,
            checkpoint_bytes: 1_000,
            reserve: 1,
            ..Parameters::default()
        };
        let mut balances = vec![100; WALLETS];
        balances[1..3].fill(0);
        let founding = Founding::new(validators, &balances, parameters);
        let mut cluster = Cluster::stopped(founding, Conditions::default(), 0).started();
        cluster.conditions.tick = 50;

        let is_honest = |id: &ValidatorId| usize::from(*id) < validators - liars;
        let (honest, liars): (Vec<_>, Vec<_>) = cluster.validators().partition(is_honest);
        let feeds = Feeds::default();
        for &me in &liars {
            let feeds = feeds.clone();
            let said = VecDeque::new();
            cluster.wrap(me, |inner| {
                Box::new(Feeder {
                    inner,
                    me,
                    feeds,
                    said,
                })
            });
        }

        let pad = |at: u64| (cluster.founding).transfer(1 + at as usize % 2, 1 + at / 2, 0, 1);
        let padding = (0..MAX_BATCH as u64 - 512).map(pad).collect();
        Self {
            cluster,
            honest,
            liars,
            feeds,
            padding,
            unused: 3,
        }
    }

    /// One padded batch, in which 16 senders have runs of 16 that nobody can finish. Returns its certificate in 256 parts.
    fn put_by_in_parts(&mut self) -> (Arc<Batch>, Vec<Certificate>) {
        let founding = self.cluster.founding.clone();
        let senders = self.unused..self.unused + 16;
        self.unused = senders.end;
        let runs = |length: u64, amount| -> Vec<_> {
            let run = |sender| (0..length).map(move |at| (sender, at));
            let slots = senders.clone().flat_map(run);
            slots
                .map(|(sender, at)| founding.transfer(sender, at, sender, amount))
                .collect()
        };

        let latency = std::mem::replace(&mut self.cluster.conditions.latency, 1);
        let (voters, others) = self.honest.split_at(self.liars.len() + 1);
        let rivals = self.cluster.batch(&runs(1, 2));
        let padded = (self.cluster).batch(&[&runs(16, 1)[..], &self.padding].concat());
        let client = self.cluster.add_client();
        (self.cluster).tell(client, others.iter().copied(), Request::Vote(rivals));
        let whole = self.cluster.collect(&padded, voters, &[]);
        self.cluster.conditions.latency = latency;

        let runs: Vec<_> = padded.batch.runs().zip(0..).collect();
        let mut parts = Vec::new();
        for (_, chosen) in runs.iter().filter(|(leaves, _)| leaves.len() == 16) {
            for length in 1..=16 {
                let short = |(_, run): &(_, u16)| Shortfall {
                    run: *run,
                    accepted: if run == chosen { length } else { 0 },
                };
                let shortfalls = runs.iter().map(short).filter(|short| short.accepted < 16);
                let mut part = whole.clone();
                part.votes.extend(self.liars.iter().map(|&liar| {
                    let key = &founding.keys[usize::from(liar)];
                    let shortfalls = shortfalls.clone().collect();
                    Vote::new(&founding.network, liar, key, &part.header, shortfalls)
                }));
                parts.push(part);
            }
        }
        (padded.batch, parts)
    }

    fn padded(&self, transfer: Transfer) -> Vec<Transfer> {
        let padding = self.padding.iter().map(|signed| signed.transfer);
        let mut transfers: Vec<_> = padding.chain([transfer]).collect();
        transfers.sort_by_key(|transfer| (transfer.sender, transfer.sequence));
        transfers
    }

    /// A padded batch that certifies one transfer. Its votes are signed here, in the voters' names.
    fn take_from_stock(&mut self) -> Entry {
        let founding = &self.cluster.founding;
        let sender = founding.address(self.unused);
        self.unused += 1;
        let transfers = self.padded(Transfer {
            sender,
            sequence: 0,
            ..self.padding[0].transfer
        });
        let batch = Batch::new(1, transfers, Digest::default()).unwrap();

        let refused = batch.runs().zip(0..).filter(|(leaves, _)| leaves.len() > 1);
        let shortfalls: Vec<_> = refused
            .map(|(_, run)| Shortfall { run, accepted: 0 })
            .collect();
        let header = batch.header();
        let vote = |&id: &ValidatorId| {
            let key = &founding.keys[usize::from(id)];
            Vote::new(&founding.network, id, key, &header, shortfalls.clone())
        };
        let votes = self.honest.iter().map(vote).collect();
        Entry::Batch(Arc::new(batch), Certificate { header, votes })
    }

    /// Sees that each liar lists `count` entries for each of the `victims`, which no other has been shown.
    fn top_up_feeds(&mut self, victims: &[ValidatorId], count: usize) {
        let feeds = self.feeds.clone();
        for (&(_, peer), feed) in feeds.lock().unwrap().iter_mut() {
            if !victims.contains(&peer) {
                continue;
            }
            let validator = self.cluster.validator(peer);
            feed.unsent.retain(|_, entry| {
                let leaf = entry.certified(&self.cluster.founding.network)[0].start;
                let account = validator.look(&entry.transfers()[leaf].sender).account;
                account.unwrap().next == 0
            });
            while feed.unsent.len() < count {
                let entry = self.take_from_stock();
                let listing = entry.listing(&self.cluster.founding.network);
                feed.unsent.insert(listing.id(), entry);
                feed.listed.push(listing);
            }
        }
    }

    /// The first honest validator that may propose in the next turn.
    fn proposer(&self) -> Option<ValidatorId> {
        let turn = self.wall().next_multiple_of(TURN);
        let proposers = (0..3).map(|at| self.cluster.founding.network.proposer(turn + at * 1_000));
        let mut proposers = proposers.map(|proposer| proposer.unwrap().0);
        proposers.find(|id| self.honest.contains(id))
    }

    /// An honest signer that is not the next to propose.
    fn signer(&self) -> ValidatorId {
        self.honest[usize::from(self.proposer() == Some(self.honest[0]))]
    }

    fn wall(&self) -> Millis {
        self.cluster.time(self.cluster.client()).wall
    }

    /// Plays turns, and calls `attack` each second with the seconds left until the next cut. A turn is marked `.` if it gave
    /// every honest validator a checkpoint, else `P` if votes had stopped, else `!`. No `most` in a row may fail.
    fn play(mut self, most: usize, mut attack: impl FnMut(&mut Self, u64)) {
        self.cluster.conditions.latency = 300;
        let made = |scene: &Self| -> Vec<_> {
            let made = |&id| scene.cluster.count(id, Event::Checkpointed);
            scene.honest.iter().map(made).collect()
        };

        let mut marks = String::new();
        let start = self.wall() / TURN * TURN + TURN / 2;
        self.cluster.run(start - self.wall());
        for turn in 0..2 * most as u64 {
            let before = made(&self);
            for second in 0..TURN / 1_000 {
                if second == 0 {
                    // Honest payments, which make a checkpoint due. Validators finish them.
                    let next = self.cluster.account(0, 0).next;
                    let pay = |at| self.cluster.founding.transfer(0, next + at, 0, 1);
                    let batch = self.cluster.batch(&(0..16).map(pay).collect::<Vec<_>>());
                    let client = self.cluster.client();
                    (self.cluster).tell(client, self.honest.clone(), Request::Vote(batch));
                }
                let left = (TURN - self.wall() % TURN).div_ceil(1_000);
                attack(&mut self, left);
                let until = start + turn * TURN + (second + 1) * 1_000;
                self.cluster.run(until.saturating_sub(self.wall()));
            }

            let is_made = made(&self).iter().zip(before).all(|(now, was)| *now > was);
            let is_paused = self.cluster.validator(0).rejects_batches().is_some();
            marks.push(match (is_made, is_paused) {
                (true, _) => '.',
                (false, true) => 'P',
                (false, false) => '!',
            });
            let failed = marks.len() - marks.rfind('.').map_or(0, |at| at + 1);
            assert!(failed < most, "no checkpoint in {most} turns: {marks}");
        }
        assert_eq!(self.cluster.violations(), [""; 0]);
        println!("{marks}");
    }
}

#[test]
fn with_no_attack_nearly_every_turn_succeeds() {
    Scene::new(4).play(3, |_, _| {});
}

/// Eight seconds before each cut, one signer is given a padded batch's certificate in parts.
#[test]
fn a_certificate_delivered_in_parts_stops_no_checkpoints() {
    deliver_in_parts(Scene::new(4));
}

fn deliver_in_parts(mut scene: Scene) {
    let mut stock: Vec<_> = (0..12).map(|_| scene.put_by_in_parts()).collect();
    scene.play(MOST, |scene, left| {
        if left == 8
            && let Some((batch, parts)) = stock.pop()
        {
            let (client, signer) = (scene.cluster.client(), scene.signer());
            for part in parts {
                let entry = Entry::Batch(batch.clone(), part);
                scene
                    .cluster
                    .tell(client, [signer], Request::Deliver(entry));
            }
        }
    });
}

fn deliver_padded_batches(scene: Scene) {
    scene.play(MOST, |scene, left| {
        for _ in 0..if left == 4 { 40 } else { 0 } {
            let (client, signer) = (scene.cluster.client(), scene.signer());
            let entry = scene.take_from_stock();
            (scene.cluster).tell(client, [signer], Request::Deliver(entry));
        }
    });
}

/// Bug L2. Shortly before each cut, the liar has a feed of padded batches for one signer.
#[test]
fn a_liars_feed_of_padded_batches_stops_no_checkpoints() {
    let _stage = take_the_stage();
    feed_padded_batches(Scene::new(4));
}

fn feed_padded_batches(scene: Scene) {
    scene.play(MOST, |scene, left| {
        if left == 8 {
            scene.top_up_feeds(&[scene.signer()], 60);
        }
    });
}

/// No stock: a listed gateway gets votes just before each cut, and shows the parts to one voter.
#[test]
fn a_gateway_that_shows_fresh_votes_in_parts_stops_no_checkpoints() {
    show_fresh_votes_in_parts(Scene::new(4));
}

fn show_fresh_votes_in_parts(mut scene: Scene) {
    let client = scene.cluster.add_client();
    scene.cluster.list(client);
    scene.play(MOST, |scene, left| {
        if left == 8 && scene.cluster.validator(0).rejects_batches().is_none() {
            let signer = scene.signer();
            if scene.cluster.validator(1).rejects_batches().is_none() {
                for part in scene.put_by_in_parts().1 {
                    scene.cluster.tell(client, [signer], Request::Certify(part));
                }
            }
        }
    });
}

/// Bug L2.
#[test]
fn padded_batches_stop_no_checkpoints() {
    let _stage = take_the_stage();
    deliver_padded_batches(Scene::new(4));
}
