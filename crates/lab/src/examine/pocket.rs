//! The certificate that no validator knows of.
//!
//! A sender shows one transfer to just enough honest validators, and a rival to everyone else. The liars
//! sign the first in secret. So the sender holds a receipt that the validators cannot finish, and only
//! their locks stand between it and a double spend. It keeps the receipt until the run ends.

use super::{Exam, PAYERS};
use crate::{
    line::lock,
    measure::SECOND,
    testnet::{Conduct, Node},
};
use futures_util::{
    StreamExt,
    future::{join, join_all},
    stream,
};
use lantern_checker::{Act, Event};
use lantern_protocol::{
    Certificate, InclusionBuilder, Receipt, SignedTransfer, ValidatorId, Verify, Vote, encode,
};
use rand::seq::SliceRandom;
use std::sync::Arc;
use tokio::task::JoinSet;

pub const PER_SECOND: u64 = 10;
const AMOUNT: u64 = 7;
/// How many receipts are delivered at once. Each takes five round trips, which may be long ones.
const WIDTH: usize = 384;

pub struct Pocket {
    receipt: Receipt,
    /// The honest validators that signed the receipt.
    pub voters: Vec<ValidatorId>,
    /// What they must never sign.
    pub rival: SignedTransfer,
}

/// Makes pockets until the run ends.
pub async fn fill(exam: &Arc<Exam>) {
    let mut tasks = JoinSet::new();
    for turn in 0..exam.span / SECOND * PER_SECOND {
        exam.clock.reach(turn * SECOND / PER_SECOND).await;
        let exam = exam.clone();
        tasks.spawn(async move {
            let Some(pocket) = make(&exam, PAYERS + turn).await.map(Arc::new) else {
                return;
            };
            lock(&exam.pockets).push(pocket.clone());
            look_for(&exam, &pocket).await;
        });
    }
    tasks.join_all().await;
}

/// Delivers every receipt, the newest first. There must be some, and each must then count.
pub async fn empty(exam: &Exam) {
    let pockets = std::mem::take(&mut *lock(&exam.pockets));
    let how = || "none was ever made, so the checks on them were not tried".into();
    exam.check("P7 some receipt was withheld", !pockets.is_empty(), how);
    let deliver = |pocket: Arc<Pocket>| async move {
        let transfer = pocket.receipt.transfer();
        if exam
            .read(transfer.recipient)
            .await
            .is_some_and(|read| read.amount == 0)
        {
            exam.saw("receipts still unknown to the validators at the end");
        }
        let delivered = exam.client.deliver(&pocket.receipt).await;
        if delivered.is_ok() {
            exam.record(&Event::Delivered(transfer.to_bytes()));
        }
        let paid = exam.read(transfer.recipient).await.map(|read| read.amount);
        let how = || format!("{transfer:?} was {delivered:?}, and paid {paid:?}");
        exam.check(
            "P7 a withheld receipt pays when delivered",
            paid == Some(transfer.amount.into()),
            how,
        );
    };
    stream::iter(pockets.into_iter().rev())
        .for_each_concurrent(WIDTH, deliver)
        .await;
}

async fn make(exam: &Exam, index: u64) -> Option<Pocket> {
    let (network, liars) = (exam.client.network(), exam.spec.with(Conduct::Lying));
    let mut honest = exam.spec.with(Conduct::Honest);
    honest.retain(|&id| exam.lines[usize::from(id)].is_up());
    honest.shuffle(&mut rand::rng());
    // One voter that stays silent spoils the receipt.
    let absent = lock(&exam.absent).clone();
    honest.sort_by_key(|id| absent.contains(id));
    let (voters, others) = honest.split_at_checked(network.quorum().checked_sub(liars.len())?)?;
    let signed = exam.sign(index, 0, 2 * index, AMOUNT, Act::Equivocate);
    let rival = exam.sign(index, 0, 2 * index + 1, AMOUNT + 1, Act::Equivocate);
    let (first, second) = (exam.batch(vec![signed]), exam.batch(vec![rival]));
    let (votes, _) = join(
        join_all(voters.iter().map(|&id| exam.vote(id, &first))),
        join_all(
            others
                .iter()
                .chain(&liars)
                .map(|&id| exam.vote(id, &second)),
        ),
    )
    .await;

    let header = first.batch.header();
    let lie = |&id| {
        Vote::new(
            network,
            id,
            &exam.spec.key(Node::Validator(id)).key(),
            &header,
            Vec::new(),
        )
    };
    let mut votes: Vec<_> = votes
        .into_iter()
        .flatten()
        .chain(liars.iter().map(lie))
        .collect();
    votes.sort_unstable_by_key(|vote| vote.voter);
    let certificate = Certificate { header, votes };
    let receipt = Receipt {
        inclusion: InclusionBuilder::new(&first.batch).inclusion(0),
        certificate,
    };
    receipt.verify(network).ok()?;
    exam.record(&Event::Receipt(encode(&receipt)));
    Some(Pocket {
        receipt,
        voters: voters.to_vec(),
        rival,
    })
}

/// The limit on reads: the recipient's read counts the transfer, or else lists it as undecided.
async fn look_for(exam: &Exam, pocket: &Pocket) {
    let transfer = *pocket.receipt.transfer();
    let counts = |amount: u128| amount == transfer.amount.into();
    let Some(read) = exam.read(transfer.recipient).await else {
        return;
    };
    let (mut shown, mut then) = (counts(read.amount), String::new());
    if !shown && read.counters.undecided {
        exam.saw("reads that said undecided");
        let list = exam.client.undecided(transfer.recipient, None).await;
        let listed = list.map(|list| {
            list.transfers
                .iter()
                .any(|undecided| undecided.transfer.transfer == transfer)
        });
        shown = matches!(listed, Ok(true));
        if !shown {
            let again = exam.read(transfer.recipient).await.map(|read| read.amount);
            shown = again.is_some_and(counts);
            then = format!(". Whether it was listed: {listed:?}. It then read as {again:?}");
        }
    }
    exam.check("P8 a withheld transfer is counted or listed", shown, || {
        format!("{transfer:?} read as {read:?}{then}")
    });
}
