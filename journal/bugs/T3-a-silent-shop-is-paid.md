# T3: the wallet paid a shop that could not be asked

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** An invoice was cancelled, and the shop's `lantern-pay.json` failed. The wallet said "Paid", and the shop recorded late money.

**Cause.** The page took such a link for an unsigned one, and `pay` went ahead by default.

**Fix.** The page refuses the link, and `pay` refuses unless it is given `needsShop: false`. A till's link still opens, since a phone with no signal can ask nobody. Its code is for the shop's own till, and its **Pay** button asks again.

**Cost.** A signed link cannot be paid in the browser while its shop is down.

**Test.** The one marked T3 in `crates/demo/tests/closed.test.js`, in Chromium against a real network. Another is in `sdk/typescript/test/given-up.test.ts`.
