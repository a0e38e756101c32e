//! Asking a validator one thing at a time, as a stranger. Nothing that it says is checked here.

use crate::{blocking::blocking, miss::Miss, shared::Shared};
use lantern_net::{Frame, Reader, SendQueue};
use lantern_protocol::{
    Generation, ValidatorId, decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use std::time::Duration;
use tokio::{task::JoinSet, time::timeout};

/// Long enough for two megabytes from a busy validator on another continent.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Room for the longest request, which lists a page of ids.
const OUTBOX_BYTES: usize = 1 << 17;

/// A connection to one validator. After a miss it is of no more use.
pub struct Source {
    /// That of the key which answers.
    pub generation: Generation,
    reader: Reader,
    outbox: SendQueue,
    asked: u64,
    /// Stops the writer when dropped.
    _writer: JoinSet<()>,
}

impl Source {
    pub async fn connect(shared: &Shared, validator: ValidatorId) -> Result<Self, Miss> {
        let dialer = &shared.dialers[usize::from(validator)];
        let connection = dialer.connect().await?;
        let generation = dialer.generation_of(&connection);
        let outbox = SendQueue::new(OUTBOX_BYTES);
        let queue = outbox.clone();
        let mut writer = JoinSet::new();
        writer.spawn(async move { _ = connection.writer.drain(&queue).await });
        Ok(Self {
            generation,
            reader: connection.reader,
            outbox,
            asked: 0,
            _writer: writer,
        })
    }

    pub async fn ask(&mut self, request: Request) -> Result<Reply, Miss> {
        self.asked += 1;
        let id = self.asked;
        self.outbox.send(Frame::new(&RequestFrame { id, request }));
        let bytes = timeout(TIMEOUT, self.reader.next())
            .await
            .map_err(|_| Miss::Late)??;

        // Decoding a batch hashes its whole tree.
        let answer: ReplyFrame = blocking(move || decode(&bytes)).await?;
        match answer.reply {
            _ if answer.id != id => Err(Miss::Withheld),
            Reply::Rejected(rejection) => Err(Miss::Rejected(rejection)),
            reply => Ok(reply),
        }
    }
}
