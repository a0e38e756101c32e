//! How a whole machine's processors spend their time. On a virtual machine, some of it is *stolen*: a processor
//! had work, and the hypervisor ran someone else's. That slows a run through no fault of the code under test.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The time of all processors together since the machine started, in the kernel's clock ticks.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct MachineTime {
    /// Running anything.
    pub busy: u64,
    /// Stolen.
    pub stolen: u64,
    /// Those two, and idle.
    pub total: u64,
}

impl MachineTime {
    /// This machine's, if its kernel says.
    pub fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.lines().next()?.split_whitespace().skip(1);
        let ticks: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
        let [user, nice, system, idle, io_wait, irq, soft_irq, stolen] = *ticks.first_chunk()?;

        let busy = user + nice + system + irq + soft_irq;
        Some(Self {
            busy,
            stolen,
            total: busy + idle + io_wait + stolen,
        })
    }
}

#[test]
fn stolen_time_is_the_eighth_column_and_guests_are_not_counted_twice() {
    let time = MachineTime {
        busy: 103,
        stolen: 128,
        total: 255,
    };
    let stat = "cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 0 0 0 0 0 0 0 0 0 0\n";
    assert_eq!(MachineTime::parse(stat), Some(time));
}
