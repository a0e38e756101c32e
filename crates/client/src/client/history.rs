//! Asking indexers for old transfers. Every transfer that this returns comes with a receipt that was verified.
//!
//! So an indexer cannot invent a transfer, alter one, or change the time in its batch. It can leave one out, or list
//! one twice. Count each slot once, and compare the sums with a quorum read: [`Totals`] does both.

use super::{
    Client, Counted,
    gateway::{Gateway, Miss},
};
use crate::Error;
use lantern_protocol::{
    Address, Balance, Bundle, Entry, InclusionBuilder, Invalid, Network, Receipt, Slot, Transfer,
    TransferId, Verified, Verify as _,
    api::Code,
    decode,
    history::{
        DEFAULT_LIMIT, Entries, IndexerStatus, Opening, Page, Record, Search, Volume, VolumeQuery,
    },
};
use reqwest::StatusCode;
use serde::{Serialize, de::DeserializeOwned};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;

/// How long one indexer may take before the next is asked as well. It is long, since a cursor means nothing to
/// another indexer, which starts the search again.
const HEDGE: Duration = Duration::from_secs(5);

/// A connection to any number of untrusted indexers. Clones share it.
#[derive(Clone, Debug)]
pub struct History(Client);

/// One page of a search. Its records are distinct, meet the search's conditions, and are proved by its bundles.
#[derive(Clone, Debug)]
pub struct HistoryPage {
    /// The transfers, in the order asked for. All but their `indexed` times is proved.
    pub records: Vec<Record>,
    /// Their receipts, and no others.
    pub bundles: Vec<Verified<Bundle>>,
    /// Where to resume, once these are stored.
    pub cursor: String,
    /// Whether more may follow now. A page can be empty, and still have more after it.
    pub more: bool,
    /// Whether the cursor was another indexer's, so that this is the first page again.
    pub restarted: bool,
    /// Whether the indexer admits that it may lack transfers, so that the last page is not the end of the history.
    pub incomplete: bool,
}

impl HistoryPage {
    /// The receipt for one of its records.
    pub fn receipt(&self, slot: Slot) -> Option<Receipt> {
        self.bundles.iter().find_map(|bundle| {
            let mut inclusions = bundle.inclusions.iter();
            let inclusion = inclusions.find(|inclusion| inclusion.transfer.slot() == slot)?;
            Some(Receipt {
                inclusion: inclusion.clone(),
                certificate: bundle.certificate.clone(),
            })
        })
    }
}

impl History {
    /// A client that asks `indexers` in the order given, and stays with the one that last answered.
    pub fn new(
        network: impl Into<Arc<Network>>,
        indexers: &[impl AsRef<str>],
    ) -> Result<Self, Error> {
        if indexers.is_empty() {
            return Err(Error::NoIndexer);
        }
        let client = Client::new(network, indexers)?;
        Ok(Self(Client {
            has_pulses: false,
            gateways: client.gateways.iter().map(Gateway::as_indexer).collect(),
            ..client
        }))
    }

    /// Sets how long a request is tried before it is reported as unanswered. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self(self.0.with_timeout(timeout))
    }

    /// One client for each indexer. An indexer that leaves a transfer out still answers, so when a history does not
    /// add up, ask each in turn.
    pub fn each(&self) -> impl Iterator<Item = Self> {
        self.0.each().map(Self)
    }

    /// As [`Self::each`], but a URL that is listed twice comes once.
    pub fn distinct(&self) -> impl Iterator<Item = Self> {
        let mut seen = std::collections::HashSet::new();
        self.each()
            .filter(move |it| seen.insert(it.url().to_owned()))
    }

    /// The URL of its first indexer. A follower keeps a cursor for [each](Self::each).
    pub fn url(&self) -> &str {
        &self.0.gateways[0].url
    }

    /// One page of `search`. Its `proofs` is ignored, since this always asks for them.
    pub async fn page(&self, search: &Search) -> Result<HistoryPage, Error> {
        let search = &Search {
            proofs: true,
            ..search.clone()
        };
        let attempt = |indexer: Gateway| async move {
            let page: Page = query(&indexer, "/v1/transfers", search).await?;
            let committees = page
                .bundles
                .iter()
                .map(|it| it.certificate.header.committee);
            indexer.learn_of(committees.max().unwrap_or(0)).await?;
            check_page(&self.0.network, search, page).map_err(|why| indexer.lied(why))
        };
        self.ask(attempt).await
    }

    /// The receipt for `slot`. That none is found does not prove that none exists.
    pub async fn receipt(&self, slot: Slot) -> Result<Verified<Receipt>, Error> {
        self.find(|indexer| async move { self.0.receipt_at(&indexer, slot).await })
            .await
    }

    /// The receipt for the transfer with this id. That none is found does not prove that none exists.
    pub async fn receipt_by_id(&self, id: TransferId) -> Result<Verified<Receipt>, Error> {
        let attempt = |indexer: Gateway| async move {
            let receipt: Receipt = indexer.get(&format!("/v1/transfers/{id}/receipt")).await?;
            if receipt.transfer().id() != id {
                return Err(indexer.lied("the receipt is for another transfer"));
            }
            indexer
                .learn_of(receipt.certificate.header.committee)
                .await?;
            let verified = receipt.verified(&self.0.network);
            verified.map_err(|invalid| indexer.lied(invalid))
        };
        self.find(attempt).await
    }

    /// What the genesis gave `account`. It is proved to be at least this.
    pub async fn opening(&self, account: Address) -> Result<u64, Error> {
        let attempt = |indexer: Gateway| async move {
            let opening: Opening = indexer
                .get(&format!("/v1/accounts/{account}/opening"))
                .await?;
            let verdict = opening.verify(&self.0.network, &account);
            verdict.map_err(|invalid| indexer.lied(invalid))?;
            Ok(opening.balance)
        };
        // A zero needs no proof, so it stands only once every indexer has had its time to show more.
        match self.ask(&attempt).await? {
            0 => Ok(self
                .0
                .ask_all(attempt)
                .await
                .0
                .into_iter()
                .max()
                .unwrap_or(0)),
            proved => Ok(proved),
        }
    }

    /// How complete an indexer says that it is. Nothing proves this.
    pub async fn status(&self) -> Result<IndexerStatus, Error> {
        self.ask(|indexer| async move { indexer.get("/v1/status").await })
            .await
    }

    /// The network's volume over time. Nothing proves this.
    pub async fn volume(&self, span: VolumeQuery) -> Result<Volume, Error> {
        self.ask(|indexer| async move { query(&indexer, "/v1/volume", &span).await })
            .await
    }

    /// The bytes of the [`Entries`](lantern_protocol::history::Entries) after one of an indexer's positions, for
    /// another indexer. These alone are not checked here, since that takes too long for an async task.
    pub async fn entries(&self, after: u64) -> Result<Vec<u8>, Error> {
        let attempt = |indexer: Gateway| async move {
            let request = indexer.request(&format!("/v1/entries?after={after}"));
            indexer
                .bytes(indexer.send(request, StatusCode::OK).await?)
                .await
        };
        self.ask(attempt).await
    }

    /// Reads a stretch of the whole network's transfers, `after` one of the first indexer's positions. Returns the receipts of
    /// those that are `wanted`, and where to go on from.
    pub(crate) async fn sift(
        &self,
        after: u64,
        wanted: impl Fn(&Transfer) -> bool + Send + 'static,
    ) -> Result<(Vec<Verified<Bundle>>, u64), Error> {
        let (indexer, network) = (&self.0.gateways[0], self.0.network.clone());
        let lied = |invalid| Error::NoHistory(indexer.lied(invalid).hint);
        let bytes = self.entries(after).await?;
        let decoded = spawn_blocking(move || decode::<Entries>(&bytes)).await;
        let Entries { entries, after } = decoded.expect("decoding does not panic").map_err(lied)?;

        let committees = entries.iter().map(|entry| match entry {
            Entry::Batch(_, certificate) => certificate.header.committee,
            Entry::Receipt(run) => run.receipt().certificate.header.committee,
        });
        let learnt = indexer.learn_of(committees.max().unwrap_or(0)).await;
        learnt.map_err(|miss| Error::NoHistory(miss.hint))?;
        let sifted = spawn_blocking(move || {
            let entries = entries.iter();
            let entries = entries.filter(|entry| entry.transfers().iter().any(&wanted));
            let bundles = entries.map(|entry| receipts_in(&network, entry, &wanted));
            bundles.filter_map(Result::transpose).collect()
        });
        let bundles: Result<_, _> = sifted.await.expect("verifying does not panic");
        Ok((bundles.map_err(lied)?, after))
    }

    async fn ask<T, F: Future<Output = Result<T, Miss>>>(
        &self,
        attempt: impl Fn(Gateway) -> F,
    ) -> Result<T, Error> {
        self.0.race(HEDGE, attempt).await.map_err(Error::NoHistory)
    }

    /// The same, for a receipt. To any other question, "not found" is no answer.
    async fn find<F: Future<Output = Result<Verified<Receipt>, Miss>>>(
        &self,
        attempt: impl Fn(Gateway) -> F,
    ) -> Result<Verified<Receipt>, Error> {
        let answer = self.0.race(HEDGE, attempt).await;
        answer.map_err(|hint| match hint.code {
            Some(Code::NotFound) => Error::NoReceipt(hint),
            _ => Error::NoHistory(hint),
        })
    }
}

/// The receipts of those transfers that `entry` certifies and that are `wanted`, if there are any.
fn receipts_in(
    network: &Network,
    entry: &Entry,
    wanted: impl Fn(&Transfer) -> bool,
) -> Result<Option<Verified<Bundle>>, Invalid> {
    entry.verify(network)?;
    let bundle = match entry {
        Entry::Receipt(run) => run.receipt().bundle(wanted),
        Entry::Batch(batch, certificate) => {
            let builder = InclusionBuilder::new(batch);
            let leaves = entry.certified(network).into_iter().flatten();
            let leaves = leaves.filter(|&leaf| wanted(&batch.transfers()[leaf]));
            Some(Bundle {
                inclusions: leaves.map(|leaf| builder.inclusion(leaf)).collect(),
                certificate: certificate.clone(),
            })
        }
    };
    let bundle = bundle.filter(|bundle| !bundle.inclusions.is_empty());
    bundle.map(|bundle| bundle.verified(network)).transpose()
}

async fn query<T: DeserializeOwned>(
    indexer: &Gateway,
    path: &str,
    query: &impl Serialize,
) -> Result<T, Miss> {
    let request = indexer.request(path).query(query);
    indexer
        .body(indexer.send(request, StatusCode::OK).await?)
        .await
}

/// Checks that the bundles prove exactly the page's records, and that those are what `search` asked for.
fn check_page(network: &Network, search: &Search, page: Page) -> Result<HistoryPage, String> {
    let limit = search.limit.unwrap_or(DEFAULT_LIMIT) as usize;
    if page.transfers.len() > limit || page.bundles.len() > page.transfers.len() {
        return Err("the page is too long".into());
    }

    let mut unproved = HashMap::new();
    for record in &page.transfers {
        if record.id != record.transfer.id() || !search.matches(&record.transfer, record.issued) {
            return Err("a transfer is not one that was asked for".into());
        }
        if unproved.insert(record.transfer, record.issued).is_some() {
            return Err("a transfer is listed twice".into());
        }
    }

    let mut bundles = Vec::new();
    for bundle in page.bundles {
        for inclusion in &bundle.inclusions {
            if unproved.remove(&inclusion.transfer) != Some(bundle.certificate.header.issued) {
                return Err("a receipt matches no transfer that is listed".into());
            }
        }
        bundles.push(
            bundle
                .verified(network)
                .map_err(|invalid| invalid.to_string())?,
        );
    }

    if !unproved.is_empty() {
        return Err("a transfer has no receipt".into());
    }

    Ok(HistoryPage {
        records: page.transfers,
        bundles,
        cursor: page.cursor,
        more: page.more,
        restarted: page.restarted,
        incomplete: page.incomplete,
    })
}

/// What one account's proved transfers add up to, with each slot counted once.
#[derive(Clone, Debug)]
pub struct Totals {
    account: Address,
    /// The amount of each.
    seen: HashMap<Slot, u64>,
    /// How many transfers the account sent.
    pub sent: u64,
    /// All that it received, its opening balance included.
    pub credited: u128,
    /// All that it sent.
    pub debited: u128,
}

impl Totals {
    /// The totals of an account that had this `opening` balance, before any transfer.
    pub fn new(account: Address, opening: u64) -> Self {
        Self {
            account,
            seen: HashMap::new(),
            sent: 0,
            credited: opening.into(),
            debited: 0,
        }
    }

    /// Counts `transfer`, and says whether it is new.
    pub fn add(&mut self, transfer: &Transfer) -> bool {
        if self.seen.insert(transfer.slot(), transfer.amount).is_some() {
            return false;
        }
        if transfer.recipient == self.account {
            self.credited += u128::from(transfer.amount);
        }
        if transfer.sender == self.account {
            self.sent += 1;
            self.debited += u128::from(transfer.amount);
        }
        true
    }

    /// Makes a quorum read, and returns it if it proves that no transfer was left out. Otherwise one was, or has been made
    /// meanwhile. This also works for an account that has been thawed, or that a frozen one has tried to pay.
    pub async fn prove(&self, client: &Client) -> Result<Option<Counted>, Error> {
        let rows = async || {
            Ok(self
                .seen
                .iter()
                .map(|(&slot, &amount)| (slot, amount))
                .collect())
        };
        let counted = client.read_counting(self.account, rows, async |_| Ok(None));
        Ok(counted.await?.filter(|Counted { read, .. }| {
            (read.counters.credited, read.counters.paid) == (self.credited, self.debited)
        }))
    }

    /// Whether these are exactly the counters of a quorum read. They may never be after a thaw, so prefer [`Self::prove`].
    ///
    /// If the read began after the last transfer was counted, it reflects them all. Equal counters then prove that
    /// none was left out. Unequal ones may only mean that a payment has been made meanwhile.
    ///
    /// A read that is `undecided` proves nothing, since a transfer that it left out could stand in for a missing one.
    /// Deliver the receipts that [`Client::undecided`] names, and read again.
    pub fn adds_up_to(&self, read: &Balance) -> bool {
        let read = read.counters;
        !read.undecided
            && self.sent == read.next
            && self.credited == read.credited
            && self.debited == read.debited
    }
}

#[test]
fn totals_do_not_add_up_to_a_read_that_is_undecided() {
    let read = |undecided| Balance {
        counters: lantern_protocol::Counters {
            next: 0,
            credited: 5,
            debited: 0,
            undecided,
        },
        amount: 5,
    };
    let totals = Totals::new(Address::default(), 5);
    assert!(totals.adds_up_to(&read(false)) && !totals.adds_up_to(&read(true)));
}
