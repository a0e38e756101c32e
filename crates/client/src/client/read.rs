//! Reading an account: a quorum read, which is proved, or account information, which is not.
//!
//! Each read has a nonce of the client's own, so no gateway can replay an old answer.

use super::{
    Client,
    gateway::{Form, Gateway, Miss},
};
use crate::Error;
use futures_util::{FutureExt as _, StreamExt as _, TryStreamExt as _, future::join_all, stream};
use lantern_protocol::{
    Address, Balance, CompactProof, MAX_QUERIES, MAX_RUN, ManyProof, ManyQuery, Nonce, Query,
    ReadProof, Signed, SignedTransfer, Slot, Undecided, UndecidedPage, Verify as _,
    api::{AccountView, UndecidedQuery},
};
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{sync::SetOnce, time::timeout};

/// How long every gateway has to show an account's locks, if that is at most a quarter of the timeout. A gateway itself
/// waits no longer for its validators.
const LOOK: Duration = Duration::from_secs(5);

/// What it has however short the timeout. An honest gateway may wait a second for validators that have fallen silent.
const LEAST_LOOK: Duration = Duration::from_secs(2);

/// How many lists are read at once through each gateway. That keeps up with its reads over a wide area.
const LISTS_AT_ONCE: usize = 6;

/// A stretch of an account's undecided transfers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UndecidedList {
    /// The transfers, in order of slot, each with the proof against its sender.
    pub transfers: Vec<Undecided>,
    /// Where to go on from, if there are more.
    pub after: Option<Slot>,
    /// The most that a missing transfer can be for, or zero if none is missing. One may be if some sender signed three or
    /// more for a slot, and a validator that then lost its disk kept only two. Its receipt still settles when it is delivered.
    pub unlisted: u64,
}

impl Client {
    /// A quorum read. It reflects every transfer from or to `account` that was certified before the call,
    /// except those that are [undecided](Self::undecided). Once an account has thawed, only
    /// [`Self::read_lane`] says which of its slots have settled, and how much it has paid.
    pub async fn read(&self, account: Address) -> Result<Balance, Error> {
        // Every attempt uses the same nonce. A gateway goes on with a slow read after its caller
        // has timed out, and gives the proof to whoever asks again with that nonce. With a new
        // nonce each time, a slow read would never end.
        let query = Query {
            nonce: Nonce::knowing_lanes(lantern_protocol::entropy::fresh()),
            account,
        };
        let (query, network) = (&query, &self.network);
        let attempt = |gateway: Gateway| async move {
            let request = gateway.posting("/v1/reads", query);
            match gateway.binary::<ReadProof>(request).await? {
                Form::Json(proof) => gateway.check(|| proof.verify(network, query)).await,
                Form::Binary(bytes) => {
                    let proof = CompactProof(bytes);
                    Ok(gateway.check(|| proof.read(network, query)).await?.0)
                }
            }
        };
        (self.race(2 * self.hedge, attempt).await).map_err(Error::Unanswered)
    }

    /// A quorum read of each of `accounts`, in their order. Each 1,024 share one request and one set of signatures, and the
    /// timeout bounds each request. It is no snapshot: a payment between two of them that is made meanwhile may show in only one.
    pub async fn read_many(&self, accounts: &[Address]) -> Result<Vec<Balance>, Error> {
        self.read_many_showing(accounts, |_| ()).await
    }

    /// The same, and tells `progress` how many it has read.
    pub async fn read_many_showing(
        &self,
        accounts: &[Address],
        mut progress: impl FnMut(usize),
    ) -> Result<Vec<Balance>, Error> {
        let count = self.gateways.len();
        let read = |(turn, accounts): (usize, &[Address])| {
            let mut client = self.clone();
            if turn > 0 {
                client.favourite = Arc::new(((self.favourite.load(Relaxed) + turn) % count).into());
            }
            client.read_list(ManyQuery {
                nonce: Nonce::knowing_lanes(lantern_protocol::entropy::fresh()),
                accounts: accounts.into(),
            })
        };
        let reads = Vec::from_iter(accounts.chunks(MAX_QUERIES).enumerate().map(read));
        let mut lists = stream::iter(reads).buffered(LISTS_AT_ONCE * count);
        let mut balances = Vec::with_capacity(accounts.len());
        while let Some(list) = lists.try_next().await? {
            balances.extend(list);
            progress(balances.len());
        }
        Ok(balances)
    }

    async fn read_list(self, query: ManyQuery) -> Result<Vec<Balance>, Error> {
        let (query, network) = (&query, &self.network);
        let attempt = |gateway: Gateway| async move {
            let proof: ManyProof = gateway.post("/v1/reads/many", query).await?;
            gateway.check(|| proof.verify(network, query)).await
        };
        (self.race(2 * self.hedge, attempt).await).map_err(Error::Unanswered)
    }

    /// Answers `query`, whose nonce must be new, with validators' own results, of which they can be asked more.
    pub(crate) async fn prove(&self, query: Query) -> Result<(Balance, ReadProof), Error> {
        let attempt = |gateway: Gateway| async move {
            let proof: ReadProof = gateway.post("/v1/reads", &query).await?;
            let balance = gateway
                .check(|| proof.verify(&self.network, &query))
                .await?;
            Ok((balance, proof))
        };
        self.race(2 * self.hedge, attempt)
            .await
            .map_err(Error::Unanswered)
    }

    /// The transfers from or to `account`, past the slot `after`, that no quorum can call certified or not.
    pub async fn undecided(
        &self,
        account: Address,
        after: Option<Slot>,
    ) -> Result<UndecidedList, Error> {
        let pages = self.undecided_pages(account, after, false).await?;
        Ok(self.merge(&pages))
    }

    /// The pages of at least a quorum. What they list is yet to be checked.
    pub(super) async fn undecided_pages(
        &self,
        account: Address,
        after: Option<Slot>,
        blocked: bool,
    ) -> Result<Vec<UndecidedPage>, Error> {
        // One nonce for all attempts, as for a read.
        let asked = UndecidedQuery {
            query: Query {
                nonce: Nonce(lantern_protocol::entropy::fresh()),
                account,
            },
            after,
            blocked,
        };
        let attempt = |gateway: Gateway| async move {
            let pages: Vec<Signed<UndecidedPage>> =
                gateway.post("/v1/reads/undecided", &asked).await?;
            gateway
                .check(|| UndecidedPage::verify_quorum(&self.network, &pages))
                .await?;
            let pages = Vec::from_iter(pages.into_iter().map(|it| it.statement));
            let answers = |page: &UndecidedPage| (page.query, page.after) == (asked.query, after);
            match pages.iter().all(answers) {
                true => Ok(pages),
                false => Err(gateway.lied("it answers another question")),
            }
        };
        self.race(self.hedge, attempt)
            .await
            .map_err(Error::Unanswered)
    }

    /// The union of a quorum's verified pages, as far as all of them reach.
    fn merge(&self, pages: &[UndecidedPage]) -> UndecidedList {
        let mut union = BTreeMap::new();
        let mut ends = Vec::new();
        for page in pages {
            let mut last = None;
            for item in page.transfers.iter().take(UndecidedPage::LIMIT) {
                let transfer = item.transfer.transfer;
                let key = (transfer.slot(), transfer.id());
                // A Byzantine validator may list transfers that are forged or irrelevant. Those are
                // dropped, and the rest of its page still counts.
                if page.is_about(&transfer)
                    && (union.contains_key(&key) || item.verify(&self.network).is_ok())
                {
                    union.entry(key).or_insert(*item);
                    last = Some(transfer.slot());
                }
            }
            ends.extend(last.filter(|_| page.more));
        }

        let after = ends.into_iter().min();
        let reached = union
            .into_iter()
            .filter(|((slot, _), _)| after.is_none_or(|end| *slot <= end));
        UndecidedList {
            transfers: reached.map(|(_, item)| item).collect(),
            after,
            unlisted: pages.iter().fold(0, |most, page| page.unlisted.max(most)),
        }
    }

    /// What a gateway says of `account`, which is quicker than a read. **Its balance and sequence
    /// are unverified.** Its pending transfers and its proof are signed by the account, and have
    /// been checked.
    pub async fn account_info(&self, account: Address) -> Result<AccountView, Error> {
        let attempt = |gateway| async move { self.account_info_at(&gateway, account).await };
        self.race(self.hedge, attempt)
            .await
            .map_err(Error::Unanswered)
    }

    /// Asks every gateway about `account`, since any one of them may hide a transfer that it has
    /// signed.
    pub async fn account_info_from_all(&self, account: Address) -> Result<Vec<AccountView>, Error> {
        let ask = |gateway| async move { self.account_info_at(&gateway, account).await };
        let (views, is_whole) = self.ask_all(ask).await;
        is_whole.map(|()| views)
    }

    /// What the gateways answered, and an error unless one did and all had their time to. One that hangs has little.
    pub(super) async fn ask_all<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        attempt: impl Fn(Gateway) -> F,
    ) -> (Vec<T>, Result<(), Error>) {
        // A look that the time cuts short must not pass for a whole one, so it is never less than this.
        let look = (self.timeout / 4).clamp(LEAST_LOOK, LOOK.max(5 * self.hedge));
        let left = self.time_left();
        let has_first = &SetOnce::new();
        let first = self.race(self.hedge, &attempt);
        let first = first.inspect(|_| _ = has_first.set(()));
        let ask = |gateway: Gateway| {
            let view = timeout(look, attempt(gateway.clone()));
            // Until one has answered, it may be the client's own link that is silent.
            timeout(left, async move {
                tokio::select! {
                    biased;
                    view = view => view.ok(),
                    () = has_first.wait().then(|()| self.until_silent(&gateway)) => None,
                }
            })
        };
        let others = join_all(self.gateways.iter().cloned().map(ask));
        let (first, others) = tokio::join!(first, others);

        let is_late = others.iter().any(Result::is_err);
        let mut views: Vec<_> = others.into_iter().flatten().flatten().flatten().collect();
        let is_answered = first
            .map(|view| views.push(view))
            .map_err(Error::Unanswered);
        if is_late {
            let hint = self.gateways[0].miss("it did not answer in time").hint;
            return (views, Err(Error::Unanswered(hint)));
        }
        (views, is_answered)
    }

    /// The answers of the gateways that answer soon. That may be none, and this leaves most of the time.
    pub(super) async fn ask_any<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        attempt: impl Fn(Gateway) -> F,
    ) -> Vec<T> {
        let look = (5 * self.hedge).min(self.time_left() / 4);
        let ask = |gateway| timeout(look, attempt(gateway));
        let views = join_all(self.gateways.iter().cloned().map(ask)).await;
        views.into_iter().flatten().flatten().collect()
    }

    pub(super) async fn account_info_at(
        &self,
        gateway: &Gateway,
        account: Address,
    ) -> Result<AccountView, Miss> {
        let view: AccountView = gateway.get(&format!("/v1/accounts/{account}")).await?;
        let signed = || {
            view.pending
                .iter()
                .chain(view.proof.iter().map(|proof| &proof.first))
        };
        if view.address != account || signed().any(|signed| signed.transfer.sender != account) {
            return Err(gateway.lied("it is about another account"));
        }

        // Counted first, since each costs a signature to check.
        if view.pending.len() > MAX_RUN {
            return Err(gateway.lied("an account has too many locks"));
        }

        SignedTransfer::verify_all(&self.network, &view.pending)
            .and_then(|()| {
                view.proof
                    .map_or(Ok(()), |proof| proof.verify(&self.network))
            })
            .map_err(|invalid| gateway.lied(invalid))?;
        Ok(AccountView {
            verified: false,
            ..view
        })
    }
}
