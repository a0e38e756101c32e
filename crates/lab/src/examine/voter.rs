//! Presses one honest validator, without a pause, to forget itself: above all just after it comes back.

use super::{Exam, PAYERS};
use crate::{
    line::{lineup, lock},
    measure::{Micros, SECOND},
};
use lantern_checker::{Event, Fault};
use lantern_protocol::{
    Nonce, Position, Query, Read, SignedBatch, ValidatorId,
    wire::{Phase, Reply, Request, VoteRefusal},
};
use rand::seq::IndexedRandom;
use std::time::Duration;
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(200);
/// How many of the newest rivals each batch holds, and how many of the others.
const RIVALS: usize = 32;

/// Asks `id` for votes that it must refuse, and for marks, until the run ends.
pub async fn press(exam: &Exam, id: ValidatorId) {
    let (mut last, mut there): (Option<(Position, Micros)>, _) = (None, true);
    while exam.is_running() {
        sleep(PAUSE).await;
        let Some(rivals) = rivals(exam, id) else {
            continue;
        };
        let before = phase(exam, id).await;
        if std::mem::replace(&mut there, before.is_some()) && !there {
            exam.record(&Event::Fault(id, Fault::Lag));
            exam.saw("times that a validator fell silent");
        }
        let account = rivals.batch.transfers()[0].sender;
        let nonce = Nonce(rand::random());
        let read = Read {
            queries: vec![Query { nonce, account }],
            lineup: lineup(&exam.lines),
        };
        let (vote, barrier, look) = tokio::join!(
            exam.ask(id, Request::Vote(rivals.clone())),
            exam.ask(id, Request::Read(read)),
            exam.ask(id, Request::AccountInfo(account)),
        );
        if before.is_some_and(is_catching_up) && phase(exam, id).await == before {
            let silent = [&vote, &barrier, &look]
                .iter()
                .all(|reply| matches!(reply, None | Some(Reply::Rejected(_))));
            exam.check(
                "P10 it neither votes nor answers until it has caught up",
                silent,
                || {
                    format!(
                        "validator {id}, {before:?}, said {:.300}",
                        format!("{look:?} {barrier:?} {vote:?}")
                    )
                },
            );
        }
        lock(&exam.absent).insert(id);
        if let Some(Reply::Vote { vote, refusals, .. }) = vote {
            lock(&exam.absent).remove(&id);
            for (transfer, run) in rivals.batch.transfers().iter().zip(0..) {
                let how = || format!("validator {id} signed {transfer:?}");
                exam.check(
                    "P3 a receipt's voter refuses its rival",
                    !vote.covers(run, 0),
                    how,
                );
            }
            let locks = refusals
                .iter()
                .filter(|refusal| matches!(refusal, VoteRefusal::Conflict(_)));
            locks.for_each(|_| exam.saw("rivals refused on a lock alone"));
        }
        if let Some(Reply::ReadBarrier(barrier)) = barrier {
            let position = barrier.statement.position;
            if let Some((earlier, at)) = last.replace((position, exam.clock.now())) {
                let how = || format!("validator {id} signed {earlier:?}, and then {position:?}");
                exam.check(
                    "P2 a signed position never goes back",
                    position >= earlier,
                    how,
                );
                if position.incarnation != earlier.incarnation {
                    remembers(exam, id, at).await;
                }
            }
        }
    }
}

/// A validator that has recovered must hold all that was confirmed a second before it `vanished`.
async fn remembers(exam: &Exam, id: ValidatorId, vanished: Micros) {
    exam.record(&Event::Fault(id, Fault::Amnesia));
    exam.saw("recoveries");
    eprintln!(
        "validator {id} vanished at {} ms, and recovered by {} ms",
        vanished / 1_000,
        exam.clock.now() / 1_000
    );
    let confirmed = lock(&exam.confirmed).clone();
    for (_, transfer) in confirmed
        .iter()
        .rev()
        .filter(|(at, _)| at + SECOND < vanished)
        .take(PAYERS as usize)
    {
        if let Some(Reply::AccountInfo(look)) =
            exam.ask(id, Request::AccountInfo(transfer.sender)).await
        {
            let held = look
                .account
                .is_some_and(|account| account.next > transfer.sequence);
            let how = || format!("validator {id} lacks {transfer:?}");
            exam.check("P10 its first answers hold what it had lost", held, how);
        }
    }
}

/// A batch of rivals to receipts that `id` signed, if there are any.
fn rivals(exam: &Exam, id: ValidatorId) -> Option<SignedBatch> {
    let pockets = lock(&exam.pockets);
    let all: Vec<_> = pockets
        .iter()
        .filter(|pocket| pocket.voters.contains(&id))
        .map(|pocket| pocket.rival)
        .collect();
    let (old, new) = all.split_at(all.len().saturating_sub(RIVALS));
    (!new.is_empty()).then(|| {
        exam.batch(
            old.sample(&mut rand::rng(), RIVALS)
                .chain(new)
                .copied()
                .collect(),
        )
    })
}

async fn phase(exam: &Exam, id: ValidatorId) -> Option<Phase> {
    Some(exam.lines[usize::from(id)].status().await?.phase)
}

/// A validator is shown as full only once it has caught up. It then answers, and may vote from its voting reserve.
fn is_catching_up(phase: Phase) -> bool {
    !matches!(phase, Phase::Voting | Phase::Full)
}

#[test]
fn silence_is_demanded_of_every_validator_that_is_catching_up_and_of_no_other() {
    let behind = [Phase::Joining, Phase::Recovering, Phase::Doubting];
    assert_eq!(behind.map(is_catching_up), [true; 3]);
    assert_eq!([Phase::Voting, Phase::Full].map(is_catching_up), [false; 2]);
}
