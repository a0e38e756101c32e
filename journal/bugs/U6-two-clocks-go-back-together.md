# U6: Two clocks that go back together leave a forgotten vote unfenced

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** No floor has a time. `two_clocks_that_go_back_together…` passes, as does `twins_spend_nothing_twice_whatever_each_clock_says` in `traps/lives.rs`. Since [version 1 is deleted](../decisions/deleting-version-1.md), only earlier releases have this bug.

The rest of this page is from before lineups.

## How it showed

A model listed it, from what the documents of `619b9194` admitted. A validator loses its disk. Its clock and an honest peer's are set back alike, and `f` liars agree. Its fence is then below a batch that it has voted on, so that forgotten vote can still count. The simulator shows it.

## The cause

A fence counted once `f + 1` peers showed that the clock was not slow.

## The fix

It needs `2f`. So among 100 validators it takes 33 slow honest peers, where one was enough. Among four to six nothing changes.

`2f + 1` was tried, and closes the case among four. Eight traps then failed, among them `a_liars_clock_at_either_extreme_stops_nothing` and those of trusted disks beside `f` dark.

## What it cost

A recovery or a doubt waits while fewer than `2f` peers answer with a clock that is not far ahead.

## What is left

**Its own clock has gone back, and `f` honest peers' are as slow.** Take validators A, B and C, and L. A has lost its disk. A, C and L say that the time is `t`, and B says `t` and a minute.
In one history B is right, L lies, and A has voted in that minute, which only the sender saw. In another, B is the liar, and every honest clock is right. A sees the same in both. In the second it must recover, and may not wait for B's time, since a liar could name any.

That rests on three premises: a recovery fences by time, a liar's clock may not stop it, and A has no anchor. An anchor's row holds the latest time at which it was written, and nothing uses that.

**This is not proved to be needed either.** A validator votes on a batch from the future while its own clock and one honest peer's are fast, and `f` liars agree. Its clock is set, and it loses its disk before that time.

## Tests

In `traps/amnesia.rs`: `among_seven_two_slow_clocks…`, with a planted bug. `two_clocks_that_go_back_together…` is expected to fail. It shows the unfenced vote, and no second receipt.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since to fence by time is our choice, an anchor's time goes unused, and the case of fast clocks has no proof.
