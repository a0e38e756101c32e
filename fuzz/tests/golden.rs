//! Freezes the bytes of every message and of every record of the log, in one folder under `golden/` for each version.
//!
//! Validators of different builds talk to each other, and a new build reads the log that an old one wrote. So no file
//! here is ever rewritten. To add a kind of message or record, raise the version that this build reads, and write that
//! version's folder:
//!
//!     UPDATE_GOLDEN=1 cargo test --workspace --test golden
//!
//! Every line of the earlier folders must still hold, so an old kind cannot change. `docs/releases.md` has the rule.
//!
//! A new kind stops this file compiling. Name it here, and the test then asks for a sample.

use borsh::{BorshDeserialize, BorshSerialize};
use lantern_fuzz::TARGETS;
use lantern_protocol::{api::Outcome, wire::*, *};
use lantern_store::{Setup, Store};
use lantern_validator_rules::{Extension, LogIndex, anchor::Mark};
use lantern_validator_rules::{Record, Snapshot};
use std::{
    collections::BTreeSet,
    fmt::{Debug, Write},
    fs,
    path::{Path, PathBuf},
};

#[derive(Clone, Copy)]
struct Format {
    name: &'static str,
    versions: Versions,
}

const WIRE: Format = Format {
    name: "wire",
    versions: wire::VERSIONS,
};

const STORE: Format = Format {
    name: "store",
    versions: lantern_store::VERSIONS,
};

/// A gateway's stream, at `/v1/stream`.
const API: Format = Format {
    name: "api",
    versions: Versions {
        writes: 1,
        reads: 1,
    },
};

impl Format {
    fn path(self, version: u8, file: &str) -> PathBuf {
        let name = format!("golden/{}-{version}/{file}.txt", self.name);
        Path::new(env!("CARGO_MANIFEST_DIR")).join(name)
    }
}

/// How the lines begin whose kinds no supported release sends or has logged. Their tags stay reserved.
const RETIRED: [&str; 13] = [
    "Deliver 0202",
    "WantSealed 1f",
    "OfferSeal 20",
    "SignedSeal 21",
    "ReadWaiting 13",
    "Learnt 0202",
    // Only version 1 of the rules sent these.
    "Report 11",
    "ReportInDoubt 19",
    "Tenure 28",
    "Report 0f",
    "Spell 18",
    "RosterReport 1e",
    "Tenures 20",
];

fn is_retired(line: &str) -> bool {
    RETIRED.iter().any(|start| line.starts_with(start))
}

#[test]
fn retired_tags_stay_reserved() {
    assert!(tags::<Request>().is_disjoint(&[17, 25, 31, 32, 33, 40].into()));
    assert!(tags::<Reply>().is_disjoint(&[15, 19, 24, 30, 32].into()));
    assert!(!tags::<Entry>().contains(&2));
    let error = Record::try_from_slice(&[2, 2]).unwrap_err();
    assert!(
        error.to_string().contains("Unexpected variant tag"),
        "{error}"
    );
}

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
    format: Format,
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
    pin(format, file, &lines);
}

/// Holds `lines` to the files of `format`: they must be all of its newest version, and include every earlier one.
fn pin(format: Format, file: &str, lines: &[(&str, Vec<u8>)]) {
    let mut text = String::new();
    for (name, bytes) in lines {
        writeln!(text, "{name} {}", hex::encode(bytes)).unwrap();
    }

    let newest = format.path(format.versions.reads, file);
    if std::env::var_os("UPDATE_GOLDEN").is_some() && !newest.exists() {
        fs::create_dir_all(newest.with_file_name("")).unwrap();
        fs::write(&newest, &text).unwrap();
    }
    let is_same =
        |frozen: String| (frozen.lines().filter(|line| !is_retired(line))).eq(text.lines());
    assert!(
        fs::read_to_string(&newest).is_ok_and(is_same),
        "this build does not write what {newest:?} holds: see the top of this test"
    );

    for earlier in (0..format.versions.reads).map(|version| format.path(version, file)) {
        for frozen in fs::read_to_string(&earlier).unwrap_or_default().lines() {
            let is_kept = text.lines().any(|line| line == frozen);
            assert!(
                is_kept || is_retired(frozen),
                "{earlier:?} no longer holds: {frozen:.40}"
            );
        }
    }
}

/// Pins the kinds of `T` that have no fields. They differ in nothing but their order.
fn pin_plain<T: BorshDeserialize + Debug>(file: &str) {
    let kinds: Vec<_> = (0..=u8::MAX)
        .filter_map(|tag| Some((format!("{:?}", decode::<T>(&[tag]).ok()?), tag)))
        .collect();
    let lines: Vec<_> = kinds
        .iter()
        .map(|(name, tag)| (name.as_str(), vec![*tag]))
        .collect();
    pin(WIRE, file, &lines);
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
    let frames = TARGETS.iter().find(|known| known.name == "compact");
    let seeds = (frames.unwrap().seeds)().into_iter();
    let frames = seeds.flat_map(|seed| decode::<[Vec<u8>; 4]>(&seed).unwrap());
    let compact = frames.map(|frame| decode::<RequestFrame>(&frame).unwrap().request);
    let padding = Request::Padding(vec![0; 3]);

    let name = names!(Request: Claims Lodge LifeReport WantBallot UndecidedOrBlocked Coverage Compact ShortKey Shorten MayWait
        AwaitParts Unseen Attest AttestLanes Quiet
        Credits Vote Certify Deliver Receipt AccountInfo = "Look" Read
        AwaitBarriers = "Meet" Undecided Payments Export Status Checkpoint Blob OfferToRelay = "Relay"
        Relayed = "Letter" Follow Fetch Finish Propose Endorse Padding Vouch Proofs Notices
        WantCheckpoint
        LaneRead Lanes Blocked Rosters Ballot);
    pin_kinds(
        WIRE,
        "requests",
        requests().chain(vouch).chain([padding]).chain(compact),
        name,
    );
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
    let coverage = Coverage {
        checkpoint: Some(3),
        crowded: vec![4],
    };
    let replies = seeds("answer").map(|answer: ReplyFrame| answer.reply);

    let name = names!(Reply: Claims Survey LifeReport PartBarrier PartResult PartLaneResult Pushed PushedParts Coverage
        Credits Vote Delivered Receipt AccountInfo = "Look" ReadBarrier = "Mark"
        ReadResult = "Readout" Undecided Payments Export Status Checkpoint Blob Relayed = "Letter"
        Page Entries Rejected Notices Timing SharedEntries LaneResult Lanes
        Rosters ShortKey Share Quiet);
    pin_kinds(
        WIRE,
        "replies",
        replies.chain([Reply::Status(status), Reply::Coverage(coverage)]),
        name,
    );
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
    pin_kinds(WIRE, "refusals", refusals.into_iter().chain(conflict), name);

    let plain = (0..=u8::MAX).filter_map(|tag| decode(&[tag]).ok());
    let invalid = RequestError::Invalid(Invalid::Root);
    let name = names!(RequestError: Invalid Forbidden NotReady Busy Early Fenced Unsettled NotKept Undecided);
    pin_kinds(WIRE, "rejections", plain.chain([invalid]), name);
}

#[test]
fn a_streams_outcomes_keep_their_bytes() {
    let name = names!(Outcome: Confirmed Unconfirmed);
    pin_kinds(API, "outcomes", seeds("stream"), name);
}

#[test]
fn envelopes_keep_their_bytes() {
    let ask: RequestFrame = seeds("ask").next().unwrap();
    let answer: ReplyFrame = seeds("answer").next().unwrap();
    let payload = [
        RelayPayload::Request(ask.clone()),
        RelayPayload::Reply(answer),
        RelayPayload::Joining(ask),
    ];
    pin_kinds(
        WIRE,
        "envelopes",
        payload.into_iter(),
        names!(RelayPayload: Request = "Ask" Reply = "Answer" Joining),
    );
}

#[test]
fn records_keep_their_bytes() {
    let proofs = requests().filter_map(|request| match request {
        Request::Proofs(proofs) => Some(Record::Proofs(proofs)),
        Request::Ballot(signed) if signed.statement.lineup.is_zero() => {
            Some(Record::Ballot(signed.statement))
        }
        Request::Lodge(claims) => Some(Record::Floors(claims.0)),
        _ => None,
    });
    let rosters = seeds("answer").filter_map(|answer: ReplyFrame| match answer.reply {
        Reply::LifeReport(report) => Some(Record::Roster(report.roster?.into())),
        _ => None,
    });
    let receipt = seeds("record").find_map(|record| match record {
        Record::Learnt(entry) => match &*entry {
            lantern_protocol::Entry::Receipt(run) => Some(run.receipt().clone()),
            _ => None,
        },
        _ => None,
    });
    let receipt = receipt.unwrap();
    let extension = Extension::new(&receipt, LogIndex(7), 0, false);
    let stretch = (receipt.inclusion.transfer.sender, 2, 9);
    // Nothing signs a tenure any more, so this one is read from a store that holds it.
    let stored = fs::read_to_string(STORE.path(6, "records")).unwrap();
    let tenures = stored
        .lines()
        .find_map(|line| line.strip_prefix("Tenures "));
    let others = [
        decode(&hex::decode(tenures.unwrap()).unwrap()).unwrap(),
        Record::Suspect,
        Record::Cut,
        Record::Jump(5),
        Record::Extends(extension.into()),
        Record::Missing(vec![Default::default()], vec![stretch]),
        Record::Late(lantern_protocol::Entry::from(receipt).into()),
        Record::StillMissing(LogIndex(7), LogIndex(9)),
        Record::Anchor(Mark::founding([7; 32])),
        Record::Unanchored(lantern_protocol::time::WallTime(7)),
        Record::Asked(vec![(2, lantern_protocol::time::WallTime(7))]),
        Record::Overdue(7, 2),
        Record::Established(true),
        Record::Alone(lantern_protocol::time::WallTime(7)),
        Record::Reported(vec![(3, lantern_protocol::time::WallTime(7))]),
        // Its fields are private: no admitted claim, a row for its keeper, a row that it has left, that it is leaving life 0,
        // one claim since, a jump, and a closed turn.
        Record::Life(
            decode(&encode(&(
                0u8,
                (2u8, 5u64),
                vec![4u64],
                true,
                vec![9u64],
                2u8,
                7u64,
            )))
            .unwrap(),
        ),
    ];

    let name = names!(Record: Voted Certified Learnt Locks Cursors Recovery Founded Suspect Jump Proofs Extends Missing Late StillMissing Anchor Unanchored Asked Overdue Roster Ballot Tenures Established Alone Reported Floors Life Cut);
    pin_kinds(
        STORE,
        "records",
        seeds("record").chain(proofs).chain(rosters).chain(others),
        name,
    );

    let snapshot: Snapshot = seeds("record").next().unwrap();
    pin(STORE, "base", &[("Base", encode(&snapshot))]);
}

#[test]
fn the_kinds_inside_messages_keep_their_order() {
    pin_plain::<Invalid>("invalid");
    pin_plain::<Phase>("phases");
    pin_plain::<LifeStage>("stages");
    pin_plain::<Delivery>("deliveries");
}

#[test]
fn a_stores_files_keep_their_bytes() {
    let scratch = tempfile::TempDir::new().unwrap();
    let folder = scratch.path().join("store");
    let store = Store::create(Setup {
        folder: folder.clone(),
        owner: Digest([1; 32]),
        genesis_state: scratch.path().join("state"),
        segment_bytes: 32,
    })
    .unwrap();

    // Enough to fill a segment, which then ends with its table.
    let mut log = store.open_log().unwrap();
    for byte in 1..=3 {
        log.append(|record| record.extend([byte; 12]));
        log.sync().unwrap();
    }
    store.set_snapshot(b"base").unwrap();

    let in_log = fs::read_dir(folder.join("log")).unwrap();
    let mut names: Vec<_> = in_log
        .map(|entry| format!("log/{}", entry.unwrap().file_name().display()))
        .chain(["base".into()])
        .collect();
    names.sort();
    let lines: Vec<_> = names
        .iter()
        .map(|name| (name.as_str(), fs::read(folder.join(name)).unwrap()))
        .collect();
    pin(STORE, "files", &lines);
}
