# Z402: A key file from before enrolment runs with no anchor

> 2027-01-08, `f2658f26`. **Fixed.**

## How it showed

In [a review](../incidents/attacking-doubts-and-anchors.md). The key file, the settings and the store each refuse to run without the anchor. If all three are from before enrolment, or the store is empty, none does.

A store that was enrolled without proof had no mark until its first start. That is fixed: the command writes one.

## What it can do

On an empty store it recovers, so it makes up for every earlier vote. Its fence then stops the anchored process at its next start or break ([Z302](Z302-a-restored-row-and-a-displaced-process.md)). But if that process is still running, both vote.

## The cause

All that the process holds is as it would be had the key never been enrolled, and such a validator must recover from a lost disk by itself. Only peers could know better, and nobody told them.

## The fix

An anchored validator votes only once `n − f − 1` peers have logged a signed [tenure](../decisions/tenures.md) that says so. Peers pass it on to any of them that recovers.
A recovery or a doubt hears from `2f + 1`, so from an honest one of those, and without the anchor it then never joins. `lantern anchor leave` lets the next recovery sign a tenure that outranks it, which is passed on too.

## What no design closes

These arguments are the author's, and await an independent reader. Take A, B, C and a liar L. In each case an unanchored process A′ sees just what it sees in a history where it must vote.

1. **Peers on `8cf3c353`.** A enrols while C is dark and B is not yet upgraded. A rolling upgrade must pay, so A votes. B's build keeps nothing of that. Then A′ starts on an empty store, and hears from B, C and L, who hides what it knows.
   In another history A never enrolled, L is honest, and A has lost its disk, so it must recover. The same holds after B's upgrade, until A next reaches it, which A tries every few seconds. Only to forbid enrolling during an upgrade would close this.
2. **A word of leaving.** `lantern anchor leave --lost` must work from an old key file, with no database. If the anchored process still runs, but is cut off from its peers, they and A′ see what they would had it died with its database.
   An exact copy of the store, taken between any `leave` and the recovery after it, holds the same word. A clock could date that word, so this last case is not shown to be impossible.
3. **A start that is vouched for.** A snapshot of memory from before enrolment has no start, and asks nobody. It sees what a running validator with no anchor sees, which must vote at once.
   Nor does an ordinary restart ask, as after a false `lantern init`. It must pay beside `f` dark, so it hears from C and L, while only B and L heard of the enrolment.

## Tests

`a_key_file_and_settings_from_before_enrolment_give_no_second_receipt`, in `cli/tests/anchor/faults.rs`, all of `traps/tenures.rs`, `no_lost_disk_forgets_a_tenure` in the model, and four planted bugs.
