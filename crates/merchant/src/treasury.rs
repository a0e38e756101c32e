//! Signing and sending payouts. No slot is signed twice, and no payout is paid twice.
//!
//! Two transfers for one slot can freeze the account for good, so three records must agree that a slot is free:
//!
//! 1. **The books.** One transaction takes the slot and stores the signed bytes (`books/slots.rs`). That alone
//!    makes crashes, pauses and any number of instances safe.
//! 2. **Every instance's send log** (`treasury/send_log.rs`), for when the database forgets a commit. Nobody signs
//!    until each instance has copied its log back into the books (`books/standing.rs`).
//! 3. **A quorum read,** for when the logs are lost too. If it shows slots that the books lack, their receipts
//!    are fetched first (`treasury/learn.rs`).
//!
//! The limit: if the database and the sender's log both forget a transfer, and no validator has locked it, then
//! nothing can show that it exists. `docs/exchanges.md` says what the operator must do then.
//!
//! One instance at a time is the *leader*, which signs, sends and delivers webhooks. That only saves work. Two
//! that both take themselves for the leader send the same bytes.

mod learn;
mod send_log;

use crate::{
    Config, Error, Merchant, Payout,
    books::{Books, CheckIn, Signing},
    now,
    records::Instance,
};
use lantern_client::{Error as ClientError, Hint, Wallet};
use lantern_protocol::{Bundle, MAX_RUN, Reference, SignedTransfer, Verify as _, api::Code};
use learn::learn;
use send_log::SendLog;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

/// How often the books are looked at for payouts that another instance has taken.
const POLL: Duration = Duration::from_millis(100);

/// How often an idle leader reads the account, for new funds and for transfers that were signed elsewhere. It is
/// also the pause after a round that got nowhere.
const IDLE_READ: Duration = Duration::from_secs(1);

/// How often an instance notes that it is alive. It can miss three before another takes over.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// How long the heartbeat waits to see that a gateway answers. It is long enough to try several.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// How long the leader may miss its heartbeats before the next instance takes over.
const TAKEOVER_MS: u64 = 4_000;

/// How long a cancellation waits for the books to catch up, which they usually do in a moment.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(10);

/// The account's key, and what this instance has done with it.
pub struct Signer {
    pub wallet: Wallet,
    /// This instance's row in the books.
    pub instance: String,
    /// Held across each check-in and each cancellation, so that no check-in can miss one.
    log: Mutex<SendLog>,
    /// Whether this process has checked in since it started.
    has_checked_in: AtomicBool,
}

impl Signer {
    pub fn open(wallet: Wallet, config: &Config) -> Result<Self, Error> {
        let name = config.instance_name();
        let logs = format!("send-logs-{}", wallet.client().network().id());
        let (log, id) = SendLog::open(wallet.folder().join(logs).join(&name))?;
        Ok(Self {
            wallet,
            instance: format!("{name}-{id}"),
            log: Mutex::new(log),
            has_checked_in: AtomicBool::new(false),
        })
    }

    /// Takes back a payout that has not been signed.
    pub async fn cancel(&self, books: &Books, id: Reference) -> Result<Payout, Error> {
        let deadline = Instant::now() + CANCEL_TIMEOUT;
        loop {
            match self.try_cancel(books, id).await {
                Err(Error::CatchingUp) if Instant::now() < deadline => sleep(POLL).await,
                outcome => return outcome,
            }
        }
    }

    async fn try_cancel(&self, books: &Books, id: Reference) -> Result<Payout, Error> {
        if !self.has_checked_in.load(Ordering::Acquire) {
            return Err(Error::CatchingUp);
        }
        let mut log = self.log.lock().await;
        let payout = books.cancel_payout(id).await?;
        log.record_cancellation(&payout).await?;
        Ok(payout)
    }
}

/// Keeps this instance's heartbeat, and works out whether it leads: the first by id of those that can work.
pub async fn heartbeat(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant {
        books,
        client,
        signer: Some(signer),
        ..
    } = &*merchant
    else {
        return Ok(());
    };

    loop {
        // An instance that is cut off from the gateways must let another take over.
        let probe = timeout(PROBE_TIMEOUT, client.account_info(signer.wallet.address())).await;
        if probe.is_ok_and(|view| view.is_ok()) {
            books.heartbeat(&signer.instance).await?;
        }

        // If none can work, all lead, so that webhooks are delivered while the network is down.
        let working = "WHERE seen_at > $1 ORDER BY id LIMIT 1";
        let first: Vec<Instance> = books
            .select(working, &[(now() - TAKEOVER_MS).into()])
            .await?;
        merchant
            .is_leader
            .send_replace(first.iter().all(|first| first.id == signer.instance));
        sleep(HEARTBEAT).await;
    }
}

/// Signs and sends payouts, if there is a wallet.
pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Some(signer) = &merchant.signer else {
        return Ok(());
    };
    let treasurer = Treasurer {
        merchant: &merchant,
        signer,
    };
    let books = &merchant.books;

    let mut next_read = Instant::now();
    loop {
        // Here, between rounds, all that this instance has sent is in its log, and it holds no run in hand.
        treasurer.check_in_if_due().await?;
        if !*merchant.is_leader.borrow() {
            sleep(POLL).await;
            continue;
        }

        let run = books.outbox().await?;
        if !run.is_empty() {
            treasurer.send(&run).await?;
            continue;
        }

        let has_unsigned = books.has_unsigned().await?;
        if has_unsigned || next_read <= Instant::now() {
            next_read = Instant::now() + IDLE_READ;
            treasurer.sign(has_unsigned).await?;
        } else {
            timeout(POLL, books.new_payouts.notified()).await.ok();
        }
    }
}

struct Treasurer<'a> {
    merchant: &'a Merchant,
    signer: &'a Signer,
}

impl Treasurer<'_> {
    /// Checks in at each start, and whenever the database may have gone back in time.
    async fn check_in_if_due(&self) -> Result<(), Error> {
        let Merchant { books, client, .. } = self.merchant;
        let Signer {
            instance,
            log,
            has_checked_in,
            ..
        } = self.signer;

        let sent_below = log.lock().await.sent_below();
        let standing = books.standing().await?;
        let is_present = standing.has_checked_in(instance);
        if has_checked_in.load(Ordering::Acquire)
            && is_present
            && standing.treasury.remembered_below >= sent_below
        {
            return Ok(());
        }

        // What validators have locked is looked for first, since the read may finish it.
        let account = self.merchant.config.account;
        let views = client.account_info_from_all(account).await?;
        let certified_below = client.read(account).await?.counters.next;

        let log = log.lock().await;
        let known = CheckIn {
            instance,
            run: log.run(),
            cancelled: &log.cancellations().await?,
            certified_below,
            locked: &run_from(
                certified_below,
                views.into_iter().flat_map(|view| view.pending),
            ),
        };
        books.check_in(known).await?;
        has_checked_in.store(true, Ordering::Release);
        Ok(())
    }

    /// Compares the books with a quorum, and signs what is due if they agree.
    ///
    /// A payout that wakes an idle service waits for a read that begins after it. So it never takes the slot of
    /// a transfer that was made by hand just before.
    async fn sign(&self, had_unsigned: bool) -> Result<(), Error> {
        let Merchant { books, client, .. } = self.merchant;
        let wallet = &self.signer.wallet;
        let counters = client.read(wallet.address()).await?.counters;

        // Someone has run `lantern pay` with this wallet, and their transfer holds the next slot.
        let by_hand = wallet.pending(MAX_RUN).await?;
        let by_hand = run_from(counters.next, by_hand.into_iter().map(|sent| sent.signed));
        if !by_hand.is_empty() {
            books.adopt(&by_hand).await?;
        }

        let sent_below = self.signer.log.lock().await.sent_below();
        let sign = |transfer| Ok(wallet.sign_unrecorded(transfer)?);
        match books
            .sign(
                counters,
                &self.signer.instance,
                sent_below,
                had_unsigned,
                sign,
            )
            .await?
        {
            Signing::Done => {}
            Signing::Barred => sleep(POLL).await,
            Signing::Behind(slots) => {
                tracing::warn!(
                    "the books lack some transfers in slots {slots:?}; nothing is signed until they have them"
                );
                learn(self.merchant, slots).await?;
                if !books.standing().await?.is_current() {
                    sleep(IDLE_READ).await;
                }
            }
        }
        Ok(())
    }

    /// Sends `run`, which is from the outbox, and records whatever is proved about it.
    async fn send(&self, run: &[SignedTransfer]) -> Result<(), Error> {
        let Merchant { books, client, .. } = self.merchant;
        let mut log = self.signer.log.lock().await;
        if log.contradicts(run) {
            drop(log);
            let problem = "this instance has sent another transfer for its slot";
            return self.investigate(run, problem, false).await;
        }
        log.record_run(run).await?;
        drop(log);

        let mut bundles = Vec::new();
        let outcome = client.pay_all(run, |bundle| bundles.push(bundle)).await;
        let outcome = match outcome {
            Err(ClientError::Beaten(winner)) => {
                let bundle = Bundle {
                    inclusions: vec![winner.inclusion],
                    certificate: winner.certificate,
                };
                bundles.push(
                    bundle
                        .verified(client.network())
                        .map_err(ClientError::from)?,
                );
                Ok(())
            }
            outcome => outcome,
        };
        books.decide(&bundles).await?;

        let Err(error) = outcome else {
            return Ok(());
        };
        let is_pruned = matches!(
            error,
            ClientError::Pending(Hint {
                code: Some(Code::ReceiptExpired),
                ..
            })
        );
        self.investigate(run, &error.to_string(), is_pruned).await
    }

    /// Finds out what became of a run that sending has not decided.
    async fn investigate(
        &self,
        run: &[SignedTransfer],
        problem: &str,
        is_pruned: bool,
    ) -> Result<(), Error> {
        let Merchant { books, client, .. } = self.merchant;
        let first = run[0].transfer.sequence;
        let slots = first..first + run.len() as u64;

        let read = client.read(self.merchant.config.account).await;
        let settled_below = read.map_or(first, |balance| {
            balance.counters.next.clamp(first, slots.end)
        });
        learn(self.merchant, first..settled_below).await?;

        // Nothing else was signed for these slots, unless the key was used elsewhere. Calling them paid can
        // never pay twice, as signing them again could.
        if is_pruned && first < settled_below {
            let settled = &run[..(settled_below - first) as usize];
            let settled: Vec<_> = settled.iter().map(|signed| signed.transfer).collect();
            return books.confirm_without_receipts(&settled).await;
        }

        tracing::warn!("payouts in slots {slots:?} are still pending: {problem}");
        books.note_stuck(slots, problem).await?;
        sleep(IDLE_READ).await;
        Ok(())
    }
}

/// Those of `signed` that fill the slots from `first` on, without a gap.
fn run_from(first: u64, signed: impl Iterator<Item = SignedTransfer>) -> Vec<SignedTransfer> {
    let mut by_slot: BTreeMap<_, _> = signed
        .map(|signed| (signed.transfer.sequence, signed))
        .collect();
    (first..)
        .map_while(|sequence| by_slot.remove(&sequence))
        .collect()
}
