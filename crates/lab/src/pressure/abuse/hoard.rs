//! One small wallet that leaves locks which no validator may ever drop.
//!
//! Each round, the wallet opens a few accounts, and each of those signs as long a run as validators will lock. Then
//! it makes sure that the run can never settle, in one of two ways:
//!
//! - **Stranding.** Only `f` validators see the run. The rest certify a rival for its first slot, which sends the
//!   money back to the wallet. This costs the reserve, and nothing else.
//! - **Freezing.** Half of the validators see the run, and half see it with another first transfer. Every validator
//!   keeps it, but the run's money is lost too.
//!
//! It learns from the first votes how long a run may be. It does not stake, since a reserve buys as many locks in a
//! new account as in a stake, and the account is state too.

use super::{
    Abuse, Flood,
    flood::{PAUSE, in_parallel},
};
use crate::{
    measure::SECOND,
    wallets::{self, Wallet},
};
use anyhow::Result;
use futures_util::{StreamExt, future::join};
use lantern_checker::{Act, Event};
use lantern_protocol::{
    Address, MAX_BATCH, MAX_RUN, Reference, SecretKey, SignedBatch, SignedTransfer, Transfer,
    ValidatorId,
    wire::{Reply, Request},
};
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::time::sleep;

pub const KIND: Abuse = Abuse {
    name: "hoard",
    about: "One wallet leaves long runs locked for ever, in account after account",
    wallets: |_| 1,
    attack: |flood| Box::pin(attack(flood)),
};

/// The number of the first account that it opens. No honest row names one so high.
const FIRST_ACCOUNT: Wallet = 1 << 61;
/// The most accounts that it opens in a round: a run that a wallet with no stake may send.
const MAX_ACCOUNTS: usize = 16;
/// Freezing leaves three times the locks for a reserve, so only one round in this many strands. The first does,
/// since its runs are as long as any can be, and their money should come back if most is refused.
const STRAND_EVERY: u64 = 8;
/// How long after the load it keeps trying to settle a payment that it has begun.
const GRACE: u64 = 5 * SECOND;

struct Hoarder {
    flood: Arc<Flood>,
    wallet: SecretKey,
    sequence: u64,
    /// What the wallet can still spend.
    spendable: u64,
    reserve: u64,
    /// The longest run that validators are known to lock.
    depth: usize,
    rounds: u64,
    strandings: usize,
    opened: u64,
    stranded: u64,
    frozen: u64,
    /// For each validator, how many locks it was left with.
    locks: Vec<u64>,
    /// The first account that left any locks, and a validator that holds them.
    sample: Option<(Address, ValidatorId)>,
}

async fn attack(flood: Arc<Flood>) -> Result<Value> {
    let mut hoarder = Hoarder::new(flood.clone());
    let capital = hoarder.spendable;
    flood.scene.clock.reach(0).await;
    // However short the load, it strands once and freezes once.
    while (hoarder.rounds < 2 || flood.scene.clock.now() < flood.scene.span)
        && hoarder.round().await.is_some()
    {}
    let stopped_at = flood.scene.clock.now();

    flood.scene.clock.reach(flood.scene.span).await;
    Ok(json!({
        "depth": hoarder.depth,
        "stranded_accounts": hoarder.stranded,
        "frozen_accounts": hoarder.frozen,
        "spent": capital - hoarder.spendable,
        "left": hoarder.spendable,
        "locks": hoarder.locks.iter().sum::<u64>(),
        "most_locks_at_a_validator": hoarder.locks.iter().max(),
        "oldest_account_locks": hoarder.sampled_locks().await,
        "stopped_at_s": stopped_at / SECOND,
    }))
}

impl Hoarder {
    fn new(flood: Arc<Flood>) -> Self {
        let network = &flood.scene.folder.network;
        let reserve = network.parameters().reserve;
        Self {
            wallet: wallets::key(flood.wallets.start),
            sequence: 0,
            spendable: flood.scene.spec.funds.balance.saturating_sub(reserve),
            reserve,
            depth: MAX_RUN,
            rounds: 0,
            strandings: 0,
            opened: 0,
            stranded: 0,
            frozen: 0,
            locks: vec![0; network.size()],
            sample: None,
            flood,
        }
    }

    /// Opens some accounts, and leaves their runs locked. Returns `None` once its money or the network gives out.
    async fn round(&mut self) -> Option<()> {
        // The run's first slot is the one that is contested, so a shorter run than two leaves nothing.
        let length = self
            .spendable
            .saturating_sub(self.reserve)
            .min(self.depth as u64);
        if length < 2 {
            return None;
        }
        let affordable = self.spendable / (self.reserve + length);
        let count = affordable
            .min(MAX_BATCH as u64 / length)
            .min(MAX_ACCOUNTS as u64);

        let accounts = self.open(count, self.reserve + length).await?;
        let slots = accounts
            .iter()
            .flat_map(|key| (0..length).map(move |sequence| (key, sequence)));
        let slots: Vec<_> = slots.collect();
        let runs = in_parallel(&slots, |&(key, sequence)| {
            self.sign(key, sequence, key.address(), 1)
        });

        if self.should_freeze(length) {
            self.freeze(&accounts, runs).await;
        } else {
            self.strand(&accounts, runs, length).await?;
        }
        self.rounds += 1;
        Some(())
    }

    fn should_freeze(&self, length: u64) -> bool {
        let has_quorum_to_spare =
            self.flood.honest.len() > self.flood.scene.folder.network.quorum();
        // With no reserve, stranding is free for ever, provided that some money is kept to do it with.
        let is_last_of_the_money = self.reserve == 0 && self.spendable < length;
        let should_strand = self.rounds.is_multiple_of(STRAND_EVERY) || is_last_of_the_money;
        !(has_quorum_to_spare && should_strand)
    }

    /// Pays `amount` to each of `count` new accounts.
    async fn open(&mut self, count: u64, amount: u64) -> Option<Vec<SecretKey>> {
        let accounts: Vec<_> = (0..count)
            .map(|nth| wallets::key(FIRST_ACCOUNT + self.opened + nth))
            .collect();
        let payments = accounts.iter().zip(self.sequence..);
        let payments = payments
            .map(|(key, sequence)| self.sign(&self.wallet, sequence, key.address(), amount));
        let payments = payments.collect();

        self.opened += count;
        self.sequence += count;
        self.spendable -= count * amount;
        self.settle(payments).await?;
        Some(accounts)
    }

    async fn strand(
        &mut self,
        accounts: &[SecretKey],
        runs: Vec<SignedTransfer>,
        length: u64,
    ) -> Option<()> {
        let rivals = accounts
            .iter()
            .map(|key| self.sign(key, 0, self.wallet.address(), length));
        let rivals: Vec<_> = rivals.collect();
        let rival_batch = self.flood.batch(rivals.clone());

        // Two groups take turns, since it takes more than f validators to stop the network.
        let mut majority = self.flood.honest.clone();
        let spare = majority.len() - self.flood.scene.folder.network.quorum();
        let first = spare * (self.strandings % 2);
        self.strandings += 1;
        let minority: Vec<_> = majority.drain(first..first + spare).collect();

        // The runs are shown only once their rivals are certified. So they can never settle, and are left out of
        // the record: the checker objects if one does.
        if let Some(certificate) = self.flood.certify(&rival_batch, &majority).await {
            let locked = self.lock(&self.flood.batch(runs), &minority).await;
            self.count(locked, 1);
            self.flood.deliver(&rival_batch, certificate);
            self.record(&rivals, Act::Abandon);
            self.stranded += accounts.len() as u64;
        } else {
            self.settle(rivals).await?;
        }
        self.spendable += accounts.len() as u64 * length;
        Some(())
    }

    async fn freeze(&mut self, accounts: &[SecretKey], runs: Vec<SignedTransfer>) {
        let mut other_runs = runs.clone();
        for (run, key) in other_runs
            .chunks_mut(runs.len() / accounts.len())
            .zip(accounts)
        {
            run[0] = self.sign(key, 0, self.wallet.address(), 1);
            self.record(&run[..1], Act::Equivocate);
        }
        self.record(&runs, Act::Equivocate);

        let (left, right) = self.flood.honest.split_at(self.flood.honest.len() / 2);
        let one = self.flood.batch(runs);
        let other = self.flood.batch(other_runs);
        let (at_left, at_right) = join(self.lock(&one, left), self.lock(&other, right)).await;
        self.count([at_left, at_right].concat(), 0);
        self.frozen += accounts.len() as u64;
    }

    /// Has `validators` lock the runs of `signed`. Returns each voter, with each sender and how much it accepted.
    async fn lock(&self, signed: &SignedBatch, validators: &[ValidatorId]) -> Vec<Locked> {
        let votes: Vec<_> = self.flood.show(signed, validators).collect().await;
        let mut locked = Vec::new();
        for vote in votes {
            for prefix in signed
                .batch
                .prefixes(&vote.shortfalls)
                .filter(|prefix| !prefix.is_empty())
            {
                let account = signed.batch.transfers()[prefix.start].sender;
                locked.push(Locked {
                    holder: vote.voter,
                    account,
                    length: prefix.len(),
                });
            }
        }
        locked
    }

    /// Counts runs that were `locked`, of each of which the first `released` locks will not last.
    fn count(&mut self, locked: Vec<Locked>, released: usize) {
        if let Some(longest) = locked.iter().map(|run| run.length).max() {
            self.depth = longest;
        }
        for run in locked {
            self.locks[usize::from(run.holder)] += (run.length - released) as u64;
            self.sample.get_or_insert((run.account, run.holder));
        }
    }

    /// Gets `transfers` certified and delivered. Returns `None` if the network no longer does that.
    async fn settle(&self, transfers: Vec<SignedTransfer>) -> Option<()> {
        let scene = &self.flood.scene;
        while scene.clock.now() < scene.span + GRACE {
            let batch = self.flood.batch(transfers.clone());
            if let Some(certificate) = self.flood.certify(&batch, &self.flood.honest).await {
                self.flood.deliver(&batch, certificate);
                self.record(&transfers, Act::Abandon);
                return Some(());
            }
            sleep(PAUSE).await;
        }
        self.record(&transfers, Act::Stray);
        None
    }

    /// How many locks its oldest account still has at a validator, which shows that they last.
    async fn sampled_locks(&self) -> Option<usize> {
        let (account, holder) = self.sample?;
        match self.flood.lines[usize::from(holder)]
            .ask(Request::AccountInfo(account))
            .await?
        {
            Reply::AccountInfo(look) => Some(look.locks.len()),
            _ => None,
        }
    }

    fn sign(
        &self,
        key: &SecretKey,
        sequence: u64,
        recipient: Address,
        amount: u64,
    ) -> SignedTransfer {
        let transfer = Transfer {
            sender: key.address(),
            sequence,
            recipient,
            amount,
            reference: Reference::default(),
        };
        transfer.sign(&self.flood.scene.folder.network, key)
    }

    fn record(&self, transfers: &[SignedTransfer], act: Act) {
        for signed in transfers {
            self.flood
                .scene
                .record
                .add(Event::Sent(signed.transfer.to_bytes(), act));
        }
    }
}

/// The part of one account's run that one validator locked.
#[derive(Clone)]
struct Locked {
    holder: ValidatorId,
    account: Address,
    length: usize,
}
