//! The key proof: a caller that has a key proves it in its first bytes, before the TLS handshake.
//!
//! A server learns who is calling only at the end of the TLS handshake, a round trip after it
//! accepted the connection. Until then a committee member would look like any stranger, and
//! strangers who keep dialling could evict it every time. A port of its own would not help, since
//! strangers can dial that too. So the caller first sends a signature over
//! the server's key and the time. The server then runs the handshake in one of the
//! [`Places`](crate::Places) that it keeps for that key.
//!
//! A proof grants no access: the handshake must still prove the same key. It is optional. A server
//! honours only a later proof than it has seen from that key, so a replay is worthless.

use lantern_protocol::{Address, Backend, Claim, SecretKey, Signature, decode, encode};
use std::{io, time::SystemTime};
use tokio::{io::AsyncReadExt as _, net::TcpStream};

const DOMAIN: &str = "lantern/knock";

/// The first byte. No TLS record begins with it.
const MARKER: u8 = b'K';
const LENGTH: usize = 1 + 32 + 8 + 64;

/// What a caller says of itself. Nothing in it is true until [`KeyProof::is_signed_for`] says so.
#[derive(Clone, Copy, Debug)]
pub struct KeyProof {
    /// The caller's key.
    pub key: Address,
    /// The caller's clock, in microseconds since 1970.
    pub time: u64,
    signature: Signature,
}

impl KeyProof {
    /// A proof by `identity` on `server`, made now.
    pub fn new(identity: &SecretKey, server: Address) -> Self {
        let time = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64;
        Self {
            key: identity.address(),
            time,
            signature: identity.sign(DOMAIN, &encode(&(server, time))),
        }
    }

    /// Its bytes on the wire.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(MARKER, self.key, self.time, self.signature))
    }

    /// Waits for a caller's first bytes, and takes them off `socket` if they are a key proof.
    pub async fn read(socket: &mut TcpStream) -> io::Result<Option<Self>> {
        let mut bytes = [0; LENGTH];
        if socket.peek(&mut bytes[..1]).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if bytes[0] != MARKER {
            return Ok(None);
        }

        socket.read_exact(&mut bytes).await?;
        let (key, time, signature) = decode(&bytes[1..]).map_err(io::Error::other)?;
        Ok(Some(Self {
            key,
            time,
            signature,
        }))
    }

    /// Whether the holder of its key made it, for `server`.
    pub fn is_signed_for(&self, server: Address) -> bool {
        let message = &encode(&(server, self.time));
        Backend::Conservative.verify(
            DOMAIN,
            &[Claim {
                signer: &self.key,
                message,
                signature: &self.signature,
            }],
        )
    }
}
