# Z5914: The dashboard's search misses a payment's id, a shortened address and a pasted receipt

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the pages in Chromium.

**How it showed.** The explorer's id of a payment found nothing, and nor did an address as the dashboard shortens it. A pasted receipt got "at most 500 bytes".

**Cause.** The books name a payment by its slot, and keep no hash of it. Any other text was looked for as words.

**Fix.** A receipt, long or short, leads to the record that has that very transfer. For a hash, the books work out those of their own transfers, newest first (`books/pasted.rs`). A word with `…` or `...` in it also matches the two ends of an id or an address.
A column for the hash was weighed. It would cost every payment an index, for a search that people make by hand.

**Cost.** A search for a hash reads the books until it finds it, as one for words does, and takes the same turns.

**Tests.** Three in [`finding.test.js`](../../crates/demo/tests/finding.test.js), in Chromium, which failed without the fix.
