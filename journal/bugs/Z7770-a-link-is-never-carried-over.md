# Z7770: A link that is paid before `[former]` is named is never carried over

> 2027-01-10, `889ce4f8`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the day's changes to the shop.

**How it showed.** A customer deposited while the new shop ran with no `[former]`. No restart brought their link, and none of their deposits was credited. Nothing was logged.

**The cause.** With no screen, a link that has been paid waits until the books know every refund. Links were carried only as the books opened, when that is never so.

**The fix.** A task tries again each second after the first survey, until every link is there.

**What it cost.** A task, which ends at once where there are no former books.

**Its test** is `a_link_waits_for_the_former_books_and_then_takes_its_deposits`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
