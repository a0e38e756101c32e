//! A validator that is just real enough: sequences, balances, locks and a feed.

use lantern_protocol::{wire::*, *};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub const OPENING_BALANCE: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Honest,
    /// Its link stays up, and it says nothing.
    Dark,
    /// Sheds every batch, and every delivery.
    Busy,
    /// It can expand no batch.
    Forgetful,
    /// Has just started, and cannot vote until it hears from its peers.
    Joining,
    /// Accepts one transfer of each run, and says that the sender has no more depth.
    Shallow,
    /// Refuses about half of all runs, for invented reasons.
    Refuser,
    /// Says that every slot is settled.
    Settler,
    /// Refuses every fourth run.
    Nibbler,
    /// Answers with a true vote on another batch.
    WrongBatch,
    SignsAnything,
    /// Shows no payments in its feed.
    Censor,
    /// Says on every page of its feed that it has skipped something.
    CriesGap,
    /// Ignores requests for receipts.
    Hoarder,
    /// Says that every unsettled slot is undecided.
    Undecided,
    /// Takes no certificates.
    Deaf,
    /// Signs no barrier that can be reached, and no result. Says that it waits for nothing.
    Stalling,
    /// Signs no barrier that can be reached, and no result. Says that it waits for about half of the queries, chosen at random.
    Splitting,
    /// Accepts only runs that begin with [`ACCOMPLICES_AMOUNT`], and says nothing of a batch that has none.
    Selective,
}

pub const ACCOMPLICES_AMOUNT: u64 = 666;

/// The signers of the barriers that can be reached, each with the queries that it still waits for.
type Reached = BTreeMap<ValidatorId, Vec<u16>>;

pub struct Scripted {
    pub role: Role,
    /// Whether it votes again for what it has settled, and whether it keeps receipts.
    pub remembers: bool,
    pub keeps: bool,
    /// Whether it ever finishes a read.
    pub reads_out: bool,
    /// The longest run that it accepts.
    pub depth: u16,
    /// How long it says that its queue is.
    pub queue_ms: Millis,
    /// What it says that the time is. If this is zero, it says the true time.
    pub clock: Millis,
    /// What else its status says.
    pub phase: Phase,
    pub locked: u64,
    pub peers: u16,
    /// An account whose locks never settle here, so that no read of it gets a barrier.
    pub waits_for: Option<Address>,
    pub also_waits_for: BTreeSet<Address>,
    /// Accounts whose information is long, each with the milliseconds of its allowance that one answer takes.
    pub long: BTreeMap<Address, Millis>,
    /// The world's time, and until when that allowance is spent.
    pub now: Millis,
    spent_until: Millis,
    /// Whether it refuses every undecided list, as when the allowance for long answers is used up.
    pub refuses_lists: bool,
    /// Receipts that it adds to every page of payments.
    pub stuffing: Vec<Bundle>,
    /// Its pages of payments from this index on never arrive.
    pub pages_lost_from: u64,
    /// Whether the same goes for all its pages of notices.
    pub loses_notices: bool,
    /// Whether each page of notices also names a payment that was never made.
    pub invents_notices: bool,
    /// Whether it flags its answers to reads as undecided.
    pub is_undecided: bool,
    /// The order in which it settled transfers, and how far it had come at each read of each incarnation.
    places: BTreeMap<Slot, u64>,
    read_places: BTreeMap<(Millis, Digest), u64>,
    incarnation: Millis,
    pub key: SecretKey,
    /// The ends of the incarnations that its feed has outlived.
    former: Vec<Position>,
    /// How much of its feed it got as a checkpoint.
    installed: u64,
    id: ValidatorId,
    network: Arc<Network>,
    accounts: BTreeMap<Address, Account>,
    signed: BTreeMap<Slot, SignedTransfer>,
    batches: BTreeMap<Header, Arc<Batch>>,
    feed: Vec<(Arc<Batch>, Certificate)>,
    reads: BTreeMap<u64, (Read, Reached)>,
}

/// A copy of a validator's disk.
pub struct Disk {
    former: Vec<Position>,
    feed: Vec<(Arc<Batch>, Certificate)>,
    installed: u64,
}

pub fn validator_key(id: ValidatorId) -> SecretKey {
    SecretKey::from_public_seed(&Digest::of(&[b"validator", &id.to_le_bytes()]).0)
}

impl Scripted {
    pub fn new(network: Arc<Network>, id: ValidatorId) -> Self {
        let (accounts, signed, batches, feed, reads) = Default::default();
        Self {
            role: Role::Honest,
            remembers: true,
            keeps: true,
            reads_out: true,
            depth: MAX_DEPTH,
            queue_ms: 0,
            clock: 0,
            phase: Phase::Voting,
            locked: 0,
            peers: 0,
            waits_for: None,
            also_waits_for: BTreeSet::new(),
            long: BTreeMap::new(),
            now: 0,
            spent_until: 0,
            refuses_lists: false,
            stuffing: Vec::new(),
            pages_lost_from: u64::MAX,
            loses_notices: false,
            invents_notices: false,
            is_undecided: false,
            places: BTreeMap::new(),
            read_places: BTreeMap::new(),
            incarnation: 0,
            key: validator_key(id),
            former: Vec::new(),
            installed: 0,
            id,
            network,
            accounts,
            signed,
            batches,
            feed,
            reads,
        }
    }

    pub fn account(&mut self, address: Address) -> &mut Account {
        self.accounts.entry(address).or_insert(Account {
            address,
            next: 0,
            balance: OPENING_BALANCE,
            debited: 0,
        })
    }

    pub fn answer(&mut self, RequestFrame { id, request }: RequestFrame) -> Option<Reply> {
        let busy = Some(Reply::Rejected(RequestError::Busy));
        let not_ready = Some(Reply::Rejected(RequestError::NotReady));
        match request {
            _ if self.role == Role::Dark => None,
            Request::Vote(_) if self.role == Role::Busy => busy,
            Request::Vote(_) if self.role == Role::Forgetful => {
                Some(Reply::Rejected(RequestError::NotKept))
            }
            _ if !self.may_show(&request) => busy,
            Request::Vote(_) if self.role == Role::Joining => not_ready,
            Request::Vote(batch)
                if self.role == Role::Selective
                    && (batch.batch.transfers().iter())
                        .all(|transfer| transfer.amount != ACCOMPLICES_AMOUNT) =>
            {
                None
            }
            Request::Vote(batch) => Some(self.vote(&batch)),
            Request::Certify(certificate) => self.settle(certificate).and(None),
            Request::Receipt(..) if self.role == Role::Hoarder => None,
            Request::Receipt(slot, _) => Some(self.receipt(slot)),
            Request::Deliver(_) if self.role == Role::Busy => busy,
            Request::Deliver(_) if self.role == Role::Deaf => {
                Some(Reply::Delivered(Delivery::Parked))
            }
            Request::Deliver(_) => Some(Reply::Delivered(Delivery::Settled)),
            Request::Unseen(unseen) if !unseen.lanes => {
                let request = Request::AccountInfo(unseen.account);
                let mut reply = self.answer(RequestFrame { id, request })?;
                if let Reply::AccountInfo(info) = &mut reply {
                    lantern_protocol::wire::Unseen::abridge(&mut info.locks, &unseen.seen);
                }
                Some(reply)
            }
            Request::AccountInfo(address) => {
                let mut account = *self.account(address);
                account.next += if self.role == Role::Refuser {
                    1 << 40
                } else {
                    0
                };
                let locks = self
                    .signed
                    .values()
                    .filter(|lock| lock.transfer.sender == address)
                    .copied()
                    .collect();
                Some(Reply::AccountInfo(Box::new(AccountInfo {
                    account: Some(account),
                    depth: MAX_DEPTH,
                    locks,
                    proof: None,
                })))
            }
            Request::Read(_) | Request::AwaitBarriers(_) | Request::AwaitParts(_) => {
                self.read(id, request)
            }
            Request::Payments { from, .. } if from.index >= self.pages_lost_from => None,
            Request::Payments { accounts, from } => {
                let mut page = self.payments(|recipient| accounts.contains(recipient), from);
                page.bundles.extend(self.stuffing.iter().cloned());
                Some(Reply::Payments(page))
            }
            Request::Notices { .. } if self.loses_notices => None,
            Request::Notices { recipients, from } => {
                let page = self.payments(
                    |recipient| recipients.contains(&Notices::prefix(recipient)),
                    from,
                );
                let inclusions = page.bundles.iter().flat_map(|bundle| &bundle.inclusions);
                let invented = recipients.first().filter(|_| self.invents_notices);
                let notices = inclusions
                    .map(|inclusion| Notice::of(&inclusion.transfer))
                    .chain(invented.map(|&recipient| Notice { recipient, name: 0 }))
                    .collect();
                Some(Reply::Notices(Notices {
                    notices,
                    until: page.until,
                    end: page.end,
                    gap: page.gap,
                }))
            }
            Request::Credits(query) => Some(self.credits(&query)),
            Request::Status => Some(Reply::Status(self.status())),
            _ => None,
        }
    }

    fn status(&self) -> Status {
        Status {
            phase: self.phase,
            clock: match self.clock {
                0 => crate::world::EPOCH + self.now,
                set => set,
            },
            position: self.end(),
            settled: 0,
            accounts: 0,
            locked: self.locked,
            lock_bytes: 0,
            parked: 0,
            contested: 0,
            checkpoint: 0,
            fetching: None,
            peers: self.peers,
            queue_ms: self.queue_ms,
            build: <_>::default(),
        }
    }

    fn read(&mut self, id: u64, request: Request) -> Option<Reply> {
        match request {
            Request::Read(read) => Some(self.round_one(id, read))
                .filter(|reply| matches!(reply, Reply::ReadBarrier(_))),
            Request::AwaitParts(parts) if parts.is_empty() => {
                Some(self.round_one(id, self.reads.get(&id)?.0.clone()))
            }
            Request::AwaitBarriers(_) | Request::AwaitParts(_) if self.withholds_reads() => None,
            Request::AwaitBarriers(barriers) if self.reads_out => self.read_out(
                id,
                barriers
                    .iter()
                    .map(|one| (one.signer, Vec::new()))
                    .collect(),
            ),
            Request::AwaitParts(parts) if self.reads_out => {
                let waiting = |part: Signed<PartBarrier>| (part.signer, part.statement.waiting);
                let is_real =
                    |part: &Signed<PartBarrier>| part.statement.barrier.position.index < u64::MAX;
                self.read_out(id, parts.into_iter().filter(is_real).map(waiting).collect())
            }
            _ => None,
        }
    }

    fn withholds_reads(&self) -> bool {
        matches!(self.role, Role::Stalling | Role::Splitting)
    }

    fn round_one(&mut self, id: u64, read: Read) -> Reply {
        let waiting: Vec<u16> = (read.queries.iter().zip(0..))
            .filter(|(query, _)| self.says_it_waits_for(query))
            .map(|(_, index)| index)
            .collect();
        let mut barrier = ReadBarrier {
            read: read.id(),
            position: self.end(),
            skipped: Vec::new(),
        };
        if self.reads.get(&id).is_none_or(|(known, _)| *known != read) {
            self.reads.insert(id, (read, BTreeMap::new()));
        }
        if self.withholds_reads() {
            barrier.position.index = u64::MAX;
        } else if waiting.is_empty() {
            return Reply::ReadBarrier(self.sign(barrier));
        }
        Reply::PartBarrier(self.sign(PartBarrier { barrier, waiting }))
    }

    fn says_it_waits_for(&self, query: &Query) -> bool {
        match self.role {
            Role::Splitting => Digest::of(&[&query.nonce.0, &self.id.to_le_bytes()]).0[0] < 128,
            _ => {
                Some(query.account) == self.waits_for
                    || self.also_waits_for.contains(&query.account)
            }
        }
    }

    /// Whether its allowance lets it answer about `account`. If so, that is counted.
    fn may_show(&mut self, request: &Request) -> bool {
        let Request::AccountInfo(account) = request else {
            return !(self.refuses_lists && matches!(request, Request::Undecided(..)));
        };
        let Some(cost) = self.long.get(account) else {
            return true;
        };
        let may = self.spent_until <= self.now;
        if may {
            self.spent_until = self.now + cost;
        }
        may
    }

    fn credits(&self, query: &lantern_protocol::CreditsQuery) -> Reply {
        Reply::Credits(self.sign(lantern_protocol::Credits {
            asked: query.id(),
            numbering: Default::default(),
            read: query.roots.iter().find_map(|&root| {
                let place = *self.read_places.get(&(self.incarnation, root))?;
                Some(ReadPlace { root, place })
            }),
            places: Vec::from_iter(query.slots.iter().map(|it| self.places.get(it).copied())),
            committee: self.network.committee().number(),
        }))
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(&self.network, self.id, &self.key, statement)
    }

    /// Loses its disk, and comes back with a checkpoint of all that it had.
    pub fn wipe(&mut self) {
        self.incarnation += 1;
        self.installed = self.feed.len() as u64;
        self.former.clear();
    }

    /// Goes on under a new `key`, which has learnt the same entries.
    pub fn succeed(&mut self, key: SecretKey) {
        self.incarnation = self.network.committee().lowest_life(self.id).into();
        (self.key, self.former) = (key, Vec::new());
    }

    /// Its disk was its predecessor's, so its feed has outlived that `incarnation`.
    pub fn inherit(&mut self, incarnation: Millis) {
        let index = self.end().index;
        self.former.push(Position { incarnation, index });
    }

    /// Begins a new incarnation, on the same disk.
    pub fn reboot(&mut self) {
        self.former.push(self.end());
        self.incarnation += 1;
    }

    /// Reboots on a disk that lacks its `latest` entries, and learns those again in another order.
    pub fn restore(&mut self, latest: u64) {
        let index = self.end().index.saturating_sub(latest).max(self.installed);
        self.feed[index as usize..].reverse();
        self.reboot();
        // The disk is of the first incarnation that reached so far, and knows of no later one.
        let kept = self.former.partition_point(|end| end.index < index);
        self.former.truncate(kept + 1);
        self.former[kept].index = index;
    }

    /// Reboots on the disk that it had before its one [restore](Self::restore). Nothing may have settled since.
    pub fn undo_restore(&mut self, latest: u64) {
        let end = self.end().index;
        self.feed[(end - latest) as usize..].reverse();
        self.former[0].index = end;
        self.incarnation += 1;
    }

    pub fn copy_disk(&self) -> Disk {
        Disk {
            former: [&self.former[..], &[self.end()]].concat(),
            feed: self.feed.clone(),
            installed: self.installed,
        }
    }

    /// Reboots on any disk that it once had, and learns what that lacks in another order.
    pub fn mount(&mut self, disk: &Disk) {
        let held = BTreeSet::from_iter(disk.feed.iter().map(|(_, it)| it.header));
        let all = std::mem::replace(&mut self.feed, disk.feed.clone());
        let lacked = all.into_iter().filter(|(_, it)| !held.contains(&it.header));
        self.feed.extend(lacked.rev());
        (self.former, self.installed) = (disk.former.clone(), disk.installed);
        self.incarnation += 1;
    }

    /// Deletes all of its feed so far.
    pub fn prune(&mut self) {
        self.installed = self.feed.len() as u64;
    }

    /// Deletes all of its feed that lies before `index`.
    pub fn prune_before(&mut self, index: u64) {
        self.installed = index;
    }

    fn end(&self) -> Position {
        Position {
            incarnation: self.incarnation,
            index: self.feed.len() as u64,
        }
    }

    fn vote(&mut self, batch: &SignedBatch) -> Reply {
        let mut header = batch.batch.header();
        self.batches.insert(header, batch.batch.clone());
        let (mut shortfalls, mut refusals) = (Vec::new(), Vec::new());
        for (leaves, run) in batch.batch.runs().zip(0u16..) {
            let dice =
                Digest::of(&[&header.root.0, &run.to_le_bytes(), &self.id.to_le_bytes()]).0[0];
            let refused = match self.role {
                Role::SignsAnything => None,
                Role::Refuser if dice < 128 => {
                    let lies = [
                        VoteRefusal::Settled,
                        VoteRefusal::Unopened,
                        VoteRefusal::Conflict(Box::new(batch.get(0))),
                    ];
                    Some((0, lies[usize::from(dice % 3)].clone()))
                }
                Role::Shallow if leaves.len() > 1 => Some((1, VoteRefusal::TooDeep { depth: 1 })),
                Role::Settler => Some((0, VoteRefusal::Settled)),
                Role::Selective
                    if batch.get(leaves.start).transfer.amount != ACCOMPLICES_AMOUNT =>
                {
                    Some((0, VoteRefusal::Unopened))
                }
                Role::Nibbler if run % 4 == 3 => Some((0, VoteRefusal::Unopened)),
                _ => self.check(leaves.map(|leaf| batch.get(leaf))),
            };
            if let Some((accepted, refusal)) = refused {
                shortfalls.push(Shortfall { run, accepted });
                refusals.push(refusal);
            }
        }
        header.issued += u64::from(self.role == Role::WrongBatch);
        let vote = Vote::new(&self.network, self.id, &self.key, &header, shortfalls);
        Reply::Vote {
            header,
            vote,
            refusals,
        }
    }

    fn check(&mut self, run: impl Iterator<Item = SignedTransfer>) -> Option<(u16, VoteRefusal)> {
        let mut spent = 0;
        for (signed, offset) in run.zip(0..) {
            let Transfer {
                sender,
                sequence,
                amount,
                ..
            } = signed.transfer;
            let Account { next, balance, .. } = *self.account(sender);
            let lock = self.signed.get(&signed.transfer.slot()).copied();
            let follows_an_opening = offset > 0 && self.account(sender).next_slot().opens();
            let refusal = match lock {
                _ if follows_an_opening => VoteRefusal::TooDeep { depth: 1 },
                _ if offset == self.depth => VoteRefusal::TooDeep { depth: self.depth },
                Some(lock)
                    if sequence < next && self.remembers && lock.transfer == signed.transfer =>
                {
                    continue;
                }
                _ if sequence < next => VoteRefusal::Settled,
                _ if offset == 0 && sequence > next => VoteRefusal::Gap { next },
                Some(lock) if lock.transfer != signed.transfer => {
                    VoteRefusal::Conflict(Box::new(lock))
                }
                _ if spent + amount > balance => VoteRefusal::Unfunded {
                    available: balance - spent,
                },
                _ => {
                    spent += amount;
                    self.lock(signed);
                    continue;
                }
            };
            return Some((offset, refusal));
        }
        None
    }

    /// Has it show only `batch`, as if a quorum had voted on that.
    pub fn show_only(&mut self, batch: Batch) {
        let header = batch.header();
        let vote = |id| Vote::new(&self.network, id, &validator_key(id), &header, Vec::new());
        let votes = (0..self.network.quorum() as ValidatorId)
            .map(vote)
            .collect();
        self.feed = vec![(Arc::new(batch), Certificate { header, votes })];
    }

    pub fn locks(&self) -> usize {
        self.signed.len()
    }

    pub fn lock(&mut self, signed: SignedTransfer) {
        self.signed.insert(signed.transfer.slot(), signed);
    }

    fn settle(&mut self, certificate: Certificate) -> Option<()> {
        let batch = self
            .batches
            .get(&certificate.header)
            .filter(|_| self.role != Role::Deaf)?
            .clone();
        for leaf in batch
            .prefixes(&certificate.shortfalls(&self.network.clone()))
            .flatten()
        {
            let Transfer {
                sender,
                sequence,
                recipient,
                amount,
                ..
            } = batch.transfers()[leaf];
            let account = self.account(sender);
            if account.next == sequence && account.balance >= amount {
                (account.next, account.balance) = (sequence + 1, account.balance - amount);
                account.debited += u128::from(amount);
                self.account(recipient).balance += amount;
                let place = self.places.len() as u64 + 1;
                self.places.insert(batch.transfers()[leaf].slot(), place);
            }
        }
        self.feed.push((batch, certificate));
        Some(())
    }

    fn bundles(
        &self,
        from: usize,
        wanted: impl Fn(&Transfer) -> bool,
    ) -> impl Iterator<Item = Bundle> {
        self.feed
            .iter()
            .skip(from)
            .map(move |(batch, certificate)| {
                let shortfalls = certificate.shortfalls(&self.network);
                // It hashes the whole batch.
                let builder = std::cell::LazyCell::new(|| InclusionBuilder::new(batch));
                let leaves = batch
                    .prefixes(&shortfalls)
                    .flatten()
                    .filter(|&leaf| wanted(&batch.transfers()[leaf]));
                Bundle {
                    inclusions: leaves.map(|leaf| builder.inclusion(leaf)).collect(),
                    certificate: certificate.clone(),
                }
            })
    }

    fn receipt(&mut self, slot: Slot) -> Reply {
        let found = self
            .bundles(0, |transfer| transfer.slot() == slot)
            .find_map(|bundle| bundle.receipts().next());
        match found {
            None if self.role == Role::Undecided => Reply::Rejected(RequestError::Undecided),
            _ if self.role == Role::Refuser => Reply::Rejected(RequestError::NotKept),
            None if self.signed.contains_key(&slot) => Reply::Rejected(RequestError::Busy),
            None => Reply::Rejected(RequestError::Unsettled),
            Some(_) if !self.keeps => Reply::Rejected(RequestError::NotKept),
            Some(receipt) => Reply::Receipt(Box::new(receipt)),
        }
    }

    /// Pages are short, so that catching up takes several.
    fn payments(&self, is_watched: impl Fn(&Address) -> bool, from: Position) -> Payments {
        let end = self.end();
        let wanted = if from.incarnation == self.incarnation {
            from.index.min(end.index)
        } else {
            let mut former = self.former.iter();
            let known = former.find(|end| Some(end.incarnation) == from.former_incarnation());
            known.map_or(0, |end| from.index.min(end.index))
        };
        let from = if self.keeps {
            wanted.max(self.installed)
        } else {
            end.index
        };
        let shown =
            |transfer: &Transfer| self.role != Role::Censor && is_watched(&transfer.recipient);
        let bundles = self
            .bundles(from as usize, shown)
            .take(8)
            .filter(|bundle| !bundle.inclusions.is_empty())
            .collect();
        let until = Position {
            index: end.index.min(from + 8),
            ..end
        };
        Payments {
            bundles,
            until,
            end,
            gap: from > wanted || self.role == Role::CriesGap,
        }
    }

    /// A liar's counters do not match the root that it signs.
    fn read_out(&mut self, id: u64, barriers: Reached) -> Option<Reply> {
        let (read, reached) = self.reads.get_mut(&id)?;
        reached.extend(barriers);
        let covering = |leaf| {
            reached
                .values()
                .filter(move |waiting| !waiting.contains(&leaf))
        };
        let is_ready = |leaf| covering(leaf).count() >= self.network.quorum();
        let ready: Vec<_> = (0..read.queries.len() as u16).map(is_ready).collect();
        let read = (reached.len() >= self.network.quorum()).then(|| read.clone())?;

        let count = |query: &Query| {
            let account = self.account(query.account);
            Counters {
                next: account.next,
                credited: account.credited(),
                debited: account.debited,
                undecided: self.is_undecided,
            }
        };
        let mut counters: Vec<_> = read.queries.iter().map(count).collect();
        if ready.contains(&false) {
            let leaves = counters.into_iter().zip(ready);
            let some: Vec<_> = leaves
                .map(|(leaf, is_ready)| is_ready.then_some(leaf))
                .collect();
            let result = Query::result(
                0,
                some.len() as u16,
                read.part_tree(some.iter().copied()).root(),
            );
            return Some(Reply::PartResult(some, self.sign(result)));
        }

        self.reads.remove(&id);
        let read_result = self.sign(ReadResult {
            leaves: counters.len() as u16,
            root: read.tree(&counters).root(),
            committee: self.network.committee().number(),
        });
        let read = (self.incarnation, read_result.statement.root);
        self.read_places.insert(read, self.places.len() as u64);
        match self.role {
            Role::Refuser => counters[0].credited += 1,
            Role::WrongBatch => counters.clear(),
            _ => {}
        }
        Some(Reply::ReadResult(counters, read_result))
    }
}
