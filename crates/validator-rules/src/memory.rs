//! Caps that grow with the machine.
//!
//! What is kept of recent transfers goes after a set time, so honest load takes memory in proportion to its rate. The caps
//! bound what anyone can make it take. One that is too low for the rate costs a checkpoint, or the rules' time.

use crate::tuning::replica::{LEDGER_BYTES_PER_ACCOUNT, MEMORY_PER_SCALE, SCALES};

/// How many times their least size those caps are. When all are full, they take about a third of the spare memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Scale(usize);

impl Scale {
    /// For a process that may use `memory_bytes`, and that starts with so many `accounts`.
    pub fn new(memory_bytes: u64, accounts: u64) -> Self {
        let spare = memory_bytes.saturating_sub(accounts.saturating_mul(LEDGER_BYTES_PER_ACCOUNT));
        Self((spare / MEMORY_PER_SCALE).clamp(*SCALES.start(), *SCALES.end()) as usize)
    }

    pub fn times(self, least: usize) -> usize {
        self.0 * least
    }
}

#[test]
fn on_32_gib_a_cut_can_be_undone_at_a_million_a_second_and_a_full_machine_keeps_the_least() {
    use crate::tuning::replica::MAX_UNDO_BYTES;
    use lantern_protocol::{Parameters, Transfer};

    let parameters = Parameters::default();
    let transfers = 1_000 * (2 * parameters.cut_margin() + parameters.cut_lag()) as usize;
    assert!(
        Scale::new(31 << 30, 40_000_000).times(MAX_UNDO_BYTES) > transfers * Transfer::SIZE * 5 / 4
    );
    for (memory, accounts) in [(8 << 30, 40_000_000), (48 << 30, 400_000_000), (0, 1)] {
        assert_eq!(Scale::new(memory, accounts), Scale(1));
    }
}
