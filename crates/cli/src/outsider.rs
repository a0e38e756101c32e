//! Asking a validator one thing at a time, without authenticating. Each answer's signatures are
//! checked.

use anyhow::{Context as _, Result, bail};
use lantern_net::{Connection, Frame, NetworkFolder, Reader, SendQueue};
use lantern_protocol::{
    ValidatorId, Verify as _, decode,
    wire::{Reply, ReplyFrame, Request, RequestError, RequestFrame},
};
use std::time::Duration;
use tokio::{task::JoinSet, time};

/// How long one question may take. That allows for a checkpoint's chunk from a busy validator.
const TIMEOUT: Duration = Duration::from_secs(20);
/// The wait before the same question is asked again.
const PAUSE: Duration = Duration::from_millis(200);

/// A connection to one validator. After an error it is of no more use.
pub struct Outsider<'a> {
    folder: &'a NetworkFolder,
    reader: Reader,
    outbox: SendQueue,
    asked: u64,
    /// Stops the writer when dropped.
    _writer: JoinSet<()>,
}

impl<'a> Outsider<'a> {
    pub async fn connect(folder: &'a NetworkFolder, validator: ValidatorId) -> Result<Self> {
        let connection = folder.dialer(validator, None).connect().await?;
        Ok(Self::new(folder, connection))
    }

    pub fn new(folder: &'a NetworkFolder, connection: Connection) -> Self {
        let outbox = SendQueue::new(1 << 16);
        let mut writer = JoinSet::new();
        let queue = outbox.clone();
        writer.spawn(async move { _ = connection.writer.drain(&queue).await });
        Self {
            folder,
            reader: connection.reader,
            outbox,
            asked: 0,
            _writer: writer,
        }
    }

    pub async fn ask(&mut self, request: Request) -> Result<Reply> {
        let ask = async {
            loop {
                self.asked += 1;
                self.outbox.send(Frame::new(&RequestFrame {
                    id: self.asked,
                    request: request.clone(),
                }));
                let answer: ReplyFrame = decode(&self.reader.next().await?)?;
                answer.verify(&self.folder.network)?;
                match answer.reply {
                    _ if answer.id != self.asked => bail!("it answered another question"),
                    Reply::Rejected(RequestError::Busy) => time::sleep(PAUSE).await,
                    Reply::Rejected(rejection) => bail!(rejection),
                    reply => return Ok(reply),
                }
            }
        };
        time::timeout(TIMEOUT, ask)
            .await
            .ok()
            .context("it did not answer in time")?
    }
}
