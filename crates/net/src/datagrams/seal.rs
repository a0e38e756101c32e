//! Datagrams are encrypted under keys that are exported from the connection's TLS session (RFC 8446, 7.5).
//!
//! So they need no handshake of their own. Only the two pinned keys' holders can make or read them, they end with the
//! connection, and a stranger has nothing to ask a server for.
//!
//! ```text
//! id: 4 bytes │ serial: u64 │ the body, under AES-128-GCM │ tag: 16 bytes
//! ```

use aws_lc_rs::{
    aead::{AES_128_GCM, Aad, LessSafeKey, Nonce},
    hkdf::{HKDF_SHA256, Prk},
};
use zeroize::Zeroizing;

/// Tells a server which connection a datagram is for.
pub type Id = [u8; 4];

pub const HEADER: usize = size_of::<Id>() + size_of::<u64>();
pub const TAG: usize = 16;

const LABEL: &[u8] = b"EXPORTER-lantern-datagrams";

/// One key seals 2 to this power of datagrams, which is QUIC's limit for this cipher (RFC 9001, 6.6).
const EPOCH_BITS: u32 = 23;

/// The id, the secret of what the dialler sends, and that of what it is sent.
pub struct Secrets(Zeroizing<[u8; 4 + 32 + 32]>);

impl Secrets {
    pub fn export<Data>(session: &rustls::ConnectionCommon<Data>) -> Self {
        let exported = session.export_keying_material([0; _], LABEL, None);
        Self(exported.expect("the handshake is over").into())
    }

    #[cfg(test)]
    pub fn for_test() -> Self {
        Self(std::array::from_fn(|at| at as u8).into())
    }

    /// The keys with which this side sends, and those with which it receives.
    pub fn keys(&self, is_dialler: bool) -> [Keys; 2] {
        let (id, secrets) = self.0.split_first_chunk().expect("it is longer");
        [!is_dialler, is_dialler].map(|is_second| Keys {
            id: *id,
            secret: Prk::new_less_safe(HKDF_SHA256, &secrets[32 * usize::from(is_second)..][..32]),
            latest: None,
        })
    }
}

/// The keys of one direction.
pub struct Keys {
    pub id: Id,
    secret: Prk,
    latest: Option<(u64, LessSafeKey)>,
}

impl Keys {
    /// Seals a body that lies between room for the header and room for the tag. No serial may be used twice.
    pub fn seal(&mut self, serial: u64, datagram: &mut [u8]) {
        let (header, rest) = datagram.split_at_mut(HEADER);
        let (body, tag) = rest.split_at_mut(rest.len() - TAG);
        header[..size_of::<Id>()].copy_from_slice(&self.id);
        header[size_of::<Id>()..].copy_from_slice(&serial.to_le_bytes());
        let nonce = Nonce::try_assume_unique_for_key(header).expect("it is as long as a nonce");
        let sealed = (self.key(serial)).seal_in_place_separate_tag(nonce, Aad::empty(), body);
        tag.copy_from_slice(sealed.expect("a datagram is short").as_ref());
    }

    /// The serial and the body, if the other side sealed them.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (header, sealed) = datagram.split_first_chunk_mut::<HEADER>()?;
        let serial = u64::from_le_bytes(header.strip_prefix(&self.id)?.try_into().ok()?);
        let nonce = Nonce::assume_unique_for_key(*header);
        let body = self.key(serial).open_in_place(nonce, Aad::empty(), sealed);
        Some((serial, body.ok()?))
    }

    fn key(&mut self, serial: u64) -> &LessSafeKey {
        let epoch = serial >> EPOCH_BITS;
        self.latest.take_if(|(latest, _)| *latest != epoch);
        let derive = || {
            let info: [&[u8]; 1] = [&epoch.to_le_bytes()];
            let key = self.secret.expand(&info, &AES_128_GCM);
            (epoch, LessSafeKey::new(key.expect("a key is short").into()))
        };
        &self.latest.get_or_insert_with(derive).1
    }
}

#[test]
fn only_the_other_side_of_the_same_connection_opens_a_datagram_and_only_unchanged() {
    let secrets = |last| Secrets(std::array::from_fn(|at| (at as u8).min(last)).into());
    let [mut sends, mut reflected] = secrets(255).keys(true);
    let [_, mut receives] = secrets(255).keys(false);
    let [_, mut another] = secrets(9).keys(false);

    for serial in [1, 1 << EPOCH_BITS, 2, u64::MAX] {
        let mut sealed = [7; HEADER + 5 + TAG];
        sends.seal(serial, &mut sealed);
        assert_eq!(receives.open(&mut { sealed }), Some((serial, &[7; 5][..])));
        assert_eq!(reflected.open(&mut { sealed }), None);
        assert_eq!(another.open(&mut { sealed }), None);
        for at in 0..sealed.len() {
            let mut changed = sealed;
            changed[at] ^= 1;
            assert_eq!(receives.open(&mut changed), None);
            assert_eq!(receives.open(&mut { sealed }[..at]), None);
        }
    }
}
