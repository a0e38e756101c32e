//! A validator's rules.
//!
//! This file routes each input to the module that holds its rule:
//!
//! | Module | Rule | Promises |
//! |---|---|---|
//! | `vote` | Lock one transfer per slot, and sign once per batch. | P1, P3 |
//! | `outbox` | Say nothing that the disk does not hold. | P2 |
//! | `settle` | Apply what is certified, in its account's order, never below zero. | P4, P7 |
//! | `finish` | Get stuck transfers certified without their senders. | P6 |
//! | `read` | Finish, then meet. | P8 |
//! | `follow` | Follow every peer's feed, and trust none. | P5, P9 |
//! | `rejoin` | Fence, then vote. | P10 |
//! | `checkpoint` | Sign only states that contain all those signed before. | P2, P9 |
//! | `turns` | The best cut wins, so liars waste only their own turns. | |
//!
//! `driver` says what a process or a simulator must do to run one.

mod batches;
mod build;
mod checkpoint;
mod contests;
mod driver;
mod duty;
mod feed;
mod finish;
mod follow;
mod forgotten;
mod history;
mod index;
mod install;
mod job;
mod ledger;
mod locks;
mod lookup;
mod outbox;
mod outlines;
mod overdue;
mod parked;
mod post;
mod read;
mod recent;
mod record;
mod rejoin;
mod relays;
mod restore;
mod settle;
mod showing;
mod sift;
mod source;
mod stakes;
mod turns;
mod vote;
mod waits;

pub use driver::{
    Audience, Caller, Connection, Disk, Effect, Event, Input, Machine, Room, Source, TICK,
};
pub use follow::poll_interval;
pub use job::{Done, Job};
pub use locks::Lock;
pub use parked::PARKED_BYTES;
pub use record::{Base, Record, Standing};
pub use restore::{Damaged, Identity, Restore};

use crate::Time;
use job::Outcome;
use lantern_protocol::{
    Account, Address, Equivocation, Millis, Network, Position, Read, SecretKey, Signed, Slot,
    Statement, ValidatorId,
    wire::{Answer, Ask, Look, MAX_PAGE, Phase, Rejection, Reply, Request, Status},
};
use lookup::{Lookup, Stretch};
use post::Return;
use read::Wanted;
use std::sync::Arc;

/// Keyed at each start, so that nobody can choose keys that collide, and a simulation still repeats.
type Hasher = ahash::RandomState;
type Map<K, V> = hashbrown::HashMap<K, V, Hasher>;

/// Records that nothing waits for are synced this long after the last sync, so that peers can follow them.
const SYNC: Millis = 25;

/// A validator's own queue excuses what is missing for this long at most, or a flood could stop it catching up.
const MAX_QUEUE: Millis = 3_000;

/// One validator. Build it with [`Restore`], and drive it as a [`Machine`].
#[derive(Debug)]
pub struct Validator {
    network: Arc<Network>,
    me: ValidatorId,
    key: SecretKey,
    hasher: Hasher,
    now: Time,
    /// How long gateways' messages wait for it.
    queue_ms: Millis,

    ledger: ledger::Ledger,
    stake_addresses: stakes::StakeAddresses,
    locks: locks::Locks,
    forgotten: forgotten::Forgotten,
    parked: parked::Parked,
    contested: Map<Address, Equivocation>,
    /// The proofs that have been added to `contested` since the last tick.
    unlogged_proofs: Vec<Equivocation>,
    history: history::History,
    batches: batches::Batches,
    recent: recent::Recent,
    outlines: outlines::Outlines,

    feed: feed::Feed,
    follower: follow::Follower,
    finisher: finish::Finisher,
    reads: Vec<read::Reading>,
    waits: waits::Waits,
    showing: showing::Showing,

    standing: Standing,
    rejoin: Option<rejoin::Rejoin>,
    /// The index of the record that says it has joined.
    joined_at: u64,
    replaying: bool,

    base: Option<Base>,
    room: Room,
    turns: turns::Turns,
    checkpointer: checkpoint::Checkpointer,
    installer: Option<install::Installer>,

    post: post::Post,
    outbox: outbox::Outbox,
    synced_at: Millis,
}

impl Machine for Validator {
    fn handle(&mut self, now: Time, input: Input) {
        assert!(
            now.steady >= self.now.steady,
            "the steady clock never goes back"
        );
        self.now = now;
        match input {
            Input::Ask(caller, _) if self.outbox.is_full_for(caller.source) => {}
            Input::Ask(Caller { connection, source }, ask) => {
                let Ask { id, request } = ask.into_inner();
                self.on_ask(
                    Return {
                        connection,
                        source,
                        id,
                        letter: None,
                    },
                    source.validator(),
                    request,
                );
            }
            Input::Answer(peer, answer) => {
                self.post.hear(peer, now.steady);
                self.on_answer(peer, answer.into_inner());
            }
            Input::Synced(index) => {
                self.synced_at = now.steady;
                self.outbox.on_synced(index);
            }
            Input::Pruned(first) => self.feed.on_pruned(first),
            Input::Room(room) => self.room = room,
            Input::Queue(wait) => self.queue_ms = wait.min(MAX_QUEUE),
            Input::Done(Done(outcome)) => self.on_done(outcome),
            Input::Tick => self.tick(),
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.outbox.poll()
    }

    fn validator(&self) -> &Validator {
        self
    }
}

impl Validator {
    fn on_ask(&mut self, to: Return, peer: Option<ValidatorId>, request: Request) {
        let peer = peer.filter(|peer| *peer != self.me);
        if let Err(rejection) = self
            .admit(&request, peer)
            .and_then(|()| self.serve(to, peer, request))
        {
            self.reply_at_once(to, Reply::Rejected(rejection));
        }
    }

    /// Who may ask what, and when. Until it has caught up, a validator neither votes nor answers (P10).
    fn admit(&self, request: &Request, peer: Option<ValidatorId>) -> Result<(), Rejection> {
        use Request as R;
        let is_for_peers = matches!(
            request,
            R::Report { .. } | R::Finish(_) | R::Proofs(_) | R::Propose(_) | R::Endorse(_)
        );
        let is_ready = match request {
            R::Status | R::Relay(_) | R::Letter(_) | R::Padding(_) | R::Vouch(_) => true,
            // What these carry proves itself.
            R::Certify(_) | R::Checkpoint | R::Blob(_) => true,
            // If joining validators did not answer these, a whole cluster that restarts would deadlock.
            R::Follow { .. } | R::Fetch(_) | R::Report { fence: false, .. } => {
                self.phase() != Phase::Recovering
            }
            _ => self.phase() == Phase::Voting,
        };
        if is_for_peers && peer.is_none() {
            return Err(Rejection::Forbidden);
        }
        is_ready.then_some(()).ok_or(Rejection::NotReady)
    }

    fn serve(
        &mut self,
        to: Return,
        peer: Option<ValidatorId>,
        request: Request,
    ) -> Result<(), Rejection> {
        match request {
            Request::Vote(signed) => {
                let (vote, refusals) = self.vote(&signed)?;
                self.reply(
                    to,
                    Reply::Vote {
                        header: signed.batch.header(),
                        vote,
                        refusals,
                    },
                );
            }
            Request::Certify(certificate) => self.on_certificate(certificate),
            Request::Deliver(entry) => {
                let delivery = self.deliver(to.source, entry)?;
                self.reply(to, Reply::Delivered(delivery));
            }
            Request::Receipt(slot) => {
                self.look_up(to, Lookup::Receipt(slot, self.record_of(slot)?))
            }
            Request::Look(address) => {
                let locks = self.locks.of(&address).map_or(0, |locked| locked.len());
                self.showing.charge(self.now.steady, to.source, locks)?;
                self.reply(to, Reply::Look(Box::new(self.look(&address))));
            }
            Request::Read(read) => self.on_read(to, read, Wanted::Mark),
            Request::Meet(marks) => self.on_meet(to, marks),
            Request::Undecided(query, after) => self.on_read(
                to,
                Read {
                    queries: vec![query],
                },
                Wanted::List(after),
            ),
            Request::Payments { accounts, from } => {
                self.look_up(to, Lookup::Payments(accounts, self.stretch(from)))
            }
            Request::Notices { recipients, from } => self.look_up(
                to,
                Lookup::Notices(recipients, self.hasher.clone(), self.stretch(from)),
            ),
            Request::Export(from) => self.look_up(to, Lookup::Export(self.stretch(from))),
            Request::Status => self.reply_at_once(to, Reply::Status(self.status())),
            Request::Checkpoint => {
                self.reply_at_once(
                    to,
                    Reply::Checkpoint(self.base.as_ref().map(|base| base.checkpoint.clone())),
                );
            }
            Request::Blob(name) => self
                .outbox
                .at_once(Effect::Job(Job::lookup(to, Lookup::Blob(name)))),
            Request::Relay(reaches) => self.post.relays.offer(to, reaches, self.now.steady),
            Request::Letter(letter) => self.on_letter(to, letter),
            Request::Follow { from, checkpoint } => self.on_follow(to, from, checkpoint),
            Request::Fetch(ids) => self.on_fetch(to, &ids),
            Request::Report {
                through,
                fence,
                after,
            } => {
                self.on_report_request(
                    to,
                    peer.ok_or(Rejection::Forbidden)?,
                    through,
                    fence,
                    after,
                );
            }
            Request::Finish(signed) => self.on_finish(peer.ok_or(Rejection::Forbidden)?, &signed),
            Request::Proofs(proofs) => proofs
                .into_iter()
                .for_each(|proof| _ = self.learn_equivocation(proof)),
            Request::Propose(cut) => self.on_cut(cut),
            Request::Endorse(endorsement) => self.on_endorsement(endorsement),
            // These have done their work by the time that they get here.
            Request::Padding(_) | Request::Vouch(_) => {}
        }
        Ok(())
    }

    fn on_answer(&mut self, peer: ValidatorId, Answer { id, reply }: Answer) {
        match reply {
            Reply::Vote {
                header,
                vote,
                refusals,
            } => {
                self.on_refusals(&header, &refusals);
                self.on_vote(header, vote);
            }
            Reply::Page(page) => self.on_page(peer, id, *page),
            Reply::Entries(entries) => self.on_entries(peer, id, entries),
            Reply::Report(report) => self.on_report(peer, id, report),
            Reply::Blob(bytes) => self.on_blob(peer, id, Some(bytes)),
            Reply::Rejected(_) => self.on_blob(peer, id, None),
            // A validator asks for nothing else.
            _ => {}
        }
    }

    fn on_done(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Nothing => {}
            Outcome::Reply(to, reply) => self.reply_at_once(to, reply),
            Outcome::Built(time, built) => self.on_built(time, built),
            Outcome::Stored(peer, name, stored) => self.on_stored(peer, name, stored),
            Outcome::Sifted(sifted) => self.on_sifted(sifted),
            Outcome::Adopted(base) => self.on_adopted(base),
            Outcome::Installed => self.on_installed(),
        }
    }

    fn tick(&mut self) {
        let now = self.now.steady;
        for slot in self.batches.forget(now) {
            if self.locks.has(slot) {
                self.make_overdue(slot.sender);
            }
        }
        let lately = now.saturating_sub(2 * self.cut_margin() + self.cut_lag());
        self.recent.forget_before(lately);
        self.outlines.forget_before(lately);
        self.showing.forget_idle(now);
        self.follow();
        self.rejoin();
        if self.phase() == Phase::Voting {
            self.finish();
            self.do_duty();
            self.serve_reads();
            self.checkpoint();
        }
        self.install();
        self.log_new_proofs();
        if now >= self.synced_at + SYNC {
            self.synced_at = now;
            self.outbox.sync();
        }
    }

    /// It has handled what gateways had sent it by this time. Anything later may be in its own queue, and to
    /// fetch or finish that would take the time that the queue needs. But until it votes it keeps no batch,
    /// so its queue will settle nothing.
    fn heard_until(&self) -> Millis {
        self.now
            .steady
            .saturating_sub(if self.phase() == Phase::Voting {
                self.queue_ms
            } else {
                0
            })
    }

    /// Starts a job once the records that it may read, or rely on, are durable.
    fn start_job(&mut self, job: Job) {
        self.outbox.after_sync(Effect::Job(job));
    }

    fn look_up(&mut self, to: Return, lookup: Lookup) {
        self.start_job(Job::lookup(to, lookup));
    }

    fn record_of(&self, slot: Slot) -> Result<u64, Rejection> {
        if slot.sequence >= self.ledger.next(&slot.sender) {
            return Err(Rejection::Unsettled);
        }
        self.history.record(slot).ok_or(Rejection::NotKept)
    }

    fn stretch(&self, cursor: Position) -> Stretch {
        let end = self.position();
        let from = if cursor.incarnation == end.incarnation {
            cursor.index.min(end.index)
        } else {
            0
        };
        let gap = self
            .base
            .as_ref()
            .is_some_and(|base| base.installed.is_after(from));

        let at_hand = self.recent.since(from);
        let listed = self.feed.indexes_from(from).map(|indexes| {
            let entry = |index| (index, at_hand.get(&index).map(|&entry| entry.clone()));
            indexes.take(MAX_PAGE + 1).map(entry).collect()
        });
        Stretch {
            from,
            end,
            gap,
            listed,
        }
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(&self.network, self.me, &self.key, statement)
    }

    fn position(&self) -> Position {
        Position {
            incarnation: self.standing.incarnation,
            index: self.outbox.end(),
        }
    }

    fn others(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let me = self.me;
        self.network.validators().filter(move |peer| *peer != me)
    }

    /// One account, with its locks and its proof.
    pub fn look(&self, address: &Address) -> Look {
        let locks = self
            .locks
            .of(address)
            .into_iter()
            .flat_map(|locked| locked.iter());
        Look {
            account: self.ledger.get(address).copied(),
            depth: self.depth(address),
            locks: locks.map(|lock| lock.signed).collect(),
            proof: self.contested.get(address).copied(),
        }
    }

    /// Every account, in no particular order.
    pub fn accounts(&self) -> impl Iterator<Item = &Account> {
        (0..ledger::SHARDS)
            .flat_map(|shard| self.ledger.shard(shard))
            .flatten()
    }

    /// One part of [`Self::accounts`], by a number from zero up, for a driver that must not stop for all.
    pub fn shard(&self, shard: usize) -> Option<Vec<Account>> {
        (shard < ledger::SHARDS).then(|| self.ledger.shard(shard).flatten().copied().collect())
    }

    /// The checkpoint that its log is replayed on, and how far the log may be pruned.
    pub fn base(&self) -> Option<&Base> {
        self.base.as_ref()
    }

    /// How things stand.
    pub fn status(&self) -> Status {
        Status {
            phase: self.phase(),
            clock: self.now.wall,
            position: Position {
                index: self.outbox.synced(),
                ..self.position()
            },
            settled: self.ledger.transfers(),
            accounts: self.ledger.len(),
            locked: self.locks.len() as u64,
            lock_bytes: self.lasting_bytes(),
            parked: self.parked.len(),
            contested: self.contested.len() as u64,
            checkpoint: self.checkpoint_transfers(),
            fetching: self.installer.as_ref().map(install::Installer::progress),
            peers: self
                .others()
                .filter(|peer| self.post.reaches(*peer, self.now.steady))
                .count() as u16,
            queue_ms: self.queue_ms,
        }
    }
}
