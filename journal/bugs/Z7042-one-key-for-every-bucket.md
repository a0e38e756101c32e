# Z7042: An indexer uses one pair of keys for every bucket, even a public one

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

- **Shows:** Two S3 servers. Ours is private, and the other operator's is public. Our validator was away, so only theirs has some receipts. An indexer with both vaults and our keys gets 403 from the public one, and keeps 1,002 holes of 3,508 transfers. With no keys it fills them. Two private buckets at two providers cannot be given at all.
- **Cause, as read:** `with_keys` (`vault/src/lib.rs`) reads one pair of variables for every vault, and signs whenever they are set.
- **What might mend it:** Keys for each vault, such as `?keys=NAME` for `LANTERN_VAULT_NAME_KEY_ID`, and `?keys=none`.

No fix has been tried. **No test in the project shows it yet.**
