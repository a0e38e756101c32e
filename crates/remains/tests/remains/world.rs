//! A network's past, with none of its programs: its batches, rosters and checkpoints, and the files that they leave.

use lantern_protocol::{
    Account, Address, BallotSignature, Certificate, Checkpoint, ChunkWriter, Descriptor, Digest,
    Entry, Genesis, InclusionBuilder, Life, Lineup, LineupId, Member, Network, Parameters,
    ProvedRoster, Receipt, Reference, Roster, SecretKey, Signed, SignedBatch, State, StateClaim,
    Statement, Step, Transfer, Vote, encode,
};
use lantern_remains::Remains;
use lantern_safety::{LogIndex, Record};
use lantern_store::{Setup, Store};
use lantern_validator_rules::Snapshot;
use lantern_vault::Parcel;
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    rc::Rc,
    sync::Arc,
};
use tempfile::TempDir;

pub const WALLETS: u8 = 5;
pub const BALANCE: u64 = 10_000;

pub type Ledger = BTreeMap<Address, Account>;

pub fn wallet(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number + 1; 32])
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number + 100; 32])
}

#[derive(Clone)]
pub enum Event {
    Paid(SignedBatch, Certificate),
    Opened(ProvedRoster),
    Cut(Checkpoint, Ledger),
}

pub struct World {
    folder: Rc<TempDir>,
    pub network: Network,
    /// The number of each seat's key.
    keys: [u8; 4],
    pub now: u64,
    pub ledger: Ledger,
    pub events: Vec<Event>,
}

fn state(ledger: &Ledger, mut put: impl FnMut(Digest, &[u8])) -> State {
    let mut writer = ChunkWriter::new(2);
    ledger.values().for_each(|row| writer.push(row, &mut put));
    writer.finish(&mut put)
}

fn opening() -> Ledger {
    let row = |address| Account {
        address,
        balance: BALANCE,
        ..Account::default()
    };
    let addresses = (0..WALLETS).map(|it| wallet(it).address());
    addresses.map(|it| (it, row(it))).collect()
}

/// The balances after just these transfers, unless one is unfunded.
pub fn balances_after<'a>(transfers: impl Iterator<Item = &'a Transfer>) -> Vec<(Address, u64)> {
    let mut ledger = opening();
    transfers.for_each(|it| apply(&mut ledger, it));
    ledger.values().map(|it| (it.address, it.balance)).collect()
}

fn apply(ledger: &mut Ledger, transfer: &Transfer) {
    let sender = ledger.get_mut(&transfer.sender).unwrap();
    sender.next += 1;
    sender.balance -= transfer.amount;
    sender.debited += u128::from(transfer.amount);
    ledger.get_mut(&transfer.recipient).unwrap().balance += transfer.amount;
}

impl World {
    pub fn new() -> Self {
        // Stores sync each file, which takes no time there.
        let folder = TempDir::new_in("/dev/shm")
            .or_else(|_| TempDir::new())
            .unwrap();
        let blobs = folder.path().join("state");
        fs::create_dir(&blobs).unwrap();
        let put =
            |name: Digest, bytes: &[u8]| fs::write(blobs.join(name.to_string()), bytes).unwrap();
        let member = |it| Member {
            name: "operator".into(),
            key: key(it).address(),
        };
        let genesis = Genesis {
            version: Genesis::VERSION,
            name: "old".into(),
            test: true,
            decimals: 0,
            epoch: Genesis::EPOCH,
            validators: (0..4).map(member).collect(),
            parameters: Parameters::default(),
            supply: BALANCE * u64::from(WALLETS),
            state: state(&opening(), put),
            asset: String::new(),
        };
        Self {
            folder: folder.into(),
            network: Network::new(genesis).unwrap(),
            keys: [0, 1, 2, 3],
            now: 1_000_000,
            ledger: opening(),
            events: Vec::new(),
        }
    }

    /// The same past, which the keys now in office can go on from in another way.
    pub fn fork(&self) -> Self {
        let network = self.network.at_genesis();
        network.follow(&self.network.rosters());
        Self {
            folder: self.folder.clone(),
            network,
            ledger: self.ledger.clone(),
            events: self.events.clone(),
            ..*self
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn lineup(&self) -> Lineup {
        let committee = self.network.committee();
        let lives: [Life; 4] = [0, 1, 2, 3].map(|seat| committee.lowest_life(seat));
        Lineup::new(committee.number(), lives)
    }

    fn signatures<T: Statement + Copy>(&self, statement: T) -> [Signed<T>; 3] {
        [0, 1, 2].map(|it| Signed::new(&self.network, it, &key(self.keys[it as usize]), statement))
    }

    pub fn pay(&mut self, from: u8, to: u8, amount: u64) -> Receipt {
        let sender = wallet(from).address();
        let transfer = Transfer {
            sender,
            sequence: self.ledger[&sender].next,
            recipient: wallet(to).address(),
            amount,
            reference: Reference::default(),
        };
        apply(&mut self.ledger, &transfer);
        self.certify(from, transfer)
    }

    /// Leaves [`Self::ledger`] as it was.
    pub fn certify(&mut self, from: u8, transfer: Transfer) -> Receipt {
        self.now += 10;
        let signed = vec![transfer.sign(&self.network, &wallet(from))];
        let signed = SignedBatch::under(self.lineup(), self.now, signed).unwrap();
        let header = signed.batch.header();
        let vote = |it| {
            Vote::new(
                &self.network,
                it,
                &key(self.keys[it as usize]),
                &header,
                Vec::new(),
            )
        };
        let votes = [0, 1, 2].map(vote).into();
        self.events
            .push(Event::Paid(signed, Certificate { header, votes }));
        self.events.last().unwrap().receipt().unwrap()
    }

    pub fn replace_key(&mut self, seat: u16) {
        let rosters = self.network.rosters();
        let new = self.keys.iter().max().unwrap() + 1;
        let descriptor = Descriptor::taking(
            seat,
            "new",
            &self.network,
            &key(new),
            rosters.id(),
            "host:1",
        );
        let roster = Roster {
            number: rosters.number() + 1,
            previous: rosters.id(),
            protocol: rosters.protocol(),
            descriptors: vec![descriptor.unwrap()],
        };
        let mut ballot = roster.ballot(1, Step::Open);
        ballot.lineup = LineupId::of_committee(rosters.committee().number());
        let signatures = self.signatures(ballot).map(|it| BallotSignature {
            signer: it.signer,
            signature: it.signature,
        });
        let proved = ProvedRoster {
            roster,
            turn: 1,
            step: Step::Open,
            signatures: signatures.into(),
            lineup: ballot.lineup,
        };
        self.network.learn(vec![proved.clone()]).unwrap();
        self.keys[usize::from(seat)] = new;
        self.events.push(Event::Opened(proved));
    }

    pub fn checkpoint(&mut self) {
        let claim = StateClaim {
            time: self.now,
            state: state(&self.ledger, |_, _| {}),
            lineup: self.lineup().id(),
        };
        let signatures = self
            .signatures(claim)
            .map(|it| (it.signer, it.signature))
            .into();
        let checkpoint = Checkpoint { claim, signatures };
        self.events
            .push(Event::Cut(checkpoint, self.ledger.clone()));
    }

    /// Writes the store of a validator that saw the first `events`.
    pub fn store(&self, name: &str, events: usize, prunes: bool) -> PathBuf {
        let store = Store::create(Setup {
            folder: self.path(name),
            owner: Digest::default(),
            genesis_state: self.path("state"),
            segment_bytes: 700,
        })
        .unwrap();
        let mut log = store.open_log().unwrap();
        let mut rosters = Vec::new();
        for (nth, event) in self.events[..events].iter().enumerate() {
            let end = log.end();
            let records = match event.clone() {
                Event::Paid(signed, certificate) if nth % 3 == 0 => {
                    vec![Record::Learnt(Arc::new(Entry::Batch(
                        signed.batch,
                        certificate,
                    )))]
                }
                Event::Paid(signed, certificate) => vec![
                    Record::Voted(signed, Vec::new()),
                    Record::Certified(LogIndex(end), certificate),
                ],
                Event::Opened(proved) => {
                    rosters.push(Record::Roster(proved.into()));
                    Vec::from_iter(rosters.last().cloned())
                }
                Event::Cut(checkpoint, ledger) => {
                    store.blobs().retain(|_| false).unwrap();
                    state(&ledger, |name, bytes| {
                        store.blobs().put(&name, bytes).unwrap()
                    });
                    let snapshot = Snapshot {
                        checkpoint,
                        covered: end,
                        keep_from: end,
                        installed: Default::default(),
                    };
                    store.set_snapshot(&encode(&snapshot)).unwrap();
                    if prunes {
                        log.close_before(end).unwrap();
                        log.reader().prune(end).unwrap();
                    }
                    rosters.clone()
                }
            };
            for record in records {
                log.append(|bytes| bytes.extend(encode(&record)));
                log.sync().unwrap();
            }
        }
        store.mend().unwrap();
        self.path(name)
    }

    pub fn whole_store(&self, name: &str, prunes: bool) -> PathBuf {
        self.store(name, self.events.len(), prunes)
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        let path = self.path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, bytes).unwrap();
        path
    }

    pub fn receipts(&self, name: &str, receipts: &[Receipt]) -> PathBuf {
        self.write(name, serde_json::to_vec(receipts).unwrap())
    }

    pub fn parcel(&self, name: &str, receipts: &[Receipt]) -> PathBuf {
        let mut parcel = Parcel::default();
        receipts
            .iter()
            .for_each(|it| parcel.push(it.clone().into()));
        self.write(name, parcel.into_bytes())
    }

    /// Merges `sources`, with a network folder that has no rosters.
    pub fn merge(&self, sources: &[impl AsRef<Path>]) -> anyhow::Result<Remains> {
        self.merge_on(&self.network.at_genesis(), sources)
    }

    pub fn merge_on(
        &self,
        network: &Network,
        sources: &[impl AsRef<Path>],
    ) -> anyhow::Result<Remains> {
        let paths = Vec::from_iter(sources.iter().map(|it| self.folder.path().join(it)));
        lantern_remains::merge(network, &self.path("state"), &paths, || {})
    }

    pub fn balances(&self) -> Vec<(Address, u64)> {
        self.ledger
            .values()
            .map(|it| (it.address, it.balance))
            .collect()
    }
}

impl Event {
    pub fn receipt(&self) -> Option<Receipt> {
        let Self::Paid(signed, certificate) = self else {
            return None;
        };
        Some(Receipt {
            inclusion: InclusionBuilder::new(&signed.batch).inclusion(0),
            certificate: certificate.clone(),
        })
    }
}

/// Every file at `path`, in order.
pub fn files(path: &Path) -> Vec<PathBuf> {
    let all = walkdir::WalkDir::new(path).sort_by_file_name().into_iter();
    all.map(|it| it.unwrap().into_path())
        .filter(|it| it.is_file())
        .collect()
}
