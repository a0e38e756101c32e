//! A mistyped address must never name another account.

use crate::fixture::*;
use bech32::{Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};
use lantern_protocol::{Address, ParseError};

const ALPHABET: &str = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";

/// The checksum of BIP-350, written from its text.
fn is_bech32m(text: &str) -> bool {
    const GENERATOR: [u32; 5] = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
    let (prefix, data) = text.rsplit_once('1').unwrap();
    let prefix = prefix
        .bytes()
        .map(|c| c >> 5)
        .chain([0])
        .chain(prefix.bytes().map(|c| c & 31));
    let values = prefix.chain(data.chars().map(|c| ALPHABET.find(c).unwrap() as u8));
    let step = |check: u32, value: u8| {
        let taps = (0..5).filter(|bit| (check >> (25 + bit)) & 1 == 1);
        taps.fold(
            ((check & 0x1ff_ffff) << 5) ^ u32::from(value),
            |check, bit| check ^ GENERATOR[bit],
        )
    };
    values.fold(1, step) == 0x2bc8_30a3
}

pub fn bad() -> Vec<(&'static str, String)> {
    let key = address(ALICE).0;
    let good = address(ALICE).to_string();
    let prefix = Hrp::parse("lp").unwrap();
    let mut groups: Vec<Fe32> = key.iter().copied().bytes_to_fes().collect();
    groups[51] += Fe32::P;

    vec![
        ("empty", String::new()),
        ("one character is missing", good[..good.len() - 1].into()),
        ("mixed case", good.replacen("lp", "LP", 1)),
        (
            "another prefix",
            bech32::encode::<Bech32m>(Hrp::parse("bc").unwrap(), &key).unwrap(),
        ),
        (
            "bech32, not bech32m",
            bech32::encode::<Bech32>(prefix, &key).unwrap(),
        ),
        (
            "31 bytes",
            bech32::encode::<Bech32m>(prefix, &key[1..]).unwrap(),
        ),
        (
            "33 bytes",
            bech32::encode::<Bech32m>(prefix, &[1; 33]).unwrap(),
        ),
        (
            "the padding is not zero",
            groups
                .into_iter()
                .with_checksum::<Bech32m>(&prefix)
                .chars()
                .collect(),
        ),
        ("hex", hex::encode(key)),
    ]
}

#[test]
fn addresses_carry_the_checksum_of_bip_350() {
    let published = [
        "a1lqfn3a",
        "abcdef1l7aum6echk45nj3s0wdvt2fg8x9yrzpqzd3ryx",
        "split1checkupstagehandshakeupstreamerranterredcaperredlc445v",
        "?1v759aa",
    ];
    assert!(published.into_iter().all(is_bech32m));
    assert!(!is_bech32m("a12uel5l"), "this one is bech32");
    for address in (0..=255).map(address) {
        let text = address.to_string();
        assert!(is_bech32m(&text) && text.starts_with("lp1") && text.len() == 61);
        assert_eq!(text.parse(), Ok(address));
        assert_eq!(text.to_uppercase().parse(), Ok(address));
    }
}

#[test]
fn malformed_addresses_are_refused() {
    for (name, text) in bad() {
        assert_eq!(text.parse::<Address>(), Err(ParseError::Address), "{name}");
    }
}

#[test]
fn every_slip_of_one_key_is_caught() {
    let good: Vec<char> = address(ALICE).to_string().chars().collect();
    let mut slips = Vec::new();
    for at in 0..good.len() {
        for typed in ALPHABET.chars().chain("1bio é".chars()) {
            slips.push(spoilt(&good, |text| text[at] = typed));
            slips.push(spoilt(&good, |text| text.insert(at, typed)));
        }
        slips.push(spoilt(&good, |text| _ = text.remove(at)));
        slips.push(spoilt(&good, |text| text.swap(at, at.saturating_sub(1))));
    }

    for slip in slips
        .iter()
        .filter(|&slip| *slip != good)
        .map(String::from_iter)
    {
        assert_eq!(slip.parse::<Address>(), Err(ParseError::Address), "{slip}");
    }
}
