//! The lines of a statement. **By the dates of recording, none ever changes.** If one turns out to be something else, a
//! later line reverses it, and the next replaces it.

use super::Dated;
use crate::{
    Error, Payout, PayoutKind,
    books::Books,
    records::{EarlierLine, Payment, PaymentKind},
};
use lantern_protocol::{Address, Millis, Reference};
use std::collections::VecDeque;

#[derive(Clone, Default)]
pub struct Line {
    pub time: Option<Millis>,
    pub kind: &'static str,
    pub id: String,
    pub invoice: Option<Reference>,
    pub counterparty: Option<Address>,
    pub amount: i128,
    pub customer: Option<String>,
}

impl Line {
    pub fn of_balance(kind: &'static str, time: Option<Millis>, amount: i128) -> Self {
        Self {
            time,
            kind,
            amount,
            ..Self::default()
        }
    }

    pub fn of_adjustment((time, amount): (Millis, i128)) -> Self {
        Self::of_balance("adjustment", Some(time), amount)
    }

    pub fn of_payment(payment: Payment, dated: Dated) -> Self {
        let kind = match dated {
            Dated::Made => payment.kind(),
            Dated::Recorded => payment.recorded_as,
        };
        Self {
            time: Some(dated.payment(&payment)),
            kind: kind.into(),
            id: payment.id,
            invoice: payment.invoice,
            counterparty: Some(payment.sender),
            amount: payment.amount.into(),
            customer: payment.customer.filter(|_| kind == PaymentKind::Deposit),
        }
    }

    /// The lines that make a deposit of what was recorded as something else.
    pub fn of_credit(deposit: Payment) -> [Self; 2] {
        let time = deposit.credited_at;
        let first = Self::of_payment(deposit.clone(), Dated::Recorded);
        first.replaced_by(Self::of_payment(deposit, Dated::Made), time)
    }

    pub fn of_payout(payout: Payout, dated: Dated) -> Self {
        Self {
            time: dated.payout(&payout),
            kind: payout.kind.into(),
            id: payout.id.to_string(),
            invoice: payout.invoice,
            counterparty: (payout.kind != PayoutKind::WrittenOff).then_some(payout.recipient),
            amount: -i128::from(payout.amount),
            customer: payout.customer,
        }
    }

    fn of_earlier(payout: &Payout, line: &EarlierLine) -> Self {
        let then = Payout {
            id: line.id,
            kind: line.kind,
            invoice: None,
            customer: None,
            ..payout.clone()
        };
        Self::of_payout(then, Dated::Recorded)
    }

    fn replaced_by(self, next: Self, time: Option<Millis>) -> [Self; 2] {
        let amount = -self.amount;
        [
            Self {
                time,
                amount,
                ..self
            },
            Self { time, ..next },
        ]
    }

    /// Its place among the lines of payouts.
    pub fn place(&self) -> (Option<Millis>, &str) {
        (self.time, &self.id)
    }
}

/// A period's lines of the payouts that have been corrected. Those are few, so they are read at once.
#[derive(Default)]
pub struct Corrected {
    /// The first line of each, in order of place. Those that were parts of one write-off are one.
    pub first: VecDeque<Line>,
    /// The reversals and replacements, in order of time.
    pub later: VecDeque<Line>,
}

impl Corrected {
    pub async fn read(books: &Books, from: Millis, until: i64) -> Result<Self, Error> {
        let is_within = |line: &Line| {
            line.time
                .is_some_and(|time| time >= from && (time as i64) < until)
        };
        let (mut first, mut later) = (Vec::new(), Vec::new());
        let take = |payout: Payout| {
            let earlier = payout.earlier_lines.iter();
            let mut lines = Vec::from_iter(earlier.map(|it| Line::of_earlier(&payout, it)));
            lines.push(Line::of_payout(payout.clone(), Dated::Recorded));
            first.extend(lines.first().cloned().filter(is_within));
            for (pair, earlier) in lines.windows(2).zip(&payout.earlier_lines) {
                let both = pair[0]
                    .clone()
                    .replaced_by(pair[1].clone(), Some(earlier.until));
                later.extend(Some(both).filter(|[line, _]| is_within(line)));
            }
        };
        books.corrected_since(from, take).await?;
        later.sort_by(|[_, one], [_, other]| one.place().cmp(&other.place()));
        first.sort_by(|one, other| one.place().cmp(&other.place()));
        first.dedup_by(|part, sum| {
            let is_part = part.place() == sum.place();
            sum.amount += if is_part { part.amount } else { 0 };
            is_part
        });
        Ok(Self {
            first: first.into(),
            later: later.into_iter().flatten().collect(),
        })
    }
}
