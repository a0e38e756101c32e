//! What may change while a server runs: its tokens, its proxies and its certificate.

use crate::{Access, Limits, access::Directory};
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;

/// Who a server knows, and what it shows them.
pub struct Entrance {
    limits: Limits,
    pub(crate) directory: RwLock<Directory>,
    pub(crate) tls: RwLock<Option<TlsAcceptor>>,
}

impl Entrance {
    pub(crate) fn new(limits: Limits) -> Self {
        Self {
            limits,
            directory: Directory::new(&limits, &Access::default()).into(),
            tls: RwLock::default(),
        }
    }

    /// Judges each later request by `access`. A WebSocket or a streamed answer ends if its token has gone, or has
    /// another index.
    pub fn set_access(&self, access: &Access) {
        self.directory.write().replace(&self.limits, access);
    }

    /// Has each later connection speak TLS, if given an acceptor.
    pub fn set_tls(&self, tls: Option<TlsAcceptor>) {
        *self.tls.write() = tls;
    }
}
