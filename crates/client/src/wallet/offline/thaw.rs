//! Drafts of openings and refunds, for an account whose key has no network.
//!
//! An opening with too high a base would hold money for nothing. So its draft bears the signed transfers that it leaves
//! room for, and the signer works the base out again. A draft that hides one only gets an opening that validators refuse.

use super::Draft;
use crate::{
    Client, Error, Rows,
    client::{agreed_row, new_query},
    wallet::{outbox::Transaction, pending::held, thaw::lane_unfunded},
};
use lantern_protocol::{
    Address, Lane, LaneCounters, LaneProof, Network, SignedTransfer, Transfer, Verify as _,
};
use lantern_wallet_rules::{Closed, Known, PATIENCE, Row, Rules, Step, Wish};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

/// Why the rules call for a draft's transfer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Grounds {
    /// The lane that the draft's proof is of.
    pub lane: u16,
    /// What the account is known to have signed.
    shown: Vec<SignedTransfer>,
}

fn known(shown: &[SignedTransfer]) -> Known {
    shown.iter().map(|it| it.transfer).collect()
}

impl Grounds {
    /// Fails if `opening` skips a lane above the slot `next` that nobody has tried. Only a few are within reach, so
    /// none might be left if it failed.
    pub fn check_no_skip(
        &self,
        books: &Transaction<'_>,
        opening: &Transfer,
        next: u64,
    ) -> Result<(), Error> {
        let known = known(&self.shown);
        let lanes = (1..opening.lane().number).map(|it| opening.sender.lane(it).first());
        for first in lanes.filter(|&first| first > next) {
            if known.at(first).is_empty() && books.by_sequence(first)?.is_none() {
                return Err(Error::BadDraft(
                    "the draft skips a lane. Draft the first lane that has not been tried",
                ));
            }
        }
        Ok(())
    }

    /// Checks that the rules give `transfer`. `proof` has been verified, and gave `read`.
    pub fn check(
        &self,
        network: &Network,
        transfer: &Transfer,
        proof: &LaneProof,
        read: &LaneCounters,
    ) -> Result<(), Error> {
        self.shown.verify(network)?;
        let (top, known) = (Row::top(read), known(&self.shown));
        let rules = Rules::new(transfer.sender, network.parameters().reserve);
        let is_right = known.iter().all(|it| it.sender == transfer.sender)
            && match transfer.is_opening() {
                true => opening(network, &top, &known, transfer.lane())? == *transfer,
                false => agreed_row(network, proof, self.lane)
                    .is_some_and(|row| rules.closed(&row, &known) == Closed::Refund(*transfer)),
            };
        (is_right.then_some(())).ok_or(Error::BadDraft(
            "the draft is not the thaw that its proof calls for",
        ))
    }
}

/// The opening of the first free lane from `least` on. It leaves no room for an opening that is not `known`, since a transfer
/// that was given up could be paid from there.
fn opening(network: &Network, top: &Row, known: &Known, least: Lane) -> Result<Transfer, Error> {
    let rules = Rules::new(least.owner, network.parameters().reserve);
    let wish = Wish {
        own: None,
        has_waited: true,
        wants_lane: true,
        consents: true,
    };
    match rules.open(top, known, wish) {
        Step::Open(first) if least.number <= rules.farthest_lane(top) => {
            Ok(Transfer::opening(first.lane().max(least), first.weight()))
        }
        Step::Unfunded { lacking } => Err(lane_unfunded(network, rules.spare(top), lacking)),
        _ => Err(Error::BadDraft(
            "no lane can be opened so far above the account's own",
        )),
    }
}

impl Client {
    /// Drafts the next step in thawing `owner`, if any needs its key: an opening, or a refund of what a closed lane no longer
    /// holds for anyone. Like any wallet, it first tries to finish what is signed. With a `lane`, it opens that one even
    /// if there is no contest.
    pub async fn draft_thaw(
        &self,
        owner: Address,
        lane: Option<u16>,
    ) -> Result<Option<Draft>, Error> {
        let (rules, mut tried) = (self.rules(owner), Vec::new());
        loop {
            let shown = self.shown(owner).await?;
            let query = new_query(owner.lane(0));
            let (balance, proof) = self.prove_lane(query).await?;
            let (top, known) = (Row::top(&balance.counters), known(&shown));

            let step = match lane.filter(|&lane| lane > top.lane()) {
                Some(lane) => Step::Open(opening(
                    self.network(),
                    &top,
                    &known,
                    owner.lane(lane.min(Lane::HIGHEST)),
                )?),
                None => rules.step_after(&top, &known, Wish::default(), tried.last().copied()),
            };
            let transfer = match step {
                Step::Pay => return self.draft_refund(owner, shown).await,
                Step::Finish(transfer) if tried.contains(&transfer) => {
                    return Err(held("a transfer of the account is still settling".into()));
                }
                Step::Finish(transfer) => {
                    self.try_finishing(&shown, transfer).await;
                    tried.push(transfer);
                    continue;
                }
                Step::Open(opening) => opening,
                Step::Ask(opening) => {
                    let lane = opening.lane().number;
                    let why = format!(
                        "two openings have failed. A third, with --lane {lane}, may hold more money"
                    );
                    return Err(Error::Stuck(why, None));
                }
                Step::Unfunded { .. } | Step::NoLane => {
                    opening(self.network(), &top, &known, owner.lane(0))?
                }
            };
            return Ok(Some(Draft {
                alike: Default::default(),
                unshown: Vec::new(),
                transfer,
                nonce: query.nonce,
                proof,
                rosters: super::rosters_of(self.network()),
                thaw: Some(Grounds { lane: 0, shown }),
            }));
        }
    }

    /// Sends one of `shown`, and gives it its time. The next read says what came of that.
    async fn try_finishing(&self, shown: &[SignedTransfer], transfer: Transfer) {
        let deadline = Instant::now() + PATIENCE;
        if let Some(signed) = shown.iter().find(|it| it.transfer == transfer)
            && self.within(PATIENCE).pay(signed).await.is_err()
        {
            sleep_until(deadline).await;
        }
    }

    async fn draft_refund(
        &self,
        owner: Address,
        shown: Vec<SignedTransfer>,
    ) -> Result<Option<Draft>, Error> {
        let (rules, known) = (self.rules(owner), known(&shown));
        for row in self.rows(owner, &Rows::default()).await?.closed {
            if let Closed::Refund(transfer) = rules.closed(&row, &known) {
                let query = new_query(transfer.lane());
                let draft = Draft {
                    alike: Default::default(),
                    unshown: Vec::new(),
                    transfer,
                    nonce: query.nonce,
                    proof: self.prove_lane(query).await?.1,
                    rosters: super::rosters_of(self.network()),
                    thaw: Some(Grounds {
                        lane: query.lane,
                        shown,
                    }),
                };
                return draft.check(self.network()).map(|_| Some(draft));
            }
        }
        Ok(None)
    }
}
