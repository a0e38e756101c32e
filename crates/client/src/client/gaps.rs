//! Proving that a subscriber lacks no payment. Nothing else does: a gateway says only that a stretch was pruned.
//!
//! The subscriber must know the sum of all that it holds. A gateway's gap is checked so before the subscriber is told of it.
//! Until then the cursor stays before the gap, so that a subscriber which stops meanwhile is told of it again.

use super::Client;
use futures_util::future::BoxFuture;
use lantern_protocol::{Address, Slot, Transfer};
use std::{
    collections::{HashMap, HashSet},
    future::pending,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// How long a gap is held back. Validators can delay a payment in a feed by about three seconds.
const PATIENCE: Duration = Duration::from_secs(5);

/// How often the proof looks for payments that have come meanwhile.
const POLL: Duration = Duration::from_millis(100);

/// A feed has no backlog once its subscriber has waited for this many polls in a row, and got no payment.
const QUIET_POLLS: u32 = 30;

/// A feed that is still busy after this many polls proves no loss.
const MAX_POLLS: u32 = 150;

/// The most payments that are added up, in about 7 MB. After that, every gap is reported.
const MAX_HELD: usize = 1 << 16;

/// All that a subscriber holds.
#[derive(Default)]
struct Held {
    /// If the subscriber has not said, it is taken as nothing. That can disprove a loss, and cannot prove one.
    opening: Option<u128>,
    /// How much of that is proved, or vouched for, and how many of the accounts have been asked about.
    opened: (u128, usize),
    /// Each once, oldest first.
    payments: Vec<(Slot, u64)>,
    slots: HashSet<Slot>,
    /// What those come to, for each account.
    sums: HashMap<Address, u128>,
    /// A check's first read has proved that the accounts were credited at least this much.
    credited: u128,
    /// Until then, what that read counted may still be on its way.
    due: Option<Instant>,
    /// The polls since the feed last showed a payment, even a repeat.
    quiet_polls: u32,
}

impl Held {
    fn on_first_read(&mut self, credited: u128) {
        (self.credited, self.due) = (credited, Some(Instant::now() + PATIENCE));
    }

    /// What it lacks so far.
    fn missing(&self) -> u128 {
        let sum = |opening| opening + self.sums.values().sum::<u128>();
        (self.opening).map_or(0, |opening: u128| {
            self.credited.saturating_sub(sum(opening))
        })
    }
}

/// What it takes to prove that a subscriber lacks nothing.
#[derive(Clone)]
pub(super) struct Prover {
    client: Client,
    accounts: Arc<[Address]>,
    held: Arc<Mutex<Held>>,
}

impl Prover {
    /// Whether the subscriber soon holds every payment that was certified before this call.
    pub async fn lacks_nothing(self) -> bool {
        self.prove(|_| {}).await
    }

    /// The same. `on_read` is told what the first read proves the accounts to have been credited.
    async fn prove(&self, on_read: impl FnOnce(u128)) -> bool {
        let proof = async {
            let adds_up = match self.accounts[..] {
                [account] => prove(&self.client, account, &self.held, on_read).await,
                _ => prove_many(&self.client, &self.accounts, &self.held, on_read).await,
            };
            adds_up && self.prove_opening().await.is_some()
        };
        timeout(PATIENCE, proof).await == Ok(true)
    }

    /// Has indexers prove that the genesis gave the accounts as much as the subscriber says. Any excess could hide a payment.
    async fn prove_opening(&self) -> Option<()> {
        loop {
            let (opening, (proved, asked)) = {
                let held = lock(&self.held);
                (held.opening, held.opened)
            };
            if proved >= opening.unwrap_or(0) {
                return Some(());
            }
            let Some(&account) = self.accounts.get(asked) else {
                // An indexer may have said zero falsely.
                lock(&self.held).opened = (0, 0);
                return None;
            };
            let more = self.client.history()?.opening(account).await.ok()?;
            lock(&self.held).opened = (proved + u128::from(more), asked + 1);
        }
    }
}

/// A proof that is under way.
struct Proof {
    /// How much is proved missing, unless the gap is disproved.
    outcome: BoxFuture<'static, Option<u128>>,
    /// The last cursor before the gap.
    cursor: String,
}

/// One subscription's gaps.
#[derive(Default)]
pub(super) struct Gaps {
    /// Nothing, if it is not known.
    held: Option<Arc<Mutex<Held>>>,
    proof: Option<Proof>,
    /// The last cursor before a further gap, which came after that proof's read began.
    next: Option<String>,
}

fn lock(held: &Mutex<Held>) -> MutexGuard<'_, Held> {
    held.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Gaps {
    /// For a subscriber whose accounts began with `opening`.
    pub fn of(opening: Option<u128>) -> Self {
        let held = Held {
            opening,
            ..Held::default()
        };
        Self {
            held: Some(Arc::new(Mutex::new(held))),
            ..Self::default()
        }
    }

    /// Takes the subscriber's word for its opening balance.
    pub fn trust_opening(&mut self) {
        if let Some(mut held) = self.held.as_deref().map(lock) {
            held.opened.0 = held.opening.unwrap_or(0);
        }
    }

    /// Counts payments that the subscriber holds. They may be repeats.
    pub fn add<'a>(&mut self, transfers: impl IntoIterator<Item = &'a Transfer>) {
        let Some(mut held) = self.held.as_deref().map(lock) else {
            return;
        };
        for transfer in transfers {
            held.quiet_polls = 0;
            if held.slots.insert(transfer.slot()) {
                held.payments.push((transfer.slot(), transfer.amount));
                *held.sums.entry(transfer.recipient).or_default() += u128::from(transfer.amount);
            }
        }
        let is_full = held.payments.len() > MAX_HELD;
        drop(held);
        self.held.take_if(|_| is_full);
    }

    /// There is none if what the subscriber holds is not known.
    pub fn prover(&self, client: &Client, accounts: &Arc<[Address]>) -> Option<Prover> {
        Some(Prover {
            held: self.held.clone()?,
            client: client.clone(),
            accounts: accounts.clone(),
        })
    }

    /// Takes on a gap that came after `cursor`, if it can be checked. Says whether it did.
    pub fn check(&mut self, client: &Client, accounts: &Arc<[Address]>, cursor: String) -> bool {
        let Some(prover) = self.prover(client, accounts) else {
            return false;
        };
        if self.proof.is_some() {
            self.next.get_or_insert(cursor);
            return true;
        }
        let outcome = Box::pin(async move {
            let held = &prover.held;
            if prover
                .prove(|credited| lock(held).on_first_read(credited))
                .await
            {
                return None;
            }
            let due = lock(held).due;
            if let Some(due) = due.filter(|_| lock(held).missing() > 0) {
                sleep_until(due).await;
            }
            Some(missing_once_quiet(held).await)
        });
        self.proof = Some(Proof { outcome, cursor });
        true
    }

    /// The cursor that the subscriber must keep for now, if a gap is being checked.
    pub fn cursor(&self) -> Option<&String> {
        self.proof.as_ref().map(|proof| &proof.cursor)
    }

    /// Waits for a check to end, and if a gap must be reported, says how much is proved missing. Cancelling this loses nothing.
    pub async fn checked(&mut self, client: &Client, accounts: &Arc<[Address]>) -> Option<u128> {
        let Some(proof) = &mut self.proof else {
            return pending().await;
        };
        let missing = (&mut proof.outcome).await;
        self.proof = None;
        let next = self.next.take();
        let is_gap =
            missing.is_some() || next.is_some_and(|cursor| !self.check(client, accounts, cursor));
        is_gap.then(|| missing.filter(|_| self.held.is_some()).unwrap_or(0))
    }
}

/// What `held` is proved to lack. Whatever is still unread in its feed must not count.
///
/// This counts polls and not time, since it runs only while the subscriber waits for the feed.
async fn missing_once_quiet(held: &Mutex<Held>) -> u128 {
    lock(held).quiet_polls = 0;
    for _ in 0..MAX_POLLS {
        let missing = lock(held).missing();
        if missing == 0 || lock(held).quiet_polls >= QUIET_POLLS {
            return missing;
        }
        sleep(POLL).await;
        lock(held).quiet_polls += 1;
    }
    0
}

/// Whether `held` comes to hold every payment that was certified before this call.
async fn prove(
    client: &Client,
    account: Address,
    held: &Mutex<Held>,
    on_read: impl FnOnce(u128),
) -> bool {
    let before = lock(held).payments.len();
    let Ok(mut reckoning) = client.reckon(account).await else {
        return false;
    };
    on_read(reckoning.balance.counters.credited);
    let is_flagged = reckoning.balance.counters.undecided;
    let mut asked = if is_flagged { 0 } else { before };
    let sure = {
        let held = lock(held);
        let amounts = held.payments[..asked].iter().map(|it| u128::from(it.1));
        amounts.fold(held.opening.unwrap_or(0), u128::saturating_add)
    };
    if sure > reckoning.balance.counters.credited {
        // The subscriber has overstated what it holds, and the excess would hide a payment.
        return false;
    }

    let mut unsure = Vec::new();
    while reckoning.lack(sure, &unsure).at_most > 0 {
        let new = lock(held).payments[asked..].to_vec();
        let slots: Vec<_> = new.iter().map(|&(slot, _)| slot).collect();
        if !new.is_empty() && client.place(&mut reckoning, &slots).await {
            asked += new.len();
            unsure.extend(new);
        } else {
            sleep(POLL).await;
        }
    }
    true
}

/// The same for many accounts. A decided read counts all that was held before it began. What it shows beyond that is the
/// account's opening balance, any payment that was missed, and any that is on its way. So each account needs one quiet read.
async fn prove_many(
    client: &Client,
    accounts: &[Address],
    held: &Mutex<Held>,
    on_read: impl FnOnce(u128),
) -> bool {
    let mut beyond = vec![u128::MAX; accounts.len()];
    let opening = lock(held).opening.unwrap_or(0);
    let mut on_read = Some(on_read);
    loop {
        let before = lock(held).sums.clone();
        let Ok(balances) = client.read_many(accounts).await else {
            return false;
        };
        if let Some(on_read) = on_read.take() {
            on_read(balances.iter().map(|it| it.counters.credited).sum());
        }
        for ((account, balance), least) in accounts.iter().zip(balances).zip(&mut beyond) {
            if !balance.counters.undecided {
                let sum = before.get(account).copied().unwrap_or(0);
                *least = balance.counters.credited.saturating_sub(sum).min(*least);
            }
        }
        let total = beyond.iter().copied().fold(0, u128::saturating_add);
        if total <= opening {
            return total == opening;
        }
        sleep(5 * POLL).await;
    }
}
