# Z5816: An account's first run can be paid twice

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** A machine was lost with its books, while a gateway kept the account's first run, of two withdrawals. The new machine saw no past, and did not halt. The second request was repeated first, and took slot 0. The gateway then sent its old slot 1.

**The cause.** New books skipped the proof of their slot, so nothing was on the ledger while a whole run was out.

**The fix.** The first slot is signed for alone: by the payout if only one is due, and otherwise by a proof. Whatever takes that slot voids the other, and once it has settled, new books halt.
To prove the slot always was simpler. But the guide's program waits for exactly three payments, and a proof is a fourth.

**What it cost.** One round trip, once in an account's life. A lone first payout that a gateway keeps can still meet a rival from the next machine, and be held.

**Its test** is `new_books_halt_though_only_the_accounts_first_run_was_signed_before_them`, in [`hidden.rs`](../../crates/merchant/tests/service/hidden.rs).
