//! A listed gateway that vouches for a bad signature, with the liars' help. No honest validator may vote.

use super::{Exam, PRIVATE};
use crate::{
    line::Line,
    measure::{SECOND, unix_ms},
    testnet::{Conduct, Node},
    wallets,
};
use futures_util::future::join_all;
use lantern_net::NetworkFolder;
use lantern_protocol::{
    Reference, SignedBatch, Transfer, ValidatorId, Vote,
    wire::{Reply, Request, RequestError},
};

/// Each forgery is fined, and the real gateway with that key pays. So they are few.
const EVERY: u64 = 3 * SECOND;

/// Sends a forgery to every honest validator, now and then, under the last gateway's key.
pub async fn forge(exam: &Exam, folder: &NetworkFolder) {
    let key = exam
        .spec
        .key(
            exam.spec
                .gateways()
                .last()
                .expect("a network has a gateway"),
        )
        .key();
    let honest = exam.spec.with(Conduct::Honest);
    let lines: Vec<_> = honest
        .iter()
        .map(|&id| Line::open_as(folder, id, Some(&key)))
        .collect();
    for turn in 1..exam.span / EVERY {
        exam.clock.reach(turn * EVERY).await;
        if !exam.is_running() {
            return;
        }
        let (forged, vouch) = forgery(exam, &honest, turn).await;
        let asks = lines
            .iter()
            .map(|line| line.ask_then(Request::Vote(forged.clone()), Some(vouch.clone())));
        for (reply, id) in join_all(asks).await.into_iter().zip(&honest) {
            if let Some(reply @ (Reply::Vote { .. } | Reply::Rejected(RequestError::Invalid(_)))) =
                reply
            {
                let how = || format!("validator {id}, forgery {turn}: {reply:?}");
                exam.check(
                    "a false vouch wins no vote",
                    matches!(reply, Reply::Rejected(_)),
                    how,
                );
            }
        }
    }
}

/// A batch whose one transfer is signed by its recipient, and one of four false vouches for it.
async fn forgery(exam: &Exam, honest: &[ValidatorId], turn: u64) -> (SignedBatch, Request) {
    let (network, liars) = (exam.client.network(), exam.spec.with(Conduct::Lying));
    // Both wallets are empty, so the true twin takes no lock.
    let (owner, thief) = (wallets::key(PRIVATE - 1), wallets::key(PRIVATE - 2));
    let (sender, recipient) = (owner.address(), thief.address());
    let transfer = Transfer {
        sender,
        sequence: 0,
        recipient,
        amount: turn,
        reference: Reference::default(),
    };
    let (now, lineup) = (unix_ms(), crate::line::lineup(&exam.lines));
    let [twin, forged] = [&owner, &thief].map(|key| {
        let signed = vec![transfer.sign(network, key)];
        SignedBatch::under(lineup.clone(), now, signed).expect("it is well formed")
    });
    let vote = |id, key| Vote::new(network, id, key, &forged.batch.header(), Vec::new());
    let keys: Vec<_> = liars
        .iter()
        .map(|&id| exam.spec.key(Node::Validator(id)).key())
        .collect();
    let lies = liars.iter().zip(&keys).map(|(&id, key)| vote(id, key));
    let enough = network.faults() + 1;
    let mut votes: Vec<_> = match turn % 4 {
        0 => lies.collect(),
        1 => lies.cycle().take(enough).collect(),
        2 => lies
            .chain(honest.iter().map(|&id| vote(id, &thief)))
            .take(enough)
            .collect(),
        _ => {
            let votes = join_all(honest.iter().map(|&id| exam.vote(id, &twin))).await;
            votes.into_iter().flatten().take(enough).collect()
        }
    };
    votes.sort_unstable_by_key(|vote| vote.voter);
    (forged, Request::Vouch(votes))
}
