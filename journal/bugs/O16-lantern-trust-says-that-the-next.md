# O16: `lantern trust` says that the next start counts the disk, and it does not

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. An anchored validator was moved beside a dark peer, and its operator vouched before the first start. It stayed `doubting` until a second `trust`.

## The cause

The word names the log's end, and the claim of the row appended a record first.

## The fix

That word is carried over the claim. The first try carried the words of `init` and `enrol` too, and a trap gave a copy a second vote. So `trust` now leaves a word of its own. A log that the row shows to be old still recovers, and peers must still deny a successor. The false reason in `/ready` is [A16](A16-after-an-emptied-row-ready-says.md).

## What it cost

Nothing. A kill just after the claim still loses the word, which is safe.

## Tests

`a_word_before_a_copys_first_start_counts_unless_the_row_shows_it_to_be_old` in `traps/circles.rs`.
