# Z7002: A resumed snapshot of memory gives old balances, unsigned, until it has reached its peers

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** A validator shows a shop's balance as 1,900,000.00. It goes back to a snapshot, and cannot yet reach its peers. It has noticed the pause, and says `joining`. Yet `/accounts` and the wire's `AccountInfo` give 1,000,000.00, for all the 20 s that were watched.
With an anchor that it cannot reach (`anchors`), the wire is silent, but `/accounts` does the same, and `/ready` says `voting` for 5 s.

**Control.** Rebooted on the same old disk, it refuses both.

**Cause, as read.** `check_ledger_is_current` in `node/src/admin.rs` lets `Joining` pass. `admit` in `validator-rules/src/requests.rs` goes by `phase()`, which is still `Voting`. `watch_for_pause` does nothing if there is an anchor.

**The fix.** After a pause, the wire refuses every read until peers have answered. With an anchor, a long gap is noted too, and lasts until the next round is answered. `/accounts` asks the rules both things, once they have seen the clock, and `/ready` says `joining`.

**The cost.** Reads are refused for a round trip after a pause of 8 s, as votes are. A snapshot that is younger than that still goes unnoticed until a peer or the anchor shows it.

**The tests** are the last two in `traps/pauses.rs`.
