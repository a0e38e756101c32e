//! Every signature in every kind of request and reply is checked.
//!
//! Each sample message is built once honestly, and then once for each of its signatures, with that one
//! spoilt. A signature is spoilt as it is made, so whatever covers it (a batch's seal, a relayed message, a signed
//! page) is made over the bad one and stays valid. Only the check of that very signature can refuse the
//! message.
//!
//! Adding a kind of message stops this file compiling, in `signatures_in_request` or `signatures_in_reply`.
//! Count its signatures there, and the test then asks for a sample that holds that many.

use crate::{fixture::*, reads};
use borsh::BorshDeserialize;
use lantern_protocol::{wire::*, *};
use std::{collections::BTreeSet, fmt::Debug};

/// Makes the signatures of one message, and spoils at most one of them.
struct Forger {
    network: Network,
    made: usize,
    spoils: Option<usize>,
}

impl Forger {
    fn new(spoils: Option<usize>) -> Self {
        Self {
            network: network(),
            made: 0,
            spoils,
        }
    }

    /// Counts a signature, and spoils it if its turn has come.
    fn pass(&mut self, signature: &mut Signature) {
        if self.spoils == Some(self.made) {
            // The lowest bit of the scalar, so that the signature is still well formed.
            signature.0[32] ^= 1;
        }
        self.made += 1;
    }

    fn transfer(&mut self, sender: u8, sequence: u64, amount: u64) -> SignedTransfer {
        let mut transfer = signed(sender, sequence, amount);
        self.pass(&mut transfer.signature);
        transfer
    }

    fn statement<T: Statement>(&mut self, signer: ValidatorId, statement: T) -> Signed<T> {
        let mut signed = Signed::new(&self.network, signer, &validator(signer), statement);
        self.pass(&mut signed.signature);
        signed
    }

    fn batch(&mut self) -> SignedBatch {
        let transfers = vec![
            self.transfer(ALICE, 0, 5),
            self.transfer(ALICE, 1, 6),
            self.transfer(BOB, 0, 7),
        ];
        SignedBatch::new(ISSUED, transfers).unwrap()
    }

    fn vote(&mut self, voter: ValidatorId, shortfalls: &[(u16, u16)]) -> Vote {
        let mut vote = vote(&self.network, voter, &batch().batch.header(), shortfalls);
        self.pass(&mut vote.signature);
        vote
    }

    /// Holds one vote more than a quorum. A spare vote must be good too, since it may be what covers a run.
    fn certificate(&mut self) -> Certificate {
        let votes = (0..4).map(|voter| self.vote(voter, &[])).collect();
        Certificate {
            header: batch().batch.header(),
            votes,
        }
    }

    fn receipt(&mut self) -> Receipt {
        Receipt {
            inclusion: InclusionBuilder::new(&batch().batch).inclusion(0),
            certificate: self.certificate(),
        }
    }

    fn bundle(&mut self) -> Bundle {
        let Receipt {
            inclusion,
            certificate,
        } = self.receipt();
        Bundle {
            inclusions: vec![inclusion],
            certificate,
        }
    }

    fn equivocation(&mut self) -> Equivocation {
        Equivocation {
            first: self.transfer(ALICE, 0, 1),
            second: self.transfer(ALICE, 0, 2),
        }
    }

    fn batch_entry(&mut self) -> Entry {
        Entry::Batch(batch().batch, self.certificate())
    }

    fn entries(&mut self) -> Vec<Entry> {
        vec![self.batch_entry(), self.receipt().into()]
    }

    fn claim(&mut self, seat: ValidatorId) -> Signed<Life> {
        self.statement(seat, Life::new(0, 7).unwrap())
    }

    fn claims(&mut self) -> Claims {
        Claims(vec![self.claim(0), self.claim(2)])
    }

    fn barrier(&mut self, signer: ValidatorId) -> Signed<ReadBarrier> {
        self.statement(
            signer,
            ReadBarrier {
                read: Digest::default(),
                position: START,
                skipped: vec![],
            },
        )
    }

    fn part(&mut self, signer: ValidatorId) -> Signed<PartBarrier> {
        let barrier = Self::new(None).barrier(signer).statement;
        let waiting = vec![1];
        self.statement(signer, PartBarrier { barrier, waiting })
    }

    fn checkpoint(&mut self) -> Checkpoint {
        let signatures = (0..4)
            .map(|signer| (signer, self.statement(signer, claim()).signature))
            .collect();
        Checkpoint {
            claim: claim(),
            signatures,
        }
    }

    fn roster(&mut self) -> ProvedRoster {
        let previous = self.network.id();
        let mut moved = Descriptor::new(&self.network, &validator(1), previous, "a:1").unwrap();
        self.pass(&mut moved.signature);
        let roster = Roster {
            number: 1,
            previous,
            protocol: Protocol::THAWS,
            descriptors: vec![moved],
        };
        let (turn, step) = (7, Step::Open);
        let sign = |signer| BallotSignature {
            signer,
            signature: self.statement(signer, roster.ballot(turn, step)).signature,
        };
        ProvedRoster {
            signatures: (0..4).map(sign).collect(),
            roster,
            turn,
            step,
            lineup: LineupId::ZERO,
        }
    }

    fn relayed(&mut self, payload: &RelayPayload) -> Signed<RelayedMessage> {
        self.statement(
            0,
            RelayedMessage {
                generation: 0,
                to: 1,
                payload: encode(payload),
            },
        )
    }

    fn undecided(&mut self, sequence: u64) -> Undecided {
        Undecided {
            transfer: self.transfer(ALICE, sequence, 1),
            proof: self.equivocation(),
        }
    }

    fn held(&mut self, sender: u8) -> ReportedLock {
        ReportedLock {
            signed: self.transfer(sender, 0, 1),
            conflicting: Some(self.transfer(sender, 0, 2)),
            others: vec![self.transfer(sender, 0, 3)],
            has_more: false,
        }
    }
}

const START: Position = Position {
    incarnation: 0,
    index: 0,
};

fn claim() -> StateClaim {
    StateClaim {
        time: ISSUED,
        state: genesis(4).state,
        lineup: LineupId::ZERO,
    }
}

fn slot() -> Slot {
    transfer(ALICE, 0, 1).slot()
}

/// Builds one message with the signatures that it is given.
type Sample<T> = fn(&mut Forger) -> T;

const REQUESTS: &[Sample<Request>] = &[
    |forger| Request::Vote(forger.batch()),
    |_| Request::Coverage,
    |_| Request::ShortKey,
    |_| Request::MayWait(80),
    |forger| Request::Claims(Lineup::ZERO, Some(forger.claim(1))),
    |forger| Request::Lodge(forger.claims()),
    |_| Request::LifeReport(Life::ZERO, None),
    |_| {
        Request::WantBallot(
            BorshDeserialize::deserialize(&mut [0; 64].as_slice()).unwrap(),
            Lineup::ZERO,
        )
    },
    |forger| Request::Shorten(forger.receipt().into(), Occasion::Dated(ISSUED)),
    |_| Request::Compact(vec![0]),
    |forger| Request::Certify(forger.certificate()),
    |forger| Request::Deliver(forger.batch_entry()),
    |forger| Request::Deliver(forger.receipt().into()),
    |forger| Request::Proofs(vec![forger.equivocation(), forger.equivocation()]),
    |_| Request::Receipt(slot(), Lineup::ZERO),
    |_| Request::AccountInfo(address(ALICE)),
    |_| Request::Read(Read::new(vec![reads::query()])),
    |forger| Request::AwaitParts((0..3).map(|signer| forger.part(signer)).collect()),
    |forger| Request::AwaitBarriers((0..3).map(|signer| forger.barrier(signer)).collect()),
    |_| {
        Request::Credits(CreditsQuery {
            roots: vec![],
            slots: vec![],
        })
    },
    |_| Request::Undecided(reads::query(), None, Lineup::ZERO),
    |_| Request::UndecidedOrBlocked(reads::query(), None, Lineup::ZERO),
    |_| Request::Attest(proposal()),
    |_| Request::AttestLanes(proposal()),
    |_| Request::Payments {
        accounts: vec![address(CAROL)],
        from: START,
    },
    |_| Request::Export(START),
    |forger| Request::WantCheckpoint(forger.statement(1, CheckpointRequest { time: ISSUED })),
    |_| Request::Notices {
        recipients: vec![1],
        from: START,
    },
    |_| Request::Status,
    |_| Request::Checkpoint,
    |_| Request::Blob(Digest::default()),
    |_| Request::OfferToRelay(vec![0, 1]),
    |forger| {
        let request = Request::Finish(forger.batch());
        Request::Relayed(forger.relayed(&RelayPayload::Request(RequestFrame { id: 1, request })))
    },
    |forger| {
        let reply = Reply::Entries(forger.entries());
        Request::Relayed(forger.relayed(&RelayPayload::Reply(ReplyFrame { id: 1, reply })))
    },
    |_| Request::Follow {
        from: START,
        checkpoint: 0,
    },
    |_| Request::Fetch(vec![Digest::default()]),
    |forger| Request::Finish(forger.batch()),
    |forger| {
        let cut = Cut {
            time: ISSUED,
            position: START,
            entries: vec![],
            parked: vec![],
            lineup: Lineup::ZERO,
        };
        Request::Propose(forger.statement(0, cut))
    },
    |forger| Request::Endorse(forger.statement(0, claim())),
    |_| Request::Padding(vec![0; 8]),
    |_| Request::Vouch(vec![]),
    |_| {
        let Query { nonce, account } = reads::query();
        let queries = vec![LaneQuery {
            nonce,
            account,
            lane: 1,
        }];
        Request::LaneRead(Read::new(queries))
    },
    |_| {
        let Query { nonce, account } = reads::query();
        let query = lantern_protocol::QuietQuery {
            nonce,
            account,
            next: 1,
            credited: 3,
            debited: 2,
        };
        Request::Quiet(vec![query], Lineup::ZERO)
    },
    |_| Request::Lanes(address(ALICE)),
    |_| {
        Request::Unseen(lantern_protocol::wire::Unseen {
            account: address(ALICE),
            lanes: true,
            seen: vec![Digest::default()],
        })
    },
    |_| Request::Rosters(Rank::open(0)),
    |forger| {
        let (turn, step, roster) = (7, Step::Back, Digest::default());
        Request::Ballot(forger.statement(
            0,
            Ballot {
                turn,
                step,
                roster,
                lineup: LineupId::ZERO,
            },
        ))
    },
    |forger| {
        let mut hint = || Blocked {
            transfer: forger.transfer(ALICE, 0, 1),
            opening: forger.transfer(ALICE, 1 << 40, 1),
        };
        Request::Blocked(vec![hint(), hint()])
    },
];

const REPLIES: &[Sample<Reply>] = &[
    |_| Reply::Coverage(Coverage::default()),
    |_| Reply::ShortKey(crate::short::sharers(&network())[0].key().clone().into()),
    |_| Reply::Share(None),
    |forger| {
        Reply::Claims(ShownClaims {
            claims: forger.claims(),
            wants_own: false,
            roster: 0,
        })
    },
    |forger| {
        Reply::Survey(Box::new(Survey {
            stage: LifeStage::Voting,
            claim: Some(forger.claim(0)),
            position: START,
            is_lodged: true,
            your_claim: Some(forger.claim(1)),
            your_end: None,
        }))
    },
    |forger| {
        let Equivocation { first, second } = forger.equivocation();
        Reply::LifeReport(Box::new(LifeReport {
            life: Life::ZERO,
            stage: LifeStage::Voting,
            floors: forger.claims(),
            turn: 0,
            roster: Some(forger.roster()),
            page: Report {
                position: START,
                held: vec![ReportedLock {
                    conflicting: Some(second),
                    ..first.into()
                }],
                more: false,
                yours: None,
            },
        }))
    },
    |forger| Reply::Vote {
        header: batch().batch.header(),
        vote: forger.vote(0, &[(0, 0), (1, 0)]),
        refusals: [ALICE, BOB]
            .map(|sender| VoteRefusal::Conflict(forger.transfer(sender, 0, 9).into()))
            .into(),
    },
    |_| Reply::Delivered(Delivery::Settled),
    |forger| Reply::Receipt(forger.receipt().into()),
    |forger| {
        let locks = vec![forger.transfer(ALICE, 0, 1), forger.transfer(ALICE, 1, 1)];
        Reply::AccountInfo(Box::new(AccountInfo {
            account: None,
            depth: 16,
            locks,
            proof: Some(forger.equivocation()),
        }))
    },
    |forger| Reply::Pushed(pushed(forger)),
    |forger| Reply::PushedParts(pushed(forger), vec![]),
    |forger| Reply::PartBarrier(forger.part(0)),
    |forger| {
        Reply::PartResult(
            vec![None],
            forger.statement(0, Query::result(0, 1, Digest::default())),
        )
    },
    |forger| {
        Reply::PartLaneResult(
            vec![None],
            forger.statement(0, LaneQuery::result(0, 1, Digest::default())),
        )
    },
    |forger| {
        let result = lantern_protocol::QuietResult {
            lineup: Lineup::ZERO.id(),
            leaves: 1,
            root: Digest::default(),
            agreed: 1,
        };
        Reply::Quiet(forger.statement(0, result))
    },
    |forger| Reply::ReadBarrier(forger.barrier(0)),
    |forger| {
        Reply::ReadResult(
            vec![],
            forger.statement(
                0,
                ReadResult {
                    leaves: 1,
                    root: Digest::default(),
                    committee: 0,
                },
            ),
        )
    },
    |forger| {
        let transfers = vec![forger.undecided(0), forger.undecided(1)];
        let page = UndecidedPage {
            query: reads::query(),
            after: None,
            transfers,
            more: false,
            unlisted: 0,
            blocked: Some(vec![forger.transfer(ALICE, 2, 1)]),
            lineup: LineupId::ZERO,
        };
        Reply::Undecided(forger.statement(0, page))
    },
    |forger| {
        let bundles = vec![forger.bundle(), forger.bundle()];
        Reply::Payments(Payments {
            bundles,
            until: START,
            end: START,
            gap: false,
        })
    },
    |_| {
        Reply::Notices(Notices {
            notices: Vec::new(),
            until: START,
            end: START,
            gap: false,
        })
    },
    |forger| {
        Reply::Export(Export {
            entries: forger.entries(),
            until: START,
            end: START,
            gap: false,
        })
    },
    |_| Reply::Status(status()),
    |_| Reply::Timing(Default::default()),
    |forger| Reply::Checkpoint(Some(forger.checkpoint())),
    |_| Reply::Blob(vec![1]),
    |forger| {
        Reply::Relayed(forger.relayed(&RelayPayload::Request(RequestFrame {
            id: 1,
            request: Request::Fetch(Vec::new()),
        })))
    },
    |forger| {
        let checkpoint = Some(forger.checkpoint());
        Reply::Page(Box::new(Page {
            entries: vec![],
            until: START,
            needs: 0,
            checkpoint,
            end: None,
        }))
    },
    |forger| Reply::Entries(forger.entries()),
    |forger| {
        let held = vec![forger.held(BOB), forger.held(ALICE)];
        super::wire::life_report(Report {
            position: START,
            held,
            more: false,
            yours: None,
        })
    },
    |forger| {
        let page = Credits {
            asked: Digest::default(),
            numbering: Nonce::default(),
            read: None,
            places: vec![Some(1)],
            committee: 0,
        };
        Reply::Credits(forger.statement(0, page))
    },
    |_| Reply::Rejected(RequestError::Busy),
    |forger| {
        Reply::Rosters(Box::new(RosterPage {
            rosters: vec![forger.roster(), forger.roster()],
            rank: Rank::open(1),
            approved: None,
            newest: Protocol::THAWS,
            is_voting: true,
        }))
    },
    |forger| Reply::SharedEntries([forger.entries(), forger.entries()].concat()),
    |forger| {
        Reply::LaneResult(
            vec![],
            forger.statement(0, LaneQuery::result(0, 1, Digest::default())),
        )
    },
    |forger| {
        let locks = vec![forger.transfer(ALICE, 0, 1), forger.transfer(ALICE, 1, 1)];
        Reply::Lanes(Box::new(LanesInfo {
            rows: vec![],
            locks,
        }))
    },
];

/// A status holds no signature, so any will do: this is the one whose bytes are all zero.
fn pushed(forger: &mut Forger) -> Box<Pushed> {
    let page = Page {
        entries: vec![],
        until: START,
        needs: 0,
        checkpoint: Some(forger.checkpoint()),
        end: None,
    };
    Box::new(Pushed {
        from: START,
        checkpoint: 0,
        page,
        barriers: vec![],
    })
}

fn proposal<C: Default>() -> Proposal<C> {
    Proposal {
        read: Digest::default(),
        counters: vec![(0, C::default())],
    }
}

fn status() -> Status {
    Status::deserialize(&mut [0; 256].as_slice()).unwrap()
}

/// How many signatures in `request` its receiver relies on.
fn signatures_in_request(request: &Request) -> usize {
    match request {
        Request::Vote(batch) | Request::Finish(batch) => batch.signatures.len(),
        Request::Certify(certificate) => certificate.votes.len(),
        Request::Deliver(entry) => signatures_in_entry(entry),
        Request::AwaitBarriers(barriers) => barriers.len(),
        Request::AwaitParts(parts) => parts.len(),
        Request::Proofs(proofs) => 2 * proofs.len(),
        Request::Blocked(hints) => 2 * hints.len(),
        Request::Relayed(relayed) => match decode(&relayed.statement.payload).unwrap() {
            RelayPayload::Request(ask) | RelayPayload::Joining(ask) => {
                1 + signatures_in_request(&ask.request)
            }
            RelayPayload::Reply(answer) => 1 + signatures_in_reply(&answer.reply),
        },
        Request::Propose(_) | Request::Endorse(_) | Request::Ballot(_) => 1,
        Request::WantCheckpoint(_) => 1,
        // These votes mean nothing without their batch. `vouches.rs` spoils them, through `RequestFrame::vouched`.
        Request::Vouch(_) => 0,
        // The rules refuse a compact request. They take what it expands to.
        Request::Coverage | Request::Compact(_) => 0,
        Request::ShortKey | Request::MayWait(_) => 0,
        Request::Claims(_, claim) => claim.iter().count(),
        Request::Lodge(claims) => claims.0.len(),
        Request::LifeReport(..) | Request::WantBallot(..) => 0,
        Request::Shorten(receipt, _) => receipt.certificate.votes.len(),
        Request::Receipt(..)
        | Request::AccountInfo(_)
        | Request::Read(_)
        | Request::LaneRead(_)
        | Request::Attest(_)
        | Request::AttestLanes(_)
        | Request::Quiet(..)
        | Request::Lanes(_)
        | Request::Unseen(_)
        | Request::Undecided(..)
        | Request::UndecidedOrBlocked(..)
        | Request::Credits(_)
        | Request::Payments { .. }
        | Request::Notices { .. }
        | Request::Export(_)
        | Request::Rosters(_)
        | Request::Status
        | Request::Checkpoint
        | Request::Blob(_)
        | Request::OfferToRelay(_)
        | Request::Follow { .. }
        | Request::Fetch(_)
        | Request::Padding(_) => 0,
    }
}

/// How many signatures in `reply` its receiver relies on.
fn signatures_in_reply(reply: &Reply) -> usize {
    let in_checkpoint = |checkpoint: &Checkpoint| checkpoint.signatures.len();
    match reply {
        Reply::Coverage(_) => 0,
        Reply::Claims(shown) => shown.claims.0.len(),
        Reply::Survey(survey) => survey.claim.iter().chain(&survey.your_claim).count(),
        Reply::LifeReport(report) => {
            let roster: usize = report.roster.iter().map(signatures_in_roster).sum();
            let locks = report.page.held.iter().flat_map(ReportedLock::candidates);
            report.floors.0.len() + roster + locks.count()
        }
        // A `Combiner` checks these, and `short.rs` spoils them.
        Reply::ShortKey(_) | Reply::Share(_) => 0,
        Reply::Vote { refusals, .. } => {
            1 + refusals
                .iter()
                .filter(|refusal| matches!(refusal, VoteRefusal::Conflict(_)))
                .count()
        }
        Reply::Receipt(receipt) => receipt.certificate.votes.len(),
        Reply::AccountInfo(look) => look.locks.len() + 2 * look.proof.iter().count(),
        Reply::ReadBarrier(_) | Reply::ReadResult(..) | Reply::LaneResult(..) => 1,
        Reply::PartBarrier(_) | Reply::PartResult(..) | Reply::PartLaneResult(..) => 1,
        Reply::Lanes(info) => info.locks.len(),
        Reply::Credits(_) | Reply::Quiet(_) => 1,
        Reply::Rosters(page) => page.rosters.iter().map(signatures_in_roster).sum(),
        Reply::Undecided(page) => {
            1 + 2 * page.statement.transfers.len() + page.statement.listed().count()
        }
        Reply::Notices(_) | Reply::Timing(_) => 0,
        Reply::Payments(page) => page
            .bundles
            .iter()
            .map(|bundle| bundle.certificate.votes.len())
            .sum(),
        Reply::Export(Export { entries, .. })
        | Reply::Entries(entries)
        | Reply::SharedEntries(entries) => entries.iter().map(signatures_in_entry).sum(),
        Reply::Checkpoint(checkpoint) => checkpoint.iter().map(in_checkpoint).sum(),
        // A relay reads only the envelope. The addressee checks the contents, as a `Request::Relayed`.
        Reply::Relayed(_) => 1,
        // A page's `end` returns to its signer as a survey's `your_end`. Only the signer acts on it, and its
        // rules check the signature then. A bad one must not spoil the survey of the honest peer that kept it.
        Reply::Page(page) => page.checkpoint.iter().map(in_checkpoint).sum(),
        Reply::Pushed(pushed) | Reply::PushedParts(pushed, _) => {
            pushed.page.checkpoint.iter().map(in_checkpoint).sum()
        }
        Reply::Delivered(_) | Reply::Status(_) | Reply::Blob(_) | Reply::Rejected(_) => 0,
    }
}

fn signatures_in_roster(proved: &ProvedRoster) -> usize {
    proved.signatures.len() + proved.roster.descriptors.len()
}

fn signatures_in_entry(entry: &Entry) -> usize {
    match entry {
        Entry::Batch(_, certificate) => certificate.votes.len(),
        Entry::Receipt(run) => run.receipt().certificate.votes.len(),
    }
}

/// The first byte of every kind of `T`, found by asking the decoder.
fn kinds<T: BorshDeserialize>() -> BTreeSet<u8> {
    let is_unknown = |tag: u8| {
        let error = T::try_from_slice(&[tag]).err();
        error.is_some_and(|error| error.to_string().contains("Unexpected variant tag"))
    };
    (0..=u8::MAX).filter(|&tag| !is_unknown(tag)).collect()
}

fn spoil_each_signature<T: borsh::BorshSerialize + BorshDeserialize + Debug>(
    samples: &[Sample<T>],
    signatures_in: fn(&T) -> usize,
    verify: fn(T, &Network) -> Result<(), Invalid>,
) {
    let networks =
        [Backend::Fast, Backend::Conservative].map(|backend| network().with_backend(backend));
    let mut sampled = BTreeSet::new();

    for sample in samples {
        let mut honest = Forger::new(None);
        let message = sample(&mut honest);
        let name: String = format!("{message:?}").chars().take(40).collect();
        sampled.insert(encode(&message)[0]);
        assert_eq!(
            honest.made,
            signatures_in(&message),
            "{name}: make each signature with the forger"
        );
        assert_eq!(verify(message, &networks[0]), Ok(()), "{name}, unspoilt");

        for index in 0..honest.made {
            for network in &networks {
                let forgery = sample(&mut Forger::new(Some(index)));
                assert_eq!(
                    verify(forgery, network),
                    Err(Invalid::Signature),
                    "{name}, signature {index}"
                );
            }
        }
    }
    assert_eq!(sampled, kinds::<T>(), "each kind of message needs a sample");
}

#[test]
fn a_request_with_any_one_signature_spoilt_is_refused() {
    let verify = |request, network: &Network| RequestFrame { id: 1, request }.verify(network);
    spoil_each_signature(REQUESTS, signatures_in_request, verify);
}

#[test]
fn a_reply_with_any_one_signature_spoilt_is_refused() {
    let verify = |reply, network: &Network| ReplyFrame { id: 1, reply }.verify(network);
    spoil_each_signature(REPLIES, signatures_in_reply, verify);
}
