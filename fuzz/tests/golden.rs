//! Pins the bytes of every message and of every record of the log, in the files under `golden/`.
//!
//! Validators of different builds talk to each other, and a new build reads the log that an old one wrote. So a
//! format must never change by accident. To change one on purpose, raise its version, and rewrite the files:
//!
//!     UPDATE_GOLDEN=1 cargo test --workspace --test golden
//!
//! A new kind of message or record stops this file compiling. Name it here, and the test then asks for a sample.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_core::validator::{Record, Snapshot};
use lantern_fuzz::TARGETS;
use lantern_protocol::{api::Outcome, wire::*, *};
use std::{collections::BTreeSet, fmt::Write, path::Path};

/// Names each listed variant. The `match` has no wildcard, so the list must be complete. A variant that has been
/// renamed keeps its label in the files, as `Variant = "Label"`, so that a rename shows no difference there.
macro_rules! names {
    ($type:ident: $($variant:ident $(= $label:literal)?)*) => {
        |value: &$type| match value {
            $($type::$variant { .. } => [$($label,)? stringify!($variant)][0],)*
        }
    };
}

/// The seeds of a fuzz target that are a `T`. They are well signed, and the same on every run.
fn seeds<T: BorshDeserialize>(target: &str) -> impl Iterator<Item = T> {
    let target = TARGETS.iter().find(|known| known.name == target).unwrap();
    let seeds = (target.seeds)().into_iter();
    seeds.filter_map(|bytes| decode(&bytes).ok())
}

/// The first byte of every kind of `T`, found by asking the decoder.
fn tags<T: BorshDeserialize>() -> BTreeSet<u8> {
    let is_unknown = |tag: u8| {
        let error = T::try_from_slice(&[tag]).err();
        error.is_some_and(|error| error.to_string().contains("Unexpected variant tag"))
    };
    (0..=u8::MAX).filter(|&tag| !is_unknown(tag)).collect()
}

/// Pins `samples`, which must hold every kind of `T`.
fn pin_kinds<T: BorshSerialize + BorshDeserialize>(
    file: &str,
    samples: impl Iterator<Item = T>,
    name: fn(&T) -> &'static str,
) {
    let mut lines: Vec<_> = samples
        .map(|sample| (name(&sample), encode(&sample)))
        .collect();
    lines.sort_by_key(|(_, bytes)| bytes[0]);

    let sampled: BTreeSet<u8> = lines.iter().map(|(_, bytes)| bytes[0]).collect();
    assert_eq!(sampled, tags::<T>(), "each kind in {file} needs a sample");
    pin(file, &lines);
}

fn pin(file: &str, lines: &[(&str, Vec<u8>)]) {
    let mut text = String::new();
    for (name, bytes) in lines {
        writeln!(text, "{name} {}", hex::encode(bytes)).unwrap();
    }

    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("golden/{file}.txt"));
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    assert!(
        std::fs::read_to_string(&path).unwrap() == text,
        "the format of {file} has changed. If that is meant, run this test with UPDATE_GOLDEN=1"
    );
}

fn requests() -> impl Iterator<Item = Request> {
    seeds("ask").map(|ask: RequestFrame| ask.request)
}

#[test]
fn requests_keep_their_bytes() {
    let vouch = requests().filter_map(|request| match request {
        Request::Certify(certificate) => Some(Request::Vouch(certificate.votes)),
        _ => None,
    });
    let padding = Request::Padding(vec![0; 3]);

    let name = names!(Request: Vote Certify Deliver Receipt AccountInfo = "Look" Read
        AwaitBarriers = "Meet" Undecided Payments Export Status Checkpoint Blob OfferToRelay = "Relay"
        Relayed = "Letter" Follow Fetch Report Finish Propose Endorse Padding Vouch Proofs Notices);
    pin_kinds("requests", requests().chain(vouch).chain([padding]), name);
}

#[test]
fn replies_keep_their_bytes() {
    let status = Status {
        clock: 1,
        settled: 2,
        accounts: 3,
        locked: 4,
        lock_bytes: 5,
        parked: 6,
        contested: 7,
        checkpoint: 8,
        fetching: Some((9, 10)),
        peers: 11,
        queue_ms: 12,
        build: "1.2.3+0123456789ab".parse().unwrap(),
        ..Status::deserialize(&mut [0; 512].as_slice()).unwrap()
    };
    let replies = seeds("answer").map(|answer: ReplyFrame| answer.reply);

    let name = names!(Reply: Vote Delivered Receipt AccountInfo = "Look" ReadBarrier = "Mark"
        ReadResult = "Readout" Undecided Payments Export Status Checkpoint Blob Relayed = "Letter"
        Page Entries Report Rejected Notices Timing);
    pin_kinds("replies", replies.chain([Reply::Status(status)]), name);
}

#[test]
fn refusals_keep_their_bytes() {
    let conflict = requests().find_map(|request| match request {
        Request::Vote(batch) => Some(VoteRefusal::Conflict(batch.get(0).into())),
        _ => None,
    });
    let refusals = [
        VoteRefusal::Gap { next: 1 },
        VoteRefusal::Unfunded { available: 2 },
        VoteRefusal::Unopened,
        VoteRefusal::Settled,
        VoteRefusal::TooDeep { depth: 3 },
    ];
    let name = names!(VoteRefusal: Gap Unfunded Unopened Conflict Settled TooDeep);
    pin_kinds("refusals", refusals.into_iter().chain(conflict), name);

    let plain = (0..=u8::MAX).filter_map(|tag| decode(&[tag]).ok());
    let invalid = RequestError::Invalid(Invalid::Root);
    let name = names!(RequestError: Invalid Forbidden NotReady Busy Early Fenced Unsettled NotKept);
    pin_kinds("rejections", plain.chain([invalid]), name);
}

#[test]
fn a_streams_outcomes_keep_their_bytes() {
    let name = names!(Outcome: Confirmed Unconfirmed);
    pin_kinds("outcomes", seeds("stream"), name);
}

#[test]
fn envelopes_keep_their_bytes() {
    let ask: RequestFrame = seeds("ask").next().unwrap();
    let answer: ReplyFrame = seeds("answer").next().unwrap();
    let payload = [RelayPayload::Request(ask), RelayPayload::Reply(answer)];
    pin_kinds(
        "envelopes",
        payload.into_iter(),
        names!(RelayPayload: Request = "Ask" Reply = "Answer"),
    );
}

#[test]
fn records_keep_their_bytes() {
    let proofs = requests().filter_map(|request| match request {
        Request::Proofs(proofs) => Some(Record::Proofs(proofs)),
        _ => None,
    });
    let others = [Record::Suspect, Record::Jump(5)];

    let name =
        names!(Record: Voted Certified Learnt Locks Cursors Recovery Founded Suspect Jump Proofs);
    pin_kinds("records", seeds("record").chain(proofs).chain(others), name);

    let snapshot: Snapshot = seeds("record").next().unwrap();
    pin("base", &[("Base", encode(&snapshot))]);
}
