//! A small network, and a well-signed value of every kind on it. No fuzzer would guess a signature.

use crate::lineups;
use lantern_client::{
    PaymentLink,
    short::{Code as _, Combiner, Settled, Sharer, ShortKeys, ShortReceipt},
};
use lantern_protocol::{api::*, wire::*, *};
use lantern_validator_rules::{LogIndex, Record, Snapshot};
use serde_json::json;
use std::{collections::BTreeMap, sync::LazyLock};

pub const WALLETS: u8 = 4;

/// Keys 0 to 3 are the validators', and the rest are wallets'.
static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| {
    (0..5 + WALLETS)
        .map(|seed| SecretKey::from_seed(&[seed; 32]))
        .collect()
});

pub static GENESIS_STATE: LazyLock<(State, BTreeMap<Digest, Vec<u8>>)> = LazyLock::new(|| {
    let mut addresses: Vec<_> = (0..WALLETS)
        .map(|number| wallet(number).address())
        .collect();
    addresses.sort();
    let mut writer = ChunkWriter::new(3);
    let mut blobs = BTreeMap::new();
    let put = &mut |name, bytes: &[u8]| _ = blobs.insert(name, bytes.to_vec());
    for address in addresses {
        writer.push(
            &Account {
                address,
                balance: 200,
                ..Account::default()
            },
            put,
        );
    }
    (writer.finish(put), blobs)
});

pub static NETWORK: LazyLock<Network> = LazyLock::new(|| {
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "fuzz".into(),
        test: true,
        decimals: 2,
        asset: String::new(),
        epoch: 0,
        validators: (0..4)
            .map(|id| Member {
                name: id.to_string(),
                key: key(id).address(),
            })
            .collect(),
        parameters: Parameters {
            checkpoint_bytes: 1024,
            checkpoint_turn_ms: 1500,
            chunk_accounts: 3,
            ..Parameters::default()
        },
        supply: 200 * u64::from(WALLETS),
        state: GENESIS_STATE.0,
    };
    Network::new(genesis).expect("the genesis is sound")
});

pub fn key(validator: ValidatorId) -> &'static SecretKey {
    &KEYS[usize::from(validator)]
}

/// One of the wallets with money, or the one without.
fn wallet(number: u8) -> &'static SecretKey {
    &KEYS[usize::from(4 + number % (WALLETS + 1))]
}

pub fn signed<T: Statement>(signer: ValidatorId, statement: T) -> Signed<T> {
    Signed::new(&NETWORK, signer, key(signer), statement)
}

pub fn transfer([sender, sequence, recipient, amount]: [u8; 4]) -> SignedTransfer {
    let transfer = Transfer {
        sender: wallet(sender).address(),
        sequence: sequence.into(),
        recipient: wallet(recipient).address(),
        amount: amount.into(),
        reference: Reference::default(),
    };
    transfer.sign(&NETWORK, wallet(sender))
}

pub fn certificate(header: Header, shortfalls: &[Shortfall]) -> Certificate {
    let vote = |voter| Vote::new(&NETWORK, voter, key(voter), &header, shortfalls.to_vec());
    Certificate {
        header,
        votes: (0..3).map(vote).collect(),
    }
}

pub fn query() -> Query {
    Query {
        nonce: Nonce([9; 16]),
        account: wallet(1).address(),
    }
}

pub fn lane_query() -> LaneQuery {
    let Query { nonce, account } = query();
    LaneQuery {
        nonce,
        account,
        lane: 1,
    }
}

fn quiet_query() -> lantern_protocol::QuietQuery {
    let Query { nonce, account } = query();
    lantern_protocol::QuietQuery {
        nonce,
        account,
        next: 1,
        credited: 3,
        debited: 2,
    }
}

fn opening(owner: u8, lane: u16, base: u128) -> SignedTransfer {
    Transfer::opening(wallet(owner).address().lane(lane), base).sign(&NETWORK, wallet(owner))
}

pub fn batch() -> SignedBatch {
    SignedBatch::new(
        7,
        [[0, 0, 1, 5], [0, 1, 2, 6], [1, 0, 0, 7]]
            .map(transfer)
            .into(),
    )
    .expect("these are runs")
}

fn bundle() -> Bundle {
    let batch = batch().batch;
    let inclusions = (0..3)
        .map(|leaf| InclusionBuilder::new(&batch).inclusion(leaf))
        .collect();
    Bundle {
        inclusions,
        certificate: certificate(batch.header(), &[]),
    }
}

pub fn receipt() -> Receipt {
    bundle().receipts().nth(1).expect("it has three")
}

fn proof() -> Equivocation {
    Equivocation {
        first: transfer([2, 0, 1, 5]),
        second: transfer([2, 0, 3, 5]),
    }
}

fn occasion() -> Occasion {
    Occasion::Dated(receipt().certificate.header.issued + 1)
}

/// Every validator's short key, and a short receipt.
pub static SHORT: LazyLock<(ShortKeys, ShortReceipt)> = LazyLock::new(|| {
    let (mut combiner, mut shares) = (Combiner::default(), BTreeMap::new());
    let settled = Settled::of(&NETWORK, &receipt(), &occasion());
    for id in NETWORK.validators() {
        let sharer = Sharer::new(&NETWORK, id, key(id));
        combiner.learn(&NETWORK, id, sharer.key());
        shares.insert(id, sharer.share(&NETWORK, &settled));
    }
    let short = combiner.combine(&NETWORK, settled, &shares, None);
    (combiner.keys().clone(), short.unwrap())
});

pub fn entries() -> Vec<Entry> {
    let partial = certificate(
        batch().batch.header(),
        &[Shortfall {
            run: 1,
            accepted: 0,
        }],
    );
    vec![Entry::Batch(batch().batch, partial), receipt().into()]
}

pub fn checkpoint() -> Checkpoint {
    let claim = StateClaim {
        time: 7,
        state: GENESIS_STATE.0,
        lineup: LineupId::ZERO,
    };
    Checkpoint {
        claim,
        signatures: (0..3)
            .map(|signer| (signer, signed(signer, claim).signature))
            .collect(),
    }
}

fn credits_query() -> CreditsQuery {
    CreditsQuery {
        roots: vec![Digest([5; 32])],
        slots: vec![proof().slot()],
    }
}

pub fn credits() -> Signed<Credits> {
    signed(
        1,
        Credits {
            asked: credits_query().id(),
            numbering: query().nonce,
            read: Some(ReadPlace {
                root: credits_query().roots[0],
                place: 2,
            }),
            places: vec![Some(3)],
            committee: 0,
        },
    )
}

pub fn undecided() -> Signed<UndecidedPage> {
    let transfers = vec![Undecided {
        transfer: proof().first,
        proof: proof(),
    }];
    signed(
        1,
        UndecidedPage {
            query: query(),
            after: None,
            transfers,
            more: false,
            unlisted: 0,
            blocked: None,
            lineup: LineupId::ZERO,
        },
    )
}

const START: Position = Position {
    incarnation: 0,
    index: 0,
};

pub fn requests() -> Vec<Request> {
    let read = Read::new(vec![query()]);
    let slot = receipt().transfer().slot();
    let payload = encode(&RelayPayload::Request(RequestFrame {
        id: 2,
        request: Request::Fetch(vec![entries()[0].id(&NETWORK)]),
    }));

    let barriers = (1..4).map(|signer| {
        signed(
            signer,
            ReadBarrier {
                read: read.id(),
                position: START,
                skipped: vec![0],
            },
        )
    });
    let mut requests = vec![
        Request::Vote(batch()),
        Request::Certify(bundle().certificate),
        Request::Receipt(slot, Lineup::ZERO),
        Request::AccountInfo(slot.sender),
        Request::Read(read.clone()),
        Request::AwaitBarriers(barriers.collect()),
        Request::AwaitParts(vec![part_barrier()]),
        Request::Attest(proposal(query())),
        Request::AttestLanes(proposal(lane_query())),
        Request::Undecided(query(), Some(slot), Lineup::ZERO),
        Request::Credits(credits_query()),
        Request::Coverage,
        Request::ShortKey,
        Request::Shorten(receipt().into(), occasion()),
        Request::MayWait(80),
        Request::Payments {
            accounts: vec![query().account],
            from: START,
        },
        Request::Notices {
            recipients: vec![Notices::prefix(&query().account)],
            from: START,
        },
        Request::Export(START),
        Request::Status,
        Request::Checkpoint,
        Request::Blob(GENESIS_STATE.0.manifest),
        Request::OfferToRelay(vec![1, 3]),
        Request::Relayed(relayed(3, payload)),
        Request::Follow {
            from: START,
            checkpoint: 0,
        },
        Request::Fetch(vec![Digest::default()]),
        Request::Finish(batch()),
        Request::Proofs(vec![proof()]),
        Request::LaneRead(Read::new(vec![lane_query()])),
        Request::Quiet(vec![quiet_query()], Lineup::ZERO),
        Request::Lanes(slot.sender),
        Request::Blocked(vec![Blocked {
            transfer: transfer([0, 0, 1, 5]),
            opening: opening(0, 1, 4),
        }]),
        Request::Propose(signed(
            3,
            Cut {
                time: 7,
                position: START,
                entries: vec![],
                parked: vec![slot],
                lineup: Lineup::ZERO,
            },
        )),
        Request::Endorse(signed(3, checkpoint().claim)),
        Request::Rosters(roster().rank()),
        Request::Ballot(signed(3, roster().roster.ballot(7, Step::Commit))),
    ];
    requests.extend(entries().into_iter().map(Request::Deliver));
    requests.extend(life_requests());
    requests.push(Request::Unseen(lantern_protocol::wire::Unseen {
        account: slot.sender,
        lanes: true,
        seen: vec![Digest::default()],
    }));
    requests.push(Request::WantCheckpoint(signed(
        3,
        CheckpointRequest { time: 7 },
    )));
    requests.extend(lineups::requests());
    requests
}

pub fn page() -> Page {
    page_of(|listing| match listing {
        Listing::Receipt(id, _) => Listing::Id(id),
        listing => listing,
    })
}

/// Wire 5 lists a receipt by its id alone, and wire 6 with its slot.
fn page_of(on_the_wire: fn(Listing) -> Listing) -> Page {
    let listing = |entry: &Entry| on_the_wire(entry.listing(&NETWORK));
    let listed = (0..).zip(entries().iter().map(listing)).collect();
    let until = Position { index: 3, ..START };
    Page {
        entries: listed,
        until,
        needs: 0,
        checkpoint: Some(checkpoint()),
        end: Some(signed(3, until)),
    }
}

pub fn asks() -> Vec<Vec<u8>> {
    requests()
        .into_iter()
        .map(|request| encode(&RequestFrame { id: 1, request }))
        .collect()
}

pub fn answers() -> Vec<Vec<u8>> {
    let shortfall = Shortfall {
        run: 0,
        accepted: 0,
    };
    let Certificate { header, mut votes } = certificate(batch().batch.header(), &[shortfall]);

    let replies = [
        Reply::Vote {
            header,
            vote: votes.remove(0),
            refusals: vec![VoteRefusal::Conflict(proof().first.into())],
        },
        Reply::Delivered(Delivery::Parked),
        Reply::Receipt(receipt().into()),
        Reply::AccountInfo(
            AccountInfo {
                account: Some(Account::default()),
                depth: 16,
                locks: vec![proof().first],
                proof: Some(proof()),
            }
            .into(),
        ),
        Reply::ReadBarrier(signed(
            1,
            ReadBarrier {
                read: Digest::default(),
                position: START,
                skipped: vec![0],
            },
        )),
        Reply::ReadResult(
            vec![Counters::default()],
            signed(1, Query::result(0, 1, Digest::default())),
        ),
        Reply::Undecided(undecided()),
        Reply::Credits(credits()),
        Reply::Payments(Payments {
            bundles: vec![bundle()],
            until: START,
            end: START,
            gap: false,
        }),
        Reply::Notices(Notices {
            notices: vec![Notice {
                recipient: 1,
                name: 2,
            }],
            until: START,
            end: START,
            gap: false,
        }),
        Reply::Export(Export {
            entries: entries(),
            until: START,
            end: START,
            gap: true,
        }),
        Reply::Checkpoint(Some(checkpoint())),
        Reply::Blob(vec![1, 2, 3]),
        Reply::Timing(Default::default()),
        Reply::Relayed(relayed(1, vec![0; 10])),
        Reply::Page(page().into()),
        Reply::Page(page_of(|listing| listing).into()),
        Reply::Entries(entries()),
        Reply::SharedEntries([entries(), entries()].concat()),
        Reply::Rejected(RequestError::Invalid(Invalid::Root)),
    ];

    let later = [
        read_replies(),
        roster_replies().into(),
        lineups::replies().into(),
        life_replies().into(),
    ]
    .concat();
    (replies.into_iter().chain(later))
        .map(|reply| encode(&ReplyFrame { id: 1, reply }))
        .collect()
}

fn part_barrier() -> Signed<PartBarrier> {
    let queries = vec![query()];
    let barrier = ReadBarrier {
        read: Read::new(queries).id(),
        position: START,
        skipped: vec![0],
    };
    let waiting = vec![1, 2];
    signed(3, PartBarrier { barrier, waiting })
}

fn proposal<Q: Question>(query: Q) -> Proposal<Q::Counters> {
    Proposal {
        read: Read::new(vec![query]).id(),
        counters: vec![(0, Default::default())],
    }
}

fn read_replies() -> Vec<Reply> {
    let root = Digest::default();
    let pushed = Box::new(Pushed {
        from: START,
        checkpoint: 0,
        page: page(),
        barriers: vec![(1, part_barrier().statement.barrier)],
    });
    let others = [
        Reply::Pushed(pushed.clone()),
        Reply::PushedParts(pushed, vec![(2, part_barrier().statement)]),
        Reply::PartBarrier(part_barrier()),
        Reply::Quiet(signed(
            1,
            lantern_protocol::QuietResult {
                lineup: Lineup::ZERO.id(),
                leaves: 2,
                root,
                agreed: 1,
            },
        )),
        Reply::PartResult(
            vec![None, Some(<_>::default())],
            signed(1, Query::result(0, 2, root)),
        ),
        Reply::PartLaneResult(
            vec![None, Some(<_>::default())],
            signed(1, LaneQuery::result(0, 2, root)),
        ),
    ];
    lane_replies()
        .into_iter()
        .chain(short_replies())
        .chain(others)
        .collect()
}

/// A bond for roster 1.
pub fn roster() -> ProvedRoster {
    let previous = NETWORK.id();
    let moved = Descriptor::new(&NETWORK, key(1), previous, "example.org:7400");
    let roster = Roster {
        number: 1,
        previous,
        protocol: Protocol::THAWS,
        descriptors: vec![moved.expect("it is a validator's key")],
    };
    let (turn, step) = (7, Step::Back);
    let sign = |signer| {
        let Signed {
            signer, signature, ..
        } = signed(signer, roster.ballot(turn, step));
        BallotSignature { signer, signature }
    };
    ProvedRoster {
        signatures: (1..4).map(sign).collect(),
        roster,
        turn,
        step,
        lineup: LineupId::ZERO,
    }
}

fn roster_replies() -> [Reply; 1] {
    let page = RosterPage {
        rosters: vec![roster()],
        rank: Rank::open(2),
        approved: Some(Digest([3; 32])),
        newest: Protocol(4),
        is_voting: true,
    };
    [Reply::Rosters(page.into())]
}

fn claims() -> Claims {
    let life = Life::new(0, 1 << 44).expect("it fits");
    Claims(vec![signed(1, life), signed(3, life)])
}

fn life_requests() -> [Request; 4] {
    let claim = claims().0.remove(0);
    let lineup = Lineup::new(0, [Life::ZERO, claim.statement, Life::ZERO, Life::ZERO]);
    [
        Request::LifeReport(claim.statement, None),
        Request::Claims(lineup.clone(), Some(claim)),
        Request::Lodge(claims()),
        Request::WantBallot(roster().roster.ballot(7, Step::Back), lineup),
    ]
}

fn life_replies() -> [Reply; 3] {
    let [own, yours] = [0, 1].map(|at| Some(claims().0.remove(at)));
    let position = Position {
        incarnation: 1 << 44,
        index: 9,
    };
    let held = vec![transfer([0, 0, 1, 1]).into()];
    [
        Reply::Claims(ShownClaims {
            claims: claims(),
            wants_own: true,
            roster: 2,
        }),
        Reply::Survey(Box::new(Survey {
            stage: LifeStage::Vouched,
            claim: own,
            position,
            is_lodged: true,
            your_claim: yours,
            your_end: Some(signed(3, position)),
        })),
        Reply::LifeReport(Box::new(LifeReport {
            life: claims().0[0].statement,
            stage: LifeStage::Voting,
            floors: claims(),
            turn: 7,
            roster: Some(roster()),
            page: Report {
                position,
                held,
                more: false,
                yours: None,
            },
        })),
    ]
}

fn short_replies() -> [Reply; 2] {
    [
        Reply::ShortKey(SHORT.0.list().keys.remove(0).into()),
        Reply::Share(Some(SHORT.1.signature)),
    ]
}

fn lane_replies() -> [Reply; 2] {
    [
        Reply::LaneResult(
            vec![LaneCounters {
                lane_next: 1,
                lane_balance: 2,
                lane_debited: 3,
                next: 4,
                credited: 5,
                debited: 6,
                paid: 7,
                held: 8,
                undecided: true,
            }],
            signed(
                1,
                LaneResult {
                    leaves: 1,
                    root: Digest::default(),
                    committee: 0,
                },
            ),
        ),
        Reply::Lanes(
            LanesInfo {
                rows: vec![(Account::default(), 16)],
                locks: vec![opening(0, 1, 4)],
            }
            .into(),
        ),
    ]
}

pub fn stream() -> Vec<Vec<u8>> {
    let refused = Outcome::Unconfirmed {
        slots: vec![proof().slot()],
        code: Code::Conflict,
        retry_after_ms: Some(5),
    };
    vec![
        encode(&vec![proof().first, proof().second]),
        encode(&Outcome::Confirmed(bundle())),
        encode(&refused),
    ]
}

pub fn records() -> Vec<Vec<u8>> {
    let records = [
        Record::Voted(
            batch(),
            vec![Shortfall {
                run: 0,
                accepted: 1,
            }],
        ),
        Record::Certified(LogIndex(0), bundle().certificate),
        Record::Locks(vec![ReportedLock::from(proof().first).into()]),
        Record::Cursors(vec![(START, Some(signed(1, START)))]),
        Record::Recovery(Default::default()),
        Record::Founded,
    ];

    let records = records.into_iter().chain(
        entries()
            .into_iter()
            .map(|entry| Record::Learnt(entry.into())),
    );
    let snapshot = Snapshot {
        checkpoint: checkpoint(),
        covered: 3,
        keep_from: 2,
        installed: Default::default(),
    };
    records
        .map(|record| encode(&record))
        .chain([encode(&snapshot)])
        .collect()
}

pub fn blobs() -> Vec<Vec<u8>> {
    GENESIS_STATE.1.values().cloned().collect()
}

pub fn json() -> Vec<Vec<u8>> {
    let tree = Read::new(vec![query(); 2]).tree(&[Counters::default(); 2]);
    let witness = |signer| {
        let signature = signed(
            signer,
            ReadResult {
                leaves: 2,
                root: tree.root(),
                committee: 0,
            },
        )
        .signature;
        Witness {
            signer,
            counters: Counters::default(),
            path: tree.path(0),
            signature,
        }
    };

    let address = query().account;
    let pending = [proof().first];
    let lane = json!({"lane": 1, "next": 2, "balance": "3", "debited": "4", "depth": 16, "stake_address": address});
    let bodies = [
        json!(NETWORK.genesis()),
        json!(proof().first),
        json!(receipt()),
        json!(ReadProof {
            leaf: 0,
            leaves: 2,
            witnesses: (0..3).map(witness).collect(),
            committee: 0
        }),
        json!([undecided()]),
        json!(PaymentEvent {
            bundles: vec![bundle()],
            cursor: "oldest".into(),
            gap: false,
        }),
        json!(query()),
        json!(lane_query()),
        json!(credits_query()),
        json!([credits()]),
        json!(RosterList {
            rosters: vec![roster()]
        }),
        json!({"verified": false, "address": address, "contested": true, "lanes": [lane], "locks": [opening(1, 1, 4)]}),
        json!(UndecidedQuery {
            query: query(),
            after: Some(proof().slot()),
            blocked: true
        }),
        json!({"verified": false, "address": address, "exists": true, "next": 1, "balance": "5", "pending": pending}),
        json!({"code": "conflict", "status": 409, "title": "", "detail": "", "next": "", "retry": false, "proof": proof()}),
        json!(Delivered {
            state: Delivery::Settled
        }),
    ];
    let bodies = bodies.into_iter().chain(crate::proofs::bodies());
    bodies.map(|body| body.to_string().into_bytes()).collect()
}

pub fn texts() -> Vec<Vec<u8>> {
    let phrase = "abandon ".repeat(23) + "art";
    let made = [
        query().account.to_string(),
        NETWORK.id().to_string(),
        query().nonce.to_string(),
        SHORT.1.to_code(),
        proof().first.to_code(),
        json!(SHORT.0.list()).to_string(),
        phrase,
        SHORT.0.hints(&NETWORK, Reference::default()).to_code(),
        format!("whsec_{}", "A".repeat(32)),
        "https://s3.example:9000/receipts/a?region=eu-west-1".into(),
        "postgres://ann@a.example:5432,b.example/db?sslmode=require&target_session_attrs=any"
            .into(),
    ];
    made.into_iter()
        .chain(["0.5.9-3.0.1", "oldest", "12.50"].map(String::from))
        .map(String::into_bytes)
        .collect()
}

pub fn links() -> Vec<Vec<u8>> {
    let bare = PaymentLink {
        recipient: query().account,
        ..PaymentLink::default()
    };
    let reference = Some(Reference([3; 16]));
    let label = Some("Café & co".into());
    let full = PaymentLink {
        amount: Some(1250),
        reference,
        label,
        expires: Some(99),
        ..bare.clone()
    };
    let signed = full.clone().signed(
        &NETWORK,
        wallet(1),
        "https://shop.example",
        Some("/thanks".into()),
    );
    [bare, full, signed.expect("the origin is sound")]
        .map(|link| link.to_uri(&NETWORK).into_bytes())
        .into()
}

fn relayed(signer: ValidatorId, payload: Vec<u8>) -> Signed<RelayedMessage> {
    let message = RelayedMessage {
        generation: 0,
        to: 0,
        payload,
    };
    signed(signer, message)
}
