//! The public API's certificate.

use crate::Tls;
use lantern_net::FileError;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject as _};
use std::sync::Arc;
use tokio_rustls::TlsAcceptor;

pub fn acceptor(Tls { certificate, key }: &Tls) -> Result<TlsAcceptor, FileError> {
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain = chain.map_err(|error| FileError::new(certificate, error))?;
    let secret = PrivateKeyDer::from_pem_file(key)
        .map_err(|_| FileError::new(key, "cannot read a PEM key"))?;

    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| {
            builder
                .with_no_client_auth()
                .with_single_cert(chain, secret)
        })
        .map_err(|error| FileError::new(certificate, error))?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}
