//! Speaking to one validator, as a gateway would.

use super::{Net, PATIENCE};
use lantern_net::Frame;
use lantern_protocol::{
    Life, Lineup, SignedBatch, SignedTransfer, ValidatorId, Vote, decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame},
};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Whether `validator` votes for `signed`, once it is up and votes at all.
pub async fn votes_for(net: &Net, validator: ValidatorId, signed: SignedTransfer) -> bool {
    let (_, [vote]) = votes_on(net, [validator], signed).await;
    vote.covers(0, 0)
}

/// A batch of `signed`, and the vote of each of `validators` on it, once they are all up and vote at all.
pub async fn votes_on<const N: usize>(
    net: &Net,
    validators: [ValidatorId; N],
    signed: SignedTransfer,
) -> (SignedBatch, [Vote; N]) {
    let patient = async {
        let mut lives = vec![Life::ZERO; net.network().size()];
        loop {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
            let batch = SignedBatch::under(
                Lineup::new(0, lives.clone()),
                now.as_millis() as u64,
                vec![signed],
            )
            .unwrap();
            let mut votes = Vec::new();
            for validator in validators {
                votes.extend(ask(net, validator, batch.clone(), &mut lives).await);
            }
            match votes.try_into() {
                Ok(votes) => return (batch, votes),
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, patient)
        .await
        .expect("the validator never voted")
}

/// A refusal may show later `lives`.
async fn ask(
    net: &Net,
    validator: ValidatorId,
    batch: SignedBatch,
    lives: &mut [Life],
) -> Option<Vote> {
    let request = Request::Vote(batch);
    let mut connection = net.folder.dialer(validator, None).connect().await.ok()?;
    let frame = Frame::new(&RequestFrame { id: 0, request });
    connection.writer.write(&[frame]).await.ok()?;
    let reply = decode::<ReplyFrame>(&connection.reader.next().await.ok()?);
    match reply.unwrap().reply {
        Reply::Vote { vote, .. } => Some(vote),
        Reply::Claims(shown) => {
            for claim in shown.claims.0 {
                let life = &mut lives[usize::from(claim.signer)];
                *life = claim.statement.max(*life);
            }
            None
        }
        _ => None,
    }
}
