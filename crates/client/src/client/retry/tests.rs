//! The policy's timetable, on a paused clock and with no sockets.

use super::*;
use lantern_protocol::{ChunkWriter, Genesis, Member, Network, Parameters, SecretKey, api::Code};
use std::{cell::RefCell, future::pending};
use tokio::time::sleep;

const PROTOCOL: &str = include_str!("../../../../../docs/protocol.md");

/// The test vector in `docs/protocol.md`: each URL and its rank for Alice, lowest first.
fn vector() -> Vec<(&'static str, &'static str)> {
    let rows = PROTOCOL
        .lines()
        .filter_map(|line| line.strip_prefix("https://").and(line.split_once(' ')));
    let rows: Vec<_> = rows.map(|(url, rank)| (url, rank.trim())).collect();
    assert_eq!(rows.len(), 4);
    rows
}

fn alice() -> Address {
    SecretKey::from_seed(&[0xa1; 32]).address()
}

/// A client that lists Alice's gateways in the reverse of her order.
fn client() -> Client {
    let member = |seed| Member {
        name: String::new(),
        key: SecretKey::from_seed(&[seed; 32]).address(),
    };
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "retries".into(),
        test: true,
        decimals: 2,
        asset: String::new(),
        epoch: 0,
        validators: (0..4).map(member).collect(),
        parameters: Parameters::default(),
        supply: 0,
        state: ChunkWriter::new(1).finish(&mut |_, _| {}),
    };
    let urls: Vec<_> = vector().into_iter().rev().map(|(url, _)| url).collect();
    let client = Client::new(Network::new(genesis).unwrap(), &urls).unwrap();
    Client {
        has_pulses: false,
        ..client.with_timeout(Duration::from_secs(60))
    }
}

/// One request: its gateway's place in Alice's order, and when it was made, in milliseconds.
type Request = (usize, u128);

/// Sends for Alice, with gateways that answer as `answer` says for their place in her order.
async fn requests(
    last_progress: impl Fn() -> Option<Instant>,
    answer: impl AsyncFn(usize, &Gateway) -> Result<(), Miss>,
) -> (bool, Vec<Request>) {
    let began = Instant::now();
    let log = RefCell::new(Vec::new());
    let log_ref = &log;
    let answer = &answer;
    let attempt = |gateway: Gateway| async move {
        let place = vector()
            .iter()
            .position(|(url, _)| **url == *gateway.url)
            .unwrap();
        log_ref
            .borrow_mut()
            .push((place, began.elapsed().as_millis()));
        answer(place, &gateway).await
    };
    let outcome = client()
        .send_with_retries(alice(), last_progress, attempt)
        .await;
    (outcome.is_ok(), log.into_inner())
}

/// The time between each two requests to the gateway at `place`.
fn intervals(requests: &[Request], place: usize) -> Vec<u128> {
    let times: Vec<_> = requests
        .iter()
        .filter(|request| request.0 == place)
        .map(|request| request.1)
        .collect();
    times.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

#[test]
fn ranks_match_the_vector_however_the_url_is_spelt() {
    assert!(vector().is_sorted_by_key(|(_, rank)| *rank));
    for (url, rank) in vector() {
        for spelling in [
            url.to_owned(),
            format!("{url}/"),
            url.replace("example", "EXAMPLE"),
        ] {
            assert_eq!(gateway_rank(alice(), &spelling).to_string(), rank);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_gateways_are_joined_after_5_then_10_then_20_seconds_and_none_is_left() {
    let (paid, made) = requests(
        || None,
        async |place, _| {
            sleep(Duration::from_secs(if place == 0 { 50 } else { 100 })).await;
            Ok(())
        },
    )
    .await;
    assert!(paid, "the first request stayed open");
    assert_eq!(made, [(0, 0), (1, 5_000), (2, 15_000), (3, 35_000)]);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_fails_is_left_at_once_and_backed_off_from() {
    let (paid, made) = requests(
        || None,
        async |place, gateway| match place {
            0 => Err(gateway.lied("it is malformed")),
            1 => Err(gateway.refused(Code::Unavailable, "", Some(1_000))),
            _ => Err(gateway.miss("connection refused")),
        },
    )
    .await;
    assert!(!paid);
    assert_eq!(made[..4], [(0, 0), (1, 0), (2, 0), (3, 0)]);

    let waits = intervals(&made, 0);
    assert!(
        waits.len() >= 10 && (100..=151).contains(&waits[0]),
        "{waits:?}"
    );
    for (failures, wait) in waits.into_iter().enumerate() {
        let backoff = (100 << failures).min(5_000);
        assert!(
            (backoff..=backoff * 3 / 2 + 2).contains(&wait),
            "{wait} ms after {failures} failures"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_gateway_is_asked_again_when_it_says_while_the_clock_runs_on() {
    let (paid, made) = requests(
        || None,
        async |place, gateway| match place {
            0 => Err(gateway.refused(Code::Overloaded, "", Some(3_000))),
            _ => Ok(()),
        },
    )
    .await;
    assert!(
        paid && matches!(made[..], [(0, 0), (0, 3_000..=4_501), (1, 5_000)]),
        "{made:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn pending_is_asked_again_at_once_but_a_liar_cannot_make_the_client_spin() {
    for (hold, interval) in [(2_000, 2_000), (0, 100)] {
        let (_, made) = requests(
            || None,
            async |place, gateway| {
                if place > 0 {
                    return Ok(());
                }
                sleep(Duration::from_millis(hold)).await;
                Err(gateway.refused(Code::Pending, "", Some(500)))
            },
        )
        .await;
        assert_eq!(made.last(), Some(&(1, 5_000)));
        assert_eq!(intervals(&made, 0)[..2], [interval; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_ends_once_every_gateway_has_refused_for_good() {
    let (paid, made) = requests(
        || None,
        async |_, gateway| Err(gateway.refused(Code::Conflict, "", None)),
    )
    .await;
    assert_eq!((paid, made), (false, vec![(0, 0), (1, 0), (2, 0), (3, 0)]));
}

#[tokio::test(start_paused = true)]
async fn a_run_that_keeps_getting_receipts_is_neither_copied_nor_given_up() {
    // Receipts come for longer than the patience, and then stop.
    let stall = Instant::now() + Duration::from_secs(200);
    let (_, made) = requests(
        || Some(Instant::now().min(stall)),
        async |_, _| pending().await,
    )
    .await;
    assert_eq!(made[..2], [(0, 0), (1, 205_000)]);
}

#[tokio::test(start_paused = true)]
async fn every_gateway_is_asked_before_the_timeout_however_short_it_is() {
    let client = client().with_timeout(Duration::from_secs(3));
    for honest in 0..4 {
        let attempt = |gateway: Gateway| async move {
            if *gateway.url != *vector()[honest].0 {
                return pending().await;
            }
            sleep(Duration::from_millis(900)).await;
            Ok(())
        };
        let sent = client.send_with_retries(alice(), || None, attempt).await;
        assert_eq!(sent, Ok(()));
        assert_eq!(client.race(Duration::from_secs(5), attempt).await, Ok(()));
    }
}

/// Bug Z3307. Each client is near another gateway.
#[tokio::test(start_paused = true)]
async fn senders_that_know_of_a_copy_meet_at_one_gateway_from_any_region() {
    for near in 0..4 {
        let client = client();
        for (index, gateway) in client.gateways.iter().enumerate() {
            let took = Duration::from_millis(if index == near { 5 } else { 200 });
            (gateway.record).with(|health, now| health.set_distance(now, took, None));
        }
        let first = || client.send_with_retries(alice(), || None, async |it: Gateway| Ok(it.url));
        assert_eq!(first().await.unwrap(), client.gateways[near].url);
        client.note_copy(alice());
        assert_eq!(*first().await.unwrap(), *vector()[0].0);
    }
}
