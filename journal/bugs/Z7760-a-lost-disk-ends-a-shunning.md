# Z7760: An empty disk with a stale folder ends the shunning of a key that is in office

> 2027-01-10, `8526e44a`. Rank 3. **Open.**

**Found by** a model, as a tester of the fixes. It came with [KN18](KN18-what-a-change-of-keys-leaves-behind.md)'s fix.

**How it shows,** in 2 runs of 2. A seat got a new key earlier, and that key is shunned. The validator starts on an empty disk, with a folder from before that change, and shuns nobody. Its log says so.

**Cause.** `still_shunned`, in `node/src/defences.rs`, notes the seat's key before the rosters are learnt, and then takes the shunned key for a successor. To take the seat out of `shun`, reload, and put it back should mend one validator.

No fix has been tried, and no test in CI shows it.
