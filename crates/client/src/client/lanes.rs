//! Reading an account across its lanes.
//!
//! Once an account has thawed, one sequence no longer says which of its slots have settled. Each lane has its own.

use super::{
    Client,
    gateway::{Form, Gateway, Miss},
};
use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{FutureExt as _, StreamExt as _, TryStreamExt as _, stream};
use lantern_protocol::{
    Address, CompactProof, Equivocation, Lane, LaneBalance, LaneProof, LaneQuery, MAX_RUN, Network,
    Nonce, QuietProof, QuietQuery, SignedTransfer, Slot, api::LanesView,
};
use lantern_wallet_rules::{Hold, Row, Rules};
use std::time::Duration;
use tokio::time::timeout;

/// How many lanes are read at once.
const READS_AT_ONCE: usize = 8;

/// The most transfers that one gateway may show, since each costs a signature to check: three rivals for each slot of a
/// closed lane and of the highest, and their openings.
const MAX_SHOWN: usize = 8 * MAX_RUN;

/// How long a payment waits for the account's undecided list. Strangers can make the list long, and can use up the
/// validators' ration of long lists, so no payment may depend on it.
const LIST_WAIT: Duration = Duration::from_secs(1);

/// All the rows of an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows {
    /// The highest, which takes credits and makes new payments.
    pub top: Row,
    /// The others, in order of lane.
    pub closed: Vec<Row>,
}

impl Client {
    /// A wallet's rules for `account`, on this network.
    pub fn rules(&self, account: Address) -> Rules {
        Rules::new(account, self.network.parameters().reserve)
    }

    /// A quorum read of an account and one of its lanes.
    pub async fn read_lane(&self, lane: Lane) -> Result<LaneBalance, Error> {
        Ok(self.prove_lane(new_query(lane)).await?.0)
    }

    /// Whether a quorum read shows that some transfer has settled in `slot`.
    pub async fn is_settled(&self, slot: Slot) -> Result<bool, Error> {
        Ok(self.read_lane(slot.lane()).await?.counters.lane_next > slot.sequence)
    }

    /// Answers `query`, whose nonce must be new.
    pub(crate) async fn prove_lane(
        &self,
        query: LaneQuery,
    ) -> Result<(LaneBalance, LaneProof), Error> {
        let (query, network) = (&query, &self.network);
        let attempt = |gateway: Gateway| async move {
            let request = gateway.posting("/v1/reads/lane", query);
            match gateway.binary::<LaneProof>(request).await? {
                Form::Json(proof) => {
                    Ok((gateway.check(|| proof.verify(network, query)).await?, proof))
                }
                Form::Binary(bytes) => {
                    let proof = CompactProof(bytes);
                    gateway.check(|| proof.read_lane(network, query)).await
                }
            }
        };
        (self.race(2 * self.hedge, attempt).await).map_err(Error::Unanswered)
    }

    /// Reads every row of `account`. Those that were spent in an `earlier` answer are not read again.
    pub async fn rows(&self, account: Address, earlier: &Rows) -> Result<Rows, Error> {
        let client = self.since(self.began());
        loop {
            if let Some(rows) = client.rows_if_whole(account, earlier).await? {
                return Ok(rows);
            }
        }
    }

    /// As [`Self::rows`], for a payer that has `expected` rows, all spent but the highest. If a quorum confirms them, which takes
    /// one round, they are returned. The account may then have been credited more than they say.
    pub(crate) async fn rows_expecting(
        &self,
        account: Address,
        expected: Rows,
    ) -> Result<Rows, Error> {
        let client = self.since(self.began());
        let is_quiet = client.is_quiet(account, expected.top).shared();
        let read = async {
            _ = timeout(
                (2 * self.hedge).min(client.time_left() / 8),
                is_quiet.clone(),
            )
            .await;
            client.rows(account, &expected).await
        };
        tokio::select! {
            biased;
            true = is_quiet.clone() => Ok(expected.clone()),
            rows = read => rows,
        }
    }

    /// Whether a [quiet read](QuietProof) confirms `top`. Any other answer ends it, since an ordinary read will do.
    async fn is_quiet(&self, account: Address, top: Row) -> bool {
        let query = &QuietQuery {
            nonce: Nonce(lantern_protocol::entropy::fresh()),
            account,
            next: top.next,
            credited: top.credited,
            debited: top.debited,
        };
        let attempt = |gateway: Gateway| async move {
            let proof = gateway.post::<Option<QuietProof>>("/v1/reads/quiet", query);
            let Ok(Some(proof)) = proof.await else {
                return Ok(false);
            };
            let checked = gateway.check(|| proof.verify(&self.network, query));
            Ok(checked.await.is_ok())
        };
        self.race(2 * self.hedge, attempt).await.unwrap_or(false)
    }

    /// Each lane has a read of its own. If an opening settles between two, one may show the row that it cut, and the other
    /// not yet its own. They then hold less than the first read said, and this returns nothing.
    async fn rows_if_whole(&self, account: Address, earlier: &Rows) -> Result<Option<Rows>, Error> {
        let rules = self.rules(account);
        let mut closed = earlier.closed.clone();
        closed.retain(|row| rules.spare(row) == 0);
        let is_open_to_change = |lane: &u16| closed.binary_search_by_key(lane, Row::lane).is_err();

        let first = (0..=Lane::HIGHEST).find(is_open_to_change).unwrap_or(0);
        let (balance, proof) = self.prove_lane(new_query(account.lane(first))).await?;
        let top = Row::top(&balance.counters);
        let lanes: Vec<_> = (first..top.lane()).filter(is_open_to_change).collect();
        let mut proof = Some(proof);
        let reads =
            stream::iter(lanes).map(|lane| self.closed_row(account.lane(lane), proof.take()));
        let rows: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;

        closed.extend(rows.into_iter().flatten());
        closed.sort_by_key(Row::lane);
        let held: u128 = closed.iter().map(|row| rules.spare(row)).sum();
        let is_whole =
            closed.len() == usize::from(top.lane()) || held >= balance.counters.held.into();
        Ok(is_whole.then_some(Rows { top, closed }))
    }

    /// The row of a lane below the highest, unless that lane is not open. It reads until witnesses agree.
    async fn closed_row(
        &self,
        lane: Lane,
        mut proof: Option<LaneProof>,
    ) -> Result<Option<Row>, Error> {
        let client = self.since(self.began());
        loop {
            let proof = match proof.take() {
                Some(proof) => proof,
                None => client.prove_lane(new_query(lane)).await?.1,
            };
            if let Some(row) = agreed_row(&self.network, &proof, lane.number) {
                return Ok((lane.number == 0 || row.next > lane.first()).then_some(row));
            }
        }
    }

    /// What the closed lanes of `account` hold. A quorum proves the amounts, but gateways can leave out a claim.
    pub async fn holds(&self, account: Address) -> Result<Vec<Hold>, Error> {
        let none = Rows::default();
        let (rows, shown) = tokio::join!(self.rows(account, &none), self.shown_by_any(account));
        let known = shown.iter().map(|signed| signed.transfer).collect();
        Ok(self.rules(account).holds(&rows?.closed, &known))
    }

    /// Every lock, rival and opening of `account` that any gateway shows. Their signatures have been checked.
    pub async fn shown(&self, account: Address) -> Result<Vec<SignedTransfer>, Error> {
        let (shown, is_whole) = self.shown_by_all(account).await;
        is_whole.map(|()| shown)
    }

    /// What the gateways showed, and an error unless one answered and all had their time to.
    pub(crate) async fn shown_by_all(
        &self,
        account: Address,
    ) -> (Vec<SignedTransfer>, Result<(), Error>) {
        let (shown, is_whole) = self.ask_all(|it| self.shown_at(it, account)).await;
        (shown.concat(), is_whole)
    }

    /// What the gateways that answer soon show. That may be none, and this leaves most of the time.
    pub(crate) async fn shown_by_any(&self, account: Address) -> Vec<SignedTransfer> {
        self.ask_any(|it| self.shown_at(it, account)).await.concat()
    }

    /// What a signer must see to when the rules say to [look](lantern_wallet_rules::Turn::Look). Strangers can make a read
    /// undecided, so this never fails for a signer that `is_alone`.
    pub async fn look(
        &self,
        owner: Address,
        top: &Row,
        is_alone: bool,
    ) -> Result<Vec<SignedTransfer>, Error> {
        let mut shown = match top.undecided {
            true => self.contest_of(owner, top).await,
            false => Vec::new(),
        };
        if !is_alone {
            shown.extend(self.shown(owner).await?);
        }
        Ok(shown)
    }

    /// What shows whether it is a contest of `owner`'s own that makes its `top` row undecided.
    pub(crate) async fn contest_of(&self, owner: Address, top: &Row) -> Vec<SignedTransfer> {
        let next = owner.lane(0).slot(top.next);
        let wait = LIST_WAIT.min(self.time_left() / 4);
        let list = timeout(wait, self.undecided(owner, before(next))).await;
        let list = list.ok().and_then(Result::ok);

        let items = list.iter().flat_map(|list| &list.transfers);
        let shown = items.flat_map(|it| [it.transfer, it.proof.first, it.proof.second]);
        let mut shown: Vec<_> = shown.filter(|it| it.transfer.sender == owner).collect();
        // No list names an opening, or what one blocks.
        if list.is_none_or(|list| list.unlisted > 0) {
            // The same ration covers these, so no payment may depend on them either.
            shown.extend(self.shown_by_any(owner).await);
        }
        shown
    }

    async fn shown_at(
        &self,
        gateway: Gateway,
        account: Address,
    ) -> Result<Vec<SignedTransfer>, Miss> {
        let path = format!("/v1/accounts/{account}/lanes");
        let LanesView { locks, .. } = gateway.get(&path).await?;
        if locks.len() > MAX_SHOWN || locks.iter().any(|it| it.transfer.sender != account) {
            return Err(gateway.lied("its locks are too many, or another account's"));
        }
        SignedTransfer::verify_all(&self.network, &locks).map_err(|it| gateway.lied(it))?;
        Ok(locks)
    }

    /// The proof that `account` cannot send: it signed twice for a slot that a quorum read shows open, in its highest lane.
    ///
    /// Either answer is a quorum's, so no gateway can hide a freeze. It takes one read, and a second only if that is undecided.
    pub async fn freeze(&self, account: Address) -> Result<Option<Equivocation>, Error> {
        // A payment waits only so long for this, so all the silent gateways together may cost one hedge.
        let others = (self.gateways.len() as u32 - 1).max(1);
        let client = self.clone().with_hedge(self.hedge / others);

        let read = client.read_lane(account.lane(0)).await?.counters;
        if !read.undecided {
            return Ok(None);
        }
        let next = account.lane(0).slot(read.next);
        let list = client.undecided(account, before(next)).await?;
        let mut proofs = list.transfers.iter().map(|item| item.proof);
        Ok(proofs.find(|proof| proof.slot().sender == account && proof.slot() >= next))
    }
}

/// The row of the closed `lane` that a verified `proof` is of, if its witnesses agree on one.
pub(crate) fn agreed_row(network: &Network, proof: &LaneProof, lane: u16) -> Option<Row> {
    let counters = proof.witnesses.iter().map(|witness| witness.counters);
    let rows: Vec<_> = counters
        .filter(|counters| Row::top(counters).lane() > lane)
        .map(|counters| Row {
            next: counters.lane_next,
            debited: counters.lane_debited,
            credited: (counters.lane_debited).saturating_add(counters.lane_balance.into()),
            undecided: false,
        })
        .collect();
    Row::agreed(&rows, network.size() - network.quorum())
}

pub(crate) fn new_query(lane: Lane) -> LaneQuery {
    LaneQuery {
        nonce: Nonce(lantern_protocol::entropy::fresh()),
        account: lane.owner,
        lane: lane.number,
    }
}

/// The slot that comes just before `slot`, in the order of all accounts' slots.
///
/// An undecided list is in that order, and also holds frozen accounts' payments to its account, of which an attacker can
/// make any number. So whoever wants an account's own contest starts the list here.
fn before(
    Slot {
        mut sender,
        sequence,
    }: Slot,
) -> Option<Slot> {
    if sequence == 0 {
        let last = sender.0.iter().rposition(|&byte| byte > 0)?;
        sender.0[last] -= 1;
        sender.0[last + 1..].fill(u8::MAX);
    }
    Some(Slot {
        sender,
        sequence: sequence.checked_sub(1).unwrap_or(Slot::MAX_SEQUENCE),
    })
}
