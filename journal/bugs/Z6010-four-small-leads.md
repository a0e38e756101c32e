# Z6010: Four small leads from a review of the design

> 2027-01-10, `6b8a55a2`. Rank 3. **Partly fixed.**

**Found by** a model that reviewed 0.3.0, and ran nothing.

| Lead | What came of it |
|---|---|
| A key with no life left stalls with no word | Shown, as [Z7001](Z7001-a-crash-loop-uses-up-a-keys-lives.md) |
| Founding again burns the stakes of lanes above 0 | Z5302, which is fixed |
| TypeScript takes a lower lane's proof as making a transfer undecided | Z7201, which is fixed |
| Our own Ed25519 code also checks votes, checkpoints and rosters, and no library confirms what it accepts | Nobody has shown a fault. It agreed with four others on 3,630 vectors. Nothing was changed |
