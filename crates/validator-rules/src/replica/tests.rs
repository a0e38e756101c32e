//! The indexes beside the safety core, on validator 0 of four. Transfers bear no real signatures, since a replica takes
//! them as verified. This file has what the tests share.

mod caches;
mod contests;
mod settling;
mod weight;

use super::*;
use crate::{Disk, Identity, Restore, tuning::replica::STAKE_ADDRESSES, weight::entry_weight};
use lantern_protocol::{
    wire::{LifeReport, LifeStage, Report, ReportedLock},
    *,
};
use lantern_safety::{CertifiedEntry, Hints, Known, Permit, Replay, Row, SHARDS, Setup};

pub(crate) const ALICE: Address = Address([0x11; 32]);
pub(crate) const BOB: Address = Address([0x22; 32]);
const RESERVE: u64 = 10;
/// What Alice and Bob can each spend at first.
const FUNDS: u64 = 1_000;
const NOW: Now = Now {
    wall: WallTime(1_000_000),
    steady: Instant(500),
};

fn key(validator: ValidatorId) -> SecretKey {
    SecretKey::from_seed(&[validator as u8; 32])
}

fn network() -> Arc<Network> {
    let member = |id| Member {
        name: format!("v{id}"),
        key: key(id).address(),
    };
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "unit".into(),
        test: true,
        decimals: 0,
        epoch: Genesis::EPOCH,
        validators: (0..4).map(member).collect(),
        parameters: Parameters {
            reserve: RESERVE,
            ..Parameters::default()
        },
        supply: 2 * (FUNDS + RESERVE),
        state: State {
            transfers: 0,
            accounts: 2,
            manifest: Digest::default(),
        },
        asset: String::new(),
    };
    Arc::new(Network::new(genesis).unwrap())
}

fn opening_accounts() -> [Account; 2] {
    [ALICE, BOB].map(|address| Account {
        address,
        balance: FUNDS + RESERVE,
        ..Account::default()
    })
}

fn setup() -> Setup {
    Setup {
        network: network(),
        me: 0,
        key: key(0),
        hasher: Hasher::with_seeds(1, 2, 3, 4),
        secret: [7; 16],
        max_pinned: 100,
    }
}

/// Starts on a checkpoint of these `accounts`, and the log on top of it.
fn start(accounts: &[Account], log: &[Record]) -> Replica {
    let hasher = setup().hasher;
    let mut replay = Replay::new(setup(), 2, LogIndex(0));
    replay.load_accounts(|load| load(accounts));

    let mut indexes = Indexes::new(hasher.clone());
    for record in log {
        let batch_at = |index: LogIndex| log[index.0 as usize].batch().cloned();
        indexes
            .replay(&mut replay, record.clone(), record_weight(record), batch_at)
            .unwrap();
    }

    let parts = Parts {
        network: network(),
        me: 0,
        feed: Feed::new(hasher.clone(), LogIndex(0), 0),
        hasher,
        safety: replay.finish(),
        indexes,
        snapshot: None,
        parked_limit: 1 << 20,
        scale: crate::memory::Scale::new(0, 0),
    };
    Replica::new(parts, NOW)
}

fn wiped() -> Replica {
    start(&opening_accounts(), &[])
}

pub(crate) fn voting() -> Replica {
    let mut replica = start(&opening_accounts(), &[Record::Founded]);
    replica.resume();
    replica
}

fn take_records(replica: &mut Replica) -> Vec<Record> {
    std::iter::from_fn(|| replica.take_record()).collect()
}

fn restart(mut replica: Replica) -> Replica {
    start(&opening_accounts(), &take_records(&mut replica))
}

/// Alice pays Bob, and anyone else pays Alice.
pub(crate) fn pay(sender: Address, sequence: u64, amount: u64) -> SignedTransfer {
    let recipient = if sender == ALICE { BOB } else { ALICE };
    let reference = Reference::default();
    SignedTransfer {
        transfer: Transfer {
            sender,
            sequence,
            recipient,
            amount,
            reference,
        },
        signature: Signature([0; 64]),
    }
}

fn equivocation(sender: Address, sequence: u64) -> Equivocation {
    Equivocation {
        first: pay(sender, sequence, 1),
        second: pay(sender, sequence, 2),
    }
}

pub(crate) fn batch(transfers: &[SignedTransfer]) -> SignedBatch {
    SignedBatch::new(NOW.wall.0, transfers.to_vec()).unwrap()
}

/// The other three validators' votes for all of `signed` but the `shortfalls`.
fn certificate(signed: &SignedBatch, shortfalls: &[Shortfall]) -> Certificate {
    let vote = |voter| Vote {
        voter,
        shortfalls: shortfalls.into(),
        signature: Signature([0; 64]),
    };
    Certificate {
        header: signed.batch.header(),
        votes: (1..4).map(vote).collect(),
    }
}

pub(crate) fn entry(transfers: &[SignedTransfer]) -> Entry {
    let signed = batch(transfers);
    Entry::Batch(signed.batch.clone(), certificate(&signed, &[]))
}

pub(crate) fn settle(replica: &mut Replica, transfers: &[SignedTransfer]) {
    replica.learn(entry(transfers), None);
}

/// A real permit, for tests of what stores them.
pub(super) fn a_permit() -> Permit {
    let mut replica = voting();
    let paid = pay(ALICE, 0, 1);
    settle(&mut replica, &[paid]);
    replica
        .indexes
        .caches
        .history
        .permit(paid.transfer.slot())
        .unwrap()
}

fn take_events(replica: &mut Replica) -> Vec<Event> {
    std::iter::from_fn(|| replica.take_event()).collect()
}

fn refusals(replica: &mut Replica, transfers: &[SignedTransfer]) -> Vec<VoteRefusal> {
    replica
        .vote(&batch(transfers), Source::Validator(1))
        .unwrap()
        .1
}

fn adopt(
    replica: &mut Replica,
    peer: ValidatorId,
    held: impl IntoIterator<Item = impl Into<ReportedLock>>,
) {
    let held = held.into_iter().map(Into::into).collect();
    let page = Report {
        position: Position::default(),
        held,
        more: true,
        yours: None,
    };
    let report = LifeReport {
        life: Life::ZERO,
        stage: LifeStage::Voting,
        floors: Default::default(),
        turn: 0,
        roster: None,
        page,
    };
    if replica.safety.life().is_none() {
        replica.claim_life();
        take_records(replica);
        replica.on_synced(replica.safety.wal().end());
    }
    let question = replica.safety.report_question(peer, report.stage).unwrap();
    (replica.adopt_life_report(question, &report, report.page.position)).unwrap();
}

fn rows(replica: &Replica) -> Vec<Account> {
    let shards = 0..lantern_safety::SHARDS;
    shards
        .flat_map(|shard| replica.safety.ledger().shard(shard))
        .copied()
        .collect()
}
