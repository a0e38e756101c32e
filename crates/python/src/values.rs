//! What calls return. Python can make none of these, so to hold a `Receipt` is to have verified it.
//!
//! They can be pickled, to leave a worker process. A pickle can run any code, so whoever loads one trusts its maker already.

use crate::errors::invalid;
use lantern_client::{self as client, Fate};
use lantern_protocol::{self as protocol, Verified};
use pyo3::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A function that makes a value again, and its argument.
type Reduced<'py> = PyResult<(Bound<'py, PyAny>, (String,))>;

fn reduce<'py, T: pyo3::PyTypeInfo + Serialize>(py: Python<'py>, value: &T) -> Reduced<'py> {
    let json = serde_json::to_string(value).map_err(invalid)?;
    Ok((py.get_type::<T>().getattr("_unpickle")?, (json,)))
}

/// A class of fields that cannot be changed, which compares and prints as they do.
macro_rules! record {
    ($name:ident { $($field:ident: $kind:ty),* $(,)? }) => {
        #[pyclass(module = "lantern_pay", frozen, get_all, eq)]
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub struct $name {
            $(pub $field: $kind),*
        }

        #[pymethods]
        impl $name {
            fn __reduce__<'py>(&self, py: Python<'py>) -> Reduced<'py> {
                reduce(py, self)
            }

            #[staticmethod]
            fn _unpickle(json: &str) -> PyResult<Self> {
                serde_json::from_str(json).map_err(invalid)
            }

            fn __repr__(&self) -> String {
                format!("{self:?}")
            }
        }
    };
}

record! { Transfer { id: String, sender: String, sequence: u64, recipient: String, amount: u64, reference: String } }
record! { Balance { amount: u128, credited: u128, debited: u128, next_sequence: u64, undecided: bool } }
record! { Sent { id: Option<String>, transfer: Transfer, fate: String, time: u64 } }
record! { Hold { amount: u128, claims: Vec<Transfer> } }
record! { Cancellation { cancelled: bool, receipt: Option<Receipt> } }
record! { Paid { receipts: Vec<Receipt>, cursor: String, gap: bool, missing: u128 } }
record! { Moved { amount: u64, receipt: Option<Receipt>, left: u128, holds: Vec<Hold>, warning: String } }
record! { Deposit { account: u32, from_account: Option<u32>, transfer: Transfer } }
record! { Deposited { deposits: Vec<Deposit>, cursor: String, missing: BTreeMap<u32, u128> } }
record! { Screened { kind: String, id: String, account: u32, sender: String, recipient: String, amount: u64, reference: String } }
record! {
    PaymentLink {
        recipient: String,
        amount: Option<u64>,
        reference: Option<String>,
        label: Option<String>,
        expires: Option<u64>,
        claimed_shop: Option<String>,
    }
}

#[pyclass(module = "lantern_pay", frozen, eq)]
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Receipt(pub protocol::Receipt);

#[pymethods]
impl Receipt {
    fn __reduce__<'py>(&self, py: Python<'py>) -> Reduced<'py> {
        reduce(py, self)
    }

    #[staticmethod]
    fn _unpickle(json: &str) -> PyResult<Self> {
        serde_json::from_str(json).map_err(invalid)
    }

    #[getter]
    fn transfer(&self) -> Transfer {
        self.0.transfer().into()
    }

    fn to_json(&self) -> String {
        serde_json::to_string(&self.0).expect("a receipt is plain JSON")
    }

    fn __repr__(&self) -> String {
        format!("{self:?}")
    }
}

impl std::fmt::Debug for Receipt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Receipt").field(&self.transfer()).finish()
    }
}

impl From<Verified<protocol::Receipt>> for Receipt {
    fn from(receipt: Verified<protocol::Receipt>) -> Self {
        Self(receipt.into_inner())
    }
}

impl From<&protocol::Transfer> for Transfer {
    fn from(transfer: &protocol::Transfer) -> Self {
        Self {
            id: transfer.id().to_string(),
            sender: transfer.sender.to_string(),
            sequence: transfer.sequence,
            recipient: transfer.recipient.to_string(),
            amount: transfer.amount,
            reference: transfer.reference.to_string(),
        }
    }
}

impl From<protocol::Balance> for Balance {
    fn from(protocol::Balance { counters, amount }: protocol::Balance) -> Self {
        Self {
            amount,
            credited: counters.credited,
            debited: counters.debited,
            next_sequence: counters.next,
            undecided: counters.undecided,
        }
    }
}

impl From<client::Sent> for Sent {
    fn from(sent: client::Sent) -> Self {
        Self {
            transfer: (&sent.signed.transfer).into(),
            id: sent.key,
            time: sent.time,
            fate: match sent.fate {
                Fate::Pending => "pending",
                Fate::Confirmed => "confirmed",
                Fate::Settled => "settled",
                Fate::Beaten => "beaten",
                Fate::Held => "held",
                Fate::Void => "void",
            }
            .into(),
        }
    }
}

impl From<client::Hold> for Hold {
    fn from(hold: client::Hold) -> Self {
        Self {
            amount: hold.amount,
            claims: hold.claims.iter().map(Transfer::from).collect(),
        }
    }
}

impl From<client::Cancellation> for Cancellation {
    fn from(outcome: client::Cancellation) -> Self {
        let receipt = match outcome {
            client::Cancellation::Cancelled(_) => None,
            client::Cancellation::Paid(receipt) => Some(receipt.into()),
        };
        Self {
            cancelled: receipt.is_none(),
            receipt,
        }
    }
}

impl From<client::Paid> for Paid {
    fn from(paid: client::Paid) -> Self {
        let receipts = paid.bundles.iter().flat_map(|bundle| bundle.receipts());
        Self {
            receipts: receipts.map(Receipt).collect(),
            cursor: paid.cursor,
            gap: paid.gap,
            missing: paid.missing,
        }
    }
}

impl From<client::PaymentLink> for PaymentLink {
    fn from(link: client::PaymentLink) -> Self {
        Self {
            recipient: link.recipient.to_string(),
            amount: link.amount,
            reference: link.reference.map(|reference| reference.to_string()),
            label: link.label,
            expires: link.expires,
            claimed_shop: link.shop.map(|shop| shop.origin),
        }
    }
}

impl Deposit {
    /// Its transfer's `id` is what a program credits it under, so that is the one that never recurs.
    pub fn new(deposit: &client::Deposit, network: &protocol::Network) -> Self {
        Self {
            account: deposit.account,
            from_account: deposit.from_account,
            transfer: Transfer {
                id: deposit.id(network).to_string(),
                ..(&deposit.transfer).into()
            },
        }
    }
}

impl Deposited {
    pub fn new(page: client::Deposited, network: &protocol::Network) -> Self {
        Self {
            deposits: page
                .deposits
                .iter()
                .map(|it| Deposit::new(it, network))
                .collect(),
            cursor: page.cursor,
            missing: page.missing,
        }
    }
}

impl From<&client::Screened> for Screened {
    fn from(asked: &client::Screened) -> Self {
        let (kind, id, account, transfer) = match asked {
            client::Screened::Payout {
                account,
                id,
                transfer,
            } => ("payout", id.clone(), *account, transfer),
            client::Screened::Deposit(it) => (
                "deposit",
                it.transfer.id().to_string(),
                it.account,
                &it.transfer,
            ),
        };
        Self {
            kind: kind.into(),
            id,
            account,
            sender: transfer.sender.to_string(),
            recipient: transfer.recipient.to_string(),
            amount: transfer.amount,
            reference: transfer.reference.to_string(),
        }
    }
}

impl From<client::Moved> for Moved {
    fn from(moved: client::Moved) -> Self {
        Self {
            amount: moved.amount(),
            receipt: moved.receipt.map(Receipt::from),
            left: moved.left,
            holds: moved.holds.into_iter().map(Hold::from).collect(),
            warning: client::Moved::WARNING.into(),
        }
    }
}
