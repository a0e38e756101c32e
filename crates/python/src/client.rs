//! A network, a connection to it, and its payment feed.

use crate::{
    errors::{bad_link, failed, invalid, parse, raise},
    values::{Balance, Paid, PaymentLink, Receipt},
    waiting::{duration, show, wait, wait_showing},
};
use lantern_client::{self as client, Payments};
use lantern_net::NetworkFolder;
use lantern_protocol::{self as protocol, Address, Slot, Verify as _};
use pyo3::prelude::*;
use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::Mutex;

#[pyclass(module = "lantern_pay", frozen)]
pub struct Network {
    inner: Arc<protocol::Network>,
    folder: PathBuf,
}

#[pymethods]
impl Network {
    #[new]
    fn new(py: Python<'_>, folder: PathBuf) -> PyResult<Self> {
        let network = py.detach(|| NetworkFolder::load_genesis(&folder));
        let inner = network.map_err(invalid)?.into();
        Ok(Self { inner, folder })
    }

    #[getter]
    fn id(&self) -> String {
        self.inner.id().to_string()
    }

    #[getter]
    fn reserve(&self) -> u64 {
        self.inner.parameters().reserve
    }

    fn parse_amount(&self, text: &str) -> PyResult<u64> {
        client::parse_amount(text, self.inner.genesis().decimals).map_err(invalid)
    }

    fn format_amount(&self, amount: u128) -> String {
        client::format_amount(amount, self.inner.genesis().decimals)
    }

    fn verify_receipt(&self, py: Python<'_>, json: &str) -> PyResult<Receipt> {
        let verified = py.detach(|| {
            let receipt = serde_json::from_str::<protocol::Receipt>(json);
            let receipt = receipt.map_err(|error| format!("this is not a receipt: {error}"))?;
            (receipt.verified(&self.inner)).map_err(|error| error.to_string())
        });
        (verified.map(Receipt::from)).map_err(|error| raise("bad_receipt", error, false))
    }

    #[pyo3(signature = (recipient, amount=None, *, reference=None, label=None, expires=None))]
    fn link(
        &self,
        recipient: &str,
        amount: Option<u64>,
        reference: Option<&str>,
        label: Option<String>,
        expires: Option<u64>,
    ) -> PyResult<String> {
        let link = client::PaymentLink {
            recipient: parse("recipient", recipient)?,
            amount,
            reference: reference.map(|it| parse("reference", it)).transpose()?,
            label,
            expires,
            shop: None,
        };
        let link = link.to_uri(&self.inner);
        self.parse_link(&link)?;
        Ok(link)
    }

    fn parse_link(&self, link: &str) -> PyResult<PaymentLink> {
        let link = client::PaymentLink::parse(link, &self.inner);
        Ok(link.map_err(bad_link)?.into())
    }
}

#[pyclass(module = "lantern_pay", frozen)]
pub struct Client(pub client::Client);

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (network, gateways=None, *, indexers=None, tokens=None, timeout=30.0))]
    fn new(
        py: Python<'_>,
        network: &Network,
        gateways: Option<Vec<String>>,
        indexers: Option<Vec<String>>,
        tokens: Option<BTreeMap<String, String>>,
        timeout: f64,
    ) -> PyResult<Self> {
        // With gateways given, the folder need hold only the genesis.
        let peers = match py.detach(|| NetworkFolder::load_peers(&network.folder)) {
            Err(error) if gateways.is_none() => return Err(invalid(error)),
            peers => peers.unwrap_or_default(),
        };
        let gateways = gateways.unwrap_or(peers.gateways);
        let mut client = client::Client::new(network.inner.clone(), &gateways).map_err(failed)?;
        for (url, token) in tokens.unwrap_or_default() {
            client = client.with_token(&url, &token).map_err(failed)?;
        }
        let client = client.with_timeout(duration(timeout)?);
        let client = client.with_indexers(&indexers.unwrap_or(peers.indexers));
        client.map(Self).map_err(failed)
    }

    fn balance(&self, py: Python<'_>, account: &str) -> PyResult<Balance> {
        let read = wait(py, self.0.read(parse("account", account)?))?;
        Ok(read.map_err(failed)?.into())
    }

    fn balances(&self, py: Python<'_>, accounts: Vec<String>) -> PyResult<Vec<Balance>> {
        let (accounts, done) = (parse_all(&accounts)?, AtomicUsize::new(0));
        let work = (self.0).read_many_showing(&accounts, |it| done.store(it, Relaxed));
        let read = wait_showing(py, work, || match done.load(Relaxed) {
            0 => Ok(()),
            done => show(py, ("reading", done, accounts.len())),
        })?;
        Ok(read
            .map_err(failed)?
            .into_iter()
            .map(Balance::from)
            .collect())
    }

    fn is_frozen(&self, py: Python<'_>, account: &str) -> PyResult<bool> {
        let proof = wait(py, self.0.freeze(parse("account", account)?))?;
        Ok(proof.map_err(failed)?.is_some())
    }

    fn receipt(&self, py: Python<'_>, sender: &str, sequence: u64) -> PyResult<Receipt> {
        let sender = parse("sender", sender)?;
        let receipt = wait(py, self.0.receipt(Slot { sender, sequence }))?;
        Ok(receipt.map_err(failed)?.into())
    }

    #[pyo3(signature = (account, cursor=None, *, opening=None, held=Vec::new(), trust_opening=false))]
    fn payments(
        &self,
        py: Python<'_>,
        account: Accounts,
        cursor: Option<String>,
        opening: Option<u64>,
        held: Vec<Py<Receipt>>,
        trust_opening: bool,
    ) -> PyResult<Feed> {
        let accounts = match account {
            Accounts::One(account) => vec![parse("account", &account)?],
            Accounts::Many(accounts) => parse_all(&accounts)?,
        };
        if opening.is_none() && !held.is_empty() {
            return Err(invalid(
                "with `held`, give `opening` too: the balance at the genesis",
            ));
        }
        let payments = wait(py, async { self.0.payments_to_many(&accounts, cursor) })?;
        let mut payments = payments.map_err(failed)?;
        if let Some(opening) = opening {
            payments = payments.holding(opening, held.iter().map(|it| it.get().0.transfer()));
        }
        if trust_opening {
            payments = payments.trusting_opening();
        }
        Ok(Feed(Mutex::new(payments)))
    }
}

#[derive(FromPyObject)]
enum Accounts {
    #[pyo3(annotation = "str")]
    One(String),
    #[pyo3(annotation = "Sequence[str]")]
    Many(Vec<String>),
}

fn parse_all(accounts: &[String]) -> PyResult<Vec<Address>> {
    let one = |(index, text): (usize, &String)| parse(&format!("accounts[{index}]"), text);
    accounts.iter().enumerate().map(one).collect()
}

#[pyclass(module = "lantern_pay", frozen)]
pub struct Feed(Mutex<Payments>);

impl Feed {
    async fn event(&self) -> Result<Paid, lantern_client::Error> {
        self.0.lock().await.next_or_refusal().await.map(Paid::from)
    }
}

#[pymethods]
impl Feed {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Paid> {
        wait(py, self.event())?.map_err(failed)
    }

    fn poll(&self, py: Python<'_>, timeout: f64) -> PyResult<Option<Paid>> {
        let time = duration(timeout)?;
        let event = wait(py, async { tokio::time::timeout(time, self.event()).await })?;
        event.ok().transpose().map_err(failed)
    }
}
