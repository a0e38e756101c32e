# Z4821: A thief who pays in a loop beats every move

> 2027-01-10, `41f348d6`. Rank 3. **Open** in TypeScript, and fixed in Rust.

**Found by** a model, as [an exchange's engineer](../runs/an-exchange-from-the-guides.md).

**How it showed.** A thief's program paid 0.10 again and again. `lantern move-all` tried for 15 s and moved nothing, in three runs of three. Against a thief who started the command for each payment, it won at once.

**Cause.** A wallet that meets another copy's transfers waits for two reads that agree, and the move then read again to pay. The thief makes one read for each payment, so was always ahead.

**Fix.** The receipt that beats a move gives the exact debit, and says that the next slot is due. The next try is signed on that, with no read. A move that pays twice does no harm, so it needs nothing else from one.
It then won those three runs in 0.9 to 2.5 s. Our first version chased without end, and lost one run to a thief who paid 200 at a time. So it reads again after 16 tries, or a receipt from within a run.

**What it costs.** Owner and thief now often sign for one slot at about the same time. At one gateway, one is beaten. At two, the votes may split, and the whole sum is then held. A thief could always do that on purpose, or take it all at once.

**What is left.** By reading, TypeScript's `moveAll` still reads before each try. That was not run.

**Test.** `a_move_that_is_beaten_is_signed_again_with_no_read`. TypeScript has none.
