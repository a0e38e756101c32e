//! Rosters: which version of the rules is open.

use crate::Safety;
use lantern_protocol::Protocol;

impl Safety {
    /// The version of the rules that is open here. It may rise between any two inputs, and peers may be on either side of that.
    pub fn protocol(&self) -> Protocol {
        self.network.genesis().protocol()
    }
}
