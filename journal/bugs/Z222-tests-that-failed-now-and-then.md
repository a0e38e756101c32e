# Z222: Some tests' set-ups could fail now and then

> 2027-01-03, `3287250`. **Fixed.**

## How it showed
The tests that use real time were run again and again on an overloaded machine, some of them with slowed disks. Three failed, once each. The ports were found by reading.

## The cause
Each fault was in a test's set-up, and none in the system.

| Test | Its fault | Forced by |
|---|---|---|
| The indexer's `a_history_is_not_complete_while_a_receipt_is_lost_…` | A validator said that it had pruned some entries, and later became an archive that had them at the same indexes. No real one does. That worked only if the indexer crashed within 2 s, before it had saved its cursor | A pause of 4 s before the crash |
| The validator's `a_pocketed_run_binds_…` | It locks a rival at one validator, and then asks two others to vote. If the rival grew overdue meanwhile, it reached a voter first. The test ignored that refusal, and had no certified run | A pause of 0.7 s between the votes |
| The merchant's `a_log_that_was_left_behind_denies_nothing` | It stopped the service while a payment was being logged. The service runs within the test, so that write went on, and changed the files that the test had just copied | Syncs of the send log that take up to 0.8 s: 8 failures in 8 runs |
| Three of the lab's, on several "machines" | They drew their ports at random, and did not look whether those were free. Other suites run beside them, with ports from the same range. This is a twin of [Z44](Z44-tests-lose-their-ports.md) | Listening on every third port: nodes could not start, and the tests hung |

## The fix
The archive is one from the start, and too busy to export until the same moment as before. A set-up whose run was refused is begun again, on a new network. A funded shop's payment is in its send log before the test goes on.
The lab's tests reserve their ports, and so does `siblings.rs`, which let go of two for a moment.

## What it cost
Nothing. No limit or assertion changed.

## Tests
Under what had forced each failure, the mended test passed. No failure of `siblings.rs` was seen or forced.

## The independent attack
An independent model read the changes, and [found them as strict](../replaced-tests.md#four-faults-of-set-ups-that-showed-only-now-and-then). They were not attacked in any other way.
