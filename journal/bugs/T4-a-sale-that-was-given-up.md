# T4: the till refused for ever a paid sale that it had given up

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The customer paid, and the cashier gave the sale up and charged again. The receipt was "for another sale", though the shop had the money.

**Cause.** The till kept only one sale.

**Fix.** It keeps those that are given up. A code for one offers a way back to it, and is then checked as any other. We did not accept it at once, since a small old sale would then pass for a large new one. The till still learns of a payment only by a scan.

**Cost.** A few hundred bytes in the browser for each sale that is given up.

**Test.** The one marked T4 in `crates/demo/tests/counter.test.js`, in Chromium against a real network.
