//! What a subscriber proves of its feed. A payment that is on its way is not called missing (Z800).

use crate::fake::{Fake, genesis, key};
use axum::{
    Json, Router,
    body::Body,
    extract::Request,
    middleware::map_request,
    routing::{get, post},
};
use futures_util::{StreamExt as _, future::join_all, stream};
use lantern_client::{Client, Payments, gateway_rank};
use lantern_protocol::{api::PaymentEvent, *};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::{Ready, ready},
    time::Duration,
};
use tokio::{net::TcpListener, sync::watch, time::sleep};

/// A subscription that begins with a gap. `read` gives its first account's counters. It can raise the number of
/// payments, of one unit each, that the feed has shown.
async fn subscribe<F: Future<Output = Counters> + Send>(
    cursor: Option<&str>,
    read: impl Fn(watch::Sender<u64>) -> F + Clone + Send + Sync + 'static,
) -> Payments {
    follow(&[serve(feed_router(0, read)).await], cursor)
}

fn follow(urls: &[String], cursor: Option<&str>) -> Payments {
    let client = Client::new(Fake::new().network, urls).unwrap();
    let accounts = [8, 9].map(|it| key(it).address());
    (client.payments_to_many(&accounts, cursor.map(Into::into))).unwrap()
}

async fn listen() -> (String, TcpListener) {
    let listener = TcpListener::bind("127.43.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (url, listener)
}

pub async fn serve(router: Router) -> String {
    let (url, listener) = listen().await;
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// Such a gateway, whose feed shows so many payments at `first`, or else a gap.
fn feed_router<F: Future<Output = Counters> + Send>(
    first: u64,
    read: impl Fn(watch::Sender<u64>) -> F + Clone + Send + Sync + 'static,
) -> Router {
    feed_router_of(Fake::new(), first, read)
}

fn feed_router_of<F: Future<Output = Counters> + Send>(
    fake: Fake,
    first: u64,
    read: impl Fn(watch::Sender<u64>) -> F + Clone + Send + Sync + 'static,
) -> Router {
    let (network, accounts) = (fake.network.clone(), [8, 9].map(|it| key(it).address()));
    let (shown, changes) = watch::channel(0);

    let signers = network;
    let answer = move |Json(query): Json<ManyQuery>| async move {
        let paid = read(shown).await;
        let of = |it: &Address| [Counters::default(), paid][usize::from(*it == accounts[0])];
        let counters = Vec::from_iter(query.accounts.iter().map(of));
        let queries = query.queries();
        let root = Read::new(queries).tree(&counters).root();
        let witness = |id: u8| {
            let signed = Signed::new(
                &signers,
                id.into(),
                &key(id),
                ReadResult {
                    leaves: 2,
                    root,
                    committee: 0,
                },
            );
            (id.into(), counters.clone(), Vec::new(), signed.signature)
        };
        Json(ManyProof::new(0, 0, 2, (0..3).map(witness)))
    };

    let event = move |count: u64| {
        let payment = |sequence| Transfer {
            sender: fake.sender,
            sequence,
            recipient: accounts[0],
            amount: 1,
            reference: Reference::default(),
        };
        let event = PaymentEvent {
            bundles: (0..count).map(|it| fake.bundle(payment(it))).collect(),
            cursor: "Honest".into(),
            gap: count == 0,
        };
        let json = serde_json::to_string(&event).unwrap();
        Ok::<_, Infallible>(format!("data: {json}\n\n"))
    };
    let feed = move || async move {
        let later = stream::unfold(changes, |mut changes| async move {
            changes.changed().await.ok()?;
            let count = *changes.borrow();
            Some((count, changes))
        });
        // A lead that fell silent would move on, and so reach every gateway in the end.
        let comments = stream::repeat(()).then(async |()| {
            sleep(Duration::from_secs(1)).await;
            Ok(":\n\n".to_owned())
        });
        let events = stream::iter([first]).chain(later).map(event);
        Body::from_stream(stream::select(events, comments))
    };

    Router::new()
        .route("/v1/reads/many", post(answer))
        .route("/v1/payments", post(feed))
}

/// What a subscriber is said to lack after a gap.
async fn missing(payments: Payments) -> u128 {
    let mut payments = payments.holding(0, []);
    loop {
        let paid = payments.try_next().await.unwrap();
        if paid.gap {
            return paid.missing;
        }
    }
}

#[tokio::test]
async fn a_busy_list_whose_feed_is_one_payment_behind_misses_nothing() {
    let reads = watch::Sender::new(0u64);
    let read = move |shown: watch::Sender<u64>| {
        let paid = *reads.borrow();
        reads.send_replace(paid + 1);
        if paid > 1 {
            shown.send_replace(paid - 1);
        }
        std::future::ready(Counters {
            credited: paid.into(),
            undecided: paid == 0,
            ..Counters::default()
        })
    };
    assert_eq!(missing(subscribe(None, read).await).await, 0);
}

#[tokio::test]
async fn a_slow_read_leaves_the_feed_its_time() {
    let read = |shown: watch::Sender<u64>| async move {
        sleep(Duration::from_millis(4_500)).await;
        tokio::spawn(async move {
            sleep(Duration::from_millis(700)).await;
            shown.send_replace(1);
        });
        Counters {
            credited: 1,
            ..Counters::default()
        }
    };
    assert_eq!(missing(subscribe(None, read).await).await, 0);
}

/// Bug Z2120. The rest of a backlog is read only once the subscriber has stored its beginning.
#[tokio::test]
async fn a_slow_subscriber_is_told_only_of_what_its_feed_never_shows() {
    let lacks = async |credited| {
        let (sender, mut feeds) = tokio::sync::mpsc::unbounded_channel();
        let read = move |shown| {
            _ = sender.send(shown);
            std::future::ready(Counters {
                credited,
                ..Counters::default()
            })
        };
        let mut payments = subscribe(None, read).await.holding(0, []);
        let mut verdict = async || loop {
            let paid = payments.try_next().await.unwrap();
            if paid.gap {
                return paid.missing;
            }
        };
        // A second read shows that the first has been counted.
        let second_read = async { feeds.recv().await.and(feeds.recv().await).unwrap() };
        let shown = tokio::select! {
            shown = second_read => shown,
            _ = verdict() => return None,
        };
        sleep(Duration::from_secs(6)).await;
        shown.send_replace(2);
        Some(verdict().await)
    };
    // A stalled machine may use up the check's time before any read.
    let lacks = async |credited| loop {
        if let Some(missing) = lacks(credited).await {
            return missing;
        }
    };
    assert_eq!(tokio::join!(lacks(2), lacks(3)), (0, 1));
}

/// Bug F15.
#[tokio::test]
async fn a_gap_is_first_checked_from_the_oldest_cursor_as_from_none() {
    for (cursor, is_passed_on) in [(None, false), (Some("oldest"), false), (Some("7"), true)] {
        let mut payments = subscribe(cursor, async |_| Counters::default()).await;
        assert_eq!(payments.try_next().await.unwrap().gap, is_passed_on);
    }
}

/// Bug W32.
#[tokio::test]
async fn a_subscriber_whose_witness_has_no_place_is_told_of_a_gap() {
    let hiding = Router::new().fallback(async || {
        let hello = stream::iter([Ok::<_, Infallible>(": hello\n\n")]);
        Body::from_stream(hello.chain(stream::pending()))
    });
    let full = Router::new().fallback(async || {
        let problem = r#"{"code": "overloaded", "status": 429, "title": "", "detail": "", "next": "", "retry": true}"#;
        (axum::http::StatusCode::TOO_MANY_REQUESTS, problem)
    });
    let mut urls = Vec::new();
    for router in [hiding, full] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let client = Client::new(Fake::new().network, &urls).unwrap();
    let mut payments = client.payments(key(8).address(), None);
    let gap = async { while !payments.next().await.gap {} };
    (tokio::time::timeout(Duration::from_secs(60), gap).await).expect("it relies on its lead");
}

fn credited(credited: u128) -> impl Fn(watch::Sender<u64>) -> Ready<Counters> + Clone {
    move |_| {
        ready(Counters {
            credited,
            ..Counters::default()
        })
    }
}

/// Bug U17. The gateway's gap may hide a payment that is smaller than the excess.
#[tokio::test]
async fn a_sum_that_is_too_large_disproves_no_gap() {
    let mut payments = subscribe(None, credited(3)).await.holding(7, []);
    loop {
        let paid = payments.try_next().await.unwrap();
        assert!(paid.gap || paid.cursor == "oldest", "the gap was dropped");
        if paid.gap {
            break;
        }
    }
}

/// Bug U17. The figure was copied from a read, which counted the very payment that is missing.
#[tokio::test]
async fn an_opening_balance_disproves_a_gap_only_once_the_genesis_bears_it_out() {
    let is_told = async |given: u64, has_indexer: bool, trusts: bool| {
        let mut blobs = BTreeMap::new();
        let mut keep = |name: Digest, blob: &[u8]| _ = blobs.insert(name, blob.to_vec());
        let mut state = ChunkWriter::new(1);
        let address = key(8).address();
        let account = Account {
            address,
            next: 0,
            balance: given,
            debited: 0,
        };
        state.push(&account, &mut keep);
        let state = state.finish(&mut keep);
        let manifest: Manifest = decode(&blobs[&state.manifest]).unwrap();
        let opening = history::Opening {
            balance: given,
            chunk: hex::encode(&blobs[&manifest[0]]),
            manifest,
        };
        let indexer = Router::new()
            .route(
                &format!("/v1/accounts/{address}/opening"),
                get(Json(opening)),
            )
            .fallback(Json(history::Opening::default()));
        let indexers = Vec::from_iter(has_indexer.then_some(serve(indexer).await));

        let mut fake = Fake::new();
        fake.network = Network::new(Genesis { state, ..genesis() }).unwrap();
        let gateway = serve(feed_router_of(fake.clone(), 0, credited(7))).await;
        let client = Client::new(fake.network, &[gateway]).unwrap();
        let client = client.with_indexers(&indexers).unwrap();
        let payments = client.payments_to_many(&[8, 9].map(|it| key(it).address()), None);
        let mut payments = payments.unwrap().holding(7, []);
        if trusts {
            payments = payments.trusting_opening();
        }
        // The cursor passes the gap only with the verdict on it.
        loop {
            let paid = payments.try_next().await.unwrap();
            if paid.gap || paid.cursor != "oldest" {
                return paid.gap;
            }
        }
    };
    let told = tokio::join!(
        is_told(4, true, false),
        is_told(4, false, false),
        is_told(7, true, false),
        is_told(7, false, true),
    );
    assert_eq!(told, (true, true, false, false));
}

#[tokio::test]
async fn a_subscriber_follows_two_of_five_gateways_unless_it_cannot_prove_that_it_lacks_nothing() {
    let followed = async |cursor, expected| {
        let opened = watch::Sender::new(BTreeSet::new());
        let mut urls = Vec::new();
        for index in 0..5 {
            let opened = opened.clone();
            let note = move |request: Request| {
                if request.uri().path() == "/v1/payments" {
                    opened.send_modify(|all| _ = all.insert(index));
                }
                ready(request)
            };
            urls.push(serve(feed_router(1, credited(1)).layer(map_request(note))).await);
        }
        let mut payments = follow(&urls, cursor);
        let mut seen = opened.subscribe();
        // Any more would have been opened together with the last of those.
        let enough = async {
            drop(seen.wait_for(|all| all.len() >= expected).await);
            sleep(Duration::from_secs(1)).await;
        };
        tokio::select! {
            () = enough => opened.borrow().len(),
            () = async { loop { payments.next().await; } } => unreachable!(),
        }
    };
    let counts = tokio::join!(followed(None, 2), followed(Some("7"), 5));
    assert_eq!(counts, (2, 5));
}

#[tokio::test]
async fn a_payment_that_the_few_hide_comes_from_another_gateway() {
    // The honest gateway ranks last.
    let mut gateways = join_all([(); 4].map(|()| listen())).await;
    let account = key(8).address().min(key(9).address());
    gateways.sort_by_key(|(url, _)| gateway_rank(account, url));
    let mut urls = Vec::new();
    for ((url, listener), shown) in gateways.into_iter().zip([1, 1, 1, 2]) {
        tokio::spawn(axum::serve(listener, feed_router(shown, credited(2))).into_future());
        urls.push(url);
    }
    let mut payments = follow(&urls, None);
    let hidden = async { while !(payments.next().await.transfers()).any(|it| it.sequence == 1) {} };
    (tokio::time::timeout(Duration::from_secs(120), hidden).await).expect("it stayed hidden");
}

/// Bug Z3201.
#[tokio::test]
async fn a_list_that_no_gateway_has_room_for_is_refused_and_one_with_room_is_enough() {
    let full = Router::new().fallback(async || {
        let problem = r#"{"code": "too_large", "status": 413, "title": "", "detail": "", "next": "", "retry": false}"#;
        (axum::http::StatusCode::PAYLOAD_TOO_LARGE, problem)
    });
    let mut urls = vec![serve(full.clone()).await, serve(full).await];
    let refusal = follow(&urls, None).next_or_refusal().await.unwrap_err();
    assert_eq!(refusal.code(), "too_large");
    assert!(follow(&urls, None).next().await.gap);

    urls.push(serve(feed_router(1, credited(1))).await);
    let paid = follow(&urls, None).next_or_refusal().await.unwrap();
    assert_eq!(paid.transfers().count(), 1);
}

/// Bug Z5207.
#[tokio::test]
async fn a_gap_that_only_a_witness_admits_is_reported() {
    let urls = join_all([1, 0].map(|shown| serve(feed_router(shown, credited(2))))).await;
    let (told, untold) = (
        follow(&urls, Some("7")).holding(0, []),
        follow(&urls, Some("7")),
    );
    let gap = async |mut payments: Payments| while !payments.next().await.gap {};
    let both = join_all([told, untold].map(gap));
    (tokio::time::timeout(Duration::from_secs(120), both).await).expect("the gap was dropped");
}
