//! Whatever decodes must encode back to the same, and must be safe to verify and then to use.

use crate::{
    proofs::many_query,
    samples::{NETWORK, SHORT, lane_query, query},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_checker::{Act, Checker, Comparison, Event, Ledger, Promise, Setup};
use lantern_client::{
    Draft, PaymentLink, Phrase, WebhookKey, format_amount, parse_amount,
    short::{self, KeyHints, ShortKeys, ShortReceipt},
};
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

pub fn use_entry(entry: &Entry) {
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
        Some(Reply::Rosters(page)) => _ = Rosters::new(&NETWORK).learn_all(page.rosters),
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
    if let Some(Record::Learnt(entry) | Record::Late(entry)) =
        canonical::<Record>(bytes).inspect(|record| _ = record_weight(record))
    {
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
    _ = CompactProof(bytes.into()).read(&NETWORK, &query());
    _ = CompactProof(bytes.into()).read_lane(&NETWORK, &lane_query());
    parsed::<ManyProof>(bytes).map(|proof| proof.verify(&NETWORK, &many_query()));
    parsed::<ManyQuery>(bytes);
    parsed::<LaneProof>(bytes).map(|proof| proof.verify(&NETWORK, &lane_query()));
    parsed::<LaneQuery>(bytes).map(|query| query.check_fields());
    parsed::<LanesView>(bytes);
    parsed::<RosterList>(bytes).map(|list| Rosters::new(&NETWORK).extend(&NETWORK, list.rosters));
    parsed::<Vec<Signed<Credits>>>(bytes)
        .iter()
        .flatten()
        .for_each(|page| _ = is_valid(page));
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
    _ = serde_json::from_slice::<Draft>(bytes).map(|draft| draft.check(&NETWORK));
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

/// Reads a code, which must be its value's only spelling.
fn scanned<T: short::Code>(text: &str) -> Option<T> {
    (T::from_code(text).ok()).inspect(|value| assert_eq!(value.to_code(), text.trim()))
}

/// What people type, paste or scan: addresses, hashes, references, cursors, amounts, codes, keys, recovery phrases and URLs.
pub fn text(bytes: &[u8]) {
    let Ok(text) = str::from_utf8(bytes) else {
        return;
    };

    reads_back::<Address>(text);
    reads_back::<Digest>(text);
    reads_back::<Reference>(text);
    reads_back::<Cursor>(text);
    scanned::<KeyHints>(text);
    scanned::<SignedTransfer>(text).as_ref().map(is_valid);
    if let Some(Ok(settled)) = scanned::<ShortReceipt>(text).map(|it| SHORT.0.verify(&NETWORK, &it))
    {
        assert_eq!(settled, SHORT.1.settled, "nothing else was ever signed");
    }
    if let Ok(list) = serde_json::from_str(text) {
        _ = ShortKeys::default().learn_all(&NETWORK, &list);
    }
    for decimals in [0, 2, 18] {
        if let Ok(units) = parse_amount(text, decimals) {
            assert_eq!(
                parse_amount(&format_amount(units, decimals), decimals),
                Ok(units)
            );
        }
    }
    _ = Phrase::parse(text);
    _ = WebhookKey::parse(text);
    reads_back::<lantern_vault::VaultAddress>(text);
    _ = text
        .parse()
        .map(|servers: lantern_postgres::Servers| servers.name());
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
