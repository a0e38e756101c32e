# Z402: A key file from before enrolment runs with no anchor

> 2027-01-08, `f2658f26`. **Open.**

## How it showed

In [a review](../incidents/attacking-doubts-and-anchors.md). The key file, the settings and the store each refuse to run without the anchor. If all three are from before enrolment, or the store is empty, none does.

A store that was enrolled without proof had no mark until its first start. That is fixed: the command writes one.

## What it can do

On an empty store it recovers, so it makes up for every earlier vote. Its fence then stops the anchored process at its next start or break ([Z302](Z302-a-restored-row-and-a-displaced-process.md)). But if that process is still running, both vote.

## Why it is open

All that the process holds is as it would be had the key never been enrolled, and such a validator must recover from a lost disk by itself. Only peers could know better.

Take A, B, C and a liar L. A enrols and restarts while C is dark, which must pay. So only B and L can know. The old key's recovery needs all three, so B could refuse it. But of seven, the four peers that knew and the five that report share only three: two liars, and one that may run `8cf3c353` or have lost its disk.

So peers could close it where all are upgraded and keep their disks, and it is not shown to be impossible. They would need a signed statement of enrolment, and another of leaving, which `lantern anchor leave --lost` must be able to give from this very key file. Neither is built.

A plain mark at each peer is not enough. One that was dark while the key left its anchor would keep the mark, and refuse that key's next recovery from an empty disk. So the statement of leaving must be passed on.

## Tests

`a_key_file_and_settings_from_before_enrolment_give_no_second_receipt`, in `cli/tests/anchor/faults.rs`, is expected to fail.
