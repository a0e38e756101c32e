//! Checking requests for payouts, for all that does not depend on the account's funds.
//!
//! Once signed, a transfer that validators refuse would hold its slot, and so every later payout, for ever.

use crate::{
    Error, Merchant, Payout,
    books::{UNVETTED, UNVETTED_PAGE, lane_of},
    records::check_text,
};
use futures_util::{StreamExt as _, stream};
use lantern_client::names_nothing;
use lantern_protocol::{Address, Reference};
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

/// How long a request waits to learn whether its recipient is frozen. A first read of such an account takes a second.
const FREEZE_TIMEOUT: Duration = Duration::from_secs(3);

/// How many of a batch's recipients are read at once, if each must be read alone. The rest wait here, where their time does not run.
pub const READS_AT_ONCE: usize = 128;

/// The pause between looks for payouts whose recipients are yet to be read.
const INTERVAL: Duration = Duration::from_millis(500);

/// What is known of a recipient, from reads that began after the request came.
struct Recipient {
    warning: Option<&'static str>,
    /// It was read for that, and has never been paid.
    is_unopened: bool,
}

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
        let judge = |request: Payout| {
            let warning = match recipients.get(&request.recipient) {
                // This counts only if the books forget it before it is written.
                _ if repeats.contains(&request.id) => {
                    Some("the books forgot it while it was repeated")
                }
                None => return Err(Error::RecipientUnread),
                // An account that has been opened stays open, so this need not be checked again at signing.
                Some(recipient) if recipient.is_unopened && request.amount < reserve => {
                    let reserve = self.money(reserve.into());
                    return Err(invalid(format!(
                        "the recipient is a new account, which takes {reserve} to open"
                    )));
                }
                Some(recipient) => recipient.warning,
            };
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
                        is_unopened: it.credited == 0,
                    },
                )
            }));
            decided.is_none()
        });
        recipients.extend(self.read_each(wanted).await);
        recipients
    }

    /// The same, with reads for each. Once one has used up its time, no more are
    /// begun. Those are left out, so that a silent network neither holds a batch for minutes nor lets it pass unasked.
    async fn read_each(&self, wanted: HashMap<Address, bool>) -> HashMap<Address, Recipient> {
        let is_silent = &AtomicBool::new(false);
        let read = |(address, must_be_open): (Address, bool)| async move {
            if is_silent.load(Relaxed) {
                return None;
            }
            let began = Instant::now();
            let recipient = self.read_recipient(address, must_be_open).await;
            is_silent.fetch_or(began.elapsed() >= FREEZE_TIMEOUT, Relaxed);
            Some((address, recipient?))
        };
        let reads = stream::iter(wanted)
            .map(read)
            .buffer_unordered(READS_AT_ONCE);
        reads.filter_map(std::future::ready).collect().await
    }

    async fn read_recipient(&self, address: Address, must_be_open: bool) -> Option<Recipient> {
        Some(Recipient {
            is_unopened: must_be_open && self.is_unopened(address).await?,
            warning: self.warning_about(address).await,
        })
    }

    /// A slow account may take as long as any read. But it gives up once the service's own reads go unanswered too.
    async fn is_unopened(&self, address: Address) -> Option<bool> {
        let is_silent = |since: Instant| since.elapsed() >= FREEZE_TIMEOUT;
        let outage = async {
            sleep(FREEZE_TIMEOUT).await;
            while !self.unanswered_since.borrow().is_some_and(is_silent) {
                sleep(INTERVAL).await;
            }
        };
        tokio::select! {
            read = self.client.read(address) => Some(read.ok()?.counters.credited == 0),
            () = outage => None,
        }
    }

    /// Why a payout to `recipient` must wait. A request is still taken while no quorum answers.
    pub(crate) async fn warning_about(&self, recipient: Address) -> Option<&'static str> {
        let warning = timeout(FREEZE_TIMEOUT, self.await_warning(recipient)).await;
        warning.unwrap_or(Some(UNVETTED))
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
            waiting.entry(payout.recipient).or_default().push(payout.id);
        }
        let ask = |(recipient, ids): (Address, Vec<Reference>)| async move {
            let warning = merchant.await_warning(recipient).await;
            Vec::from_iter(ids.into_iter().map(|id| (id, warning)))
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
