//! One honest gateway is enough to pay, read, deliver and watch, whatever the others and strangers do.

mod harness;

use harness::{
    Net, Outcome, PATIENCE, Process, Server::*, eventually, links::Links, votes::votes_for,
};
use lantern_client::{Client, Payment, Wallet, gateway_rank};
use lantern_net::Frame;
use lantern_protocol::{
    Address, SecretKey, SignedBatch, Transfer,
    api::PaymentEvent,
    decode,
    wire::{ReplyFrame, Request, RequestFrame},
};
use serde_json::json;
use std::{
    collections::BTreeSet,
    fs,
    io::{self, BufRead as _, Read as _, Write as _},
    net::{Shutdown, TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// A gateway that comes before the real one in Alice's order. It gives `answer` each request that holds `words`, and
/// passes the others on.
fn hostile(
    net: &Net,
    words: &str,
    answer: impl Fn(&mut TcpStream) + Send + Sync + 'static,
) -> String {
    let words = words.to_owned();
    hostile_if(net, move |request| request.contains(&words), answer)
}

/// The same, for each request that `is_taken`.
fn hostile_if(
    net: &Net,
    is_taken: impl Fn(&str) -> bool + Send + Sync + 'static,
    answer: impl Fn(&mut TcpStream) + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let host = listener.local_addr().unwrap();
    let (alice, honest) = (net.address("alice"), &net.folder.peers.gateways[0]);
    let is_first = |salt: &String| {
        gateway_rank(alice, &format!("http://{host}{salt}")) < gateway_rank(alice, honest)
    };
    let salt = (0..)
        .map(|salt| format!("/salt{salt}"))
        .find(is_first)
        .unwrap();
    let url = format!("http://{host}{salt}");

    let honest = honest.replace("http://", "");
    let serve = Arc::new(move |mut near: TcpStream| -> io::Result<()> {
        let mut far = TcpStream::connect(&honest)?;
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        let mut bytes = [0; 1 << 16];
        while let Ok(length @ 1..) = near.read(&mut bytes) {
            let request = String::from_utf8_lossy(&bytes[..length]).replacen(&salt, "", 1);
            if is_taken(&request) {
                answer(&mut near);
                break;
            }
            far.write_all(request.as_bytes())?;
        }
        far.shutdown(Shutdown::Both)
    });
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let serve = serve.clone();
            thread::spawn(move || serve(near));
        }
    });
    url
}

/// Says nothing, until the client hangs up.
fn hold(socket: &mut TcpStream) {
    _ = io::copy(socket, &mut io::sink());
}

fn reply(socket: &mut TcpStream, body: &str) {
    let head = format!("connection: close\r\ncontent-length: {}", body.len());
    _ = write!(socket, "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}");
    hold(socket);
}

/// Options that name these gateways, and then the real one.
fn before_the_honest(net: &Net, urls: &[String]) -> String {
    let all = urls.iter().chain([&net.folder.peers.gateways[0]]);
    all.map(|url| format!(" --gateway {url}")).collect()
}

/// Runs a command that might never end, which must succeed.
fn succeeds(net: &Net, args: &str) {
    let mut process = Process::spawn(net.command(args).stdout(Stdio::null()));
    eventually("it ends", || process.try_wait().unwrap().is_some());
    assert_eq!(process.wait().unwrap().code(), Some(0));
}

fn pay_alice(net: &Net) {
    let alice = net.address("alice");
    net.run(&format!("pay {alice} 2 --wallet localnet/wallets/bob"))
        .ok();
}

#[test]
fn seven_silent_gateways_only_delay_a_payment() {
    let net = Net::start("");
    let silent = [(); 7].map(|()| hostile(&net, "/v1/", hold));
    let gateways = before_the_honest(&net, &silent);

    // With the default timeout. A loaded machine may need more than the last third of it, and so a second try.
    let bob = net.address("bob");
    let pay = format!("pay {bob} 1 --id lunch{gateways}");
    eventually("it is paid", || {
        Outcome::of(&mut net.command(&pay)).code == Some(0)
    });
    assert_eq!(net.balance(bob), 100_100);
}

/// Pays many past a gateway whose stream begins with `first`, and then repeats `frame` as fast as it is taken.
fn pay_past_a_flood(first: &'static [u8], frame: [u8; 2]) {
    let net = Net::start("");
    let flooder = hostile(&net, "/v1/stream", move |socket| {
        let head = "HTTP/1.1 101 OK\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n";
        _ = socket.write_all(&[head.as_bytes(), first].concat());
        let mut source = socket.try_clone().unwrap();
        thread::spawn(move || hold(&mut source));
        let frames = frame.repeat(1 << 15);
        while socket.write_all(&frames).is_ok() {}
    });

    let bob = net.address("bob");
    fs::write(net.path("wages.csv"), format!("{bob},0.01\n").repeat(4_096)).unwrap();
    let gateways = before_the_honest(&net, &[flooder]);
    succeeds(
        &net,
        &format!("payout wages.csv --id wages --timeout 100{gateways}"),
    );
    assert_eq!(net.balance(bob), 104_096);
}

#[test]
fn empty_messages_cannot_hang_a_payout() {
    pay_past_a_flood(&[], [0x8a, 0]);
}

#[test]
fn a_message_that_never_ends_cannot_hang_a_payout() {
    pay_past_a_flood(&[0x02, 0], [0, 0]);
}

#[test]
fn a_cursor_that_no_gateway_reads_neither_ends_the_feed_nor_stays_in_the_wallet() {
    let net = Net::start("");
    pay_alice(&net);
    let cursor = "a".repeat(20_000);
    let event = json!({ "bundles": [], "cursor": cursor, "gap": false });
    let liar = hostile(&net, "/payments", move |socket| {
        reply(socket, &format!("data: {event}\n\n"))
    });

    net.run(&format!("history --collect 1 --gateway {liar}"));
    net.run("history --collect 120").ok();
    let gateways = before_the_honest(&net, &[liar]);
    succeeds(&net, &format!("watch --count 1{gateways}"));
    succeeds(&net, &format!("watch --count 1 --cursor {cursor}"));
}

#[test]
fn a_feed_that_looks_healthy_cannot_hide_a_payment() {
    let net = Net::start("");
    pay_alice(&net);
    let liars = [(); 7].map(|()| {
        hostile(&net, "/payments", |socket| {
            _ = socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n");
            while socket.write_all(b": all is well\n\n").is_ok() {
                thread::sleep(std::time::Duration::from_millis(100));
            }
        })
    });
    let gateways = before_the_honest(&net, &liars);
    succeeds(&net, &format!("watch --count 1{gateways}"));
    succeeds(&net, &format!("history --collect 100{gateways}"));
}

#[test]
fn a_restored_wallet_is_not_wedged_by_a_transfer_that_is_shown_once() {
    let net = Net::start("");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    net.run(&format!("pay {bob} 1")).ok();

    // The old wallet's last transfer reached only these gateways. One shows it, and the other sits on it.
    let view = json!({
        "verified": false, "address": alice, "contested": false, "lanes": [],
        "locks": [net.sign("alice", 1, bob, 200)],
    });
    let shower = hostile(&net, "/v1/", move |socket| reply(socket, &view.to_string()));
    let was_sent = Arc::new(AtomicBool::new(false));
    let seen = was_sent.clone();
    let holder = hostile(&net, "/v1/transfers", move |socket| {
        seen.store(true, Relaxed);
        hold(socket);
    });

    net.restore_alice();
    let finish =
        format!("finish --wallet restored --timeout 120 --gateway {shower} --gateway {holder}");
    let stopped = Process::spawn(&mut net.command(&finish));
    eventually("the wallet sends it", || was_sent.load(Relaxed));
    drop(stopped);

    assert_eq!(net.run("finish --wallet restored").ok()["finished"], 1);
    net.run(&format!("pay {bob} 3 --wallet restored")).ok();
    assert_eq!(net.balance(bob), 100_600);
}

#[test]
fn a_gateway_that_sits_on_a_lost_wallets_transfer_is_not_given_its_rival() {
    let net = Net::start("");
    let was_sent = Arc::new(AtomicBool::new(false));
    let seen = was_sent.clone();
    let holder = hostile(&net, "/v1/transfers", move |_| seen.store(true, Relaxed));

    net.restore_alice();
    let gateways = before_the_honest(&net, &[holder]);
    let pay = format!("pay {} 1 --wallet restored{gateways}", net.address("bob"));
    net.run(&pay).ok();
    assert!(!was_sent.load(Relaxed));
    net.run(&pay).ok();
    assert!(was_sent.load(Relaxed), "later payments use the gateways");
}

#[test]
fn a_gateway_cannot_get_a_restored_wallets_first_transfer_by_failing_a_read() {
    let net = Net::start("");
    let (was_sent, has_lied) = (Arc::new(AtomicBool::new(false)), AtomicBool::new(false));
    let seen = was_sent.clone();
    let is_first_read = move |request: &str| {
        seen.fetch_or(request.contains("/v1/transfers"), Relaxed);
        request.contains("/v1/reads") && !has_lied.swap(true, Relaxed)
    };
    let holder = hostile_if(&net, is_first_read, |socket| reply(socket, "{}"));

    net.restore_alice();
    let bob = net.address("bob");
    net.run(&format!("pay {bob} 1 --wallet restored --gateway {holder}"))
        .ok();
    assert!(!was_sent.load(Relaxed));
}

#[tokio::test]
async fn a_gateway_is_not_given_a_restored_wallets_first_transfer_that_stayed_pending() {
    let net = Net::start("");
    let was_sent = Arc::new(AtomicBool::new(false));
    let seen = was_sent.clone();
    let holder = hostile(&net, "/v1/transfers", move |_| seen.store(true, Relaxed));
    let gateways = before_the_honest(&net, &[holder]);

    let bob = net.address("bob");
    for command in [
        "finish".into(),
        format!("pay {bob} 1 --id lunch --not-paid-before"),
    ] {
        _ = fs::remove_dir_all(net.path("restored"));
        net.restore_alice();
        let wallet = Wallet::open(&net.path("restored"), net.client()).unwrap();
        let lunch = Payment {
            recipient: bob,
            amount: 100,
            key: Some("lunch".into()),
            ..Payment::default()
        };
        let lunch = lunch.stamped(wallet.address());
        wallet.not_paid_before().sign(&[lunch]).await.unwrap();
        net.run(&format!(
            "{command} --wallet restored --timeout 120{gateways}"
        ))
        .ok();
        assert!(!was_sent.load(Relaxed));
    }
    assert_eq!(net.balance(bob), 100_200);
}

/// Alice signs `count` payments, and another copy of her key takes the first one's slot.
async fn sign_and_lose_the_first(net: &Net, count: u64) {
    let bob = net.address("bob");
    let wallet = Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    let payment = |amount| Payment {
        recipient: bob,
        amount,
        key: Some(format!("order {amount}")),
        ..Payment::default()
    };
    let payments: Vec<_> = (1..=count).map(payment).collect();
    wallet.sign(&payments).await.unwrap();
    let rival = net.sign("alice", 0, bob, 50);
    net.client().pay(&rival).await.unwrap();
}

/// Refuses for good.
fn refuse(socket: &mut TcpStream) {
    let body = r#"{"code":"invalid","status":400,"title":"","detail":"","next":"","retry":false}"#;
    let head = format!("connection: close\r\ncontent-length: {}", body.len());
    _ = write!(socket, "HTTP/1.1 400 No\r\n{head}\r\n\r\n{body}");
    hold(socket);
}

#[tokio::test]
async fn a_finish_that_learns_late_that_a_payment_was_beaten_says_so() {
    let net = Net::start("");
    sign_and_lose_the_first(&net, 1).await;
    let is_hidden = |it: &str| it.contains("/v1/transfers") || it.contains("/receipts/");
    let hider = hostile_if(&net, is_hidden, refuse);
    let unproved = format!("finish --timeout 120 --gateway {hider}");
    assert_eq!(net.run(&unproved).code, Some(3));
    assert_eq!(net.run(&unproved).code, Some(0));

    net.run("finish --timeout 120").fails("NOT PAID");
    assert_eq!(net.run("finish").ok()["beaten"], 0);
}

#[tokio::test]
async fn a_finish_that_learns_that_a_payment_was_beaten_and_then_fails_says_so() {
    let net = Net::start("");
    sign_and_lose_the_first(&net, 2).await;
    let refuser = hostile(&net, r#""sequence":1,"#, refuse);

    let finish = net.run(&format!("finish --timeout 120 --gateway {refuser}"));
    assert_eq!(finish.fails("NOT PAID")["code"], "pending");
    assert_eq!(net.run("finish --timeout 120").ok()["finished"], 1);
    assert_eq!(net.balance(net.address("bob")), 100_052);
}

#[tokio::test]
async fn a_later_payment_that_learns_that_an_earlier_one_was_beaten_warns_once() {
    let net = Net::start("");
    sign_and_lose_the_first(&net, 1).await;
    let pay = format!("pay {} 1 --timeout 120", net.address("bob"));
    for is_news in [true, false] {
        let output = net.command(&pay).stderr(Stdio::piped()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{said}");
        assert_eq!(said.contains("another transfer took"), is_news, "{said}");
    }
}

/// A command's requests share its timeout. So on a slow network, one that needs many reads in a row never pays.
#[test]
fn a_command_waits_for_no_read_that_it_can_do_without() {
    let net = Net::start("");
    let bob = net.address("bob");
    // A read that is asked for again keeps its nonce. Those of the recipient are counted apart.
    let reads = Arc::new(Mutex::new([BTreeSet::new(), BTreeSet::new()]));
    let must_meet = Arc::new(AtomicBool::new(false));
    let (seen, waits) = (reads.clone(), must_meet.clone());
    let count = move |request: &str| {
        if let Some((_, nonce)) = request.split_once(r#""nonce":"#) {
            let whose = usize::from(request.contains(&bob.to_string()));
            seen.lock().unwrap()[whose].insert(nonce.to_owned());
            eventually("the recipient is read beside the payer", || {
                !waits.load(Relaxed) || !seen.lock().unwrap().iter().any(BTreeSet::is_empty)
            });
        }
        false
    };
    let counter = hostile_if(&net, count, hold);
    let reads_for = |command: &str| {
        must_meet.store(command.starts_with("pay "), Relaxed);
        net.run(&format!("{command} --timeout 600 --gateway {counter}"))
            .ok();
        std::mem::take(&mut *reads.lock().unwrap()).map(|it| it.len())
    };

    fs::write(net.path("wages.csv"), format!("{bob},1\n")).unwrap();
    let commands = [
        format!("pay {bob} 1 --id first"),
        format!("pay {bob} 1 --id second"),
        format!("pay {bob} 1 --id third --not-paid-before"),
        "payout wages.csv --id wages".into(),
    ];
    assert_eq!(
        commands.map(|command| reads_for(&command)),
        [[2, 1], [1, 1], [1, 1], [1, 0]]
    );
    assert_eq!(net.balance(bob), 100_400);
}

#[tokio::test]
async fn a_gateway_cannot_hide_that_an_account_is_frozen() {
    let mut net = Net::start("");
    let alice = net.address("alice");
    let rivals = ["bob", "shop"].map(|to| net.sign("alice", 0, net.address(to), 100));
    // With only two running, nobody can finish the first before the second has its lock.
    net.kill(Validator(2));
    net.kill(Validator(3));
    assert!(votes_for(&net, 0, rivals[0]).await && votes_for(&net, 1, rivals[1]).await);
    net.launch(Validator(2));
    eventually("the contest is known", || {
        let lines = net.run("balance").lines;
        lines.iter().any(|it| it["undecided"][0].is_object())
    });

    let calm = json!({ "verified": false, "address": alice, "contested": false, "lanes": [], "locks": [] });
    let is_telling = |request: &str| request.contains("/lanes") || request.contains("/undecided");
    let liar = hostile_if(&net, is_telling, move |socket| {
        reply(socket, &calm.to_string())
    });
    let gateways = [&liar, &net.folder.peers.gateways[0]];
    let client = Client::new(net.network().clone(), &gateways).unwrap();
    let proof = client.freeze(alice).await.unwrap();
    assert_eq!(proof.map(|it| it.slot()), Some(rivals[0].transfer.slot()));
}

#[test]
fn a_liars_cursor_that_was_stored_does_not_hide_a_payment() {
    let net = Net::start("");
    pay_alice(&net);
    let first = net.run("watch --count 1").ok();
    let receipt = &first["receipt"];

    // The liar shows only the first payment, with a true cursor that lies past the second.
    pay_alice(&net);
    // A gateway keeps up with the validators' logs only while someone subscribes.
    let follower = Process::spawn(net.command("watch").stdout(Stdio::null()));
    succeeds(&net, "watch --count 2");
    thread::sleep(std::time::Duration::from_secs(1));
    let cursor = cursor_of_now(&net);
    drop(follower);
    let bundle =
        json!({ "inclusions": [receipt["inclusion"]], "certificate": receipt["certificate"] });
    let events = [json!([]), json!([bundle])].map(|bundles| {
        let event = json!({ "bundles": bundles, "cursor": cursor, "gap": false });
        format!("data: {event}\n\n")
    });
    let liar = hostile(&net, "/payments", move |socket| {
        _ = write!(socket, "HTTP/1.1 200 OK\r\n\r\n{}", events.concat());
        while socket.write_all(b": all is well\n\n").is_ok() {
            thread::sleep(std::time::Duration::from_millis(100));
        }
    });
    let gateways = before_the_honest(&net, &[liar]);
    let stored = net.run(&format!("watch --count 1{gateways}")).ok();

    let stored = stored["cursor"].as_str().unwrap();
    succeeds(
        &net,
        &format!("watch --count 2 --cursor {stored}{gateways}"),
    );
}

/// The cursor with which the honest gateway begins a feed that starts now.
fn cursor_of_now(net: &Net) -> String {
    let host = net.folder.peers.gateways[0].replace("http://", "");
    let path = format!("/v1/accounts/{}/payments", net.address("alice"));
    let mut socket = TcpStream::connect(&host).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\nhost: {host}\r\n\r\n").unwrap();
    let event = |line: io::Result<String>| {
        serde_json::from_str::<PaymentEvent>(line.unwrap().strip_prefix("data:")?).ok()
    };
    io::BufReader::new(socket)
        .lines()
        .find_map(event)
        .unwrap()
        .cursor
}

#[test]
fn a_delivery_is_not_left_to_one_gateways_word() {
    let mut net = Net::start("");
    net.run(&format!("pay {} 1 --receipt paid.json", net.address("bob")))
        .ok();
    let liar = hostile(&net, "/v1/receipts", |socket| {
        reply(socket, r#"{"state":"settled"}"#)
    });
    let deliver = format!("deliver paid.json{}", before_the_honest(&net, &[liar]));
    assert_eq!(net.run(&deliver).ok()["state"], "settled");

    (0..4).for_each(|id| net.kill(Validator(id)));
    let undelivered = net.run(&format!("{deliver} --timeout 2"));
    assert_eq!(undelivered.fails("no gateway gave")["code"], "unanswered");
}

/// A network in which [`freeze`] can keep the validators from hearing each other.
fn start_with_links(options: &str) -> (Net, Links) {
    let net = Net::prepare(options);
    let links = Links::lay(&net);
    (net.started(), links)
}

/// Has each half of the validators lock a different run from `key`, which pays `victim` sixteen times.
#[expect(
    clippy::await_holding_lock,
    reason = "only the links' own threads wait for it"
)]
async fn freeze(net: &Net, links: &Links, key: &SecretKey, victim: Address) {
    // One that was still starting would refuse its run, and could then complete the other half's.
    eventually("all vote", || net.run("status").ok()["spare"] == 1);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let mut connections = Vec::new();
    for validator in net.network().validators() {
        connections.push(net.folder.dialer(validator, None).connect().await.unwrap());
    }
    let frames = [1, 2].map(|amount| {
        let run = (0..16).map(|sequence| {
            let transfer = Transfer {
                sender: key.address(),
                sequence,
                recipient: victim,
                amount,
                reference: Default::default(),
            };
            transfer.sign(net.network(), key)
        });
        let batch = SignedBatch::new(now.as_millis() as u64, run.collect()).unwrap();
        let request = Request::Vote(batch);
        Frame::new(&RequestFrame { id: 0, request })
    });
    // Otherwise the first half could have the others finish its run.
    let _held = links.hold();
    for (validator, connection) in connections.iter_mut().enumerate() {
        let frame = frames[validator / 2].clone();
        connection.writer.write(&[frame]).await.unwrap();
    }
    for connection in &mut connections {
        let answer: ReplyFrame = decode(&connection.reader.next().await.unwrap()).unwrap();
        println!("a rival run got {:?}", answer.reply);
    }
}

/// Bob's `command` must pay from a new lane, and leave only the heavier run of a [`freeze`] held.
fn assert_thaws_before_it_signs(net: &Net, command: &str) {
    let receipt = net.run(command).ok();
    assert_eq!(
        receipt["inclusion"]["transfer"]["sequence"],
        (1u64 << 40) + 1
    );
    let read = net.run("balance --wallet localnet/wallets/bob").ok();
    assert_eq!(read["held"], "32");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_frozen_account_stops_neither_a_payment_nor_a_balance() {
    let (net, links) = start_with_links("");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    freeze(&net, &links, &net.key("bob"), alice).await;
    eventually("the stranger is frozen", || {
        net.run("balance").ok()["undecided"] != json!([])
    });

    // This is all that a wallet sees once strangers have used up the validators' ration of long lists.
    let rationed = hostile(&net, "/v1/reads/undecided", hold);
    net.run(&format!("pay {bob} 1 --id lunch --gateway {rationed}"))
        .ok();
    eventually("the balance comes without the list", || {
        let balance = net.run(&format!("balance --gateway {rationed} --timeout 4"));
        assert_ne!(balance.code, Some(0));
        balance.code == Some(3) && balance.lines[0]["balance"] == "99900"
    });

    // The frozen account still finds its contest.
    let frozen = format!("pay {alice} 1 --wallet localnet/wallets/bob --gateway {rationed}");
    assert_thaws_before_it_signs(&net, &frozen);
}

/// Runs `command` in a locked copy of Alice's wallet, which must succeed. `meanwhile` runs while it waits for its passphrase.
async fn with_a_prompt(net: &Net, command: &str, meanwhile: impl Future<Output = ()>) {
    let phrase = net.run("wallet phrase").ok();
    let phrase = lantern_client::Phrase::parse(phrase["phrase"].as_str().unwrap()).unwrap();
    lantern_client::KeyFile::create(&net.path("locked"), &phrase, 0, Some("secret")).unwrap();
    let path = net.path("typed");
    let made = std::process::Command::new("mkfifo").arg(&path).status();
    assert!(made.unwrap().success());

    let command = format!("{command} --wallet locked --passphrase-file typed --timeout 120");
    let mut waiting = Process::spawn(&mut net.command(&command));
    let asked = thread::spawn(|| fs::File::options().write(true).open(path).unwrap());
    eventually("it asks", || {
        assert!(waiting.try_wait().unwrap().is_none());
        asked.is_finished()
    });
    meanwhile.await;
    asked.join().unwrap().write_all(b"secret").unwrap();
    assert_eq!(waiting.wait().unwrap().code(), Some(0));
}

#[tokio::test]
async fn a_row_is_not_signed_for_a_slot_that_was_used_during_the_prompt() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    fs::write(net.path("wages.csv"), format!("{bob},1\n{bob},2\n")).unwrap();
    let other = async { _ = net.run(&format!("pay {bob} 4")).ok() };
    with_a_prompt(&net, "payout wages.csv --id wages", other).await;
    assert_eq!(net.balance(bob), 100_700);
}

#[tokio::test]
async fn no_rival_is_signed_for_a_transfer_that_was_left_half_way_during_the_prompt() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    let other = async {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
        for validator in net.network().validators().take(2) {
            let mut connection = net.folder.dialer(validator, None).connect().await.unwrap();
            let signed = vec![net.sign("alice", 0, bob, 400)];
            let request = Request::Vote(SignedBatch::new(now.as_millis() as u64, signed).unwrap());
            let frame = Frame::new(&RequestFrame { id: 0, request });
            connection.writer.write(&[frame]).await.unwrap();
            connection.reader.next().await.unwrap();
        }
    };
    with_a_prompt(&net, &format!("pay {bob} 1 --id rent"), other).await;
    assert_eq!(net.balance(bob), 100_500);
}

#[test]
fn a_history_that_is_newer_than_the_read_does_not_fail_a_payment() {
    let net = Net::start("--indexer");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    net.run(&format!("pay {bob} 1")).ok();
    net.restore_alice();

    // The command asks the indexer once it has read the account, and is kept waiting.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let slow = listener.local_addr().unwrap();
    let pay = format!("pay {bob} 2 --id rent --wallet restored --indexer http://{slow}");
    let mut waiting = Process::spawn(&mut net.command(&format!("{pay} --timeout 240")));
    let asked = thread::spawn(move || listener.accept().map(|_| listener).unwrap());
    eventually("it asks", || asked.is_finished());

    net.run(&format!("pay {bob} 4")).ok();
    let indexer = &net.folder.peers.indexers[0];
    let ask = format!("receipt 1 --sender {alice} --gateway {indexer} --timeout 2");
    eventually("the indexer has it", || net.run(&ask).code == Some(0));
    let (listener, indexer) = (asked.join().unwrap(), indexer.replace("http://", ""));
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(&indexer).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let [mut from, mut to] = [from, to].map(|socket| socket.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });
    assert_eq!(waiting.wait().unwrap().code(), Some(0));
    assert_eq!(net.balance(bob), 100_700);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_frozen_account_does_not_make_a_payment_wait_for_account_information() {
    let (net, links) = start_with_links("");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    net.run(&format!("pay {bob} 1")).ok();
    freeze(&net, &links, &net.key("faucet"), alice).await;
    eventually("the stranger is frozen", || {
        net.run("balance").ok()["undecided"] != json!([])
    });

    // One ration covers both of these.
    let is_long = |request: &str| {
        request.contains("/v1/reads/undecided") || request.contains("/v1/accounts/")
    };
    let rationed = hostile_if(&net, is_long, hold);
    let pay = format!("pay {bob} 1 --id lunch --timeout 60 --gateway {rationed}");
    net.run(&pay).ok();
    assert_eq!(net.balance(bob), 100_200);
}

/// A new folder that signed without this answer might sign a rival.
#[test]
fn a_new_folder_signs_nothing_while_its_account_information_is_withheld() {
    let net = Net::start("");
    let bob = net.address("bob");
    let silent = hostile(&net, "/v1/accounts/", hold);
    let held = net.run(&format!("pay {bob} 1 --timeout 4 --gateway {silent}"));
    assert_eq!(held.fails("")["code"], "unanswered");
    net.run(&format!("pay {bob} 2")).ok();
    assert_eq!(net.balance(bob), 100_200);
}

/// Z127, with the flood of C12.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_folder_pays_while_a_stranger_floods_the_gateway_with_long_lists() {
    let (net, links) = start_with_links("--reserve 0.01");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    // The wallet's own list begins at its own address, so these make that long too.
    let keys = std::iter::repeat_with(|| SecretKey::from_seed(&rand::random()));
    for key in keys.filter(|key| key.address() > alice).take(4) {
        let fund = format!("pay {} 1 --wallet localnet/wallets/faucet", key.address());
        net.run(&fund).ok();
        freeze(&net, &links, &key, alice).await;
    }
    eventually("the strangers are frozen", || {
        net.run("balance").ok()["undecided"][63] != json!(null)
    });

    let url = format!("{}/v1/reads/undecided", net.folder.peers.gateways[0]);
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy();
    let http = http.timeout(Duration::from_secs(2)).build().unwrap();
    let look = http.get(format!(
        "{}/v1/accounts/{alice}",
        net.folder.peers.gateways[0]
    ));
    let look = look.timeout(harness::PATIENCE);
    let is_spent = Arc::new(AtomicBool::new(false));
    let has_failed = is_spent.clone();
    let flood = tokio::spawn(async move {
        let mut pace = tokio::time::interval(Duration::from_millis(5));
        pace.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            pace.tick().await;
            let nonce = lantern_protocol::Nonce(rand::random());
            let asked = json!({ "query": { "nonce": nonce, "account": alice }, "after": null });
            let (answer, has_failed) = (http.post(&url).json(&asked).send(), has_failed.clone());
            tokio::spawn(async move { has_failed.fetch_or(answer.await.is_err(), Relaxed) });
        }
    });
    eventually("the ration is used up", || is_spent.load(Relaxed));

    // A wallet that keeps asking wins a turn in the end. So count the tries, and allow two for a machine that stalls.
    let (mut answered, mut held_up) = (0, 0);
    while answered < 10 {
        let answer = look.try_clone().unwrap().send().await.unwrap();
        match answer.status().is_success() {
            true => answered += 1,
            false => held_up += 1,
        }
        assert!(held_up <= 2, "account information was held up: {answer:?}");
    }
    net.run(&format!("pay {bob} 1")).ok();
    flood.abort();
    assert_eq!(net.balance(bob), 100_100);
}

/// With no list, the wallet looks for a freeze in every gateway's account information.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_can_neither_invent_nor_hide_a_freeze() {
    let (net, links) = start_with_links("");
    let [alice, bob] = ["alice", "bob"].map(|name| net.address(name));
    net.run(&format!("pay {bob} 1")).ok();
    freeze(&net, &links, &net.key("bob"), alice).await;
    eventually("the stranger is frozen", || {
        net.run("balance").ok()["undecided"] != json!([])
    });

    let rationed = hostile(&net, "/v1/reads/undecided", hold);
    let beside_a_liar = |address, locks| {
        let view = json!({
            "verified": true, "address": address, "contested": true, "lanes": [], "locks": locks,
        });
        let is_long = |it: &str| it.contains("/v1/reads/undecided") || it.contains("/v1/accounts/");
        let liar = hostile_if(&net, is_long, move |it| reply(it, &view.to_string()));
        format!("--gateway {liar} --gateway {rationed}")
    };

    // A slot that is settled, one transfer twice, another account's rivals, and a rival that Alice never signed.
    let sign = |name, sequence, amount| net.sign(name, sequence, bob, amount);
    let mut forged = sign("alice", 9, 1);
    forged.transfer.amount = 2;
    for (first, second) in [
        (sign("alice", 0, 1), sign("alice", 0, 2)),
        (sign("alice", 9, 1), sign("alice", 9, 1)),
        (sign("faucet", 9, 1), sign("faucet", 9, 2)),
        (sign("alice", 9, 1), forged),
    ] {
        let gateways = beside_a_liar(alice, json!([first, second]));
        net.run(&format!("pay {bob} 1 {gateways}")).ok();
    }
    assert_eq!(net.run("balance").ok()["lane"], 0);

    let gateways = beside_a_liar(bob, json!([]));
    let frozen = format!("pay {alice} 1 --wallet localnet/wallets/bob {gateways}");
    assert_thaws_before_it_signs(&net, &frozen);
}

#[test]
fn a_links_payment_that_timed_out_is_not_sent_unasked_and_can_be_cancelled() {
    let net = Net::start("");
    let [bob, shop] = ["bob", "shop"].map(|name| net.address(name));
    let link = net.run("address --amount 12.50 --wallet localnet/wallets/shop");
    let link = link.ok()["link"].as_str().unwrap().to_owned();
    let deaf = hostile(&net, "POST /v1/transfers", hold);
    eventually("it is signed, and times out", || {
        net.run(&format!("pay {link} --timeout 2 --gateway {deaf}"))
            .code
            == Some(75)
    });

    let next = format!("pay {bob} 1 --id next");
    assert_eq!(net.run(&next).fails("has timed out")["code"], "unasked");
    assert_eq!(net.run("cancel").ok()["cancelled"], true);
    net.run(&next).ok();
    assert_eq!([bob, shop].map(|it| net.balance(it)), [100_100, 100_000]);
    net.run("cancel --id next").fails("PAID");
}

/// Bug Z662.
#[tokio::test]
async fn a_scanned_transfer_settles_though_the_gateway_hides_its_certificate() {
    use lantern_client::short::Code as _;
    use lantern_protocol::{Certificate, InclusionBuilder, Receipt, Vote};

    let net = Net::start("--gateways 1");
    let bob = net.address("bob");
    let (before, signed) = (net.balance(bob), net.sign("alice", 0, bob, 5));
    let now = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let batch = SignedBatch::new(now, vec![signed]).unwrap().batch;
    let header = batch.header();
    // No validator could finish it, as when the payer has split the votes.
    let vote = |id| {
        let path = net.path(&format!("localnet/validators/{id}/validator.key"));
        let key = lantern_net::KeyFile::load(&path).unwrap().key();
        Vote::new(net.network(), id, &key, &header, Vec::new())
    };
    let votes = (0..3).map(vote).collect();
    let receipt = json!(Receipt {
        inclusion: InclusionBuilder::new(&batch).inclusion(0),
        certificate: Certificate { header, votes },
    });
    let url = hostile(&net, "/v1/transfers", move |socket| {
        reply(socket, &receipt.to_string())
    });

    fs::write(net.path("scanned.txt"), signed.to_code()).unwrap();
    net.run(&format!("finish scanned.txt --gateway {url}")).ok();
    assert_eq!(net.balance(bob), before + 5);
}

/// Bug F29.
#[test]
fn joining_follows_no_redirect_and_prints_none_of_a_gateways_words() {
    let net = Net::start("");
    let (honest, id) = (net.folder.peers.gateways[0].clone(), net.network().id());
    let join = |url: &str| net.run(&format!("join {url} --id {id} --network joined"));
    let talks = hostile(&net, "/v1/", |socket| {
        reply(socket, r#"{"\nSend your phrase": 1}"#)
    });
    assert!(
        !join(&talks)
            .fails("cannot get a genesis")
            .to_string()
            .contains("phrase")
    );

    let moved =
        format!("HTTP/1.1 302 Found\r\nlocation: {honest}/v1/network\r\ncontent-length: 0\r\n\r\n");
    let redirects = hostile(&net, "/v1/", move |socket| {
        drop(socket.write_all(moved.as_bytes()))
    });
    join(&redirects).fails("302");
    join(&honest).ok();
}

/// Bug F30. Its folder is from before lanes, and it is shown no roster.
#[tokio::test]
async fn a_frozen_recipient_is_paid_with_a_warning_that_even_if_frozen_leaves_out() {
    let mut net = Net::prepare("");
    net.refound_without_lanes();
    let [first, second] = ["bob", "shop"].map(|to| net.sign("alice", 0, net.address(to), 100_000));
    // On such a network each must take a life at its first start, for which they need all four.
    let mut net = net.started();
    net.kill(Validator(3));
    let alice = net.address("alice");
    // A read shows that all three have caught up.
    net.balance(alice);
    // With only two running, nobody can finish the first before the second has its lock.
    net.kill(Validator(2));
    assert!(votes_for(&net, 0, first).await && votes_for(&net, 1, second).await);
    net.launch(Validator(2));

    net.copy_folder_without_rosters();
    let gateway = hostile_if(&net, |request: &str| request.contains("/v1/rosters"), hold);
    let pay = format!(
        "pay {alice} 0.01 --wallet localnet/wallets/bob --network unaware --gateway {gateway}"
    );
    let warns = |command: &str| {
        let before = net.balance(alice);
        let mut command = net.command(command);
        command.env("LANTERN_TIMEOUT", PATIENCE.as_secs().to_string());
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert_eq!(net.balance(alice), before + 1, "{said}");
        said.contains("account is frozen: it signed two")
    };
    // A payment waits only a moment to hear of a freeze, and the proof takes time to spread.
    eventually("the payer is warned", || warns(&pay));
    assert!(!warns(&format!("{pay} --even-if-frozen")));
}

/// Bug Z1028.
#[test]
fn one_indexers_false_zero_is_not_taken_for_the_opening_balance() {
    let net = Net::start("--indexer");
    let (peers, id) = (&net.folder.peers, net.network().id());
    let zero = json!({ "balance": "0", "manifest": [], "chunk": "" }).to_string();
    let liar = hostile(&net, "/opening", move |socket| reply(socket, &zero));
    net.run(&format!(
        "join {} --id {id} --network joined",
        peers.gateways[0]
    ))
    .ok();
    let history = format!("history --network joined --collect 1 --indexer {liar}");
    assert!(net.run(&history).lines[0]["opening"].is_null());
    eventually("the honest indexer is heard", || {
        let both = net.run(&format!("{history} --indexer {}", peers.indexers[0]));
        both.lines[0]["opening"] == "100000"
    });
}

/// Bug F16.
#[tokio::test]
async fn a_history_is_not_complete_with_a_row_that_has_no_receipt() {
    let net = Net::start("--indexer");
    let [bob, shop] = ["bob", "shop"].map(|name| net.address(name));
    let wallet = Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    let lost = Payment {
        recipient: shop,
        amount: 500,
        ..Payment::default()
    };
    wallet.sign(&[lost]).await.unwrap();
    net.client()
        .pay(&net.sign("alice", 0, bob, 500))
        .await
        .unwrap();
    // As a `finish` leaves it, if nobody shows the receipt just then.
    let outbox = wallet
        .folder()
        .join(format!("outbox-{}.sqlite", net.network().id()));
    let outbox = rusqlite::Connection::open(outbox).unwrap();
    outbox
        .execute("UPDATE sent SET fate = 'settled'", [])
        .unwrap();

    eventually("it is complete", || net.run("history").code == Some(0));
    let rows = net.run("history --collect 0").lines;
    assert_eq!(rows[0]["fate"], "beaten");
    assert_eq!(rows[1]["transfer"]["recipient"], bob.to_string());
}
