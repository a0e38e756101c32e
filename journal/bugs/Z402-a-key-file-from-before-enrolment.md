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

The author argued three limits. A model that wrote none of the code judged them, so these verdicts are model-labelled. Take A, B, C, a liar L, and an unanchored process A′.

1. **Peers on `8cf3c353`.** Not beyond design, since enrolling can wait for the upgrade. It was fixed as [Z607](Z607-an-enrolment-during-an-upgrade.md).
2. **A word of leaving.** `lantern anchor leave --lost` must work from an old key file, with no database. If the anchored process still runs, but is cut off from its peers, they and A′ see what they would had it died with its database.
   That stands, for as long as a validator may vote without reaching its peers. A copy of the store that holds an old word was mendable, and is [Z608](Z608-a-word-of-leaving-never-lapsed.md).
3. **A start that is vouched for.** A snapshot of memory from before enrolment has no start, and asks nobody. It sees what a running validator with no anchor sees, which must vote at once.
   Nor does an ordinary restart ask, as after a false `lantern init`. It must pay beside `f` dark, so it hears from C and L, while only B and L heard of the enrolment.
   That stands as a limit on any promise. It does not excuse never asking: a question would stop such a process whenever it reached B.

## Tests

`a_key_file_and_settings_from_before_enrolment_give_no_second_receipt`, in `cli/tests/anchor/faults.rs`, all of `traps/tenures.rs`, `no_lost_disk_forgets_a_tenure` in the model, and four planted bugs.
