# Z1988: a leaving that reached no peer was never told, if the store enrolled again

> 2027-01-09, `8c27150a`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `8c27150a`. `anchor leave --lost` reached no peer. That store enrolled in a new anchor, and joined. The old database returned, and a standby with the earlier file voted. With one liar, two receipts verified.

## The cause

Only `anchor leave` signs a leaving. Peers saw one enrolment follow another, as at any takeover.

## The fix

`anchor enrol` refuses until `2f + 1` peers hold the key's last leaving. The key file names that, as `anchor_left`, so a lost store does not hide it.

To have the enrolled process tell the leaving was weighed. That adds a rule to tenures, and the recovery that follows a leaving needs as many peers anyway.

## What it cost

A key that has ever left an anchor cannot enrol while its network is stopped, or beside `f` dark validators. It can run with `anchor = "none"` meanwhile.

## Tests

`a_key_is_enrolled_again_only_once_enough_peers_hold_its_leaving` in `traps/rivals.rs`, with the planted bug `an-enrolment-follows-an-unheard-leaving`. The test on real processes and the model are [Z1987's](Z1987-a-key-file-for-an-anchor-that.md).
