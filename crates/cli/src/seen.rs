//! A set of slots. An account's slots are consecutive, so it takes about one range for each account.

use lantern_protocol::Slot;
use std::collections::BTreeMap;

/// The first slot of each range, and the sequence after its last.
#[derive(Default)]
pub struct Seen(BTreeMap<Slot, u64>);

impl Seen {
    /// Adds `slot`, and says whether it is new.
    pub fn insert(&mut self, slot: Slot) -> bool {
        let before = self
            .0
            .range(
                Slot {
                    sequence: 0,
                    ..slot
                }..=slot,
            )
            .next_back();
        let start = match before {
            Some((_, &end)) if end > slot.sequence => return false,
            Some((&start, &end)) if end == slot.sequence => start,
            _ => slot,
        };

        let next = slot.sequence + 1;
        let end = self
            .0
            .remove(&Slot {
                sequence: next,
                ..slot
            })
            .unwrap_or(next);
        self.0.insert(start, end);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::Address;

    #[test]
    fn ranges_join_in_any_order_and_accounts_stay_apart() {
        let slot = |sender, sequence| Slot {
            sender: Address([sender; 32]),
            sequence,
        };
        let mut seen = Seen::default();
        assert!(
            [slot(1, 3), slot(1, 1), slot(2, 0), slot(1, 0)]
                .into_iter()
                .all(|slot| seen.insert(slot))
        );
        assert!(seen.insert(slot(1, 2)));
        assert!((0..4).all(|sequence| !seen.insert(slot(1, sequence))));
        assert_eq!(seen.0.len(), 2);
    }
}
