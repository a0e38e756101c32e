//! Whatever decodes must encode back to the same, and must be safe to verify and then to use.

use crate::samples::{NETWORK, query};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_checker::{Act, Checker, Comparison, Event, Ledger, Promise, Setup};
use lantern_client::{PaymentLink, Phrase, format_amount, parse_amount};
use lantern_gateway_rules::Cursor;
use lantern_protocol::{api::*, wire::*, *};
use lantern_validator_rules::{Record, Snapshot, record_weight};
use serde::{Serialize, de::DeserializeOwned};
use std::{fmt::Debug, fmt::Display, str::FromStr};

/// Decodes `bytes`, which must be the value's only encoding: hashes and signatures rely on that.
fn canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes)
        .ok()
        .inspect(|value| assert_eq!(encode(value), bytes))
}

/// Verifies `value` with both backends, which must agree, or one signature could split the committee.
fn is_valid(value: &impl Verify) -> bool {
    let verdict = value.verify(&NETWORK);
    assert_eq!(
        verdict,
        value.verify(&NETWORK.clone().with_backend(Backend::Conservative))
    );
    verdict.is_ok()
}

fn use_entry(entry: &Entry) {
    if is_valid(entry) {
        entry.id(&NETWORK);
        assert!(
            entry
                .certified(&NETWORK)
                .into_iter()
                .all(|run| !entry.transfers()[run].is_empty())
        );
    }
}

/// What the protocol accepts as a receipt, the checker must too, with code of its own.
fn use_bundle(bundle: &Bundle) {
    if is_valid(bundle) {
        let setup = Setup {
            genesis: encode(NETWORK.genesis()),
            ..Setup::default()
        };
        let mut checker = Checker::new(setup).expect("the genesis is sound");
        bundle.inclusions.iter().for_each(|signed| {
            checker.record(0, &Event::Sent(signed.transfer.to_bytes(), Act::Stray))
        });
        checker.record(0, &Event::Bundle(encode(bundle)));
        assert!(
            !checker
                .finish()
                .judge(&Ledger::new(Comparison::Exact), [])
                .broken(Promise::Confirmed)
        );
    }
}

/// A frame sent to a validator.
pub fn ask(bytes: &[u8]) {
    if let Some(RequestFrame {
        request: Request::Deliver(entry),
        ..
    }) = canonical(bytes).filter(is_valid)
    {
        use_entry(&entry);
    }
}

/// A frame sent by a validator.
pub fn answer(bytes: &[u8]) {
    match canonical::<ReplyFrame>(bytes)
        .filter(is_valid)
        .map(|answer| answer.reply)
    {
        Some(
            Reply::Entries(entries)
            | Reply::SharedEntries(entries)
            | Reply::Export(Export { entries, .. }),
        ) => entries.iter().for_each(use_entry),
        Some(Reply::Payments(page)) => page.bundles.iter().for_each(use_bundle),
        _ => {}
    }
}

/// A message on a gateway's stream, in either direction.
pub fn stream(bytes: &[u8]) {
    canonical::<Submit>(bytes)
        .iter()
        .flatten()
        .for_each(|signed| _ = is_valid(signed));
    if let Some(Outcome::Confirmed(bundle)) = canonical(bytes) {
        use_bundle(&bundle);
    }
}

/// A record of a validator's log, or its snapshot.
pub fn record(bytes: &[u8]) {
    canonical::<Snapshot>(bytes);
    let Ok(record) = decode::<Record>(bytes) else {
        return;
    };
    record_weight(&record);

    // Only a batch has a second encoding, and nothing hashes that.
    let mut short = Vec::new();
    record.write_short(&mut short);
    assert!(short.len() <= encode(&record).len());
    assert_eq!(
        decode::<Record>(&short).map(|same| encode(&same)),
        Ok(encode(&record))
    );
    let is_late_batch =
        matches!(&record, Record::Late(entry) if matches!(**entry, Entry::Batch(..)));
    let count_at = 1 + usize::from(bytes[0] != 0) + 76;
    if !(record.batch().is_some() || is_late_batch) || bytes[count_at..][..4] != [0xff; 4] {
        assert_eq!(encode(&record), bytes);
    }

    if let Record::Learnt(entry) = record {
        use_entry(&entry);
    }
}

/// A blob of a state. Written back as a chunk, its accounts must read the same.
pub fn chunk(bytes: &[u8]) {
    canonical::<Manifest>(bytes);
    let Ok(accounts) = decode_chunk(bytes) else {
        return;
    };
    for account in accounts {
        account.credited();
        let mut blobs = Vec::new();
        ChunkWriter::new(1).push(&account, &mut |_, bytes| blobs.push(decode_chunk(bytes)));
        assert_eq!(blobs, [Ok(vec![account])]);
    }
}

fn parsed<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let value: T = serde_json::from_slice(bytes).ok()?;
    let again = serde_json::to_vec(&value).and_then(|bytes| serde_json::from_slice::<T>(&bytes));
    assert_eq!(again.ok().as_ref(), Some(&value));
    Some(value)
}

/// Any body of the HTTP API, in either direction.
pub fn json(bytes: &[u8]) {
    parsed::<Genesis>(bytes).map(Network::new);
    parsed::<SignedTransfer>(bytes).as_ref().map(is_valid);
    parsed::<Receipt>(bytes)
        .map(Entry::from)
        .as_ref()
        .map(use_entry);
    parsed::<ReadProof>(bytes).map(|proof| proof.verify(&NETWORK, &query()));
    parsed::<Vec<Signed<UndecidedPage>>>(bytes)
        .iter()
        .flatten()
        .for_each(|page| {
            is_valid(page);
            page.statement
                .transfers
                .iter()
                .for_each(|undecided| _ = is_valid(undecided));
        });
    parsed::<PaymentEvent>(bytes)
        .iter()
        .flat_map(|event| &event.bundles)
        .for_each(use_bundle);
    parsed::<Query>(bytes);
    parsed::<UndecidedQuery>(bytes);
    parsed::<CreditsQuery>(bytes).map(|query| query.verify(&NETWORK));
    parsed::<AccountView>(bytes);
    parsed::<Problem>(bytes);
    parsed::<Delivered>(bytes);
}

fn reads_back<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

/// What people type or paste: addresses, hashes, references, cursors, amounts and recovery phrases.
pub fn text(bytes: &[u8]) {
    let Ok(text) = str::from_utf8(bytes) else {
        return;
    };

    reads_back::<Address>(text);
    reads_back::<Digest>(text);
    reads_back::<Reference>(text);
    reads_back::<Cursor>(text);
    for decimals in [0, 2, 18] {
        if let Ok(units) = parse_amount(text, decimals) {
            assert_eq!(
                parse_amount(&format_amount(units, decimals), decimals),
                Ok(units)
            );
        }
    }
    _ = Phrase::parse(text);
}

/// A payment link.
pub fn link(bytes: &[u8]) {
    if let Ok(link) = PaymentLink::parse(&String::from_utf8_lossy(bytes), &NETWORK) {
        assert_eq!(
            PaymentLink::parse(&link.to_uri(&NETWORK), &NETWORK),
            Ok(link)
        );
    }
}
