# Z4306: A store that slept through the switch forgets its operator's word

> 2027-01-10, `66bc7c88`. Rank 3. **Fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md) followed the guide on real processes. A validator was down as version 2 opened, and another then went dark. Its operator ran `lantern roster fetch` and `lantern trust --alone`.
It still doubted, and told the operator to do just that. Payments stayed stopped until the word was given a second time.

## The cause

Its log is of version 1, so the first load ignores the word, and overwrites the witness. It then learns the roster, and loads again with nothing kept (`Joining::on_switch`).

## The fix

The process holds the word in memory until it votes, and hands it to the load that follows the switch. The planted bug is `the-switch-drops-a-word`.

## Tests

`a_word_outlasts_the_news_that_version_2_is_open`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs).
