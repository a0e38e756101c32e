# Z2003: A restarted gateway passes the rival of a locked transfer to its sibling, unchecked, and the account freezes

> 2027-01-09, `8c27150a`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Breaks N42, and the changelog's "After a restart, it lets validators finish such a transfer first". It is a hole in Z1581's fix, within its stated limits: 16 senders, and holders that can finish 4 s after any gateway has a quorum.

A partition leaves each of two siblings with two validators. Sixteen transfers are locked on the first's side. It restarts, and other devices send rivals to that same gateway. The second's links heal, and the rest 4 s later. **All 16 accounts are frozen,** in both runs.
Controls, at least twice each, with all 16 settled: no restart (`control`); no sibling (`alone`); all links heal at once (`together`). The build before shows it too.

Cause, by reading: only `Pool::next_batch` asks `is_wary`. Passing to a home (`pool.rs:192`, `Sender::is_misplaced`) does not. The home has not restarted, so it is not wary, and it never saw the first transfer.
The tester's idea for a fix: while wary, pass no unchecked sender, or have the home check its slot. A gateway that stays cut off stays wary, so only the second lets it pay through siblings.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z2003_a_wary_gateway_passes_the_rival_on.py) shows it.
