//! A receipt as a wallet is handed it.
//!
//! Its votes are nine tenths of it, and the same for hundreds of wallets. So they are shared, and are encoded once in each form.

use lantern_protocol::{Certificate, Inclusion, Receipt};
use std::sync::{Arc, OnceLock};

/// A receipt whose votes are shared.
pub struct Paid {
    pub inclusion: Inclusion,
    pub votes: Arc<Votes>,
}

/// A certificate, with room for what is worked out from it.
pub struct Votes {
    pub certificate: Arc<Certificate>,
    pub binary: Encoding,
    pub json: Encoding,
}

/// A certificate in one form.
#[derive(Default)]
pub struct Encoding {
    /// About how long it is, and no less.
    pub length: OnceLock<usize>,
    /// Only a short one is kept, since no budget pays for this.
    pub bytes: OnceLock<Vec<u8>>,
}

impl Votes {
    pub fn new(certificate: Arc<Certificate>) -> Arc<Self> {
        Arc::new(Self {
            certificate,
            binary: Encoding::default(),
            json: Encoding::default(),
        })
    }
}

impl From<Receipt> for Paid {
    fn from(receipt: Receipt) -> Self {
        Self {
            inclusion: receipt.inclusion,
            votes: Votes::new(receipt.certificate.into()),
        }
    }
}

impl From<Paid> for Receipt {
    fn from(paid: Paid) -> Self {
        Self {
            inclusion: paid.inclusion,
            certificate: Certificate::clone(&paid.votes.certificate),
        }
    }
}
