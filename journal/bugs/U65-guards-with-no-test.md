# U65: Some fixes and guards had no test

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. Their own pages admitted it.

## The cause

Each was found by reading, or was hard to set up.

## The fix

| Guard | Its test | Without the guard |
|---|---|---|
| `lantern pay`'s repeat after a passphrase | `a_repeat_that_asks_for_the_passphrase_signs_no_new_payment` | It fails: the payment is made anew. |
| M14's `init` | `init_syncs_its_secrets_and_then_their_folder` | It fails. |
| Dropping a pin without copying its locks | `locks_are_the_same_however_few_batches_stay_pinned`, which was there already | It fails. |
| Z607's refusal | `an_enrolment_beside_an_older_peer_needs_enough_upgraded_ones` | Not tried. It tests the count, and not the command, which would need an older build. |
| Z464 | `a_service_that_knows_of_no_roster_finds_a_forgotten_lock_in_a_later_lane` | **It passes.** The service also looks for locks as it learns of the closed lane, which we take for the reason. So this shows the outcome, and not that the guard is needed. |
| `pay --even-if-frozen` | `an_account_that_can_never_thaw_is_paid_only_with_even_if_frozen`, which was there already | Not tried. |
| D166 | A unit test of how much padding is sent | It fails. But **nothing tests** that a far link then starts quickly. |

The first four are planted bugs. A first draft of the repeat's test had the payment beaten, which frees no id. It must be void.

## What it cost

About 15 s of tests.
