# Z7515: A shop's old books, moved without their `-wal`, let an old key be paid again

> 2027-01-10, `856d0e0d`. Rank 1. **Partly fixed.**

**Found by** a model, as a tester of the fix of [Z7121](Z7121-what-a-new-founding-still-forgets.md).

**How it showed.** A shop was stopped with SIGTERM, and `merchant.db` became the `old.db` of the guide to founding again. The new shop took it, and paid an old key again: 10000 for 5000.

**The cause.** The shop caught no signal, so about 32 MB of its latest commits could be only in `merchant.db-wal`. Those have just the keys that get repeated. The file alone looks whole. The fix's own test had moved both.

**The fix** is in `books/closing.rs`.

- At SIGTERM or Ctrl-C, the shop ends its writes, empties the `-wal` into the file, and exits. It waits for nothing else.
- On a network that was founded again, it begins no books beside a `-wal` that has lost its file, and says where that belongs. SQLite would have deleted it. This covers a rename after a kill, and books of 0.3.0.
- The guide says to move both.

**Twins,** by reading the guides. Wallets and keyrings are copied as folders, and no guide has an indexer's file moved. The guide to a shop's backups already uses `VACUUM INTO`.

**What it cost.** A stop takes a checkpoint, and up to 15 s beside a long read or a hung write. It then exits with 1, and says that the `-wal` is needed. That path has no test. No payment does more work.

**Tested by** `a_shop_that_is_stopped_leaves_its_books_in_one_file` and `no_new_books_are_begun_over_the_wal_of_the_old`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).

## The second fix

If the shop was killed, or ran 0.3.0, and the `-wal` was deleted or left behind, the file still passed. Now [former books must end at the opening balance](../decisions/asking-the-past.md), and `a_killed_shops_books_are_not_taken_without_their_wal` passes.
A mark of a clean stop was weighed. It would doubt every backup and all books of 0.3.0, and show nothing about a stale copy that has it.

## What is left

A lost `-wal` in which just as much came in as went out. That is what is left of [Z7121](Z7121-what-a-new-founding-still-forgets.md#what-is-left).
