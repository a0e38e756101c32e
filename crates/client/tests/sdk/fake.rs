//! A committee in a mutex, and gateways to it that behave as they are told.

#[path = "fake/lanes.rs"]
mod lanes;

pub use lanes::Contests;

use axum::{
    Json, Router,
    extract::{
        Path, RawQuery, Request, State, WebSocketUpgrade,
        ws::{Message, WebSocket},
    },
    http::StatusCode,
    response::{IntoResponse as _, Response},
    routing::{get, post},
};
use lantern_client::{Client, gateway_rank};
use lantern_protocol::{api::*, *};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::sync::watch;

/// What every account opens with, except [`unopened`] and stakes.
pub const FUNDS: u64 = 1_000;
pub const RESERVE: u64 = 10;

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

pub fn unopened() -> Address {
    key(0xee).address()
}

/// It was founded before lanes, which keeps the id that old outboxes have. Its committee thaws all the same, as after a roster.
pub fn genesis() -> Genesis {
    Genesis {
        version: Genesis::VERSION,
        name: "fake".into(),
        test: true,
        decimals: 2,
        asset: String::new(),
        epoch: 0,
        validators: (0..4)
            .map(|id| Member {
                name: String::new(),
                key: key(id).address(),
            })
            .collect(),
        parameters: Parameters {
            reserve: RESERVE,
            ..Parameters::default()
        },
        supply: 0,
        state: ChunkWriter::new(1).finish(&mut |_, _| {}),
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Manner {
    Honest,
    /// Never answers, except to a pulse, so that it keeps its place in the order.
    Silent,
    /// Never answers at all.
    Hung,
    /// Seems well until it is sent a transfer, which it keeps. It then says that it has no quorum.
    LosesQuorum,
    /// Takes transfers on a stream and says nothing of them. It may send heartbeats.
    Holds {
        heartbeats: bool,
    },
    /// Holds a stream, and answers a request for a receipt only after this many seconds.
    Dawdles(u64),
    /// Holds a stream, and says at once that it has no receipt.
    Denies,
    /// Confirms a stream's transfers, but only one every 100 ms.
    Drips,
    /// Answers reads, and sits on a single transfer.
    Sits,
    /// The same, and says this of every transfer on a stream.
    RefusesAndSits(Code),
    /// Is honest, and its pulse says whether it has a backlog.
    Says {
        backlog: bool,
    },
    /// Answers with too few signatures.
    Forges,
    /// Answers with valid proofs of something else: another slot, another nonce, another recipient.
    Replays,
    /// Says this of every transfer, with no proof, and passes none on.
    Refuses(Code),
    /// Is honest unless it is the first to be sent a transfer. It then passes on none, and proves each a rival of another.
    Hoards(u8),
}

#[derive(Default)]
pub struct Ledger {
    pub settled: BTreeMap<Slot, Transfer>,
    /// The gateway that hoards, and what it has.
    pub hoarder: Option<u8>,
    pub hoard: Vec<SignedTransfer>,
    /// Locks that only a look shows.
    pub locks: Vec<SignedTransfer>,
    /// What becomes of a rival of one of those.
    pub contests: Contests,
    /// Transfers that gateways show as locked, though they are not.
    pub shown_unlocked: Vec<SignedTransfer>,
    /// How long an honest gateway takes over a look.
    pub look_takes: Duration,
    /// Whether it says instead that it is overloaded.
    pub refuses_looks: bool,
    /// How many more reads are answered, if there is a limit.
    pub reads_left: Option<usize>,
    /// What every glance says, if that is not the truth.
    pub false_glance: Option<u64>,
    /// Whether receipts can no longer be fetched.
    pub pruned: bool,
    /// Whether a settled transfer that is sent again gets no receipt either, beside a silent validator.
    pub forgets_votes: bool,
    /// Whether requests for receipts get no answer.
    pub receipts_hang: bool,
    /// Every transfer that any gateway was ever sent.
    pub seen: Vec<Transfer>,
    /// Every query that any gateway was ever sent, without its lane.
    pub queries: Vec<Query>,
    /// How many of those were quiet reads that got a proof.
    pub quiet: usize,
    /// A proof that every quiet read is given, in place of its own answer.
    pub false_quiet: Option<QuietProof>,
    /// The last proof of one.
    pub last_quiet: Option<QuietProof>,
    /// Every slot that was withdrawn from a gateway that held it.
    pub withdrawn: Vec<Slot>,
    /// How many transfers a dripping gateway has confirmed.
    pub dripped: usize,
    /// How many transfers an indexer leaves out of its next page, though its cursor moves past them.
    pub skipped: usize,
    /// How many more transfers gateways pass on, if there is a limit.
    pub allowance: Option<usize>,
    /// Those that they refused after that, and kept.
    pub withheld: Vec<Transfer>,
    /// Transfers that settle just before the next that a gateway is sent.
    pub rivals: Vec<Transfer>,
    /// Whether no read is answered once they have.
    pub reads_end_with_rivals: bool,
    /// An opening that settles once its lane has been read. Reads of the lane below wait for that.
    pub opens_once_read: Option<Transfer>,
    /// A transfer that settles as an indexer is asked for its next page.
    pub settles_before_a_page: Option<Transfer>,
    /// The query of every subscription.
    pub subscriptions: Vec<String>,
}

#[derive(Clone)]
pub struct Fake {
    pub network: Network,
    /// The account whose order of gateways is that of the manners given.
    pub sender: Address,
    ledger: Arc<Mutex<Ledger>>,
    manner: Manner,
    /// How many requests its gateways have had.
    requests: watch::Sender<usize>,
}

impl Fake {
    pub fn new() -> Self {
        Self {
            network: Network::new(genesis()).unwrap(),
            sender: key(7).address(),
            ledger: Arc::default(),
            manner: Manner::Honest,
            requests: watch::Sender::new(0),
        }
    }

    /// Ends when its gateways have had `count` more requests.
    pub async fn after_requests(&self, count: usize) {
        let goal = *self.requests.borrow() + count;
        _ = self.requests.subscribe().wait_for(|now| *now >= goal).await;
    }

    /// Ends once a gateway has been sent a transfer.
    pub async fn after_a_transfer(&self) {
        while self.ledger().seen.is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap()
    }

    /// A client with one new gateway for each of `manners`.
    pub async fn client(&self, manners: &[Manner]) -> Client {
        let mut listeners = Vec::new();
        for _ in manners {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            listeners.push((
                format!("http://{}", listener.local_addr().unwrap()),
                listener,
            ));
        }
        listeners.sort_by_key(|(url, _)| gateway_rank(self.sender, url));

        let mut urls = Vec::new();
        for (&manner, (url, listener)) in manners.iter().zip(listeners) {
            urls.push(url);
            let router = match manner {
                Manner::Silent | Manner::Hung | Manner::LosesQuorum => {
                    Router::new().fallback(std::future::pending::<()>)
                }
                Manner::Says { .. } => router().with_state(self.clone()),
                _ => router().with_state(Self {
                    manner,
                    ..self.clone()
                }),
            };
            let requests = self.requests.clone();
            let router = router.layer(axum::middleware::map_request(move |request: Request| {
                requests.send_modify(|count| *count += 1);
                async { request }
            }));
            let requests = self.requests.subscribe();
            let pulse = move || async move {
                let was_asked = *requests.borrow() > 0;
                match manner {
                    Manner::Hung => std::future::pending().await,
                    Manner::LosesQuorum if was_asked => {
                        StatusCode::SERVICE_UNAVAILABLE.into_response()
                    }
                    Manner::Says { backlog } => Json(Pulse { backlog }).into_response(),
                    // This gives no distance, so a busy machine cannot change the order.
                    _ => StatusCode::NOT_FOUND.into_response(),
                }
            };
            let router = router.route("/v1/pulse", get(pulse));
            tokio::spawn(axum::serve(listener, router).into_future());
        }

        let hedge = Duration::from_millis(50);
        Client::new(self.network.clone(), &urls)
            .unwrap()
            .with_hedge(hedge)
            .with_copy_after(hedge)
    }

    /// The URL of a new indexer, which shows pages of what an account has sent, and no single receipts.
    pub async fn indexer(&self) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = Router::new().route("/v1/transfers", get(page));
        tokio::spawn(axum::serve(listener, router.with_state(self.clone())).into_future());
        url
    }

    /// An indexer's page.
    pub fn page(&self, shown: &[Transfer], cursor: usize, more: bool) -> serde_json::Value {
        let bundles: Vec<_> = shown.iter().map(|&it| self.bundle(it)).collect();
        let records = (shown.iter().zip(&bundles)).map(|(&transfer, bundle)| history::Record {
            id: transfer.id(),
            transfer,
            issued: bundle.certificate.header.issued,
            indexed: 0,
        });
        serde_json::json!({
            "transfers": records.collect::<Vec<_>>(), "bundles": bundles, "cursor": cursor.to_string(),
            "more": more, "restarted": false, "incomplete": false,
        })
    }

    fn signers(&self) -> std::ops::Range<ValidatorId> {
        0..if self.manner == Manner::Forges { 2 } else { 3 }
    }

    pub fn bundle(&self, mut transfer: Transfer) -> Bundle {
        if self.manner == Manner::Replays {
            transfer.sender = key(0xdd).address();
            transfer.recipient = key(0xdd).address();
        }

        let batch = Batch::new(1, vec![transfer], <_>::default()).unwrap();
        let vote = |voter| {
            Vote::new(
                &self.network,
                voter,
                &key(voter as u8),
                &batch.header(),
                Vec::new(),
            )
        };
        let certificate = Certificate {
            header: batch.header(),
            votes: self.signers().map(vote).collect(),
        };
        Bundle {
            inclusions: vec![InclusionBuilder::new(&batch).inclusion(0)],
            certificate,
        }
    }

    fn submit(&self, transfer: Transfer) -> Result<Bundle, Code> {
        let mut ledger = self.ledger();
        ledger.seen.push(transfer);
        for rival in std::mem::take(&mut ledger.rivals) {
            ledger.settled.insert(rival.slot(), rival);
            if ledger.reads_end_with_rivals {
                ledger.reads_left = Some(0);
            }
        }
        if ledger.forgets_votes && ledger.settled.contains_key(&transfer.slot()) {
            return Err(Code::ReceiptExpired);
        }
        if ledger.allowance == Some(0) {
            if !ledger.withheld.contains(&transfer) {
                ledger.withheld.push(transfer);
            }
            return Err(Code::Invalid);
        }
        ledger.allowance = ledger.allowance.map(|left| left - 1);
        match self.manner {
            Manner::Refuses(code) | Manner::RefusesAndSits(code) => Err(code),
            Manner::Honest | Manner::Drips
                if *ledger.settled.entry(transfer.slot()).or_insert(transfer) != transfer =>
            {
                Err(Code::Conflict)
            }
            _ => Ok(self.bundle(transfer)),
        }
    }

    /// As [`Self::submit`], unless a lock or a lane stands in the way.
    fn submit_signed(&self, signed: SignedTransfer) -> Result<Bundle, Box<Problem>> {
        if let Manner::Hoards(name) = self.manner {
            if *self.ledger().hoarder.get_or_insert(name) != name {
                let manner = Manner::Honest;
                return Self {
                    manner,
                    ..self.clone()
                }
                .submit_signed(signed);
            }
            self.ledger().hoard.push(signed);
            let rival = self
                .ledger()
                .hoard
                .iter()
                .find(|it| **it != signed)
                .copied();
            return Err(Box::new(Problem {
                proof: rival.map(|first| {
                    Box::new(Equivocation {
                        first,
                        second: signed,
                    })
                }),
                ..problem(Code::Conflict)
            }));
        }
        let is_passed_on = self.ledger().allowance != Some(0);
        if is_passed_on && let Some(problem) = self.refusal(signed) {
            self.ledger().seen.push(signed.transfer);
            return Err(problem.into());
        }
        (self.submit(signed.transfer)).map_err(|code| problem(code).into())
    }

    /// The locks that this gateway shows.
    async fn look(&self) -> Result<Vec<SignedTransfer>, Code> {
        if self.manner != Manner::Honest {
            return Ok(Vec::new());
        }
        if self.ledger().refuses_looks {
            return Err(Code::Overloaded);
        }
        let wait = self.ledger().look_takes;
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        Ok(self.ledger().locks.clone())
    }

    /// Never ends if no more reads are answered.
    async fn pass_read(&self) {
        let left = self.ledger().reads_left;
        if left == Some(0) {
            return std::future::pending().await;
        }
        self.ledger().reads_left = left.map(|left| left - 1);
    }

    fn counters(&self, account: Address) -> Counters {
        let opening = if account == unopened() || !account.is_point() {
            0
        } else {
            FUNDS
        };
        let mut counters = Counters {
            undecided: self.is_contested(),
            credited: opening.into(),
            ..Counters::default()
        };
        for transfer in self.ledger().settled.values() {
            counters.next += u64::from(transfer.sender == account);
            counters.debited += u128::from(transfer.amount * u64::from(transfer.sender == account));
            counters.credited +=
                u128::from(transfer.amount * u64::from(transfer.recipient == account));
        }
        counters
    }
}

fn router() -> Router<Fake> {
    Router::new()
        .route("/v1/transfers", post(pay))
        .route("/v1/stream", get(stream))
        .route("/v1/receipts", post(deliver))
        .route("/v1/reads", post(read))
        .route("/v1/reads/many", post(read_many))
        .route("/v1/reads/lane", post(lanes::read))
        .route("/v1/reads/quiet", post(lanes::quiet))
        .route(
            "/v1/reads/undecided",
            post(async || respond(Err(Code::NotFound))),
        )
        .route("/v1/accounts/{address}", get(account_info))
        .route("/v1/accounts/{address}/lanes", get(lanes::view))
        .route("/v1/accounts/{address}/next", get(lanes::glance))
        .route("/v1/accounts/{address}/receipts/{sequence}", get(receipt))
        .route("/v1/accounts/{address}/payments", get(payments))
}

fn problem(code: Code) -> Problem {
    let [title, detail, next] = Default::default();
    Problem {
        code,
        status: 409,
        title,
        detail,
        next,
        retry: false,
        retry_after_ms: None,
        proof: None,
        blocked: None,
    }
}

fn respond(outcome: Result<Bundle, Code>) -> Response {
    match outcome {
        Ok(bundle) => Json(bundle.receipts().next()).into_response(),
        Err(code) => (StatusCode::CONFLICT, Json(problem(code))).into_response(),
    }
}

async fn pay(State(fake): State<Fake>, Json(signed): Json<SignedTransfer>) -> Response {
    if let Manner::Sits | Manner::RefusesAndSits(_) = fake.manner {
        fake.ledger().seen.push(signed.transfer);
        return std::future::pending().await;
    }
    match fake.submit_signed(signed) {
        Ok(bundle) => respond(Ok(bundle)),
        Err(problem) => (StatusCode::CONFLICT, Json(problem)).into_response(),
    }
}

async fn receipt(
    State(fake): State<Fake>,
    Path((sender, sequence)): Path<(Address, u64)>,
) -> Response {
    if fake.ledger().receipts_hang {
        return std::future::pending().await;
    }
    if let Manner::Dawdles(seconds) = fake.manner {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
    }
    let settled = fake
        .ledger()
        .settled
        .get(&Slot { sender, sequence })
        .copied();
    let kept = settled.filter(|_| !fake.ledger().pruned && fake.manner != Manner::Denies);
    respond(
        kept.map(|transfer| fake.bundle(transfer))
            .ok_or(Code::NotFound),
    )
}

/// Only an honest gateway passes a receipt on.
async fn deliver(State(fake): State<Fake>, Json(receipt): Json<Receipt>) -> Json<Delivered> {
    if fake.manner == Manner::Honest {
        _ = fake.submit(*receipt.transfer());
    }
    let state = match fake.manner {
        Manner::Refuses(_) => wire::Delivery::Parked,
        _ => wire::Delivery::Settled,
    };
    Json(Delivered { state })
}

async fn stream(State(fake): State<Fake>, upgrade: WebSocketUpgrade) -> Response {
    upgrade.on_upgrade(async move |mut socket| {
        let Some(Ok(message)) = socket.recv().await else {
            return;
        };
        if let Manner::Holds { heartbeats } = fake.manner {
            return hold(&fake, socket, heartbeats).await;
        }
        if let Manner::Dawdles(_) | Manner::Denies = fake.manner {
            return hold(&fake, socket, true).await;
        }

        for signed in StreamRequest::decode(&message.into_data())
            .unwrap()
            .transfers
        {
            if fake.manner == Manner::Drips {
                tokio::time::sleep(Duration::from_millis(100)).await;
                fake.ledger().dripped += 1;
            }
            let refused = |problem: Box<Problem>| Outcome::Unconfirmed {
                slots: vec![signed.transfer.slot()],
                code: problem.code,
                retry_after_ms: (problem.code == Code::ReceiptExpired).then_some(30_000),
            };
            let outcome = fake
                .submit_signed(signed)
                .map_or_else(refused, Outcome::Confirmed);
            _ = socket.send(Message::binary(encode(&outcome))).await;
        }
    })
}

async fn hold(fake: &Fake, mut socket: WebSocket, heartbeats: bool) {
    let mut beat = tokio::time::interval(Duration::from_millis(100));
    loop {
        tokio::select! {
            biased;
            message = socket.recv() => match message {
                Some(Ok(Message::Binary(bytes))) => {
                    fake.ledger().withdrawn.extend(StreamRequest::decode(&bytes).unwrap().withdrawn);
                }
                Some(Ok(_)) => {}
                _ => return,
            },
            _ = beat.tick(), if heartbeats => drop(socket.send(Message::Ping(Default::default())).await),
        }
    }
}

async fn read(State(fake): State<Fake>, Json(mut query): Json<Query>) -> Json<ReadProof> {
    fake.ledger().queries.push(query);
    fake.pass_read().await;
    if fake.manner == Manner::Replays {
        query.nonce = Nonce::default();
    }

    let mut counters = fake.counters(query.account);
    if let [closed, .., top] = &fake.rows(query.account)[..] {
        let is_shown = closed.balance > RESERVE && !query.nonce.knows_lanes();
        counters.next = if is_shown { closed.next } else { top.next };
        counters.debited = top.debited;
    }
    let read_result = ReadResult {
        leaves: 1,
        root: Read::new(vec![query]).tree(&[counters]).root(),
        committee: 0,
    };
    let witness = |signer| {
        let signature =
            Signed::new(&fake.network, signer, &key(signer as u8), read_result).signature;
        Witness {
            signer,
            counters,
            path: Vec::new(),
            signature,
        }
    };
    Json(ReadProof {
        leaf: 0,
        leaves: 1,
        witnesses: fake.signers().map(witness).collect(),
        committee: 0,
    })
}

async fn read_many(State(fake): State<Fake>, Json(query): Json<ManyQuery>) -> Json<ManyProof> {
    fake.pass_read().await;
    let counters = |&account: &Address| {
        let Account { next, debited, .. } = fake.rows(account).pop().unwrap();
        Counters {
            next,
            debited,
            ..fake.counters(account)
        }
    };
    let counters = Vec::from_iter(query.accounts.iter().map(counters));
    let result = ReadResult {
        leaves: counters.len() as u16,
        root: Read::new(query.queries()).tree(&counters).root(),
        committee: 0,
    };
    let witness = |signer| {
        let signed = Signed::new(&fake.network, signer, &key(signer as u8), result);
        (signer, counters.clone(), Vec::new(), signed.signature)
    };
    Json(ManyProof::new(
        0,
        0,
        result.leaves,
        fake.signers().map(witness),
    ))
}

async fn account_info(State(fake): State<Fake>, Path(address): Path<Address>) -> Response {
    let pending = match fake.look().await {
        Ok(locks) => locks,
        Err(code) => return respond(Err(code)),
    };
    Json(AccountView {
        verified: true,
        address,
        exists: true,
        next: 0,
        balance: 0,
        depth: 16,
        pending,
        proof: None,
    })
    .into_response()
}

async fn page(
    State(fake): State<Fake>,
    search: axum::extract::Query<history::Search>,
) -> Json<serde_json::Value> {
    let from: usize = search.cursor.as_ref().map_or(0, |it| it.parse().unwrap());
    let skipped = std::mem::take(&mut fake.ledger().skipped);
    let late = fake.ledger().settles_before_a_page.take();
    (fake.ledger().settled).extend(late.map(|it| (it.slot(), it)));
    let all: Vec<_> = fake.ledger().settled.values().copied().collect();
    Json(fake.page(
        all.get(from + skipped..).unwrap_or_default(),
        all.len(),
        false,
    ))
}

async fn payments(
    State(fake): State<Fake>,
    Path(address): Path<Address>,
    RawQuery(query): RawQuery,
) -> String {
    fake.ledger().subscriptions.extend(query);
    let paid: Vec<_> = fake
        .ledger()
        .settled
        .values()
        .filter(|paid| paid.recipient == address)
        .copied()
        .collect();
    let bundles = paid
        .into_iter()
        .map(|transfer| fake.bundle(transfer))
        .collect();
    let event = PaymentEvent {
        bundles,
        cursor: format!("{:?}", fake.manner),
        gap: false,
    };
    format!(
        ": hello\n\ndata: {}\n\n",
        serde_json::to_string(&event).unwrap()
    )
}
