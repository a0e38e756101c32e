//! Runs the rules that ship, in one thread and in simulated time.
//!
//! A [`Cluster`] is validators with their disks, clocks and wires. A test drives one by hand. [`simulate`]
//! adds gateways, wallets, attackers and faults, all chosen by one seed, and has the checker judge the
//! record. [`sweep`] does that for many seeds. The [`liars`] are Byzantine validators. Each wraps an honest one,
//! here or in a real process.

mod cluster;
mod dice;
mod disk;
mod founding;
pub mod liars;
mod strained;
mod sweep;
mod world;

pub use cluster::{Cluster, Conditions, Party, ScriptedGateway};
pub use dice::Dice;
pub use disk::MemoryDisk;
pub use founding::Founding;
pub use strained::Strained;
pub use sweep::{Failure, Sweep, sweep};
pub use world::{Options, Outcome, simulate};
