//! Keys and wallets. Every payment has an id, so that the outbox can always say whether it was signed.

use crate::{
    client::Client,
    errors::{bad_link, failed, failed_after, invalid, parse, raise},
    values::{Cancellation, Hold, Moved, Receipt, Sent},
    waiting::{show, wait, wait_showing},
};
use lantern_client::{self as client, Error, Fate, KeyFile, Payment, PaymentLink, Phrase, Thaw};
use lantern_protocol::MAX_RUN;
use pyo3::prelude::*;
use std::{
    path::PathBuf,
    slice,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};
use tokio::time::Instant;

#[pyfunction]
pub fn generate_phrase() -> String {
    Phrase::generate().reveal().to_string()
}

#[pyfunction]
#[pyo3(signature = (phrase, account=0))]
pub fn address_of(py: Python<'_>, phrase: &str, account: u32) -> PyResult<String> {
    let phrase = Phrase::parse(phrase).map_err(failed)?;
    let key = py.detach(|| phrase.key(account)).map_err(failed)?;
    Ok(key.address().to_string())
}

#[pyfunction]
#[pyo3(signature = (folder, phrase, *, passphrase, account=0))]
pub fn create_wallet(
    py: Python<'_>,
    folder: PathBuf,
    phrase: &str,
    passphrase: Option<&str>,
    account: u32,
) -> PyResult<String> {
    if passphrase == Some("") {
        return Err(invalid("the passphrase cannot be empty"));
    }
    let file = py.detach(|| KeyFile::create(&folder, &Phrase::parse(phrase)?, account, passphrase));
    Ok(file.map_err(failed)?.address().to_string())
}

/// A `lantern_pay.Payment`.
#[derive(FromPyObject)]
pub struct Asked {
    pub id: String,
    pub recipient: String,
    pub amount: u64,
    pub reference: Option<String>,
}

impl Asked {
    pub fn parse(self) -> PyResult<Payment> {
        if self.id.is_empty() {
            return Err(invalid("this payment needs an `id`"));
        }
        let reference = self.reference.map(|it| parse("reference", &it));
        Ok(Payment {
            recipient: parse("recipient", &self.recipient)?,
            amount: self.amount,
            reference: reference.transpose()?.unwrap_or_default(),
            key: Some(self.id),
        })
    }
}

#[pyclass(module = "lantern_pay", frozen)]
pub struct Wallet(client::Wallet);

#[pymethods]
impl Wallet {
    #[new]
    #[pyo3(signature = (folder, client, *, passphrase=None))]
    fn new(
        py: Python<'_>,
        folder: PathBuf,
        client: &Client,
        passphrase: Option<&str>,
    ) -> PyResult<Self> {
        let wallet = py.detach(|| {
            let wallet = client::Wallet::open(&folder, client.0.clone())?;
            match passphrase {
                Some(passphrase) => wallet.unlock(passphrase),
                None => Ok(wallet),
            }
        });
        wallet.map(Self).map_err(failed)
    }

    #[getter]
    fn address(&self) -> String {
        self.0.address().to_string()
    }

    #[pyo3(signature = (recipient, amount, *, id, reference=None))]
    fn pay(
        &self,
        py: Python<'_>,
        recipient: String,
        amount: u64,
        id: String,
        reference: Option<String>,
    ) -> PyResult<Receipt> {
        let asked = Asked {
            id,
            recipient,
            amount,
            reference,
        };
        let ids = [asked.id.clone()];
        Self(self.0.since(Instant::now(), 1))
            .pay_one(py, self.parsed(py, &ids, self.payment(asked))?)
    }

    #[pyo3(signature = (link, amount=None, *, id=None, shop=None))]
    fn pay_link(
        &self,
        py: Python<'_>,
        link: &str,
        amount: Option<u64>,
        id: Option<String>,
        shop: Option<&str>,
    ) -> PyResult<Receipt> {
        let network = self.0.client().network();
        let link = PaymentLink::parse(link, network).map_err(bad_link);
        let link = self.parsed(py, id.as_slice(), link)?;
        let ids = [id.or(link.order_key()).unwrap_or_default()];
        let payment = match amount.or(link.amount) {
            None => Err(invalid("this link needs an `amount`")),
            Some(amount) if link.amount.is_some_and(|linked| linked != amount) => {
                Err(invalid("the link names another amount; leave yours out"))
            }
            Some(amount) => self.payment(Asked {
                id: ids[0].clone(),
                recipient: link.recipient.to_string(),
                amount,
                reference: link.reference.map(|reference| reference.to_string()),
            }),
        };
        let payment = self.parsed(py, &ids, payment)?;
        let wallet = self.0.for_link(&link).since(Instant::now(), 1);

        // A refusal says that nothing was paid, and another copy's payment may be what closed the invoice.
        if link.shop.is_some() || link.has_expired() {
            let payments = slice::from_ref(&payment);
            self.paying(py, payments, wallet.review(payments))?;
        }
        if !self
            .holds_any(py, &ids)?
            .map_err(|it| failed_after(it, true))?
        {
            if link.has_expired() {
                return Err(raise(
                    "bad_link",
                    "this link has expired; ask for a new one",
                    false,
                ));
            }
            let signer = wait(py, wallet.ask_shop(&link, payment.amount))?.map_err(bad_link)?;
            if let Some(shop) = shop.filter(|shop| signer != Some(shop.trim_end_matches('/'))) {
                return Err(raise(
                    "bad_link",
                    format!("{shop} did not sign this link"),
                    false,
                ));
            }
        }
        Self(wallet).pay_one(py, payment)
    }

    #[pyo3(signature = (payments, *, in_order=false))]
    fn pay_all(&self, py: Python<'_>, payments: Vec<Asked>, in_order: bool) -> PyResult<Vec<Sent>> {
        let ids = Vec::from_iter(payments.iter().map(|asked| asked.id.clone()));
        let payments = payments.into_iter().map(|asked| self.payment(asked));
        let payments: Vec<_> = self.parsed(py, &ids, payments.collect())?;
        let wallet = if in_order {
            &self.0.in_order()
        } else {
            &self.0
        };
        let wallet = wallet.since(Instant::now(), payments.len());
        let done = AtomicUsize::new(0);
        let work = wallet.pay_all(&payments, |it| done.store(it, Relaxed));
        let sent = wait_showing(py, work, || match wallet.fetching() {
            Some((done, all)) => show(py, ("fetching history", done as usize, all as usize)),
            None if payments.len() > MAX_RUN => {
                show(py, ("paying", done.load(Relaxed), payments.len()))
            }
            None => Ok(()),
        })?;
        let sent = self.paying(py, &payments, async { sent })?;

        let beaten = sent.iter().filter(|it| it.fate == Fate::Beaten).count();
        if beaten > 0 {
            let message =
                format!("other transfers took the slots of {beaten} of these; `find` says which");
            return Err(raise("beaten", message, true));
        }
        if sent.iter().any(|it| it.fate != Fate::Confirmed) {
            return Err(failed(Error::ReceiptExpired));
        }
        Ok(sent.into_iter().map(Sent::from).collect())
    }

    fn find(&self, py: Python<'_>, id: &str) -> PyResult<Option<Sent>> {
        Ok(tending(py, self.0.find(id))?.map(Sent::from))
    }

    fn pending(&self, py: Python<'_>) -> PyResult<Vec<Sent>> {
        let pending = tending(py, self.0.pending(MAX_RUN))?;
        Ok(pending.into_iter().map(Sent::from).collect())
    }

    fn prepare(&self, py: Python<'_>) -> PyResult<()> {
        tending(py, self.0.prepare())
    }

    fn finish(&self, py: Python<'_>) -> PyResult<usize> {
        tending(py, self.0.finish())
    }

    fn cancel(&self, py: Python<'_>, id: &str) -> PyResult<Cancellation> {
        let outcome = tending(py, self.0.cancel_named(id))?;
        let unknown = || {
            raise(
                "not_found",
                format!("this wallet holds no payment `{id}`"),
                false,
            )
        };
        outcome.map(Cancellation::from).ok_or_else(unknown)
    }

    #[pyo3(signature = (*, after_lost_device=false, again=false))]
    fn thaw(&self, py: Python<'_>, after_lost_device: bool, again: bool) -> PyResult<Vec<Hold>> {
        let holds = tending(
            py,
            self.0.thaw(Thaw {
                after_lost_device,
                again,
            }),
        )?;
        Ok(holds.into_iter().map(Hold::from).collect())
    }

    fn move_all(&self, py: Python<'_>, to: &str) -> PyResult<Moved> {
        tending(py, self.0.move_all(parse("to", to)?)).map(Moved::from)
    }

    fn sweep(&self, py: Python<'_>, to: &str) -> PyResult<Moved> {
        tending(py, self.0.sweep(parse("to", to)?)).map(Moved::from)
    }

    #[pyo3(signature = (depth, *, at_most))]
    fn buy_depth(&self, py: Python<'_>, depth: usize, at_most: u64) -> PyResult<()> {
        tending(py, self.0.buy_depth(depth, at_most)).map(drop)
    }

    fn not_paid_before(&self) -> Self {
        Self(self.0.not_paid_before())
    }

    fn even_if_frozen(&self) -> Self {
        Self(self.0.clone())
    }
}

impl Wallet {
    fn payment(&self, asked: Asked) -> PyResult<Payment> {
        Ok(asked.parse()?.stamped(self.0.address()))
    }

    fn pay_one(&self, py: Python<'_>, payment: Payment) -> PyResult<Receipt> {
        let work = self.0.pay(payment.clone());
        self.paying(py, slice::from_ref(&payment), work)
            .map(Receipt::from)
    }

    /// Waits for `work`. If it fails, the outbox says whether any of `payments` is signed.
    fn paying<T: Send>(
        &self,
        py: Python<'_>,
        payments: &[Payment],
        work: impl Future<Output = Result<T, Error>> + Send,
    ) -> PyResult<T> {
        let show = || match self.0.fetching() {
            Some((done, all)) => show(py, ("fetching history", done as usize, all as usize)),
            None => Ok(()),
        };
        wait_showing(py, work, show)?.or_else(|error| {
            let ids = Vec::from_iter(payments.iter().filter_map(|it| it.key.clone()));
            let is_in_outbox = self.holds_any(py, &ids)?.unwrap_or(true);
            Err(failed_after(error, is_in_outbox))
        })
    }

    /// Arguments that are refused may still name `ids` that an earlier call signed.
    fn parsed<T>(&self, py: Python<'_>, ids: &[String], arguments: PyResult<T>) -> PyResult<T> {
        if let Err(error) = &arguments {
            let is_in_outbox = self.holds_any(py, ids)?.unwrap_or(true);
            error.value(py).setattr("signed", is_in_outbox)?;
        }
        arguments
    }

    fn holds_any(&self, py: Python<'_>, ids: &[String]) -> PyResult<Result<bool, Error>> {
        wait(py, async {
            for id in ids {
                if self.0.find(id).await?.is_some() {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }
}

/// Waits for `work` on whatever the wallet has signed, whose failure never shows that nothing is.
fn tending<T: Send>(
    py: Python<'_>,
    work: impl Future<Output = Result<T, Error>> + Send,
) -> PyResult<T> {
    wait(py, work)?.map_err(|error| failed_after(error, true))
}
