//! Group commit for the books: all the orders that arrive during one write share the next, and its
//! sync.

use crate::Error;
use tokio::sync::{Mutex, mpsc, oneshot};

/// Beyond this many, an order is refused as overloaded.
const MAX_WAITING: usize = 8192;
/// The most orders in one transaction, so that payments do not wait long behind it.
const MAX_WRITE: usize = 512;

type Waiting<Order, Record> = (Order, oneshot::Sender<Result<Record, Error>>);

/// The queue.
pub struct WriteQueue<Order, Record> {
    sender: mpsc::Sender<Waiting<Order, Record>>,
    receiver: Mutex<mpsc::Receiver<Waiting<Order, Record>>>,
}

impl<Order, Record> WriteQueue<Order, Record> {
    pub fn new() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_WAITING);
        Self {
            sender,
            receiver: Mutex::new(receiver),
        }
    }

    /// Queues `order`, and waits until it is in the books.
    pub async fn place(&self, order: Order) -> Result<Record, Error> {
        let (reply, answer) = oneshot::channel();
        self.sender
            .try_send((order, reply))
            .or(Err(Error::Overloaded))?;

        answer.await.unwrap_or(Err(Error::WriteFailed))
    }

    /// Answers orders, a batch at a time, with `write`.
    pub async fn serve<F>(&self, write: impl Fn(Vec<Order>) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<Vec<Result<Record, Error>>, Error>>,
    {
        let mut receiver = self.receiver.lock().await;
        let mut batch = Vec::new();
        while receiver.recv_many(&mut batch, MAX_WRITE).await > 0 {
            let (orders, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            let answers = match write(orders).await {
                Err(Error::CatchingUp) => replies.iter().map(|_| Err(Error::CatchingUp)).collect(),
                answers => answers?,
            };
            for (reply, answer) in replies.into_iter().zip(answers) {
                // A caller who has hung up will ask again, with the same key.
                reply.send(answer).ok();
            }
        }
        Ok(())
    }
}
