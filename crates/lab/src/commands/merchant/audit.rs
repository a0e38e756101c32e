//! Compares what the shop saw with the service's own statement. Each order must be in both, once.

use super::{
    LEAD,
    shop::{Sale, Sales, Shop},
};
use crate::measure::{Latencies, Micros, Spread};
use anyhow::Result;
use lantern_protocol::Reference;
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, fmt};

/// How a run went. Every latency counts from when the payment was due.
#[derive(Serialize)]
pub struct Report {
    offered: u64,
    confirmed: u64,
    paid: u64,
    /// From the order, which came earlier, until the shop had the invoice.
    open_ms: Spread,
    /// Until the payer had the receipt.
    confirm_ms: Spread,
    /// Until a plain subscription had it.
    subscription_ms: Spread,
    /// Until the write that marked the invoice began, on the service's own word.
    marked_ms: Spread,
    /// Until the shop had the `invoice.paid` webhook.
    paid_ms: Spread,
    kills: u8,
    /// Webhooks that came again with the same id, as they may after a kill.
    repeated_webhooks: u64,
    /// The service's processor time for each invoice: opening it, marking it and telling of it.
    merchant_cpu_us: u64,
    pub violations: Vec<String>,
}

#[derive(Deserialize)]
struct Line {
    invoice: Option<Reference>,
}

impl Report {
    pub async fn new(shop: &Shop, offered: u64, kills: u8, cpu_ms: u64) -> Result<Self> {
        let statement = shop.statement().await?;
        let sales = shop.sales();
        let latencies = |moment: fn(&Sale) -> Option<Micros>| {
            let mut latencies = Latencies::default();
            latencies.due = offered;
            let spans = sales
                .by_invoice
                .values()
                .filter_map(|sale| Some(moment(sale)?.saturating_sub(sale.due)));
            spans.for_each(|span| latencies.finish(span));
            latencies
        };
        let confirmed = latencies(|sale| sale.confirmed);
        let paid = latencies(|sale| sale.paid);
        Ok(Self {
            offered,
            confirmed: confirmed.finished,
            paid: paid.finished,
            open_ms: latencies(|sale| Some(sale.opened? + LEAD)).spread(),
            confirm_ms: confirmed.spread(),
            subscription_ms: latencies(|sale| sale.seen).spread(),
            marked_ms: latencies(|sale| sale.marked).spread(),
            paid_ms: paid.spread(),
            kills,
            repeated_webhooks: sales
                .by_invoice
                .values()
                .map(|sale| sale.webhooks.saturating_sub(1))
                .sum(),
            merchant_cpu_us: cpu_ms * 1_000 / offered,
            violations: violations(&sales, &statement, offered as usize)?,
        })
    }
}

fn violations(sales: &Sales, statement: &str, offered: usize) -> Result<Vec<String>> {
    let mut lines = HashMap::<_, usize>::new();
    for line in csv::Reader::from_reader(statement.as_bytes()).deserialize::<Line>() {
        *lines.entry(line?.invoice).or_default() += 1;
    }

    let listed: Vec<_> = sales
        .by_invoice
        .keys()
        .map(|&id| lines.remove(&Some(id)).unwrap_or(0))
        .collect();

    let events = || sales.by_invoice.values().map(|sale| sale.events.len());
    let counts = [
        (
            offered.abs_diff(sales.by_invoice.len()),
            "orders did not have exactly one invoice",
        ),
        (
            events().filter(|&count| count == 0).count(),
            "invoices were never announced as paid",
        ),
        (
            events().filter(|&count| count > 1).count(),
            "invoices were paid by two different events",
        ),
        (
            listed.iter().filter(|&&count| count == 0).count(),
            "payments are missing from the statement",
        ),
        (
            listed.iter().filter(|&&count| count > 1).count(),
            "payments are in the statement twice",
        ),
        (
            lines.values().sum(),
            "lines of the statement belong to no order",
        ),
        (
            sales.surprises.len(),
            &format!(
                "events were unexpected, first {:?}",
                sales.surprises.first()
            ),
        ),
    ];

    Ok(counts
        .iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, what)| format!("{count} {what}"))
        .collect())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "paid          {} of {} invoices; kills: {}",
            self.paid, self.offered, self.kills
        )?;
        writeln!(f, "invoice       {}", self.open_ms)?;
        writeln!(f, "receipt       {}", self.confirm_ms)?;
        writeln!(f, "subscription  {}", self.subscription_ms)?;
        writeln!(f, "marked        {}", self.marked_ms)?;
        writeln!(f, "webhook       {}", self.paid_ms)?;
        match &self.violations[..] {
            [] => write!(f, "None was lost or counted twice."),
            violations => write!(f, "VIOLATED: {}.", violations.join("; ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_or_doubled_payment_is_a_violation() {
        let id = Reference([7; 16]);
        let mut sales = Sales::default();
        sales.by_invoice.insert(
            id,
            Sale {
                events: [vec![1]].into(),
                ..Sale::default()
            },
        );

        let judge = |sales: &Sales, lines: usize| {
            violations(
                sales,
                &format!("invoice\n{}", format!("{id}\n").repeat(lines)),
                1,
            )
            .unwrap()
        };
        assert!(judge(&sales, 1).is_empty());
        assert_eq!(
            judge(&sales, 0),
            ["1 payments are missing from the statement"]
        );
        assert_eq!(judge(&sales, 2), ["1 payments are in the statement twice"]);
        sales
            .by_invoice
            .get_mut(&id)
            .unwrap()
            .events
            .insert(vec![2]);

        assert_eq!(
            judge(&sales, 1),
            ["1 invoices were paid by two different events"]
        );
    }
}
