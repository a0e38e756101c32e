//! The keyring, and its stream of deposits.

use crate::{
    client::Client,
    errors::{failed, failed_after, invalid, parse, raise},
    values::{Balance, Cancellation, Deposit, Deposited, Receipt, Screened, Sent, Transfer},
    waiting::{duration, show, wait, wait_showing},
    wallet::Asked,
};
use lantern_client::{self as client, Error, Payment};
use lantern_protocol::{self as protocol, Slot};
use pyo3::{IntoPyObjectExt as _, prelude::*};
use std::{
    ops::Range,
    path::PathBuf,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};
use tokio::{sync::Mutex, time::timeout};

#[pyclass(module = "lantern_pay", frozen)]
pub struct Keyring {
    inner: client::Keyring,
    progress: Option<Py<PyAny>>,
}

#[pymethods]
impl Keyring {
    #[new]
    #[pyo3(signature = (folder, client, *, passphrase=None, screen=None, progress=None))]
    fn new(
        py: Python<'_>,
        folder: PathBuf,
        client: &Client,
        passphrase: Option<&str>,
        screen: Option<Py<PyAny>>,
        progress: Option<Py<PyAny>>,
    ) -> PyResult<Self> {
        if (screen.iter().chain(&progress)).any(|hook| !hook.bind(py).is_callable()) {
            return Err(invalid("`screen` and `progress` are functions"));
        }
        // Its files have threads of their own, which a fork would leave behind. This has any later fork refused.
        wait(py, async {})?;
        let inner = py.detach(|| client::Keyring::open(&folder, client.0.clone(), passphrase));
        let mut inner = inner.map_err(failed)?;
        if let Some(screen) = screen {
            inner = inner.with_screen(move |asked| {
                let ask = |py: Python<'_>| {
                    let answer = screen.call1(py, (Screened::from(asked),));
                    let answer = answer.map_err(|error| error.to_string())?.extract(py);
                    answer.map_err(|_| "it must return True or False".to_owned())
                };
                Ok(Python::try_attach(ask).ok_or("Python is ending")??)
            });
        }
        Ok(Self { inner, progress })
    }

    #[getter]
    fn opened(&self) -> u32 {
        self.inner.opened()
    }

    fn open_accounts(&self, py: Python<'_>, count: u32) -> PyResult<()> {
        let done = AtomicUsize::new(self.opened() as usize);
        let work = self
            .inner
            .open_accounts(count, |it| done.store(it, Relaxed));
        (self.showing(py, "opening", &done, count as usize, work)?).map_err(failed)
    }

    fn address(&self, account: u32) -> PyResult<String> {
        Ok(self.inner.address(account).map_err(failed)?.to_string())
    }

    #[pyo3(signature = (start=0, stop=None))]
    fn addresses(&self, py: Python<'_>, start: u32, stop: Option<u32>) -> PyResult<Vec<String>> {
        let all = wait(py, self.inner.addresses(self.range(start, stop)))?.map_err(failed)?;
        Ok(py.detach(|| all.iter().map(ToString::to_string).collect()))
    }

    fn account_of(&self, py: Python<'_>, address: &str) -> PyResult<Option<u32>> {
        wait(py, self.inner.account_of(parse("address", address)?))?.map_err(failed)
    }

    #[pyo3(signature = (start=0, stop=None))]
    fn balances(&self, py: Python<'_>, start: u32, stop: Option<u32>) -> PyResult<Vec<Balance>> {
        let (accounts, done) = (self.range(start, stop), AtomicUsize::new(0));
        let work = (self.inner).balances(accounts.clone(), |it| done.store(it, Relaxed));
        let read = self.showing(py, "reading", &done, accounts.len(), work)?;
        Ok(read
            .map_err(failed)?
            .into_iter()
            .map(Balance::from)
            .collect())
    }

    #[pyo3(signature = (account, recipient, amount, *, id, reference=None))]
    fn pay(
        &self,
        py: Python<'_>,
        account: u32,
        recipient: String,
        amount: u64,
        id: String,
        reference: Option<String>,
    ) -> PyResult<Transfer> {
        let asked = Asked {
            id: id.clone(),
            recipient,
            amount,
            reference,
        };
        let paid = match asked.parse() {
            Ok(payment) => wait(py, self.inner.pay(account, payment))?.map_err(failed),
            Err(error) => Err(error),
        };
        self.outcome(py, &id, paid)?
    }

    fn pay_all(&self, py: Python<'_>, payments: Vec<(u32, Asked)>) -> PyResult<Vec<Py<PyAny>>> {
        let (mut rows, mut valid) = (Vec::new(), Vec::<(u32, Payment)>::new());
        for (account, asked) in payments {
            let id = asked.id.clone();
            rows.push((id, asked.parse().map(|it| valid.push((account, it)))));
        }
        let (done, total) = (AtomicUsize::new(0), valid.len());
        let work = self.inner.pay_all(valid, |it| done.store(it, Relaxed));
        let mut results = self.showing(py, "paying", &done, total, work)?.into_iter();
        let result = |(id, parsed): (String, PyResult<()>)| {
            let paid = parsed.and_then(|()| results.next().expect("each has one").map_err(failed));
            match self.outcome(py, &id, paid)? {
                Ok(transfer) => transfer.into_py_any(py),
                Err(error) => error.into_value(py).into_py_any(py),
            }
        };
        rows.into_iter().map(result).collect()
    }

    fn find(&self, py: Python<'_>, id: &str) -> PyResult<Option<Sent>> {
        let sent = wait(py, self.inner.find(id))?;
        Ok(sent.map_err(|it| failed_after(it, true))?.map(Sent::from))
    }

    fn finish(&self, py: Python<'_>) -> PyResult<usize> {
        wait(py, self.inner.finish())?.map_err(|it| failed_after(it, true))
    }

    fn cancel(&self, py: Python<'_>, id: &str) -> PyResult<Cancellation> {
        let outcome = wait(py, self.inner.cancel(id))?.map_err(|it| failed_after(it, true))?;
        let why = format!("this keyring holds no payment `{id}` that is pending or paid");
        (outcome.map(Cancellation::from)).ok_or_else(|| raise("not_found", why, false))
    }

    fn receipt(&self, py: Python<'_>, transfer: &Transfer) -> PyResult<Option<Receipt>> {
        let receipt = wait(py, self.inner.receipt(slot(transfer)?))?.map_err(failed)?;
        // A deposit's id may not be its transfer's.
        let id = transfer.id.clone();
        let receipt = receipt.filter(|it| {
            Transfer {
                id,
                ..it.transfer().into()
            } == *transfer
        });
        Ok(receipt.map(Receipt))
    }

    #[pyo3(signature = (cursor=None))]
    fn deposits(&self, py: Python<'_>, cursor: Option<&str>) -> PyResult<Deposits> {
        let deposits = wait(py, self.inner.deposits(cursor))?.map_err(failed)?;
        let network = protocol::Network::clone(self.inner.client().network());
        Ok(Deposits(Mutex::new(deposits), network))
    }

    fn held(&self, py: Python<'_>) -> PyResult<Vec<Deposit>> {
        let held = wait(py, self.inner.held())?.map_err(failed)?;
        let network = self.inner.client().network();
        Ok(held.iter().map(|it| Deposit::new(it, network)).collect())
    }

    fn release(&self, py: Python<'_>, deposit: &Deposit) -> PyResult<bool> {
        wait(py, self.inner.release(slot(&deposit.transfer)?))?.map_err(failed)
    }

    fn not_paid_before(&self, py: Python<'_>) -> Self {
        Self {
            inner: self.inner.not_paid_before(),
            progress: self.progress.as_ref().map(|it| it.clone_ref(py)),
        }
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.inner.close())
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_details))]
    fn __exit__(&self, py: Python<'_>, _details: &Bound<'_, pyo3::types::PyTuple>) -> PyResult<()> {
        self.close(py)
    }
}

impl Keyring {
    fn range(&self, start: u32, stop: Option<u32>) -> Range<u32> {
        start..stop.unwrap_or(self.opened())
    }

    /// Has an error say whether the outbox holds a transfer for `id`, even from an earlier call.
    fn outcome(
        &self,
        py: Python<'_>,
        id: &str,
        paid: PyResult<protocol::Transfer>,
    ) -> PyResult<PyResult<Transfer>> {
        if let Err(error) = &paid
            && !matches!(wait(py, self.inner.find(id))?, Ok(None))
        {
            error.value(py).setattr("signed", true)?;
        }
        Ok(paid.map(|transfer| Transfer::from(&transfer)))
    }

    /// Waits for `work`, and shows how much is `done` if it takes long.
    fn showing<T: Send>(
        &self,
        py: Python<'_>,
        what: &str,
        done: &AtomicUsize,
        total: usize,
        work: impl Future<Output = T> + Send,
    ) -> PyResult<T> {
        wait_showing(py, work, || {
            let arguments = (what, done.load(Relaxed), total);
            match &self.progress {
                Some(progress) => progress.call1(py, arguments).map(drop),
                None => show(py, arguments),
            }
        })
    }
}

fn slot(transfer: &Transfer) -> PyResult<Slot> {
    Ok(Slot {
        sender: parse("sender", &transfer.sender)?,
        sequence: transfer.sequence,
    })
}

#[pyclass(module = "lantern_pay", frozen)]
pub struct Deposits(Mutex<client::Deposits>, protocol::Network);

impl Deposits {
    async fn event(&self) -> Result<Deposited, Error> {
        Ok(Deposited::new(self.0.lock().await.next().await?, &self.1))
    }
}

#[pymethods]
impl Deposits {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Deposited> {
        wait(py, self.event())?.map_err(failed)
    }

    #[pyo3(signature = (timeout))]
    fn poll(&self, py: Python<'_>, timeout: f64) -> PyResult<Option<Deposited>> {
        let time = duration(timeout)?;
        let event = wait(py, async { self::timeout(time, self.event()).await })?;
        event.ok().transpose().map_err(failed)
    }
}
