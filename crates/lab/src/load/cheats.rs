//! Senders that misbehave. Each does a gateway's job for itself, and records every vote that it sees.
//!
//! A row may come due before its sender's earlier transfers or credits have settled. So each act is
//! tried again until an honest validator has taken it up: only then has it happened. If all that took up a
//! crashed transfer lose their disks before it settles, nobody need hold it, and it has not happened yet.

use super::{Run, lost, probe, reads};
use crate::{
    line::lock,
    testnet::{Conduct, Node},
    traffic::Due,
    wallets::{self, ACCOMPLICES},
};
use futures_util::future::{BoxFuture, join, join_all};
use lantern_checker::{Act, Event};
use lantern_protocol::{
    Certificate, InclusionBuilder, MAX_BATCH, Receipt, SignedBatch, SignedTransfer, Transfer,
    ValidatorId, Verify, Vote, encode,
    wire::{Reply, Request, VoteRefusal},
};
use rand::seq::SliceRandom;
use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(100);

/// A batch, and the votes on it so far.
struct Attempt {
    batch: SignedBatch,
    votes: Vec<(Vote, Vec<VoteRefusal>)>,
}

/// While one task tries crashed transfers again: those that others have left to it. If each tried for itself, a backlog's
/// tries would fill the validators' queues, and none would be read in time.
pub type Refused = Mutex<Option<Vec<Due>>>;

/// Each of `rows` reaches about 40% of the validators, and its sender vanishes.
pub async fn crash(run: Arc<Run>, mut rows: Vec<Due>) {
    let reach = (run.network.size() * 2).div_ceil(5);
    let draw = || {
        shuffled(&run, |id| run.line(id).is_up())
            .into_iter()
            .take(reach)
            .collect::<Vec<_>>()
    };
    let mut reached = draw();
    let mut tries_for_all = false;
    for tries in 1u32.. {
        // One for each sender, so that each run is one leaf.
        let mut senders = HashSet::new();
        let firsts = rows
            .iter()
            .filter(|due| senders.insert(due.row.from))
            .take(MAX_BATCH);
        let mut attempt = Attempt::new(&run, firsts.map(|due| due.signed).collect());
        let (honest, faulty): (Vec<_>, _) = reached.iter().partition(|&&id| run.is_honest(id));
        // The faulty may take their time. Nothing waits for their votes.
        for id in faulty {
            let run = run.clone();
            let request = Request::Vote(attempt.batch.clone());
            tokio::spawn(async move { run.line(id).ask(request).await });
        }

        let amnesias = run.record.amnesias();
        attempt.show(&run, &honest).await;
        let transfers = attempt.batch.batch.transfers().iter().zip(0..);
        let taken: HashMap<_, _> = transfers
            .filter(|&(_, leaf)| attempt.taken(&run, leaf))
            .collect();
        for due in rows.extract_if(.., |due| taken.contains_key(&due.signed.transfer)) {
            let holders = attempt.holders(&run, taken[&due.signed.transfer]).collect();
            run.tasks.spawn(watch(run.clone(), due, holders, amnesias));
        }

        tries_for_all = pool_refused(&mut lock(&run.refused), &mut rows, tries_for_all);
        if !tries_for_all {
            return;
        }
        rows.sort_by_key(|due| (due.row.at_us, due.signed.transfer.sequence));
        if attempt.votes.is_empty() || tries.is_multiple_of(20) {
            reached = draw();
        }
        sleep(PAUSE).await;
    }
}

/// Leaves `rows` to the task that tries for all, or takes the others' if this one `was_trying`. Returns whether it goes on.
fn pool_refused<T>(left: &mut Option<Vec<T>>, rows: &mut Vec<T>, was_trying: bool) -> bool {
    if !was_trying && let Some(left) = left {
        left.append(rows);
        return false;
    }
    rows.extend(left.take().into_iter().flatten());
    *left = (!rows.is_empty()).then(Vec::new);
    left.is_some()
}

/// Times a crashed transfer. It is shown again only if all its `holders` lose their disks first.
fn watch(
    run: Arc<Run>,
    due: Due,
    holders: Vec<ValidatorId>,
    amnesias: usize,
) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        let slot = due.signed.transfer.slot();
        tokio::select! {
            () = probe::unstick(run.clone(), slot, due.row.at_us) => return,
            () = lost::with_holders(&run, slot, &holders, amnesias), if !holders.is_empty() => {}
        }
        eprintln!(
            "{:8}only {holders:?} held a crashed transfer, and lost it",
            ""
        );
        crash(run, vec![due]).await;
    })
}

/// The sender gets a certificate, and gives it only to the recipient, who then reads its balance.
pub async fn withhold(run: Arc<Run>, due: Due) {
    let transfer = due.signed.transfer;
    let everyone = shuffled(&run, |_| true);
    loop {
        let mut attempt = Attempt::new(&run, vec![due.signed]);
        attempt.show(&run, &everyone).await;
        // The validators may have finished it first.
        if attempt.receipt(&run).is_some() || attempt.refused(&run, 0, &VoteRefusal::Settled) {
            break;
        }
        sleep(PAUSE).await;
    }

    reads::read(
        &run,
        due.row.to,
        transfer.recipient,
        rand::random_range(0..run.gateways.len()),
    )
    .await;
    probe::settled(&run, transfer.slot(), PAUSE).await;
}

/// The double spend. Half of the honest validators are shown each transfer, and the faulty ones both.
/// Then each half is shown the other's. Whoever ends up with a receipt delivers it.
pub async fn equivocate(run: Arc<Run>, due: Due) {
    let first = due.signed.transfer;
    let recipient = wallets::key(ACCOMPLICES[usize::from(due.row.to == ACCOMPLICES[0])]).address();
    // With amounts that differ, the sender's own counters show which of the two settled.
    let amount = if first.amount > 1 {
        first.amount - 1
    } else {
        2
    };
    let second = Transfer {
        recipient,
        amount,
        ..first
    }
    .sign(&run.network, &wallets::key(due.row.from));
    run.record
        .add(Event::Sent(second.transfer.to_bytes(), Act::Equivocate));

    let honest = shuffled(&run, |id| run.is_honest(id));
    let faulty = shuffled(&run, |id| !run.is_honest(id));
    let (left, right) = honest.split_at(honest.len() / 2);
    for _ in 0..50 {
        let mut one = Attempt::new(&run, vec![due.signed]);
        let mut other = Attempt::new(&run, vec![second]);
        join(
            one.show(&run, &[left, &faulty].concat()),
            other.show(&run, &[right, &faulty].concat()),
        )
        .await;

        if one.taken(&run, 0) || other.taken(&run, 0) {
            join(one.show(&run, right), other.show(&run, left)).await;
            one.collude(&run);
            other.collude(&run);
            join_all(
                [one, other]
                    .iter()
                    .filter_map(|attempt| attempt.receipt(&run))
                    .map(|receipt| deliver(&run, receipt)),
            )
            .await;
            return;
        }
        sleep(PAUSE).await;
    }
}

/// The sender asks every validator to vote for more than it holds.
pub async fn overdraw(run: Arc<Run>, due: Due) {
    let mut attempt = Attempt::new(&run, vec![due.signed]);
    attempt.show(&run, &shuffled(&run, |_| true)).await;
    attempt.collude(&run);
    attempt.receipt(&run);
}

async fn deliver(run: &Run, receipt: Receipt) {
    let ask = |id| run.line(id).ask(Request::Deliver(receipt.clone().into()));
    loop {
        let replies = join_all(run.witnesses.iter().copied().map(ask)).await;
        if replies
            .iter()
            .any(|reply| matches!(reply, Some(Reply::Delivered(_))))
        {
            return run
                .record
                .add(Event::Delivered(receipt.transfer().to_bytes()));
        }
        sleep(PAUSE).await;
    }
}

fn shuffled(run: &Run, keep: impl Fn(ValidatorId) -> bool) -> Vec<ValidatorId> {
    let mut validators: Vec<_> = run.network.validators().filter(|&id| keep(id)).collect();
    validators.shuffle(&mut rand::rng());
    validators
}

impl Attempt {
    /// The batch of `signed`, which all have different senders.
    fn new(run: &Run, signed: Vec<SignedTransfer>) -> Self {
        let batch = crate::line::batch(&run.lines, signed);
        run.record.add(Event::Batch(encode(&batch.batch)));
        Self {
            batch,
            votes: Vec::new(),
        }
    }

    /// Asks `validators` to vote, and keeps the votes that verify.
    async fn show(&mut self, run: &Run, validators: &[ValidatorId]) {
        let header = self.batch.batch.header();
        let replies = join_all(
            validators
                .iter()
                .map(|&id| run.line(id).ask(Request::Vote(self.batch.clone()))),
        )
        .await;
        for (reply, &asked) in replies.into_iter().zip(validators) {
            let Some(Reply::Vote {
                header: signed,
                vote,
                refusals,
            }) = reply
            else {
                continue;
            };
            run.record.add(Event::Vote(encode(&(signed, &vote))));
            let genuine =
                || Vote::verify_all(&run.network, &header, std::slice::from_ref(&vote)).is_ok();
            if vote.voter == asked && signed == header && (run.is_honest(asked) || genuine()) {
                self.votes.push((vote, refusals));
            }
        }
    }

    /// Adds a whole vote from every liar. They are in league with the sender, who has their keys, so this
    /// does not depend on which lie each is telling just now.
    fn collude(&mut self, run: &Run) {
        let header = self.batch.batch.header();
        for liar in run.spec.with(Conduct::Lying) {
            let vote = Vote::new(
                &run.network,
                liar,
                &run.spec.key(Node::Validator(liar)).key(),
                &header,
                Vec::new(),
            );
            run.record.add(Event::Vote(encode(&(header, &vote))));
            self.votes.retain(|(other, _)| other.voter != liar);
            self.votes.push((vote, Vec::new()));
        }
    }

    /// Whether an honest validator has locked or settled the transfer at `leaf`.
    fn taken(&self, run: &Run, leaf: u16) -> bool {
        self.holders(run, leaf).next().is_some() || self.refused(run, leaf, &VoteRefusal::Settled)
    }

    /// The honest validators that voted for the transfer at `leaf`.
    fn holders(&self, run: &Run, leaf: u16) -> impl Iterator<Item = ValidatorId> {
        let covering = self
            .votes
            .iter()
            .filter(move |(vote, _)| vote.covers(leaf, 0));
        covering
            .map(|(vote, _)| vote.voter)
            .filter(|&voter| run.is_honest(voter))
    }

    fn refused(&self, run: &Run, leaf: u16, reason: &VoteRefusal) -> bool {
        let honest = self
            .votes
            .iter()
            .filter(|(vote, _)| run.is_honest(vote.voter));
        let mut refusals = honest.flat_map(|(vote, refusals)| vote.shortfalls.iter().zip(refusals));
        refusals.any(|(shortfall, refusal)| shortfall.run == leaf && refusal == reason)
    }

    /// The receipt for the first transfer, if the votes make one. It goes into the record.
    fn receipt(&self, run: &Run) -> Option<Receipt> {
        let mut votes: Vec<_> = self
            .votes
            .iter()
            .map(|voted| &voted.0)
            .filter(|vote| vote.covers(0, 0))
            .cloned()
            .collect();
        votes.sort_unstable_by_key(|vote| vote.voter);

        let certificate = Certificate {
            header: self.batch.batch.header(),
            votes,
        };
        let receipt = Receipt {
            inclusion: InclusionBuilder::new(&self.batch.batch).inclusion(0),
            certificate,
        };
        receipt.verify(&run.network).ok()?;
        run.record.add(Event::Receipt(encode(&receipt)));
        Some(receipt)
    }
}

/// Z701.
#[test]
fn one_task_at_a_time_tries_all_that_was_refused() {
    let mut left = None;
    let mut first = vec![1];
    assert!(pool_refused(&mut left, &mut first, false));
    assert!(!pool_refused(&mut left, &mut vec![2], false));
    assert!(!pool_refused(&mut left, &mut vec![], false));

    first.clear();
    assert!(pool_refused(&mut left, &mut first, true));
    assert_eq!(first, [2]);
    assert!(!pool_refused(&mut left, &mut vec![], true));
    assert!(pool_refused(&mut left, &mut vec![3], false));
}
