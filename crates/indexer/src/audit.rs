//! Proving the history complete against each checkpoint.
//!
//! A quorum signed the checkpoint, which gives each account's next sequence and all that it was debited and credited. An
//! audit has two steps.
//!
//! 1. **Sequences have no gaps.** The checkpoint holds exactly the slots below each account's next sequence. The ledger
//!    names those that are not held, and the audit waits until they are.
//! 2. **The money adds up.** The ledger is only the indexer's memory of what it stored. So the transfers are then read back
//!    from the database, and those that the checkpoint holds must come to its count, its debits and its credits.
//!
//! The second step keeps no sum for each account. It weighs each account by a secret hash of its address, and compares
//! weighted sums over all of them, so an error in any one account shows. Each checkpoint holds the one before, so only
//! the rows from the first that the last checkpoint lacked are read again. Of every 65,000 or so, one is also searched
//! for, and its receipt rebuilt, which shows if a stretch of the other tables has been lost.

use crate::{
    intake::Intake,
    position::{Position, Window},
    shared::{View, blocking},
    source::Source,
    store::{Key, Row, Salt, StoreError},
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use lantern_protocol::{
    Account, Checkpoint, Digest, Manifest, StateClaim, Transfer, ValidatorId, Verified, decode,
    decode_chunk,
    history::Milestone,
    wire::{Reply, Request},
};
use parking_lot::Mutex;
use rand::seq::SliceRandom as _;
use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};
use tokio::{sync::watch, time::sleep};

/// How many chunks of a checkpoint are fetched at once, each from another validator.
const CHUNKS_AT_ONCE: usize = 4;

/// How many rows are looked up in the ledger at a time, while the intake waits.
const LOOKUPS_AT_ONCE: usize = 1 << 12;

/// How often the audit looks whether its holes have been filled, or tries again for a checkpoint that it could not fetch.
const POLL: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_secs(1);

/// A count of transfers, and the weighted sums of their debits and credits. Sums wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sums {
    transfers: u64,
    debits: u128,
    credits: u128,
}

impl Sums {
    fn add_transfer(&mut self, salt: Salt, transfer: &Transfer) {
        let amount = u128::from(transfer.amount);
        *self = self.and(Self {
            transfers: 1,
            debits: weigh(salt, Key::Sender(transfer.sender), amount),
            credits: weigh(salt, Key::Recipient(transfer.recipient), amount),
        });
    }

    fn add_account(&mut self, salt: Salt, account: &Account) {
        *self = self.and(Self {
            transfers: account.next,
            debits: weigh(salt, Key::Sender(account.address), account.debited),
            credits: weigh(salt, Key::Recipient(account.address), account.credited()),
        });
    }

    fn and(self, other: Self) -> Self {
        Self {
            transfers: self.transfers + other.transfers,
            debits: self.debits.wrapping_add(other.debits),
            credits: self.credits.wrapping_add(other.credits),
        }
    }
}

fn weigh(salt: Salt, account: Key, amount: u128) -> u128 {
    amount.wrapping_mul(salt.hash(account).into())
}

/// The last audit that succeeded, and where the next one starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proved {
    claim: StateClaim,
    /// The checkpoint holds every stored transfer before this position.
    frontier: Position,
    /// The sums of those.
    before_frontier: Sums,
    /// The weighted sum of the opening balances, which a checkpoint counts as credited.
    opening: u128,
}

impl Proved {
    pub fn milestone(&self) -> Milestone {
        milestone(&self.claim)
    }
}

fn milestone(claim: &StateClaim) -> Milestone {
    Milestone {
        time: claim.time,
        transfers: claim.state.transfers,
    }
}

/// The newest checkpoint that any validator has shown, and the newest that has been proved.
pub struct Checkpoints {
    newest: watch::Sender<Option<StateClaim>>,
    proved: Mutex<Option<Proved>>,
}

impl Checkpoints {
    pub fn new(proved: Option<Proved>) -> Self {
        Self {
            newest: watch::Sender::new(proved.map(|proved| proved.claim)),
            proved: Mutex::new(proved),
        }
    }

    /// How many transfers the newest holds.
    pub fn newest(&self) -> u64 {
        self.newest
            .borrow()
            .map_or(0, |claim| claim.state.transfers)
    }

    /// How many transfers the one that was last proved holds.
    pub fn proved(&self) -> u64 {
        self.last_proof()
            .map_or(0, |proved| proved.claim.state.transfers)
    }

    pub fn last_proof(&self) -> Option<Proved> {
        *self.proved.lock()
    }

    pub fn offer(&self, checkpoint: Verified<Checkpoint>) {
        self.newest.send_modify(|newest| {
            if newest.is_none_or(|newest| newest.state.transfers < checkpoint.claim.state.transfers)
            {
                *newest = Some(checkpoint.claim);
            }
        });
    }

    /// Waits for a checkpoint that holds more than `transfers`.
    async fn after(&self, transfers: u64) -> StateClaim {
        let mut newest = self.newest.subscribe();
        let is_newer = |claim: &Option<StateClaim>| {
            claim.is_some_and(|claim| claim.state.transfers > transfers)
        };
        let claim = newest.wait_for(is_newer).await.map(|claim| *claim);
        claim
            .ok()
            .flatten()
            .expect("this is the sender, and it has a claim")
    }
}

pub struct Auditor {
    pub intake: Arc<Intake>,
    pub checkpoints: Arc<Checkpoints>,
    pub salt: Salt,
}

impl Auditor {
    /// Audits each new checkpoint. It ends only if the database has lost transfers that the ledger holds.
    pub async fn run(self) -> Result<Infallible, StoreError> {
        let shared = self.intake.shared();
        let mut checked = self.checkpoints.proved();
        loop {
            let claim = self.checkpoints.after(checked).await;
            let Some(signed) = self.fetch_state(&claim).await else {
                // Validators keep only their newest checkpoint, and the next may have replaced this one.
                sleep(PAUSE).await;
                continue;
            };
            checked = claim.state.transfers;
            shared.status.lock().checked = Some(milestone(&claim));

            let view = tokio::select! {
                biased;
                view = self.holes_filled() => view,
                _ = self.checkpoints.after(checked) => {
                    let missing = self.intake.ledger(|ledger| ledger.missing());
                    tracing::warn!(missing, "the history lacks transfers of a checkpoint; /v1/holes names them");
                    continue;
                }
            };
            self.add_up(&view, claim, signed).await?;
        }
    }

    /// Tells the ledger what the checkpoint holds. Returns the checkpoint's sums, unless nobody sends some part of it.
    async fn fetch_state(&self, claim: &StateClaim) -> Option<Sums> {
        let blobs = &Blobs::new(&self.intake);
        let manifest: Manifest = decode(&blobs.fetch(claim.state.manifest).await?).ok()?;
        let mut chunks = stream::iter(manifest)
            .map(|name| blobs.fetch(name))
            .buffer_unordered(CHUNKS_AT_ONCE);

        let mut sums = Sums::default();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk?;
            let intake = self.intake.clone();
            let salt = self.salt;
            let read = move || {
                let accounts = decode_chunk(&chunk).ok()?;
                intake.ledger(|ledger| {
                    for account in &accounts {
                        ledger.expect(account.address, account.next);
                    }
                });
                accounts
                    .iter()
                    .for_each(|account| sums.add_account(salt, account));
                Some(sums)
            };
            sums = blocking(read).await?;
        }
        Some(sums)
    }

    /// Waits until the ledger has no holes, and until what filled them has been committed.
    async fn holes_filled(&self) -> View {
        while self.intake.ledger(|ledger| ledger.missing()) > 0 {
            sleep(POLL).await;
        }
        self.intake.committed().await
    }

    async fn add_up(&self, view: &View, claim: StateClaim, signed: Sums) -> Result<(), StoreError> {
        let shared = self.intake.shared();
        let last = self.checkpoints.last_proof();
        let mut tally = Tally {
            held: last.map(|last| last.before_frontier).unwrap_or_default(),
            first_beyond: None,
        };

        let start = last.map_or(view.head.first, |last| last.frontier);
        let mut pieces = shared.scan(&view.store, Window::new(start, view.head.last));
        let mut is_searchable = true;
        while let Some(rows) = pieces.try_next().await? {
            if let Some(&row) = rows.get(rand::random_range(0..rows.len().max(1))) {
                is_searchable &= shared.insist(|| view.can_serve(row)).await?;
            }
            let intake = self.intake.clone();
            let salt = self.salt;
            tally = blocking(move || tally.count(&intake, salt, &rows)).await;
        }

        let Tally { held, first_beyond } = tally;
        if held.transfers < signed.transfers {
            let lost = signed.transfers - held.transfers;
            return Err(StoreError::Lost(format!(
                "{lost} transfers that were stored cannot be read back"
            )));
        }

        // Without the opening balances, the first audit cannot check credits. It learns their sum, for the later ones.
        let implied_opening = signed.credits.wrapping_sub(held.credits);
        let opening = match last {
            Some(last) => last.opening,
            None => self.opening().await.unwrap_or(implied_opening),
        };
        let damage = if held.transfers > signed.transfers {
            Some("some transfers are stored twice")
        } else if held.debits != signed.debits {
            Some("the stored debits differ from the checkpoint's")
        } else if opening != implied_opening {
            Some("the stored credits differ from the checkpoint's")
        } else if !is_searchable {
            Some("the keys or the proofs of some transfers are lost")
        } else {
            None
        };
        shared.status.lock().damage = damage.map(String::from);
        if let Some(damage) = damage {
            tracing::error!("{damage}; fill a new database from a peer or an archive");
            return Ok(());
        }

        let (frontier, before_frontier) = first_beyond.unwrap_or((view.head.last + 1, held));
        *self.checkpoints.proved.lock() = Some(Proved {
            claim,
            frontier,
            before_frontier,
            opening,
        });
        shared.status.lock().complete = Some(milestone(&claim));
        tracing::info!(
            transfers = signed.transfers,
            "the history is complete as of a checkpoint"
        );
        Ok(())
    }

    async fn opening(&self) -> Option<u128> {
        let shared = self.intake.shared().clone();
        let salt = self.salt;
        blocking(move || {
            let mut sums = Sums::default();
            let read = shared
                .genesis
                .each_account(|account| sums.add_account(salt, account));
            read.inspect_err(|error| {
                tracing::warn!("cannot read the genesis state in the network folder: {error}")
            })
            .ok()
            .map(|()| sums.credits)
        })
        .await
    }
}

/// The sums of the rows that have been read back.
#[derive(Clone, Copy)]
struct Tally {
    /// Of those that the checkpoint holds.
    held: Sums,
    /// The position of the first that it does not, and the sums before that.
    first_beyond: Option<(Position, Sums)>,
}

impl Tally {
    fn count(mut self, intake: &Intake, salt: Salt, rows: &[Row]) -> Self {
        for rows in rows.chunks(LOOKUPS_AT_ONCE) {
            let slots = rows.iter().map(|row| row.transfer.slot());
            let due: Vec<_> =
                intake.ledger(|ledger| slots.map(|slot| ledger.is_due(slot)).collect());
            for (row, is_due) in rows.iter().zip(due) {
                if is_due {
                    self.held.add_transfer(salt, &row.transfer);
                } else {
                    self.first_beyond.get_or_insert((row.position, self.held));
                }
            }
        }
        self
    }
}

/// The validators that may hold one checkpoint's blobs. One that fails to send a blob is not asked again.
struct Blobs<'a> {
    intake: &'a Intake,
    /// Those that nothing is being fetched from, each with its connection if it has one.
    idle: Mutex<VecDeque<(ValidatorId, Option<Source>)>>,
    /// How many are being fetched from.
    busy: Mutex<usize>,
}

impl<'a> Blobs<'a> {
    fn new(intake: &'a Intake) -> Self {
        let mut validators: Vec<_> = intake.shared().network().validators().collect();
        validators.shuffle(&mut rand::rng());
        Self {
            intake,
            idle: Mutex::new(
                validators
                    .into_iter()
                    .map(|validator| (validator, None))
                    .collect(),
            ),
            busy: Mutex::new(0),
        }
    }

    async fn fetch(&self, name: Digest) -> Option<Vec<u8>> {
        loop {
            let next = self.idle.lock().pop_front();
            let Some((validator, connection)) = next else {
                if *self.busy.lock() == 0 {
                    return None;
                }
                sleep(POLL).await;
                continue;
            };

            *self.busy.lock() += 1;
            let fetched = self.fetch_from(validator, connection, name).await;
            *self.busy.lock() -= 1;
            if let Some((source, bytes)) = fetched {
                // Whoever has answered is asked next, so a slow Byzantine validator holds up only the one chunk that it has.
                self.idle.lock().push_front((validator, Some(source)));
                return Some(bytes);
            }
        }
    }

    async fn fetch_from(
        &self,
        validator: ValidatorId,
        connection: Option<Source>,
        name: Digest,
    ) -> Option<(Source, Vec<u8>)> {
        let mut source = match connection {
            Some(source) => source,
            None => Source::connect(self.intake.shared(), validator)
                .await
                .ok()?,
        };
        match source.ask(Request::Blob(name)).await.ok()? {
            Reply::Blob(bytes) if Digest::of(&[&bytes]) == name => Some((source, bytes)),
            _ => None,
        }
    }
}
