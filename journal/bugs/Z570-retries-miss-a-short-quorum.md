# Z570: An abandoned transfer's retries miss every short spell with a quorum

> 2027-01-08, `1b4869da`. **Fixed.**

## How it showed

[The outside check](../runs/checking-rosters-and-quicker-links.md) broke D5 once in 712 abandoned transfers, with `-seed 302 -faulty worst`. One validator locked a transfer about a second before every honest disk was full.
It was seen to have settled after 30.4 s with a quorum, against a limit of 30. The check counts a full validator as present, and sees a ledger up to 1.5 s late.

All five honest validators were needed. Until a blackout, they could vote together only in three spells, of about 3 s, 1 s and 1 s. Transfers that were abandoned in those spells settled within 1.5 s.

## The cause

A holder's tries back off to one in 8 s, which is `MAX_RETRY`. Nothing brought the next one forward when a quorum is back. So each try could fall between two spells, for as long as the faults recur.
The failed run has no record of tries, so for that run this is inferred. The act below shows it directly.

No money is lost, and whoever holds the transfer can still finish it.

## The fix

When something settles after two lock timeouts in which nothing did, a holder ends the backoff of all that ought to settle. A liar cannot make such a standstill while anyone pays, nor end one without a quorum.
One early try was not enough: a collector passed it over while its own batch from the outage was still unanswered.

If nobody else pays, nothing would show that the quorum is back. So while a quorum is in reach and nothing settles, a holder tries one account each second. At first it did so with no quorum in reach too, and `finishing_backs_off_when_it_does_not_help` failed.

## What it cost

After an outage, backed-off transfers are handed over sooner, within the same cap for each period. While a quorum answers and cannot vote, each holder hands over one more account a second.

## Tests

    scripts/check-promises target/debug/lantern -seed 305 -faulty dark -budget-mib 64 -acts flicker -excuse P8/undecided

That leaves 16 transfers with one validator, and then gives it a quorum for 3 s in every 8. On `1b4869da` eight settled only once the faults had ended, after about 40 s with a quorum. On `f2658f26` six did, so the bug is older than the new finishing.
CI runs the two tests of short spells in [`slow_rounds.rs`](../../crates/sim/tests/traps/slow_rounds.rs).
