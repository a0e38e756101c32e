# T1: Keep trying paid an invoice that the shop had closed

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A payment timed out, and the shop then cancelled its invoice, or another paid it. **Keep trying** gave a green "Paid", with no order.

**Cause.** The shop was asked only before signing, and the outbox did not name it. The page had fetched the shop's refusal, but dropped it beside an unfinished payment.

**Fix.** A claim stores its shop and its signed link. The sender asks before each send, and every 2 s while one is late. It stores a refusal for good. The page shows the shop's word, and offers only to cancel. A check in the page alone would have left `resend` and `sync` as they were. For a claim of `619b9194`, the page takes the shop from its book of payees. A transfer that a gateway or a validator holds already still goes through: no wallet can take a signature back.

**Cost.** A later send takes two round trips to the shop, and waits while that is down.

**Test.** The three marked T1 in `crates/demo/tests/closed.test.js`, in Chromium against a real network.
