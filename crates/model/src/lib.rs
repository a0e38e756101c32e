//! The validator's rules, small enough to check in every state that they can reach.
//!
//! There are four validators, and one lies. The liar has no state: it has signed everything, and reports
//! whatever hurts most. So two honest signatures make a quorum. Senders, gateways and the network are on
//! its side: any request may reach any validator at any time, again, or never.
//!
//! - [`payments`] has voting, settling, finishing, reads, restarts and recovery.
//! - [`parts`] has a read whose queries are answered apart.
//! - [`proposals`] has the counters that may witness a read.
//! - [`checkpoints`] has the chain of checkpoints, with pruning, installing, restarts and recovery.
//! - [`lanes`] has openings, closed rows and thawing, with recovery.
//! - [`anchor`] has one validator, its copies, and the row that tells them apart.
//! - [`rosters`] has the choice of a roster, with recovery.
//! - [`lineups`] has lives, floors, the three counts and new keys, among four to eight.
//! - [`keepers`] has the witness and the rows that keep a life to one history, as anchors are added, moved and dropped.
//! - [`witnesses`] has a witness that knows only a length, while volumes are cloned and moved.
//! - [`images`] has a machine that comes back from before a vote or a word, and the row or the peers that stop it.
//! - [`snapshots`] has many machines that come back at once, and ask each other.
//! - [`ballots`] has the choice of a roster, across lives.
//! - [`shares`] has the shares of a short receipt, with recovery.
//! - [`send_log`] is of the merchant service, and has no validators: twins and snapshots around one shared table.
//! - [`credits`] has a shop's proof that an invoice was not paid.
//!
//! Each can be given one *flaw*, a rule weakened as in an earlier draft. Every flaw must lead to a
//! counterexample, which shows both that the rule is needed and that the model can fail.
//!
//! These are models written from the rules of a validator, not their code, which the simulator runs.
//! They leave out paging, timers and floods.
//!
//! Where recovery is not the subject, lineups are boiled down to a count of the disks that have been lost. A batch names the count
//! at which it was made, and a *fence* stands for the floors: it refuses every batch up to one count.

pub mod anchor;
mod attack;
pub mod ballots;
pub mod checkpoints;
pub mod credits;
pub mod images;
pub mod keepers;
pub mod lanes;
pub mod lineups;
pub mod parts;
pub mod payments;
pub mod proposals;
pub mod rosters;
pub mod send_log;
pub mod shares;
pub mod snapshots;
pub mod witnesses;

pub use attack::Finding;

use stateright::{Checker as _, HasDiscoveries, Model};
use std::{fmt::Debug, hash::Hash};

/// How many validators are honest.
const HONEST: usize = 3;

/// How many of them make a quorum with the liar.
const ENOUGH: usize = 2;

/// How many disks have been lost so far.
type Time = u8;

/// A set of small numbers, one bit each.
type Set = u8;

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |member| set >> member & 1 == 1)
}

fn contains(set: Set, subset: Set) -> bool {
    set & subset == subset
}

/// How many threads one search takes.
fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4))
}

/// What a search found.
#[derive(Debug)]
pub struct Outcome {
    /// How many distinct states it visited.
    pub states: usize,
    /// Each property that failed, with the steps that break it.
    pub broken: Vec<(&'static str, String)>,
}

/// A model that several threads can search.
pub trait Searchable:
    Model<State: Hash + Send + Sync + Debug + Clone + PartialEq, Action: Debug + Clone + PartialEq>
    + Send
    + Sync
    + 'static
{
}

impl Searchable for anchor::Scenario {}
impl Searchable for parts::Scenario {}
impl Searchable for payments::Scenario {}
impl Searchable for proposals::Scenario {}
impl Searchable for checkpoints::Scenario {}
impl Searchable for rosters::Scenario {}
impl Searchable for send_log::Scenario {}
impl Searchable for shares::Scenario {}
impl Searchable for credits::Scenario {}

/// Visits every reachable state of `model`, breadth first. Stops once `property` fails, or else any.
pub fn explore(model: impl Searchable, property: Option<&'static str>) -> Outcome {
    let until = property.map_or(HasDiscoveries::AnyFailures, |name| {
        HasDiscoveries::AnyOf([name].into())
    });
    let search = model
        .checker()
        .threads(threads())
        .finish_when(until)
        .spawn_bfs()
        .join();
    let broken = search
        .discoveries()
        .into_iter()
        .map(|(name, path)| (name, format!("{:?}", path.into_actions())));
    Outcome {
        states: search.unique_state_count(),
        broken: broken.collect(),
    }
}
