//! What a gateway says of an account's lanes, worked out from the committee's ledger.

use crate::gateway::{Committee, Gateway, key};
use axum::{
    Json, Router,
    extract::{Path, State},
    routing::{get, post},
};
use lantern_protocol::*;

/// A read whose answer is kept back, so that it is old when it arrives.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum SlowRead {
    #[default]
    None,
    NextOf(u16),
    Kept(LaneQuery, LaneCounters),
}

impl Committee {
    /// Waits for the next read of `lane`, and keeps its answer back.
    pub async fn slow_a_read_of(&self, lane: u16) {
        self.slow_read.send_replace(SlowRead::NextOf(lane));
        let is_kept = |read: &SlowRead| matches!(read, SlowRead::Kept(..));
        self.slow_read.subscribe().wait_for(is_kept).await.unwrap();
    }

    pub fn end_slow_read(&self) {
        self.slow_read.send_replace(SlowRead::None);
    }

    async fn answer(&self, query: LaneQuery) -> LaneCounters {
        _ = self
            .unreadable
            .subscribe()
            .wait_for(|it| *it != Some(query.account))
            .await;
        let fresh = {
            let (settled, undecided, _places) = self.settled();
            LaneCounters {
                undecided,
                ..counters(&settled, query)
            }
        };
        if *self.slow_read.borrow() == SlowRead::NextOf(query.lane) {
            self.slow_read.send_replace(SlowRead::Kept(query, fresh));
        }
        let slow = *self.slow_read.borrow();
        match slow {
            SlowRead::Kept(kept, old) if kept == query => {
                _ = self
                    .slow_read
                    .subscribe()
                    .wait_for(|now| *now != slow)
                    .await;
                old
            }
            _ => fresh,
        }
    }
}

pub fn routes() -> Router<Gateway> {
    let look = async |State(Gateway { committee, .. }): State<Gateway>,
                      Path(address): Path<Address>| {
        Json(api::LanesView {
            verified: false,
            address,
            contested: false,
            lanes: vec![],
            locks: committee.locks.borrow().clone(),
        })
    };
    Router::new()
        .route("/v1/reads/lane", post(read))
        .route("/v1/accounts/{address}/lanes", get(look))
}

fn counters(ledger: &[Transfer], query: LaneQuery) -> LaneCounters {
    let sent = || ledger.iter().filter(|it| it.sender == query.account);
    let within = |lane| sent().filter(move |it| it.lane().number == lane);
    let units = |it: &Transfer| u128::from(it.amount);
    let next = |lane| query.account.lane(lane).first() + within(lane).count() as u64;
    let debited = |lane| {
        within(lane)
            .flat_map(Transfer::base)
            .chain(within(lane).map(units))
            .sum::<u128>()
    };

    let top = sent().map(|it| it.lane().number).max().unwrap_or(0);
    let credited = ledger
        .iter()
        .filter(|it| it.recipient == query.account)
        .map(units)
        .sum();
    let above = sent()
        .filter(|it| it.lane().number > query.lane)
        .flat_map(Transfer::base)
        .min();
    LaneCounters {
        lane_next: next(query.lane),
        lane_balance: above
            .unwrap_or(credited)
            .saturating_sub(debited(query.lane)) as u64,
        lane_debited: debited(query.lane),
        next: next(top),
        credited,
        debited: debited(top),
        paid: sent().map(units).sum(),
        held: 0,
        undecided: false,
    }
}

async fn read(
    State(Gateway {
        committee,
        holds_reads,
        ..
    }): State<Gateway>,
    Json(query): Json<LaneQuery>,
) -> Json<LaneProof> {
    _ = (committee.defers_reads.subscribe().wait_for(|it| !it)).await;
    let counters = committee.answer(query).await;
    _ = (holds_reads.subscribe().wait_for(|holds| !holds)).await;
    let result = LaneResult {
        leaves: 1,
        root: merkle::leaf(&encode(&(query, counters))),
        committee: 0,
    };
    let witness = |signer| LaneWitness {
        signer,
        counters,
        path: vec![],
        signature: Signed::new(&committee.network, signer, &key(signer as u8), result).signature,
    };
    Json(LaneProof {
        leaf: 0,
        leaves: 1,
        witnesses: committee.quorum().map(witness).collect(),
        committee: 0,
    })
}
