//! Real validator processes, spoken to over the wire with no gateway between.

mod abuse;
mod budget;
mod cluster;
mod crashes;
mod disks;
mod indexing;
mod operating;
mod pockets;
mod strangers;
mod wire;
