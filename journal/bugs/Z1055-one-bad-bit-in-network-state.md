# Z1055: One bad bit in `network/state` makes an indexer give an opening balance of 0

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** A bit is flipped in a chunk's first address. `/v1/accounts/…/opening` answers 200 with `"balance":"0"` for an account that began with 12.50. It needs damage in a chunk's first few bytes.

**Promise.** D95 (damage gets 503, never an altered answer).

**Cause.** The search reads each chunk's first 32 bytes with no check of its hash, and so looks in the wrong chunk (crates/indexer/src/genesis.rs, `opening`).

Control: no damage.

**The tester's idea for a fix.** Before saying 0, verify the neighbouring chunks too.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/z1055_damaged_genesis_chunk_gives_zero.sh) shows it.
