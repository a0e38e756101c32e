# Z692: One busy liar made questions about long accounts time out

> 2027-01-08, `189a9d74`. **Fixed.**

The fix for [Z186](Z186-a-lock-that-one-validator-holds.md#the-three-early-stops) gave a busy validator the whole turn of 1.5 s, and a gateway has one turn at a time.
Among seven scripted validators, twelve clients asked about twelve accounts. All were answered with no liar, and only four beside one that stayed busy.

A question now yields its turn once a quorum has answered. It still waits as long for the rest, and asks them again before the next question is put. All twelve are answered.
The cost: an honest validator that is busier than a quorum shares its allowance between such questions, so it may stay too busy to be heard.

`one_validator_that_stays_busy_makes_no_look_time_out`, in [`asking.rs`](../../crates/gateway-rules/tests/gateway/asking.rs), failed without the fix.

## What else was looked at

A model read these, and ran nothing.

- Crowding out the 128 names hides no lock. It only brings whole answers, as five short first answers do.
- `Unseen` is charged as a whole answer is. It adds one hash and at most 128 comparisons for each stretch.
- A turn is charged by the median of the whole answers. If a liar alone answers before the rest are asked with `Unseen`, it chooses that charge. This can skew whose turn is next, and is not mended.
