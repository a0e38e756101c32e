//! Test networks of real processes.
//!
//! A [`Spec`] says all there is to say about one. Any machine that is given the same spec derives the same
//! genesis, keys and addresses by itself, so machines need share no files.

mod cores;
mod disks;
mod emulated;
mod files;
mod host;
mod ledgers;
mod link_bytes;
mod links;
mod local;
mod machine;
mod monitor;
mod played;
mod process;
mod relay;
mod spec;

pub use cores::{Cores, run_first};
pub use emulated::{Emulated, Emulation};
pub use files::Files;
pub use host::Host;
pub use ledgers::{add_chunk, final_state, opening_ledger, whole_network_at_rest};
pub use links::{Dialer, Links, WideArea};
pub use local::{HOST, PLAYED, Scratch};
pub use machine::MachineTime;
pub use monitor::{Monitor, Note, Sample};
pub use played::played_status;
pub use process::{Process, Tether, Usage, lantern, raise_file_limit};
pub use spec::{Conduct, Node, Shape, Spec, is_picked};
