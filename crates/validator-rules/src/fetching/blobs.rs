//! Which blob to ask for next.

use lantern_protocol::Digest;
use std::collections::BTreeSet;

/// The first of the `missing` that is not `claimed`.
///
/// Byzantine holders can claim the last few in turn, until a download is given up. So a caller that has waited, or must not leave
/// this peer idle, gives a number by which to pick one that is `claimed_anyway`.
pub fn choose_blob<'a>(
    mut missing: impl Iterator<Item = &'a Digest> + Clone,
    claimed: &BTreeSet<Digest>,
    claimed_anyway: Option<usize>,
) -> Option<Digest> {
    let unclaimed = missing.clone().find(|name| !claimed.contains(name));
    let any = || missing.nth(claimed_anyway?.checked_rem(missing.clone().count())?);
    unclaimed.or_else(any).copied()
}
