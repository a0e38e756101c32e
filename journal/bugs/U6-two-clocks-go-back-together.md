# U6: Two clocks that go back together leave a forgotten vote unfenced

> 2027-01-09, `619b9194`. Rank 1. **Open.**

## How it showed

A model listed it, from what the documents of `619b9194` admitted. A validator loses its disk. Its clock and an honest peer's are set back alike, and `f` liars agree. Its fence is then below a batch that it has voted on, so that forgotten vote can still count. The simulator shows it.

## The cause

A fence counts once `f + 1` peers show that the clock is not slow.

## Why it is open

No fix was built. Take validators A, B and C, and L. A has lost its disk. A, C and L say that the time is `t`, and B says `t` and a minute.
In one history B is right, L lies, and A has voted in that minute. In another, B's clock is fast, and nobody lies. A sees the same in both, if only the sender saw that vote. In the second it must recover, and may not fence at B's time, since a liar could name any.

That proves it only for a recovery that fences by time, and that goes on beside one fast clock. To need `2f + 1` peers' clocks would close this case, and let one fast clock of four stop every recovery and reboot.

## A check of that argument

A model that did not write it read it against the code. **It holds under the two premises that it names, but does not show that the bug must stay.** To go on beside one fast clock is a choice. Among `3f + 1` a recovery already waits beside `f` silent peers, and D29 lets a wrong clock cost time.

C must have been slow all along, or it would know of its own step. So only A's clock need go back, beside one honest clock that is slow. It does not cover a validator with an anchor, whose row now holds the latest time at which it wrote. Nothing uses that.
The test shows the unfenced vote, and no second receipt.

## Tests

`two_clocks_that_go_back_together_leave_no_forgotten_vote_unfenced`, in `traps/amnesia.rs`, is expected to fail.
