//! Checking requests for payouts, for all that does not depend on the account's funds.
//!
//! Once signed, a transfer that validators refuse would hold its slot, and so every later payout, for ever.

use crate::{
    Error, Merchant, Payout,
    books::{Recipient, UNVETTED, UNVETTED_PAGE, lane_of},
    now,
    records::check_text,
};
use futures_util::{StreamExt as _, stream};
use lantern_client::names_nothing;
use lantern_protocol::Address;
use std::{
    collections::{HashMap, HashSet},
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// How long a request waits, in all, to learn whether its recipient is frozen. A first read of such an account takes a second.
const FREEZE_TIMEOUT: Duration = Duration::from_secs(3);

/// How many of a batch's recipients are read at once, if each must be read alone. The rest wait here, where their time does not run.
pub const READS_AT_ONCE: usize = 128;

/// The pause between looks for payouts whose recipients are yet to be read.
const INTERVAL: Duration = Duration::from_millis(500);

impl Merchant {
    /// Gives each of `requests` as the books should take it, or why they should not. Each recipient is read once.
    pub(crate) async fn vet(
        &self,
        requests: Vec<Payout>,
    ) -> Result<Vec<Result<Payout, Error>>, Error> {
        // Callers repeat a batch to see how it stands, and the books answer a repeat whatever its recipient's state.
        // One of less than the reserve would otherwise need a quorum.
        let reserve = self.client.network().parameters().reserve;
        let mut repeats = HashSet::new();
        if requests.len() > 1 || requests.iter().any(|it| it.amount < reserve) {
            let ids: Vec<_> = requests.iter().map(|request| request.id).collect();
            repeats.extend(
                self.books
                    .find::<Payout>(&ids)
                    .await?
                    .iter()
                    .map(|known| known.id),
            );
        }

        let mut checked = Vec::new();
        let mut wanted = HashMap::new();
        for request in requests {
            let check = self.check_terms(&request).await;
            if check.is_ok() && !repeats.contains(&request.id) {
                *wanted.entry(request.recipient).or_default() |= request.amount < reserve;
            }
            checked.push(check.map(|()| request));
        }

        let recipients = self.read_recipients(wanted).await;
        let judge = |mut request: Payout| {
            let Recipient { warning, is_open } = match recipients.get(&request.recipient) {
                // This counts only if the books forget it before it is written.
                _ if repeats.contains(&request.id) => Recipient {
                    warning: Some("the books forgot it while it was repeated"),
                    is_open: None,
                },
                None => return Err(Error::RecipientUnread),
                Some(&recipient) => recipient,
            };
            // An account that has been opened stays open, so this need not be checked again at signing.
            if request.amount < reserve && is_open == Some(false) {
                let reserve = self.money(reserve.into());
                return Err(invalid(format!(
                    "the recipient is a new account, which takes {reserve} to open"
                )));
            }
            request.unopened_since = (request.amount < reserve && is_open.is_none()).then(now);
            Ok(request.warned(warning))
        };
        Ok(checked.into_iter().map(|it| it.and_then(judge)).collect())
    }

    /// Reads each of `wanted`, and whether it is open if that is asked too. A frozen account's read is always undecided, so a
    /// shared read clears nearly all. Anyone can make one account slow to read, so that has only part of the time.
    async fn read_recipients(
        &self,
        mut wanted: HashMap<Address, bool>,
    ) -> HashMap<Address, Recipient> {
        let began = Instant::now();
        let accounts = wanted.keys().copied().collect();
        let shared = self
            .shared_reads
            .read(&self.client, accounts, FREEZE_TIMEOUT / 2)
            .await;
        let mut recipients = HashMap::new();
        wanted.retain(|&address, _| {
            let decided = shared.get(&address).filter(|it| !it.undecided);
            recipients.extend(decided.map(|it| {
                (
                    address,
                    Recipient {
                        warning: None,
                        is_open: Some(it.credited > 0),
                    },
                )
            }));
            decided.is_none()
        });
        // A caller who gives up leaves nothing behind, so no later try would get further.
        let time = match wanted.len() <= READS_AT_ONCE {
            true => FREEZE_TIMEOUT.saturating_sub(began.elapsed()),
            false => FREEZE_TIMEOUT,
        };
        recipients.extend(self.read_each(wanted, time).await);
        recipients
    }

    /// The same, with reads for each. Once one has used up its `time`, no more are
    /// begun. Those are left out, so that a silent network neither holds a batch for minutes nor lets it pass unasked.
    async fn read_each(
        &self,
        wanted: HashMap<Address, bool>,
        time: Duration,
    ) -> HashMap<Address, Recipient> {
        let is_silent = &AtomicBool::new(false);
        let read = |(address, must_be_open): (Address, bool)| async move {
            if is_silent.load(Relaxed) {
                return None;
            }
            let began = Instant::now();
            let recipient = self.read_recipient(address, must_be_open, time).await;
            is_silent.fetch_or(began.elapsed() >= FREEZE_TIMEOUT, Relaxed);
            Some((address, recipient))
        };
        let reads = stream::iter(wanted)
            .map(read)
            .buffer_unordered(READS_AT_ONCE);
        reads.filter_map(std::future::ready).collect().await
    }

    /// What a quorum says of `address` within `time`.
    async fn read_recipient(
        &self,
        address: Address,
        must_be_open: bool,
        time: Duration,
    ) -> Recipient {
        let is_open = async {
            let read = must_be_open.then(|| timeout(time, self.client.read(address)))?;
            Some(read.await.ok()?.ok()?.counters.credited > 0)
        };
        let (warning, is_open) = tokio::join!(timeout(time, self.await_warning(address)), is_open);
        Recipient {
            warning: warning.unwrap_or(Some(UNVETTED)),
            is_open,
        }
    }

    /// Why a payout to `recipient` must wait. A request is still taken while no quorum answers.
    pub(crate) async fn warning_about(&self, recipient: Address) -> Option<&'static str> {
        let recipient = self.read_recipient(recipient, false, FREEZE_TIMEOUT);
        recipient.await.warning
    }

    /// The same, for as long as a read may take.
    async fn await_warning(&self, recipient: Address) -> Option<&'static str> {
        match self.client.freeze(recipient).await {
            Ok(None) => None,
            Ok(Some(_)) => {
                Some("its recipient's account is frozen, and cannot spend it unless it thaws")
            }
            Err(_) => Some(UNVETTED),
        }
    }

    async fn check_terms(&self, payout: &Payout) -> Result<(), Error> {
        payout.customer.as_deref().map_or(Ok(()), check_text)?;
        payout.metadata.check()?;

        let account = self.config.account;
        payout
            .transfer(account, 0)
            .check_fields()
            .map_err(invalid)?;
        if !payout.recipient.is_point() {
            self.caught_up(true).await?;
            let lane = account.lane(lane_of(self.books.next_sequence().await?));
            // A repeat may name the stake of a lane that has closed since.
            let is_repeat = !self.books.find::<Payout>(&[payout.id]).await?.is_empty();
            if !is_repeat
                && payout.recipient != lane.stake_address()
                && payout.recipient != self.books.stake_address(lane).await?
            {
                return Err(invalid(lantern_client::Error::Unspendable(
                    payout.recipient,
                )));
            }
        }
        if payout.recipient == account {
            return Err(invalid("the recipient is this service's own account"));
        }

        // Every transfer that this service signs must have a reference, since one without is taken
        // to have been made by hand.
        if names_nothing(payout.reference) {
            return Err(invalid(
                "a `reference` cannot be all zeros, so leave it out",
            ));
        }
        if payout.reference != payout.id && Payout::is_id(payout.reference) {
            return Err(invalid("a `reference` cannot begin as payouts' ids do"));
        }
        Ok(())
    }
}

/// Asks again about the recipients of whom no quorum answered in time.
pub async fn run(merchant: Arc<Merchant>) -> Result<(), Error> {
    let merchant = &*merchant;
    let mut after = (0, String::new());
    loop {
        let (time, id) = std::mem::take(&mut after);
        let page: Vec<Payout> = merchant
            .books
            .select(UNVETTED_PAGE, &[time.into(), id.into()])
            .await?;
        let Some(last) = page.last().filter(|_| *merchant.is_leader.borrow()) else {
            sleep(INTERVAL).await;
            continue;
        };
        after = (last.created_at, last.id.to_string());

        let mut waiting: HashMap<_, Vec<_>> = HashMap::new();
        for payout in page {
            waiting.entry(payout.recipient).or_default().push(payout);
        }
        let ask = |(address, payouts): (Address, Vec<Payout>)| async move {
            let must_be_open = payouts.iter().any(|it| it.unopened_since.is_some());
            let recipient = merchant.read_recipient(address, must_be_open, Duration::MAX);
            let recipient = recipient.await;
            Vec::from_iter(payouts.iter().map(|it| (it.id, recipient)))
        };
        let reads = stream::iter(waiting)
            .map(ask)
            .buffer_unordered(READS_AT_ONCE);
        let mut answers = reads.ready_chunks(READS_AT_ONCE);
        while let Some(verdicts) = answers.next().await {
            merchant.books.note_vetted(&verdicts.concat()).await?;
        }
    }
}

fn invalid(reason: impl Display) -> Error {
    Error::Invalid(format!("This cannot be paid: {reason}."))
}
