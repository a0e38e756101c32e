//! How much of the network's load is this gateway's.
//!
//! A batch costs every validator the same, whoever sends it. So the network has an allowance of batches, and each gateway
//! takes its share. It knows nothing of other operators' gateways, but validators say how much they have settled in all.
//! Byzantine ones can move that figure no further than the slowest honest one's.

use lantern_safety::Instant;

/// How many gateways as busy as this one would carry the network's load.
pub struct Share {
    gateways: u64,
    receipts: u64,
    /// When the next poll was due at the last count, and our receipts until then.
    poll: (Instant, u64),
    /// At the poll before: what the network had settled, and our receipts.
    before: Option<(u64, u64)>,
}

impl Share {
    /// Until it has counted, it takes there to be so many `gateways`.
    pub fn new(gateways: usize) -> Self {
        Self {
            gateways: gateways as u64,
            receipts: 0,
            poll: (Instant::ZERO, 0),
            before: None,
        }
    }

    pub fn gateways(&self) -> u64 {
        self.gateways
    }

    pub fn add_receipts(&mut self, receipts: usize) {
        self.receipts += receipts as u64;
    }

    /// Counts again, if validators have just been polled, which moves the `next_poll`. What they have `settled` is then
    /// their answer to the poll before.
    pub fn watch(&mut self, next_poll: Instant, settled: impl FnOnce() -> Option<u64>) {
        if next_poll <= self.poll.0 {
            return;
        }
        let (_, receipts) = std::mem::replace(&mut self.poll, (next_poll, self.receipts));
        let latest = settled().map(|settled| (settled, receipts));
        if let Some((latest, before)) = latest.zip(std::mem::replace(&mut self.before, latest)) {
            let (all, own) = (latest.0.saturating_sub(before.0), latest.1 - before.1);
            // A validator that is behind may have settled less than our own.
            let gateways = (all + own / 2).checked_div(own).filter(|count| *count > 0);
            self.gateways = gateways.unwrap_or(self.gateways);
        }
    }
}

#[test]
fn a_load_that_begins_or_ends_between_polls_is_counted_on_both_sides() {
    let mut share = Share::new(5);
    let (mut settled, mut answered) = (0, 0);
    let counts = [
        (0, 0),
        (100, 2_400),
        (100, 2_400),
        (400, 1_200),
        (0, 0),
        (0, 0),
        (0, 0),
    ];
    let seen = Vec::from_iter(counts.into_iter().zip(1..).map(|((own, all), second)| {
        share.add_receipts(own);
        settled += all;
        share.watch(Instant(1_000 * second), || Some(answered));
        answered = settled;
        share.gateways()
    }));
    assert_eq!(seen, [5, 5, 24, 24, 3, 3, 3]);
}
