//! A sender and its gateway, by hand.

use crate::cluster::{Cluster, eventually, wallet};
use futures_util::future::join_all;
use lantern_net::{Connection, Frame};
use lantern_protocol::{
    Certificate, Entry, Lineup, Reference, SignedBatch, SignedTransfer, Transfer, ValidatorId,
    Verify as _, Vote, decode,
    wire::{Claims, Reply, ReplyFrame, Request, RequestFrame, VoteRefusal},
};
use std::{
    ops::Range,
    time::{Duration, SystemTime},
};
use tokio::time::timeout;

/// A batch of `transfers`, issued now, for a network on which no seat has left life 0.
pub fn batch(transfers: &[SignedTransfer]) -> SignedBatch {
    batch_under(Lineup::ZERO, transfers)
}

pub fn batch_under(lineup: Lineup, transfers: &[SignedTransfer]) -> SignedBatch {
    SignedBatch::under(
        lineup,
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
        transfers.to_vec(),
    )
    .unwrap()
}

impl Cluster {
    /// A run in which wallet `sender` pays `amount` to wallet 0, each time.
    pub fn run(&self, sender: u8, sequences: Range<u64>, amount: u64) -> Vec<SignedTransfer> {
        let key = wallet(sender);
        let recipient = wallet(0).address();
        let reference = Reference::default();
        let transfer = |sequence| Transfer {
            sender: key.address(),
            sequence,
            recipient,
            amount,
            reference,
        };
        sequences
            .map(|sequence| transfer(sequence).sign(&self.folder.network, &key))
            .collect()
    }

    pub fn lineup(&self) -> Lineup {
        self.lineups.lock().unwrap().last().unwrap().clone()
    }

    /// A batch under the newest lineup that it knows.
    pub fn batch(&self, transfers: &[SignedTransfer]) -> SignedBatch {
        batch_under(self.lineup(), transfers)
    }

    fn learn(&self, Claims(claims): &Claims) {
        let mut lineups = self.lineups.lock().unwrap();
        let last = lineups.last().unwrap().clone();
        let life = |seat| {
            let shown = claims.iter().filter(|claim| claim.signer == seat);
            shown.fold(last.life(seat), |life, claim| life.max(claim.statement))
        };
        let newest = Lineup::new(0, self.folder.network.validators().map(life));
        lineups.extend((newest != last).then_some(newest));
    }

    pub async fn connect(&self, id: ValidatorId) -> Option<Connection> {
        self.folder.dialer(id, None).connect().await.ok()
    }

    /// Sends `frame` on a new connection. There is no reply if the validator is down, or hangs up.
    pub async fn send(&self, id: ValidatorId, frame: Frame) -> Option<Reply> {
        let mut connection = self.connect(id).await?;
        connection.writer.write(&[frame]).await.ok()?;
        loop {
            let answer: ReplyFrame = decode(&connection.reader.next().await.ok()?).unwrap();
            match answer
                .verified(&self.folder.network)
                .unwrap()
                .into_inner()
                .reply
            {
                Reply::Claims(shown) => self.learn(&shown.claims),
                reply => return Some(reply),
            }
        }
    }

    pub async fn ask(&self, id: ValidatorId, request: Request) -> Option<Reply> {
        self.send(id, Frame::new(&RequestFrame { id: 1, request }))
            .await
    }

    /// The validator's vote and its refusals, unless it gave no vote at all.
    pub async fn vote(
        &self,
        id: ValidatorId,
        batch: &SignedBatch,
    ) -> Option<(Vote, Vec<VoteRefusal>)> {
        match self.ask(id, Request::Vote(batch.clone())).await? {
            Reply::Vote { vote, refusals, .. } => Some((vote, refusals)),
            _ => None,
        }
    }

    /// Why the validator refuses `transfers`, once it votes.
    pub async fn refusals(
        &self,
        id: ValidatorId,
        transfers: &[SignedTransfer],
    ) -> Vec<VoteRefusal> {
        eventually("a vote", async || {
            self.vote(id, &self.batch(transfers)).await
        })
        .await
        .1
    }

    /// Has `voters` certify `transfers`, and delivers the certificate to them.
    pub async fn pay(&self, voters: &[ValidatorId], transfers: &[SignedTransfer]) {
        let entry = eventually("a certificate", async || {
            let batch = self.batch(transfers);
            let mut votes = Vec::new();
            for &id in voters {
                votes.push(
                    self.vote(id, &batch)
                        .await
                        .filter(|(_, refusals)| refusals.is_empty())?
                        .0,
                );
            }

            Some(Entry::Batch(
                batch.batch.clone(),
                Certificate {
                    header: batch.batch.header(),
                    votes,
                },
            ))
        });

        let entry = entry.await;
        for &id in voters {
            self.deliver(id, &entry).await;
        }
    }

    /// Has wallet 1, which has made `paid` transfers, pay until `voters` all hold one newer checkpoint. Returns how many
    /// transfers that holds, and how many the wallet has made by then.
    ///
    /// A cut can come when a batch is logged and not yet settled, or one of them can miss it. An idle network makes no other.
    pub async fn pay_until_checkpoint(&self, voters: &[ValidatorId], mut paid: u64) -> (u64, u64) {
        const EVERY_TURN_TWICE: Duration = Duration::from_secs(12);
        eventually("a checkpoint of all", async || {
            let before = self.status(voters[0]).await.settled;
            self.pay(voters, &self.run(1, paid..paid + 2_000, 1)).await;
            paid += 2_000;
            let made = eventually("a checkpoint", async || {
                let held = join_all(voters.iter().map(|&id| self.status(id))).await;
                let size = held[0].checkpoint;
                (size > before && held.iter().all(|it| it.checkpoint == size))
                    .then_some((size, paid))
            });
            timeout(EVERY_TURN_TWICE, made).await.ok()
        })
        .await
    }

    pub async fn deliver(&self, id: ValidatorId, entry: &Entry) {
        let deliver = async || self.ask(id, Request::Deliver(entry.clone())).await;
        eventually("a delivery", async || {
            deliver()
                .await
                .filter(|reply| matches!(reply, Reply::Delivered(_)))
        })
        .await;
    }
}
