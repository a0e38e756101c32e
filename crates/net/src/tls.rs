//! TLS 1.3 with raw Ed25519 public keys (RFC 7250): no authority, no names, nothing that expires.
//!
//! A committee key signs both votes and handshakes. That is safe because what TLS signs begins with 64
//! spaces, which reads as a domain of 32 spaces, and no statement of the protocol has that domain.

use lantern_protocol::{Address, Backend, Claim, SecretKey, Signature, Versions, wire};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, Signer, SigningKey},
    version::TLS13,
};
use std::sync::Arc;

/// The DER that precedes an Ed25519 key in a `SubjectPublicKeyInfo`.
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

const HANDSHAKE_DOMAIN: &str = "                                ";

/// Settings for a dialer that proves `identity`, and accepts only the holder of `server`, if it names one.
pub(crate) fn client(identity: &SecretKey, server: Option<Address>) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KeyVerifier(server)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(certified(
            identity,
        ))));
    config.alpn_protocols = alpn_names(wire::VERSIONS);
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

/// Settings for a server that proves `identity`, and learns the key of whoever calls.
pub(crate) fn server(identity: &SecretKey) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .with_client_cert_verifier(Arc::new(KeyVerifier(None)))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified(
            identity,
        ))));
    config.alpn_protocols = alpn_names(wire::VERSIONS);
    config.send_tls13_tickets = 0;
    config
}

/// The newest comes first, since a server takes the first of its own that the client offers.
pub(crate) fn alpn_names(versions: Versions) -> Vec<Vec<u8>> {
    let newest_first = versions.spoken().rev();
    newest_first
        .map(|version| format!("lantern/{version}").into_bytes())
        .collect()
}

/// The version that one of those names stands for.
pub(crate) fn version_named(name: &[u8]) -> Option<u8> {
    let number = str::from_utf8(name).ok()?.strip_prefix("lantern/")?;
    number.parse().ok()
}

/// The key that the other side presented.
pub(crate) fn key_of(presented: &CertificateDer<'_>) -> Result<Address, Error> {
    let key = presented
        .strip_prefix(KEY_PREFIX)
        .and_then(|key| key.try_into().ok());
    key.map(Address).ok_or(CertificateError::BadEncoding.into())
}

fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(CryptoProvider {
        cipher_suites,
        ..aws_lc_rs::default_provider()
    })
}

fn certified(identity: &SecretKey) -> Arc<CertifiedKey> {
    let public = [KEY_PREFIX, &identity.address().0].concat();
    Arc::new(CertifiedKey::new(
        vec![public.into()],
        Arc::new(HandshakeKey(identity.clone())),
    ))
}

/// What is left of the bytes that TLS signs once their start is read as a domain.
fn after_domain(message: &[u8]) -> Result<&[u8], Error> {
    let rest = message.strip_prefix(&[HANDSHAKE_DOMAIN.len() as u8]);
    rest.and_then(|rest| rest.strip_prefix(HANDSHAKE_DOMAIN.as_bytes()))
        .ok_or(CertificateError::BadSignature.into())
}

#[derive(Clone, Debug)]
struct HandshakeKey(SecretKey);

impl SigningKey for HandshakeKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered
            .contains(&SignatureScheme::ED25519)
            .then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for HandshakeKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self
            .0
            .sign(HANDSHAKE_DOMAIN, after_domain(message)?)
            .0
            .to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts the given key or, if none is given, any key that is not weak.
#[derive(Debug)]
struct KeyVerifier(Option<Address>);

impl KeyVerifier {
    fn check(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        let key = key_of(presented)?;
        if key.is_weak() || self.0.is_some_and(|expected| expected != key) {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(())
    }
}

/// The methods that rustls wants alike from the verifiers of both sides.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(CertificateError::BadSignature.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let signature = signed
                .signature()
                .try_into()
                .map_err(|_| CertificateError::BadSignature)?;
            let signer = &key_of(presented)?;
            let signature = &Signature(signature);
            let claim = Claim {
                signer,
                message: after_domain(message)?,
                signature,
            };
            let valid = Backend::Conservative.verify(HANDSHAKE_DOMAIN, &[claim]);
            valid
                .then(HandshakeSignatureValid::assertion)
                .ok_or(CertificateError::BadSignature.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented)
            .map(|()| ServerCertVerified::assertion())
    }

    verify_raw_ed25519!();
}

impl ClientCertVerifier for KeyVerifier {
    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented)
            .map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    verify_raw_ed25519!();
}
