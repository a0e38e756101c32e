//! Asking the operator's *screen* about each payout before it is signed, and each deposit before it is credited.
//!
//! **Only its yes lets anything through.** With no answer, that item waits, and is asked about again. Others pass it.

use crate::{
    Error, Merchant, Payout,
    books::UNSCREENED_PAYOUTS,
    records::{Amount, Payment},
    treasury::{IDLE_READ, POLL},
    vetting::READS_AT_ONCE,
    webhooks::Courier,
};
use futures_util::{StreamExt as _, stream};
use lantern_protocol::{Address, Reference};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::time::sleep;

#[derive(Serialize)]
struct Question {
    kind: &'static str,
    id: String,
    sender: Address,
    recipient: Address,
    amount: Amount,
    reference: Reference,
    customer: Option<String>,
}

#[derive(Deserialize)]
struct Verdict {
    allow: bool,
}

/// The screen's word on each of `questions`, if it gives one.
async fn ask(screen: &Courier, questions: Vec<Question>) -> Vec<Option<bool>> {
    let ask = |question: Question| async move {
        let body = serde_json::to_string(&question).expect("a question is plain JSON");
        screen.ask::<Verdict>(&question.id, body).await
    };
    let answers: Vec<_> = stream::iter(questions)
        .map(ask)
        .buffered(READS_AT_ONCE)
        .collect()
        .await;
    if let Some(Err(error)) = answers.iter().find(|answer| answer.is_err()) {
        tracing::warn!("the screen gave no verdict: {error}");
    }
    answers.into_iter().map(|it| Some(it.ok()?.allow)).collect()
}

/// Screens payouts. If the settings no longer have a screen, it lets go those that were waiting.
pub async fn payouts(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant {
        books,
        config,
        screen,
        ..
    } = &*merchant;
    let rest = if screen.is_some() { POLL } else { IDLE_READ };
    let (mut after, mut has_failed) = ((0, String::new()), false);
    loop {
        let (time, id) = std::mem::take(&mut after);
        let page: Vec<Payout> = books
            .select(UNSCREENED_PAYOUTS, &[time.into(), id.into()])
            .await?;
        let Some(last) = page.last().filter(|_| *merchant.is_leader.borrow()) else {
            sleep(if std::mem::take(&mut has_failed) {
                IDLE_READ
            } else {
                rest
            })
            .await;
            continue;
        };
        after = (last.created_at, last.id.to_string());

        let question = |payout: &Payout| Question {
            kind: "payout",
            id: payout.id.to_string(),
            sender: config.account,
            recipient: payout.recipient,
            amount: Amount(payout.amount),
            reference: payout.reference,
            customer: payout.customer.clone(),
        };
        let words = match screen {
            Some(screen) => ask(screen, page.iter().map(question).collect()).await,
            None => vec![Some(true); page.len()],
        };
        has_failed |= words.contains(&None);
        let verdicts = page
            .iter()
            .zip(words)
            .filter_map(|(it, word)| Some((it.id, word?)));
        books
            .note_screened_payouts(&Vec::from_iter(verdicts))
            .await?;
    }
}

/// Screens deposits, if there is a screen.
pub async fn deposits(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant {
        books,
        config,
        screen,
        ..
    } = &*merchant;
    let Some(screen) = screen else {
        return Ok(());
    };
    // Nothing waits up to this number, but for what had no answer. A restore may bring back any that had one.
    let (mut after, mut unanswered_after, mut upsets) = (0, None, 0);
    loop {
        merchant
            .is_leader
            .subscribe()
            .wait_for(|&leads| leads)
            .await
            .ok();
        let now = books.upsets() + books.check_ins();
        if std::mem::replace(&mut upsets, now) != now {
            after = 0;
        }
        let (waiting, end) = books.unscreened_deposits(after).await?;
        let question = |(payment, customer): &(Payment, String)| Question {
            kind: "deposit",
            id: payment.id.clone(),
            sender: payment.sender,
            recipient: config.account,
            amount: Amount(payment.amount),
            reference: payment.reference,
            customer: Some(customer.clone()),
        };
        let words = ask(screen, waiting.iter().map(question).collect()).await;
        if words.contains(&None) {
            unanswered_after.get_or_insert(after);
        }
        if words.iter().any(Option::is_some) {
            let verdicts = waiting.into_iter().zip(words);
            let verdicts = verdicts.filter_map(|((it, _), word)| Some((it.id, word?)));
            books.note_screened_deposits(verdicts.collect()).await?;
        }
        if end.is_none() {
            sleep(unanswered_after.map_or(POLL, |_| IDLE_READ)).await;
        }
        after = end.or_else(|| unanswered_after.take()).unwrap_or(after);
    }
}
