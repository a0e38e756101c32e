# Z7644: A second founding frees a shop's oldest keys

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** After two foundings a shop named only its newest books, and paid a key of the first network again.

**The cause.** A genesis names only the last network, and books did not note their own past. This is [the one cause](../decisions/asking-the-past.md).

**The fix.** At each start, books note the networks of their `[former]` books, and whether those were in doubt. A later shop that does not name them all is in doubt, and so is one whose former books were. Books with an open write-off are doubted too, which has no test.

**What it cost.** Nothing to speak of. Books that only 0.3.0 kept on a middle network have no such note, so the changelog's advice to upgrade first still holds.

**Its test** is `a_shop_needs_its_own_books_of_every_former_network`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
