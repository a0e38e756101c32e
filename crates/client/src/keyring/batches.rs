//! Gathers the reads and the transfers of payments that run at once. A batch leaves at once if none has left just before,
//! and never waits for an earlier one to end.

use super::{Keyring, PACE, lock, outbox};
use crate::{Error, Hint, client::Streamed};
use lantern_protocol::{Address, Balance, SignedTransfer};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep_until},
};

#[derive(Default)]
pub struct Batches {
    reads: Gathering<(Address, oneshot::Sender<Result<Balance, Hint>>)>,
    transfers: Gathering<Outgoing>,
}

/// A transfer, its account, and whom to tell whether its receipt is stored. It may be, after a refusal.
type Outgoing = (SignedTransfer, u32, watch::Sender<bool>);

/// The batch that has yet to leave, which its task owns, and when the next may.
struct Gathering<T>(Mutex<(Weak<Batch<T>>, Instant)>);

/// It has nothing once it has left.
type Batch<T> = Mutex<Option<Vec<T>>>;

impl<T> Default for Gathering<T> {
    fn default() -> Self {
        Self((Weak::new(), Instant::now()).into())
    }
}

impl<T: Send + 'static> Gathering<T> {
    /// Adds `item` to a batch. If that is a new one, `send` will be given it.
    fn add<F>(&self, item: T, send: impl FnOnce(Vec<T>) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send,
    {
        let (open, next) = &mut *lock(&self.0);
        if let Some(batch) = open.upgrade()
            && let Some(items) = &mut *lock(&batch)
        {
            return items.push(item);
        }
        let (batch, due) = (Arc::new(Mutex::new(Some(vec![item]))), *next);
        (*open, *next) = (Arc::downgrade(&batch), due.max(Instant::now()) + PACE);
        tokio::spawn(async move {
            sleep_until(due).await;
            let items = lock(&batch).take();
            send(items.unwrap_or_default()).await;
        });
    }
}

impl Keyring {
    /// A quorum read that begins after this call does.
    pub(super) async fn read(&self, address: Address) -> Result<Balance, Error> {
        let (client, (answer, answered)) = (self.client.clone(), oneshot::channel());
        let read = async move |asked: Vec<(_, oneshot::Sender<_>)>| {
            let addresses = Vec::from_iter(asked.iter().map(|it| it.0));
            let read = client.read_many(&addresses).await;
            for (index, (_, answer)) in asked.into_iter().enumerate() {
                _ = answer.send(match &read {
                    Ok(balances) => Ok(balances[index]),
                    Err(Error::Unanswered(hint)) => Err(hint.clone()),
                    Err(other) => Err(Hint::own(other)),
                });
            }
        };
        self.shared.batches.reads.add((address, answer), read);
        let stopped = |_| Err(Hint::own("its runtime has stopped"));
        (answered.await.unwrap_or_else(stopped)).map_err(Error::Unanswered)
    }

    /// Sends a transfer that is in the outbox, while the answer is kept. That changes to false at a refusal, and to true once its
    /// receipt is in the outbox too.
    pub(super) fn stream(&self, account: u32, signed: SignedTransfer) -> watch::Receiver<bool> {
        let (keyring, (confirm, confirmed)) = (self.clone(), watch::channel(false));
        let send = move |batch| keyring.send_batch(batch);
        (self.shared.batches.transfers).add((signed, account, confirm), send);
        confirmed
    }

    async fn send_batch(self, batch: Vec<Outgoing>) {
        // Of two for one slot, the first's caller has gone.
        let waiting: HashMap<_, _> = (batch.into_iter())
            .map(|it| (it.0.transfer.slot(), it))
            .collect();
        let transfers = waiting.values().map(|it| it.0).collect();
        let waiting = Mutex::new(waiting);
        let is_wanted = |slot: &_| lock(&waiting).get(slot).is_some_and(|it| !it.2.is_closed());
        let (outcomes, mut outcome) = mpsc::unbounded_channel();
        let (client, shared) = (self.client, Arc::downgrade(&self.shared));
        drop(self.shared);
        let store = async {
            while let Some(streamed) = outcome.recv().await {
                let bundle = match streamed {
                    Streamed::Confirmed(bundle) => bundle,
                    Streamed::Refused(slot) => {
                        lock(&waiting).get(&slot).inspect(|it| _ = it.2.send(false));
                        continue;
                    }
                };
                let inclusions = bundle.inclusions.iter();
                let sent =
                    Vec::from_iter(inclusions.map(|it| lock(&waiting).remove(&it.transfer.slot())));
                let accounts = Vec::from_iter(sent.iter().map(|it| Some(it.as_ref()?.1)));
                let Some(shared) = shared.upgrade() else {
                    return;
                };
                tokio::spawn(async move {
                    let prove = move |db: &_| outbox::prove(db, &bundle, |at| accounts[at]);
                    if shared.outbox.run(prove).await.is_ok() {
                        (sent.into_iter().flatten()).for_each(|it| _ = it.2.send(true));
                    }
                });
            }
        };
        tokio::join!(client.pay_each(transfers, outcomes, &is_wanted), store);
    }
}
