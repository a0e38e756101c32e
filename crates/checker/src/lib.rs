//! Judges a run of Lantern Pay against its ten promises, from the outside.
//!
//! The checker sees only a record of what clients sent and got back, and the validators' final states.
//! It shares no code with the system: it parses bytes, hashes, checks signatures and adds up money by
//! itself, so a bug there cannot hide the same bug here.
//!
//! ```text
//! events ──▶ Checker ──▶ Summary ──merge──▶ Summary ──judge──▶ Verdict
//!                                                       ▲
//!                      accounts of each validator ──▶ Ledger
//! ```
//!
//! A *liar* is a validator that the run made Byzantine.
//!
//! A [`Checker`] streams, and forgets all but eight bytes of a confirmed transfer. A large run has one
//! for each load machine, and only their small summaries and the ledgers' fingerprints travel. A
//! [`Verdict`] says how much evidence each promise met, so that "held" differs from "not exercised".

mod books;
mod bytes;
mod checker;
mod committee;
mod doubts;
mod judge;
mod ledger;
mod reads;
mod record;
mod summary;
mod team;
mod verdict;
mod votes;
mod watch;

pub use checker::Checker;
pub use ledger::Ledger;
pub use record::{
    Act, Address, Comparison, Event, Fault, Micros, Recorder, Setup, Shard, ValidatorId,
    check_record,
};
pub use summary::Summary;
pub use team::Team;
pub use verdict::{Finding, Promise, Verdict};
