//! Files that come from other people or other machines: tables of payments, holders' files, and a vault's parcels.

use crate::{
    decoders::use_entry,
    samples::{self, NETWORK},
};
use lantern_client::format_amount;
use lantern_custody::{Ceremony, Request};
use lantern_protocol::wire;
use lantern_table::{Kind, Money};
use lantern_vault::Parcel;
use serde::{Serialize, de::DeserializeOwned};

/// A CSV file. Its rows, written out plainly, must read the same.
pub fn table(bytes: &[u8]) {
    for (kind, decimals) in [(Kind::Payments, 2), (Kind::Balances, 3)] {
        let money = Money {
            decimals,
            asset: "USD",
        };
        let read = |bytes: &[u8]| {
            lantern_table::read(bytes, "fuzz.csv".as_ref(), kind, money, &[], |row| {
                Ok((row.address, row.amount))
            })
            .ok()
        };
        if let Some(rows) = read(bytes) {
            let lines = rows
                .iter()
                .map(|&(to, amount)| format!("{to},{}\n", format_amount(amount, decimals)));
            assert_eq!(read(String::from_iter(lines).as_bytes()), Some(rows));
        }
    }
}

pub fn tables() -> Vec<Vec<u8>> {
    let texts = [
        "\u{feff}Wallet Address\tAMOUNT (USD)\r\nANN\t1'234.56\r\n",
        "ANN,12.50,000102030405060708090a0b0c0d0e0f\nANN,1234.56",
        "sep=;\nANN;12,5\nANN;1\u{a0}234,56\n",
        "address|balance\rANN|12.50 USD\rANN|usd 1.234,56\r",
        "Wages, January\n\nname,Amount,to,currency,ref\n\"Bob\nJr\",\"1,234.56\",ANN,usd,\n",
    ];
    let texts = texts.map(|text| text.replace("ANN", &samples::query().account.to_string()));
    let wide = texts[0].encode_utf16().flat_map(u16::to_le_bytes).collect();
    texts
        .into_iter()
        .map(String::into_bytes)
        .chain([wide])
        .collect()
}

/// Holders hash what they have read as JSON, so it must be written, and in one way.
fn hashable<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let write = |value: &T| serde_json::to_vec(value).expect("what was read can be written");
    let value = serde_json::from_slice(bytes).ok()?;
    let again = serde_json::from_slice(&write(&value)).expect("what was written can be read");
    assert_eq!(write(&value), write(&again));
    Some(value)
}

/// A file that goes round an account's holders, as far as it is read before their signatures are checked.
pub fn holders(bytes: &[u8]) {
    if let Some(Ceremony { plan, .. }) = hashable(bytes)
        && plan.check().is_ok()
    {
        let leavers = plan.replaces().map_or(0, |(_, leavers)| leavers.len());
        assert!(2 * leavers < plan.holders.len(), "a majority stays");
    }
    if let Some(Request { draft, .. }) = hashable(bytes) {
        _ = draft.check(&NETWORK);
    }
}

/// Holders' keys and nonces are random, so these were made once.
pub fn holders_files() -> Vec<Vec<u8>> {
    [
        include_str!("../seeds/replacement.json"),
        include_str!("../seeds/request.json"),
    ]
    .map(Vec::from)
    .into()
}

/// A parcel from a vault. If each of its entries is well formed, they must make the same parcel.
pub fn parcel(bytes: &[u8]) {
    let parcel = Parcel::from_bytes(bytes.to_vec());
    let mut again = Parcel::default();
    for entry in parcel.entries(&mut Vec::new()).flatten() {
        use_entry(&entry);
        again.push(entry);
    }
    let mut splices = Vec::new();
    let is_sound = parcel.entries(&mut splices).all(|it| it.is_ok());
    let is_first_version = splices.is_empty() && !bytes.starts_with(b"lantern parcel 2");
    assert_eq!(again.into_bytes() == bytes, is_sound && is_first_version);
}

pub fn parcels() -> Vec<Vec<u8>> {
    let mut parcel = Parcel::default();
    for request in samples::requests() {
        if let wire::Request::Deliver(entry) = request {
            parcel.push(entry);
        }
    }
    vec![parcel.into_bytes()]
}
