use super::*;
use crate::{Config, callers::Connected, fair::Lane, inbound::PATIENCE, slack::is_queue_long};
use lantern_net::Identity;
use lantern_protocol::{
    Certificate, Digest, Genesis, Member, SecretKey, Signature, Signed, SignedBatch,
    SignedTransfer, State, Transfer, Vote, encode, wire::RelayedMessage,
};
use lantern_validator_rules::{Caller, Source};
use std::sync::Arc;

pub(crate) fn key(validator: u8) -> SecretKey {
    SecretKey::from_seed(&[validator; 32])
}

pub(crate) fn hub() -> Hub {
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "test".into(),
        test: true,
        decimals: 0,
        asset: String::new(),
        epoch: Genesis::EPOCH,
        validators: (0..4)
            .map(|id| Member {
                name: id.to_string(),
                key: key(id).address(),
            })
            .collect(),
        parameters: <_>::default(),
        supply: 1,
        state: State {
            transfers: 0,
            accounts: 1,
            manifest: Digest::default(),
        },
    };
    let gateways = [7, 8].map(|seed| key(seed).address());
    Hub::new(
        Config {
            gateways: gateways.into(),
            vouches_from: vec![gateways[0]],
            ..Config::default()
        },
        Network::new(genesis).unwrap().into(),
        crate::witness::WitnessFile::none(),
    )
}

/// A connection that stays open.
fn connect(hub: &Hub, source: Source, connection: u64) -> Arc<Inbound> {
    let (connected, open) = Connected::new(
        &hub.budgets,
        Caller {
            generation: 0,
            connection,
            source,
        },
        anyone(),
    );
    std::mem::forget(open);
    Inbound::new(connected.lane, Origin::Caller(connected))
}

fn anyone() -> Identity {
    Identity::address([127, 0, 0, 1].into())
}

fn dial(hub: &Hub, source: u64, connection: u64) -> Arc<Inbound> {
    connect(hub, Source::Stranger(source), connection)
}

fn send(hub: &Hub, inbound: &Arc<Inbound>, bytes: Vec<u8>) {
    let Origin::Caller(connected) = &inbound.origin else {
        unreachable!()
    };
    let grant = connected.payer.traffic.charge(anyone(), bytes.len());
    inbound.receive(hub, bytes, grant);
}

fn next(hub: &Hub) -> Unverified {
    hub.unverified.pop(None).ok().flatten().unwrap()
}

fn verify(hub: &Hub, message: Unverified) -> Option<Work> {
    verify_group(hub, vec![message]).remove(0)
}

/// The penalty for an invalid message.
fn penalty_for(hub: &Hub, inbound: &Arc<Inbound>, bytes: Vec<u8>) -> Duration {
    send(hub, inbound, bytes);
    assert!(verify(hub, next(hub)).is_none());
    inbound.take_penalty()
}

#[test]
fn a_relay_is_not_penalised_for_what_a_messages_author_put_in_it() {
    let hub = hub();
    let relay = dial(&hub, 0, 0);
    let relayed = Signed::new(
        &hub.network,
        3,
        &key(3),
        RelayedMessage {
            generation: 0,
            to: 0,
            payload: vec![0xff],
        },
    );
    let forged = Signed {
        signer: 2,
        ..relayed.clone()
    };
    let frame = |relayed| {
        encode(&RequestFrame {
            id: 0,
            request: Request::Relayed(relayed),
        })
    };
    assert_eq!(penalty_for(&hub, &relay, frame(relayed)), Duration::ZERO);
    assert!(penalty_for(&hub, &relay, frame(forged)) >= LEAST_PENALTY);
}

#[test]
fn a_forger_that_dials_again_still_goes_last() {
    let (hub, forger, other) = (hub(), 0, 1);
    penalty_for(&hub, &dial(&hub, forger, 0), vec![0xff]);
    send(&hub, &dial(&hub, forger, 1), vec![0xff]);
    // Together these are charged far more than the forgery took, and less than its penalty.
    let inbound = dial(&hub, other, 2);
    (0..100).for_each(|_| send(&hub, &inbound, vec![0; 40_000]));
    assert!((0..100).all(|_| next(&hub).inbound.lane.source == other));
}

#[test]
fn tiny_messages_are_charged_for_being_received() {
    let (hub, tiny, large) = (hub(), 0, 1);
    for (source, length) in [(tiny, 1), (large, 3_000)] {
        let inbound = dial(&hub, source, source);
        (0..100).for_each(|_| send(&hub, &inbound, vec![0; length]));
    }
    // One costs 15 µs, and the other 60. By their bytes alone, every tiny one would go ahead of the second large one.
    let is_large = |_: &_| next(&hub).lane.source == large;
    assert_eq!((0..100).filter(is_large).count(), 20);
}

/// A batch with a forged signature, and a vouch for it. Only too many liars could make that, but it shows
/// which check ran.
fn forgery(hub: &Hub, id: u64, voters: u8) -> [Vec<u8>; 2] {
    let sender = key(9).address();
    let transfer = Transfer {
        sender,
        sequence: 0,
        recipient: sender,
        amount: 1,
        reference: <_>::default(),
    };
    let signed = SignedBatch::new(
        0,
        vec![SignedTransfer {
            transfer,
            signature: Signature::default(),
        }],
    )
    .unwrap();
    let vote = |voter| {
        Vote::new(
            &hub.network,
            u16::from(voter),
            &key(voter),
            &signed.batch.header(),
            Vec::new(),
        )
    };
    let vouch = Request::Vouch((0..voters).map(vote).collect());
    [Request::Vote(signed), vouch].map(|request| encode(&RequestFrame { id, request }))
}

fn listed() -> (Hub, Arc<Inbound>) {
    let hub = hub();
    let gateway = connect(&hub, Source::Gateway(0), 0);
    (hub, gateway)
}

/// Whether the first of `messages` reaches the rules, if all arrive before any is begun.
fn passes(hub: &Hub, inbound: &Arc<Inbound>, messages: impl IntoIterator<Item = Vec<u8>>) -> bool {
    messages
        .into_iter()
        .for_each(|bytes| send(hub, inbound, bytes));
    verify(hub, next(hub)).is_some()
}

#[test]
fn a_vouch_spares_a_waiting_batch_its_signatures_however_long_it_waited() {
    let (hub, gateway) = listed();
    forgery(&hub, 7, 2)
        .into_iter()
        .for_each(|bytes| send(&hub, &gateway, bytes));
    let stale = Unverified {
        arrived: Instant::now() - 2 * SHED_AFTER,
        ..next(&hub)
    };
    assert!(verify(&hub, stale).is_some());
    assert!(gateway.waiting.lock().is_empty());
}

#[test]
fn a_short_vouch_is_refused_and_fined() {
    let (hub, gateway) = listed();
    assert!(!passes(&hub, &gateway, forgery(&hub, 7, 1)));
    assert!(gateway.take_penalty() >= LEAST_PENALTY);
}

#[test]
fn a_strangers_vouch_is_not_used() {
    let hub = hub();
    assert!(!passes(&hub, &dial(&hub, 0, 0), forgery(&hub, 7, 2)));
}

/// Bug Z3315.
#[test]
fn a_gateway_that_is_only_listed_has_its_batch_checked_at_once_whatever_it_vouches() {
    let (hub, _) = busy();
    let gateway = connect(&hub, Source::Gateway(1), 1);
    let [batch, vouch] = forgery(&hub, 7, 2);
    for bytes in [may_wait(7), batch, vouch] {
        send(&hub, &gateway, bytes);
    }
    let batch = try_next(&hub).expect("it waits for a vouch");
    assert!(verify(&hub, batch).is_none(), "a forgery passed");
}

#[test]
fn a_vouch_for_no_waiting_batch_is_not_kept() {
    let (hub, gateway) = listed();
    let [batch, vouch] = forgery(&hub, 7, 2);
    let [_, for_another] = forgery(&hub, 8, 2);
    assert!(!passes(&hub, &gateway, [vouch, batch, for_another]));
    assert!(gateway.waiting.lock().is_empty());
}

/// The batch of a [`forgery`] under id 7, and a certificate for it under `id`.
fn certified(hub: &Hub, id: u64, voters: u8) -> [Vec<u8>; 2] {
    let [batch, vouch] = forgery(hub, 7, voters);
    let [Request::Vote(signed), Request::Vouch(votes)] =
        [&batch, &vouch].map(|bytes| decode::<RequestFrame>(bytes).unwrap().request)
    else {
        unreachable!()
    };
    [
        batch,
        encode(&RequestFrame {
            id,
            request: Request::Certify(Certificate {
                header: signed.batch.header(),
                votes,
            }),
        }),
    ]
}

/// The next request that reaches the rules.
fn next_request(hub: &Hub) -> Option<Request> {
    let Work::Message(_, Input::Request(_, frame), ..) = verify(hub, next(hub))? else {
        unreachable!()
    };
    Some(frame.into_inner().request)
}

#[test]
fn a_waiting_batch_and_its_last_certificate_are_settled_with_no_vote() {
    let (hub, gateway) = listed();
    certified(&hub, 7, 3)
        .into_iter()
        .for_each(|bytes| send(&hub, &gateway, bytes));
    assert!(matches!(
        next_request(&hub),
        Some(Request::Deliver(Entry::Batch(..)))
    ));
    assert!(matches!(hub.unverified.pop(Some(Instant::now())), Ok(None)));
}

#[test]
fn that_certificate_is_checked() {
    let (hub, gateway) = listed();
    assert!(!passes(&hub, &gateway, certified(&hub, 7, 2)));
    assert!(gateway.take_penalty() >= LEAST_PENALTY);
}

#[test]
fn a_certificate_that_is_not_the_last_or_that_comes_late_keeps_its_place() {
    for id in [7, 8] {
        let (hub, gateway) = listed();
        let [batch, certificate] = certified(&hub, id, 3);
        send(&hub, &gateway, batch);
        let begun = (id == 7).then(|| next_request(&hub));
        send(&hub, &gateway, certificate);
        assert_eq!(
            begun.unwrap_or_else(|| next_request(&hub)),
            None,
            "the forgery is found"
        );
        assert!(matches!(next_request(&hub), Some(Request::Certify(_))));
    }
}

#[test]
fn a_last_certificate_overtakes_later_batches_but_never_its_own() {
    let (hub, gateway) = listed();
    let [_, certificate] = certified(&hub, 7, 3);
    let send_batch = |id| forgery(&hub, id, 2).map(|bytes| send(&hub, &gateway, bytes));
    send_batch(7);
    let own = next(&hub);
    let own = (own.place.unwrap(), verify(&hub, own));
    send_batch(8);
    send_batch(9);
    send(&hub, &gateway, certificate);

    // Threads may end in any order. Here the last to begin ends first.
    let mut done = vec![own];
    while let Some(message) = try_next(&hub) {
        done.push((message.place.unwrap(), verify(&hub, message)));
    }
    let places = done.iter().map(|(place, _)| place);
    assert!(places.is_sorted(), "the certificate is also verified first");
    for (place, outcome) in done.into_iter().rev() {
        gateway.finish(place, outcome, &hub.verified);
    }

    let next_ask = || match hub.verified.pop(Some(Instant::now())).ok()?? {
        Work::Message(_, Input::Request(_, frame), ..) => {
            Some((frame.id, matches!(frame.request, Request::Vote(_))))
        }
        _ => None,
    };
    let order: Vec<_> = std::iter::from_fn(next_ask).collect();
    assert_eq!(order, [(7, true), (7, false), (8, true), (9, true)]);
}

#[test]
fn messages_that_a_certificate_has_overtaken_never_hold_it_back() {
    let (hub, gateway) = listed();
    let [_, certificate] = certified(&hub, 7, 3);
    let request = Request::Padding(vec![0; 2 << 20]);
    for bytes in forgery(&hub, 8, 2) {
        send(&hub, &gateway, bytes);
    }
    send(&hub, &gateway, encode(&RequestFrame { id: 9, request }));

    // A thread has taken these from the queue, and is descheduled before it opens them.
    let taken: Vec<_> = std::iter::from_fn(|| try_next(&hub)).collect();
    send(&hub, &gateway, certificate);
    for message in taken {
        gateway.finish(message.place.unwrap(), verify(&hub, message), &hub.verified);
    }

    assert!(
        try_next(&hub).is_some(),
        "all the rest wait for the certificate"
    );
}

#[test]
fn a_gateway_that_the_rules_are_behind_on_holds_up_only_itself() {
    let hub = hub();
    let [liar, honest] = [0, 1].map(|gateway| connect(&hub, Source::Gateway(gateway), 0));
    let send = |inbound: &Arc<Inbound>, request| {
        send(&hub, inbound, encode(&RequestFrame { id: 0, request }))
    };
    let waiting = || {
        hub.unverified
            .pop(Some(Instant::now()))
            .ok()
            .flatten()
            .map(|message| message.inbound.lane)
    };

    // Behind requests that are slow to answer, this can wait for the rules as long as its sender likes.
    send(&liar, Request::Padding(vec![0; 2 << 20]));
    let padding = next(&hub);
    liar.finish(padding.place.unwrap(), verify(&hub, padding), &hub.verified);
    let ahead = hub.verified.pop(Some(Instant::now())).ok().flatten();
    send(&liar, Request::Status);
    for other in [honest, connect(&hub, Source::Validator(0), 0)] {
        send(&other, Request::Status);
        assert_eq!((waiting(), waiting()), (Some(other.lane), None));
    }
    drop(ahead);
    assert_eq!(waiting(), Some(liar.lane));
}

fn status() -> Vec<u8> {
    encode(&RequestFrame {
        id: 0,
        request: Request::Status,
    })
}

fn relayed_by(hub: &Hub, author: u8, payload: Vec<u8>) -> Vec<u8> {
    let relayed = Signed::new(
        &hub.network,
        author.into(),
        &key(author),
        RelayedMessage {
            generation: 0,
            to: 0,
            payload,
        },
    );
    encode(&RequestFrame {
        id: 0,
        request: Request::Relayed(relayed),
    })
}

fn try_next(hub: &Hub) -> Option<Unverified> {
    hub.unverified.pop(Some(Instant::now())).ok().flatten()
}

#[test]
fn relayed_messages_take_their_authors_time_and_room_and_not_a_listed_gateways() {
    let (hub, gateway) = listed();
    let relayed = relayed_by(&hub, 3, vec![0; 100_000]);
    for _ in 0..1_000 {
        send(&hub, &gateway, relayed.clone());
    }
    let [(_, gateways), _, (_, relayed), _] = hub.budgets.held();
    assert!(
        gateways == 0 && relayed <= 4 << 20,
        "{gateways} and {relayed}"
    );

    send(&hub, &gateway, relayed_by(&hub, 2, Vec::new()));
    send(&hub, &gateway, status());
    let first = [(); 3]
        .map(|()| next(&hub).lane)
        .map(|lane| (lane.class, lane.source));
    assert!(
        first.contains(&(Class::Gateway, 0)) && first.contains(&(Class::Peer, 2)),
        "{first:?}"
    );
}

#[test]
fn a_stranger_that_repeats_a_validators_relayed_message_pays_for_it() {
    let hub = hub();
    send(&hub, &dial(&hub, 0, 0), relayed_by(&hub, 3, Vec::new()));

    let [.., (_, relayed), (_, strangers)] = hub.budgets.held();
    assert!(relayed == 0 && strangers > 0);
    assert_eq!(next(&hub).lane.class, Class::Stranger);
}

#[test]
fn a_batch_that_has_waited_long_is_shed_only_if_it_is_a_strangers() {
    for (source, shed) in [
        (Source::Gateway(0), 0),
        (Source::Validator(1), 0),
        (Source::Stranger(0), 1),
    ] {
        let hub = hub();
        let [batch, _] = forgery(&hub, 7, 0);
        send(&hub, &connect(&hub, source, 0), batch);

        verify(
            &hub,
            Unverified {
                arrived: Instant::now() - 2 * SHED_AFTER,
                ..next(&hub)
            },
        );
        assert_eq!(hub.metrics.shed.get(), shed);
    }
}

#[test]
fn the_requests_of_a_caller_that_has_hung_up_are_dropped_but_for_its_certificates() {
    let hub = hub();
    let (connected, open) = Connected::new(
        &hub.budgets,
        Caller {
            generation: 0,
            connection: 0,
            source: Source::Stranger(0),
        },
        anyone(),
    );
    let inbound = Inbound::new(connected.lane, Origin::Caller(connected));
    let [_, certificate] = certified(&hub, 7, 3);
    send(&hub, &inbound, status());
    send(&hub, &inbound, certificate);

    drop(open);
    assert_eq!(next_request(&hub), None);
    assert!(matches!(next_request(&hub), Some(Request::Certify(_))));
}

#[test]
fn strangers_rest_only_while_a_listed_gateway_has_work_and_never_for_good() {
    let (hub, gateway) = listed();
    let stranger = dial(&hub, 0, 1);
    let [hour, rest] = [Duration::from_secs(3600), Duration::from_millis(500)];

    hub.throttle_strangers(&hub.unverified, stranger.lane, hour);
    send(&hub, &stranger, status());
    assert!(try_next(&hub).is_some());

    let [batch, _] = forgery(&hub, 7, 0);
    send(&hub, &gateway, batch);
    // The batch keeps the gateway busy for as long as this test may take.
    *hub.last_listed_batch.lock().as_mut().unwrap() += hour;
    let began = Instant::now();
    hub.throttle_strangers(&hub.unverified, stranger.lane, rest);
    send(&hub, &stranger, status());

    let lanes = [(); 2].map(|()| next(&hub).lane);
    assert!(lanes.contains(&gateway.lane) && lanes.contains(&stranger.lane));
    assert!(began.elapsed() >= rest / 2);
}

#[test]
fn strangers_get_a_bounded_share_of_verifying_while_a_listed_gateway_has_work() {
    let hub = hub();
    *hub.last_listed_batch.lock() = Some(Instant::now() + Duration::from_secs(3600));
    let stranger = dial(&hub, 0, 0);
    let transfer = |sequence| {
        let sender = key(9).address();
        Transfer {
            sender,
            sequence,
            recipient: sender,
            amount: 1,
            reference: <_>::default(),
        }
    };
    let transfers = (0..500).map(|sequence| transfer(sequence).sign(&hub.network, &key(9)));
    let batch = SignedBatch::new(0, transfers.collect()).unwrap();
    let batch = encode(&RequestFrame {
        id: 0,
        request: Request::Vote(batch),
    });

    let began = Instant::now();
    let mut worked = Duration::ZERO;
    while worked < Duration::from_millis(200) {
        send(&hub, &stranger, batch.clone());
        let message = Unverified {
            arrived: Instant::now(),
            ..next(&hub)
        };
        let started = Instant::now();
        verify(&hub, message);
        // If the test is descheduled in a batch, that is not the stranger's work.
        worked += started.elapsed().min(Duration::from_millis(10));
    }
    assert!(began.elapsed() > 2 * worked);
}

#[test]
fn a_forgery_in_a_group_fines_only_its_own_gateway_and_strangers_are_never_grouped() {
    let hub = hub();
    let [liar, honest] = [0, 1].map(|gateway| connect(&hub, Source::Gateway(gateway), 0));
    let [forged, certificate] = certified(&hub, 8, 3);
    send(&hub, &liar, forged);
    send(&hub, &honest, certificate.clone());
    let first = next(&hub);
    send(&hub, &dial(&hub, 0, 1), certificate.clone());

    let group = gather(&hub, first);
    let sources: Vec<_> = group.iter().map(|message| message.lane.source).collect();
    let passed: Vec<_> = verify_group(&hub, group)
        .iter()
        .map(Option::is_some)
        .collect();
    assert_eq!((sources, passed), (vec![0, 1], vec![false, true]));
    assert!(liar.take_penalty() >= LEAST_PENALTY && honest.take_penalty().is_zero());

    let strangers = next(&hub);
    send(&hub, &honest, certificate);
    assert_eq!(gather(&hub, strangers).len(), 1);
}

#[test]
fn a_pause_is_not_charged_to_the_gateway_whose_batch_was_being_verified() {
    let (hub, unlucky) = listed();
    let other = connect(&hub, Source::Gateway(1), 1);

    // The thread stops at this lock, as it would if the process were paused.
    let (locked, is_locked) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _pause = hub.rejects_batches.lock();
            locked.send(()).unwrap();
            std::thread::sleep(Duration::from_secs(1));
        });
        is_locked.recv().unwrap();
        assert!(passes(&hub, &unlucky, forgery(&hub, 7, 2)));
    });

    // Each of these is charged a hundredth of the pause.
    (0..10).for_each(|_| send(&hub, &other, vec![0xff; 1_000_000]));
    send(&hub, &unlucky, vec![0xff]);
    assert!((0..10).any(|_| next(&hub).lane == unlucky.lane));
}

#[test]
fn a_peers_long_answer_is_unread_until_the_rules_have_had_it_or_it_proves_invalid() {
    let hub = hub();
    let lane = Lane {
        class: Class::Callee,
        source: 2,
        connection: 0,
    };
    let peer = Inbound::new(lane, Origin::Callee(2, 0));
    let budget = lantern_net::Budget::new(1 << 30, 1 << 30);
    let receive = |bytes: Vec<u8>| peer.receive(&hub, bytes, budget.charge(anyone(), 0));
    let answer = encode(&ReplyFrame {
        id: 7,
        reply: Reply::Blob(vec![0; SHORT_BYTES]),
    });

    receive(answer.clone());
    let work = verify(&hub, next(&hub));
    assert_eq!(hub.unread.list(), [(2, 7)]);
    drop(work);
    assert_eq!(hub.unread.list(), []);

    receive(answer[..answer.len() - 1].to_vec());
    assert_eq!(hub.unread.list(), [(2, 7)]);
    assert!(verify(&hub, next(&hub)).is_none());
    assert_eq!(hub.unread.list(), []);
}

#[test]
fn one_short_answer_of_each_peer_is_unread_so_that_none_seems_silent() {
    let unread = crate::unread::UnreadAnswers::default();
    let waiting = [(2, 7), (2, 8), (3, 9)].map(|(peer, id)| unread.add(peer, id, false));
    assert_eq!(unread.list(), [(2, 7), (3, 9)]);
    drop(waiting);
    assert_eq!(unread.list(), []);
}

/// A listed gateway of a validator that has long had no idle thread.
fn busy() -> (Hub, Arc<Inbound>) {
    let (hub, gateway) = listed();
    hub.slack.begin(Instant::now(), 1);
    hub.slack.begin(Instant::now() + Duration::from_secs(9), 1);
    (hub, gateway)
}

fn may_wait(id: u64) -> Vec<u8> {
    let request = Request::MayWait(100);
    encode(&RequestFrame { id, request })
}

#[test]
fn a_batch_waits_for_its_vouch_only_with_its_listed_gateways_leave_and_no_slack() {
    let (hub, gateway) = busy();
    let (idle, calm) = listed();
    for (hub, inbound, id) in [
        (&hub, &gateway, 6),
        (&idle, &calm, 7),
        (&hub, &dial(&hub, 0, 1), 7),
    ] {
        let [batch, _] = forgery(hub, 7, 2);
        send(hub, inbound, may_wait(id));
        send(hub, inbound, batch);
        let last = std::iter::from_fn(|| try_next(hub)).last();
        assert_eq!(peek(&last.unwrap().bytes), Some((7, BATCH)));
    }
}

/// Bug Z3503.
#[test]
fn beside_idle_verifying_threads_a_batch_waits_for_its_vouch_only_if_the_queue_is_longer() {
    let ms = Duration::from_millis;
    let cases = [(30, 0), (100, 0), (100, 220), (300, 220)];
    let waits = cases.map(|(queue, round_trip)| is_queue_long(ms(queue), ms(round_trip)));
    assert_eq!(waits, [false, true, false, true]);

    let (hub, gateway) = listed();
    (hub.verify_ahead.add(0, 0, Instant::now() - PATIENCE)).count();
    let [batch, vouch] = forgery(&hub, 7, 2);
    send(&hub, &gateway, may_wait(7));
    send(&hub, &gateway, batch);
    assert!(try_next(&hub).is_none());

    send(&hub, &gateway, vouch);
    assert!(verify(&hub, next(&hub)).is_some());
    assert!(hub.metrics.vouched_transfers.get() > 0);
    assert_eq!(hub.metrics.checked_transfers.get(), 0);
}

#[test]
fn a_batch_that_is_put_off_holds_up_nothing_and_still_goes_ahead_of_its_certificate() {
    let (hub, gateway) = busy();
    let [batch, vouch] = forgery(&hub, 7, 2);
    let [later, its_vouch] = forgery(&hub, 8, 2);
    let [_, certificate] = certified(&hub, 7, 3);
    let work = |message: Unverified| {
        gateway.finish(message.place.unwrap(), verify(&hub, message), &hub.verified)
    };
    let next_ask = || match hub.verified.pop(Some(Instant::now())).ok()?? {
        Work::Message(_, Input::Request(_, frame), ..) => peek(&encode(&*frame)),
        _ => None,
    };

    for bytes in [may_wait(7), batch, status()] {
        send(&hub, &gateway, bytes);
    }
    std::iter::from_fn(|| try_next(&hub)).for_each(work);
    assert_eq!([next_ask(), next_ask()], [peek(&status()), None]);

    for bytes in [later, its_vouch, vouch] {
        send(&hub, &gateway, bytes);
    }
    work(next(&hub));
    send(&hub, &gateway, certificate);
    std::iter::from_fn(|| try_next(&hub)).for_each(work);
    let order: Vec<_> = std::iter::from_fn(next_ask).collect();
    assert_eq!(order, [(7, BATCH), (7, CERTIFICATE), (8, BATCH)]);
}

#[test]
fn a_batch_whose_vouch_never_comes_has_its_signatures_checked() {
    let (hub, gateway) = busy();
    let [batch, _] = forgery(&hub, 7, 2);
    let before = Instant::now();
    send(&hub, &gateway, may_wait(7));
    send(&hub, &gateway, batch);
    gateway.give_up_waiting(&hub, before + PATIENCE / 2);
    assert!(try_next(&hub).is_none());

    gateway.give_up_waiting(&hub, Instant::now() + PATIENCE);
    assert!(verify(&hub, try_next(&hub).unwrap()).is_none());
    assert!(gateway.take_penalty() >= LEAST_PENALTY);
}

#[test]
fn batches_that_are_put_off_leave_room_to_read_their_vouches() {
    let (hub, gateway) = busy();
    for id in 0..40 {
        let [mut batch, _] = forgery(&hub, id, 0);
        batch.resize(1 << 20, 0);
        send(&hub, &gateway, may_wait(id));
        send(&hub, &gateway, batch);
        try_next(&hub);
    }
    let [(_, held), ..] = hub.budgets.held();
    let share = hub.budgets.gateway_traffic;
    assert!((share / 3..share * 2 / 3).contains(&held), "{held}");
}

/// Z5504.
#[test]
fn a_barred_strangers_batch_is_refused_before_it_is_queued() {
    let hub = hub();
    hub.barred.set(Arc::new([0].into()));
    let is_queued = |source, bytes| {
        send(&hub, &connect(&hub, source, 0), bytes);
        matches!(hub.unverified.pop(Some(Instant::now())), Ok(Some(_)))
    };
    let batch = || forgery(&hub, 0, 0)[0].clone();
    let request = Request::Status;

    assert!(!is_queued(Source::Stranger(0), batch()));
    assert!(is_queued(
        Source::Stranger(0),
        encode(&RequestFrame { id: 0, request })
    ));
    assert!(is_queued(Source::Stranger(1), batch()));
    assert!(is_queued(Source::Gateway(0), batch()));
}
