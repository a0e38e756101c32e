//! Opening and cancelling invoices. An idempotency key names one invoice, for ever.

use super::{Books, Write, sql};
use crate::{Error, Invoice, Status, Terms};
use lantern_protocol::{Millis, Reference};
use std::collections::HashMap;

/// Picks the invoices that are held open past their deadline.
pub const HELD: &str = "hold IS NOT NULL";

/// A shop's request for an invoice.
pub struct Order {
    pub terms: Terms,
    pub idempotency_key: Option<String>,
    /// How far this machine's clock is wrong. The payer would lose or gain that much time.
    pub clock_error: Millis,
}

impl Books {
    /// Gives each order its invoice: a new one, or the one that its key already has.
    pub async fn open_invoices(
        &self,
        orders: &[Order],
    ) -> Result<Vec<Result<Invoice, Error>>, Error> {
        let keys: Vec<_> = orders
            .iter()
            .filter_map(|order| order.idempotency_key.as_ref())
            .collect();
        let former = self.past.invoices(&keys).await?;
        let mut write = self.write().await?;
        write.note_committee().await?;
        let awaits_instances = write.awaits_instances();
        let found = sql::find::<Invoice>(&mut write.db, "idempotency_key", &keys).await?;
        let mut known: HashMap<_, _> = found
            .into_iter()
            .filter_map(|invoice| Some((invoice.idempotency_key.clone()?, invoice)))
            .collect();

        let loss = match known.is_empty() {
            true => None,
            false => self.loss().await?,
        };

        let mut answers = Vec::new();
        for Order {
            terms,
            idempotency_key: key,
            clock_error,
        } in orders
        {
            answers.push(match key.as_ref().and_then(|key| known.get(key)) {
                // Another instance may have opened it, or closed it.
                _ if awaits_instances && key.is_some() => Err(Error::CatchingUp),
                Some(invoice) if loss.iter().any(|loss| loss.may_have_reopened(invoice)) => {
                    Err(Error::CatchingUp)
                }
                Some(invoice) if invoice.terms() == *terms => {
                    // The first request may have crashed between its commit and its entry.
                    write.entry.invoices.push(invoice.clone());
                    Ok(invoice.clone())
                }
                Some(_) => Err(Error::KeyReused),
                None if let Some(refusal) = key.as_ref().and_then(&former) => Err(refusal),
                None if *clock_error > terms.expires_in * 1000 / 2 => Err(Error::ClockWrong),
                None => {
                    let invoice = Invoice {
                        position: write.position(),
                        ..Invoice::new(terms.clone(), key.clone(), write.now)
                    };
                    known.extend(key.clone().map(|key| (key, invoice.clone())));
                    write.invoices.push(invoice.clone());
                    Ok(invoice)
                }
            });
        }
        write.commit().await?;
        Ok(answers)
    }

    /// Expires an invoice before its deadline, unless it is closed already.
    pub async fn cancel_invoice(&self, id: Reference) -> Result<Invoice, Error> {
        let mut write = self.write().await?;
        write.needs_every_log()?;
        let invoice: Invoice = sql::find(&mut write.db, "id", &[id])
            .await?
            .pop()
            .ok_or(Error::NotFound("invoice"))?;
        if self.config.refund_late && invoice.status == Status::Open {
            write.note_cancellation(id).await?;
        }
        let invoice = write.expire(invoice).clone();
        write.commit().await?;
        Ok(invoice)
    }
}

impl Write<'_> {
    pub(super) fn expire(&mut self, mut invoice: Invoice) -> &Invoice {
        if let Some(kind) = invoice.expire(self.now) {
            self.tell(kind, &invoice);
        }
        self.invoices.push_mut(invoice)
    }
}
