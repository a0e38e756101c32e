//! A merchant that follows one payer's recipient. Its feed must miss nothing, or say so.

use super::{Exam, PATIENCE, PRIVATE};
use crate::{line::lock, measure::Micros, wallets};
use lantern_protocol::Transfer;
use std::{collections::HashSet, time::Duration};
use tokio::time::timeout;

const POLL: Duration = Duration::from_millis(500);

/// Reads the feed until the run has ended and nothing is missing, or until its patience has too.
pub async fn follow(exam: &Exam, payer: u64) {
    let account = wallets::key(PRIVATE + payer).address();
    let mut payments = exam
        .client
        .payments(account, None)
        .starting_at(payer as usize);
    let confirmed = || -> Vec<(Micros, Transfer)> {
        lock(&exam.confirmed)
            .iter()
            .filter(|(_, payment)| payment.recipient == account)
            .copied()
            .collect()
    };
    let (mut seen, mut gap) = (HashSet::new(), None);
    let owed = loop {
        if let Ok(paid) = timeout(POLL, payments.next()).await {
            seen.extend(paid.transfers().map(|transfer| transfer.sequence));
            if paid.gap {
                gap = Some(exam.clock.now());
                exam.saw("gaps that a feed reported");
            }
        }
        if !exam.is_running() {
            let owed = confirmed();
            if exam.clock.now() > exam.span + PATIENCE
                || owed
                    .iter()
                    .all(|payment| seen.contains(&payment.1.sequence))
            {
                break owed;
            }
        }
    };
    for (at, transfer) in owed {
        let shown = seen.contains(&transfer.sequence);
        if !shown {
            exam.saw("payments that a feed left out");
        }
        // A gap excuses only what may have been certified before it.
        let excused = gap.is_some_and(|gap| gap + PATIENCE > at);
        exam.check(
            "a feed shows a payment, or reports a gap",
            shown || excused,
            || format!("{transfer:?}"),
        );
    }
}
