//! What the fake committee does about rivals and lanes. It is one validator, whose locks are the ledger's.

use super::{Fake, RESERVE, key, problem};
use axum::{
    Json,
    extract::{Path, State},
    response::{IntoResponse as _, Response},
};
use lantern_protocol::{api::*, *};

/// What becomes of a transfer that meets a lock on a rival.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Contests {
    /// It settles, since few validators had that lock.
    #[default]
    LastWins,
    /// The gateway returns the first, and does not pass this one on.
    FirstWins,
    /// Both stay locked for ever.
    Deadlock,
    /// The gateway refuses it, and does not show the first.
    Silent,
}

impl Fake {
    /// The rows of `owner`, lowest first.
    pub fn rows(&self, owner: Address) -> Vec<Account> {
        let mut ceiling = self.counters(owner).credited;
        let ledger = self.ledger();
        let own = || ledger.settled.values().filter(|it| it.sender == owner);
        let openings = own().filter_map(|it| Some((it.lane(), it.base()?)));
        let lanes: Vec<_> = [(owner.lane(0), 0)].into_iter().chain(openings).collect();

        let mut row = |(lane, base): (Lane, u128)| {
            let paid = || own().filter(move |it| it.lane() == lane);
            let debited = base + paid().map(|it| u128::from(it.amount)).sum::<u128>();
            Account {
                address: owner,
                next: lane.first() + paid().count() as u64,
                balance: (std::mem::replace(&mut ceiling, base) - debited) as u64,
                debited,
            }
        };
        let mut rows: Vec<_> = lanes.into_iter().rev().map(&mut row).collect();
        rows.reverse();
        rows
    }

    /// The locks in slots that have not settled.
    pub fn open_locks(&self) -> Vec<SignedTransfer> {
        let ledger = self.ledger();
        let is_open = |it: &&SignedTransfer| !ledger.settled.contains_key(&it.transfer.slot());
        ledger.locks.iter().filter(is_open).copied().collect()
    }

    pub(super) fn is_contested(&self) -> bool {
        let locks = self.open_locks();
        let slots: std::collections::BTreeSet<_> =
            locks.iter().map(|it| it.transfer.slot()).collect();
        slots.len() < locks.len()
    }

    /// Why `signed` cannot be certified, if that is for a rival or for its lane.
    pub(super) fn refusal(&self, signed: SignedTransfer) -> Option<Problem> {
        let transfer = signed.transfer;
        if self.ledger().settled.contains_key(&transfer.slot()) {
            return None;
        }
        let locks = self.open_locks();
        let is_rival =
            |it: &&SignedTransfer| it.transfer.slot() == transfer.slot() && it.transfer != transfer;
        let contests = self.ledger().contests;
        if let Some(&first) = locks
            .iter()
            .find(is_rival)
            .filter(|_| contests != Contests::LastWins)
        {
            if contests == Contests::Deadlock && !locks.contains(&signed) {
                self.ledger().locks.push(signed);
            }
            if contests == Contests::Silent {
                return Some(problem(Code::Invalid));
            }
            let second = signed;
            return Some(Problem {
                proof: Some(Box::new(Equivocation { first, second })),
                ..problem(Code::Conflict)
            });
        }

        let mut rows = self.rows(transfer.sender);
        rows.retain(|row| row.lane() <= transfer.lane());
        let row = rows.pop()?;
        let known = locks.iter().map(|it| &it.transfer);
        let code = match transfer.base() {
            Some(base) if base < row.least_base(RESERVE, transfer.lane().number, known) => {
                if !locks.contains(&signed) {
                    self.ledger().locks.push(signed);
                }
                Code::Conflict
            }
            Some(_) => return None,
            None if transfer.sequence != row.next => Code::MissingPredecessor,
            None if transfer.amount + RESERVE > row.balance => Code::InsufficientFunds,
            None => return None,
        };
        Some(problem(code))
    }
}

pub(super) async fn read(
    State(fake): State<Fake>,
    Json(query): Json<LaneQuery>,
) -> Json<LaneProof> {
    let (nonce, account) = (query.nonce, query.account);
    fake.ledger().queries.push(Query { nonce, account });
    fake.pass_read().await;
    let is_above = |it: Transfer| it.lane().number == query.lane + 1;
    while fake.ledger().opens_once_read.is_some_and(is_above) {
        tokio::task::yield_now().await;
    }
    let mut rows = fake.rows(query.account);
    let lane = query.account.lane(query.lane);
    let opening = (fake.ledger().opens_once_read).take_if(|it| it.lane() == lane);
    fake.ledger()
        .settled
        .extend(opening.map(|it| (it.slot(), it)));
    let row = rows.iter().find(|row| row.lane() == lane).copied();
    let top = rows.pop().unwrap();
    let counters = LaneCounters {
        lane_next: row.map_or(lane.first(), |row| row.next),
        lane_balance: row.map_or(0, |row| row.balance),
        lane_debited: row.map_or(0, |row| row.debited),
        next: top.next,
        credited: top.credited(),
        debited: top.debited,
        paid: fake.counters(query.account).debited,
        held: rows.iter().map(|row| row.balance - RESERVE).sum(),
        undecided: fake.is_contested(),
    };

    let queries = vec![query];
    let result = LaneQuery::result(0, 1, Read::new(queries).tree(&[counters]).root());
    let witness = |signer| LaneWitness {
        signer,
        counters,
        path: Vec::new(),
        signature: Signed::new(&fake.network, signer, &key(signer as u8), result).signature,
    };
    Json(LaneProof {
        leaf: 0,
        leaves: 1,
        witnesses: fake.signers().map(witness).collect(),
        committee: 0,
    })
}

pub(super) async fn quiet(
    State(fake): State<Fake>,
    Json(query): Json<QuietQuery>,
) -> Json<Option<QuietProof>> {
    let QuietQuery { nonce, account, .. } = query;
    let top = fake.rows(account).pop().unwrap();
    let is_locked = (fake.open_locks().iter()).any(|it| it.transfer.sender == account);
    let is_alike = (top.next, top.debited) == (query.next, query.debited);
    if is_locked || !is_alike || top.credited() < query.credited {
        return Json(fake.ledger().false_quiet.clone());
    }
    fake.ledger().queries.push(Query { nonce, account });
    fake.pass_read().await;

    let result = QuietResult {
        lineup: LineupId::ZERO,
        leaves: 1,
        root: QuietQuery::tree(&[query]).root(),
        agreed: 1,
    };
    let witness = |signer| QuietWitness {
        signer,
        agreed: 1,
        signature: Signed::new(&fake.network, signer, &key(signer as u8), result).signature,
    };
    let proof = Some(QuietProof {
        lineup: LineupId::ZERO,
        leaf: 0,
        leaves: 1,
        path: Vec::new(),
        witnesses: fake.signers().map(witness).collect(),
    });
    let mut ledger = fake.ledger();
    (ledger.quiet, ledger.last_quiet) = (ledger.quiet + 1, proof.clone());
    Json(proof)
}

pub(super) async fn view(State(fake): State<Fake>, Path(address): Path<Address>) -> Response {
    match fake.look().await {
        Err(code) => super::respond(Err(code)),
        Ok(mut locks) => {
            locks.extend(&fake.ledger().shown_unlocked);
            let (verified, contested, lanes) = Default::default();
            let view = LanesView {
                verified,
                address,
                contested,
                lanes,
                locks,
            };
            Json(view).into_response()
        }
    }
}

/// It is refused while no read would be answered.
pub(super) async fn glance(State(fake): State<Fake>, Path(address): Path<Address>) -> Response {
    if fake.ledger().reads_left == Some(0) {
        return super::respond(Err(Code::Unavailable));
    }
    let next = fake.rows(address).pop().unwrap().next;
    let locked = (fake.open_locks().iter()).any(|it| it.transfer.sender == address);
    let told = fake.ledger().false_glance;
    let (next, locked) = told.map_or((next, locked), |next| (next, false));
    Json(Glance { next, locked }).into_response()
}
