//! The native half of the Python SDK. It converts arguments and results, and decides nothing: the rules are
//! `lantern-client`'s. `sdk/python/src/lantern_pay/_native.pyi` gives each item its types, and documents it.

mod client;
mod errors;
mod keyring;
mod values;
mod waiting;
mod wallet;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::{Client, Feed, Network},
        keyring::{Deposits, Keyring},
        values::{
            Balance, Cancellation, Deposit, Deposited, Hold, Moved, Paid, PaymentLink, Receipt,
            Screened, Sent, Transfer,
        },
        wallet::{Wallet, address_of, create_wallet, generate_phrase},
    };

    use crate::errors::raise;
    use lantern_client::WebhookKey;
    use pyo3::prelude::*;
    use std::time::SystemTime;

    #[pyfunction]
    fn check_webhook(
        secret: &str,
        id: &str,
        timestamp: &str,
        signatures: &str,
        body: &[u8],
    ) -> PyResult<()> {
        let key = WebhookKey::parse(secret).map_err(crate::errors::invalid)?;
        key.verify(id, timestamp, signatures, body, SystemTime::now())
            .map_err(|error| raise("bad_webhook", error, false))
    }
}
