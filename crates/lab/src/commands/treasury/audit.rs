//! Compares what the exchange asked for with what left the service, what quorums say, and the statement.

use super::{exchange::Exchange, tap::Tap};
use crate::measure::{Latencies, Micros, SECOND, Spread};
use anyhow::Result;
use futures_util::future::try_join_all;
use lantern_protocol::{Reference, Transfer};
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashMap, HashSet},
    fmt,
};

/// How a run went. Every latency counts from when the withdrawal was due.
#[derive(Serialize)]
pub struct Report {
    offered: u64,
    confirmed: u64,
    /// Until the service had taken the request.
    accept_ms: Spread,
    /// Until the exchange heard that it was confirmed.
    confirm_ms: Spread,
    /// The hot wallet's balance, by a quorum read.
    balance: String,
    /// The sum of the statement's lines.
    stated: String,
    pub violations: Vec<String>,
}

#[derive(Deserialize)]
struct Line {
    id: String,
    amount: String,
}

/// All that the verdict rests on.
struct Evidence {
    offered: usize,
    /// The id of each withdrawal that the service took.
    ids: Vec<Reference>,
    /// Every different transfer that left the service.
    signed: Vec<Transfer>,
    /// For each recipient: what it was owed, and what a quorum says it got.
    owed_and_got: Vec<(u128, u128)>,
    /// Each line's id, and its amount in units.
    statement: Vec<(String, i128)>,
    balance: u128,
}

impl Report {
    pub async fn new(exchange: &Exchange, tap: &Tap, rate: u64) -> Result<Self> {
        let evidence = Evidence::gather(exchange, tap).await?;
        let heard = exchange.heard();
        let latencies = |moment: &dyn Fn(&(Reference, Micros)) -> Option<Micros>| {
            let mut latencies = Latencies::default();
            latencies.due = exchange.offered;
            for (number, accepted) in &heard.accepted {
                if let Some(moment) = moment(accepted) {
                    latencies.finish(moment.saturating_sub(number * SECOND / rate));
                }
            }
            latencies
        };
        let confirmed = latencies(&|(id, _)| heard.confirmed.get(id).copied());

        let mut violations = evidence.violations();
        if confirmed.finished < exchange.offered {
            violations.push("some withdrawals were never called confirmed".into());
        }
        Ok(Self {
            offered: exchange.offered,
            confirmed: confirmed.finished,
            accept_ms: latencies(&|&(_, accepted)| Some(accepted)).spread(),
            confirm_ms: confirmed.spread(),
            balance: evidence.balance.to_string(),
            stated: evidence.stated().to_string(),
            violations,
        })
    }
}

impl Evidence {
    async fn gather(exchange: &Exchange, tap: &Tap) -> Result<Self> {
        let mut owed = HashMap::<_, u128>::new();
        for number in 0..exchange.offered {
            *owed.entry(exchange.recipient(number)).or_default() +=
                u128::from(exchange.amount(number));
        }
        let check = async |(recipient, owed)| {
            let balance = exchange.client.read(recipient).await?;
            anyhow::Ok((owed, balance.counters.credited))
        };
        let owed_and_got = try_join_all(owed.into_iter().map(check)).await?;

        let mut statement = Vec::new();
        for line in csv::Reader::from_reader(exchange.statement().await?.as_bytes()).deserialize() {
            let Line { id, amount } = line?;
            statement.push((id, amount.replace('.', "").parse()?));
        }

        let balance = exchange.client.read(exchange.account()).await?.amount;
        Ok(Self {
            offered: exchange.offered as usize,
            ids: exchange
                .heard()
                .accepted
                .values()
                .map(|&(id, _)| id)
                .collect(),
            signed: tap.seen(),
            owed_and_got,
            statement,
            balance,
        })
    }

    fn stated(&self) -> i128 {
        self.statement.iter().map(|(_, units)| units).sum()
    }

    fn violations(&self) -> Vec<String> {
        let slots: HashSet<_> = self.signed.iter().map(Transfer::slot).collect();
        let references: HashSet<_> = self
            .signed
            .iter()
            .map(|transfer| transfer.reference)
            .collect();
        let mut lines = HashMap::<_, usize>::new();
        for (id, _) in &self.statement {
            *lines.entry(id.as_str()).or_default() += 1;
        }
        let listed_once = |id: &&Reference| lines.get(id.to_string().as_str()) == Some(&1);
        let sent = |id: &&Reference| references.contains(id);
        let recipients = || self.owed_and_got.iter();

        let counts = [
            (self.signed.len() - slots.len(), "slots were signed twice"),
            (
                self.signed.len() - references.len(),
                "withdrawals were signed twice",
            ),
            (
                self.offered - self.ids.iter().filter(sent).count(),
                "withdrawals were never sent",
            ),
            (
                recipients().filter(|(owed, got)| got > owed).count(),
                "recipients got too much",
            ),
            (
                recipients().filter(|(owed, got)| got < owed).count(),
                "recipients got too little",
            ),
            (
                self.offered - self.ids.iter().filter(listed_once).count(),
                "withdrawals are not in the statement once",
            ),
            (
                self.stated().abs_diff(self.balance as i128) as usize,
                "units lie between the statement and the balance",
            ),
        ];

        let broken = counts.iter().filter(|(count, _)| *count > 0);
        broken
            .map(|(count, what)| format!("{count} {what}"))
            .collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "confirmed  {} of {} withdrawals",
            self.confirmed, self.offered
        )?;
        writeln!(f, "accepted   {}", self.accept_ms)?;
        writeln!(f, "webhook    {}", self.confirm_ms)?;
        writeln!(
            f,
            "balance    {} by a quorum, {} by the statement",
            self.balance, self.stated
        )?;
        match &self.violations[..] {
            [] => write!(
                f,
                "None was lost or paid twice, and no slot was signed twice."
            ),
            violations => write!(f, "VIOLATED: {}.", violations.join("; ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_way_to_go_wrong_is_a_violation() {
        let id = Reference([7; 16]);
        let transfer = Transfer {
            sender: Default::default(),
            sequence: 0,
            recipient: Default::default(),
            amount: 5,
            reference: id,
        };
        let judge = |spoil: &dyn Fn(&mut Evidence)| {
            let mut evidence = Evidence {
                offered: 1,
                ids: vec![id],
                signed: vec![transfer],
                owed_and_got: vec![(5, 5)],
                statement: vec![("deposit".into(), 8), (id.to_string(), -5)],
                balance: 3,
            };
            spoil(&mut evidence);
            evidence.violations().join("; ")
        };

        let rival = Transfer {
            reference: Reference([8; 16]),
            ..transfer
        };
        let repeat = Transfer {
            sequence: 1,
            ..transfer
        };

        assert_eq!(judge(&|_| {}), "");
        assert_eq!(
            judge(&|evidence| evidence.signed.push(rival)),
            "1 slots were signed twice"
        );
        assert_eq!(
            judge(&|evidence| evidence.signed.push(repeat)),
            "1 withdrawals were signed twice"
        );
        assert_eq!(
            judge(&|evidence| evidence.signed.clear()),
            "1 withdrawals were never sent"
        );
        assert_eq!(
            judge(&|evidence| evidence.owed_and_got[0].1 = 10),
            "1 recipients got too much"
        );
        assert_eq!(
            judge(&|evidence| evidence.owed_and_got[0].1 = 0),
            "1 recipients got too little"
        );
        assert!(
            judge(&|evidence| evidence.statement.truncate(1)).contains("statement once; 5 units")
        );
    }
}
