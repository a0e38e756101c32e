# Z7776: A keyless shop forgets a customer's old reference

> 2027-01-10, `889ce4f8`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** After a new `init`, a link was asked for before `[former]` was named. It got a new reference, and deposits to the old one stayed nobody's.

**The cause.** Only the carrying of links asked the former books. A request did not, and ignored their doubt.

**The fix.** Every first link asks them. While they are in doubt, a customer whom no books know gets `may_be_paid`.

**What it cost.** A shop with a key, whose references would seldom change, waits too.

**Its test** is `a_link_waits_for_the_former_books_and_then_takes_its_deposits`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
