# Z5610: Founding again takes a store's approval for an invalid proof

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester that tried other projects' kinds of fault.

**How it showed.** A sound store had "1 of its proofs invalid", which hid [Z6000](Z6000-a-stale-folder-undoes-payments.md).

**The cause.** `approved-roster.json` has `.json` in its name.

**The fix.** A store's own notes are known by name, but only inside a store, and only once they have turned out to hold no receipt. Each file with a refused proof is named.

**What it cost.** A new file in a store must be added to that list, or every store is incomplete. The tests of real stores would show that.

**Its test** is `a_stores_own_notes_are_no_proofs`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs).
