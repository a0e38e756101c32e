//! Why a connection could not be made, or ended.

use crate::Evicted;
use lantern_protocol::wire::{MAX_FRAME, VERSIONS};
use rustls::{AlertDescription, CertificateError};
use std::{io, time::Duration};
use tokio::time::timeout;

/// Why a connection could not be made, or ended.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Error {
    #[error("the other side does not speak {VERSIONS} of the wire; upgrade the older of the two")]
    Version,
    #[error(
        "the other side does not hold the key of that seat; check peers.toml, or run `lantern roster fetch`"
    )]
    WrongKey,
    #[error("the other side went silent")]
    Silent,
    #[error("the other side closed the connection")]
    Closed,
    #[error("a frame of {0} bytes is over the limit of {MAX_FRAME}")]
    Oversized(usize),
    #[error("a packed or numbered frame, or a piece of a message, is malformed")]
    Packing,
    #[error("the connection was closed to make room")]
    Evicted,
    #[error(transparent)]
    Io(io::Error),
}

impl From<Evicted> for Error {
    fn from(_: Evicted) -> Self {
        Self::Evicted
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(
                NoApplicationProtocol | AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => Self::Version,
            Some(InvalidCertificate(CertificateError::ApplicationVerificationFailure)) => {
                Self::WrongKey
            }
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

/// Waits for `step`, unless the other side stays silent for `limit`.
pub(crate) async fn within<T>(
    limit: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> Result<T, Error> {
    Ok(timeout(limit, step).await.map_err(|_| Error::Silent)??)
}
