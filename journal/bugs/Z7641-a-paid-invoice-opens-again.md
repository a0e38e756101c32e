# Z7641: After founding again, a paid invoice's key opens a new invoice

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** With `[former]` right, the key of a paid invoice gave a new, open one, and the customer paid twice. The old id got `not_found`.

**The cause.** The former books were asked only about payouts. This is [the one cause](../decisions/asking-the-past.md).

**The fix.** A key that today's books lack is looked up in the former books, and gets `may_be_paid` if they have it, or are in doubt. The id of any old invoice or payment gets `may_be_forgotten`. So does a refund of an old payment, which looks that up first.

**What it cost.** One query in each former database for each batch of invoices with keys, which was not timed. Until `[former]` is right, only invoices with no key are opened.

**Its test** is `a_paid_invoice_does_not_open_again`, in [`founded_again/shops.rs`](../../crates/cli/tests/founded_again/shops.rs).
