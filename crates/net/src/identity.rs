//! Whom a server charges.

use lantern_protocol::{Address, Digest};
use std::net::{IpAddr, Ipv6Addr};

/// The bits of an IPv6 address that its provider chooses. A subscriber gets a /64, and picks the rest freely.
const IPV6_SUBSCRIBER_MASK: u128 = !0 << 64;

/// Whom memory and places are charged to. It is never a connection, since anyone can open more of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Identity(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Key([u8; 32]),
    Address(IpAddr),
}

impl Identity {
    /// The holder of a key that the server knows. Keys are free to make, so an unknown one is no identity.
    pub fn key(key: Address) -> Self {
        Self(Kind::Key(key.0))
    }

    /// A stranger, known only by its network address. All of an IPv6 /64 is one stranger.
    pub fn address(address: IpAddr) -> Self {
        let subscriber = match address.to_canonical() {
            IpAddr::V6(address) => {
                Ipv6Addr::from_bits(address.to_bits() & IPV6_SUBSCRIBER_MASK).into()
            }
            address => address,
        };
        Self(Kind::Address(subscriber))
    }

    /// A number that every server gives it alike. To match a victim's number, an attacker would have to find it among
    /// the addresses that it holds, and those are far too few.
    pub fn number(self) -> u64 {
        let bytes: &[u8] = match self.0 {
            Kind::Key(ref key) => key,
            Kind::Address(IpAddr::V4(address)) => &address.octets(),
            Kind::Address(IpAddr::V6(address)) => &address.octets(),
        };
        let digest = Digest::of(&[b"lantern/identity", bytes]);
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

#[test]
fn a_subscriber_cannot_choose_another_identity() {
    let of = |address: &str| Identity::address(address.parse().unwrap());

    assert_eq!(of("2001:db8:0:1::1"), of("2001:db8:0:1:ffff::2"));
    assert_ne!(of("2001:db8:0:1::1"), of("2001:db8:0:2::1"));
    assert_eq!(of("::ffff:192.0.2.1"), of("192.0.2.1"));
    assert_ne!(of("::ffff:192.0.2.1"), of("::ffff:192.0.2.2"));
}
