# Z5202: A keyring signs into a frozen slot

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** Two copies had split the votes over 1.00 and 2.00. A restored keyring paid 900.00, which became a third rival, and was held for good.

**Cause.** The keyring looked for rivals only after a refusal. It ignored that its own read was undecided.

**Fix.** `Rules::turn` says `Look` before it lets anything be signed on an undecided read. If that shows a transfer for an open slot, the account is lent to a wallet, which thaws it first.

**Cost.** One validator can flag every read. Each payment then costs one more request and one more read, 64 at a time.

**Test.** `it_thaws_before_it_signs_for_a_contested_slot`, in `client/tests/sdk/keyrings.rs`.
