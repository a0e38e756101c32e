//! Tells stray losses from those of a full link. Parity would hide the second kind too, at other traffic's cost.

/// A path may lose one packet in so many for ever.
const PACKETS_PER_LOSS: u64 = 20;
/// And this many more at once.
const SLACK: u64 = 32;
/// Packets that are lost in a row count as no more than this, since a blackout says nothing of a link's capacity.
pub const LONGEST_ROW: u64 = 8;

/// A leaky bucket, which losses fill and packets drain.
#[derive(Clone, Copy, Default)]
pub struct Strain(u64);

impl Strain {
    const LIMIT: u64 = SLACK * PACKETS_PER_LOSS;

    pub fn count(&mut self, packets: u64, lost: u64) {
        let level = (self.0 + lost * PACKETS_PER_LOSS).saturating_sub(packets);
        self.0 = level.min(2 * Self::LIMIT);
    }

    /// A packet that counted as lost was only late.
    pub fn pardon(&mut self) {
        self.count(PACKETS_PER_LOSS, 0);
    }

    pub fn is_over(self) -> bool {
        self.0 > Self::LIMIT
    }
}
