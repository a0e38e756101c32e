# Z7824: The files of one move serve for every later replacement

> 2027-01-10, `a5129076`. Rank 3. **Open.**

**Found by** a model, as a tester, who read that day's fixes to holders and vaults.

**How it showed.** D148 said that nobody is replaced until the money has moved. The first move's files began a second replacement, with 9,000 in the account.

**The cause.** `Move::check` proves that the account was once emptied. It ignores what came later, or a trickle of payments could keep a leaver in. `join` checks no move at all.

**What was done.** D148, W42 and the guide now say what is checked. That is no fix.
An untried cure is to keep the move's sequence in the plan, and to demand a higher one next time. That changes the ceremony's format and the holder's file, and money could still come just after the move, as in [U26](U26-old-shares-still-sign.md).

**The test** is `a_second_replacement_needs_a_move_of_its_own`, in `cli/tests/signing/holders.rs`. It is expected to fail.
