# Z4352: A liar can have an honest seat named as a withholder

> 2027-01-10, `bea2f6a2`. **Open.**

## How it shows

A collector counts a peer that did not cover a transfer, and later signed its certificate. It excuses a peer that may have lacked the transfer before, but not one that lacked the money.

So a liar gives one collector a certificate that funds many accounts, and at once hands over their payments. Honest peers refuse those, for want of funds. A moment later they have the credit, and sign for the next collector.
In the simulator, one such batch had an honest collector count 256 against each of its two honest peers, and none against the liar. Nobody was down or slow. The money goes round, so it can be done in every turn.

The rest is by reading [`status`](../../crates/cli/src/status/checkpoints.rs). It shows what `f + 1` report, and `f` of those may be liars. So they choose which of the counted seats to confirm, and one honest collector is enough.
It names only the `f` highest, so framed seats can push the real withholders off the list. Their counts keep rising, too, which the runbook took for the mark of an attacker.

## What it costs

Operators who believe it shun an honest seat, and not the liar. That is worse than doing nothing. The liar gives that seat one receipt that nobody else has, and goes dark. No quorum can then be followed, so **every read waits, of any account, until the seat is no longer shunned.** A test shows that too. Restarts and recoveries need the same feeds.
No answer is wrong. But operators who go on to replace that seat leave the liar in place.

## What might mend it

To excuse a refusal for want of funds lets a withholder give that excuse. A collector could instead count only a transfer that it could itself have accepted several seconds before, in funds, depth and recipient. A liar could then hide by spending its stock sooner, as it already can behind a gap. Neither was built.

## Tests

In [`stocks/shunning.rs`](../../crates/sim/tests/stocks/shunning.rs), `a_liar_has_no_honest_seat_counted_as_a_withholder` is expected to fail. `reads_wait_while_an_honest_seat_is_shunned…` shows the cost.
