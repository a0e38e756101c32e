# Z5914: The dashboard's search misses a payment's id, a shortened address and a pasted receipt

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester of the pages in Chromium.

The explorer's payment id, and an address as the dashboard shortens it. a pasted receipt gets "at most 500 bytes".

No fix has been tried, and no test shows it.
