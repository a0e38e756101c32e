# Z7042: An indexer uses one pair of keys for every bucket, even a public one

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows:** Two S3 servers. Ours is private, and the other operator's is public. Our validator was away, so only theirs has some receipts. An indexer with both vaults and our keys gets 403 from the public one, and keeps 1,002 holes of 3,508 transfers. With no keys it fills them. Two private buckets at two providers cannot be given at all.
- **Cause, as read:** `with_keys` (`vault/src/lib.rs`) reads one pair of variables for every vault, and signs whenever they are set.

**The fix.** `?keys=NAME` in a bucket's URL names its own pair of variables. If neither is set, it is read unsigned, as before, so `?keys=none` needs no rule of its own.
To try again unsigned after a 403 would need no option. But it would hide a wrong key, and do nothing for two private buckets.

**The cost.** None. A URL with no `keys` gets the usual pair, since nothing tells whose bucket it is.

**The test** is `each_bucket_gets_its_own_keys_or_none`, in `vault/src/keys.rs`. The tester's two servers were not run again.
