# Z5214: `move-all` leaves most of the money, and says that none is left

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A thief paid the account itself in a loop. 400.00 or 800.00 of 1,000.00 stayed.

**Cause.** The move counted the winner's debit, and not its credit.

**Fix.** It counts both.

**Cost.** None.

**Test.** `a_thief_who_pays_the_account_itself_makes_a_move_leave_nothing`, in `client/tests/sdk/moving.rs`.

**TypeScript** read again before each try, so it did not have this. It now [races a thief](Z4821-a-busy-thief-beats-every-move.md) too, and counts that credit. `moving.test.ts` has such a thief.
