# U61: Four planted bugs no longer showed that their rule is needed

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. Each had gained a second edit.

## The cause

A later rule stopped each trap first, so the edit switched that off too.

## The fix

| Planted bug | Now |
|---|---|
| `an-enrolment-counts-doubters` | It already has one edit again. |
| `a-doubt-needs-few-tenures` | Its first edit is also planted alone, and `doubters_lodge_a_tenure_only_if_all_of_them_hold_it` catches that. |
| `an-answer-outlives-its-disk` | Likewise, with `an_answer_lapses_once_its_peer_has_a_later_tenure`. |
| `a-recovery-logs-no-successors-position` | **It still has two edits.** |

## What is left

The two unit tests keep their rules from being lost. They do not show that money could be spent twice without either alone. We know of no test that fails if a recovery logs no successor's position.

## What it cost

Nothing.

## Tests

`crates/safety/src/tenure/tests.rs`. Each failed with its one edit in, and the other passed. They were planted by hand, and not through the script.
