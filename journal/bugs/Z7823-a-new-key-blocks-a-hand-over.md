# Z7823: A change of a validator's key during the move blocks the hand-over

> 2027-01-10, `a5129076`. Rank 3. **Fixed.**

**Found by** a model, as a tester, who read that day's fixes to holders and vaults.

**How it showed.** A key changed between `draft` and `finish`. With only the genesis, `holder replace --moved` called a true receipt invalid. With `rosters.json` it refused the draft, and the empty account could not be drafted again.

**The cause.** `Move::check` verified both files under one committee, and a draft's read counts only under the newest.

**The fix.** The draft is checked under the rosters that it carries, and the receipt under all that are known. A receipt of an unknown committee gets a message that names `rosters.json`.

**The cost.** A read by retired keys now counts here, as it always did for a holder with only the genesis. It is refused once those and `f` liars are a quorum. The message then says to pay the old address, and move that. No test reaches that refusal, and no second reader has seen this change.

**The test** is in `cli/tests/keys/moving.rs`.

The tester's script still exits 1, since it demands success with the genesis alone, and a receipt carries no rosters. Its first try now gets the new message, and its second, with `rosters.json`, passes.
