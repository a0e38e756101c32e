//! Thawing: carrying out [the rules](lantern_wallet_rules) for contests and closed lanes.
//!
//! Each step is decided, signed and stored in one transaction, from a quorum read and from all that the outbox knows.
//! Only then is it sent. So whoever goes on after a crash finds that step known, and sends the same bytes.

use super::{
    Wallet,
    key::Key,
    outbox::{Transaction, bundle},
    pending::unfinished,
    sign::unfunded,
};
use crate::{Client, Error, Hint, Rows, client::OnContest, format_money};
use lantern_protocol::{Equivocation, Network, SignedTransfer, Transfer, api::Code};
use lantern_wallet_rules::{Closed, Hold, PATIENCE, Row, Step, Wish};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep_until, timeout};

/// What a user asks of [`Wallet::thaw`], beyond what any payment does by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Thaw {
    /// Open a lane even with no contest, so that nothing can be paid which a lost device signed and no validator holds.
    /// It costs a reserve. A payment that another device is making at that moment may be held.
    pub after_lost_device: bool,
    /// Try another lane, though two have failed. Each try may hold more money.
    pub again: bool,
}

/// The key, for use inside a transaction.
pub(super) struct Signer {
    network: Arc<Network>,
    key: Option<Arc<Key>>,
    has_missed_key: Arc<AtomicBool>,
}

impl Signer {
    /// Signs `transfer`, and adds it to what is known. Says whether it could.
    pub fn sign(&self, books: &Transaction<'_>, transfer: Transfer) -> Result<bool, Error> {
        match &self.key {
            Some(key) => books.learn(&key.decide(&self.network, transfer))?,
            None => self.has_missed_key.store(true, Relaxed),
        }
        Ok(self.key.is_some())
    }
}

impl Wallet {
    /// Ends a contest, takes back what nothing can claim, and returns what stays held. Every payment does as much first.
    pub async fn thaw(&self, asked: Thaw) -> Result<Vec<Hold>, Error> {
        let wallet = self.timed(1).after_waiting();
        wallet.look().await?;
        let wish = Wish {
            wants_lane: asked.after_lost_device,
            consents: asked.again,
            ..Wish::default()
        };
        wallet.clear_way(wish).await?;
        wallet.holds().await
    }

    /// What its closed lanes held when it last read them.
    pub async fn holds(&self) -> Result<Vec<Hold>, Error> {
        let rules = self.client.rules(self.address());
        self.transact(move |books| Ok(rules.holds(&books.rows()?.closed, &books.all_known()?)))
            .await
    }

    /// The highest lane that it has seen open.
    pub fn lane(&self) -> u16 {
        self.lane.load(Relaxed)
    }

    /// Whether it has been locked when it had to sign an opening, a refund or a call-off. Unlock it, and call again.
    pub fn has_missed_key(&self) -> bool {
        self.has_missed_key.load(Relaxed)
    }

    /// Reads the account, and does what the rules say until they let it pay. Returns its highest row.
    pub(super) async fn clear_way(&self, wish: Wish) -> Result<Row, Error> {
        self.drop_unsealed_upkeep().await?;
        let mut rows = self.survey().await?;
        if rows.top.undecided {
            self.learn(self.client.contest_of(self.address(), &rows.top).await)
                .await?;
        }

        // However long the work that it holds up, this has one timeout.
        let wallet = self.timed(1);
        // The transfer that was last sent and did not settle, and how long it was given.
        let mut stuck: Option<(Transfer, Duration)> = None;
        // An opening that an earlier call left on its way serves as well as a new one.
        let left = rows.top.lane();
        loop {
            let wants_lane = wish.wants_lane && rows.top.lane() == left;
            let wish = Wish { wants_lane, ..wish };
            let transfer = match wallet.plan(rows.top, wish, stuck.map(|it| it.0)).await? {
                Step::Pay => break,
                Step::Finish(transfer) | Step::Open(transfer) => transfer,
                Step::Unfunded { lacking }
                    if wallet.plan(rows.top, Wish::default(), None).await? == Step::Pay =>
                {
                    let spare = self.client.rules(self.address()).spare(&rows.top);
                    return Err(lane_unfunded(self.client.network(), spare, lacking));
                }
                stopped => return Err(self.cannot_open(stopped, rows.top).await?),
            };

            // On a slow network, a fixed time might never be enough.
            let (patience, on_contest) = match stuck {
                Some((last, patience)) if last == transfer => (2 * patience, OnContest::AskOthers),
                _ => (PATIENCE, OnContest::Stop),
            };
            stuck = None;
            if !wallet.press(transfer, patience, on_contest).await? {
                stuck = Some((transfer, patience));
                wallet.look().await.map_err(unfinished)?;
            }
            rows = wallet.survey().await.map_err(unfinished)?;
        }

        // No payment depends on a closed lane, so most of the time is left for it.
        let (top, wait) = (rows.top, wallet.client.time_left() / 3);
        match timeout(wait, wallet.tend(rows)).await {
            Ok(Ok(top)) => Ok(top),
            Ok(Err(Error::Unanswered(_))) | Err(_) => Ok(top),
            Ok(Err(error)) => Err(error),
        }
    }

    /// Comes before a call sends named payments that an earlier call left. Another copy may since have closed their lane,
    /// and paid them in the next, and a closed lane still pays what it can afford.
    pub(super) async fn check_lane(&self) -> Result<(), Error> {
        let named = self.transact(|books| Ok(books.next_named(0)?));
        if named.await?.is_some() {
            self.survey().await.map_err(unfinished)?;
        }
        Ok(())
    }

    /// Reads every row, and records what that shows.
    pub(super) async fn survey(&self) -> Result<Rows, Error> {
        let earlier = self.transact(|books| Ok(books.rows()?)).await?;
        let rows = self.read_rows(&earlier).await?;
        self.lane.fetch_max(rows.top.lane(), Relaxed);

        let (rules, noted) = (self.client.rules(self.address()), rows.clone());
        let noting = self.transact(move |books| Ok(books.note_rows(&rules, &noted)?));
        let has_settled = noting.await?;

        let opening = rows.top.sequences().start;
        let receipts = async {
            if rows.top.lane() > earlier.top.lane() && self.fate(opening).await?.is_none() {
                self.fetch_receipt(opening).await?;
            }
            match has_settled {
                true => self.fetch_unproved(0..opening).await,
                false => Ok(()),
            }
        };
        (timeout(self.client.time_left() / 4, receipts).await).unwrap_or(Ok(()))?;
        Ok(rows)
    }

    /// Decides the next step, and signs it if it is an opening. `stuck` was sent, and has had its time.
    pub(super) async fn plan(
        &self,
        top: Row,
        mut wish: Wish,
        stuck: Option<Transfer>,
    ) -> Result<Step, Error> {
        let (rules, signer) = (self.client.rules(self.address()), self.signer());
        self.transact(move |books| {
            let known = books.all_known()?;
            wish.own = (books.by_sequence(top.next)?).map(|sent| sent.signed.transfer);
            let standing = rules.step(&top, &known, wish);
            let step = rules.step_after(&top, &known, wish, stuck);

            let can_go_on = match step {
                Step::Open(opening) => signer.sign(&books, opening)?,
                _ => true,
            };
            if !can_go_on {
                return Err(match first_contest(&books, &top)? {
                    Some(proof) => Error::Contested(proof),
                    None => Error::Stuck("it needs its passphrase to open a lane".into(), None),
                });
            }

            let lane = match (step, standing) {
                (Step::Open(transfer), _) | (_, Step::Finish(transfer)) => transfer.lane().first(),
                _ => top.sequences().start,
            };
            books.set_gate(lane)?;
            Ok(step)
        })
        .await
    }

    /// Finishes and refunds what the closed rows allow. Returns the highest row, which a refund credits.
    async fn tend(&self, mut rows: Rows) -> Result<Row, Error> {
        let rules = self.client.rules(self.address());
        let mut has_looked = false;
        let mut tried = Vec::new();
        while !rows.closed.is_empty() {
            let (closed, signer, skipped) = (rows.closed.clone(), self.signer(), tried.clone());
            let next = self.transact(move |books| {
                let known = books.all_known()?;
                for step in closed.iter().map(|row| rules.closed(row, &known)) {
                    match step {
                        Closed::Finish(it) if !skipped.contains(&it) => return Ok(step),
                        Closed::Refund(_) if !has_looked => return Ok(step),
                        Closed::Refund(it) if signer.sign(&books, it)? => {
                            return Ok(Closed::Finish(it));
                        }
                        _ => {}
                    }
                }
                Ok(Closed::Held)
            });
            match next.await? {
                Closed::Spent | Closed::Held => break,
                // A refund is the rival of any lock in its slot, so every gateway is asked first.
                Closed::Refund(_) => {
                    self.look().await?;
                    has_looked = true;
                }
                Closed::Finish(transfer) => {
                    tried.push(transfer);
                    if self.send_known(transfer, PATIENCE, OnContest::Stop).await? {
                        let top = rows.top;
                        rows = self.survey().await?;
                        // The rules have let only the row that was planned for pay.
                        let credited = rows.top.credited;
                        rows.top = Row { credited, ..top };
                    }
                }
            }
        }
        Ok(rows.top)
    }

    /// Sends a known transfer, and says whether its slot is decided. If it is not, that takes `patience`.
    pub(super) async fn press(
        &self,
        transfer: Transfer,
        patience: Duration,
        on_contest: OnContest,
    ) -> Result<bool, Error> {
        let deadline = Instant::now() + patience.min(self.client.time_left());
        let is_decided = self.send_known(transfer, patience, on_contest).await?;
        if !is_decided {
            sleep_until(deadline).await;
        }
        Ok(is_decided)
    }

    /// Sends a known transfer for at most `time`, and stores what is proved. Says whether its slot is decided.
    async fn send_known(
        &self,
        transfer: Transfer,
        time: Duration,
        on_contest: OnContest,
    ) -> Result<bool, Error> {
        let Some(transfer) = self.unless_given_up(transfer).await? else {
            return Ok(false);
        };
        self.seal_upkeep(transfer).await?;
        let signed = self.transact(move |books| Ok(books.signature_of(&transfer)?));
        let Some(signed) = signed.await? else {
            return Ok(true);
        };
        let signed = self.ready_to_send(&[signed]).await?[0];
        let receipt = match self.client.within(time).pay_or(&signed, on_contest).await {
            Ok(receipt) => receipt.into_inner(),
            Err(Error::Beaten(winner)) => *winner,
            Err(Error::ReceiptExpired) => return Ok(true),
            Err(Error::Contested(proof)) => {
                self.learn(vec![proof.first, proof.second]).await?;
                return Ok(false);
            }
            Err(Error::Pending(_)) => return Ok(false),
            Err(error) => return Err(error),
        };
        self.transact(move |books| Ok(books.recall(&bundle(receipt))?))
            .await?;
        Ok(true)
    }

    /// Asks every gateway what the account has signed, and stores that. Fails unless all had their time to answer.
    pub(super) async fn look(&self) -> Result<(), Error> {
        let (shown, is_whole) = self.client.shown_by_all(self.address()).await;
        self.learn(shown).await?;
        is_whole
    }

    /// Stores transfers of the account, whose signatures have been checked.
    pub(super) async fn learn(&self, shown: Vec<SignedTransfer>) -> Result<(), Error> {
        self.transact(move |books| Ok(shown.iter().try_for_each(|it| books.learn(it))?))
            .await
    }

    pub(super) fn signer(&self) -> Signer {
        Signer {
            network: self.client.network().clone(),
            key: self.key.clone(),
            has_missed_key: self.has_missed_key.clone(),
        }
    }

    async fn cannot_open(&self, step: Step, top: Row) -> Result<Error, Error> {
        let why = match step {
            Step::Ask(_) => "two tries at a new lane have failed, so another device may be using this key. Stop \
                             that one, and run `lantern thaw --again`, which may hold more money"
                .into(),
            Step::Unfunded { lacking } => format!(
                "it must be paid {} more, to cover its stuck payments and the reserve of a new lane",
                format_money(lacking, self.client.network())
            ),
            _ => "it has no lane left to try".into(),
        };
        let proof = self.transact(move |books| first_contest(&books, &top));
        Ok(Error::Stuck(why, proof.await?))
    }

    /// Why a payment in a closed lane is pending.
    pub fn held_error(&self, transfer: &Transfer) -> Error {
        self.client.held_error(transfer)
    }
}

impl Client {
    pub(crate) fn held_error(&self, transfer: &Transfer) -> Error {
        Error::Pending(Hint {
            gateway: Hint::WALLET.into(),
            code: Some(Code::Conflict),
            detail: format!(
                "the payment of {} to {} met another from the same key, and is held in a closed lane. You can \
                 spend the rest",
                format_money(transfer.amount, self.network()),
                transfer.recipient
            ),
        })
    }
}

/// Why an account with `spare` cannot open a lane.
pub(super) fn lane_unfunded(network: &Network, spare: u128, lacking: u128) -> Error {
    unfunded(network, spare.saturating_add(lacking), spare)
}

/// Two known rivals for the first slot of `top`, or a later one, that has them.
fn first_contest(books: &Transaction<'_>, top: &Row) -> Result<Option<Box<Equivocation>>, Error> {
    let known = books.all_known()?;
    let mut open = known.iter().filter(|it| it.sequence >= top.next);
    let Some([one, other]) = open.find_map(|it| known.at(it.sequence).first_chunk()) else {
        return Ok(None);
    };
    let both = books.signature_of(one)?.zip(books.signature_of(other)?);
    let both = both.filter(|(first, second)| !first.is_blank() && !second.is_blank());
    Ok(both.map(|(first, second)| Box::new(Equivocation { first, second })))
}
