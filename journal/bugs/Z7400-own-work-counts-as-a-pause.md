# Z7400: A validator's own slow work counts as a pause

> 2027-01-10, `fad04b55`. Rank 2. **Fixed.** It was one half of [Z7091](Z7091-two-pauses-beside-f-dark.md).

**Found by** a model, as the second reader of Z7000's fix, by reading. Another, as a developer, showed it on real processes.

## How it showed

Of seven validators with no anchors, two are down. Two others have only their rules' threads held up for 12 s, as by a load of 40 million wallets or a wait for a core. Both then log a pause and stay `joining`, and a payment fails after 30 s.
We held the threads with `ptrace`, and did not run a load that slow.

## The cause

The rules saw the clocks only at their own inputs. So any gap of 8 s between two looked like a snapshot of memory, and a reload hands the last input's time on to the next validator.

## The fix

A thread, `vigil`, reads both clocks four times a second and does nothing else. The first input after a gap is `Input::Awake`, with those readings, and the longest gap between any two counts.

**Why that hides no snapshot.** A snapshot holds every thread, so no reading falls between its taking and its resuming. The readings before it and after it are then as far apart as two inputs would have been, on whichever clock shows it.
So one that is taken in the middle of a load is noticed too, which leaving out a load's own time would have missed. A driver that sends no readings, or a vigil that starves, errs towards a pause.

## What it cost

One sleeping thread, one comparison for each input, and four more inputs a second. A jump of the clock of under 8 s used to be noticed if slow work happened to make up the rest, and now is not.

## Tests

In [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs): `two_whose_own_work_took_long_beside_f_dark_go_on`, with the planted bug `own-work-is-a-pause`, and `own_work_hides_no_snapshot`, with `only-the-last-gap-shows-a-pause`.
The driver's part is `the_first_input_after_a_load_or_a_stall_has_the_readings_from_meanwhile`, in `node/src/drive/tests.rs`.
