//! The public API's certificate.

use crate::Tls;
use lantern_net::FileError;
use rustls::{
    CipherSuite,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject as _},
};
use std::sync::Arc;
use tokio_rustls::TlsAcceptor;

pub fn acceptor(Tls { certificate, key }: &Tls) -> Result<TlsAcceptor, FileError> {
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.map_err(|error| FileError::new(certificate, error))?;
    let secret = PrivateKeyDer::from_pem_file(key)
        .map_err(|_| FileError::new(key, "cannot read a PEM key"))?;

    // Leave out AES-256. Its handshake hashes with SHA-384, which processors do not accelerate, and
    // every client has AES-128 too.
    let mut provider = aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .retain(|suite| suite.suite() != CipherSuite::TLS13_AES_256_GCM_SHA384);

    let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_no_client_auth()
                .with_single_cert(chain, secret)
        })
        .map_err(|error| FileError::new(certificate, error))?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];

    // Resume sessions by tickets, which the clients store. With millions of wallets, a session
    // cache here would evict each within a second.
    config.ticketer = aws_lc_rs::Ticketer::new().map_err(|error| FileError::new(key, error))?;
    config.send_tls13_tickets = 1;
    Ok(Arc::new(config).into())
}
