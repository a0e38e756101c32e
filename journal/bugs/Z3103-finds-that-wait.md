# Z3103 and others: Finds in 0.2.0 that nobody has worked on yet

> 2027-01-10, `806db036`. Rank 2. **Open.**

Models found these, as testers and as readers. None has a test in CI. Each gets a page of its own with its fix.

| Id | What happens | How it is known | A likely cure |
|---|---|---|---|
| Z3307 | Wallets choose a near gateway, so two devices in two regions can split the votes ([W27](W27-two-devices-split-the-votes.md)) | Since [partly fixed](Z3307-two-regions-two-gateways.md) | One order of gateways, unless the key has one device. [That more than doubles a tap](../decisions/paying-with-no-read.md#one-order-of-gateways) |

A twin of a fixed bug was seen too, and has since been fixed as [Z4220](Z4220-a-clickhouse-password-in-the-clear.md).

Z3108, Z3112, Z3202 and Z3207 were found with these, and have [their own entry](../decisions/a-shop-that-is-far-or-busy.md).
