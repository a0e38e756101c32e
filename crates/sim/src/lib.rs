//! Runs the rules that ship, in one thread and in simulated time.
//!
//! A [`Cluster`] is validators with their disks, clocks and wires. A test drives one by hand. The
//! [`liars`] wrap a validator, here or in a real process.

mod cluster;
mod dice;
mod disk;
mod founding;
pub mod liars;

pub use cluster::{Cluster, Conditions, Party};
pub use disk::MemoryDisk;
pub use founding::Founding;
