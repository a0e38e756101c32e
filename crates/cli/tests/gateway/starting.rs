//! A gateway that starts on thin links, with damaged files, or with no validator in reach.

use crate::harness::{Net, Server};
use crate::{follow, reconfigure, settled, url};
use reqwest::{Client, redirect::Policy};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{self, AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpListener, TcpStream},
};

async fn pay(net: &Net) {
    let signed = net.sign("alice", 0, net.address("bob"), 5);
    let request = Client::new().post(url(net, 0, "/v1/transfers"));
    assert_eq!(settled(request.json(&signed)).await.status(), 200);
}

/// Carries a connection to `to`, at about 100 KB a second that way. `most` is the most that any has carried.
async fn trickle(near: TcpStream, to: String, most: Arc<AtomicUsize>) -> io::Result<()> {
    let (mut requests, mut back) = near.into_split();
    let (mut replies, mut onward) = TcpStream::connect(to).await?.into_split();
    tokio::spawn(async move { io::copy(&mut replies, &mut back).await });
    let (mut buffer, mut carried) = ([0; 2_048], 0);
    while let count @ 1.. = requests.read(&mut buffer).await? {
        carried += count;
        most.fetch_max(carried, Relaxed);
        onward.write_all(&buffer[..count]).await?;
        tokio::time::sleep(Duration::from_micros(10 * count as u64)).await;
    }
    Ok(())
}

/// Bug E4.
#[tokio::test(flavor = "multi_thread")]
async fn on_thin_links_a_payment_does_not_wait_for_all_the_padding() {
    let mut net = Net::start("");
    let path = net.path("localnet/network/peers.toml");
    let mut peers = fs::read_to_string(&path).unwrap();
    let most = Arc::new(AtomicUsize::new(0));
    for to in net.folder.peers.validators.clone() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        peers = peers.replace(
            &format!("\"{to}\""),
            &format!("\"{}\"", listener.local_addr().unwrap()),
        );
        let most = most.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(trickle(near, to.clone(), most.clone()));
            }
        });
    }
    fs::write(path, peers).unwrap();
    reconfigure(&mut net, |_| ());

    pay(&net).await;
    assert!((1..2 << 20).contains(&most.load(Relaxed)), "{most:?} bytes");
}

/// Bug Z1013.
#[tokio::test]
async fn a_damaged_file_of_evidence_is_set_aside() {
    let mut net = Net::start("");
    let folder = net.path("evidence");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("validator-1.json"), [0; 100]).unwrap();
    reconfigure(&mut net, |config| config.evidence = Some(folder.clone()));
    pay(&net).await;
    assert_eq!(
        fs::read(folder.join("validator-1.damaged")).unwrap(),
        [0; 100]
    );
}

/// Bug Z1001.
#[tokio::test]
async fn a_feed_has_status_200_only_once_it_has_begun() {
    let mut net = Net::start("");
    (0..2).for_each(|id| net.kill(Server::Validator(id)));
    reconfigure(&mut net, |_| ());
    let feed = url(
        &net,
        0,
        &format!("/v1/accounts/{}/payments", net.address("bob")),
    );
    assert_eq!(Client::new().get(&feed).send().await.unwrap().status(), 503);

    (0..2).for_each(|id| net.launch(Server::Validator(id)));
    assert_ne!(follow(Client::new().get(&feed), |_| true).await, "");
}

/// Bugs Z1890 and Z2002.
#[tokio::test(flavor = "multi_thread")]
async fn a_browsers_event_source_is_kept_waiting_until_its_feed_can_begin() {
    let mut net = Net::start("");
    (0..4).for_each(|id| net.kill(Server::Validator(id)));
    reconfigure(&mut net, |_| ());
    let feed = url(
        &net,
        0,
        &format!("/v1/accounts/{}/payments", net.address("bob")),
    );
    let feed = format!("{feed}?patient=true");
    let [browser, proxy] = [Policy::limited(20), Policy::none()].map(|policy| {
        let client = Client::builder().redirect(policy).build().unwrap();
        let request = (client.get(&feed))
            .header("accept", "text/event-stream")
            .header("cache-control", "no-cache");
        tokio::spawn(request.timeout(2 * crate::PATIENCE).send())
    });
    for _ in 0..2 {
        assert_eq!(reqwest::get(&feed).await.unwrap().status(), 503);
    }
    let answer = tokio::time::timeout(crate::PATIENCE, proxy).await;
    let answer = answer.expect("no byte came").unwrap().unwrap();
    assert_eq!(answer.status(), 307);
    assert_eq!(answer.headers()["access-control-allow-origin"], "*");
    let location = answer.headers()["location"].to_str().unwrap();
    assert_eq!(answer.url().join(location).unwrap().as_str(), feed);

    (0..4).for_each(|id| net.launch(Server::Validator(id)));
    assert_eq!(browser.await.unwrap().unwrap().status(), 200);
}

/// Bug Z1803.
#[tokio::test]
async fn rosters_are_listed_only_once_a_quorum_has_had_none_to_add() {
    let mut net = Net::start("");
    (0..2).for_each(|id| net.kill(Server::Validator(id)));
    reconfigure(&mut net, |_| ());
    let list = url(&net, 0, "/v1/rosters");
    assert_eq!(reqwest::get(&list).await.unwrap().status(), 503);

    (0..2).for_each(|id| net.launch(Server::Validator(id)));
    assert_eq!(settled(Client::new().get(&list)).await.status(), 200);
}
