//! Other ways to write a receipt and a genesis as JSON, each with this code's verdict. Every verifier must give the same.

use crate::{fixture::*, receipts};
use lantern_protocol::*;
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// The first occurrence of a text, and what replaces it.
type Edit = (String, String);

fn edit(from: impl ToString, to: impl ToString) -> Edit {
    (from.to_string(), to.to_string())
}

/// Each field is left out, repeated, or given a neighbour. Each value is written in other ways.
fn edits(value: &Value, seen: &mut BTreeSet<String>, all: &mut Vec<Edit>) {
    if let Value::Array(items) = value {
        items.iter().for_each(|item| edits(item, seen, all));
    }
    for (name, value) in value.as_object().into_iter().flatten() {
        if seen.insert(name.clone()) {
            let (key, capitals) = (format!("\"{name}\":"), name.to_uppercase());
            all.push(edit(&key, format!("\"{capitals}\":")));
            all.push(edit(&key, format!("\"{capitals}\":7,{key}")));
            all.push(edit(&key, format!("{key}null,\"other\":")));
            if !value.is_object() && !value.is_array() {
                let field = format!("{key}{value}");
                let others = respelt(value).into_iter();
                all.extend(others.map(|it| edit(&field, format!("{key}{it}"))));
                all.push(edit(&field, format!("{field},{field}")));
                all.push(edit(&field, format!("{field},\"{capitals}\":7")));
            }
        }
        edits(value, seen, all);
    }
}

fn respelt(value: &Value) -> Vec<String> {
    match value.as_str() {
        Some(text) if text.len() < 20 => ["", "\"00", "\"+", "\" "]
            .map(|start| format!("{start}{text}{}", &start[..start.len().min(1)]))
            .into(),
        Some(text) => vec![
            value.to_string().to_uppercase(),
            format!("\"{}{}\"", text[..1].to_uppercase(), &text[1..]),
        ],
        None => vec![format!("\"{value}\""), format!("{value}.0")],
    }
}

fn cases(value: Value, extra: Vec<Edit>, is_valid: impl Fn(&str) -> bool) -> Value {
    let (text, mut all) = (value.to_string(), extra);
    edits(&value, &mut BTreeSet::new(), &mut all);
    all.sort();
    let case = |(from, to): Edit| {
        assert!(text.contains(&from), "{from} is not in the text");
        json!({ "valid": is_valid(&text.replacen(&from, &to, 1)), "from": from, "to": to })
    };
    json!({ "edits": Value::from_iter(all.into_iter().map(case)), "text": text })
}

fn sorted(value: &impl serde::Serialize) -> Value {
    let mut value = json!(value);
    value.sort_all_objects();
    value
}

fn of_a_receipt() -> Value {
    let network = network();
    let has_all_parts = |it: &Receipt| {
        let votes = &it.certificate.votes;
        !it.inclusion.earlier.is_empty() && votes.iter().any(|it| !it.shortfalls.is_empty())
    };
    let good = receipts::good();
    let receipt = good.iter().find(|it| has_all_parts(it)).unwrap_or(&good[0]);
    let Transfer {
        sender,
        sequence,
        recipient,
        amount,
        reference,
    } = receipt.transfer();
    let listed = json!([sender, sequence, recipient, amount.to_string(), reference]);
    let extra = vec![
        edit(sorted(receipt.transfer()), listed),
        edit("\"leaves\":", "\"committee\":0,\"leaves\":"),
        edit("\"leaves\":", "\"committee\":null,\"leaves\":"),
        edit("\"leaves\":", "\"\\u006ceaves\":"),
        edit("\"leaves\":", "\"note\":1,\"note\":2,\"leaves\":"),
        edit("{", "{}{"),
    ];
    cases(sorted(receipt), extra, |text| {
        serde_json::from_str::<Receipt>(text).is_ok_and(|it| it.verify(&network).is_ok())
    })
}

fn of_a_genesis() -> Value {
    let genesis = network().genesis().clone();
    let value = sorted(&genesis);
    let set = |name: &str, to: u64| {
        let old = value.get(name).unwrap_or(&value["parameters"][name]);
        edit(format!("\"{name}\":{old}"), format!("\"{name}\":{to}"))
    };
    let asset = |name| edit("{", format!("{{\"asset\":\"{name}\","));
    let (first, second) = (genesis.validators[0].key, genesis.validators[1].key);
    let mut extra = vec![edit(first, second), edit(first, Address([0; 32]))];
    extra.extend(["", "USD", "TWELVE678901", "THIRTEEN90123", "U$D", "É"].map(asset));
    extra.extend([set("version", 2), set("decimals", 18), set("decimals", 19)]);
    extra.extend([0, 65_536, 65_537].map(|it| set("chunk_accounts", it)));
    for span in ["skew_ms", "delay_ms", "checkpoint_turn_ms"] {
        extra.extend([0, 3_600_000, 3_600_001].map(|it| set(span, it)));
    }
    extra.push(edit(
        format!("\"test\":{}", genesis.test),
        format!("\"test\":{}", !genesis.test),
    ));
    cases(value, extra, |text| {
        serde_json::from_str(text).is_ok_and(|it| Network::new(it).is_ok())
    })
}

pub fn vectors() -> Value {
    json!({ "receipt": of_a_receipt(), "genesis": of_a_genesis() })
}
