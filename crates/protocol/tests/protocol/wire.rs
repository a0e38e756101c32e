//! Messages to and from validators. No bytes may panic the side that reads them.

use crate::{fixture::*, reads, receipts, transfers};
use lantern_protocol::{Invalid::*, wire::*, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

fn ask(request: Request) -> RequestFrame {
    RequestFrame { id: 1, request }
}

fn answer(reply: Reply) -> ReplyFrame {
    ReplyFrame { id: 1, reply }
}

fn relayed(payload: &RelayPayload) -> Request {
    Request::Relayed(Signed::new(
        &network(),
        0,
        &validator(0),
        RelayedMessage {
            generation: 0,
            to: 1,
            payload: encode(payload),
        },
    ))
}

/// A batch of one, sent for a vote, and the vote that comes back.
pub fn exchange() -> (RequestFrame, ReplyFrame) {
    let batch = SignedBatch::new(ISSUED, vec![signed(ALICE, 0, 1250)]).unwrap();
    let header = batch.batch.header();
    let vote = vote(&network(), 0, &header, &[(0, 0)]);
    let refusals = vec![VoteRefusal::Unfunded { available: 1249 }];
    (
        ask(Request::Vote(batch)),
        answer(Reply::Vote {
            header,
            vote,
            refusals,
        }),
    )
}

#[test]
fn oversized_and_forged_requests_are_refused() {
    let read = |count| ask(Request::Read(Read::new(vec![reads::query(); count])));

    let forged = ask(Request::Deliver(
        spoilt(&receipts::good()[0], |copy| copy.inclusion.leaf = 1).into(),
    ));
    let nested = RelayPayload::Request(ask(relayed(&RelayPayload::Request(ask(Request::Status)))));
    assert_eq!(read(MAX_QUERIES).verify(&network()), Ok(()));
    assert_refused(vec![
        ("an empty read", read(0), Size),
        ("too long a read", read(MAX_QUERIES + 1), Size),
        (
            "too long a fetch",
            ask(Request::Fetch(vec![Digest::default(); MAX_PAGE + 1])),
            Size,
        ),
        (
            "too few votes",
            ask(Request::Certify(spoilt(&receipts::uneven(), |copy| {
                copy.votes.clear()
            }))),
            Quorum,
        ),
        (
            "a forgery in a relayed message",
            ask(relayed(&RelayPayload::Request(forged))),
            Root,
        ),
        (
            "a client's request in a relayed message",
            ask(relayed(&RelayPayload::Request(read(1)))),
            Encoding,
        ),
        (
            "an offer to reach more validators than there are",
            ask(Request::OfferToRelay(vec![0; 2_000])),
            Size,
        ),
        (
            "a relayed message in a relayed message",
            ask(relayed(&nested)),
            Encoding,
        ),
    ]);
}

#[test]
fn a_validators_lies_are_refused() {
    let header = batch().batch.header();
    let vote = |header, refusals| {
        answer(Reply::Vote {
            header,
            vote: receipts::uneven().votes.remove(1),
            refusals,
        })
    };
    let (_, forgery, reason) = transfers::bad().remove(0);
    let read_result = Signed::new(
        &network(),
        0,
        &validator(0),
        ReadResult {
            leaves: 1,
            root: header.root,
            committee: 0,
        },
    );

    let inexact = vec![Counters {
        next: u64::MAX,
        ..Counters::default()
    }];
    assert_refused(vec![
        (
            "a vote for another batch",
            vote(
                Header {
                    issued: 0,
                    ..header
                },
                vec![VoteRefusal::Settled; 2],
            ),
            reason,
        ),
        (
            "a shortfall with no refusal",
            vote(header, vec![VoteRefusal::Settled]),
            Size,
        ),
        (
            "a forged conflict",
            vote(header, vec![VoteRefusal::Conflict(forgery.into()); 2]),
            reason,
        ),
        (
            "a counter that JSON would round",
            answer(Reply::ReadResult(inexact, read_result)),
            Sequence,
        ),
    ]);
}

#[test]
fn a_length_is_not_believed_before_its_bytes_arrive() {
    let empty = encode(&ask(Request::Fetch(Vec::new())));
    let huge = [&empty[..empty.len() - 4], &u32::MAX.to_le_bytes()].concat();
    assert_eq!(decode::<RequestFrame>(&huge), Err(Encoding));
}

#[test]
fn mangled_messages_never_panic_and_have_one_encoding() {
    let (network, mut rng, (vote_ask, vote_answer)) =
        (network(), StdRng::seed_from_u64(1), exchange());
    let samples = [
        RelayPayload::Request(ask(relayed(&RelayPayload::Request(vote_ask.clone())))),
        RelayPayload::Request(vote_ask),
        RelayPayload::Request(ask(Request::Deliver(Entry::Batch(
            batch().batch,
            receipts::uneven(),
        )))),
        RelayPayload::Request(ask(Request::Deliver(receipts::good().remove(7).into()))),
        RelayPayload::Reply(vote_answer),
        RelayPayload::Reply(answer(Reply::Undecided(reads::pages().remove(1)))),
    ];

    let verify = |payload: &RelayPayload| match payload {
        RelayPayload::Request(ask) | RelayPayload::Joining(ask) => ask.verify(&network),
        RelayPayload::Reply(answer) => answer.verify(&network),
    };
    assert!(samples.iter().all(|sample| verify(sample).is_ok()));
    for mut bytes in samples.iter().map(encode).cycle().take(12_000) {
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
        }
        if let Ok(payload) = decode::<RelayPayload>(&bytes) {
            assert_eq!(encode(&payload), bytes);
            let _ = verify(&payload);
        }
    }
}

pub fn life_report(page: Report) -> Reply {
    Reply::LifeReport(Box::new(LifeReport {
        life: Life::ZERO,
        stage: LifeStage::Voting,
        floors: Claims::default(),
        turn: 0,
        roster: None,
        page,
    }))
}

#[test]
fn a_report_must_name_each_slot_once_and_prove_each_conflict() {
    let report = |held: &[ReportedLock]| {
        answer(life_report(Report {
            position: Position::default(),
            held: held.to_vec(),
            more: false,
            yours: None,
        }))
    };
    let plain = ReportedLock::from(signed(ALICE, 0, 1));
    let lock = |conflicting, has_more| {
        report(&[ReportedLock {
            conflicting,
            has_more,
            ..plain.clone()
        }])
    };

    let other = Some(signed(ALICE, 0, 2));
    for good in [lock(None, false), lock(other, false), lock(other, true)] {
        assert_eq!(good.verify(&network()), Ok(()));
    }
    assert_refused(vec![
        (
            "a slot twice",
            report(&[plain.clone(), plain.clone()]),
            Order,
        ),
        (
            "a conflict with itself",
            lock(Some(plain.signed), false),
            NoConflict,
        ),
        (
            "a conflict in another slot",
            lock(Some(signed(ALICE, 1, 2)), false),
            NoConflict,
        ),
        (
            "a third transfer with no second",
            lock(None, true),
            NoConflict,
        ),
    ]);
}

#[test]
fn only_replies_to_validators_requests_may_be_relayed() {
    let relayed_back = |reply| ask(relayed(&RelayPayload::Reply(answer(reply)))).verify(&network());
    assert_eq!(relayed_back(Reply::Entries(Vec::new())), Ok(()));
    assert_eq!(relayed_back(Reply::Checkpoint(None)), Err(Encoding));
}

#[test]
fn shared_entries_write_their_batch_once_and_read_back_whole() {
    let batch = batch().batch;
    let entry = |header| {
        let votes = Vec::new();
        Entry::Batch(batch.clone(), Certificate { header, votes })
    };
    let one = entry(batch.header());
    let shared = |count| Reply::SharedEntries(vec![one.clone(); count]);
    let [first, three] = [1, 3].map(|count| encode(&shared(count)));
    assert_eq!(decode(&three), Ok(shared(3)));
    let alone = &three[first.len()..][..(three.len() - first.len()) / 2];
    assert_eq!(alone.len(), 1 + encode(&batch.header()).len() + 4);

    let (head, whole) = first.split_at(5);
    let reply = |parts: &[&[u8]]| {
        let count = (parts.len() as u32).to_le_bytes();
        decode::<Reply>(&[&head[..1], &count, &parts.concat()].concat())
    };
    assert_eq!(reply(&[whole, alone]), Ok(shared(2)));
    assert_eq!(reply(&[alone, whole]), Err(Encoding));
    assert_eq!(reply(&[whole, whole]), Err(Encoding));
    assert_eq!(
        decode::<Reply>(&encode(&shared(MAX_PAGE + 1))),
        Err(Encoding)
    );

    let issued = batch.header().issued + 1;
    let other = entry(Header {
        issued,
        ..batch.header()
    });
    let mismatched = encode(&answer(Reply::SharedEntries(vec![other; 2])));
    let mismatched: ReplyFrame = decode(&mismatched).unwrap();
    assert_eq!(mismatched.verify(&network()), Err(Root));
}

#[test]
fn a_page_may_hold_half_a_megabyte_of_certified_sets_and_no_more() {
    let set = CertifiedSet {
        header: batch().batch.header(),
        left_out: Leaves(vec![1; 128]),
    };
    let most = (512 << 10) / (size_of::<CertifiedSet>() + 1024);
    let page = |sets| {
        answer(Reply::Page(Box::new(Page {
            entries: vec![(0, Listing::CertifiedSet(set.clone())); sets],
            until: Position::default(),
            needs: 0,
            checkpoint: None,
            end: None,
        })))
    };
    assert_eq!(page(most).verify(&network()), Ok(()));
    assert_eq!(page(most + 1).verify(&network()), Err(Size));
}

#[test]
fn a_replys_id_and_kind_can_be_read_without_decoding_it() {
    let reply = Reply::Entries(Vec::new());
    let kind = encode(&reply)[0];
    let bytes = encode(&ReplyFrame { id: 77, reply });
    assert_eq!(ReplyFrame::peek(&bytes), Some((77, kind)));
    assert_eq!(ReplyFrame::peek(&bytes[..8]), None);
}

#[test]
fn a_notice_names_an_account_by_its_first_eight_bytes() {
    let account = Address(std::array::from_fn(|at| at as u8));
    assert_eq!(Notices::prefix(&account), 0x0706_0504_0302_0100);
}
