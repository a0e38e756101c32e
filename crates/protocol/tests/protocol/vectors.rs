//! Makes `docs/vectors.json`, and fails if the committed file differs: a format has then changed.
//!
//! To change one on purpose, run these tests with `UPDATE_VECTORS=1`.

use crate::{
    addresses, bundles, checkpoints, fixture::*, reads, receipts, signatures, transfers, wire,
};
use borsh::BorshSerialize;
use lantern_protocol::*;
use serde::Serialize;
use serde_json::{Value, json};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");

fn bytes(value: &impl BorshSerialize) -> String {
    hex::encode(encode(value))
}

fn both(value: &(impl BorshSerialize + Serialize)) -> Value {
    json!({ "json": value, "bytes": bytes(value) })
}

fn refused<T: Serialize>(cases: Vec<Bad<T>>) -> Value {
    let case = |(name, value, reason): Bad<T>| json!({ "name": name, "json": value, "reason": reason.to_string() });
    cases.into_iter().map(case).collect()
}

fn keys() -> Value {
    let key = |seed| {
        let address = address(seed);
        json!({ "seed": bytes(&[seed; 32]), "public": bytes(&address), "address": address, "stake": address.stake_address() })
    };
    [1, 2, 3, 4, ALICE, BOB, CAROL]
        .into_iter()
        .map(key)
        .collect()
}

fn good_transfers() -> Value {
    let case = |value: SignedTransfer| json!({ "json": value, "bytes": bytes(&value.transfer), "id": value.transfer.id() });
    [signed(ALICE, 0, 1250), signed(BOB, (1 << 53) - 1, u64::MAX)]
        .into_iter()
        .map(case)
        .collect()
}

fn good_reads() -> Value {
    let case = |(name, proof, Balance { counters, amount })| json!({ "name": name, "json": proof, "result": counters, "balance": amount.to_string() });
    reads::good().into_iter().map(case).collect()
}

fn zip215() -> Value {
    let case = |value: signatures::Case| json!({ "name": value.name, "key": bytes(&value.key), "signature": value.signature, "valid": value.valid });
    signatures::cases().into_iter().map(case).collect()
}

/// Each leaf's running hash, worked out as the document says.
fn running_hashes(batch: &Batch) -> Vec<Digest> {
    let mut hashes = Vec::new();
    for run in batch.runs() {
        let mut running = Digest::default();
        for transfer in &batch.transfers()[run] {
            running = Digest::of(&[&[3], &running.0, &transfer.id().0]);
            hashes.push(running);
        }
    }
    hashes
}

fn gateway_order() -> Value {
    let urls = [
        "https://d.example/pay",
        "https://a.example",
        "https://b.example",
        "https://c.example:8443",
    ];
    let rank =
        |url: &str| Digest::of(&[b"lantern/gateway-order", &address(ALICE).0, url.as_bytes()]);
    urls.iter()
        .map(|url| json!({ "url": url, "rank": rank(url) }))
        .collect()
}

fn vectors() -> Value {
    let (network, batch, (ask, answer)) = (network(), batch(), wire::exchange());
    let blobs = write_state(&opening_accounts(), network.parameters().chunk_accounts).1;
    json!({
        "keys": keys(),
        "bad_addresses": Value::from_iter(addresses::bad().iter().map(|(name, value)| json!({ "name": name, "text": value }))),
        "weak_keys": Value::from_iter(signatures::small_order().iter().map(hex::encode)),
        "genesis": both(network.genesis()),
        "network_id": network.id(),
        "blobs": Value::from_iter(blobs.iter().map(|(name, value)| json!({ "name": name, "bytes": hex::encode(value) }))),
        "transfers": good_transfers(),
        "bad_transfers": refused(transfers::bad()),
        "equivocation": transfers::equivocation(),
        "batch": { "header": batch.batch.header(), "transfers": batch.batch.transfers(), "running": running_hashes(&batch.batch), "bytes": bytes(&batch) },
        "receipts": Value::from_iter(receipts::good().iter().map(both)),
        "bad_receipts": refused(receipts::bad()),
        "bundles": Value::from_iter(bundles::good().iter().map(both)),
        "gateway_order": gateway_order(),
        "lanes": crate::lanes::vectors(),
        "lineups": crate::lineups::vectors(),
        "committees": crate::keys::vectors(),
        "query": reads::query(),
        "reads": good_reads(),
        "bad_reads": refused(reads::bad()),
        "credits": crate::credits::vectors(),
        "compact_reads": crate::compact_reads::vectors(),
        "undecided_pages": reads::pages(),
        "checkpoint": both(&checkpoints::checkpoint(&network)),
        "roster": both(&crate::rosters::good()),
        "roster_id": crate::rosters::good().roster.id(),
        "bad_rosters": refused(crate::rosters::bad()),
        "short": crate::short::vectors(),
        "spellings": crate::spellings::vectors(),
        "wire": { "ask": bytes(&ask), "answer": bytes(&answer) },
        "zip215_input": { "domain": signatures::DOMAIN, "message": hex::encode(signatures::MESSAGE) },
        "zip215": zip215(),
    })
}

/// One case to a line, so that a change shows as a small diff.
fn render(mut vectors: Value) -> String {
    // Whether maps keep their order depends on features that other crates choose.
    vectors.sort_all_objects();
    let section = |(name, value): (&String, &Value)| match value.as_array() {
        Some(cases) => {
            let lines: Vec<_> = cases.iter().map(|case| format!("    {case}")).collect();
            format!("  \"{name}\": [\n{}\n  ]", lines.join(",\n"))
        }
        None => format!("  \"{name}\": {value}"),
    };
    let sections: Vec<_> = vectors.as_object().unwrap().iter().map(section).collect();
    format!("{{\n{}\n}}\n", sections.join(",\n"))
}

#[test]
fn the_committed_vectors_are_what_this_code_makes() {
    let made = render(vectors());
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &made).unwrap();
    }
    let committed = std::fs::read_to_string(PATH).unwrap();
    for (made, committed) in made.lines().zip(committed.lines()) {
        assert_eq!(made, committed, "a format has changed");
    }
    assert_eq!(made.len(), committed.len());
}

#[test]
fn the_worked_example_is_taken_from_the_vectors() {
    let made = render(vectors());
    let page = include_str!("../../../../docs/protocol.md");
    let hashes: Vec<_> = page
        .split(|c: char| !c.is_ascii_hexdigit())
        .filter(|text| text.len() >= 64)
        .collect();
    assert!(hashes.len() >= 10);
    for hash in hashes {
        assert!(
            made.contains(hash),
            "docs/protocol.md is out of date: {hash}"
        );
    }
}
