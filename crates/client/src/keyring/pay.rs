//! Paying: look in the outbox, read the account, do what the rules say, and again until the payment is decided.

use super::{Keyring, Screened, outbox, turns::Place};
use crate::{
    Client, Error, Fate, Hint, Payment, Rows, format_money,
    former::{self, Chooser},
    wallet::{bundle, unfunded},
};
use futures_util::{FutureExt as _, StreamExt as _, stream};
use lantern_protocol::{
    Address, MAX_BATCH, SecretKey, SignedTransfer, Slot, Transfer, Verify as _, api::Code,
};
use lantern_wallet_rules::{Asked, Books, CALL_OFF, Errand, Row};
use std::{collections::HashMap, ops::Range};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, timeout},
};

/// The longest key, in bytes.
const LONGEST_KEY: usize = 1_024;

/// What a call is for.
#[derive(Clone, Copy)]
pub(super) enum Call {
    /// To pay or finish. It began after so many [cancels](super::cancel::Cancels) had been answered.
    Pays(u64),
    /// To [cancel](super::cancel) the payment in this slot. It ends where it would sign.
    Cancels(u64),
}

/// One account, while a call has its turn.
struct Payer<'a> {
    keyring: &'a Keyring,
    account: u32,
    key: SecretKey,
    /// Its requests share one timeout.
    client: Client,
    /// The key of the payment, and its transfer for any slot. There is none if the call only finishes what is pending.
    asked: Option<(String, Transfer)>,
    /// A slot whose transfer was refused, or for which another may be on its way, and what was shown of it.
    refused: Option<(u64, Vec<SignedTransfer>)>,
    /// The next slot as it was when the caller's word was needed. The word covers nothing that has settled since.
    word_at: Option<u64>,
    /// Whether this call has signed a marker. From then on another copy may be paying beside it.
    has_marked: bool,
    looked_at: Option<u64>,
    /// The slot in which the payment was last pending, during this call.
    pending_at: Option<u64>,
    call: Call,
}

impl Keyring {
    /// Pays from `account`, and returns the transfer once its [receipt](Self::receipt) is verified and stored. The payment needs
    /// a [key](Payment::key), which names it in the whole keyring. However often that is repeated, in any
    /// folder, it is paid once. Call this from many tasks at once: each account pays one at a time.
    pub async fn pay(&self, account: u32, payment: Payment) -> Result<Transfer, Error> {
        self.pay_in(self.begin(), account, payment).await
    }

    fn begin(&self) -> Call {
        Call::Pays(self.shared.cancels.count())
    }

    async fn pay_in(&self, call: Call, account: u32, payment: Payment) -> Result<Transfer, Error> {
        let key = payment.key.clone().unwrap_or_default();
        if key.trim().is_empty() {
            return Err(Error::BadKey(key, "is empty"));
        }
        if key.len() > LONGEST_KEY {
            let start = key.chars().take(32).collect();
            return Err(Error::BadKey(start, "goes on for over 1,024 bytes"));
        }
        self.check_opened(account)?;
        let error = match self.take_turn(account, Some(payment), call).await {
            Ok(paid) => return Ok(paid.expect("it was asked for a payment")),
            Err(error) => error,
        };

        // An error may be about an earlier payment, or may have come before this one was looked for.
        let sent = self.find(&key).await?;
        Err(match (error, sent.map(|sent| sent.fate)) {
            (error @ (Error::KeyReused(_) | Error::Contested(_) | Error::Stuck(..)), _) => error,
            (Error::Pending(hint), None) => Error::Unanswered(hint),
            (error, None) => error,
            (Error::Unanswered(hint), Some(_)) => Error::Pending(hint),
            (error, Some(Fate::Pending)) if error.is_signed() => error,
            (error, Some(_)) => Error::Pending(Hint::own(error.after_signing(1))),
        })
    }

    /// Pays each from its account, and tells `progress` how many have ended. One account's go in their order, and each
    /// succeeds or fails by itself. Once two timeouts pass in which the network answers none, the rest are not tried.
    pub async fn pay_all(
        &self,
        payments: Vec<(u32, Payment)>,
        mut progress: impl FnMut(usize),
    ) -> Vec<Result<Transfer, Error>> {
        let call = self.begin();
        let keys = Vec::from_iter(payments.iter().map(|it| it.1.key.clone()));
        let (mut queues, mut places) = (Vec::new(), HashMap::new());
        for (index, (account, payment)) in payments.into_iter().enumerate() {
            let place = *places.entry(account).or_insert(queues.len());
            queues.resize_with(queues.len().max(place + 1), || {
                (account, Vec::with_capacity(1))
            });
            queues[place].1.push((index, payment));
        }

        let mut results = Vec::from_iter(keys.iter().map(|_| None));
        let (ended, mut endings) = mpsc::unbounded_channel();
        let (mut queues, mut tasks) = (queues.into_iter(), JoinSet::new());
        let (mut count, mut answered) = (0, Instant::now());
        while count < keys.len() {
            while tasks.len() < MAX_BATCH
                && let Some((account, queue)) = queues.next()
            {
                let (keyring, ended) = (self.clone(), ended.clone());
                tasks.spawn(async move {
                    for (index, payment) in queue {
                        _ = ended.send((index, keyring.pay_in(call, account, payment).await));
                    }
                });
            }
            let (index, result) = tokio::select! {
                Some(ending) = endings.recv() => ending,
                Some(task) = tasks.join_next() => {
                    task.expect("paying does not panic");
                    continue;
                }
            };
            let is_silence = matches!(&result, Err(Error::Pending(hint) | Error::Unanswered(hint)) if hint.code != Some(Code::Conflict));
            results[index] = Some(result);
            count += 1;
            progress(count);
            match is_silence {
                true if answered.elapsed() >= 2 * self.client.timeout() => break,
                true => {}
                false => answered = Instant::now(),
            }
        }

        tasks.shutdown().await;
        while let Ok((index, result)) = endings.try_recv() {
            results[index] = Some(result);
        }
        let result = async |(result, key): (Option<_>, Option<String>)| match result {
            Some(result) => result,
            None => {
                let hint = Hint::own("the list was given up, since the network does not answer");
                Err(match self.find(&key.unwrap_or_default()).await? {
                    Some(_) => Error::Pending(hint),
                    None => Error::Unanswered(hint),
                })
            }
        };
        let mut all = Vec::with_capacity(keys.len());
        for one in results.into_iter().zip(keys) {
            all.push(result(one).await);
        }
        all
    }

    /// Sees every pending transfer decided, as after a crash, and returns how many accounts had one. It signs no payment, so
    /// one that was beaten is unpaid until it is repeated. What is held in a closed lane stays so.
    pub async fn finish(&self) -> Result<usize, Error> {
        let accounts = self.shared.outbox.run(outbox::pending_accounts).await?;
        let count = accounts.len();
        let finishing =
            stream::iter(accounts).map(|account| self.take_turn(account, None, self.begin()));
        let results: Vec<_> = finishing.buffer_unordered(MAX_BATCH).collect().await;
        match results.into_iter().find_map(Result::err) {
            Some(Error::Unanswered(hint)) => Err(Error::Pending(hint)),
            Some(error) => Err(error),
            None => Ok(count),
        }
    }

    async fn take_turn(
        &self,
        account: u32,
        payment: Option<Payment>,
        call: Call,
    ) -> Result<Option<Transfer>, Error> {
        let client = self.client.since(Instant::now());
        let _turn = self.turn(account, &client).await?;
        self.see_to(account, payment, call, &client).await
    }

    pub(super) async fn turn(&self, account: u32, client: &Client) -> Result<Place<'_>, Error> {
        let turn = timeout(client.time_left(), self.shared.turns.take(account)).await;
        let late = |_| Hint::own("an earlier payment from this account is still under way");
        turn.map_err(late).map_err(Error::Unanswered)
    }

    /// For a `call` that has the account's turn. Gives the transfer that has paid `payment`, or none if that is cancelled in time.
    pub(super) async fn see_to(
        &self,
        account: u32,
        payment: Option<Payment>,
        call: Call,
        client: &Client,
    ) -> Result<Option<Transfer>, Error> {
        let key = self.shared.branch.key(account);
        let asked = payment.map(|payment| {
            let payment = payment.stamped(key.address());
            let transfer = payment.transfer(key.address(), 0);
            (payment.key.unwrap_or_default(), transfer)
        });
        let mut payer = Payer {
            keyring: self,
            account,
            key,
            client: client.clone(),
            asked,
            refused: None,
            word_at: None,
            has_marked: false,
            looked_at: None,
            pending_at: None,
            call,
        };
        payer.run().await
    }
}

fn ask(asked: &Option<(String, Transfer)>) -> Option<Asked<'_>> {
    asked.as_ref().map(|(key, transfer)| Asked {
        transfer: *transfer,
        key: Some(key),
        is_rest: false,
    })
}

impl Payer<'_> {
    async fn run(&mut self) -> Result<Option<Transfer>, Error> {
        let (store, account) = (&self.keyring.shared.outbox, self.account);
        let rules = self.client.rules(self.key.address());
        let (mut has_surveyed, cancels) = (false, matches!(self.call, Call::Cancels(_)));
        loop {
            has_surveyed |= self.keyring.shared.survey.is_done();
            let asked = self.asked.clone();
            let books = store.run(move |db| {
                let books = outbox::books(db, account, ask(&asked))?;
                Ok((books, outbox::has_copy(db, account)?))
            });
            let (mut books, has_copy) = books.await?;
            books.looked_at = self.looked_at;
            if has_copy {
                self.client.note_copy(self.key.address());
            }
            let own = (books.pending.iter()).find(|it| it.key == Some(self.id()));
            self.pending_at = own.map(|it| it.transfer.sequence).or(self.pending_at);
            let called_off = self.called_off().await?;
            books.is_called_off = called_off.is_some();
            if let Call::Cancels(slot) = self.call {
                (books.since, self.pending_at) = (slot, Some(slot));
            }
            let (turn, top) = match books.verdict(ask(&self.asked)) {
                Some(turn) => (turn, Row::default()),
                None => {
                    let Rows { top, closed } = self.rows(&books).await?;
                    let has_word = self.word_at == Some(top.next);
                    let turn = rules.errand(ask(&self.asked), &books, (&top, &closed), has_word);
                    (turn, top)
                }
            };

            match turn {
                Errand::Idle => return Ok(None),
                Errand::Paid(transfer) => return self.found(&books, transfer).await.map(Some),
                Errand::CalledOff => return Err(called_off.expect("it is called off")),
                Errand::Reused => return Err(Error::KeyReused(self.id())),
                Errand::Recall(slots) => self.recall(slots, &books, &top).await?,
                Errand::Deliver(first) => {
                    let receipt = self
                        .keyring
                        .own_receipt(account, first..=Slot::MAX_SEQUENCE);
                    if let Some(receipt) = receipt.await? {
                        self.client.deliver(&receipt).await?;
                    }
                }
                Errand::Void(transfer) => {
                    (store.run(move |db| outbox::forget(db, account, &transfer))).await?;
                }
                Errand::Held(transfer) => return Err(self.client.held_error(&transfer)),
                Errand::Alike(first) => {
                    let (count, last) = (1, first);
                    self.doubt(&top, Error::LooksPaid { count, first, last })?;
                }
                Errand::MayBeHeld(sequence) => self.doubt(&top, Error::MayBeHeld(sequence))?,
                Errand::Unfunded(spare) if !cancels => return Err(self.unfunded(spare)),
                Errand::Unfunded(_) | Errand::Look | Errand::Mark(_) | Errand::Sign(_)
                    if !has_surveyed =>
                {
                    let lacking = self.keyring.survey(&self.client).await?;
                    if lacking > 0 && !self.keyring.not_paid_before {
                        return Err(Error::UnknownTransfers(lacking));
                    }
                    (has_surveyed, self.client) = (true, self.client.since(Instant::now()));
                }
                Errand::Unfunded(_) => return Ok(None),
                Errand::Look | Errand::Mark(_) | Errand::Sign(_) if cancels => {
                    return Ok(None);
                }
                Errand::Look => self.look(&books, &top).await?,
                Errand::Send(transfer) => self.send_stored(transfer).await?,
                Errand::Mark(marker) => {
                    self.check(&top).await?;
                    self.has_marked = true;
                    // The word covers what this call itself adds to the history.
                    if self.sign_and_send(marker, None, &books, &top).await? {
                        self.word_at = self.word_at.map(|at| at + u64::from(at == top.next));
                    }
                }
                Errand::Sign(transfer) => {
                    self.check(&top).await?;
                    if (self.sign_and_send(transfer, Some(self.id()), &books, &top)).await? {
                        return Ok(Some(transfer));
                    }
                }
            }
        }
    }

    /// How this call ends, if its payment has been called off since it began.
    async fn called_off(&self) -> Result<Option<Error>, Error> {
        let (Call::Pays(began), Some((id, _))) = (self.call, &self.asked) else {
            return Ok(None);
        };
        let cancelled = self.keyring.shared.cancels.since(began, id);
        let Some((account, slot)) = cancelled.or(self.pending_at.map(|it| (self.account, it)))
        else {
            return Ok(None);
        };
        Ok(
            match self.keyring.own_receipt(account, slot..=slot).await? {
                Some(winner) if cancelled.is_some() || winner.transfer().reference == CALL_OFF => {
                    Some(Error::Beaten(winner.into()))
                }
                _ => cancelled.map(|_| Error::Void(slot)),
            },
        )
    }

    async fn recall(&mut self, slots: Range<u64>, books: &Books, top: &Row) -> Result<(), Error> {
        // After a crash only pending rows lack their receipts, and those are new.
        if books.pending.is_empty() {
            self.keyring.recall_all(&self.client).await?;
        }
        let lane = self.key.address().lane(0).slot(slots.start).lane();
        let recalling = self
            .keyring
            .recall(&mut self.client, self.account, lane, slots);
        if let Some(lacking) = recalling.await? {
            let mut pending = books.pending.iter();
            let lost = pending.find(|it| it.transfer.sequence == lacking.start);
            if lost.is_some_and(|it| self.asked.is_none() || it.key == Some(self.id())) {
                return Err(Error::ReceiptExpired);
            }
            self.doubt(top, Error::UnknownTransfers(lacking.end - lacking.start))?;
        }
        Ok(())
    }

    fn id(&self) -> String {
        (self.asked.as_ref()).map_or_else(String::new, |(key, _)| key.clone())
    }

    /// Returns the payment's certified `transfer`, having noted its key if it came from elsewhere.
    async fn found(&self, books: &Books, transfer: Transfer) -> Result<Transfer, Error> {
        if (books.certified.iter()).any(|it| it.transfer == transfer && it.key.is_none()) {
            let (account, key) = (self.account, self.id());
            let name = move |db: &_| outbox::name(db, account, transfer.sequence, &key);
            self.keyring.shared.outbox.run(name).await?;
        }
        Ok(transfer)
    }

    /// Fails with `error`, unless the caller's word covers all that `top` shows. It does not if the account has paid since.
    fn doubt(&mut self, top: &Row, error: Error) -> Result<(), Error> {
        let has_begun = self.has_marked || self.pending_at.is_some();
        if !self.keyring.not_paid_before || has_begun || self.word_at.is_some() {
            return Err(error);
        }
        self.word_at = Some(top.next);
        Ok(())
    }

    fn unfunded(&self, spare: u128) -> Error {
        let needed = self.asked.as_ref().map_or(0, |it| it.1.amount.into());
        unfunded(self.client.network(), needed, spare)
    }

    async fn read(&self, address: Address) -> Result<Row, Error> {
        let late = |_| Error::Unanswered(Hint::own("no gateway has answered a read in time"));
        let read = timeout(self.client.time_left(), self.keyring.read(address));
        let read = read.await.map_err(late)??;
        let counters = read.counters;
        Ok(Row {
            next: counters.next,
            debited: counters.debited,
            // Medians may come from different moments, so this takes the lesser balance.
            credited: (counters.credited).min(counters.debited.saturating_add(read.amount)),
            undecided: counters.undecided,
        })
    }

    /// Asks what else the key has signed. The next read sees to anything that is still open.
    async fn look(&mut self, books: &Books, top: &Row) -> Result<(), Error> {
        let late = |_| Error::Unanswered(Hint::own("too many accounts are looking for locks"));
        let alone = timeout(self.client.time_left(), self.keyring.shared.alone.acquire()).await;
        let (_alone, address) = (alone.map_err(late)?, self.key.address());
        let mut shown = self.client.look(address, top, books.is_alone(top)).await?;
        shown.retain(|it| it.transfer.sequence >= top.next);
        self.refused = (!shown.is_empty()).then_some((u64::MAX, shown));
        self.looked_at = Some(top.next);
        Ok(())
    }

    /// The account's rows, once nothing stands in the way of a payment.
    async fn rows(&mut self, books: &Books) -> Result<Rows, Error> {
        let (address, shared) = (self.key.address(), &self.keyring.shared);
        let top = self.read(address).await?;
        let refused = self.refused.take().filter(|it| it.0 >= top.next);
        // A wallet's folder may hold an opening that is on its way.
        let folder = shared.lent.join(self.account.to_string());
        if top.lane() == 0 && refused.is_none() && !folder.exists() {
            let closed = Vec::new();
            return Ok(Rows { top, closed });
        }

        let _alone = shared.alone.acquire().await;
        let shown = match refused {
            Some((_, shown)) if shown.is_empty() => self.client.shown_by_any(address).await,
            refused => refused.unwrap_or_default().1,
        };
        let wallet = self.keyring.lend(self.account, &self.client).await?;
        let has_own = (books.pending.iter()).any(|it| it.transfer.sequence >= top.next);
        let (rows, is_idle) = wallet.make_way(shown, has_own).await?;
        if is_idle {
            _ = std::fs::remove_dir_all(folder);
        }
        Ok(rows)
    }

    /// Makes the checks of the payment that the rules do not.
    async fn check(&self, top: &Row) -> Result<(), Error> {
        let (id, asked) = self.asked.clone().expect("only a payment is checked");
        let transfer = Transfer {
            sequence: top.next,
            ..asked
        };
        let (network, account, recipient) = (self.client.network(), self.account, asked.recipient);
        transfer.check_fields()?;
        if !recipient.is_point() {
            return Err(Error::Unspendable(recipient));
        }
        let reserve = network.parameters().reserve;
        if transfer.amount < reserve && self.read(recipient).await?.credited == 0 {
            let reserve = format_money(reserve, network);
            return Err(Error::RecipientUnopened { recipient, reserve });
        }
        if !self.keyring.not_paid_before {
            let folder = self.keyring.shared.lent.with_file_name("");
            let named = Some((id.clone(), transfer));
            former::check_unpaid_apart(&folder, network, ask(&named), Chooser::Program).await?;
            former::check_knows_past_apart(&folder, network, former::Signer::Keyring).await?;
        }
        let payout = Screened::Payout {
            account,
            id: id.clone(),
            transfer,
        };
        let late = |_| Error::Screen("it has not answered in time".into());
        let allowed = timeout(self.client.time_left(), self.keyring.allows(payout));
        if !allowed.await.map_err(late)?.map_err(Error::Screen)? {
            return Err(Error::Refused(id));
        }
        let spare = self.client.rules(transfer.sender).spare(top);
        let slack = spare.saturating_sub(transfer.amount.into());
        let held = (self.keyring).withheld(&self.client, account, top.credited, slack);
        let held = held.await?;
        if held > slack {
            return Err(self.unfunded(spare.saturating_sub(held)));
        }
        Ok(())
    }

    /// Says whether `transfer` is confirmed. It is not even sent if its slot or `key` was taken meanwhile.
    async fn sign_and_send(
        &mut self,
        transfer: Transfer,
        key: Option<String>,
        books: &Books,
        top: &Row,
    ) -> Result<bool, Error> {
        let (account, is_whole) = (self.account, books.gap(top).is_empty());
        let (signed, is_payment) = (
            transfer.sign(self.client.network(), &self.key),
            key.is_some(),
        );
        let insert = move |db: &_| outbox::insert(db, account, key.as_deref(), &signed, is_whole);
        if !self.keyring.shared.outbox.run(insert).await? {
            return Ok(false);
        }
        self.pending_at = is_payment.then_some(transfer.sequence).or(self.pending_at);
        self.send(signed).await
    }

    /// No passphrase guards the outbox, so nothing is signed for being found there. A row that does not bear this key's
    /// signature is dropped, as an old copy of the folder would lack it.
    async fn send_stored(&mut self, transfer: Transfer) -> Result<(), Error> {
        let (store, account) = (&self.keyring.shared.outbox, self.account);
        let signed = store.run(move |db| outbox::signed(db, account, &transfer));
        let is_genuine = |it: &SignedTransfer| {
            transfer.sender == self.key.address() && it.verify(self.client.network()).is_ok()
        };
        if let Some(signed) = signed.await?.filter(is_genuine) {
            return self.send(signed).await.map(drop);
        }
        tracing::warn!(
            "dropping a row of account {account} that its key did not sign: {transfer:?}"
        );
        self.refused = Some((u64::MAX, Vec::new()));
        (store.run(move |db| outbox::forget(db, account, &transfer))).await
    }

    /// Sends a stored transfer, and stores what is proved of its slot. Says whether it is confirmed.
    async fn send(&mut self, signed: SignedTransfer) -> Result<bool, Error> {
        let (account, shared) = (self.account, &self.keyring.shared);
        let late = |_| Error::Pending(Hint::own("no gateway has given its receipt in time"));
        let mut streamed = self.keyring.stream(account, signed);
        let outcome = timeout(self.client.time_left(), streamed.changed()).await;
        _ = outcome.map_err(late)?;

        let alone = async {
            let alone = timeout(self.client.time_left(), shared.alone.acquire()).await;
            let _alone = alone.map_err(late)?;
            self.client.pay(&signed).await
        };
        let paid = tokio::select! {
            biased;
            true = streamed.wait_for(|is_stored| *is_stored).map(|it| it.is_ok()) => return Ok(true),
            paid = alone => paid,
        };
        drop(streamed);
        let sequence = signed.transfer.sequence;
        let receipt = match paid {
            Ok(receipt) => receipt.into_inner(),
            Err(Error::Beaten(winner)) => *winner,
            Err(Error::ReceiptExpired) => return Ok(false),
            Err(Error::Contested(proof)) => {
                self.refused = Some((sequence, vec![proof.first, proof.second]));
                return Ok(false);
            }
            Err(Error::Pending(Hint { code: Some(_), .. }))
                if !self.client.time_left().is_zero() =>
            {
                self.refused = Some((sequence, Vec::new()));
                return Ok(false);
            }
            Err(error) => return Err(error),
        };
        let is_ours = *receipt.transfer() == signed.transfer;
        let prove = move |db: &_| outbox::prove(db, &bundle(receipt), |_| Some(account));
        shared.outbox.run(prove).await?;
        Ok(is_ours)
    }
}
