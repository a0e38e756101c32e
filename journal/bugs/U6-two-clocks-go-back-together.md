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

## Tests

`two_clocks_that_go_back_together_leave_no_forgotten_vote_unfenced`, in `traps/amnesia.rs`, is expected to fail.
