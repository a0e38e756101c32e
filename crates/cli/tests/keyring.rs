//! Keyrings among real validators, with old folders, twins and an indexer that leaves things out.

mod harness;

use axum::{Router, extract::Request, http::StatusCode};
use harness::{Net, PATIENCE, Server::*, votes::votes_for};
use lantern_client::{
    Client, Deposit, Deposits, Error, Fate, KeyFile, Keyring, Payment, Phrase, Screened, Wallet,
};
use lantern_protocol::{Address, Reference, Verify as _};
use std::{
    collections::BTreeSet,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::time::timeout;

const OPTIONS: &str = "--reserve 0.10 --indexer";
const FUNDS: u64 = 1_000;

struct Exchange {
    net: Net,
    phrase: Phrase,
    bob: Address,
}

impl Exchange {
    fn start() -> Self {
        let net = Net::start(OPTIONS);
        let (phrase, bob) = (Phrase::generate(), net.address("bob"));
        Self { net, phrase, bob }
    }

    fn client(&self) -> Client {
        let indexers = &self.net.folder.peers.indexers;
        self.net.client().with_indexers(indexers).unwrap()
    }

    async fn open_with(&self, folder: &str, client: Client, count: u32) -> Keyring {
        _ = KeyFile::create(&self.net.path(folder), &self.phrase, 0, None);
        let keyring = Keyring::open(&self.net.path(folder), client, None).unwrap();
        keyring.open_accounts(count, |_| ()).await.unwrap();
        keyring
    }

    async fn open(&self, folder: &str, count: u32) -> Keyring {
        self.open_with(folder, self.client(), count).await
    }

    async fn fund(&self, accounts: std::ops::Range<u32>) {
        let alice = Wallet::open(&self.net.path("localnet/wallets/alice"), self.client());
        let payments = Vec::from_iter(accounts.map(|account| Payment {
            recipient: self.phrase.key(account).unwrap().address(),
            amount: FUNDS,
            ..Payment::default()
        }));
        alice.unwrap().pay_all(&payments, |_| ()).await.unwrap();
    }

    /// The URL of an indexer that follows the network, and says "not found" of every account.
    async fn denying_indexer(&self) -> String {
        let real = self.net.folder.peers.indexers[0].clone();
        let answer = async move |request: Request| {
            let uri = request.uri().to_string();
            let path = if uri.contains("account") {
                "/v1/nothing"
            } else {
                &uri
            };
            let http = reqwest::Client::builder().no_proxy().build().unwrap();
            match http.get(format!("{real}{path}")).send().await {
                Ok(answer) => (answer.status(), answer.bytes().await.unwrap_or_default()),
                Err(_) => (StatusCode::BAD_GATEWAY, Default::default()),
            }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        url
    }

    /// A stream from `indexers`, which it has read past a deposit to account 1, which was not yet open.
    async fn opened_late(&self, client: Client, indexers: &[String]) -> (Keyring, Deposits) {
        let client = client.with_indexers(indexers).unwrap();
        let keyring = self.open_with("keyring", client, 1).await;
        let mut deposits = keyring.deposits(None).await.unwrap();
        self.fund(1..2).await;
        self.fund(0..1).await;
        take(&mut deposits, 1).await;
        keyring.open_accounts(2, |_| ()).await.unwrap();
        (keyring, deposits)
    }

    fn to_bob(&self, id: impl ToString, amount: u64) -> Payment {
        Payment {
            recipient: self.bob,
            amount,
            key: Some(id.to_string()),
            ..Payment::default()
        }
    }

    fn bob_got(&self) -> u64 {
        self.net.balance(self.bob) - 100_000
    }

    fn copy(&self, from: &str, to: &str) {
        let paths = [from, to].map(|name| self.net.path(name));
        assert!(
            Command::new("cp")
                .arg("-r")
                .args(paths)
                .status()
                .unwrap()
                .success()
        );
    }
}

/// The next `count` deposits, and the cursor after them.
async fn take(deposits: &mut Deposits, count: usize) -> (Vec<Deposit>, String) {
    let mut all = Vec::new();
    loop {
        let page = match timeout(PATIENCE, deposits.next()).await.unwrap() {
            Err(Error::NoHistory(_)) => continue,
            page => page.unwrap(),
        };
        all.extend(page.deposits);
        if all.len() >= count {
            assert_eq!(all.len(), count);
            return (all, page.cursor);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_is_paid_once_from_an_old_folder_a_new_one_and_a_wallet() {
    let it = Exchange::start();
    it.open("first", 4).await.close().await;
    it.copy("first", "old");
    it.fund(0..4).await;
    // Account 0 has more than are fetched one by one.
    let list = Vec::from_iter((0..40u32).map(|row| (row.saturating_sub(36), it.to_bob(row, 10))));
    let first = it.open("first", 4).await;
    let paid = first.pay_all(list.clone(), |_| ()).await;
    let paid = Vec::from_iter(paid.into_iter().map(Result::unwrap));
    let receipt = first.receipt(paid[7].slot()).await.unwrap().unwrap();
    assert_eq!(
        *receipt.verified(it.net.network()).unwrap().transfer(),
        paid[7]
    );
    let twice = Keyring::open(&it.net.path("first"), it.client(), None);
    assert!(matches!(twice, Err(Error::InUse(_))));

    for folder in ["first-again", "old"] {
        // A hook must not be asked about what is paid.
        let keyring = it.open(folder, 4).await.with_screen(|_| Ok(false));
        let again = keyring.pay_all(list.clone(), |_| ()).await;
        assert_eq!(Vec::from_iter(again.into_iter().map(Result::unwrap)), paid);
        for (account, amount) in [(0, 11), (1, 10)] {
            let changed = keyring.pay(account, it.to_bob(0, amount)).await;
            assert!(matches!(changed, Err(Error::KeyReused(_))), "{changed:?}");
        }
    }
    KeyFile::create(&it.net.path("wallet"), &it.phrase, 3, None).unwrap();
    let wallet = Wallet::open(&it.net.path("wallet"), it.client()).unwrap();
    let stamped = |id| it.to_bob(id, 10).stamped(wallet.address());
    assert_eq!(*wallet.pay(stamped(39)).await.unwrap().transfer(), paid[39]);
    let by_wallet = wallet.not_paid_before().pay(stamped(40)).await.unwrap();
    assert_eq!(
        first.pay(3, it.to_bob(40, 10)).await.unwrap(),
        *by_wallet.transfer()
    );
    assert_eq!(it.bob_got(), 410);
}

#[tokio::test(flavor = "multi_thread")]
async fn twins_that_pay_one_list_in_opposite_orders_pay_no_row_twice() {
    let it = Exchange::start();
    it.fund(0..8).await;
    let list = Vec::from_iter((0..32).map(|row| (row % 8, it.to_bob(row, 10))));
    let (one, other) = (it.open("one", 8).await, it.open("other", 8).await);
    let reversed = list.iter().rev().cloned().collect();
    let (ours, theirs) = tokio::join!(one.pay_all(list, |_| ()), other.pay_all(reversed, |_| ()));

    // A contest may leave a payment held, and later ones unsure.
    let mut slots = BTreeSet::new();
    for (ours, theirs) in ours.iter().zip(theirs.iter().rev()) {
        let paid = BTreeSet::from_iter([ours, theirs].into_iter().flatten().map(|it| it.slot()));
        assert!(paid.len() <= 1, "{ours:?} {theirs:?}");
        slots.extend(paid);
        for error in [ours, theirs]
            .into_iter()
            .filter_map(|it| it.as_ref().err())
        {
            assert!(["pending", "unsure"].contains(&error.code()), "{error}");
        }
    }
    assert!((slots.len() as u64 * 10..=320).contains(&it.bob_got()));
    assert!(!slots.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_account_thaws_and_is_unsure_while_its_closed_lane_could_pay() {
    let mut it = Exchange::start();
    it.fund(0..1).await;
    let keyring = it.open("keyring", 1).await;
    let key = it.phrase.key(0).unwrap();
    let rival = |amount| {
        let transfer = it.net.sign("alice", 0, it.bob, amount).transfer;
        let sender = key.address();
        lantern_protocol::Transfer { sender, ..transfer }.sign(it.net.network(), &key)
    };
    let rivals = [rival(100), rival(50)];
    // Every validator has settled the funds. No two are then up at once, so none passes its rival on.
    for id in 0..4 {
        let next = it.net.sign("alice", 1, it.net.address("shop"), 1);
        while !votes_for(&it.net, id, next).await {}
    }
    it.net.kill(Validator(3));
    [0, 2].into_iter().for_each(|id| it.net.kill(Validator(id)));
    assert!(votes_for(&it.net, 1, rivals[1]).await);
    it.net.kill(Validator(1));
    [0, 2, 3]
        .into_iter()
        .for_each(|id| it.net.launch(Validator(id)));
    let unfunded = it.net.sign("bob", 0, it.bob, 1_000_000);
    harness::votes::votes_on(&it.net, [0, 2], unfunded).await;
    it.net.kill(Validator(3));
    harness::votes::votes_on(&it.net, [0, 2], rivals[0]).await;
    it.net.launch(Validator(1));

    // It is held if a gateway shows it as a third rival. Otherwise it is void, and is paid in the new lane.
    let large = match keyring.pay(0, it.to_bob("large", 300)).await {
        Err(Error::Pending(_)) => (Fate::Pending, 0),
        paid => (Fate::Confirmed, paid.unwrap().amount),
    };
    assert_eq!(keyring.find("large").await.unwrap().unwrap().fate, large.0);
    let small = keyring.pay(0, it.to_bob("small", 20)).await;
    assert!(matches!(small, Err(Error::MayBeHeld(0))), "{small:?}");
    let small = keyring
        .not_paid_before()
        .pay(0, it.to_bob("small", 20))
        .await;
    assert_eq!(
        (small.unwrap().lane().number, it.bob_got()),
        (1, large.1 + 20)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_be_paid_is_not_signed_and_an_order_from_elsewhere_is_unsure() {
    let it = Exchange::start();
    it.fund(0..1).await;
    let keyring = it.open("keyring", 2).await;
    let unopened = Payment {
        recipient: keyring.address(1).unwrap(),
        ..it.to_bob("a", 9)
    };
    let nobodys = Payment {
        recipient: it.bob.lane(0).stake_address(),
        ..it.to_bob("a", 10)
    };
    for (account, payment, code) in [
        (0, it.to_bob("a", FUNDS - 9), "insufficient_funds"),
        (1, it.to_bob("a", 10), "insufficient_funds"),
        (2, it.to_bob("a", 10), "invalid"),
        (0, it.to_bob("a", 0), "invalid"),
        (0, it.to_bob(" ", 10), "invalid"),
        (0, unopened, "recipient_unopened"),
        (0, nobodys, "unspendable"),
    ] {
        assert_eq!(
            keyring.pay(account, payment).await.unwrap_err().code(),
            code
        );
    }
    assert_eq!(keyring.find("a").await.unwrap(), None);

    let order = |id| Payment {
        reference: Reference([7; 16]),
        ..it.to_bob(id, 10)
    };
    let paid = keyring.pay(0, order("a")).await.unwrap();
    let restored = it.open("restored", 2).await;
    assert_eq!(
        restored.pay(0, order("b")).await.unwrap_err().code(),
        "unsure"
    );
    restored.not_paid_before().pay(0, order("b")).await.unwrap();
    // Its marker tells it from the other.
    assert_eq!(restored.pay(0, order("a")).await.unwrap(), paid);
    assert_eq!(it.bob_got(), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn deposits_resume_exactly_and_a_cursor_fits_no_other_stream() {
    let it = Exchange::start();
    let keyring = it.open("keyring", 3).await;
    it.fund(0..6).await;
    let (first, cursor) = take(&mut keyring.deposits(None).await.unwrap(), 3).await;
    assert_eq!(Vec::from_iter(first.iter().map(|it| it.account)), [0, 1, 2]);
    keyring.close().await;

    // These were paid before they were opened, and the indexer has been read past that.
    let keyring = it.open("keyring", 6).await;
    let mut deposits = keyring.deposits(Some(&cursor)).await.unwrap();
    let inside = Payment {
        recipient: keyring.address(3).unwrap(),
        ..it.to_bob("inside", FUNDS / 2)
    };
    keyring.pay(0, inside).await.unwrap();
    let (later, last) = take(&mut deposits, 4).await;
    let later = BTreeSet::from_iter(later.iter().map(|it| (it.account, it.from_account)));
    assert_eq!(
        later,
        [(3, None), (3, Some(0)), (4, None), (5, None)].into()
    );

    let restored = it.open("restored", 6).await;
    let mut all = restored.deposits(None).await.unwrap();
    take(&mut all, 7).await;
    let foreign = last.replace("7-", "6-");
    for cursor in [&foreign, "9-00000000000000000000000000000000"] {
        let mut deposits = restored.deposits(Some(cursor)).await.unwrap();
        assert!(matches!(deposits.next().await, Err(Error::ForeignCursor)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_no_indexer_shows_is_reported_and_comes_later() {
    let mut it = Exchange::start();
    it.net.kill(Indexer);
    let client = it.net.client().with_timeout(Duration::from_secs(2));
    let client = client.with_indexers(&it.net.folder.peers.indexers).unwrap();
    it.open("keyring", 2).await.close().await;
    it.fund(1..2).await;
    let keyring = it.open_with("keyring", client, 2).await;
    let mut deposits = keyring.deposits(None).await.unwrap();
    assert!(matches!(deposits.next().await, Err(Error::NoHistory(_))));
    let reported = async {
        loop {
            if let Ok(page) = deposits.next().await {
                return page;
            }
        }
    };
    let page = timeout(PATIENCE, reported).await.unwrap();
    assert_eq!(page.missing, [(1, FUNDS.into())].into());
    it.net.launch(Indexer);
    assert_eq!(take(&mut deposits, 1).await.0[0].account, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn screening_refuses_a_payout_and_holds_a_deposit_across_a_restart() {
    let it = Exchange::start();
    let keyring = it.open("keyring", 2).await;
    it.fund(0..2).await;
    let broken = keyring.clone().with_screen(|_| Err("it is down".into()));
    let paid = broken.pay(1, it.to_bob("a", 10)).await;
    assert!(matches!(paid, Err(Error::Screen(_))));
    let mut deposits = broken.deposits(None).await.unwrap();
    while !matches!(deposits.next().await.unwrap_err(), Error::Screen(_)) {}

    let keyring = keyring.with_screen(|asked| match asked {
        Screened::Payout { transfer, .. } => Ok(transfer.amount < 100),
        Screened::Deposit(deposit) => Ok(deposit.account != 0),
    });
    let (allowed, cursor) = take(&mut keyring.deposits(None).await.unwrap(), 1).await;
    assert_eq!(allowed[0].account, 1);
    let paid = keyring.pay(1, it.to_bob("a", 100)).await;
    assert!(matches!(paid, Err(Error::Refused(_))));
    keyring.close().await;

    let keyring = it.open("keyring", 2).await;
    let paid = keyring.pay(0, it.to_bob("a", 10)).await;
    assert!(matches!(paid, Err(Error::InsufficientFunds { .. })));
    let held = keyring.held().await.unwrap();
    for is_held in [true, false] {
        assert_eq!(
            keyring.release(held[0].transfer.slot()).await.unwrap(),
            is_held
        );
    }
    let mut deposits = keyring.deposits(Some(&cursor)).await.unwrap();
    assert_eq!(take(&mut deposits, 1).await.0, held);
    keyring.pay(0, it.to_bob("a", 10)).await.unwrap();
    assert_eq!(it.bob_got(), 10);
}

/// Bug Z4820.
#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_is_screened_before_it_is_spent_even_from_a_copy_that_never_held_it() {
    let it = Exchange::start();
    it.open("keyring", 2).await.close().await;
    it.copy("keyring", "old");
    it.fund(0..2).await;
    for folder in ["keyring", "old", "from-the-phrase"] {
        let keyring = it.open(folder, 2).await.with_screen(|asked| match asked {
            Screened::Payout { .. } => Ok(true),
            Screened::Deposit(deposit) => Ok(deposit.account != 0),
        });
        // No stream is read. The indexer may still be starting.
        let pay = async |account| loop {
            match keyring.pay(account, it.to_bob(account, 10)).await {
                Err(Error::Unanswered(_)) => {}
                paid => return paid,
            }
        };
        let paid = timeout(PATIENCE, pay(0)).await.unwrap();
        assert!(
            matches!(paid, Err(Error::InsufficientFunds { .. })),
            "{paid:?}"
        );
        assert_eq!(keyring.held().await.unwrap()[0].account, 0);
        timeout(PATIENCE, pay(1)).await.unwrap().unwrap();
        let (allowed, _) = take(&mut keyring.deposits(None).await.unwrap(), 1).await;
        assert_eq!(allowed[0].account, 1);
    }
    assert_eq!(it.bob_got(), 10);
}

/// Bug Z4822.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_keyring_fetches_what_all_its_accounts_sent_together() {
    let (it, count) = (Exchange::start(), 400);
    let first = it.open("first", count).await;
    let alice = Wallet::open(&it.net.path("localnet/wallets/alice"), it.client()).unwrap();
    let welcome = |recipient| Payment {
        recipient,
        amount: 20,
        ..Payment::default()
    };
    let addresses = first.addresses(0..count).await.unwrap();
    let welcomes = Vec::from_iter(addresses.into_iter().map(welcome));
    alice.pay_all(&welcomes, |_| ()).await.unwrap();
    let list = Vec::from_iter((0..count).map(|account| (account, it.to_bob(account, 10))));
    let paid = first.pay_all(list.clone(), |_| ()).await;
    let paid = Vec::from_iter(paid.into_iter().map(Result::unwrap));
    let history = it.client().history().unwrap().clone();
    let is_indexed = async {
        while !(history.status().await).is_ok_and(|it| it.transfers >= 2 * u64::from(count)) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, is_indexed).await.unwrap();

    // Nobody asks about account 0. A starved machine may start the others so slowly that they never queue.
    let has_fetched_it = async {
        for folder in 0.. {
            let restored = it.open(&format!("restored-{folder}"), count).await;
            let again = restored.pay_all(list[1..].into(), |_| ()).await;
            assert_eq!(
                Vec::from_iter(again.into_iter().map(Result::unwrap)),
                paid[1..]
            );
            if let Some(receipt) = restored.receipt(paid[0].slot()).await.unwrap() {
                return assert_eq!(*receipt.transfer(), paid[0]);
            }
        }
    };
    timeout(PATIENCE, has_fetched_it).await.unwrap();
    assert_eq!(it.bob_got(), 10 * u64::from(count));
}

/// Bug Z5200.
#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_that_denies_an_account_hides_no_deposit() {
    let it = Exchange::start();
    let indexers = [
        it.denying_indexer().await,
        it.net.folder.peers.indexers[0].clone(),
    ];
    let (_keyring, mut deposits) = it.opened_late(it.net.client(), &indexers).await;
    assert_eq!(take(&mut deposits, 1).await.0[0].account, 1);
}

/// Bug Z5007.
#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_that_hangs_holds_up_no_deposit() {
    let it = Exchange::start();
    let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let indexers = [
        format!("http://{}", hung.local_addr().unwrap()),
        it.net.folder.peers.indexers[0].clone(),
    ];
    let patient = it.net.client().with_timeout(10 * PATIENCE);
    let (_keyring, mut deposits) = it.opened_late(patient, &indexers).await;
    assert_eq!(take(&mut deposits, 1).await.0[0].account, 1);
}

/// Bug KN15. Each later deposit is larger than the one that is hidden.
#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_is_hidden_from_a_busy_account_is_reported() {
    let it = Exchange::start();
    let (keyring, mut deposits) = it
        .opened_late(it.net.client(), &[it.denying_indexer().await])
        .await;
    let faucet = Wallet::open(&it.net.path("localnet/wallets/faucet"), it.client()).unwrap();
    let larger = Payment {
        recipient: keyring.address(1).unwrap(),
        amount: FUNDS + 1,
        ..Payment::default()
    };
    let busy = async {
        loop {
            _ = faucet.pay(larger.clone()).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    // Once it is reported, it must stay so while later deposits come.
    let reported = async {
        let mut pages = 0;
        while pages < 20 {
            if let Ok(page) = deposits.next().await {
                pages = (pages + 1) * usize::from(page.missing == [(1, FUNDS.into())].into());
            }
        }
    };
    tokio::select! {
        () = busy => {}
        reported = timeout(PATIENCE, reported) => reported.expect("it stays hidden"),
    }
}

/// Bug Z7622. The hook hangs over one deposit, from its `nth` question on, until the test is over.
async fn a_hanging_question_stops_no_payment(nth: usize) {
    let it = Exchange::start();
    let keyring = it.open("keyring", 3).await;
    let (asked, (_release, hold)) = (
        Arc::new(AtomicUsize::new(0)),
        std::sync::mpsc::channel::<()>(),
    );
    let (counted, hold) = (asked.clone(), std::sync::Mutex::new(hold));
    let keyring = keyring.with_screen(move |item| match item {
        Screened::Deposit(deposit) if deposit.account == 0 => {
            if counted.fetch_add(1, SeqCst) >= nth {
                _ = hold.lock().unwrap().recv();
            }
            Err("it cannot say".into())
        }
        _ => Ok(true),
    });
    it.fund(1..2).await;
    let mut deposits = keyring.deposits(None).await.unwrap();
    take(&mut deposits, 1).await;

    let streamed = AtomicUsize::new(0);
    let stream = async {
        loop {
            let page = deposits.next().await;
            streamed.fetch_add(page.map_or(0, |it| it.deposits.len()), SeqCst);
        }
    };
    let story = async {
        it.fund(0..1).await;
        while asked.load(SeqCst) <= nth {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let faucet = Wallet::open(&it.net.path("localnet/wallets/faucet"), it.client()).unwrap();
        for id in ["a", "b", "c", "d"] {
            let deposit = Payment {
                recipient: keyring.address(1).unwrap(),
                amount: 1,
                ..Payment::default()
            };
            faucet.pay(deposit).await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
            keyring.pay(1, it.to_bob(id, 1)).await.unwrap();
        }
        while nth > 0 && streamed.load(SeqCst) < 4 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = stream => {}
        told = timeout(PATIENCE, story) => told.unwrap(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_question_that_hangs_stops_no_payment_that_does_not_need_its_deposit() {
    a_hanging_question_stops_no_payment(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_question_that_hangs_stops_no_new_deposit_either() {
    a_hanging_question_stops_no_payment(1).await;
}

/// Bug Z5606.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_hook_is_asked_once_and_one_deposit_that_it_fails_on_stops_no_other() {
    let it = Exchange::start();
    let keyring = it.open("keyring", 20).await;
    it.fund(0..20).await;
    let (calls, is_mended) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (counted, mended) = (calls.clone(), is_mended.clone());
    let keyring = keyring.with_screen(move |asked| match asked {
        Screened::Deposit(deposit) if deposit.account == 0 && mended.load(SeqCst) == 0 => {
            Err("it cannot say".into())
        }
        Screened::Deposit(_) => {
            counted.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(200));
            Ok(true)
        }
        Screened::Payout { .. } => Ok(true),
    });

    let (mut deposits, mut count) = (keyring.deposits(None).await.unwrap(), 0);
    let polling = async {
        let mut wait = Duration::from_millis(50);
        while count < 19 {
            let page = timeout(wait, deposits.next()).await;
            count += page
                .ok()
                .and_then(Result::ok)
                .map_or(0, |it| it.deposits.len());
            wait += Duration::from_micros(100);
        }
    };
    timeout(PATIENCE, polling).await.unwrap();
    assert_eq!(calls.load(SeqCst), 19);
    keyring.pay(19, it.to_bob("a", 10)).await.unwrap();
    let unscreened = keyring.pay(0, it.to_bob("b", 10)).await;
    assert!(
        matches!(unscreened, Err(Error::Screen(_))),
        "{unscreened:?}"
    );
    assert_eq!(keyring.held().await.unwrap(), []);

    is_mended.store(1, SeqCst);
    assert_eq!(take(&mut deposits, 1).await.0[0].account, 0);
    keyring.pay(0, it.to_bob("b", 10)).await.unwrap();
}
