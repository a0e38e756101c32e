//! Takes orders for invoices. All that arrive during one write share the next, and its sync.

use crate::{Error, Invoice, Merchant, Terms, books::Order};
use std::sync::Arc;
use tokio::sync::{Mutex, mpsc, oneshot};

const MAX_WAITING: usize = 8192;
const MAX_WRITE: usize = 512;

type Waiting = (Order, oneshot::Sender<Result<Invoice, Error>>);

/// The queue of orders.
pub struct Desk {
    sender: mpsc::Sender<Waiting>,
    receiver: Mutex<mpsc::Receiver<Waiting>>,
}

impl Desk {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_WAITING);
        Self {
            sender,
            receiver: Mutex::new(receiver),
        }
    }
}

impl Merchant {
    /// Opens an invoice, or gives the one that `idempotency_key` already has.
    pub async fn open_invoice(
        &self,
        terms: Terms,
        idempotency_key: Option<String>,
    ) -> Result<Invoice, Error> {
        terms.check()?;
        let (reply, answer) = oneshot::channel();
        self.desk
            .sender
            .try_send((
                Order {
                    terms,
                    idempotency_key,
                },
                reply,
            ))
            .or(Err(Error::Overloaded))?;
        // The reply is dropped only when the write has failed.
        answer
            .await
            .unwrap_or(Err(sqlx::Error::WorkerCrashed.into()))
    }
}

/// Answers orders, a batch at a time.
pub async fn serve(merchant: Arc<Merchant>) -> Result<(), Error> {
    let mut receiver = merchant.desk.receiver.lock().await;
    let mut batch = Vec::new();
    while receiver.recv_many(&mut batch, MAX_WRITE).await > 0 {
        let (orders, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        for (reply, answer) in replies
            .into_iter()
            .zip(merchant.books.open_invoices(&orders).await?)
        {
            // A shop that has hung up will ask again, with the same key.
            reply.send(answer).ok();
        }
    }
    Ok(())
}
