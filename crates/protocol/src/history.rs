//! The bodies of an indexer's API, which finds any certified transfer however old it is.
//!
//! An indexer is untrusted. A receipt proves that a transfer is real, so an indexer cannot invent or alter one. It
//! can leave one out, and only a quorum read shows that: the account's counters then exceed what its history adds
//! up to. `docs/history.md` is the guide.
//!
//! | Route | Takes | Gives |
//! |---|---|---|
//! | `GET /v1/transfers` | [`Search`] | [`Page`] |
//! | `GET /v1/transfers/{id}` | | [`Record`] |
//! | `GET /v1/transfers/{id}/receipt` | | [`Receipt`](crate::Receipt) |
//! | `GET /v1/accounts/{address}/transfers` | [`Search`] | [`Page`] |
//! | `GET /v1/accounts/{address}/transfers/{sequence}` | | [`Record`] |
//! | `GET /v1/accounts/{address}/receipts/{sequence}` | | [`Receipt`](crate::Receipt) |
//! | `GET /v1/accounts/{address}/opening` | | [`Opening`] |
//! | `GET /v1/accounts/{address}/statement.csv` | `since`, `until`, `direction` | CSV |
//! | `GET /v1/volume` | [`VolumeQuery`] | [`Volume`] |
//! | `GET /v1/status` | | [`IndexerStatus`] |
//! | `GET /v1/holes` | `after` | [`Holes`] |
//! | `GET /v1/entries` | `after` | [`Entries`], as bytes |
//! | `GET /v1/network` | | [`Genesis`](crate::Genesis) |
//!
//! Every error is a [`Problem`](crate::api::Problem).

use crate::{
    Address, Bundle, Digest, Entry, Invalid, Manifest, Millis, Network, Reference, Transfer,
    decimal, decode_chunk, encode, invalid::require, text::Amount,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// How many transfers a page holds unless the search says otherwise.
pub const DEFAULT_LIMIT: u32 = 50;

/// The most transfers in a page.
pub const MAX_LIMIT: u32 = 1_000;

/// The most buckets in a [`Volume`].
pub const MAX_BUCKETS: u64 = 1_000;

/// Which way the money went, as an account sees it. A payment to oneself goes both ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The account was paid.
    In,
    /// The account paid.
    Out,
}

/// Which end of the history a search starts from.
///
/// The order is that in which this indexer stored the transfers. The network itself orders only each sender's own
/// transfers, by sequence, so another indexer may list the same transfers in another order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// The last stored comes first.
    #[default]
    Newest,
    /// The first stored comes first. Whatever is stored later comes after every cursor that was given before, so a
    /// follower that keeps asking from its last cursor misses nothing.
    Oldest,
}

/// Which transfers to list. Every condition that is given must hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Only transfers from or to this account.
    pub account: Option<Address>,
    /// Only those to the account, or only those from it.
    #[param(inline)]
    pub direction: Option<Direction>,
    /// Only those with this reference, which must not be all zeros.
    pub reference: Option<Reference>,
    /// Only those issued at or after this time, in milliseconds since 1970.
    #[param(format = "uint64")]
    pub since: Option<u64>,
    /// Only those issued before this time.
    #[param(format = "uint64")]
    pub until: Option<u64>,
    /// Which end to start from.
    #[param(inline)]
    pub order: Order,
    /// Where to resume: the last page's `cursor`.
    pub cursor: Option<String>,
    /// The most transfers to list: from 1 to 1,000, and 50 by default.
    #[param(minimum = 1, maximum = 1000)]
    pub limit: Option<u32>,
    /// Whether to send the receipts too.
    pub proofs: bool,
}

impl Search {
    /// All the transfers from or to `account`, newest first.
    pub fn account(account: Address) -> Self {
        Self {
            account: Some(account),
            ..Self::default()
        }
    }

    /// Whether a transfer that was `issued` at that time meets the conditions.
    pub fn matches(&self, transfer: &Transfer, issued: Millis) -> bool {
        let involves = |account| match self.direction {
            Some(Direction::In) => transfer.recipient == account,
            Some(Direction::Out) => transfer.sender == account,
            None => transfer.recipient == account || transfer.sender == account,
        };
        self.account.is_none_or(involves)
            && self
                .reference
                .is_none_or(|reference| transfer.reference == reference)
            && self.since.is_none_or(|since| issued >= since)
            && self.until.is_none_or(|until| issued < until)
    }
}

/// One certified transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    /// The transfer's id.
    pub id: Digest,
    /// The transfer.
    pub transfer: Transfer,
    /// When its batch was issued, by the clock of the gateway that issued it, in milliseconds since 1970. The receipt
    /// holds this time. Validators refuse a batch from more than a few seconds ahead, or from over a minute ago.
    pub issued: u64,
    /// When this indexer stored it, by the indexer's own clock. Nothing proves this.
    pub indexed: u64,
}

/// One page of a [`Search`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    /// The transfers. The work for one page is bounded, so there may be fewer than the limit, or none, though more follow.
    pub transfers: Vec<Record>,
    /// Their receipts, if `proofs` was set.
    pub bundles: Vec<Bundle>,
    /// Where to resume.
    pub cursor: String,
    /// Whether more may follow now. If not, and the order is `oldest`, ask from the same cursor later.
    pub more: bool,
    /// Whether the search's cursor came from another database, or from before a change to this one, so that this page is
    /// the first again. Transfers that were listed before will come again: know them by slot.
    pub restarted: bool,
    /// Whether the indexer may lack transfers, because it is behind, has holes or has found damage. The end of the list
    /// is then not the end of the history. What it stores later still comes after the cursor.
    #[serde(default)]
    pub incomplete: bool,
}

/// What an account held at the genesis. A quorum read counts this as credited, though no transfer paid it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Opening {
    /// The opening balance.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub balance: u64,
    /// The manifest of the genesis state. It is empty if the balance is zero.
    #[schema(value_type = Vec<Digest>)]
    pub manifest: Manifest,
    /// The chunk of that state that holds the account, in hex. It is empty if the balance is zero.
    pub chunk: String,
}

impl Opening {
    /// Checks that the genesis gave `account` at least this balance.
    ///
    /// Zero needs no proof. An indexer that falsely claims it only makes its own history fail to add up, whereas too
    /// great a balance could hide a payment.
    pub fn verify(&self, network: &Network, account: &Address) -> Result<(), Invalid> {
        if self.balance == 0 {
            return Ok(());
        }

        let chunk = hex::decode(&self.chunk).map_err(|_| Invalid::Encoding)?;
        let manifest = Digest::of(&[&encode(&self.manifest)]);
        require(manifest == network.genesis().state.manifest, Invalid::Root)?;
        require(
            self.manifest.contains(&Digest::of(&[&chunk])),
            Invalid::Root,
        )?;

        let is_listed = decode_chunk(&chunk)?
            .iter()
            .any(|listed| listed.address == *account && listed.balance == self.balance);
        require(is_listed, Invalid::Root)
    }
}

/// Asks for the whole network's volume over time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VolumeQuery {
    /// The start, in milliseconds since 1970. It is rounded down to a whole step. The default is 60 steps before the end.
    #[param(format = "uint64")]
    pub since: Option<u64>,
    /// The end, which is rounded up to a whole step. The default is now.
    #[param(format = "uint64")]
    pub until: Option<u64>,
    /// The length of a bucket in milliseconds: a whole number of seconds, and a minute by default. There may be at most
    /// 1,000 buckets.
    #[param(format = "uint64")]
    pub step: Option<u64>,
}

/// The network's volume, on the indexer's word, by the time at which each transfer was issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    /// The length of a bucket, in milliseconds.
    pub step: u64,
    /// Every bucket in order of time, the empty ones too.
    pub buckets: Vec<Bucket>,
}

/// The transfers that were issued in one step of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bucket {
    /// When it starts.
    pub start: u64,
    /// How many there are.
    pub transfers: u64,
    /// What they add up to.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub amount: u128,
}

/// How complete an indexer is, on its own word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IndexerStatus {
    /// The network's id.
    pub network: Digest,
    /// The indexer's clock.
    pub clock: u64,
    /// How many transfers it holds.
    pub transfers: u64,
    /// How many the network has settled, by the word of `f + 1` validators in the last few seconds.
    pub settled: Option<u64>,
    /// How many validators it is following now.
    pub following: u16,
    /// The newest checkpoint of which it has proved that it holds every transfer, with a receipt that verifies.
    pub complete: Option<Milestone>,
    /// The newest checkpoint that it has compared itself with.
    pub checked: Option<Milestone>,
    /// How many transfers of that checkpoint it lacks. `/v1/holes` names them.
    pub missing: u64,
    /// What it is waiting for, such as a database that is down or full. It stores nothing meanwhile.
    pub waiting: Option<String>,
    /// The damage that it has found in its database, until it has mended that.
    pub damage: Option<String>,
    /// Why it may lack transfers that are more than a few seconds old. Meanwhile it gives no statement and no volume,
    /// and never says that a transfer is not found.
    pub incomplete: Option<String>,
}

/// A checkpoint, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Milestone {
    /// When it was cut, by its proposer's clock.
    pub time: u64,
    /// How many transfers it holds.
    pub transfers: u64,
}

/// Consecutive slots of one sender that a checkpoint holds, and the indexer does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hole {
    /// The account.
    pub sender: Address,
    /// The first sequence that is missing.
    pub from: u64,
    /// The sequence after the last that is missing.
    pub until: u64,
}

/// One page of an indexer's holes, in order of slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holes {
    /// The holes. A page ends with a sender's last.
    pub holes: Vec<Hole>,
    /// If more may follow, what to pass as `after`.
    pub after: Option<Address>,
}

/// A stretch of all that an indexer holds, in the compact form in which another indexer copies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entries {
    /// The entries. There are none at the end.
    pub entries: Vec<Entry>,
    /// What to pass as `after`, to resume.
    pub after: u64,
}
