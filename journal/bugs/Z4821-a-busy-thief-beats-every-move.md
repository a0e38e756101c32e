# Z4821: A thief who pays in a loop beats every move

> 2027-01-10, `41f348d6`. Rank 3. **Fixed.**

**Found by** a model, as [an exchange's engineer](../runs/an-exchange-from-the-guides.md).

**How it showed.** A thief's program paid 0.10 again and again. `lantern move-all` tried for 15 s and moved nothing, in three runs of three. Against a thief who started the command for each payment, it won at once.

**Cause.** A wallet that meets another copy's transfers waits for two reads that agree, and the move then read again to pay. The thief makes one read for each payment, so was always ahead.

**Fix.** The receipt that beats a move gives the exact debit, and says that the next slot is due. The next try is signed on that, with no read. A move that pays twice does no harm, so it needs nothing else from one.
It then won those three runs in 0.9 to 2.5 s. Our first version chased without end, and lost one run to a thief who paid 200 at a time. So it reads again after 16 tries, or a receipt from within a run.

**What it costs.** Owner and thief now often sign for one slot at about the same time. At one gateway, one is beaten. At two, the votes may split, and the whole sum is then held. A thief could always do that on purpose, or take it all at once.

**TypeScript** followed in 0.4.0. Its read waited for two answers with one next slot, so it never got as far as signing. Now it stops waiting once three slots have passed, takes a row that `f + 1` witnesses give alike, and races on receipts.
One defeat alone starts no race, since that may be the owner's other device. On a loaded machine, against a thief who used the same SDK and file store, `6b8a55a2` moved nothing in 15 s, in four runs of four. The fix won all four, in 1.0 to 1.7 s.

**What is left.** Each try must be on disk before it is sent. A thief who stores nothing was as quick as that disk, and kept ahead for 15 s in five runs of six. With a store in memory the move won in 0.3 s, in one run.
That is the limit that the guide states: a thief who signs first. To sign for a later slot would gain time, but nothing proves its funds.

**Test.** `a_move_that_is_beaten_is_signed_again_with_no_read`. In TypeScript, "a move wins against a thief who pays between any two reads", in `moving.test.ts`.
